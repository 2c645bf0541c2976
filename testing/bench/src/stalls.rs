//! The stall benchmark: how long writes wait when a broker or a disk fails under the fleet load.
//!
//! Each fault gets a new cluster. Two Java producers watch it: one as it comes, and one that gives
//! up on a silent broker after a second.

mod fault;
mod probe;

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Args, ValueEnum};
use serde::Serialize;

use self::fault::{Fault, Trap, VICTIM};
use self::probe::Probe;
use crate::generator::{Pace, Plan, Shared};
use crate::load::Load;
use crate::rig::{Rig, RigOptions, System, in_own_thread};
use crate::table::{Table, name_of, publish};
use crate::traffic;

const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
const SHORT_TIMEOUTS: &[&str] = &[
    "request.timeout.ms=1000",
    "socket.connection.setup.timeout.ms=1000",
    "socket.connection.setup.timeout.max.ms=1000",
];
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A probe with nothing unanswered for this long is flowing.
const FLOWING_MS: u64 = 250;
/// Longer than the stock request timeout. A stall that reaches it may have gone on for ever.
const LONGEST_WATCH: Duration = Duration::from_secs(40);

#[derive(Debug, Args)]
pub struct Stalls {
    /// [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Events a second of the fleet load.
    #[arg(long, default_value_t = 60_000.0)]
    rate: f64,
    /// How long the load goes on after the fault.
    #[arg(long, default_value_t = 8)]
    seconds: u64,
    /// Leaves out the producer with stock timeouts, which waits 30 s for a silent broker.
    #[arg(long)]
    short_timeouts_only: bool,
    #[command(flatten)]
    rig: RigOptions,
}

/// The longest waits, in milliseconds.
#[derive(Debug, Serialize)]
struct Outcome {
    system: System,
    fault: Fault,
    short_timeouts: Waits,
    stock_timeouts: Option<Waits>,
    /// The longest that a partition acknowledged none of the load, whose timeout is short.
    load: u64,
}

#[derive(Clone, Copy, Debug, Serialize)]
struct Waits {
    /// Among the partitions that the victim led.
    led: u64,
    others: u64,
}

impl Stalls {
    pub fn run(&self, out: &Path) -> Result<()> {
        self.rig.prepare_for_sandbox()?;
        hawser_stock::java()?;
        let faults = if self.faults.is_empty() { Fault::value_variants() } else { &self.faults };
        let mut outcomes = Vec::new();
        for &fault in faults {
            for &system in &self.rig.systems {
                outcomes.push(in_own_thread(|| self.trial(system, fault, out))?);
            }
        }
        publish(out, "stalls", &table(&outcomes), &outcomes)
    }

    fn trial(&self, system: System, fault: Fault, out: &Path) -> Result<Outcome> {
        let (load, dir) = (Load::fleet(6), self.rig.scratch()?);
        let trap = Trap::set(fault, dir.path())?;
        let mut rig = Rig::start(system, &load, &self.rig, dir.path())?;
        trap.arm(&mut rig)?;
        let mut generator =
            traffic::generator(&rig, &load, traffic::LONG_RETENTION, SHORT_TIMEOUT)?;
        let start_probe = |settings, name| {
            let log = out.join(format!("probe-{name}.log"));
            Probe::start(&rig.bootstrap(), generator.shared(), settings, &log)
        };
        let mut probes = vec![start_probe(SHORT_TIMEOUTS, "short")?];
        if !self.short_timeouts_only {
            probes.push(start_probe(&[], "stock")?);
        }
        let pace = Pace::PerSecond(self.rate);
        traffic::warm_up(&rig, &mut generator, pace)?;
        let plan = Plan { grace: LONGEST_WATCH, ..traffic::plan(pace, self.seconds) };
        let (tally, waits) =
            generator.run(plan, |shared| self.watch(&rig, &trap, &mut probes, shared))?;
        let (short_timeouts, stock_timeouts) = (waits[0], waits.get(1).copied());
        let outcome = Outcome {
            system,
            fault,
            short_timeouts,
            stock_timeouts,
            load: tally.worst_stall / 1000,
        };
        eprintln!(
            "{system}: {fault:?} stalled writes for {} ms",
            short_timeouts.led.max(short_timeouts.others)
        );
        drop(probes);
        rig.finish().map(|()| outcome)
    }

    /// Springs the trap, and waits until writes flow again.
    fn watch(
        &self,
        rig: &Rig,
        trap: &Trap,
        probes: &mut [Probe],
        shared: &Shared,
    ) -> Result<Vec<Waits>> {
        let layout = shared.admin.layout(&shared.topic)?;
        let was_led =
            Vec::from_iter(layout.partitions.iter().map(|it| it.leader_id.0 == VICTIM as i32));
        probes.iter_mut().try_for_each(Probe::forget)?;
        trap.spring(rig)?;
        let start = Instant::now();
        thread::sleep(Duration::from_secs(self.seconds));
        while !are_flowing(probes)? && start.elapsed() < LONGEST_WATCH {
            thread::sleep(POLL_INTERVAL);
        }
        trap.release();
        let worst = |probe: &Probe, led: bool| {
            let waits = probe.worst.iter().zip(&was_led).filter(|(_, was_led)| **was_led == led);
            waits.fold(0, |worst, (&wait, _)| wait.max(worst))
        };
        Ok(probes
            .iter()
            .map(|it| Waits { led: worst(it, true), others: worst(it, false) })
            .collect())
    }
}

fn are_flowing(probes: &mut [Probe]) -> Result<bool> {
    probes.iter_mut().try_fold(true, |all, probe| Ok(all & (probe.poll()? < FLOWING_MS)))
}

fn table(outcomes: &[Outcome]) -> Table {
    let mut table =
        Table::new(["fault", "system", "led ms", "others", "stock: led", "others", "load"]);
    for &Outcome { system, fault, short_timeouts: short, stock_timeouts: stock, load } in outcomes {
        let waits = [
            Some(short.led),
            Some(short.others),
            stock.map(|it| it.led),
            stock.map(|it| it.others),
            Some(load),
        ];
        let waits = waits.map(|wait| wait.map_or_else(String::new, |wait| wait.to_string()));
        table.push([name_of(fault), name_of(system)].into_iter().chain(waits));
    }
    table
}
