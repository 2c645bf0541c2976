//! From a connection's bytes to requests.
//!
//! A frame is a length of four bytes, a header and a body. Kafka has no answer for one that it
//! cannot read, so any [`Malformed`] closes the connection.

use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use kafka_protocol::messages::{ApiKey, ApiVersionsRequest};

use super::api::is_served;
use super::codec::LENGTH_BYTES;
use super::produce::{self, Checks};
use super::wire::{Reader, Writer};
use super::{Header, Malformed, RequestBody, limits, old_commit};
use crate::batch::Allowance;

/// The same as the default of Kafka's `socket.request.max.bytes`.
pub const MAX_PRODUCE_BYTES: usize = 100 << 20;
/// The size limit for requests without records. The largest are the assignments of big groups.
pub const MAX_OTHER_BYTES: usize = 16 << 20;
/// A key, a version, a correlation id and a null client id.
const MIN_REQUEST_BYTES: usize = 10;
/// A Produce request's timeout lies within this many bytes of its start, unless its ids are
/// enormous.
pub const WRITE_HEADING_BYTES: usize = 1024;
/// Headers of this version and later end in tagged fields.
const FLEXIBLE_REQUEST_HEADER: i16 = 2;

#[derive(Clone, Debug)]
pub struct Request {
    pub header: Header,
    pub body: RequestBody,
}

/// The size of the frame that begins `buffer`, length included, once its length has arrived. It is
/// only a claim: let the buffer grow as bytes arrive, not in advance.
pub fn request_size(mut buffer: &[u8]) -> Result<Option<usize>, Malformed> {
    let Ok(length) = buffer.try_get_i32() else { return Ok(None) };
    let key = buffer.try_get_i16().ok();
    let may_be_produce = key.is_none_or(|key| key == ApiKey::Produce as i16);
    let limit = if may_be_produce { MAX_PRODUCE_BYTES } else { MAX_OTHER_BYTES };
    match usize::try_from(length) {
        Ok(size) if (MIN_REQUEST_BYTES..=limit).contains(&size) => Ok(Some(LENGTH_BYTES + size)),
        _ => Err(Malformed::Length(length)),
    }
}

/// A request's key, if it is known, and its client id.
pub type Heading<'a> = (Option<ApiKey>, &'a [u8]);

/// The API key and client id of the frame that begins `buffer`, once they have arrived.
pub fn request_heading(buffer: &[u8]) -> Result<Option<Heading<'_>>, Malformed> {
    let Some(size) = request_size(buffer)? else { return Ok(None) };
    let Some(&[key_high, key_low, .., length_high, length_low]) =
        buffer[LENGTH_BYTES..].first_chunk::<MIN_REQUEST_BYTES>()
    else {
        return Ok(None);
    };
    let start = LENGTH_BYTES + MIN_REQUEST_BYTES;
    let length = usize::try_from(i16::from_be_bytes([length_high, length_low])).unwrap_or(0);
    let key = i16::from_be_bytes([key_high, key_low]).try_into().ok();
    Ok(buffer.get(start..size.min(start + length)).map(|client_id| (key, client_id)))
}

/// The timeout of the Produce that begins `buffer`, if that field has arrived and `acks` is not 0.
pub fn write_timeout(buffer: &[u8]) -> Option<Duration> {
    let (_, mut reader) = write_heading(buffer)?;
    let (acks, timeout) = (reader.i16()?, super::timeout(reader.i32()?));
    (acks != 0).then_some(timeout)
}

/// Whether `buffer` begins with a Produce whose `acks` is 0.
pub fn begins_with_silent_write(buffer: &[u8]) -> bool {
    write_heading(buffer).and_then(|(_, mut reader)| reader.i16()) == Some(0)
}

