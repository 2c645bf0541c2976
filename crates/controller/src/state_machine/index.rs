//! Which partitions are on each disk, how loaded each broker is, and which partitions are
//! under-replicated or moving.
//!
//! # Invariant
//!
//! The index equals one built afresh from the same partitions and sizes, and changing one partition
//! costs work for that partition alone. That is why no routine decision has to visit every
//! partition.
//!
//! Loads count a moving partition at its target, so that planners see the effect of their plans.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hawser_model::metadata::{Partition, Replica, ReplicaState};
use hawser_model::{DiskId, Map, NodeId, PartitionId, TopicId};
use hawser_protocol::peer::admin::Place;

use crate::rules::{brokers_in_sync, rests_on_its_session, target};

/// The load of an empty replica, so that an idle cluster is balanced by replica count.
const REPLICA_WEIGHT_BYTES: u64 = 256 << 20;
/// A replica's traffic adds as much load as the bytes that it writes in this time.
const TRAFFIC_HORIZON_SECONDS: u64 = 600;

/// A size is kept to about one part in this many.
const SIZE_PRECISION: u64 = 32;

#[derive(Clone, Default)]
pub struct Index {
    /// Shared, so that a plan copies only the tallies that it changes.
    brokers: Map<NodeId, Arc<BrokerTally>>,
    topics: Map<TopicId, TopicTally>,
    pub partitions: u32,
    pub replicas: usize,
    pub unprotected: u32,
    pub under_replicated: BTreeSet<PartitionId>,
    pub moving: BTreeSet<PartitionId>,
    /// Those that have skipped offsets, or of which records were copied aside.
    pub with_losses: BTreeSet<PartitionId>,
    pub with_transactions_in_doubt: BTreeSet<PartitionId>,
}

#[derive(Clone, Default)]
pub struct DiskTally {
    /// Every partition with a replica here, whether it is coming, staying or leaving.
    pub partitions: BTreeSet<PartitionId>,
    pub load: u64,
    pub bytes: u64,
    /// How many of its replicas are in sync, are eligible, and have given a commit bound or vouch for others.
    pub in_sync: usize,
    pub eligible: usize,
    pub in_evidence: usize,
}

#[derive(Clone, Default)]
pub struct BrokerTally {
    pub leaders: u32,
    /// How many of its replicas belong to partitions that take no writes.
    pub under_min_isr: u32,
    pub preferred: u32,
    pub load: u64,
    /// How many partitions it shares with each other broker.
    pub peers: BTreeMap<NodeId, u32>,
    /// How many partitions lie on each sorted set of brokers that includes this one.
    pub copysets: BTreeMap<Vec<NodeId>, u32>,
    disks: BTreeMap<DiskId, DiskTally>,
}

/// The sizes of a topic's partitions. Every busy replica's report is compared with these, so they
/// are packed to stay in the CPU cache.
#[derive(Clone, Default)]
struct TopicTally {
    /// Indexed by partition, up to the last one that has been reported.
    sizes: Vec<Size>,
    total: Size,
}

/// One replica's size and write rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Size {
    pub bytes: u64,
    pub bytes_per_second: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Direction {
    In,
    Out,
}

impl Size {
    /// Whether the difference is too small to sway any decision, or to mislead an operator.
    pub fn is_near(self, other: Self) -> bool {
        (self.bytes_per_second == 0) == (other.bytes_per_second == 0)
            && self.bytes.abs_diff(other.bytes) <= self.bytes / SIZE_PRECISION
            && self.weight().abs_diff(other.weight()) <= self.weight() / SIZE_PRECISION
    }

    pub fn weight(self) -> u64 {
        REPLICA_WEIGHT_BYTES + self.bytes + self.bytes_per_second * TRAFFIC_HORIZON_SECONDS
    }
}

pub fn place(replica: &Replica) -> Place {
    Place { broker: replica.node, disk: replica.disk }
}

/// Whether the preferred replica could lead, and does not.
pub fn is_displaced(partition: &Partition) -> bool {
    let preferred = partition.replicas[0];
    partition.moving.is_none()
        && preferred.state == ReplicaState::InSync
        && partition.leader != Some(preferred.id)
}

impl Index {
    pub fn replace(&mut self, id: PartitionId, old: Option<&Partition>, new: Option<&Partition>) {
        let is_same_layout = old.zip(new).is_some_and(|(old, new)| {
            old.moving == new.moving
                && old.replicas.iter().map(place).eq(new.replicas.iter().map(place))
        });
        for (partition, direction) in [(old, Direction::Out), (new, Direction::In)] {
            let Some(partition) = partition else { continue };
            self.count_state(id, partition, direction);
            if !is_same_layout {
                self.count_layout(id, partition, direction);
                self.count_load(id, partition, direction);
            }
        }
    }

    /// Call this after the topic's partitions have been removed.
    pub fn forget_topic(&mut self, id: TopicId) {
        self.topics.remove(&id);
    }

    pub fn resize(&mut self, id: PartitionId, partition: &Partition, size: Size) {
        self.count_load(id, partition, Direction::Out);
        let TopicTally { sizes, total } = self.topics.entry(id.topic).or_default();
        sizes.resize(sizes.len().max(id.index as usize + 1), Size::default());
        let old = std::mem::replace(&mut sizes[id.index as usize], size);
        total.bytes = total.bytes + size.bytes - old.bytes;
        total.bytes_per_second =
            total.bytes_per_second + size.bytes_per_second - old.bytes_per_second;
        self.count_load(id, partition, Direction::In);
    }

