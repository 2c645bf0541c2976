//! A segment: a stretch of one replica's committed batches, which expires as a whole.
//!
//! A segment begins in the journal, where its batches lie among those of other replicas. Sorting
//! may move them, oldest first, to a file of the segment's own. Backfill and compaction write straight
//! to such a file.
//!
//! # Invariant
//!
//! The batches before [`Sorted::end`] are in the segment's file, in order. The rest are the
//! replica's batches with those offsets between [`Unsorted::first`] and [`Unsorted::last`] in the
//! journal. No truncated batch can be taken for one of them, because a truncation begins a new
//! segment.

use std::ops::Range;

use hawser_model::{Offset, ReplicaId, Timestamp};
use hawser_protocol::batch::BatchHeader;

use crate::name::{FileId, JournalId, JournalPosition, Name};
use crate::options::Options;

pub const BEFORE_ALL_TIME: Timestamp = Timestamp::new(i64::MIN);
/// The most that a segment's unsorted batches span.
pub const MOST_JOURNAL_FILES: u64 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment {
    pub id: FileId,
    pub origin: Origin,
    pub start: Offset,
    pub end: Offset,
    pub sorted: Sorted,
    pub unsorted: Option<Unsorted>,
    /// The size of its batches in Kafka's format, without our framing.
    pub batch_bytes: u64,
    /// The greatest timestamp of any record.
    pub greatest_time: Timestamp,
    /// When the first batch was appended, by the cluster time and not by its records' timestamps.
    pub first_appended_at: Timestamp,
    pub last_appended_at: Timestamp,
}

/// Where a segment's batches came from. It is only ever continued from the same source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Append,
    Fill,
    Compaction,
}

/// The part of a segment that is in its own file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sorted {
    pub end: Offset,
    /// The bytes of the file that are in use. While there are none, the file need not exist.
    pub bytes: u64,
    pub greatest_time: Timestamp,
}

/// The part of a segment that is still in the journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unsorted {
    /// At or before the first batch's frame.
    pub first: JournalPosition,
    /// Where the last batch's frame begins.
    pub last: JournalPosition,
    /// About how much of the journal the frames take.
    pub bytes: u64,
    /// About how many runs of consecutive frames they lie in. Zero if that is not known.
    pub runs: u64,
}

hawser_format::schema! {
    struct Segment {
        0 id: FileId, 1 origin: Origin, 2 start: Offset, 3 end: Offset, 4 sorted: Sorted,
        5 unsorted: Option<Unsorted>, 6 batch_bytes: u64, 7 greatest_time: Timestamp,
        9 first_appended_at: Timestamp, 10 last_appended_at: Timestamp,
    }
    enum Origin { 0 Append, 1 Fill, 2 Compaction }
    struct Sorted { 0 end: Offset, 1 bytes: u64, 2 greatest_time: Timestamp }
    struct Unsorted { 0 first: JournalPosition, 1 last: JournalPosition, 2 bytes: u64, 3 runs: u64 [optional] }
}

impl Segment {
    pub fn empty(id: FileId, origin: Origin, start: Offset) -> Self {
        Self {
            id,
            origin,
            start,
            end: start,
            sorted: Sorted { end: start, bytes: 0, greatest_time: BEFORE_ALL_TIME },
            unsorted: None,
            batch_bytes: 0,
            greatest_time: BEFORE_ALL_TIME,
            first_appended_at: BEFORE_ALL_TIME,
            last_appended_at: BEFORE_ALL_TIME,
        }
    }

    /// The bytes that it takes, in its file and in the journal.
    pub fn size(&self) -> u64 {
        self.sorted.bytes.saturating_add(self.unsorted.map_or(0, |unsorted| unsorted.bytes))
    }

    /// Whether its fields agree with each other.
    pub fn is_consistent(&self) -> bool {
        let is_ordered = self.start <= self.sorted.end && self.sorted.end <= self.end;
        is_ordered
            && self.unsorted.map_or(
                self.sorted.end == self.end,
                |Unsorted { first, last, .. }| {
                    first <= last && last.file.0 - first.file.0 < MOST_JOURNAL_FILES
                },
            )
    }

    pub fn range(&self) -> Range<Offset> {
        self.start..self.end
    }

    pub fn name(&self, replica_id: ReplicaId) -> Name {
        Name::Segment(replica_id, self.id)
    }

    /// Accounts for one more batch, wherever it is stored.
    pub fn note(&mut self, header: &BatchHeader, batch_bytes: u64) {
        if self.batch_bytes == 0 {
            self.first_appended_at = header.appended_at;
        }
        self.batch_bytes += batch_bytes;
        self.end = header.end();
        let time = header.contents.max_timestamp;
        self.greatest_time = self.greatest_time.max(time);
        self.last_appended_at = self.last_appended_at.max(header.appended_at);
    }

    /// Records that the file has grown, and that what is left begins no earlier than in `rest`.
    pub fn note_sorted(&mut self, sorted: Sorted, rest: JournalId) {
        let moved_bytes = sorted.bytes - self.sorted.bytes;
        self.sorted = sorted;
        self.unsorted = self.unsorted.filter(|_| sorted.end < self.end).map(|it| Unsorted {
            first: rest.at(0).clamp(it.first, it.last),
            bytes: it.bytes.saturating_sub(moved_bytes),
            runs: it.runs.saturating_sub(moved_bytes / it.run_bytes().max(1)),
            ..it
        });
    }

    /// With the batches of the segment that begins where this one ends. `None` unless both were appended.
    pub fn followed_by(&self, later: &Self) -> Option<Self> {
        let is_appended = |it: &Self| it.origin == Origin::Append && it.batch_bytes > 0;
        (is_appended(self) && is_appended(later)).then(|| Self {
            end: later.end,
            unsorted: later.unsorted,
            batch_bytes: self.batch_bytes + later.batch_bytes,
            greatest_time: self.greatest_time.max(later.greatest_time),
            last_appended_at: self.last_appended_at.max(later.last_appended_at),
            ..*self
        })
    }

    /// Ends a segment that is wholly in its file at this offset, which may be beyond its last batch.
    pub fn ending_at(self, end: Offset) -> Self {
        Self { end, sorted: Sorted { end, ..self.sorted }, ..self }
    }
}

impl Unsorted {
    /// With no size yet.
    pub fn between(first: JournalPosition, last: JournalPosition) -> Self {
        Self { first, last, bytes: 0, runs: 0 }
    }

    /// Whether its runs are so large that sorting would not make them quicker to read.
    pub fn is_settled(&self, options: &Options) -> bool {
        self.run_bytes() >= options.large_run_bytes.max(1)
    }

    fn run_bytes(&self) -> u64 {
        self.bytes.checked_div(self.runs).unwrap_or(0)
    }

    /// Whether one of its frames may begin between these positions, both included.
    pub fn overlaps(&self, first: JournalPosition, last: JournalPosition) -> bool {
        first <= self.last && self.first <= last
    }
}
