//! *Notes*: entries of the metadata log that only controllers apply, and that brokers are not sent.
//!
//! Disks' write counters change all the time. Pushing each broker's to all the others would cost
//! the square of the cluster's size, so they are kept here, and not in the [`Cluster`].
//!
//! [`Cluster`]: hawser_model::metadata::Cluster

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use hawser_format::Unreadable;
use hawser_model::metadata::{Broker, Record};
use hawser_model::{BrokerEpoch, DiskId, FeatureLevel, NodeId, Nonce, PartitionId, TopicId};
use hawser_protocol::peer::admin::{Place, Reply};
use hawser_protocol::peer::control::AskId;

use crate::served::{Forgotten, REMEMBERED_REPLIES};
use crate::timekeeper::SteadyTime;

/// The first feature level whose snapshots have a field for the forgotten requests.
const FORGOTTEN_SINCE: FeatureLevel = FeatureLevel::new(3);
/// Below it they are stored as the oldest reply, under this id. No request has serial number 0.
const PACKED: AskId = AskId { boot: Nonce::new(0), serial: 0 };

/// The brokers of one partition's holders.
pub type Holders = BTreeSet<NodeId>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Notes {
    /// Each disk's last known write counter. A disk that opens with a lower one was restored from
    /// an older image.
    positions: BTreeMap<Place, u64>,
    draining: BTreeSet<(NodeId, Option<DiskId>)>,
    /// Partitions that an operator placed, and that the balancer therefore does not move merely to
    /// even out load. Each maps to the most replicas that the operator put in one rack.
    pinned: BTreeMap<PartitionId, usize>,
    /// Topics that a standalone node created with fewer replicas than the default.
    growing: BTreeSet<TopicId>,
    rebalancing: bool,
    steady_time: SteadyTime,
    /// The replies to recent requests, so that a request repeated to the next controller is not
    /// carried out twice. They are kept encoded, so that the format of the log does not depend on
    /// that of the replies.
    answers: VecDeque<(AskId, Bytes)>,
    /// The requests that have dropped out of `answers`.
    forgotten: Forgotten,
    /// The brokers that have shown no disk since the quorum was last restarted.
    unheard: BTreeSet<NodeId>,
    /// The disks of brokers that restarted while they were unheard, until each has been shown.
    unheard_disks: BTreeSet<Place>,
    /// The last process of each broker that a controller saw end, and has not heard since.
    ended: BTreeMap<NodeId, Nonce>,
    arrivals: BTreeMap<NodeId, Arrival>,
    /// The names of deleted topics, under the holders of each partition of which none is known to
    /// have heard of the deletion.
    unheard_deletions: BTreeMap<Holders, BTreeSet<String>>,
}

/// When a broker joined the cluster. One that did so before this was noted has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Arrival {
    /// The broker epoch of its first registration.
    pub epoch: BrokerEpoch,
    /// That of the last broker whose arrival one of its disks is known to have stored, or its own.
    pub last_stored: BrokerEpoch,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Note {
    Position(Place, u64),
    ForgetDisk(Place),
    Draining { broker: NodeId, disk: Option<DiskId>, draining: bool },
    Pinned { partition: PartitionId, in_one_rack: usize },
    Growing(TopicId, bool),
    Rebalancing(bool),
    Time(SteadyTime),
    Answered(AskId, Bytes),
    Unheard(NodeId, bool),
    UnheardDisk(Place, bool),
    Ended(NodeId, Option<Nonce>),
    Arrival(NodeId, Arrival),
    Deletion { holders: Holders, name: String, is_unheard: bool },
}

