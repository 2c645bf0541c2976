//! The consumer protocol (KIP-848): the broker assigns, and members converge one by one.
//!
//! Each change of members, subscriptions or topics starts a new group epoch with a new *target*
//! assignment for every member. A member reaches that epoch once it has revoked the partitions that
//! are not in its target.
//!
//! # Invariant
//!
//! No partition is held by two members. One is reassigned only after its owner has confirmed that
//! it revoked it, or has been removed from the group.

pub(super) mod assignor;
mod classic_members;
mod heartbeat;
mod member;
mod migration;
mod record;
pub(super) mod subscription;

pub use heartbeat::{Heartbeat, Rejection};

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, PartitionId, Set, Timestamp, TopicId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::consumer_group_describe_response::DescribedGroup;

use self::assignor::{Assignor, Reader};
use self::member::{Member, Profile};
use self::subscription::Resolver;
use super::generation::next_generation;
use super::memory_size::RECORDS_PER_MEMBER;
use super::offsets::Commit;
use super::rebalances::{Cause, Reason};
use super::scope::Scope;
use crate::Name;
use crate::memory_budget::ASSIGNED_PARTITION_BYTES;

/// The assignor runs on the broker's one thread, and takes time in proportion to the number of
/// partitions. So after each run, a group waits one millisecond for every this many partitions
/// before the next. Many members that join at once are then assigned in one run.
const PARTITIONS_PER_MILLISECOND_OF_REST: usize = 50;

#[derive(Debug, Default)]
pub struct Consumer {
    revision: Revision,
    members: BTreeMap<Name, Member>,
    /// The partitions that some member has been assigned and has not yet finished revoking.
    held: Set<PartitionId>,
    resolver: Resolver,
    /// When the targets last changed under this coordinator.
    reassigned_at: Option<Instant>,
    /// Set if members or subscriptions have changed since `reassigned_at`: when the assignor will
    /// run next.
    advance_at: Option<Instant>,
    /// The assignor is due to run, and the workload has not admitted that yet.
    is_postponed: bool,
}

#[derive(Clone, Debug, Default)]
struct Revision {
    epoch: i32,
    changed_at: Timestamp,
}

impl Consumer {
    /// The size in bytes of each member's client-supplied data.
    pub fn member_bytes(&self) -> impl Iterator<Item = usize> {
        self.members
            .iter()
            .map(|(id, member)| RECORDS_PER_MEMBER * id.len() + member.profile.bytes())
    }

    /// The size of the data of the member with this id or instance id, if there is one.
    pub fn bytes_of(&self, id: &str, instance: Option<&str>) -> Option<usize> {
        let former = || self.members.get(&self.member_with_instance(instance?)?);
        Some(self.members.get(id).or_else(former)?.profile.bytes())
    }

    pub fn partition_bytes(&self) -> usize {
        self.held.len() * ASSIGNED_PARTITION_BYTES
    }

    pub fn subscription_bytes(&self) -> usize {
        self.resolver.bytes()
    }

    pub fn has_compiled(&self, pattern: &str) -> bool {
        self.resolver.has_compiled(pattern)
    }

    pub fn has_member(&self, id: &str) -> bool {
        self.members.contains_key(id)
    }

    pub fn sessions(&self, scope: &Scope) -> Vec<(Name, Duration)> {
        self.members.iter().map(|(id, it)| (id.clone(), it.session_timeout(scope))).collect()
    }

    pub fn end_session_at(&mut self, id: &str, time: Instant) {
        self.members.get_mut(id).expect("only a member has a session").end_session_at(time);
    }

    pub fn renew(&mut self, scope: &mut Scope, id: &str) {
        self.members.get_mut(id).into_iter().for_each(|member| member.renew(scope));
    }

