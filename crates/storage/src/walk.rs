//! A walk reads the front of a range of one replica's batches, in order, wherever they are.
//!
//! It is planned from the catalog, and then does its I/O without the catalog's lock. A batch that
//! has been moved or deleted meanwhile looks corrupt to the walk. So the walk only reports what it
//! has met, and the catalog opens a gap only if the batch should still be there.
//!
//! In each segment it first reads the segment's own file, which it bisects, and
//! then the part that is still in the journal, which it finds by the journal files' indexes.
//!
//! # Invariant
//!
//! A batch is returned only once its header and body have passed their checksums, and none is
//! skipped silently: a walk that meets corruption notes it, and stops there. Each walk makes
//! progress, if only in its search for the first batch, and none takes long.

mod in_journal;

use std::io;
use std::mem::take;
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use hawser_model::{Offset, ReplicaId, Timestamp};
use hawser_protocol::batch::{Batch, BatchHeader, PREFIX_BYTES};

use crate::catalog::{Catalog, Corruption, Log, Lost, Site, Source};
use crate::files::Files;
use crate::frame::{Frame, Scanner, Step, Stretch};
use crate::fs::Access;
use crate::name::{FileId, JournalId, JournalPosition};
use crate::record::Entry;
use crate::segment::{BEFORE_ALL_TIME, Segment, Unsorted};
use crate::segment_file::greatest_time_through;
use crate::turn::Turn;

/// Breaks when the walk is over.
pub type Flow = ControlFlow<()>;

pub struct Walk {
    pub replica_id: ReplicaId,
    sources: Vec<Source>,
    /// What is left to go through.
    pub range: Range<Offset>,
    /// How segments' files are read, and those of the journal's large runs that are not cached.
    pub access: Access,
    /// Whether nobody else is likely to want these batches, so that they need not enter the page cache.
    pub is_read_once: bool,
    /// The walk stops before exceeding this many bytes, but goes through at least one batch.
    max_bytes: u64,
    /// It may read and skip this much to find its first batch, if that is more than usual.
    pub seek_bytes: u64,
    /// Whether its visitor takes no time. It then goes through all that it has read, even after its turn.
    pub only_collects: bool,
    /// Batches with no record this late are passed over.
    pub earliest: Timestamp,
    pub purpose: Purpose,
    /// Saves the next walk of the same range from searching again.
    pub cursor: Option<Cursor>,
    /// The bytes of the batches that have been gone through.
    pub bytes: u64,
    /// Runs that have been read for it already, by position. If there are any, it stops at the first
    /// run that is not among them.
    pub gathered: Vec<Gathered>,
    /// Whether it has stopped for that reason.
    pub has_outrun_gathered: bool,
    /// Whether it has stopped at batches that should be in the journal, but that no index lists.
    pub has_met_unlisted: bool,
    corruption: Vec<Corruption>,
}

/// The frames of one run, unchecked.
pub struct Gathered {
    pub position: JournalPosition,
    pub bytes: Bytes,
    pub end: Offset,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Reading,
    /// Stops before this journal file. The sorter has read the earlier ones into the page cache.
    Sorting(JournalId),
    /// Reads nothing of the journal but its indexes, to find the batches that those lack.
    FindingGaps,
}

/// Where in a segment the next batch is, as far as bisection has narrowed that down: from `low` to
/// `high`. Those are numbers of journal files if `is_in_journal`, and otherwise positions in the
/// segment's own file.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    segment: FileId,
    is_in_journal: bool,
    pub low: u64,
    high: u64,
    /// The offset that has been reached at `low`.
    offset: Offset,
    /// In the journal: no file before this one has a batch from `offset` on.
    earliest_file: JournalId,
}

impl Walk {
    /// `None` if the first offset is missing.
    pub fn plan(
        log: &Log,
        replica_id: ReplicaId,
        range: Range<Offset>,
        max_bytes: u64,
    ) -> Option<Self> {
        let sources = log.sources(range.clone(), max_bytes);
        (!sources.is_empty()).then(|| Self::of_sources(sources, replica_id, range, max_bytes))
    }

