//! Requests to the controller from the HTTP interface. Each needs the same rights as the equivalent
//! Kafka request.

use std::time::Duration;

use hawser_access::Operation::{Alter, AlterConfigs, Create, Delete, Describe};
use hawser_access::{Resource, Rights};
use hawser_model::TopicId;
use hawser_model::metadata::Cluster;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Rejection, Reply, Request};

use crate::coordinators::check_size_if_internal;
use crate::env::Env;
use crate::event::Effect;
use crate::view::View;
use crate::waiter::Waiter;

const TIMEOUT: Duration = Duration::from_secs(10);

pub fn ask(env: &mut Env, id: u64, rights: &Rights, request: Request) {
    match authorize(&env.view.cluster, rights, &request)
        .and_then(|()| check_sizes(env.view, &request))
    {
        Ok(()) => env.ask(request, TIMEOUT, Waiter::Operator(id)),
        Err(why) => env.out.push(Effect::Answer { id, reply: Some(Reply::Forbidden(why)) }),
    }
}

fn check_sizes(view: &View, request: &Request) -> Result<(), Rejection> {
    let Request::CreateTopics { topics, .. } = request else { return Ok(()) };
    topics.iter().try_for_each(|topic| check_size_if_internal(view, topic))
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
        Request::Barrier | Request::Status => rights.demand(Describe, Resource::Cluster),
        Request::Operate { .. } => rights.demand(Alter, Resource::Cluster),
        Request::SetThrottles(_) | Request::SetQuotas(_) => {
            rights.demand(AlterConfigs, Resource::Cluster)
        }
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
        Request::AdvanceLogStarts(_) => {
            let advice = "records are deleted through Kafka's DeleteRecords request only";
            Err(Rejection::new(ErrorCode::InvalidRequest, advice))
        }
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
