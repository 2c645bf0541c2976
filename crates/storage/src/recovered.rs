//! What a disk holds when it is opened.
//!
//! # Invariant
//!
//! All that is reported here is durable: what a killed process wrote but never fsynced has been
//! fsynced or dropped. Corruption is reported as such, and never as a shorter log.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use hawser_model::metadata::Witness;
use hawser_model::{
    BrokerEpoch, CompactionMarks, DiskId, LeaderEpoch, Offset, PartitionId, ReplicaId,
};
use hawser_protocol::batch::{Batch, BatchHeader};

use crate::command::SavedMetadata;

#[derive(Clone, Debug)]
pub struct Recovered {
    pub disk: DiskId,
    /// How many writes the disk has applied in its life. See [`crate::Completion::Durable`].
    pub position: u64,
    /// Set if the last write was a clean shutdown.
    pub closed_by: Option<BrokerEpoch>,
    /// The latest metadata that the disk has seen: that of its last durable write, or of its copy.
    pub witness: Option<Witness>,
    /// Whether durable writes were lost to corruption, without it being known which replicas they
    /// were for. It is reported each time that the disk is opened, until the disk has been written
    /// to again.
    pub lossy: bool,
    /// Whether the journal's end was damaged, and not merely torn. The disk holds a prefix of its
    /// writes, as after any crash, but the next ones may have been reported durable. It is repeated
    /// like `lossy`.
    pub damaged_end: bool,
    /// The names of the rows of the [`crate::RECOVERY_TABLE`] that this recovery has applied.
    pub rows: BTreeSet<&'static str>,
    pub replicas: Vec<RecoveredReplica>,
    /// The whole metadata and then each delta since, as far as the disk has them intact.
    pub metadata: Option<SavedMetadata>,
    /// The first [`crate::Completion::Credit`]. A batch may come before that does.
    pub credit_bytes: u64,
}

#[derive(Clone, Debug)]
pub struct RecoveredReplica {
    pub replica_id: ReplicaId,
    pub partition: PartitionId,
    /// The log start offset.
    pub start: Offset,
    /// The high watermark, as it was last written to this disk. The true one may be later.
    pub committed: Offset,
    /// The last leader epoch that the replica has adopted. See [`crate::Change::Adopt`].
    pub adopted: Option<LeaderEpoch>,
    pub marks: CompactionMarks,
    /// The size of its segments, sorted or not.
    pub bytes: u64,
    /// The gaps: ascending, disjoint, and all within `start..committed`.
    pub missing: Vec<Range<Offset>>,
    /// The producer state. `None` if it is corrupt, or the header of a batch that it needs is.
    pub state: Option<RecoveredState>,
    /// The log from `committed` to its end.
    pub uncommitted: Vec<Batch>,
    /// Whether durable batches beyond `committed` were corrupt, so that the log now ends before
    /// them. It is reported each time that the disk is opened, until the disk has been written to
    /// again.
    pub lost_tail: bool,
    /// What the log had beyond `uncommitted`, from the first corrupt batch on, if any of that is
    /// intact. It is reported, with `lost_tail`, until the log is appended to, truncated, jumps or
    /// adopts an epoch.
    pub severed: Vec<SeveredBatch>,
    /// Whether `severed` lists all of the lost tail.
    pub is_only_severed: bool,
}

/// An uncommitted batch that is corrupt, or that a corrupt one has severed from its log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeveredBatch {
    pub header: BatchHeader,
    /// `None` if it is corrupt.
    pub body: Option<Bytes>,
}

#[derive(Clone, Debug, Default)]
pub struct RecoveredState {
    /// The last full state, if there was one, then each delta since.
    pub saved: Vec<Bytes>,
    /// The batches from the last save up to `committed`.
    pub replay: Vec<BatchHeader>,
}

impl RecoveredReplica {
    /// A replica that has only just been created.
    pub fn empty(replica_id: ReplicaId, partition: PartitionId) -> Self {
        Self {
            replica_id,
            partition,
            start: Offset::ZERO,
            committed: Offset::ZERO,
            adopted: None,
            marks: CompactionMarks::default(),
            bytes: 0,
            missing: Vec::new(),
            state: Some(RecoveredState::default()),
            uncommitted: Vec::new(),
            lost_tail: false,
            severed: Vec::new(),
            is_only_severed: true,
        }
    }
}
