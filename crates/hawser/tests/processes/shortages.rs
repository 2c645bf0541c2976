//! Nodes that run out of file descriptors, by accident or at a stranger's hand.

use std::io::Write;
use std::net::TcpStream;

use anyhow::Result;
use hawser_harness::{Cluster, Node, wait_until};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use serde_json::json;

use crate::security::Locked;
use crate::{client, one_broker, shell};

/// Standard input, output and error have taken these already.
const NO_FILES: u64 = 3;
const FEW_FILES: u64 = 192;
/// More than [`FEW_FILES`], and on three ports still within this process's own limit.
const STRANGERS: usize = 220;

/// `None` lifts the limit again.
fn limit_open_files(node: &Node, limit: Option<u64>) -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit = Rlimit { current: limit.or(maximum), maximum };
    Ok(prlimit(Pid::from_raw(node.pid as i32), Resource::Nofile, limit).map(drop)?)
}

/// Waits until a node has waited for a descriptor to use a disk with, or has blamed the disk.
fn await_trouble(node: &Node) -> Result<()> {
    wait_until("the shortage to be met", || {
        let log = node.log_text();
        log.contains("disk for now") || log.contains("disk has failed")
    })
}

#[track_caller]
fn assert_no_disk_was_blamed(cluster: &Cluster) {
    for node in cluster.nodes() {
        assert!(!node.log_text().contains("disk has failed"), "node {} failed a disk", node.id);
    }
}

#[test]
fn brokers_that_run_out_of_descriptors_keep_their_disks_and_recover_unaided() -> Result<()> {
    let cluster = Cluster::builder().controllers(1).start()?;
    client::write(cluster.bootstrap(), "before")?;

    cluster.brokers().try_for_each(|node| limit_open_files(node, Some(NO_FILES)))?;
    cluster.brokers().try_for_each(await_trouble)?;
    cluster.brokers().try_for_each(|node| limit_open_files(node, None))?;

    assert_no_disk_was_blamed(&cluster);
    client::write(cluster.bootstrap(), "after")?;
    client::expect(cluster.bootstrap(), &["before", "after"])?;
    cluster.finish()
}

#[test]
fn a_controller_that_runs_out_of_descriptors_keeps_its_disk() -> Result<()> {
    let cluster = one_broker().set("controller.snapshot_bytes", 4096).start()?;
    client::write(cluster.bootstrap(), "before")?;
    let controller = cluster.node(1001);

    // It opens no file until its log is long enough to be rewritten.
    limit_open_files(controller, Some(NO_FILES))?;
    let mut changes = shell::command(&cluster, "topic create maps --partitions 500").spawn()?;
    await_trouble(controller)?;
    limit_open_files(controller, None)?;
    changes.wait()?;

    assert_no_disk_was_blamed(&cluster);
    shell::say(&cluster, "topic create bills")?;
    cluster.finish()
}

#[test]
fn strangers_on_every_port_neither_starve_the_disks_nor_keep_anyone_out() -> Result<()> {
    let mut locked = Locked::start(one_broker())?;
    let broker = locked.cluster.node(1).clone();
    limit_open_files(&broker, Some(FEW_FILES))?;

    let mut strangers = Vec::new();
    for address in [&broker.peer, &broker.http, broker.kafka.as_ref().unwrap()] {
        for number in 0..STRANGERS {
            let mut stranger = TcpStream::connect(address)?;
            // Half of them are silent, and half have begun to speak.
            stranger.write_all(&[0][..number % 2])?;
            strangers.push(stranger);
        }
    }
    // Its links to the broker must now get past the strangers.
    locked.cluster.kill(1001)?;
    locked.cluster.restart(1001)?;

    assert!(broker.is_ready());
    hawser_harness::run(&mut locked.hawser("admin", "topic create scans --partitions 1"))?;
    shell::feed(&mut locked.hawser("admin", "produce scans"), "parcel-17\n")?;
    assert_no_disk_was_blamed(&locked.cluster);
    assert!(!broker.log_text().contains("for now"), "the strangers caused a shortage");
    locked.finish()
}

#[test]
fn a_broker_is_ready_only_while_it_has_a_disk_that_works() -> Result<()> {
    let cluster = one_broker().disks(1).set("testing.fault_injection", true).start()?;
    let node = cluster.node(1);
    client::write(cluster.bootstrap(), "parcel-17")?;

    node.post("/fault", &json!({ "fault": "eio" }))?;
    wait_until("/ready to fail", || !node.is_ready())?;

    node.post("/fault", &json!({ "fault": "heal" }))?;
    node.post("/disks", &json!({ "path": node.disks[0] }))?;
    wait_until("/ready to succeed again", || node.is_ready())?;
    cluster.finish()
}
