//! The replay benchmark: what the fleet feels of readers that go through cold history.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use serde::Serialize;

use crate::generator::{Generator, Pace, Second, replay};
use crate::load::Load;
use crate::measurement::Measurement;
use crate::page_cache;
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, number, publish};
use crate::traffic::{self, LONG_RETENTION, SHORT_RETENTION, STOCK_REQUEST_TIMEOUT};

/// The fleet is measured this long before the readers begin.
const CALM_SECONDS: u64 = 8;

#[derive(Debug, Args)]
pub struct Replay {
    /// Events a second of the fleet load.
    #[arg(long, default_value_t = 60_000.0)]
    rate: f64,
    /// The size of the history.
    #[arg(long, default_value_t = 4.0)]
    gigabytes: f64,
    /// Each reads its own share of it, again and again, as fast as it is served.
    #[arg(long, default_value_t = 4)]
    readers: usize,
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    #[command(flatten)]
    rig: RigOptions,
}

#[derive(Debug, Serialize)]
struct Replayed {
    system: System,
    megabytes_per_second: f64,
    p99_ms_before: f64,
    p99_ms_during: f64,
    fleet: Measurement,
}

impl Replay {
    const EVICT_EVERY: Duration = Duration::from_secs(1);

    pub fn run(&self, out: &Path) -> Result<()> {
        let trials = self.rig.systems.iter().map(|&system| self.trial(system));
        let outcomes: Vec<_> = trials.collect::<Result<_>>()?;
        let mut table =
            Table::new(["system", "replayed MB/s", "fleet p99 before", "during", "node MB"]);
        for it in &outcomes {
            let memory = it.fleet.usage.node_memory_mb;
            let figures = [it.megabytes_per_second, it.p99_ms_before, it.p99_ms_during, memory];
            table.push([it.system.to_string()].into_iter().chain(figures.map(number)));
        }
        publish(out, "replay", &table, &outcomes)
    }

    fn trial(&self, system: System) -> Result<Replayed> {
        let (load, dir) = (Load::fleet(6), self.rig.scratch()?);
        let rig = Rig::start(system, &load, &self.rig, dir.path())?;
        let mut fleet = traffic::generator(&rig, &load, SHORT_RETENTION, STOCK_REQUEST_TIMEOUT)?;
        let mut archives = Vec::new();
        for _ in 0..self.readers {
            let load = Load { partitions: 1, producers: 1, ..load.clone().with_stock_segments() };
            let mut it = traffic::generator(&rig, &load, LONG_RETENTION, STOCK_REQUEST_TIMEOUT)?;
            traffic::fill(&mut it, self.gigabytes / self.readers as f64)?;
            archives.push(it);
        }
        let history = page_cache::evict(dir.path())?;
        traffic::warm_up(&rig, &mut fleet, Pace::PerSecond(self.rate))?;

        let plan = traffic::plan(Pace::PerSecond(self.rate), CALM_SECONDS + self.seconds);
        let mut bytes = 0;
        let (fleet, tally) = traffic::measure(&rig, &mut fleet, plan, |_| {
            thread::sleep(Duration::from_secs(CALM_SECONDS));
            bytes = self.replay_cold(&archives, &history)?;
            Ok(())
        })?;
        rig.finish()?;
        let (before, during) = tally.seconds.split_at(CALM_SECONDS as usize);
        Ok(Replayed {
            system,
            megabytes_per_second: bytes as f64 / 1e6 / self.seconds as f64,
            p99_ms_before: Second::sum(before).ack_ms(0.99),
            p99_ms_during: Second::sum(during).ack_ms(0.99),
            fleet,
        })
    }

    /// Keeps emptying the page cache of the history, so that every pass goes to the device.
    fn replay_cold(&self, archives: &[Generator], history: &[PathBuf]) -> Result<u64> {
        let duration = Duration::from_secs(self.seconds);
        thread::scope(|scope| {
            let shares = archives.iter().map(Generator::shared);
            let readers =
                Vec::from_iter(shares.map(|it| scope.spawn(move || replay(it, duration))));
            while !readers.iter().all(|reader| reader.is_finished()) {
                thread::sleep(Self::EVICT_EVERY);
                page_cache::evict_again(history)?;
            }
            Ok(readers.into_iter().map(|reader| reader.join().expect("a reader panicked")).sum())
        })
    }
}
