//! The members of a share group (KIP-932). The broker assigns, and a partition may have several
//! members. So nothing is revoked: a member takes up its new assignment with its next heartbeat.
//!
//! # Invariant
//!
//! Before any member is assigned a topic, the log says how many partitions that had when the group
//! first subscribed to it. Any other partition was added under the group's eyes, and so is read from
//! its first record.

mod assignor;
mod heartbeat;
mod record;

pub use heartbeat::Heartbeat;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::share::ShareConfig;
use hawser_model::{Instant, PartitionId, TopicId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::share_group_describe_response as described;

use super::client::Client;
use super::consumer::assignor::Reader;
use super::consumer::subscription::{Resolver, Subscription, Topics};
use super::generation::next_generation;
use super::memory_size::RECORDS_PER_MEMBER;
use super::rebalances::{Cause, Reason};
use super::scope::Scope;
use crate::Name;
use crate::memory_budget::{ASSIGNED_PARTITION_BYTES, TOPIC_NAME_BYTES, of_item};
use crate::wire::{by_topic, text};

#[derive(Debug, Default)]
pub struct Share {
    epoch: i32,
    subscribed: BTreeMap<TopicId, u32>,
    members: BTreeMap<Name, Member>,
    /// How many partitions the assignor last gave out, counting each once for each of its members.
    assigned: usize,
    resolver: Resolver,
    /// When the epoch last changed under this coordinator.
    reassigned_at: Option<Instant>,
    /// Set if members or subscriptions have changed since: when the assignor will run next.
    advance_at: Option<Instant>,
}

#[derive(Debug)]
struct Member {
    client: Client,
    rack: Option<Name>,
    subscription: Subscription,
    assigned: BTreeSet<PartitionId>,
    /// The group's epoch when `assigned` last changed. A member with an earlier one has yet to hear
    /// of that, so a heartbeat writes nothing, and a lost answer needs no other remedy.
    assigned_in: i32,
    /// The latest epochs that this coordinator has heard from the member, and has told it.
    claimed: i32,
    told: i32,
    expires_at: Instant,
}

impl Member {
    fn new(client: Client) -> Self {
        let (rack, subscription, assigned, expires_at) = Default::default();
        Self {
            client,
            rack,
            subscription,
            assigned,
            assigned_in: 0,
            claimed: 0,
            told: 0,
            expires_at,
        }
    }

    /// The size in bytes of its client-supplied data.
    fn bytes(&self) -> usize {
        let names = [&self.client.id].into_iter().chain(&self.rack);
        self.subscription.topics.bytes() + names.map(|it| of_item(it)).sum::<usize>()
    }

    fn renew(&mut self, scope: &mut Scope) {
        self.expires_at = scope.now.instant + config(scope).session_timeout;
        scope.wake_by(self.expires_at);
    }
}

pub fn config(scope: &Scope) -> ShareConfig {
    scope.settings.share.config(scope.cluster.configs().of(Some(scope.group)))
}

impl Share {
    /// A group without members.
    pub fn create(scope: &mut Scope) -> Self {
        let group = Self::default();
        group.save(scope);
        group
    }

    /// Each topic that the group has subscribed to, with the number of partitions that it had then.
    /// That is 0 for a topic that was created while a member was waiting for it.
    pub fn subscribed(&self) -> &BTreeMap<TopicId, u32> {
        &self.subscribed
    }

    /// Changes [`Self::subscribed`], if the group has no members. The next subscription to a removed
    /// topic is the group's first again.
    pub fn change_topics(
        &mut self,
        scope: &mut Scope,
        added: &[TopicId],
        removed: &[TopicId],
    ) -> Result<(), ErrorCode> {
        if !self.members.is_empty() {
            return Err(ErrorCode::NonEmptyGroup);
        }
        for &topic in added {
            self.subscribed.entry(topic).or_insert(size(scope.cluster, topic));
        }
        removed.iter().for_each(|topic| _ = self.subscribed.remove(topic));
        self.save(scope);
        Ok(())
    }

    pub fn member_count(&self) -> usize {
        self.members.len()
    }

    pub fn has_member(&self, id: &str) -> bool {
        self.members.contains_key(id)
    }

    /// The size in bytes of each member's client-supplied data.
    pub fn member_bytes(&self) -> impl Iterator<Item = usize> {
        self.members.iter().map(|(id, member)| RECORDS_PER_MEMBER * id.len() + member.bytes())
    }

    pub fn partition_bytes(&self) -> usize {
        self.assigned * ASSIGNED_PARTITION_BYTES + self.subscribed.len() * TOPIC_NAME_BYTES
    }

    pub fn subscription_bytes(&self) -> usize {
        self.resolver.bytes()
    }

    pub fn sessions(&self, scope: &Scope) -> Vec<(Name, Duration)> {
        let timeout = config(scope).session_timeout;
        self.members.keys().map(|id| (id.clone(), timeout)).collect()
    }

    pub fn end_session_at(&mut self, id: &str, time: Instant) {
        self.members.get_mut(id).expect("only a member has a session").expires_at = time;
    }

    pub fn renew(&mut self, scope: &mut Scope, id: &str) {
        self.members.get_mut(id).into_iter().for_each(|member| member.renew(scope));
    }

    pub fn resume(&mut self, scope: &mut Scope) {
        for member in self.members.values_mut() {
            member.renew(scope);
            self.assigned += member.assigned.len();
            // A member is ahead of its group only if a record of the group's epoch was lost.
            self.epoch = self.epoch.max(member.assigned_in);
        }
        self.members.values_mut().for_each(|member| member.told = self.epoch);
    }

    pub fn wake(&mut self, scope: &mut Scope) {
        let now = scope.now.instant;
        let lost = Vec::from_iter(self.members.extract_if(.., |_, it| it.expires_at <= now));
        lost.first().inspect(|(id, it)| self.blame(scope, Reason::SessionExpired, id, &it.client));
        lost.iter().for_each(|(id, member)| self.part_with(scope, id, member));
        if !lost.is_empty() || self.advance_at.is_some() {
            self.advance(scope);
        }
        let before = self.subscribed.len();
        self.subscribed.retain(|topic, _| !scope.cluster.was_deleted(*topic));
        if self.subscribed.len() < before {
            self.save(scope);
        }
        if let Some(next) = self.members.values().map(|member| member.expires_at).min() {
            scope.wake_by(next);
        }
    }

    /// For each member that has been removed.
    fn part_with(&mut self, scope: &mut Scope, id: &Name, member: &Member) {
        self.note_awaited(scope, &member.subscription.topics);
        record::erase_member(scope, id);
    }

    /// For each subscription that ends. Any of its topics that the group does not know has been created while the
    /// member waited for it, so all its partitions count as added.
    fn note_awaited(&mut self, scope: &mut Scope, topics: &Topics) {
        let known = self.subscribed.len();
        for topic in topics.names().iter().filter_map(|name| scope.cluster.topic_named(name)) {
            self.subscribed.entry(topic.id).or_insert(0);
        }
        if self.subscribed.len() > known {
            self.save(scope);
        }
    }

    /// Says that this member sets a rebalance off, unless one is due already.
    fn blame(&self, scope: &mut Scope, reason: Reason, id: &str, client: &Client) {
        if self.advance_at.is_none() {
            scope.blame(|| Cause::of_member(reason, id, client));
        }
    }

    /// Starts a new epoch because the members or their subscriptions have changed. That is postponed
    /// if the assignor has run too recently, or the workload does not admit it.
    fn advance(&mut self, scope: &mut Scope) {
        let rested_at = self.reassigned_at.map(|at| at + config(scope).assignment_interval);
        // Nobody is served by keeping the first member of an empty group waiting.
        self.advance_at = rested_at.filter(|at| *at > scope.now.instant && self.members.len() > 1);
        if let Some(at) = self.advance_at {
            return scope.wake_by(at);
        }
        let has_run = self.reassign(scope).is_some();
        self.advance_at = (!has_run).then(|| scope.postpone());
        // A member that is told the epoch 0 takes itself for one that has yet to join.
        if has_run || self.epoch == 0 {
            self.begin_epoch(scope);
        }
    }

    /// Starts a new epoch if topics have been created, deleted or grown in a way that changes an
    /// assignment. This also finishes what an earlier coordinator had postponed.
    fn follow_topics(&mut self, scope: &mut Scope) {
        if self.advance_at.is_none() && !self.resolver.is_current(scope.cluster) {
            match self.reassign(scope) {
                Some(true) => {
                    scope.blame(|| Cause::of_group(Reason::Topics));
                    self.begin_epoch(scope);
                }
                Some(false) => {}
                None => self.advance_at = Some(scope.postpone()),
            }
        }
    }

    fn begin_epoch(&mut self, scope: &mut Scope) {
        self.epoch = next_generation(self.epoch);
        self.reassigned_at = Some(scope.now.instant);
        self.save(scope);
    }

    /// Runs the assignor for the next epoch, and returns whether that has changed anything. `None` if
    /// the workload does not admit it now.
    fn reassign(&mut self, scope: &mut Scope) -> Option<bool> {
        let subscriptions = self.members.values().map(|member| &member.subscription);
        (scope.workload.admits(scope.group_work)
            && self.resolver.refresh(subscriptions, scope.cluster, scope.workload))
        .then_some(())?;
        let (cluster, topics) = (scope.cluster, self.resolver.all_topics());
        let partitions: usize = topics.iter().map(|topic| size(cluster, *topic) as usize).sum();
        let work = scope.group_work + partitions * ASSIGNED_PARTITION_BYTES;
        scope.workload.admits(work).then(|| scope.workload.spend(work))?;
        let known = self.subscribed.len();
        topics.into_iter().for_each(|topic| _ = self.subscribed.entry(topic).or_insert(0));
        let mut changed = self.subscribed.len() > known;
        let readers = self.members.iter().map(|(id, member)| Reader {
            name: id,
            topics: self.resolver.topics(&member.subscription),
            previous: &member.assigned,
        });
        let all = assignor::assign(&Vec::from_iter(readers), &|topic| size(cluster, topic));
        self.assigned = all.iter().map(BTreeSet::len).sum();
        for ((id, member), assigned) in self.members.iter_mut().zip(all) {
            if member.assigned != assigned {
                (member.assigned, member.assigned_in) = (assigned, next_generation(self.epoch));
                record::save_member(scope, id, member);
                changed = true;
            }
        }
        Some(changed)
    }

    pub fn assigned(&self) -> Vec<PartitionId> {
        self.members.values().flat_map(|member| &member.assigned).copied().collect()
    }

    pub fn state(&self) -> &'static str {
        if self.members.is_empty() { "Empty" } else { "Stable" }
    }

    pub fn describe(&self, cluster: &Cluster) -> described::DescribedGroup {
        let members = self.members.iter().map(|(id, member)| {
            let topics = by_topic(member.assigned.iter().copied(), cluster);
            let topics = topics.map(|(topic, indexes)| {
                described::TopicPartitions::default()
                    .with_topic_id(cluster.uuid_of(topic.id))
                    .with_topic_name(text(&topic.name).into())
                    .with_partitions(indexes)
            });
            let names = member.subscription.topics.names().iter().map(|name| text(name).into());
            described::Member::default()
                .with_member_id(text(id))
                .with_rack_id(member.rack.as_deref().map(text))
                .with_member_epoch(member.told)
                .with_client_id(text(&member.client.id))
                .with_client_host(member.client.shown_host())
                .with_subscribed_topic_names(names.collect())
                .with_assignment(
                    described::Assignment::default().with_topic_partitions(topics.collect()),
                )
        });
        described::DescribedGroup::default()
            .with_group_state(self.state().into())
            .with_group_epoch(self.epoch)
            .with_assignment_epoch(self.epoch)
            .with_assignor_name(assignor::NAME.into())
            .with_members(members.collect())
    }
}

fn size(cluster: &Cluster, topic: TopicId) -> u32 {
    cluster.topic(topic).map_or(0, |topic| topic.partitions.len() as u32)
}