impl Notes {
    pub fn apply(&mut self, note: &Note) {
        match *note {
            Note::Position(place, position) => drop(self.positions.insert(place, position)),
            Note::ForgetDisk(place) => {
                self.positions.remove(&place);
                self.draining.remove(&(place.broker, Some(place.disk)));
            }
            Note::Draining { broker, disk, draining: true } => {
                self.draining.insert((broker, disk));
            }
            Note::Draining { broker, disk, .. } => drop(self.draining.remove(&(broker, disk))),
            Note::Pinned { partition, in_one_rack } => {
                self.pinned.insert(partition, in_one_rack);
            }
            Note::Growing(topic, true) => drop(self.growing.insert(topic)),
            Note::Growing(topic, false) => drop(self.growing.remove(&topic)),
            Note::Rebalancing(rebalancing) => self.rebalancing = rebalancing,
            Note::Unheard(broker, true) => drop(self.unheard.insert(broker)),
            Note::Unheard(broker, false) => drop(self.unheard.remove(&broker)),
            Note::UnheardDisk(place, true) => drop(self.unheard_disks.insert(place)),
            Note::UnheardDisk(place, false) => drop(self.unheard_disks.remove(&place)),
            Note::Ended(broker, Some(boot)) => drop(self.ended.insert(broker, boot)),
            Note::Ended(broker, None) => drop(self.ended.remove(&broker)),
            Note::Arrival(broker, arrival) => drop(self.arrivals.insert(broker, arrival)),
            Note::Deletion { ref holders, ref name, is_unheard } => {
                let names = self.unheard_deletions.entry(holders.clone()).or_default();
                match is_unheard {
                    true => names.insert(name.clone()),
                    false => names.remove(name),
                };
                if names.is_empty() {
                    self.unheard_deletions.remove(holders);
                }
            }
            Note::Time(time) => self.steady_time = time,
            Note::Answered(id, ref reply) => {
                self.make_room_for_an_answer();
                self.answers.push_back((id, reply.clone()));
            }
        }
    }

    fn make_room_for_an_answer(&mut self) {
        if self.answers.len() == REMEMBERED_REPLIES
            && let Some((oldest, _)) = self.answers.pop_front()
        {
            self.forgotten.add(oldest);
        }
    }

    /// The notes as a snapshot of that level stores them.
    pub fn packed_for(&self, level: FeatureLevel) -> Self {
        let mut notes = self.clone();
        if level < FORGOTTEN_SINCE && notes.forgotten != Forgotten::default() {
            notes.make_room_for_an_answer();
            notes.answers.push_front((PACKED, hawser_format::encode(&notes.forgotten, level)));
        }
        notes
    }

    pub fn unpacked(mut self) -> Result<Self, Unreadable> {
        if let Some((_, bytes)) = self.answers.pop_front_if(|(id, _)| *id == PACKED) {
            self.forgotten = hawser_format::decode(&bytes)?;
        }
        Ok(self)
    }

    /// Drops what was noted about a topic or broker that `record` removes.
    pub fn follow(&mut self, record: &Record) {
        match *record {
            Record::RemoveTopic(topic) => {
                let all = PartitionId { topic, index: 0 }..=PartitionId { topic, index: u32::MAX };
                self.pinned.extract_if(all, |_, _| true).for_each(drop);
                self.growing.remove(&topic);
            }
            Record::RemoveBroker(id) => {
                self.draining.retain(|&(broker, _)| broker != id);
                self.ended.remove(&id);
                self.arrivals.remove(&id);
                self.unheard_deletions.retain(|holders, _| !holders.contains(&id));
            }
            _ => {}
        }
    }

    pub fn position(&self, place: Place) -> u64 {
        self.positions.get(&place).copied().unwrap_or(0)
    }

    pub fn is_broker_draining(&self, broker: NodeId) -> bool {
        self.draining.contains(&(broker, None))
    }

    /// Whether the disk is being drained, by itself or with its broker.
    pub fn is_draining(&self, place: Place) -> bool {
        self.is_broker_draining(place.broker)
            || self.draining.contains(&(place.broker, Some(place.disk)))
    }

    pub fn is_pinned(&self, partition: PartitionId) -> bool {
        self.pinned.contains_key(&partition)
    }

