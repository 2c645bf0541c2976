//! The way out when the voters have lost decisions: salvage the latest state that anyone has.
//!
//! # Invariant
//!
//! It is taken unasked only if the brokers' memories and disks show that nothing is missing from
//! that state but failovers, which a comparison of the replicas makes good. Otherwise the log says what is at
//! risk, and an operator must agree to that very loss.

use std::collections::BTreeSet;
use std::slice;
use std::sync::Arc;

use hawser_model::metadata::{BrokerState, Cluster, ControllerState, Position, Witness};
use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::control::FromController;
use rand::Rng;

use super::guard::TERMS_SKIPPED;
use super::inquest::Loss;
use super::message::Body;
use super::voters::locate;
use super::{Quorum, RECONSIDER_AFTER, WARNING_INTERVAL};
use crate::Effect;
use crate::consent::loss_number;
use crate::image::{Branches, MetadataImage, Testimony};
use crate::item::Item;
use crate::membership::Membership;
use crate::store::{HardState, Stored};

const RUNBOOK: &str = "see docs/runbooks/controller.md";
/// More than the others can skip in the elections that they hold before they too have halted.
const TERMS_OUT_OF_REACH: u64 = 16 * TERMS_SKIPPED.end;

impl Quorum {
    pub fn take_testimony(&mut self, now: Instant, broker: NodeId, said: Testimony) {
        let ours = self.image.cluster.metadata_log_id();
        let is_ours = |it: &Witness| ours.is_none_or(|ours| ours == it.metadata_log_id);
        self.guard.take_testimony(now, broker, &said.seen, said.seen.iter().all(is_ours));
        if let Some(inquest) = &mut self.inquest {
            inquest.testimonies.insert(broker, (now, said));
        }
    }

    /// A broker is running, but cannot say yet what its disks have seen.
    pub fn await_testimony(&mut self, now: Instant) {
        self.guard.await_testimony(now);
    }

    pub fn awaited_consent(&self) -> Option<u64> {
        self.inquest.as_ref()?.awaited_consent
    }

    pub fn take_broker_metadata(&mut self, cluster: Arc<Cluster>) {
        if let Some(inquest) = &mut self.inquest {
            inquest.recalled.retain(|it| it.witness() != cluster.witness());
            inquest.recalled.push(cluster);
        }
    }

    /// A broker has seen a branch of our log that we lack, although our own has gone further. No
    /// controller may lead until a salvage has allowed for it, so the proof is restated in a term
    /// that none has reached.
    pub fn halt_for(&mut self, seen: Witness, out: &mut Vec<Effect>) {
        let term = self.raft.term() + TERMS_OUT_OF_REACH;
        self.guard.prove(Some(Witness { position: Position { term, ..seen.position }, ..seen }));
        self.step_down();
        out.extend(self.peers().map(|peer| self.seal(peer, Body::Report(self.report()))));
    }

    /// Called at each tick while there has long been no leader.
    pub(super) fn hold_inquest(&mut self, now: Instant, out: &mut Vec<Effect>) {
        let own = self.report();
        let Some(seen) = own.committed else { return };
        let (id, members) = (self.raft.id(), self.members().clone());
        let inquest = self.inquest.get_or_insert_default();
        // The list of members may be among what is lost, and those that were removed need not answer.
        let (is_behind, ours) = (own.last < seen.position, self.image.cluster.witness());
        let latest = inquest.latest(now, seen).filter(|it| {
            is_behind && ours.is_none_or(|ours| it.descends_from(ours.last_structural))
        });
        let controllers = latest.map_or(Vec::new(), |it| it.controllers().to_vec());
        let is_list_later = !controllers.is_empty();
        if is_list_later {
            inquest.listed = controllers.iter().map(|it| it.id).collect();
        }
        let loss = inquest.close_round(now, (&members, is_list_later), (id, own));
        if !inquest.is_inquiring(now) {
            locate(&controllers, out);
            // The salvage may fall to one that only a disk lists, and that must hear the brokers too.
            let refer = |&to| Effect::tell(to, FromController::Referral(controllers.clone()));
            out.extend(inquest.testimonies.keys().filter(|_| is_list_later).map(refer));
            let holder = inquest.holder_of_more(now, seen.metadata_log_id).filter(|_| is_behind);
            out.extend(holder.map(|it| Effect::tell(it, FromController::RequestMetadata)));
        }
        let nonce = inquest.inquire(now, seen.position, &mut self.rng);
        let mut asked: BTreeSet<_> = members.all().chain(inquest.listed.iter().copied()).collect();
        asked.remove(&id);
        out.extend(asked.into_iter().map(|peer| self.seal(peer, Body::Inquiry(nonce))));
        if let Some(loss) = loss {
            self.recover(now, &loss, seen, out);
        }
    }

