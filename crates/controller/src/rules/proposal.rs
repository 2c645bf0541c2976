//! What a leader is granted of the in-sync set that it asks for.

use hawser_model::ReplicaId;
use hawser_model::metadata::{Partition, Replica, Standing};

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
    let is_wanted = |replica: &Replica| match replica.standing {
        Standing::InSync => keep.contains(&replica.id) || join.contains(&replica.id),
        _ => join.contains(&replica.id) && around.fitness(replica) == Fitness::Healthy,
    };
    if !keep.contains(&leader) {
        let heirs = partition.replicas.iter().filter(|it| it.id != leader && is_wanted(it));
        let Some(heir) = heirs.min_by_key(|heir| around.burden(heir)) else { return };
        set_leader(partition, Some(heir.id));
    }
    for replica in &mut partition.replicas {
        if is_wanted(replica) {
            replica.standing = Standing::InSync;
        } else if replica.standing == Standing::InSync {
            replica.standing = Standing::Eligible;
        }
    }
    // An ailing leader that has just got itself a successor no longer counts, and releases nobody.
    review(partition, around);
    if partition.leader == Some(leader) && partition.meets_min_isr() {
        let others = partition.replicas.iter_mut().filter(|it| it.standing != Standing::InSync);
        others.for_each(|replica| replica.standing = Standing::Behind);
    }
}
