//! The steps of `docs/runbooks/disaster.md`.

use std::fs;
use std::io::Read;
use std::process::Stdio;

use anyhow::Result;
use hawser_harness::{Cluster, wait_until};

use crate::client;
use crate::shell::{command, say};

const CONTROLLERS: [u32; 3] = [1001, 1002, 1003];

/// Every node is down, and these have lost their disks.
fn after_a_disaster(emptied: &[u32]) -> Result<Cluster> {
    let cluster = Cluster::builder().start()?;
    client::write(cluster.bootstrap(), "before")?;
    cluster.kill_together(&[[1, 2, 3], CONTROLLERS].concat())?;
    emptied.iter().try_for_each(|&id| cluster.wipe(id))?;
    Ok(cluster)
}

fn start(cluster: &mut Cluster, nodes: &[u32]) -> Result<()> {
    nodes.iter().try_for_each(|&id| cluster.spawn(id))
}

fn wait_for_advice(cluster: &Cluster, words: &str, advice: &str) -> Result<()> {
    wait_until(&format!("the status to say {advice:?}"), || {
        let output = command(cluster, words).output().unwrap();
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).contains(advice)
    })
}

/// Returns what the command says on its standard error.
fn recover(cluster: &Cluster) -> Result<String> {
    let output = command(cluster, "controller recover").output()?;
    let said = String::from_utf8(output.stderr)?;
    anyhow::ensure!(output.status.success(), "{said}");
    Ok(said)
}

fn assert_served(cluster: Cluster) -> Result<()> {
    client::write(cluster.bootstrap(), "after")?;
    client::expect(cluster.bootstrap(), &["before", "after"])?;
    cluster.finish()
}

#[test]
fn the_status_names_the_command_that_recovers_emptied_controllers_without_a_broker() -> Result<()> {
    let mut cluster = after_a_disaster(&CONTROLLERS)?;
    start(&mut cluster, &[1, 2])?;
    start(&mut cluster, &CONTROLLERS)?;
    wait_for_advice(&cluster, "status", "run `hawser controller recover`")?;
    wait_for_advice(
        &cluster,
        &format!("status --http {}", cluster.node(2).http),
        "Start broker 3",
    )?;

    wait_until("the status to exit with 3", || {
        command(&cluster, "status").output().unwrap().status.code() == Some(3)
    })?;

    assert!(recover(&cluster)?.contains("undone: any change that only node 3 had stored"));
    wait_for_advice(&cluster, "status", "`hawser resume --without 3`")?;
    say(&cluster, "resume --without 3")?;

    assert_served(cluster)
}

#[test]
fn resume_also_ends_the_wait_of_controllers_that_have_only_restarted() -> Result<()> {
    let mut cluster = after_a_disaster(&[])?;
    start(&mut cluster, &[1])?;
    start(&mut cluster, &CONTROLLERS)?;
    wait_for_advice(&cluster, "status", "Start brokers 2, 3")?;
    assert!(say(&cluster, "resume --without 2").is_err());

    say(&cluster, "resume --without 2,3")?;

    start(&mut cluster, &[2])?;
    assert_served(cluster)
}

#[test]
fn nodes_on_unmounted_folders_found_no_second_cluster() -> Result<()> {
    let (mut cluster, early) = (after_a_disaster(&[])?, [1, 1001, 1002, 1003]);
    let disks = Vec::from_iter(early.iter().flat_map(|&id| cluster.node(id).disks.clone()));
    for disk in &disks {
        fs::rename(disk, disk.with_extension("unmounted"))?;
    }
    start(&mut cluster, &early)?;

    let status = format!("status --http {}", cluster.node(1).http);
    wait_for_advice(&cluster, &status, "Only if it is new, run `hawser init --config FILE`")?;
    // Each warning has its own look at which controllers are missing.
    let warnings = || cluster.node(1001).log_text();
    wait_until("a second warning", || warnings().matches("`hawser init").count() > 1)?;
    let last = warnings().lines().rfind(|it| it.contains("`hawser init")).map(str::to_owned);
    assert!(last.as_ref().is_some_and(|it| !it.contains("start controller")), "{last:?}");

    cluster.kill_together(&early)?;
    for disk in &disks {
        fs::remove_dir_all(disk)?;
        fs::rename(disk.with_extension("unmounted"), disk)?;
    }
    start(&mut cluster, &[[1, 2, 3], CONTROLLERS].concat())?;
    assert_served(cluster)
}

