//! What the controller remembers of failed and damaged disks, for an election among doubtful
//! replicas, and the offsets that it skips when such an election proves nothing.
//!
//! # Invariant
//!
//! A commit waits for every holder. So while a holder's disk stays failed, nothing is committed
//! beyond what that holder had, and a replica that has as much has every committed record.

use crate::{FeatureLevel, LeaderEpoch, LogPosition, Offset, ReplicaId};

/// Below this feature level the metadata has neither [`Evidence`] nor an [`OffsetSkip`].
pub const EVIDENCE_LEVEL: FeatureLevel = FeatureLevel::new(3);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    /// One for each holder whose disk has failed under a running broker, and not been opened since.
    pub commit_bounds: Vec<CommitBound>,
    /// The doubtful holders whose journal was found damaged at its end.
    pub damaged_ends: Vec<ReplicaId>,
    /// The new replicas of the move under way that are holders, or have been.
    pub joined: Vec<ReplicaId>,
    /// The doubtful holders whose log a corrupt uncommitted batch has cut short.
    pub severed: Vec<SeveredLog>,
    /// Whether the restarted controllers have heard no leader, and a holder's disk was gone before they
    /// had heard it. That holder may have used offsets under metadata which they have lost.
    pub has_lost_rival: bool,
}

impl Evidence {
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

/// Offsets that no new record is given, because records that the elected replica lacks may have
/// had them. The leader fills them with batches that hold no records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OffsetSkip {
    /// The leader epoch that the election began.
    pub epoch: LeaderEpoch,
    /// The position of the elected replica.
    pub from: LogPosition,
    /// The offset of the next record.
    pub to: Offset,
    /// Whether an operator has given up the records that the elected replica lacks.
    pub is_written_off: bool,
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

    /// Half as far as [`Self::target`]. If two branches of the metadata each skip from one offset, and only
    /// one of them this far, they do not resume at the same offset.
    pub fn near_target(end: Offset) -> Offset {
        Offset::new(Self::target(end).get() - Self::BATCHES / 2 * Self::BATCH_OFFSETS)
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

    /// Whether a log at this position has begun the skip, and so has no records at its offsets. The epoch
    /// alone cannot tell if the log is of another branch of the metadata.
    pub fn is_in_log_at(self, position: LogPosition) -> bool {
        self.epoch <= position.epoch && !self.lies_amid(position.end)
    }

    /// Whether a replica that knows of this commit has records that the elected replica lacked. The
    /// offset alone must tell if the replica has lost its leader epochs.
    pub fn passes_over(self, committed: LogPosition) -> bool {
        (committed > self.from && committed.epoch < self.epoch) || self.lies_amid(committed.end)
    }
}
