//! Finds out whether committed decisions are lost for good, and what is left to carry on from.
//!
//! # Invariant
//!
//! A loss is declared only on the word of every member, each given after we knew of the decision
//! in question. So one that is merely absent, slow or late is always waited for, unless the latest
//! metadata shows that it has been removed. Only the member
//! with the furthest log acts on it, so two never do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hawser_model::metadata::{Cluster, Position, Witness};
use hawser_model::{Instant, MetadataLogId, NodeId, Nonce};
use rand::Rng;

use super::guard::{EVIDENCE_LIFE, Report, has_lost_its_majority};
use crate::image::Testimony;
use crate::membership::Membership;

/// In this time every running broker speaks up several times.
const SHORTEST_ROUND: Duration = Duration::from_secs(1);
/// Answers that lie further apart than this are not taken together.
const LONGEST_ROUND: Duration = Duration::from_secs(10);

/// Held by a standby for as long as there is no leader.
#[derive(Default)]
pub struct Inquest {
    round: Option<Round>,
    pub testimonies: BTreeMap<NodeId, (Instant, Testimony)>,
    /// The versions of the metadata that brokers have sent.
    pub recalled: Vec<Arc<Cluster>>,
    /// The controllers that the metadata to be salvaged lists. They must answer too.
    pub listed: BTreeSet<NodeId>,
    /// The number that would accept the loss which the last round found.
    pub awaited_consent: Option<u64>,
}

struct Round {
    nonce: Nonce,
    began: Instant,
    /// Known to be committed before any of the findings was made.
    proven: Position,
    findings: BTreeMap<NodeId, Report>,
}

/// The voters cannot go on by Raft alone, and it falls to us to do something.
pub struct Loss {
    /// The latest that any of them knows of.
    pub term: u64,
    pub answered: BTreeSet<NodeId>,
    /// If not, every log is empty, and we are only to find out which controllers the metadata lists.
    pub is_ours: bool,
}

impl Inquest {
    /// The question to put to the other voters now.
    pub fn inquire(&mut self, now: Instant, proven: Position, rng: &mut impl Rng) -> Nonce {
        self.round.take_if(|round| now - round.began > LONGEST_ROUND);
        let fresh = || {
            let nonce = Nonce::new(rng.random());
            Round { nonce, began: now, proven, findings: BTreeMap::new() }
        };
        self.round.get_or_insert_with(fresh).nonce
    }

    pub fn is_inquiring(&self, now: Instant) -> bool {
        self.round.as_ref().is_some_and(|round| now - round.began <= LONGEST_ROUND)
    }

    /// A version of the metadata that has every structural change that is known to have been
    /// committed. `seen` may be of a branch in a later term, which lacks some that brokers offer.
    pub fn latest(&self, now: Instant, seen: Witness) -> Option<&Cluster> {
        let recalled = self.recalled.iter().filter_map(|it| it.witness());
        let recalled = recalled.filter(|it| it.metadata_log_id == seen.metadata_log_id);
        let offered = self.offers(now, seen.metadata_log_id).map(|(_, it)| it);
        let known: Vec<_> = recalled.chain(offered).chain([seen]).collect();
        let has_all = |version: &&Cluster| known.iter().all(|&it| includes(version, it));
        self.recalled.iter().map(Arc::as_ref).find(has_all)
    }

    /// A broker that offers structural changes which none has sent yet.
    pub fn holder_of_more(&self, now: Instant, log: MetadataLogId) -> Option<NodeId> {
        let is_new = |offered| !self.recalled.iter().any(|it| includes(it, offered));
        let new = self.offers(now, log).filter(|&(_, offered)| is_new(offered));
        new.max_by_key(|(_, offered)| offered.position).map(|(broker, _)| broker)
    }

    fn offers(&self, now: Instant, log: MetadataLogId) -> impl Iterator<Item = (NodeId, Witness)> {
        let testimonies = self.testimonies(now, log).into_iter();
        testimonies.flat_map(|(broker, said)| said.offered.into_iter().map(move |it| (broker, it)))
    }

    pub fn find(&mut self, from: NodeId, nonce: Nonce, report: Report) {
        if let Some(round) = self.round.as_mut().filter(|round| round.nonce == nonce) {
            round.findings.insert(from, report);
        }
    }

    /// Ends the round, once all that are `listed` have answered, and all of the `members` unless that
    /// list is known to be the later one.
    pub fn close_round(
        &mut self,
        now: Instant,
        (members, is_list_later): (&Membership, bool),
        (id, own): (NodeId, Report),
    ) -> Option<Loss> {
        let unlisted = members.all().filter(|_| !is_list_later);
        let needed: BTreeSet<_> = unlisted.chain(self.listed.iter().copied()).collect();
        let is_over = |round: &mut Round| {
            needed.iter().all(|member| *member == id || round.findings.contains_key(member))
                && now - round.began >= SHORTEST_ROUND
        };
        let Round { proven, mut findings, .. } = self.round.take_if(is_over)?;
        findings.insert(id, own);
        let findings: BTreeMap<_, _> = needed.iter().map(|&id| (id, &findings[&id])).collect();
        // Of equal logs, `max_by_key` takes the last: every member picks the same.
        // One that only the configuration lists is passed over, once the metadata shows that.
        let may_keep = |&(id, report): &(&NodeId, &&Report)| {
            report.last > Position::default() || self.listed.is_empty() || self.listed.contains(id)
        };
        let (&keeper, furthest) = findings.iter().filter(may_keep).max_by_key(|(_, it)| it.last)?;
        let must_ask = furthest.last == Position::default() && self.listed.is_empty();
        let is_kept = findings.iter().any(|(&id, it)| members.is_voter(id) && it.last >= proven);
        let is_lost = !is_kept || has_lost_its_majority(members, &findings);
        let term = findings.values().map(|report| report.term).max()?;
        let loss = Loss { term, answered: needed, is_ours: keeper == id };
        (is_lost && (loss.is_ours || must_ask)).then_some(loss)
    }

    /// What brokers have lately said of this metadata log.
    pub fn testimonies(&self, now: Instant, log: MetadataLogId) -> BTreeMap<NodeId, Testimony> {
        let is_usable = |(at, said): &(Instant, Testimony)| {
            now - *at < EVIDENCE_LIFE && said.seen.iter().all(|it| it.metadata_log_id == log)
        };
        let usable = self.testimonies.iter().filter(|(_, it)| is_usable(it));
        usable.map(|(&broker, (_, said))| (broker, said.clone())).collect()
    }
}

fn includes(version: &Cluster, seen: Witness) -> bool {
    version.metadata_log_id() == Some(seen.metadata_log_id)
        && version.descends_from(seen.last_structural)
}
