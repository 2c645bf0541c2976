//! Brokers and their disks.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{BrokerEpoch, DiskId, NodeId, Nonce};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Broker {
    pub id: NodeId,
    pub broker_epoch: BrokerEpoch,
    /// The process that holds this broker epoch.
    pub boot: Nonce,
    pub state: BrokerState,
    pub rack: Option<String>,
    /// Where clients connect.
    pub kafka: Address,
    /// Where other nodes connect.
    pub peer: Address,
    pub disks: BTreeMap<DiskId, Disk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BrokerState {
    Live,
    /// Handing over before a clean stop. It gains no leadership and joins no in-sync set.
    Stopping,
    /// Dead or silent. The same broker epoch becomes live again if it is heard from.
    Fenced,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disk {
    pub path: String,
    pub state: DiskState,
    /// The broker epoch that last attached it. A shutdown mark counts only if it names this one.
    pub broker_epoch: BrokerEpoch,
    /// The opening that was attached. The broker uses the disk once it finds its own here.
    pub disk_session: Nonce,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskState {
    Online,
    /// Hung or very slow. Its replicas lead only if no other can. It may recover.
    Stalled,
    /// Not keeping up, through no fault of its own: its broker is out of file descriptors or
    /// memory.
    Starved,
    /// Serves reads and deletes. Its replicas lead only if no other can. It may recover.
    Full,
    /// Its broker has restarted and not opened it yet.
    Absent,
    /// A read, write or sync failed, or it could not be opened. It may come back, reopened.
    Failed,
    /// Another disk was found in its place.
    Replaced,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Address {
    pub host: String,
    pub port: u16,
}

impl Broker {
    /// Whether it is running and in touch, though it may be stopping.
    pub fn is_up(&self) -> bool {
        self.state != BrokerState::Fenced
    }
}

impl DiskState {
    /// Whether its broker has it open and attached, however well it is doing.
    pub fn is_in_use(self) -> bool {
        matches!(self, Self::Online | Self::Stalled | Self::Starved | Self::Full)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.host.contains(':') {
            write!(f, "[{}]:{}", self.host, self.port)
        } else {
            write!(f, "{}:{}", self.host, self.port)
        }
    }
}
