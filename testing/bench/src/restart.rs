//! The restart benchmark: how soon a broker with 400 replicas is back after `kill -9` under load.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use hawser_harness::wait_until;
use rustix::process::Signal;
use serde::Serialize;

use crate::generator::{Pace, Plan, Shared};
use crate::load::Load;
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, number, publish};
use crate::usage::resident_mb;
use crate::{page_cache, traffic};

const VICTIM: u32 = 1;
const LOAD_SECONDS: u64 = 8;

#[derive(Debug, Args)]
pub struct Restart {
    /// The sizes of its log at which the broker is killed, rising. Three brokers each hold as much.
    #[arg(long, value_delimiter = ',', default_value = "1,10")]
    gigabytes: Vec<f64>,
    /// Events a second while it is killed and comes back.
    #[arg(long, default_value_t = 30_000.0)]
    rate: f64,
    /// Empties the page cache of its files first, as a reboot would.
    #[arg(long)]
    cold: bool,
    #[command(flatten)]
    rig: RigOptions,
}

/// Both times count from the start of the new process.
#[derive(Debug, Serialize)]
struct Outcome {
    system: System,
    gigabytes: f64,
    ready: Duration,
    all_in_sync: Duration,
    /// Resident, just before it was killed and once it is in sync again.
    megabytes: [f64; 2],
}

impl Restart {
    pub fn run(&self, out: &Path) -> Result<()> {
        let mut outcomes = Vec::new();
        for &system in &self.rig.systems {
            outcomes.extend(self.trial(system)?);
        }
        let mut table =
            Table::new(["system", "GB", "ready, s", "all in sync, s", "MB before", "MB after"]);
        for it in &outcomes {
            let figures = [it.gigabytes, it.ready.as_secs_f64(), it.all_in_sync.as_secs_f64()];
            let cells =
                figures.map(|it| format!("{it:.2}")).into_iter().chain(it.megabytes.map(number));
            table.push([it.system.to_string()].into_iter().chain(cells));
        }
        publish(out, "restart", &table, &outcomes)
    }

    fn trial(&self, system: System) -> Result<Vec<Outcome>> {
        let (load, dir) = (Load::fleet(3).with_stock_segments(), self.rig.scratch()?);
        let mut rig = Rig::start(system, &load, &self.rig, dir.path())?;
        let mut generator = traffic::generator(
            &rig,
            &load,
            traffic::LONG_RETENTION,
            traffic::STOCK_REQUEST_TIMEOUT,
        )?;
        let plan = Plan {
            grace: Duration::ZERO,
            ..traffic::plan(Pace::PerSecond(self.rate), LOAD_SECONDS)
        };
        let mut outcomes = Vec::new();
        for &gigabytes in &self.gigabytes {
            traffic::fill(&mut generator, gigabytes)?;
            let (_, outcome) =
                generator.run(plan, |shared| self.bounce(&mut rig, dir.path(), shared))?;
            outcomes.push(outcome);
        }
        rig.finish().map(|()| outcomes)
    }

    fn bounce(&self, rig: &mut Rig, dir: &Path, shared: &Shared) -> Result<Outcome> {
        let resident = |rig: &Rig| resident_mb(rig.pid(VICTIM)?).context("the broker has ended");
        let before = resident(rig)?;
        rig.signal(VICTIM, Signal::KILL)?;
        let gigabytes = shared.gigabytes_acknowledged();
        // Or else its old place in the ISRs would be taken for its return.
        wait_until("the cluster to miss the broker", || {
            let layout = shared.admin.layout(&shared.topic);
            layout.is_ok_and(|it| it.partitions.iter().all(|it| it.isr_nodes.len() < 3))
        })?;
        if self.cold {
            page_cache::evict(&dir.join(format!("node-{VICTIM}")))?;
        }
        let start = Instant::now();
        rig.restart(VICTIM, |_| {})?;
        let ready = start.elapsed();
        shared.admin.wait_until_in_sync(&shared.topic)?;
        let (all_in_sync, megabytes) = (start.elapsed(), [before, resident(rig)?]);
        Ok(Outcome { system: rig.system, gigabytes, ready, all_in_sync, megabytes })
    }
}
