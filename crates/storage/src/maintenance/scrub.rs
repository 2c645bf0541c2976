//! The scrub: reads the whole disk, slowly and past the page cache, to find corruption before a
//! reader does.
//!
//! # Invariant
//!
//! A pass covers the checkpoints and all the files that there were when it began, so it ends however
//! fast the logs grow. Corrupt indexes and checkpoints are made again; other corruption is reported.
//! A restart resumes the pass, and the rate grows with the amount of data.

mod bookmark;
mod check;

use std::io;
use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::Witness;
use hawser_model::{DiskId, Instant, Offset, ReplicaId, Timestamp};

pub use self::bookmark::Bookmark;
use self::bookmark::Place;
use self::check::JournalCheck;
pub use self::check::SegmentCheck;
use super::context::Context;
use crate::catalog::Corruption;
use crate::checkpoint::CheckpointFiles;
use crate::command::{Completion, ScrubProgress};
use crate::files::Files;
use crate::fs::BLOCK_BYTES;
use crate::metadata_file;
use crate::name::{FileId, JournalId};
use crate::options::Options;
use crate::pacer::Cost;
use crate::segment::Unsorted;
use crate::state_file::StateFile;
use crate::walk::{Cursor, Purpose, Walk};

/// What opening a file counts as, in bytes read.
const BYTES_PER_FILE: u64 = BLOCK_BYTES as u64;
/// A crash sets the pass back by at most this many ticks.
const TICKS_PER_BOOKMARK: u32 = 3;

#[derive(Default)]
pub struct Scrub {
    /// The bytes that may still be read in this tick.
    credit_bytes: u64,
    pause: Duration,
    resting_until: Instant,
    /// `None` between passes.
    horizon: Option<Horizon>,
    /// The bytes that the disk held when the pass began or was resumed.
    total_bytes: u64,
    bookmark: Bookmark,
    /// The file that is partly checked, between two turns.
    unfinished: Option<Target>,
    /// Unsorted batches that are to be looked up in the journal's indexes. A file that is lost with
    /// its index shows only in this way.
    suspects: Vec<(ReplicaId, Range<Offset>, Option<Cursor>)>,
    /// The bookmark as it was last written to its file.
    stored: Bookmark,
    ticks_since_stored: u32,
    completed_at: Option<Timestamp>,
    reported: ScrubProgress,
}

/// Where a pass ends. Files that were made after it began or was resumed are left to the next.
#[derive(Clone, Copy)]
struct Horizon {
    head: JournalId,
    next_file: FileId,
}

enum Target {
    Journal(JournalCheck),
    Segment(SegmentCheck),
    State(ReplicaId, StateFile),
    Page(ReplicaId, StateFile),
    Suspect(Box<Walk>),
    /// And the copy of the metadata, which must reach this far.
    Checkpoints(Option<Witness>),
    /// Not a check: the bookmark is to be stored.
    Bookmark(Bookmark),
}

pub struct Job {
    target: Target,
    /// How much to check, and afterwards how much was checked.
    bytes: u64,
    corruption: Vec<Corruption>,
    /// For a target that is checked as a whole.
    is_intact: bool,
}

impl Scrub {
    pub fn new(bookmark: Bookmark, disk: DiskId, options: &Options, now: Instant) -> Self {
        Self {
            // From half to all of the setting, so that disks which were opened together drift apart.
            pause: options.scrub_pause - options.scrub_pause / 512 * u32::from(disk.get() as u8),
            resting_until: now + options.tick,
            bookmark,
            stored: bookmark,
            ..Self::default()
        }
    }

    /// Renews the read budget and reports the progress. A pass ends within `scrub_period` even on a
    /// device that has no time to spare. Otherwise it goes twice as fast, which also leaves time for
    /// what the logs gain meanwhile.
    pub fn tick(&mut self, has_time_to_spare: bool, cx: &mut Context) {
        let options = &cx.catalog.options;
        let needed = self.total_bytes as f64 / options.scrub_period.max(options.tick).as_secs_f64();
        let rate = match options.scrub_bytes_per_second {
            0 => 0.0,
            usual if has_time_to_spare => (2.0 * needed).max(usual as f64),
            _ => needed.max(1.0),
        };
        self.credit_bytes = (rate * options.tick.as_secs_f64()).ceil() as u64;
        self.ticks_since_stored =
            if self.stored == self.bookmark { 0 } else { self.ticks_since_stored + 1 };
        let progress = ScrubProgress {
            checked_bytes: self.bookmark.checked_bytes,
            total_bytes: self.total_bytes,
            completed_at: self.completed_at,
        };
        if std::mem::replace(&mut self.reported, progress) != progress {
            cx.out.push(Completion::Scrubbing(progress));
        }
    }

