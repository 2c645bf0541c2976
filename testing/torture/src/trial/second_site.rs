//! A second cluster that mirrors the trial's, under faults of its own, and is promoted at the end.
//!
//! # Invariant
//!
//! A stock consumer must then read the same from both. A partition may have stopped only if its source deletes
//! records or tombstones within seconds, and only for that reason. It is then copied afresh.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use hawser_harness::{Builder, binary, retry_for, run};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::Locks;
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
    source: Site,
    copy: Site,
    /// The threads end when this is dropped. It is true while an upgrade is due.
    running: Arc<AtomicBool>,
    faults: JoinHandle<Result<Nemesis>>,
    writer: JoinHandle<Result<()>>,
}

/// How clients reach a cluster.
#[derive(Clone)]
struct Site {
    bootstrap: String,
    login: Vec<String>,
    kcat_login: Vec<String>,
}

impl Site {
    fn at(bootstrap: &str, locks: Option<&Locks>) -> Self {
        let [login, kcat_login] =
            [Locks::arguments, Locks::kcat_arguments].map(|it| locks.map(it).unwrap_or_default());
        Self { bootstrap: bootstrap.to_owned(), login, kcat_login }
    }

    fn command(&self, binary: &Path, words: &str) -> Command {
        let mut command = Command::new(binary);
        command.args(words.split(' ')).args(["--bootstrap", &self.bootstrap]).args(&self.login);
        command
    }

    fn hawser(&self, words: &str) -> Result<String> {
        run(&mut self.command(&binary()?, words))
    }

    fn kcat(&self) -> Result<Command> {
        let mut kcat = hawser_stock::kcat()?;
        kcat.args(["-b", &self.bootstrap]).args(&self.kcat_login);
        Ok(kcat)
    }
}

impl SecondSite {
    pub fn start(
        source: &str,
        shape: Builder,
        locks: Option<&Locks>,
        dir: &Path,
        seed: u64,
        pen: Pen,
    ) -> Result<Self> {
        let (network, stacks, turnover) = Default::default();
        let scope = Scope { brokers: BROKERS, disks: Disks::Folders, network, stacks, turnover };
        let (dir, running) = (dir.join("second-site"), Arc::default());
        std::fs::create_dir(&dir)?;
        let source = Site::at(source, locks);
        let nemesis = Nemesis::start(shape, &dir, scope, None, source.login.clone())?;
        let copy = Site::at(nemesis.cluster().bootstrap(), locks);
        source.hawser(CREATE_STOCK)?;
        // By the command line of the release that has founded the site.
        let create = ["mirror", "create", "first", "--from", &source.bootstrap];
        let login = locks.map(Locks::mirror_arguments).unwrap_or_default();
        let login = Vec::from_iter(login.iter().map(String::as_str));
        nemesis.hawser(&[&create[..], &["--bootstrap", &copy.bootstrap], &login].concat())?;
        let [for_faults, for_writer] = [(); 2].map(|()| Arc::downgrade(&running));
        let (written, tormented) = (source.clone(), copy.clone());
        let faults = thread::spawn(move || torment(nemesis, &tormented, seed, &pen, &for_faults));
        let writer = thread::spawn(move || write_stock(&written, &dir, seed, &for_writer));
        Ok(Self { source, copy, running, faults, writer })
    }

    /// Between two of its faults, it is brought to this build and this build's feature level.
    pub fn order_upgrade(&self) {
        self.running.store(true, Ordering::Relaxed);
    }

    pub fn is_upgrading(&self) -> bool {
        self.running.load(Ordering::Relaxed) && !self.faults.is_finished()
    }

    /// The source's other clients must have stopped.
    pub fn conclude(self, pen: &Pen) -> Result<()> {
        drop(self.running);
        self.writer.join().expect("it does not panic")?;
        let nemesis = self.faults.join().expect("it does not panic")?;
        let copy = &self.copy;
        retry_for(PATIENCE, || match copy_stopped_topics_afresh(copy, pen) {
            Ok(()) => copy.hawser("mirror promote first --wait 10s").map(Ok),
            Err(fault) => Ok(Err(fault)),
        })??;
        let topics: Vec<serde_json::Value> =
            serde_json::from_str(&copy.hawser("topic list --json")?)?;
        for topic in topics.iter().filter_map(|it| it["name"].as_str()) {
            if !topic.starts_with("__") {
                compare(&self.source, copy, topic)?;
            }
        }
        copy.hawser("verify")?;
        nemesis.casualty().map_or(Ok(()), |it| bail!("node {} of the second site has died", it.id))
    }
}

