//! *Notes*: entries of the metadata log that only controllers apply, and that brokers are not sent.
//!
//! Disks' write counters change all the time. Pushing each broker's to all the others would cost
//! the square of the cluster's size, so they are kept here, and not in the [`Cluster`].
//!
//! # Invariant
//!
//! A recovery loses the notes. So each kind either can be done without, or comes with a record from which
//! it is made again: see [`Notes::record_of`].
//!
//! [`Cluster`]: hawser_model::metadata::Cluster

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use hawser_model::metadata::{Intent, Intents, Position, Record};
use hawser_model::{DiskId, FeatureLevel, NodeId, PartitionId, TopicId};
use hawser_protocol::peer::admin::{Place, Reply};
use hawser_protocol::peer::control::AskId;

use crate::loss::Loss;
use crate::served::{Forgotten, REMEMBERED_REPLIES};
use crate::timekeeper::SteadyTime;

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
    /// Where the log went on after the quorum last restarted, or recovered lost decisions.
    restarted_at: Position,
    /// What the last plan of an unclean election said that each partition would lose.
    shown: BTreeMap<PartitionId, Loss>,
    /// The same for the last plan of a reversal.
    unshared: BTreeMap<PartitionId, Loss>,
    /// The names that a reversal has freed, each with the mirror that has yet to create its copy.
    reserved: BTreeMap<String, String>,
    /// What the last recovery is known to have undone.
    pub undone: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Note {
    Position(Place, u64),
    ForgetDisk(Place),
    Draining { broker: NodeId, disk: Option<DiskId>, draining: bool },
    Pinned { partition: PartitionId, in_one_rack: usize },
    Unpinned(PartitionId),
    Growing(TopicId, bool),
    Rebalancing(bool),
    Time(SteadyTime),
    Answered(AskId, Bytes),
    Restarted(Position),
    Shown(PartitionId, Option<Loss>),
    Unshared(PartitionId, Option<Loss>),
    Reserved { topic: String, mirror: Option<String> },
}

