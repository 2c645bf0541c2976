//! Counts changes by their kind, so that a thousand of them can be reported in one line.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::{Cluster, Move, MoveReason, Partition, ReplicaState};
use hawser_model::{NodeId, PartitionId};
use hawser_protocol::peer::status_query::Severity;

use super::wording::{EventText, count, name_brokers};

/// A kind of change. The variants are in the order in which they are reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ChangeKind {
    BrokerJoined,
    BrokerRestarted,
    DiskOpened,
    DiskOpenedAfterCrash,
    LostLeader,
    FoundLeader,
    ChangedLeader,
    FellBehind,
    ForcedElection,
    SkippedOffsets,
    SetAside,
    RepairBegan,
    DrainBegan,
    BalanceBegan,
    SpreadBegan,
    RequestBegan,
    CaughtUp,
    MoveEnded,
    MoveCancelled,
}

#[derive(Clone, Default)]
pub struct ChangeCounts(BTreeMap<ChangeKind, Tally>);

#[derive(Clone, Default)]
struct Tally {
    times: usize,
    first: Option<PartitionId>,
    brokers: BTreeSet<NodeId>,
    /// The brokers from which replicas have moved away.
    left: BTreeSet<NodeId>,
}

impl ChangeCounts {
    pub fn note(
        &mut self,
        kind: ChangeKind,
        partition: Option<PartitionId>,
        broker: Option<NodeId>,
    ) {
        let tally = self.0.entry(kind).or_default();
        tally.times += 1;
        tally.first = tally.first.or(partition);
        tally.brokers.extend(broker);
    }

