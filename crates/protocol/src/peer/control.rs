//! Messages between a broker and the active controller.
//!
//! A broker states what it sees and wants in heartbeats, and repeats it until the metadata shows
//! that it was heard. So a lost message or a new controller needs no special case.

mod disks;
mod replicas;

use std::sync::Arc;
use std::time::Duration;

use hawser_model::metadata::{
    Address, Change, Cluster, Controller, NamedListeners, Position, SetAside, Witness,
};
use hawser_model::{BrokerEpoch, DiskId, FeatureLevels, MetadataLogId, NodeId, Nonce, PartitionId};

pub use self::disks::*;
pub use self::replicas::*;
use super::admin::DoubtReport;
use super::admin::UploadLag;
pub use super::ask_id::{AsOf, AskId};
pub use super::time::{ClockReading, TimeReply, Uptime};
use super::{admin, transaction};

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "few are in flight at a time")]
pub enum FromBroker {
    /// Repeated until the broker finds its own `boot` in the metadata.
    Register(Box<Registration>),
    Heartbeat(Box<Heartbeat>),
    /// An admin request. The broker repeats it, with the same id, if the active controller changes
    /// or no answer comes.
    Ask {
        id: AskId,
        request: admin::Request,
        /// The broker's metadata. A controller of another cluster or branch ignores the request.
        witness: Option<Box<Witness>>,
        /// For a client's change.
        as_of: Option<AsOf>,
    },
    /// The latest metadata in the broker's memory or on its disks, in answer to [`FromController::RequestMetadata`].
    /// A controller passes it on to the one that is to recover.
    Metadata(Arc<Cluster>),
    /// An operator's `hawser controller recover`, for every controller.
    Recover(Box<admin::Recovery>),
    /// A message for a broker that the sender cannot reach. `witness` is as in [`Self::Ask`].
    Relay {
        to: NodeId,
        message: Box<transaction::Message>,
        witness: Option<Box<Witness>>,
    },
}

impl FromBroker {
    /// Whether the broker says that this standby's answers reach it.
    pub fn hears(&self, standby: NodeId) -> bool {
        match self {
            Self::Register(registration) => registration.standbys.contains(&standby),
            Self::Heartbeat(heartbeat) => heartbeat.standbys.contains(&standby),
            _ => false,
        }
    }
}

#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "most messages are of the large kind")]
pub enum FromController {
    /// Says that the sender is not the active controller.
    Standby,
    /// The controllers that a standby knows of, for a broker that may not know them all.
    Referral(Vec<Controller>),
    /// The active controller's answer to a heartbeat, and its greeting when it takes over.
    Alive {
        committed: Position,
        /// `None` in a greeting, and from a controller that may have been deposed while it was paused.
        time: Option<TimeReply>,
        metadata_log_id: Option<MetadataLogId>,
        /// The process whose report this answers.
        asker: Option<Nonce>,
    },
    /// Asks the broker to register again, naming `latest` as the process that it replaces.
    Challenge { boot: Nonce, latest: Nonce },
    /// The registration cannot succeed, and the broker exits with this advice.
    Refused { boot: Nonce, reason: String },
    /// All committed metadata, for a broker that has none or is far behind.
    Snapshot(Arc<Cluster>),
    /// The committed changes that follow index `after`. Pushed as they commit. Their indexes may
    /// skip, since some entries of the log concern only the controllers.
    Changes { after: u64, changes: Vec<Arc<Change>>, metadata_log_id: Option<MetadataLogId> },
    /// The answer to an admin request. It is true as of `position`, which was committed after the
    /// request arrived.
    Answer {
        id: AskId,
        position: Position,
        reply: admin::Reply,
        metadata_log_id: Option<MetadataLogId>,
    },
    /// The controllers have lost metadata that this broker still has, and ask it to send all of it.
    RequestMetadata,
    /// Why no controller is active, or why the active one refuses this broker.
    Waiting(Box<admin::MetadataWait>),
    /// What a broker has sent in a [`FromBroker::Relay`].
    Relayed {
        from: NodeId,
        message: Box<transaction::Message>,
        metadata_log_id: Option<MetadataLogId>,
    },
    /// Asks for a report that is sure to be made after this. The broker's reports echo the nonce from now on.
    Question(Nonce),
}

impl FromController {
    /// The cluster that the sender speaks for. `None` if the message is true of any, or is addressed
    /// to one process by its nonce.
    pub fn metadata_log_id(&self) -> Option<MetadataLogId> {
        match self {
            Self::Alive { metadata_log_id, .. }
            | Self::Changes { metadata_log_id, .. }
            | Self::Relayed { metadata_log_id, .. }
            | Self::Answer { metadata_log_id, .. } => *metadata_log_id,
            Self::Snapshot(cluster) => cluster.metadata_log_id(),
            _ => None,
        }
    }
}

