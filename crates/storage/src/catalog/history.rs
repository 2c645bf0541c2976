//! A replica's *history*: its committed batches in segments, and which segment holds which offsets.
//!
//! An *extent* is a range of offsets that is read from one segment.
//!
//! # Invariant
//!
//! Extents are disjoint, and each lies within the range of its segment. A segment is read only
//! within its extents. So corruption removes a range from the extents, and a repair or a compaction
//! assigns a range to another segment. A segment with no extent left is garbage.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_model::Offset;
use serde::{Deserialize, Serialize};

use crate::name::FileId;
use crate::segment::Segment;

#[derive(Default, Serialize, Deserialize)]
pub struct History {
    /// By first offset.
    extents: BTreeMap<Offset, Extent>,
    segments: BTreeMap<FileId, Segment>,
    bytes: u64,
    /// Segments that have lost an extent, perhaps their last.
    #[serde(skip)]
    maybe_unused: Vec<FileId>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Extent {
    end: Offset,
    segment: FileId,
}

impl History {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn segments(&self) -> &BTreeMap<FileId, Segment> {
        &self.segments
    }

    /// The whole of each extent that overlaps the range, in order.
    pub fn extents(
        &self,
        range: Range<Offset>,
    ) -> impl DoubleEndedIterator<Item = (Range<Offset>, &Segment)> {
        let straddling = self.extents.range(..range.start).next_back();
        let straddling = straddling.filter(|(_, extent)| extent.end > range.start);
        let first = straddling.map_or(range.start, |(&start, _)| start);
        let end = if range.is_empty() { first } else { range.end };
        let extents = self.extents.range(first..end);
        extents.map(|(&start, extent)| (start..extent.end, &self.segments[&extent.segment]))
    }

    /// The segment that ends at this offset, provided that its extent does too.
    pub fn ending_at(&self, end: Offset) -> Option<&Segment> {
        let (_, extent) = self.extents.range(..end).next_back()?;
        Some(&self.segments[&extent.segment]).filter(|found| extent.end == end && found.end == end)
    }

    /// Registers a segment that holds nothing committed yet, unless it is known already.
    pub fn expect(&mut self, segment: Segment) {
        self.segments.entry(segment.id).or_insert_with(|| {
            self.maybe_unused.push(segment.id);
            segment
        });
    }

    /// Registers a new or grown segment, and assigns the range to it.
    pub fn store(&mut self, segment: Segment, range: Range<Offset>) {
        self.cut(range.clone(), |_| true);
        let earlier = self.segments.insert(segment.id, segment);
        self.bytes = self.bytes + segment.size() - earlier.map_or(0, |earlier| earlier.size());
        match self.extents.range_mut(..range.start).next_back() {
            Some((_, last)) if last.end == range.start && last.segment == segment.id => {
                last.end = range.end;
            }
            _ => {
                _ = self.extents.insert(range.start, Extent { end: range.end, segment: segment.id })
            }
        }
    }

    /// Removes the range from the extents of the chosen segments. Returns the parts that were
    /// removed.
    pub fn cut(
        &mut self,
        range: Range<Offset>,
        chosen: impl Fn(&Segment) -> bool,
    ) -> Vec<Range<Offset>> {
        let hit = self.extents(range.clone()).filter(|(_, segment)| chosen(segment));
        let hit: Vec<_> = hit.map(|(extent, segment)| (extent, segment.id)).collect();
        let mut lost = Vec::new();
        for (extent, segment) in hit {
            self.extents.remove(&extent.start);
            self.maybe_unused.push(segment);
            for kept in [extent.start..range.start, range.end..extent.end] {
                if !kept.is_empty() {
                    self.extents.insert(kept.start, Extent { end: kept.end, segment });
                }
            }
            lost.push(extent.start.max(range.start)..extent.end.min(range.end));
        }
        lost
    }

    /// Drops the extents that end at or before `retained_from`. Returns the segments that have no
    /// extent left, except for the `growing` ones, which are about to be given another.
    pub fn release(&mut self, retained_from: Offset, growing: &[FileId]) -> Vec<Segment> {
        while let Some(first) =
            self.extents.first_entry().filter(|first| first.get().end <= retained_from)
        {
            self.maybe_unused.push(first.remove().segment);
        }
        let mut released = Vec::new();
        for id in std::mem::take(&mut self.maybe_unused) {
            let Some(&segment) = self.segments.get(&id) else { continue };
            if growing.contains(&id) {
                self.maybe_unused.push(id);
            } else if self.extents(segment.range()).all(|(_, owner)| owner.id != id) {
                self.segments.remove(&id);
                self.bytes -= segment.size();
                released.push(segment);
            }
        }
        released
    }

    pub fn recheck_every_segment(&mut self) {
        self.maybe_unused = self.segments.keys().copied().collect();
    }
}
