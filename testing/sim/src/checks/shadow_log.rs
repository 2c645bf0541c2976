//! What a replica on a disk must look like, going by the changes that it was given.
//!
//! # Invariant
//!
//! Appends continue the log, and nothing that it has noted as committed is ever cut.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use hawser_model::{LeaderEpoch, Offset, PartitionId, ReplicaId};
use hawser_storage::{Change, RecoveredReplica, SeveredBatch};

use super::Entry;

#[derive(Clone, Debug)]
pub struct Log {
    pub partition: PartitionId,
    pub start: Offset,
    pub committed: Offset,
    pub adopted: Option<LeaderEpoch>,
    pub uncommitted: VecDeque<Entry>,
    pub missing: Vec<Range<Offset>>,
}

impl Log {
    pub fn recovered(replica: &RecoveredReplica) -> Self {
        let RecoveredReplica { partition, start, committed, adopted, .. } = *replica;
        let uncommitted = replica.uncommitted.iter().map(Entry::of).collect();
        Self { partition, start, committed, adopted, uncommitted, missing: replica.missing.clone() }
    }

    pub fn end(&self) -> Offset {
        self.uncommitted.back().map_or(self.committed, Entry::end)
    }

    /// Returns the batches that are newly committed.
    fn commit(&mut self, up_to: Offset) -> Vec<Entry> {
        self.committed = self.committed.max(up_to);
        let count = self.uncommitted.partition_point(|entry| entry.base < up_to);
        self.uncommitted.drain(..count).collect()
    }

    pub fn fill(&mut self, range: Range<Offset>) {
        let around = |gap: Range<Offset>| {
            [gap.start..gap.end.min(range.start), gap.start.max(range.end)..gap.end]
        };
        let left = std::mem::take(&mut self.missing).into_iter().flat_map(around);
        self.missing = left.filter(|gap| !gap.is_empty()).collect();
    }

    fn trim(&mut self, start: Offset) {
        self.start = self.start.max(start);
        self.fill(Offset::ZERO..self.start);
    }

    /// A disk may note a commit point late, but never early.
    pub fn may_reopen_as(&self, found: &Self) -> bool {
        let skipped = found.uncommitted.len().checked_sub(self.uncommitted.len());
        found.end() == self.end()
            && skipped.is_some_and(|skip| found.uncommitted.range(skip..).eq(&self.uncommitted))
    }

    /// A lost tail leaves a prefix, and if any batch beyond that is intact, all are reported as severed.
    pub fn may_be_cut_to(&self, found: &Self, severed: &[SeveredBatch]) -> bool {
        let mut prefix = self.clone();
        prefix.uncommitted.retain(|entry| entry.base < found.end());
        prefix.may_reopen_as(found) && severed.last().is_none_or(|it| it.header.end() >= self.end())
    }
}

pub fn replica_of(change: &Change) -> Option<ReplicaId> {
    match *change {
        Change::Create { replica_id, .. }
        | Change::Append { replica_id, .. }
        | Change::Truncate { replica_id, .. }
        | Change::Adopt { replica_id, .. }
        | Change::Save { replica_id, .. }
        | Change::SavePage { replica_id, .. }
        | Change::Jump { replica_id, .. }
        | Change::Trim { replica_id, .. }
        | Change::Mark { replica_id, .. }
        | Change::Forget { replica_id, .. }
        | Change::Delete { replica_id } => Some(replica_id),
        Change::Close { .. } => None,
    }
}

/// Returns the batches that the change says are committed.
pub fn apply(logs: &mut BTreeMap<ReplicaId, Log>, change: &Change) -> Vec<Entry> {
    let Some(replica_id) = replica_of(change) else { return Vec::new() };
    if let Change::Create { partition, .. } = *change {
        let earlier = logs
            .insert(replica_id, Log::recovered(&RecoveredReplica::empty(replica_id, partition)));
        assert!(earlier.is_none(), "replica {replica_id} was created over {earlier:?}");
    }
    let log =
        logs.get_mut(&replica_id).unwrap_or_else(|| panic!("{change:?} is for no known replica"));
    match *change {
        Change::Append { ref batches, committed, .. } => {
            for entry in batches.iter().map(Entry::of) {
                assert!(entry.base == log.end(), "{entry:?} does not continue {log:?}");
                log.uncommitted.push_back(entry);
            }
            assert!(committed <= log.end(), "{log:?} cannot be committed up to {committed}");
            return log.commit(committed);
        }
        Change::Save { at, .. } => return log.commit(at),
        Change::Jump { at, start, .. } => {
            log.missing.push(log.end()..at);
            log.trim(start);
            return log.commit(at).into_iter().filter(|entry| entry.end() > start).collect();
        }
        Change::Truncate { end, .. } => {
            assert!(end >= log.committed, "{log:?} was truncated to {end}");
            log.uncommitted.retain(|entry| entry.base < end);
        }
        Change::Trim { start, .. } => log.trim(start),
        Change::Delete { .. } => drop(logs.remove(&replica_id)),
        Change::Forget { before, .. } => log.missing.push(log.start..before),
        Change::Adopt { epoch, .. } => log.adopted = Some(epoch),
        Change::Create { .. }
        | Change::SavePage { .. }
        | Change::Mark { .. }
        | Change::Close { .. } => {}
    }
    Vec::new()
}
