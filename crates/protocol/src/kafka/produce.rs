//! Produce, with its batches already checked.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use hawser_model::{Offset, Timestamp};
use smallvec::SmallVec;

pub use super::checks::{Checks, Denial, Screen};
use super::codec::{Decode, Encode};
use super::wire::{Reader, Writer};
use super::{ErrorCode, Header, LeaderHint, Malformed, StrBytes, TopicRef, Unencodable};
use crate::batch::{Compression, Contents, Invalid, Keyless, Submitted};

/// Something for each partition of a request. Most requests have one, which takes no allocation.
pub type Parts<T> = SmallVec<[T; 1]>;

#[derive(Clone, Debug)]
pub struct Request {
    pub transactional_id: Option<StrBytes>,
    /// As the client sent it, and not yet validated.
    pub acks: i16,
    pub timeout: Duration,
    pub partitions: Parts<PartitionData>,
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
    pub partitions: Parts<PartitionResult>,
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
    /// The records that are at fault, if the others are not.
    pub records: Option<Box<Keyless>>,
    /// What the header says of a batch that was refused before its records were read.
    pub unread: Option<Box<Contents>>,
}

impl Request {
    pub fn batch_bytes(&self) -> usize {
        self.partitions.iter().flat_map(|it| &it.batch).map(Submitted::size).sum()
    }
}

impl From<ErrorCode> for Refusal {
    fn from(code: ErrorCode) -> Self {
        Self { code, message: None, leader: None, records: None, unread: None }
    }
}

impl From<Invalid> for Refusal {
    fn from(invalid: Invalid) -> Self {
        Self { message: Some(invalid.message()), ..invalid.code().into() }
    }
}

/// From this version on, every stock client sends a retry as it sent the original, and takes a new
/// epoch after a send has failed. KafkaJS, which stops at version 7, reads its clock again for a
/// retry, and gives a failed batch's sequence to the next batch.
pub const UNCHANGED_RETRIES_VERSION: i16 = 8;

/// The first version that leaves it to the leader to add its partition to the transaction.
pub const TRANSACTIONS_V2_VERSION: i16 = 12;

/// What KafkaJS writes for a batch's leader epoch. franz-go writes -1, and its equal records with other
/// timestamps are new ones.
pub const KAFKAJS_LEADER_EPOCH: i32 = 0;
/// Where a batch has that field, which its checksum does not cover.
pub const LEADER_EPOCH_BYTES: std::ops::Range<usize> = 12..16;

/// The first version with each feature.
mod since {
    pub const LOG_START: i16 = 5;
    pub const ZSTD: i16 = 7;
    pub const ERROR_MESSAGE: i16 = 8;
    pub const FLEXIBLE: i16 = 9;
    pub const LEADER_HINT: i16 = 10;
    pub const TOPIC_ID: i16 = 13;
}

const MAX_PARTITIONS: usize = 1 << 16;
/// No batch is smaller. An entry without one takes 6 bytes on the wire and 30 times that in memory,
/// so a request may have only [`MAX_EMPTY_ENTRIES`] more entries than its size could hold batches.
const LEAST_BATCH_BYTES: usize = 64;
const MAX_EMPTY_ENTRIES: usize = 64;
/// An index and a null message.
const RECORD_ERROR_BYTES: usize = 6;
const LEADER_TAG: u8 = 0;

impl Decode for Request {
    fn decode_body(
        bytes: Bytes,
        &Header { version, .. }: &Header,
        checks: &mut Checks,
    ) -> Result<Self, Malformed> {
        let mut reader = Reader { bytes, flexible: version >= since::FLEXIBLE };
        read_request(&mut reader, version, checks)
            .ok_or_else(|| Malformed::Body("a length or a count is false".to_owned()))
    }
}

fn read_request(reader: &mut Reader, version: i16, checks: &mut Checks) -> Option<Request> {
    let transactional_id = reader.nullable_string()?;
    let acks = reader.i16()?;
    let timeout = super::timeout(reader.i32()?);
    let mut partitions = Parts::new();
    let most = MAX_PARTITIONS.min(MAX_EMPTY_ENTRIES + reader.bytes.len() / LEAST_BATCH_BYTES);
    for _ in 0..reader.count().filter(|&topics| topics <= most)? {
        let topic = read_topic(reader, version)?;
        let screened = (checks.screen)(transactional_id.as_deref(), &topic)
            .map_err(|(code, message)| Refusal { message, ..code.into() });
        for _ in 0..reader.count().filter(|count| partitions.len() + count <= most)? {
            let index = reader.i32()?;
            let records = reader.nullable_bytes()?.unwrap_or_default();
            reader.skip_tags()?;
            let batch = match screened.clone() {
                Ok(()) => check_batch(records, version, checks).map_err(Refusal::from),
                Err(refusal) => {
                    Err(Refusal { unread: Submitted::peek(&records).map(Box::new), ..refusal })
                }
            };
            partitions.push(PartitionData { topic: topic.clone(), index, batch });
        }
        reader.skip_tags()?;
    }
    reader.skip_tags()?;
    Some(Request { transactional_id, acks, timeout, partitions })
}

/// A name is copied, since the answer keeps it and must not keep the whole frame.
pub(super) fn read_topic(reader: &mut Reader, version: i16) -> Option<TopicRef> {
    Some(match version {
        since::TOPIC_ID.. => TopicRef::Id(reader.uuid()?),
        _ => TopicRef::Name(reader.nullable_string()??.as_str().to_owned().into()),
    })
}

fn check_batch(records: Bytes, version: i16, checks: &mut Checks) -> Result<Submitted, Invalid> {
    let may_be_restamped = version < UNCHANGED_RETRIES_VERSION
        && records.get(LEADER_EPOCH_BYTES) == Some(&KAFKAJS_LEADER_EPOCH.to_be_bytes());
    let mut batch = Submitted::check_with(records, &mut checks.allowance, checks.key)?;
    if !may_be_restamped {
        batch.fingerprints.count_timestamps();
    }
    let too_new = version < since::ZSTD && batch.compression() == Compression::Zstd;
    if too_new { Err(Invalid::Codec) } else { Ok(batch) }
}

impl Response {
    /// About how much memory it takes, before it is encoded or after.
    pub fn memory_bytes(&self) -> usize {
        let runs = self.partitions.chunk_by(|a, b| a.topic == b.topic);
        let names = runs.map(|run| run[0].topic.name_bytes());
        let faults = self.partitions.iter().filter_map(PartitionResult::faulty_records);
        size_of_val(&self.partitions[..])
            + names.chain(faults.map(|it| it.count() * RECORD_ERROR_BYTES)).sum::<usize>()
    }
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
            writer.length(Some(self.faulty_records().map_or(0, Keyless::count)));
            for index in self.faulty_records().into_iter().flat_map(Keyless::indexes) {
                writer.i32(index as i32);
                writer.string(None);
                writer.no_tags();
            }
            writer.string(refusal.and_then(|refusal| refusal.message));
        }
        writer.leader_tag(LEADER_TAG, self.hint(version));
    }

    fn faulty_records(&self) -> Option<&Keyless> {
        self.result.as_ref().err()?.records.as_deref()
    }

    fn hint(&self, version: i16) -> Option<&LeaderHint> {
        self.result.as_ref().err()?.leader.as_deref().filter(|_| version >= since::LEADER_HINT)
    }
}
