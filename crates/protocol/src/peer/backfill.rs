//! Backfill: fetching a range of old records from any replica that has it, to fill a gap in a log.
//!
//! Only committed records travel this way. They are the same on every replica, except for what
//! compaction has dropped, so no leader and no epoch is involved.

use std::ops::Range;

use hawser_model::{CompactionMarks, Offset, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::batch::Batch;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeRequest {
    pub source: ReplicaId,
    pub target: ReplicaId,
    pub range: Range<Offset>,
    pub max_bytes: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeReply {
    pub request: RangeRequest,
    /// `None` if the source cannot serve the start of the range just now.
    pub chunk: Option<Chunk>,
    pub provenance: Provenance,
}

/// What compaction may have done to a chunk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Provenance {
    /// The source replica's compaction marks, which held throughout the read.
    pub marks: CompactionMarks,
    /// The source replica has no gaps.
    pub is_complete: bool,
}

/// Every batch that a log has in a range. Compaction may have left unused offsets between them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
