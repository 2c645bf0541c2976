//! The planner's model of the cluster: where each replica is, what it costs, and where it may go.
//!
//! Brokers, disks, topics, partitions and replicas are known here by their positions in the lists.
//!
//! # Invariant
//!
//! A step that [`Layout::allows`] moves nothing that is pinned, moving or short of a replica. It puts
//! no more replicas in one rack, and nothing on a disk that is unfit, draining or filling up. It leaves
//! no broker with over twice the peers that it should have, and takes no leader out of the preferred rack,
//! or from its anchor unless into that rack.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_model::{Map, PartitionId};
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::Traffic;

use super::bins::{Bins, Level, Load, Resource};
use crate::state_machine::anchors::Anchor;
use crate::state_machine::placement::most_peers;
use crate::state_machine::relief::COMFORTABLE_PERCENT;
use crate::state_machine::traffic::Peak;

/// Any move is as much trouble as copying this many bytes.
const MOVE_COST_BYTES: f64 = (256 << 20) as f64;
/// Each new pair of peers makes a move dearer by this many times its cost.
const NEW_PEER_COST: f64 = 4.0;
/// What changing the plan for a partition again costs, beside changing it for the first time.
const REPEAT_COST: f64 = 0.25;

#[derive(Default)]
pub struct Layout {
    pub brokers: Vec<Broker>,
    pub disks: Vec<Disk>,
    pub topics: Vec<Topic>,
    pub partitions: Vec<Partition>,
    pub replicas: Vec<Replica>,
    pub peer_limit: Option<usize>,
    /// While this is set, no step may make two brokers peers, in a cluster so large that this matters.
    pub keeps_peers: bool,
    /// By [`Level`].
    bins: [Bins; 3],
    /// How many leaders or replicas a topic has on a broker. Topics of one partition are left out.
    topic_counts: Map<(Level, u32, u32), u32>,
}

pub struct Broker {
    /// A broker without a rack has a number of its own.
    pub rack: usize,
    pub is_in_leader_rack: bool,
    /// False while it lacks the token issuer's keys.
    pub may_lead: bool,
    /// It cannot take the leaders that it has, and is given nothing more.
    pub is_limited: bool,
    pub disks: Range<usize>,
    /// How many partitions it shares with each other broker.
    pub peers: BTreeMap<usize, u32>,
}

pub struct Disk {
    pub place: Place,
    pub broker: usize,
    /// Whether it may be given replicas.
    pub is_open: bool,
    /// One that is away, or slow, keeps its share, so that its absence moves nothing else.
    pub has_share: bool,
    pub used_bytes: i64,
    /// 0 if that is unknown.
    pub total_bytes: u64,
    /// In ascending order, and so by topic.
    pub replicas: Vec<usize>,
}

pub struct Topic {
    pub partitions: usize,
    pub replicas: Range<usize>,
}

pub struct Partition {
    pub id: PartitionId,
    pub topic: usize,
    /// In the order of preference that they had at first.
    pub replicas: Range<usize>,
    /// The preferred one.
    pub leader: usize,
    pub is_movable: bool,
    pub anchor: Anchor,
    pub bytes: u64,
    /// In a second.
    pub traffic: Traffic,
    pub peak: Peak,
}

#[derive(Clone, Copy)]
pub struct Replica {
    pub partition: usize,
    pub disk: usize,
    /// Where it is before any step, and before the move that is under way.
    pub origin: usize,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Lead { replica: usize },
    Move { replica: usize, to: usize },
}

/// How much more even a step makes the cluster.
#[derive(Clone, Copy)]
pub struct Gain {
    pub total: f64,
    /// The part that comes from the counts of replicas or leaders, of all topics and of its own.
    pub of_counts: f64,
}

impl Partition {
    pub fn load(&self, level: Level) -> Load {
        let Traffic { batches, bytes_in, bytes_out, followers_bytes_out } = self.traffic;
        let (batches, written, space) = (batches as f64, bytes_in as f64, self.bytes as f64);
        let reads = || (bytes_out + followers_bytes_out) as f64 / self.replicas.len() as f64;
        match level {
            Level::Leaders => {
                [written + bytes_out as f64, batches, 0.0, self.peak.led.into(), 0.0, 1.0]
            }
            Level::Brokers => [written, batches, reads(), self.peak.written.into(), space, 1.0],
            // Its batches reach a disk in group commits, so their number costs it little.
            Level::Disks => [written, 0.0, 0.0, self.peak.written.into(), space, 1.0],
        }
    }
}

