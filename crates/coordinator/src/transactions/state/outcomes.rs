//! How one producer id's transactions ended, for a partition that has lost a marker and asks.
//!
//! A batch does not carry its transaction's serial number, so a partition knows only that of its last
//! marker. What is open there is of a later transaction that added the partition.
//!
//! # Invariant
//!
//! An outcome is given only if every transaction that the open batches can belong to had it, including
//! those that have been forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;

use hawser_model::{PartitionId, TransactionSerial};
use hawser_protocol::batch::Outcome::{self, Abort, Commit};
use hawser_protocol::peer::transaction::OpenTransaction;

/// Every record of the transactional id has them all, at ten to twenty bytes each.
const MOST_RUNS: usize = 256;
/// A partition keeps this many of its latest runs until all older ones of the others are gone.
const SPARED_RUNS: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcomes {
    /// Oldest first.
    runs: Vec<Run>,
    /// The latest commit that may be missing from the runs, or zero.
    forgotten_commit: TransactionSerial,
    forgotten_abort: TransactionSerial,
    /// The last transaction that was decided.
    pub last: Option<(TransactionSerial, Outcome)>,
    /// The coordinator's log may have lost later transactions.
    pub is_cut_short: bool,
}

/// The last of a run of transactions that ended alike, in each of some neighbouring partitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Run {
    /// The first of 64 partitions.
    block: PartitionId,
    /// A bit for each of them.
    members: u64,
    /// The members for which it also stands for earlier transactions that ended the other way.
    mixed: u64,
    last: (TransactionSerial, Outcome),
}

/// A partition's block, and its bit there.
fn place_of(id: PartitionId) -> (PartitionId, u64) {
    (PartitionId { index: id.index / u64::BITS * u64::BITS, ..id }, 1 << (id.index % u64::BITS))
}

struct StoredOutcomes {
    /// Each with its first member.
    runs: Vec<(PartitionId, (TransactionSerial, Outcome))>,
    /// The further members of the runs that have any, by their places in `runs`.
    further: BTreeMap<usize, u64>,
    mixed: BTreeMap<usize, u64>,
    forgotten_commit: TransactionSerial,
    forgotten_abort: TransactionSerial,
    last: Option<(TransactionSerial, Outcome)>,
    is_cut_short: bool,
}

hawser_format::schema! {
    converted Outcomes(StoredOutcomes)
    struct StoredOutcomes {
        0 runs: Vec<(PartitionId, (TransactionSerial, Outcome))>,
        1 forgotten_commit: TransactionSerial [optional],
        2 forgotten_abort: TransactionSerial [optional],
        3 last: Option<(TransactionSerial, Outcome)> [optional],
        4 is_cut_short: bool [optional],
        5 further: BTreeMap<usize, u64> [optional],
        6 mixed: BTreeMap<usize, u64> [optional],
    }
}

impl From<&Outcomes> for StoredOutcomes {
    fn from(outcomes: &Outcomes) -> Self {
        let Outcomes { ref runs, forgotten_commit, forgotten_abort, last, is_cut_short } =
            *outcomes;
        let first = |it: &Run| PartitionId {
            index: it.block.index + it.members.trailing_zeros(),
            ..it.block
        };
        let further = runs.iter().map(|it| it.members & (it.members - 1)).enumerate();
        let further = further.filter(|it| it.1 != 0).collect();
        let mixed = runs.iter().map(|it| it.mixed).enumerate().filter(|it| it.1 != 0).collect();
        let runs = runs.iter().map(|it| (first(it), it.last)).collect();
        Self { runs, further, mixed, forgotten_commit, forgotten_abort, last, is_cut_short }
    }
}

impl From<StoredOutcomes> for Outcomes {
    fn from(stored: StoredOutcomes) -> Self {
        let StoredOutcomes {
            runs,
            further,
            mixed,
            forgotten_commit,
            forgotten_abort,
            last,
            is_cut_short,
        } = stored;
        let runs = runs.into_iter().enumerate().map(|(place, (first, last))| {
            let (block, bit) = place_of(first);
            let [further, mixed] = [&further, &mixed].map(|it| *it.get(&place).unwrap_or(&0));
            Run { block, members: bit | further, mixed, last }
        });
        Self { runs: runs.collect(), forgotten_commit, forgotten_abort, last, is_cut_short }
    }
}

impl Outcomes {
    /// Of a record of feature level 4, which has at most the `outcome` of its own transaction.
    pub fn of_one(serial: TransactionSerial, outcome: Option<Outcome>, is_open: bool) -> Self {
        let is_accounted_for = is_open || outcome.is_some();
        let before = TransactionSerial::new(serial.get().saturating_sub(is_accounted_for.into()));
        let mut outcomes =
            Self { forgotten_commit: before, forgotten_abort: before, ..Self::default() };
        if let Some(outcome) = outcome {
            outcomes.forget(serial, outcome);
            outcomes.last = Some((serial, outcome));
        }
        outcomes
    }

