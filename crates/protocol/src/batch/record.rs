//! The records inside a batch.
//!
//! One parser serves two purposes. Over a slice it lends out each key and value. Over a
//! decompressing stream it only hashes them, so that checking a batch takes no memory for its
//! contents.

use std::io::BufRead;

use bytes::{Buf, BufMut, Bytes};
use hawser_model::{Offset, Timestamp, TransactionSerial};

use super::digest::Digest;
use super::invalid::Origin;
use super::layout::{self, Fields};
use super::{Compression, Contents, Invalid, Kind, Outcome};
use crate::varint;

/// The most that a stored batch is decompressed to. A mirror copies larger ones than a producer may send.
const MOST_STORED_BYTES: usize = 512 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub offset: Offset,
    pub timestamp: Timestamp,
    pub key: Option<&'a [u8]>,
    /// `None` in a tombstone.
    pub value: Option<&'a [u8]>,
    /// The whole record as it is encoded in the batch, headers included.
    pub encoded: &'a [u8],
}

/// A header's name, and its value if it has one.
pub type RecordHeader<'a> = (&'a [u8], Option<&'a [u8]>);

impl<'a> Record<'a> {
    pub fn headers(&self) -> Vec<RecordHeader<'a>> {
        let mut headers = Vec::new();
        read_with_headers(&mut &*self.encoded, |name, value| headers.push((name, value)))
            .expect("it was read once before");
        headers
    }
}

/// A batch's records, decompressed and known to be well formed.
#[derive(Clone, Debug)]
pub struct Records {
    base: Offset,
    fields: Fields,
    plain: Bytes,
}

impl Records {
    pub(super) fn of(base: Offset, body: &Bytes) -> Result<Self, Invalid> {
        let (fields, stored) = Fields::split(body)?;
        let plain = match fields.compression()? {
            Compression::None => body.slice_ref(stored),
            codec => codec.decompress(stored, MOST_STORED_BYTES)?.into(),
        };
        let mut rest = &plain[..];
        for _ in 0..fields.count {
            read(&mut rest)?;
        }
        if !rest.is_empty() {
            return Err(Invalid::Count);
        }
        Ok(Self { base, fields, plain })
    }

    pub(super) fn plain(&self) -> &[u8] {
        &self.plain
    }

    pub fn iter(&self) -> impl Iterator<Item = Record<'_>> {
        let mut rest = &self.plain[..];
        std::iter::from_fn(move || {
            let before = rest;
            let parsed = read(&mut rest).ok()?;
            Some(Record {
                offset: self.base + u64::from(parsed.offset_delta),
                timestamp: parsed.timestamp(&self.fields),
                key: parsed.key,
                value: parsed.value,
                encoded: &before[..before.len() - rest.len()],
            })
        })
    }
}

/// What a batch says about itself in its fields and, if it is a marker, in its one record.
pub fn contents(fields: &Fields, records: &[u8]) -> Result<Contents, Invalid> {
    let span = u32::try_from(fields.last_offset_delta).map_err(|_| Invalid::Offsets)? + 1;
    let producer = fields.stamp()?;
    let kind = match (fields.has(layout::CONTROL), fields.has(layout::TRANSACTIONAL)) {
        (false, false) => Kind::Plain,
        _ if producer.is_none() => return Err(Invalid::Producer),
        (false, true) => Kind::Transactional,
        (true, _) => read_marker(records).ok_or(Invalid::Record)?,
    };
    Ok(Contents { span, max_timestamp: fields.max_timestamp, producer, kind })
}

fn read_marker(mut records: &[u8]) -> Option<Kind> {
    let record = read(&mut records).ok()?;
    let outcome = match record.key?.get(2..4)? {
        [0, 0] => Outcome::Abort,
        [0, 1] => Outcome::Commit,
        _ => return None,
    };
    let serial = TransactionSerial::new(record.value?.get(2..6)?.get_u32());
    Some(Kind::Marker { outcome, serial })
}

/// What records are parsed from.
pub trait Source {
    /// What becomes of a key or a value.
    type Field;

    fn byte(&mut self) -> Option<u8>;
    fn field(&mut self, length: usize) -> Option<Self::Field>;
    /// A field that is a header's name.
    fn name(&mut self, length: usize) -> Option<Self::Field> {
        self.field(length)
    }
    /// Notes a field that is null.
    fn null(&mut self) {}
}

impl<'a> Source for &'a [u8] {
    type Field = &'a [u8];

    #[inline]
    fn byte(&mut self) -> Option<u8> {
        self.split_off_first().copied()
    }

    #[inline]
    fn field(&mut self, length: usize) -> Option<&'a [u8]> {
        self.split_off(..length)
    }
}

/// Skips keys and values, and feeds them to the digest. An error in the stream looks like its end.
pub struct Skim<'a, R> {
    pub stream: R,
    pub digest: Option<Digest<'a>>,
    pub origin: Origin,
}

impl<R: BufRead> Skim<'_, R> {
    fn skip(
        &mut self,
        mut length: usize,
        mut inspect: impl FnMut(&[u8]) -> Option<()>,
    ) -> Option<()> {
        if let Some(digest) = &mut self.digest {
            digest.begin_field(Some(length));
        }
        while length > 0 {
            let bytes = self.stream.fill_buf().ok().filter(|bytes| !bytes.is_empty())?;
            let step = bytes.len().min(length);
            inspect(&bytes[..step])?;
            if let Some(digest) = &mut self.digest {
                digest.write(&bytes[..step]);
            }
            self.stream.consume(step);
            length -= step;
        }
        Some(())
    }
}

