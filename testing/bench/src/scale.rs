//! The scale benchmark: the tidewater load on one machine, with moves going on all the time, while
//! one trouble after another strikes. Sizes and rates are scaled down; counts are not.

mod counters;
mod growth;
mod order;
mod overseer;
mod part;
mod runner;
mod seen;
mod sum;
mod trouble;

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Args, ValueEnum};
use hawser_harness::{Cluster, wait_for};
use serde::Serialize;
use tempfile::TempDir;

use crate::load::Load;
use crate::measurement::ACK_P99_LIMIT_MS;
use crate::table::{Table, name_of, number, publish};
use crate::usage::{Meter, proportional_mb};
pub use growth::Growth;
use order::Order;
pub use part::Part;
use runner::Runner;
use seen::{Figures, Seen};
pub use sum::Sum;
use trouble::{RACKS, Trouble, ZONES};

const FULL_SIZE_BROKERS: u16 = 150;
const BROKERS_PER_CORE: u16 = 5;
/// Each part has one connection for each of its producers, and a process may have 20,000.
const BROKERS_PER_PART: u16 = 40;
/// Each part creates its topic in one request.
const PARTITIONS_PER_PART: u32 = 6000;
/// By each part.
const MOVES_PER_SECOND: f64 = 5.0;
const IDLE_SPELL: Duration = Duration::from_secs(5);
const HEALING_PATIENCE: Duration = Duration::from_secs(300);

#[derive(Debug, Args)]
pub struct Scale {
    /// Each brings 12 disks, 400 replicas and 400 producers [default: 150, or what this machine
    /// takes]
    #[arg(long)]
    brokers: Option<u16>,
    /// Gives each producer this many partitions of its own. With 15, a broker leads 6,000.
    #[arg(long)]
    spread: Option<u32>,
    /// Events a second for each broker. Several rates are offered in turn, until a p99 is twice
    /// the limit of 100 ms.
    #[arg(long, value_delimiter = ',', default_value = "400")]
    rate_per_broker: Vec<f64>,
    /// How long each trouble is measured.
    #[arg(long, default_value_t = 8)]
    seconds: u64,
    /// [default: all]
    #[arg(long, value_delimiter = ',')]
    troubles: Vec<Trouble>,
    /// Where the disks are. One device cannot fsync for 1,800 disks, so the default is memory.
    #[arg(long, default_value = "/dev/shm")]
    data: PathBuf,
    /// Added to each read, write and fsync.
    #[arg(long, default_value_t = 1)]
    disk_delay_ms: u64,
    /// A setting for every node.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
}

#[derive(Debug, Serialize)]
struct Outcome {
    brokers: u16,
    start_s: f64,
    /// Until every partition is led and in sync.
    create_s: f64,
    idle_cores: f64,
    idle_gigabytes: f64,
    phases: Vec<Phase>,
}

#[derive(Debug, Serialize)]
struct Phase {
    trouble: Trouble,
    seen: Figures,
    cluster_cores: f64,
    controller_cores: f64,
    /// From the end of the phase until all is in sync again.
    healing_s: f64,
    /// The nodes' memory at the end, without their files.
    gigabytes: f64,
}

impl Scale {
    pub fn run(&self, out: &Path) -> Result<()> {
        let brokers = self.brokers.map_or_else(brokers_that_fit, Ok)?;
        let Load { partitions, producers, .. } = spread_out(Load::fleet(brokers), self.spread);
        eprintln!("{brokers} brokers, about {partitions} partitions, {producers} producers");
        let dir = TempDir::with_prefix_in("bench-", std::path::absolute(&self.data)?)?;

        let began = Instant::now();
        let mut cluster = self.start(brokers, dir.path())?;
        let start_s = began.elapsed().as_secs_f64();
        let began = Instant::now();
        let mut parts = self.start_parts(brokers, &cluster)?;
        parts.iter_mut().try_for_each(Runner::wait_for_topic)?;
        let create_s = began.elapsed().as_secs_f64();

        thread::sleep(IDLE_SPELL);
        let meter = Meter::start(cluster.nodes().iter().map(|node| node.pid));
        thread::sleep(IDLE_SPELL);
        let idle_cores = meter.read().cluster_cores;
        let idle_gigabytes = gigabytes_of(&cluster);
        eprintln!(
            "started in {start_s:.1} s, created in {create_s:.1} s; \
             idle: {idle_cores:.2} cores, {idle_gigabytes:.1} GB"
        );

        // The first phase opens the connections, and is not shown.
        self.phase(Trouble::Reconnect, self.rate_per_broker[0], &mut cluster, &mut parts)?;
        let mut all = Trouble::value_variants().to_vec();
        all.retain(|&it| it != Trouble::Zone);
        let troubles = if self.troubles.is_empty() { &all } else { &self.troubles };
        let mut phases: Vec<Phase> = Vec::new();
        for &rate in &self.rate_per_broker {
            if phases.iter().any(|it| it.seen.p99_ms > 2.0 * ACK_P99_LIMIT_MS) {
                break;
            }
            for &trouble in troubles {
                phases.push(self.phase(trouble, rate, &mut cluster, &mut parts)?);
            }
        }
        let outcome = Outcome { brokers, start_s, create_s, idle_cores, idle_gigabytes, phases };
        drop(parts);
        cluster.finish()?;
        publish(out, &format!("scale-{brokers}"), &outcome.table(), &outcome)
    }

