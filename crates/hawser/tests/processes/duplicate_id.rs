//! A second process with a live node's id exits, and the cluster does not notice it.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::Result;
use hawser_harness::{Cluster, Ports, run, wait_until};

use crate::client;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disks {
    Empty,
    Copied,
    Shared,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Addresses {
    Own,
    /// It listens elsewhere, but tells others to use the first process's addresses.
    Advertised,
    Shared,
}

fn listening_on(ports: &Ports) -> Vec<String> {
    let listen = |(name, port)| format!("--set=listen.{name}=127.0.0.1:{port}");
    ["kafka", "peer", "http"].into_iter().zip(ports.range()).map(listen).collect()
}

/// Returns what the second process said before it failed.
fn run_duplicate(cluster: &Cluster, id: u32, disks: Disks, addresses: Addresses) -> Result<String> {
    let (node, home, ports) = (cluster.node(id), tempfile::tempdir()?, Ports::reserve(3)?);
    let mut command = Command::new(&node.command[0]);
    command.args(&node.command[1..]);
    if disks != Disks::Shared {
        let folder = |disk: &PathBuf| home.path().join(disk.file_name().unwrap());
        for disk in &node.disks {
            match disks {
                // A file may vanish meanwhile, as with any copy of a disk that is in use.
                Disks::Copied => drop(run(Command::new("cp").arg("-r").arg(disk).arg(home.path()))),
                _ => fs::create_dir(folder(disk))?,
            }
        }
        command.arg(format!("--set=disks={:?}", Vec::from_iter(node.disks.iter().map(folder))));
    }
    if addresses != Addresses::Shared {
        command.args(listening_on(&ports));
    }
    if addresses == Addresses::Advertised {
        command.arg(format!("--set=advertise.peer={}", node.peer));
    }
    let log = home.path().join("log");
    let mut child = command.stdout(Stdio::null()).stderr(fs::File::create(&log)?).spawn()?;
    let exit = wait_until("the second process to exit", || child.try_wait().unwrap().is_some());
    child.kill()?;
    assert_eq!((exit.ok(), child.wait()?.code()), (Some(()), Some(1)), "{disks:?}, {addresses:?}");
    Ok(fs::read_to_string(log)?)
}

#[test]
fn a_second_process_with_a_live_nodes_id_is_refused_and_disturbs_nothing() -> Result<()> {
    // On a busy machine, nothing but the second process may move a leader.
    let shape = Cluster::builder().set("controller.broker_session_timeout", "10s");
    let cluster = shape.set("broker.stall_timeout", "10s").start()?;
    client::write(cluster.bootstrap(), "before")?;
    let leader = client::leader(cluster.bootstrap())?;

    for id in [leader, 1001, 1002, 1003] {
        for (disks, addresses, reason) in [
            (Disks::Empty, Addresses::Own, "another process is running as node"),
            (Disks::Copied, Addresses::Own, "another process is running as node"),
            (Disks::Empty, Addresses::Advertised, "another process is running as node"),
            (Disks::Copied, Addresses::Advertised, "another process is running as node"),
            (Disks::Shared, Addresses::Own, "refusing the disk"),
            (Disks::Shared, Addresses::Shared, "listen.http"),
        ] {
            let said = run_duplicate(&cluster, id, disks, addresses)?;
            assert!(said.contains(reason), "{id}, {disks:?}, {addresses:?}: {said}");
        }
    }

    client::write(cluster.bootstrap(), "after")?;
    client::expect(cluster.bootstrap(), &["before", "after"])?;
    assert_eq!(client::leader(cluster.bootstrap())?, leader);
    assert!(cluster.nodes().iter().all(|node| cluster.is_running(node.id)));
    cluster.finish()
}

#[test]
fn a_broker_that_was_killed_rejoins_from_another_address() -> Result<()> {
    let (mut cluster, ports) = (Cluster::builder().start()?, Ports::reserve(3)?);
    client::write(cluster.bootstrap(), "parcel-17")?;
    cluster.kill(1)?;
    wait_until("it to be missed", || client::in_sync(cluster.bootstrap()) == Some(2))?;

    cluster.spawn_with(1, |command| _ = command.args(listening_on(&ports)))?;

    wait_until("three in sync", || client::in_sync(cluster.bootstrap()) == Some(3))?;
    cluster.finish()
}

#[test]
fn a_silent_broker_that_wakes_in_time_keeps_its_id_from_a_process_with_other_disks() -> Result<()> {
    let (cluster, ports) = (Cluster::builder().start()?, Ports::reserve(3)?);
    client::write(cluster.bootstrap(), "parcel-17")?;
    let (node, home) = (cluster.node(1).clone(), tempfile::tempdir()?);
    let others = Vec::from_iter(cluster.bootstrap().split(',').skip(1)).join(",");
    cluster.pause(1)?;
    wait_until("it to be missed", || client::in_sync(&others) == Some(2))?;

    let mut command = Command::new(&node.command[0]);
    command.args(&node.command[1..]).args(listening_on(&ports)).stderr(Stdio::null());
    let mut second = command.arg(format!("--set=disks=[{:?}]", home.path())).spawn()?;
    let is_waiting = || cluster.controllers().any(|it| it.log_text().contains("only silent"));
    let has_one_ended = || !cluster.is_running(1) || second.try_wait().unwrap().is_some();
    let outcome = wait_until("the second process to be told to wait", is_waiting)
        .and_then(|()| cluster.resume(1))
        .and_then(|()| wait_until("one of the two to exit", has_one_ended));
    second.kill()?;
    second.wait()?;

    outcome?;
    assert!(cluster.is_running(1), "the rightful broker has exited");
    wait_until("three in sync", || client::in_sync(&others) == Some(3))?;
    cluster.finish()
}

#[test]
fn a_silent_broker_is_replaced_and_exits_if_it_wakes() -> Result<()> {
    // Its successor's disk is at another path, so the old ones are awaited for this long.
    let shape = Cluster::builder().set("controller.repair_grace", "1s");
    let (cluster, ports) = (shape.start()?, Ports::reserve(3)?);
    client::write(cluster.bootstrap(), "parcel-17")?;
    let (node, home) = (cluster.node(1).clone(), tempfile::tempdir()?);
    let others = Vec::from_iter(cluster.bootstrap().split(',').skip(1)).join(",");
    cluster.pause(1)?;
    wait_until("it to be missed", || client::in_sync(&others) == Some(2))?;

    let mut command = Command::new(&node.command[0]);
    command.args(&node.command[1..]).args(listening_on(&ports)).stderr(Stdio::null());
    let mut successor = command.arg(format!("--set=disks=[{:?}]", home.path())).spawn()?;
    let outcome = wait_until("three in sync", || client::in_sync(&others) == Some(3))
        .and_then(|()| cluster.resume(1))
        .and_then(|()| cluster.wait_for_exit(1));
    let has_survived = successor.try_wait()?.is_none();
    successor.kill()?;
    successor.wait()?;

    outcome?;
    assert!(has_survived);
    assert!(cluster.node(1).log_text().contains("another process"));
    cluster.finish()
}
