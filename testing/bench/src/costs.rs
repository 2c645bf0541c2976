//! What a run cost the brokers' machines and devices, and whether they were falling behind.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;

use crate::admin::REPLICAS;
use crate::host::{Host, Sample};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// A backlog is growing if it gains more than this share of what its broker stores meanwhile...
const GROWTH_SHARE: f64 = 0.02;
/// ...and more than the kernel's writeback leaves behind by chance.
const GROWTH_NOISE_BYTES: f64 = 64e6;

/// Each broker's samples, oldest first.
pub type Samples = Vec<Vec<Sample>>;

#[derive(Clone, Debug, Serialize)]
pub struct Costs {
    /// Of the brokers' processes.
    pub cpu_us_per_event: f64,
    /// Written to the devices, for each byte of an event on each of its replicas.
    pub device_bytes_per_byte: f64,
    pub brokers: Vec<BrokerCosts>,
}

#[derive(Clone, Debug, Serialize)]
pub struct BrokerCosts {
    pub cores: f64,
    pub machine_cores: f64,
    pub resident_mb: f64,
    pub operations_per_second: f64,
    pub written_mb_per_second: f64,
    pub read_mb_per_second: f64,
    pub stored_gb: f64,
    /// At the end.
    pub backlog_mb: f64,
    pub is_backlog_growing: bool,
    /// At the end. No write waits for it, so it fails no rate, but it makes cold reads slower.
    pub unsorted_mb: f64,
    pub is_unsorted_growing: bool,
}

/// Samples the hosts from now until then.
pub fn watch(hosts: &[Host], until: Instant) -> Result<Samples> {
    let mut samples = vec![Vec::new(); hosts.len()];
    loop {
        let left = until.saturating_duration_since(Instant::now());
        for (host, samples) in hosts.iter().zip(&mut samples) {
            samples.push(host.sample()?);
        }
        if left.is_zero() {
            return Ok(samples);
        }
        sleep(SAMPLE_INTERVAL.min(until.saturating_duration_since(Instant::now())));
    }
}

impl Costs {
    /// The columns from the third on are those of the broker where the figure is highest.
    pub const COLUMNS: [&str; 8] = [
        "us/event",
        "bytes/byte",
        "ops/s",
        "write MB/s",
        "read MB/s",
        "machine cores",
        "backlog MB",
        "unsorted MB",
    ];

    /// `None` if no broker was sampled.
    pub fn new(samples: &Samples, events_per_second: f64, event_bytes: usize) -> Option<Self> {
        let stored_per_second = events_per_second * event_bytes as f64 * f64::from(REPLICAS);
        let each = stored_per_second / samples.len() as f64;
        let brokers = Vec::from_iter(samples.iter().map(|it| BrokerCosts::new(it, each)));
        let sum = |figure: fn(&BrokerCosts) -> f64| brokers.iter().map(figure).sum::<f64>();
        (!brokers.is_empty()).then_some(Self {
            cpu_us_per_event: sum(|it| it.cores) * 1e6 / events_per_second,
            device_bytes_per_byte: sum(|it| it.written_mb_per_second) * 1e6 / stored_per_second,
            brokers,
        })
    }

    pub fn is_backlog_growing(&self) -> bool {
        self.brokers.iter().any(|it| it.is_backlog_growing)
    }

    pub fn highest(&self, figure: fn(&BrokerCosts) -> f64) -> f64 {
        self.brokers.iter().map(figure).fold(0.0, f64::max)
    }

    /// In the order of [`Self::COLUMNS`].
    pub fn cells(&self) -> [String; 8] {
        let highest = |figure| crate::table::number(self.highest(figure));
        let trend = |is_growing| if is_growing { ", growing" } else { "" };
        [
            crate::table::number(self.cpu_us_per_event),
            format!("{:.2}", self.device_bytes_per_byte),
            highest(|it| it.operations_per_second),
            highest(|it| it.written_mb_per_second),
            highest(|it| it.read_mb_per_second),
            highest(|it| it.machine_cores),
            highest(|it| it.backlog_mb) + trend(self.is_backlog_growing()),
            highest(|it| it.unsorted_mb)
                + trend(self.brokers.iter().any(|it| it.is_unsorted_growing)),
        ]
    }
}

impl BrokerCosts {
    fn new(samples: &[Sample], stored_per_second: f64) -> Self {
        let (first, last) = (&samples[0], &samples[samples.len() - 1]);
        let seconds = last.uptime_seconds - first.uptime_seconds;
        let rate = |count: fn(&Sample) -> f64| (count(last) - count(first)) / seconds;
        let tolerated = (GROWTH_SHARE * stored_per_second * seconds / 3.0).max(GROWTH_NOISE_BYTES);
        Self {
            cores: rate(|it| it.broker_cpu_seconds),
            machine_cores: rate(|it| it.machine_cpu_seconds),
            resident_mb: samples.iter().map(|it| it.resident_mb).fold(0.0, f64::max),
            operations_per_second: rate(|it| it.operations as f64),
            written_mb_per_second: rate(|it| it.written_bytes as f64 / 1e6),
            read_mb_per_second: rate(|it| it.read_bytes as f64 / 1e6),
            stored_gb: last.stored_bytes as f64 / 1e9,
            backlog_mb: last.backlog_bytes as f64 / 1e6,
            is_backlog_growing: growth(samples, |it| it.backlog_bytes) as f64 > tolerated,
            unsorted_mb: last.unsorted_bytes as f64 / 1e6,
            is_unsorted_growing: growth(samples, |it| it.unsorted_bytes) as f64 > tolerated,
        }
    }
}

/// From the middle third of a run to its last. Writeback makes a saw of the dirty pages, so this
/// compares the lowest points.
fn growth(samples: &[Sample], bytes: fn(&Sample) -> u64) -> u64 {
    let thirds = samples.rchunks(samples.len().div_ceil(3));
    let mut lowest = thirds.filter_map(|third| third.iter().map(bytes).min());
    lowest.next().zip(lowest.next()).map_or(0, |(last, middle)| last.saturating_sub(middle))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two minutes of a lone broker that stores 90 MB a second and writes each byte twice.
    fn costs(backlog_mb: impl Fn(u64) -> u64) -> Costs {
        let sample = |second: u64| Sample {
            uptime_seconds: 500.0 + second as f64,
            broker_cpu_seconds: 1.5 * second as f64,
            written_bytes: 180_000_000 * second,
            backlog_bytes: backlog_mb(second) * 1_000_000,
            ..Sample::default()
        };
        Costs::new(&vec![(0..=120).map(sample).collect()], 30_000.0, 1000).unwrap()
    }

    #[test]
    fn costs_are_counted_for_each_event_and_for_each_byte_of_each_replica() {
        let costs = costs(|_| 0);
        assert_eq!((costs.cpu_us_per_event, costs.device_bytes_per_byte), (50.0, 2.0));
    }

    #[test]
    fn a_backlog_that_is_paid_off_again_and_again_is_not_growing() {
        assert!(!costs(|second| second % 30 * 90).is_backlog_growing());
        assert!(costs(|second| second % 30 * 90 + second * 5).is_backlog_growing());
    }
}
