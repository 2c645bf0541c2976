//! Chooses the range of producer ids for each process that registers as a broker.
//!
//! # Invariant
//!
//! One branch of the metadata gives out no range twice, until it has used them all. Two branches
//! know nothing of each other, so only chance can keep their ranges apart. Each looks for an unused
//! range from its Raft term on, and a new branch begins in a term that is drawn at random.

use std::ops::Range;

use super::Cluster;
use crate::{ProducerId, ProducerRange};

const ALL: Range<u32> = 0..ProducerRange::COUNT;

/// Runs of ranges, in order and not touching. Each restart of the quorum may add one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UsedRanges {
    runs: Vec<Range<u32>>,
}

hawser_format::schema! {
    struct UsedRanges { 0 runs: Vec<Range<u32>> }
}

impl UsedRanges {
    /// Whether Hawser has issued this id, but from none of these ranges.
    pub fn precede(&self, id: ProducerId) -> bool {
        id.origin().is_some_and(|(range, _)| !self.runs.iter().any(|it| it.contains(&range.get())))
    }

    fn add(&mut self, new: Range<u32>) {
        let touches = |run: &mut Range<u32>| run.start <= new.end && new.start <= run.end;
        let join = |a: Range<u32>, b: Range<u32>| a.start.min(b.start)..a.end.max(b.end);
        let joined = self.runs.extract_if(.., touches).fold(new.clone(), join);
        let run = if joined == ALL { new } else { joined };
        self.runs.insert(self.runs.partition_point(|it| it.start < run.start), run);
    }

    /// The first from `range` on that is unused. The last range is followed by the first.
    fn first_unused(&self, range: u32) -> u32 {
        let run_of = |range| self.runs.iter().find(|run| run.contains(&range));
        let pass_run = |range| run_of(range).map_or(range, |run| run.end % ALL.end);
        pass_run(pass_run(range))
    }
}

impl Cluster {
    /// For the next process to register, or to have its range renewed.
    pub fn next_producer_range(&self) -> ProducerRange {
        let from = (self.position.term % u64::from(ALL.end)) as u32;
        ProducerRange::new(self.used_ranges().first_unused(from))
    }

    /// The ranges that were given out before `Record::NewFingerprints`, and so perhaps at an earlier
    /// feature level. `None` until that record.
    pub fn earlier_ranges(&self) -> Option<&UsedRanges> {
        self.earlier_ranges.as_ref()
    }

    pub(super) fn set_earlier_ranges(&mut self) {
        self.earlier_ranges = self.earlier_ranges.take().or(Some(self.used_ranges()));
    }

    pub(super) fn use_producer_range(&mut self, range: ProducerRange) {
        self.used_ranges = self.used_ranges();
        if self.used_ranges.first_unused(range.get()) == range.get() {
            self.reused_names.chosen(range);
        }
        self.used_ranges.add(range.get()..range.get() + 1);
    }

    pub(super) fn skip_producer_ranges_of(&mut self, other: &Self) {
        if !other.used_ranges.runs.is_empty() {
            self.used_ranges = self.used_ranges();
            other.used_ranges.runs.iter().for_each(|run| self.used_ranges.add(run.clone()));
        }
    }

    /// Until the first range is chosen, those of all broker epochs count as used.
    fn used_ranges(&self) -> UsedRanges {
        let mut used = self.used_ranges.clone();
        if used.runs.is_empty() {
            used.add(0..ProducerRange::of(self.last_broker_epoch).get() + 1);
        }
        used
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BrokerEpoch;

    fn after_seven_broker_epochs() -> Cluster {
        let last_broker_epoch = BrokerEpoch::new(7);
        Cluster { last_broker_epoch, ..Cluster::default() }
    }

    fn register(cluster: &mut Cluster, term: u64) -> u32 {
        cluster.position.term = term;
        let range = cluster.next_producer_range();
        cluster.use_producer_range(range);
        range.get()
    }

    #[test]
    fn a_range_that_a_broker_epoch_or_an_earlier_term_has_used_is_passed_over() {
        let mut cluster = after_seven_broker_epochs();

        let terms = [2, 2, 11, 999_999, 999_999, 1_000_003];
        assert_eq!(terms.map(|term| register(&mut cluster, term)), [8, 9, 11, 999_999, 10, 12]);
        assert_eq!(cluster.used_ranges.runs, [0..13, 999_999..1_000_000]);
    }

    #[test]
    fn a_salvage_passes_over_the_ranges_of_every_branch_that_it_knows() {
        let [mut ours, mut theirs] = [(); 2].map(|()| after_seven_broker_epochs());
        register(&mut ours, 300);
        register(&mut theirs, 500);

        ours.skip_ids([&theirs].into_iter(), 1 << 20);

        assert_eq!(register(&mut ours, 1_000_500), 501);
    }

    #[test]
    fn every_range_is_used_before_any_comes_again() {
        let mut cluster = after_seven_broker_epochs();

        let ranges = (8..ALL.end + 3).map(|_| register(&mut cluster, 500));

        assert!(ranges.eq((500..ALL.end).chain(8..503)));
    }
}
