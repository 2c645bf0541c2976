//! The classic group protocol: members join, one of them assigns, and all fetch the result.
//!
//! The coordinator never reads an assignment, so any protocol type works, and so does cooperative
//! rebalancing, which is two ordinary rebalances.
//!
//! # Invariant
//!
//! A generation is written to the log, with its members, before any of them hears of it, and so is
//! its assignment. No number is ever given to two generations, whichever coordinator ends the
//! rebalance.

mod join;
mod member;
mod rebalance;
mod record;
mod roster;
mod sync;

pub use join::Join;
pub use member::{Profile, count_topics};
pub use roster::Roster;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, Timestamp, TopicId};
use hawser_protocol::kafka::messages::describe_groups_response::DescribedGroup;
use hawser_protocol::kafka::messages::{HeartbeatRequest, SyncGroupRequest};
use hawser_protocol::kafka::{ErrorCode, consumer};

use self::member::Member;
use super::key::Item;
use super::offsets::Commit;
use super::rebalances::{Cause, Reason};
use super::scope::Scope;
use crate::wire::text;
use crate::{Name, Record};

#[derive(Debug, Default)]
pub struct Classic {
    generation: Generation,
    members: BTreeMap<Name, Member>,
    /// The current member id of each static member.
    instances: BTreeMap<Name, Name>,
    /// Member ids that were sent with `MEMBER_ID_REQUIRED` but have not joined yet, and when each
    /// expires.
    pending_members: BTreeMap<Name, Instant>,
    /// The rebalance timeout: when members that have not sent JoinGroup, or SyncGroup, are removed.
    deadline: Option<Instant>,
    /// When the initial rebalance delay of a new group ends. Each member that joins extends it.
    initial_delay_ends_at: Option<Instant>,
    /// Whether the group's record must be written again at the end of this event.
    has_changed: bool,
    /// The members that have a record of their departure in the log.
    departed: BTreeSet<Name>,
}

#[derive(Clone, Debug, Default)]
struct Generation {
    number: i32,
    phase: Phase,
    protocol_type: Name,
    protocol: Name,
    leader: Name,
    /// When the phase last changed. `None` if the group has never had a member.
    changed_at: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Empty,
    /// Waiting for every member to join the next generation.
    Joining,
    /// Waiting for the leader's assignment.
    Syncing,
    Stable,
}

impl Classic {
    pub fn vacated_at(time: Timestamp) -> Self {
        let generation = Generation { changed_at: Some(time), ..Generation::default() };
        Self { generation, has_changed: true, ..Self::default() }
    }

    /// The size in bytes of the client-supplied data of each member and each pending member id.
    pub fn member_bytes(&self) -> impl Iterator<Item = usize> {
        let members = self.members.values().map(|member| member.profile.bytes());
        members.chain(self.pending_members.keys().map(|_| 0))
    }

    /// An upper bound on the members' data once they are in a consumer-protocol group, in bytes.
    pub fn converted_bytes(&self) -> usize {
        self.members.iter().map(|(id, member)| member.profile.converted_bytes(id)).sum()
    }

    /// The size of the data that a JoinGroup replaces. `None` if it comes from a new member.
    pub fn bytes_replaced_by(&self, join: &Join) -> Option<usize> {
        let former = || self.members.get(self.instances.get(join.profile.instance.as_ref()?)?);
        let Member { profile, .. } = self.members.get(&join.id).or_else(former)?;
        Some(profile.bytes() - profile.assignment.len())
    }

    /// Only the leader's assignment for a new generation is kept.
    pub fn growth_by_sync(&self, request: &SyncGroupRequest) -> usize {
        let Generation { phase, leader, .. } = &self.generation;
        let is_kept = *phase == Phase::Syncing && **leader == *request.member_id;
        let kept =
            request.assignments.iter().filter(|it| is_kept && self.has_member(&it.member_id));
        kept.map(|it| it.assignment.len()).sum()
    }

