//! An operator moves replicas about with `hawser`, and no record changes.

use std::fs;
use std::process::Stdio;

use anyhow::Result;
use hawser_harness::{Cluster, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::complaint_of;
use crate::shell::{command, feed, numbers, say};

/// Four brokers, and `scans` with 1,000 records in the first of its twelve partitions. However slow
/// the machine, nothing is suspected, and nothing is balanced unasked.
fn with_records() -> Result<Cluster> {
    let shape = Cluster::builder().brokers(4).controllers(1).set("testing.fault_injection", true);
    let shape = shape.set("controller.auto_balance", false);
    let timeouts = ["controller.broker_session_timeout", "broker.stall_timeout"];
    let cluster = timeouts.into_iter().fold(shape, |shape, key| shape.set(key, "1h")).start()?;
    say(&cluster, "topic create scans --partitions 12")?;
    feed(&mut command(&cluster, "produce scans --partition 0"), numbers(0..1000))?;
    Ok(cluster)
}

fn lines_of(cluster: &Cluster, words: &str) -> Result<Vec<Value>> {
    let output = say(cluster, &format!("{words} --json"))?;
    Ok(output.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
}

/// How many replicas a broker has on each of its disks, in the order of their paths.
fn replicas_on(cluster: &Cluster, broker: u32) -> Option<Vec<u64>> {
    // Its exit code says whether all is well.
    let output = command(cluster, "status --json").output().ok()?;
    let status: Value = serde_json::from_slice(&output.stdout).ok()?;
    let broker = status["brokers"].as_array()?.iter().find(|it| it["id"] == broker)?;
    let disks = broker["disks"].as_array()?.iter().filter(|disk| disk["state"] != "Replaced");
    disks.map(|disk| disk["replicas"].as_u64()).collect()
}

fn nothing_has_changed(cluster: Cluster) -> Result<()> {
    wait_until("all replicas to agree", || say(&cluster, "verify").is_ok())?;
    assert_eq!(say(&cluster, "consume scans --until end")?, numbers(0..1000));
    cluster.finish()
}

#[test]
fn a_replica_is_moved_and_then_a_broker_is_drained_and_removed() -> Result<()> {
    let cluster = with_records()?;
    say(&cluster, "move scans 0 --to 1,2,3")?;
    let plan = lines_of(&cluster, "move scans 0 --to 1,2,4 --plan")?;
    let planned = &plan[0]["moves"][0];
    assert_eq!([&planned["leaving"][0]["broker"], &planned["joining"][0]["broker"]], [3, 4]);
    assert!(planned["joining"][0]["disk"].is_string(), "readers would round a number");
    let progress = lines_of(&cluster, "move scans 0 --to 1,2,4")?;
    assert_eq!(progress[0]["moves"][0]["leaving"], planned["leaving"]);
    assert_eq!(progress.last().unwrap()["done"], json!(true));

    for (words, complaint) in [
        ("move scans 0 --to 1,2,9", "there is no broker 9"),
        ("move scans 0 --to 1,2,2", "named twice"),
        ("move scans 0 --to 1,2", "--change-replication-factor"),
        ("move scans 0 --broker 1 --disk disk-7", "name one of broker 1's disks"),
        ("move scans 0 --cancel", "is not being moved"),
        ("remove-broker 4", "drain it, then stop it"),
    ] {
        assert!(complaint_of(&mut command(&cluster, words)).contains(complaint), "{words}");
    }

    say(&cluster, "drain 4")?;
    assert_eq!(replicas_on(&cluster, 4), Some(vec![0, 0]));
    cluster.terminate(4)?;
    wait_until("broker 4 to be removed", || say(&cluster, "remove-broker 4").is_ok())?;
    nothing_has_changed(cluster)
}

#[test]
fn two_brokers_are_drained_at_once_after_a_topic_has_lost_a_replica_and_a_rebalance_refills_them()
-> Result<()> {
    let cluster = with_records()?;
    for (words, complaint) in [
        ("drain 3 4", "lower their replication factor"),
        ("drain 3,4 --disk disk-0", "a single broker"),
        ("topic replicate scans -r 5", "cannot be placed on 4"),
    ] {
        assert!(complaint_of(&mut command(&cluster, words)).contains(complaint), "{words}");
    }
    let totals = || {
        (1..=4)
            .map(|it| Some(replicas_on(&cluster, it)?.iter().sum()))
            .collect::<Option<Vec<u64>>>()
    };
    assert!(
        say(&cluster, "topic replicate scans -r 2 --plan")?.contains("Would move 12 partitions")
    );

    say(&cluster, "topic replicate scans -r 2")?;
    say(&cluster, "drain 3 4")?;
    assert_eq!(totals(), Some(vec![12, 12, 0, 0]));

    say(&cluster, "drain 3 4 --undo")?;
    let plan = say(&cluster, "rebalance --plan")?;
    assert!(plan.matches("12 -> 6").count() == 2 && plan.contains("0 -> 3"), "{plan}");
    say(&cluster, "rebalance")?;
    assert_eq!(totals(), Some(vec![6; 4]));

    say(&cluster, "topic replicate scans -r 3")?;
    assert_eq!(totals().map(|it| it.iter().sum()), Some(36_u64));
    nothing_has_changed(cluster)
}

#[test]
fn the_removal_of_a_broker_succeeds_only_once_its_replicas_have_been_rebuilt() -> Result<()> {
    let mut cluster = with_records()?;
    cluster.kill(4)?;
    wait_until("broker 4 to be removed", || say(&cluster, "remove-broker 4").is_ok())?;
    assert!(say(&cluster, "status")?.starts_with("Healthy"));

    cluster.kill(3)?;
    wait_until("the removal to begin", || say(&cluster, "remove-broker 3 --no-wait").is_ok())?;
    assert!(complaint_of(&mut command(&cluster, "remove-broker 3")).contains("keep its disks"));

    cluster.spawn(3)?;
    nothing_has_changed(cluster)
}

#[test]
fn a_dead_disk_is_healed_from_then_replaced_and_filled_without_a_restart() -> Result<()> {
    let cluster = with_records()?;
    let node = cluster.node(1);
    let all =
        || Some((1..=4).map(|it| replicas_on(&cluster, it)).collect::<Option<Vec<_>>>()?.concat());
    let before: u64 = all().unwrap().iter().sum();
    cluster.hawser(&["fault", "--http", &node.http, "--disk", "0", "eio"])?;
    wait_until("its replicas to be rebuilt", || {
        all().is_some_and(|it| it[0] == 0 && it.iter().sum::<u64>() == before)
    })?;

    fs::remove_dir_all(&node.disks[0])?;
    cluster.hawser(&["fault", "--http", &node.http, "heal"])?;
    let open = ["disk", "open", "--http", &node.http, node.disks[0].to_str().unwrap()];
    wait_until("the new disk to open", || cluster.hawser(&open).is_ok())?;
    wait_until("the new disk to be given replicas", || {
        say(&cluster, "rebalance").is_ok() && replicas_on(&cluster, 1).is_some_and(|it| it[0] > 0)
    })?;
    nothing_has_changed(cluster)
}

#[test]
fn moving_a_topic_that_is_both_compacted_and_expired_loses_no_key() -> Result<()> {
    let shape = Cluster::builder().brokers(4).controllers(1).set("testing.fault_injection", true);
    let cluster = shape.set("broker.tail_bytes", 1).start()?;
    let settings = "--set cleanup.policy=compact,delete --set min.cleanable.dirty.ratio=0 \
                    --set segment.ms=500 --set segment.bytes=1024";
    say(&cluster, &format!("topic create stock --partitions 1 {settings}"))?;
    say(&cluster, "move stock 0 --to 1,2,3")?;
    let produce = |lines: String| feed(&mut command(&cluster, "produce stock -s ="), lines);
    produce((0..1000).map(|number| format!("{number}={number}\n")).collect())?;
    // Compaction leaves nothing of all but the last of these batches.
    for _ in 0..40 {
        produce("busy=1000\n".repeat(100))?;
    }
    let contents = || say(&cluster, "consume stock --until end");
    wait_until("compaction", || contents().is_ok_and(|found| found == numbers(0..1001)))?;

    // Retention looks at the new replica while it has the emptied range and lacks the keys.
    cluster.hawser(&["fault", "--http", &cluster.node(4).http, "slow", "--delay-ms", "30"])?;
    say(&cluster, "move stock 0 --to 4,2,3")?;
    wait_until("all replicas to agree", || say(&cluster, "verify").is_ok())?;

    assert_eq!(contents()?, numbers(0..1001));
    cluster.finish()
}

#[test]
fn a_move_that_is_given_up_is_not_called_done() -> Result<()> {
    let cluster = Cluster::builder().brokers(4).controllers(1).start()?;
    say(&cluster, "topic create scans --partitions 1")?;
    say(&cluster, "move scans 0 --to 1,2,3")?;
    cluster.pause(4)?;
    let mut mover = command(&cluster, "move scans 0 --to 1,2,4");
    let complaint = std::thread::scope(|scope| {
        let mover = scope.spawn(|| complaint_of(&mut mover));
        wait_until("the move to be cancelled", || say(&cluster, "move scans 0 --cancel").is_ok())?;
        anyhow::Ok(mover.join().expect("the command must fail"))
    })?;
    assert!(complaint.contains("did not reach its target"), "{complaint}");
    cluster.kill(4)?;
    cluster.finish()
}

#[test]
fn nor_is_a_rebalance_whose_target_is_removed() -> Result<()> {
    let cluster = with_records()?;
    say(&cluster, "drain 4")?;
    say(&cluster, "drain 4 --undo")?;
    let complaint = complaint_once_removed(&cluster, "rebalance", 4)?;
    assert!(complaint.contains("broker 4 or one of its disks has left service"), "{complaint}");
    cluster.finish()
}

#[test]
fn nor_is_a_drain_whose_broker_is_removed() -> Result<()> {
    let cluster = with_records()?;
    let complaint = complaint_once_removed(&cluster, "drain 3", 3)?;
    assert!(complaint.contains("broker 3 has been removed"), "{complaint}");
    cluster.finish()
}

/// Pauses a broker, and removes it once the command has begun its moves.
fn complaint_once_removed(cluster: &Cluster, words: &str, broker: u32) -> Result<String> {
    cluster.pause(broker)?;
    let mover = command(cluster, words).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    let status = || command(cluster, "status").output().map(|it| it.stdout);
    wait_until("the moves to begin", || {
        status().is_ok_and(|it| String::from_utf8_lossy(&it).contains("moving"))
    })?;
    // The broker's death lets a drain's moves end, which is a success until the broker is removed.
    kill_process(Pid::from_child(&mover), Signal::STOP)?;
    let remove = format!("remove-broker {broker} --no-wait");
    let removal = cluster
        .kill(broker)
        .and_then(|_| wait_until("the broker to be removed", || say(cluster, &remove).is_ok()));
    kill_process(Pid::from_child(&mover), Signal::CONT)?;
    removal?;
    let output = mover.wait_with_output()?;
    assert_eq!(output.status.code(), Some(1));
    Ok(String::from_utf8(output.stderr)?)
}
