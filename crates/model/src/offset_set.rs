//! A set of offsets, kept as ranges.
//!
//! # Invariant
//!
//! The ranges are ascending, not empty, and neither overlap nor touch.

use std::ops::Range;

use crate::Offset;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OffsetSet(Vec<Range<Offset>>);

impl OffsetSet {
    pub fn ranges(&self) -> &[Range<Offset>] {
        &self.0
    }

    pub fn into_ranges(self) -> Vec<Range<Offset>> {
        self.0
    }

    pub fn contains(&self, offset: Offset) -> bool {
        let next = self.0.get(self.0.partition_point(|it| it.end <= offset));
        next.is_some_and(|it| it.start <= offset)
    }

    pub fn add(&mut self, mut range: Range<Offset>) {
        if range.is_empty() {
            return;
        }
        let first = self.0.partition_point(|old| old.end < range.start);
        let last = self.0.partition_point(|old| old.start <= range.end);
        for old in &self.0[first..last] {
            range = range.start.min(old.start)..range.end.max(old.end);
        }
        self.0.splice(first..last, [range]);
    }

    pub fn remove(&mut self, range: Range<Offset>) {
        if !range.is_empty() {
            self.0 = intersection(&self.0, &[Offset::ZERO..range.start, range.end..Offset::MAX]);
        }
    }
}

impl FromIterator<Range<Offset>> for OffsetSet {
    fn from_iter<I: IntoIterator<Item = Range<Offset>>>(ranges: I) -> Self {
        let mut set = Self::default();
        ranges.into_iter().for_each(|range| set.add(range));
        set
    }
}

/// The parts of `these` that lie in `those`, which must be ascending and disjoint.
pub fn intersection(these: &[Range<Offset>], those: &[Range<Offset>]) -> Vec<Range<Offset>> {
    let overlaps = these.iter().flat_map(|this| {
        let later = &those[those.partition_point(|that| that.end <= this.start)..];
        let overlapping = later.iter().take_while(|that| that.start < this.end);
        overlapping.map(|that| this.start.max(that.start)..this.end.min(that.end))
    });
    overlaps.filter(|it| !it.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn ranges_behave_as_a_set_of_offsets(edits: Vec<(bool, u8, u8)>) {
            let mut gaps = OffsetSet::default();
            let mut lacking = [false; 256];
            for (add, from, to) in edits {
                let range = Offset::new(from.into())..Offset::new(to.into());
                if add { gaps.add(range) } else { gaps.remove(range) }
                (from..to).for_each(|offset| lacking[usize::from(offset)] = add);
            }
            let listed = gaps.ranges().iter().flat_map(|gap| gap.start.get()..gap.end.get());
            prop_assert!(listed.eq((0..256).filter(|&offset| lacking[offset as usize])));
            prop_assert!(gaps.ranges().windows(2).all(|pair| pair[0].end < pair[1].start));
        }
    }
}
