//! The move benchmark: how fast a large, busy copy moves, and what that does to the fleet.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use hawser_harness::wait_for;
use serde::Serialize;

use crate::generator::{Generator, Pace, Second, Shared};
use crate::load::Load;
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, number};
use crate::{page_cache, traffic};

/// The fleet is measured this long before the move begins.
const CALM_SECONDS: u64 = 10;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Args)]
pub struct Move {
    /// The least size of the copy. The run needs room for six times as much, and for the fleet.
    #[arg(long, default_value_t = 5.0)]
    gigabytes: f64,
    /// What is written to the copy meanwhile.
    #[arg(long, default_value_t = 50.0)]
    megabytes_per_second: f64,
    /// Events a second of the fleet load.
    #[arg(long, default_value_t = 60_000.0)]
    rate: f64,
    /// How long the move is given.
    #[arg(long, default_value_t = 40)]
    seconds: u64,
    /// Empties the page cache of the history first.
    #[arg(long)]
    cold: bool,
    #[command(flatten)]
    rig: RigOptions,
}

#[derive(Debug, Serialize)]
struct Outcome {
    system: System,
    /// When the move began.
    gigabytes: f64,
    /// Infinite if it did not end in time.
    seconds: f64,
    fleet_p99_ms_before: f64,
    fleet_p99_ms_during: f64,
    own_p99_ms: f64,
    partitions_shrunk: usize,
    node_memory_mb: f64,
}

impl Move {
    pub fn run(&self, out: &Path) -> Result<()> {
        let outcomes: Vec<_> =
            self.rig.systems.iter().map(|&it| self.trial(it)).collect::<Result<_>>()?;
        let mut table = Table::new([
            "system",
            "GB",
            "seconds",
            "MB/s",
            "fleet p99 before",
            "during",
            "own p99",
            "shrunk",
            "node MB",
        ]);
        for it in &outcomes {
            let figures = [
                it.gigabytes,
                it.seconds,
                it.gigabytes * 1e3 / it.seconds,
                it.fleet_p99_ms_before,
                it.fleet_p99_ms_during,
                it.own_p99_ms,
                it.partitions_shrunk as f64,
                it.node_memory_mb,
            ];
            table.push([it.system.to_string()].into_iter().chain(figures.map(number)));
        }
        crate::publish(out, "move", &table, &outcomes)
    }

    fn trial(&self, system: System) -> Result<Outcome> {
        let (load, dir) = (Load::fleet(6), self.rig.scratch()?);
        let rig = Rig::start(system, &load, &self.rig, dir.path())?;
        let start = |load, retention| {
            traffic::generator(&rig, load, retention, traffic::STOCK_REQUEST_TIMEOUT)
        };
        let busy_load = Load { partitions: 1, producers: 1, ..load.clone().with_stock_segments() };
        let mut fleet = start(&load, traffic::SHORT_RETENTION)?;
        let mut busy = start(&busy_load, traffic::LONG_RETENTION)?;
        traffic::fill(&mut busy, self.gigabytes)?;
        if self.cold {
            page_cache::evict(dir.path())?;
        }
        traffic::warm_up(&rig, &mut fleet, Pace::PerSecond(self.rate))?;
        let outcome = self.measure(&rig, &mut fleet, &mut busy)?;
        rig.finish().map(|()| outcome)
    }

    fn measure(&self, rig: &Rig, fleet: &mut Generator, busy: &mut Generator) -> Result<Outcome> {
        let plan = |rate| traffic::plan(Pace::PerSecond(rate), CALM_SECONDS + self.seconds);
        let busy_rate = self.megabytes_per_second * 1e6 / busy.shared().load.event_bytes as f64;
        let mut moved = None;
        let (fleet, busy) = thread::scope(|scope| {
            let fleet = scope.spawn(|| traffic::measure(rig, fleet, plan(self.rate), |_| Ok(())));
            let busy = traffic::measure(rig, busy, plan(busy_rate), |shared| {
                self.move_a_follower(shared).map(|it| moved = Some(it))
            });
            (fleet.join().expect("the fleet panicked"), busy)
        });
        let ((fleet, tally), (busy, _)) = (fleet?, busy?);
        let (gigabytes, seconds) = moved.expect("the run succeeded");
        let (before, after) = tally.seconds.split_at(CALM_SECONDS as usize);
        let during = &after[..after.len().min(seconds.ceil() as usize)];
        Ok(Outcome {
            system: rig.system,
            gigabytes,
            seconds,
            fleet_p99_ms_before: Second::sum(before).ack_ms(0.99),
            fleet_p99_ms_during: Second::sum(during).ack_ms(0.99),
            own_p99_ms: busy.ack_p99_ms,
            partitions_shrunk: fleet.unrest.shrunk + busy.unrest.shrunk,
            node_memory_mb: fleet.usage.node_memory_mb,
        })
    }

    /// Returns the copy's size in gigabytes, and the seconds that it took.
    fn move_a_follower(&self, shared: &Shared) -> Result<(f64, f64)> {
        thread::sleep(Duration::from_secs(CALM_SECONDS));
        let mut layout = shared.admin.layout(&shared.topic)?;
        let mut holders = layout.partitions.remove(0).replica_nodes;
        let target = layout.brokers.into_keys().find(|broker| !holders.contains(broker));
        holders[2] = target.context("every broker holds the copy")?;
        let (gigabytes, start) = (shared.gigabytes_acknowledged(), Instant::now());
        shared.admin.reassign(&shared.topic, &[(0, holders.clone())])?;
        let seconds = wait_for("the move", Duration::from_secs(self.seconds), || {
            thread::sleep(LOOK_INTERVAL);
            let in_sync = shared.admin.layout(&shared.topic).ok()?.partitions.remove(0).isr_nodes;
            in_sync.contains(&holders[2]).then(|| start.elapsed().as_secs_f64())
        });
        Ok((gigabytes, seconds.unwrap_or(f64::INFINITY)))
    }
}
