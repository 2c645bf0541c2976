//! One member of a classic group.
//!
//! # Invariant
//!
//! A member has at most one request waiting, and its session does not run while it waits: it is
//! the group that is slow then, not the member.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use hawser_model::Instant;
use hawser_protocol::kafka::messages::describe_groups_response::DescribedGroupMember;
use hawser_protocol::kafka::{ErrorCode, StrBytes, consumer};
use serde::{Deserialize, Serialize};

use crate::groups::Client;
use crate::groups::record::{Item, Value};
use crate::groups::scope::Scope;
use crate::groups::weight::of_item;
use crate::wire::text;
use crate::{Name, Reply, Ticket};

#[derive(Debug)]
pub struct Member {
    pub profile: Profile,
    /// Its JoinGroup while the group is joining, its SyncGroup while the group is syncing.
    waiting: Option<Ticket>,
    expires_at: Instant,
    /// It has not asked for its assignment in this generation.
    pub owes_sync: bool,
}

/// What the log keeps of a member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Profile {
    pub instance: Option<Name>,
    pub client: Client,
    pub session_timeout: Duration,
    pub rebalance_timeout: Duration,
    /// The protocols that it speaks, best first, each with what it has to tell the leader.
    pub protocols: Vec<(Name, Bytes)>,
    pub assignment: Bytes,
}

impl Member {
    pub fn new(profile: Profile) -> Self {
        Self { profile, waiting: None, expires_at: Instant::default(), owes_sync: false }
    }

    pub fn renew(&mut self, now: Instant) {
        self.expires_at = now + self.profile.session_timeout;
    }

    pub fn expires_at(&self) -> Option<Instant> {
        self.waiting.is_none().then_some(self.expires_at)
    }

    pub fn is_waiting(&self) -> bool {
        self.waiting.is_some()
    }

    /// A second request means that the client has given up on the first.
    pub fn wait(&mut self, scope: &mut Scope, ticket: Ticket) {
        self.turn_away(scope, ErrorCode::RebalanceInProgress);
        self.waiting = Some(ticket);
    }

    /// Answers its waiting request, if it has one.
    pub fn answer(&mut self, scope: &mut Scope, reply: Reply) {
        if let Some(ticket) = self.waiting.take() {
            scope.reply(ticket, reply);
            self.renew(scope.now.instant);
            scope.wake_by(self.expires_at);
        }
    }

    pub fn turn_away(&mut self, scope: &mut Scope, why: ErrorCode) {
        self.answer(scope, Reply::Refused(why));
    }

    pub fn save(&self, scope: &mut Scope, id: &Name) {
        scope.write(Item::Member(id.clone()), Value::ClassicMember(self.profile.clone()));
    }
}

impl Profile {
    pub fn bytes(&self) -> usize {
        let names = self.instance.iter().chain([&self.client.id]).map(|name| name.len());
        let protocols = self.protocols.iter().map(|(name, said)| of_item(name) + said.len());
        names.chain(protocols).sum::<usize>() + self.assignment.len()
    }

    pub fn metadata(&self, protocol: &str) -> Option<&Bytes> {
        self.protocols.iter().find(|(name, _)| **name == *protocol).map(|(_, metadata)| metadata)
    }

    /// `None` unless its metadata is a consumer's.
    pub fn subscription(&self) -> Option<consumer::Subscription> {
        consumer::decode(&self.protocols.first()?.1)
    }

    pub fn topics(&self) -> Option<BTreeSet<StrBytes>> {
        Some(self.subscription()?.topics.into_iter().collect())
    }

    /// Metadata and assignment are shown only under an agreed protocol.
    pub fn describe(&self, id: &str, protocol: Option<&str>) -> DescribedGroupMember {
        let member = DescribedGroupMember::default()
            .with_member_id(text(id))
            .with_group_instance_id(self.instance.as_deref().map(text))
            .with_client_id(text(&self.client.id))
            .with_client_host(self.client.shown_host());
        match protocol.and_then(|protocol| self.metadata(protocol)) {
            Some(metadata) => member
                .with_member_metadata(metadata.clone())
                .with_member_assignment(self.assignment.clone()),
            None => member,
        }
    }
}
