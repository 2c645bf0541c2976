//! Moves the largest replicas off disks that are filling up, even those that an operator put there.

use std::cmp::Reverse;

use hawser_model::metadata::{DiskState, Partition, Replica};
use hawser_protocol::peer::admin::Place;

use super::index::place;
use super::mover::{Mover, staying_brokers, target_places};
use super::placement::{FILLING_PERCENT, listed_disks};
use crate::rules::Health;

/// No disk is filled beyond this, so that a move does not merely make another disk too full.
pub const COMFORTABLE_PERCENT: u64 = FILLING_PERCENT - 5;
/// This and the next bound the work of one pass when most of the cluster is full.
const DISKS_PER_PASS: usize = 32;
const FAILURES_PER_DISK: usize = 4;

/// Starts moves off the disks that are filling up, fullest first.
pub fn relieve_filling_disks(mover: &mut Mover, most_moves: usize) {
    let pending = &*mover.pending;
    let disks = pending.cluster().brokers().flat_map(|broker| listed_disks(pending, broker));
    let mut filling: Vec<_> = (disks.map(|disk| (Reverse(mover.projected_percent(disk, 0)), disk)))
        .filter(|&(Reverse(percent), disk)| {
            percent >= FILLING_PERCENT
                && pending.health(disk) >= Health::Degraded
                && pending.index().disk(disk).bytes > 0
        })
        .collect();
    filling.sort();
    for (_, disk) in filling.into_iter().take(DISKS_PER_PASS) {
        relieve(mover, disk, most_moves);
    }
}

fn relieve(mover: &mut Mover, disk: Place, most_moves: usize) {
    let index = mover.pending.index();
    let sized = index.disk(disk).partitions.iter().map(|&id| (index.size(id).bytes, id));
    let mut largest: Vec<_> = sized.filter(|&(bytes, _)| bytes > 0).collect();
    largest.sort_by_key(|&(bytes, _)| Reverse(bytes));
    let mut failures = 0;
    for (bytes, id) in largest {
        let is_relieved = mover.projected_percent(disk, 0) < FILLING_PERCENT;
        if is_relieved || failures == FAILURES_PER_DISK || mover.started.len() >= most_moves {
            return;
        }
        let partition = mover.pending.partition(id);
        if partition.moving.is_some() || partition.leader.is_none() {
            continue;
        }
        let has_space = |place| mover.projected_percent(place, bytes) < COMFORTABLE_PERCENT;
        let home = if must_stay_on_broker(mover, partition, disk) {
            mover.find_disk(id, disk.broker, has_space)
        } else {
            let staying = staying_brokers(&target_places(partition), disk);
            mover.find_target(id, &staying, Some(disk), has_space).inspect_err(|_| failures += 1)
        };
        if let Ok(home) = home {
            mover.move_replica(id, disk, home);
        }
    }
}

/// Whether the move would take a holder, and keep a replica that is behind on a full disk. A move to
/// another broker could stall until that disk had space, and keep that replica from being moved.
fn must_stay_on_broker(mover: &Mover, partition: &Partition, disk: Place) -> bool {
    let is_stuck = |it: &Replica| {
        !it.state.is_holder() && mover.pending.disk_state(place(it)) == Some(DiskState::Full)
    };
    partition.holders().any(|it| place(it) == disk) && partition.replicas.iter().any(is_stuck)
}
