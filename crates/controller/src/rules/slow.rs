//! Keeps commits from waiting for replicas that are marked as slow.
//!
//! # Invariant
//!
//! Slowness changes only which holder leads, and which holders are in the ISR. A replica that leaves
//! stays a holder until its leader releases it, so no commit skips one that could be elected. The ISR
//! that remains meets min ISR, and is on at least two brokers.

use hawser_model::metadata::{Partition, ReplicaState};

use super::{Environment, review};

/// Moves the leadership and the ISR off the slow replicas, as far as the partition can do without them.
pub fn do_without_slow(partition: &mut Partition, environment: &impl Environment) {
    if !partition.in_sync().any(|it| environment.is_slow(it)) {
        return;
    }
    // The end of a move may just have chosen a slow leader.
    review(partition, environment);
    for index in 0..partition.replicas.len() {
        let replica = &partition.replicas[index];
        if replica.state == ReplicaState::InSync
            && partition.leader != Some(replica.id)
            && partition.does_without(replica, |it| environment.is_slow(it))
        {
            partition.replicas[index].state = ReplicaState::Eligible;
        }
    }
}
