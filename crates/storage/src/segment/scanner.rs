//! Reads a segment's frames in order, and skips corrupt ones.
//!
//! # Invariant
//!
//! Every offset of the segment from where the scan began is in a frame that it yields, in a range
//! that it reports as corrupt, or in a gap that the log really has. A file that is short or gone is
//! corrupt like any other.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hawser_model::{Offset, ReplicaId, Timestamp};
use hawser_protocol::batch::BatchHeader;
use serde::{Deserialize, Serialize};

use super::frame::{self, Frame, MOST_HEADER_BYTES};
use super::{BEFORE_ALL_TIME, Index, Segment};
use crate::checksum::{Salt, checksum, decode_despite_flipped_bit};
use crate::folder::Folder;
use crate::fs::{Access, AlignedBuffer, BLOCK_BYTES, File};

/// A place between two frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub position: u64,
    /// Batches before the cursor end by this offset, and those after it begin at or beyond it.
    pub offset: Offset,
    /// Of the batches before the cursor.
    pub greatest_time: Timestamp,
}

impl Cursor {
    pub fn at_start(segment: &Segment) -> Self {
        Self { position: 0, offset: segment.start, greatest_time: BEFORE_ALL_TIME }
    }

    pub fn at_batch(position: u64, header: &BatchHeader, greatest_time: Timestamp) -> Self {
        Self { position, offset: header.base, greatest_time }
    }
}

pub enum Step {
    /// A frame whose header is intact. Its body has not been checked.
    Frame(Frame),
    Corruption(Corruption),
    End,
}

/// Offsets whose batches cannot be read.
#[derive(Clone)]
pub struct Corruption {
    pub range: Range<Offset>,
    /// The header of the first of those batches, if it can still be decoded.
    pub header: Option<BatchHeader>,
}

impl Corruption {
    pub fn of_body(header: BatchHeader) -> Self {
        Self { range: header.base..header.end(), header: Some(header) }
    }
}

impl From<Range<Offset>> for Corruption {
    fn from(range: Range<Offset>) -> Self {
        Self { range, header: None }
    }
}

pub struct Scanner {
    file: Option<Arc<dyn File>>,
    salt: Salt,
    segment: Segment,
    pub cursor: Cursor,
    /// How much of the log to read at a time, at least.
    pub read_ahead_bytes: u64,
    window: Bytes,
    /// The file positions that `window` was read from. It holds fewer bytes if the file is short.
    window_positions: Range<u64>,
}

impl Scanner {
    pub fn open(
        folder: &Folder,
        replica_id: ReplicaId,
        segment: Segment,
        access: Access,
    ) -> io::Result<Self> {
        Ok(Self {
            file: folder.open(segment.name(replica_id), access)?,
            salt: folder.salt(segment.id),
            segment,
            cursor: Cursor::at_start(&segment),
            read_ahead_bytes: 0,
            window: Bytes::new(),
            window_positions: 0..0,
        })
    }

    /// Skips as far as the index allows, to a frame that is really there.
    pub fn seek(
        &mut self,
        index: &mut Index,
        may_skip_to: impl Fn(&Cursor) -> bool,
    ) -> io::Result<()> {
        while let Some(cursor) = index.search(&may_skip_to)? {
            if self.frame_at(cursor.position)?.is_some_and(|it| it.header.base == cursor.offset) {
                self.cursor = cursor;
                break;
            }
        }
        Ok(())
    }

    pub fn step(&mut self) -> io::Result<Step> {
        if self.cursor.position >= self.segment.bytes {
            return Ok(Step::End);
        }
        let Some(frame) = self.frame_at(self.cursor.position)? else {
            return self.skip_corruption();
        };
        self.cursor = Cursor {
            position: frame.end_position(),
            offset: frame.header.end(),
            greatest_time: self.cursor.greatest_time.max(frame.header.contents.max_timestamp),
        };
        Ok(Step::Frame(frame))
    }

    /// The frame's body, or `None` if it is corrupt.
    pub fn body(&mut self, frame: &Frame) -> io::Result<Option<Bytes>> {
        let body = self.load(frame.body_positions()).map(|within| self.window.slice(within))?;
        let is_whole = body.len() == frame.body_bytes as usize;
        Ok((is_whole && checksum(&body) == frame.body_checksum).then_some(body))
    }

    fn skip_corruption(&mut self) -> io::Result<Step> {
        let from = self.cursor;
        let within = self.load(from.position..from.position + MOST_HEADER_BYTES as u64)?;
        let decode = |bytes: &[u8]| frame::decode(self.salt, from.position, bytes);
        let frame = decode_despite_flipped_bit(&mut self.window[within].to_vec(), decode);
        (self.cursor.position, self.cursor.offset) = (self.segment.bytes, self.segment.end);
        let file_bytes = self.file.as_ref().map_or(Ok(0), |file| file.size())?;
        for position in from.position + 1..self.segment.bytes.min(file_bytes) {
            if let Some(frame) = self.frame_at(position)? {
                self.cursor = Cursor::at_batch(position, &frame.header, from.greatest_time);
                break;
            }
        }
        let range = from.offset..self.cursor.offset;
        Ok(Step::Corruption(Corruption { range, header: frame.map(|it| it.header) }))
    }

    fn frame_at(&mut self, position: u64) -> io::Result<Option<Frame>> {
        let within = self.load(position..position + MOST_HEADER_BYTES as u64)?;
        Ok(frame::decode(self.salt, position, &self.window[within]))
    }

    /// Makes the window cover these file positions, and returns their range within it, which is
    /// shorter if the file is.
    fn load(&mut self, positions: Range<u64>) -> io::Result<Range<usize>> {
        let end = positions.end.min(self.segment.bytes).max(positions.start);
        if positions.start < self.window_positions.start || end > self.window_positions.end {
            let ahead = positions.start.saturating_add(self.read_ahead_bytes);
            self.read_window(positions.start, end.max(ahead.min(self.segment.bytes)))?;
        }
        let within =
            |position| self.window.len().min((position - self.window_positions.start) as _);
        Ok(within(positions.start)..within(end))
    }

    fn read_window(&mut self, start: u64, end: u64) -> io::Result<()> {
        let block = BLOCK_BYTES as u64;
        let positions = start / block * block..end.next_multiple_of(block);
        let mut buffer = AlignedBuffer::default();
        let destination = buffer.get((positions.end - positions.start) as usize);
        let read =
            self.file.as_ref().map_or(Ok(0), |file| file.read_at(positions.start, destination))?;
        self.window = buffer.freeze(read);
        self.window_positions = positions;
        Ok(())
    }
}
