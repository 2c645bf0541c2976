//! A balancer and a pending image, in which moves end at once. It checks the rules of placement after
//! every pass.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::{Disk, DiskState, ReplicaState};
use hawser_model::{DiskId, Instant, NodeId, Nonce, PartitionId};
use hawser_protocol::peer::admin::{Layout, NewTopic, Place};
use hawser_protocol::peer::control::{Registration, Traffic};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::Balancer;
use crate::image::MetadataImage;
use crate::state_machine::brokers::Sessions;
use crate::state_machine::held_names::HeldNames;
use crate::state_machine::index::Size;
use crate::state_machine::mover::target_places;
use crate::state_machine::pending::PendingImage;
use crate::state_machine::progress::ReplicaProgress;
use crate::state_machine::racks::most_in_one_rack;
use crate::state_machine::tests::{EMPTY, registration};
use crate::state_machine::topics::create_topics;
use crate::{Settings, rules};

pub const MB: f64 = 1e6;
const PASS_SECONDS: u64 = 10;

pub struct Rig {
    pub pending: PendingImage,
    pub balancer: Balancer,
    pub rng: StdRng,
    /// What is written to each partition in a second. A consumer reads it once.
    pub rates: BTreeMap<PartitionId, f64>,
    /// By how much of itself a rate is off, at most.
    pub noise: f64,
    pub copied_bytes: u64,
    pub moved_replicas: usize,
    pub changed_leaders: usize,
    /// The most traffic, in bytes a second, of the partitions whose changes one pass has started.
    pub most_at_once: f64,
    racks: u32,
    disks: u64,
}

impl Rig {
    /// Without racks if there are 0.
    pub fn new(seed: u64, brokers: u32, racks: u32, disks: u64, settings: &Settings) -> Self {
        let mut rig = Self {
            pending: PendingImage::new(Instant::default(), &MetadataImage::default(), settings),
            balancer: Balancer::new(Instant::default()),
            rng: StdRng::seed_from_u64(seed),
            rates: BTreeMap::new(),
            noise: 0.1,
            copied_bytes: 0,
            moved_replicas: 0,
            changed_leaders: 0,
            most_at_once: 0.0,
            racks,
            disks,
        };
        (0..brokers).for_each(|_| _ = rig.add_broker());
        rig
    }

    pub fn add_broker(&mut self) -> NodeId {
        let (pending, number) = (&mut self.pending, self.racks);
        let id = NodeId::new(pending.cluster().brokers().len() as u32 + 1);
        let rack = id.get().checked_rem(number).map(|it| format!("rack-{it}"));
        Sessions::new(pending).register(pending, id, &Registration { rack, ..registration() });
        let mut broker = pending.broker(id).clone();
        let disk = |slot| Disk {
            path: format!("/data/{slot}"),
            state: DiskState::Online,
            broker_epoch: broker.broker_epoch,
            disk_session: Nonce::new(1),
            is_slow: false,
        };
        broker.disks = (0..self.disks).map(|it| (DiskId::new(it), disk(it))).collect();
        pending.put_broker(broker);
        (0..self.disks)
            .for_each(|it| pending.set_space(Place { broker: id, disk: DiskId::new(it) }, EMPTY));
        id
    }

    /// Its replicas stay in sync, as they do where min ISR needs them.
    pub fn mark_slow(&mut self, place: Place, is_slow: bool) {
        let mut broker = self.pending.broker(place.broker).clone();
        broker.disks.entry(place.disk).and_modify(|it| it.is_slow = is_slow);
        self.pending.put_broker(broker);
    }

    pub fn create(&mut self, partitions: u32, replicas: u16) -> Vec<PartitionId> {
        let name = format!("scans-{}", self.pending.cluster().next_topic());
        self.create_named(name, partitions, replicas)
    }

    pub fn create_named(
        &mut self,
        name: String,
        partitions: u32,
        replicas: u16,
    ) -> Vec<PartitionId> {
        let layout = Layout::Counts { partitions: Some(partitions), replicas: Some(replicas) };
        let topic = NewTopic { name, layout, settings: BTreeMap::new() };
        let mut created = create_topics(&mut self.pending, &HeldNames::default(), &[topic], false);
        let topic = created.remove(0).unwrap().id.unwrap();
        (0..partitions).map(|index| PartitionId { topic, index }).collect()
    }

    /// Divides the rate among the partitions by Zipf's law, in a random order. Each keeps ten minutes of it.
    pub fn load(&mut self, partitions: &[PartitionId], rate: f64, exponent: f64) {
        let mut weights =
            Vec::from_iter((1..=partitions.len()).map(|it| (it as f64).powf(-exponent)));
        weights.shuffle(&mut self.rng);
        let sum: f64 = weights.iter().sum();
        for (&id, weight) in partitions.iter().zip(weights) {
            let rate = rate * weight / sum;
            self.rates.insert(id, rate);
            self.pending
                .resize(id, Size { bytes: 600 * rate as u64, bytes_per_second: rate as u64 });
        }
    }

    /// Returns how many replicas and leaders have moved.
    pub fn run(&mut self, minutes: u64) -> usize {
        self.run_with(minutes, |_| 1.0)
    }

