//! The console and the commands take nothing for absent or well that they have not seen.

use std::process::{Child, Stdio};

use anyhow::Result;
use hawser_harness::{Cluster, wait_until};
use hawser_protocol::kafka::messages::CreateTopicsRequest;
use hawser_protocol::kafka::messages::create_topics_request::CreatableTopic;
use serde_json::{Value, json};

use super::absences::with_disks_that_may_hang;
use crate::browser::Browser;
use crate::client::{self, Connection};
use crate::one_broker;
use crate::shell::{ask, command, feed, numbers, say};

/// A stock consumer of `scans` that joins a group named after its protocol, and never commits.
struct Idler(Child);

impl Idler {
    fn start(cluster: &Cluster, protocol: &str) -> Result<Self> {
        let script = "import sys, confluent_kafka as k\n\
            c = k.Consumer({'bootstrap.servers': sys.argv[1], 'group.id': sys.argv[2], \
            'group.protocol': sys.argv[2], 'enable.auto.commit': False})\n\
            c.subscribe(['scans'])\n\
            while True: c.poll(1)";
        let mut python = std::process::Command::new("python3");
        python.env("PYTHONPATH", hawser_stock::python_path()?).stderr(Stdio::null());
        Ok(Self(python.args(["-c", script, cluster.bootstrap(), protocol]).spawn()?))
    }
}

impl Drop for Idler {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_consumer_that_has_never_committed_has_an_unknown_lag() -> Result<()> {
    let (mut browser, cluster) = (Browser::start()?, one_broker().start()?);
    say(&cluster, "topic create scans --partitions 1")?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..1000))?;
    for group in ["classic", "consumer"] {
        let _idler = Idler::start(&cluster, group)?;
        let unmeasured = format!(r#"unmeasured{{group="{group}",topic="scans"}} 1"#);
        let metrics = || cluster.node(1).metrics().map(|it| it.0).unwrap_or_default();
        wait_until("the partition to count as unmeasured", || metrics().contains(&unmeasured))?;
        assert!(!metrics().contains("hawser_group_lag_records{"));
        assert!(say(&cluster, &format!("group describe {group}"))?.contains("total lag unknown"));
        browser.open(&format!("http://{}/#/group/{group}", cluster.node(1).http))?;
        browser.expect(".summary", &[group, "no committed offset", "Lag unknown"])?;
    }
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}

#[test]
fn a_partition_with_records_and_no_commit_shows_beside_the_others() -> Result<()> {
    let (mut browser, cluster) = (Browser::start()?, one_broker().start()?);
    say(&cluster, "topic create scans --partitions 3")?;
    feed(&mut command(&cluster, "produce scans --partition 0"), numbers(0..10))?;
    say(&cluster, "group reset billing --to 3 --topic scans --partition 0")?;
    assert_eq!(ask(&cluster, "group list")?[0]["lag"], 7);

    feed(&mut command(&cluster, "produce scans --partition 2"), numbers(0..10))?;

    let described = ask(&cluster, "group describe billing")?;
    let lags = Vec::from_iter((0..3).map(|index| &described["partitions"][index]["lag"]));
    assert_eq!(
        json!([described["lag"], described["least_lag"], lags]),
        json!([null, 7, [7, 0, null]])
    );
    assert!(say(&cluster, "group list")?.contains("unknown, at least 7"));
    browser.open(&format!("http://{}/#/group/billing", cluster.node(1).http))?;
    browser.expect("main", &["Lag 7 or more", "1 not measured"])?;
    cluster.finish()
}

#[test]
fn a_topic_beyond_the_largest_500_is_found_and_opens() -> Result<()> {
    let (mut browser, cluster) = (Browser::start()?, one_broker().start()?);
    let topics = (0..520).map(|number| {
        let topic = CreatableTopic::default().with_num_partitions(1).with_replication_factor(1);
        topic.with_name(hawser_protocol::kafka::StrBytes::from(format!("t{number}")).into())
    });
    let request = CreateTopicsRequest::default().with_topics(topics.collect());
    Connection::to(cluster.bootstrap())?.call(&request.with_timeout_ms(60_000), 5)?;
    say(&cluster, "topic create waybills --partitions 1")?;
    let overview = || cluster.node(1).get("/api/cluster").unwrap_or_default();
    wait_until("an overview of all topics", || overview().contains(r#""topics":521"#))?;
    assert!(!overview().contains(r#""name":"waybills""#));

    browser.open(&format!("http://{}/#/topics", cluster.node(1).http))?;
    browser.expect("[data-card=topics]", &["and 21 more"])?;
    browser.search("WAYB")?;
    browser.expect_count("[data-card=topics] a.name", 1)?;
    browser.click("[data-card=topics] a.name")?;
    browser.expect(".summary", &["waybills"])?;
    browser.click("[data-card=partitions] a.name")?;
    browser.expect("main", &["waybills-0", "No committed message"])?;
    browser.open(&format!("http://{}/#/topic/9999/0", cluster.node(1).http))?;
    browser.expect("main", &["There is no such topic"])?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}

#[test]
fn a_topics_page_shows_its_move_and_the_event_names_the_brokers() -> Result<()> {
    let (mut browser, cluster) =
        (Browser::start()?, with_disks_that_may_hang().brokers(2).start()?);
    say(&cluster, "topic create scans --partitions 1 --replication-factor 1")?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..10))?;
    let source = client::leader(cluster.bootstrap())?;
    let target = 3 - source;
    cluster.node(target).post("/fault", &json!({ "fault": "hang" }))?;
    say(&cluster, &format!("move scans 0 --to {target} --no-wait"))?;

    browser.open(&format!("http://{}/#/topic/1/0", cluster.node(1001).http))?;
    browser.expect(".summary", &["1 partition moving"])?;
    browser.expect("[data-card=moves]", &[&format!("broker {source} → {target}")])?;
    cluster.node(target).post("/fault", &json!({ "fault": "heal" }))?;
    browser.expect(".summary", &["Every replica is in sync"])?;
    browser.open(&format!("http://{}/#/events", cluster.node(1001).http))?;
    browser
        .expect("main", &["1 move ended", &format!("from broker {source} to broker {target}")])?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}
