//! Decides when to even out the brokers, the disks and the leaders. The [`planner`] decides how.
//!
//! # Invariant
//!
//! Unasked, it plans only when the brokers and disks have been unchanged for `balance_delay`, and no
//! more pressing move is under way. A plan is dropped as soon as that ends, and is never saved: the
//! next one begins from wherever the replicas are.

mod bins;
mod changes;
mod forecast;
mod goal;
mod layout;
mod offers;
mod planner;
#[cfg(test)]
mod rig;
mod survey;
#[cfg(test)]
mod tests;

use std::time::Duration;

use hawser_model::metadata::MoveReason;
use hawser_model::{Instant, PartitionId};
use hawser_protocol::peer::admin::Plan;

use self::changes::{Change, changes_in};
use self::forecast::Forecast;
pub use self::forecast::LONGEST_FORECAST;
use self::survey::Planning;
use super::leadership::{elect_preferred, may_elect_preferred};
use super::mover::{Mover, Obstacle, Queue};
use super::pending::PendingImage;
use super::progress::ReplicaProgress;
use super::relief::relieve_filling_disks;
use super::spread::restore_spread;
use super::traffic::Meters;
use crate::notes::Note;

/// Bounds the work of one pass, and the elections that clients meet at once.
const MOVES_PER_PASS: usize = 256;
/// Unasked, a pass changes partitions with this part of the traffic. A change delays its writes for a retry or a jump,
/// about 150 ms, so under a third of a percent of all writes feel a plan.
const TRAFFIC_PER_PASS: f64 = 0.01;
/// What has not been started of a plan by then is planned again, from newer loads.
const PLAN_LIFETIME: Duration = Duration::from_secs(600);
/// A forecast that nobody has fetched in this time is dropped.
const FORECAST_LIFETIME: Duration = Duration::from_secs(2);
/// In a cluster of up to so many partitions, a request waits for so many slices of its forecast. If there
/// are more, it must be repeated.
const MOST_PARTITIONS_AWAITED: u32 = 2000;
const SLICES_AWAITED: usize = 7;
/// After a plan that has found nothing, the next waits a second for each so much of its work. That keeps
/// goals which are out of reach from taking over a hundredth of a core.
const WORK_PER_SECOND_OF_REST: u64 = 1_000_000;

pub struct Balancer {
    pub meters: Meters,
    rested_at: Instant,
    /// No plan is begun unasked before this, unless the brokers change.
    next_plan: Instant,
    work: Option<Work>,
    /// [`PendingImage::revision`] when the last whole plan began, if there was no traffic.
    found_even_at: Option<u64>,
    /// The partitions whose changes have been started, until their preferred replicas lead.
    started: Vec<PartitionId>,
    forecast: Option<Forecast>,
    next_to_spread: PartitionId,
}

/// One plan, from its making until all its changes have been started.
struct Work {
    began: Instant,
    revision: Option<u64>,
    is_asked: bool,
    planning: Option<Planning>,
    changes: Vec<Change>,
    has_started_any: bool,
    /// Whether it was cut short, or has had to drop a change.
    is_incomplete: bool,
}

impl Balancer {
    pub fn new(now: Instant) -> Self {
        Self {
            meters: Meters::new(now),
            rested_at: Instant::default(),
            next_plan: now,
            work: None,
            found_even_at: None,
            started: Vec::new(),
            forecast: None,
            next_to_spread: PartitionId::default(),
        }
    }

    pub fn run(&mut self, pending: &mut PendingImage, progress: &ReplicaProgress) {
        let (now, is_asked) = (pending.now(), pending.notes().is_rebalancing());
        self.forecast.take_if(|it| it.made_at().is_some_and(|at| now - at > FORECAST_LIFETIME));
        self.hand_over_leadership(pending);
        let is_spreading =
            (is_asked || pending.settings().self_heal) && self.spread_over_racks(pending);
        let (delay, changed_at) = (pending.settings().balance_delay, pending.brokers_changed_at());
        let is_calm = now - changed_at >= delay;
        let is_due = pending.settings().auto_balance && now - self.rested_at >= delay;
        let may_even_out = !is_spreading
            && (is_asked || is_due && is_calm && !has_more_pressing_moves(pending, progress));
        self.work.take_if(|it| {
            let is_outdated = changed_at > it.began || now - it.began > PLAN_LIFETIME;
            !may_even_out || is_outdated || it.is_asked != is_asked
        });
        if !is_asked && !is_due {
            return;
        }
        let mut mover = Mover::new(pending, Queue::Background);
        // A disk goes on filling even while brokers are coming and going, so this does not wait for
        // the cluster to settle.
        relieve_filling_disks(&mut mover, MOVES_PER_PASS);
        let is_relieving = mover.has_been_busy();
        let is_even = may_even_out && self.even_out(&mut mover);
        if is_relieving || is_spreading {
            return;
        }
        if is_even && is_asked {
            pending.note(Note::Rebalancing(false));
        }
        if is_even {
            self.rested_at = if is_calm { now } else { changed_at };
        } else if !is_calm && !is_asked {
            // The next pass is due as soon as `balance_delay` has passed since the change.
            self.rested_at = changed_at;
        }
    }

