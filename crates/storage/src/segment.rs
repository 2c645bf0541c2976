//! A segment: a file of one replica's committed batches, in order, and its index.
//!
//! # Invariant
//!
//! A segment only grows, and its first [`Segment::bytes`] bytes are frames that hold every batch
//! which the log has in its range. Whatever lies beyond is not committed, and may never be.

mod encoder;
mod frame;
mod index;
mod scanner;

use std::ops::Range;

use hawser_model::{Offset, ReplicaId, Timestamp};
use hawser_protocol::batch::BatchHeader;
use serde::{Deserialize, Serialize};

pub use self::encoder::Encoder;
pub use self::index::{Index, Slots};
pub use self::scanner::{Corruption, Cursor, Scanner, Step};
use crate::name::{FileId, Name};

pub const BEFORE_ALL_TIME: Timestamp = Timestamp::new(i64::MIN);
/// For retention, a record's timestamp counts as at most this far ahead of the append time.
/// Otherwise one producer whose clock is years ahead would stop retention for good.
const MOST_CLOCK_LEAD_MS: i64 = 3_600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub id: FileId,
    pub origin: Origin,
    pub start: Offset,
    pub end: Offset,
    /// The bytes of the file that are in use.
    pub bytes: u64,
    /// The size of its batches in Kafka's format, without our framing and padding.
    pub batch_bytes: u64,
    /// The greatest timestamp of any record.
    pub greatest_time: Timestamp,
    /// The same, but a batch without timestamps counts with the time of its append.
    pub greatest_known_time: Timestamp,
    /// When the first batch was appended, by the broker and not by its records' timestamps.
    pub first_appended_at: Timestamp,
    pub last_appended_at: Timestamp,
}

/// How a segment was written. It is only ever continued in the same way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    Journal,
    Fill,
    Compaction,
    /// Written directly, before its batches were committed, instead of through the journal.
    Bypass,
}

impl Segment {
    pub fn empty(id: FileId, origin: Origin, start: Offset) -> Self {
        Self {
            id,
            origin,
            start,
            end: start,
            bytes: 0,
            batch_bytes: 0,
            greatest_time: BEFORE_ALL_TIME,
            greatest_known_time: BEFORE_ALL_TIME,
            first_appended_at: BEFORE_ALL_TIME,
            last_appended_at: BEFORE_ALL_TIME,
        }
    }

    pub fn size(&self) -> u64 {
        self.bytes
    }

    pub fn range(&self) -> Range<Offset> {
        self.start..self.end
    }

    pub fn name(&self, replica_id: ReplicaId) -> Name {
        Name::Segment(replica_id, self.id)
    }

    pub fn names(&self, replica_id: ReplicaId) -> [Name; 2] {
        [self.name(replica_id), Name::Index(replica_id, self.id)]
    }

    /// The time from which retention counts the segment's age: its records' timestamps, or the
    /// append time where they have none. `None` if it holds no batch, as when compaction has
    /// emptied its range.
    pub fn retention_time(&self) -> Option<Timestamp> {
        Some(self.greatest_known_time.min(self.latest_plausible_time()?))
    }

    /// For retention, no record that was appended up to this segment's last batch counts as later
    /// than this.
    pub fn latest_plausible_time(&self) -> Option<Timestamp> {
        let latest = self.last_appended_at.get().saturating_add(MOST_CLOCK_LEAD_MS);
        (self.batch_bytes > 0).then_some(Timestamp::new(latest))
    }

    /// Accounts for a batch of this size, whose frame ends at this position in the file.
    pub fn note(&mut self, header: &BatchHeader, batch_bytes: u64, frame_end: u64) {
        if self.bytes == 0 {
            self.first_appended_at = header.appended_at;
        }
        self.bytes = frame_end;
        self.batch_bytes += batch_bytes;
        self.end = header.end();
        let time = header.contents.max_timestamp;
        let known_time = if time.get() < 0 { header.appended_at } else { time };
        self.greatest_time = self.greatest_time.max(time);
        self.greatest_known_time = self.greatest_known_time.max(known_time);
        self.last_appended_at = self.last_appended_at.max(header.appended_at);
    }
}