    pub fn resume(&mut self, scope: &mut Scope) {
        for member in self.members.values_mut() {
            self.held.extend(member.profile.holdings());
            member.renew(scope);
            member.watch_revocation(scope);
        }
        // A member is ahead of its group only if a record of the group's epoch was lost.
        let reached = self.members.values().map(|member| member.profile.epoch).max();
        if let Some(reached) = reached.filter(|epoch| *epoch > self.revision.epoch) {
            self.revision.epoch = reached;
            self.advance(scope);
        }
    }

    pub fn wake(&mut self, scope: &mut Scope) {
        let lost = self.members.iter().filter(|(_, member)| member.due_at() <= scope.now.instant);
        let lost: Vec<_> = lost.map(|(id, _)| id.clone()).collect();
        for id in &lost {
            let is_silent = self.members[id].expires_at() <= scope.now.instant;
            let reason = if is_silent { Reason::SessionExpired } else { Reason::TooSlow };
            self.blame(scope, reason, id, None);
            self.remove(scope, id);
        }
        if !lost.is_empty() {
            self.advance(scope);
        } else if self.is_assigning() {
            self.advance_if_due(scope);
        } else if self.is_postponed {
            self.follow_topics(scope);
        }
        if let Some(next) = self.members.values().map(Member::due_at).min() {
            scope.wake_by(next);
        }
    }

    /// An operator removes members, each named by its member id, its instance id, or both.
    pub fn evict(
        &mut self,
        scope: &mut Scope,
        leavers: &[(&str, Option<&str>)],
        remark: Option<&str>,
    ) -> Vec<Result<(), ErrorCode>> {
        let instances = self.members.iter();
        let instances: BTreeMap<Name, Name> = instances
            .filter_map(|(id, it)| Some((it.profile.instance.clone()?, id.clone())))
            .collect();
        let evict = |&(id, instance): &(&str, Option<&str>)| {
            let named = instance.map_or(Some(id), |name| instances.get(name).map(|id| &**id));
            let named = named.filter(|named| self.members.contains_key(*named));
            let named = named.ok_or(ErrorCode::UnknownMemberId)?;
            if !id.is_empty() && id != named {
                return Err(ErrorCode::FencedInstanceId);
            }
            self.blame(scope, Reason::Left, named, remark);
            self.remove(scope, &named.into());
            Ok(())
        };
        let results: Vec<_> = leavers.iter().map(evict).collect();
        if results.contains(&Ok(())) {
            self.advance(scope);
        }
        results
    }

    /// Says that this member sets a rebalance off, unless one is due already.
    fn blame(&self, scope: &mut Scope, reason: Reason, id: &str, remark: Option<&str>) {
        if !self.is_assigning() {
            let client = &self.members[id].profile.client;
            scope.blame(|| Cause::of_member(reason, id, client).saying(remark));
        }
    }

    fn member_with_instance(&self, instance: &str) -> Option<Name> {
        let mut members = self.members.iter();
        let (id, _) = members.find(|(_, m)| m.profile.instance.as_deref() == Some(instance))?;
        Some(id.clone())
    }

    fn identify(&self, id: &str, instance: Option<&str>) -> Result<&Profile, ErrorCode> {
        let profile = self.members.get(id).map(|member| &member.profile);
        match (profile, instance) {
            (Some(profile), None) => Ok(profile),
            (Some(profile), _) if profile.instance.as_deref() == instance => Ok(profile),
            (_, Some(name)) if self.member_with_instance(name).is_some() => {
                Err(ErrorCode::FencedInstanceId)
            }
            _ => Err(ErrorCode::UnknownMemberId),
        }
    }

    fn remove(&mut self, scope: &mut Scope, id: &Name) {
        let member = self.members.remove(id).expect("only a member is removed");
        for partition in member.profile.holdings() {
            self.held.remove(&partition);
        }
        record::erase_member(scope, id);
    }

    /// Moves a static member's state from its former member id to its new one.
    fn replace_static_member(&mut self, scope: &mut Scope, former_id: Name, id: &Name) {
        let mut member = self.members.remove(&former_id).expect("it holds the instance id");
        record::erase_member(scope, &former_id);
        (member.profile.away, member.profile.classic_member) = (false, None);
        record::save_member(scope, id, &member.profile);
        self.members.insert(id.clone(), member);
    }

