//! The broker's metrics. Nothing here affects the broker's behaviour.

mod commit_times;
mod wait_histogram;

use std::time::Duration;

use hawser_model::metadata::{Cluster, Partition};
use hawser_protocol::peer::admin::UploadLag;
use hawser_protocol::peer::control::DiskReport;
use hawser_replication::LocalReplica;
use hawser_storage::ScrubProgress;

pub use self::commit_times::{CommitTimes, Turn, Waited};
pub use self::wait_histogram::WaitHistogram;

/// A snapshot of the broker's metrics.
#[derive(Clone, Debug, Default)]
pub struct BrokerMetrics {
    pub counters: Counters,
    pub commit_waits: CommitTimes,
    /// The bytes of records sent to consumers in this broker's rack, in another, and in no known one.
    pub served_bytes: [u64; 3],
    pub replicas: u64,
    /// Replicas that have gaps, and are backfilling them.
    pub backfilling: u64,
    /// Replicas whose partition has no leader.
    pub offline: u64,
    /// Replicas that the metadata does not know, and that are kept but not served.
    pub set_aside: u64,
    pub leading: u64,
    /// Partitions led by this broker whose ISR is smaller than their replication factor.
    pub under_replicated: u64,
    /// Partitions led by this broker whose ISR is too small to accept writes.
    pub under_min_isr: u64,
    /// Partitions led by this broker that are being moved.
    pub moving: u64,
    pub disks: Vec<DiskMetrics>,
    pub waiting: WaitingRequests,
    pub upload_lag: UploadLag,
}

#[derive(Clone, Debug)]
pub struct DiskMetrics {
    pub path: String,
    /// `None` until the disk is attached.
    pub report: Option<DiskReport>,
    /// How long the oldest write that is not durable has waited.
    pub backlog: Duration,
    pub journal_bytes: u64,
    pub scrub: ScrubProgress,
    pub fsync_waits: WaitHistogram,
}

/// Totals since the broker started.
#[derive(Clone, Debug, Default)]
pub struct Counters {
    pub records_appended: u64,
    pub bytes_appended: u64,
    pub batches_duplicate: u64,
    pub batches_fenced: u64,
    /// Batches that were answered with any error, including one that leaves the write in doubt.
    pub batches_refused: u64,
}

/// How many client requests of each kind are waiting, like the sizes of Kafka's purgatories.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WaitingRequests {
    pub produce: u64,
    pub fetch: u64,
    /// ListOffsets and OffsetForLeaderEpoch.
    pub offsets: u64,
    /// Metadata and FindCoordinator, which wait only for a topic to be created.
    pub metadata: u64,
    /// The requests about groups, transactions and producers.
    pub coordinator: u64,
    pub admin: u64,
}

impl BrokerMetrics {
    pub(crate) fn count(&mut self, cluster: &Cluster, replica: &LocalReplica) {
        self.replicas += 1;
        self.backfilling += u64::from(!replica.log.is_complete());
        match cluster.partition(replica.partition) {
            Some(partition) if replica.leader().is_some() => self.count_led(partition),
            Some(partition) if partition.leader.is_none() => self.offline += 1,
            _ => {}
        }
    }

    fn count_led(&mut self, partition: &Partition) {
        self.leading += 1;
        self.under_replicated +=
            u64::from(partition.in_sync().count() < partition.replication_factor());
        self.under_min_isr += u64::from(!partition.meets_min_isr());
        self.moving += u64::from(partition.moving.is_some());
    }
}
