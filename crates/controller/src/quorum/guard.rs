//! Keeps a restarted controller from acting on the strength of a disk that may be old or empty.
//!
//! # Invariant
//!
//! A controller takes no part in Raft until it has learnt how far the log had come: from enough
//! voters that kept running to meet every majority that it was ever part of, or else from a majority
//! of the voters and from the brokers too (see [`crate::broker_quorum`]). No timer ends that wait. It
//! then never votes in a term that it may have voted in, nor for any log, its own included, that falls
//! short of what it learnt.
//!
//! Brokers can miss a decision, so they will not do for a disk that is known to have been
//! emptied. If most disks were, the voters know too little between them, and wait for a salvage. A
//! new cluster is founded only [at an operator's word](super::founding), and even then only by all the
//! controllers that are configured, since any one that is missing may have a cluster already.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::{Controller, Position, Witness};
use hawser_model::{Instant, MetadataLogId, NodeId};
use hawser_protocol::peer::admin::{MetadataWait, Recovery};
use rand::Rng;

use crate::image::LEAST_TERMS_SKIPPED;
use crate::membership::Membership;
use crate::waits::{self, Missing};
use crate::witnesses::{EVIDENCE_LIFE, Roster, Testimony, WAIT_FOR_ANY_TO_SPEAK, Witnesses};

