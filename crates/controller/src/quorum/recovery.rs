//! The way out when the voters have lost decisions: find that out, and salvage the newest copy.
//!
//! # Invariant
//!
//! It is taken unasked only if every controller and every broker has reported, all that they have is
//! one history, and nothing is missing from its newest copy but failovers. Otherwise an operator must
//! consent to what is given up. A controller's word counts only if it was given after we knew of the
//! decision in question. Only the one with the furthest log acts, so two never do. The others send it the
//! newest copy that they have, since it may not hear every broker that they do.
//!
//! A salvage binds nobody until it is elected, and the others may elect another log first. One of that
//! majority is then among its own voters, and each vote says how far its log has come. So it is given up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hawser_model::metadata::{Cluster, ControllerState, Position, Witness};
use hawser_model::{Instant, MetadataLogId, NodeId, Nonce};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::admin::{MetadataWait, Recovery};
use hawser_protocol::peer::control::{FromBroker, FromController};
use rand::Rng;

use super::Quorum;
use super::guard::{Report, TERMS_SKIPPED, has_lost_its_majority};
use super::message::Body;
use super::voters::locate;
use crate::Effect;
use crate::image::{MetadataImage, Versions};
use crate::item::Item;
use crate::membership::Membership;
use crate::store::{HardState, Stored};
use crate::waits::{self, Missing};

/// In this time every running node answers several times.
const ROUND: Duration = Duration::from_secs(1);
/// A copy may be large, and an operator may take hours.
const PASS_ON_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// More than the others can skip in the elections that they hold before they too have halted.
const TERMS_OUT_OF_REACH: u64 = 16 * TERMS_SKIPPED.end;

/// A standby's search for lost decisions, for as long as there is no leader.
#[derive(Default)]
pub struct LossSearch {
    round: Option<Round>,
    /// The versions of the metadata that brokers have sent.
    copies: Vec<Arc<Cluster>>,
    /// The version that we last passed on, to which controller, and when.
    passed_on: Option<((Position, NodeId), Instant)>,
    /// The controllers that the newest of them lists.
    pub listed: BTreeSet<NodeId>,
    /// Why the last round could not recover what it found to be lost.
    pub wait: Option<MetadataWait>,
}

pub struct Dropped {
    in_favour_of: Witness,
    history: Arc<Cluster>,
}

struct Round {
    nonce: Nonce,
    began: Instant,
    /// Known to be committed before any of the findings was made.
    proven: Witness,
    findings: BTreeMap<NodeId, Report>,
}

impl LossSearch {
    pub fn find(&mut self, from: NodeId, nonce: Nonce, report: Report) {
        if let Some(round) = self.round.as_mut().filter(|round| round.nonce == nonce) {
            round.findings.insert(from, report);
        }
    }

    fn pass_on(&mut self, now: Instant, copy: &Arc<Cluster>, to: NodeId, out: &mut Vec<Effect>) {
        let what = (copy.position, to);
        let is_due =
            self.passed_on.is_none_or(|it| it.0 != what || now - it.1 >= PASS_ON_AGAIN_AFTER);
        if is_due && self.copies.iter().any(|it| Arc::ptr_eq(it, copy)) {
            self.passed_on = Some((what, now));
            let message = Message::ToController(FromBroker::Metadata(Arc::clone(copy)));
            out.push(Effect::Send { to, message });
        }
    }
}

/// What a controller's own log or some broker's disk has had. The rest of what it takes for committed
/// has come from other controllers, which pass on the word of a salvage long after that is gone.
fn seen_on_disks(finding: &Report) -> Vec<Witness> {
    let Some(by_brokers) = &finding.seen_by_brokers else {
        return Vec::from_iter(finding.committed);
    };
    let own = finding.committed.filter(|it| it.position <= finding.last);
    by_brokers.iter().copied().chain(own).collect()
}

impl Quorum {
    /// If the operator has chosen another history than ours, we go on as if our disk had been emptied.
    /// That takes a broker which offers that history, and no recovery since the operator was shown it.
    pub fn take_consent(&mut self, now: Instant, consent: Recovery) {
        let has_a_log = self.image.cluster.metadata_log_id().is_some();
        if let Some(chosen) = consent.from.filter(|&it| has_a_log && !self.image.accounts_for(it)) {
            let is_offered = self.witnesses().all().any(|(_, said)| said.offered.contains(&chosen));
            // A broker of feature level 4 passes no term on.
            let is_outdated =
                self.image.resumed().is_some_and(|it| (1..it.term).contains(&consent.term));
            if !is_offered || is_outdated {
                return tracing::warn!(
                    is_offered,
                    is_outdated,
                    "ignoring the choice of a history that no broker offers, or that a later recovery has overruled"
                );
            }
            tracing::warn!(
                "an operator has chosen another history; dropping this controller's log"
            );
            self.dropped =
                Some(Dropped { in_favour_of: chosen, history: Arc::clone(&self.image.cluster) });
            self.start_over();
        }
        self.guard.consent = (now, consent);
    }