    pub fn run_count(&self) -> usize {
        self.runs.len()
    }

    pub fn note(
        &mut self,
        serial: TransactionSerial,
        outcome: Outcome,
        partitions: &BTreeSet<PartitionId>,
    ) {
        let mut added = BTreeMap::<_, u64>::new();
        for (block, bit) in partitions.iter().copied().map(place_of) {
            *added.entry(block).or_default() |= bit;
        }
        let mut unmet = added.clone();
        for run in self.runs.iter_mut().rev() {
            let Some(unmet) = unmet.get_mut(&run.block) else { continue };
            let met = run.members & *unmet;
            *unmet ^= met;
            run.members ^= if run.last.1 == outcome { met } else { 0 };
        }
        self.runs.retain(|it| it.members != 0);
        let run = |(block, members)| Run { block, members, mixed: 0, last: (serial, outcome) };
        self.runs.extend(added.into_iter().take(MOST_RUNS + 1).map(run));
        if self.runs.len() > MOST_RUNS {
            self.merge_old_runs();
        }
        let kept = self.runs.split_off(self.runs.len().saturating_sub(MOST_RUNS));
        for Run { last: (serial, outcome), mixed, .. } in replace(&mut self.runs, kept) {
            self.forget(serial, outcome);
            if mixed != 0 {
                (self.forgotten_commit, self.forgotten_abort) = (serial, serial);
            }
        }
        self.last = Some((serial, outcome));
    }

    /// Makes space at the cost of the busiest partitions, so that they do not push out the last runs of
    /// one that is offline. A partition's latest run is never mixed, since [`Self::note`] may replace it.
    fn merge_old_runs(&mut self) {
        // The members of each block that have more than 0, 1, 2... later runs.
        let mut later = BTreeMap::<_, [u64; SPARED_RUNS]>::new();
        let mut old = Vec::new();
        for (place, run) in self.runs.iter().enumerate().rev() {
            let counts = later.entry(run.block).or_default().iter_mut();
            let beyond = counts.fold(run.members, |carry, it| carry & replace(it, *it | carry));
            old.extend((beyond == run.members).then_some(place));
        }
        for &place in &old[old.len().saturating_sub(self.runs.len() - MOST_RUNS)..] {
            let Run { block, mut members, .. } = self.runs.remove(place);
            for next in self.runs[place..].iter_mut().filter(|it| it.block == block) {
                next.mixed |= next.members & members;
                members &= !next.members;
            }
        }
    }

    fn forget(&mut self, serial: TransactionSerial, outcome: Outcome) {
        match outcome {
            Commit => self.forgotten_commit = serial,
            Abort => self.forgotten_abort = serial,
        }
    }

    pub fn of(&self, open: OpenTransaction) -> Option<Outcome> {
        let mut possible = self.candidates(open)?.into_iter().map(|it| it.1);
        let first = possible.next()??;
        possible.all(|it| it == Some(first)).then_some(first)
    }

    /// See [`hawser_protocol::peer::transaction::Claim::Retired`].
    pub fn last_commit_for(&self, open: OpenTransaction) -> Option<TransactionSerial> {
        let commits = self.candidates(open)?.into_iter().filter(|it| it.1 != Some(Abort));
        let later = |one: TransactionSerial, other| if one.follows(other) { one } else { other };
        Some(commits.map(|it| it.0).fold(TransactionSerial::default(), later))
    }

