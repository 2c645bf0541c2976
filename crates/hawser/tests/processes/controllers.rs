//! Controllers are added and removed while a client writes.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use hawser_harness::{Cluster, PATIENCE, retry_for, wait_until};
use serde_json::Value;

use crate::client;
use crate::shell::say;

/// Starts a node whose configuration lists only these controllers.
fn spawn(cluster: &mut Cluster, id: u32, contacts: &[u32]) -> Result<()> {
    let contacts: Vec<_> =
        contacts.iter().map(|&id| format!("{id}@{}", cluster.node(id).peer)).collect();
    let setting = format!("--set=controllers={}", contacts.join(","));
    cluster.spawn_with(id, |command| _ = command.arg(setting))
}

/// Tries again while there is no active controller.
fn hawser(cluster: &Cluster, arguments: &[&str]) -> Result<String> {
    let arguments = [arguments, &["--bootstrap", cluster.bootstrap()]].concat();
    retry_for(PATIENCE, || cluster.hawser(&arguments))
}

fn add(cluster: &Cluster, id: u32, options: &[&str]) -> Result<String> {
    let arguments = ["controller", "add", &id.to_string(), "--address", &cluster.node(id).peer];
    hawser(cluster, &[&arguments, options].concat())
}

fn wait_for_voters(cluster: &Cluster, ids: &[u32]) -> Result<()> {
    let wanted: Vec<_> = ids.iter().map(|&id| (Value::from(id), Value::from("Voter"))).collect();
    wait_until(&format!("the voters to be {ids:?}"), || {
        let text = hawser(cluster, &["controller", "list", "--json"]).unwrap();
        let listed: Vec<Value> = serde_json::from_str(&text).unwrap();
        listed.iter().map(|it| (it["id"].clone(), it["state"].clone())).eq(wanted.clone())
    })
}

fn active(cluster: &Cluster) -> Result<u32> {
    let text = hawser(cluster, &["controller", "list"])?;
    let line = text.lines().find(|line| line.ends_with("active")).context("none is active")?;
    Ok(line[..4].parse()?)
}

fn grow_and_shrink(cluster: &mut Cluster) -> Result<()> {
    spawn(cluster, 1002, &[1001, 1002])?;
    let advice = add(cluster, 1002, &[])?;
    assert!(advice.contains("Add \"1002@") && !advice.contains("1001@"), "{advice}");

    // The active controller dies with a change under way.
    add(cluster, 1003, &["--no-wait"])?;
    spawn(cluster, 1003, &[1001, 1003])?;
    cluster.kill(1001)?;
    spawn(cluster, 1001, &[1001])?;
    wait_for_voters(cluster, &[1001, 1002, 1003])?;

    // So does its disk, and its file still says that it is the only controller.
    add(cluster, 1004, &["--no-wait"])?;
    spawn(cluster, 1004, &[1002, 1004])?;
    cluster.kill(1001)?;
    cluster.wipe(1001)?;
    hawser(cluster, &["controller", "list"])?;
    spawn(cluster, 1001, &[1001])?;
    cluster.wait_until_ready(1001)?;
    wait_for_voters(cluster, &[1001, 1002, 1003, 1004])?;

    spawn(cluster, 1005, &[1003, 1005])?;
    add(cluster, 1005, &[])?;

    // Five survive the loss of two, and the brokers fail over without the only one in their files.
    let dead = [1001, Some(active(cluster)?).filter(|&id| id != 1001).unwrap_or(1002)];
    cluster.kill_together(&dead)?;
    let leader = client::leader(cluster.bootstrap())?;
    cluster.kill(leader)?;
    wait_until("a failover", || client::leader(cluster.bootstrap()).unwrap() != leader)?;

    // A broker finds the active controller through any other.
    let standby = (1002..=1005).find(|id| !dead.contains(id) && *id != active(cluster).unwrap());
    spawn(cluster, leader, &[standby.context("two standbys are left")?])?;
    cluster.wait_until_ready(leader)?;

    let mut voters: Vec<_> = (1001..=1005).collect();
    for id in dead {
        hawser(cluster, &["controller", "remove", &id.to_string()])?;
        voters.retain(|&voter| voter != id);
    }
    while voters.len() > 1 {
        let id = active(cluster)?;
        hawser(cluster, &["controller", "remove", &id.to_string()])?;
        cluster.kill(id)?;
        voters.retain(|&voter| voter != id);
    }
    wait_for_voters(cluster, &voters)?;
    hawser(cluster, &["topic", "create", "routes"]).map(drop)
}

#[test]
fn one_controller_becomes_five_and_then_another_one_under_writes_and_failures() -> Result<()> {
    // Lays out five controllers, and then begins again with only the first.
    let mut cluster = Cluster::builder().controllers(5).start()?;
    cluster.down()?;
    cluster.nodes().iter().try_for_each(|node| cluster.wipe(node.id))?;
    cluster.init(1001, &[])?;
    [1001, 1, 2, 3].into_iter().try_for_each(|id| spawn(&mut cluster, id, &[1001]))?;
    [1, 2, 3].into_iter().try_for_each(|id| cluster.wait_until_ready(id))?;

    let (bootstrap, is_done) = (cluster.bootstrap().to_owned(), AtomicBool::new(false));
    let write = || {
        let values = (0..100_000).map(|number| format!("parcel-{number}"));
        let values = values.take_while(|_| !is_done.load(Ordering::Relaxed));
        values.map(|value| client::write(&bootstrap, &value).map(|()| value)).collect()
    };
    let written: Vec<String> = std::thread::scope(|scope| {
        let writer = scope.spawn::<_, Result<_>>(write);
        let outcome = grow_and_shrink(&mut cluster);
        is_done.store(true, Ordering::Relaxed);
        outcome.and(writer.join().unwrap())
    })?;

    assert!(!written.is_empty());
    client::expect(&bootstrap, &Vec::from_iter(written.iter().map(String::as_str)))?;
    cluster.finish()
}

#[test]
fn a_broker_whose_id_was_listed_as_a_controllers_is_reached_once_that_is_called_off() -> Result<()>
{
    let mut cluster = Cluster::builder().brokers(4).controllers(1).start()?;
    let has_brokers = |cluster: &Cluster, count| {
        let status = cluster.node(1).post("/admin", &"Status".into());
        status
            .is_ok_and(|it| it["Status"]["brokers"].as_array().is_some_and(|it| it.len() == count))
    };
    cluster.kill(4)?;
    cluster.wipe(4)?;
    wait_until("broker 4 to be removed", || {
        has_brokers(&cluster, 3) || say(&cluster, "remove-broker 4").is_ok()
    })?;
    say(&cluster, "controller add 4 --address 127.0.0.1:1 --no-wait")?;
    cluster.spawn(4)?;
    wait_until("broker 4 to register", || has_brokers(&cluster, 4))?;

    say(&cluster, "controller remove 4")?;

    cluster.wait_until_ready(4)?;
    cluster.finish()
}