    pub fn has_work(&self, now: Instant) -> bool {
        self.ticks_since_stored >= TICKS_PER_BOOKMARK
            || self.credit_bytes > 0 && now >= self.resting_until
    }

    pub fn next_job(&mut self, cx: &mut Context) -> Job {
        let target = if self.ticks_since_stored >= TICKS_PER_BOOKMARK {
            (self.stored, self.ticks_since_stored) = (self.bookmark, 0);
            Target::Bookmark(self.bookmark)
        } else {
            // A journal file that has been freed may be reused at any moment.
            let (sealed, head) = (&cx.catalog.contents.sealed, cx.catalog.head().file);
            let is_freed = |it: &Target| matches!(it, Target::Journal(it) if it.at.file != head && !sealed.contains_key(&it.at.file));
            let begun =
                self.unfinished.take().filter(|it| !is_freed(it)).or_else(|| self.next_suspect(cx));
            begun.unwrap_or_else(|| self.next_target(cx))
        };
        let bytes = self.credit_bytes.min(cx.piece_bytes).max(1);
        Job { target, bytes, corruption: Vec::new(), is_intact: true }
    }

    fn next_suspect(&mut self, cx: &Context) -> Option<Target> {
        std::iter::from_fn(|| self.suspects.pop()).find_map(|(replica_id, range, cursor)| {
            let log = cx.catalog.logs().get(&replica_id)?;
            let rest = Some(log.next_held(range.start)..range.end).filter(|it| !it.is_empty())?;
            let mut walk = Walk::plan(log, replica_id, rest, cx.piece_bytes)?;
            (walk.purpose, walk.cursor) = (Purpose::FindingGaps, cursor);
            Some(Target::Suspect(Box::new(walk)))
        })
    }

    fn suspect_all_in(&mut self, file: JournalId, cx: &Context) {
        let is_hit = |it: Unsorted| it.overlaps(file.at(0), file.at(u64::MAX));
        for (&replica_id, log) in cx.catalog.logs() {
            let hit = log.history.segments().values().filter(|it| it.unsorted.is_some_and(is_hit));
            self.suspects.extend(hit.map(|it| (replica_id, it.sorted.end..it.end, None)));
        }
    }

    /// The first thing to check at or after the bookmark.
    fn next_target(&mut self, cx: &mut Context) -> Target {
        let Horizon { head, next_file } = *self.horizon.get_or_insert_with(|| {
            let segments = cx.catalog.logs().values().flat_map(|it| it.history.segments().values());
            let sealed = cx.catalog.contents.sealed.values().copied();
            let files = segments.map(|it| it.sorted.bytes).chain(sealed);
            self.total_bytes = files.sum::<u64>() + cx.catalog.head().byte;
            Horizon { head: cx.catalog.head().file, next_file: cx.catalog.new_file_id() }
        });
        let (from_replica, mut from_segment) = match self.bookmark.place {
            Place::Journal(at) => {
                let sealed = cx.catalog.contents.sealed.range(at.file..).map(|(&file, _)| file);
                let mut files = sealed.chain([cx.catalog.head().file]);
                match files.find(|file| (at.file..=head).contains(file)) {
                    Some(file) => {
                        let end = cx.catalog.contents.sealed.get(&file).copied();
                        let end = end.unwrap_or(cx.catalog.head().byte);
                        return Target::Journal(JournalCheck::new(at.max(file.at(0)), end));
                    }
                    None => (ReplicaId::new(0), None),
                }
            }
            Place::State(replica_id) => (replica_id, None),
            Place::Segment(replica_id, segment, position) => {
                (replica_id, Some((segment, position)))
            }
        };
        for (&replica_id, log) in cx.catalog.logs().range(from_replica..) {
            let from = from_segment.take().filter(|_| replica_id == from_replica);
            if from.is_none() && log.saved.corrupt {
                cx.out.push(Completion::SaveNeeded { replica_id });
            } else if let Some(file) = log.saved.file.filter(|_| from.is_none()) {
                return Target::State(replica_id, file);
            }
            let (from, position) = from.unwrap_or_default();
            let mut segments = log.history.segments().range(from..).map(|(_, segment)| **segment);
            let segment = segments.find(|it| it.id < next_file && it.sorted.bytes > 0);
            // Pages take their turns among the segments, in the order of their files' ids.
            let ids = from..segment.map_or(next_file, |it| it.id);
            let pages = log.pages.files().filter(|it| ids.contains(&it.id));
            if let Some(file) = pages.min_by_key(|it| it.id) {
                return Target::Page(replica_id, file);
            }
            if let Some(segment) = segment {
                let position = if segment.id == from { position } else { 0 };
                return Target::Segment(SegmentCheck::new(replica_id, segment, position));
            }
        }
        Target::Checkpoints(cx.catalog.metadata_file.saved())
    }

