//! Relieves disks that are filling up, and evens out brokers and disks.
//!
//! # Invariant
//!
//! An evening move leaves its target no more loaded than its source, so each one lowers the sum of
//! the squares of the loads, and the balancer comes to rest. It starts on a wide gap and stops on a
//! narrow one, so that ordinary drift does not wake it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hawser_model::metadata::{Broker, MoveReason};
use hawser_model::{Instant, NodeId, PartitionId};
use hawser_protocol::peer::admin::Place;

use super::Decider;
use super::draft::Draft;
use super::mover::{Mover, Queue, staying_brokers, target_places};
use super::placement::{FILLING_PERCENT, healthy_disks, listed_disks, rack_clashes};
use crate::notes::Note;
use crate::rules::Fitness;

/// The balancer fills no disk beyond this, so that relief does not merely pass the trouble on.
const COMFORTABLE_PERCENT: u64 = FILLING_PERCENT - 5;
/// How many of the heaviest and of the lightest are paired before a group is left as it is.
const EXTREMES_TRIED: usize = 4;
/// Bounds the work of one round.
const MOVES_PER_ROUND: usize = 256;

/// The gap between the heaviest and the lightest that is let be, in percent of the mean.
#[derive(Clone, Copy)]
pub struct Tolerance {
    brokers: u64,
    disks: u64,
}

impl Tolerance {
    const AT_REST: Self = Self { brokers: 35, disks: 60 };
    pub const AT_WORK: Self = Self { brokers: 10, disks: 15 };
}

#[derive(Default)]
pub struct Balancer {
    is_at_work: bool,
    rested_at: Instant,
}

/// A broker, or one disk: the disks that share a load.
struct Bin {
    broker: NodeId,
    disks: Vec<Place>,
}

impl Decider {
    pub(super) fn balance(&mut self) {
        let (now, was_asked) = (self.draft.now, self.draft.notes().is_rebalancing());
        let calm_for = now - self.draft.brokers_changed_at.max(self.balancer.rested_at);
        let is_due = self.settings.auto_balance && calm_for >= self.settings.balance_delay;
        if !was_asked && !is_due {
            return;
        }
        let is_at_work = was_asked || self.balancer.is_at_work;
        let tolerance = if is_at_work { Tolerance::AT_WORK } else { Tolerance::AT_REST };
        let mut mover = Mover::new(&mut self.draft, &self.settings, Queue::Last);
        plan_balance(&mut mover, tolerance, MOVES_PER_ROUND);
        let (was_held_up, draft) = (mover.was_held_up.get(), &self.draft);
        let is_balancing = |&id: &PartitionId| {
            draft.partition(id).moving.as_ref().is_some_and(|it| it.reason == MoveReason::Balance)
        };
        self.balancer.is_at_work = was_held_up || draft.index.moving.iter().any(is_balancing);
        if !self.balancer.is_at_work {
            self.balancer.rested_at = now;
            if was_asked {
                self.draft.note(Note::Rebalancing(false));
            }
        }
    }
}

pub fn plan_balance(mover: &mut Mover, tolerance: Tolerance, most_moves: usize) {
    let brokers: Vec<Broker> = mover.draft.cluster().brokers().cloned().collect();
    let disks = brokers.iter().flat_map(|broker| listed_disks(mover.draft, broker));
    for disk in disks.collect::<Vec<_>>() {
        relieve(mover, disk, most_moves);
    }
    let bin = |it: &Broker| Bin { broker: it.id, disks: healthy_disks(mover.draft, it).collect() };
    let bins: Vec<_> = brokers.iter().map(|broker| (&broker.rack, bin(broker))).collect();
    let bins: Vec<_> = bins.iter().filter(|(_, bin)| !bin.disks.is_empty()).collect();
    // Within a rack any move is allowed, so that is tried first.
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    bins.iter().for_each(|(rack, bin)| racks.entry(rack).or_default().push(bin));
    let everyone = (racks.len() > 1).then(|| bins.iter().map(|(_, bin)| bin).collect());
    for group in racks.into_values().chain(everyone) {
        even_out(mover, group, tolerance.brokers, most_moves);
    }
    for (_, Bin { broker, disks }) in bins {
        let bins: Vec<_> =
            disks.iter().map(|&it| Bin { broker: *broker, disks: vec![it] }).collect();
        even_out(mover, bins.iter().collect(), tolerance.disks, most_moves);
    }
}

