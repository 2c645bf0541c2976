//! Turns tagged records into Kafka's batches, and back.

use anyhow::Result;
use bytes::{Bytes, BytesMut};
use kafka_protocol::records::{
    Compression, Record, RecordBatchDecoder, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
};

use super::{codecs, text};
use crate::history::{Content, Stored, Tag};

/// The key of a control record: version 0, type 1.
const COMMIT_KEY: &[u8] = &[0, 0, 0, 1];

#[derive(Clone, Debug)]
pub struct Payload {
    pub tag: Tag,
    pub key: Option<String>,
    pub value: Option<Bytes>,
}

/// Who writes a batch, and the sequence of its first record.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    pub producer: i64,
    pub epoch: i16,
    pub sequence: i32,
    pub is_transactional: bool,
}

impl Stamp {
    pub const NONE: Self = Self { producer: -1, epoch: -1, sequence: -1, is_transactional: false };
}

/// The same CRC-32 that Java's and Python's standard libraries compute.
pub fn digest(value: Option<&Bytes>) -> Option<u32> {
    value.map(|bytes| crc_fast::crc32_iso_hdlc(bytes))
}

pub fn encode(stamp: Stamp, payloads: &[Payload], compression: Compression) -> Bytes {
    let timestamp = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
    let record = |(place, payload): (i32, &Payload)| Record {
        transactional: stamp.is_transactional,
        control: false,
        delete_horizon: false,
        partition_leader_epoch: -1,
        producer_id: stamp.producer,
        producer_epoch: stamp.epoch,
        timestamp_type: TimestampType::Creation,
        offset: place.into(),
        sequence: stamp.sequence + place,
        timestamp,
        key: payload.key.clone().map(Bytes::from),
        value: payload.value.clone(),
        headers: [(text(Tag::HEADER), Some(payload.tag.to_string().into()))].into(),
    };
    let records: Vec<Record> = (0..).zip(payloads).map(record).collect();
    let options = RecordEncodeOptions { version: 2, compression };
    let mut batch = BytesMut::new();
    RecordBatchEncoder::encode_with_custom_compression(
        &mut batch,
        &records,
        &options,
        Some(codecs::compress),
    )
    .expect("our own records encode");
    batch.freeze()
}

/// Takes the next batch off `bytes`, checking its CRC, and gives the offset after it too.
/// `None` if no whole batch is left.
pub fn take_batch(bytes: &mut Bytes) -> Result<Option<(Vec<Stored>, i64)>> {
    const LENGTH_END: usize = 12;
    const LAST_DELTA_AT: usize = 23;
    let number = |at: usize| Some(i32::from_be_bytes(*bytes.get(at..)?.first_chunk()?));
    let (Some(length), Some(last_delta)) = (number(LENGTH_END - 4), number(LAST_DELTA_AT)) else {
        return Ok(None);
    };
    let size = LENGTH_END + usize::try_from(length)?;
    if bytes.len() < size {
        return Ok(None);
    }
    let base = i64::from_be_bytes(*bytes.first_chunk().expect("the header is there"));
    let set = RecordBatchDecoder::decode_with_custom_compression(
        &mut bytes.split_to(size),
        Some(codecs::decompress),
    )?;
    let records = set.records.iter().map(stored).collect::<Result<_>>()?;
    Ok(Some((records, base + i64::from(last_delta) + 1)))
}

fn stored(record: &Record) -> Result<Stored> {
    let string = |bytes: &Bytes| String::from_utf8_lossy(bytes).into_owned();
    let content = if !record.control {
        let tag = record.headers.get(&text(Tag::HEADER)).and_then(Option::as_ref);
        Content::Data {
            record: tag
                .and_then(|tag| string(tag).try_into().ok())
                .unwrap_or_else(|| Tag::new("untagged", 0)),
            key: record.key.as_ref().map(string),
            digest: digest(record.value.as_ref()),
            transactional: record.transactional,
        }
    } else if record.key.as_deref() == Some(COMMIT_KEY) {
        Content::Commit
    } else {
        Content::Abort
    };
    Ok(Stored {
        offset: record.offset,
        leader_epoch: record.partition_leader_epoch,
        producer: record.producer_id,
        producer_epoch: record.producer_epoch,
        content,
    })
}
