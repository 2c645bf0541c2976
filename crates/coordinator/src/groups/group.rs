//! One group: its members, and its offsets, which outlive them.
//!
//! # Invariant
//!
//! While a group has members, a commit that names a member is accepted only if that member is
//! current. One that was replaced, removed or left behind by a rebalance cannot move an offset.

mod member_requests;
mod share_requests;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hawser_model::{Instant, PartitionId, ProducerId, TopicId};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::ErrorCode;

use super::classic::Join;
use super::key::{Item, TopicPartition};
use super::membership::Membership;
use super::memory_size::{MemberBytes, empty_group_bytes, listed_group_bytes};
use super::offsets::{Commit, Offsets, Stored};
use super::owner::Owner;
use super::rebalances::Rebalances;
use super::scope::Scope;
use super::share_states::ShareStates;
use super::silence::Silence;
use super::unsubscribed::Unsubscribed;
use crate::memory_budget::{Account, Charge, GROUP_BYTES, OFFSET_BYTES};
use crate::{Record, Unreadable};

/// How late an offset may expire, unless the retention itself is shorter.
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);
/// A sweep pauses once it has expired offsets that took about this much memory.
const SWEEP_SLICE_BYTES: usize = 8 << 20;

/// The work of waking a group, for itself and for each member, and of looking at one offset.
const WAKE_WORK: usize = 512;
const ITEM_WORK: usize = 32;

/// The refusal of a request that the coordinator cannot take on now. Clients retry it.
pub const BUSY: ErrorCode = ErrorCode::CoordinatorLoadInProgress;

#[derive(Debug, Default)]
pub struct Group {
    membership: Membership,
    offsets: Offsets,
    share_states: ShareStates,
    unsubscribed: Unsubscribed,
    silence: Silence,
    rebalances: Rebalances,
    member_bytes: MemberBytes,
    /// The JoinGroups that the workload has not admitted yet, and their size in bytes.
    queued_joins: (VecDeque<Join>, usize),
    owner: Owner,
    account: Account,
    listing_account: Account,
    sweep_at: Option<Instant>,
    /// The log says that the group's deletion has begun, and does not say that it has ended.
    is_being_deleted: bool,
}

impl Group {
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn rebalances(&self) -> &Rebalances {
        &self.rebalances
    }

    /// `None` from the moment that the group's deletion has begun.
    pub fn offsets(&self) -> Option<&Offsets> {
        (!self.is_being_deleted).then_some(&self.offsets)
    }

    /// Whether clients are told of the group.
    pub fn exists(&self) -> bool {
        !self.is_being_deleted && !self.is_blank()
    }

    /// Whether the group has no state at all, and so is the same as one that does not exist.
    pub fn is_blank(&self) -> bool {
        self.offsets.is_empty()
            && self.share_states.is_empty()
            && !self.is_being_deleted
            && self.queued_joins.0.is_empty()
            && matches!(&self.membership, Membership::Classic(group) if group.is_blank())
    }

    /// About how much work it takes to read or write all the members.
    pub fn work(&self) -> usize {
        self.member_bytes.get() + self.membership.partition_bytes()
    }

    fn measure(&mut self, scope: &Scope) {
        self.member_bytes.measure(scope.group, &self.membership.member_bytes());
    }

    /// Whether a request that takes this much work may go on now.
    fn admit_work(&self, scope: &Scope, work: usize) -> Result<(), ErrorCode> {
        (!self.is_being_deleted && scope.workload.admits(work)).then_some(()).ok_or(BUSY)
    }

    /// What it is charged without members and offsets.
    fn own_bytes(&self, scope: &Scope) -> usize {
        empty_group_bytes(scope.group, self.membership.protocol_type())
    }

    /// Whether the memory budget has room for this much more of this group.
    fn fits_budget(&self, scope: &mut Scope, Charge { bytes, is_new }: Charge) -> bool {
        let is_created = bytes > 0 && self.is_blank();
        let own = if is_created { self.own_bytes(scope) } else { 0 };
        let charge = Charge { bytes: own + bytes, is_new: is_new || is_created };
        let user = self.owner.user().or(scope.user.as_ref());
        scope.memory_budget.admits((scope.settings, scope.now.instant), (scope.group, user), charge)
            && (!is_created || self.fits_listing(scope, self.membership.protocol_type()))
    }

    /// What it is charged for its row in a listing.
    fn listed_bytes(&self, scope: &Scope) -> usize {
        let protocol_type = self.membership.protocol_type();
        if self.is_blank() { 0 } else { listed_group_bytes(scope.group, protocol_type) }
    }

    /// Whether a listing has room for this group with that protocol type.
    fn fits_listing(&self, scope: &mut Scope, protocol_type: &str) -> bool {
        let (before, after) =
            (self.listed_bytes(scope), listed_group_bytes(scope.group, protocol_type));
        let charge = Charge { bytes: after.saturating_sub(before), is_new: self.is_blank() };
        let whose = (&**scope.group, self.owner.user().or(scope.user.as_ref()));
        scope.listing_budget.admits((scope.settings, scope.now.instant), whose, charge)
    }

