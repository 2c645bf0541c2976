//! Keeps a part's replicas moving, and watches what becomes of its partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use kafka_protocol::messages::BrokerId;
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::RACKS;
use super::order::Order;
use crate::admin::{Layout, REPLICAS};
use crate::generator::Shared;

const LOOK_INTERVAL: Duration = Duration::from_millis(200);

pub struct Overseer<'a> {
    shared: &'a Shared,
    order: &'a Order,
    before: Layout,
    taken_over: BTreeSet<i32>,
    course: Course,
}

/// What became of the partitions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Course {
    /// That the controller accepted.
    pub moves: u32,
    /// When, from the start, a partition was first and last seen to lack an in-sync replica.
    pub short_s: Option<(f64, f64)>,
    /// How many of the partitions that a victim led each broker was the first to take over.
    pub successors: BTreeMap<i32, u32>,
}

impl<'a> Overseer<'a> {
    pub fn new(shared: &'a Shared, order: &'a Order, before: Layout) -> Self {
        Self { shared, order, before, taken_over: BTreeSet::new(), course: Course::default() }
    }

    pub fn run(mut self) -> Course {
        let start = Instant::now();
        // Each part begins at another point of its first interval, so that they do not move as one.
        let mut next_move = rand::rng().random::<f64>();
        while start.elapsed().as_secs() < self.order.seconds {
            let elapsed_s = start.elapsed().as_secs_f64();
            if next_move < elapsed_s * self.order.moves_per_second {
                next_move += 1.0;
                self.course.moves += u32::from(self.move_a_replica().is_some());
            }
            if !self.order.victims.is_empty() {
                self.look(elapsed_s);
            }
            thread::sleep(LOOK_INTERVAL);
        }
        self.course
    }

    fn look(&mut self, elapsed_s: f64) {
        let Ok(now) = self.shared.admin.layout(&self.shared.topic) else { return };
        if now.partitions.iter().any(|it| it.isr_nodes.len() < REPLICAS as usize) {
            self.course.short_s.get_or_insert((elapsed_s, elapsed_s)).1 = elapsed_s;
        }
        for (before, now) in self.before.partitions.iter().zip(&now.partitions) {
            if self.order.strikes(&before.leader_id)
                && now.leader_id.0 >= 0
                && now.leader_id != before.leader_id
                && self.taken_over.insert(now.partition_index)
            {
                *self.course.successors.entry(now.leader_id.0).or_default() += 1;
            }
        }
    }

    /// Moves some replica to a broker in a rack that has none. `None` if that cannot be done just
    /// now.
    fn move_a_replica(&self) -> Option<()> {
        let mut dice = rand::rng();
        let partition = self.before.partitions.iter().choose(&mut dice)?;
        let mut holders = partition.replica_nodes.clone();
        let spared = self.before.brokers.keys().copied().filter(|it| !self.order.strikes(it));
        let target = in_another_rack(spared, &holders)?;
        *holders.iter_mut().choose(&mut dice)? = target;
        let Shared { admin, topic, .. } = self.shared;
        admin.reassign(topic, &[(partition.partition_index, holders)]).ok()
    }
}

impl Course {
    pub fn add(&mut self, other: Self) {
        self.moves += other.moves;
        let spans = self.short_s.into_iter().chain(other.short_s);
        self.short_s = spans.reduce(|ours, theirs| (ours.0.min(theirs.0), ours.1.max(theirs.1)));
        for (broker, count) in other.successors {
            *self.successors.entry(broker).or_default() += count;
        }
    }
}

/// Draws one of `brokers` that shares a rack with none of the `holders`.
pub fn in_another_rack(
    brokers: impl Iterator<Item = BrokerId>,
    holders: &[BrokerId],
) -> Option<BrokerId> {
    let rack = |broker: &BrokerId| broker.0 % i32::from(RACKS);
    let is_apart = |broker: &BrokerId| holders.iter().all(|holder| rack(holder) != rack(broker));
    brokers.filter(is_apart).choose(&mut rand::rng())
}
