//! The stamps that a partition's former leaders may have made too early.
//!
//! A broker learns only from a controller's reply that its monotonic clock has stood still. If it
//! dies first, nobody knows when it truly made its last stamps. It is known only that no write of
//! its own could commit once the partition's next leader had taken over.
//!
//! # Invariant
//!
//! A stamp that a former leader made since a controller last confirmed its time counts as no
//! earlier than the start of the next leader.

use std::time::Duration;

use crate::time::Timestamp;

/// The most gaps that a partition keeps apart.
pub const MOST_LEADER_GAPS: usize = 3;
const OPEN: Timestamp = Timestamp::new(i64::MAX);

/// A span of the cluster time in which no leader of a partition is known to have had the right time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LeaderGap {
    pub(crate) from: Timestamp,
    pub(crate) until: Timestamp,
    /// If this stands for several gaps, the length of the longest. Otherwise it has no limit.
    pub(crate) longest: Option<Duration>,
}

/// A partition's gaps, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LeaderGaps {
    pub(crate) gaps: Vec<LeaderGap>,
}

impl LeaderGap {
    /// The latest time at which the stamp may truly have been made.
    pub(crate) fn postpone(self, stamp: Timestamp) -> Timestamp {
        match (self.from..self.until).contains(&stamp) {
            true => self.longest.map_or(self.until, |longest| self.until.min(stamp + longest)),
            false => stamp,
        }
    }

    fn length(self) -> Duration {
        self.longest.unwrap_or(self.until - self.from)
    }
}

impl LeaderGaps {
    /// The partition loses a leader whose time was last confirmed at `from`. While it has none,
    /// nothing that was stamped since grows older.
    pub fn open(&mut self, from: Timestamp) {
        if self.gaps.last().is_some_and(|last| last.until == OPEN) {
            return;
        }
        let mut gap = LeaderGap { from, until: OPEN, longest: None };
        while let Some(overlapped) =
            self.gaps.pop_if(|it| it.until >= gap.from && it.longest.is_none())
        {
            gap.from = gap.from.min(overlapped.from);
        }
        if self.gaps.len() >= MOST_LEADER_GAPS {
            self.merge_the_most_alike();
        }
        self.gaps.push(gap);
    }

    /// The partition has a new leader, which will have taken over by `until`. No stamp so far was
    /// made later, even if the cluster time has been set back since an earlier gap.
    pub fn close(&mut self, until: Timestamp) {
        self.gaps.iter_mut().for_each(|gap| gap.until = gap.until.min(until));
    }

    pub(crate) fn to_array(&self) -> [LeaderGap; MOST_LEADER_GAPS] {
        std::array::from_fn(|index| self.gaps.get(index).copied().unwrap_or_default())
    }

    /// Merging a long gap with a short one would make all that lies between them late by the long one.
    fn merge_the_most_alike(&mut self) {
        let ratio = |&second: &usize| {
            let [a, b] = [second - 1, second].map(|it| self.gaps[it].length().as_millis() + 1);
            a.max(b) / a.min(b)
        };
        let Some(index) = (1..self.gaps.len()).min_by_key(ratio) else { return };
        let (second, first) = (self.gaps.remove(index), &mut self.gaps[index - 1]);
        first.longest = Some(first.length().max(second.length()));
        (first.from, first.until) = (first.from.min(second.from), first.until.max(second.until));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gaps(spans: impl IntoIterator<Item = (i64, i64)>) -> LeaderGaps {
        let mut gaps = LeaderGaps::default();
        for (from, until) in spans {
            gaps.open(Timestamp::new(from));
            gaps.close(Timestamp::new(until));
        }
        gaps
    }

    fn postponed(gaps: &LeaderGaps, stamp: i64) -> i64 {
        let each = gaps.to_array().map(|gap| gap.postpone(Timestamp::new(stamp)).get());
        each.into_iter().fold(stamp, i64::max)
    }

    #[test]
    fn only_the_stamps_within_a_gap_count_from_its_end() {
        let gaps = gaps([(100, 150), (140, 200)]);
        assert_eq!([99, 100, 199, 201].map(|it| postponed(&gaps, it)), [99, 200, 200, 201]);
    }

    #[test]
    fn no_gap_reaches_beyond_the_next_leader_once_the_cluster_time_is_set_back() {
        let gaps = gaps([(100, 150), (200, 250), (300, 900), (1000, 1600), (10, 20)]);
        assert_eq!([120, 220, 400].map(|it| postponed(&gaps, it)), [120, 220, 400]);
    }

    #[test]
    fn a_long_gap_does_not_delay_what_is_written_between_many_later_short_ones() {
        let short = (1..100).map(|it| (100_000 * it, 100_000 * it + 10));
        let gaps = gaps([(0, 50_000)].into_iter().chain(short.clone()));

        assert_eq!(postponed(&gaps, 0), 50_000);
        for (from, until) in short {
            assert_eq!(postponed(&gaps, from), until);
            assert!(postponed(&gaps, from + 5000) <= from + 5010);
        }
    }
}