    /// Returns true if a checkpoint is needed, because one of its copies is corrupt.
    pub fn finish(&mut self, job: Job, cx: &mut Context) -> bool {
        let Job { mut target, bytes, corruption, is_intact } = job;
        corruption.into_iter().for_each(|corruption| cx.catalog.lose(corruption));
        self.credit_bytes = self.credit_bytes.saturating_sub(BYTES_PER_FILE + bytes);
        self.bookmark.checked_bytes += bytes;
        self.bookmark.place = match &mut target {
            Target::Journal(check) if check.is_done() => {
                if check.is_suspect {
                    self.suspect_all_in(check.at.file, cx);
                }
                Place::Journal(check.at.file.next().at(0))
            }
            Target::Suspect(walk) => {
                walk.report_corruption(cx.catalog);
                self.suspects.push((walk.replica_id, walk.range.clone(), walk.cursor));
                return false;
            }
            Target::Journal(check) => Place::Journal(check.at),
            Target::Segment(check) if check.is_done() => {
                Place::Segment(check.replica_id, FileId(check.segment.id.0 + 1), 0)
            }
            Target::Segment(check) => {
                Place::Segment(check.replica_id, check.segment.id, check.rest.bytes.start)
            }
            Target::Page(replica_id, file) => Place::Segment(*replica_id, FileId(file.id.0 + 1), 0),
            &mut Target::State(replica_id, file) => {
                let log = cx.catalog.logs().get(&replica_id);
                if !is_intact && log.is_some_and(|log| log.saved.file == Some(file)) {
                    cx.catalog.update(replica_id, |log| log.saved.lose());
                    cx.out.push(Completion::SaveNeeded { replica_id });
                }
                Place::Segment(replica_id, FileId(0), 0)
            }
            Target::Checkpoints(unreached) => {
                if unreached.is_some() {
                    cx.catalog.metadata_file.note_corrupt();
                }
                (self.resting_until, self.completed_at) =
                    (cx.now.instant + self.pause, Some(cx.now.wall));
                (self.horizon, self.bookmark) = (None, Bookmark::default());
                return !is_intact;
            }
            Target::Bookmark(_) => return false,
        };
        self.unfinished = Some(target).filter(|target| match target {
            Target::Journal(check) => !check.is_done(),
            Target::Segment(check) => !check.is_done(),
            _ => false,
        });
        false
    }
}

impl Job {
    pub fn run(&mut self, files: &Files) -> io::Result<Cost> {
        let (folder, most_bytes) = (&files.folder, std::mem::take(&mut self.bytes));
        match &mut self.target {
            Target::Journal(check) => {
                self.bytes = check.advance(files, most_bytes, &mut self.corruption)?
            }
            Target::Segment(check) => {
                self.bytes = check.advance(files, most_bytes, &mut self.corruption)?
            }
            Target::State(replica_id, file) | Target::Page(replica_id, file) => {
                (self.bytes, self.is_intact) = (2 * file.bytes, file.scrub(folder, *replica_id)?);
            }
            Target::Suspect(walk) => {
                walk.collect(files)?;
                self.bytes = walk.bytes;
            }
            Target::Checkpoints(saved) => {
                self.is_intact = CheckpointFiles::are_intact(&*folder.fs)?;
                let found = metadata_file::intact_until(folder)?;
                saved.take_if(|it| Some(it.position) <= found);
            }
            Target::Bookmark(bookmark) => {
                return bookmark.store(folder).map(|()| Cost::of_write(0));
            }
        }
        Ok(Cost::of_read(self.bytes))
    }
}
