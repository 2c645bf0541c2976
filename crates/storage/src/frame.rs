//! Frames, of which every file but the checkpoint is made: a header that holds an [`Entry`], and
//! a body.
//!
//! ```text
//! tag of the rest of the header (8), marker (2), size of the header (1),
//! size of the body (4), checksum of the body (8), the entry; the body
//! ```
//!
//! # Invariant
//!
//! The header is checked apart from the body, and is valid only at the place for which it was
//! written. So a reader can pass over corruption, and find the next frame.

mod gather;
mod salt;
mod scanner;

use std::ops::Range;

use bytes::{Buf, BufMut, BytesMut};
use hawser_format::{Format, Unreadable, Writer};

pub use self::gather::Gather;
pub use self::salt::{Key, Salt};
pub use self::scanner::{Scanner, Step, Stretch};
use crate::checksum::long_checksum;
use crate::record::Entry;

pub const MOST_HEADER_BYTES: usize = u8::MAX as usize;
const TAG_BYTES: usize = 8;
/// The part of a header before its entry.
const FIXED_BYTES: usize = TAG_BYTES + 15;
/// The size of the header of an entry that has no values, such as [`Entry::Bare`].
pub const BARE_HEADER_BYTES: usize = FIXED_BYTES + 2;

#[derive(Clone)]
pub struct Frame {
    pub position: u64,
    pub entry: Entry,
    pub body: Range<u64>,
    body_checksum: u64,
}

impl Frame {
    pub fn has_body(&self, body: &[u8]) -> bool {
        body.len() as u64 == self.body.end - self.body.start
            && long_checksum(body) == self.body_checksum
    }
}

/// The size of the intact header that begins these bytes.
pub fn header_bytes(frame: &[u8]) -> u64 {
    frame[TAG_BYTES + 2].into()
}

/// Adds a frame to `out`, which is to be written at `position`. Returns where the frame will lie.
pub fn encode(
    salt: Salt,
    position: u64,
    entry: &Entry,
    body: &[u8],
    out: &mut BytesMut,
) -> Range<u64> {
    let start = position + out.len() as u64;
    encode_header(salt, start, entry, (body.len(), long_checksum(body)), out);
    out.put_slice(body);
    start..position + out.len() as u64
}

/// Adds to `out` the header of a frame that will lie at `position`.
fn encode_header(
    salt: Salt,
    position: u64,
    entry: &Entry,
    (body_bytes, body_checksum): (usize, u64),
    out: &mut BytesMut,
) {
    let start = out.len();
    out.put_bytes(0, FIXED_BYTES);
    let level = entry.level(salt.level);
    let mut writer = Writer::new(out, level);
    level.write(&mut writer);
    entry.write(&mut writer);
    writer.finish().unwrap_or_else(|error| panic!("{error}"));

    let header_bytes = u8::try_from(out.len() - start).expect("an entry is small");
    let (mut tag, tagged) = out[start..].split_at_mut(TAG_BYTES);
    let mut fields = &mut *tagged;
    fields.put_slice(&salt.marker);
    fields.put_u8(header_bytes);
    fields.put_u32_le(body_bytes.try_into().expect("a body is under 4 GiB"));
    fields.put_u64_le(body_checksum);
    tag.put_u64_le(salt.tag(position, tagged));
}

/// The frame that begins these bytes. `None` unless its header is intact, and an error if it is
/// intact but of another release.
pub fn decode(salt: Salt, position: u64, bytes: &[u8]) -> Option<Result<Frame, Unreadable>> {
    let (mut tag, fields) = bytes.get(..FIXED_BYTES)?.split_at(TAG_BYTES);
    let mut fields = fields.strip_prefix(&salt.marker)?;
    let header = bytes.get(..usize::from(fields.get_u8()))?;
    let entry = header.get(FIXED_BYTES..)?;
    if tag.get_u64_le() != salt.tag(position, &header[TAG_BYTES..]) {
        return None;
    }
    let body_start = position + header.len() as u64;
    let body = body_start..body_start + u64::from(fields.get_u32_le());
    let body_checksum = fields.get_u64_le();
    let frame = |entry| Frame { position, entry, body, body_checksum };
    Some(hawser_format::decode(entry).map(frame))
}

/// The entry and the body of the frame that begins these bytes, if its body has its checksum. The
/// tag is ignored, so this needs neither the disk's id nor its key. Also returns the frame's size.
pub fn decode_untagged(bytes: &[u8]) -> Option<(Entry, &[u8], usize)> {
    let fixed = bytes.get(..FIXED_BYTES)?;
    let mut fields = &fixed[TAG_BYTES + 2..];
    let (header, rest) = bytes.split_at_checked(fields.get_u8().into())?;
    let entry = header.get(fixed.len()..)?;
    let body = rest.get(..fields.get_u32_le() as usize)?;
    let entry = hawser_format::decode(entry).ok()?;
    let is_intact = long_checksum(body) == fields.get_u64_le();
    is_intact.then_some((entry, body, header.len() + body.len()))
}
