//! What a disk holds when it is opened.
//!
//! # Invariant
//!
//! All that is reported here is durable: what a killed process wrote but never synced has been
//! synced or cut. Damage is reported as damage, and never as a shorter log.

use std::ops::Range;

use bytes::Bytes;
use hawser_model::metadata::Witness;
use hawser_model::{
    BrokerEpoch, CompactionMarks, DiskId, LeaderEpoch, Offset, PartitionId, ReplicaId,
};
use hawser_protocol::batch::{Batch, BatchHeader};

#[derive(Clone, Debug)]
pub struct Recovered {
    pub disk: DiskId,
    pub position: u64,
    /// Set if the last write was a close.
    pub closed_by: Option<BrokerEpoch>,
    pub witness: Option<Witness>,
    /// Durable writes were lost to damage, and it is not known whose. Reported at every opening
    /// until the disk has been written to again.
    pub lossy: bool,
    pub replicas: Vec<RecoveredReplica>,
}

#[derive(Clone, Debug)]
pub struct RecoveredReplica {
    pub replica_id: ReplicaId,
    pub partition: PartitionId,
    pub start: Offset,
    pub committed: Offset,
    pub adopted: Option<LeaderEpoch>,
    pub marks: CompactionMarks,
    pub bytes: u64,
    /// Ascending, disjoint, and all within `start..committed`.
    pub missing: Vec<Range<Offset>>,
    /// `None` if it is corrupt, or the header of a batch that it needs is.
    pub state: Option<RecoveredState>,
    /// The log from `committed` to its end.
    pub uncommitted: Vec<Batch>,
    /// Durable batches beyond `committed` were corrupt, so the log now ends before them. Reported
    /// at every opening until the disk has been written to again.
    pub lost_tail: bool,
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
        }
    }
}
