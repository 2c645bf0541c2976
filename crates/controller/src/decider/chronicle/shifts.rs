//! Counts changes by their kind, so that a thousand of them can be told in a line.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::{Cluster, MoveReason, Partition, ReplicaState};
use hawser_model::{NodeId, PartitionId};
use hawser_protocol::peer::status_query::Severity;

use super::news::{News, count, name_brokers};

/// In the order in which they are told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shift {
    BrokerJoined,
    BrokerRestarted,
    DiskOpened,
    DiskOpenedAfterCrash,
    LostLeader,
    FoundLeader,
    ChangedLeader,
    FellBehind,
    RepairBegan,
    DrainBegan,
    BalanceBegan,
    SpreadBegan,
    RequestBegan,
    CaughtUp,
    MoveEnded,
}

#[derive(Clone, Default)]
pub struct Shifts(BTreeMap<Shift, Tally>);

#[derive(Clone, Default)]
struct Tally {
    times: usize,
    first: Option<PartitionId>,
    brokers: BTreeSet<NodeId>,
}

impl Shifts {
    pub fn note(&mut self, shift: Shift, partition: Option<PartitionId>, broker: Option<NodeId>) {
        let tally = self.0.entry(shift).or_default();
        tally.times += 1;
        tally.first = tally.first.or(partition);
        tally.brokers.extend(broker);
    }

    pub fn observe(&mut self, id: PartitionId, old: &Partition, new: &Partition) {
        for replica in &new.replicas {
            let was_in_sync = old.replica(replica.id).map(|it| it.state == ReplicaState::InSync);
            let is_newcomer = old.moving.iter().any(|it| !it.original.contains(&replica.id));
            let shift = match (was_in_sync, replica.state == ReplicaState::InSync) {
                (Some(true), false) => Shift::FellBehind,
                (Some(false), true) if !is_newcomer => Shift::CaughtUp,
                _ => continue,
            };
            self.note(shift, Some(id), Some(replica.node));
        }
        for shift in leadership_shift(old, new).into_iter().chain(move_shift(old, new)) {
            self.note(shift, Some(id), None);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, other: Self) {
        for (shift, Tally { times, first, brokers }) in other.0 {
            let tally = self.0.entry(shift).or_default();
            tally.times += times;
            tally.first = tally.first.or(first);
            tally.brokers.extend(brokers);
        }
    }

    pub fn leader_changes(&self) -> u64 {
        let times = |shift| self.0.get(&shift).map_or(0, |tally| tally.times as u64);
        times(Shift::FoundLeader) + times(Shift::ChangedLeader)
    }

    /// Takes out, in words, those that follow at once from a broker or disk coming or going.
    pub fn take_consequences(&mut self) -> Vec<String> {
        let direct = self.0.extract_if(Shift::LostLeader..=Shift::FellBehind, |_, _| true);
        direct.map(|(shift, tally)| shift.words(tally.times, &[]).1).collect()
    }

    pub fn news(self, cluster: &Cluster) -> impl Iterator<Item = News> {
        self.0.into_iter().map(|(shift, Tally { times, first, brokers })| {
            let brokers = Vec::from_iter(brokers);
            let (tone, title) = shift.words(times, &brokers);
            let which = first.map(|first| {
                let topic = cluster.topic(first.topic).map_or("(deleted)", |topic| &topic.name);
                let more =
                    if times > 1 { format!(" and {} more", times - 1) } else { String::new() };
                format!("{topic}-{}{more}", first.index)
            });
            let cause = shift.cause(&brokers);
            News::new(tone, title, "").about(&brokers).with(which).with(cause)
        })
    }
}

fn leadership_shift(old: &Partition, new: &Partition) -> Option<Shift> {
    match (old.leader, new.leader) {
        (Some(_), None) => Some(Shift::LostLeader),
        (None, Some(_)) => Some(Shift::FoundLeader),
        (before, after) => (before != after).then_some(Shift::ChangedLeader),
    }
}

fn move_shift(old: &Partition, new: &Partition) -> Option<Shift> {
    match (&old.moving, new.moving.as_ref().map(|moving| moving.reason)) {
        (None, Some(MoveReason::Repair)) => Some(Shift::RepairBegan),
        (None, Some(MoveReason::Drain)) => Some(Shift::DrainBegan),
        (None, Some(MoveReason::Balance)) => Some(Shift::BalanceBegan),
        (None, Some(MoveReason::Spread)) => Some(Shift::SpreadBegan),
        (None, Some(MoveReason::Requested)) => Some(Shift::RequestBegan),
        (Some(_), None) => Some(Shift::MoveEnded),
        _ => None,
    }
}

impl Shift {
    fn words(self, times: usize, brokers: &[NodeId]) -> (Severity, String) {
        let (brokers, partitions) =
            (name_brokers(brokers), count(times, "partition", "partitions"));
        let (replicas, moves) =
            (count(times, "replica", "replicas"), count(times, "move", "moves"));
        let disks = format!("{} of {brokers}", count(times, "disk", "disks"));
        match self {
            Self::BrokerJoined => (Severity::Routine, format!("{brokers} joined")),
            Self::BrokerRestarted => (Severity::Recovery, format!("{brokers} started again")),
            Self::DiskOpened => (Severity::Routine, format!("{disks} opened")),
            Self::DiskOpenedAfterCrash => {
                (Severity::Routine, format!("{disks} opened after a crash"))
            }
            Self::LostLeader => (Severity::Failure, format!("{partitions} left without a leader")),
            Self::FoundLeader => (Severity::Recovery, format!("{partitions} got a leader again")),
            Self::ChangedLeader => (Severity::Routine, format!("{partitions} changed leader")),
            Self::FellBehind => (Severity::Warning, format!("{replicas} fell out of sync")),
            Self::RepairBegan => {
                (Severity::Routine, format!("rebuilding lost replicas of {partitions}"))
            }
            Self::DrainBegan => (Severity::Routine, format!("{moves} began, for a drain")),
            Self::BalanceBegan => {
                (Severity::Routine, format!("{moves} began, to even out the load"))
            }
            Self::SpreadBegan => {
                (Severity::Routine, format!("{moves} began, to restore rack spread"))
            }
            Self::RequestBegan => (Severity::Routine, format!("{moves} began, on request")),
            Self::CaughtUp => (Severity::Routine, format!("{replicas} caught up on {brokers}")),
            Self::MoveEnded => (Severity::Routine, format!("{moves} ended")),
        }
    }

    /// When no broker or disk was lost.
    fn cause(self, brokers: &[NodeId]) -> Option<String> {
        match self {
            Self::FellBehind => {
                Some(format!("{} lagged or could not be reached", name_brokers(brokers)))
            }
            Self::ChangedLeader => Some("by a hand-over".to_owned()),
            _ => None,
        }
    }
}
