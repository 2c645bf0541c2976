//! The admin requests, with which operators inspect and change topics, configs, reassignments,
//! ACLs, users and quotas.
//!
//! Most of them involve the controller. Such a handler is run from the top when its request
//! arrives, and again each time that the controller has answered all it has asked, like
//! `tryComplete` in Kafka. It returns `None` until it can build the response.

pub mod acls;
mod alter_configs;
mod alter_partition_reassignments;
mod alter_replica_log_dirs;
mod broker_settings;
mod client_quotas;
mod controller;
mod create_partitions;
mod create_topics;
pub mod delete_records;
mod delete_topics;
pub mod describe_cluster;
pub mod describe_configs;
pub mod describe_log_dirs;
mod describe_quorum;
mod elect_leaders;
pub mod group_settings;
pub mod list_config_resources;
mod list_partition_reassignments;
mod parts;
mod scram_credentials;

use std::fmt;
use std::net::IpAddr;

use hawser_access::audit::Author;
use hawser_access::{Rights, User};
use hawser_protocol::kafka::messages::create_topics_response::CreatableTopicResult;
use hawser_protocol::kafka::{ConfigRows, RequestBody, Response};

use super::connections::Connection;
use super::context::{Context, Progress};
use super::doubts::timeout_of;
use crate::waiter::{Outcome, Sent};
use controller::{Admin, Checked, Exchange};
use parts::Parts;

/// A request that waits for the controller.
pub struct Forwarded {
    author: User,
    client: IpAddr,
    rights: Rights,
    version: i16,
    body: RequestBody,
    exchange: Exchange,
    sent: Sent,
    /// What a DescribeConfigs has built of its answer.
    rows: Option<ConfigRows>,
    /// The same for a DescribeAcls.
    acls: Option<acls::Described>,
    /// For a CreateTopics.
    created: Option<Parts<CreatableTopicResult>>,
    /// For a change of configs.
    altered: Option<Parts<Checked<()>>>,
}

/// Leaves out the request's body, which may hold the hash of a password.
impl fmt::Debug for Forwarded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Forwarded").field("author", &self.author.name).finish_non_exhaustive()
    }
}

pub fn handle(
    cx: &mut Context,
    sender: &Connection,
    rights: Rights,
    version: i16,
    body: RequestBody,
) -> Progress<Box<Forwarded>> {
    let sent =
        cx.late().sent(cx.view, sender.id(), sender.profile.repeats_unseen, timeout_of(&body));
    let (author, client, exchange) = (sender.user.clone(), sender.client, Exchange::default());
    let (rows, acls, created, altered) = Default::default();
    Box::new(Forwarded {
        author,
        client,
        rights,
        version,
        body,
        exchange,
        sent,
        rows,
        acls,
        created,
        altered,
    })
    .run(cx)
}

impl Forwarded {
    pub fn resume(
        mut self: Box<Self>,
        cx: &mut Context,
        place: usize,
        outcome: Outcome,
    ) -> Progress<Box<Self>> {
        if !matches!(outcome, Outcome::Due) {
            let reply = outcome.answer();
            if self.exchange.is_audited {
                Author::new(&self.author, self.client).hears(reply.as_ref());
            }
            self.exchange.take_reply(place, reply);
        }
        if cx.waits() > 0 {
            return Progress::Wait(self);
        }
        // The wait for fresh metadata may have brought a revocation. A change that has been sent,
        // though, is reported as it went, even if it took away its own author's rights.
        if !self.exchange.has_sent_changes() {
            match Rights::of(&self.author, self.client, cx.view.cluster.access()) {
                Some(rights) => self.rights = rights,
                None => return Progress::Respond(Response::HangUp),
            }
        }
        self.run(cx)
    }

    fn run(mut self: Box<Self>, cx: &mut Context) -> Progress<Box<Self>> {
        let Some(response) = self.try_complete(cx) else { return Progress::Wait(self) };
        Progress::Respond(if self.exchange.may_be_late { Response::HangUp } else { response })
    }

    fn try_complete(&mut self, cx: &mut Context) -> Option<Response> {
        use RequestBody::*;
        let author = Author::new(&self.author, self.client);
        cx.sent = self.sent;
        let admin = &mut Admin::new(cx, author, &self.rights, &mut self.exchange);
        Some(match &mut self.body {
            CreateTopics(it) => create_topics::handle(admin, it, &mut self.created)?.into(),
            DeleteTopics(it) => delete_topics::handle(admin, it)?.into(),
            CreatePartitions(it) => create_partitions::handle(admin, it)?.into(),
            DescribeConfigs(it) => {
                describe_configs::handle(admin, self.version, it, &mut self.rows)?
            }
            AlterConfigs(it) => alter_configs::replace(admin, it, &mut self.altered)?.into(),
            IncrementalAlterConfigs(it) => {
                alter_configs::edit(admin, it, &mut self.altered)?.into()
            }
            AlterReplicaLogDirs(it) => alter_replica_log_dirs::handle(admin, it)?.into(),
            ElectLeaders(it) => elect_leaders::handle(admin, self.version, it)?.into(),
            AlterPartitionReassignments(it) => {
                alter_partition_reassignments::handle(admin, it)?.into()
            }
            ListPartitionReassignments(it) => {
                list_partition_reassignments::handle(admin, it)?.into()
            }
            DescribeAcls(it) => acls::describe(admin, it, &mut self.acls)?.into(),
            CreateAcls(it) => acls::create(admin, it)?.into(),
            DeleteAcls(it) => acls::delete(admin, it)?.into(),
            DescribeUserScramCredentials(it) => scram_credentials::describe(admin, it)?.into(),
            AlterUserScramCredentials(it) => scram_credentials::alter(admin, it)?.into(),
            DescribeQuorum(it) => describe_quorum::handle(admin, self.version, it)?.into(),
            DescribeClientQuotas(it) => client_quotas::describe(admin, it)?.into(),
            AlterClientQuotas(it) => client_quotas::alter(admin, it)?.into(),
            _ => unreachable!("no other request is forwarded"),
        })
    }
}
