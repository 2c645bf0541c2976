//! The manifest: the list of earlier objects that each object carries in its head.
//!
//! It counts as an odometer does. An entry of height 0 is one object. Once the list ends in `fanout`
//! entries of one height, the next manifest has a single, higher entry in their place, which names
//! the last of their objects, since that object's own manifest lists them one by one.
//!
//! # Invariant
//!
//! A manifest has fewer than `fanout` entries of each height, so its size, the cost of extending it and
//! the requests for a search grow only with the logarithm of the history. An entry names only the object
//! at its own end, so deleting the oldest objects breaks no path to a later one.

use std::ops::Range;

use hawser_model::metadata::ManifestName;
use hawser_model::{LeaderEpoch, Offset, Timestamp};

use crate::command::ObjectSummary;

const LOST_HEIGHT: u8 = u8::MAX - 1;

/// What is known of a run of objects without reading them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    pub range: Range<Offset>,
    /// The size of all the partition's uploaded batches before the run, and up to its end.
    pub bytes: Range<u64>,
    pub last_appended_at: Timestamp,
    pub greatest_time: Timestamp,
    pub last_epoch: LeaderEpoch,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub summary: Summary,
    pub height: u8,
    /// With the next two, the rest of the name of the run's last object.
    start: Offset,
    head_bytes: u32,
    checksum: u64,
}

hawser_format::schema! {
    fixed Summary {
        range: Range<Offset>, bytes: Range<u64>, last_appended_at: Timestamp,
        greatest_time: Timestamp, last_epoch: LeaderEpoch,
    }
    fixed Entry { summary: Summary, height: u8, start: Offset, head_bytes: u32, checksum: u64 }
}

impl From<Summary> for ObjectSummary {
    fn from(Summary { range, bytes, last_appended_at, greatest_time, .. }: Summary) -> Self {
        Self { end: range.end, bytes: bytes.end - bytes.start, last_appended_at, greatest_time }
    }
}

impl Entry {
    pub fn of_object(name: ManifestName, summary: Summary) -> Self {
        let ManifestName { start, head_bytes, checksum, .. } = name;
        Self { summary, height: 0, start, head_bytes, checksum }
    }

    /// A run of lost objects, of which only the last one's name is known. It is higher than any entry in that
    /// object's head, so they can all be read once they have been put back.
    pub fn of_lost(name: ManifestName, summary: Summary) -> Self {
        Self { height: LOST_HEIGHT, ..Self::of_object(name, summary) }
    }

    /// The name of the run's last object, given any other name in its partition.
    pub fn name(&self, sibling: ManifestName) -> ManifestName {
        let Self { start, head_bytes, checksum, .. } = *self;
        ManifestName { end: self.summary.range.end, start, head_bytes, checksum, ..sibling }
    }
}

/// Replaces each full run at the end by one entry. All must be from the last object's manifest.
pub fn carry(entries: &mut Vec<Entry>, fanout: usize) {
    while let Some(first) = entries.len().checked_sub(fanout)
        && entries[first].height < LOST_HEIGHT
        && entries[first..].iter().all(|it| it.height == entries[first].height)
    {
        let joined = entries.drain(first..).reduce(|Entry { summary: earlier, .. }, mut entry| {
            let it = &mut entry.summary;
            (it.range.start, it.bytes.start) = (earlier.range.start, earlier.bytes.start);
            it.last_appended_at = it.last_appended_at.max(earlier.last_appended_at);
            it.greatest_time = it.greatest_time.max(earlier.greatest_time);
            entry
        });
        entries.extend(joined.map(|it| Entry { height: it.height.saturating_add(1), ..it }));
    }
}
