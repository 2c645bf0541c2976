//! What the console and the commands say when things are missing, large or gone.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use anyhow::Result;
use hawser_harness::{Builder, Cluster, PATIENCE, retry_for, wait_until};
use hawser_protocol::kafka::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use hawser_protocol::kafka::messages::{DeleteRecordsRequest, TopicName};
use serde_json::{Value, json};

use crate::browser::Browser;
use crate::client::{self, Connection};
use crate::one_broker;
use crate::shell::{ask, command, feed, numbers, say};

#[test]
fn consume_commits_nothing_for_a_topic_that_was_created_again() -> Result<()> {
    let cluster = one_broker().start()?;
    let fill = |word: &str, count| {
        say(&cluster, "topic create scans --partitions 1")?;
        feed(&mut command(&cluster, "produce scans"), format!("{word:200}\n").repeat(count))
    };
    fill("old", 1000)?;
    let mut reader = command(&cluster, "consume scans --group billing -n 1500");
    let mut reader = reader.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(reader.stdout.take().unwrap()).lines();
    lines.next().unwrap()?;

    say(&cluster, "topic delete scans").and_then(|_| fill("new", 3000))?;

    assert!(lines.all(|it| it.unwrap().starts_with("old")));
    let said = String::from_utf8(reader.wait_with_output()?.stderr)?;
    assert!(said.contains("deleted and created again"), "{said}");
    assert_eq!(say(&cluster, "consume scans --group billing --until end")?.lines().count(), 3000);
    cluster.finish()
}

#[test]
fn produce_writes_nothing_to_a_topic_that_was_created_again() -> Result<()> {
    let cluster = one_broker().start()?;
    // The second line is the first for its partition, so that no sequence gives it away.
    let create = || say(&cluster, "topic create scans --partitions 2");
    create()?;
    let mut writer = command(&cluster, "produce scans");
    let mut writer = writer.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    writeln!(writer.stdin.as_ref().unwrap(), "old")?;
    say(&cluster, "consume scans -n 1")?;

    say(&cluster, "topic delete scans").and_then(|_| create())?;
    say(&cluster, "consume scans --until end")?;
    // It has ended already if the deletion overtook its first answer.
    let _ = writeln!(writer.stdin.take().unwrap(), "new");

    let said = String::from_utf8(writer.wait_with_output()?.stderr)?;
    assert!(said.contains("lines were written, and some of the next may have been"), "{said}");
    assert_eq!(say(&cluster, "consume scans --until end")?, "");
    cluster.finish()
}

#[test]
fn the_console_says_what_does_not_exist_or_was_cancelled() -> Result<()> {
    let (mut browser, shape) = (Browser::start()?, with_disks_that_may_hang().brokers(2));
    let cluster = shape.start()?;
    say(&cluster, "topic create scans --replication-factor 1")?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..10))?;
    let page = |name| format!("http://{}/#/{name}", cluster.node(1001).http);

    browser.open(&page("records/1/7"))?;
    browser.expect("main", &["There is no such partition"])?;
    browser.open(&page("group/100%"))?;
    browser.expect("main", &["There is no such group"])?;

    let target = 3 - client::leader(cluster.bootstrap())?;
    cluster.node(target).post("/fault", &json!({ "fault": "hang" }))?;
    say(&cluster, &format!("move scans 0 --to {target} --no-wait"))?;
    say(&cluster, "move scans 0 --cancel --no-wait")?;
    cluster.node(target).post("/fault", &json!({ "fault": "heal" }))?;
    browser.open(&page("events"))?;
    browser.expect("main", &["1 move cancelled"])?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}

/// A cluster that takes no disk for failed.
pub fn with_disks_that_may_hang() -> Builder {
    let shape = Cluster::builder().controllers(1).set("testing.fault_injection", true);
    shape.set("broker.stall_timeout", "10m")
}

#[test]
fn the_console_denies_no_group_while_its_coordinator_loads() -> Result<()> {
    let mut browser = Browser::start()?;
    let cluster = with_disks_that_may_hang().set("broker.coordinator.partitions", 1).start()?;
    say(&cluster, "topic create scans")?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..10))?;
    say(&cluster, "consume scans -n 3 --group billing")?;
    let log = ask(&cluster, "topic describe __consumer_offsets")?;
    let coordinator = log[0]["leader"].as_u64().unwrap() as u32;
    let at_the_others = |fault| {
        let mut others = (1..=3).filter(|id| *id != coordinator).map(|id| cluster.node(id));
        others.try_for_each(|it| it.post("/fault", &json!({ "fault": fault })).map(drop))
    };

    at_the_others("hang")?;
    cluster.kill(coordinator)?;

    for page in ["overview", "groups", "group/billing"] {
        browser.open(&format!("http://{}/?{page}#/{page}", cluster.node(1001).http))?;
        browser
            .expect("main", &["Groups may be missing: their coordinator has not loaded them"])?;
    }
    at_the_others("heal")?;
    browser.expect("main", &["Lag 7"])?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}

