//! The one mechanism behind every move: grow to the old replicas and the new, then shrink.
//!
//! # Invariant
//!
//! One of the original replicas, or a new one that has become a holder, leaves only in a change
//! that the leader has proposed, and only if the partition [is ready](Partition::is_ready_to_shrink).
//! So no failure ends a move. A cancelled move is simply a move whose target is its original.
//!
//! Any other new replica stays while the partition has no leader, since it may be the only one to
//! know of a commit.

use hawser_model::metadata::{Move, MoveReason, Partition, Replica, ReplicaState, count_brokers};
use hawser_model::{Offset, ReplicaId};

use super::{Environment, Health, set_leader};

/// The replicas that a partition will have once any move is done, in order of preference.
pub fn target(partition: &Partition) -> Vec<Replica> {
    match &partition.moving {
        Some(moving) => {
            moving.target.iter().filter_map(|&c| partition.replica(c)).copied().collect()
        }
        None => partition.replicas.clone(),
    }
}

/// Counts the distinct brokers that have an in-sync replica among these.
pub fn brokers_in_sync<'a>(replicas: impl Iterator<Item = &'a Replica> + Clone) -> usize {
    count_brokers(replicas.filter(|replica| replica.state == ReplicaState::InSync))
}

/// Starts a move, or gives the one under way a new target. New replicas must be in the state
/// `Behind`.
pub fn retarget(partition: &mut Partition, target: &[Replica], reason: MoveReason) {
    let original = match partition.moving.take() {
        Some(moving) => moving.original,
        None => partition.replicas.iter().map(|replica| replica.id).collect(),
    };
    for replica in target {
        if partition.replica(replica.id).is_none() {
            assert_eq!(replica.state, ReplicaState::Behind);
            partition.replicas.push(*replica);
        }
    }
    let target = target.iter().map(|replica| replica.id).collect();
    partition.moving = Some(Box::new(Move { original, target, reason }));
}

/// Takes a move as far as it can go without the leader's word.
pub fn advance_move(partition: &mut Partition, environment: &impl Environment) {
    let Some(mut moving) = partition.moving.take() else { return };
    if is_needless_repair(partition, &moving, environment) {
        moving.target = moving.original.clone();
    }
    let is_named =
        |replica_id| moving.original.contains(&replica_id) || moving.target.contains(&replica_id);
    let is_offline = partition.leader.is_none();
    let may_have_records = |replica: &Replica| {
        environment.report(replica).is_none_or(|it| it.position.end > Offset::ZERO)
    };
    // After a salvage, even an empty log shows that no lost ISR went on without the others.
    let vouchers = partition.evidence.vouchers.as_ref().map_or(&[][..], |it| &it.replicas);
    let helps_an_election = |replica: &Replica| {
        environment.health(replica) != Health::Gone
            && (may_have_records(replica) || vouchers.contains(&replica.id))
    };
    partition.replicas.retain(|replica| {
        replica.state.is_holder()
            || is_named(replica.id)
            || is_offline && helps_an_election(replica)
    });
    let is_settled = |it: &Replica| {
        moving.target.contains(&it.id)
            && (it.state == ReplicaState::InSync || moving.original.contains(&it.id))
    };
    let is_over = partition.replicas.iter().all(is_settled);
    partition.moving = Some(moving);
    if is_over {
        take_target(partition, environment);
    }
}

/// Drops the replicas that a move leaves, if it is ready for that. The leader must have heard from
/// its in-sync followers, and from the [unproven holders](Partition::unproven_holders), since it
/// became so.
pub fn end_move(partition: &mut Partition, environment: &impl Environment) {
    let is_running = |it: &Replica| environment.health(it) >= Health::Degraded;
    if partition.is_ready_to_shrink() && partition.unproven_holders().all(is_running) {
        take_target(partition, environment);
    }
}

fn take_target(partition: &mut Partition, environment: &impl Environment) {
    let staying = target(partition);
    let moving = partition.moving.take().expect("it is moving");
    if partition.leader.is_some_and(|leader| !moving.target.contains(&leader)) {
        let broker = partition.leading_replica().map(|it| it.node);
        let successors = staying.iter().filter(|replica| replica.state == ReplicaState::InSync);
        let successor = successors.min_by_key(|it| {
            let is_free_choice =
                !matches!(moving.reason, MoveReason::Requested | MoveReason::Balance);
            let followers = staying.iter().filter(|other| other.state == ReplicaState::InSync);
            let unreached = followers.filter(|other| !environment.are_linked(it.node, other.node));
            // Clients notice no successor on the same broker.
            let harm =
                (unreached.count(), environment.lacks_token_keys(it), Some(it.node) != broker);
            (harm, is_free_choice.then(|| environment.leader_count(it)))
        });
        set_leader(partition, Some(successor.expect("enough of the target is in sync").id));
    }
    partition.replicas = staying;
}

/// Whether all the replicas that a repair would replace are back in the ISR before any replacement
/// has joined it. A slow one may be there only because the partition cannot do without it.
fn is_needless_repair(
    partition: &Partition,
    moving: &Move,
    environment: &impl Environment,
) -> bool {
    let is_in_sync =
        |&replica_id: &ReplicaId| partition.in_sync().any(|replica| replica.id == replica_id);
    let mut replaced =
        moving.original.iter().filter(|replica_id| !moving.target.contains(replica_id));
    let mut newcomers =
        moving.target.iter().filter(|replica_id| !moving.original.contains(replica_id));
    moving.reason == MoveReason::Repair
        && moving.target.len() == moving.original.len()
        && replaced.all(|id| {
            let is_unsound = |it| environment.is_slow(it) || environment.may_fail_again(it);
            is_in_sync(id) && !partition.replica(*id).is_some_and(is_unsound)
        })
        && !newcomers.any(is_in_sync)
}
