//! Frames, of which every file but the checkpoint is made: a header that holds an [`Entry`], and
//! a body.
//!
//! ```text
//! tag of the rest of the header (8), marker (2), size of the header (1),
//! size of the body (4), checksum of the body (8), the entry; the body
//! ```
//!
//! In a frame that is not keyed, the tag and the checksum have 4 bytes, and the marker has 1.
//!
//! # Invariant
//!
//! The header is checked apart from the body, and is valid only at the place for which it was
//! written. So a reader can pass over corruption, and find the next frame.

mod salt;
mod scanner;

use std::ops::Range;

use bytes::{Buf, BufMut, BytesMut};
use hawser_format::{Format, Unreadable, Writer};

pub use self::salt::Salt;
use self::salt::Scheme;
pub use self::scanner::{Scanner, Step, Stretch};
use crate::record::Entry;

pub const MOST_HEADER_BYTES: usize = u8::MAX as usize;

#[derive(Clone)]
pub struct Frame {
    pub position: u64,
    pub entry: Entry,
    pub body: Range<u64>,
    scheme: Scheme,
    body_checksum: u64,
}

impl Frame {
    pub fn has_body(&self, body: &[u8]) -> bool {
        body.len() as u64 == self.body.end - self.body.start
            && self.scheme.body_checksum(body) == self.body_checksum
    }
}

fn fixed_bytes(scheme: &Scheme) -> usize {
    2 * scheme.sum_bytes() + scheme.marker().len() + 5
}

/// The size of the header of an entry that has no values, such as [`Entry::Bare`].
pub fn bare_header_bytes(salt: Salt, position: u64) -> usize {
    fixed_bytes(&salt.scheme(position)) + 2
}

/// Adds a frame to `out`, which is to be written at `position`. Returns where the frame will lie.
pub fn encode(
    salt: Salt,
    position: u64,
    entry: &Entry,
    body: &[u8],
    out: &mut BytesMut,
) -> Range<u64> {
    let (start, frame_position) = (out.len(), position + out.len() as u64);
    let scheme = salt.scheme(frame_position);
    out.put_bytes(0, fixed_bytes(&scheme));
    let level = entry.level(salt.level);
    let mut writer = Writer::new(out, level);
    level.write(&mut writer);
    entry.write(&mut writer);
    writer.finish().unwrap_or_else(|error| panic!("{error}"));

    let header_bytes = u8::try_from(out.len() - start).expect("an entry is small");
    let (mut tag, tagged) = out[start..].split_at_mut(scheme.sum_bytes());
    let mut fields = &mut *tagged;
    fields.put_slice(scheme.marker());
    fields.put_u8(header_bytes);
    fields.put_u32_le(body.len().try_into().expect("a body is under 4 GiB"));
    fields.put_uint_le(scheme.body_checksum(body), scheme.sum_bytes());
    tag.put_uint_le(scheme.tag(frame_position, tagged), scheme.sum_bytes());
    out.put_slice(body);
    frame_position..position + out.len() as u64
}

/// The frame that begins these bytes. `None` unless its header is intact, and an error if it is
/// intact but of another release.
pub fn decode(salt: Salt, position: u64, bytes: &[u8]) -> Option<Result<Frame, Unreadable>> {
    let scheme = salt.scheme(position);
    let (mut tag, fields) = bytes.get(..fixed_bytes(&scheme))?.split_at(scheme.sum_bytes());
    let mut fields = fields.strip_prefix(scheme.marker())?;
    let header = bytes.get(..usize::from(fields.get_u8()))?;
    let entry = header.get(fixed_bytes(&scheme)..)?;
    if tag.get_uint_le(scheme.sum_bytes()) != scheme.tag(position, &header[scheme.sum_bytes()..]) {
        return None;
    }
    let body_start = position + header.len() as u64;
    let body = body_start..body_start + u64::from(fields.get_u32_le());
    let body_checksum = fields.get_uint_le(scheme.sum_bytes());
    let frame = |entry| Frame { position, entry, body, scheme, body_checksum };
    Some(hawser_format::decode(entry).map(frame))
}

/// The entry and the body of the frame that begins these bytes, if its body has its checksum. The
/// tag is ignored, so this needs neither the disk's id nor its key. Also returns the frame's size.
pub fn decode_untagged(bytes: &[u8]) -> Option<(Entry, &[u8], usize)> {
    Scheme::ANY.iter().find_map(|scheme| {
        let fixed = bytes.get(..fixed_bytes(scheme))?;
        let mut fields = &fixed[scheme.sum_bytes() + scheme.marker().len()..];
        let (header, rest) = bytes.split_at_checked(fields.get_u8().into())?;
        let entry = header.get(fixed.len()..)?;
        let body = rest.get(..fields.get_u32_le() as usize)?;
        let entry = hawser_format::decode(entry).ok()?;
        let is_intact = scheme.body_checksum(body) == fields.get_uint_le(scheme.sum_bytes());
        is_intact.then_some((entry, body, header.len() + body.len()))
    })
}