    fn recover(&mut self, now: Instant, loss: &Loss, seen: Witness, out: &mut Vec<Effect>) {
        let Some(inquest) = &self.inquest else { return };
        let log = seen.metadata_log_id;
        let testimonies = inquest.testimonies(now, log);
        let mut recalled = inquest.recalled.clone();
        recalled.retain(|it| it.metadata_log_id() == Some(log));
        let own = self.replay_for(seen, &recalled);
        let is_known = |offered: Witness| {
            own.accounts_for(offered)
                || recalled.iter().any(|it| it.descends_from(offered.position))
        };
        let offers = testimonies
            .iter()
            .flat_map(|(&broker, said)| said.offered.iter().map(move |&it| (broker, it)));
        let unknown = offers.filter(|&(_, offered)| !is_known(offered));
        if let Some((broker, _)) = unknown.max_by_key(|(_, offered)| offered.position) {
            return out.push(Effect::tell(broker, FromController::RequestMetadata));
        }
        let all_seen = testimonies.values().flat_map(|said| &said.seen).copied();
        let all_seen: Vec<_> = all_seen.chain([seen]).collect();
        let branches = Branches::choose(own, recalled, testimonies);
        // Voters that we had forgotten may have lost nothing, and be at work without us.
        let (own, controllers) = (self.raft.id(), branches.chosen.controllers());
        let listed: BTreeSet<_> = controllers.iter().map(|controller| controller.id).collect();
        let have_all_answered = listed.contains(&own) && listed.is_subset(&loss.answered);
        if !loss.is_ours || (!listed.is_empty() && !have_all_answered) {
            self.inquest.get_or_insert_default().listed = listed;
            return locate(controllers, out);
        }
        // One that is joining has caught up if it has the furthest log.
        let voters = controllers.iter().filter(|it| it.state != ControllerState::Joining);
        let members = Some(Membership::of(voters.map(|it| it.id).chain([own])));
        if let Some(objection) = self.objection(now, &branches, &all_seen) {
            // Early, and so in place of the vaguer warning that would be due.
            if now + RECONSIDER_AFTER >= self.next_warning {
                self.next_warning = now + WARNING_INTERVAL;
                tracing::error!("the controllers have lost decisions; {objection}; {RUNBOOK}");
            }
            return;
        }
        tracing::warn!(
            from = ?branches.chosen.position, seen = ?seen.position,
            "the controllers have lost decisions; carrying on from the latest metadata that is left"
        );
        let term = loss.term.max(seen.position.term) + self.rng.random_range(TERMS_SKIPPED);
        let snapshot = Item { members, ..branches.salvaged(&all_seen, term).snapshot() };
        let hard_state = HardState { term, vote: Some(own), commit: snapshot.position.index };
        self.start_from(Stored { snapshot, hard_state, entries: Vec::new() });
    }

    /// Our own log, less any tail that a later leader may have replaced. If even the whole of it
    /// falls short, an operator may have to decide, and is best served by all that there is. But a
    /// structural change that a `recalled` version shows to have been replaced was never committed,
    /// and would pass for a second history.
    fn replay_for(&self, seen: Witness, recalled: &[Arc<Cluster>]) -> MetadataImage {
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
            if recalled.iter().any(replaces) && image.would_change_structure(slice::from_ref(entry))
            {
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

    /// Why we may not carry on from the chosen version, and what the operator can do.
    fn objection(&mut self, now: Instant, branches: &Branches, seen: &[Witness]) -> Option<String> {
        let Some(kept) = branches.chosen.witness() else {
            return Some("neither they nor a running broker have any metadata".to_owned());
        };
        let unheard = self.unheard_witnesses(now, &branches.chosen);
        let lost = seen.iter().filter(|&&it| !branches.keeps(it)).map(|it| it.last_structural);
        let risk = if branches.have_diverged() {
            let is_astray = |said: &Testimony| said.seen.iter().any(|&it| !branches.keeps(it));
            let astray = branches.testimonies.iter().filter(|(_, said)| is_astray(said));
            let astray: Vec<_> = astray.map(|(broker, _)| broker.get()).collect();
            let disks = match astray.is_empty() {
                true => "disks that no longer report".to_owned(),
                false => format!("the disks of brokers {astray:?}"),
            };
            format!(
                "they have made others since, which {disks} contradict. \
                 Those disks would be left as they are, and refused"
            )
        } else if let Some(lost) = lost.max() {
            format!(
                "what is left ends at entry {}, and topics, settings, users or the places of replicas \
                 were changed as late as entry {}. Those changes would be undone, ACLs and quotas \
                 among them, and any replica that they created would be kept but not served",
                kept.position.index, lost.index
            )
        } else if !unheard.is_empty() {
            format!(
                "brokers {unheard:?} may have seen more of them, so start those, with their disks. \
                 Otherwise what only they have seen may be undone, and they may then be refused"
            )
        } else {
            return None;
        };
        // Terms cannot tell: that of whichever witness came first has been restated by `halt_for`.
        let reach = |it: &&Witness| {
            (!branches.own.accounts_for(**it), it.position.index, it.last_structural)
        };
        let furthest = seen.iter().max_by_key(reach)?;
        let number = loss_number(kept.last_structural, *furthest);
        self.inquest.get_or_insert_default().awaited_consent = Some(number);
        (self.accept_loss != Some(number)).then(|| {
            format!(
                "{risk}. To accept that, restart this node with controller.accept_loss={number}"
            )
        })
    }

    /// All brokers that were running must have reported, and most of all that there are.
    fn unheard_witnesses(&self, now: Instant, base: &Cluster) -> Vec<u32> {
        let unheard = || base.brokers().filter(|broker| !self.guard.has_heard(now, broker.id));
        let are_few = 2 * unheard().count() < base.brokers().count();
        let needed = unheard().filter(|broker| !are_few || broker.state != BrokerState::Fenced);
        needed.map(|broker| broker.id.get()).collect()
    }
}
