//! The metrics that come from the broker's state machine: writes, replicas and disks.

use std::collections::BTreeMap;
use std::fmt;

use hawser_broker::{BrokerMetrics, DiskMetrics, WaitHistogram, WaitingRequests};
use hawser_model::metadata::DiskState;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

#[derive(Debug)]
pub struct Reading(pub BrokerMetrics);

impl Collector for Reading {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        self.encode_writes(&mut out)?;
        self.encode_reads(&mut out)?;
        self.encode_waiting(&mut out)?;
        self.encode_replicas(&mut out)?;
        self.encode_uploads(&mut out)?;
        self.encode_disks(&mut out)
    }
}

impl Reading {
    fn encode_writes(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let counters = &self.0.counters;
        for (name, help, count) in [
            (
                "records_appended",
                "Records from producers that this broker appended as leader.",
                counters.records_appended,
            ),
            (
                "bytes_appended",
                "Bytes of producers' record batches that this broker appended as leader, as \
                 compressed by their producers. Replication is not counted.",
                counters.bytes_appended,
            ),
            (
                "batches_duplicate",
                "Batches that were recognised as an idempotent producer's retry, and not stored \
                 again. It rises after a failover or a client's timeout, and is harmless.",
                counters.batches_duplicate,
            ),
            (
                "batches_fenced",
                "Batches refused with INVALID_PRODUCER_EPOCH. If it rises, a producer that was \
                 replaced or timed out is still writing.",
                counters.batches_fenced,
            ),
            (
                "batches_refused",
                "Produced batches that were answered with any error code, retriable or not. It \
                 rises briefly at a leader change. A steady rise means that writes are failing.",
                counters.batches_refused,
            ),
        ] {
            let mut metric = out.encode_descriptor(name, help, None, MetricType::Counter)?;
            metric.encode_counter::<NoLabelSet, _, u64>(&count, None)?;
        }
        let name = "commit_wait_seconds";
        let help = "Seconds from the leader's append of a batch until it commits or its wait fails, \
                    which covers replication and the fsync on every replica in the ISR. The \
                    coordinators' writes count too. High values point to a slow disk or a slow \
                    link between brokers.";
        histogram(
            out.encode_descriptor(name, help, None, MetricType::Histogram)?,
            &self.0.commit_waits.whole,
        )
    }

    fn encode_reads(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let help = "Bytes of records sent to consumers, by whether their client.rack is this \
                    broker's rack. Where racks are zones, a cloud bills those to other racks. Give \
                    the unknown ones a client.rack, and they read from a replica in their own.";
        let mut family =
            out.encode_descriptor("consumer_sent_bytes", help, None, MetricType::Counter)?;
        ["own", "other", "unknown"].into_iter().zip(self.0.served_bytes).try_for_each(
            |(rack, sum)| {
                family
                    .encode_family(&[("rack", rack)])?
                    .encode_counter::<NoLabelSet, _, u64>(&sum, None)
            },
        )
    }

    fn encode_waiting(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let WaitingRequests { produce, fetch, offsets, metadata, coordinator, admin } =
            self.0.waiting;
        let help = "Client requests that this broker has begun and cannot answer yet, by kind, \
                    like the size of Kafka's purgatory. A fetch waits whenever its consumer has \
                    caught up. A rising count of produce requests means that commits are slow.";
        let mut family =
            out.encode_descriptor("requests_waiting", help, None, MetricType::Gauge)?;
        for (kind, count) in [
            ("produce", produce),
            ("fetch", fetch),
            ("offsets", offsets),
            ("metadata", metadata),
            ("coordinator", coordinator),
            ("admin", admin),
        ] {
            family.encode_family(&[("kind", kind)])?.encode_gauge(&count)?;
        }
        Ok(())
    }

