//! The way out when the voters have lost decisions: salvage the latest state that anyone has.
//!
//! # Invariant
//!
//! It is taken unasked only if the brokers show that nothing is missing from that state but
//! failovers, which a comparison of the replicas makes good. Otherwise the log says what is at
//! risk, and an operator must agree to that very loss.

use std::collections::BTreeSet;
use std::sync::Arc;

use hawser_model::metadata::{BrokerState, Cluster, ControllerState, Position, Witness};
use hawser_model::{Instant, MetadataLogId, NodeId};
use hawser_protocol::peer::control::FromController;
use rand::Rng;

use super::guard::TERMS_SKIPPED;
use super::inquest::{Loss, Memory};
use super::message::Body;
use super::voters::locate;
use super::{Quorum, RECONSIDER_AFTER, WARNING_INTERVAL};
use crate::Effect;
use crate::image::MetadataImage;
use crate::item::Item;
use crate::membership::Membership;
use crate::store::{HardState, Stored};

const RUNBOOK: &str = "see docs/runbooks/controller.md";

impl Quorum {
    /// A running broker has the metadata in its memory, as far as `held`.
    pub fn note_memory(
        &mut self,
        now: Instant,
        broker: NodeId,
        metadata_log_id: MetadataLogId,
        held: Position,
    ) {
        if let Some(inquest) = &mut self.inquest {
            inquest.memories.insert(broker, Memory { told_at: now, metadata_log_id, held });
        }
    }

    pub fn take_broker_metadata(&mut self, cluster: Arc<Cluster>) {
        if let Some(inquest) = &mut self.inquest {
            inquest.recalled = Some(cluster);
        }
    }

    /// Called at each tick while there has long been no leader.
    pub(super) fn hold_inquest(&mut self, now: Instant, out: &mut Vec<Effect>) {
        let own = self.report();
        let Some(seen) = own.committed else { return };
        let (id, members) = (self.raft.id(), self.members().clone());
        let inquest = self.inquest.get_or_insert_default();
        let loss = inquest.close_round(now, &members, (id, own));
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
        let mut base = self.replay_for(seen);
        let is_later = |it: &Arc<Cluster>| {
            it.metadata_log_id() == Some(seen.metadata_log_id)
                && it.position > base.cluster.position
        };
        if let Some(recalled) = inquest.recalled.clone().filter(is_later) {
            base.replace_cluster(recalled);
        }
        if let Some((broker, held)) = inquest.best_memory(now, seen.metadata_log_id)
            && held > base.cluster.position
        {
            return out.push(Effect::tell(broker, FromController::RequestMetadata));
        }
        // Voters that we had forgotten may have lost nothing, and be at work without us.
        let (own, controllers) = (self.raft.id(), base.cluster.controllers());
        let listed: BTreeSet<_> = controllers.iter().map(|controller| controller.id).collect();
        let have_all_answered = listed.contains(&own) && listed.is_subset(&loss.answered);
        if !listed.is_empty() && !have_all_answered {
            self.inquest.get_or_insert_default().listed = listed;
            return locate(controllers, out);
        }
        // One that is joining has caught up if it has the furthest log.
        let voters = controllers.iter().filter(|it| it.state != ControllerState::Joining);
        let members = Some(Membership::of(voters.map(|it| it.id).chain([own])));
        if let Some(objection) = self.objection(now, &base.cluster, seen) {
            // Early, and so in place of the vaguer warning that would be due.
            if now + RECONSIDER_AFTER >= self.next_warning {
                self.next_warning = now + WARNING_INTERVAL;
                tracing::error!("the controllers have lost decisions; {objection}; {RUNBOOK}");
            }
            return;
        }
        tracing::warn!(
            from = ?base.cluster.position, seen = ?seen.position,
            "the controllers have lost decisions; carrying on from the latest metadata that is left"
        );
        let term = loss.term.max(seen.position.term) + self.rng.random_range(TERMS_SKIPPED);
        let snapshot = Item { members, ..base.salvaged(seen, term).snapshot() };
        let hard_state = HardState { term, vote: Some(own), commit: snapshot.position.index };
        self.start_from(Stored { snapshot, hard_state, entries: Vec::new() });
    }

    /// Our own log, less any tail that a later leader may have replaced. If even the whole of it
    /// falls short, an operator will have to decide, and is best served by all that there is.
    fn replay_for(&self, seen: Witness) -> MetadataImage {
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
            image.apply(entry.position, &entry.data);
        }
        if image.cluster.metadata_log_id() == Some(seen.metadata_log_id) {
            image
        } else {
            MetadataImage::default()
        }
    }

    /// Why we may not carry on from `base`, and what the operator can do.
    fn objection(&self, now: Instant, base: &Cluster, seen: Witness) -> Option<String> {
        let Some(kept) = base.witness() else {
            return Some("neither they nor a running broker have any metadata".to_owned());
        };
        let unheard = self.unheard_witnesses(now, base);
        let risk = if kept.last_structural < seen.last_structural {
            format!(
                "what is left ends at entry {}, and topics, settings, users or the places of replicas \
                 were changed as late as entry {}. Those changes would be undone, and the records \
                 in any replica that they created would be deleted",
                kept.position.index, seen.last_structural.index
            )
        } else if !unheard.is_empty() {
            format!(
                "brokers {unheard:?} may have seen more of them, so start those. Otherwise what \
                 only they have seen would be undone, and they would then be refused"
            )
        } else {
            return None;
        };
        let index = seen.position.index;
        (self.accept_loss != Some(index)).then(|| {
            format!("{risk}. To accept that, restart this node with controller.accept_loss={index}")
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
