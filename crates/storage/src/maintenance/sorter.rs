//! Sorts the journal: copies its batches, oldest first, to their segments' own files. That makes
//! history quick to read, and frees the journal's files of all that has been deleted in them.
//!
//! *Settled* segments, whose runs are large, are left out: [holes](super::holes) free what lies around
//! them. They are sorted only if the disk is full, the holes leave much waste, or they keep too many files.
//!
//! A pass takes a few sealed files. It reads them through once, which costs nothing if they are
//! still in the page cache, and then copies one replica after another.
//!
//! # Invariant
//!
//! Nothing waits for sorting, and nothing is lost if it never runs, so it gets only the bandwidth
//! that is spare. The one exception is a journal with much *waste*: deleted batches in files that
//! also hold scattered ones. Only sorting frees that space. A pass of a full disk copies at most one
//! file's worth before it frees any, and so can always end with what the reserve holds.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::time::Duration;

use hawser_model::{Instant, Offset, ReplicaId};

use super::context::Context;
use crate::catalog::{Catalog, Survey};
use crate::command::Completion;
use crate::files::Files;
use crate::frame::Scanner;
use crate::fs::{Access, BLOCK};
use crate::name::{FileId, JournalId, Name};
use crate::pacer::{Cost, Urgency};
use crate::reserve::Grant;
use crate::segment::{Segment, Sorted, Unsorted};
use crate::segment_file;
use crate::walk::{Purpose, Walk};

/// The more files a pass takes, the fewer fsyncs sorting needs, but the more page cache and free
/// space.
pub const FILES_PER_PASS: usize = 4;
/// Sorting is needed once the waste exceeds what the disk stores divided by this.
const WASTE_TOLERATED: u64 = 8;
/// If the batches to copy are less than the journal's size divided by this, a pass does not read
/// its files through first.
const SPARSE: u64 = 16;
/// Each file is in every checkpoint. So settled batches may keep this many, and beyond that this many
/// for each that they would fill.
const SETTLED_FILES_TOLERATED: u64 = 64;
const SETTLED_FILES_PER_FULL_ONE: u64 = 8;

#[derive(Default)]
pub struct Sorter {
    /// The files that were the head recently, each with the time when it stopped being that.
    sealed_at: VecDeque<(JournalId, Instant)>,
    pub head: JournalId,
    /// The oldest file with batches to sort, as of the last survey.
    oldest: Option<JournalId>,
    /// Whether settled segments are to be sorted too.
    sorts_all: bool,
    /// The space of the sealed files that are to be sorted or freed.
    pub backlog_bytes: u64,
    pub is_wasteful: bool,
    /// Whether it has more waste to free than half of the free space.
    pub is_pressed: bool,
    is_sparse: bool,
    /// The bytes that a pass may write before it frees any.
    affordable_bytes: u64,
    pass: Option<Pass>,
}

struct Pass {
    /// It sorts the files before this one.
    before: JournalId,
    /// The bytes of each file that have yet to be read into the page cache.
    to_read: VecDeque<(JournalId, Range<u64>)>,
    /// The segments that have batches in those files, the next one last.
    to_copy: Vec<(ReplicaId, FileId)>,
    copied_bytes: u64,
}

pub enum Job {
    /// Brings a piece of a journal file into the page cache, unless the file `is_cached` already.
    Read { file: JournalId, bytes: Range<u64>, end: u64, is_cached: bool },
    /// Appends the walk's batches to the segment's file. Afterwards `sorted` describes that file.
    Copy { segment: Segment, walk: Box<Walk>, sorted: Sorted },
}

impl Sorter {
    pub fn new(catalog: &Catalog, now: Instant) -> Self {
        let (sealed_at, head) = (VecDeque::from([(JournalId(0), now)]), catalog.head().file);
        Self { sealed_at, head, ..Self::default() }
    }

    /// Returns true if a file has been sealed since the last call.
    pub fn note_head(&mut self, head: JournalId, now: Instant) -> bool {
        let sealed = Some(std::mem::replace(&mut self.head, head)).filter(|&it| it != head);
        self.sealed_at.extend(sealed.map(|sealed| (sealed, now)));
        sealed.is_some()
    }

