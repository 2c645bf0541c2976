//! One member of a consumer group, and its way from what it holds to what it should hold.
//!
//! # Invariant
//!
//! A member gives up first and gains afterwards. Its epoch rises only when it holds nothing that
//! the group's epoch has meant for someone else.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use hawser_model::metadata::Cluster;
use hawser_model::{Instant, PartitionId, Set};
use hawser_protocol::kafka::messages::consumer_group_describe_response as described;
use serde::{Deserialize, Serialize};

use super::assignor::Assignor;
use super::subscription::Subscription;
use crate::Name;
use crate::groups::Client;
use crate::groups::record::{Item, Value};
use crate::groups::scope::Scope;
use crate::groups::weight::of_item;
use crate::wire::{by_topic, text};

/// Stands in place of the epoch of a static member that is restarting.
pub const LEAVE_FOR_A_WHILE: i32 = -2;

#[derive(Debug)]
pub struct Member {
    pub profile: Profile,
    expires_at: Instant,
    /// When it is removed if it still has not let go, or a guest has not joined again.
    revoke_by: Option<Instant>,
}

/// What the log keeps of a member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Profile {
    pub instance: Option<Name>,
    pub rack: Option<Name>,
    pub client: Client,
    pub rebalance_timeout: Duration,
    pub subscription: Subscription,
    pub assignor: Option<Assignor>,
    /// Set if it speaks the classic protocol.
    pub guest: Option<Guest>,
    /// A static member that is restarting. Its partitions wait for it until its session ends.
    pub away: bool,
    pub epoch: i32,
    /// What it goes by if it missed the answers that have raised its epoch since.
    previous_epoch: i32,
    pub target: BTreeSet<PartitionId>,
    /// What it may read, each with the epoch in which it was given.
    assigned: BTreeMap<PartitionId, i32>,
    /// What it has been told to give up.
    revoking: BTreeMap<PartitionId, i32>,
}

/// What a classic member has that the others have not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Guest {
    pub session_timeout: Duration,
    /// Kept for when the group is classic again.
    pub protocols: Vec<(Name, Bytes)>,
}

impl Member {
    pub fn new(profile: Profile) -> Self {
        Self { profile, expires_at: Instant::default(), revoke_by: None }
    }

    pub fn due_at(&self) -> Instant {
        self.revoke_by.map_or(self.expires_at, |time| time.min(self.expires_at))
    }

    pub fn renew(&mut self, scope: &mut Scope) {
        let own = self.profile.guest.as_ref().map(|guest| guest.session_timeout);
        self.expires_at =
            scope.now.instant + own.unwrap_or(scope.settings.consumer_session_timeout);
        scope.wake_by(self.expires_at);
    }

    pub fn watch_revocation(&mut self, scope: &mut Scope) {
        let deadline = scope.now.instant + self.profile.rebalance_timeout;
        self.revoke_by = self.profile.is_revoking().then_some(deadline);
        scope.wake_by(self.due_at());
    }

    /// Starts its time for a step, unless that is running already.
    pub fn hurry(&mut self, scope: &mut Scope) {
        self.revoke_by.get_or_insert(scope.now.instant + self.profile.rebalance_timeout);
        scope.wake_by(self.due_at());
    }

    pub fn save(&self, scope: &mut Scope, id: &Name) {
        scope.write(Item::Member(id.clone()), Value::ConsumerMember(self.profile.clone()));
    }
}

impl Profile {
    /// Not counting its partitions.
    pub fn bytes(&self) -> usize {
        let names = self.instance.iter().chain(&self.rack).chain(&self.subscription.pattern);
        let names = names.chain([&self.client.id]).chain(self.subscription.topics.iter());
        let protocols = self.guest.iter().flat_map(|guest| &guest.protocols);
        let protocols = protocols.map(|(name, said)| of_item(name) + said.len());
        names.map(|name| of_item(name)).chain(protocols).sum()
    }

    pub fn new(instance: Option<Name>, client: Client) -> Self {
        Self {
            instance,
            rack: None,
            client,
            rebalance_timeout: Duration::ZERO,
            subscription: Subscription::default(),
            assignor: None,
            guest: None,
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

    /// At the group's epoch, it holds nothing outside its target, so counting is enough.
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

    /// Gives it those of the partitions that nobody holds, as if they had been meant for it.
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

    /// However many answers in a row it misses, it will call in with this epoch again.
    pub fn note_claim(&mut self, epoch: i32) {
        if (1..self.epoch).contains(&epoch) {
            self.previous_epoch = epoch;
        }
    }

    /// Takes one step toward its target, given what it says it owns, if it says.
    /// Returns whether anything changed.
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
        before != (self.epoch, self.assigned.len())
    }

    /// Frees what it was told to give up.
    pub fn release(&mut self, held: &mut Set<PartitionId>) {
        for partition in std::mem::take(&mut self.revoking).into_keys() {
            held.remove(&partition);
        }
    }

    pub fn describe(&self, id: &str, cluster: &Cluster) -> described::Member {
        let Subscription { topics, pattern, .. } = &self.subscription;
        described::Member::default()
            .with_member_id(text(id))
            .with_member_type(self.guest.is_none().into())
            .with_instance_id(self.instance.as_deref().map(text))
            .with_rack_id(self.rack.as_deref().map(text))
            .with_member_epoch(if self.away { LEAVE_FOR_A_WHILE } else { self.epoch })
            .with_client_id(text(&self.client.id))
            .with_client_host(self.client.shown_host())
            .with_subscribed_topic_names(topics.iter().map(|topic| text(topic).into()).collect())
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
