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
//! emptied. If most disks were, the voters know too little between them, and wait for a salvage. A
//! new cluster is founded only by all the controllers that are configured, since any one that is
//! missing may have a cluster already, and only on the word of a broker whose disks are new too.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::{Controller, Position, Witness};
use hawser_model::{Instant, MetadataLogId, NodeId};
use rand::Rng;

use crate::consent::loss_number;
use crate::image::LEAST_TERMS_SKIPPED;
use crate::membership::Membership;

/// Reports and testimony are repeated several times in this span, and lapse after it.
pub const EVIDENCE_LIFE: Duration = Duration::from_secs(1);
/// Long enough for every running broker to notice that no controller answers, and to speak up.
const WAIT_FOR_ANY_TO_SPEAK: Duration = Duration::from_millis(800);
/// After this, most of the brokers suffice as witnesses.
const WAIT_FOR_ALL_WITNESSES: Duration = Duration::from_secs(5);
/// After this, half of them do. Fewer may all have been away while something was decided.
const WAIT_FOR_MOST_WITNESSES: Duration = Duration::from_secs(30);
/// We may have voted for a missing voter in terms that left no trace with anyone else. The number
/// is drawn: if we have forgotten an earlier skip, the same again would give one term two leaders,
/// whose different entries no one could tell apart.
pub const TERMS_SKIPPED: Range<u64> = LEAST_TERMS_SKIPPED..1 << 20;

/// What a voter knows of the log.
#[derive(Clone, Debug, Default)]
pub struct Report {
    pub term: u64,
    pub last: Position,
    pub committed: Option<Witness>,
    /// The brokers that it believes to be running, or all of them if none is.
    pub witnesses: Vec<NodeId>,
    /// Its log is a salvage, which makes up for whatever the others have forgotten.
    pub is_salvaged: bool,
    /// The last in its log.
    pub members: Membership,
    /// For their addresses.
    pub controllers: Vec<Controller>,
}

/// Whether so many voters have emptied disks that they may have decided things on their own.
pub fn has_lost_its_majority(members: &Membership, reports: &BTreeMap<NodeId, &Report>) -> bool {
    let is_empty = |id| reports.get(&id).is_some_and(|report| report.last == Position::default());
    members.has_any_majority(is_empty)
        && reports.values().any(|report| report.committed.is_some())
        && !reports.values().any(|report| report.is_salvaged)
}

