//! The most memory that hostile clients make a broker and a controller use, with the default limits.
//! `docs/internals/budgets.md` derives the bounds.

mod floods;
mod hostile;

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use hawser_harness::{Cluster, Node};
use serde::Serialize;
use tempfile::TempDir;

use self::floods::Flood;
use self::hostile::Hostile;
use crate::table::{Table, name_of, publish};

#[derive(Debug, Args)]
pub struct Memory {
    /// Each gets a new cluster [default: all]
    #[arg(long, value_delimiter = ',')]
    floods: Vec<Flood>,
    /// Runs them at the same time, on one cluster.
    #[arg(long)]
    together: bool,
    #[arg(long, default_value_t = 1)]
    brokers: u16,
    /// For each flood. Each has an address of its own, and so counts as another client.
    #[arg(long, default_value_t = 500)]
    connections: u16,
    /// How many topics the floods of metadata and configs create.
    #[arg(long, default_value_t = 49_000)]
    topics: usize,
    /// For each of those topics.
    #[arg(long, default_value_t = 1)]
    partitions: i32,
    /// How long a flood lasts.
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Where the disks are.
    #[arg(long, default_value = "target")]
    data: PathBuf,
    /// A setting for every node.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
}

#[derive(Debug, Serialize)]
struct Peaks {
    floods: String,
    /// Once the floods have stored what they need, and at the end.
    broker_mib: [usize; 2],
    controller_mib: [usize; 2],
    /// How often the controller took a broker for dead.
    fencings: usize,
}

impl Memory {
    pub fn run(self, out: &Path) -> Result<()> {
        let floods = if self.floods.is_empty() { Flood::value_variants() } else { &self.floods };
        let runs = floods.chunks(if self.together { floods.len() } else { 1 });
        let peaks = runs.map(|floods| self.measure(floods)).collect::<Result<Vec<_>>>()?;
        let mut table = Table::new([
            "floods",
            "broker before, MiB",
            "its peak",
            "controller before",
            "its peak",
            "fenced",
        ]);
        for it in &peaks {
            let figures = it
                .broker_mib
                .iter()
                .chain(&it.controller_mib)
                .chain([&it.fencings])
                .map(usize::to_string);
            table.push([it.floods.clone()].into_iter().chain(figures));
        }
        publish(out, "memory", &table, &peaks)
    }

    fn measure(&self, floods: &[Flood]) -> Result<Peaks> {
        let dir = TempDir::new_in(&self.data)?;
        let builder = Cluster::builder().brokers(self.brokers).controllers(1).dir(dir.path());
        let mut cluster = crate::rig::with_settings(builder, &self.settings)?.start()?;
        cluster.hide_logs();
        let brokers =
            Vec::from_iter(cluster.brokers().filter_map(|it| it.kafka.as_ref()?.parse().ok()));
        let client = &mut Hostile::connect(brokers[0], 0)?;
        floods.iter().try_for_each(|flood| flood.prepare(client, self.topics, self.partitions))?;
        let stored = (peak_mib(cluster.brokers())?, peak_mib(cluster.controllers())?);

        let end = Instant::now() + Duration::from_secs(self.seconds);
        let frames = Vec::from_iter(floods.iter().map(|flood| flood.frames(self.topics)));
        thread::scope(|scope| {
            for number in 0..self.connections {
                for (flood, frames) in floods.iter().zip(&frames) {
                    let broker = brokers[usize::from(number) % brokers.len()];
                    scope
                        .spawn(move || Hostile::flood(broker, number, frames, flood.manner(), end));
                }
            }
        });

        ensure!(cluster.nodes().iter().all(|node| cluster.is_running(node.id)), "a node has died");
        let peaks = Peaks {
            floods: Vec::from_iter(floods.iter().copied().map(name_of)).join(", "),
            broker_mib: [stored.0, peak_mib(cluster.brokers())?],
            controller_mib: [stored.1, peak_mib(cluster.controllers())?],
            fencings: cluster
                .controllers()
                .map(|it| it.log_text().matches(" is down: ").count())
                .sum(),
        };
        Ok(peaks)
    }
}

fn peak_mib<'a>(mut nodes: impl Iterator<Item = &'a Node>) -> Result<usize> {
    nodes.try_fold(0, |most, node| Ok(most.max(node.memory_bytes("VmHWM")? >> 20)))
}
