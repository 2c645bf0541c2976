//! Requests to the controller from the HTTP interface. Each needs the same rights as the equivalent
//! Kafka request.

use std::time::Duration;

use hawser_access::Operation::{Alter, AlterConfigs, Create, Delete, Describe};
use hawser_access::{Resource, Rights, audit};
use hawser_model::metadata::Cluster;
use hawser_model::{ProducerId, TopicId};
use hawser_protocol::kafka::{self, ErrorCode, RequestBody};
use hawser_protocol::peer::admin::{MirrorChange, Rejection, Reply, Request, TransactionInDoubt};
use hawser_protocol::peer::control::{AsOf, LEASE};

use crate::coordinators::check_size_if_internal;
use crate::env::Env;
use crate::event::{Caller, Effect};
use crate::late::changes;
use crate::requests::check_group_change;
use crate::view::View;
use crate::waiter::{Sent, Waiter};

const TIMEOUT: Duration = Duration::from_secs(10);

pub fn ask(
    env: &mut Env,
    (id, has_client, seen): (u64, bool, Option<u64>),
    rights: &Rights,
    request: Request,
    in_doubt: impl FnOnce(&View, ProducerId) -> Vec<TransactionInDoubt>,
) {
    // A deleted topic's name is free, and a right is gone, only once the leases of silent brokers have run out.
    let awaits_leases = matches!(request, Request::CreateTopics { .. }) || request.may_revoke();
    let timeout = if awaits_leases { TIMEOUT + LEASE } else { TIMEOUT };
    let checked = authorize(&env.view.cluster, rights, &request)
        .and_then(|()| check_settings(env.view, rights, &request));
    let reply = match (checked, request, env.controller.wait(env.view.now())) {
        (Err(why), ..) => Reply::Forbidden(why),
        (_, Request::Recover(consent), _) => {
            env.controller.recover(env.view, env.out, consent);
            Reply::Done
        }
        (_, Request::TransactionsInDoubt(producer), _) => {
            Reply::TransactionsInDoubt(in_doubt(env.view, producer))
        }
        (_, Request::Status, Some(wait)) => Reply::Waiting(wait.clone().into()),
        (_, Request::Operate { .. }, Some(wait)) if wait.has_a_command() => {
            Reply::Waiting(wait.clone().into())
        }
        // A client that says what it has seen is refused if it is overtaken, and asks again. Any other is probed.
        (_, request, _) if has_client => {
            let sent = Sent {
                as_of: AsOf { index: seen.unwrap_or(0), ..AsOf::default() },
                at: seen.is_none().then(|| env.view.clock.outside()),
                is_whole: seen.is_some(),
                ..Sent::default()
            };
            return changes::ask(
                env,
                (Caller::Http(id), sent),
                request,
                timeout,
                Waiter::Operator(id),
            );
        }
        (_, request, _) => return env.ask(request, timeout, Waiter::Operator(id)),
    };
    env.out.push(Effect::Answer { id, reply: Some(reply) });
}

/// Whether this is how the command line identifies a broker. A broker that has not registered answers
/// nothing else, since it has no metadata.
pub fn asks_who_this_is(request: &kafka::Request) -> bool {
    request.header.client_id.as_deref() == Some(kafka::client::CLIENT_ID)
        && match &request.body {
            RequestBody::Metadata(it) => it.topics.as_ref().is_some_and(Vec::is_empty),
            RequestBody::DescribeConfigs(it) => {
                matches!(&it.resources[..], [only] if crate::requests::is_own_identity(only))
            }
            body => matches!(body, RequestBody::ApiVersions(_)),
        }
}

/// What depends on the settings of brokers, which the controller does not know.
fn check_settings(view: &View, rights: &Rights, request: &Request) -> Result<(), Rejection> {
    match request {
        Request::CreateTopics { topics, .. } => {
            topics.iter().try_for_each(|topic| check_size_if_internal(view, topic))
        }
        Request::AlterSettings { changes, .. } => {
            changes.iter().try_for_each(|change| check_group_change(view, rights, change))
        }
        _ => Ok(()),
    }
}