    /// Begins a plan, or starts more of its changes. True once they have ended, and no more are needed.
    fn even_out(&mut self, mover: &mut Mover) -> bool {
        let is_asked = mover.pending.notes().is_rebalancing();
        let Some(work) = &mut self.work else {
            let revision = Some(mover.pending.revision()).filter(|_| self.meters.is_quiet());
            let is_resting = mover.pending.now() < self.next_plan
                && mover.pending.brokers_changed_at() < self.rested_at;
            if !is_asked && (is_resting || revision.is_some() && revision == self.found_even_at) {
                return true;
            }
            self.work = Some(Work {
                began: mover.pending.now(),
                revision,
                is_asked,
                planning: Some(Planning::begin(mover.pending, is_asked)),
                changes: Vec::new(),
                has_started_any: false,
                is_incomplete: false,
            });
            return false;
        };
        let mut traffic = 0.0;
        work.changes.retain(|change| {
            let has_room =
                mover.started.len() < MOVES_PER_PASS && (is_asked || traffic < TRAFFIC_PER_PASS);
            let anchor = self.meters.anchors.of(mover.pending.cluster(), change.id);
            let outcome = match has_room {
                _ if anchor > change.anchor => Err(Obstacle::Nowhere),
                true => change.start(mover),
                false => Err(Obstacle::Busy),
            };
            self.started.extend(outcome.is_ok().then_some(change.id));
            traffic += if outcome.is_ok() { change.weight } else { 0.0 };
            work.has_started_any |= outcome.is_ok();
            work.is_incomplete |= outcome == Err(Obstacle::Nowhere);
            outcome == Err(Obstacle::Busy)
        });
        let is_moving =
            !self.started.is_empty() || has_moves_for(mover.pending, MoveReason::Balance);
        if work.planning.is_some() || !work.changes.is_empty() || is_moving {
            return false;
        }
        self.found_even_at = work.revision.filter(|_| !work.is_incomplete);
        self.work.take().is_some_and(|it| !(it.is_incomplete && it.has_started_any))
    }

    /// Whether [`Self::plan_a_slice`] has anything to do.
    pub fn is_planning(&self) -> bool {
        self.forecast.as_ref().is_some_and(|it| it.made_at().is_none())
            || self.work.as_ref().is_some_and(|it| it.planning.is_some())
    }

    pub fn plan_a_slice(&mut self, pending: &PendingImage) {
        if let Some(forecast) = self.forecast.as_mut().filter(|it| it.made_at().is_none()) {
            forecast.advance(pending.now(), &mut self.meters);
        } else if let Some(work) = &mut self.work
            && let Some(planning) = &mut work.planning
            && let Some(planner) = planning.advance(pending, &mut self.meters)
        {
            (work.changes, work.is_incomplete) =
                (changes_in(&planner.layout), planner.is_cut_short());
            let rest =
                if work.changes.is_empty() { planner.work() / WORK_PER_SECOND_OF_REST } else { 0 };
            self.next_plan = pending.now() + Duration::from_secs(rest);
            work.planning = None;
        }
    }

    /// What a rebalance would do. `None` if that is still being worked out.
    pub fn forecast(&mut self, pending: &PendingImage) -> Option<Plan> {
        if self.forecast.is_none() {
            let forecast = self.forecast.insert(Forecast::begin(pending));
            let is_small = pending.index().partitions <= MOST_PARTITIONS_AWAITED;
            let slices = if is_small { SLICES_AWAITED } else { 0 };
            (0..slices).for_each(|_| forecast.advance(pending.now(), &mut self.meters));
        }
        self.forecast.take_if(|it| it.made_at().is_some()).map(Forecast::into_plan)
    }

    /// A plan counts on the preferred replicas, so they need not wait as they do after a failure.
    fn hand_over_leadership(&mut self, pending: &mut PendingImage) {
        let may_elect =
            pending.settings().auto_leader_rebalance || pending.notes().is_rebalancing();
        let has_ended =
            |&mut id: &mut _| pending.cluster().partition(id).is_none_or(|it| it.moving.is_none());
        for id in Vec::from_iter(self.started.extract_if(.., has_ended).take(MOVES_PER_PASS)) {
            if may_elect
                && pending.displaced().contains_key(&id)
                && may_elect_preferred(pending, id)
            {
                elect_preferred(pending, id);
            }
        }
    }

    /// Starts moves that restore rack spread, and returns whether any are under way or still
    /// needed. Evening out the load waits until none is.
    fn spread_over_racks(&mut self, pending: &mut PendingImage) -> bool {
        if pending.racks().poorly_spread.is_empty() {
            return false;
        }
        let mut mover = Mover::new(pending, Queue::Background);
        self.next_to_spread = restore_spread(&mut mover, self.next_to_spread, MOVES_PER_PASS);
        mover.has_been_busy() || has_moves_for(pending, MoveReason::Spread)
    }
}

fn has_moves_for(pending: &PendingImage, reason: MoveReason) -> bool {
    let moves = pending.index().moving.iter().map(|&id| &pending.partition(id).moving);
    moves.flatten().any(|moving| moving.reason == reason)
}

/// Whether moves other than the balancer's are making progress. They need the bandwidth, and
/// until they end their partitions load too many disks.
fn has_more_pressing_moves(pending: &PendingImage, progress: &ReplicaProgress) -> bool {
    pending.index().moving.iter().map(|&id| pending.partition(id)).any(|partition| {
        partition.moving.as_ref().is_some_and(|it| it.reason != MoveReason::Balance)
            && progress.stall_reason(pending, partition).is_none()
    })
}
