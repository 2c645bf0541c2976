//! The scrub's I/O: checks a piece of a journal file or of a segment's file, past the page cache,
//! and repairs single flipped bits in place.

use std::io;

use hawser_model::{Offset, ReplicaId};

use crate::catalog::{Corruption, Site};
use crate::files::Files;
use crate::frame::{Scanner, Step, Stretch};
use crate::fs::Access;
use crate::name::{JournalId, JournalPosition, Name};
use crate::segment::Segment;

/// Checks a journal file run by run, as its index lists them. That checks the index too, and tells
/// which replica a corrupt batch belongs to. Between the runs it follows the frames' headers, since
/// an index that was rebuilt lacks the batches whose headers are destroyed.
pub struct JournalCheck {
    pub at: JournalPosition,
    /// The runs that are left, the next one last. `None` until the index has been read.
    runs: Option<Vec<(ReplicaId, Stretch)>>,
    /// Where the file ends, according to the catalog.
    end: u64,
    /// Whether the index may lack batches that the catalog has in this file.
    pub is_suspect: bool,
}

pub struct SegmentCheck {
    pub replica_id: ReplicaId,
    pub segment: Segment,
    pub rest: Stretch,
    /// After a restart the position may not be where a frame begins.
    is_aligned: bool,
}

impl JournalCheck {
    pub fn new(at: JournalPosition, end: u64) -> Self {
        Self { at, runs: None, end, is_suspect: false }
    }

    pub fn is_done(&self) -> bool {
        self.runs.as_ref().is_some_and(Vec::is_empty) && self.at.byte >= self.end
    }

    /// Checks about this many more bytes, and returns how many it did check.
    pub fn advance(
        &mut self,
        files: &Files,
        bytes: u64,
        found: &mut Vec<Corruption>,
    ) -> io::Result<u64> {
        let (file, from): (JournalId, _) = (self.at.file, self.at.byte);
        if self.runs.is_none() {
            self.runs = files.indexes.whole(&files.folder, file)?.map(|index| {
                let runs = index
                    .runs
                    .into_iter()
                    .flat_map(|(id, runs)| runs.into_iter().map(move |it| (id, it.stretch)));
                let mut runs =
                    Vec::from_iter(runs.filter(|(_, stretch)| stretch.bytes.start >= from));
                runs.sort_unstable_by_key(|(_, stretch)| std::cmp::Reverse(stretch.bytes.start));
                runs
            });
        }
        let Some(runs) = &mut self.runs else { return Ok(0) };
        let end = runs.first().map_or(self.end, |(_, last)| last.bytes.end.max(self.end));
        let mut scanner = Scanner::open(&files.folder, Name::Journal(file), Access::Direct, end)?;
        scanner.read_ahead_bytes = bytes;
        while self.at.byte < from + bytes {
            let next_run = runs.last().map_or(end, |(_, next)| next.bytes.start);
            if self.at.byte < next_run {
                let frame = scanner.frame_at(self.at.byte)?;
                self.is_suspect |= frame.is_none();
                self.at.byte = frame.map_or(next_run, |frame| frame.body.end.min(next_run));
                continue;
            }
            let Some((replica_id, mut stretch)) = runs.pop() else { break };
            let site = Site::Journal(file.at(stretch.bytes.start), file.at(stretch.bytes.end - 1));
            check(&mut scanner, &mut stretch, u64::MAX, (replica_id, site), found)?;
            self.at.byte = stretch.bytes.end;
        }
        scanner.write_back(&files.folder, Name::Journal(file))?;
        Ok(self.at.byte - from)
    }
}

impl SegmentCheck {
    pub fn new(replica_id: ReplicaId, segment: Segment, position: u64) -> Self {
        let bytes = position.min(segment.sorted.bytes)..segment.sorted.bytes;
        let rest = Stretch { bytes, offsets: segment.start..segment.sorted.end };
        Self { replica_id, segment, rest, is_aligned: position == 0 }
    }

    pub fn is_done(&self) -> bool {
        self.rest.bytes.is_empty()
    }

    /// Checks about this many more bytes, and returns how many it did check.
    pub fn advance(
        &mut self,
        files: &Files,
        bytes: u64,
        found: &mut Vec<Corruption>,
    ) -> io::Result<u64> {
        let (name, rest) = (self.segment.name(self.replica_id), &mut self.rest);
        let mut scanner = Scanner::open(&files.folder, name, Access::Direct, rest.bytes.end)?;
        scanner.read_ahead_bytes = bytes;
        let from = rest.bytes.start;
        if !std::mem::replace(&mut self.is_aligned, true) {
            let first = scanner.search(rest.bytes.clone())?;
            let first =
                first.and_then(|frame| Some((frame.position, frame.entry.batch_header()?.base)));
            (rest.bytes.start, rest.offsets.start) = first.unwrap_or((rest.bytes.end, Offset::MAX));
        }
        check(
            &mut scanner,
            rest,
            from + bytes,
            (self.replica_id, Site::Segment(self.segment.id)),
            found,
        )?;
        scanner.write_back(&files.folder, name)?;
        Ok(rest.bytes.start - from)
    }
}

/// Checks the frames of a stretch that begin before the position `until`.
fn check(
    scanner: &mut Scanner,
    rest: &mut Stretch,
    until: u64,
    (replica_id, site): (ReplicaId, Site),
    found: &mut Vec<Corruption>,
) -> io::Result<()> {
    while rest.bytes.start < until {
        let (offsets, header) = match scanner.step(rest)? {
            Step::Batch(header, frame) if scanner.batch(header, &frame)?.is_some() => continue,
            Step::Batch(header, _) => (header.base..header.end(), Some(header)),
            Step::Corrupt(offsets) => (offsets, None),
            Step::End => break,
        };
        found.push(Corruption { replica_id, site, offsets, header });
    }
    Ok(())
}