    pub fn take_broker_metadata(&mut self, cluster: Arc<Cluster>) {
        if let Some(search) = &mut self.loss_search {
            search.copies.retain(|it| it.witness() != cluster.witness());
            search.copies.push(cluster);
        }
    }

    /// A broker has seen failovers that we lost, and have gone on without. No controller may lead until
    /// a salvage has allowed for them, so the proof is restated in a term that none has reached.
    pub fn halt(&mut self, out: &mut Vec<Effect>) {
        let Some(ours) = self.image.cluster.witness() else { return };
        let term = self.raft.term() + TERMS_OUT_OF_REACH;
        self.guard.prove(Some(Witness { position: Position { term, ..ours.position }, ..ours }));
        self.guard.heed_brokers();
        self.step_down();
        out.extend(self.peers().map(|peer| self.seal(peer, Body::Report(self.report()))));
    }

    /// Gives up a salvage that has not been elected, if this voter's log has gone on without it.
    pub(super) fn yield_salvage(&mut self, voter: NodeId, last: Position) -> bool {
        let is_overtaken = self.is_salvaged()
            && self.raft.members().is_voter(voter)
            && self.image.is_salvage_overtaken_by(voter, last);
        if is_overtaken {
            tracing::warn!(
                controller = %voter, ?last,
                "another controller has gone on without the metadata that this one recovered; dropping that"
            );
            self.start_over();
        }
        is_overtaken
    }

    /// Called at each tick while there has long been no leader.
    pub(super) fn search_for_loss(&mut self, now: Instant, out: &mut Vec<Effect>) {
        let mut search = self.loss_search.take().unwrap_or_default();
        if let Some(round) = search.round.take_if(|it| now - it.began >= ROUND) {
            search.wait = None;
            if let Some(salvage) = self.judge(&mut search, round, out) {
                return self.start_from(salvage);
            }
        }
        if let Some(proven) = self.report().committed.filter(|_| search.round.is_none()) {
            let holder = self.holder_of_more(&search, proven.metadata_log_id);
            out.extend(holder.map(|it| Effect::tell(it, FromController::RequestMetadata)));
            let nonce = Nonce::new(self.rng.random());
            search.round = Some(Round { nonce, began: now, proven, findings: BTreeMap::new() });
        }
        if let Some(round) = &search.round {
            let mut asked = BTreeSet::from_iter(self.peers().chain(search.listed.iter().copied()));
            asked.remove(&self.raft.id());
            out.extend(asked.into_iter().map(|peer| self.seal(peer, Body::Inquiry(round.nonce))));
        }
        self.loss_search = Some(search);
    }

    /// A broker that offers a version which is not a part of any that we have.
    fn holder_of_more(&self, search: &LossSearch, log: MetadataLogId) -> Option<NodeId> {
        let witnesses = self.guard.witnesses.of_log(log);
        let offers = witnesses.flat_map(|(id, said)| said.offered.iter().map(move |&it| (id, it)));
        let is_new = |&(_, offered): &(NodeId, Witness)| {
            let mut copies = search.copies.iter().filter(|it| it.metadata_log_id() == Some(log));
            !self.image.accounts_for(offered)
                && !copies.any(|it| it.descends_from(offered.position))
        };
        offers.filter(is_new).max_by_key(|(_, offered)| offered.position).map(|(id, _)| id)
    }

