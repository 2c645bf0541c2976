//! Decides how much of a leader's proposed ISR change is granted.

use hawser_model::ReplicaId;
use hawser_model::metadata::{Partition, Replica, ReplicaState};
use hawser_protocol::peer::control::Proposal;

use super::{Environment, Health, end_move, review, set_leader};

/// Applies a proposal. The caller has checked that it is the leader's and names the current
/// partition epoch, and has left out of `join` any replica that has been reopened since the leader
/// saw it catch up.
pub fn grant(
    partition: &mut Partition,
    &Proposal { ref keep, keeps_holders, ends_move, .. }: &Proposal,
    join: &[ReplicaId],
    environment: &impl Environment,
) {
    let Some(leader) = partition.leader else { return };
    let is_wanted = |replica: &Replica| match replica.state {
        ReplicaState::InSync => keep.contains(&replica.id) || join.contains(&replica.id),
        _ => join.contains(&replica.id) && environment.health(replica) == Health::Healthy,
    };
    if !keep.contains(&leader) {
        let successors = partition.replicas.iter().filter(|it| it.id != leader && is_wanted(it));
        let Some(successor) =
            successors.min_by_key(|successor| environment.leader_count(successor))
        else {
            return;
        };
        set_leader(partition, Some(successor.id));
    }
    for replica in &mut partition.replicas {
        if is_wanted(replica) {
            replica.state = ReplicaState::InSync;
        } else if replica.state == ReplicaState::InSync {
            replica.state = ReplicaState::Eligible;
        }
    }
    // A degraded leader is replaced here if a healthy replica has just joined. It then releases no
    // holder.
    review(partition, environment);
    if partition.leader != Some(leader) {
        return;
    }
    if !keeps_holders && partition.meets_min_isr() {
        let others = partition.replicas.iter_mut().filter(|it| it.state != ReplicaState::InSync);
        others.for_each(|replica| replica.state = ReplicaState::Behind);
    }
    if ends_move {
        end_move(partition, environment);
    }
}
