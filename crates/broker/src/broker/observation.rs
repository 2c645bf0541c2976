//! What the I/O layer may read of a broker between two steps.

use super::Broker;
use crate::group_lag::{self, GroupSnapshot};
use crate::metrics::BrokerMetrics;
use hawser_model::metadata::{Cluster, Witness};
use hawser_model::{LeaderEpoch, Offset, PartitionId};
use hawser_protocol::peer::status_query::{Extent, UnfinishedTransactions};

impl Broker {
    /// The metadata, by which the I/O layer authenticates clients.
    pub fn cluster(&self) -> &Cluster {
        &self.shared.view.cluster
    }

    /// The latest metadata that has been fsynced in each of the broker's copies that works.
    pub fn stored_metadata(&self) -> Option<Witness> {
        self.replicas.disks().stored_metadata()
    }

    /// Whether its users, ACLs and topics can be relied on. The first lease runs from the process's start, so
    /// it says nothing of metadata that is older than the process's registration.
    pub fn has_lease(&self) -> bool {
        !self.lease.is_in_doubt() && self.shared.view.registered().is_some()
    }

    pub fn serves_share_groups(&self) -> bool {
        self.shared.view.serves_share_groups()
    }

    /// Whether the broker has its lease and a working disk, and is not fenced as far as it knows.
    pub fn can_serve(&self) -> bool {
        self.has_lease()
            && self.replicas.disks().all().any(|disk| disk.is_serving())
            && self.shared.view.registered().is_some_and(|own| own.is_up())
    }

    /// The metrics without the counts of replicas and requests, which makes this call cheap.
    pub fn traffic(&self) -> BrokerMetrics {
        let disks = self.replicas.disks().all().map(|disk| disk.metrics(self.shared.view.now()));
        BrokerMetrics {
            counters: self.requests.counters().clone(),
            commit_waits: self.replicas.commit_latency().clone(),
            disks: disks.collect(),
            set_aside: self.replicas.count_set_aside() as u64,
            ..BrokerMetrics::default()
        }
    }

    /// All the metrics. This walks every replica and waiting request, so call it only on demand.
    pub fn metrics(&self) -> BrokerMetrics {
        let mut metrics = BrokerMetrics { waiting: self.requests.waiting(), ..self.traffic() };
        metrics.served_bytes = self.replicas.replicas().served.by_locality();
        metrics.upload_lag = self.replicas.upload_lag(&self.shared.view).unwrap_or_default();
        self.replicas.replicas().all().for_each(|it| metrics.count(&self.shared.view.cluster, it));
        metrics
    }

    /// Copies the offsets of every group on this broker, or `only` of one, so call it only on demand. The
    /// rest of the work is left to [`GroupSnapshot`], so that it can run on another thread.
    pub fn group_offsets(&self, only: Option<&str>) -> GroupSnapshot {
        GroupSnapshot::of(self.coordinators.groups(), only, &self.shared.view.cluster)
    }

    /// This walks every live transactional id, so call it only on demand.
    pub fn unfinished_transactions(&self) -> UnfinishedTransactions {
        let (now, cluster) = (self.shared.view.clock.cluster_now(), self.cluster());
        let of_shards = self.coordinators.transactions().map(|it| it.unfinished(now, cluster));
        of_shards.fold(Default::default(), UnfinishedTransactions::merge)
    }

    /// The leader epoch and log end offset of each partition that this broker leads. This walks every replica.
    pub fn led_ends(&self) -> impl Iterator<Item = (PartitionId, LeaderEpoch, Offset)> {
        let replicas = self.replicas.replicas().all();
        replicas.filter_map(|it| Some((it.partition, it.leader()?.epoch(), it.log.end())))
    }

    /// The log start offset and high watermark of each of these partitions that this broker leads.
    pub fn extents(&self, partitions: &[PartitionId]) -> Vec<Extent> {
        let (view, replicas) = (&self.shared.view, self.replicas.replicas());
        partitions.iter().filter_map(|&it| group_lag::extent(view, replicas, it)).collect()
    }
}
