//! One moment of the model, small enough to keep millions of.

mod controller;
mod replica;

use hawser_model::metadata::ReplicaState;
use hawser_model::{LeaderEpoch, LogPosition, Offset};

use self::controller::{ControllerAction, Metadata};
use self::replica::{Reign, ReplicaAction};
use crate::check::{BROKERS, Bounds};

const LONGEST_LOG: usize = 3;

/// A broker's number, which is also that of its replica and its disk.
pub type Broker = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub metadata: Metadata,
    pub replicas: [ModelReplica; BROKERS],
    pub acknowledged: Log,
    /// How many of those a broker knew of when its disk failed.
    pub witnessed: u8,
    pub has_contradicted_itself: bool,
    /// An earlier state of one disk, which it may be restored to.
    pub image: Option<(Broker, Disk)>,
    pub left: Allowance,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ModelReplica {
    pub disk: Disk,
    pub is_lost: bool,
    /// The latest epoch that it has heard of. It follows no earlier one.
    pub epoch: u8,
    pub reign: Option<Reign>,
    /// What it has heard to be committed since it started. Kept only while its disk may yet fail.
    pub committed: Position,
}

/// A [`LogPosition`], packed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub epoch: u8,
    pub end: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub log: Log,
    pub adopted: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    records: [Record; LONGEST_LOG],
    pub end: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub epoch: u8,
    pub value: u8,
}

/// What may still happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Allowance {
    pub writes: u8,
    pub restarts: u8,
    pub old_disks: u8,
    pub lost_disks: u8,
    pub failed_disks: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Copy(Broker, ReplicaAction),
    Controller(ControllerAction),
}

pub fn brokers() -> impl Iterator<Item = Broker> + Clone {
    0..BROKERS as Broker
}

impl State {
    pub fn new(bounds: Bounds) -> Self {
        let Bounds { writes, restarts, old_disks, lost_disks, failed_disks, moving, .. } = bounds;
        assert!(usize::from(writes) <= LONGEST_LOG);
        let third = if moving { ReplicaState::Behind } else { ReplicaState::InSync };
        let replica_states = [Some(ReplicaState::InSync), Some(ReplicaState::InSync), Some(third)];
        Self {
            metadata: Metadata::new(replica_states, moving),
            replicas: Default::default(),
            acknowledged: Log::default(),
            witnessed: 0,
            has_contradicted_itself: false,
            image: None,
            left: Allowance { writes, restarts, old_disks, lost_disks, failed_disks },
        }
    }

    pub fn replica_mut(&mut self, broker: Broker) -> &mut ModelReplica {
        &mut self.replicas[usize::from(broker)]
    }

    pub fn reigns(&mut self) -> impl Iterator<Item = &mut Reign> {
        self.replicas.iter_mut().filter_map(|replica| replica.reign.as_mut())
    }

    /// Also true if there is no leader.
    pub fn leader_has(&self, records: Log) -> bool {
        let leader = self.metadata.leader.map(|leader| &self.replicas[usize::from(leader)]);
        leader.is_none_or(|leader| leader.disk.log.starts_with(records))
    }

    pub fn holders_reach_known_committed(&self) -> bool {
        self.replicas.iter().zip(self.metadata.replica_states).all(|(replica, state)| {
            let is_holder = !replica.is_lost && state.is_some_and(ReplicaState::is_holder);
            !is_holder || replica.disk.position() >= self.metadata.known_committed
        })
    }

    /// Counts only the replicas that the partition lists, since one that has left is deleted.
    pub fn disks_with_everything(&self) -> usize {
        let replicas =
            self.replicas.iter().zip(self.metadata.replica_states).filter(|it| it.1.is_some());
        replicas.filter(|(it, _)| !it.is_lost && it.disk.log.starts_with(self.acknowledged)).count()
    }
}

impl Disk {
    pub fn position(&self) -> Position {
        Position { epoch: self.adopted.max(self.log.last_epoch()), end: self.log.end }
    }
}

impl Position {
    pub fn of(position: LogPosition) -> Self {
        Self { epoch: position.epoch.get() as u8, end: position.end.get() as u8 }
    }

    pub fn unpack(self) -> LogPosition {
        LogPosition {
            epoch: LeaderEpoch::new(self.epoch.into()),
            end: Offset::new(self.end.into()),
        }
    }
}

impl Log {
    pub fn last_epoch(&self) -> u8 {
        self.records().last().map_or(0, |record| record.epoch)
    }

    pub fn records(&self) -> &[Record] {
        &self.records[..self.end.into()]
    }

    pub fn push(&mut self, record: Record) {
        self.records[usize::from(self.end)] = record;
        self.end += 1;
    }

    pub fn up_to(mut self, end: u8) -> Self {
        self.end = self.end.min(end);
        self.records[self.end.into()..].fill(Record::default());
        self
    }

    pub fn starts_with(&self, other: Self) -> bool {
        self.records().starts_with(other.records())
    }

    /// Where the two part, judged by epochs alone as a real follower must.
    pub fn common_end(&self, other: &Self) -> u8 {
        let pairs = self.records().iter().zip(other.records());
        pairs.take_while(|(ours, theirs)| ours.epoch == theirs.epoch).count() as u8
    }
}
