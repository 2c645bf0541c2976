//! A second cluster that mirrors the trial's, under faults of its own, and is promoted at the end.
//!
//! # Invariant
//!
//! A stock consumer must then read the same from both. A partition may have stopped only if its source deletes
//! records or tombstones within seconds, and only for that reason. It is then copied afresh.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use hawser_harness::{Builder, binary, retry_for, run};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::nemesis::plan::Scope;
use crate::nemesis::{CONTROLLERS, Disks, Fault, Nemesis};
use crate::record::{PATIENCE, Pen};

const BROKERS: u32 = 3;
/// These keep all that a copy needs. The last is compacted all the time, and is this module's own.
const LASTING: [&str; 3] = ["scans", "ledger", "stock"];
const CREATE_STOCK: &str = "topic create stock --partitions 3 --set cleanup.policy=compact \
                            --set segment.ms=200 --set min.cleanable.dirty.ratio=0";
const EXCUSES: [&str; 2] = ["the source expired the records", "compacted away tombstones"];

pub struct SecondSite {
    source: String,
    /// The threads end when this is dropped.
    running: Arc<()>,
    faults: JoinHandle<Result<Nemesis>>,
    writer: JoinHandle<Result<()>>,
}

fn hawser(bootstrap: &str, words: &str) -> Result<String> {
    run(Command::new(binary()?).args(words.split(' ')).args(["--bootstrap", bootstrap]))
}

impl SecondSite {
    pub fn start(source: &str, shape: Builder, dir: &Path, seed: u64, pen: Pen) -> Result<Self> {
        let (network, stacks, turnover) = Default::default();
        let scope = Scope { brokers: BROKERS, disks: Disks::Folders, network, stacks, turnover };
        let (dir, running) = (dir.join("second-site"), Arc::new(()));
        std::fs::create_dir(&dir)?;
        let nemesis = Nemesis::start(shape, &dir, scope, None, Vec::new())?;
        hawser(source, CREATE_STOCK)?;
        hawser(nemesis.cluster().bootstrap(), &format!("mirror create first --from {source}"))?;
        let [for_faults, for_writer] = [(); 2].map(|()| Arc::downgrade(&running));
        let (source, written) = (source.to_owned(), source.to_owned());
        let faults = thread::spawn(move || torment(nemesis, seed, &pen, &for_faults));
        let writer = thread::spawn(move || write_stock(&written, &dir, seed, &for_writer));
        Ok(Self { source, running, faults, writer })
    }

    /// The source's other clients must have stopped.
    pub fn conclude(self, pen: &Pen) -> Result<()> {
        drop(self.running);
        self.writer.join().expect("it does not panic")?;
        let nemesis = self.faults.join().expect("it does not panic")?;
        let copy = nemesis.cluster().bootstrap();
        retry_for(PATIENCE, || match copy_stopped_topics_afresh(copy, pen) {
            Ok(()) => hawser(copy, "mirror promote first --wait 10s").map(Ok),
            Err(fault) => Ok(Err(fault)),
        })??;
        let topics: Vec<serde_json::Value> =
            serde_json::from_str(&hawser(copy, "topic list --json")?)?;
        for topic in topics.iter().filter_map(|it| it["name"].as_str()) {
            if !topic.starts_with("__") {
                compare(&self.source, copy, topic)?;
            }
        }
        hawser(copy, "verify")?;
        nemesis.casualty().map_or(Ok(()), |it| bail!("node {} of the second site has died", it.id))
    }
}

fn torment(mut nemesis: Nemesis, seed: u64, pen: &Pen, running: &Weak<()>) -> Result<Nemesis> {
    let (mut rng, copy) = (StdRng::seed_from_u64(seed), nemesis.cluster().bootstrap().to_owned());
    while running.strong_count() > 0 {
        let broker = rng.random_range(1..=BROKERS);
        let fault = match rng.random_range(0..6) {
            0 => Fault::Kill(broker),
            1 => Fault::Terminate(broker),
            2 => Fault::Pause(broker),
            3 => Fault::Wipe(broker),
            4 => Fault::Kill(CONTROLLERS[broker as usize - 1]),
            _ => Fault::PowerLoss((1..=BROKERS).chain(CONTROLLERS).collect()),
        };
        pen.note(format!("inject {fault:?} at the second site"));
        nemesis.inject(&fault)?;
        thread::sleep(Duration::from_millis(rng.random_range(0..4000)));
        nemesis.lift(&fault)?;
        let cluster = nemesis.cluster();
        cluster.nodes().iter().try_for_each(|it| cluster.wait_until_ready(it.id))?;
        thread::sleep(Duration::from_millis(rng.random_range(1000..5000)));
        hawser(&copy, "status --wait 2m")?;
    }
    Ok(nemesis)
}

