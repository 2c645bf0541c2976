//! What an operator can see: the console in a real browser, metrics, and health.

mod absences;
mod lags;
mod shares;
mod verdicts;
mod writes;

use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use hawser_harness::{Builder, Cluster, Node, wait_until};
use serde_json::{Value, json};

use crate::browser::Browser;
use crate::one_broker;
use crate::shell::{command, feed, numbers, say};

/// Clients choose their groups' names, and both HTML and Prometheus's format must bear them.
const GROUP: &str = r#"<i>"billing"\"#;

/// Ten records, of which the group has read three. Only a death moves a leader.
fn cluster_with_a_lagging_group(shape: Builder, assigned: &[u32]) -> Result<Cluster> {
    let shape = shape.set("controller.broker_session_timeout", "1h");
    let shape = shape.set("broker.stall_timeout", "1h").set("broker.coordinator.partitions", 1);
    let cluster = shape.start()?;
    let topic = json!({ "name": "scans", "layout": { "Assigned": [assigned] }, "settings": {} });
    let creation = json!({ "CreateTopics": { "topics": [topic], "validate_only": false } });
    cluster.node(1).post("/admin", &creation)?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..10))?;
    say(&cluster, &format!("consume scans -n 3 --group {GROUP}"))?;
    Ok(cluster)
}

#[test]
fn the_console_does_not_call_a_cluster_healthy_whose_controller_is_full() -> Result<()> {
    let mut browser = Browser::start()?;
    let shape = Cluster::builder().brokers(1).controllers(1);
    let cluster = shape.set("testing.fault_injection", true).start()?;
    browser.open(&format!("http://{}/", cluster.node(1).http))?;
    browser.expect(".verdict", &["Healthy", "Every replica is in sync"])?;

    cluster.node(1001).post("/fault", &json!({ "fault": "full" }))?;

    browser.expect(".verdict", &["Degraded", "1 controller short of disk space"])?;
    cluster.node(1001).post("/fault", &json!({ "fault": "heal" }))?;
    browser.expect(".verdict", &["Healthy"])?;
    cluster.finish()
}

#[test]
fn a_slow_disk_is_named_by_the_status_the_log_a_metric_and_the_console() -> Result<()> {
    let mut browser = Browser::start()?;
    let shape = Cluster::builder().brokers(3).controllers(1).set("testing.fault_injection", true);
    let cluster = shape.start()?;
    say(&cluster, "topic create scans --partitions 1")?;
    cluster.hawser(&["fault", "--http", &cluster.node(2).http, "slow", "--delay-ms", "50"])?;
    let (controller, is_over) = (cluster.controllers().next().unwrap(), AtomicBool::new(false));
    let mut check = || {
        wait_until("the status to name the disk", || {
            let status = command(&cluster, "status").output().unwrap();
            String::from_utf8_lossy(&status.stdout).contains("on broker 2 is slow: writes take")
        })?;
        wait_until("the log to name it", || controller.log_text().contains("of broker 2 is slow"))?;
        wait_until("a metric to name it", || {
            let metrics = controller.metrics().unwrap();
            let mut slow = metrics.series("hawser_cluster_slow_disk_wait_seconds");
            slow.any(|(labels, wait)| labels.contains(r#"broker="2""#) && wait > 0.0)
        })?;
        browser.open(&format!("http://{}/", cluster.node(1).http))?;
        browser.expect(".verdict", &["Degraded", "1 disk of broker 2 slow (writes take"])
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                _ = feed(&mut command(&cluster, "produce scans"), "scan\n");
            }
        });
        let outcome = check();
        is_over.store(true, Relaxed);
        outcome
    })?;
    cluster.finish()
}

#[test]
fn the_console_shows_a_cluster_lose_a_broker_and_then_its_controller() -> Result<()> {
    let mut browser = Browser::start()?;
    let cluster =
        cluster_with_a_lagging_group(Cluster::builder().brokers(4).controllers(1), &[4, 1, 2])?;
    browser.open(&format!("http://{}/", cluster.node(1001).http))?;
    browser.expect(".verdict", &["Healthy"])?;
    browser.expect(".controllers .good", &["1001"])?;
    browser.expect_count(".broker.good .disk.good", 8)?;
    browser.expect_count(".chart:first-child path.line[d]", 1)?;

    browser.open(&format!("http://{}/", cluster.node(1).http))?;
    browser.click("nav [href='#/groups']")?;
    browser.expect("[data-card=groups] tbody", &[&format!("{GROUP} scans no members 0 1 7 7")])?;
    browser.click("nav [href='#/topics']")?;
    browser.click("[data-card=topics] [href='#/topic/1/0']")?;
    browser.expect("[data-card=partitions] td:nth-child(2)", &["broker 4"])?;

    browser.click("nav [href='#/overview']")?;
    cluster.kill(4)?;
    browser.expect(".verdict", &["Degraded", "1 broker down"])?;
    browser.expect(".broker.bad", &["Broker 4 down"])?;
    browser.expect(
        "[data-card=under-replicated]",
        &["scans-0", "2 of 3 in sync", "Broker 4 is down"],
    )?;
    browser.expect("[data-card=events]", &["Broker 4 is down", "changed leader"])?;

    cluster.pause(3)?;
    say(&cluster, "move scans 0 --to 3,1,2 --no-wait")?;
    browser.expect("[data-card=moves]", &["scans-0", "broker 4 → 3"])?;
    browser.expect_count(".routes path", 1)?;
    cluster.resume(3)?;
    browser.expect_count("[data-card=moves]", 0)?;
    browser.click("[data-broker='4']")?;
    browser.expect("main", &["Broker 4 Down", "its process has ended"])?;

    cluster.kill(1001)?;
    browser.expect(".alarm", &["No controller answers"])?;
    cluster.kill(1)?;
    browser.expect(".alarm", &["This node does not answer"])?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}

