//! Moves replicas out of racks that have too many replicas of one partition, regardless of load.
//!
//! # Invariant
//!
//! Each move spreads its partition better, and no move for balance or relief spreads one worse, so
//! they never undo each other's work. Replicas that an operator put in one rack stay there.

use hawser_model::PartitionId;
use hawser_model::metadata::{MoveReason, ReplicaState};

use super::index::place;
use super::mover::{Mover, Obstacle, Vacancy};
use super::pending::PendingImage;
use super::racks::{in_rack_of, most_in_one_rack, settled_brokers};

/// Bounds the work of one pass, for example while a rack is down and no replica can go there.
const FAILURES_PER_PASS: usize = 64;

/// Starts moves, beginning at partition `first`. Returns where the next pass should begin, so that
/// every partition gets its turn.
pub fn restore_spread(mover: &mut Mover, first: PartitionId, most_moves: usize) -> PartitionId {
    let all = &mover.pending.racks().poorly_spread;
    let due = all.range(first..).chain(all.range(..first)).copied();
    let due = due.filter(|&id| {
        mover.pending.partition(id).moving.is_none() && !is_as_requested(mover.pending, id)
    });
    let (mut next, mut failures) = (first, 0);
    for id in due.take(most_moves + FAILURES_PER_PASS).collect::<Vec<_>>() {
        next = id;
        if failures == FAILURES_PER_PASS || mover.started.len() >= most_moves {
            break;
        }
        failures += usize::from(spread(mover, id).is_err());
    }
    next
}

/// Whether an operator chose to have that many of the partition's replicas in one rack.
pub fn is_as_requested(pending: &PendingImage, id: PartitionId) -> bool {
    pending.notes().allowed_in_one_rack(id).is_some_and(|allowed| {
        most_in_one_rack(pending.cluster(), &settled_brokers(pending.partition(id))) <= allowed
    })
}

fn spread(mover: &mut Mover, id: PartitionId) -> Result<(), Obstacle> {
    let (pending, partition) = (&*mover.pending, mover.pending.partition(id));
    partition.leader.ok_or(Obstacle::Nowhere)?;
    let holding = settled_brokers(partition);
    let leaving = partition.replicas.iter().max_by_key(|replica| {
        let load = pending.index().broker(replica.node).load;
        let in_its_rack = in_rack_of(pending.cluster(), replica.node, &holding);
        (in_its_rack, replica.state != ReplicaState::InSync, load)
    });
    let leaving = place(leaving.expect("a partition has replicas"));
    let vacancy = Vacancy::new(pending, id, Some(leaving), MoveReason::Spread);
    let homes = pending.racks().better_brokers(pending.cluster(), &holding);
    let home = mover.find_among(&vacancy, homes, |_| true)?;
    mover.fill(&vacancy, home)
}
