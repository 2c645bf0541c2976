//! A reading of the broker's state machine, as metrics.

use std::collections::BTreeMap;
use std::fmt;

use hawser_broker::{DiskVitals, Vitals, Waits};
use hawser_model::metadata::DiskState;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

#[derive(Debug)]
pub struct Reading(pub Vitals);

impl Collector for Reading {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        self.encode_writes(&mut out)?;
        self.encode_replicas(&mut out)?;
        self.encode_disks(&mut out)
    }
}

impl Reading {
    fn encode_writes(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let tally = &self.0.tally;
        for (name, help, count) in [
            ("records_appended", "Records taken from producers.", tally.records_appended),
            ("bytes_appended", "Their size, as stored.", tally.bytes_appended),
            ("batches_duplicate", "Retries that were not stored again.", tally.batches_duplicate),
            ("batches_fenced", "Batches from an old producer epoch.", tally.batches_fenced),
            ("batches_refused", "Batches answered with an error.", tally.batches_refused),
        ] {
            let mut metric = out.encode_descriptor(name, help, None, MetricType::Counter)?;
            metric.encode_counter::<NoLabelSet, _, u64>(&count, None)?;
        }
        let (name, help) = ("commit_wait_seconds", "From a batch's append to its answer.");
        histogram(
            out.encode_descriptor(name, help, None, MetricType::Histogram)?,
            &tally.commit_waits,
        )
    }

    fn encode_replicas(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let Vitals { replicas, backfilling, offline, .. } = self.0;
        let Vitals { leading, under_replicated, under_min_isr, moving, .. } = self.0;
        for (name, help, count) in [
            ("replicas", "Replicas of partitions held here.", replicas),
            ("replicas_backfilling", "Replicas that are fetching history.", backfilling),
            ("replicas_without_leader", "Replicas whose partition has no leader.", offline),
            ("partitions_led", "Partitions led here.", leading),
            (
                "partitions_under_replicated",
                "Led here, with a replica out of sync.",
                under_replicated,
            ),
            ("partitions_under_min_isr", "Led here, with too few in sync to write.", under_min_isr),
            ("partitions_moving", "Led here, and being moved.", moving),
        ] {
            out.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&count)?;
        }
        Ok(())
    }

    fn encode_disks(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        type Figure = fn(&DiskVitals) -> Option<f64>;
        let gauges: [(_, _, Figure); _] = [
            ("disk_online", "1 unless it is opening, stalled, starved, full or failed.", |disk| {
                Some(disk.report.is_some_and(|report| report.state == DiskState::Online).into())
            }),
            ("disk_size_bytes", "Its size.", |disk| Some(disk.report?.total_bytes as f64)),
            ("disk_free_bytes", "Its room.", |disk| Some(disk.report?.free_bytes as f64)),
            ("disk_deferred_bytes", "Journal that waits to be sorted into segments.", |disk| {
                Some(disk.deferred_bytes as f64)
            }),
            ("disk_scrub_checked_bytes", "What the scrub's current pass has checked.", |disk| {
                Some(disk.scrub.checked_bytes as f64)
            }),
            ("disk_scrub_size_bytes", "What the scrub's current pass has to check.", |disk| {
                Some(disk.scrub.total_bytes as f64)
            }),
            ("disk_scrub_completed_timestamp_seconds", "When its last pass ended.", |disk| {
                Some(disk.scrub.completed_at?.get() as f64 / 1000.0)
            }),
            ("disk_backlog_seconds", "The age of its oldest write that is not durable.", |disk| {
                Some(disk.backlog.as_secs_f64())
            }),
        ];
        // Of two openings of one path, the later counts.
        let disks: BTreeMap<_, _> =
            self.0.disks.iter().map(|disk| (label(&disk.path), disk)).collect();
        for (name, help, figure) in gauges {
            let mut family = out.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (label, value) in
                disks.iter().filter_map(|(label, disk)| Some((label, figure(disk)?)))
            {
                family.encode_family(label)?.encode_gauge(&value)?;
            }
        }
        let (name, help) =
            ("disk_fsync_wait_seconds", "From a write being handed over to its being durable.");
        let mut family = out.encode_descriptor(name, help, None, MetricType::Histogram)?;
        disks
            .iter()
            .try_for_each(|(label, disk)| histogram(family.encode_family(label)?, &disk.sync_waits))
    }
}

fn label(path: &str) -> [(&'static str, String); 1] {
    [("disk", super::escape(path))]
}

fn histogram(mut metric: MetricEncoder, waits: &Waits) -> fmt::Result {
    let buckets =
        waits.buckets().map(|(bound, n)| (bound.map_or(f64::MAX, |it| it.as_secs_f64()), n));
    let buckets: Vec<_> = buckets.collect();
    let count = buckets.iter().map(|(_, count)| count).sum();
    metric.encode_histogram::<NoLabelSet>(waits.total.as_secs_f64(), count, &buckets, None)
}