/// If `buffer` begins with a Produce of a single batch, returns that request's frame with the batch
/// left out. So a request that is too large to keep can still be answered.
pub fn without_only_batch(buffer: &[u8]) -> Option<Bytes> {
    let (version, mut reader) = write_heading(buffer)?;
    let (_acks, _timeout) = (reader.i16()?, reader.i32()?);
    reader.count().filter(|&topics| topics == 1)?;
    produce::read_topic(&mut reader, version)?;
    reader.count().filter(|&partitions| partitions == 1)?;
    let _index = reader.i32()?;
    let end = buffer.len().min(WRITE_HEADING_BYTES) - reader.bytes.len();
    let out = &mut BytesMut::from(&buffer[LENGTH_BYTES..end]);
    let mut writer = Writer { out, flexible: reader.flexible };
    writer.length(None);
    // The ends of the partition, of the topic and of the request.
    (0..3).for_each(|_| writer.no_tags());
    Some(out.split().freeze())
}

/// The version of the Produce that begins `buffer`, and a reader that stands at its `acks`.
fn write_heading(buffer: &[u8]) -> Option<(i16, Reader)> {
    let beginning = buffer.get(LENGTH_BYTES..buffer.len().min(WRITE_HEADING_BYTES))?;
    let mut reader = Reader { bytes: Bytes::copy_from_slice(beginning), flexible: false };
    let (key, version, _correlation_id) = (reader.i16()?, reader.i16()?, reader.i32()?);
    if key != ApiKey::Produce as i16 {
        return None;
    }
    let _client_id = reader.nullable_text()?;
    reader.flexible = ApiKey::Produce.request_header_version(version) >= FLEXIBLE_REQUEST_HEADER;
    reader.skip_tags()?;
    let _transactional_id = reader.nullable_string()?;
    Some((version, reader))
}

/// Takes the next frame, without its length, if all of it has arrived.
pub fn split_request(buffer: &mut BytesMut) -> Result<Option<Bytes>, Malformed> {
    Ok(request_size(buffer)?.and_then(|size| split(buffer, size)))
}

pub(super) fn split(buffer: &mut BytesMut, size: usize) -> Option<Bytes> {
    (size <= buffer.len()).then(|| {
        buffer.advance(LENGTH_BYTES);
        buffer.split_to(size - LENGTH_BYTES).freeze()
    })
}

impl Request {
    /// Reads a frame without its length. A Produce's batches share the frame's memory.
    pub fn decode(frame: Bytes) -> Result<Self, Malformed> {
        let allowance = Allowance::for_request(frame.len());
        Self::decode_with(frame, &mut Checks::new(allowance, &|_, _| Ok(())))
    }

    /// [`Self::decode`] for a caller that refuses some batches unread, or that must not be held up.
    /// If the allowance is spent afterwards, batches have been refused for that reason alone.
    pub fn decode_with(frame: Bytes, checks: &mut Checks) -> Result<Self, Malformed> {
        let mut reader = Reader { bytes: frame, flexible: false };
        let (key, version) = reader.i16().zip(reader.i16()).ok_or(Malformed::Header)?;
        let correlation_id = reader.i32().ok_or(Malformed::Header)?;
        let unsupported = || Malformed::Unsupported { key, version };
        let key = ApiKey::try_from(key).map_err(|()| unsupported())?;
        let mut header = Header { key, version, correlation_id, client_id: None };

        if !is_served(key, version) {
            // A client must send ApiVersions before it can know which versions we serve.
            let body = RequestBody::ApiVersions(ApiVersionsRequest::default());
            return (key == ApiKey::ApiVersions)
                .then_some(Self { header, body })
                .ok_or_else(unsupported);
        }
        header.client_id = reader.nullable_text().ok_or(Malformed::Header)?;
        reader.flexible = key.request_header_version(version) >= FLEXIBLE_REQUEST_HEADER;
        reader.skip_tags().ok_or(Malformed::Header)?;
        if key != ApiKey::Produce {
            header.client_id = header.client_id.map(|id| id.as_str().to_owned().into());
        }
        let body = if (key, version) == (ApiKey::OffsetCommit, old_commit::VERSION) {
            header.version = old_commit::SUCCESSOR;
            old_commit::rewrite(reader).ok_or_else(|| Malformed::Body("it ends early".into()))?
        } else {
            reader.bytes
        };
        let body = RequestBody::decode(&header, body, checks)?;
        limits::check(&body)?;
        Ok(Self { header, body })
    }
}
