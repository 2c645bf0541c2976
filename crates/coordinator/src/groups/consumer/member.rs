//! One member of a consumer-protocol group, and the reconciliation of its assignment with its
//! target.
//!
//! # Invariant
//!
//! A member revokes partitions before it gains any. Its epoch rises only when it holds no partition
//! that the group's current targets give to another member.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use hawser_model::metadata::Cluster;
use hawser_model::{Instant, PartitionId, Set};
use hawser_protocol::kafka::consumer as wire_format;
use hawser_protocol::kafka::messages::consumer_group_describe_response as described;
use hawser_protocol::kafka::messages::consumer_protocol_assignment::TopicPartition;

use super::assignor::Assignor;
use super::subscription::Subscription;
use crate::Name;
use crate::groups::scope::Scope;
use crate::groups::{Client, classic};
use crate::memory_budget::of_item;
use crate::wire::{by_topic, name, text};

/// The member epoch that a static member sends when it leaves temporarily, in order to restart.
pub const LEAVE_TEMPORARILY: i32 = -2;

#[derive(Debug)]
pub struct Member {
    pub profile: Profile,
    expires_at: Instant,
    /// When the member is removed if it has not revoked its partitions, or, for a classic member,
    /// has not rejoined.
    revoke_by: Option<Instant>,
    was_given_time: bool,
}

/// The part of a member's state that is written to the log.
#[derive(Clone, Debug)]
pub struct Profile {
    pub instance: Option<Name>,
    pub rack: Option<Name>,
    pub client: Client,
    pub rebalance_timeout: Duration,
    pub subscription: Subscription,
    pub assignor: Option<Assignor>,
    /// Set if the member uses the classic protocol.
    pub classic_member: Option<ClassicMember>,
    /// This is a static member that is restarting. Its partitions are kept for it until its session
    /// expires.
    pub away: bool,
    pub epoch: i32,
    /// The epoch that the member still sends if it missed the responses that have raised its epoch
    /// since.
    pub previous_epoch: i32,
    pub target: BTreeSet<PartitionId>,
    /// The partitions that the member may read, each with the epoch in which it was assigned.
    pub assigned: BTreeMap<PartitionId, i32>,
    /// The partitions that the member has been told to revoke, each with the epoch in which it was
    /// assigned.
    pub revoking: BTreeMap<PartitionId, i32>,
}

/// The state that only a classic member has.
#[derive(Clone, Debug)]
pub struct ClassicMember {
    pub session_timeout: Duration,
    /// Kept for when the group is classic again.
    pub protocols: Vec<(Name, Bytes)>,
}

impl Member {
    pub fn new(profile: Profile) -> Self {
        Self { profile, expires_at: Instant::default(), revoke_by: None, was_given_time: false }
    }

    pub fn due_at(&self) -> Instant {
        self.revoke_by.map_or(self.expires_at, |time| time.min(self.expires_at))
    }

    pub fn expires_at(&self) -> Instant {
        self.expires_at
    }

    pub fn session_timeout(&self, scope: &Scope) -> Duration {
        let own = self.profile.classic_member.as_ref().map(|it| it.session_timeout);
        own.unwrap_or(scope.settings.session_timeout(scope.cluster.configs().of(Some(scope.group))))
    }

    pub fn renew(&mut self, scope: &mut Scope) {
        self.expires_at = scope.now.instant + self.session_timeout(scope);
        scope.wake_by(self.expires_at);
    }

    pub fn end_session_at(&mut self, time: Instant) {
        self.expires_at = time;
    }

    /// Like [`Profile::reconcile`], for a member that acknowledges an assignment. That may be the one before
    /// last, so it may be taking up a partition that it does not list. Then it is given until its next
    /// heartbeat, and that partition is not taken for free.
    pub fn acknowledge(
        &mut self,
        group_epoch: i32,
        owned: &BTreeSet<PartitionId>,
        held: &mut Set<PartitionId>,
    ) -> bool {
        let profile = &mut self.profile;
        let is_behind =
            profile.assigned().any(|it| !profile.target.contains(&it) && !owned.contains(&it));
        self.was_given_time = is_behind && !self.was_given_time;
        if !self.was_given_time {
            return profile.reconcile(group_epoch, Some(owned), held);
        }
        let has_revoked =
            profile.is_revoking() && profile.revoking.keys().all(|it| !owned.contains(it));
        if has_revoked {
            profile.release(held);
        }
        has_revoked
    }