    /// Starts a new group epoch because the members, their subscriptions or their assignors have
    /// changed. The time is written even if the epoch must wait, since offsets expire by it.
    fn advance(&mut self, scope: &mut Scope) {
        self.advance_if_due(scope);
        if self.is_assigning() {
            self.revision.changed_at = scope.now.latest;
            record::save_epoch(scope, &self.revision);
        }
    }

    /// The new epoch is postponed if the assignor has run too recently, or the workload does not
    /// admit it.
    fn advance_if_due(&mut self, scope: &mut Scope) {
        let partitions: usize = self.members.values().map(|it| it.profile.target.len()).sum();
        let rest = Duration::from_millis((partitions / PARTITIONS_PER_MILLISECOND_OF_REST) as u64);
        let rested_at = self.reassigned_at.map(|at| at + rest);
        self.advance_at = rested_at.filter(|at| *at > scope.now.instant);
        if let Some(at) = self.advance_at {
            return scope.wake_by(at);
        }
        let has_run = self.retarget(scope).is_some();
        self.advance_at = (!has_run).then(|| scope.postpone());
        // A member that is told the epoch 0 takes itself for one that has yet to join.
        if has_run || self.revision.epoch == 0 {
            self.begin_epoch(scope);
        }
    }

    /// Starts a new group epoch if topics have been created, deleted or grown in a way that changes
    /// a target.
    fn follow_topics(&mut self, scope: &mut Scope) {
        if self.is_postponed || !self.resolver.is_current(scope.cluster) {
            match self.retarget(scope) {
                Some(true) => {
                    scope.blame(|| Cause::of_group(Reason::Topics));
                    self.begin_epoch(scope);
                }
                Some(false) => {}
                None => _ = scope.postpone(),
            }
        }
    }

    fn begin_epoch(&mut self, scope: &mut Scope) {
        let epoch = next_generation(self.revision.epoch);
        self.revision = Revision { epoch, changed_at: scope.now.latest };
        self.reassigned_at = Some(scope.now.instant);
        record::save_epoch(scope, &self.revision);
    }

    /// Runs the assignor, and returns whether any member's target changed. `None` if the workload
    /// does not admit that now.
    fn retarget(&mut self, scope: &mut Scope) -> Option<bool> {
        self.is_postponed = true;
        (scope.workload.admits(scope.group_work) && self.resolve(scope)).then_some(())?;
        let size = |topic| scope.cluster.topic(topic).map_or(0, |t| t.partitions.len() as u32);
        let partitions = self.resolver.all_topics().into_iter().map(|topic| size(topic) as usize);
        let work = scope.group_work + partitions.sum::<usize>() * ASSIGNED_PARTITION_BYTES;
        scope.workload.admits(work).then(|| scope.workload.spend(work))?;
        self.is_postponed = false;
        let readers = self.members.iter().map(|(id, Member { profile, .. })| Reader {
            name: profile.instance.as_ref().unwrap_or(id),
            topics: self.resolver.topics(&profile.subscription),
            previous: &profile.target,
        });
        let targets = self.assignor().assign(&readers.collect::<Vec<_>>(), &size);
        let mut changed = false;
        for ((id, member), target) in self.members.iter_mut().zip(targets) {
            if member.profile.target != target {
                member.profile.target = target;
                record::save_member(scope, id, &member.profile);
                changed = true;
            }
        }
        Some(changed)
    }

    fn resolve(&mut self, scope: &mut Scope) -> bool {
        let profiles = self.members.values().map(|member| &member.profile);
        self.resolver.refresh(
            profiles.map(|profile| &profile.subscription),
            scope.cluster,
            scope.workload,
        )
    }

    fn assignor(&self) -> Assignor {
        Assignor::most_wanted(self.members.values().filter_map(|member| member.profile.assignor))
    }

