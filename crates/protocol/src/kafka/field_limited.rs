//! Bounds the memory that the `kafka-protocol` crate spends on one request.
//!
//! The crate believes an array's count if that many *bytes* remain, and reserves that many
//! *elements*, each a hundred times larger. So the crate is given a buffer that never reports more
//! remaining bytes than the number of fields that the request may still contain. Long strings and
//! bytes count as one field.

use std::ops::Range;

use bytes::{Buf, Bytes};
use kafka_protocol::protocol::buf::{ByteBuf, NotEnoughBytesError};

/// Enough for a Fetch of 70,000 partitions from one broker.
pub const MAX_FIELDS: usize = 1 << 19;
/// About what a field takes in memory, with its part of its structure. On the wire it may take 1 byte.
const FIELD_BYTES: usize = 48;

pub struct FieldLimited {
    bytes: Bytes,
    fields_left: usize,
    /// The length in bytes of the longest string or byte array read so far.
    pub longest_field: usize,
    /// How many strings and byte arrays have been read, empty ones included.
    pub strings: usize,
    /// Only for a request that has no byte arrays, since they cannot be told from strings here.
    pub mends_text: bool,
}

impl FieldLimited {
    pub fn new(bytes: Bytes) -> Self {
        Self { bytes, fields_left: MAX_FIELDS, longest_field: 0, strings: 0, mends_text: false }
    }

    pub fn field_bytes(&self) -> usize {
        (MAX_FIELDS - self.fields_left) * FIELD_BYTES
    }

    fn spend(&mut self) {
        self.fields_left = self.fields_left.saturating_sub(1);
    }
}

impl Buf for FieldLimited {
    fn remaining(&self) -> usize {
        self.bytes.len().min(self.fields_left)
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes[..self.remaining()]
    }

    fn advance(&mut self, count: usize) {
        self.spend();
        self.bytes.advance(count);
    }
}

impl ByteBuf for FieldLimited {
    fn peek_bytes(&mut self, range: Range<usize>) -> Bytes {
        self.bytes.slice(range)
    }

    /// Returns a copy, because what the broker keeps of a request must not keep a whole read buffer
    /// alive.
    fn get_bytes(&mut self, size: usize) -> Bytes {
        let copy = Bytes::copy_from_slice(&self.bytes[..size]);
        let copy = if self.mends_text { mend_text(copy) } else { copy };
        self.bytes.advance(size);
        self.longest_field = self.longest_field.max(copy.len());
        self.strings += 1;
        copy
    }

    fn try_get_bytes(&mut self, size: usize) -> Result<Bytes, NotEnoughBytesError> {
        if size <= self.bytes.len() { Ok(self.get_bytes(size)) } else { Err(NotEnoughBytesError) }
    }
}

/// Replaces whatever is not UTF-8 with U+FFFD, as Kafka does.
pub fn mend_text(bytes: Bytes) -> Bytes {
    match str::from_utf8(&bytes) {
        Ok(_) => bytes,
        Err(_) => String::from_utf8_lossy(&bytes).into_owned().into(),
    }
}