    /// Looks for a gap's batches where they lay before they were found corrupt.
    pub fn of_lost(lost: Lost, replica_id: ReplicaId, gap: Range<Offset>, max_bytes: u64) -> Self {
        let source = Source::Segment { segment: lost.segment, end: lost.end };
        Self::of_sources(vec![source], replica_id, gap, max_bytes)
    }

    fn of_sources(
        sources: Vec<Source>,
        replica_id: ReplicaId,
        range: Range<Offset>,
        max_bytes: u64,
    ) -> Self {
        Self {
            replica_id,
            sources,
            range,
            access: Access::Buffered,
            is_read_once: false,
            max_bytes,
            seek_bytes: 0,
            only_collects: false,
            earliest: BEFORE_ALL_TIME,
            purpose: Purpose::Reading,
            cursor: None,
            bytes: 0,
            gathered: Vec::new(),
            has_outrun_gathered: false,
            has_met_unlisted: false,
            corruption: Vec::new(),
        }
    }

    /// Gives `visit` each batch, and advances the start of `range` past all that it has gone through.
    pub fn run(&mut self, files: &Files, visit: &mut dyn FnMut(Batch) -> Flow) -> io::Result<()> {
        let sources = take(&mut self.sources);
        let mut walker = Walker { walk: self, files, turn: Turn::begin(&files.folder), visit };
        for source in sources {
            let flow = match source {
                Source::Memory(batches) => walker.walk_memory(batches),
                Source::Segment { segment, end } => walker.walk_segment(&segment, end)?,
            };
            if flow.is_break() || walker.is_turn_over() {
                break;
            }
        }
        Ok(())
    }

    /// Runs the walk, and returns all its batches.
    pub fn collect(&mut self, files: &Files) -> io::Result<Vec<Batch>> {
        let mut batches = Vec::new();
        self.run(files, &mut |batch| {
            batches.push(batch);
            Flow::Continue(())
        })?;
        Ok(batches)
    }

    /// The front of the range, as far as that is all in the journal: each segment's part, and its end.
    pub fn unsorted_parts(&self) -> impl Iterator<Item = (Unsorted, Offset)> {
        let mut next = self.range.start;
        self.sources.iter().map_while(move |source| {
            let Source::Segment { segment, end } = source else { return None };
            let is_unsorted = segment.sorted.end <= std::mem::replace(&mut next, *end);
            Some((segment.unsorted.filter(|_| is_unsorted)?, self.range.end.min(*end)))
        })
    }

    /// For a walk that begins in the journal: the first file that may have its next batch. `None` if
    /// that takes more than this turn to find.
    pub fn locate(&mut self, files: &Files, turn: Turn) -> io::Result<Option<JournalId>> {
        let Some(&Source::Segment { segment, .. }) = self.sources.first() else { return Ok(None) };
        let Some(unsorted) = segment.unsorted else { return Ok(None) };
        let mut walker = Walker { walk: self, files, turn, visit: &mut |_| Flow::Break(()) };
        let mut cursor = walker.cursor_in_journal(&segment, unsorted);
        let flow = walker.find_journal_file(unsorted, &mut cursor)?;
        self.cursor = Some(cursor);
        Ok(flow.is_continue().then_some(JournalId(cursor.low)))
    }

    pub fn bytes_left(&self) -> u64 {
        self.max_bytes.saturating_sub(self.bytes)
    }

    /// The first offset that is neither gone through nor found corrupt.
    pub fn reached(&self) -> Offset {
        self.corruption.iter().map(|it| it.offsets.end).fold(self.range.start, Ord::max)
    }

    /// Tells the catalog of the corruption that the walk has met.
    pub fn report_corruption(&mut self, catalog: &mut Catalog) {
        self.corruption.drain(..).for_each(|corruption| catalog.lose(corruption));
    }
}

