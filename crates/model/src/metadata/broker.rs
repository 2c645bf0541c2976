//! Brokers and their disks.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{BrokerEpoch, DiskId, FeatureLevels, NodeId, Nonce, ProducerRange};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Broker {
    pub id: NodeId,
    pub broker_epoch: BrokerEpoch,
    /// Identifies the process that was given this broker epoch.
    pub boot: Nonce,
    /// See [`Self::producer_range`]. `None` if the process was given none.
    pub chosen_range: Option<ProducerRange>,
    pub state: BrokerState,
    pub rack: Option<String>,
    /// Where clients of the main listener connect.
    pub kafka: Address,
    pub listeners: NamedListeners,
    /// Where other nodes connect.
    pub peer: Address,
    pub disks: BTreeMap<DiskId, Disk>,
    /// Until its first disk is attached, those that it had open when it registered. They may have
    /// stored changes that a backup from this moment lacks.
    pub first_disks: Vec<DiskId>,
    /// The feature levels that the broker's build supports.
    pub feature_levels: FeatureLevels,
    /// Whether it has `tiering.url` set.
    pub has_object_store: bool,
}

/// The advertised addresses of a broker's further listeners, by name.
pub type NamedListeners = BTreeMap<String, Address>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BrokerState {
    Live,
    /// In controlled shutdown: the broker is handing over its leaderships. It gains no leadership
    /// and joins no ISR.
    Stopping,
    /// The broker's heartbeats have stopped. If they resume, it becomes live again with the same
    /// broker epoch.
    Fenced,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Disk {
    pub path: String,
    pub state: DiskState,
    /// The broker epoch in which the disk was last attached. A clean-shutdown mark on the disk is
    /// believed only if it names this epoch.
    pub broker_epoch: BrokerEpoch,
    /// The disk session that the controller last attached. A broker starts to use a disk once it
    /// finds its own session here.
    pub disk_session: Nonce,
    /// Whether the replicas on it are much slower than their peers, be it for the disk, its broker or
    /// that broker's link. They lead, and stay in an ISR, only where no other can do so.
    pub is_slow: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskState {
    Online,
    /// Hung or very slow. Its replicas lead only if no other can. It may recover.
    Stalled,
    /// The disk is not keeping up because its broker is out of file descriptors or memory. The disk
    /// itself is not at fault.
    Starved,
    /// Out of free space. The disk still serves reads and deletes, its replicas lead only if no
    /// other can, and it may recover.
    Full,
    /// The broker has restarted and has not opened this disk yet.
    Absent,
    /// A read, write or fsync failed, or the disk could not be opened. The broker may open it again
    /// later, in a new disk session.
    Failed,
    /// An empty disk has taken this disk's place. This one may be intact all the same, and only not mounted.
    Replaced,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address {
    pub host: String,
    pub port: u16,
}

impl Broker {
    /// The producer ids that this process may issue.
    pub fn producer_range(&self) -> ProducerRange {
        self.chosen_range.unwrap_or(ProducerRange::of(self.broker_epoch))
    }

    /// Whether the broker is running and sending heartbeats, though it may be stopping.
    pub fn is_up(&self) -> bool {
        self.state != BrokerState::Fenced
    }
}

impl DiskState {
    /// Whether the disk is open and attached, even if it is slow or full.
    pub fn is_in_use(self) -> bool {
        matches!(self, Self::Online | Self::Stalled | Self::Starved | Self::Full)
    }
}

impl Address {
    /// Reads `HOST:PORT`, where an IPv6 address stands in brackets.
    pub fn parse(word: &str) -> Option<Self> {
        let (host, port) = word.rsplit_once(':')?;
        let host = match host.strip_prefix('[') {
            Some(bracketed) => bracketed.strip_suffix(']')?,
            None if host.contains([':', '/', '@', ' ']) => return None,
            None => host,
        };
        let port = port.parse().ok().filter(|port| *port != 0 && !host.is_empty())?;
        Some(Self { host: host.to_owned(), port })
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
