//! Evens out the load on brokers, and on the disks of each.
//!
//! # Invariant
//!
//! A move leaves its target no more loaded than its source, so each one lowers the sum of the
//! squares of the loads, and balancing terminates. It starts at a wide difference in load and stops
//! at a narrow one, so that ordinary drift does not trigger it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hawser_model::metadata::{Broker, MoveReason};
use hawser_model::{Instant, NodeId, PartitionId};
use hawser_protocol::peer::admin::Place;

use super::leadership::even_out_preference;
use super::mover::{Mover, Queue, staying_brokers, target_places};
use super::pending::PendingImage;
use super::placement::healthy_disks;
use super::progress::ReplicaProgress;
use super::racks::in_rack_of;
use super::relief::{COMFORTABLE_PERCENT, relieve_filling_disks};
use super::spread::restore_spread;
use crate::notes::Note;

/// How many of the heaviest and of the lightest bins are tried in pairs before their group is left
/// as it is.
const EXTREMES_TRIED: usize = 4;
/// Finding the replicas that may go from one bin to another is the costly part, so several go at
/// once.
const MOVES_PER_PAIRING: usize = 16;
/// Bounds the work of one pairing.
const OFFERS_COMPARED: usize = 2048;
/// Bounds the work of one balancing pass.
const MOVES_PER_PASS: usize = 256;

/// The tolerated difference between the heaviest and the lightest load, in percent of the mean.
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
    next_to_spread: PartitionId,
}

/// A unit whose load is balanced against others: all of a broker's healthy disks, or one disk.
struct Bin {
    broker: NodeId,
    disks: Vec<Place>,
}

