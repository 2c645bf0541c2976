//! Between a broker and the active controller.
//!
//! A broker states what it sees and wants in heartbeats, and repeats it until the metadata shows
//! that it was heard. So a lost message or a new controller needs no special case.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hawser_model::metadata::{Address, Change, Cluster, DiskState, Position, Witness};
use hawser_model::{
    BrokerEpoch, DiskId, Instant, LeaderEpoch, LogPosition, Nonce, Offset, PartitionEpoch,
    PartitionId, ReplicaId, Timestamp,
};
use serde::{Deserialize, Serialize};

use super::admin;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromBroker {
    /// Repeated until the broker finds its own `boot` in the metadata.
    Register(Box<Registration>),
    Heartbeat(Box<Heartbeat>),
    /// Repeated, with the same id, if the active controller changes or no answer comes.
    Ask {
        id: AskId,
        request: admin::Request,
    },
    /// All the metadata that it has, in answer to [`FromController::RequestMetadata`].
    Metadata(Arc<Cluster>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromController {
    /// From a controller that is not the active one.
    Standby,
    /// The active controller's answer to a heartbeat, and its greeting when it takes over.
    Alive { committed: Position, time: Option<TimeReply> },
    /// The registration must name this as the broker epoch that it replaces.
    Challenge { boot: Nonce, latest: BrokerEpoch },
    /// The registration cannot succeed, and the broker exits with this advice.
    Refused { boot: Nonce, reason: String },
    /// All committed metadata, for a broker that has none or is far behind.
    Snapshot(Arc<Cluster>),
    /// The committed changes that follow index `after`. Pushed as they commit. Their indexes may
    /// skip, since some entries of the log concern only the controllers.
    Changes { after: u64, changes: Vec<Arc<Change>> },
    /// Holds as of `position`, which was committed after the question arrived.
    Answer { id: AskId, position: Position, reply: admin::Reply },
    /// The controllers have lost metadata that this broker still has.
    RequestMetadata,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AskId {
    pub boot: Nonce,
    pub serial: u64,
}

/// Begins an broker epoch. All of the broker's disks are absent until they arrive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registration {
    pub boot: Nonce,
    /// Keeps a straggler from an earlier process from displacing a later one.
    pub replaces: Option<BrokerEpoch>,
    pub rack: Option<String>,
    pub kafka: Address,
    pub peer: Address,
    pub witness_report: WitnessReport,
    pub clock: ClockReading,
}

/// A broker's vote on what the time is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub wall: Timestamp,
    /// The process that took the reading, and when it did by its own monotonic clock.
    pub boot: Nonce,
    pub taken_at: Instant,
}

/// The bounds on the true time, as the active controller saw them when `asked` arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeReply {
    pub asked: ClockReading,
    /// `None` unless the clocks of a majority of the nodes agree.
    pub earliest: Option<Timestamp>,
    pub latest: Timestamp,
}

