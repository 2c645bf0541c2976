//! A journal file's *outline*: a second copy of its group commits, without the bodies of batches.
//! Recovery mends a damaged journal from it, so that damage costs only the batches that it has hit.
//!
//! Its file has a frame for each group commit, and then an end mark. A frame's body has the group
//! commit's position (8) and end (8), and then each piece that is kept: its position (8), its size (4)
//! and its bytes.
//!
//! # Invariant
//!
//! A group commit is outlined only once it is durable, and is reported so only once its outline is
//! fsynced too.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes, BytesMut};

use super::BLOCK;
use super::group_commit::Layout;
use super::table::Trace;
use crate::frame::{self, BARE_HEADER_BYTES, Salt, Scanner};
use crate::record::{Entry, Record};

pub const PIECE_HEADER_BYTES: u64 = 12;

/// What can still be read of an outline.
#[derive(Default)]
pub struct Outline {
    /// By their position in the journal file.
    pub group_commits: BTreeMap<u64, Outlined>,
    /// Where the last one's frame lies in the outline.
    pub last_frame: Range<u64>,
    /// Where the last intact frame or end mark ends.
    pub intact_bytes: u64,
    /// The position in the journal file that the end mark gives, unless anything follows that mark.
    marked_end: Option<u64>,
}

/// One group commit, as an outline has it.
pub struct Outlined {
    /// Where it lies in the journal file.
    pub bytes: Range<u64>,
    /// Each with its position, in order. Only the zeros of the padding follow the last.
    pieces: Vec<(u64, Bytes)>,
}

impl Outline {
    pub fn read(scanner: &mut Scanner) -> io::Result<Self> {
        let mut outline = Self::default();
        while let Some(frame) = scanner.search(outline.intact_bytes..scanner.end)? {
            (outline.intact_bytes, outline.marked_end) = (frame.body.end, None);
            if let Entry::End(end) = frame.entry {
                outline.marked_end = Some(end.byte);
            } else if let Some(outlined) = scanner.body(&frame)?.and_then(Outlined::decode) {
                outline.group_commits.insert(outlined.bytes.start, outlined);
                outline.last_frame = frame.position..frame.body.end;
            }
        }
        Ok(outline)
    }

    /// `previous` is where the intact group commit before the position begins. A torn write may have
    /// left all of that one, and not the end mark behind it.
    pub fn trace(&self, position: u64, previous: Option<u64>) -> Trace {
        match self.marked_end {
            _ if self.group_commits.contains_key(&position) => Trace::Frame,
            Some(end) if end == position || Some(end) == previous => Trace::EndMark,
            _ => Trace::Nothing,
        }
    }

    /// Whether it has a group commit at this position, or a later one.
    pub fn reaches(&self, position: u64) -> bool {
        self.group_commits.range(position..).next().is_some()
    }
}

/// Adds to `out`, which is to be written at `position`, the frame for the group commit at `start`.
/// `bytes_from` gives that from a position on, at least up to the next batch's body. Its padding may be
/// among the records or not.
pub fn encode<'a>(
    salt: Salt,
    position: u64,
    (start, bytes_from): (u64, impl Fn(u64) -> &'a [u8]),
    records: &[Record],
    layout: &Layout,
    out: &mut BytesMut,
) {
    const USUAL_PIECE_BYTES: usize = 112;
    let mut body = Vec::with_capacity((records.len() + 1).next_power_of_two() * USUAL_PIECE_BYTES);
    [start, layout.end].into_iter().for_each(|position| body.put_u64_le(position));
    let mut keep = |piece: Range<u64>| {
        body.put_u64_le(piece.start);
        body.put_u32_le((piece.end - piece.start) as u32);
        body.put(&bytes_from(piece.start)[..(piece.end - piece.start) as usize]);
    };
    let mut from = start;
    for (record, frame) in records.iter().zip(&layout.frames) {
        if matches!(record.entry, Entry::Appended(..)) {
            keep(from..frame.start + frame::header_bytes(bytes_from(frame.start)));
            from = frame.end;
        }
    }
    keep(from..layout.padding + BARE_HEADER_BYTES as u64);
    frame::encode(salt, position, &Entry::Bare, &body, out);
}

impl Outlined {
    /// Turns what the journal file has in the group commit's place into the group commit, but for
    /// the batches that are corrupt. Returns the ranges of `found` that had to change.
    pub fn lay_over(&self, found: &mut Vec<u8>) -> Vec<Range<usize>> {
        let within = |position: u64| (position - self.bytes.start) as usize;
        let (found_bytes, mut changed) = (found.len(), Vec::new());
        found.resize(within(self.bytes.end), 0);
        let padding = self.pieces.last().map(|(position, piece)| {
            let end = position + piece.len() as u64;
            (end, vec![0; (self.bytes.end - end) as usize].into())
        });
        for (position, piece) in self.pieces.iter().chain(&padding) {
            let range = within(*position)..within(*position) + piece.len();
            if range.end > found_bytes || found[range.clone()] != piece[..] {
                found[range.clone()].copy_from_slice(piece);
                changed.push(range);
            }
        }
        changed
    }

    fn decode(mut body: Bytes) -> Option<Self> {
        let bytes = body.try_get_u64_le().ok()?..body.try_get_u64_le().ok()?;
        let (mut pieces, mut reached) = (Vec::new(), bytes.start);
        while !body.is_empty() {
            let (position, size) = (body.try_get_u64_le().ok()?, body.try_get_u32_le().ok()?);
            if position < reached || size as usize > body.len() {
                return None;
            }
            reached = position.checked_add(size.into())?;
            pieces.push((position, body.split_to(size as usize)));
        }
        let is_whole = pieces.first()?.0 == bytes.start && bytes.end.checked_sub(reached)? < BLOCK;
        is_whole.then_some(Self { bytes, pieces })
    }
}
