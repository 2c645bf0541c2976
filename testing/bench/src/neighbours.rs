//! What a well-behaved producer feels of its neighbours: too many writers, or readers of history.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use serde::Serialize;

use crate::generator::{Generator, Pace, Second, replay};
use crate::load::Load;
use crate::measurement::{ACK_P99_LIMIT_MS, Measurement};
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, number};
use crate::traffic::{self, LONG_RETENTION, SHORT_RETENTION, STOCK_REQUEST_TIMEOUT};
use crate::{in_own_thread, page_cache, publish};

/// The bystander is measured this long before the neighbours begin.
const CALM_SECONDS: u64 = 8;

#[derive(Debug, Args)]
pub struct Overload {
    /// Events a second to offer. Give twice the highest rate.
    #[arg(long)]
    rate: f64,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// How long the bystander is watched afterwards.
    #[arg(long, default_value_t = 15)]
    aftermath: u64,
    #[command(flatten)]
    rig: RigOptions,
}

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
struct Overloaded {
    system: System,
    flood: Measurement,
    bystander: Measurement,
    bystander_p99_ms_before: f64,
    bystander_p50_ms_during: f64,
    bystander_p99_ms_during: f64,
    /// From the flood's end until what its producers had already sent is answered and read.
    seconds_to_drain: usize,
    /// From then until the bystander's p99 is within the limit for good.
    /// Infinite if the watch ended first.
    seconds_to_recover: f64,
}

#[derive(Debug, Serialize)]
struct Replayed {
    system: System,
    megabytes_per_second: f64,
    p99_ms_before: f64,
    p99_ms_during: f64,
    fleet: Measurement,
}

impl Overload {
    /// In all. Each of its producers asks for less than any of the fleet's.
    const BYSTANDER_RATE: f64 = 500.0;

    pub fn run(&self, out: &Path) -> Result<()> {
        let trials = self.rig.systems.iter().map(|&system| in_own_thread(|| self.trial(system)));
        let outcomes: Vec<_> = trials.collect::<Result<_>>()?;
        let mut table = Table::new([
            "system",
            "offered/s",
            "acked/s",
            "new epochs",
            "shrunk",
            "node MB",
            "bystander p99 before",
            "p50 during",
            "p99 during",
            "drained in s",
            "then recovered in",
        ]);
        for it in &outcomes {
            let unrest = [it.flood.unrest, it.bystander.unrest];
            let figures = [
                it.flood.offered_per_second,
                it.flood.acknowledged_per_second,
                unrest.iter().map(|it| it.new_epochs as f64).sum(),
                unrest.iter().map(|it| it.shrunk as f64).sum(),
                it.bystander.usage.node_memory_mb,
                it.bystander_p99_ms_before,
                it.bystander_p50_ms_during,
                it.bystander_p99_ms_during,
                it.seconds_to_drain as f64,
                it.seconds_to_recover,
            ];
            table.push([it.system.to_string()].into_iter().chain(figures.map(number)));
        }
        publish(out, "overload", &table, &outcomes)
    }

    fn trial(&self, system: System) -> Result<Overloaded> {
        let (load, dir) = (Load::fleet(6), self.rig.scratch()?);
        let rig = Rig::start(system, &load, &self.rig, dir.path())?;
        // Readers of the flood may fall far behind, and must still find every event.
        let mut flood =
            traffic::generator(&rig, &load, 2 * SHORT_RETENTION, STOCK_REQUEST_TIMEOUT)?;
        let modest = Load { partitions: 48, producers: 240, zipf_exponent: 0.0, ..load.clone() };
        let mut bystander =
            traffic::generator(&rig, &modest, LONG_RETENTION, STOCK_REQUEST_TIMEOUT)?;
        traffic::warm_up(&rig, &mut flood, Pace::PerSecond(self.rate / 4.0))?;

        let plan = traffic::plan(Pace::PerSecond(self.rate), self.seconds);
        let onset = CALM_SECONDS as usize;
        let end = onset + (plan.lead_in.as_secs() + self.seconds) as usize;
        let watch =
            traffic::plan(Pace::PerSecond(Self::BYSTANDER_RATE), end as u64 + self.aftermath);
        let mut flooded = None;
        let (bystander, tally) = traffic::measure(&rig, &mut bystander, watch, |_| {
            let start = Instant::now();
            thread::sleep(Duration::from_secs(CALM_SECONDS));
            let (flood, _) = traffic::measure(&rig, &mut flood, plan, |_| Ok(()))?;
            flooded = Some((flood, start.elapsed().as_secs() as usize));
            Ok(())
        })?;
        rig.finish()?;
        let (flood, drained) = flooded.expect("the run succeeded");
        let afterwards = tally.seconds.get(drained..).unwrap_or_default();
        let during = Second::sum(&tally.seconds[onset..end]);
        let is_late = |second: &Second| second.ack_ms(0.99) > ACK_P99_LIMIT_MS;
        Ok(Overloaded {
            system,
            flood,
            bystander,
            bystander_p99_ms_before: Second::sum(&tally.seconds[..onset]).ack_ms(0.99),
            bystander_p50_ms_during: during.ack_ms(0.5),
            bystander_p99_ms_during: during.ack_ms(0.99),
            seconds_to_drain: drained - end,
            seconds_to_recover: match afterwards.last().is_none_or(is_late) {
                true => f64::INFINITY,
                false => afterwards.iter().rposition(is_late).map_or(0.0, |last| last as f64 + 1.0),
            },
        })
    }
}

impl Replay {
    const EVICT_EVERY: Duration = Duration::from_secs(1);

    pub fn run(&self, out: &Path) -> Result<()> {
        let trials = self.rig.systems.iter().map(|&system| in_own_thread(|| self.trial(system)));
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
