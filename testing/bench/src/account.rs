//! Accounts for the waits and the cores of the tidewater load, on clusters of several shapes.
//! `journal/tidewaters-shape-before.md` says how to read the table.

mod figures;
mod probes;
mod threads;
mod watch;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;

use self::figures::Figures;
use self::watch::Watch;
use crate::admin::{Layout, persist};
use crate::generator::Pace;
use crate::load::{Load, LoadName};
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, publish};
use crate::traffic;

/// Tidewater's, in events a second.
const RATE_PER_BROKER: f64 = 10_000.0;

#[derive(Debug, Args)]
#[command(mut_arg("systems", |it| it.default_value("hawser,stub")))]
#[command(mut_arg("data", |it| it.default_value("/dev/shm")))]
pub struct Account {
    /// Each is BROKERSxDISKS, and gets a new cluster.
    #[arg(value_delimiter = ',', default_value = "6x2,6x12,15x2,15x12,30x12", value_parser = shape)]
    shapes: Vec<Load>,
    /// Each broker brings 10,000 events a second, until there are this many.
    #[arg(long, default_value_t = 150_000.0)]
    most_rate: f64,
    /// How long each run is measured.
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// How many seconds of events the topic keeps.
    #[arg(long, default_value_t = 8)]
    retention: u64,
    #[command(flatten)]
    rig: RigOptions,
}

impl Account {
    pub fn run(&self, out: &Path) -> Result<()> {
        let mut columns = Vec::new();
        for load in &self.shapes {
            for &system in &self.rig.systems {
                let name = format!("{}x{} {system}", load.brokers, load.disks);
                columns.push((name, self.measure(system, load)?));
            }
        }
        publish(out, "account", &table(&columns), &columns)?;
        columns.iter().for_each(|(name, figures)| println!("{name}: {}", figures.headline));
        Ok(())
    }

    fn measure(&self, system: System, load: &Load) -> Result<Figures> {
        let dir = self.rig.scratch()?;
        let rig = Rig::start(system, load, &self.rig, dir.path())?;
        let (retention, timeout) =
            (Duration::from_secs(self.retention), traffic::STOCK_REQUEST_TIMEOUT);
        let mut generator = traffic::generator(&rig, load, retention, timeout)?;
        let pace = Pace::PerSecond(self.most_rate.min(RATE_PER_BROKER * f64::from(load.brokers)));
        traffic::warm_up(&rig, &mut generator, pace)?;
        let (watch, mut watched) = (Watch::of(&rig, load.brokers), None);
        let plan = traffic::plan(pace, self.seconds);
        let (measurement, tally) = traffic::measure(&rig, &mut generator, plan, |_| {
            watched = Some(watch.over(Duration::from_secs(self.seconds), dir.path())?);
            Ok(())
        })?;
        let shared = generator.shared();
        let peers = mean_peers(&persist(|| shared.admin.layout(&shared.topic))?);
        drop(generator);
        rig.finish()?;
        Ok(Figures::new(load, peers, &measurement, &tally, &watched.expect("the run was watched")))
    }
}

/// Has a row for every figure that any run has.
fn table(columns: &[(String, Figures)]) -> Table {
    let mut table = Table::new([""].into_iter().chain(columns.iter().map(|it| it.0.as_str())));
    let mut names: Vec<&String> = Vec::new();
    for (_, figures) in columns {
        let mut next = 0;
        for (name, _) in &figures.rows {
            next = 1 + names.iter().position(|it| *it == name).unwrap_or_else(|| {
                names.insert(next, name);
                next
            });
        }
    }
    for name in names {
        let cell = |it: &Figures| it.rows.iter().find(|it| it.0 == *name).map(|it| it.1.clone());
        let cells = columns.iter().map(|it| cell(&it.1).unwrap_or_default());
        table.push([name.clone()].into_iter().chain(cells));
    }
    table
}

/// How many other brokers a broker feeds, or is fed by.
fn mean_peers(layout: &Layout) -> f64 {
    let pairs = layout.partitions.iter().flat_map(|it| {
        let followers = it.replica_nodes.iter().filter(|&&broker| broker != it.leader_id);
        followers.flat_map(|&follower| [(it.leader_id, follower), (follower, it.leader_id)])
    });
    BTreeSet::from_iter(pairs).len() as f64 / layout.brokers.len() as f64
}

fn shape(text: &str) -> Result<Load> {
    let (brokers, disks) = text.split_once('x').context("a shape reads like 15x12")?;
    let (brokers, disks) = (brokers.parse()?, disks.parse()?);
    anyhow::ensure!(brokers >= 3 && disks >= 1, "it takes three brokers of a disk at least");
    let segment_age = Some(traffic::SEGMENT_AGE);
    Ok(Load { disks, segment_age, ..LoadName::Tidewater.load(brokers) })
}
