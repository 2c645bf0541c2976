//! What a rebalance would do, for an operator.

use hawser_model::metadata::MoveReason;
use hawser_model::{Instant, PartitionId};
use hawser_protocol::peer::admin::{Plan, PlannedMove};

use super::changes::{Change, changes_in};
use super::planner::Planner;
use super::survey::Planning;
use crate::state_machine::busiest::{LoadTally, too_hot_above};
use crate::state_machine::mover::{Mover, Queue, plan_of};
use crate::state_machine::pending::PendingImage;
use crate::state_machine::relief::relieve_filling_disks;
use crate::state_machine::spread::restore_spread;
use crate::state_machine::traffic::Meters;

/// A forecast lists this many moves at most, so that it does not hold up a failover.
pub const LONGEST_FORECAST: usize = 1000;
const MOST_HOT_NAMED: usize = 10;

pub enum Forecast {
    /// On a copy of the state, in which the more urgent moves have been started.
    Making(Box<PendingImage>, Planning, Plan),
    Made(Instant, Plan),
}

impl Forecast {
    pub fn begin(pending: &PendingImage) -> Self {
        let mut copy = Box::new(pending.clone());
        let mut mover = Mover::new(&mut copy, Queue::Unlimited);
        restore_spread(&mut mover, PartitionId::default(), LONGEST_FORECAST);
        relieve_filling_disks(&mut mover, LONGEST_FORECAST);
        let urgent = plan_of(mover.pending, &mover.started);
        let planning = Planning::begin(&copy, true);
        Self::Making(copy, planning, urgent)
    }

    pub fn advance(&mut self, now: Instant, meters: &mut Meters) {
        if let Self::Making(copy, planning, urgent) = self
            && let Some(planner) = planning.advance(copy, meters)
        {
            *self = Self::Made(now, describe(copy, planner, std::mem::take(urgent)));
        }
    }
}

fn describe(pending: &PendingImage, planner: &Planner, mut plan: Plan) -> Plan {
    let (layout, changes) = (&planner.layout, changes_in(&planner.layout));
    let planned = |it: &Change| PlannedMove {
        topic: pending.topic_name(it.id).to_owned(),
        partition: it.id.index,
        reason: MoveReason::Balance,
        leaving: it.leaving().collect(),
        joining: it.joining().collect(),
        bytes: pending.index().size(it.id).bytes,
    };
    let moves = changes.iter().filter(|it| it.joining().next().is_some());
    let (all, room) = (
        plan.moves.len() + moves.clone().count(),
        LONGEST_FORECAST.saturating_sub(plan.moves.len()),
    );
    plan.moves.extend(moves.take(room).map(planned));
    plan.leader_changes =
        changes.iter().filter(|it| it.from[0].broker != it.to[0].broker).count() as u32;

    let [mut before, mut after] = [(); 2].map(|()| LoadTally::default());
    for it in &layout.partitions {
        before.add(layout.places_before(it), it.traffic, it.bytes);
        after.add(layout.places_after(it), it.traffic, it.bytes);
    }
    plan.loads = before.of_brokers(pending).zip(after.of_brokers(pending)).collect();

    let led =
        layout.partitions.iter().map(|it| (it.traffic.bytes_in + it.traffic.bytes_out, it.id));
    let limit = too_hot_above(pending, led.clone().map(|it| it.0).sum());
    let mut hot = Vec::from_iter(led.filter(|it| it.0 > limit));
    hot.sort();
    plan.remarks.extend(hot.iter().rev().take(MOST_HOT_NAMED).map(|&(_, id)| {
        format!(
            "{} alone has more traffic than a broker's share, which no move can change; spread its \
             keys over more partitions",
            pending.name(id)
        )
    }));
    if let pinned @ 1.. = pending.notes().pinned_count() {
        plan.remarks.push(format!("{pinned} partitions that an operator placed stay put"));
    }
    if all >= LONGEST_FORECAST || planner.is_cut_short() {
        plan.remarks.push(format!("these are only the first of the moves, of at least {all}"));
    }
    plan
}