impl Disk {
    fn percent_with(&self, more_bytes: u64) -> u64 {
        let used = self.used_bytes.saturating_add(more_bytes as i64).max(0) as u64;
        used.checked_div(self.total_bytes.div_ceil(100)).unwrap_or(0)
    }
}

impl Layout {
    /// Makes the bins, into which each partition must then be [entered](Self::enter). `totals` are the sums
    /// of their loads at each level.
    pub fn make_bins(&mut self, totals: [Load; 3]) {
        let disks = Vec::from_iter(self.disks.iter().map(|it| f64::from(it.has_share)));
        let brokers = self.brokers.iter().map(|it| disks[it.disks.clone()].iter().sum::<f64>());
        let (leaders, brokers) =
            (brokers.clone().map(|it| it.min(1.0)).collect(), brokers.collect());
        let [led, held, stored] = totals;
        self.bins = [Bins::new(leaders, led), Bins::new(brokers, held), Bins::new(disks, stored)];
        let entries = |it: &Topic| (it.partitions + it.replicas.len()).min(2 * self.brokers.len());
        self.topic_counts
            .reserve(self.topics.iter().filter(|it| it.partitions > 1).map(entries).sum());
    }

    pub fn enter(&mut self, partition: usize) {
        self.count_leader(partition, 1);
        let replicas = self.partitions[partition].replicas.clone();
        for replica in replicas.clone() {
            self.count_replica(replica, replicas.start..replica, 1);
        }
    }

    pub fn bins(&self, level: Level) -> &Bins {
        &self.bins[level as usize]
    }

    pub fn partition_of(&self, replica: usize) -> &Partition {
        &self.partitions[self.replicas[replica].partition]
    }

    pub fn broker_of(&self, replica: usize) -> usize {
        self.disks[self.replicas[replica].disk].broker
    }

    /// In order of preference.
    pub fn places_before(&self, partition: &Partition) -> impl ExactSizeIterator<Item = Place> {
        self.replicas[partition.replicas.clone()].iter().map(|it| self.disks[it.origin].place)
    }

    pub fn places_after(&self, partition: &Partition) -> impl ExactSizeIterator<Item = Place> {
        let (first, leader) = (partition.replicas.start, partition.leader);
        let swapped = move |it| {
            if it == first {
                leader
            } else if it == leader {
                first
            } else {
                it
            }
        };
        partition.replicas.clone().map(move |it| self.disks[self.replicas[swapped(it)].disk].place)
    }

    pub fn disks_of(&self, level: Level, bin: usize) -> Range<usize> {
        if level == Level::Disks { bin..bin + 1 } else { self.brokers[bin].disks.clone() }
    }

    /// The replicas of one topic, or of all, on each of a bin's disks.
    pub fn replicas_in(
        &self,
        level: Level,
        bin: usize,
        topic: Option<usize>,
    ) -> impl Iterator<Item = &[usize]> {
        let wanted = topic.map_or(0..usize::MAX, |it| self.topics[it].replicas.clone());
        self.disks[self.disks_of(level, bin)].iter().map(move |Disk { replicas, .. }| {
            let [first, end] =
                [wanted.start, wanted.end].map(|at| replicas.partition_point(|&it| it < at));
            &replicas[first..end]
        })
    }

    pub fn is_open(&self, level: Level, bin: usize) -> bool {
        self.disks[self.disks_of(level, bin)].iter().any(|it| it.is_open)
    }

    /// How many of a topic's leaders or replicas are on a broker, and how many there are.
    pub fn topic_count(&self, level: Level, topic: usize, broker: usize) -> (f64, f64) {
        let count = self.topic_counts.get(&(level, topic as u32, broker as u32));
        let Topic { partitions, ref replicas } = self.topics[topic];
        let all = if level == Level::Leaders { partitions } else { replicas.len() };
        (count.copied().unwrap_or(0).into(), all as f64)
    }

