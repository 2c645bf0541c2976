//! What the controller remembers of failed and damaged disks, for an election among doubtful
//! replicas, and of the elections that an operator has forced.
//!
//! # Invariant
//!
//! A commit waits for every holder. So while a holder's disk stays failed, nothing is committed
//! beyond what that holder had, and a replica that has as much has every committed record.

use std::ops::Range;

use crate::{DiskId, LeaderEpoch, LogPosition, NodeId, Offset, ReplicaId};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    /// One for each holder whose disk has failed under a running broker, and not been opened since.
    pub commit_bounds: Vec<CommitBound>,
    /// The doubtful holders whose journal was found damaged at its end.
    pub damaged_ends: Vec<ReplicaId>,
    /// The doubtful holders whose log a corrupt uncommitted batch has cut short.
    pub severed: Vec<SeveredLog>,
    /// In ascending order, until the log start offset has passed them.
    pub forced: Vec<ForcedElection>,
    /// Until the log start offset has passed them, and the forced elections.
    pub set_aside: Vec<SetAside>,
    /// The controllers have lost decisions, and no leader has been elected since. So a holder may have
    /// been released, and lack committed records.
    pub may_list_former_holders: bool,
    /// A replica that was elected for the end of its log, before it had fetched the rest. It leads only
    /// until the others have that end.
    pub stand_in: Option<ReplicaId>,
    /// From a salvage that every broker reported to, until no holder is doubtful any more.
    pub vouchers: Option<Box<Vouchers>>,
}

/// The replicas whose reports can stand in for those of absent holders, after a salvage.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Vouchers {
    /// The holders that have kept running since they were last trusted, and the replicas that were no holders.
    pub replicas: Vec<ReplicaId>,
    /// So many of them leave too few others to have acknowledged a record by themselves.
    pub needed: u32,
}

impl Evidence {
    /// Whether these records are still to be listed, in a log that starts at `start`.
    pub fn keeps(&self, records: &SetAside, start: Offset) -> bool {
        records.offsets.end > start || self.forced.iter().any(|it| it.resumed_at >= start)
    }

    /// How far a holder's log had come before a corrupt batch cut it short.
    pub fn severed_reach(&self, holder: ReplicaId) -> Option<LogPosition> {
        self.severed.iter().filter(|it| it.replica_id == holder).map(|it| it.reach).max()
    }
}

/// A log that ends before a corrupt batch, although the headers of that one and of all later ones are
/// intact. Once it has come as far as `reach` again, it has lost nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeveredLog {
    pub replica_id: ReplicaId,
    pub reach: LogPosition,
}

/// A running broker's word that nothing is committed beyond a certain batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitBound {
    /// The holder whose disk failed.
    pub holder: ReplicaId,
    /// The leader epoch in which that batch was appended, and its end.
    pub last: LogPosition,
}

/// An election that went on, at an operator's word, without proof that the elected replica had every
/// committed record. A replica that it passed over copies any further records aside before it drops them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForcedElection {
    /// The leader epoch that the election began.
    pub epoch: LeaderEpoch,
    /// The epoch and the end of the elected replica's last batch.
    pub last_batch: LogPosition,
    /// The elected replica's high watermark.
    pub committed: Offset,
    /// The offset of the next record.
    pub resumed_at: Offset,
}

/// Records that are no part of the partition's log, and that a replica has copied to files on its disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SetAside {
    pub replica_id: ReplicaId,
    pub broker: NodeId,
    pub disk: DiskId,
    pub offsets: Range<Offset>,
}

/// Offsets that no new record is given, because an operator has accepted the loss of records that may
/// have had them. The leader fills them with batches that hold no records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OffsetSkip {
    /// The leader epoch that the election began.
    pub epoch: LeaderEpoch,
    /// The position of the elected replica.
    pub from: LogPosition,
    /// The offset of the next record.
    pub to: Offset,
}

impl OffsetSkip {
    /// The least number of offsets in one batch of a skip. The most is twice as many, which still
    /// fits Kafka's batch format.
    pub const BATCH_OFFSETS: u64 = 1_000_000_000;
    /// A skip passes ten billion offsets, which is nearly three hours at a million records a
    /// second. The controllers notice a disk that has lost more than a few seconds.
    const BATCHES: u64 = 10;

    /// Where a log resumes if the last offset that is known to have been used is before `end`.
    pub fn target(end: Offset) -> Offset {
        Offset::new((end.get().div_ceil(Self::BATCH_OFFSETS) + Self::BATCHES) * Self::BATCH_OFFSETS)
    }

    /// The number of offsets in the batch that a log which ends at `end` needs next, if any. Each ends
    /// at a multiple of [`Self::BATCH_OFFSETS`], but the last may run on to the end of the skip.
    pub fn next_span(self, end: Offset) -> Option<u32> {
        let next = (end.get().div_ceil(Self::BATCH_OFFSETS) + 1) * Self::BATCH_OFFSETS;
        let rest = self.to.get().checked_sub(end.get()).filter(|&rest| rest > 0)?;
        let is_last = rest / Self::BATCH_OFFSETS == 1;
        Some(if is_last { rest } else { next - end.get() } as u32)
    }

    /// Whether an offset is among the skipped ones, and no batch of the skip begins or ends there.
    pub fn lies_amid(self, offset: Offset) -> bool {
        let may_begin_batch = offset.get().is_multiple_of(Self::BATCH_OFFSETS)
            && offset.get() + Self::BATCH_OFFSETS <= self.to.get();
        self.from.end < offset && offset < self.to && !may_begin_batch
    }

    /// Whether a log at this position has begun the skip, and so has no records at its offsets.
    pub fn is_in_log_at(self, position: LogPosition) -> bool {
        self.epoch <= position.epoch && !self.lies_amid(position.end)
    }
}
