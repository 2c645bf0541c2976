//! The history benchmark: how fast a group replays a topic from the device, and how fast one of its
//! partitions is read alone.
//!
//! A few minutes at a real rate leave a partition only megabytes, and a capped device lets that much
//! through in one burst. So a read is charged the time that the device would need to sustain its
//! bytes and its operations, if that is longer than the time that it took.

use std::path::Path;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use serde::{Deserialize, Serialize};

use crate::device::Device;
use crate::generator::{Pace, Shared, read_back, read_back_as_group};
use crate::host::Host;
use crate::load::{LoadName, TIDEWATER_DISK_RATE};
use crate::page_cache;
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, number, publish};
use crate::team::TeamOptions;
use crate::traffic::{self, LONG_RETENTION, STOCK_REQUEST_TIMEOUT};

/// Spread from the busiest to the quietest.
const PARTITIONS_READ: usize = 5;

#[derive(Debug, Args)]
pub struct History {
    /// What writes the history.
    #[arg(default_value = "tidewater-disk")]
    load: LoadName,
    /// Events a second.
    #[arg(long, default_value_t = TIDEWATER_DISK_RATE)]
    rate: f64,
    /// How long it is written.
    #[arg(long, default_value_t = 300)]
    seconds: u64,
    /// Seconds between writing and reading, in which Linux writes out every dirty page.
    #[arg(long, default_value_t = 40)]
    pause: u64,
    /// With fewer than the load's own, each broker still has as many partitions.
    #[arg(long, default_value_t = 6)]
    brokers: u16,
    /// Empties the page cache this often while the group reads, in seconds, as if that were tiny.
    #[arg(long)]
    evict_every: Option<f64>,
    #[command(flatten)]
    rig: RigOptions,
    #[command(flatten)]
    team: TeamOptions,
}

#[derive(Debug, Serialize, Deserialize)]
struct Reading {
    reader: String,
    bytes: u64,
    seconds: f64,
    /// Far fewer than `bytes` means that the partition was not cold.
    device_bytes: u64,
    device_reads: u64,
}

impl History {
    pub fn run(&self, out: &Path) -> Result<()> {
        let device = self.rig.device.context("give --device")?;
        let headings =
            ["system", "read", "MB", "MB/s", "device bytes/byte", "device reads", "% of bandwidth"];
        let (mut table, mut all) = (Table::new(headings), Vec::new());
        for &system in &self.rig.systems {
            let readings = self.trial(system)?;
            for it in &readings {
                table.push([system.to_string()].into_iter().chain(it.cells(device)));
            }
            all.push((system, readings));
        }
        publish(out, "history", &table, &all)
    }

    fn trial(&self, system: System) -> Result<Vec<Reading>> {
        let (load, dir) =
            (self.load.load(6).with_stock_segments().on(self.brokers), self.rig.scratch()?);
        let mut rig = Rig::start(system, &load, &self.rig, dir.path())?;
        rig.team = self.team.gather()?;
        let mut generator = traffic::generator(&rig, &load, LONG_RETENTION, STOCK_REQUEST_TIMEOUT)?;
        let pace = Pace::PerSecond(self.rate);
        traffic::warm_up(&rig, &mut generator, pace)?;
        traffic::measure(&rig, &mut generator, traffic::plan(pace, self.seconds), |_| Ok(()))?;
        sleep(Duration::from_secs(self.pause));

        let ours = Vec::from_iter(rig.team.share(load.partitions));
        let chosen = ours.iter().step_by(ours.len().div_ceil(PARTITIONS_READ));
        let read = |&partition| read_cold(&rig, dir.path(), generator.shared(), partition);
        let readings = rig.team.once(|| {
            let mut readings = self.replay_cold(&rig, dir.path(), generator.shared())?;
            readings.extend(chosen.map(read).collect::<Result<Vec<_>>>()?);
            Ok(readings)
        })?;
        rig.finish().map(|()| readings)
    }

    /// A reading for each broker. The group reads from all at once.
    fn replay_cold(&self, rig: &Rig, dir: &Path, shared: &Shared) -> Result<Vec<Reading>> {
        rig.evict_page_cache(dir)?;
        let files = page_cache::evict(dir)?;
        thread::scope(|scope| {
            let brokers = shared.admin.brokers()?.into_iter().map(|broker| {
                let (host, reader) = (rig.host(broker)?, format!("group, broker {}", broker.0));
                Ok(scope.spawn(move || {
                    Reading::of(reader, host, || read_back_as_group(shared, broker))
                }))
            });
            let brokers = brokers.collect::<Result<Vec<_>>>()?;
            while let Some(seconds) = self.evict_every
                && !brokers.iter().all(|it| it.is_finished())
            {
                page_cache::evict_again(&files)?;
                sleep(Duration::from_secs_f64(seconds));
            }
            brokers.into_iter().map(|it| it.join().expect("a reader panicked")).collect()
        })
    }
}

fn read_cold(rig: &Rig, dir: &Path, shared: &Shared, partition: u32) -> Result<Reading> {
    let leader = shared.admin.layout(&shared.topic)?.partitions[partition as usize].leader_id;
    rig.evict_page_cache(dir)?;
    Reading::of(format!("partition {partition}"), rig.host(leader)?, || {
        read_back(shared, partition)
    })
}

impl Reading {
    fn of(reader: String, host: &Host, read: impl FnOnce() -> Result<u64>) -> Result<Self> {
        let (before, start) = (host.sample()?, Instant::now());
        let bytes = read()?;
        let (seconds, after) = (start.elapsed().as_secs_f64(), host.sample()?);
        let (device_bytes, device_reads) =
            (after.read_bytes - before.read_bytes, after.reads - before.reads);
        Ok(Self { reader, bytes, seconds, device_bytes, device_reads })
    }

    /// What came from the broker's own memory earns nothing.
    fn share_of_bandwidth(&self, device: Device) -> f64 {
        let bandwidth = device.bytes_per_second() as f64;
        let for_operations = self.device_reads as f64 / device.operations_per_second() as f64;
        let seconds = self.seconds.max(self.device_bytes as f64 / bandwidth).max(for_operations);
        self.bytes.min(self.device_bytes) as f64 / seconds / bandwidth
    }

    fn cells(&self, device: Device) -> [String; 6] {
        let megabytes = self.bytes as f64 / 1e6;
        [
            self.reader.clone(),
            number(megabytes),
            number(megabytes / self.seconds),
            format!("{:.2}", self.device_bytes as f64 / self.bytes as f64),
            self.device_reads.to_string(),
            number(100.0 * self.share_of_bandwidth(device)),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_rode_on_a_burst_is_charged_what_the_device_can_sustain() {
        let share = |seconds, device_bytes, device_reads| {
            let reading = Reading {
                reader: String::new(),
                bytes: 10 << 20,
                seconds,
                device_bytes,
                device_reads,
            };
            (100.0 * reading.share_of_bandwidth(Device::Slow)).round()
        };
        assert_eq!(share(0.2, 10 << 20, 10), 50.0);
        assert_eq!(share(0.01, 40 << 20, 10), 25.0);
        assert_eq!(share(0.01, 10 << 20, 300), 10.0);
        assert_eq!(share(0.01, 0, 0), 0.0);
    }
}
