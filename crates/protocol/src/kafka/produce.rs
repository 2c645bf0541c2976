//! Produce, with its batches already checked.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use hawser_model::{Offset, Timestamp};

use super::codec::{Decode, Encode};
use super::wire::{Reader, Writer};
use super::{ErrorCode, Header, LeaderHint, Malformed, StrBytes, TopicRef, Unencodable};
use crate::batch::{Allowance, Compression, Invalid, Submitted};

#[derive(Clone, Debug)]
pub struct Request {
    pub transactional_id: Option<StrBytes>,
    /// As the client sent it, and not yet validated.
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
#[derive(Clone, Debug, Default)]
pub struct Response {
    pub partitions: Vec<PartitionResult>,
    /// How long the client is to wait, for being over a quota.
    pub throttle: Duration,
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
    /// Set only by a broker that still leads the partition.
    pub log_start: Option<Offset>,
    /// Set only on a topic whose timestamp type is `LogAppendTime`.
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

impl From<Invalid> for Refusal {
    fn from(invalid: Invalid) -> Self {
        Self { code: invalid.code(), message: Some(invalid.message()), leader: None }
    }
}

/// From this version on, every stock client sends a retry as it sent the original, and takes a new
/// epoch after a send has failed. KafkaJS, which stops at version 7, reads its clock again for a
/// retry, and gives a failed batch's sequence to the next batch.
pub const UNCHANGED_RETRIES_VERSION: i16 = 8;

/// The first version with each feature.
mod since {
    pub const LOG_START: i16 = 5;
    pub const ZSTD: i16 = 7;
    pub const ERROR_MESSAGE: i16 = 8;
    pub const FLEXIBLE: i16 = 9;
    pub const LEADER_HINT: i16 = 10;
    pub const TOPIC_ID: i16 = 13;
}

/// An empty entry takes 6 bytes on the wire and 20 times that in memory.
const MAX_PARTITIONS: usize = 1 << 16;
const LEADER_TAG: u8 = 0;

impl Decode for Request {
    fn decode_body(
        bytes: Bytes,
        &Header { version, .. }: &Header,
        allowance: &mut Allowance,
    ) -> Result<Self, Malformed> {
        let mut reader = Reader { bytes, flexible: version >= since::FLEXIBLE };
        read_request(&mut reader, version, allowance)
            .ok_or_else(|| Malformed::Body("a length or a count is false".to_owned()))
    }
}

fn read_request(reader: &mut Reader, version: i16, allowance: &mut Allowance) -> Option<Request> {
    let transactional_id = reader.nullable_string()?;
    let acks = reader.i16()?;
    let timeout = super::timeout(reader.i32()?);
    let mut partitions = Vec::new();
    for _ in 0..reader.count()? {
        let topic = match version {
            since::TOPIC_ID.. => TopicRef::Id(reader.uuid()?),
            _ => TopicRef::Name(reader.nullable_string()??),
        };
        for _ in 0..reader.count().filter(|count| partitions.len() + count <= MAX_PARTITIONS)? {
            let index = reader.i32()?;
            let records = reader.nullable_bytes()?.unwrap_or_default();
            reader.skip_tags()?;
            let batch = check_batch(records, version, allowance).map_err(Refusal::from);
            partitions.push(PartitionData { topic: topic.clone(), index, batch });
        }
        reader.skip_tags()?;
    }
    reader.skip_tags()?;
    Some(Request { transactional_id, acks, timeout, partitions })
}

fn check_batch(
    records: Bytes,
    version: i16,
    allowance: &mut Allowance,
) -> Result<Submitted, Invalid> {
    let mut batch = Submitted::check(records, allowance)?;
    if version >= UNCHANGED_RETRIES_VERSION {
        batch.fingerprints.count_timestamps();
    }
    let too_new = version < since::ZSTD && batch.compression() == Compression::Zstd;
    if too_new { Err(Invalid::Codec) } else { Ok(batch) }
}

impl Encode for Response {
    fn write_body(&self, version: i16, out: &mut BytesMut) -> Result<(), Unencodable> {
        let mut writer = Writer { out, flexible: version >= since::FLEXIBLE };
        writer.topics(&self.partitions, |it| &it.topic, |it, writer| it.write(version, writer));
        writer.milliseconds(self.throttle);
        writer.endpoints_tag(self.partitions.iter().filter_map(|result| result.hint(version)));
        Ok(())
    }
}

impl PartitionResult {
    fn write(&self, version: i16, writer: &mut Writer) {
        let (written, refusal) = (self.result.as_ref().ok(), self.result.as_ref().err());
        writer.i32(self.index);
        writer.i16(refusal.map_or(0, |refusal| refusal.code.code()));
        writer.i64(written.map_or(-1, |written| written.base.to_wire()));
        writer.i64(written.and_then(|written| written.log_append_time).map_or(-1, Timestamp::get));
        if version >= since::LOG_START {
            writer.i64(written.and_then(|written| written.log_start).map_or(-1, Offset::to_wire));
        }
        if version >= since::ERROR_MESSAGE {
            writer.length(Some(0)); // Errors of single records.
            writer.string(refusal.and_then(|refusal| refusal.message));
        }
        writer.leader_tag(LEADER_TAG, self.hint(version));
    }

    fn hint(&self, version: i16) -> Option<&LeaderHint> {
        self.result.as_ref().err()?.leader.as_deref().filter(|_| version >= since::LEADER_HINT)
    }
}
