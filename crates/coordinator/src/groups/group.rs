//! One group: its members, and its offsets, which outlive them.
//!
//! # Invariant
//!
//! While a group has members, a commit that names a member is accepted only if that member is
//! current. One that was replaced, removed or left behind by a rebalance cannot move an offset.

use std::time::Duration;

use hawser_model::{Instant, PartitionId, ProducerId};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::ErrorCode;

use super::key::{Item, TopicPartition};
use super::membership::Membership;
use super::memory_size::empty_group_bytes;
use super::offsets::{Commit, Offsets, Stored};
use super::scope::Scope;
use super::unsubscribed::Unsubscribed;
use crate::memory_budget::{ASSIGNED_PARTITION_BYTES, MemoryBudget};
use crate::{Record, Unreadable};

/// How late an offset may expire, unless the retention itself is shorter.
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);

/// All of a group's members are written as one batch, which must fit a message between brokers.
pub const MOST_MEMBER_BYTES: usize = 64 << 20;

#[derive(Debug, Default)]
pub struct Group {
    membership: Membership,
    offsets: Offsets,
    unsubscribed: Unsubscribed,
    /// An upper bound on the memory that the members take, in bytes. Each request adds all the data
    /// that it brings. The alarm visits every member anyway, and measures them exactly.
    member_bytes: usize,
    /// How many bytes of the coordinator's memory budget are charged to this group.
    charged_bytes: usize,
    sweep_at: Option<Instant>,
    /// The log says that the group's deletion has begun, and does not say that it has ended.
    is_being_deleted: bool,
}

impl Group {
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    pub fn offsets(&self) -> &Offsets {
        &self.offsets
    }

    /// Whether the group has no state at all, and so is the same as one that does not exist.
    pub fn is_blank(&self) -> bool {
        self.offsets.is_empty()
            && matches!(&self.membership, Membership::Classic(group) if group.is_blank())
    }

    /// Whether the members would still fit one batch with this many more bytes.
    pub fn can_grow_by(&self, id: &str, bytes: usize) -> bool {
        let fits = |charged| charged + bytes <= MOST_MEMBER_BYTES;
        fits(self.member_bytes) || fits(self.membership.measure(id))
    }

    /// Runs a member's request, which adds up to `bytes` of memory if it succeeds.
    pub fn with_members<T, E>(
        &mut self,
        bytes: usize,
        act: impl FnOnce(&mut Membership) -> Result<T, E>,
    ) -> Result<T, E> {
        act(&mut self.membership).inspect(|_| self.member_bytes += bytes)
    }

    pub fn commit(
        &mut self,
        scope: &mut Scope,
        commit: &Commit,
        offsets: &[(TopicPartition, Stored)],
    ) -> Result<(), ErrorCode> {
        // A producer from before KIP-447 cannot say which member it works for.
        let unchecked = commit.is_transactional() && commit.is_anonymous();
        match self.is_blank() {
            _ if unchecked || commit.generation < 0 && self.membership.count() == 0 => {}
            true if commit.knows_member_epochs() => return Err(ErrorCode::GroupIdNotFound),
            true => return Err(ErrorCode::IllegalGeneration),
            false => self.membership.admit_commit(scope, commit)?,
        }
        for (key, offset) in offsets {
            scope.write(Item::Offset(key.clone()), |record| offset.write(record));
            self.offsets.put(key.clone(), offset.clone(), commit.producer().map(|it| it.id));
        }
        Ok(())
    }

    pub fn end_transaction(&mut self, key: &TopicPartition, by: ProducerId, outcome: Outcome) {
        self.offsets.resolve(key, by, outcome);
    }

    pub fn delete_offsets(
        &mut self,
        scope: &mut Scope,
        partitions: &[PartitionId],
    ) -> Result<Vec<Result<(), ErrorCode>>, ErrorCode> {
        if self.is_blank() {
            return Err(ErrorCode::GroupIdNotFound);
        }
        let read = self.membership.topics_read(scope).ok_or(ErrorCode::NonEmptyGroup)?;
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
        if self.is_blank() {
            return Err(ErrorCode::GroupIdNotFound);
        }
        if self.membership.count() > 0 {
            return Err(ErrorCode::NonEmptyGroup);
        }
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
            item => self.membership.replay(item, record)?,
        }
        Ok(())
    }

    pub fn resume(&mut self, scope: &mut Scope) {
        if self.is_being_deleted {
            self.erase(scope);
        }
        self.membership.resume(scope);
        self.member_bytes = self.membership.measure(scope.group);
    }

    pub fn wake(&mut self, scope: &mut Scope) {
        self.membership.wake(scope);
        self.member_bytes = self.membership.measure(scope.group);
        if self.sweep_at.take_if(|at| *at <= scope.now.instant).is_some() {
            self.sweep(scope);
        }
    }

    /// Ends each event: writes what the members have changed, plans the next sweep, and updates the
    /// group's charge to the memory budget.
    pub fn settle(&mut self, scope: &mut Scope, budget: &mut MemoryBudget) {
        self.membership.settle(scope);
        // A subscriber may come and go between two sweeps.
        if scope.has_written_group() && !self.unsubscribed.is_empty() {
            match self.membership.topics_read(scope) {
                Some(read) => self.unsubscribed.forget(&read),
                None => self.unsubscribed = Unsubscribed::default(),
            }
        }
        let next = scope.now.instant + SWEEP_INTERVAL.min(scope.settings.offset_retention);
        scope.wake_by(*self.sweep_at.get_or_insert(next));
        let assigned = match &self.membership {
            Membership::Classic(_) => 0,
            Membership::Consumer(group) => group.partitions_held() * ASSIGNED_PARTITION_BYTES,
        };
        let own = empty_group_bytes(scope.group) + self.offsets.bytes(scope.group);
        let bytes = if self.is_blank() { 0 } else { own + self.member_bytes + assigned };
        budget.recharge(&mut self.charged_bytes, bytes);
    }

    /// Expires the offsets that have had neither a commit nor a subscriber to their topic for their
    /// retention, and then the group if nothing is left of it.
    fn sweep(&mut self, scope: &mut Scope) {
        let read = self.membership.topics_read(scope);
        let (now, retention) = (scope.now, scope.settings.offset_retention);
        let topics = self.offsets.settled().map(|(_, offset)| offset.topic);
        let unread = topics.filter(|it| read.as_ref().is_some_and(|read| !read.contains(it)));
        self.unsubscribed.review(unread, self.membership.changed_at(scope));
        let stale = self.offsets.settled().filter(|(_, Stored { topic, committed: offset })| {
            let idle_for = self.unsubscribed.since(*topic).map(|it| now.age_of(it.max(offset.at)));
            scope.cluster.was_deleted(*topic)
                || idle_for >= Some(offset.retention.unwrap_or(retention))
        });
        for key in stale.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.erase_offset(scope, key);
        }
        if self.offsets.is_empty() && self.membership.is_vacated() {
            self.erase(scope);
        }
    }

    fn erase_offset(&mut self, scope: &mut Scope, key: TopicPartition) {
        if self.offsets.remove(&key) {
            scope.erase(Item::Offset(key));
        }
    }

    fn erase(&mut self, scope: &mut Scope) {
        self.offsets.keys().into_iter().for_each(|it| self.erase_offset(scope, it));
        assert_eq!(self.offsets.bytes(scope.group), 0, "a deleted group's offsets take no memory");
        self.membership.erase(scope);
        if std::mem::take(&mut self.is_being_deleted) {
            scope.erase(Item::Deletion);
        }
    }
}