fn authorize(cluster: &Cluster, rights: &Rights, request: &Request) -> Result<(), Rejection> {
    let name = |id: TopicId| match cluster.topic(id) {
        Some(topic) => Ok(topic.name.as_str()),
        // The topic may be newer than this broker's metadata. Only ACLs need its name.
        None if rights.are_unlimited() => Ok(""),
        None => Err(Rejection::new(ErrorCode::UnknownTopicId, "there is no such topic")),
    };
    let of_topic = |operation, id| rights.demand(operation, Resource::Topic(name(id)?));
    match request {
        Request::Barrier
        | Request::DescribeController
        | Request::Status
        | Request::TransactionsInDoubt(_) => rights.demand(Describe, Resource::Cluster),
        Request::Operate { .. } | Request::Recover(_) => rights.demand(Alter, Resource::Cluster),
        Request::SetQuotas(_) => rights.demand(AlterConfigs, Resource::Cluster),
        Request::AlterSettings { changes, .. } => changes.iter().try_for_each(|it| {
            if it.group.is_none() || !it.throttles.is_empty() {
                rights.demand(AlterConfigs, Resource::Cluster)?;
            }
            it.group.iter().try_for_each(|it| rights.demand(AlterConfigs, Resource::Group(it)))
        }),
        Request::CreateTopics { topics, .. } => {
            topics.iter().try_for_each(|it| rights.demand_of_topic_or_cluster(Create, &it.name))
        }
        Request::DeleteTopics(ids) => {
            ids.iter().try_for_each(|&id| rights.demand_of_topic_or_cluster(Delete, name(id)?))
        }
        Request::CreatePartitions { topics, .. } => {
            topics.iter().try_for_each(|it| of_topic(Alter, it.topic))
        }
        Request::AlterTopics { topics, .. } => {
            topics.iter().try_for_each(|it| of_topic(AlterConfigs, it.topic))
        }
        Request::Mirror(
            _,
            MirrorChange::Create(_)
            | MirrorChange::Follow(_)
            | MirrorChange::Halt(_)
            | MirrorChange::Fault(_)
            | MirrorChange::Trouble { .. }
            | MirrorChange::Strays(_)
            | MirrorChange::Hide(_)
            | MirrorChange::Cuts(_)
            | MirrorChange::Reseal { .. }
            | MirrorChange::Show { .. }
            | MirrorChange::Close { .. }
            | MirrorChange::Reopen { .. }
            | MirrorChange::Discard { .. }
            | MirrorChange::Permit(_),
        ) if !rights.are_unlimited() => {
            let why = "a mirror writes topics and groups past their ACLs, so it takes a super user";
            if let Some((user, host)) = rights.user_and_host() {
                audit::log_denial(user, host, why);
            }
            Err(Rejection::new(ErrorCode::ClusterAuthorizationFailed, why))
        }
        Request::Mirror(..) => rights.demand(Alter, Resource::Cluster),
        Request::AdvanceLogStarts(_) => {
            let advice = "records are deleted through Kafka's DeleteRecords request only";
            Err(Rejection::new(ErrorCode::InvalidRequest, advice))
        }
        Request::Tier(_) => {
            Err(Rejection::new(ErrorCode::InvalidRequest, "only brokers report uploads"))
        }
        // It changes nothing, and is answered once earlier changes are in force.
        Request::ChangeAccess(it) if it.is_empty() => rights.demand(Alter, Resource::Cluster),
        Request::ChangeAccess(_) => {
            let advice = "users and ACLs are changed through Kafka's requests only";
            Err(Rejection::new(ErrorCode::InvalidRequest, advice))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use hawser_model::metadata::{AccessChange, Credential, ScramHash};

    use super::*;

    /// Only the handler of Kafka's request validates a credential. With this one, each login would
    /// keep a core busy for many minutes.
    #[test]
    fn not_even_a_super_user_can_set_a_credential_over_http() {
        let (salt, stored_key, server_key) = (vec![1], vec![1; 32], vec![1; 32]);
        let credential = Credential { salt, iterations: NonZeroU32::MAX, stored_key, server_key };
        let (user, hash) = ("ann".into(), ScramHash::Sha256);
        let change = AccessChange::Credential { user, hash, credential: Some(credential) };

        let request = Request::ChangeAccess(vec![vec![change]]);
        let refusal = authorize(&Cluster::default(), &Rights::UNLIMITED, &request).unwrap_err();

        assert!(refusal.message.contains("Kafka's requests only"), "{refusal:?}");
    }
}
