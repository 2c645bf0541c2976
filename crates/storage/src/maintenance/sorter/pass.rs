//! One pass of the sorter. It takes a few sealed files, reads them through once, which costs nothing if
//! they are still in the page cache, and then copies one replica after another.
//!
//! # Invariant
//!
//! The catalog learns of a copy only once that is durable. A job writes all its segments' files before it
//! fsyncs any, so the file system commits their metadata together.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use hawser_model::{Offset, ReplicaId};

use super::review::{Goal, Scope};
use crate::catalog::Catalog;
use crate::files::Files;
use crate::frame::Scanner;
use crate::fs::{Access, BLOCK, is_full};
use crate::maintenance::Context;
use crate::name::{FileId, JournalId, Name};
use crate::pacer::Cost;
use crate::reserve::Grant;
use crate::segment::{Segment, Sorted, Unsorted};
use crate::segment_file;
use crate::turn::Turn;
use crate::walk::{Purpose, Walk};

/// The more files a pass takes, the fewer fsyncs sorting needs, but the more page cache and free
/// space.
pub const FILES_PER_PASS: usize = 4;
/// One that picks a few batches out of its files needs neither.
const FILES_PER_SLIGHT_PASS: usize = 32;
/// A file stays open until its fsync, since the kernel may otherwise forget that a write has failed.
const MOST_SEGMENTS_PER_JOB: usize = 32;

pub struct Pass {
    /// It sorts the files before this one.
    before: JournalId,
    /// The bytes of each file that have yet to be read into the page cache.
    to_read: VecDeque<(JournalId, Range<u64>)>,
    /// The segments that have batches in those files, the next one last.
    to_copy: Vec<(ReplicaId, FileId)>,
    pub copied_bytes: u64,
}

pub enum Job {
    /// Brings a piece of a journal file into the page cache, unless the file `is_cached` already.
    Read { file: JournalId, bytes: Range<u64>, end: u64, is_cached: bool },
    /// Does as many of these, in order, as make a piece.
    Copy { copies: Vec<Copy>, piece_bytes: u64 },
}

/// Appends the walk's batches to the segment's file.
pub struct Copy {
    segment: Segment,
    walk: Walk,
    /// Describes that file, once they are durable in it.
    sorted: Option<Sorted>,
}

impl Pass {
    /// It takes more than one file only as far as they fit `affordable_bytes`.
    pub fn begin(goal: Goal, affordable_bytes: u64, catalog: &Catalog) -> Self {
        let (mut to_read, mut total_bytes) = (VecDeque::new(), 0);
        let files = catalog.contents.sealed.range(goal.from..);
        let is_slight = goal.is_selective() && goal.is_sparse;
        let most_files = if is_slight { FILES_PER_SLIGHT_PASS } else { FILES_PER_PASS };
        for (&file, &bytes) in files.clone().take(most_files).filter(|it| *it.0 <= goal.last) {
            total_bytes += bytes;
            if to_read.is_empty() || total_bytes <= affordable_bytes {
                to_read.push_back((file, 0..bytes));
            }
        }
        let left = files.map(|(&file, _)| file).nth(to_read.len());
        let (before, mut to_copy) = (left.unwrap_or(catalog.head().file), Vec::new());
        for (&replica_id, log) in catalog.logs().iter().rev() {
            let from = match goal.scope {
                Scope::Wanted => catalog.wanted_sorted_from(replica_id).unwrap_or(before),
                Scope::Scattered | Scope::All => goal.from,
            };
            let is_due = |it: Unsorted| {
                (from..before).contains(&it.first.file)
                    && (goal.scope == Scope::All || !it.is_settled(&catalog.options))
            };
            let segments = log.history.segments().values().rev();
            let due = segments.filter(|it| it.unsorted.is_some_and(is_due));
            to_copy.extend(due.map(|segment| (replica_id, segment.id)));
        }
        to_read.retain(|(_, bytes)| !goal.is_sparse && !bytes.is_empty());
        Self { before, to_read, to_copy, copied_bytes: 0 }
    }

    /// `None` once it has ended.
    pub fn next_job(&mut self, cx: &mut Context) -> Option<Job> {
        self.next_read(cx.piece_bytes).or_else(|| self.next_copies(cx))
    }

    pub fn finish(&mut self, job: Job, cx: &mut Context) {
        match job {
            Job::Read { file, is_cached, .. } => {
                self.to_read.retain(|(other, _)| !is_cached || *other != file)
            }
            Job::Copy { copies, .. } => {
                for Copy { segment, mut walk, sorted } in copies {
                    let Some(sorted) = sorted else { continue };
                    self.copied_bytes += sorted.bytes - segment.sorted.bytes;
                    // The walk's cursor has come to the first journal file that may have more of this segment.
                    let (id, rest) = (segment.id, JournalId(walk.cursor.map_or(0, |it| it.low)));
                    cx.catalog
                        .update(walk.replica_id, |it| it.history.note_sorted(id, sorted, rest));
                    walk.report_corruption(cx.catalog);
                }
            }
        }
    }