    /// Decides from a new survey of the journal how urgent sorting is, and how large a pass may be.
    pub fn review(&mut self, survey: &Survey, cx: &Context) {
        let (options, free_bytes) = (&cx.catalog.options, cx.allocator.spare_bytes());
        while self
            .sealed_at
            .pop_front_if(|(_, at)| cx.now.instant - *at > 2 * options.sort_delay)
            .is_some()
        {}
        let waste_bytes = survey.kept_bytes.saturating_sub(survey.unsorted_bytes);
        // Each new file takes whole blocks, so sorting many tiny segments may cost space.
        let worthwhile_bytes =
            (survey.segments_without_file * BLOCK).min(survey.kept_bytes / WASTE_TOLERATED);
        let tolerated_bytes = match cx.allocator.is_full() {
            true => worthwhile_bytes,
            false => {
                let usual_bytes = survey.stored_bytes / WASTE_TOLERATED;
                usual_bytes.min(free_bytes / 2).max(worthwhile_bytes) + options.journal_file_bytes
            }
        };
        let settled_bytes = survey.unsorted_bytes - survey.scattered_bytes;
        let tolerated_files = SETTLED_FILES_TOLERATED
            + SETTLED_FILES_PER_FULL_ONE * settled_bytes / options.journal_file_bytes;
        self.sorts_all = cx.allocator.is_full()
            || survey.unpunched_bytes > tolerated_bytes
            || survey.settled_files > tolerated_files;
        let (oldest, due_bytes, file_bytes) = match self.sorts_all {
            true => (survey.oldest_unsorted, survey.unsorted_bytes, survey.kept_bytes),
            false => (survey.oldest_scattered, survey.scattered_bytes, survey.backlog_bytes),
        };
        (self.oldest, self.backlog_bytes) = (oldest, survey.backlog_bytes);
        self.is_wasteful = match &self.pass {
            None => waste_bytes > tolerated_bytes,
            // What a pass has copied so far looks like waste until it ends. But a pass that gets no
            // bandwidth does not end, while the true waste grows.
            Some(pass) => self.is_wasteful || waste_bytes > tolerated_bytes + pass.copied_bytes,
        };
        self.is_pressed = self.is_wasteful && self.oldest.is_some() && waste_bytes > free_bytes / 2;
        self.is_sparse = due_bytes < file_bytes / SPARSE;
        self.affordable_bytes = free_bytes.saturating_sub(options.journal_file_bytes) / 2;
    }

    /// Asks the broker to save the producer state of each replica whose unsaved batches lie far back
    /// in the journal, since recovery would have to read those one run at a time.
    ///
    /// A save also records the high watermark, so that an idle replica's last batch counts as
    /// committed and can be sorted.
    pub fn ask_for_saves(&self, cx: &mut Context) {
        let Catalog { contents, unsaved, options, .. } = &mut *cx.catalog;
        let previous = contents.sealed.keys().next_back().copied().unwrap_or_default();
        let before = previous.max(self.first_younger_than(options.sort_delay, cx.now.instant));
        unsaved.retain(|replica_id, _| {
            contents.logs.get(replica_id).is_some_and(|log| log.end() > log.saved.at)
        });
        let due = unsaved.iter().filter(|&(_, &since)| since < before);
        let due = BTreeSet::from_iter(due.map(|(&replica_id, _)| replica_id));
        cx.out.extend(due.into_iter().map(|replica_id| Completion::SaveDue { replica_id }));
    }

    /// `None` if there is nothing to sort.
    pub fn urgency(&self, cx: &Context) -> Option<Urgency> {
        let (delay, now) = (cx.catalog.options.sort_delay, cx.now.instant);
        let is_older_than =
            |age| self.oldest.is_some_and(|it| it < self.first_younger_than(age, now));
        let is_due = match cx.allocator.is_full() || self.is_pressed {
            true => self.is_wasteful && is_older_than(Duration::ZERO),
            false => is_older_than(delay) && (self.is_wasteful || self.affordable_bytes > 0),
        };
        let urgency = match self.is_wasteful || cx.allocator.is_full() {
            true => Urgency::Needed,
            false => Urgency::Optional { is_behind: is_older_than(2 * delay) },
        };
        (is_due || self.pass.is_some()).then_some(urgency)
    }

    pub fn is_in_pass(&self) -> bool {
        self.pass.is_some()
    }

    /// `None` when a pass has ended.
    pub fn next_job(&mut self, cx: &mut Context) -> Option<Job> {
        let mut pass =
            self.pass.take().or_else(|| self.begin(cx.catalog, cx.allocator.is_full()))?;
        let job = pass.next_read(cx.piece_bytes).or_else(|| pass.next_copy(cx));
        match job {
            Some(_) => self.pass = Some(pass),
            None => self.oldest = None,
        }
        job
    }

    pub fn finish(&mut self, job: Job, had_space: bool, cx: &mut Context) {
        if let (Job::Read { file, is_cached: true, .. }, Some(pass)) = (&job, &mut self.pass) {
            pass.to_read.retain(|(other, _)| other != file);
        }
        let Job::Copy { segment, mut walk, sorted, .. } = job else { return };
        if !had_space {
            // The next pass knows that space is short, and takes fewer files.
            (self.pass, self.affordable_bytes) = (None, 0);
            return;
        }
        if let Some(pass) = &mut self.pass {
            pass.copied_bytes += sorted.bytes - segment.sorted.bytes;
        }
        // The walk's cursor has come to the first journal file that may have more of this segment.
        let rest = JournalId(walk.cursor.map_or(0, |cursor| cursor.low));
        cx.catalog.update(walk.replica_id, |log| log.history.note_sorted(segment.id, sorted, rest));
        walk.report_corruption(cx.catalog);
    }