/// Asks for a new broker epoch. All of the broker's disks are absent until a heartbeat reports them
/// as opened.
#[derive(Clone, Debug)]
pub struct Registration {
    pub boot: Nonce,
    /// The `boot` of the process that this one replaces. It keeps a delayed registration from an
    /// earlier process from displacing a later one. A broker epoch would not do, because one that
    /// was never committed is given out again.
    pub replaces: Option<Nonce>,
    pub rack: Option<String>,
    pub kafka: Address,
    pub listeners: NamedListeners,
    pub peer: Address,
    pub witness_report: WitnessReport,
    pub clock: ClockReading,
    pub feature_levels: FeatureLevels,
    pub has_object_store: bool,
    /// The latest copy of the metadata on the broker's disks.
    pub metadata_copy: Option<Witness>,
    /// As in a [`Heartbeat`], less the time that a snapshot may take to arrive.
    pub unanswered_for: Duration,
    /// As in a [`Heartbeat`].
    pub standbys: Vec<NodeId>,
    /// The disks that it has opened so far.
    pub disks: Vec<DiskId>,
    /// How many of its paths could not be opened.
    pub unreadable_disks: u32,
    /// As in a [`Heartbeat`].
    pub echoes: Option<Vec<Nonce>>,
}

/// How long a broker that hears no controller goes on serving clients, unless most brokers hear
/// none either. It is several times what it takes to open links to them all and hear from them.
pub const LEASE: Duration = Duration::from_secs(10);

/// A broker's [`Cluster::revocations`], and the position of its metadata. Controllers that were
/// restored count to the same numbers again, so only both together name one state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AccessClaim {
    pub revocations: u64,
    pub position: Position,
}

/// What a broker tells each of the others while it hears no controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccessReport {
    pub claim: AccessClaim,
    pub clock: ClockReading,
    /// The `clock` of the receiver's last report. It proves that this one was sent after that.
    pub heard: Option<ClockReading>,
    /// The last change in its metadata that can have been of a setting. `None` from feature level 4.
    pub last_structural: Option<Position>,
    /// A write waits for the receiver's next report.
    pub is_urgent: bool,
}

/// What a broker, as a witness, can tell a controller that is unsure how far the metadata log had
/// been committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WitnessReport {
    /// The broker's disks are still being opened. This is the furthest position on those that are open.
    Opening(Option<Witness>),
    /// The furthest metadata position in the broker's memory or, until it has registered, on its
    /// disks.
    Seen(Option<Witness>),
}

#[derive(Clone, Debug)]
pub struct Heartbeat {
    pub broker_epoch: BrokerEpoch,
    /// Rises within a broker epoch, so that a delayed heartbeat can be ignored.
    pub serial: u64,
    /// The metadata position that the broker has applied. It also shows a new controller whether
    /// this heartbeat was sent after it took over.
    pub applied: Position,
    /// The metadata position that its disks have fsynced.
    pub stored: Position,
    /// How long ago the broker last received [`FromController::Alive`]. A broker that can send but
    /// not receive is fenced.
    pub unanswered_for: Duration,
    /// The standby controllers that it has heard since its last report.
    pub standbys: Vec<NodeId>,
    /// Each controller's last [`FromController::Question`]. `None` from a release that knows of none.
    pub echoes: Option<Vec<Nonce>>,
    /// How long ago its users and ACLs were last known to be the latest.
    pub rights_age: Duration,
    pub upload_lag: Option<UploadLag>,
    pub witness_report: WitnessReport,
    pub clock: ClockReading,
    /// Requests a controlled shutdown: the broker's leaderships are to be handed over.
    pub stopping: bool,
    /// Opened disks that the metadata does not show as attached yet.
    pub opened_disks: Vec<OpenedDisk>,
    /// Every attached disk.
    pub disks: Vec<DiskReport>,
    /// The paths that could not be opened, among those that the broker's configuration or the
    /// metadata names.
    pub unreadable: Vec<String>,
    /// The configured paths whose opening has not ended yet.
    pub opening: Vec<String>,
    /// One report for each replica on a disk that has failed. They are repeated until the metadata
    /// shows that disk as out of use.
    pub final_commits: Vec<FinalCommit>,
    /// Proposed ISR changes. A new one is sent at once, and an unsettled one is repeated with each
    /// periodic heartbeat.
    pub proposals: Vec<Proposal>,
    /// Every replica on this broker whose partition has no leader.
    pub candidates: Vec<Candidate>,
    /// The replicas whose statistics have changed, about once a second. A new controller is sent
    /// all of them.
    pub replicas: Vec<ReplicaReport>,
    /// What replicas have copied aside, until the metadata lists it.
    pub set_aside: Vec<(PartitionId, SetAside)>,
    pub transactions: DoubtReport,
    /// The running brokers that do not answer this one's pings.
    pub unreachable: Vec<NodeId>,
    /// The disks, of any broker, that have lately held up this one's commits.
    pub debts: Vec<DebtReport>,
    /// For how long admission has held back the oldest write that waits. The I/O layer fills this in, and the next three.
    pub writes_held_for: Duration,
    /// The nodes that this one reaches only through a third.
    pub tunnels: Vec<NodeId>,
    /// The controllers that this node last failed to reach, each with the address that it tried.
    pub unreached_controllers: Vec<(NodeId, Address)>,
    /// It takes tokens, and has yet to get any of their issuer's keys.
    pub lacks_token_keys: bool,
    /// Why it cannot write the dead letters of one of the share groups.
    pub dead_letter_obstacle: Option<String>,
    /// A copy of the metadata on one of the `opened_disks`, if the broker's own does not include it.
    pub metadata_copy: Option<Witness>,
    /// The path of the disk on which this node's controller keeps its store, if it has one.
    pub controller_disk: Option<String>,
}

