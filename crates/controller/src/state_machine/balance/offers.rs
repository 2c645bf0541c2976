//! Finds the steps that could take load from one bin to another, and ranks them.

use super::bins::{Level, Resource};
use super::goal::{Goal, Measure};
use super::layout::{Layout, Step};

/// Of a bin's replicas, so many of the heaviest are considered, and so many of the others.
const HEAVIEST: usize = 64;
const SAMPLED: usize = 256;
/// A step for a partition that is resting costs this many times as much.
const RESTING_COST: f64 = 100.0;
/// The work of looking at a replica, and of weighing a step for one disk.
const WORK_PER_REPLICA: u64 = 10;
const WORK_PER_OFFER: u64 = 10;

/// Which partitions may be offered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Choice {
    Any,
    NotResting,
    NeverBusy,
}

#[derive(Clone, Copy)]
pub struct Offer {
    pub replica: usize,
    /// The bin that it would go to, or whose replica would lead.
    to: usize,
    level: Level,
}

impl Offer {
    /// The best way to take up the offer as things stand, if there is any.
    pub fn step(self, layout: &Layout) -> Option<Step> {
        let replica = self.replica;
        if self.level == Level::Leaders {
            return Some(Step::Lead { replica }).filter(|&it| layout.allows(it));
        }
        let disks = layout.disks_of(self.level, self.to);
        let allowed = disks.filter(|&to| layout.may_be_put_on(replica, to));
        let gains = allowed.map(|to| (layout.gains_of_disks(replica, to).iter().sum::<f64>(), to));
        let (_, to) = gains.max_by(|a, b| a.0.total_cmp(&b.0))?;
        Some(Step::Move { replica, to }).filter(|&it| layout.allows(it))
    }
}

/// What could go between the two bins for the sake of `goal`. For leaders, one of them may be left open.
pub fn offers(
    layout: &Layout,
    (Goal { level, measure, .. }, choice): (Goal, Choice),
    [from, to]: [Option<usize>; 2],
    work: &mut u64,
) -> Vec<Offer> {
    let bin = from.or(to).expect("one bin is given");
    let topic = if let Measure::Topic(topic) = measure { Some(topic) } else { None };
    let here = layout
        .replicas_in(level, bin, topic)
        .inspect(|it| *work += WORK_PER_REPLICA * (2 + it.len() as u64));
    let mut found = Vec::new();
    for &replica in here.flatten() {
        let partition = layout.partition_of(replica);
        let load = partition.load(level);
        let weight = match measure {
            Measure::Of(resource) => load[resource as usize],
            Measure::Topic(_) => 1.0,
        };
        let source = if level == Level::Leaders { layout.broker_of(partition.leader) } else { bin };
        if weight == 0.0 || !partition.is_movable || layout.bins(level).is_filled_by(source, load) {
            continue;
        }
        let is_spared = match choice {
            Choice::Any => false,
            Choice::NotResting => layout.bins(level).is_resting(load),
            Choice::NeverBusy => layout.bins(level).has_been_busy(load),
        };
        if is_spared {
            continue;
        }
        let mut offer = |replica, to| found.push((weight, Offer { replica, to, level }));
        match (level, from) {
            (Level::Leaders, None) if source != bin => offer(replica, bin),
            (Level::Leaders, Some(_)) if source == bin => {
                let all = partition.replicas.clone().map(|it| (it, layout.broker_of(it)));
                let wanted = all.filter(|it| it.1 != bin && to.is_none_or(|to| to == it.1));
                wanted.for_each(|(replica, to)| offer(replica, to));
            }
            (Level::Leaders, _) => {}
            _ => {
                let to = to.expect("a move has both bins");
                let first = layout.disks_of(level, to).start;
                if layout.may_go_to(replica, layout.disks[first].broker) {
                    offer(replica, to);
                }
            }
        }
    }
    let mut chosen = Vec::new();
    if found.len() > HEAVIEST
        && !matches!(measure, Measure::Of(Resource::Count) | Measure::Topic(_))
    {
        found.select_nth_unstable_by(HEAVIEST, |a, b| b.0.total_cmp(&a.0));
        chosen.extend(found.drain(..HEAVIEST).map(|it| it.1));
    }
    chosen.extend(found.iter().step_by(found.len().div_ceil(SAMPLED).max(1)).map(|it| it.1));
    let disks =
        to.filter(|_| level == Level::Brokers).map_or(1, |it| layout.brokers[it].disks.len());
    *work += WORK_PER_OFFER * (chosen.len() * (disks + 2)) as u64;
    chosen
}

/// Those that gain the most for their cost come first. A count is made up from the cheapest replicas,
/// since the busiest would fill a bin long before its count.
pub fn ranked(layout: &Layout, goal: Goal, offers: &[Offer]) -> Vec<Offer> {
    let merit = |&offer: &Offer| {
        let step = offer.step(layout)?;
        let (gain, load) = (layout.gain(step), layout.partition_of(offer.replica).load(goal.level));
        let reluctance = if layout.bins(goal.level).is_resting(load) { RESTING_COST } else { 1.0 };
        Some((
            if goal.is_count() { gain.of_counts } else { gain.total }
                / (reluctance * layout.cost(step)),
            offer,
        ))
    };
    let mut ranked = Vec::from_iter(offers.iter().filter_map(merit));
    ranked.sort_by(|a, b| b.0.total_cmp(&a.0));
    ranked.into_iter().map(|it| it.1).collect()
}
