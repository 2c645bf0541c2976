//! Adds batches to a segment and its index.

use std::io;
use std::ops::Range;

use hawser_model::CopyId;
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
    /// Writes batches at the end of the file, and returns the segment that this makes.
    pub fn append(
        &mut self,
        folder: &Folder,
        copy: CopyId,
        mut segment: Segment,
        file: &dyn File,
        batches: &[Batch],
    ) -> io::Result<Segment> {
        let (salt, position) = (folder.salt(segment.id), segment.bytes);
        let mut slots = Slots::new(folder, segment.id, position);
        let skip = self.align(batches);
        self.frames.clear();
        for (count, batch) in (1..).zip(batches) {
            let cursor = Cursor::at_batch(segment.bytes, &batch.header, segment.greatest_time);
            let ends_block = segment.origin == Origin::Bypass && count == batches.len();
            frame::encode(salt, segment.bytes, batch, ends_block, &mut self.buffer);
            segment.note(&batch.header, position + (self.buffer.len() - skip) as u64);
            slots.add(cursor, segment.bytes);
            self.frames.push(cursor.position..segment.bytes);
        }
        file.write_at(position, &self.buffer[skip..])?;
        slots.write(folder, copy)?;
        Ok(segment)
    }

    /// Where in the file each batch of the last append lies.
    pub fn frames(&self) -> &[Range<u64>] {
        &self.frames
    }

    /// Makes room for the batches, beginning on a block boundary in memory, and says where.
    fn align(&mut self, batches: &[Batch]) -> usize {
        let bytes: usize = batches.iter().map(|batch| MOST_HEADER_BYTES + batch.body.len()).sum();
        self.buffer.clear();
        self.buffer.reserve(bytes + 2 * BLOCK_BYTES);
        self.buffer.resize(self.buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES, 0);
        self.buffer.len()
    }
}
