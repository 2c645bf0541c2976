//! The move benchmark: how fast a large, busy replica moves, and what that does to the fleet.

mod device;

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use hawser_harness::{Sandbox, wait_for};
use kafka_protocol::messages::BrokerId;
use serde::Serialize;

use self::device::Device;
use crate::generator::{Generator, Pace, Second, Shared, read_back};
use crate::link::Link;
use crate::load::{Load, LoadName};
use crate::rig::{Rig, RigOptions, System, in_own_thread};
use crate::table::{Table, number, publish};
use crate::traffic;

/// The fleet is measured this long before the move begins.
const CALM_SECONDS: u64 = 10;
/// Which of the three replicas moves: a follower.
const MOVED: usize = 2;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Args)]
pub struct Move {
    /// The least size of the replica. The run needs room for six times as much, and for the fleet.
    #[arg(long, default_value_t = 5.0)]
    gigabytes: f64,
    /// What is written to the replica meanwhile.
    #[arg(long, default_value_t = 50.0)]
    megabytes_per_second: f64,
    /// What the other partitions are doing.
    #[arg(long, default_value = "fleet")]
    load: LoadName,
    /// Events a second of that load.
    #[arg(long, default_value_t = 60_000.0)]
    rate: f64,
    /// How long the move is given.
    #[arg(long, default_value_t = 40)]
    seconds: u64,
    /// Empties the page cache of the history first.
    #[arg(long)]
    cold: bool,
    /// Narrows the link into the new replica's broker until it has only this share to spare beyond
    /// the live traffic, the new replica's included. Needs root, and works on Hawser alone.
    #[arg(long, value_name = "SHARE")]
    link_spare: Option<f64>,
    /// The same for that broker's writes to its disks.
    #[arg(long, value_name = "SHARE", conflicts_with = "link_spare")]
    disk_spare: Option<f64>,
    #[command(flatten)]
    rig: RigOptions,
}

/// What all the traffic into the new replica's broker must pass.
trait Bottleneck {
    /// Watches for a while. Returns the bytes a second that it will carry once the new replica
    /// takes its live stream.
    fn live_need(&self, watch: Duration, stream_bytes_per_second: f64) -> Result<f64>;
    fn cap(&self, bytes_per_second: f64) -> Result<()>;
}

impl Bottleneck for Link {
    fn live_need(&self, watch: Duration, stream_bytes_per_second: f64) -> Result<f64> {
        let before = self.bytes_carried()?;
        thread::sleep(watch);
        Ok((self.bytes_carried()? - before) / watch.as_secs_f64() + stream_bytes_per_second)
    }

    fn cap(&self, bytes_per_second: f64) -> Result<()> {
        self.narrow(bytes_per_second)
    }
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
    new_epochs: usize,
    node_memory_mb: f64,
    fleet_p99_ms_by_second: Vec<f64>,
}

impl Move {
    pub fn run(&self, out: &Path) -> Result<()> {
        if self.link_spare.is_some() {
            self.rig.prepare_for_sandbox()?;
        }
        let outcomes: Vec<_> = self
            .rig
            .systems
            .iter()
            .map(|&it| in_own_thread(|| self.trial(it)))
            .collect::<Result<_>>()?;
        let mut table = Table::new([
            "system",
            "GB",
            "seconds",
            "MB/s",
            "fleet p99 before",
            "during",
            "own p99",
            "shrunk",
            "new epochs",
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
                it.new_epochs as f64,
                it.node_memory_mb,
            ];
            table.push([it.system.to_string()].into_iter().chain(figures.map(number)));
        }
        publish(out, "move", &table, &outcomes)
    }

