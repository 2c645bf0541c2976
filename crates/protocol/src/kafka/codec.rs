//! What the codec of every request and response is given, what it must do, and how it fails.

use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::messages::ApiKey;
use kafka_protocol::protocol::{Decodable, Encodable, StrBytes};

use super::checks::Checks;
use super::field_limited::FieldLimited;

pub const LENGTH_BYTES: usize = 4;
/// Kafka's own limit, also in the flexible versions, whose lengths could say more.
pub const MAX_STRING_BYTES: usize = i16::MAX as usize;
/// The most strings in one request, and the most partitions. The broker serves a request in one step,
/// which must stay far shorter than a session timeout.
pub const MAX_ITEMS: usize = 1 << 17;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub key: ApiKey,
    pub version: i16,
    pub correlation_id: i32,
    pub client_id: Option<StrBytes>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("a frame of {0} bytes is out of bounds; is the client speaking TLS or HTTP?")]
    Length(i32),
    #[error("request {key} version {version} is not served")]
    Unsupported { key: i16, version: i16 },
    #[error("the frame's header is unreadable")]
    Header,
    #[error("the frame's body is unreadable: {0}")]
    Body(String),
    #[error("the request has {count} {what}; send at most {most}")]
    TooLarge { count: usize, most: usize, what: &'static str },
}

/// A message does not fit its version: a bug in whoever filled it in.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot encode version {version}: {reason}")]
pub struct Unencodable {
    pub version: i16,
    pub reason: String,
}

/// Puts the length in front of what `write` appends, or takes it back if that fails.
pub(super) fn framed(
    out: &mut BytesMut,
    write: impl FnOnce(&mut BytesMut) -> Result<(), Unencodable>,
) -> Result<(), Unencodable> {
    let start = out.len();
    out.put_u32(0);
    write(out).inspect_err(|_| out.truncate(start))?;
    let (length, frame) = out[start..].split_at_mut(LENGTH_BYTES);
    length.copy_from_slice(&(frame.len() as u32).to_be_bytes());
    Ok(())
}

/// A request's body, whether the library's or our own.
pub(super) trait Decode: Sized {
    fn decode_body(bytes: Bytes, header: &Header, checks: &mut Checks) -> Result<Self, Malformed>;
}

/// A response's body, whether the library's or our own.
pub(super) trait Encode {
    fn write_body(&self, version: i16, out: &mut BytesMut) -> Result<(), Unencodable>;
}

impl<T: Decodable> Decode for T {
    fn decode_body(bytes: Bytes, header: &Header, checks: &mut Checks) -> Result<Self, Malformed> {
        let mut field_limited = FieldLimited::new(bytes);
        // Applications put any bytes in an offset's metadata.
        field_limited.mends_text =
            matches!(header.key, ApiKey::OffsetCommit | ApiKey::TxnOffsetCommit);
        let body = T::decode(&mut field_limited, header.version);
        checks.field_bytes = field_limited.field_bytes();
        check_longest_field(header.key, field_limited.longest_field)?;
        at_most(field_limited.strings, MAX_ITEMS, "ids, names and values")?;
        body.map_err(|error| Malformed::Body(error.to_string()))
    }
}

impl<T: Encodable> Encode for T {
    fn write_body(&self, version: i16, out: &mut BytesMut) -> Result<(), Unencodable> {
        self.encode(out, version)
            .map_err(|error| Unencodable { version, reason: error.to_string() })
    }
}

/// `longest` is the length of the longest string or byte array in a request.
fn check_longest_field(key: ApiKey, longest: usize) -> Result<(), Malformed> {
    // Members' metadata and assignments may be long. `limits::check` looks at these requests' strings.
    let has_long_bytes = matches!(key, ApiKey::JoinGroup | ApiKey::SyncGroup);
    if has_long_bytes { Ok(()) } else { check_string(longest) }
}

pub(super) fn check_string(bytes: usize) -> Result<(), Malformed> {
    at_most(bytes, MAX_STRING_BYTES, "bytes in one id, name or value")
}

pub(super) fn at_most(count: usize, most: usize, what: &'static str) -> Result<(), Malformed> {
    if count <= most { Ok(()) } else { Err(Malformed::TooLarge { count, most, what }) }
}