    /// Each partition's rate is multiplied by its `factor`.
    pub fn run_with(&mut self, minutes: u64, factor: impl Fn(PartitionId) -> f64) -> usize {
        let before = self.moved_replicas + self.changed_leaders;
        for _ in 0..minutes * 60 / PASS_SECONDS {
            for (&id, rate) in &self.rates {
                let rate =
                    rate * factor(id) * self.rng.random_range(1.0 - self.noise..=1.0 + self.noise);
                let bytes = rate as u64 * PASS_SECONDS;
                // Busy partitions have larger batches.
                let batches = (rate / (1000.0 + rate / 600.0) * PASS_SECONDS as f64) as u64;
                let traffic =
                    Traffic { batches, bytes_in: bytes, bytes_out: bytes, followers_bytes_out: 0 };
                self.balancer.meters.add(id, traffic);
            }
            self.pending.advance(self.pending.now() + Duration::from_secs(PASS_SECONDS));
            self.balancer.meters.advance(self.pending.now());
            while self.pass() {}
        }
        self.moved_replicas + self.changed_leaders - before
    }

    /// True if there is more to do.
    fn pass(&mut self) -> bool {
        while self.balancer.is_planning() {
            self.balancer.plan_a_slice(&self.pending);
        }
        let before = self.balancer.work.is_some().then(|| self.pending.clone());
        self.balancer.run(&mut self.pending, &ReplicaProgress::default());
        for id in self.pending.index().moving.clone() {
            self.pending.revise(id, |partition, view| {
                partition.replicas.iter_mut().for_each(|it| it.state = ReplicaState::InSync);
                rules::end_move(partition, view);
            });
        }
        let rates = self.balancer.started.iter().filter_map(|it| self.rates.get(it));
        self.most_at_once = self.most_at_once.max(rates.sum());
        if let Some(before) = before {
            self.balancer.started.clone().into_iter().for_each(|id| self.check(&before, id));
        }
        self.pending.take_decisions(Default::default());
        self.balancer.work.is_some()
    }

    fn check(&mut self, before: &PendingImage, id: PartitionId) {
        let [old, new] = [before, &self.pending].map(|it| target_places(it.partition(id)));
        let brokers = |places: &[Place]| Vec::from_iter(places.iter().map(|it| it.broker));
        let in_one_rack = |places| most_in_one_rack(before.cluster(), &brokers(places));
        assert!(!before.notes().is_pinned(id), "an operator placed {id:?}");
        assert_eq!(BTreeSet::from_iter(brokers(&new)).len(), old.len(), "{old:?} became {new:?}");
        assert!(in_one_rack(&new) <= in_one_rack(&old), "{old:?} became {new:?}");
        assert!(new[0] == old[0] || before.is_fit(new[0]), "{:?} is to lead", new[0]);
        for &place in new.iter().filter(|it| !old.contains(it)) {
            assert!(before.is_fit(place) && !before.notes().is_draining(place), "{place:?}");
            self.moved_replicas += 1;
            self.copied_bytes += before.index().size(id).bytes;
        }
        self.changed_leaders += usize::from(new[0].broker != old[0].broker);
    }

    /// What each broker leads, what it holds, and what each disk holds, by the actual leaders.
    pub fn loads(&self) -> [Vec<f64>; 3] {
        let brokers = self.pending.cluster().brokers().len();
        let [mut led, mut held, mut disks] =
            [1, 1, self.disks as usize].map(|it| vec![0.0; it * brokers]);
        for (&id, rate) in &self.rates {
            let partition = self.pending.partition(id);
            led[partition.leading_replica().unwrap().node.get() as usize - 1] += rate;
            for replica in &partition.replicas {
                let broker = replica.node.get() as usize - 1;
                held[broker] += rate;
                disks[broker * self.disks as usize + replica.disk.get() as usize] += rate;
            }
        }
        [led, held, disks]
    }

    /// The highest of each of those, over the mean or over the busiest partition if that is more.
    pub fn skews(&self) -> [f64; 3] {
        let hottest = self.rates.values().copied().fold(0.0, f64::max);
        self.loads().map(|loads| {
            let mean = loads.iter().sum::<f64>() / loads.len() as f64;
            loads.into_iter().fold(0.0, f64::max) / mean.max(hottest)
        })
    }

    /// What the broker leads and holds, over the mean.
    pub fn shares_of(&self, broker: NodeId) -> [f64; 2] {
        let [led, held, _] = self.loads();
        [led, held]
            .map(|it| it[broker.get() as usize - 1] * it.len() as f64 / it.iter().sum::<f64>())
    }

    /// How many of these partitions each broker has a replica of.
    pub fn replica_counts(&self, partitions: &[PartitionId]) -> Vec<usize> {
        let is_on = |id: PartitionId, node| {
            self.pending.partition(id).replicas.iter().any(|it| it.node == node)
        };
        let brokers = self.pending.cluster().brokers();
        brokers.map(|it| partitions.iter().filter(|&&id| is_on(id, it.id)).count()).collect()
    }

    pub fn peers(&self) -> impl Iterator<Item = usize> {
        let brokers = self.pending.cluster().brokers();
        brokers.map(|it| self.pending.index().broker(it.id).peers.len())
    }

    pub fn most_peers(&self) -> usize {
        self.peers().max().unwrap()
    }
}