    fn trial(&self, system: System) -> Result<Outcome> {
        let (load, dir) = (self.load.load(6), self.rig.scratch()?);
        let sandbox = self.link_spare.map(|_| Sandbox::enter()).transpose()?;
        let rig = Rig::start(system, &load, &self.rig, dir.path())?;
        let start = |load: &Load, retention| {
            traffic::generator(&rig, load, retention, traffic::STOCK_REQUEST_TIMEOUT)
        };
        let busy_load = Load { partitions: 1, producers: 1, ..load.clone().with_stock_segments() };
        let mut fleet = match self.rig.has_device_for_each_broker() {
            true => start(&load.clone().with_stock_segments(), traffic::LONG_RETENTION)?,
            false => start(&load, traffic::SHORT_RETENTION)?,
        };
        let mut busy = start(&busy_load, traffic::LONG_RETENTION)?;
        traffic::fill(&mut busy, self.gigabytes)?;
        if self.cold {
            rig.evict_page_cache(dir.path())?;
        }
        traffic::warm_up(&rig, &mut fleet, Pace::PerSecond(self.rate))?;
        let (holders, leaver) = with_a_follower_replaced(busy.shared())?;
        let target = holders[MOVED].0.cast_unsigned();
        let bottleneck: Option<Box<dyn Bottleneck>> = match (sandbox, self.disk_spare) {
            (Some(sandbox), _) => Some(Box::new(Link::to(&sandbox, &[rig.peer_port(target)?])?)),
            (None, Some(_)) => {
                Some(Box::new(Device::under(dir.path(), rig.pid(target)?, rig.pid(leaver)?)?))
            }
            (None, None) => None,
        };
        let outcome = self.measure(&rig, &mut fleet, &mut busy, &holders, bottleneck.as_deref())?;
        read_back(busy.shared(), 0)?;
        rig.finish().map(|()| outcome)
    }

    fn measure(
        &self,
        rig: &Rig,
        fleet: &mut Generator,
        busy: &mut Generator,
        holders: &[BrokerId],
        bottleneck: Option<&dyn Bottleneck>,
    ) -> Result<Outcome> {
        let plan = |rate| traffic::plan(Pace::PerSecond(rate), CALM_SECONDS + self.seconds);
        let busy_rate = self.megabytes_per_second * 1e6 / busy.shared().load.event_bytes as f64;
        let mut moved = None;
        let (fleet, busy) = thread::scope(|scope| {
            let fleet = scope.spawn(|| traffic::measure(rig, fleet, plan(self.rate), |_| Ok(())));
            let busy = traffic::measure(rig, busy, plan(busy_rate), |shared| {
                self.bide(bottleneck)?;
                self.time_move(shared, holders).map(|it| moved = Some(it))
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
            new_epochs: fleet.unrest.new_epochs + busy.unrest.new_epochs,
            node_memory_mb: fleet.usage.node_memory_mb,
            fleet_p99_ms_by_second: fleet.ack_p99_ms_by_second,
        })
    }

    /// Lets the calm pass, and then narrows the bottleneck to fit what it carried meanwhile.
    fn bide(&self, bottleneck: Option<&dyn Bottleneck>) -> Result<()> {
        let calm = Duration::from_secs(CALM_SECONDS);
        let Some((bottleneck, spare)) = bottleneck.zip(self.link_spare.or(self.disk_spare)) else {
            thread::sleep(calm);
            return Ok(());
        };
        let live = bottleneck.live_need(calm, self.megabytes_per_second * 1e6)?;
        eprintln!("there is {:.1} MB/s to spare beyond {:.1}", live * spare / 1e6, live / 1e6);
        bottleneck.cap(live * (1.0 + spare))
    }

    /// Returns the replica's size in gigabytes, and the seconds that it took.
    fn time_move(&self, shared: &Shared, holders: &[BrokerId]) -> Result<(f64, f64)> {
        let (gigabytes, start) = (shared.gigabytes_acknowledged(), Instant::now());
        shared.admin.reassign(&shared.topic, &[(0, holders.to_vec())])?;
        let seconds = wait_for("the move", Duration::from_secs(self.seconds), || {
            thread::sleep(LOOK_INTERVAL);
            let in_sync = shared.admin.layout(&shared.topic).ok()?.partitions.remove(0).isr_nodes;
            in_sync.contains(&holders[MOVED]).then(|| start.elapsed().as_secs_f64())
        });
        Ok((gigabytes, seconds.unwrap_or(f64::INFINITY)))
    }
}

/// Returns the new holders, and the broker that leaves.
fn with_a_follower_replaced(shared: &Shared) -> Result<(Vec<BrokerId>, u32)> {
    let mut layout = shared.admin.layout(&shared.topic)?;
    let mut holders = layout.partitions.remove(0).replica_nodes;
    let target = layout.brokers.into_keys().find(|broker| !holders.contains(broker));
    let leaver = holders[MOVED].0.cast_unsigned();
    holders[MOVED] = target.context("every broker holds the replica")?;
    Ok((holders, leaver))
}