    fn next_read(&mut self, piece_bytes: u64) -> Option<Job> {
        let (file, rest) = self.to_read.front_mut()?;
        let piece = rest.start..rest.end.min(rest.start + piece_bytes);
        let job = Job::Read { file: *file, bytes: piece.clone(), end: rest.end, is_cached: false };
        rest.start = piece.end;
        self.to_read.pop_front_if(|(_, rest)| rest.is_empty());
        Some(job)
    }

    /// Takes one segment of each replica, since the next may be joined to it once it is sorted.
    fn next_copies(&mut self, cx: &mut Context) -> Option<Job> {
        let (mut copies, mut place) = (Vec::<Copy>::new(), self.to_copy.len());
        while place > 0 && copies.len() < MOST_SEGMENTS_PER_JOB {
            place -= 1;
            let (replica_id, id) = self.to_copy[place];
            if copies.last().is_some_and(|it| it.walk.replica_id == replica_id) {
                continue;
            }
            let id = cx.catalog.join_to_sorted(replica_id, id);
            match self.plan(replica_id, id, cx) {
                Some(copy) => {
                    self.to_copy[place].1 = id;
                    copies.push(copy);
                }
                None => _ = self.to_copy.remove(place),
            }
        }
        (!copies.is_empty()).then_some(Job::Copy { copies, piece_bytes: cx.piece_bytes })
    }

    /// `None` if the pass is done with the segment.
    fn plan(&self, replica_id: ReplicaId, id: FileId, cx: &mut Context) -> Option<Copy> {
        let log = cx.catalog.logs().get(&replica_id)?;
        let segment = **log.history.segments().get(&id)?;
        segment.unsorted.filter(|it| it.first.file < self.before)?;
        // What is corrupt, or has been replaced by compaction, is left behind.
        let rest: Range<Offset> = segment.sorted.end..segment.end;
        let own = log.history.extents(rest.clone()).find(|(_, owner)| owner.id == id);
        let own = own.map(|(extent, _)| extent.start.max(rest.start)..extent.end);
        if let Some(mut walk) = own.and_then(|it| Walk::plan(log, replica_id, it, cx.piece_bytes)) {
            walk.purpose = Purpose::Sorting(self.before);
            return Some(Copy { segment, walk, sorted: None });
        }
        // Nothing of the segment is left to copy.
        let sorted = Sorted { end: segment.end, ..segment.sorted };
        cx.catalog.update(replica_id, |log| log.history.note_sorted(id, sorted, self.before));
        None
    }
}

impl Job {
    pub fn run(&mut self, files: &Files, grant: Grant) -> io::Result<Cost> {
        match self {
            Self::Read { file: id, bytes, end, is_cached } => {
                let mut scanner =
                    Scanner::open(&files.folder, Name::Journal(*id), Access::Buffered, bytes.end)?;
                let has = |position| {
                    scanner.file.as_ref().is_some_and(|it| it.is_cached(position) == Some(true))
                };
                // What a file lacks between those ends is the large runs that were released.
                *is_cached = bytes.start == 0 && has(0) && has(*end - 1);
                if *is_cached || has(bytes.end - 1) {
                    return Ok(Cost::default());
                }
                Ok(Cost::of_read(scanner.bytes(bytes.clone())?.len() as u64))
            }
            Self::Copy { copies, piece_bytes } => copy(copies, *piece_bytes, files, grant),
        }
    }
}

/// If space runs out, the copies that had been written by then are still made durable.
fn copy(copies: &mut [Copy], piece_bytes: u64, files: &Files, grant: Grant) -> io::Result<Cost> {
    let (folder, turn) = (&files.folder, Turn::begin(&files.folder));
    let (mut cost, mut written, mut outcome) = (Cost::default(), Vec::new(), Ok(()));
    let mut has_new_names = false;
    for Copy { segment, walk, sorted: durable } in copies {
        let (name, position) = (segment.name(walk.replica_id), segment.sorted.bytes);
        let batches = walk.collect(files)?;
        let (frames, sorted) = segment_file::encode(folder.salt(name), segment, &batches);
        let write = || {
            let file = folder.open_or_create(name)?;
            // A file that has gone is made again, so its name may be new after its first bytes too.
            has_new_names |= position == 0 || file.size()? == 0;
            file.write_at(position, &frames)?;
            // That begins to write the pages, and leaves them in the cache for consumers that lag.
            file.release(position.next_multiple_of(BLOCK)..sorted.bytes);
            Ok(file)
        };
        let bytes = frames.len() as u64;
        match (bytes > 0).then(|| folder.reserve.spend(grant, bytes, write)).transpose() {
            Ok(file) => written.push((file, Sorted { end: walk.range.start, ..sorted }, durable)),
            Err(error) if is_full(&error) => outcome = Err(error),
            Err(error) => return Err(error),
        }
        cost.written_bytes += bytes;
        cost.operations += if bytes > 0 { 2 } else { 0 };
        let spent_bytes = cost.written_bytes + cost.operations * files.options.seek_bytes() / 2;
        if outcome.is_err() || spent_bytes >= piece_bytes || turn.is_over() {
            break;
        }
    }
    if has_new_names {
        folder.fs.sync_folder()?;
    }
    for (file, sorted, durable) in written {
        file.map_or(Ok(()), |file| file.sync())?;
        *durable = Some(sorted);
    }
    outcome.map(|()| Cost { operations: cost.operations + 1, ..cost })
}
