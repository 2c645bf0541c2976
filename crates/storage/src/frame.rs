//! Frames, of which every file but the checkpoint is made: a header that holds an [`Entry`], and
//! a body.
//!
//! ```text
//! salted checksum of the rest of the header (4), marker (1), size of the header (1),
//! size of the body (4), checksum of the body (4), the entry; the body
//! ```
//!
//! # Invariant
//!
//! The header is checked apart from the body, and is valid only at the place for which it was
//! written. So a reader can begin anywhere in a file, or pass over corruption, and find the next
//! frame.

mod scanner;

use std::ops::Range;

use bytes::{Buf, BufMut, BytesMut};
use hawser_format::{FeatureLevel, Format, Unreadable, Writer};

pub use self::scanner::{Scanner, Step, Stretch};
use crate::checksum::{SALTED_CHECKSUM_BYTES, Salt, checksum};
use crate::record::Entry;

/// Speeds up the search for a frame, and names this layout.
const MARKER: u8 = 0xb6;
const FIXED_BYTES: usize = 14;
pub const MOST_HEADER_BYTES: usize = u8::MAX as usize;
/// The size of the header of an entry that has no values, such as [`Entry::Bare`].
pub const BARE_HEADER_BYTES: usize = FIXED_BYTES + 2;

#[derive(Clone, Debug)]
pub struct Frame {
    pub position: u64,
    pub entry: Entry,
    pub body: Range<u64>,
    body_checksum: u32,
}

impl Frame {
    pub fn has_body(&self, body: &[u8]) -> bool {
        body.len() as u64 == self.body.end - self.body.start && checksum(body) == self.body_checksum
    }
}

/// Adds a frame to `out`, which is to be written at `position`. Returns where the frame will lie.
pub fn encode(
    salt: Salt,
    position: u64,
    entry: &Entry,
    body: &[u8],
    out: &mut BytesMut,
) -> Range<u64> {
    let start = out.len();
    out.put_bytes(0, FIXED_BYTES);
    let mut writer = Writer::new(out, FeatureLevel::OLDEST);
    FeatureLevel::OLDEST.write(&mut writer);
    entry.write(&mut writer);
    writer.finish().expect("no entry needs a later feature level");

    let header = &mut out[start..];
    let header_bytes = u8::try_from(header.len()).expect("an entry is small");
    let mut fields = &mut header[SALTED_CHECKSUM_BYTES..];
    fields.put_slice(&[MARKER, header_bytes]);
    fields.put_u32_le(body.len().try_into().expect("a body is under 4 GiB"));
    fields.put_u32_le(checksum(body));
    salt.put_checksum(position + start as u64, header);
    out.put_slice(body);
    position + start as u64..position + out.len() as u64
}

/// The frame that begins these bytes. `None` unless its header is intact, and an error if it is
/// intact but of another release.
pub fn decode(salt: Salt, position: u64, bytes: &[u8]) -> Option<Result<Frame, Unreadable>> {
    let mut fields = bytes.get(SALTED_CHECKSUM_BYTES..FIXED_BYTES)?.strip_prefix(&[MARKER])?;
    let header = bytes.get(..usize::from(fields.get_u8()))?;
    let entry = header.get(FIXED_BYTES..)?;
    salt.verify(position, header)?;
    let body_start = position + header.len() as u64;
    let body = body_start..body_start + u64::from(fields.get_u32_le());
    let body_checksum = fields.get_u32_le();
    Some(hawser_format::decode(entry).map(|entry| Frame { position, entry, body, body_checksum }))
}