    pub fn watch_revocation(&mut self, scope: &mut Scope) {
        let deadline = scope.now.instant + self.profile.rebalance_timeout;
        self.revoke_by = self.profile.is_revoking().then_some(deadline);
        scope.wake_by(self.due_at());
    }

    /// Starts the rebalance timeout for a classic member to rejoin, unless it is running already.
    pub fn start_rejoin_timeout(&mut self, scope: &mut Scope) {
        self.revoke_by.get_or_insert(scope.now.instant + self.profile.rebalance_timeout);
        scope.wake_by(self.due_at());
    }
}

impl Profile {
    /// The size in bytes of the member's client-supplied data, not counting its partitions.
    pub fn bytes(&self) -> usize {
        let names = self.instance.iter().chain(&self.rack).chain(&self.subscription.pattern);
        let names = names.chain([&self.client.id]);
        let protocols =
            self.classic_member.iter().flat_map(|classic_member| &classic_member.protocols);
        let protocols = protocols.map(|(name, metadata)| of_item(name) + metadata.len());
        names.map(|name| of_item(name)).chain(protocols).sum::<usize>()
            + self.subscription.topics.bytes()
    }

    /// The work of reconciling, telling or writing the member's partitions.
    pub fn partition_work(&self) -> usize {
        const WORK_EACH: usize = 8;
        WORK_EACH * (self.target.len() + self.assigned.len() + self.revoking.len())
    }

    pub fn new(instance: Option<Name>, client: Client) -> Self {
        Self {
            instance,
            rack: None,
            client,
            rebalance_timeout: Duration::ZERO,
            subscription: Subscription::default(),
            assignor: None,
            classic_member: None,
            away: false,
            epoch: 0,
            previous_epoch: 0,
            target: BTreeSet::new(),
            assigned: BTreeMap::new(),
            revoking: BTreeMap::new(),
        }
    }

    pub fn assigned(&self) -> impl Iterator<Item = PartitionId> {
        self.assigned.keys().copied()
    }

    pub fn holdings(&self) -> impl Iterator<Item = PartitionId> {
        self.assigned.keys().chain(self.revoking.keys()).copied()
    }

    pub fn has_held(&self, partition: PartitionId, since: i32) -> bool {
        let given = self.assigned.get(&partition).or(self.revoking.get(&partition));
        given.is_some_and(|given| *given <= since)
    }

    /// Whether the member has reached its target. At the group's epoch it holds nothing outside its
    /// target, so comparing counts is enough.
    pub fn is_settled(&self, group_epoch: i32) -> bool {
        self.epoch == group_epoch && self.assigned.len() == self.target.len()
    }

    pub fn is_revoking(&self) -> bool {
        !self.revoking.is_empty()
    }

    pub fn has_a_step_due(&self, group_epoch: i32, held: &Set<PartitionId>) -> bool {
        let can_gain = || self.target.iter().any(|partition| !held.contains(partition));
        !self.is_settled(group_epoch) && (self.epoch != group_epoch || can_gain())
    }

    /// Adds each of the partitions that no member holds to this member's assignment and target.
    pub fn keep(
        &mut self,
        partitions: impl IntoIterator<Item = PartitionId>,
        held: &mut Set<PartitionId>,
    ) {
        for partition in partitions.into_iter().filter(|partition| held.insert(*partition)) {
            self.assigned.insert(partition, self.epoch);
            self.target.insert(partition);
        }
    }

    pub fn may_claim(&self, epoch: i32, owned: Option<&BTreeSet<PartitionId>>) -> bool {
        let owns_no_more = owned.is_some_and(|owned| {
            owned.iter().all(|partition| self.has_held(*partition, self.epoch))
        });
        let missed_answers = (self.previous_epoch..self.epoch).contains(&epoch);
        !self.away && (epoch == self.epoch || missed_answers && owns_no_more)
    }