hawser_format::schema! {
    enum FromBroker {
        0 Register(registration: Box<Registration>),
        1 Heartbeat(heartbeat: Box<Heartbeat>),
        2 Ask {
            0 id: AskId, 1 request: admin::Request,
            5 witness: Option<Box<Witness>> [optional],
            71 as_of: Option<AsOf> [since 5, ignorable],
        },
        3 Metadata(cluster: Arc<Cluster>),
        4 Recover(consent: Box<admin::Recovery>),
        20 Relay {
            0 to: NodeId, 1 message: Box<transaction::Message>, 2 witness: Option<Box<Witness>>,
        },
    }
    enum FromController {
        0 Standby,
        1 Referral(list: Vec<Controller>),
        2 Alive {
            0 committed: Position, 1 time: Option<TimeReply>,
            5 metadata_log_id: Option<MetadataLogId> [optional],
            6 asker: Option<Nonce> [optional],
        },
        3 Challenge { 0 boot: Nonce, 1 latest: Nonce },
        4 Refused { 0 boot: Nonce, 1 reason: String },
        5 Snapshot(cluster: Arc<Cluster>),
        6 Changes {
            0 after: u64, 1 changes: Vec<Arc<Change>>,
            5 metadata_log_id: Option<MetadataLogId> [optional],
        },
        7 Answer {
            0 id: AskId, 1 position: Position, 2 reply: admin::Reply,
            5 metadata_log_id: Option<MetadataLogId> [optional],
        },
        8 RequestMetadata,
        9 Waiting(wait: Box<admin::MetadataWait>),
        10 Question(nonce: Nonce) [since 5],
        20 Relayed {
            0 from: NodeId, 1 message: Box<transaction::Message>,
            2 metadata_log_id: Option<MetadataLogId>,
        },
    }
    struct Registration {
        0 boot: Nonce, 1 replaces: Option<Nonce>, 2 rack: Option<String>, 3 kafka: Address,
        4 peer: Address, 5 witness_report: WitnessReport, 6 clock: ClockReading,
        7 feature_levels: FeatureLevels, 8 metadata_copy: Option<Witness> [optional],
        18 unanswered_for: Duration [optional],
        19 standbys: Vec<NodeId> [optional],
        20 disks: Vec<DiskId> [optional],
        21 unreadable_disks: u32,
        22 listeners: NamedListeners [optional],
        23 echoes: Option<Vec<Nonce>> [since 5, ignorable],
        45 has_object_store: bool [optional],
    }
    fixed AccessClaim { revocations: u64, position: Position }
    struct AccessReport {
        0 claim: AccessClaim, 1 clock: ClockReading, 2 heard: Option<ClockReading>,
        3 last_structural: Option<Position> [since 5, ignorable],
        4 is_urgent: bool [since 6, ignorable],
    }
    enum WitnessReport { 1 Seen(value: Option<Witness>), 2 Opening(value: Option<Witness>) }
    struct Heartbeat {
        0 broker_epoch: BrokerEpoch, 1 serial: u64, 2 applied: Position, 3 unanswered_for: Duration,
        4 witness_report: WitnessReport, 5 clock: ClockReading, 6 stopping: bool,
        7 opened_disks: Vec<OpenedDisk>, 8 disks: Vec<DiskReport>, 9 unreadable: Vec<String>,
        10 final_commits: Vec<FinalCommit>, 11 proposals: Vec<Proposal>,
        12 candidates: Vec<Candidate>, 13 replicas: Vec<ReplicaReport>,
        14 metadata_copy: Option<Witness> [optional],
        15 stored: Position,
        20 unreachable: Vec<NodeId> [optional],
        21 debts: Vec<DebtReport> [since 6, ignorable],
        22 writes_held_for: Duration [since 6, ignorable],
        23 echoes: Option<Vec<Nonce>> [since 5, ignorable],
        29 standbys: Vec<NodeId> [optional],
        30 controller_disk: Option<String> [optional],
        35 rights_age: Duration [optional],
        37 opening: Vec<String> [optional],
        44 set_aside: Vec<(PartitionId, SetAside)> [optional],
        50 transactions: DoubtReport [optional],
        55 upload_lag: Option<UploadLag> [optional],
        57 tunnels: Vec<NodeId> [since 5, ignorable], 58 lacks_token_keys: bool [since 5, ignorable],
        81 unreached_controllers: Vec<(NodeId, Address)> [since 6, ignorable],
        85 dead_letter_obstacle: Option<String> [since 6, ignorable],
    }
}
