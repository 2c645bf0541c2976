//! Checks each request against the ACLs of the user who sent it.
//!
//! # Invariant
//!
//! A request is authorized by the ACLs that this broker has when the request arrives. A connection
//! caches its rights until any user or ACL changes, so a request costs no search through the users.

use std::sync::Arc;

use hawser_access::Operation::{self, Alter, AlterConfigs, Create, Delete, Describe};
use hawser_access::{Resource, Rights, User};
use hawser_model::TopicId;
use hawser_model::metadata::{Access, AccessVersion};
use hawser_protocol::kafka::{ErrorCode, TopicRef};
use hawser_protocol::peer::admin::{Rejection, Request};

use crate::{Broker, ConnectionId, RequestId};

/// A connection's user, and its rights as of some version of the ACLs.
pub struct Caller {
    user: User,
    rights: Option<(AccessVersion, Rights)>,
}

impl Caller {
    pub fn new(user: User) -> Self {
        Self { user, rights: None }
    }
}

impl Broker {
    /// The users and ACLs, with which the I/O layer authenticates clients.
    pub fn access(&self) -> &Access {
        self.cluster.access()
    }

    /// Brings a connection's cached rights up to date. Returns false if the connection has closed
    /// or its user has been deleted, in which case it may make no more requests.
    pub(crate) fn review_rights(&mut self, connection: ConnectionId) -> bool {
        let Some(connection) = self.connections.get_mut(connection) else { return false };
        let (Caller { user, rights }, access) = (&mut connection.caller, self.cluster.access());
        if rights.as_ref().is_none_or(|(version, _)| *version != access.version()) {
            let current = || (access.version(), Rights::of(user, connection.client, access));
            *rights = (!user.has_been_deleted(access)).then(current);
        }
        rights.is_some()
    }

    /// The rights of the user who sent a request. Call this before the request waits for anything,
    /// since its connection may close in the meantime.
    pub(crate) fn rights(&self, id: RequestId) -> Rights {
        let reviewed = self.connections.get(id.connection).and_then(|it| it.caller.rights.as_ref());
        reviewed.expect("rights are reviewed when a request arrives").1.clone()
    }

    /// The name of the user who sent a request. Like [`Self::rights`], call this before waiting.
    pub(crate) fn author(&self, id: RequestId) -> Arc<str> {
        let connection = self.connections.get(id.connection).expect("its request has just come");
        Arc::clone(&connection.caller.user.name)
    }

    /// Checks the right to an operation on a topic. A topic id that names no topic has no ACLs, and
    /// is refused as unknown.
    #[inline]
    pub(crate) fn check_topic(
        &self,
        rights: &Rights,
        operation: Operation,
        topic: &TopicRef,
    ) -> Result<(), ErrorCode> {
        if rights.are_unlimited() {
            return Ok(());
        }
        let name = self.name_of(topic).ok_or(ErrorCode::UnknownTopicId)?;
        rights.check(operation, Resource::Topic(name))
    }

    pub(crate) fn name_of<'a>(&'a self, topic: &'a TopicRef) -> Option<&'a str> {
        match topic {
            TopicRef::Name(name) => Some(name),
            TopicRef::Id(_) => Some(&self.find_topic(topic).ok()?.name),
        }
    }

    /// Authorizes a request from the HTTP interface, which needs the same rights as the equivalent
    /// Kafka request.
    pub(crate) fn authorize_ask(
        &self,
        rights: &Rights,
        request: &Request,
    ) -> Result<(), Rejection> {
        let name = |id: TopicId| match self.cluster.topic(id) {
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
}
