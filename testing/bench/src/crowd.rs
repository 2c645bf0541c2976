//! The crowd benchmark: every producer writes to every partition, so that each of three brokers
//! must remember them all. It measures the memory, and the waits while the tables grow, while they
//! are saved, and while a broker is killed and started again under load.

mod stampede;
mod writers;

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use rustix::process::Signal;
use serde::Serialize;

use crate::admin::Admin;
use crate::load::Load;
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, number, publish};
use crate::usage::resident_mb;
pub use stampede::Stampede;
use writers::Writers;

const VICTIM: u32 = 1;
const SPELL: Duration = Duration::from_secs(20);
/// Batches a second: what one of Tidewater's brokers appends, as leader and as follower.
const STEADY_RATE: f64 = 30_000.0;
/// Keeps a run within a few gigabytes of disk.
const RETENTION: [(&str, u64); 2] = [("retention.ms", 30_000), ("segment.bytes", 1 << 20)];

#[derive(Debug, Args)]
pub struct Crowd {
    #[arg(long, default_value_t = 60_000)]
    producers: usize,
    #[arg(long, default_value_t = 400)]
    partitions: u32,
    /// How many times, at first, some producer writes to every partition. With a thousand
    /// producers, the same turns show what the load costs apart from the crowd.
    #[arg(long, default_value_t = 60_000)]
    turns: usize,
    /// Batches a second, while the producers first write.
    #[arg(long, default_value_t = 100_000.0)]
    rate: f64,
    #[command(flatten)]
    rig: RigOptions,
}

#[derive(Debug, Serialize)]
struct Phase {
    system: System,
    name: &'static str,
    /// Of one producer's write to every partition: the median, p99, p99.9 and the longest.
    write_ms: [f64; 4],
    /// All of the victim's memory at the end, divided by the entries.
    bytes_per_entry: f64,
    /// From the victim's start until it serves, and until all its replicas are in sync.
    restart_s: Option<[f64; 2]>,
}

impl Crowd {
    pub fn run(&self, out: &Path) -> Result<()> {
        let mut phases = Vec::new();
        for &system in &self.rig.systems {
            phases.extend(self.trial(system)?);
        }
        let waits = ["p50 ms", "p99", "p99.9", "longest"];
        let rest = ["B/entry", "serves after s", "in sync after s"];
        let mut table = Table::new(["system", "phase"].into_iter().chain(waits).chain(rest));
        for it in &phases {
            let figures = it.write_ms.into_iter().chain([it.bytes_per_entry]).map(number);
            let restart = it.restart_s.map(|it| it.map(number)).unwrap_or_default();
            let names = [it.system.to_string(), it.name.into()];
            table.push(names.into_iter().chain(figures).chain(restart));
        }
        publish(out, "crowd", &table, &phases)
    }

    fn trial(&self, system: System) -> Result<Vec<Phase>> {
        let (load, dir) = (Load { disks: 12, ..Load::fleet(3) }, self.rig.scratch()?);
        let mut rig = Rig::start(system, &load, &self.rig, dir.path())?;
        let admin = Admin::new(&rig.bootstrap())?;
        let topic = admin.create_topic("crowd", self.partitions, &RETENTION)?;
        let mut writers = Writers::new(&admin, &topic, self.producers)?;
        let [first, steady] = [self.rate, STEADY_RATE].map(|it| it / f64::from(self.partitions));

        let waits = writers.begin(self.turns.max(self.producers), first)?;
        let mut phases = vec![self.phase("tables grow", &rig, waits, None)];
        let (waits, ()) = writers.go_on(steady, || {
            sleep(SPELL);
            Ok(())
        })?;
        phases.push(self.phase("steady", &rig, waits, None));
        let (waits, ()) =
            writers.go_on(steady, || rig.signal(VICTIM, Signal::KILL).map(|()| sleep(SPELL)))?;
        phases.push(self.phase("a broker is killed", &rig, waits, None));
        let (waits, restart_s) = writers.go_on(steady, || {
            let start = Instant::now();
            rig.restart(VICTIM, |_| {})?;
            let serves_s = start.elapsed().as_secs_f64();
            admin.wait_until_in_sync(&topic)?;
            let in_sync_s = start.elapsed().as_secs_f64();
            sleep(SPELL);
            Ok([serves_s, in_sync_s])
        })?;
        phases.push(self.phase("it starts again", &rig, waits, Some(restart_s)));

        // So that the restarted broker leads some, and must know the retries from what it loaded.
        rig.signal(VICTIM + 1, Signal::KILL)?;
        writers.repeat_sample()?;
        Ok(phases)
    }

    fn phase(
        &self,
        name: &'static str,
        rig: &Rig,
        mut waits: Vec<Duration>,
        restart_s: Option<[f64; 2]>,
    ) -> Phase {
        waits.sort_unstable();
        let at =
            |share: f64| waits[((waits.len() - 1) as f64 * share) as usize].as_secs_f64() * 1e3;
        let pid = rig.pids().into_iter().find(|&(id, _)| id == VICTIM).map(|(_, pid)| pid);
        let entries = self.producers as f64 * f64::from(self.partitions);
        let bytes_per_entry = pid.and_then(resident_mb).unwrap_or_default() * 1e6 / entries;
        let write_ms = [0.5, 0.99, 0.999, 1.0].map(at);
        eprintln!("{name}: waits {write_ms:.0?} ms, {bytes_per_entry:.0} bytes an entry");
        Phase { system: rig.system, name, write_ms, bytes_per_entry, restart_s }
    }
}
