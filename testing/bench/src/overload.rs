//! The overload benchmark: what a modest bystander feels when others offer far too much.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use serde::Serialize;

use crate::generator::{Pace, Second};
use crate::load::Load;
use crate::measurement::{ACK_P99_LIMIT_MS, Measurement};
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, number, publish};
use crate::traffic::{self, LONG_RETENTION, SHORT_RETENTION, STOCK_REQUEST_TIMEOUT};

/// The bystander is measured this long before the flood begins.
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

impl Overload {
    /// In all. Each of its producers asks for less than any of the fleet's.
    const BYSTANDER_RATE: f64 = 500.0;

    pub fn run(&self, out: &Path) -> Result<()> {
        let trials = self.rig.systems.iter().map(|&system| self.trial(system));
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
