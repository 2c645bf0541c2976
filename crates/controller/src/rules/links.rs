//! Chooses leaders that can do without the links that are broken between running brokers.
//!
//! # Invariant
//!
//! A broken link changes only which holder leads, and which holders are in the ISR. It makes no
//! replica a holder, and releases none. A doubtful holder is elected here only on proof that it has
//! every batch that a trusted one can have committed.

use hawser_model::ReplicaId;
use hawser_model::metadata::{Partition, Replica, ReplicaState, count_brokers};

use super::{Environment, Health, Report, target};

/// Whether the replica, as leader, would be cut off from a healthy replica, and so stay under min
/// ISR.
pub fn is_stranded(
    partition: &Partition,
    replica: &Replica,
    environment: &impl Environment,
) -> bool {
    let is_healthy = |it: &&Replica| environment.health(it) == Health::Healthy;
    let is_reached = |it: &&Replica| environment.are_linked(replica.node, it.node);
    let healthy = partition.replicas.iter().filter(is_healthy);
    healthy.clone().any(|it| !is_reached(&it))
        && count_brokers(healthy.filter(is_reached)) < usize::from(partition.min_isr)
}

/// Whether the partition's move could not end under this leader, because it is cut off from a
/// healthy replica of the target.
pub fn blocks_move(
    partition: &Partition,
    replica: &Replica,
    environment: &impl Environment,
) -> bool {
    let is_cut_off = |it: &Replica| {
        !environment.are_linked(replica.node, it.node) && environment.health(it) == Health::Healthy
    };
    partition.moving.is_some() && target(partition).iter().any(is_cut_off)
}

/// The replica to elect, given the best of the trusted ones. If that is stranded and a doubtful
/// holder is not, the partition goes without a leader until the two have reported their logs.
pub fn unless_stranded(
    partition: &Partition,
    trusted: ReplicaId,
    environment: &impl Environment,
) -> Option<ReplicaId> {
    let trusted = partition.replica(trusted).expect("the partition lists its holders");
    if !is_stranded(partition, trusted, environment) {
        return Some(trusted.id);
    }
    let report = |it| environment.report(it).filter(|_| partition.leader.is_none());
    let could_stand_in = |it: &&Replica| {
        it.state == ReplicaState::Doubtful
            && environment.health(it) == Health::Healthy
            && !is_stranded(partition, it, environment)
    };
    for doubtful in partition.replicas.iter().filter(could_stand_in) {
        if has_all_committed(report(doubtful)?, report(trusted)?) {
            return Some(doubtful.id);
        }
    }
    Some(trusted.id)
}

/// Two logs that share a batch share all before it, and each epoch's batches have one order.
fn has_all_committed(doubtful: Report, trusted: Report) -> bool {
    let has_bound = || {
        let (last, bound, longer) =
            (doubtful.last_batch?, trusted.commit_bound?, trusted.last_batch?);
        let is_between = last.epoch == longer.epoch && (bound.end..=longer.end).contains(&last.end);
        Some(last == bound || is_between)
    };
    doubtful.complete
        && doubtful.is_fsynced
        && (doubtful.position >= trusted.position || has_bound() == Some(true))
}
