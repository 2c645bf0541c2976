//! Moves the largest replicas off disks that are filling up, even those that an operator put there.

use std::cmp::Reverse;

use hawser_protocol::peer::admin::Place;

use super::mover::{Mover, staying_brokers, target_places};
use super::placement::{FILLING_PERCENT, listed_disks};
use crate::rules::Fitness;

/// No disk is filled beyond this, so that relief does not merely pass the trouble on.
pub const COMFORTABLE_PERCENT: u64 = FILLING_PERCENT - 5;
/// These bound the work of a round when most of the cluster is full.
const DISKS_PER_ROUND: usize = 32;
const FAILURES_PER_DISK: usize = 4;

/// The fullest come first.
pub fn relieve_filling_disks(mover: &mut Mover, most_moves: usize) {
    let draft = &*mover.draft;
    let disks = draft.cluster().brokers().flat_map(|broker| listed_disks(draft, broker));
    let mut filling: Vec<_> = (disks.map(|disk| (Reverse(mover.projected_percent(disk, 0)), disk)))
        .filter(|&(Reverse(percent), disk)| {
            percent >= FILLING_PERCENT
                && draft.fitness(disk) >= Fitness::Ailing
                && draft.index.disk(disk).bytes > 0
        })
        .collect();
    filling.sort();
    for (_, disk) in filling.into_iter().take(DISKS_PER_ROUND) {
        relieve(mover, disk, most_moves);
    }
}

fn relieve(mover: &mut Mover, disk: Place, most_moves: usize) {
    let index = &mover.draft.index;
    let sized = index.disk(disk).partitions.iter().map(|&id| (index.size(id).bytes, id));
    let mut largest: Vec<_> = sized.filter(|&(bytes, _)| bytes > 0).collect();
    largest.sort_by_key(|&(bytes, _)| Reverse(bytes));
    let mut failures = 0;
    for (bytes, id) in largest {
        let is_relieved = mover.projected_percent(disk, 0) < FILLING_PERCENT;
        if is_relieved || failures == FAILURES_PER_DISK || mover.started.len() >= most_moves {
            return;
        }
        let partition = mover.draft.partition(id);
        if partition.moving.is_none() && partition.leader.is_some() {
            let staying = staying_brokers(&target_places(partition), disk);
            let is_roomy = |place| mover.projected_percent(place, bytes) < COMFORTABLE_PERCENT;
            match mover.find_home(id, &staying, Some(disk), is_roomy) {
                Ok(home) => mover.shift(id, disk, home),
                Err(_) => failures += 1,
            }
        }
    }
}