    pub fn commit(
        &mut self,
        scope: &mut Scope,
        commit: &Commit,
        offsets: &[(TopicPartition, Stored)],
    ) -> Result<(), ErrorCode> {
        let written = offsets.iter().map(|(key, it)| scope.group.len() + it.bytes(key));
        self.admit_work(scope, written.sum())?;
        if !self.fits_budget(scope, self.offsets.charge_for(commit, offsets)) {
            return Err(ErrorCode::InvalidCommitOffsetSize);
        }
        // A producer from before KIP-447 cannot say which member it works for.
        let unchecked = commit.is_transactional() && commit.is_anonymous() || commit.is_by_mirror();
        match self.is_blank() {
            _ if self.membership.share().is_some() => {
                self.membership.admit_commit(scope, commit)?
            }
            _ if unchecked || commit.generation < 0 && self.membership.count() == 0 => {}
            true if commit.knows_member_epochs() => return Err(ErrorCode::GroupIdNotFound),
            true => return Err(ErrorCode::IllegalGeneration),
            false => self.membership.admit_commit(scope, commit)?,
        }
        for (key, offset) in offsets {
            scope.write(Item::Offset(key.clone()), |record| offset.write(record));
            self.offsets.put(key.clone(), offset.clone(), commit.producer().map(|it| it.id));
        }
        self.owner.adopt(scope);
        Ok(())
    }

    /// Tells which partitions a member holds, if it is giving some up.
    pub fn held_while_revoking(&self, member: &str) -> Option<impl Fn(PartitionId) -> bool> {
        let Membership::Consumer(group) = &self.membership else { return None };
        group.held_while_revoking(member)
    }

    pub fn hear_from(&mut self, scope: &mut Scope, member: &str) {
        self.silence.hear_from(scope, member);
    }

    pub fn end_transaction(&mut self, key: &TopicPartition, by: ProducerId, outcome: Outcome) {
        self.offsets.resolve(key, by, outcome);
    }

    pub fn topics_read(&mut self, scope: &mut Scope) -> Result<BTreeSet<TopicId>, ErrorCode> {
        self.membership.topics_read(scope).ok_or(match self.membership {
            Membership::Classic(_) => ErrorCode::NonEmptyGroup,
            Membership::Consumer(_) => BUSY,
            Membership::Share(_) => ErrorCode::GroupIdNotFound,
        })
    }

    pub fn delete_offsets(
        &mut self,
        scope: &mut Scope,
        partitions: &[PartitionId],
    ) -> Result<Vec<Result<(), ErrorCode>>, ErrorCode> {
        if !self.exists() {
            return Err(ErrorCode::GroupIdNotFound);
        }
        self.admit_work(scope, self.work() + partitions.len() * (GROUP_BYTES + scope.group.len()))?;
        let read = self.topics_read(scope)?;
        let delete = |partition: &PartitionId| {
            if read.contains(&partition.topic) {
                return Err(ErrorCode::GroupSubscribedToTopic);
            }
            if let Some(key) = TopicPartition::of(*partition, scope.cluster) {
                self.erase_offset(scope, key);
            }
            Ok(())
        };
        Ok(partitions.iter().map(delete).collect())
    }

    pub fn delete(&mut self, scope: &mut Scope) -> Result<(), ErrorCode> {
        if !self.exists() {
            return Err(ErrorCode::GroupIdNotFound);
        }
        if self.membership.count() > 0 || !self.queued_joins.0.is_empty() {
            return Err(ErrorCode::NonEmptyGroup);
        }
        self.admit_work(scope, 0)?;
        scope.begin_deletion();
        self.is_being_deleted = true;
        self.erase(scope);
        Ok(())
    }

    pub fn replay(
        &mut self,
        item: Item,
        record: &Record,
        producer: Option<ProducerId>,
    ) -> Result<(), Unreadable> {
        // A deletion writes only tombstones. So it has ended, even if the batch that says so was
        // corrupt and has been given up.
        self.is_being_deleted &= record.is_tombstone();
        match item {
            Item::Offset(key) if record.is_tombstone() => _ = self.offsets.remove(&key),
            Item::Offset(key) => self.offsets.put(key, Stored::read(record)?, producer),
            Item::Deletion if record.is_tombstone() => self.is_being_deleted = false,
            Item::Deletion => self.is_being_deleted = record.read_empty_value().map(|()| true)?,
            Item::Silence(id) => self.silence.replay(id, record)?,
            Item::ShareState(partition) => self.share_states.replay(partition, record)?,
            Item::Owner => self.owner.replay(record)?,
            item => self.membership.replay(item, record)?,
        }
        Ok(())
    }

    pub fn resume(&mut self, scope: &mut Scope) {
        if self.is_being_deleted {
            self.erase(scope);
        }
        self.membership.resume(scope);
        self.silence.resume(scope, &mut self.membership);
        self.measure(scope);
    }

