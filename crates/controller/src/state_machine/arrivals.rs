//! Keeps a partition from resuming its writes with brokers that a backup of the controllers may lack.
//!
//! Restored controllers suspect other commits only if min ISR of the brokers that they list are
//! absent (see [`crate::rules::may_be_outrun`]). A broker's *arrival*, its first registration, is
//! therefore known to them only through the disks of the brokers that were there before it.
//!
//! # Invariant
//!
//! While min ISR of a partition's brokers have missed an arrival, and so could go on by themselves
//! under a backup from before it, the partition regains its min ISR only if as many earlier brokers
//! have that arrival on their disks. Those either start, and show the restore, or are absent.
//!
//! A full disk can store nothing, and added brokers are its cure, so it holds up nothing.

use hawser_model::metadata::{DiskState, EVIDENCE_LEVEL, Replica, count_brokers};
use hawser_model::{BrokerEpoch, NodeId, PartitionId};

use super::pending::PendingImage;
use crate::notes::{Arrival, Note};
use crate::rules::{Environment, Health};

pub fn note_arrival(pending: &mut PendingImage, broker: NodeId, epoch: BrokerEpoch) {
    if pending.cluster().feature_level() >= EVIDENCE_LEVEL {
        pending.note(Note::Arrival(broker, Arrival { epoch, last_stored: epoch }));
    }
}

/// Takes a broker's word that one of its disks has the registrations before `stored_before`.
pub fn hear(pending: &mut PendingImage, broker: NodeId, stored_before: BrokerEpoch) {
    let known = pending.notes().arrival(broker);
    let stored = pending.notes().arrivals().filter(|&epoch| epoch < stored_before);
    if let Some(last_stored) = stored.max().filter(|&epoch| epoch > known.last_stored) {
        pending.note(Note::Arrival(broker, Arrival { last_stored, ..known }));
    }
}

/// The replicas for whose brokers the partition must wait before any replica joins its ISR.
pub fn awaited_replicas(pending: &PendingImage, id: PartitionId) -> Vec<Replica> {
    let partition = pending.partition(id);
    let (notes, min_isr) = (pending.notes(), usize::from(partition.min_isr));
    // With a minimum of one, the absent holder alone is enough to be suspected.
    if min_isr == 1 || partition.meets_min_isr() {
        return Vec::new();
    }
    let view = pending.view(id);
    let is_full =
        |it| pending.is_running(it) && pending.cluster().disk_state(it) == Some(DiskState::Full);
    let counted =
        partition.replicas.iter().filter(|it| view.health(it) > Health::Gone && !is_full(it));
    let awaited_for = |arrival: BrokerEpoch| {
        let missed = counted.clone().filter(|it| notes.arrival(it.node).last_stored < arrival);
        let all = pending.cluster().brokers().map(|broker| notes.arrival(broker.id));
        let witnesses = all.filter(|it| it.epoch < arrival && arrival <= it.last_stored);
        (count_brokers(missed.clone()) >= min_isr && witnesses.count() < min_isr)
            .then(|| missed.copied().collect())
    };
    notes.arrivals().find_map(awaited_for).unwrap_or_default()
}