    fn has_zones(&self) -> bool {
        self.troubles.contains(&Trouble::Zone)
    }

    fn start(&self, brokers: u16, dir: &Path) -> Result<Cluster> {
        let racks = if self.has_zones() { ZONES } else { RACKS };
        let builder = Cluster::builder().brokers(brokers).disks(12).racks(racks).dir(dir);
        crate::rig::with_settings(builder.set("testing.fault_injection", true), &self.settings)?
            .start()
    }

    fn start_parts(&self, brokers: u16, cluster: &Cluster) -> Result<Vec<Runner>> {
        let partitions = spread_out(Load::fleet(brokers), self.spread).partitions;
        let count =
            brokers.div_ceil(BROKERS_PER_PART).max(partitions.div_ceil(PARTITIONS_PER_PART) as u16);
        let count = count.min(brokers);
        let start = |place| {
            let share = brokers / count + u16::from(place < brokers % count);
            Runner::start(cluster.bootstrap(), share, self.spread)
        };
        (0..count).map(start).collect()
    }

    fn phase(
        &self,
        trouble: Trouble,
        rate_per_broker: f64,
        cluster: &mut Cluster,
        parts: &mut [Runner],
    ) -> Result<Phase> {
        trouble::slow_disks(cluster, self.disk_delay_ms)?;
        let order = Order {
            name: name_of(trouble),
            at: None,
            seconds: self.seconds,
            rate_per_broker,
            victims: trouble.victims(cluster),
            moves_per_second: if self.has_zones() { 0.0 } else { MOVES_PER_SECOND },
            stampede: trouble == Trouble::Reconnect,
        };
        parts.iter_mut().try_for_each(|part| part.begin(&order))?;
        parts.iter_mut().try_for_each(Runner::wait_until_measuring)?;
        let all = Meter::start(cluster.nodes().iter().map(|node| node.pid));
        let controllers = Meter::start(cluster.controllers().map(|node| node.pid));
        let end = Instant::now() + Duration::from_secs(self.seconds);
        trouble.strike(cluster, &order.victims)?;
        thread::sleep(end.saturating_duration_since(Instant::now()));
        let (cluster_cores, controller_cores) =
            (all.read().cluster_cores, controllers.read().cluster_cores);
        let seen = parts
            .iter_mut()
            .try_fold(Seen::default(), |all, part| part.finish().map(|seen| all.merge(seen)))?
            .figures();

        let began = Instant::now();
        trouble.mend(cluster, &order.victims)?;
        wait_for("the cluster to heal", HEALING_PATIENCE, || {
            cluster.hawser(&["status", "--bootstrap", cluster.bootstrap()]).ok()
        })?;
        let healing_s = began.elapsed().as_secs_f64();
        let phase = Phase {
            trouble,
            seen,
            cluster_cores,
            controller_cores,
            healing_s,
            gigabytes: gigabytes_of(cluster),
        };
        eprintln!("{}\n  {}", phase.cells().join("  "), phase.seen.slowest);
        Ok(phase)
    }
}

fn gigabytes_of(cluster: &Cluster) -> f64 {
    cluster.nodes().iter().filter_map(|it| proportional_mb(it.pid)).sum::<f64>() / 1e3
}

fn spread_out(load: Load, spread: Option<u32>) -> Load {
    let Some(each) = spread else { return load };
    Load { partitions: load.producers * each, partitions_per_producer: each, ..load }
}

fn brokers_that_fit() -> Result<u16> {
    let cores = u16::try_from(thread::available_parallelism()?.get()).unwrap_or(u16::MAX);
    let brokers = cores.saturating_mul(BROKERS_PER_CORE).clamp(RACKS, FULL_SIZE_BROKERS);
    if brokers < FULL_SIZE_BROKERS {
        eprintln!("this machine has {cores} cores, too few for {FULL_SIZE_BROKERS} brokers");
    }
    Ok(brokers)
}

impl Outcome {
    fn table(&self) -> Table {
        let mut table = Table::new([
            "trouble",
            "acked/s",
            "p99 ms",
            "untouched p99",
            "stall",
            "longest wait",
            "moves",
            "cores",
            "controllers",
            "healing s",
            "GB",
        ]);
        self.phases.iter().for_each(|phase| table.push(phase.cells()));
        table
    }
}

impl Phase {
    fn cells(&self) -> Vec<String> {
        let Self { ref seen, cluster_cores, controller_cores, healing_s, .. } = *self;
        let waits = [seen.p99_ms, seen.untouched_p99_ms, seen.stall_ms, seen.longest_ms];
        let figures = [seen.acknowledged_per_second].into_iter().chain(waits);
        let figures = figures.chain([
            seen.moves.into(),
            cluster_cores,
            controller_cores,
            healing_s,
            self.gigabytes,
        ]);
        [name_of(self.trouble)].into_iter().chain(figures.map(number)).collect()
    }
}