#[test]
fn lag_is_reported_by_the_groups_coordinator_whoever_leads_the_partition() -> Result<()> {
    let cluster = cluster_with_a_lagging_group(Cluster::builder().controllers(1), &[1])?;
    let labels = r#"{group="<i>\"billing\"\\",topic="scans"}"#;
    let reports = |line: &str| {
        let has_it = |node: &Node| node.metrics().is_ok_and(|it| it.0.lines().any(|it| it == line));
        cluster.brokers().filter(|node| has_it(node)).count() == 1
    };
    wait_until("the lag", || reports(&format!("hawser_group_lag_records{labels} 7")))?;

    cluster.kill(1)?;
    let unmeasured = format!("hawser_group_partitions_unmeasured{labels} 1");
    wait_until("the lag to be owned up as unknown", || reports(&unmeasured))?;
    let offline = || cluster.node(1001).metrics().ok()?.sum("hawser_cluster_partitions_offline");
    wait_until("the controller to count it", || offline() == Some(1.0))?;
    cluster.finish()
}

#[test]
fn a_lag_that_cannot_be_measured_is_listed_as_unknown() -> Result<()> {
    let cluster = cluster_with_a_lagging_group(Cluster::builder().controllers(1), &[1])?;
    cluster.kill(1)?;
    let says = |words, text| say(&cluster, words).is_ok_and(|said| said.contains(text));
    wait_until("the lag to be unknown", || says("group list", "unknown"))?;
    wait_until("the same in JSON", || says("group list --json", r#""lag":null"#))?;
    cluster.finish()
}

#[test]
fn the_alerts_the_dashboard_and_the_guides_name_only_metrics_that_exist() -> Result<()> {
    let cluster = cluster_with_a_lagging_group(one_broker(), &[1])?;
    let mut missing = BTreeSet::new();
    let guides = ["docs/monitoring.md", "docs/kafka-equivalents.md"];
    for file in ["deploy/alerts.yml", "deploy/dashboard.json"].into_iter().chain(guides) {
        let text = fs::read_to_string(hawser_stock::root().join(file))?;
        let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
        let is_metric = |word: &&str| word.starts_with("hawser_") || word.starts_with("process_");
        let names: Vec<_> = words.filter(is_metric).map(str::to_owned).collect();
        assert!(names.len() > 10, "{file} names hardly any metric");
        missing.extend(names.into_iter().map(|name| (name, guides.contains(&file))));
    }
    // These have series only during a trouble or for a share group, which `lags` and `shares` stage.
    let staged = [
        "open_transaction_seconds",
        "rebalances_total",
        "records_in_flight",
        "dead_letters_waiting",
    ];
    missing.retain(|(name, _)| !staged.iter().any(|it| *name == format!("hawser_group_{it}")));
    let authority = hawser_harness::Authority::new()?;
    let with_tls = one_broker().set("tls.certificate", authority.issue("node")?).start()?;
    let copy = one_broker().start()?;
    say(&copy, &format!("mirror create old --from {}", cluster.bootstrap()))?;
    let scraped = wait_until("every metric to be seen", || {
        let nodes = cluster.nodes().iter().chain(with_tls.nodes()).chain(copy.nodes());
        for metrics in nodes.filter_map(|node| node.metrics().ok()) {
            // Only a guide may name a histogram as a whole.
            missing.retain(|(name, is_in_guide)| {
                let is_histogram = metrics.sum(&format!("{name}_bucket")).is_some();
                metrics.sum(name).is_none() && !(*is_in_guide && is_histogram)
            });
        }
        missing.is_empty()
    });
    assert!(scraped.is_ok(), "no node has {missing:?}");
    cluster.finish().and(with_tls.finish()).and(copy.finish())
}

#[test]
fn health_and_metrics_answer_while_disks_are_being_recovered() -> Result<()> {
    let mut cluster = one_broker().start()?;
    cluster.down()?;
    cluster.spawn_with(1, |command| _ = command.arg("--set=testing.memory_disks=1h"))?;
    let node = cluster.node(1);
    wait_until("its health", || node.get("/health").is_ok())?;

    let health: Value = serde_json::from_str(&node.get("/health")?)?;
    assert_eq!(health["broker"], "starting");
    assert_eq!(health["disks"][0]["state"], "recovering");
    assert!(!node.is_ready());
    let online = || node.metrics().ok()?.sum("hawser_disk_online");
    wait_until("its metrics", || online() == Some(0.0))?;
    assert!(node.get("/")?.contains("<title>Hawser</title>"));
    cluster.finish()
}
