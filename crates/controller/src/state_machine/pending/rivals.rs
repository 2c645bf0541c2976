//! Finds the holders that have not been heard since the quorum's restart, and may have committed
//! records on another branch of the metadata. The `unheard` module says why they are waited for.

use hawser_model::metadata::{Partition, Replica, ReplicaState, count_brokers};

use super::PendingImage;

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
