//! The space benchmark: how much of a disk stays in use, against the data that is still live, once
//! topics that were written together have expired and a third of the replicas have moved.

use std::collections::BTreeMap;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use hawser_harness::retry_for;
use kafka_protocol::messages::BrokerId;
use serde::Serialize;

use crate::generator::{Generator, Pace, Shared, ensure_expired, read_back};
use crate::load::Load;
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, number, publish};
use crate::traffic::{self, LONG_RETENTION, STOCK_REQUEST_TIMEOUT};

/// Bytes on the disk for each byte of a live event.
const GOAL: f64 = 1.25;
/// Each topic takes a third of the load. The first is kept.
const RETENTIONS: [Duration; 3] =
    [LONG_RETENTION, Duration::from_secs(30), Duration::from_secs(60)];
const MOVE_TIMEOUT: Duration = Duration::from_secs(600);
const LOOK_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, Args)]
pub struct Space {
    /// Events a second, to all three topics together.
    #[arg(long, default_value_t = 45_000.0)]
    rate: f64,
    /// How long they are written.
    #[arg(long, default_value_t = 180)]
    seconds: u64,
    /// How many seconds the brokers are given to free space, once the data has expired and moved.
    #[arg(long, default_value_t = 120)]
    wait: u64,
    #[command(flatten)]
    rig: RigOptions,
}

#[derive(Debug, Serialize)]
struct Outcome {
    system: System,
    /// On all brokers together.
    live_gigabytes: f64,
    /// The seconds since the data expired and moved, and the highest ratio of any broker then.
    ratios: Vec<(f64, f64)>,
}

impl Space {
    pub fn run(&self, out: &Path) -> Result<()> {
        ensure!(self.rig.has_device_for_each_broker(), "give --device or --hosts");
        let trials = self.rig.systems.iter().map(|&system| self.trial(system));
        let outcomes: Vec<_> = trials.collect::<Result<_>>()?;
        let mut table = Table::new(["system", "live GB", "ratio at first", "at last", "after, s"]);
        for it in &outcomes {
            let ((_, first), (seconds, last)) = (it.ratios[0], it.ratios[it.ratios.len() - 1]);
            let figures = [it.live_gigabytes, first, last].map(|it| format!("{it:.2}"));
            table.push([it.system.to_string()].into_iter().chain(figures).chain([number(seconds)]));
        }
        publish(out, "space", &table, &outcomes)
    }

    fn trial(&self, system: System) -> Result<Outcome> {
        // A third of the fleet's partitions and producers for each topic.
        let load = Load { brokers: 6, ..Load::fleet(2).with_stock_segments() };
        let dir = self.rig.scratch()?;
        let rig = Rig::start(system, &load, &self.rig, dir.path())?;
        let topics =
            RETENTIONS.map(|it| traffic::generator(&rig, &load, it, STOCK_REQUEST_TIMEOUT));
        let mut topics: Vec<_> = topics.into_iter().collect::<Result<_>>()?;
        self.write(&mut topics)?;

        let kept = topics[0].shared();
        move_every_leader(kept)?;
        for expiring in topics[1..].iter().map(Generator::shared) {
            retry_for(2 * RETENTIONS[2], || ensure_expired(expiring))?;
        }
        let live = live_bytes(kept)?;
        let ratios = self.watch(&rig, &live)?;
        (0..load.partitions).try_for_each(|it| read_back(kept, it).map(drop))?;
        let live_gigabytes = live.values().sum::<u64>() as f64 / 1e9;
        rig.finish().map(|()| Outcome { system, live_gigabytes, ratios })
    }

    fn write(&self, topics: &mut [Generator]) -> Result<()> {
        let plan = traffic::plan(Pace::PerSecond(self.rate / topics.len() as f64), self.seconds);
        thread::scope(|scope| {
            let runs = topics.iter_mut().map(|it| scope.spawn(move || it.run(plan, |_| Ok(()))));
            let runs = Vec::from_iter(runs);
            runs.into_iter().try_for_each(|it| it.join().expect("a generator panicked").map(drop))
        })
    }

    /// Until the goal is met, or the time is up.
    fn watch(&self, rig: &Rig, live: &BTreeMap<BrokerId, u64>) -> Result<Vec<(f64, f64)>> {
        let (start, mut ratios) = (Instant::now(), Vec::new());
        loop {
            let mut highest = 0.0_f64;
            for (&broker, &live) in live {
                highest =
                    highest.max(rig.host(broker)?.sample()?.stored_bytes as f64 / live as f64);
            }
            ratios.push((start.elapsed().as_secs_f64(), highest));
            if highest <= GOAL || start.elapsed().as_secs() >= self.wait {
                return Ok(ratios);
            }
            thread::sleep(LOOK_INTERVAL);
        }
    }
}

/// That is one replica in three. The new replicas come first, so that they lead and are read back.
fn move_every_leader(shared: &Shared) -> Result<()> {
    let Shared { admin, topic, .. } = shared;
    let layout = admin.layout(topic)?;
    let targets = layout.partitions.iter().map(|partition| {
        let mut replicas = partition.replica_nodes.clone();
        let others = Vec::from_iter(layout.brokers.keys().filter(|it| !replicas.contains(it)));
        replicas[0] = *others[rand::random_range(..others.len())];
        (partition.partition_index, replicas)
    });
    admin.reassign(topic, &Vec::from_iter(targets))?;
    retry_for(MOVE_TIMEOUT, || {
        thread::sleep(LOOK_INTERVAL);
        ensure!(admin.moves_under_way()? == 0, "the moves have not finished");
        Ok(())
    })
}

fn live_bytes(shared: &Shared) -> Result<BTreeMap<BrokerId, u64>> {
    let mut live = BTreeMap::new();
    for (index, partition) in (0..).zip(shared.admin.layout(&shared.topic)?.partitions) {
        for broker in partition.replica_nodes {
            *live.entry(broker).or_default() += shared.bytes_read(index);
        }
    }
    Ok(live)
}