impl Note {
    pub const UNPINNED_LEVEL: FeatureLevel = FeatureLevel::new(7);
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
            Note::Unpinned(partition) => drop(self.pinned.remove(&partition)),
            Note::Growing(topic, true) => drop(self.growing.insert(topic)),
            Note::Growing(topic, false) => drop(self.growing.remove(&topic)),
            Note::Rebalancing(rebalancing) => self.rebalancing = rebalancing,
            Note::Restarted(position) => self.restarted_at = position,
            Note::Shown(id, Some(ref loss)) => drop(self.shown.insert(id, loss.clone())),
            Note::Shown(id, None) => drop(self.shown.remove(&id)),
            Note::Unshared(id, Some(ref loss)) => drop(self.unshared.insert(id, loss.clone())),
            Note::Unshared(id, None) => drop(self.unshared.remove(&id)),
            Note::Reserved { ref topic, mirror: Some(ref mirror) } => {
                self.reserved.insert(topic.clone(), mirror.clone());
            }
            Note::Reserved { ref topic, mirror: None } => drop(self.reserved.remove(topic)),
            Note::Time(time) => self.steady_time = time,
            Note::Answered(id, ref reply) => {
                self.make_room_for_an_answer();
                self.answers.push_back((id, reply.clone()));
            }
        }
    }

    /// The record that must go with a note, for the brokers to store.
    pub fn record_of(&self, note: &Note) -> Option<Record> {
        let flag = |intent, is_set: bool| Some(Record::Intent(intent, is_set.then_some(0)));
        match *note {
            Note::Draining { broker, disk, draining } => {
                flag(Intent::Drain(broker, disk), draining)
            }
            Note::ForgetDisk(Place { broker, disk }) => {
                flag(Intent::Drain(broker, Some(disk)), false)
                    .filter(|_| self.draining.contains(&(broker, Some(disk))))
            }
            Note::Pinned { partition, in_one_rack } => {
                Some(Record::Intent(Intent::Pin(partition), Some(in_one_rack as u32)))
            }
            Note::Unpinned(partition) => flag(Intent::Pin(partition), false),
            Note::Growing(topic, is_growing) => flag(Intent::Grow(topic), is_growing),
            Note::Rebalancing(is_rebalancing) => flag(Intent::Rebalance, is_rebalancing),
            // After a recovery no disk is trusted without a comparison, and ages begin again if need be.
            Note::Position(..) | Note::Restarted(_) | Note::Time(_) => None,
            // It serves only to repeat an answer.
            Note::Answered(..) => None,
            // A plan changes nothing, and an election needs none.
            Note::Shown(..) | Note::Unshared(..) => None,
            // It lasts for seconds, and the mirror reports a name that has been taken.
            Note::Reserved { .. } => None,
        }
    }

    /// The records of all the notes in force, for when the feature level first allows them.
    pub fn records(&self) -> Vec<Record> {
        let drain = |&(broker, disk)| Note::Draining { broker, disk, draining: true };
        let pin = |(&partition, &in_one_rack)| Note::Pinned { partition, in_one_rack };
        let notes = (self.draining.iter().map(drain))
            .chain(self.pinned.iter().map(pin))
            .chain(self.growing().map(|topic| Note::Growing(topic, true)))
            .chain(self.rebalancing.then_some(Note::Rebalancing(true)));
        notes.filter_map(|note| self.record_of(&note)).collect()
    }

    /// Adds what a recovery has found in a broker's copy of the metadata.
    pub fn recover(&mut self, intents: &Intents) {
        for (intent, value) in intents.iter() {
            self.apply(&match intent {
                Intent::Drain(broker, disk) => Note::Draining { broker, disk, draining: true },
                Intent::Pin(partition) => Note::Pinned { partition, in_one_rack: value as usize },
                Intent::Grow(topic) => Note::Growing(topic, true),
                Intent::Rebalance => Note::Rebalancing(true),
                Intent::Start(..) | Intent::Doubt(..) | Intent::Hide(..) => continue,
            });
        }
    }

    fn make_room_for_an_answer(&mut self) {
        if self.answers.len() == REMEMBERED_REPLIES
            && let Some((oldest, _)) = self.answers.pop_front()
        {
            self.forgotten.add(oldest);
        }
    }

    /// Drops what was noted about a topic or broker that `record` removes.
    pub fn follow(&mut self, record: &Record) {
        match *record {
            Record::SetAside { id: topic, .. } => {
                let all = PartitionId { topic, index: 0 }..=PartitionId { topic, index: u32::MAX };
                self.unshared.extract_if(all, |_, _| true).for_each(drop);
            }
            Record::RemoveMirror(ref mirror) => self.reserved.retain(|_, it| it != mirror),
            Record::RemoveTopic(topic) => {
                let all = PartitionId { topic, index: 0 }..=PartitionId { topic, index: u32::MAX };
                self.pinned.extract_if(all.clone(), |_, _| true).for_each(drop);
                self.unshared.extract_if(all.clone(), |_, _| true).for_each(drop);
                self.shown.extract_if(all, |_, _| true).for_each(drop);
                self.growing.remove(&topic);
            }
            // The outage for which the plan was made has ended.
            Record::Partition(id, ref partition)
                if partition.leader.is_some()
                    && self.shown(id).is_some_and(|it| it.tail.is_some()) =>
            {
                self.shown.remove(&id);
            }
            Record::RemoveBroker(id) => {
                self.draining.retain(|&(broker, _)| broker != id);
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

    pub fn shown(&self, partition: PartitionId) -> Option<&Loss> {
        self.shown.get(&partition)
    }

    pub fn unshared(&self, partition: PartitionId) -> Option<&Loss> {
        self.unshared.get(&partition)
    }

    /// The mirror for which a reversal has freed this name.
    pub fn reserved_for(&self, topic: &str) -> Option<&str> {
        self.reserved.get(topic).map(String::as_str)
    }

    pub fn restarted_at(&self) -> Position {
        self.restarted_at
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
        12 forgotten: Forgotten [optional],
        40 restarted_at: Position [optional],
        55 shown: BTreeMap<PartitionId, Loss> [since 5],
        56 undone: Vec<String> [since 5, ignorable],
        70 unshared: BTreeMap<PartitionId, Loss> [since 6],
        75 reserved: BTreeMap<String, String> [since 6],
    }
    enum Note {
        0 Position(place: Place, value: u64),
        1 ForgetDisk(place: Place),
        2 Draining { 0 broker: NodeId, 1 disk: Option<DiskId>, 2 draining: bool },
        3 Pinned { 0 partition: PartitionId, 1 in_one_rack: usize },
        4 Growing(id: TopicId, value: bool),
        5 Rebalancing(value: bool),
        6 Time(time: SteadyTime),
        7 Answered(id: AskId, value: Bytes),
        40 Restarted(position: Position),
        55 Shown(id: PartitionId, loss: Option<Loss>) [since 5],
        70 Unshared(id: PartitionId, loss: Option<Loss>) [since 6],
        75 Reserved { 0 topic: String, 1 mirror: Option<String> } [since 6],
        120 Unpinned(id: PartitionId) [since 7],
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::Cluster;

    use super::*;

    #[test]
    fn the_records_of_the_notes_bring_back_all_that_was_asked_for() {
        let (broker, topic) = (NodeId::new(1), TopicId::new(1));
        let mut notes = Notes::default();
        for note in [
            Note::Draining { broker, disk: None, draining: true },
            Note::Draining { broker, disk: Some(DiskId::new(7)), draining: true },
            Note::Pinned { partition: PartitionId { topic, index: 3 }, in_one_rack: 2 },
            Note::Growing(topic, true),
            Note::Rebalancing(true),
        ] {
            notes.apply(&note);
        }

        let (mut cluster, mut recovered) = (Cluster::default(), Notes::default());
        notes.records().iter().for_each(|record| cluster.apply(record));
        recovered.recover(cluster.intents());

        assert_eq!(recovered, notes);
    }
}