fn torment(
    mut nemesis: Nemesis,
    copy: &Site,
    seed: u64,
    pen: &Pen,
    running: &Weak<AtomicBool>,
) -> Result<Nemesis> {
    let mut rng = StdRng::seed_from_u64(seed);
    while running.strong_count() > 0 {
        if let Some(is_due) = running.upgrade().filter(|it| it.load(Ordering::Relaxed)) {
            pen.note("the second site is upgraded");
            upgrade(&mut nemesis, copy)?;
            is_due.store(false, Ordering::Relaxed);
        }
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
        await_health(&nemesis, copy)?;
    }
    Ok(nemesis)
}

fn await_health(nemesis: &Nemesis, copy: &Site) -> Result<()> {
    nemesis.hawser(&["status", "--wait", "2m", "--bootstrap", &copy.bootstrap]).map(drop)
}

fn upgrade(nemesis: &mut Nemesis, copy: &Site) -> Result<()> {
    for node in CONTROLLERS.into_iter().chain(1..=BROKERS) {
        nemesis.inject(&Fault::Terminate(node))?;
        nemesis.install(node, &binary()?);
        nemesis.lift(&Fault::Terminate(node))?;
        nemesis.cluster().wait_until_ready(node)?;
        await_health(nemesis, copy)?;
    }
    nemesis.install_command_line(&binary()?);
    retry_for(PATIENCE, || copy.hawser("features upgrade")).map(drop)
}

fn write_stock(source: &Site, dir: &Path, seed: u64, running: &Weak<AtomicBool>) -> Result<()> {
    let (mut rng, input) = (StdRng::seed_from_u64(seed), dir.join("stock.txt"));
    while running.strong_count() > 0 {
        let line = |_| {
            let keys = rng.random_range(1..500);
            format!("{}={}\n", rng.random_range(0..keys), "x".repeat(rng.random_range(0..4)))
        };
        std::fs::write(&input, String::from_iter((0..30).map(line)))?;
        let mut kcat = source.kcat()?;
        kcat.args(["-P", "-t", "stock", "-K=", "-Z", "-Xmessage.timeout.ms=2000"]);
        // It fails during an outage.
        kcat.arg("-l").arg(&input).stderr(Stdio::null()).status()?;
        thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}

fn copy_stopped_topics_afresh(copy: &Site, pen: &Pen) -> Result<()> {
    let status = copy.command(&binary()?, "mirror status first --json").output()?;
    let status: serde_json::Value = serde_json::from_slice(&status.stdout).unwrap_or_default();
    for fault in status["faults"].as_array().into_iter().flatten().filter_map(|it| it.as_str()) {
        pen.note(format!("at the second site, {fault}"));
        let topic = fault.split(':').next().and_then(|it| Some(it.rsplit_once('-')?.0));
        match topic
            .filter(|it| !LASTING.contains(it) && EXCUSES.iter().any(|it| fault.contains(it)))
        {
            // Another of its partitions may have had it deleted.
            Some(topic) => _ = copy.hawser(&format!("topic delete {topic}")),
            None => bail!("the mirror has stopped without cause: {fault}"),
        }
    }
    Ok(())
}

/// Each side compacts and expires by itself, so only each key's latest value counts, from the later start on.
fn compare(source: &Site, copy: &Site, topic: &str) -> Result<()> {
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

fn read(site: &Site, topic: &str) -> Result<Vec<Consumed>> {
    let options = ["-C", "-t", topic, "-e", "-q", "-J", "-Xauto.offset.reset=earliest"];
    let output = site.kcat()?.args(options).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8_lossy(&output.stdout)
        .lines()
        .map(|it| Ok(serde_json::from_str(it)?))
        .collect()
}

fn read_starts(site: &Site, topic: &str) -> Result<Vec<i64>> {
    let described = site.hawser(&format!("topic describe {topic} --json"))?;
    let described: serde_json::Value = serde_json::from_str(&described)?;
    let partitions = described.as_array().into_iter().flatten();
    partitions.map(|it| Ok(serde_json::from_value(it["start"].clone())?)).collect()
}
