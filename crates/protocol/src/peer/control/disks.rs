//! What a broker's heartbeat says about its disks, and about those of its peers.

use std::time::Duration;

use hawser_model::metadata::{DiskState, SeveredLog, Witness};
use hawser_model::{BrokerEpoch, DiskId, LogPosition, Nonce, ReplicaId};

use crate::peer::admin::Place;

/// A disk that a broker has opened and asks the controller to attach, with what recovery found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpenedDisk {
    pub disk: DiskId,
    pub path: String,
    pub disk_session: Nonce,
    /// The disk's write counter. A lower value than was reported before shows that the disk was
    /// restored from an older image.
    pub position: u64,
    /// The broker epoch in which the disk was closed cleanly, if nothing was written since.
    pub closed_by: Option<BrokerEpoch>,
    /// The disk's journal was corrupt, so any of its replicas may have lost durable records.
    pub lossy: bool,
    /// Replicas that have lost durable records that may have been committed.
    pub corrupt: Vec<ReplicaId>,
    /// Those of them that have lost only the records of batches whose headers they still have.
    pub severed: Vec<SeveredLog>,
    /// Replicas whose saved producer state is corrupt.
    pub without_state: Vec<ReplicaId>,
    /// The journal's end was damaged, so any of the replicas may have been longer than it is.
    pub damaged_end: bool,
    /// The metadata that the disk was last written under. The disk is attached only if the
    /// controllers' history accounts for it.
    pub witness: Option<Witness>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskReport {
    pub disk: DiskId,
    pub disk_session: Nonce,
    /// Online, stalled, starved, full or failed.
    pub state: DiskState,
    pub position: u64,
    pub total_bytes: u64,
    pub free_bytes: u64,
}

/// The replicas on a disk have been much slower than their peers, in partitions that the reporting
/// broker leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DebtReport {
    pub place: Place,
    /// For how long they have lately been late, as a percentage of the stall timeout.
    pub percent: u32,
    /// How long a late write has lately taken to become durable there, and on all the other in-sync replicas.
    pub wait: Duration,
    pub peers_wait: Duration,
    /// Whether the debt reaches the stall timeout even if waits such as other brokers have too count for less.
    pub stands_out: bool,
    /// For a disk that is marked as slow: whether its writes have lately been about as quick as its peers'. `None` if none was timed.
    pub keeps_pace: Option<bool>,
}

impl DebtReport {
    /// Of a disk that owes nothing.
    pub fn none(place: Place) -> Self {
        let (percent, wait, peers_wait, stands_out, keeps_pace) = Default::default();
        Self { place, percent, wait, peers_wait, stands_out, keeps_pace }
    }
}

/// A final commit report: the position that a replica knew to be committed when its disk failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FinalCommit {
    pub replica_id: ReplicaId,
    pub committed: LogPosition,
    /// The epoch and the end of the last batch that can have been committed with this replica's
    /// help.
    pub bound: Option<LogPosition>,
}

hawser_format::schema! {
    struct OpenedDisk {
        0 disk: DiskId, 1 path: String, 2 disk_session: Nonce, 3 position: u64,
        4 closed_by: Option<BrokerEpoch>, 5 lossy: bool, 6 corrupt: Vec<ReplicaId>,
        7 without_state: Vec<ReplicaId>, 8 damaged_end: bool [optional],
        9 witness: Option<Witness> [optional],
        15 severed: Vec<SeveredLog> [optional],
    }
    struct DiskReport {
        0 disk: DiskId, 1 disk_session: Nonce, 2 state: DiskState, 3 position: u64,
        4 total_bytes: u64, 5 free_bytes: u64,
    }
    struct DebtReport {
        0 place: Place, 1 percent: u32, 2 wait: Duration, 3 peers_wait: Duration, 4 stands_out: bool,
        5 keeps_pace: Option<bool> [optional],
    }
    struct FinalCommit {
        0 replica_id: ReplicaId, 1 committed: LogPosition,
        2 bound: Option<LogPosition> [optional],
    }
}