    /// Ends a round. Returns the salvaged log if decisions are lost, and it falls to us to go on.
    fn judge(
        &mut self,
        search: &mut LossSearch,
        round: Round,
        out: &mut Vec<Effect>,
    ) -> Option<Stored> {
        let (Round { proven, mut findings, began, .. }, id) = (round, self.raft.id());
        findings.insert(id, self.report());
        let (log, members) = (proven.metadata_log_id, self.members());
        let has_all = |(&id, it): (&_, &Report)| members.is_voter(id) && it.last >= proven.position;
        let is_lost = !findings.iter().any(has_all)
            || has_lost_its_majority(members, &findings.iter().map(|(&id, it)| (id, it)).collect());
        if !is_lost || self.holder_of_more(search, log).is_some() {
            return None;
        }

        let (witnesses, consent) = (&self.guard.witnesses, &self.guard.consent.1);
        let mut copies = search.copies.clone();
        copies.retain(|it| it.metadata_log_id() == Some(log));
        let seen = witnesses.of_log(log).flat_map(|(_, said)| said.seen.clone()).collect();
        let from = consent.from.filter(|it| it.metadata_log_id == log);
        let versions = Versions::choose(self.replay_for(proven, &copies), copies, seen, from);
        let (chosen, controllers) = (&versions.chosen, versions.chosen.controllers());
        // The list of controllers may be among what is lost. Those that were removed need not answer,
        // and those that we had forgotten may be at work without us, or must hear the brokers too.
        let voters = controllers.iter().filter(|it| it.state != ControllerState::Joining);
        let voters = match controllers {
            [] => members.clone(),
            _ => Membership::of(voters.map(|it| it.id)),
        };
        search.listed = voters.all().chain(controllers.iter().map(|it| it.id)).collect();
        locate(controllers, out);
        let refer = |(to, _)| Effect::tell(to, FromController::Referral(controllers.to_vec()));
        out.extend(witnesses.of_log(log).map(refer));

        let absent = search.listed.iter().copied().filter(|it| !findings.contains_key(it));
        let missing = Missing::for_recovery(absent.collect(), witnesses, chosen);
        let Missing { controllers: absent, brokers: silent, .. } = &missing;
        // Another controller may hear a broker that we do not, and be about to send us its copy.
        let proofs =
            Vec::from_iter(findings.values().filter_map(|it| it.committed).chain([proven]));
        // One whose own log has it is further than we are, and will not undo it.
        let is_in_a_log = |proof: Witness| {
            let mut further = findings.values().filter(|it| it.last > self.last());
            further.any(|it| it.committed == Some(proof) && it.last >= proof.position)
        };
        let on_disks = Vec::from_iter(findings.values().flat_map(seen_on_disks));
        let hearsay = on_disks.iter().filter(|it| {
            !silent.is_empty()
                && !is_in_a_log(**it)
                && from.is_none()
                && it.metadata_log_id == log
                && versions.lacks(**it)
        });
        let undone = hearsay.map(|it| it.last_structural).chain(versions.undone()).max();
        let wait = waits::for_recovery(&missing, undone);
        let are_all_empty = findings.values().all(|it| it.last == Position::default());
        let has_two_logs = are_all_empty && witnesses.of_log(log).count() < witnesses.all().count();
        let is_chosen = from.is_some_and(|it| chosen.descends_from(it.position));
        search.wait = if !voters.is_quorum(|it| findings.contains_key(&it)) {
            Some(waits::for_controllers(absent))
        } else if (versions.have_diverged() || has_two_logs) && !is_chosen {
            Some(waits::for_a_choice(witnesses, chosen))
        } else if from.is_some() && !is_chosen {
            Some(waits::for_the_chosen_history())
        } else if chosen.witness().is_none() {
            Some(waits::for_any_copy())
        } else {
            Some(wait).filter(|it| !it.recovery.iter().all(|needed| consent.covers(needed)))
        };
        // Of equal logs, `max_by_key` takes the last: every controller picks the same.
        let may_act =
            |it: &(&_, &Report)| search.listed.contains(it.0) || it.1.last > chosen.position;
        let (&furthest, _) = findings.iter().filter(may_act).max_by_key(|it| it.1.last)?;
        if furthest != id {
            search.pass_on(began, chosen, furthest, out);
        }
        if search.wait.is_some() || furthest != id || !search.listed.contains(&id) {
            return None;
        }

        let dropped = self.dropped.as_ref().filter(|it| Some(it.in_favour_of) == from);
        let undone = versions.describe_undone(dropped.map(|it| &it.history));
        tracing::warn!(
            from = ?chosen.position, seen = ?proven.position, ?absent, ?silent, ?undone,
            "the controllers have lost decisions; carrying on from the latest metadata that is left"
        );
        let copied = Vec::from_iter(search.copies.iter().filter_map(|it| it.witness()));
        let seen = witnesses.all().flat_map(|(_, said)| &said.seen).chain(&proofs).chain(&copied);
        let terms =
            seen.clone().map(|it| it.position.term).chain(findings.values().map(|it| it.term));
        let term = terms.max()? + self.rng.random_range(TERMS_SKIPPED);
        let index =
            seen.filter(|it| it.metadata_log_id == log).map(|it| it.position.index).max()?;
        // One that is joining has caught up if it has the furthest log.
        let members = Some(Membership::of(voters.all().chain([id])));
        let replaces = findings.iter().map(|(&id, it)| (id, it.last)).collect();
        let mut salvaged = versions.salvaged(term, index, replaces, witnesses);
        salvaged.notes.undone = undone;
        let snapshot = Item { members, ..salvaged.snapshot() };
        let hard_state = HardState { term, vote: Some(id), commit: snapshot.position.index };
        Some(Stored { snapshot, hard_state, entries: Vec::new() })
    }

    /// Our own log, less any tail that a later leader may have replaced, or that one of the `copies`
    /// shows to have been replaced. If even the whole of it falls short, an operator may have to
    /// decide, and is best served by all that there is.
    fn replay_for(&self, seen: Witness, copies: &[Arc<Cluster>]) -> MetadataImage {
        let through =
            if self.last().term >= seen.position.term || self.last() < seen.last_structural {
                self.last().index
            } else if self.raft.contains(seen.last_structural) {
                seen.last_structural.index
            } else {
                0
            };
        let mut image = MetadataImage::restore(&self.image.snapshot());
        let unapplied = self.raft.entries_after(image.applied.index).iter();
        for entry in unapplied.take_while(|entry| entry.position.index <= through) {
            let replaces = |it: &Arc<Cluster>| {
                it.position.term > entry.position.term && !it.descends_from(entry.position)
            };
            if copies.iter().any(replaces) {
                break;
            }
            image.apply(entry.position, &entry.data);
        }
        if image.cluster.metadata_log_id() == Some(seen.metadata_log_id) {
            image
        } else {
            MetadataImage::default()
        }
    }
}
