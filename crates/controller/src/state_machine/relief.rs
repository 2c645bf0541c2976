//! Moves the largest replicas off disks that are filling up, even those that an operator put there.

use std::cmp::Reverse;

use hawser_model::Instant;
use hawser_model::metadata::{DiskState, MoveReason, Partition, Replica};
use hawser_protocol::peer::admin::Place;

use super::index::place;
use super::mover::{Mover, Obstacle, Vacancy};
use super::placement::{FILLING_PERCENT, healthy_disks, listed_disks};
use crate::rules::Health;

/// No disk is filled beyond this, so that a move does not merely make another disk too full.
pub const COMFORTABLE_PERCENT: u64 = FILLING_PERCENT - 5;
/// This and the next bound the work of one pass when most of the cluster is full.
const DISKS_PER_PASS: usize = 32;
const FAILURES_PER_DISK: usize = 32;
/// After this many failures among a disk's largest replicas, each pass goes on at another place among the rest.
const FAILURES_AMONG_LARGEST: usize = 4;

/// Starts moves off the disks that are filling up, fullest first.
pub fn relieve_filling_disks(mover: &mut Mover, most_moves: usize) {
    let pending = &*mover.pending;
    let disks = pending.cluster().brokers().flat_map(|broker| listed_disks(pending, broker));
    let mut filling: Vec<_> = (disks.map(|disk| (Reverse(mover.least_percent(disk)), disk)))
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
    let (pending, index) = (&*mover.pending, mover.pending.index());
    let disks = pending.cluster().brokers().flat_map(|it| healthy_disks(pending, it));
    let room_bytes = disks.filter_map(|it| {
        let percent = COMFORTABLE_PERCENT.saturating_sub(mover.projected_percent(it, 0));
        Some(pending.space(it)?.total_bytes / 100 * percent)
    });
    let fitting = 1..=room_bytes.max().unwrap_or(0);
    let sized = index.disk(disk).partitions.iter().map(|&id| (index.size(id).bytes, id));
    let mut due: Vec<_> = sized.filter(|(bytes, _)| fitting.contains(bytes)).collect();
    due.sort_by_key(|&(bytes, id)| (bytes, Reverse(id)));
    let mut failures = 0;
    while let Some((bytes, id)) = due.pop() {
        let is_relieved = mover.least_percent(disk) < FILLING_PERCENT;
        if is_relieved || failures == FAILURES_PER_DISK || mover.started.len() >= most_moves {
            return;
        }
        let partition = mover.pending.partition(id);
        if partition.moving.is_some() || partition.leader.is_none() {
            continue;
        }
        let vacancy = Vacancy::new(mover.pending, id, Some(disk), MoveReason::Balance);
        let has_space = |place| mover.projected_percent(place, bytes) < COMFORTABLE_PERCENT;
        let must_stay = must_stay_on_broker(mover, partition, disk);
        let home = match must_stay {
            true => mover.find_among(&vacancy, [disk.broker], has_space),
            false => mover.find_target(&vacancy, has_space),
        };
        match home.and_then(|home| mover.fill(&vacancy, home)) {
            Err(obstacle) if !must_stay => {
                failures += 1;
                if failures == FAILURES_AMONG_LARGEST && obstacle != Obstacle::Busy {
                    let turn = (mover.pending.now() - Instant::default()).as_secs() as usize;
                    let skipped = (turn * FAILURES_PER_DISK).checked_rem(due.len());
                    due.rotate_right(skipped.unwrap_or(0));
                }
            }
            _ => {}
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