/// Moves the largest copies off a disk that is filling up, even those that an operator put there.
fn relieve(mover: &mut Mover, disk: Place, most_moves: usize) {
    let is_filling = |mover: &Mover| mover.projected_percent(disk, 0) >= FILLING_PERCENT;
    if !is_filling(mover) || mover.draft.fitness(disk) < Fitness::Ailing {
        return;
    }
    let index = &mover.draft.index;
    let sized = index.disk(disk).partitions.iter().map(|&id| (index.size(id).bytes, id));
    let mut largest: Vec<_> = sized.filter(|&(bytes, _)| bytes > 0).collect();
    largest.sort_by_key(|&(bytes, _)| Reverse(bytes));
    let mut failures = 0;
    for (bytes, id) in largest {
        if !is_filling(mover) || failures == EXTREMES_TRIED || mover.started.len() >= most_moves {
            return;
        }
        let partition = mover.draft.partition(id);
        if partition.moving.is_none() && partition.leader.is_some() {
            let staying = staying_brokers(&target_places(partition), disk);
            let is_roomy = |place| mover.projected_percent(place, bytes) < COMFORTABLE_PERCENT;
            match mover.find_home(id, &staying, Some(disk), is_roomy) {
                Ok(home) => shift(mover, id, disk, home),
                Err(_) => failures += 1,
            }
        }
    }
}

fn even_out(mover: &mut Mover, mut bins: Vec<&Bin>, tolerance: u64, most_moves: usize) {
    let mean = bins.iter().map(|bin| bin.level(mover.draft)).sum::<u64>() / bins.len() as u64;
    while mover.started.len() < most_moves {
        bins.sort_by_cached_key(|bin| bin.level(mover.draft));
        let heaviest = || bins.iter().rev().take(EXTREMES_TRIED);
        let lightest = bins.iter().take(EXTREMES_TRIED);
        let found = (lightest.flat_map(|light| heaviest().map(move |heavy| (heavy, light))))
            .filter(|(heavy, light)| {
                heavy.level(mover.draft) > light.level(mover.draft) + mean / 100 * tolerance
            })
            .find_map(|(heavy, light)| choose_shift(mover, heavy, light));
        let Some((id, from, to)) = found else { return };
        shift(mover, id, from, to);
    }
}

/// Of the copies that may go from `heavy` to `light`, the one that brings it the fewest new peers,
/// and of those the heaviest.
fn choose_shift(mover: &Mover, heavy: &Bin, light: &Bin) -> Option<(PartitionId, Place, Place)> {
    let draft = &*mover.draft;
    let (heavy_level, light_level) = (heavy.level(draft), light.level(draft));
    let peers = &draft.index.broker(light.broker).peers;
    let offer = |(id, from): (PartitionId, Place)| {
        let (partition, weight) = (draft.partition(id), draft.index.size(id).weight());
        let narrows = light_level + light.share(weight) + heavy.share(weight) <= heavy_level;
        let is_whole = partition.in_sync().count() == partition.members.len();
        if !narrows || !is_whole || partition.moving.is_some() || draft.notes().is_pinned(id) {
            return None;
        }
        let staying = staying_brokers(&target_places(partition), from);
        let clashes = |broker| rack_clashes(draft, broker, &staying);
        let strangers = staying.iter().filter(|other| !peers.contains_key(other)).count();
        (!staying.contains(&light.broker) && clashes(light.broker) <= clashes(heavy.broker))
            .then_some((strangers, Reverse(weight), Reverse(draft.index.disk(from).load), id, from))
    };
    let copies = (heavy.disks.iter())
        .flat_map(|&from| draft.index.disk(from).partitions.iter().map(move |&id| (id, from)));
    let (.., id, from) = copies.filter_map(offer).min()?;
    let suits = |to: Place| {
        let percent = mover.projected_percent(to, draft.index.size(id).bytes);
        light.disks.contains(&to)
            && (percent < COMFORTABLE_PERCENT || percent <= mover.projected_percent(from, 0))
    };
    Some((id, from, mover.find_disk(id, light.broker, suits).ok()?))
}

fn shift(mover: &mut Mover, id: PartitionId, from: Place, to: Place) {
    let mut places = target_places(mover.draft.partition(id));
    places.iter_mut().filter(|place| **place == from).for_each(|place| *place = to);
    mover.start(id, &places, MoveReason::Balance);
}

impl Bin {
    /// The load on each of its disks, on average.
    fn level(&self, draft: &Draft) -> u64 {
        self.share(self.disks.iter().map(|&disk| draft.index.disk(disk).load).sum())
    }

    fn share(&self, load: u64) -> u64 {
        load / self.disks.len() as u64
    }
}
