//! A replica's gaps: the ranges of offsets that it has jumped over or found corrupt.
//!
//! # Invariant
//!
//! The ranges are ascending, not empty, and neither overlap nor touch.

use std::ops::Range;

use hawser_model::Offset;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Gaps(Vec<Range<Offset>>);

impl Gaps {
    pub fn ranges(&self) -> &[Range<Offset>] {
        &self.0
    }

    pub fn contains(&self, offset: Offset) -> bool {
        let next = self.0.get(self.0.partition_point(|gap| gap.end <= offset));
        next.is_some_and(|gap| gap.start <= offset)
    }

    pub fn add(&mut self, mut gap: Range<Offset>) {
        if gap.is_empty() {
            return;
        }
        let first = self.0.partition_point(|old| old.end < gap.start);
        let last = self.0.partition_point(|old| old.start <= gap.end);
        for old in &self.0[first..last] {
            gap = gap.start.min(old.start)..gap.end.max(old.end);
        }
        self.0.splice(first..last, [gap]);
    }

    pub fn remove(&mut self, range: Range<Offset>) {
        if range.is_empty() {
            return;
        }
        let remains = |gap: &Range<Offset>| {
            [gap.start..gap.end.min(range.start), gap.start.max(range.end)..gap.end]
        };
        self.0 = self.0.iter().flat_map(remains).filter(|gap| !gap.is_empty()).collect();
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn gaps_behave_as_a_set_of_offsets(edits: Vec<(bool, u8, u8)>) {
            let mut gaps = Gaps::default();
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
