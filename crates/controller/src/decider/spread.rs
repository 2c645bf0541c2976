//! Moves replicas out of racks that have too many of one partition's, whatever they weigh.
//!
//! # Invariant
//!
//! Each move spreads its partition better, and the balancer makes none that spreads one worse, so
//! the two never undo each other's work. Replicas that an operator put in one rack stay there.

use hawser_model::PartitionId;
use hawser_model::metadata::{MoveReason, ReplicaState};

use super::draft::Draft;
use super::index::place;
use super::mover::{Mover, Obstacle, staying_brokers, target_places};
use super::placement::FILLING_PERCENT;
use super::racks::{in_rack_of, most_in_one_rack, settled_brokers};

/// Bounds the work of a round, as while a rack is down and no replica can go there.
const FAILURES_PER_ROUND: usize = 64;

/// Begins at `first`. Returns where the next round should, so that every partition gets its turn.
pub fn restore_spread(mover: &mut Mover, first: PartitionId, most_moves: usize) -> PartitionId {
    let all = &mover.draft.racks.poorly_spread;
    let due = all.range(first..).chain(all.range(..first)).copied();
    let due = due.filter(|&id| {
        mover.draft.partition(id).moving.is_none() && !is_as_requested(mover.draft, id)
    });
    let (mut next, mut failures) = (first, 0);
    for id in due.take(most_moves + FAILURES_PER_ROUND).collect::<Vec<_>>() {
        next = id;
        if failures == FAILURES_PER_ROUND || mover.started.len() >= most_moves {
            break;
        }
        failures += usize::from(spread(mover, id).is_err());
    }
    next
}

/// Whether an operator chose to have that many of the partition's replicas in one rack.
pub fn is_as_requested(draft: &Draft, id: PartitionId) -> bool {
    draft.notes().allowed_in_one_rack(id).is_some_and(|allowed| {
        most_in_one_rack(draft.cluster(), &settled_brokers(draft.partition(id))) <= allowed
    })
}

fn spread(mover: &mut Mover, id: PartitionId) -> Result<(), Obstacle> {
    let (draft, partition) = (&*mover.draft, mover.draft.partition(id));
    partition.leader.ok_or(Obstacle::Nowhere)?;
    let holding = settled_brokers(partition);
    let leaving = partition.replicas.iter().max_by_key(|replica| {
        let load = draft.index.broker(replica.node).load;
        let in_its_rack = in_rack_of(draft.cluster(), replica.node, &holding);
        (in_its_rack, replica.state != ReplicaState::InSync, load)
    });
    let leaving = place(leaving.expect("a partition has replicas"));
    let mut places = target_places(partition);
    // On a disk that is filling up, the replica would only be moved away again.
    let bytes = draft.index.size(id).bytes;
    let is_roomy = |disk| mover.projected_percent(disk, bytes) < FILLING_PERCENT;
    let homes = draft.racks.better_homes(draft.cluster(), &holding);
    let home = mover.find_among(id, homes, &staying_brokers(&places, leaving), is_roomy)?;
    places.iter_mut().filter(|place| **place == leaving).for_each(|place| *place = home);
    mover.start(id, &places, MoveReason::Spread);
    Ok(())
}