    pub fn has_member(&self, id: &str) -> bool {
        self.members.contains_key(id)
    }

    pub fn sessions(&self) -> Vec<(Name, Duration)> {
        self.members.iter().map(|(id, it)| (id.clone(), it.profile.session_timeout)).collect()
    }

    pub fn end_session_at(&mut self, id: &str, time: Instant) {
        self.members.get_mut(id).expect("only a member has a session").end_session_at(time);
    }

    pub fn resume(&mut self, scope: &mut Scope) {
        for (id, member) in &mut self.members {
            self.instances.extend(member.profile.instance.clone().map(|name| (name, id.clone())));
            member.owes_sync = self.generation.phase == Phase::Syncing;
            member.renew(scope.now.instant);
        }
        if matches!(self.generation.phase, Phase::Joining | Phase::Syncing) {
            self.deadline = Some(scope.now.instant + self.rebalance_timeout());
        }
        self.wake(scope);
    }

    pub fn heartbeat(
        &mut self,
        scope: &mut Scope,
        request: &HeartbeatRequest,
    ) -> Result<(), ErrorCode> {
        let instance = request.group_instance_id.as_deref();
        self.hear_from(scope, &request.member_id, instance, request.generation_id)?;
        match self.generation.phase {
            Phase::Joining => Err(ErrorCode::RebalanceInProgress),
            _ => Ok(()),
        }
    }

    /// Members may commit while the group is joining, as they revoke their partitions. While it is
    /// syncing, they must fetch their new assignment first.
    pub fn admit_commit(&mut self, scope: &Scope, commit: &Commit) -> Result<(), ErrorCode> {
        self.hear_from(scope, commit.member, commit.instance, commit.generation)?;
        match self.generation.phase {
            Phase::Syncing if !commit.is_transactional() => Err(ErrorCode::RebalanceInProgress),
            _ => Ok(()),
        }
    }

    pub fn leave(
        &mut self,
        scope: &mut Scope,
        leavers: &[(&str, Option<&str>)],
        remark: Option<&str>,
    ) -> Vec<Result<(), ErrorCode>> {
        let before = self.members.len();
        let results =
            leavers.iter().map(|(id, instance)| self.dismiss(scope, id, *instance, remark));
        let results = results.collect();
        if self.members.len() < before {
            self.rebalance(scope);
        }
        results
    }

    fn dismiss(
        &mut self,
        scope: &mut Scope,
        id: &str,
        instance: Option<&str>,
        remark: Option<&str>,
    ) -> Result<(), ErrorCode> {
        if self.pending_members.remove(id).is_some() {
            return Ok(());
        }
        // An operator knows a static member by its instance id alone.
        let named = instance.and_then(|name| self.instances.get(name)).filter(|_| id.is_empty());
        let id = named.cloned().unwrap_or_else(|| id.into());
        self.identify(&id, instance)?;
        self.blame(scope, Reason::Left, &id, remark);
        self.remove(scope, &id, ErrorCode::UnknownMemberId);
        Ok(())
    }

    fn identify(&mut self, id: &str, instance: Option<&str>) -> Result<&mut Member, ErrorCode> {
        if let Some(instance) = instance
            && **self.instances.get(instance).ok_or(ErrorCode::UnknownMemberId)? != *id
        {
            return Err(ErrorCode::FencedInstanceId);
        }
        self.members.get_mut(id).ok_or(ErrorCode::UnknownMemberId)
    }

    /// Renews the session of a member of the current generation.
    fn hear_from(
        &mut self,
        scope: &Scope,
        id: &str,
        instance: Option<&str>,
        generation: i32,
    ) -> Result<(), ErrorCode> {
        let current = self.generation.number;
        let member = self.identify(id, instance)?;
        if generation != current {
            return Err(ErrorCode::IllegalGeneration);
        }
        member.renew(scope.now.instant);
        Ok(())
    }

