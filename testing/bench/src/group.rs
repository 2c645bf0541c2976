//! How soon a large consumer group settles, timed by Apache Kafka's own client.

use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;

use crate::load::Load;
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, number, publish};

const BROKERS: u16 = 6;

#[derive(Debug, Args)]
pub struct Group {
    #[command(flatten)]
    rig: RigOptions,
    #[arg(long, default_value_t = 200)]
    members: u32,
    #[arg(long, default_value_t = 5000)]
    partitions: u32,
    #[arg(long, value_delimiter = ',', default_value = "eager,cooperative,consumer")]
    protocols: Vec<String>,
}

/// Seconds until every partition has one owner and the shares are even.
#[derive(Serialize)]
struct Settling {
    system: System,
    protocol: String,
    all_start: f64,
    one_joins: f64,
    one_leaves: f64,
}

impl Group {
    pub fn run(&self, out: &Path) -> Result<()> {
        let mut figures = Vec::new();
        for &system in &self.rig.systems {
            let scratch = self.rig.scratch()?;
            let rig = Rig::start(system, &Load::fleet(BROKERS), &self.rig, scratch.path())?;
            for line in self.time_group(&rig)?.lines() {
                figures.push(parse(system, line).with_context(|| format!("cannot read {line:?}"))?);
            }
            rig.finish()?;
        }
        let mut table =
            Table::new(["system", "protocol", "all start, s", "one joins, s", "one leaves, s"]);
        for it in &figures {
            let times = [it.all_start, it.one_joins, it.one_leaves].map(number);
            table.push([it.system.to_string(), it.protocol.clone()].into_iter().chain(times));
        }
        publish(out, "group", &table, &figures)
    }

    fn time_group(&self, rig: &Rig) -> Result<String> {
        let mut java = hawser_stock::java()?;
        eprintln!(
            "{}: timing {} members on {} partitions",
            rig.system, self.members, self.partitions
        );
        let output = java
            .arg("-Dorg.slf4j.simpleLogger.defaultLogLevel=error")
            .args(["LargeGroup", &rig.bootstrap()])
            .args([self.members, self.partitions].map(|count| count.to_string()))
            .args(&self.protocols)
            .stderr(Stdio::inherit())
            .output()?;
        ensure!(output.status.success(), "the group failed");
        Ok(String::from_utf8(output.stdout)?)
    }
}

fn parse(system: System, line: &str) -> Option<Settling> {
    let mut words = line.split(' ');
    let protocol = words.next()?.to_owned();
    let mut time = || words.next()?.parse().ok();
    Some(Settling { system, protocol, all_start: time()?, one_joins: time()?, one_leaves: time()? })
}