pub struct Guard {
    id: NodeId,
    stage: Stage,
    /// One skip takes us past every term that we may have voted in before this start. More would
    /// only put the term of a waiting candidate out of date.
    has_skipped_terms: bool,
    /// How far each history is known to have been committed.
    proofs: BTreeMap<MetadataLogId, Witness>,
    reported_at: BTreeMap<NodeId, Instant>,
    /// When a broker first testified, and when one last could not yet.
    first_testimony: Option<Instant>,
    last_awaited: Option<Instant>,
    /// Whether a broker that testified had seen any of the log. One with emptied disks has not.
    has_heard_a_witness: bool,
    /// The operator lets us go on with any witness, if this is the [`loss_number`] of the furthest log.
    accept_loss: Option<u64>,
    /// The witnesses that the survey waits for, and the number with which an operator can end that.
    pub unheard: Option<(Vec<NodeId>, u64)>,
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
    pub fn new(id: NodeId, accept_loss: Option<u64>) -> Self {
        Self {
            id,
            stage: Stage::fresh(),
            has_skipped_terms: false,
            proofs: BTreeMap::new(),
            reported_at: BTreeMap::new(),
            first_testimony: None,
            last_awaited: None,
            has_heard_a_witness: false,
            accept_loss,
            unheard: None,
        }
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

    /// A broker of another cluster is no witness to ours.
    pub fn take_testimony(
        &mut self,
        now: Instant,
        broker: NodeId,
        seen: &[Witness],
        is_ours: bool,
    ) {
        seen.iter().for_each(|&witness| self.prove(Some(witness)));
        if is_ours {
            self.reported_at.insert(broker, now);
            self.first_testimony.get_or_insert(now);
            self.has_heard_a_witness |= !seen.is_empty();
        }
    }

    /// Whether no broker has said yet how far the log had come, and one is opening its disks or may
    /// be about to start.
    pub fn expects_first_testimony(&self, now: Instant, waited: Duration) -> bool {
        !self.has_heard_a_witness && (self.is_one_awaited(now) || waited < WAIT_FOR_ALL_WITNESSES)
    }

    fn is_one_awaited(&self, now: Instant) -> bool {
        self.last_awaited.is_some_and(|at| now - at < EVIDENCE_LIFE)
    }

    pub fn await_testimony(&mut self, now: Instant) {
        self.last_awaited = Some(now);
    }

    /// Whether all the controllers are new, and wait only for a broker to found a cluster with.
    pub fn awaits_first_broker(&self, members: &Membership) -> bool {
        let Stage::Surveying { reports, .. } = &self.stage else { return false };
        self.proofs.is_empty()
            && members.contains(self.id)
            && members.all().all(|member| member == self.id || reports.contains_key(&member))
    }

    /// A new cluster looks just like one whose controllers were all emptied, until its brokers have
    /// opened their disks. One that is new itself may be the first of many that are not.
    fn have_brokers_spoken(&self, now: Instant) -> bool {
        let wait =
            if self.is_one_awaited(now) { WAIT_FOR_ALL_WITNESSES } else { WAIT_FOR_ANY_TO_SPEAK };
        self.first_testimony.is_some_and(|at| now - at >= wait)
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
        self.reported_at.get(&broker).is_some_and(|&at| now - at < EVIDENCE_LIFE)
    }

    /// Ends the survey if enough is known. Returns the last term in which we must not vote.
    /// `own` must give the latest membership that is known.
    pub fn conclude(&mut self, now: Instant, own: &Report, rng: &mut impl Rng) -> Option<u64> {
        self.unheard = None;
        let have_brokers_spoken = self.have_brokers_spoken(now);
        let Stage::Surveying { reports, majority_since } = &mut self.stage else { return None };
        reports.retain(|_, (at, _)| now - *at < EVIDENCE_LIFE);
        let (id, members) = (self.id, &own.members);
        let heard = reports.iter().map(|(&from, (_, report))| (from, report)).chain([(id, own)]);
        let heard: BTreeMap<_, _> = heard.filter(|&(from, _)| members.contains(from)).collect();
        if !members.is_quorum(|voter| heard.contains_key(&voter)) {
            *majority_since = None;
            return None;
        }
        let waited = now - *majority_since.get_or_insert(now);
        let has_heard_all = members.all().all(|member| heard.contains_key(&member));
        let meets_every_majority =
            !members.has_any_majority(|voter| voter == id || !heard.contains_key(&voter));
        // A learner's log sets no floor, since a learner cannot be elected.
        let voters =
            || heard.iter().filter(|(from, _)| members.is_voter(**from)).map(|(_, &it)| it);
        let floor = voters().map(|report| report.last).max()?;
        let is_new = floor == Position::default();
        // One that is missing may lead, and still count on what we acknowledged in our last run.
        // By the end of this wait it has stepped down, or the others have what it counts. Where we
        // meet every majority, only a leader of a release that asks no second time needs this.
        let must_wait = !has_heard_all;
        // A log that went further than theirs may have added voters that none of them knows of.
        let is_outdated =
            own.last > Position::default() && own.committed.is_some_and(|it| it.position > floor);
        if has_lost_its_majority(members, &heard)
            || is_outdated
            || (is_new && !(has_heard_all && have_brokers_spoken))
            || (must_wait && waited < WAIT_FOR_ANY_TO_SPEAK)
        {
            return None;
        }
        let proven_term = own.committed.map_or(0, |proof| proof.position.term);
        let mut term =
            heard.values().map(|report| report.term).fold(own.term.max(proven_term), u64::max);
        if !meets_every_majority {
            let has_forgotten_all = own.last == Position::default() && floor > own.last;
            if has_forgotten_all {
                return None;
            }
            let furthest = voters().filter(|report| report.last == floor);
            let witnesses: BTreeSet<_> = furthest.flat_map(|r| r.witnesses.clone()).collect();
            let is_too_soon = waited < WAIT_FOR_ANY_TO_SPEAK && witnesses.is_empty();
            let witnesses = Vec::from_iter(witnesses);
            let log = own.committed.map_or(MetadataLogId::new(0), |it| it.metadata_log_id);
            let furthest =
                Witness { metadata_log_id: log, position: floor, last_structural: floor };
            let number = loss_number(floor, furthest);
            if is_too_soon || !self.has_enough_witnesses(now, waited, &witnesses, number) {
                let unheard = witnesses.into_iter().filter(|&it| !self.has_heard(now, it));
                self.unheard = Some((unheard.collect(), number));
                return None;
            }
            if !std::mem::replace(&mut self.has_skipped_terms, true) {
                term += rng.random_range(TERMS_SKIPPED);
            }
        }
        self.stage = Stage::Voting { floor };
        Some(term)
    }

    fn has_enough_witnesses(
        &self,
        now: Instant,
        waited: Duration,
        known: &[NodeId],
        loss_number: u64,
    ) -> bool {
        let heard = self.count_heard(now, known);
        self.reported_at.values().any(|&at| now - at < EVIDENCE_LIFE)
            && (heard == known.len()
                || (2 * heard > known.len() && waited >= WAIT_FOR_ALL_WITNESSES)
                || (2 * heard == known.len() && waited >= WAIT_FOR_MOST_WITNESSES)
                || self.accept_loss == Some(loss_number))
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

hawser_format::schema! {
    struct Report {
        0 term: u64, 1 last: Position, 2 committed: Option<Witness>, 3 witnesses: Vec<NodeId>,
        4 is_salvaged: bool, 5 members: Membership, 6 controllers: Vec<Controller>,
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
        let members = Membership::of((1000..1003).map(NodeId::new));
        Report { term, last, members, witnesses: BROKERS.to_vec(), ..Report::default() }
    }

    /// Hears from the same voters and brokers until it concludes. Returns the second and the term.
    fn survey(terms: &[u64], brokers: &[NodeId]) -> Option<(u64, u64)> {
        let mut guard = Guard::new(NodeId::new(1000), None);
        (0..100).find_map(|second| {
            let now = Instant::default() + Duration::from_secs(second);
            for (voter, &term) in (1001..).zip(terms) {
                guard.report(now, NodeId::new(voter), report(term));
            }
            brokers.iter().for_each(|&broker| guard.take_testimony(now, broker, &[], true));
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
        assert_eq!(survey(&[4], &BROKERS[..1]), None);
        assert_eq!(survey(&[4], &[]), None);
    }

    #[test]
    fn only_the_number_that_was_logged_ends_the_wait_for_witnesses_after_a_restart() {
        let restart = |accept_loss, own: Report| {
            let mut guard = Guard::new(NodeId::new(1000), accept_loss);
            let term = (0..100).find_map(|second| {
                let now = Instant::default() + Duration::from_secs(second);
                guard.report(now, NodeId::new(1001), report(4));
                guard.take_testimony(now, BROKERS[0], &[], true);
                guard.conclude(now, &own, &mut StdRng::seed_from_u64(0))
            });
            term.ok_or_else(|| guard.unheard.unwrap().1)
        };
        let logged = restart(None, report(1)).unwrap_err();

        assert!(restart(Some(logged), report(2)).is_ok());
        assert_eq!(restart(Some(report(1).last.index), report(1)), Err(logged));
        let in_another_term = Report { last: Position { term: 2, index: 1 }, ..report(2) };
        assert!(restart(Some(logged), in_another_term).is_err());
    }

    /// The simulator found this as seed 75304392. Voters that skipped terms each time that they
    /// reconsidered kept outrunning the only candidate.
    #[test]
    fn a_second_survey_skips_no_more_terms() {
        let mut guard = Guard::new(NodeId::new(1000), None);
        let ahead = Report { last: Position { term: 1, index: 2 }, ..report(4) };
        let conclude = |guard: &mut Guard, own: &Report| {
            (0..100).find_map(|second| {
                let now = Instant::default() + Duration::from_secs(second);
                guard.report(now, NodeId::new(1001), ahead.clone());
                BROKERS.iter().for_each(|&broker| guard.take_testimony(now, broker, &[], true));
                guard.conclude(now, own, &mut StdRng::seed_from_u64(0))
            })
        };
        let term = conclude(&mut guard, &report(1)).unwrap();

        guard.reconsider(report(term).last);

        assert!(guard.is_surveying());
        assert_eq!(conclude(&mut guard, &report(term)), Some(term));
    }

    /// The voter that was never heard may still be counting a vote that we have forgotten. With the
    /// vote of the one that has since gone missing, it may have won the next term.
    #[test]
    fn terms_are_skipped_in_a_second_survey_if_the_first_skipped_none() {
        let mut guard = Guard::new(NodeId::new(1000), None);
        let own = Report { members: Membership::of((1000..1005).map(NodeId::new)), ..report(4) };
        let ahead = Report { last: Position { term: 1, index: 2 }, ..own.clone() };
        let conclude = |guard: &mut Guard, voters: Range<u32>| {
            (0..100).find_map(|second| {
                let now = Instant::default() + Duration::from_secs(second);
                voters.clone().for_each(|id| guard.report(now, NodeId::new(id), ahead.clone()));
                BROKERS.iter().for_each(|&broker| guard.take_testimony(now, broker, &[], true));
                guard.conclude(now, &own, &mut StdRng::seed_from_u64(0))
            })
        };
        assert_eq!(conclude(&mut guard, 1001..1004), Some(4));

        guard.reconsider(own.last);

        let term = conclude(&mut guard, 1001..1003).unwrap();
        assert!(TERMS_SKIPPED.contains(&(term - 4)), "it may vote again in term {}", term + 1);
    }

    #[test]
    fn witnesses_are_no_substitute_for_a_majority() {
        assert_eq!(survey(&[], &BROKERS), None);
    }
}
