//! Produce, with its batches already checked.

use std::time::Duration;

use hawser_model::{Offset, Timestamp};

use super::{ErrorCode, LeaderHint, StrBytes, TopicRef};
use crate::batch::Submitted;

#[derive(Clone, Debug)]
pub struct Request {
    pub transactional_id: Option<StrBytes>,
    /// As sent, valid or not.
    pub acks: i16,
    pub timeout: Duration,
    pub partitions: Vec<PartitionData>,
}

#[derive(Clone, Debug)]
pub struct PartitionData {
    pub topic: TopicRef,
    pub index: i32,
    /// One partition's bad batch leaves the others' intact.
    pub batch: Result<Submitted, Refusal>,
}

/// In the order of the request.
#[derive(Clone, Debug)]
pub struct Response {
    pub partitions: Vec<PartitionResult>,
}

#[derive(Clone, Debug)]
pub struct PartitionResult {
    pub topic: TopicRef,
    pub index: i32,
    pub result: Result<Written, Refusal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Written {
    pub base: Offset,
    pub log_start: Offset,
    /// Only on a topic that goes by the broker's clock.
    pub log_append_time: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub code: ErrorCode,
    pub message: Option<&'static str>,
    pub leader: Option<Box<LeaderHint>>,
}

impl From<ErrorCode> for Refusal {
    fn from(code: ErrorCode) -> Self {
        Self { code, message: None, leader: None }
    }
}