    fn count_state(&mut self, id: PartitionId, partition: &Partition, direction: Direction) {
        if let Some(leader) = partition.leading_replica() {
            direction.count(&mut self.broker_mut(leader.node).leaders, 1);
        }
        if !partition.meets_min_isr() {
            for replica in &partition.replicas {
                direction.count(&mut self.broker_mut(replica.node).under_min_isr, 1);
            }
        }
        for replica in partition.holders() {
            let disk = self.broker_mut(replica.node).disks.entry(replica.disk).or_default();
            direction.count(&mut disk.in_sync, (replica.state == ReplicaState::InSync).into());
            direction.count(&mut disk.eligible, (replica.state == ReplicaState::Eligible).into());
            direction.count(&mut disk.in_evidence, rests_on_its_session(partition, replica).into());
        }
        if brokers_in_sync(partition.replicas.iter()) < partition.replication_factor() {
            direction.list(&mut self.under_replicated, id);
        }
        if partition.transactions_in_doubt().next().is_some() {
            direction.list(&mut self.with_transactions_in_doubt, id);
        }
        if !partition.skips.is_empty() || !partition.evidence.set_aside.is_empty() {
            direction.list(&mut self.with_losses, id);
        }
    }

    fn count_layout(&mut self, id: PartitionId, partition: &Partition, direction: Direction) {
        direction.count(&mut self.partitions, 1);
        direction.count(&mut self.replicas, partition.replicas.len());
        if partition.moving.is_some() {
            direction.list(&mut self.moving, id);
        }
        for replica in &partition.replicas {
            let disks = &mut self.broker_mut(replica.node).disks;
            direction.list(&mut disks.entry(replica.disk).or_default().partitions, id);
        }
        let mut nodes: Vec<_> = target(partition).iter().map(|replica| replica.node).collect();
        direction.count(&mut self.unprotected, u32::from(nodes.len() == 1));
        direction.count(&mut self.broker_mut(nodes[0]).preferred, 1);
        nodes.sort();
        for node in &nodes {
            let tally = self.broker_mut(*node);
            direction.tally(&mut tally.copysets, nodes.clone());
            for peer in nodes.iter().filter(|&peer| peer != node) {
                direction.tally(&mut tally.peers, *peer);
            }
        }
    }

    fn count_load(&mut self, id: PartitionId, partition: &Partition, direction: Direction) {
        let size = self.size(id);
        for replica in &target(partition) {
            let broker = self.broker_mut(replica.node);
            let disk = broker.disks.entry(replica.disk).or_default();
            direction.count(&mut disk.load, size.weight());
            direction.count(&mut disk.bytes, size.bytes);
            direction.count(&mut broker.load, size.weight());
        }
    }

    pub fn size(&self, id: PartitionId) -> Size {
        let size = self.topics.get(&id.topic).and_then(|topic| topic.sizes.get(id.index as usize));
        size.copied().unwrap_or_default()
    }

    /// The sum over the topic's partitions, counting one replica of each.
    pub fn topic_size(&self, id: TopicId) -> Size {
        self.topics.get(&id).map(|topic| topic.total).unwrap_or_default()
    }

    pub fn broker(&self, id: NodeId) -> &BrokerTally {
        static NONE: BrokerTally = BrokerTally {
            leaders: 0,
            under_min_isr: 0,
            preferred: 0,
            load: 0,
            peers: BTreeMap::new(),
            copysets: BTreeMap::new(),
            disks: BTreeMap::new(),
        };
        self.brokers.get(&id).map_or(&NONE, Arc::as_ref)
    }

    fn broker_mut(&mut self, id: NodeId) -> &mut BrokerTally {
        Arc::make_mut(self.brokers.entry(id).or_default())
    }

    pub fn disk(&self, place: Place) -> &DiskTally {
        static NONE: DiskTally = DiskTally {
            partitions: BTreeSet::new(),
            load: 0,
            bytes: 0,
            in_sync: 0,
            eligible: 0,
            in_evidence: 0,
        };
        self.broker(place.broker).disks.get(&place.disk).unwrap_or(&NONE)
    }

    /// Every disk that holds a replica, whether or not its broker still lists it.
    pub fn occupied_disks(&self) -> impl Iterator<Item = (Place, &DiskTally)> {
        let disks = self.brokers.iter().flat_map(|(&broker, tally)| {
            tally.disks.iter().map(move |(&disk, tally)| (Place { broker, disk }, tally))
        });
        disks.filter(|(_, disk)| !disk.partitions.is_empty())
    }

    pub fn places_of(&self, broker: NodeId) -> impl Iterator<Item = Place> {
        self.broker(broker).disks.keys().map(move |&disk| Place { broker, disk })
    }

    pub fn partitions_on(&self, broker: NodeId) -> BTreeSet<PartitionId> {
        self.broker(broker).disks.values().flat_map(|disk| &disk.partitions).copied().collect()
    }
}

impl Direction {
    fn count<N: std::ops::AddAssign + std::ops::SubAssign>(self, total: &mut N, amount: N) {
        match self {
            Self::In => *total += amount,
            Self::Out => *total -= amount,
        }
    }

    fn list(self, set: &mut BTreeSet<PartitionId>, id: PartitionId) {
        match self {
            Self::In => set.insert(id),
            Self::Out => set.remove(&id),
        };
    }

    fn tally<K: Ord + Clone>(self, counts: &mut BTreeMap<K, u32>, key: K) {
        let count = counts.entry(key.clone()).or_default();
        self.count(count, 1);
        if *count == 0 {
            counts.remove(&key);
        }
    }
}