    pub fn observe(&mut self, id: PartitionId, old: &Partition, new: &Partition) {
        for replica in &new.replicas {
            let was_in_sync = old.replica(replica.id).map(|it| it.state == ReplicaState::InSync);
            let is_newcomer = old.moving.iter().any(|it| !it.original.contains(&replica.id));
            let kind = match (was_in_sync, replica.state == ReplicaState::InSync) {
                (Some(true), false) => ChangeKind::FellBehind,
                (Some(false), true) if !is_newcomer => ChangeKind::CaughtUp,
                _ => continue,
            };
            self.note(kind, Some(id), Some(replica.node));
        }
        let is_forced = new.epoch > old.epoch
            && new.evidence.forced.last().is_some_and(|it| it.epoch == new.epoch);
        let loss = if old.skips.last() != new.skips.last() {
            Some(ChangeKind::SkippedOffsets)
        } else if new.evidence.set_aside.len() > old.evidence.set_aside.len() {
            Some(ChangeKind::SetAside)
        } else {
            is_forced.then_some(ChangeKind::ForcedElection)
        };
        for kind in [leadership_change(old, new), move_change(old, new), loss].into_iter().flatten()
        {
            self.note(kind, Some(id), None);
        }
        if let (Some(moving), Some(ChangeKind::MoveEnded)) = (&old.moving, move_change(old, new)) {
            let tally = self.0.entry(ChangeKind::MoveEnded).or_default();
            let added = new.replicas.iter().filter(|it| !moving.original.contains(&it.id));
            tally.brokers.extend(added.map(|it| it.node));
            let dropped = old.replicas.iter().filter(|it| new.replica(it.id).is_none());
            tally.left.extend(dropped.map(|it| it.node));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, other: Self) {
        for (kind, Tally { times, first, brokers, left }) in other.0 {
            let tally = self.0.entry(kind).or_default();
            tally.times += times;
            tally.first = tally.first.or(first);
            tally.brokers.extend(brokers);
            tally.left.extend(left);
        }
    }

    pub fn leader_changes(&self) -> u64 {
        let times = |kind| self.0.get(&kind).map_or(0, |tally| tally.times as u64);
        times(ChangeKind::FoundLeader) + times(ChangeKind::ChangedLeader)
    }

    /// Removes the counts of the changes that follow directly from a broker or disk coming or
    /// going, and returns them in words.
    pub fn take_consequences(&mut self) -> Vec<String> {
        let direct =
            self.0.extract_if(ChangeKind::LostLeader..=ChangeKind::FellBehind, |_, _| true);
        direct.map(|(kind, tally)| kind.words(tally.times, &[]).1).collect()
    }

    pub fn describe(self, cluster: &Cluster) -> impl Iterator<Item = EventText> {
        self.0.into_iter().map(|(kind, Tally { times, first, brokers, left })| {
            let brokers = Vec::from_iter(brokers);
            let (severity, title) = kind.words(times, &brokers);
            let which = first.map(|first| {
                let topic = cluster.topic(first.topic).map_or("(deleted)", |topic| &topic.name);
                let more =
                    if times > 1 { format!(" and {} more", times - 1) } else { String::new() };
                format!("{topic}-{}{more}", first.index)
            });
            let cause = kind.cause(&brokers, &Vec::from_iter(left));
            EventText::new(severity, title, "").about(&brokers).with(which).with(cause)
        })
    }
}

fn leadership_change(old: &Partition, new: &Partition) -> Option<ChangeKind> {
    match (old.leader, new.leader) {
        (Some(_), None) => Some(ChangeKind::LostLeader),
        (None, Some(_)) => Some(ChangeKind::FoundLeader),
        (before, after) => (before != after).then_some(ChangeKind::ChangedLeader),
    }
}

fn move_change(old: &Partition, new: &Partition) -> Option<ChangeKind> {
    match (&old.moving, new.moving.as_ref().map(|moving| moving.reason)) {
        (None, Some(MoveReason::Repair)) => Some(ChangeKind::RepairBegan),
        (None, Some(MoveReason::Drain)) => Some(ChangeKind::DrainBegan),
        (None, Some(MoveReason::Balance)) => Some(ChangeKind::BalanceBegan),
        (None, Some(MoveReason::Spread)) => Some(ChangeKind::SpreadBegan),
        (None, Some(MoveReason::Requested)) => Some(ChangeKind::RequestBegan),
        (Some(moving), None) if is_undone(moving, old, new) => Some(ChangeKind::MoveCancelled),
        (Some(_), None) => Some(ChangeKind::MoveEnded),
        _ => None,
    }
}

/// Whether a move has ended by dropping every replica that it had added, and no other.
fn is_undone(moving: &Move, old: &Partition, new: &Partition) -> bool {
    let ids =
        |partition: &Partition| BTreeSet::from_iter(partition.replicas.iter().map(|it| it.id));
    ids(old) != ids(new) && ids(new) == moving.original.iter().copied().collect()
}

impl ChangeKind {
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
            Self::ForcedElection => (
                Severity::Warning,
                format!("{partitions} went on without a holder, at an operator's word"),
            ),
            Self::SetAside => (
                Severity::Warning,
                format!("records of {partitions} were copied aside; see `hawser status`"),
            ),
            Self::SkippedOffsets => (Severity::Warning, format!("{partitions} skipped offsets")),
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
            Self::MoveCancelled => (Severity::Routine, format!("{moves} cancelled")),
        }
    }

    /// The cause to report for a change that no event accounts for.
    fn cause(self, brokers: &[NodeId], left: &[NodeId]) -> Option<String> {
        match self {
            Self::FellBehind => {
                Some(format!("{} lagged or could not be reached", name_brokers(brokers)))
            }
            Self::SkippedOffsets => Some(
                "the leader may lack acknowledged records, so it resumes beyond their offsets"
                    .to_owned(),
            ),
            Self::MoveEnded => {
                let ends = [("from", left), ("to", brokers)].into_iter();
                let ends = ends.filter(|(_, brokers)| !brokers.is_empty());
                let words = ends.map(|(way, brokers)| format!("{way} {}", name_brokers(brokers)));
                Some(Vec::from_iter(words).join(" ")).filter(|it| !it.is_empty())
            }
            Self::ChangedLeader => Some("by a hand-over".to_owned()),
            _ => None,
        }
    }
}
