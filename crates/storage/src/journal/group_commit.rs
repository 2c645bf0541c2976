//! The format of a group commit, which is one write to the journal and one fsync: a header, a frame
//! for each record, and a frame that pads it to a whole block.
//!
//! # Invariant
//!
//! The header has a checksum of all the rest. So no mixture of sectors from different writes is
//! mistaken for a group commit, and one flipped bit anywhere in it can be corrected.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use hawser_format::Unreadable;
use hawser_model::prefetch::prefetch;

use super::BLOCK;
use crate::checksum::{correct_flipped_bit, decode_despite_flipped_bit, long_checksum};
use crate::frame::{self, BARE_HEADER_BYTES, Gather, MOST_HEADER_BYTES, Salt, Scanner};
use crate::fs::BLOCK_BYTES;
use crate::opening::OpenError;
use crate::record::{Entry, Record};

/// Where each record's frame lies, and where the group commit ends.
#[derive(Default)]
pub struct Layout {
    pub frames: Vec<Range<u64>>,
    /// Where the frame of padding begins.
    pub padding: u64,
    pub end: u64,
}

/// A group commit that has been read back.
pub struct Found {
    pub position: u64,
    pub bytes: Vec<u8>,
    pub condition: Condition,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Condition {
    Intact,
    /// One bit of the file is flipped, and has been flipped back in [`Found::bytes`].
    Corrected,
    /// More is wrong: it is torn or corrupt.
    Flawed,
}

/// The header is a frame whose body is the group commit's size (8) and checksum (8).
const HEADER_BYTES: usize = BARE_HEADER_BYTES + 16;

/// The bodies are in another core's cache, each in a place of its own. So the start of each is
/// fetched this many records ahead. The processor fetches the rest of a larger one by itself.
const PREFETCHED_BODIES: usize = 2;
const PREFETCHED_BYTES: usize = 2 << 10;

pub fn encode<'a>(
    salt: Salt,
    position: u64,
    records: &'a [Record],
    buffer: &'a mut BytesMut,
) -> (Gather<'a>, Layout) {
    buffer.clear();
    buffer.put_bytes(0, HEADER_BYTES);
    let mut out = Gather::new(salt, position, buffer);
    let mut later =
        records.iter().map(|it| prefetch(&it.body()[..it.body().len().min(PREFETCHED_BYTES)]));
    later.by_ref().take(PREFETCHED_BODIES).for_each(drop);
    let frames = Vec::from_iter(records.iter().map(|it| {
        later.next();
        out.push(&it.entry, it.body())
    }));
    let unpadded = out.end();
    let padding = (unpadded + BARE_HEADER_BYTES as u64).wrapping_neg() % BLOCK;
    let end = out.push(&Entry::Bare, &[0; BLOCK_BYTES][..padding as usize]).end;
    assert!(end.is_multiple_of(BLOCK), "a group commit ends within a block");

    let fields = [end - position, out.checksum_after(HEADER_BYTES)].map(u64::to_le_bytes);
    let mut header = BytesMut::with_capacity(HEADER_BYTES);
    frame::encode(salt, position, &Entry::GroupCommit, fields.as_flattened(), &mut header);
    out.copied[..HEADER_BYTES].copy_from_slice(&header);
    (out, Layout { frames, padding: unpadded, end })
}

/// Whether a header lies at this position, with at most one bit flipped.
pub fn begins_at(scanner: &mut Scanner, position: u64) -> Result<bool, OpenError> {
    Ok(read_header(scanner, position)?.is_some())
}

/// `None` if no group commit begins at this position.
pub fn read(scanner: &mut Scanner, position: u64) -> Result<Option<Found>, OpenError> {
    let Some((mut found, size, checksum)) = read_header(scanner, position)? else {
        return Ok(None);
    };
    let (Found { bytes, condition, .. }, rest) = (&mut found, position + HEADER_BYTES as u64);
    bytes.extend_from_slice(&scanner.bytes(rest..position.saturating_add(size).max(rest))?);
    if (bytes.len() as u64) < size {
        bytes.resize(size as usize, 0);
        *condition = Condition::Flawed;
    } else if long_checksum(&bytes[HEADER_BYTES..]) != checksum {
        let is_corrected = correct_flipped_bit(&mut bytes[HEADER_BYTES..], checksum);
        *condition = if is_corrected { Condition::Corrected } else { Condition::Flawed };
    }
    Ok(Some(found))
}

/// The header alone, and the size and the checksum that it gives. An intact frame of another release
/// is an error, or it would be taken for a torn tail and overwritten.
fn read_header(
    scanner: &mut Scanner,
    position: u64,
) -> Result<Option<(Found, u64, u64)>, OpenError> {
    let (salt, mut bytes) =
        (scanner.salt, scanner.bytes(position..position + MOST_HEADER_BYTES as u64)?.to_vec());
    frame::decode(salt, position, &bytes).transpose()?;
    bytes.truncate(HEADER_BYTES);
    let decode = |header: &[u8]| decode_header(salt, position, header);
    let (fields, condition) = match decode(&bytes) {
        None => (decode_despite_flipped_bit(&mut bytes, decode), Condition::Corrected),
        intact => (intact, Condition::Intact),
    };
    Ok(fields.map(|(size, checksum)| (Found { position, bytes, condition }, size, checksum)))
}

/// The size and the checksum.
fn decode_header(salt: Salt, position: u64, bytes: &[u8]) -> Option<(u64, u64)> {
    let frame = frame::decode(salt, position, bytes)?.ok()?;
    let mut body = bytes.get(BARE_HEADER_BYTES..HEADER_BYTES)?;
    let is_header = matches!(frame.entry, Entry::GroupCommit) && frame.has_body(body);
    is_header.then(|| (body.get_u64_le(), body.get_u64_le()))
}

impl Found {
    /// `None` if the header of one of the frames is corrupt.
    pub fn records(&self, salt: Salt) -> Result<Option<(Vec<Record>, Layout)>, Unreadable> {
        let end = self.position + self.bytes.len() as u64;
        let within = |position| (position - self.position) as usize;
        let (mut records, mut frames) = (Vec::new(), Vec::new());
        let mut position = self.position + HEADER_BYTES as u64;
        while position < end {
            let frame = frame::decode(salt, position, &self.bytes[within(position)..]);
            let Some(frame) = frame.transpose()? else { return Ok(None) };
            if !frame.entry.level(salt.level).admits(&frame.entry) {
                return Err(Unreadable::Malformed);
            }
            let body = self.bytes.get(within(frame.body.start)..within(frame.body.end));
            let is_intact =
                |body: &&[u8]| self.condition != Condition::Flawed || frame.has_body(body);
            let body = body.filter(is_intact).map(Bytes::copy_from_slice);
            if frame.body.end > end {
                return Ok(None);
            }
            frames.push(position..frame.body.end);
            position = frame.body.end;
            records.push(Record { entry: frame.entry, body });
        }
        Ok(frames
            .last()
            .map(|last| last.start)
            .map(|padding| (records, Layout { frames, padding, end })))
    }
}
