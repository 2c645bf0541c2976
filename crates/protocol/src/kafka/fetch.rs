//! The answer to a Fetch, with its batches still shared with the log.

use hawser_model::{NodeId, Offset, ProducerId};

use super::{ErrorCode, LeaderHint, TopicRef};
use crate::batch::Batch;

#[derive(Clone, Debug, Default)]
pub struct Response {
    /// Refuses the whole request, as for an unknown session.
    pub error: Option<ErrorCode>,
    /// 0 means that there is no session.
    pub session_id: i32,
    /// In any order: encoding groups them by topic.
    pub partitions: Vec<PartitionResult>,
}

#[derive(Clone, Debug)]
pub struct PartitionResult {
    pub topic: TopicRef,
    pub index: i32,
    pub result: Result<Fetched, Refusal>,
}

#[derive(Clone, Debug, Default)]
pub struct Fetched {
    pub bounds: Bounds,
    pub batches: Vec<Batch>,
    /// Each aborted transaction that overlaps `batches`, with its first offset, ascending.
    /// `None` unless the client reads committed records only.
    pub aborted: Option<Vec<(ProducerId, Offset)>>,
    /// A copy nearer to the client (KIP-392).
    pub read_from: Option<NodeId>,
}

/// The part of a log that may be read, taken at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bounds {
    pub start: Offset,
    pub last_stable: Offset,
    pub high_watermark: Offset,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub code: ErrorCode,
    pub leader: Option<Box<LeaderHint>>,
}

impl From<ErrorCode> for Refusal {
    fn from(code: ErrorCode) -> Self {
        Self { code, leader: None }
    }
}
