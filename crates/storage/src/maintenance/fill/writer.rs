//! Writes the files of a group of fills, a piece at a time, and then fsyncs each of them once.
//!
//! # Invariant
//!
//! Whole blocks are written past the page cache. So they are copied only once, evict nothing, and have
//! reached the device when the job ends: an fsync finds no backlog that live writes would wait behind.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use hawser_protocol::batch::Batch;

use crate::files::Files;
use crate::fs::{BLOCK, File};
use crate::name::Name;
use crate::pacer::Cost;
use crate::reserve::Grant;
use crate::segment::Segment;
use crate::segment_file;
use crate::turn::Turn;

/// A file stays open until its fsync, since the kernel may otherwise forget that a write has failed.
const MOST_OPEN_FILES: usize = 32;

#[derive(Default)]
pub struct Writer {
    unwritten: VecDeque<Output>,
    unsynced: VecDeque<(Output, Arc<dyn File>)>,
    /// The segments whose files are durable, except perhaps for their names.
    pub written: Vec<(Name, Segment)>,
    has_new_names: bool,
}

/// What one file is to gain.
struct Output {
    name: Name,
    segment: Segment,
    batches: Vec<Batch>,
    /// Takes the place of `batches` when their turn comes. It loses its front as that is written.
    frames: Bytes,
    file: Option<Arc<dyn File>>,
    /// Where the first of all the frames goes.
    start: u64,
}

impl Writer {
    pub fn add(&mut self, name: Name, segment: Segment, batches: Vec<Batch>) {
        let (frames, file, start) = (Bytes::new(), None, segment.sorted.bytes);
        self.unwritten.push_back(Output { name, segment, batches, frames, file, start });
    }

    pub fn abandon(&mut self, name: Name) {
        self.unwritten.retain(|it| it.name != name);
        self.unsynced.retain(|(it, _)| it.name != name);
    }

    /// The file that is being written, or is next.
    pub fn current(&self) -> Option<Name> {
        self.unwritten.front().map(|it| it.name)
    }

    pub fn is_done(&self) -> bool {
        self.unwritten.is_empty() && self.unsynced.is_empty() && !self.has_new_names
    }

    /// Goes on until it has asked about so much of the device.
    pub fn run(&mut self, files: &Files, grant: Grant, piece_bytes: u64) -> io::Result<Cost> {
        let (turn, mut cost) = (Turn::begin(&files.folder), Cost::default());
        let spent =
            |cost: &Cost| cost.written_bytes + cost.operations * files.options.seek_bytes() / 2;
        while !self.is_done() && spent(&cost) < piece_bytes && !turn.is_over() {
            if self.unsynced.len() < MOST_OPEN_FILES
                && let Some(output) = self.unwritten.front_mut()
            {
                let file = output.open(files, grant, &mut self.has_new_names)?;
                let bytes = piece_bytes - cost.written_bytes;
                cost.written_bytes += output.write(files, &*file, grant, bytes)?;
                cost.operations += 1;
                let ended = self.unwritten.pop_front_if(|it| it.frames.is_empty());
                self.unsynced
                    .extend(ended.map(|output| (Output { frames: Bytes::new(), ..output }, file)));
                continue;
            }
            if let Some((Output { name, segment, start, .. }, file)) = self.unsynced.pop_front() {
                file.sync()?;
                file.release(whole_blocks(start..segment.sorted.bytes));
                self.written.push((name, segment));
            } else {
                files.folder.fs.sync_folder()?;
                self.has_new_names = false;
            }
            cost.operations += 2;
        }
        Ok(cost)
    }
}

impl Output {
    /// A file that has gone is made again, so its name may be new after its first bytes too.
    fn open(
        &mut self,
        files: &Files,
        grant: Grant,
        has_new_names: &mut bool,
    ) -> io::Result<Arc<dyn File>> {
        if let Some(file) = &self.file {
            return Ok(Arc::clone(file));
        }
        let file =
            files.folder.reserve.spend(grant, 0, || files.folder.open_or_create(self.name))?;
        *has_new_names |= self.start == 0 || file.size()? == 0;
        let (salt, batches) = (files.folder.salt(self.name), std::mem::take(&mut self.batches));
        let (frames, sorted) = segment_file::encode(salt, &self.segment, &batches);
        batches.iter().for_each(|it| self.segment.note(&it.header, it.size() as u64));
        (self.frames, self.segment.sorted) = (frames, sorted);
        Ok(Arc::clone(self.file.insert(file)))
    }

    /// Writes about so many bytes of the frames, and returns how many.
    fn write(
        &mut self,
        files: &Files,
        file: &dyn File,
        grant: Grant,
        bytes: u64,
    ) -> io::Result<u64> {
        let start = self.segment.sorted.bytes - self.frames.len() as u64;
        let end = (start + bytes).next_multiple_of(BLOCK).min(self.segment.sorted.bytes);
        let frames = &self.frames[..(end - start) as usize];
        // A small piece is not worth three operations.
        let (to, least_bytes) = ((self.name, file), 4 * files.options.seek_bytes());
        let write =
            || segment_file::write_past_cache(&files.folder, to, start, frames, least_bytes);
        files.folder.reserve.spend(grant, end - start, write)?;
        // That begins to write every block that the range touches. If the last were left to the file's fsync,
        // each file would cost a commit of the file system's own journal, and not each group.
        let blocks = whole_blocks(start..end);
        file.release(blocks.start..end.min(blocks.end + 1));
        self.frames.advance((end - start) as usize);
        Ok(end - start)
    }
}

/// The blocks that a write has completed. Its last stays in the page cache, or the next chunk would have
/// to read it, behind all that the device is reading for others.
fn whole_blocks(bytes: Range<u64>) -> Range<u64> {
    bytes.start / BLOCK * BLOCK..bytes.end / BLOCK * BLOCK
}
