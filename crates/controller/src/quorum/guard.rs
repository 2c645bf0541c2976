//! Keeps a restarted controller from acting on the strength of a disk that may be old or empty.
//!
//! # Invariant
//!
//! A controller takes no part in Raft until it has learnt how far the log had come: from enough
//! other voters to meet every majority that it was ever part of or, when some are missing, from
//! those that are left and from the brokers as witnesses. It then never votes in a term that it
//! may have voted in, nor for any log, its own included, that falls short of what it learnt.
//!
//! Witnesses can miss a decision, so they will not do for a disk that is known to have been
//! emptied. If most disks were, the voters know too little between them, and wait for a salvage.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::{Position, Witness};
use hawser_model::{Instant, MetadataLogId, NodeId};
use rand::Rng;
use serde::{Deserialize, Serialize};

/// Reports and testimony are repeated several times in this span, and lapse after it.
pub const EVIDENCE_LIFE: Duration = Duration::from_secs(1);
/// Long enough for every running broker to notice that no controller answers, and to speak up.
const WAIT_FOR_ANY_TO_SPEAK: Duration = Duration::from_millis(800);
/// After this, most of the brokers suffice as witnesses.
const WAIT_FOR_ALL_WITNESSES: Duration = Duration::from_secs(5);
/// After this, one does.
const WAIT_FOR_MOST_WITNESSES: Duration = Duration::from_secs(30);
/// We may have voted for a missing voter in terms that left no trace with anyone else. The number
/// is drawn: if we have forgotten an earlier skip, the same again would give one term two leaders,
/// whose different entries no one could tell apart.
pub const TERMS_SKIPPED: Range<u64> = 8..1 << 20;

/// What a voter knows of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub term: u64,
    pub last: Position,
    pub committed: Option<Witness>,
    /// The brokers that it believes to be running.
    pub witnesses: Vec<NodeId>,
    /// Its log is a salvage, which makes up for whatever the others have forgotten.
    pub is_salvaged: bool,
}

/// Whether so many voters have emptied disks that they may have decided things on their own.
pub fn has_lost_its_majority<'a>(
    voters: usize,
    reports: impl Iterator<Item = &'a Report> + Clone,
) -> bool {
    let empty = reports.clone().filter(|report| report.last == Position::default());
    2 * empty.count() > voters
        && reports.clone().any(|report| report.committed.is_some())
        && !reports.into_iter().any(|report| report.is_salvaged)
}

pub struct Guard {
    voters: usize,
    stage: Stage,
    /// How far each history is known to have been committed.
    proofs: BTreeMap<MetadataLogId, Witness>,
    testified: BTreeMap<NodeId, Instant>,
}

enum Stage {
    Surveying {
        reports: BTreeMap<NodeId, (Instant, Report)>,
        majority_since: Option<Instant>,
    },
    /// Another voter's log reaches `floor`, and we may once have acknowledged that much.
    Voting {
        floor: Position,
    },
}

impl Guard {
    pub fn new(voters: usize) -> Self {
        Self { voters, stage: Stage::fresh(), proofs: BTreeMap::new(), testified: BTreeMap::new() }
    }

    pub fn is_surveying(&self) -> bool {
        matches!(self.stage, Stage::Surveying { .. })
    }

    pub fn report(&mut self, now: Instant, from: NodeId, report: Report) {
        self.prove(report.committed);
        if let Stage::Surveying { reports, .. } = &mut self.stage {
            reports.insert(from, (now, report));
        }
    }

    pub fn testify(&mut self, now: Instant, broker: NodeId, seen: Option<Witness>) {
        self.prove(seen);
        self.testified.insert(broker, now);
    }

    pub fn prove(&mut self, witness: Option<Witness>) {
        if let Some(witness) = witness {
            let proof = self.proofs.entry(witness.metadata_log_id).or_insert(witness);
            *proof = std::cmp::max_by_key(*proof, witness, |it| it.position);
        }
    }

    /// How far our history is known to have been committed. While we have none, any may be ours.
    pub fn proof(&self, ours: Option<MetadataLogId>) -> Option<Witness> {
        (self.proofs.values().copied())
            .filter(|proof| ours.is_none_or(|ours| ours == proof.metadata_log_id))
            .max_by_key(|proof| proof.position)
    }

    /// Whether a controller whose log ends at `last` may have our vote.
    pub fn may_lead(&self, ours: Option<MetadataLogId>, last: Position) -> bool {
        matches!(self.stage, Stage::Voting { floor } if last >= floor)
            && self.proof(ours).is_none_or(|proof| last >= proof.position)
    }

    /// How many of `brokers` have spoken to us lately.
    pub fn count_heard(&self, now: Instant, brokers: &[NodeId]) -> usize {
        brokers.iter().filter(|&&broker| self.has_heard(now, broker)).count()
    }

