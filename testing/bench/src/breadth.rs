//! The breadth comparison: many small loads of stock Java clients, on three brokers with a disk each.

mod driver;
mod loads;

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use hawser_harness::Authority;
use serde::Serialize;

use self::driver::{Driver, Timed};
use self::loads::{Family, Step};
use crate::load::{Load, LoadName};
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, publish};

/// As an expert would set them for these loads.
const KAFKA_SETTINGS: &[&str] = &[
    "log.initial.task.delay.ms=0",
    "log.cleaner.backoff.ms=200",
    "socket.send.buffer.bytes=-1",
    "socket.receive.buffer.bytes=-1",
    "replica.socket.receive.buffer.bytes=-1",
    "replica.fetch.max.bytes=8388608",
    "num.io.threads=4",
];

#[derive(Debug, Args)]
pub struct Breadth {
    /// The loads to run [default: all]
    #[arg(value_delimiter = ',')]
    loads: Vec<Family>,
    /// How often each system is started and measured. The systems take turns.
    #[arg(long, default_value_t = 3)]
    turns: u32,
    /// Multiplies the numbers of records and keys, and the durations.
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    #[command(flatten)]
    rig: RigOptions,
}

#[derive(Serialize)]
struct Row {
    load: String,
    system: System,
    /// MB a second, or steps a second where there are waits.
    rate: f64,
    /// Of all nodes: seconds for a GB, or microseconds for a step.
    cpu: f64,
    waits_ms: Option<[f64; 2]>,
}

impl Breadth {
    pub fn run(&self, out: &Path) -> Result<()> {
        let chosen = if self.loads.is_empty() { Family::value_variants() } else { &self.loads };
        let (tls, plain): (Vec<_>, Vec<_>) = chosen.iter().partition(|&&it| it == Family::Tls);
        let mut rows = Vec::new();
        for families in [plain, tls].iter().filter(|it| !it.is_empty()) {
            for &system in (0..self.turns).flat_map(|_| &self.rig.systems) {
                rows.extend(self.trial(system, families)?);
            }
        }
        publish(out, "breadth", &table(&rows), &rows)
    }

    fn trial(&self, system: System, families: &[Family]) -> Result<Vec<Row>> {
        ensure!(system != System::HawserSecure, "the load `tls` measures that");
        let (dir, mut options) = (self.rig.scratch()?, self.rig.clone());
        let is_kafka = matches!(system, System::Kafka | System::KafkaSynced);
        let mut client = vec!["enable.metrics.push=false".to_owned()];
        if is_kafka {
            options.settings.splice(..0, KAFKA_SETTINGS.iter().map(|&it| it.to_owned()));
        }
        let authority = Authority::new()?;
        if families == [Family::Tls] {
            let trust = format!("ssl.truststore.location={}", authority.root());
            client.extend([
                "security.protocol=SSL".into(),
                "ssl.truststore.type=PEM".into(),
                trust,
            ]);
            options.settings.extend(tls_settings(is_kafka, &authority)?);
        }
        let shape = Load { brokers: 3, disks: 1, ..LoadName::Fleet.load(0) };
        let rig = Rig::start(system, &shape, &options, dir.path())?;
        client.push(format!("bootstrap.servers={}", rig.bootstrap()));
        let properties = dir.path().join("client.properties");
        fs::write(&properties, client.join("\n"))?;
        let pids = rig.pids().into_iter().map(|(_, pid)| pid).collect();
        let (mut driver, mut rows) = (Driver::start(&properties, pids)?, Vec::new());
        // The first round lets the JVMs compile their hot paths, and is not reported.
        for scale in [self.scale.min(1.0) / 3.0, self.scale] {
            rows.clear();
            for step in families.iter().flat_map(|it| it.steps(scale)) {
                match step {
                    Step::Order(order) => _ = driver.order(&order)?,
                    Step::Row(load, order) => {
                        rows.push(Row::of(load, system, driver.order(&order)?))
                    }
                    Step::Evict => rig.evict_page_cache(dir.path())?,
                }
            }
        }
        drop(driver);
        rig.finish().map(|()| rows)
    }
}

fn tls_settings(is_kafka: bool, authority: &Authority) -> Result<Vec<String>> {
    let (identity, root) = (authority.issue("node")?, authority.root());
    Ok(match is_kafka {
        true => vec![
            "listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:SSL".into(),
            "inter.broker.listener.name=PLAINTEXT".into(),
            "ssl.keystore.type=PEM".into(),
            "ssl.truststore.type=PEM".into(),
            format!("ssl.keystore.location={identity}"),
            format!("ssl.truststore.location={root}"),
        ],
        false => vec![
            format!("tls.certificate={identity}"),
            format!("tls.key={identity}"),
            format!("tls.peer_ca={root}"),
        ],
    })
}

impl Row {
    fn of(
        load: String,
        system: System,
        Timed { amount, seconds, cpu_seconds, waits }: Timed,
    ) -> Self {
        let (rate_unit, cpu_unit) = if waits.is_some() { (1.0, 1e6) } else { (1e6, 1e9) };
        let (rate, cpu) = (amount / rate_unit / seconds, cpu_seconds * cpu_unit / amount);
        Self { load, system, rate, cpu, waits_ms: waits }
    }
}

/// A line for each load and system, with the figures of every turn.
fn table(rows: &[Row]) -> Table {
    let mut table =
        Table::new(["load", "system", "MB/s or steps/s", "CPU s/GB or us", "p50, ms", "p99, ms"]);
    let mut sorted = Vec::from_iter(rows);
    sorted.sort_by_key(|row| (rows.iter().position(|it| it.load == row.load), row.system as u8));
    for turns in sorted.chunk_by(|a, b| (&a.load, a.system) == (&b.load, b.system)) {
        let column = |figure: fn(&Row) -> Option<f64>| {
            let show = |it: f64| format!("{it:.*}", if it < 10.0 { 2 } else { 0 });
            Vec::from_iter(turns.iter().filter_map(|row| figure(row).map(show))).join(", ")
        };
        table.push([
            turns[0].load.clone(),
            turns[0].system.to_string(),
            column(|row| Some(row.rate)),
            column(|row| Some(row.cpu)),
            column(|row| Some(row.waits_ms?[0])),
            column(|row| Some(row.waits_ms?[1])),
        ]);
    }
    table
}
