//! What a leader is granted of the in-sync set that it asks for.

use hawser_model::ReplicaId;
use hawser_model::metadata::{Partition, Replica, ReplicaState};

use super::{Fitness, Surroundings, review, set_leader};

/// The caller has checked that the proposal is the leader's and is of the current version, and has
/// left out of `join` any replica that has been reopened since the leader saw it catch up.
pub fn grant(
    partition: &mut Partition,
    keep: &[ReplicaId],
    join: &[ReplicaId],
    around: &impl Surroundings,
) {
    let Some(leader) = partition.leader else { return };
    let is_wanted = |replica: &Replica| match replica.state {
        ReplicaState::InSync => keep.contains(&replica.id) || join.contains(&replica.id),
        _ => join.contains(&replica.id) && around.fitness(replica) == Fitness::Healthy,
    };
    if !keep.contains(&leader) {
        let heirs = partition.replicas.iter().filter(|it| it.id != leader && is_wanted(it));
        let Some(heir) = heirs.min_by_key(|heir| around.burden(heir)) else { return };
        set_leader(partition, Some(heir.id));
    }
    for replica in &mut partition.replicas {
        if is_wanted(replica) {
            replica.state = ReplicaState::InSync;
        } else if replica.state == ReplicaState::InSync {
            replica.state = ReplicaState::Eligible;
        }
    }
    // An ailing leader that has just got itself a successor no longer counts, and releases nobody.
    review(partition, around);
    if partition.leader == Some(leader) && partition.meets_min_isr() {
        let others = partition.replicas.iter_mut().filter(|it| it.state != ReplicaState::InSync);
        others.for_each(|replica| replica.state = ReplicaState::Behind);
    }
}
