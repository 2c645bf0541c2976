//! What one group uses to write records, reply and set timers while it handles one event.
//!
//! # Invariant
//!
//! All that one event writes for one group is one entry, so no replay sees half of a change.
//! The exception is the tombstones of offsets, which may be very many. Each stands by itself, so
//! they go ahead of that entry in batches of a bounded size.

use hawser_model::metadata::Cluster;
use hawser_model::{ClusterNow, Instant, LeaderEpoch, PartitionId};
use hawser_protocol::peer::share::StateEpoch;
use uuid::Uuid;

use super::key::Item;
use super::rebalances::{Cause, RebalanceLog, Rebalances};
use crate::alarms::Alarms;
use crate::memory_budget::MemoryBudget;
use crate::workload::PAUSE;
use crate::{Context, Entry, Name, Output, Record, Reply, Settings, Ticket, Workload};

/// What all the groups of one coordinator share.
#[derive(Debug, Default)]
pub struct Shared {
    pub alarms: Alarms,
    memory_budget: MemoryBudget,
    /// Refuses only new names, since an earlier release may have taken more than it has room for.
    listing_budget: MemoryBudget,
    member_ids_issued: u32,
    rebalance_log: RebalanceLog,
}

pub struct Scope<'a> {
    pub now: ClusterNow,
    pub settings: &'a Settings,
    pub cluster: &'a Cluster,
    pub group: &'a Name,
    /// The user whose request is being handled, if ACLs apply to it.
    pub user: Option<Name>,
    pub workload: &'a mut Workload,
    pub memory_budget: &'a mut MemoryBudget,
    pub listing_budget: &'a mut MemoryBudget,
    /// About how much work it takes to read or write all the group's members.
    pub group_work: usize,
    /// A member's request has been charged for more memory.
    pub has_grown: bool,
    epoch: LeaderEpoch,
    out: &'a mut Output,
    alarms: &'a mut Alarms,
    member_ids_issued: &'a mut u32,
    rebalance_log: &'a mut RebalanceLog,
    /// Why a rebalance begins in this event, if one does.
    cause: Option<Cause>,
    records: Vec<Record>,
    has_written_group: bool,
    has_written_members: bool,
    has_written: bool,
    /// The tombstones of offsets that are not in an entry yet, and their size.
    tombstones: (Vec<Record>, usize),
}

impl<'a> Scope<'a> {
    pub fn new(
        context: &'a mut Context,
        group: &'a Name,
        Shared { alarms, memory_budget, listing_budget, member_ids_issued, rebalance_log }: &'a mut Shared,
        group_work: usize,
    ) -> Self {
        Self {
            now: context.now,
            settings: context.settings,
            cluster: context.cluster,
            group,
            user: context.user.clone(),
            workload: context.workload,
            memory_budget,
            listing_budget,
            group_work,
            has_grown: false,
            epoch: context.epoch,
            out: context.out,
            alarms,
            member_ids_issued,
            rebalance_log,
            cause: None,
            records: Vec::new(),
            has_written_group: false,
            has_written_members: false,
            has_written: false,
            tombstones: Default::default(),
        }
    }

    /// Writes an item's record, to which `fill` gives its value.
    pub fn write(&mut self, item: Item, fill: impl FnOnce(Record) -> Record) {
        self.has_written_group |= matches!(item, Item::ClassicGroup | Item::ConsumerGroup);
        self.has_written_members |= item.is_of_members();
        self.has_written = true;
        self.records.push(fill(item.key(self.group).written_at(self.now)));
    }

    /// Whether this event has written the group's own record, as each rebalance does.
    pub fn has_written_group(&self) -> bool {
        self.has_written_group
    }

    pub fn has_written_members(&self) -> bool {
        self.has_written_members
    }

    /// Whether this event has written any record that is no tombstone.
    pub fn has_written(&self) -> bool {
        self.has_written
    }

    pub fn erase(&mut self, item: Item) {
        self.has_written_members |= item.is_of_members();
        let tombstone = item.key(self.group);
        if !matches!(item, Item::Offset(_) | Item::ShareState(_)) {
            return self.records.push(tombstone);
        }
        let (tombstones, bytes) = &mut self.tombstones;
        *bytes += tombstone.key.len();
        tombstones.push(tombstone);
        if *bytes >= self.settings.tombstone_batch_bytes {
            let (tombstones, _) = std::mem::take(&mut self.tombstones);
            self.append(tombstones);
        }
    }

    /// Says in the log, ahead of any tombstone, that the whole group is being deleted. If the log
    /// ends before the group's own tombstone, the next coordinator finishes the deletion.
    pub fn begin_deletion(&mut self) {
        let record = Item::Deletion.key(self.group).with_empty_value();
        self.append(vec![record]);
    }

    fn append(&mut self, records: Vec<Record>) {
        let entry = Entry::Records(records);
        self.workload.spend_on(&entry);
        self.out.entries.push(entry);
    }

    /// Takes what has been written so far, for an entry of another kind.
    pub fn take_records(&mut self) -> Vec<Record> {
        std::mem::take(&mut self.records)
    }

    /// Says why a rebalance begins. Of several causes in one event, the first counts.
    pub fn blame(&mut self, cause: impl FnOnce() -> Cause) {
        self.cause.get_or_insert_with(cause);
    }

    pub fn report_rebalance(&mut self, to: &mut Rebalances) {
        if let Some(cause) = self.cause.take() {
            to.note(self.rebalance_log, self.now, self.group, cause);
        }
    }

    pub fn reply(&mut self, ticket: Ticket, reply: Reply) {
        self.out.replies.push((ticket, reply));
    }

    pub fn wake_by(&mut self, time: Instant) {
        self.alarms.ring_by(self.group, time);
    }

    /// Has the group woken shortly, for a job that the workload does not admit now.
    pub fn postpone(&mut self) -> Instant {
        let time = self.now.instant + PAUSE;
        self.wake_by(time);
        time
    }

    /// A member id that differs from any that this or an earlier coordinator of the partition has
    /// issued.
    pub fn new_member_id(&mut self) -> Uuid {
        *self.member_ids_issued = self.member_ids_issued.wrapping_add(1);
        let serial = u64::from(self.epoch.get()) << 32 | u64::from(*self.member_ids_issued);
        Uuid::from_u64_pair(self.now.latest.get().unsigned_abs(), serial)
    }

    pub fn new_state_epoch(&mut self) -> StateEpoch {
        *self.member_ids_issued = self.member_ids_issued.wrapping_add(1);
        StateEpoch { coordinator_epoch: self.epoch, serial: (*self.member_ids_issued).into() }
    }

    pub fn remind_of_letters(&mut self, partition: PartitionId) {
        self.out.reminders.push((self.group.clone(), partition));
    }

    pub fn finish(mut self) {
        let (mut records, _) = std::mem::take(&mut self.tombstones);
        records.append(&mut self.records);
        if !records.is_empty() {
            self.append(records);
        }
    }
}
