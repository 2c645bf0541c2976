//! Keeps a partition from committing records on two branches of the metadata.
//!
//! Controllers that restart together may have been restored from a backup. The replicas at hand may
//! then be ones that were released since, and only the disks of the absent brokers would tell.
//!
//! # Invariant
//!
//! While the holders that have not been heard since the quorum's restart are enough to have committed
//! records by themselves, none is released, no replica joins the ISR, and no leader is elected that
//! could append. That takes two brokers, even if min ISR is 1, since a single dead broker must stop
//! nothing.

use hawser_model::NodeId;
use hawser_model::metadata::{EVIDENCE_LEVEL, Partition, Replica, ReplicaState, count_brokers};
use hawser_protocol::peer::control::Heartbeat;

use super::pending::PendingImage;
use crate::notes::Note;

pub fn note_restart(pending: &mut PendingImage) {
    if pending.cluster().feature_level() >= EVIDENCE_LEVEL {
        let brokers = Vec::from_iter(pending.cluster().brokers().map(|broker| broker.id));
        brokers.into_iter().for_each(|broker| pending.note(Note::Unheard(broker, true)));
    }
}

/// A disk is attached only if the metadata accounts for all that it has seen.
pub fn hear(pending: &mut PendingImage, from: NodeId, heartbeat: &Heartbeat) {
    if pending.notes().is_unheard(from) && heartbeat.disks.iter().any(|it| it.state.is_in_use()) {
        pending.note(Note::Unheard(from, false));
        let offline = pending.elections().keys().copied();
        let is_here = |id: &_| pending.partition(*id).holders().any(|it| it.node == from);
        pending.review(Vec::from_iter(offline.filter(is_here)));
    }
}

/// The holders that may have committed records without the others. Empty unless they are enough.
pub fn possible_rivals(pending: &PendingImage, partition: &Partition) -> Vec<Replica> {
    let unheard = partition.holders().filter(|it| {
        pending.notes().is_unheard(it.node) && pending.cluster().disk_state(it).is_some()
    });
    let heard = || partition.holders().filter(|it| !pending.notes().is_unheard(it.node));
    // A follower that crashed may not have recorded the release of a replica that would now be
    // elected without a comparison. Only its leader surely has.
    let has = |state| heard().any(|it| it.state == state && pending.is_running(it));
    let trusts_unseen = has(ReplicaState::Eligible) && !has(ReplicaState::InSync);
    let crashed = heard().filter(|it| trusts_unseen && it.state == ReplicaState::Doubtful);
    let are_enough =
        count_brokers(unheard.clone().chain(crashed)) >= usize::from(partition.min_isr).max(2);
    unheard.filter(|_| are_enough).copied().collect()
}

/// Whether there are possible rivals, and the other holders would be enough to take writes.
pub fn holds_up_election(pending: &PendingImage, partition: &Partition) -> bool {
    let heard = partition.holders().filter(|it| !pending.notes().is_unheard(it.node));
    count_brokers(heard) >= usize::from(partition.min_isr)
        && !possible_rivals(pending, partition).is_empty()
}
