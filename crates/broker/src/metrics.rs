//! The broker's metrics. Nothing here affects the broker's behaviour.

mod wait_histogram;

use std::time::Duration;

use hawser_model::metadata::Partition;
use hawser_protocol::peer::control::DiskReport;
use hawser_storage::ScrubProgress;

pub use self::wait_histogram::WaitHistogram;
use crate::Broker;

/// A snapshot of the broker's metrics.
#[derive(Clone, Debug, Default)]
pub struct BrokerMetrics {
    pub counters: Counters,
    pub replicas: u64,
    /// Replicas that have gaps, and are backfilling them.
    pub backfilling: u64,
    /// Replicas whose partition has no leader.
    pub offline: u64,
    pub leading: u64,
    /// Partitions led by this broker whose ISR is smaller than their replication factor.
    pub under_replicated: u64,
    /// Partitions led by this broker whose ISR is too small to accept writes.
    pub under_min_isr: u64,
    /// Partitions led by this broker that are being moved.
    pub moving: u64,
    pub disks: Vec<DiskMetrics>,
}

#[derive(Clone, Debug)]
pub struct DiskMetrics {
    pub path: String,
    /// `None` until the disk is attached.
    pub report: Option<DiskReport>,
    /// How long the oldest write that is not durable has waited.
    pub backlog: Duration,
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
    pub commit_waits: WaitHistogram,
}

impl BrokerMetrics {
    fn count_led(&mut self, partition: &Partition) {
        self.leading += 1;
        self.under_replicated +=
            u64::from(partition.in_sync().count() < partition.replication_factor());
        self.under_min_isr += u64::from(!partition.meets_min_isr());
        self.moving += u64::from(partition.moving.is_some());
    }
}

impl Broker {
    /// The metrics without the counts of replicas and partitions, which makes this call cheap.
    pub fn traffic(&self) -> BrokerMetrics {
        let disks = self.disks.metrics(self.clock.now());
        BrokerMetrics { counters: self.counters.clone(), disks, ..BrokerMetrics::default() }
    }

    /// All the metrics. This walks every replica on the broker, so call it only on demand.
    pub fn metrics(&self) -> BrokerMetrics {
        let mut metrics = self.traffic();
        for replica in self.replicas.ids().filter_map(|id| Some(&self.replicas.get(id)?.replica)) {
            metrics.replicas += 1;
            metrics.backfilling += u64::from(!replica.log.is_complete());
            match self.cluster.partition(replica.partition) {
                Some(partition) if replica.leader().is_some() => metrics.count_led(partition),
                Some(partition) if partition.leader.is_none() => metrics.offline += 1,
                _ => {}
            }
        }
        metrics
    }
}
