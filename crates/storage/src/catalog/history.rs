//! A replica's *history*: its segments, and which of them holds which offsets.
//!
//! An *extent* is a range of offsets that is read from one segment.
//!
//! # Invariant
//!
//! Extents are disjoint, and each lies within the range of its segment. A segment is read only
//! within its extents. So corruption removes a range from the extents, and a repair or a compaction
//! assigns a range to another segment. A segment is released as soon as it has no extent left.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use hawser_model::Offset;
use hawser_model::prefetch::prefetch;

use super::segments::Segments;
use super::transient::Transient;
use crate::name::{FileId, JournalId};
use crate::segment::{Segment, Sorted};

/// A clone shares its maps, until one of the two changes.
#[derive(Clone, Default)]
pub struct History {
    /// By first offset.
    extents: Arc<BTreeMap<Offset, Extent>>,
    segments: Segments,
    /// The segments that have been released, until their files have been marked as garbage.
    pub released: Transient<Vec<FileId>>,
}

#[derive(Clone, Copy)]
struct Extent {
    end: Offset,
    segment: FileId,
}

hawser_format::schema! {
    struct History {
        0 extents: Arc<BTreeMap<Offset, Extent>>, 1 segments: Segments,
        2 released: Transient<Vec<FileId>>,
    }
    fixed Extent { end: Offset, segment: FileId }
}

impl History {
    pub fn bytes(&self) -> u64 {
        self.segments.bytes()
    }

    pub fn segments(&self) -> &BTreeMap<FileId, Box<Segment>> {
        &self.segments
    }

    /// Whether the module's invariant holds, with no offset from `end` on.
    pub fn is_consistent(&self, end: Offset) -> bool {
        let mut reached = Offset::ZERO;
        self.segments.iter().all(|(&id, it)| id == it.id && it.is_consistent() && it.end <= end)
            && self.extents.iter().all(|(&start, extent)| {
                let is_within = |it: &Segment| it.start <= start && extent.end <= it.end;
                (std::mem::replace(&mut reached, extent.end)..extent.end).contains(&start)
                    && self.segments.get(&extent.segment).is_some_and(|it| is_within(it))
            })
    }

    /// Whether a segment that is wholly in its file is new, or continues one at `from`.
    pub fn may_store(&self, from: Offset, segment: &Segment) -> bool {
        let continues = |earlier: &Segment| earlier.range() == (segment.start..from);
        segment.unsorted.is_none()
            && segment.is_consistent()
            && segment.range().contains(&from)
            && self.segments.get(&segment.id).is_none_or(|it| continues(it))
    }

    /// See [`Segment::note_sorted`]. The segment may have been released meanwhile.
    pub fn note_sorted(&mut self, id: FileId, sorted: Sorted, rest: JournalId) {
        if let Some(mut segment) = self.segments.get(&id).map(|it| **it) {
            segment.note_sorted(sorted, rest);
            self.segments.put(segment);
        }
    }

    /// Makes a segment that is wholly in the journal the unsorted part of the one before it, if that is wholly
    /// in its file and `may_be` so large. Returns that one.
    pub fn join_to_sorted(
        &mut self,
        id: FileId,
        may_be: impl Fn(&Segment) -> bool,
    ) -> Option<FileId> {
        let later = **self.segments.get(&id).filter(|it| it.sorted.end == it.start)?;
        self.extents.get(&later.start).filter(|it| (it.segment, it.end) == (id, later.end))?;
        let earlier = self.ending_at(later.start).filter(|it| it.unsorted.is_none())?;
        let joined = Some(earlier.followed_by(&later)?).filter(may_be)?;
        self.segments.remove(id);
        // A copy that ran out of space may have begun its file.
        self.released.0.push(id);
        Arc::make_mut(&mut self.extents).remove(&later.start);
        self.store(later.start, joined);
        Some(joined.id)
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
        extents.map(|(&start, extent)| (start..extent.end, &*self.segments[&extent.segment]))
    }

    pub fn prefetch_last_extent(&self) {
        self.extents.values().next_back().into_iter().for_each(prefetch);
    }

    /// The segment that ends at this offset, provided that its extent does too.
    pub fn ending_at(&self, end: Offset) -> Option<&Segment> {
        let (_, extent) = self.extents.range(..end).next_back()?;
        Some(&*self.segments[&extent.segment]).filter(|found| extent.end == end && found.end == end)
    }

    /// Registers a new or grown segment, and assigns it the offsets from `from` to its end.
    pub fn store(&mut self, from: Offset, segment: Segment) {
        if self.extents.last_key_value().is_some_and(|(_, last)| last.end > from) {
            self.cut(from..segment.end, |_| true);
        }
        self.segments.put(segment);
        self.assign(from..segment.end, segment.id);
    }

    /// Gives a range that has no extent back to its segment, which is registered if it was released.
    pub fn restore(&mut self, range: Range<Offset>, segment: Segment) {
        if !self.segments.contains_key(&segment.id) {
            self.segments.put(segment);
        }
        let mut next = Arc::make_mut(&mut self.extents)
            .extract_if(range.end..=range.end, |_, it| it.segment == segment.id);
        let end = next.next().map_or(range.end, |(_, next)| next.end);
        self.assign(range.start..end, segment.id);
    }

    fn assign(&mut self, Range { start, end }: Range<Offset>, segment: FileId) {
        match Arc::make_mut(&mut self.extents).range_mut(..start).next_back() {
            Some((_, last)) if last.end == start && last.segment == segment => last.end = end,
            _ => _ = Arc::make_mut(&mut self.extents).insert(start, Extent { end, segment }),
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
            Arc::make_mut(&mut self.extents).remove(&extent.start);
            for kept in [extent.start..range.start, range.end..extent.end] {
                if !kept.is_empty() {
                    Arc::make_mut(&mut self.extents)
                        .insert(kept.start, Extent { end: kept.end, segment });
                }
            }
            self.release_if_unused(segment);
            lost.push(extent.start.max(range.start)..extent.end.min(range.end));
        }
        lost
    }

    /// Drops the extents that end at or before this offset.
    pub fn drop_before(&mut self, offset: Offset) {
        while let Some((_, &Extent { segment, .. })) =
            self.extents.first_key_value().filter(|it| it.1.end <= offset)
        {
            Arc::make_mut(&mut self.extents).pop_first();
            self.release_if_unused(segment);
        }
    }

    fn release_if_unused(&mut self, id: FileId) {
        if self.extents(self.segments[&id].range()).all(|(_, owner)| owner.id != id) {
            self.segments.remove(id);
            self.released.0.push(id);
        }
    }
}