impl<R: BufRead> Source for Skim<'_, R> {
    type Field = ();

    fn byte(&mut self) -> Option<u8> {
        let byte = *self.stream.fill_buf().ok()?.first()?;
        self.stream.consume(1);
        Some(byte)
    }

    fn field(&mut self, length: usize) -> Option<()> {
        self.skip(length, |_| Some(()))
    }

    /// Python's consumers stop for good at a name that is not UTF-8.
    fn name(&mut self, length: usize) -> Option<()> {
        if self.origin == Origin::Log {
            return self.field(length);
        }
        // A character may straddle two pieces of the stream.
        let mut unfinished = Vec::new();
        self.skip(length, |piece| {
            if !unfinished.is_empty() || !piece.is_ascii() {
                unfinished.extend_from_slice(piece);
                let whole = match str::from_utf8(&unfinished) {
                    Ok(text) => text.len(),
                    Err(error) => error.error_len().is_none().then_some(error.valid_up_to())?,
                };
                unfinished.drain(..whole);
            }
            Some(())
        })?;
        unfinished.is_empty().then_some(())
    }

    fn null(&mut self) {
        if let Some(digest) = &mut self.digest {
            digest.begin_field(None);
        }
    }
}

pub struct Parsed<Field> {
    timestamp_delta: i64,
    pub offset_delta: u32,
    pub key: Option<Field>,
    pub value: Option<Field>,
}

impl<Field> Parsed<Field> {
    pub fn timestamp(&self, fields: &Fields) -> Timestamp {
        if fields.has(layout::LOG_APPEND_TIME) {
            return fields.max_timestamp;
        }
        Timestamp::new(fields.base_timestamp.get().wrapping_add(self.timestamp_delta))
    }
}

#[inline(always)]
pub fn read<S: Source>(source: &mut S) -> Result<Parsed<S::Field>, Invalid> {
    read_with_headers(source, |_, _| {})
}

#[inline(always)]
fn read_with_headers<S: Source>(
    source: &mut S,
    on_header: impl FnMut(S::Field, Option<S::Field>),
) -> Result<Parsed<S::Field>, Invalid> {
    let mut record = Within { source, bytes_left: MAX_VARINT_BYTES };
    let length = record.int().ok_or(Invalid::Count)?;
    record.bytes_left = length.try_into().map_err(|_| Invalid::Record)?;
    record.parse(on_header).filter(|_| record.bytes_left == 0).ok_or(Invalid::Record)
}

/// The longest varint that clients accept where 32 bits are expected, even if its value is small.
const MAX_VARINT_BYTES: usize = 5;

/// Reads no further than the length that a record declares. Its methods are inlined, so that it stays
/// in registers.
struct Within<'a, S> {
    source: &'a mut S,
    bytes_left: usize,
}

impl<S: Source> Within<'_, S> {
    #[inline(always)]
    fn parse(
        &mut self,
        mut on_header: impl FnMut(S::Field, Option<S::Field>),
    ) -> Option<Parsed<S::Field>> {
        let _attributes = self.byte()?;
        let timestamp_delta = varint::read_signed(|| self.byte())?;
        let offset_delta = self.int()?.try_into().ok()?;
        let (key, value) = (self.nullable_field()?, self.nullable_field()?);
        for _header in 0..u32::try_from(self.int()?).ok()? {
            let length = self.int()?.try_into().ok()?;
            self.bytes_left = self.bytes_left.checked_sub(length)?;
            on_header(self.source.name(length)?, self.nullable_field()?);
        }
        Some(Parsed { timestamp_delta, offset_delta, key, value })
    }

    #[inline(always)]
    fn byte(&mut self) -> Option<u8> {
        self.bytes_left = self.bytes_left.checked_sub(1)?;
        self.source.byte()
    }

    #[inline(always)]
    fn int(&mut self) -> Option<i32> {
        let before = self.bytes_left;
        let value = varint::read_signed(|| self.byte())?;
        value.try_into().ok().filter(|_| before - self.bytes_left <= MAX_VARINT_BYTES)
    }

    #[inline(always)]
    fn nullable_field(&mut self) -> Option<Option<S::Field>> {
        let length = match self.int()? {
            -1 => {
                self.source.null();
                return Some(None);
            }
            length => length.try_into().ok()?,
        };
        self.bytes_left = self.bytes_left.checked_sub(length)?;
        self.source.field(length).map(Some)
    }
}

pub fn write(
    out: &mut Vec<u8>,
    timestamp_delta: i64,
    offset_delta: i32,
    key_and_value: [Option<&[u8]>; 2],
    headers: &[RecordHeader],
) {
    const ATTRIBUTES_BYTES: usize = 1;
    let wire_length = |field: Option<&[u8]>| field.map_or(-1, |bytes| bytes.len() as i64);
    let size = |field| varint::signed_size(wire_length(field)) + field.map_or(0, <[u8]>::len);
    let put = |out: &mut Vec<u8>, field: Option<&[u8]>| {
        varint::write_signed(out, wire_length(field));
        out.put_slice(field.unwrap_or_default());
    };
    let header_fields = headers.iter().flat_map(|&(name, value)| [Some(name), value]);
    let length = ATTRIBUTES_BYTES
        + varint::signed_size(timestamp_delta)
        + varint::signed_size(offset_delta.into())
        + key_and_value.into_iter().map(size).sum::<usize>()
        + varint::signed_size(headers.len() as i64)
        + header_fields.clone().map(size).sum::<usize>();

    varint::write_signed(out, length as i64);
    out.put_u8(0);
    varint::write_signed(out, timestamp_delta);
    varint::write_signed(out, offset_delta.into());
    key_and_value.into_iter().for_each(|field| put(out, field));
    varint::write_signed(out, headers.len() as i64);
    header_fields.for_each(|field| put(out, field));
}
