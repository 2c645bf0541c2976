//! The part of a walk that is still in the journal, which it finds by the journal files' indexes.

use super::{Cursor, Flow, Purpose, Walker};
use crate::catalog::Site;
use crate::frame::Scanner;
use crate::fs::Access;
use crate::journal::Run;
use crate::name::{JournalId, Name};
use crate::segment::{BEFORE_ALL_TIME, Segment, Unsorted};
use bytes::Bytes;
use hawser_model::Offset;
use std::io;
use std::ops::Range;
use std::sync::Arc;

impl Walker<'_> {
    pub(super) fn walk_journal(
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
    pub(super) fn find_journal_file(
        &mut self,
        unsorted: Unsorted,
        cursor: &mut Cursor,
    ) -> io::Result<Flow> {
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
        for (place, run @ Run { stretch, greatest_time }) in ahead.iter().enumerate() {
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
            if self.walk.is_read_once && scanner.access == Access::Direct {
                scanner
                    .load_ahead(stretch.bytes.clone(), self.adjoining(&ahead[place..], end).end)?;
            }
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

    /// The bytes of the first run, and of those that the walk will take straight after it.
    fn adjoining(&self, runs: &[Run], end: Offset) -> Range<u64> {
        let mut bytes = runs[0].stretch.bytes.clone();
        for Run { stretch, .. } in &runs[1..] {
            let fits = stretch.bytes.end - bytes.start <= self.walk.bytes_left();
            if stretch.bytes.start != bytes.end || stretch.offsets.start >= end || !fits {
                break;
            }
            bytes.end = stretch.bytes.end;
        }
        bytes
    }

    /// Each run may be a read of its own from the device, so they are all asked for at once. Large ones
    /// are first looked for in the page cache. Filling that takes eight times the CPU of a direct read, so
    /// it is left to those that others will want (`journal/cold-reads.md`).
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
        let presence = |Range { start, end }| {
            let mut found = (1..4).map(|n| file.is_cached(start + n * (end - start) / 4));
            found.find(|it| *it != Some(true)).unwrap_or(Some(true))
        };
        let is_cached = |run: &Run| presence(run.stretch.bytes.clone()) == Some(true);
        if self.walk.is_read_once
            && let first = self.adjoining(runs, end)
            && first.end - first.start >= self.files.options.large_run_bytes
        {
            match presence(first) {
                Some(false) => return open(Access::Direct),
                Some(true) if runs[0].bytes() >= self.walk.bytes_left() / 2 => return Ok(scanner),
                _ => {}
            }
        }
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

    pub(super) fn cursor_in_journal(&self, segment: &Segment, unsorted: Unsorted) -> Cursor {
        let files = unsorted.first.file.0..unsorted.last.file.0;
        self.cursor_in(segment, true, files, segment.sorted.end)
    }

    /// The catalog has these offsets in the journal, but no index lists them. They lie in the files
    /// from `first` to `last`.
    fn note_unlisted(&mut self, first: JournalId, last: JournalId, offsets: Range<Offset>) -> Flow {
        self.walk.has_met_unlisted = true;
        self.note_corruption(Site::Journal(first.at(0), last.at(u64::MAX)), offsets, None)
    }
}