#[test]
fn json_brings_in_no_name_that_kafkas_protocol_cannot_carry() -> Result<()> {
    let cluster = one_broker().start()?;
    for (length, is_taken) in [(32_767, true), (32_768, false)] {
        let name = "x".repeat(length);
        let edits = json!([["consumer.session.timeout.ms", { "Set": "50000" }]]);
        let change =
            json!({ "group": name, "replace_all": false, "edits": edits, "throttles": [] });
        let settings = json!({ "AlterSettings": { "changes": [change], "validate_only": false } });
        let entity = json!({ "user": { "Named": name }, "client_id": null });
        let measure = hawser_model::metadata::QuotaKind::ALL[0];
        let quotas =
            json!({ "SetQuotas": [[{ "entity": entity, "measure": measure, "per_second": 9 }]] });
        for request in [settings, quotas] {
            let answer = cluster.node(1).post("/admin", &request)?.to_string();
            assert!(answer.contains(if is_taken { "Ok" } else { "32767 bytes" }), "{answer}");
        }
    }
    cluster.finish()
}

#[test]
fn paging_either_way_through_large_records_skips_none() -> Result<()> {
    let cluster = one_broker().start()?;
    say(&cluster, "topic create scans --partitions 1")?;
    for _ in 0..45 {
        feed(&mut command(&cluster, "produce scans"), "x".repeat(50_000))?;
    }
    for (start, goal, way, onward) in [(0, 45, "", "next"), (45, 0, "0?before=", "first")] {
        let (mut at, mut seen) = (start, Vec::new());
        while at != goal {
            let path = format!("/api/records/1/scans/0/{way}{at}");
            let page: Value =
                serde_json::from_str(&retry_for(PATIENCE, || cluster.node(1).get(&path))?)?;
            seen.extend(page["records"].as_array().unwrap().iter().map(|it| it["offset"].as_i64()));
            at = page[onward].as_i64().filter(|it| *it != at).expect("a page leads on");
        }
        seen.sort();
        assert_eq!(seen, Vec::from_iter((0..45).map(Some)));
    }
    let (mut browser, offsets) = (Browser::start()?, "[data-card=records] td:first-child");
    browser.open(&format!("http://{}/#/records/1/0", cluster.node(1).http))?;
    browser.expect(offsets, &["25 26", "43 44"])?;
    browser.click("[href='#/records/1/0/-25']")?;
    browser.expect(offsets, &["5 6 7", "23 24"])?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}

#[test]
fn the_console_counts_expired_records_and_headers_that_it_cannot_show() -> Result<()> {
    let (mut browser, cluster) = (Browser::start()?, one_broker().start()?);
    say(&cluster, "topic create scans --partitions 1")?;
    let headers = String::from_iter((0..20).map(|it| format!(" --header h{it}=v")));
    feed(&mut command(&cluster, &format!("produce scans{headers}")), numbers(0..100))?;
    say(&cluster, "consume scans -n 10 --group billing")?;
    let partitions = vec![DeleteRecordsPartition::default().with_offset(99)];
    let topic = DeleteRecordsTopic::default().with_name(TopicName("scans".into()));
    let deletion =
        DeleteRecordsRequest::default().with_topics(vec![topic.with_partitions(partitions)]);
    let mut broker = Connection::to(cluster.bootstrap())?;
    wait_until("the deletion", || {
        broker.call(&deletion, 2).unwrap().topics[0].partitions[0].error_code == 0
    })?;

    browser.open(&format!("http://{}/#/group/billing", cluster.node(1).http))?;
    browser.expect("main", &["Lag 90", "89 expired unread"])?;
    browser.open(&format!("http://{}/#/records/1/0", cluster.node(1).http))?;
    browser.expect("[data-card=records]", &["h15=v and 4 more"])?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}

#[test]
fn in_an_outage_the_console_names_it_denies_no_group_and_keeps_its_last_figures() -> Result<()> {
    let (mut browser, cluster) = (Browser::start()?, Cluster::builder().controllers(1).start()?);
    say(&cluster, "topic create scans --partitions 1")?;
    say(&cluster, "topic create lone --partitions 3 --replication-factor 1")?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..10))?;
    say(&cluster, "consume scans -n 3 --group billing")?;
    let page = |name| format!("http://{}/#/{name}", cluster.node(1001).http);
    browser.open(&format!("http://{}/#/groups", cluster.node(2).http))?;
    browser.expect("[data-card=groups]", &["billing"])?;

    cluster.kill(2)?;
    browser.expect("main.stale [data-card=groups]", &["billing"])?;
    cluster.kill(3)?;

    browser.open(&page("topics"))?;
    browser.expect("[data-card=topics]", &["scans 1 under min ISR", "lone 2 offline"])?;
    cluster.kill(1)?;
    browser.open(&page("topic/1/0"))?;
    browser.expect(".summary", &["scans 1 offline"])?;
    browser.open(&page("group/billing"))?;
    browser.expect("main", &["Groups may be missing: some have no coordinator"])?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}
