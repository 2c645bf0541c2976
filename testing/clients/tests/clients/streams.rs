//! Kafka Streams needs all of it at once: groups, transactions, compaction and internal topics.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use hawser_clients::*;
use tempfile::TempDir;

/// An instance of `java/Totals.java`. Dropping it is `kill -9`, and loses its state.
pub struct Instance {
    program: Program,
    _state: TempDir,
}

impl Instance {
    pub fn start(cluster: &Subject) -> Result<Self> {
        Self::with_protocol(cluster, "classic")
    }

    pub fn with_protocol(cluster: &Subject, protocol: &str) -> Result<Self> {
        let state = TempDir::with_prefix("streams-")?;
        let mut java = tool("Totals")?;
        // RocksDB unpacks itself, and a killed JVM would leave that behind.
        java.env("ROCKSDB_SHAREDLIB_DIR", state.path()).arg(cluster.bootstrap()).arg(state.path());
        java.arg(protocol);
        Ok(Self { program: Program::start(&mut java)?, _state: state })
    }

    pub fn close(self) -> Result<()> {
        self.program.finish().map(drop)
    }
}

/// How many scans have been counted. Fails unless each key's counts run 1, 2, 3 and so on.
pub fn counted(cluster: &Subject) -> Result<usize> {
    let mut latest = BTreeMap::new();
    let totals = read_committed(cluster, "totals", "%k %s\n")?;
    for line in totals.lines() {
        let (key, count) = line.split_once(' ').context("a garbled line")?;
        let previous = latest.insert(key, count.parse::<usize>()?).unwrap_or(0);
        ensure!(latest[key] == previous + 1, "key {key} went from {previous} to {count}");
    }
    Ok(latest.values().sum())
}

/// Waits until as many are counted as have been written by now.
pub fn catch_up(cluster: &Subject) -> Result<()> {
    let written = cluster.admin().end_offsets("scans")?.iter().sum::<i64>() as usize;
    let outcome = || counted(cluster).map(|sum| (sum >= written).then_some(())).transpose();
    hawser_harness::wait_for("the totals to catch up", PATIENCE, outcome)?
}

#[test]
fn totals_are_exact_while_brokers_disks_and_instances_die_and_replicas_move() -> Result<()> {
    let mut cluster = Subject::start(4)?;
    let admin = cluster.admin();
    admin.create_topic("scans", 4)?;
    admin.create_topic("totals", 4)?;
    let fleet = Fleet::start(Client::Java, &cluster, "scans")?;
    let (first, second) = (Instance::start(&cluster)?, Instance::start(&cluster)?);
    catch_up(&cluster)?;

    let coordinator = admin.group_coordinator("totals")?;
    cluster.kill(coordinator)?;
    catch_up(&cluster)?;
    cluster.restart(coordinator)?;

    drop(first);
    let _third = Instance::start(&cluster)?;
    catch_up(&cluster)?;

    let changelog = "totals-counts-changelog";
    cluster.replace_disk(admin.leader(changelog, 0)?)?;
    for topic in ["scans", "totals", changelog] {
        admin.wait_until_in_sync(topic)?;
        admin.move_leaders(topic)?;
    }

    // Its state must now come back from a changelog that was moved.
    drop(second);
    catch_up(&cluster)?;

    let sent = fleet.finish(&cluster)?.count();
    catch_up(&cluster)?;
    assert_eq!(counted(&cluster)?, sent);
    cluster.finish()
}
