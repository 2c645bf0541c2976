//! Backfill: fetching a range of old records from any replica that has it, to fill a gap in a log.
//!
//! Committed records are the same on every replica, except for what compaction has dropped, so no
//! leader is involved. A batch that the source does not know to be committed travels this way only
//! if the request names its epoch, since an epoch and an offset identify one batch.

use std::ops::Range;
use std::time::Duration;

use hawser_model::{CompactionMarks, LeaderEpoch, Offset, ReplicaId};

use crate::batch::Batch;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RangeRequest {
    pub source: ReplicaId,
    pub target: ReplicaId,
    pub range: Range<Offset>,
    pub max_bytes: u32,
    /// The epoch of the batch that the target lacks at the start of the range, if it knows that.
    pub epoch: Option<LeaderEpoch>,
}

#[derive(Clone, Debug)]
pub struct RangeReply {
    pub request: RangeRequest,
    /// `None` if the source cannot serve the start of the range just now.
    pub chunk: Option<Chunk>,
    /// Without a chunk: the offsets around that start which it cannot serve, if it may serve others.
    pub lacked: Option<Range<Offset>>,
    pub provenance: Provenance,
    /// How long the source had the request. The rest of the wait was for the network.
    pub took: Duration,
    /// Whether the partition is under-replicated, which gives the chunk more of a full link.
    pub is_repair: bool,
}

/// What compaction may have done to a chunk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Provenance {
    /// The source replica's compaction marks, which held throughout the read.
    pub marks: CompactionMarks,
    /// The source replica has no gaps.
    pub is_complete: bool,
}

/// Every batch that a log has in a range. Compaction may have left unused offsets between them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    /// The offsets covered. The range is never empty, and never ends within a batch.
    pub range: Range<Offset>,
    pub batches: Vec<Batch>,
}

impl Chunk {
    pub fn size(&self) -> usize {
        self.batches.iter().map(Batch::size).sum()
    }
}

hawser_format::schema! {
    struct RangeRequest {
        0 source: ReplicaId, 1 target: ReplicaId, 2 range: Range<Offset>, 3 max_bytes: u32,
        4 epoch: Option<LeaderEpoch> [optional],
    }
    struct RangeReply {
        0 request: RangeRequest, 1 chunk: Option<Chunk>, 2 provenance: Provenance,
        3 took: Duration, 4 is_repair: bool,
        170 lacked: Option<Range<Offset>> [since 7, ignorable],
    }
    struct Provenance { 0 marks: CompactionMarks, 1 is_complete: bool }
    struct Chunk { 0 range: Range<Offset>, 1 batches: Vec<Batch> }
}