    /// `None` unless the partition is pinned.
    pub fn allowed_in_one_rack(&self, partition: PartitionId) -> Option<usize> {
        self.pinned.get(&partition).copied()
    }

    pub fn unheard(&self) -> &BTreeSet<NodeId> {
        &self.unheard
    }

    pub fn is_unheard(&self, broker: NodeId) -> bool {
        self.unheard.contains(&broker)
    }

    pub fn unheard_disks(&self) -> &BTreeSet<Place> {
        &self.unheard_disks
    }

    pub fn unheard_deletions(&self) -> &BTreeMap<Holders, BTreeSet<String>> {
        &self.unheard_deletions
    }

    pub fn has_ended(&self, broker: &Broker) -> bool {
        self.ended.get(&broker.id) == Some(&broker.boot)
    }

    pub fn arrival(&self, broker: NodeId) -> Arrival {
        self.arrivals.get(&broker).copied().unwrap_or_default()
    }

    /// The broker epochs in which brokers have arrived.
    pub fn arrivals(&self) -> impl Iterator<Item = BrokerEpoch> {
        self.arrivals.values().map(|arrival| arrival.epoch)
    }

    pub fn is_growing(&self, topic: TopicId) -> bool {
        self.growing.contains(&topic)
    }

    pub fn growing(&self) -> impl Iterator<Item = TopicId> {
        self.growing.iter().copied()
    }

    pub fn pinned_count(&self) -> usize {
        self.pinned.len()
    }

    pub fn is_rebalancing(&self) -> bool {
        self.rebalancing
    }

    pub fn steady_time(&self) -> SteadyTime {
        self.steady_time
    }

    /// Whether the request has been served, or is too old to tell.
    pub fn has_served(&self, id: AskId) -> bool {
        self.answers.iter().any(|(known, _)| *known == id) || self.forgotten.may_include(id)
    }

    pub fn reply(&self, id: AskId) -> Option<Reply> {
        let (_, bytes) = self.answers.iter().find(|(known, _)| *known == id)?;
        hawser_format::decode(bytes).ok()
    }
}

hawser_format::schema! {
    struct Notes {
        0 positions: BTreeMap<Place, u64>, 1 draining: BTreeSet<(NodeId, Option<DiskId>)>,
        2 pinned: BTreeMap<PartitionId, usize>, 3 growing: BTreeSet<TopicId>, 4 rebalancing: bool,
        5 steady_time: SteadyTime, 6 answers: VecDeque<(AskId, Bytes)>,
        12 forgotten: Forgotten [since 3, ignorable],
        13 unheard: BTreeSet<NodeId> [since 3],
        16 ended: BTreeMap<NodeId, Nonce> [since 3],
        21 arrivals: BTreeMap<NodeId, Arrival> [since 3],
        30 unheard_disks: BTreeSet<Place> [since 3],
        37 unheard_deletions: BTreeMap<BTreeSet<NodeId>, BTreeSet<String>> [since 3],
    }
    struct Arrival { 0 epoch: BrokerEpoch, 1 last_stored: BrokerEpoch }
    enum Note {
        0 Position(place: Place, value: u64),
        1 ForgetDisk(place: Place),
        2 Draining { 0 broker: NodeId, 1 disk: Option<DiskId>, 2 draining: bool },
        3 Pinned { 0 partition: PartitionId, 1 in_one_rack: usize },
        4 Growing(id: TopicId, value: bool),
        5 Rebalancing(value: bool),
        6 Time(time: SteadyTime),
        7 Answered(id: AskId, value: Bytes),
        13 Unheard(broker: NodeId, value: bool) [since 3],
        16 Ended(broker: NodeId, boot: Option<Nonce>) [since 3],
        21 Arrival(broker: NodeId, arrival: Arrival) [since 3],
        30 UnheardDisk(place: Place, value: bool) [since 3],
        37 Deletion { 0 holders: BTreeSet<NodeId>, 1 name: String, 2 is_unheard: bool } [since 3],
    }
}