    /// Says that this member sets a rebalance off, unless one is under way.
    fn blame(&self, scope: &mut Scope, reason: Reason, id: &str, remark: Option<&str>) {
        // A member that has held up a rebalance to its end is the news, although none begins.
        if !self.is_joining() || reason == Reason::TooSlow {
            let client = &self.members[id].profile.client;
            scope.blame(|| Cause::of_member(reason, id, client).saying(remark));
        }
    }

    fn all_support(&self, protocol: &str) -> bool {
        self.members.values().all(|member| member.profile.metadata(protocol).is_some())
    }

    fn insert(&mut self, id: &Name, profile: Profile) -> &mut Member {
        self.instances.extend(profile.instance.clone().map(|instance| (instance, id.clone())));
        self.members.entry(id.clone()).or_insert(Member::new(profile))
    }

    fn remove(&mut self, scope: &mut Scope, id: &Name, why: ErrorCode) -> Profile {
        let mut member = self.members.remove(id).expect("only a member is removed");
        member.refuse_waiting(scope, why);
        if let Some(instance) = &member.profile.instance {
            self.instances.remove(instance);
        }
        // In any other phase a rebalance begins, which writes the whole group. Doing that for each
        // member that leaves a large group would take time and space in the square of its size.
        if self.generation.phase == Phase::Joining && !member.is_new {
            scope.write(Item::Departure(id.clone()), Record::with_empty_value);
            self.departed.insert(id.clone());
        }
        member.profile
    }

    fn enter(&mut self, scope: &Scope, phase: Phase) {
        self.generation.phase = phase;
        self.generation.changed_at = Some(scope.now.latest);
        self.has_changed = true;
    }

    pub fn is_blank(&self) -> bool {
        self.generation.changed_at.is_none()
            && self.members.is_empty()
            && self.pending_members.is_empty()
    }

    pub fn member_count(&self) -> usize {
        self.members.len()
    }

    pub fn has_members(&self) -> bool {
        !self.members.is_empty()
    }

    pub fn is_joining(&self) -> bool {
        self.generation.phase == Phase::Joining
    }

    pub fn changed_at(&self) -> Option<Timestamp> {
        self.generation.changed_at
    }

    pub fn protocol_type(&self) -> &str {
        &self.generation.protocol_type
    }

    fn is_of_consumers(&self) -> bool {
        self.protocol_type() == consumer::PROTOCOL_TYPE
    }

    pub fn topics_read(&self, cluster: &Cluster) -> Option<BTreeSet<TopicId>> {
        if self.has_members() && !self.is_of_consumers() {
            return None;
        }
        let mut topics = BTreeSet::new();
        for member in self.members.values() {
            let names = member.profile.topics()?;
            topics.extend(names.iter().filter_map(|name| Some(cluster.topic_named(name)?.id)));
        }
        Some(topics)
    }

    /// Only those of consumers, since other members' have another format.
    pub fn assignments(&self) -> Vec<bytes::Bytes> {
        let members = self.members.values().filter(|_| self.is_of_consumers());
        members.map(|member| member.profile.assignment.clone()).collect()
    }

    pub fn state(&self) -> &'static str {
        match self.generation.phase {
            Phase::Empty => "Empty",
            Phase::Joining => "PreparingRebalance",
            Phase::Syncing => "CompletingRebalance",
            Phase::Stable => "Stable",
        }
    }

    pub fn describe(&self) -> DescribedGroup {
        let protocol =
            (self.generation.phase == Phase::Stable).then_some(&*self.generation.protocol);
        let members = self.members.iter().map(|(id, member)| member.profile.describe(id, protocol));
        DescribedGroup::default()
            .with_group_state(self.state().into())
            .with_protocol_type(text(self.protocol_type()))
            .with_protocol_data(text(protocol.unwrap_or_default()))
            .with_members(members.collect())
    }
}
