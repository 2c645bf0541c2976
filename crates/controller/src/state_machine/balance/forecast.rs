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
const ADDED_PER_SLICE: usize = 20_000;
/// Each of these may copy a topic's metadata.
const URGENT_MOVES_PER_SLICE: usize = 24;

/// It is made on a copy of the state, a slice at a time.
pub struct Forecast {
    copy: PendingImage,
    stage: Stage,
    plan: Plan,
}

enum Stage {
    /// The moves for racks and for disks that are filling up, which come first.
    Urgent {
        next_to_spread: PartitionId,
    },
    Planning(Planning),
    /// The loads are added up from this partition on.
    Adding(Box<Planner>, usize, [LoadTally; 2]),
    Made(Instant),
}

impl Forecast {
    pub fn begin(pending: &PendingImage) -> Self {
        let stage = Stage::Urgent { next_to_spread: PartitionId::default() };
        Self { copy: pending.clone(), stage, plan: Plan::default() }
    }

    pub fn made_at(&self) -> Option<Instant> {
        if let Stage::Made(at) = self.stage { Some(at) } else { None }
    }

    pub fn into_plan(self) -> Plan {
        self.plan
    }

    pub fn advance(&mut self, now: Instant, meters: &mut Meters) {
        let Self { copy, stage, plan } = self;
        match stage {
            Stage::Urgent { next_to_spread } => {
                let mut mover = Mover::new(copy, Queue::Unlimited);
                *next_to_spread =
                    restore_spread(&mut mover, *next_to_spread, URGENT_MOVES_PER_SLICE);
                relieve_filling_disks(&mut mover, URGENT_MOVES_PER_SLICE);
                plan.moves.extend(plan_of(mover.pending, &mover.started).moves);
                if mover.started.len() < URGENT_MOVES_PER_SLICE
                    || plan.moves.len() >= LONGEST_FORECAST
                {
                    *stage = Stage::Planning(Planning::begin(copy, true));
                }
            }
            Stage::Planning(planning) => {
                if let Some(planner) = planning.advance(copy, meters) {
                    *stage = Stage::Adding(planner, 0, Default::default());
                }
            }
            Stage::Adding(planner, next, [before, after])
                if *next < planner.layout.partitions.len() =>
            {
                let layout = &planner.layout;
                for it in layout.partitions[*next..].iter().take(ADDED_PER_SLICE) {
                    before.add(layout.places_before(it), it.traffic, it.bytes);
                    after.add(layout.places_after(it), it.traffic, it.bytes);
                }
                *next += ADDED_PER_SLICE;
            }
            Stage::Adding(planner, _, [before, after]) => {
                plan.loads = before.of_brokers(copy).zip(after.of_brokers(copy)).collect();
                describe(copy, planner, plan);
                *stage = Stage::Made(now);
            }
            Stage::Made(_) => {}
        }
    }
}

fn describe(pending: &PendingImage, planner: &Planner, plan: &mut Plan) {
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
}
