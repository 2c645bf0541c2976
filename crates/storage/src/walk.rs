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

use std::io;
use std::mem::take;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use hawser_model::{Offset, ReplicaId, Timestamp};
use hawser_protocol::batch::{Batch, BatchHeader, PREFIX_BYTES};

use crate::catalog::{Catalog, Corruption, Log, Lost, Site, Source};
use crate::files::Files;
use crate::frame::{Frame, Scanner, Step, Stretch};
use crate::fs::Access;
use crate::journal::Run;
use crate::name::{FileId, JournalId, JournalPosition, Name};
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

    fn walk_journal(
        &mut self,
        segment: &Segment,
        unsorted: Unsorted,
        end: Offset,
    ) -> io::Result<Flow> {
        let mut cursor = self.cursor_in_journal(segment, unsorted);
        let flow = match self.find_journal_file(unsorted, &mut cursor)? {
            Flow::Continue(()) => self.walk_journal_files(unsorted, &mut cursor, end)?,
            over => over,
        };
        self.walk.cursor = Some(cursor);
        Ok(flow)
    }

    /// Bisects the journal's files, some of which may have no batch of this replica.
    fn find_journal_file(&mut self, unsorted: Unsorted, cursor: &mut Cursor) -> io::Result<Flow> {
        while cursor.low < cursor.high {
            let (middle, mut found) = ((cursor.low + cursor.high).div_ceil(2), None);
            for file in middle..=cursor.high {
                let Some(runs) = self.runs(JournalId(file))? else { return Ok(Flow::Break(())) };
                let runs = Run::within(&runs, JournalId(file), unsorted);
                found = runs.first().map(|first| (file, first.stretch.offsets.start));
                if found.is_some() {
                    break;
                }
            }
            match found.filter(|&(_, base)| base <= self.next()) {
                Some((file, base)) => {
                    (cursor.low, cursor.offset, cursor.earliest_file) =
                        (file, base, JournalId(file))
                }
                None => cursor.high = middle - 1,
            }
            if self.is_turn_over() {
                return Ok(Flow::Break(()));
            }
        }
        Ok(Flow::Continue(()))
    }

    fn walk_journal_files(
        &mut self,
        unsorted: Unsorted,
        cursor: &mut Cursor,
        end: Offset,
    ) -> io::Result<Flow> {
        while cursor.low <= unsorted.last.file.0 {
            let file = JournalId(cursor.low);
            if matches!(self.walk.purpose, Purpose::Sorting(before) if file >= before) {
                return Ok(Flow::Break(()));
            }
            let Some(runs) = self.runs(file)? else { return Ok(Flow::Break(())) };
            let runs = Run::within(&runs, file, unsorted);
            let flow = self.walk_runs(file, runs, *cursor, end)?;
            if flow.is_break() || self.next() >= end {
                return Ok(flow);
            }
            if let Some(last) = runs.last() {
                (cursor.offset, cursor.earliest_file) = (last.stretch.offsets.end, file);
            }
            (cursor.low, cursor.high) = (file.0 + 1, file.0 + 1);
            if self.is_turn_over() && file < unsorted.last.file {
                return Ok(Flow::Break(()));
            }
        }
        Ok(self.note_unlisted(cursor.earliest_file, unsorted.last.file, cursor.offset..end))
    }

    /// Goes through the runs in one journal file. The cursor is behind those in earlier files.
    fn walk_runs(
        &mut self,
        file: JournalId,
        runs: &[Run],
        Cursor { offset: mut reached, mut earliest_file, .. }: Cursor,
        end: Offset,
    ) -> io::Result<Flow> {
        let (behind, ahead) =
            runs.split_at(runs.partition_point(|it| it.stretch.offsets.end <= self.next()));
        if let Some(last) = behind.last() {
            (reached, earliest_file) = (last.stretch.offsets.end, file);
        }
        let (salt, mut on_file) = (self.files.folder.salt(Name::Journal(file)), None);
        for run @ Run { stretch, greatest_time } in ahead {
            if self.next() >= end {
                break;
            } else if stretch.offsets.start > self.next() {
                return Ok(self.note_unlisted(earliest_file, file, reached..stretch.offsets.start));
            }
            (reached, earliest_file) = (stretch.offsets.end, file);
            if *greatest_time < self.walk.earliest || self.walk.purpose == Purpose::FindingGaps {
                self.pass(reached.min(end));
                continue;
            }
            let mut in_memory;
            let scanner = match (self.gathered(file, run), &mut on_file) {
                (Some(bytes), _) => {
                    in_memory = Scanner::over(salt, stretch.bytes.start, bytes);
                    &mut in_memory
                }
                _ if !self.walk.gathered.is_empty() && self.walk.bytes > 0 => {
                    self.walk.has_outrun_gathered = true;
                    return Ok(Flow::Break(()));
                }
                (_, Some(scanner)) => scanner,
                (_, none) => none.insert(self.open_journal(file, ahead, end)?),
            };
            (scanner.end, scanner.read_ahead_bytes) = (stretch.bytes.end, run.bytes());
            let site = Site::Journal(file.at(stretch.bytes.start), file.at(stretch.bytes.end - 1));
            if self.walk_stretch(scanner, &mut stretch.clone(), end, site)?.is_break() {
                return Ok(Flow::Break(()));
            }
        }
        Ok(Flow::Continue(()))
    }

    fn gathered(&self, file: JournalId, run: &Run) -> Option<Bytes> {
        let (gathered, position) = (&self.walk.gathered, file.at(run.stretch.bytes.start));
        let bytes =
            &gathered[gathered.binary_search_by_key(&position, |it| it.position).ok()?].bytes;
        (bytes.len() as u64 == run.bytes()).then(|| bytes.clone())
    }

    /// Each run may be a read of its own from the device, so they are all asked for at once. Large ones
    /// are first looked for in the page cache, and otherwise read as a segment's file would be.
    fn open_journal(&self, id: JournalId, runs: &[Run], end: Offset) -> io::Result<Scanner> {
        const MOST_PREFETCHED_RUNS: usize = 64;
        let open = |access| Scanner::open(&self.files.folder, Name::Journal(id), access, 0);
        let (scanner, mut bytes) = (open(Access::Buffered)?, 0);
        let is_plain_read =
            self.walk.purpose == Purpose::Reading && self.walk.earliest == BEFORE_ALL_TIME;
        let Some(file) = scanner.file.as_ref().filter(|_| is_plain_read) else {
            return Ok(scanner);
        };
        let is_large = |run: &Run| run.bytes() >= self.files.options.large_run_bytes;
        // A page that is looked for is then read, so one says too little.
        let is_cached = |run: &Run| {
            (1..4).all(|n| file.is_cached(run.stretch.bytes.start + n * run.bytes() / 4))
        };
        if let Some(first) = runs.first().filter(|it| is_large(it))
            && self.walk.access == Access::Direct
        {
            return if is_cached(first) { Ok(scanner) } else { open(Access::Direct) };
        }
        for run @ Run { stretch, .. } in runs.iter().take(MOST_PREFETCHED_RUNS) {
            if bytes >= self.walk.bytes_left() || stretch.offsets.start >= end {
                break;
            } else if !(is_large(run) && is_cached(run)) {
                file.prefetch(stretch.bytes.clone());
            }
            bytes += run.bytes();
        }
        Ok(scanner)
    }

    /// The replica's runs in one journal file. `None` while the file's index is being rebuilt.
    fn runs(&self, file: JournalId) -> io::Result<Option<Arc<[Run]>>> {
        self.files.indexes.runs(&self.files.folder, file, self.walk.replica_id)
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

    fn cursor_in_journal(&self, segment: &Segment, unsorted: Unsorted) -> Cursor {
        let files = unsorted.first.file.0..unsorted.last.file.0;
        self.cursor_in(segment, true, files, segment.sorted.end)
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

    /// The catalog has these offsets in the journal, but no index lists them. They lie in the files
    /// from `first` to `last`.
    fn note_unlisted(&mut self, first: JournalId, last: JournalId, offsets: Range<Offset>) -> Flow {
        self.walk.has_met_unlisted = true;
        self.note_corruption(Site::Journal(first.at(0), last.at(u64::MAX)), offsets, None)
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