#[test]
fn init_is_refused_at_a_broker_and_once_the_cluster_is_founded() -> Result<()> {
    let cluster = Cluster::builder().start()?;
    let order = cluster.node(1001).disks[0].join("found-cluster");
    wait_until("the order to be used up", || !order.exists())?;

    assert!(cluster.init(1, &[]).unwrap_err().to_string().contains("no controller"));
    assert!(cluster.init(1001, &[]).unwrap_err().to_string().contains("founded already"));
    assert!(!order.exists());
    cluster.finish()
}

#[test]
fn one_command_gives_up_a_second_cluster() -> Result<()> {
    let mut cluster = after_a_disaster(&[1, 1001, 1002, 1003])?;
    start(&mut cluster, &CONTROLLERS)?;
    cluster.init(1002, &[])?;
    cluster.restart(1)?;
    start(&mut cluster, &[2, 3])?;
    wait_for_advice(&cluster, "status", "disks of brokers 2, 3 have another history")?;

    let said = recover(&cluster)?;
    assert!(said.contains("exists, and did not in the history that was given up"));
    assert!(said.contains("kept: topic") && !said.contains("undone: topic"), "{said}");
    cluster.kill(1)?;
    cluster.wipe(1)?;
    cluster.restart(1)?;
    wait_for_advice(&cluster, "status", "`hawser resume --empty-disks`")?;
    say(&cluster, "resume --empty-disks")?;

    say(&cluster, "status --wait 1m")?;
    cluster.kill_together(&[[1, 2, 3], CONTROLLERS].concat())?;
    start(&mut cluster, &[&[1], &CONTROLLERS[..]].concat())?;
    wait_for_advice(&cluster, "status", "Start brokers 2, 3")?;
    assert!(!recover(&cluster)?.contains("history that was given up"));
    start(&mut cluster, &[2, 3])?;
    assert_served(cluster)
}

#[test]
fn a_disk_can_be_opened_while_the_controllers_wait_for_it() -> Result<()> {
    let mut cluster = after_a_disaster(&CONTROLLERS)?;
    let disks = cluster.node(3).disks.clone();
    for disk in &disks {
        fs::rename(disk, disk.with_extension("unmounted"))?;
        fs::write(disk, "")?;
    }
    start(&mut cluster, &[[1, 2, 3], CONTROLLERS].concat())?;

    // No broker has kept running, so either disk may have the last copy of a change.
    for disk in &disks {
        wait_for_advice(&cluster, &format!("status --http {}", cluster.node(3).http), "broker 3")?;
        fs::remove_file(disk)?;
        fs::rename(disk.with_extension("unmounted"), disk)?;
        say(&cluster, &format!("disk open --broker 3 {}", disk.display()))?;
    }

    cluster.wait_until_ready(3)?;
    assert_served(cluster)
}

#[test]
fn a_status_that_began_while_the_controllers_waited_sees_the_cluster_become_healthy() -> Result<()>
{
    let mut cluster = after_a_disaster(&[])?;
    start(&mut cluster, &[1])?;
    start(&mut cluster, &CONTROLLERS)?;
    wait_for_advice(&cluster, "remove-broker 3 --plan", "nothing was done: the controllers")?;
    let mut status = command(&cluster, "status --wait 1m").stderr(Stdio::piped()).spawn()?;
    status.stderr.as_mut().unwrap().read_exact(&mut [0])?;

    start(&mut cluster, &[2, 3])?;

    assert!(status.wait()?.success());
    assert_served(cluster)
}