    /// Remembers the epoch that the member sent. However many responses in a row it misses, it will
    /// send this epoch again.
    pub fn note_claim(&mut self, epoch: i32) {
        if (1..self.epoch).contains(&epoch) {
            self.previous_epoch = epoch;
        }
    }

    /// Takes one reconciliation step toward the target. `owned` is what the member says that it
    /// owns, if it says. Returns whether anything changed.
    pub fn reconcile(
        &mut self,
        group_epoch: i32,
        owned: Option<&BTreeSet<PartitionId>>,
        held: &mut Set<PartitionId>,
    ) -> bool {
        let still_owns = |revoking: &BTreeMap<_, _>| {
            revoking.keys().any(|partition| owned.is_none_or(|owned| owned.contains(partition)))
        };
        if self.is_settled(group_epoch) || still_owns(&self.revoking) {
            return false;
        }
        self.release(held);
        let unwanted =
            self.assigned.extract_if(.., |partition, _| !self.target.contains(partition));
        self.revoking = unwanted.collect();
        if still_owns(&self.revoking) {
            return true;
        }
        self.release(held);
        let before = (self.epoch, self.assigned.len());
        if self.epoch != group_epoch {
            self.previous_epoch = std::mem::replace(&mut self.epoch, group_epoch);
        }
        let free = self.target.iter().filter(|partition| held.insert(**partition));
        self.assigned.extend(free.map(|partition| (*partition, group_epoch)));
        assert!(self.holdings().all(|it| self.target.contains(&it)), "its epoch rose too soon");
        before != (self.epoch, self.assigned.len())
    }

    /// Frees the partitions that the member was told to revoke, for other members to take.
    pub fn release(&mut self, held: &mut Set<PartitionId>) {
        for partition in std::mem::take(&mut self.revoking).into_keys() {
            held.remove(&partition);
        }
    }

    /// Updates this profile from the data in a classic member's JoinGroup.
    pub fn update_from_classic(
        &mut self,
        classic_member: classic::Profile,
        subscription: &wire_format::Subscription,
    ) {
        let classic::Profile { client, session_timeout, rebalance_timeout, protocols, .. } =
            classic_member;
        let topics = subscription.topics.iter().map(name).collect();
        self.subscription = Subscription { topics, ..Subscription::default() };
        self.rack = subscription.rack_id.as_ref().map(name);
        (self.client, self.rebalance_timeout) = (client, rebalance_timeout);
        (self.assignor, self.away) = (None, false);
        self.classic_member = Some(ClassicMember { session_timeout, protocols });
    }

    pub fn classic_assignment(&self, cluster: &Cluster) -> Bytes {
        let topics = by_topic(self.assigned(), cluster).map(|(topic, indexes)| {
            TopicPartition::default().with_topic(text(&topic.name).into()).with_partitions(indexes)
        });
        let assignment = wire_format::Assignment::default();
        wire_format::encode(&assignment.with_assigned_partitions(topics.collect()), 0)
    }

    pub fn describe(&self, id: &str, cluster: &Cluster) -> described::Member {
        let Subscription { topics, pattern, .. } = &self.subscription;
        described::Member::default()
            .with_member_id(text(id))
            .with_member_type(self.classic_member.is_none().into())
            .with_instance_id(self.instance.as_deref().map(text))
            .with_rack_id(self.rack.as_deref().map(text))
            .with_member_epoch(if self.away { LEAVE_TEMPORARILY } else { self.epoch })
            .with_client_id(text(&self.client.id))
            .with_client_host(self.client.shown_host())
            .with_subscribed_topic_names(
                topics.names().iter().map(|topic| text(topic).into()).collect(),
            )
            .with_subscribed_topic_regex(pattern.as_deref().map(text))
            .with_assignment(describe(self.assigned(), cluster))
            .with_target_assignment(describe(self.target.iter().copied(), cluster))
    }
}

fn describe(
    partitions: impl Iterator<Item = PartitionId>,
    cluster: &Cluster,
) -> described::Assignment {
    let topics = by_topic(partitions, cluster).map(|(topic, indexes)| {
        described::TopicPartitions::default()
            .with_topic_id(cluster.uuid_of(topic.id))
            .with_topic_name(text(&topic.name).into())
            .with_partitions(indexes)
    });
    described::Assignment::default().with_topic_partitions(topics.collect())
}