    /// The first file that was sealed less than `age` ago, or else the head's.
    fn first_younger_than(&self, age: Duration, now: Instant) -> JournalId {
        self.sealed_at.iter().find(|(_, at)| now - *at < age).map_or(self.head, |&(file, _)| file)
    }

    fn begin(&self, catalog: &Catalog, is_full: bool) -> Option<Pass> {
        let affordable_bytes = if is_full { 0 } else { self.affordable_bytes };
        let (mut to_read, mut total_bytes) = (VecDeque::new(), 0);
        let files = catalog.contents.sealed.range(self.oldest?..);
        for (&file, &bytes) in files.clone().take(FILES_PER_PASS) {
            total_bytes += bytes;
            if to_read.is_empty() || total_bytes <= affordable_bytes {
                to_read.push_back((file, 0..bytes));
            }
        }
        let left = files.map(|(&file, _)| file).nth(to_read.len());
        let before = left.unwrap_or(catalog.head().file);
        let is_left = |it: Unsorted| !self.sorts_all && it.is_settled(&catalog.options);
        let (is_due, mut to_copy) =
            (|it: Unsorted| it.first.file < before && !is_left(it), Vec::new());
        for (&replica_id, log) in catalog.logs().iter().rev() {
            let segments = log.history.segments().values().rev();
            let due = segments.filter(|it| it.unsorted.is_some_and(is_due));
            to_copy.extend(due.map(|segment| (replica_id, segment.id)));
        }
        to_read.retain(|(_, bytes)| !self.is_sparse && !bytes.is_empty());
        Some(Pass { before, to_read, to_copy, copied_bytes: 0 })
    }
}

impl Pass {
    fn next_read(&mut self, piece_bytes: u64) -> Option<Job> {
        let (file, rest) = self.to_read.front_mut()?;
        let piece = rest.start..rest.end.min(rest.start + piece_bytes);
        let job = Job::Read { file: *file, bytes: piece.clone(), end: rest.end, is_cached: false };
        rest.start = piece.end;
        self.to_read.pop_front_if(|(_, rest)| rest.is_empty());
        Some(job)
    }

    fn next_copy(&mut self, cx: &mut Context) -> Option<Job> {
        loop {
            let &(replica_id, id) = self.to_copy.last()?;
            let log = cx.catalog.logs().get(&replica_id);
            let segment = log.and_then(|log| log.history.segments().get(&id).map(|it| **it));
            let is_due = |it: &Segment| it.unsorted.is_some_and(|it| it.first.file < self.before);
            let Some((log, segment)) = log.zip(segment.filter(is_due)) else {
                self.to_copy.pop();
                continue;
            };
            // What is corrupt, or has been replaced by compaction, is left behind.
            let rest: Range<Offset> = segment.sorted.end..segment.end;
            let own = log.history.extents(rest.clone()).find(|(_, owner)| owner.id == id);
            let own = own.map(|(extent, _)| extent.start.max(rest.start)..extent.end);
            if let Some(mut walk) =
                own.and_then(|own| Walk::plan(log, replica_id, own, cx.piece_bytes))
            {
                walk.purpose = Purpose::Sorting(self.before);
                let walk = Box::new(walk);
                return Some(Job::Copy { segment, walk, sorted: segment.sorted });
            }
            // Nothing of the segment is left to copy.
            let sorted = Sorted { end: segment.end, ..segment.sorted };
            cx.catalog.update(replica_id, |log| log.history.note_sorted(id, sorted, self.before));
        }
    }
}

impl Job {
    pub fn run(&mut self, files: &Files, grant: Grant) -> io::Result<Cost> {
        match self {
            Self::Read { file: id, bytes, end, is_cached } => {
                let mut scanner =
                    Scanner::open(&files.folder, Name::Journal(*id), Access::Buffered, bytes.end)?;
                let has = |position| scanner.file.as_ref().is_some_and(|it| it.is_cached(position));
                // What a file lacks between those ends is the large runs that were released.
                *is_cached = bytes.start == 0 && has(0) && has(*end - 1);
                if *is_cached || has(bytes.end - 1) {
                    return Ok(Cost::default());
                }
                Ok(Cost::of_read(scanner.bytes(bytes.clone())?.len() as u64))
            }
            Self::Copy { segment, walk, sorted } => {
                let batches = walk.collect(files)?;
                let grown =
                    segment_file::append(&files.folder, grant, walk.replica_id, segment, &batches)?;
                *sorted = Sorted { end: walk.range.start, ..grown };
                Ok(Cost::of_write(walk.bytes))
            }
        }
    }
}
