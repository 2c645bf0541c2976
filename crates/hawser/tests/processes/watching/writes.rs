//! The console and the metrics say why writes are slow, and the console fits its screen.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use hawser_harness::{Cluster, Node, wait_until};
use serde_json::{Value, json};

use super::cluster_with_a_lagging_group;
use crate::browser::Browser;
use crate::one_broker;
use crate::shell::{command, feed, say};

/// Each broker leads one partition of `scans`, and keeps it however slow it is.
fn three_leaders() -> Result<Cluster> {
    let shape = Cluster::builder().brokers(3).controllers(1).set("testing.fault_injection", true);
    let shape = shape.set("testing.memory_disks", "1ms").set("broker.slow_replica_margin", "1h");
    let shape =
        shape.set("controller.broker_session_timeout", "1h").set("broker.stall_timeout", "1h");
    let cluster = shape.start()?;
    let layout = json!({ "Assigned": [[1, 2, 3], [2, 3, 1], [3, 1, 2]] });
    let topics = [json!({ "name": "scans", "layout": layout, "settings": {} })];
    let creation = json!({ "CreateTopics": { "topics": topics, "validate_only": false } });
    cluster.node(1).post("/admin", &creation)?;
    Ok(cluster)
}

/// Repeats `work` until `check` has ended.
fn during(work: impl Fn() + Sync, check: impl FnOnce() -> Result<()>) -> Result<()> {
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                work();
            }
        });
        let outcome = check();
        is_over.store(true, Relaxed);
        outcome
    })
}

/// In seconds, once some writes have been timed in that stage.
fn mean(node: &Node, stage: &str) -> Option<f64> {
    let metrics = node.metrics().ok()?;
    let [sum, count] = ["sum", "count"].map(|part| {
        let name = format!("hawser_write_stage_seconds_{part}");
        metrics.series(&name).find(|it| it.0.contains(stage)).map(|it| it.1)
    });
    Some(sum? / count.filter(|it| *it >= 3.0)?)
}

#[test]
fn a_slow_disk_shows_as_its_own_brokers_fsync_and_as_the_others_followers() -> Result<()> {
    let (mut browser, cluster) = (Browser::start()?, three_leaders()?);
    cluster.hawser(&["fault", "--http", &cluster.node(2).http, "slow", "--delay-ms", "300"])?;
    let write = || {
        for partition in 0..3 {
            _ = feed(&mut command(&cluster, &format!("produce scans -p {partition}")), "scan\n");
        }
    };
    during(write, || {
        for (broker, long, short) in [(2, "fsync", "followers"), (1, "followers", "fsync")] {
            let mean = |stage| mean(cluster.node(broker), stage);
            let stages = ["admission", "append", long, "answer"];
            wait_until("every stage to be timed", || stages.iter().all(|it| mean(it).is_some()))?;
            assert!(mean(long) > Some(0.2) && mean(short) < Some(0.1), "on broker {broker}");
        }
        browser.open(&format!("http://{}/#/brokers", cluster.node(1001).http))?;
        browser.expect(".finding", &["Broker 2 has a slow disk"])?;
        browser.click("[href='#/broker/2']")?;
        browser.expect(".chart", &["Stages of a write", "own fsync", "Commit latency"])?;
        browser.expect_count(
            ".chart .series-2 path.line[d*=M]:not(.partial):is(.chart:has(.series-4) *)",
            1,
        )
    })?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}

#[test]
fn a_broker_that_is_paused_again_and_again_is_named() -> Result<()> {
    let (mut browser, cluster) = (Browser::start()?, three_leaders()?);
    let pause = || {
        cluster.pause(2).unwrap();
        std::thread::sleep(Duration::from_millis(300));
        cluster.resume(2).unwrap();
        std::thread::sleep(Duration::from_millis(700));
    };
    during(pause, || {
        browser.open(&format!("http://{}/#/brokers", cluster.node(1).http))?;
        browser.expect(".finding", &["Broker 2 was paused or short of CPU"])
    })?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}

#[test]
fn no_page_scrolls_sideways_on_a_phone() -> Result<()> {
    let (mut browser, cluster) =
        (Browser::start()?, cluster_with_a_lagging_group(one_broker(), &[1])?);
    say(&cluster, "group reset billing --to 1 --topic scans")?;
    browser.resize(360)?;
    for (page, words) in [
        ("", "Healthy"),
        ("brokers", "Own fsync"),
        ("broker/1", "Stages of a write"),
        ("topics", "scans"),
        ("topic/1/0", "retention.ms"),
        ("groups", "billing"),
        ("group/billing", "scans-0"),
        ("clients", "Busiest"),
        ("mirrors", "No mirror"),
        ("events", "created"),
    ] {
        browser.open(&format!("http://{}/#/{page}", cluster.node(1).http))?;
        browser.expect("main", &[words])?;
        assert_eq!(browser.overflow("html")?, 0, "on the page '{page}'");
    }
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}
