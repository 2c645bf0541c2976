//! Tries a marked disk that repair has emptied, since no leader can time a disk that is not written to.
//!
//! # Invariant
//!
//! A trial is a move that cannot end while the mark is there, and that is called off before the mark goes.
//! So it costs no copy, and no commit waits for it.

use std::cmp::Reverse;
use std::time::Duration;

use hawser_model::metadata::MoveReason;
use hawser_model::{Instant, PartitionId};
use hawser_protocol::peer::admin::Place;

use super::FIRST_PROBATION;
use super::testimony::Testimony;
use crate::rules::Health;
use crate::state_machine::index::place;
use crate::state_machine::mover::{Mover, Queue, Vacancy, cancel_move};
use crate::state_machine::pending::PendingImage;
use crate::state_machine::racks::in_rack_of;

/// Time for the new replica to reach the end of the log, and then to keep up.
const LONGEST_TRIAL: Duration = Duration::from_secs(30);
/// The wait after a failed trial is a repair grace, and doubles up to this.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);
const PARTITIONS_CONSIDERED: usize = 20_000;
const PARTITIONS_TRIED: usize = 16;

#[derive(Default)]
pub struct Trial {
    running: Option<Running>,
    /// When the last one failed, and how long the next must wait.
    failed: Option<(Instant, Duration)>,
}

struct Running {
    began: Instant,
    /// Since when the disk has kept up with writes.
    good_since: Option<Instant>,
    was_late: bool,
}

#[derive(PartialEq, Eq)]
pub enum Verdict {
    Open,
    Passed,
    /// Nothing is written that the disk could be tried with.
    Untried,
}

impl Trial {
    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Begins a trial if one is due, or takes it further.
    pub fn advance(
        &mut self,
        pending: &mut PendingImage,
        testimony: &Testimony,
        disk: Place,
    ) -> Verdict {
        let now = pending.now();
        let Some(running) = &mut self.running else {
            let is_due = self.failed.is_none_or(|(at, wait)| now - at >= wait);
            if !is_due || pending.health(disk) != Health::Healthy {
                return Verdict::Open;
            } else if !begin(pending, disk) {
                return Verdict::Untried;
            }
            self.running = Some(Running { began: now, good_since: None, was_late: false });
            return Verdict::Open;
        };
        if !testimony.keeps_up(pending, disk) || pending.health(disk) != Health::Healthy {
            (running.good_since, running.was_late) = (None, true);
        } else if testimony.has_timed(disk) {
            running.good_since.get_or_insert(now);
        }
        let verdict = if running.good_since.is_some_and(|it| now - it >= FIRST_PROBATION) {
            Verdict::Passed
        } else if !pending.moves.trials.contains_key(&disk) {
            Verdict::Open
        } else if now - running.began < LONGEST_TRIAL {
            return Verdict::Open;
        } else if running.was_late {
            Verdict::Open
        } else {
            Verdict::Untried
        };
        let first = pending.settings().repair_grace.max(FIRST_PROBATION);
        let wait = self.failed.map_or(first, |it| LONGEST_WAIT.min(2 * it.1));
        (self.running, self.failed) = (None, (verdict == Verdict::Open).then_some((now, wait)));
        call_off(pending, disk);
        verdict
    }
}

/// Ends the trials whose disks have lost their marks, or whose partitions have other needs.
pub fn call_off_disturbed(pending: &mut PendingImage) {
    let is_disturbed = |&(&disk, &id): &(&Place, &PartitionId)| {
        !pending.is_slow(disk)
            || !is_trial(pending, id, disk)
            || pending.partition(id).is_under_replicated()
    };
    let disturbed = pending.moves.trials.iter().filter(is_disturbed).map(|it| *it.0);
    Vec::from_iter(disturbed).into_iter().for_each(|disk| call_off(pending, disk));
}

fn is_trial(pending: &PendingImage, id: PartitionId, disk: Place) -> bool {
    pending.cluster().partition(id).is_some_and(|partition| {
        partition.moving.as_ref().is_some_and(|it| it.reason == MoveReason::Balance)
            && partition.replicas.iter().any(|it| place(it) == disk && partition.is_newcomer(it.id))
    })
}

fn call_off(pending: &mut PendingImage, disk: Place) {
    if let Some(id) = pending.moves.trials.remove(&disk).filter(|&id| is_trial(pending, id, disk)) {
        cancel_move(pending, id);
    }
}

/// Gives the disk a new replica of the busiest partition that can do without it.
fn begin(pending: &mut PendingImage, disk: Place) -> bool {
    let rate = |id| pending.index().size(id).bytes_per_second;
    let partitions = pending.cluster().partitions().take(PARTITIONS_CONSIDERED);
    let suitable = partitions.filter(|&(id, it)| {
        rate(id) > 0
            && it.moving.is_none()
            && it.replicas.len() > 1
            && it.replicas.iter().all(|it| pending.is_fit(place(it)))
            && !it.is_under_replicated()
    });
    let mut busiest = Vec::from_iter(suitable.map(|(id, _)| (Reverse(rate(id)), id)));
    busiest.sort();
    let mut mover = Mover::new(pending, Queue::Unlimited);
    busiest.into_iter().take(PARTITIONS_TRIED).any(|(_, id)| {
        let (cluster, replicas) = (mover.pending.cluster(), &mover.pending.partition(id).replicas);
        let nearest = replicas.iter().max_by_key(|it| {
            (it.node == disk.broker, in_rack_of(cluster, disk.broker, &[it.node]))
        });
        let vacancy = Vacancy::new(mover.pending, id, nearest.map(place), MoveReason::Balance);
        mover.pending.moves.trials.insert(disk, id);
        mover
            .fill(&vacancy, disk)
            .inspect_err(|_| _ = mover.pending.moves.trials.remove(&disk))
            .is_ok()
    })
}