    pub fn wake(&mut self, scope: &mut Scope) {
        scope.workload.spend(WAKE_WORK + ITEM_WORK * self.membership.count());
        if self.is_being_deleted {
            return self.erase(scope);
        }
        // A member whose JoinGroup is in the queue must not be taken for lost.
        if !self.take_queued_joins(scope) {
            return;
        }
        self.membership.wake(scope);
        self.silence.wake(scope, &self.membership);
        self.measure(scope);
        if self.sweep_at.take_if(|at| *at <= scope.now.instant).is_some() && !self.sweep(scope) {
            self.sweep_at = Some(scope.postpone());
        }
    }

    /// Ends each event: writes what the members have changed, plans the next sweep, and updates the
    /// group's charge to the memory budget.
    pub fn settle(&mut self, scope: &mut Scope) {
        self.membership.settle(scope);
        self.share_states.settle(scope);
        scope.report_rebalance(&mut self.rebalances);
        // A subscriber may come and go between two sweeps.
        if scope.has_written_group() && !self.unsubscribed.is_empty() {
            match self.membership.topics_read(scope) {
                Some(read) => self.unsubscribed.forget(&read),
                None => self.unsubscribed = Unsubscribed::default(),
            }
        }
        let next = scope.now.instant + SWEEP_INTERVAL.min(scope.settings.offset_retention);
        scope.wake_by(*self.sweep_at.get_or_insert(next));
        if scope.has_grown {
            self.owner.adopt(scope);
        }
        if (scope.has_grown || scope.has_written_members()) && self.member_bytes.note_change() {
            self.measure(scope);
        }
        if self.membership.count() == 0 {
            self.silence.forget_departed(scope, &self.membership);
        }
        let is_blank = self.is_blank();
        // A record that is no tombstone would end a deletion.
        if !self.is_being_deleted {
            self.owner.settle(scope, is_blank);
        }
        let own = self.own_bytes(scope)
            + self.offsets.bytes(scope.group)
            + self.share_states.bytes(scope.group);
        let members = self.work() + self.membership.subscription_bytes() + self.queued_joins.1;
        let bytes = if is_blank { 0 } else { own + members };
        scope.memory_budget.recharge(&mut self.account, self.owner.user(), bytes);
        let listed = self.listed_bytes(scope);
        scope.listing_budget.recharge(&mut self.listing_account, self.owner.user(), listed);
    }

    /// Expires the offsets that have had neither a commit nor a subscriber to their topic for their
    /// retention, and then the group if nothing is left of it. Returns whether it got to the end.
    fn sweep(&mut self, scope: &mut Scope) -> bool {
        if !scope.workload.admits(self.offsets.bytes(scope.group)) {
            return false;
        }
        let read = self.membership.topics_read(scope);
        let (now, retention) = (scope.now, scope.settings.offset_retention);
        self.offsets.date(now.latest);
        let topics = self.offsets.settled().map(|(_, offset)| offset.topic);
        let unread = topics.filter(|it| read.as_ref().is_some_and(|read| !read.contains(it)));
        self.unsubscribed.review(unread, self.membership.changed_at(scope), now.latest);
        let stale =
            self.offsets.settled().filter(|(_, Stored { topic, committed: offset, .. })| {
                let idle_for =
                    self.unsubscribed.since(*topic).map(|it| now.age_of(it.max(offset.at)));
                scope.cluster.was_deleted(*topic)
                    || scope.cluster.topic(*topic).is_some_and(|it| it.is_set_aside())
                    || idle_for >= Some(offset.retention.unwrap_or(retention))
            });
        let slice = SWEEP_SLICE_BYTES / (OFFSET_BYTES + scope.group.len());
        let stale = Vec::from_iter(stale.map(|(key, _)| key.clone()).take(slice));
        let has_finished = stale.len() < slice;
        stale.into_iter().for_each(|key| self.erase_offset(scope, key));
        let cluster = scope.cluster;
        let has_finished =
            self.share_states.erase(scope, |it| cluster.was_deleted(it.topic)) && has_finished;
        scope.workload.spend(ITEM_WORK * self.offsets.count());
        if self.offsets.is_empty() && self.membership.is_vacated() {
            self.erase(scope);
        }
        has_finished
    }

    fn erase_offset(&mut self, scope: &mut Scope, key: TopicPartition) {
        if self.offsets.remove(&key) {
            scope.erase(Item::Offset(key));
        }
    }

    /// Erases as many offsets as the workload admits, and the rest of the group with the last of them.
    fn erase(&mut self, scope: &mut Scope) {
        let work = self.offsets.bytes(scope.group);
        while let Some(key) = self.offsets.any_key() {
            if !scope.workload.admits(work) {
                scope.postpone();
                return;
            }
            self.erase_offset(scope, key);
        }
        assert_eq!(self.offsets.bytes(scope.group), 0, "a deleted group's offsets take no memory");
        if !self.share_states.erase(scope, |_| true) {
            scope.postpone();
            return;
        }
        self.membership.erase(scope);
        if std::mem::take(&mut self.is_being_deleted) {
            scope.erase(Item::Deletion);
        }
    }
}
