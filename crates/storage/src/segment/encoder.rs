//! Adds batches to a segment and its index.

use std::io;
use std::ops::Range;

use hawser_model::ReplicaId;
use hawser_protocol::batch::Batch;

use super::frame::{self, MOST_HEADER_BYTES};
use super::{Cursor, Origin, Segment, Slots};
use crate::folder::Folder;
use crate::fs::{BLOCK_BYTES, File};

/// Keeps its memory from one use to the next.
#[derive(Default)]
pub struct Encoder {
    buffer: Vec<u8>,
    frames: Vec<Range<u64>>,
}

impl Encoder {
    /// Writes batches at the end of the file, and returns the grown segment.
    pub fn append(
        &mut self,
        folder: &Folder,
        replica_id: ReplicaId,
        mut segment: Segment,
        file: &dyn File,
        batches: &[Batch],
    ) -> io::Result<Segment> {
        let (salt, position) = (folder.salt(segment.id), segment.bytes);
        let mut slots = Slots::new(folder, segment.id, position);
        let skip = self.align(batches.iter().map(|it| MOST_HEADER_BYTES + it.body.len()).sum());
        self.frames.clear();
        for (left, batch) in (0..batches.len()).rev().zip(batches) {
            let cursor = Cursor::at_batch(segment.bytes, &batch.header, segment.greatest_time);
            let ends_block = matches!(segment.origin, Origin::Bypass | Origin::Fill) && left == 0;
            frame::encode(salt, segment.bytes, batch, ends_block, &mut self.buffer);
            let frame_end = position + (self.buffer.len() - skip) as u64;
            segment.note(&batch.header, batch.size() as u64, frame_end);
            slots.add(cursor, segment.bytes);
            self.frames.push(cursor.position..segment.bytes);
        }
        file.write_at(position, &self.buffer[skip..])?;
        slots.write(folder, replica_id)?;
        Ok(segment)
    }

    /// Where in the file each batch of the last append lies.
    pub fn frames(&self) -> &[Range<u64>] {
        &self.frames
    }

    /// Reserves this many bytes in the buffer, from a block boundary in memory, and returns the
    /// boundary's index.
    fn align(&mut self, bytes: usize) -> usize {
        self.buffer.clear();
        self.buffer.reserve(bytes + 2 * BLOCK_BYTES);
        self.buffer.resize(self.buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES, 0);
        self.buffer.len()
    }
}