    pub fn has_heard(&self, now: Instant, broker: NodeId) -> bool {
        self.testified.get(&broker).is_some_and(|&at| now - at < EVIDENCE_LIFE)
    }

    /// Ends the survey if enough is known. Returns the last term in which we must not vote.
    pub fn conclude(&mut self, now: Instant, own: &Report, rng: &mut impl Rng) -> Option<u64> {
        let Stage::Surveying { reports, majority_since } = &mut self.stage else { return None };
        reports.retain(|_, (at, _)| now - *at < EVIDENCE_LIFE);
        let majority = self.voters / 2 + 1;
        if reports.len() + 1 < majority {
            *majority_since = None;
            return None;
        }
        let waited = now - *majority_since.get_or_insert(now);
        let meets_every_majority = reports.len() > self.voters - majority;
        let all = || reports.values().map(|(_, report)| report).chain([own]);
        let floor = all().map(|report| report.last).max()?;
        // A new cluster looks just like one whose disks were all emptied, until a broker speaks.
        let may_be_new = floor == Position::default() && self.testified.is_empty();
        if has_lost_its_majority(self.voters, all())
            || (may_be_new && waited < WAIT_FOR_ANY_TO_SPEAK)
        {
            return None;
        }
        let proven_term = own.committed.map_or(0, |proof| proof.position.term);
        let mut term = all().map(|report| report.term).max()?.max(proven_term);
        if !meets_every_majority {
            let has_forgotten_all = own.last == Position::default() && floor > own.last;
            if has_forgotten_all {
                return None;
            }
            let furthest = all().filter(|report| report.last == floor);
            let witnesses: BTreeSet<_> = furthest.flat_map(|r| r.witnesses.clone()).collect();
            if !self.has_enough_witnesses(now, waited, &Vec::from_iter(witnesses)) {
                return None;
            }
            term += rng.random_range(TERMS_SKIPPED);
        }
        self.stage = Stage::Voting { floor };
        Some(term)
    }

    fn has_enough_witnesses(&self, now: Instant, waited: Duration, known: &[NodeId]) -> bool {
        if waited < WAIT_FOR_ANY_TO_SPEAK && (self.voters > 1 || known.is_empty()) {
            return false;
        }
        let heard = self.count_heard(now, known);
        self.testified.values().any(|&at| now - at < EVIDENCE_LIFE)
            && (heard == known.len()
                || (2 * heard > known.len() && waited >= WAIT_FOR_ALL_WITNESSES)
                || waited >= WAIT_FOR_MOST_WITNESSES)
    }

    /// Called when no leader has emerged for a while. The voter whose log set the floor may have
    /// died since, taking entries with it that were never committed, so we ask again.
    pub fn reconsider(&mut self, own_last: Position) {
        if matches!(self.stage, Stage::Voting { floor } if own_last < floor) {
            self.stage = Stage::fresh();
        }
    }
}

impl Stage {
    fn fresh() -> Self {
        Self::Surveying { reports: BTreeMap::new(), majority_since: None }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    const BROKERS: [NodeId; 3] = [NodeId::new(1), NodeId::new(2), NodeId::new(3)];

    fn report(term: u64) -> Report {
        let last = Position { term: 1, index: 1 };
        Report { term, last, witnesses: BROKERS.to_vec(), ..Report::default() }
    }

    /// Hears from the same voters and brokers until it concludes. Returns the second and the term.
    fn survey(terms: &[u64], brokers: &[NodeId]) -> Option<(u64, u64)> {
        let mut guard = Guard::new(3);
        (0..100).find_map(|second| {
            let now = Instant::default() + Duration::from_secs(second);
            for (voter, &term) in (1001..).zip(terms) {
                guard.report(now, NodeId::new(voter), report(term));
            }
            brokers.iter().for_each(|&broker| guard.testify(now, broker, None));
            Some((second, guard.conclude(now, &report(1), &mut StdRng::seed_from_u64(0))?))
        })
    }

    #[test]
    fn both_other_voters_settle_it_at_once() {
        assert_eq!(survey(&[4, 7], &[]), Some((0, 7)));
    }

    #[test]
    fn the_fewer_the_witnesses_for_a_missing_voter_the_longer_the_wait() {
        let (_, term) = survey(&[4], &BROKERS).unwrap();
        assert!(TERMS_SKIPPED.contains(&(term - 4)));
        assert_eq!(survey(&[4], &BROKERS), Some((1, term)));
        assert_eq!(survey(&[4], &BROKERS[..2]), Some((5, term)));
        assert_eq!(survey(&[4], &BROKERS[..1]), Some((30, term)));
        assert_eq!(survey(&[4], &[]), None);
    }

    #[test]
    fn witnesses_are_no_substitute_for_a_majority() {
        assert_eq!(survey(&[], &BROKERS), None);
    }
}
