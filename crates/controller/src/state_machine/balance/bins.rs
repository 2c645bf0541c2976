//! The loads on one kind of *bin*, such as the disks, and what moving a load between two of them gains.
//!
//! The *unevenness* of the bins is the weighted sum of the squares of their relative differences from
//! their shares. A gain is a fall in that sum.

use std::array::from_fn;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Level {
    /// The brokers, each with the partitions that it leads.
    Leaders,
    /// The brokers, each with its replicas.
    Brokers,
    Disks,
}

/// The parts of a [`Load`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    /// What is written in a second. For a leader, also what is read from it.
    Bytes,
    Batches,
    /// What consumers read in a second, divided among the replicas that could serve it.
    Reads,
    /// The most that [`Self::Bytes`] has been in the last days. It starts no move, but keeps those
    /// of a quiet night from undoing the day's.
    Peak,
    Space,
    Count,
}

pub type Load = [f64; 6];

/// Counts weigh so little that they decide only between moves that are alike in the rest.
const WEIGHTS: Load = [1.0, 0.5, 0.25, 0.25, 0.25, 0.005];
/// For a bin with less than its share. One with a very busy partition has few batches, and must not be
/// given more for that.
const WEIGHTS_BELOW: Load = [0.5, 0.0, 0.0, 0.1, 0.1, 0.005];
/// The busiest bin sets the cluster's highest rate, so what it has beyond this fraction weighs more.
const OVERLOAD: f64 = 0.06;
const WEIGHTS_OF_OVERLOAD: Load = [10.0, 0.0, 0.0, 0.0, 0.0, 0.0];

const MIB: f64 = (1 << 20) as f64;
/// A bin's difference from a smaller share is taken relative to this, so that no trickle is balanced.
pub const LEAST_SHARES: Load = [MIB, 2000.0, MIB, MIB, 1024.0 * MIB, 1.0];

/// A partition whose peak is a smaller part of a bin's share has never been busy.
const LEAST_PEAK: f64 = 1e-4;

#[derive(Default)]
pub struct Bins {
    /// The bins' shares go by these. A bin with none takes no part.
    capacities: Vec<f64>,
    capacity: f64,
    loads: Vec<Load>,
    total: Load,
    /// No partition counts for more than a bin's mean load, since no move could divide it.
    ceiling: Load,
    /// What a difference is relative to, for each unit of capacity.
    scale: Load,
}

impl Bins {
    /// Empty bins, which are about to be given loads that add up to `total`.
    pub fn new(capacities: Vec<f64>, total: Load) -> Self {
        let count = capacities.iter().filter(|&&it| it > 0.0).count().max(1) as f64;
        let capacity = capacities.iter().sum::<f64>().max(1.0);
        let ceiling: Load = from_fn(|it| (total[it] / count).max(LEAST_SHARES[it]));
        let scale = ceiling.map(|it| it * count / capacity);
        let loads = vec![Load::default(); capacities.len()];
        Self { capacities, capacity, loads, total: Load::default(), ceiling, scale }
    }

    pub fn count(&self) -> usize {
        self.capacities.len()
    }

    /// The bin's part of any total.
    pub fn fraction(&self, bin: usize) -> f64 {
        self.capacities[bin] / self.capacity
    }

    pub fn load(&self, bin: usize, resource: Resource) -> f64 {
        self.loads[bin][resource as usize]
    }

    pub fn share(&self, bin: usize, resource: Resource) -> f64 {
        self.total[resource as usize] * self.fraction(bin)
    }

    /// A load's part of the total. That of a trickle is small, even if there is nothing else.
    pub fn part(&self, load: Load, resource: Resource) -> f64 {
        load[resource as usize] / (self.scale[resource as usize] * self.capacity)
    }

    pub fn scale(&self, bin: usize, resource: Resource) -> f64 {
        self.scale[resource as usize] * self.capacities[bin]
    }

    /// Whether this partition is all that a bin should carry, and its bin has no other like it.
    pub fn is_filled_by(&self, bin: usize, load: Load) -> bool {
        let bytes = Resource::Bytes as usize;
        load[bytes] >= self.ceiling[bytes] && self.loads[bin][bytes] < 1.75 * self.ceiling[bytes]
    }

    pub fn has_been_busy(&self, load: Load) -> bool {
        load[Resource::Peak as usize] > LEAST_PEAK * self.ceiling[Resource::Peak as usize]
    }

    /// Whether this partition has a far smaller part of the traffic than it has had in the last days.
    pub fn is_resting(&self, load: Load) -> bool {
        let part = |it: Resource| (load[it as usize] / self.ceiling[it as usize]).min(1.0);
        self.has_been_busy(load) && part(Resource::Bytes) < part(Resource::Peak) / 2.0
    }

    /// Whether the bin has had far less than its share of the last days' traffic, as a new one has.
    pub fn is_new(&self, bin: usize) -> bool {
        self.load(bin, Resource::Peak) < 0.75 * self.share(bin, Resource::Peak)
    }

    /// `sign` is 1 for a load that arrives, and -1 for one that leaves.
    pub fn add(&mut self, bin: usize, load: Load, sign: f64) {
        if self.capacities[bin] > 0.0 {
            for (resource, amount) in load.into_iter().enumerate() {
                let amount = sign * amount.min(self.ceiling[resource]);
                self.loads[bin][resource] += amount;
                self.total[resource] += amount;
            }
        }
    }

    pub fn gains(&self, load: Load, from: usize, to: usize) -> Load {
        if from == to {
            return Load::default();
        }
        from_fn(|it| {
            let (amount, mean) = (load[it].min(self.ceiling[it]), self.total[it] / self.capacity);
            let saved = |bin: usize, more: f64| {
                let (capacity, load) = (self.capacities[bin], self.loads[bin][it]);
                let per_unit = (capacity * self.scale[it]).recip();
                let unevenness = |load: f64| unevenness(it, (load - mean * capacity) * per_unit);
                capacity * (unevenness(load) - unevenness(load + more))
            };
            if amount == 0.0 { 0.0 } else { saved(from, -amount) + saved(to, amount) }
        })
    }

    /// The unevenness of having `count` of a topic's `all` in this bin. It weighs as the counts of all
    /// topics do, and is none between the whole numbers around the share.
    pub fn unevenness_of_topic(&self, bin: usize, count: f64, all: f64) -> f64 {
        let (share, counts) = (all * self.fraction(bin), Resource::Count as usize);
        let beyond = (count - share.ceil()).max(share.floor() - count).max(0.0);
        WEIGHTS[counts] * beyond * beyond / (self.scale[counts] * share.max(1.0))
    }
}

fn unevenness(resource: usize, difference: f64) -> f64 {
    let overload = (difference - OVERLOAD).max(0.0);
    let weight = if difference > 0.0 { WEIGHTS[resource] } else { WEIGHTS_BELOW[resource] };
    weight * difference * difference + WEIGHTS_OF_OVERLOAD[resource] * overload * overload
}
