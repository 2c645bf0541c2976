//! The layout of Kafka's batch format, version 2.
//!
//! ```text
//! prefix  base offset (8), length of all that follows (4), leader epoch (4)
//! body    magic (1), CRC-32C of all that follows (4), the `Fields` (40), the records
//! ```

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi as crc32c;
use hawser_model::{Offset, ProducerEpoch, ProducerId, Sequence, Timestamp, TransactionSerial};

use super::{Compression, Invalid, Outcome, PREFIX_BYTES, Stamp};

const MAGIC: u8 = 2;
const CRC_AT: usize = 1;
const FIELDS_AT: usize = 5;
const RECORDS_AT: usize = 45;
/// The prefix's length counts the leader epoch too.
const EPOCH_BYTES: usize = 4;

const COMPRESSION: u16 = 0x07;
pub const LOG_APPEND_TIME: u16 = 0x08;
pub const TRANSACTIONAL: u16 = 0x10;
pub const CONTROL: u16 = 0x20;

/// A body's fixed fields, as they are on the wire.
#[derive(Clone, Copy, Debug)]
pub struct Fields {
    pub attributes: u16,
    pub last_offset_delta: i32,
    pub base_timestamp: Timestamp,
    pub max_timestamp: Timestamp,
    pub producer_id: i64,
    pub producer_epoch: i16,
    pub base_sequence: i32,
    pub count: i32,
}

impl Fields {
    /// Splits a body into its fields and its records, which may be compressed.
    pub fn split(body: &[u8]) -> Result<(Self, &[u8]), Invalid> {
        if body.first().is_some_and(|&magic| magic != MAGIC) {
            return Err(Invalid::Format);
        }
        let (head, records) = body.split_at_checked(RECORDS_AT).ok_or(Invalid::Length)?;
        let mut head = &head[FIELDS_AT..];
        let fields = Self {
            attributes: head.get_u16(),
            last_offset_delta: head.get_i32(),
            base_timestamp: Timestamp::new(head.get_i64()),
            max_timestamp: Timestamp::new(head.get_i64()),
            producer_id: head.get_i64(),
            producer_epoch: head.get_i16(),
            base_sequence: head.get_i32(),
            count: head.get_i32(),
        };
        Ok((fields, records))
    }

    /// [`Self::split`], if the body matches its CRC.
    pub fn verify(body: &[u8]) -> Result<(Self, &[u8]), Invalid> {
        let parts = Self::split(body)?;
        let intact = body[CRC_AT..FIELDS_AT] == crc32c(&body[FIELDS_AT..]).to_be_bytes();
        if intact { Ok(parts) } else { Err(Invalid::Checksum) }
    }

    pub fn of_checked(body: &[u8]) -> (Self, &[u8]) {
        Self::split(body).expect("the body was checked on its way in")
    }

    /// Encodes these fields and records as a body, with its CRC.
    pub fn encode_body(self, records: &[u8]) -> Bytes {
        let mut body = Vec::with_capacity(RECORDS_AT + records.len());
        body.put_u8(MAGIC);
        body.put_u32(0);
        body.put_u16(self.attributes);
        body.put_i32(self.last_offset_delta);
        body.put_i64(self.base_timestamp.get());
        body.put_i64(self.max_timestamp.get());
        body.put_i64(self.producer_id);
        body.put_i16(self.producer_epoch);
        body.put_i32(self.base_sequence);
        body.put_i32(self.count);
        body.put_slice(records);
        let crc = crc32c(&body[FIELDS_AT..]);
        body[CRC_AT..FIELDS_AT].copy_from_slice(&crc.to_be_bytes());
        body.into()
    }

    pub fn has(&self, attribute: u16) -> bool {
        self.attributes & attribute != 0
    }

    /// Whether it has an attribute that only a broker may set, or that has no meaning yet.
    pub fn has_reserved_attribute(&self) -> bool {
        self.has(!(COMPRESSION | TRANSACTIONAL))
    }

    pub fn compression(&self) -> Result<Compression, Invalid> {
        let code = usize::from(self.attributes & COMPRESSION);
        Compression::ALL.get(code).copied().ok_or(Invalid::Codec)
    }

    pub fn with_compression(self, compression: Compression) -> Self {
        Self { attributes: self.attributes & !COMPRESSION | compression as u16, ..self }
    }

    pub fn stamp(&self) -> Result<Option<Stamp>, Invalid> {
        let Some(id) = ProducerId::from_wire(self.producer_id) else { return Ok(None) };
        let epoch = ProducerEpoch::from_wire(self.producer_epoch).ok_or(Invalid::Producer)?;
        Ok(Some(Stamp { id, epoch, sequence: Sequence::from_wire(self.base_sequence) }))
    }
}

/// A marker's one record: its key and its value, each led by a version of 0.
pub fn marker_record(outcome: Outcome, serial: TransactionSerial) -> ([u8; 4], [u8; 6]) {
    let [a, b, c, d] = serial.get().to_be_bytes();
    ([0, 0, 0, u8::from(outcome == Outcome::Commit)], [0, 0, a, b, c, d])
}

pub fn prefix(base: Offset, epoch: i32, body: &[u8]) -> [u8; PREFIX_BYTES] {
    let mut prefix = [0; PREFIX_BYTES];
    let mut out = &mut prefix[..];
    out.put_i64(base.to_wire());
    out.put_u32((EPOCH_BYTES + body.len()) as u32);
    out.put_i32(epoch);
    prefix
}

/// The base offset, the leader epoch and the body's size. `None` unless the whole batch is there.
pub fn read_prefix(bytes: &[u8]) -> Result<Option<(i64, i32, usize)>, Invalid> {
    let Some((mut prefix, rest)) = bytes.split_at_checked(PREFIX_BYTES) else { return Ok(None) };
    let (base, length, epoch) = (prefix.get_i64(), prefix.get_i32(), prefix.get_i32());
    let length = usize::try_from(length).ok().and_then(|length| length.checked_sub(EPOCH_BYTES));
    let body_bytes = length.ok_or(Invalid::Length)?;
    Ok((body_bytes <= rest.len()).then_some((base, epoch, body_bytes)))
}
