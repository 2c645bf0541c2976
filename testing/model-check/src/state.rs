//! One moment of the model, small enough to keep millions of.

mod controller;
mod log;
mod promises;
mod replica;
mod restore;

use hawser_model::metadata::ReplicaState;

use self::controller::{ControllerAction, Metadata};
use self::log::{Log, Position};
use self::promises::{MOST_WRITES, Promises};
use self::replica::{Reign, ReplicaAction};
use crate::check::{BROKERS, Bounds};

/// A broker's number, which is also that of its replica and its disk.
pub type Broker = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub metadata: Metadata,
    pub replicas: [ModelReplica; BROKERS],
    pub promises: Promises,
    pub left: Allowance,
    pub backup: Option<Backup>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ModelReplica {
    pub disk: Disk,
    pub condition: Condition,
    /// An earlier state of its disk, which that may be restored to.
    pub image: Option<Disk>,
    /// Whether its disk has been restored from an image.
    pub went_back: bool,
    /// The latest epoch that it has heard of. It follows no earlier one.
    pub epoch: u8,
    pub reign: Option<Reign>,
    /// What it has heard to be committed since it started. Kept only while its disk may yet fail.
    pub committed: Position,
    /// The last record that was committed when it last led. Kept only if links may break.
    pub bound_from_leading: Option<Position>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Condition {
    #[default]
    Open,
    /// The disk keeps its contents, but cannot be used until it is opened again.
    Failed,
    Lost,
    /// Its broker has not been heard since the controllers were restored.
    Unheard,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub log: Log,
    pub adopted: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Backup {
    /// `None` once it has been restored.
    metadata: Option<Metadata>,
    disks: [Since; BROKERS],
    /// Kept only if the controllers will salvage.
    has_reopened: [bool; BROKERS],
}

/// What has happened to a disk since the backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Since {
    Nothing,
    /// Its broker was in the ISR at the backup, or has written since.
    Ran,
    RecordedLaterMetadata,
}

/// What may still happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Allowance {
    pub writes: u8,
    pub restarts: u8,
    pub old_disks: u8,
    pub lost_disks: u8,
    pub failed_disks: u8,
    pub backups: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Copy(Broker, ReplicaAction),
    Controller(ControllerAction),
    BackUp,
    /// Every node stops, and the controllers start again from the backup.
    Restore,
    /// The controllers lose all that they have decided since the backup, and know it. The brokers run on.
    Salvage,
}

pub fn brokers() -> impl Iterator<Item = Broker> + Clone {
    0..BROKERS as Broker
}

impl State {
    pub fn new(bounds: Bounds) -> Self {
        let Bounds { writes, restarts, old_disks, lost_disks, failed_disks, moving, .. } = bounds;
        assert!(usize::from(writes) <= MOST_WRITES);
        let third = if moving { ReplicaState::Behind } else { ReplicaState::InSync };
        let replica_states = [Some(ReplicaState::InSync), Some(ReplicaState::InSync), Some(third)];
        Self {
            metadata: Metadata::new(replica_states, moving, bounds.min_isr),
            replicas: Default::default(),
            promises: Promises::default(),
            left: Allowance {
                writes,
                restarts,
                old_disks,
                lost_disks,
                failed_disks,
                backups: (bounds.restored_controllers || bounds.salvage).into(),
            },
            backup: None,
        }
    }

    pub fn replica_mut(&mut self, broker: Broker) -> &mut ModelReplica {
        &mut self.replicas[usize::from(broker)]
    }

    pub fn reigns(&mut self) -> impl Iterator<Item = &mut Reign> {
        self.replicas.iter_mut().filter_map(|replica| replica.reign.as_mut())
    }
}

impl ModelReplica {
    pub fn is_open(&self) -> bool {
        self.condition == Condition::Open
    }
}

impl Disk {
    pub fn position(&self) -> Position {
        let last = self.log.last();
        Position { epoch: self.adopted.max(last.epoch), ..last }
    }
}