    /// The last of each run of transactions that the open batches can belong to, with its outcome unless
    /// it is mixed. `None` if some may be lost.
    fn candidates(
        &self,
        open: OpenTransaction,
    ) -> Option<Vec<(TransactionSerial, Option<Outcome>)>> {
        let is_later = |serial: TransactionSerial| serial.follows(open.last_marker);
        let (block, bit) = place_of(open.partition);
        let runs = self.runs.iter().filter(|it| it.block == block && it.members & bit != 0);
        let mut runs = runs.filter(|it| is_later(it.last.0)).peekable();
        let own = runs.peek().map(|it| it.last).filter(|_| open.is_next);
        if let Some((serial, outcome)) = own
            && serial == open.last_marker.next()
        {
            return Some(vec![(serial, Some(outcome))]);
        }
        if own.is_none() && self.is_cut_short {
            return None;
        }
        let forgotten =
            [(self.forgotten_commit, Some(Commit)), (self.forgotten_abort, Some(Abort))];
        let kept = (runs.take(if own.is_some() { 1 } else { usize::MAX }))
            .map(|it| (it.last.0, (it.mixed & bit == 0).then_some(it.last.1)));
        Some(kept.chain(forgotten.into_iter().filter(|it| is_later(it.0))).collect())
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::{ProducerId, TopicId};
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_wide_transaction_takes_little_memory_and_is_stored_whole() {
        let partitions = (3..1000).map(|index| PartitionId { topic: TopicId::new(1), index });
        let mut outcomes = Outcomes::default();
        outcomes.note(TransactionSerial::new(1), Commit, &partitions.collect());

        assert_eq!(outcomes.run_count(), 16);
        assert_eq!(Outcomes::from(StoredOutcomes::from(&outcomes)), outcomes);
    }

    #[test]
    fn an_outcome_is_known_however_many_transactions_have_followed_elsewhere() {
        check_abort_before_many_in(1);
    }

    /// See `journal/bugs/known-outcome-is-listed-as-unknown.md`.
    #[test]
    #[should_panic = "the outcome is forgotten"]
    fn an_outcome_is_known_however_many_transactions_have_followed_in_its_partition() {
        check_abort_before_many_in(0);
    }

    fn check_abort_before_many_in(index: u32) {
        let [partition, other] =
            [0, index].map(|index| PartitionId { topic: TopicId::new(1), index });
        let mut outcomes = Outcomes::default();
        outcomes.note(TransactionSerial::new(1), Abort, &[partition].into());
        for (serial, outcome) in
            (2..1000).map(TransactionSerial::new).zip([Commit, Abort].into_iter().cycle())
        {
            outcomes.note(serial, outcome, &[other].into());
        }

        let (producer, last_marker) = (ProducerId::new(1), TransactionSerial::default());
        let open = OpenTransaction {
            partition,
            producer,
            last_marker,
            spans_loss: true,
            is_next: true,
            is_unmarked: false,
        };
        assert_eq!(outcomes.of(open), Some(Abort), "the outcome is forgotten");
    }

    proptest! {
        #[test]
        fn merged_runs_give_no_wrong_outcome_and_spare_each_partitions_latest(
            transactions in vec((0..4u32, 1..3u32, any::<bool>()), 500..700),
            is_pushed_out in any::<bool>(),
        ) {
            let partition = |index| PartitionId { topic: TopicId::new(1), index };
            let (mut outcomes, mut truth) = (Outcomes::default(), Vec::new());
            let wide = is_pushed_out.then_some((9, 500, true));
            for (serial, (first, count, is_commit)) in (1..).map(TransactionSerial::new).zip(transactions.into_iter().chain(wide)) {
                let added = BTreeSet::from_iter((first..first + count).map(|it| partition(it * 20)));
                let outcome = if is_commit { Commit } else { Abort };
                outcomes.note(serial, outcome, &added);
                truth.push((serial, outcome, added));
            }
            prop_assert_eq!(&Outcomes::from(StoredOutcomes::from(&outcomes)), &outcomes);
            for partition in (0..5).map(|it| partition(it * 20)) {
                let (producer, mut last_marker) = (ProducerId::new(1), TransactionSerial::default());
                let own = Vec::from_iter(truth.iter().filter(|it| it.2.contains(&partition)));
                for (later, &&(serial, outcome, _)) in own.iter().rev().enumerate().rev() {
                    for is_next in [true, false] {
                        let open = OpenTransaction { partition, producer, last_marker, spans_loss: true, is_next, is_unmarked: false };
                        let may_be_unknown = is_pushed_out || !is_next || later + 1 >= SPARED_RUNS;
                        prop_assert!(outcomes.of(open).map_or(may_be_unknown, |it| it == outcome));
                        prop_assert!(outcome == Abort || outcomes.last_commit_for(open) >= Some(serial));
                    }
                    last_marker = serial;
                }
            }
        }

        /// A transaction adds a range of partitions. With the largest stride, runs are forgotten.
        #[test]
        fn an_outcome_is_never_wrong_and_unknown_only_once_runs_are_forgotten(
            transactions in vec((0..4u32, 1..4u32, any::<bool>()), 1..30),
            stride in prop_oneof![Just(1u32), Just(50), Just(5000)],
        ) {
            let partition = |index| PartitionId { topic: TopicId::new(1), index };
            let (mut outcomes, mut truth) = (Outcomes::default(), Vec::new());
            for (serial, (first, count, is_commit)) in (1..).map(TransactionSerial::new).zip(transactions) {
                let added = BTreeSet::from_iter((first * stride..(first + count) * stride).map(partition));
                let outcome = if is_commit { Commit } else { Abort };
                outcomes.note(serial, outcome, &added);
                truth.push((serial, outcome, added));
            }
            prop_assert!(outcomes.run_count() <= MOST_RUNS);
            for partition in (0..7).map(|index| partition(index * stride)) {
                let (producer, mut last_marker) = (ProducerId::new(1), TransactionSerial::default());
                for &(serial, outcome, _) in truth.iter().filter(|it| it.2.contains(&partition)) {
                    for is_next in [true, false] {
                        let open = OpenTransaction { partition, producer, last_marker, spans_loss: true, is_next, is_unmarked: false };
                        let (told, may_be_unknown) = (outcomes.of(open), stride > 50 || !is_next);
                        prop_assert!(told == Some(outcome) || told.is_none() && may_be_unknown);
                    }
                    last_marker = serial;
                }
            }
        }
    }
}