/// `hawser controller recover` repeats its consent several times in this span, and it lapses after it.
const CONSENT_LIFE: Duration = Duration::from_secs(3);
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
    /// The most of each history that brokers have shown it. `None` if its release does not say.
    pub seen_by_brokers: Option<Vec<Witness>>,
    /// The last in its log.
    pub roster: Roster,
    /// Enough of those brokers are telling it that they have seen no more than it has.
    pub has_heard_brokers: bool,
    /// It has restarted, and its own disk may be an old one.
    pub is_surveying: bool,
    pub is_leader: bool,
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
    /// Those that brokers gave. A controller's may be only a salvage that was never elected.
    brokers_proofs: BTreeMap<MetadataLogId, Witness>,
    pub witnesses: Witnesses,
    /// Whether what a broker has seen counts among the proofs. Once there is a leader, it is for that
    /// to refuse a broker that has seen more.
    heeds_brokers: bool,
    /// What an operator has agreed to give up, and when.
    pub consent: (Instant, Recovery),
    /// What the survey waits for, if an operator could end that.
    pub wait: Option<MetadataWait>,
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
    pub fn new(id: NodeId) -> Self {
        Self {
            id,
            stage: Stage::fresh(),
            has_skipped_terms: false,
            proofs: BTreeMap::new(),
            brokers_proofs: BTreeMap::new(),
            witnesses: Witnesses::default(),
            heeds_brokers: false,
            consent: Default::default(),
            wait: None,
        }
    }

    /// Forgets all but what the brokers and the operator have said.
    pub fn restart(&mut self) {
        let old = std::mem::replace(self, Self::new(self.id));
        (self.witnesses, self.consent) = (old.witnesses, old.consent);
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

    pub fn take_testimony(&mut self, now: Instant, broker: NodeId, said: Option<Testimony>) {
        if self.heeds_brokers {
            said.iter().flat_map(|it| &it.seen).for_each(|&it| self.prove_by_broker(it));
        }
        self.witnesses.hear(now, broker, said);
    }

    pub fn heed_brokers(&mut self) {
        self.heeds_brokers = true;
        let seen = Vec::from_iter(self.witnesses.all().flat_map(|(_, said)| said.seen.clone()));
        seen.into_iter().for_each(|it| self.prove_by_broker(it));
    }

    pub fn note_leader(&mut self) {
        if std::mem::take(&mut self.heeds_brokers) {
            self.proofs.clear();
            self.brokers_proofs.clear();
        }
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.witnesses.forget_old(now);
        if now - self.consent.0 >= CONSENT_LIFE {
            self.consent.1 = Recovery::default();
        }
    }

    /// Whether the survey has heard every controller, and so can wait only for brokers.
    pub fn has_heard_all(&self, members: &Membership) -> bool {
        let Stage::Surveying { reports, .. } = &self.stage else { return false };
        members.contains(self.id)
            && members.all().all(|member| member == self.id || reports.contains_key(&member))
    }

    pub fn prove(&mut self, witness: Option<Witness>) {
        if let Some(witness) = witness {
            keep_furthest(&mut self.proofs, witness);
        }
    }

    fn prove_by_broker(&mut self, witness: Witness) {
        keep_furthest(&mut self.proofs, witness);
        keep_furthest(&mut self.brokers_proofs, witness);
    }

    pub fn seen_by_brokers(&self) -> Vec<Witness> {
        let mut all = self.brokers_proofs.clone();
        let present = self.witnesses.all().flat_map(|(_, said)| &said.seen);
        present.for_each(|&it| keep_furthest(&mut all, it));
        all.into_values().collect()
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

    /// Ends the survey if enough is known. Returns the last term in which we must not vote.
    /// `own` must give the latest membership that is known.
    pub fn conclude(&mut self, now: Instant, own: &Report, rng: &mut impl Rng) -> Option<u64> {
        self.wait = None;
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
        let has_restarted = |voter| heard.get(&voter).is_none_or(|it| it.is_surveying);
        // A learner's log sets no floor, since a learner cannot be elected.
        let voters =
            || heard.iter().filter(|(from, _)| members.is_voter(**from)).map(|(_, &it)| it);
        let floor = voters().map(|report| report.last).max()?;
        let is_new = floor == Position::default();
        // Voters without a log vouch for nothing, however long they have run.
        let needs_brokers = is_new || members.has_any_majority(has_restarted);
        // One that is missing may lead, and still count on what we acknowledged in our last run.
        // By the end of this wait it has stepped down, or the others have what it counts. Where we
        // meet every majority, only a leader of a release that asks no second time needs this.
        if !has_heard_all && (is_new || waited < WAIT_FOR_ANY_TO_SPEAK) {
            return None;
        }
        if needs_brokers && !self.heeds_brokers {
            self.heed_brokers();
            return None;
        }
        // A log that went further than theirs may have added voters that none of them knows of.
        let is_outdated = own.committed.is_some_and(|it| it.position > floor)
            && !heard.values().any(|it| it.is_leader);
        if has_lost_its_majority(members, &heard) || is_outdated {
            return None;
        }
        let roster = &voters().find(|report| report.last == floor)?.roster;
        // The brokers may reach only some of the controllers. A release that asks them no question
        // believes what they said before our start, until that lapses.
        let has_another_heard = waited >= 2 * EVIDENCE_LIFE
            && heard.values().any(|it| it.has_heard_brokers && it.roster == *roster);
        let log = own.committed.map(|it| it.metadata_log_id);
        let brokers = self.witnesses.awaited(roster, log);
        let brokers = brokers.filter(|_| needs_brokers && !has_another_heard);
        let has_forgotten_all = !meets_every_majority && own.last == Position::default() && !is_new;
        let absent = members.all().filter(|it| has_forgotten_all && !heard.contains_key(it));
        if has_forgotten_all || brokers.is_some() {
            let brokers = brokers.unwrap_or_default();
            let missing = Missing::new(absent.collect(), brokers, &self.witnesses, roster, log);
            let wait = if is_new {
                waits::for_opening_disks(&missing)
            } else {
                waits::after_restart(&missing)
            };
            let needed = wait.recovery.as_ref().filter(|it| !it.without.is_empty())?;
            if !self.consent.1.covers(needed) {
                self.wait = Some(wait);
                return None;
            }
        }
        let mut term = heard.values().map(|report| report.term).fold(own.term, u64::max);
        if !meets_every_majority && !std::mem::replace(&mut self.has_skipped_terms, true) {
            term += rng.random_range(TERMS_SKIPPED);
        }
        self.stage = Stage::Voting { floor };
        Some(term)
    }

    /// Called when no leader has emerged for a while. The voter whose log set the floor may have
    /// died since, taking entries with it that were never committed, so we ask again.
    pub fn reconsider(&mut self, own_last: Position) {
        if matches!(self.stage, Stage::Voting { floor } if own_last < floor) {
            self.stage = Stage::fresh();
        }
    }
}

fn keep_furthest(proofs: &mut BTreeMap<MetadataLogId, Witness>, witness: Witness) {
    let proof = proofs.entry(witness.metadata_log_id).or_insert(witness);
    *proof = std::cmp::max_by_key(*proof, witness, |it| it.position);
}

impl Stage {
    fn fresh() -> Self {
        Self::Surveying { reports: BTreeMap::new(), majority_since: None }
    }
}

hawser_format::schema! {
    struct Report {
        0 term: u64, 1 last: Position, 2 committed: Option<Witness>,
        4 is_salvaged: bool, 5 members: Membership, 6 controllers: Vec<Controller>,
        7 roster: Roster, 8 has_heard_brokers: bool, 9 is_surveying: bool, 10 is_leader: bool,
        11 seen_by_brokers: Option<Vec<Witness>> [since 5, ignorable],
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
        let roster = Roster { brokers: BROKERS.map(|it| (it, vec![])).into(), newcomers: vec![] };
        Report { term, last, members, roster, is_surveying: true, ..Report::default() }
    }

    fn hear(guard: &mut Guard, now: Instant, brokers: &[NodeId]) {
        brokers
            .iter()
            .for_each(|&broker| guard.take_testimony(now, broker, Some(Testimony::default())));
        guard.forget_old(now);
    }

    /// Hears from the same voters and brokers until it concludes. Returns the second and the term.
    fn survey(terms: &[u64], brokers: &[NodeId]) -> Option<(u64, u64)> {
        let mut guard = Guard::new(NodeId::new(1000));
        (0..100).find_map(|second| {
            let now = Instant::default() + Duration::from_secs(second);
            for (voter, &term) in (1001..).zip(terms) {
                guard.report(now, NodeId::new(voter), report(term));
            }
            hear(&mut guard, now, brokers);
            Some((second, guard.conclude(now, &report(1), &mut StdRng::seed_from_u64(0))?))
        })
    }

    #[test]
    fn both_other_voters_settle_it_at_once_if_they_have_kept_running() {
        let (mut guard, now) = (Guard::new(NodeId::new(1000)), Instant::default());
        for (voter, term) in [(1001, 4), (1002, 7)] {
            guard.report(now, NodeId::new(voter), Report { is_surveying: false, ..report(term) });
        }
        assert_eq!(guard.conclude(now, &report(1), &mut StdRng::seed_from_u64(0)), Some(7));
    }

    /// The simulator found this as seed 1000000770000577.
    #[test]
    fn running_voters_that_are_empty_too_are_no_substitute_for_the_brokers() {
        let (mut guard, now) = (Guard::new(NodeId::new(1000)), Instant::default());
        let empty = Report { members: report(0).members, ..Report::default() };
        for voter in [1001, 1002] {
            guard.report(now, NodeId::new(voter), empty.clone());
        }
        let own = Report { is_surveying: true, ..empty };
        assert_eq!(guard.conclude(now, &own, &mut StdRng::seed_from_u64(0)), None);
    }

    #[test]
    fn restarted_voters_wait_for_most_brokers_however_long_that_takes() {
        let (_, term) = survey(&[4], &BROKERS).unwrap();
        assert!(TERMS_SKIPPED.contains(&(term - 4)));
        for others in [&[4][..], &[4, 7]] {
            assert!(survey(others, &BROKERS[..2]).is_some_and(|(second, _)| second <= 2));
            assert_eq!(survey(others, &BROKERS[..1]), None);
            assert_eq!(survey(others, &[]), None);
        }
    }

    #[test]
    fn only_a_consent_that_names_all_the_absent_brokers_ends_the_wait_for_them() {
        let restart = |without: &[NodeId]| {
            let mut guard = Guard::new(NodeId::new(1000));
            (0..100).any(|second| {
                let now = Instant::default() + Duration::from_secs(second);
                guard.report(now, NodeId::new(1001), report(4));
                guard.consent = (now, Recovery { without: without.into(), ..Recovery::default() });
                hear(&mut guard, now, &BROKERS[..1]);
                guard.conclude(now, &report(1), &mut StdRng::seed_from_u64(0)).is_some()
            })
        };

        assert_eq!([&BROKERS[1..], &BROKERS[2..], &[]].map(restart), [true, false, false]);
    }

    /// The simulator found this as seed 1000000000000354.
    #[test]
    fn what_brokers_told_another_voter_before_the_restart_does_not_count() {
        let mut guard = Guard::new(NodeId::new(1000));
        let concluded = (0..100).find(|tenths| {
            let now = Instant::default() + Duration::from_millis(100 * tenths);
            guard.report(now, NodeId::new(1001), Report { has_heard_brokers: true, ..report(1) });
            guard.report(now, NodeId::new(1002), report(1));
            guard.conclude(now, &report(1), &mut StdRng::seed_from_u64(0)).is_some()
        });
        assert_eq!(concluded, Some(20));
    }

    /// The simulator found this as seed 75304392. Voters that skipped terms each time that they
    /// reconsidered kept outrunning the only candidate.
    #[test]
    fn a_second_survey_skips_no_more_terms() {
        let mut guard = Guard::new(NodeId::new(1000));
        let ahead = Report { last: Position { term: 1, index: 2 }, ..report(4) };
        let conclude = |guard: &mut Guard, own: &Report| {
            (0..100).find_map(|second| {
                let now = Instant::default() + Duration::from_secs(second);
                guard.report(now, NodeId::new(1001), ahead.clone());
                hear(guard, now, &BROKERS);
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
        let mut guard = Guard::new(NodeId::new(1000));
        let own = Report { members: Membership::of((1000..1005).map(NodeId::new)), ..report(4) };
        let ahead = Report { last: Position { term: 1, index: 2 }, ..own.clone() };
        let conclude = |guard: &mut Guard, voters: Range<u32>| {
            (0..100).find_map(|second| {
                let now = Instant::default() + Duration::from_secs(second);
                voters.clone().for_each(|id| guard.report(now, NodeId::new(id), ahead.clone()));
                hear(guard, now, &BROKERS);
                guard.conclude(now, &own, &mut StdRng::seed_from_u64(0))
            })
        };
        assert_eq!(conclude(&mut guard, 1001..1004), Some(4));

        guard.reconsider(own.last);

        let term = conclude(&mut guard, 1001..1003).unwrap();
        assert!(TERMS_SKIPPED.contains(&(term - 4)), "it may vote again in term {}", term + 1);
    }

    /// See `journal/bugs/late-heartbeats-vouch-for-a-restored-controller.md`.
    #[test]
    fn the_late_word_of_brokers_that_have_restarted_since_does_not_count() {
        let mut guard = Guard::new(NodeId::new(1000));
        for tenths in 0..10 {
            let now = Instant::default() + Duration::from_millis(100 * tenths);
            [1001, 1002].into_iter().for_each(|it| guard.report(now, NodeId::new(it), report(1)));
            BROKERS[1..].iter().for_each(|&opening| guard.take_testimony(now, opening, None));
            hear(&mut guard, now, if tenths == 0 { &BROKERS } else { &BROKERS[..1] });
            let term = guard.conclude(now, &report(1), &mut StdRng::seed_from_u64(0));
            assert_eq!(term, None, "it went by their old word");
        }
    }

    #[test]
    fn witnesses_are_no_substitute_for_a_majority() {
        assert_eq!(survey(&[], &BROKERS), None);
    }
}