/// What a broker can tell a controller that is unsure how far the metadata log had come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WitnessReport {
    /// Its disks are still being opened.
    NotYet,
    /// The furthest position in its memory or on its disks.
    Seen(Option<Witness>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub broker_epoch: BrokerEpoch,
    /// Rises within an broker epoch, so that a straggler can be ignored.
    pub serial: u64,
    /// Also shows a new controller whether this was sent since it took over.
    pub applied: Position,
    /// How long ago it last got [`FromController::Alive`]. A broker that cannot hear is fenced.
    pub unanswered_for: Duration,
    pub witness_report: WitnessReport,
    pub clock: ClockReading,
    /// Asks for its leaderships to be handed over.
    pub stopping: bool,
    /// Opened disks that the metadata does not show as attached yet.
    pub arrivals: Vec<OpenedDisk>,
    /// Every attached disk.
    pub disks: Vec<DiskReport>,
    /// The paths that could not be opened.
    pub unreadable: Vec<String>,
    /// Of each replica on a disk that has failed, until the metadata shows that disk as out of use.
    pub final_commits: Vec<FinalCommit>,
    /// New ones at once, and unsettled ones again with each periodic heartbeat.
    pub proposals: Vec<Proposal>,
    /// Every replica here whose partition has no leader.
    pub candidates: Vec<Candidate>,
    /// Replicas whose figures have changed, about once a second; all of them to a new controller.
    pub replicas: Vec<ReplicaReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenedDisk {
    pub disk: DiskId,
    pub path: String,
    pub disk_session: Nonce,
    pub position: u64,
    /// The broker epoch that closed it cleanly, if nothing was written since.
    pub closed_by: Option<BrokerEpoch>,
    /// Its journal was corrupt: any of its replicas may have lost durable records.
    pub lossy: bool,
    /// Replicas that have lost durable records that may have been committed.
    pub corrupt: Vec<ReplicaId>,
    /// Replicas whose saved producer state is corrupt.
    pub without_state: Vec<ReplicaId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    pub disk: DiskId,
    pub disk_session: Nonce,
    /// Online, stalled, starved, full or failed.
    pub state: DiskState,
    pub position: u64,
    pub total_bytes: u64,
    pub free_bytes: u64,
}

/// What a replica knew to be committed when its disk failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalCommit {
    pub replica_id: ReplicaId,
    pub committed: LogPosition,
}

/// A leader's wish for its in-sync set.
///
/// If `version` is current the controller always answers with a new version, granting as much as
/// it may. So a leader knows that a proposal is settled exactly when the version has moved.
///
/// In-sync replicas that are left out become eligible. If enough are then in sync and the leader
/// is among them, all other holders are released. A leader resigns by leaving itself out, which
/// releases nobody, and is not granted unless another in-sync replica can take over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub partition: PartitionId,
    pub version: PartitionEpoch,
    /// A joiner is admitted only if it is healthy, and still the same [`Joiner`].
    pub join: Vec<Joiner>,
    /// The replicas that are in sync now and are to stay so.
    pub keep: Vec<ReplicaId>,
}

/// A replica as the leader saw it catch up: in this run of its broker, on this opening of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joiner {
    pub replica_id: ReplicaId,
    pub broker_epoch: BrokerEpoch,
    pub disk_session: Nonce,
}

/// A replica's position, taken after it learnt that `epoch` has no leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub partition: PartitionId,
    pub replica_id: ReplicaId,
    pub epoch: LeaderEpoch,
    pub position: LogPosition,
    pub committed: LogPosition,
    /// None of its history is missing, nor what it knew of producers.
    pub complete: bool,
    /// The oldest of its gaps, ascending, up to [`MOST_REPORTED_GAPS`].
    pub gaps: Vec<Range<Offset>>,
    pub producer_state_condition: ProducerStateCondition,
}

pub const MOST_REPORTED_GAPS: usize = 1000;

/// Whether a replica knows its producers and the outcomes of their transactions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProducerStateCondition {
    #[default]
    Intact,
    /// The saved state was corrupt, and the replica is reading its log to rebuild it.
    Rebuilding,
    /// The rebuilt state counts this many transactions as aborted because their markers may have
    /// been in a gap.
    Rebuilt { hidden_transactions: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub partition: PartitionId,
    pub replica_id: ReplicaId,
    pub bytes: u64,
    pub bytes_per_second: u64,
    pub backfill: Option<BackfillReport>,
    /// The oldest of its gaps, ascending, up to [`MOST_REPORTED_GAPS`].
    pub gaps: Vec<Range<Offset>>,
    /// It holds committed records that its leader lacks, and has stopped.
    pub in_conflict: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackfillReport {
    pub done_bytes: u64,
    /// An estimate, from the size of the records seen so far.
    pub remaining_bytes: u64,
    pub bytes_per_second: u64,
    /// No peer could serve the last range that it asked for.
    pub lacks_source: bool,
}
