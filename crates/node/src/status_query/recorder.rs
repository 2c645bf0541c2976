//! Notes a broker's counters once a second, so that the console's charts are full when it opens.
//!
//! This is all that the console costs while nobody looks: a copy of a few counters, sent nowhere.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hawser_broker::{Broker, BrokerMetrics, DiskMetrics, WaitHistogram};
use hawser_model::Now;
use hawser_protocol::peer::status_query::{BrokerStats, DiskStats, SecondStats};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::clock;
use crate::inspector::Inspector;
use crate::metrics::{Metrics, stages};

pub const RECORDED_SECONDS: u32 = 300;

#[derive(Clone)]
pub struct Recorder {
    metrics: Arc<Metrics>,
    record: Arc<Mutex<Record>>,
}

#[derive(Default)]
struct Record {
    seconds: VecDeque<SecondStats>,
    disks: Vec<DiskStats>,
}

struct Reading {
    at: Now,
    broker_metrics: BrokerMetrics,
    bytes_out: u64,
    stages: stages::Reading,
    stall_micros: u64,
}

impl Recorder {
    pub fn start(
        thread: &Handle,
        broker: Option<Inspector<Broker>>,
        metrics: Arc<Metrics>,
    ) -> Self {
        let recorder = Self { metrics, record: Arc::default() };
        if let Some(broker) = broker {
            thread.spawn(recorder.clone().run(broker));
        }
        recorder
    }

    pub fn stats(&self, seconds: u32) -> BrokerStats {
        let record = self.record.lock();
        let first = record.seconds.len().saturating_sub(seconds as usize);
        BrokerStats {
            now: clock::now().wall,
            seconds: record.seconds.range(first..).cloned().collect(),
            connections: self.metrics.client_connections.get().try_into().unwrap_or(0),
            disks: record.disks.clone(),
        }
    }

    async fn run(self, broker: Inspector<Broker>) {
        let mut before = None;
        loop {
            let into_second_ms = clock::now().wall.get().rem_euclid(1000) as u64;
            tokio::time::sleep(Duration::from_millis(1001 - into_second_ms)).await;
            let Some((at, broker_metrics)) =
                broker.inspect(|it| (clock::now(), it.traffic())).await
            else {
                continue;
            };
            let reading = Reading {
                at,
                stages: self.metrics.stages.reading(&broker_metrics),
                broker_metrics,
                bytes_out: self.metrics.client_sent_bytes.get(),
                stall_micros: self.metrics.broker_stall_microseconds.get(),
            };
            if let Some(before) = &before {
                self.record.lock().add(before, &reading);
            }
            before = Some(reading);
        }
    }
}

impl Record {
    fn add(&mut self, before: &Reading, after: &Reading) {
        let elapsed = (after.at.instant - before.at.instant).as_secs_f64();
        let rate = |count: u64| (count as f64 / elapsed).round() as u64;
        let (old, new) = (&before.broker_metrics.counters, &after.broker_metrics.counters);
        let waits = after
            .broker_metrics
            .commit_waits
            .whole
            .since(&before.broker_metrics.commit_waits.whole);
        let stages = after.stages.0.iter().zip(&before.stages.0).map(|(new, old)| new.since(old));
        if self.seconds.len() == RECORDED_SECONDS as usize {
            self.seconds.pop_front();
        }
        self.seconds.push_back(SecondStats {
            end: after.at.wall.get() / 1000,
            records_in: rate(new.records_appended - old.records_appended),
            bytes_in: rate(new.bytes_appended - old.bytes_appended),
            bytes_out: rate(after.bytes_out - before.bytes_out),
            commit_waits: waits.buckets().map(|(_, count)| count as u32).collect(),
            stages: stages.map(|it| (it.count(), it.total.as_micros() as u64)).collect(),
            stall_micros: after.stall_micros - before.stall_micros,
        });
        let disks = after.broker_metrics.disks.iter();
        self.disks = disks.filter_map(|disk| disk_stats(&before.broker_metrics, disk)).collect();
    }
}

fn disk_stats(before: &BrokerMetrics, disk: &DiskMetrics) -> Option<DiskStats> {
    let report = disk.report?;
    let is_same =
        |old: &&DiskMetrics| old.report.is_some_and(|it| it.disk_session == report.disk_session);
    let old = before.disks.iter().find(is_same).map(|old| &old.fsync_waits);
    let mean = disk.fsync_waits.since(old.unwrap_or(&WaitHistogram::default())).mean();
    Some(DiskStats { disk: report.disk, fsync_micros: mean.max(disk.backlog).as_micros() as u64 })
}
