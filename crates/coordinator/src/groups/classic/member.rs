//! One member of a classic group.
//!
//! # Invariant
//!
//! A member has at most one request waiting. Its session cannot expire while it waits, because it
//! is then the group that is slow, and not the member.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::{Buf, Bytes};
use hawser_model::Instant;
use hawser_protocol::kafka::messages::describe_groups_response::DescribedGroupMember;
use hawser_protocol::kafka::{ErrorCode, StrBytes, consumer};

use crate::groups::Client;
use crate::groups::memory_size::RECORDS_PER_MEMBER;
use crate::groups::scope::Scope;
use crate::memory_budget::{TOPIC_NAME_BYTES, of_item};
use crate::wire::text;
use crate::{Name, Reply, Ticket};

#[derive(Debug)]
pub struct Member {
    pub profile: Profile,
    /// The request that awaits a response: a JoinGroup while the group is joining, or a SyncGroup
    /// while it is syncing.
    waiting: Option<Ticket>,
    expires_at: Instant,
    /// The member has not sent SyncGroup in this generation.
    pub owes_sync: bool,
    /// The member has not been told a generation yet. It is left out of the log, since its client
    /// may not know its member id, and the next coordinator would wait for it in vain.
    pub is_new: bool,
}

/// The part of a member's state that is written to the log.
#[derive(Clone, Debug)]
pub struct Profile {
    pub instance: Option<Name>,
    pub client: Client,
    pub session_timeout: Duration,
    pub rebalance_timeout: Duration,
    /// The protocols that the member supports, in order of preference, each with its metadata for
    /// the leader.
    pub protocols: Vec<(Name, Bytes)>,
    /// The result of [`count_topics`] for `protocols`.
    pub topic_count: usize,
    pub assignment: Bytes,
}

impl Member {
    pub fn new(profile: Profile) -> Self {
        Self {
            profile,
            waiting: None,
            expires_at: Instant::default(),
            owes_sync: false,
            is_new: false,
        }
    }

    pub fn renew(&mut self, now: Instant) {
        self.expires_at = now + self.profile.session_timeout;
    }

    pub fn end_session_at(&mut self, time: Instant) {
        self.expires_at = time;
    }

    pub fn expires_at(&self) -> Option<Instant> {
        self.waiting.is_none().then_some(self.expires_at)
    }

    pub fn is_waiting(&self) -> bool {
        self.waiting.is_some()
    }

    /// Holds a request until it can be answered. An earlier one is refused, since the client has
    /// given up on it.
    pub fn wait(&mut self, scope: &mut Scope, ticket: Ticket) {
        self.refuse_waiting(scope, ErrorCode::RebalanceInProgress);
        self.waiting = Some(ticket);
    }

    /// Answers the member's waiting request, if it has one.
    pub fn answer(&mut self, scope: &mut Scope, reply: Reply) {
        if let Some(ticket) = self.waiting.take() {
            scope.reply(ticket, reply);
            self.renew(scope.now.instant);
            scope.wake_by(self.expires_at);
        }
    }

    pub fn refuse_waiting(&mut self, scope: &mut Scope, why: ErrorCode) {
        self.answer(scope, Reply::Refused(why));
    }
}

impl Profile {
    /// The member's data, in bytes. A subscription counts for at least what it takes once decoded,
    /// so the limit on a group's size also bounds the time that decoding takes.
    pub fn bytes(&self) -> usize {
        let names = self.instance.iter().chain([&self.client.id]).map(|name| name.len());
        let protocols =
            self.protocols.iter().map(|(name, metadata)| of_item(name) + metadata.len());
        let decoded =
            (self.topic_count * TOPIC_NAME_BYTES).saturating_sub(self.subscription_bytes());
        names.chain(protocols).sum::<usize>() + decoded + self.assignment.len()
    }

    /// An upper bound on the member's data in a consumer-protocol group, which keeps its subscription
    /// both as it came and decoded. The assignment is decoded on the way there.
    pub fn converted_bytes(&self, id: &str) -> usize {
        /// Its client id, instance id and rack are each charged as an item there.
        const NAMES: usize = 3;
        let assigned = self.assignment.get(2..).map_or(0, claimed_topics);
        let items = (self.topic_count + assigned + NAMES) * TOPIC_NAME_BYTES;
        self.bytes() + self.subscription_bytes() + items + RECORDS_PER_MEMBER * id.len()
    }

    fn subscription_bytes(&self) -> usize {
        self.protocols.first().map_or(0, |(_, metadata)| metadata.len())
    }

    pub fn metadata(&self, protocol: &str) -> Option<&Bytes> {
        self.protocols.iter().find(|(name, _)| **name == *protocol).map(|(_, metadata)| metadata)
    }

    /// `None` unless the member's metadata is in the consumer protocol's format.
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

/// An upper bound on how many topics a consumer's subscription lists, as subscribed or as owned.
pub fn count_topics(protocols: &[(Name, Bytes)]) -> usize {
    let mut count = 0;
    let mut walk = || {
        let mut rest = protocols.first()?.1.get(2..)?;
        for _ in 0..rest.try_get_i32().ok()? {
            let name_bytes = rest.try_get_i16().ok()?.max(0);
            (rest, count) = (rest.get(name_bytes as usize..)?, count + 1);
        }
        let user_data_bytes = rest.try_get_i32().ok()?.max(0);
        Some(claimed_topics(rest.get(user_data_bytes as usize..)?))
    };
    let owned = walk().unwrap_or(0);
    count + owned
}

/// How many topics a list of topics with their partitions has at most.
fn claimed_topics(mut list: &[u8]) -> usize {
    const LEAST_BYTES_EACH: usize = 6;
    (list.try_get_i32().unwrap_or(0).max(0) as usize).min(list.len() / LEAST_BYTES_EACH)
}