    fn encode_replicas(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let BrokerMetrics { replicas, backfilling, offline, set_aside, .. } = self.0;
        let BrokerMetrics { leading, under_replicated, under_min_isr, moving, .. } = self.0;
        for (name, help, count) in [
            (
                "replicas",
                "Partition replicas on this broker, leaders and followers alike.",
                replicas,
            ),
            (
                "replicas_backfilling",
                "Replicas on this broker that lack part of their log and are fetching it from \
                 other replicas. It should return to 0 after a restart, a reassignment or a \
                 repair.",
                backfilling,
            ),
            (
                "replicas_without_leader",
                "Replicas on this broker whose partition is offline, that is, has no leader.",
                offline,
            ),
            (
                "replicas_set_aside",
                "Replicas on this broker that the metadata does not know, although they were never \
                 deleted. They are kept and not served. Above 0, the controllers have lost decisions.",
                set_aside,
            ),
            (
                "partitions_led",
                "Partitions that this broker leads. It should be about equal on all brokers.",
                leading,
            ),
            (
                "partitions_under_replicated",
                "Partitions led by this broker whose ISR is smaller than their replication \
                 factor. They survive fewer failures than they should.",
                under_replicated,
            ),
            (
                "partitions_under_min_isr",
                "Partitions led by this broker whose ISR is smaller than min.insync.replicas. \
                 They refuse writes.",
                under_min_isr,
            ),
            (
                "partitions_moving",
                "Partitions led by this broker that are being reassigned.",
                moving,
            ),
        ] {
            out.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&count)?;
        }
        Ok(())
    }

    fn encode_uploads(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let lag = &self.0.upload_lag;
        for (name, help, value) in [
            (
                "tier_uploaded_bytes",
                "Retained bytes in the object store, of the partitions that this broker leads.",
                lag.uploaded_bytes,
            ),
            (
                "tier_pending_bytes",
                "About how many committed bytes of those partitions are not uploaded. They stay on \
                 the disks, whatever the local retention is.",
                lag.pending_bytes,
            ),
            (
                "tier_upload_overdue_seconds",
                "The upload lag: the longest that an upload has been due. If it keeps growing, the \
                 object store is down or too slow, and the disks will fill.",
                lag.overdue.as_secs(),
            ),
        ] {
            out.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        Ok(())
    }

    fn encode_disks(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        type Value = fn(&DiskMetrics) -> Option<f64>;
        let gauges: [(_, _, Value); _] = [
            (
                "disk_online",
                "1 if the disk is healthy. 0 while it is being opened, or is stalled, starved of \
                 file descriptors, full or failed. `hawser status` says which.",
                |disk| Some(disk.report.is_some_and(|it| it.state == DiskState::Online).into()),
            ),
            ("disk_size_bytes", "Capacity of the disk's file system, in bytes.", |disk| {
                Some(disk.report?.total_bytes as f64)
            }),
            (
                "disk_free_bytes",
                "Free space on the disk beside its reserve, in bytes. Below a quarter of a journal \
                 file the disk counts as full, and its partitions' leaders move elsewhere.",
                |disk| Some(disk.report?.free_bytes as f64),
            ),
            (
                "disk_journal_bytes",
                "Size of the disk's journal files that are to be sorted or freed, in bytes. It \
                 leaves out history that is not worth sorting. If it keeps growing, the device has \
                 no bandwidth to spare for freeing space.",
                |disk| Some(disk.journal_bytes as f64),
            ),
            (
                "disk_scrub_checked_bytes",
                "Bytes that the current pass of the scrub, which reads the disk back in search of \
                 corruption, has checked so far.",
                |disk| Some(disk.scrub.checked_bytes as f64),
            ),
            (
                "disk_scrub_size_bytes",
                "Bytes that the current pass of the scrub has to check in all.",
                |disk| Some(disk.scrub.total_bytes as f64),
            ),
            (
                "disk_scrub_completed_timestamp_seconds",
                "Unix time, in seconds, at which the scrub last finished a pass over the disk. If \
                 that is longer ago than storage.scrub_period, corruption may lie undetected. It is \
                 absent until a pass has ended since the disk was opened.",
                |disk| Some(disk.scrub.completed_at?.get() as f64 / 1000.0),
            ),
            (
                "disk_backlog_seconds",
                "Age, in seconds, of the oldest write to the disk that has not been fsynced yet. \
                 Above a second or so, the disk is overloaded or hung.",
                |disk| Some(disk.backlog.as_secs_f64()),
            ),
        ];
        // A path that was opened again after a failure is listed twice. The later entry wins.
        let disks: BTreeMap<_, _> =
            self.0.disks.iter().map(|disk| (label(&disk.path), disk)).collect();
        for (name, help, value_of) in gauges {
            let mut family = out.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (label, value) in
                disks.iter().filter_map(|(label, disk)| Some((label, value_of(disk)?)))
            {
                family.encode_family(label)?.encode_gauge(&value)?;
            }
        }
        let name = "disk_fsync_wait_seconds";
        let help = "Seconds from submitting a write to this disk until it has been fsynced, \
                    queueing included. Each group commit counts once, with its oldest write. A disk \
                    that stands out here slows every partition that has a replica on it.";
        let mut family = out.encode_descriptor(name, help, None, MetricType::Histogram)?;
        disks.iter().try_for_each(|(label, disk)| {
            histogram(family.encode_family(label)?, &disk.fsync_waits)
        })
    }
}

fn label(path: &str) -> [(&'static str, String); 1] {
    [("disk", super::escape(path))]
}

pub fn histogram(mut metric: MetricEncoder, waits: &WaitHistogram) -> fmt::Result {
    let buckets =
        waits.buckets().map(|(bound, n)| (bound.map_or(f64::MAX, |it| it.as_secs_f64()), n));
    let buckets: Vec<_> = buckets.collect();
    let count = buckets.iter().map(|(_, count)| count).sum();
    metric.encode_histogram::<NoLabelSet>(waits.total.as_secs_f64(), count, &buckets, None)
}