struct Walker<'a> {
    walk: &'a mut Walk,
    files: &'a Files,
    turn: Turn<'a>,
    visit: &'a mut dyn FnMut(Batch) -> Flow,
}

impl Walker<'_> {
    /// The uncommitted batches end the log, so the walk is always over after them.
    fn walk_memory(&mut self, batches: Vec<Batch>) -> Flow {
        for batch in batches {
            if self.wants(&batch.header, batch.size() as u64, true)? {
                self.hand_over(batch)?;
            }
        }
        Flow::Break(())
    }

    fn walk_segment(&mut self, segment: &Segment, extent_end: Offset) -> io::Result<Flow> {
        let end = extent_end.min(self.walk.range.end);
        if segment.greatest_time < self.walk.earliest {
            self.pass(end);
        }
        let sorted_end = end.min(segment.sorted.end);
        if self.next() < sorted_end && self.walk_file(segment, sorted_end)?.is_break() {
            return Ok(Flow::Break(()));
        }
        match segment.unsorted.filter(|_| self.next() < end) {
            Some(unsorted) => self.walk_journal(segment, unsorted, end),
            None => Ok(Flow::Continue(())),
        }
    }

    /// Finds the next batch in the segment's own file, and reads on from there up to `end`.
    fn walk_file(&mut self, segment: &Segment, end: Offset) -> io::Result<Flow> {
        let (name, bytes) = (segment.name(self.walk.replica_id), segment.sorted.bytes);
        let mut scanner = Scanner::open(&self.files.folder, name, self.walk.access, bytes)?;
        let mut cursor = self.cursor_in(segment, false, 0..bytes, segment.start);
        while cursor.high - cursor.low > self.files.options.seek_bytes().max(self.walk.seek_bytes) {
            self.bisect_file(&mut scanner, &mut cursor)?;
            if self.is_turn_over() {
                self.walk.cursor = Some(cursor);
                return Ok(Flow::Break(()));
            }
        }
        self.pass(cursor.offset.min(end));
        // A search by time usually ends at once, so it reads little ahead.
        let is_search = self.walk.earliest > BEFORE_ALL_TIME;
        let wanted =
            if is_search { self.files.options.seek_bytes() } else { self.walk.bytes_left() };
        scanner.read_ahead_bytes = cursor.high - cursor.low + wanted + wanted / 8;
        let offsets = cursor.offset..segment.sorted.end;
        let mut rest = Stretch { bytes: cursor.low..bytes, offsets };
        let flow = self.walk_stretch(&mut scanner, &mut rest, end, Site::Segment(segment.id))?;
        let (low, offset) = (rest.bytes.start, rest.offsets.start);
        self.walk.cursor = Some(Cursor { low, high: low, offset, ..cursor });
        if flow.is_continue() {
            self.pass(end); // Compaction may have left no batch for the last offsets.
        }
        Ok(flow)
    }

    /// Halves the part of the file in which the next batch may be.
    fn bisect_file(&self, scanner: &mut Scanner, cursor: &mut Cursor) -> io::Result<()> {
        let middle = cursor.low.midpoint(cursor.high);
        match scanner.search(middle..cursor.high)? {
            // No batch before this one is wanted.
            Some(Frame { position, entry: Entry::Sorted(header, lead), .. })
                if header.base <= self.next()
                    || greatest_time_through(&header, lead) < self.walk.earliest =>
            {
                (cursor.low, cursor.offset) = (position, header.base)
            }
            _ => cursor.high = middle,
        }
        Ok(())
    }

    /// Goes through the batches that begin before `end`. What it does not take stays in `rest`.
    fn walk_stretch(
        &mut self,
        scanner: &mut Scanner,
        rest: &mut Stretch,
        end: Offset,
        site: Site,
    ) -> io::Result<Flow> {
        while self.next() < end {
            let (mut after, loaded) = (rest.clone(), scanner.loaded());
            let flow = match scanner.step(&mut after)? {
                Step::Batch(header, frame) if header.base < end => {
                    let size = PREFIX_BYTES as u64 + frame.body.end - frame.body.start;
                    let is_loaded = loaded.start <= frame.position && frame.body.end <= loaded.end;
                    match self.wants(&header, size, is_loaded) {
                        ControlFlow::Break(()) => return Ok(Flow::Break(())),
                        ControlFlow::Continue(false) => Flow::Continue(()),
                        ControlFlow::Continue(true) => match scanner.batch(header, &frame)? {
                            Some(batch) => self.hand_over(batch),
                            None => {
                                self.note_corruption(site, header.base..header.end(), Some(header))
                            }
                        },
                    }
                }
                Step::Corrupt(offsets) if offsets.start < end => {
                    self.note_corruption(site, offsets, None)
                }
                _ => break,
            };
            if after.offsets.start <= self.next() {
                *rest = after;
            }
            if flow.is_break() {
                return Ok(flow);
            }
        }
        Ok(Flow::Continue(()))
    }

    /// The walk's cursor if that is in this part of the segment, and otherwise all of the part.
    fn cursor_in(
        &self,
        segment: &Segment,
        is_in_journal: bool,
        all: Range<u64>,
        start: Offset,
    ) -> Cursor {
        let is_here = |it: &Cursor| {
            (it.segment, it.is_in_journal) == (segment.id, is_in_journal)
                && (all.start..=all.end).contains(&it.low)
        };
        let is_at_start =
            self.next() <= start && (is_in_journal || self.walk.earliest == BEFORE_ALL_TIME);
        let high = if is_at_start { all.start } else { all.end };
        let whole = Cursor {
            segment: segment.id,
            is_in_journal,
            low: all.start,
            high,
            offset: start,
            earliest_file: JournalId(0),
        };
        self.walk.cursor.filter(is_here).unwrap_or(whole)
    }

    /// Whether to hand over the next batch (true), to skip it (false), or to stop before it (break).
    fn wants(&mut self, header: &BatchHeader, size: u64, is_loaded: bool) -> ControlFlow<(), bool> {
        if header.end() <= self.next() {
            return ControlFlow::Continue(false);
        }
        self.pass(header.base);
        let is_free = is_loaded && self.walk.only_collects;
        let has_enough = || size > self.walk.bytes_left() || !is_free && self.is_turn_over();
        if self.walk.range.is_empty() || self.walk.bytes > 0 && has_enough() {
            return ControlFlow::Break(());
        }
        self.walk.bytes += size;
        let is_wanted = header.contents.max_timestamp >= self.walk.earliest;
        if !is_wanted {
            self.pass(header.end());
        }
        ControlFlow::Continue(is_wanted)
    }

    fn hand_over(&mut self, batch: Batch) -> Flow {
        self.walk.range.start = batch.header.end();
        (self.visit)(batch)
    }

    /// Breaks unless the corrupt batches all lie before those that are wanted.
    fn note_corruption(
        &mut self,
        site: Site,
        offsets: Range<Offset>,
        header: Option<BatchHeader>,
    ) -> Flow {
        let flow = if offsets.end > self.next() { Flow::Break(()) } else { Flow::Continue(()) };
        self.pass(offsets.start);
        self.walk.corruption.push(Corruption {
            replica_id: self.walk.replica_id,
            site,
            offsets,
            header,
        });
        flow
    }

    /// What has been gathered takes no I/O, and would be read again if it were left.
    fn is_turn_over(&self) -> bool {
        self.walk.gathered.last().is_none_or(|last| last.end <= self.next()) && self.turn.is_over()
    }

    /// Records that there is nothing more to return before this offset.
    fn pass(&mut self, offset: Offset) {
        self.walk.range.start = self.next().max(offset.min(self.walk.range.end));
    }

    /// The first offset that has not been gone through yet.
    fn next(&self) -> Offset {
        self.walk.range.start
    }
}