fn write_stock(source: &str, dir: &Path, seed: u64, running: &Weak<()>) -> Result<()> {
    let (mut rng, input) = (StdRng::seed_from_u64(seed), dir.join("stock.txt"));
    while running.strong_count() > 0 {
        let line = |_| {
            let keys = rng.random_range(1..500);
            format!("{}={}\n", rng.random_range(0..keys), "x".repeat(rng.random_range(0..4)))
        };
        std::fs::write(&input, String::from_iter((0..30).map(line)))?;
        let mut kcat = hawser_stock::kcat()?;
        kcat.args(["-P", "-b", source, "-t", "stock", "-K=", "-Z", "-Xmessage.timeout.ms=2000"]);
        // It fails during an outage.
        kcat.arg("-l").arg(&input).stderr(Stdio::null()).status()?;
        thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}

fn copy_stopped_topics_afresh(copy: &str, pen: &Pen) -> Result<()> {
    let mut status = Command::new(binary()?);
    let status =
        status.args(["mirror", "status", "first", "--json", "--bootstrap", copy]).output()?;
    let status: serde_json::Value = serde_json::from_slice(&status.stdout).unwrap_or_default();
    for fault in status["faults"].as_array().into_iter().flatten().filter_map(|it| it.as_str()) {
        pen.note(format!("at the second site, {fault}"));
        let topic = fault.split(':').next().and_then(|it| Some(it.rsplit_once('-')?.0));
        match topic
            .filter(|it| !LASTING.contains(it) && EXCUSES.iter().any(|it| fault.contains(it)))
        {
            // Another of its partitions may have had it deleted.
            Some(topic) => _ = hawser(copy, &format!("topic delete {topic}")),
            None => bail!("the mirror has stopped without cause: {fault}"),
        }
    }
    Ok(())
}

/// Each side compacts and expires by itself, so only each key's latest value counts, from the later start on.
fn compare(source: &str, copy: &str, topic: &str) -> Result<()> {
    let logs = [read(source, topic)?, read(copy, topic)?];
    let starts = [read_starts(source, topic)?, read_starts(copy, topic)?];
    let [there, here] = logs.map(|log| {
        let kept =
            log.into_iter().filter(|it| starts.iter().all(|all| all[it.partition] <= it.offset));
        let keyed = kept.map(|it| ((it.partition, it.key.clone().ok_or(it.offset)), it));
        Vec::from_iter(BTreeMap::from_iter(keyed).into_values().filter(|it| it.payload.is_some()))
    });
    ensure!(!there.is_empty() || !LASTING.contains(&topic), "{topic} is empty");
    let first = (0..=there.len()).map(|it| (there.get(it), here.get(it))).find(|(a, b)| a != b);
    first.map_or(Ok(()), |it| bail!("the source and the copy of {topic} differ: {it:?}"))
}

#[derive(Debug, PartialEq, serde::Deserialize)]
struct Consumed {
    partition: usize,
    offset: i64,
    ts: i64,
    key: Option<String>,
    payload: Option<String>,
}

fn read(bootstrap: &str, topic: &str) -> Result<Vec<Consumed>> {
    let mut kcat = hawser_stock::kcat()?;
    let output = kcat
        .args([
            "-C",
            "-b",
            bootstrap,
            "-t",
            topic,
            "-e",
            "-q",
            "-J",
            "-Xauto.offset.reset=earliest",
        ])
        .output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8_lossy(&output.stdout)
        .lines()
        .map(|it| Ok(serde_json::from_str(it)?))
        .collect()
}

fn read_starts(bootstrap: &str, topic: &str) -> Result<Vec<i64>> {
    let described = hawser(bootstrap, &format!("topic describe {topic} --json"))?;
    let described: serde_json::Value = serde_json::from_str(&described)?;
    let partitions = described.as_array().into_iter().flatten();
    partitions.map(|it| Ok(serde_json::from_value(it["start"].clone())?)).collect()
}