impl Balancer {
    pub fn run(&mut self, pending: &mut PendingImage, progress: &ReplicaProgress) {
        let (now, was_asked) = (pending.now(), pending.notes().is_rebalancing());
        let is_spreading =
            (was_asked || pending.settings().self_heal) && self.spread_over_racks(pending);
        let delay = pending.settings().balance_delay;
        let is_due = pending.settings().auto_balance && now - self.rested_at >= delay;
        if !was_asked && !is_due {
            return;
        }
        let is_at_work = was_asked || self.is_at_work;
        let tolerance = if is_at_work { Tolerance::AT_WORK } else { Tolerance::AT_REST };
        let is_calm = now - pending.brokers_changed_at() >= delay;
        let may_even_out =
            !is_spreading && (was_asked || is_calm && !has_more_pressing_moves(pending, progress));
        let mut mover = Mover::new(pending, Queue::Background);
        // A disk goes on filling even while brokers are coming and going, so this does not wait for
        // the cluster to settle.
        relieve_filling_disks(&mut mover, MOVES_PER_PASS);
        if may_even_out {
            even_out_everything(&mut mover, tolerance, MOVES_PER_PASS);
        }
        let has_more_to_do = is_spreading || mover.has_been_busy();
        self.is_at_work = has_more_to_do || has_moves_for(pending, MoveReason::Balance);
        if !self.is_at_work {
            // If brokers changed recently, the next pass is due as soon as `balance_delay` has
            // passed since then.
            self.rested_at = if is_calm { now } else { pending.brokers_changed_at() };
            if was_asked {
                pending.note(Note::Rebalancing(false));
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

pub fn even_out_everything(mover: &mut Mover, tolerance: Tolerance, most_moves: usize) {
    let bin =
        |it: &Broker| Bin { broker: it.id, disks: healthy_disks(mover.pending, it).collect() };
    let brokers = mover.pending.cluster().brokers().map(|it| (it.rack.clone(), bin(it)));
    let bins: Vec<_> = brokers.filter(|(_, bin)| !bin.disks.is_empty()).collect();
    // Within a rack any move is allowed, so that is tried first.
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    bins.iter().for_each(|(rack, bin)| racks.entry(rack).or_default().push(bin));
    let everyone = (racks.len() > 1).then(|| bins.iter().map(|(_, bin)| bin).collect());
    for group in racks.into_values().chain(everyone) {
        even_out(mover, group, tolerance.brokers, most_moves);
    }
    for &(_, Bin { broker, ref disks }) in &bins {
        let bins: Vec<_> = disks.iter().map(|&disk| Bin { broker, disks: vec![disk] }).collect();
        even_out(mover, bins.iter().collect(), tolerance.disks, most_moves);
    }
    even_out_preference(mover, tolerance.brokers, most_moves);
}

fn even_out(mover: &mut Mover, bins: Vec<&Bin>, tolerance: u64, most_moves: usize) {
    let mut bins: Vec<_> = bins.into_iter().map(|bin| (bin.level(mover.pending), bin)).collect();
    let mean = bins.iter().map(|(level, _)| level).sum::<u64>() / bins.len() as u64;
    let (gap, extremes, last) =
        (mean / 100 * tolerance, EXTREMES_TRIED.min(bins.len()), bins.len() - 1);
    while mover.started.len() < most_moves {
        bins.sort_by_key(|&(level, _)| level);
        let pairs = (0..extremes).flat_map(|light| (0..extremes).map(move |n| (last - n, light)));
        let mut apart = pairs.filter(|&(heavy, light)| bins[heavy].0 > bins[light].0 + gap);
        let Some((heavy, light)) =
            apart.find(|&(heavy, light)| move_between(mover, bins[heavy].1, bins[light].1, mean))
        else {
            return;
        };
        [heavy, light]
            .into_iter()
            .for_each(|slot| bins[slot].0 = bins[slot].1.level(mover.pending));
    }
}

/// Moves a few replicas from `heavy` to `light`. False if none could go.
fn move_between(mover: &mut Mover, heavy: &Bin, light: &Bin, mean: u64) -> bool {
    let before = mover.started.len();
    for (id, from) in offers(mover.pending, heavy, light).into_iter().take(MOVES_PER_PAIRING) {
        let (size, spread) = (mover.pending.index().size(id), heavy.above(light, mover.pending));
        let suits = |to: Place| {
            let percent = mover.projected_percent(to, size.bytes);
            light.disks.contains(&to)
                && (percent < COMFORTABLE_PERCENT || percent <= mover.projected_percent(from, 0))
        };
        if spread >= light.share(size.weight()) + heavy.share(size.weight())
            && let Ok(to) = mover.find_disk(id, light.broker, suits)
        {
            mover.move_replica(id, from, to);
            // Whatever went beyond the mean would have to be made up for by another move.
            if heavy.level(mover.pending) <= mean || light.level(mover.pending) >= mean {
                break;
            }
        }
    }
    mover.started.len() > before
}

/// The replicas that may go from `heavy` to `light`: first those that bring it the fewest new
/// peers, those with the same new peers together, and among equals the heaviest.
fn offers(pending: &PendingImage, heavy: &Bin, light: &Bin) -> Vec<(PartitionId, Place)> {
    let (spread, peers) =
        (heavy.above(light, pending), &pending.index().broker(light.broker).peers);
    let offer = |(id, from): (PartitionId, Place)| {
        let weight = pending.index().size(id).weight();
        if spread < light.share(weight) + heavy.share(weight) || pending.notes().is_pinned(id) {
            return None;
        }
        let partition = pending.partition(id);
        if partition.moving.is_some() || partition.in_sync().count() < partition.replicas.len() {
            return None;
        }
        let mut others = staying_brokers(&target_places(partition), from);
        let clashes = |broker| in_rack_of(pending.cluster(), broker, &others);
        if others.contains(&light.broker) || clashes(light.broker) > clashes(heavy.broker) {
            return None;
        }
        others.retain(|other| !peers.contains_key(other));
        others.sort();
        Some((others.len(), others, Reverse(weight), id, from))
    };
    let on = |from| pending.index().disk(from).partitions.iter().map(move |&id| (id, from));
    let few =
        |&from: &Place| on(from).filter_map(&offer).take(OFFERS_COMPARED / heavy.disks.len() + 1);
    let mut offers: Vec<_> = heavy.disks.iter().flat_map(few).collect();
    offers.sort();
    offers.into_iter().map(|(.., id, from)| (id, from)).collect()
}

impl Bin {
    /// The load on each of its disks, on average.
    fn level(&self, pending: &PendingImage) -> u64 {
        self.share(self.disks.iter().map(|&disk| pending.index().disk(disk).load).sum())
    }

    fn above(&self, other: &Self, pending: &PendingImage) -> u64 {
        self.level(pending).saturating_sub(other.level(pending))
    }

    fn share(&self, load: u64) -> u64 {
        load / self.disks.len() as u64
    }
}