    pub fn allows(&self, step: Step) -> bool {
        let (Step::Lead { replica } | Step::Move { replica, .. }) = step;
        let partition = self.partition_of(replica);
        partition.is_movable
            && match step {
                Step::Lead { .. } => {
                    replica != partition.leader
                        && self.may_succeed(partition, self.broker_of(replica))
                }
                Step::Move { to, .. } => {
                    self.may_be_put_on(replica, to)
                        && self.may_go_to(replica, self.disks[to].broker)
                }
            }
    }

    /// The part of [`Self::allows`] that concerns a move's disk.
    pub fn may_be_put_on(&self, replica: usize, disk: usize) -> bool {
        let (source, target) = (&self.disks[self.replicas[replica].disk], &self.disks[disk]);
        let percent = target.percent_with(self.partition_of(replica).bytes);
        target.is_open
            && target.place != source.place
            && (percent < COMFORTABLE_PERCENT || percent <= source.percent_with(0))
    }

    /// The part that concerns its broker.
    pub fn may_go_to(&self, replica: usize, broker: usize) -> bool {
        let (partition, own) = (self.partition_of(replica), self.broker_of(replica));
        let in_rack_of = |broker: usize| {
            let rack = self.brokers[broker].rack;
            self.others(replica).filter(|&it| self.brokers[it].rack == rack).count()
        };
        broker == own && (replica != partition.leader || partition.anchor < Anchor::Disk)
            || broker != own
                && self.others(replica).all(|it| it != broker)
                && !self.brokers[broker].is_limited
                && in_rack_of(broker) <= in_rack_of(own)
                && (replica != partition.leader || self.may_succeed(partition, broker))
                && self.has_room_for_peers(replica, broker)
    }

    fn may_succeed(&self, partition: &Partition, broker: usize) -> bool {
        let [old, new] = [self.broker_of(partition.leader), broker].map(|it| &self.brokers[it]);
        let is_ordered = new.is_in_leader_rack && !old.is_in_leader_rack;
        (new.may_lead && !new.is_limited)
            && (is_ordered || partition.anchor == Anchor::None)
            && (new.is_in_leader_rack || !old.is_in_leader_rack)
    }

    /// A broker that has too few peers must be given some, even if the others have enough.
    fn has_room_for_peers(&self, replica: usize, broker: usize) -> bool {
        let Some(limit) = self.peer_limit else { return true };
        let (peers, most) = (|it: usize| self.brokers[it].peers.len(), most_peers(limit));
        let for_others = if peers(broker) < limit { 2 * limit } else { most };
        let new = self.new_peers(replica, broker);
        let has_room = |it| peers(it) < for_others && peers(broker) + new.clone().count() <= most;
        new.clone().all(|it| !self.keeps_peers && has_room(it))
    }

    /// The brokers of the partition's other replicas.
    fn others(&self, replica: usize) -> impl Iterator<Item = usize> + Clone {
        let others = self.partition_of(replica).replicas.clone().filter(move |&it| it != replica);
        others.map(|it| self.broker_of(it))
    }

    fn new_peers(&self, replica: usize, broker: usize) -> impl Iterator<Item = usize> + Clone {
        self.others(replica).filter(move |it| !self.brokers[broker].peers.contains_key(it))
    }

    /// How many pairs of brokers the step makes peers, in a cluster so large that this matters.
    pub fn count_new_peers(&self, step: Step) -> usize {
        match step {
            Step::Move { replica, to } if self.peer_limit.is_some() => {
                self.new_peers(replica, self.disks[to].broker).count()
            }
            _ => 0,
        }
    }

    /// The trouble that a step is, where 1 is a change of leader or the move of an empty replica.
    pub fn cost(&self, step: Step) -> f64 {
        let (Step::Lead { replica } | Step::Move { replica, .. }) = step;
        let is_moved = |it: usize| self.replicas[it].disk != self.replicas[it].origin;
        let partition = self.partition_of(replica);
        let keeps_leader =
            partition.leader == partition.replicas.start && !is_moved(partition.leader);
        let election = if keeps_leader { 1.0 } else { REPEAT_COST };
        let cost = match step {
            Step::Lead { .. } => election,
            Step::Move { .. } if is_moved(replica) => REPEAT_COST,
            Step::Move { .. } => {
                let election = if replica == partition.leader { election } else { 0.0 };
                1.0 + election + partition.bytes as f64 / MOVE_COST_BYTES
            }
        };
        cost * (1.0 + NEW_PEER_COST * self.count_new_peers(step) as f64)
    }

