//! Which segment holds which offsets of one replica.
//!
//! # Invariant
//!
//! Extents are disjoint, and each lies within the range of its segment. A segment is believed
//! only within its extents: so damage is cutting a range out, and a repair or a compaction is
//! laying another segment over it. A segment with no extent left is garbage.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_model::Offset;
use serde::{Deserialize, Serialize};

use crate::name::FileId;
use crate::segment::{Origin, Segment};
use crate::volume::Generation;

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

    pub fn pointer_segments(&self) -> impl Iterator<Item = (Generation, &Segment)> {
        self.segments.values().filter_map(|segment| match segment.origin {
            Origin::Pointers(generation) => Some((generation, segment)),
            _ => None,
        })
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

    /// The segment that ends at this offset, and is believed up to there.
    pub fn ending_at(&self, end: Offset) -> Option<&Segment> {
        let (_, extent) = self.extents.range(..end).next_back()?;
        Some(&self.segments[&extent.segment]).filter(|found| extent.end == end && found.end == end)
    }

    /// Notes a segment that holds nothing committed yet, unless it is known already.
    pub fn expect(&mut self, segment: Segment) {
        self.segments.entry(segment.id).or_insert_with(|| {
            self.maybe_unused.push(segment.id);
            segment
        });
    }

    /// Notes a new or grown segment, and lays it over the range.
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

    /// Stops believing the chosen segments within the range. Returns what they held of it.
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

    /// Drops the extents that end by `retained_from`, and hands over the segments that have none left,
    /// except for those that are about to be given another.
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