    /// A commit may cross a heartbeat that raised the member's epoch. It still counts for the
    /// partitions that the member has held without a break since the epoch it names (KIP-1251).
    ///
    /// A member that is revoking may have handed other partitions over in its present epoch, so it
    /// too may commit only for those that it holds, for topics that no member reads, and outside a
    /// transaction for others beside one that it holds.
    pub fn admit_commit(&self, commit: &Commit) -> Result<(), ErrorCode> {
        let profile = self.identify(commit.member, None)?;
        let is_told_of_epochs = !commit.is_transactional() && profile.classic_member.is_none();
        if is_told_of_epochs && !commit.knows_member_epochs() {
            return Err(ErrorCode::UnsupportedVersion);
        }
        let epoch = commit.generation;
        let mut partitions = commit.offsets.iter().map(|(partition, _)| *partition);
        let is_current = epoch == profile.epoch
            && (!profile.is_revoking()
                || !commit.is_transactional()
                    && partitions.clone().any(|p| profile.has_held(p, epoch))
                || partitions.clone().all(|p| profile.has_held(p, epoch) || self.is_aside(p)));
        let mut unbroken =
            || epoch <= profile.epoch && partitions.all(|p| profile.has_held(p, epoch));
        match is_told_of_epochs {
            _ if !profile.away && (is_current || unbroken()) => Ok(()),
            true => Err(ErrorCode::StaleMemberEpoch),
            false => Err(ErrorCode::IllegalGeneration),
        }
    }

    pub fn held_while_revoking(&self, member: &str) -> Option<impl Fn(PartitionId) -> bool> {
        let profile = self.identify(member, None).ok().filter(|it| it.is_revoking())?;
        Some(|partition| profile.has_held(partition, profile.epoch) || self.is_aside(partition))
    }

    /// Whether its topic is one that no member reads, so that it has no other owner.
    fn is_aside(&self, partition: PartitionId) -> bool {
        let topic =
            PartitionId { index: 0, ..partition }..=PartitionId { index: u32::MAX, ..partition };
        self.members.values().map(|member| &member.profile).all(|it| {
            let held = it.assigned.range(topic.clone()).chain(it.revoking.range(topic.clone()));
            it.target.range(topic.clone()).chain(held.map(|it| it.0)).next().is_none()
        })
    }

    pub fn member_count(&self) -> usize {
        self.members.len()
    }

    pub fn has_members(&self) -> bool {
        !self.members.is_empty()
    }

    /// Whether members or subscriptions have changed, and the assignor has yet to run.
    pub fn is_assigning(&self) -> bool {
        self.advance_at.is_some()
    }

    /// Whether the topics that the members read may have changed since [`Self::changed_at`].
    pub fn is_changing(&self) -> bool {
        self.is_assigning() || self.is_postponed
    }

    pub fn changed_at(&self) -> Timestamp {
        self.revision.changed_at
    }

    pub fn topics_read(&mut self, scope: &mut Scope) -> Option<BTreeSet<TopicId>> {
        self.follow_topics(scope);
        self.resolve(scope).then(|| self.resolver.all_topics())
    }

    pub fn assigned(&self) -> Vec<PartitionId> {
        self.members.values().flat_map(|it| it.profile.assigned()).collect()
    }

    pub fn state(&self) -> &'static str {
        let mut profiles = self.members.values().map(|member| &member.profile);
        if !self.has_members() {
            "Empty"
        } else if self.is_assigning() {
            "Assigning"
        } else if profiles.all(|profile| profile.is_settled(self.revision.epoch)) {
            "Stable"
        } else {
            "Reconciling"
        }
    }

    pub fn describe(&self, cluster: &Cluster) -> DescribedGroup {
        let members = self.members.iter().map(|(id, member)| member.profile.describe(id, cluster));
        DescribedGroup::default()
            .with_group_state(self.state().into())
            .with_group_epoch(self.revision.epoch)
            .with_assignment_epoch(self.revision.epoch)
            .with_assignor_name(self.assignor().name().into())
            .with_members(members.collect())
    }
}