    /// The leaders are no part of a move's gain, since they are evened out after the replicas.
    pub fn gain(&self, step: Step) -> Gain {
        let (Step::Lead { replica } | Step::Move { replica, .. }) = step;
        let (partition, own) = (self.partition_of(replica), self.broker_of(replica));
        let (level, from, to) = match step {
            Step::Lead { .. } => (Level::Leaders, self.broker_of(partition.leader), own),
            Step::Move { to, .. } => (Level::Brokers, own, self.disks[to].broker),
        };
        let of_brokers = self.bins(level).gains(partition.load(level), from, to);
        let of_disks = match step {
            Step::Lead { .. } => Load::default(),
            Step::Move { to, .. } => self.gains_of_disks(replica, to),
        };
        let saved = |broker, more: f64| {
            let (count, all) = self.topic_count(level, partition.topic, broker);
            let unevenness = |count| self.bins(level).unevenness_of_topic(broker, count, all);
            unevenness(count) - unevenness(count + more)
        };
        let has_spread = from != to && self.topics[partition.topic].partitions > 1;
        let of_topic = if has_spread { saved(from, -1.0) + saved(to, 1.0) } else { 0.0 };
        Gain {
            total: of_topic + of_brokers.iter().chain(&of_disks).sum::<f64>(),
            of_counts: of_topic
                + of_brokers[Resource::Count as usize]
                + of_disks[Resource::Count as usize],
        }
    }

    pub fn gains_of_disks(&self, replica: usize, to: usize) -> Load {
        let load = self.partition_of(replica).load(Level::Disks);
        self.bins(Level::Disks).gains(load, self.replicas[replica].disk, to)
    }

    /// Returns the step that undoes it.
    pub fn take(&mut self, step: Step) -> Step {
        let (Step::Lead { replica } | Step::Move { replica, .. }) = step;
        let partition = self.replicas[replica].partition;
        self.count_leader(partition, -1);
        let back = match step {
            Step::Lead { .. } => Step::Lead {
                replica: std::mem::replace(&mut self.partitions[partition].leader, replica),
            },
            Step::Move { to, .. } => {
                let Partition { ref replicas, bytes, .. } = self.partitions[partition];
                let replicas = replicas.clone();
                self.count_replica(replica, replicas.clone(), -1);
                let from = std::mem::replace(&mut self.replicas[replica].disk, to);
                self.count_replica(replica, replicas, 1);
                self.disks[from].used_bytes -= bytes as i64;
                self.disks[to].used_bytes += bytes as i64;
                Step::Move { replica, to: from }
            }
        };
        self.count_leader(partition, 1);
        back
    }

    fn count_leader(&mut self, partition: usize, sign: i32) {
        let broker = self.broker_of(self.partitions[partition].leader);
        self.count_in(Level::Leaders, broker, partition, sign);
    }

    /// `beside` are the partition's replicas that are counted.
    fn count_replica(&mut self, replica: usize, beside: Range<usize>, sign: i32) {
        let (Replica { partition, disk, .. }, own) =
            (self.replicas[replica], self.broker_of(replica));
        self.count_in(Level::Brokers, own, partition, sign);
        self.count_in(Level::Disks, disk, partition, sign);
        let listed = &mut self.disks[disk].replicas;
        match listed.binary_search(&replica) {
            Ok(position) => _ = listed.remove(position),
            Err(position) => listed.insert(position, replica),
        }
        for other in beside.filter(|&it| it != replica) {
            let other = self.broker_of(other);
            for (broker, peer) in [(own, other), (other, own)] {
                let peers = &mut self.brokers[broker].peers;
                let shared = peers.entry(peer).or_default();
                *shared = shared.strict_add_signed(sign);
                if *shared == 0 {
                    peers.remove(&peer);
                }
            }
        }
    }

    fn count_in(&mut self, level: Level, bin: usize, partition: usize, sign: i32) {
        let partition = &self.partitions[partition];
        self.bins[level as usize].add(bin, partition.load(level), sign.into());
        if level != Level::Disks && self.topics[partition.topic].partitions > 1 {
            let key = (level, partition.topic as u32, bin as u32);
            let count = self.topic_counts.entry(key).or_default();
            *count = count.strict_add_signed(sign);
        }
    }
}
