//! Finding out who causes the load, and what a topic or a group holds.

use anyhow::Result;
use hawser_harness::{Cluster, wait_until};
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::join_group_request::JoinGroupRequestProtocol;
use hawser_protocol::kafka::messages::{
    FindCoordinatorRequest, GroupId, InitProducerIdRequest, JoinGroupRequest,
};
use serde_json::Value;

use crate::browser::Browser;
use crate::client::{Connection, open_a_transaction_in};
use crate::one_broker;
use crate::shell::{ask, command, feed, numbers, say};

const MARKUP: &str = "<img src=x onerror=crash()>";
/// Neither a path nor a page may take it for anything but a name.
const GROUP: &str = "../<b>a?b#c%";

/// Runs `look` while `scans` gets far more than `bills`.
fn under_load(cluster: &Cluster, look: impl FnOnce() -> Result<()> + Send) -> Result<()> {
    std::thread::scope(|threads| {
        let looking = threads.spawn(look);
        while !looking.is_finished() {
            feed(&mut command(cluster, "produce scans"), numbers(0..5000))?;
            feed(&mut command(cluster, "produce bills"), numbers(0..1))?;
            say(cluster, "consume bills -n 1")?;
        }
        looking.join().unwrap()
    })
}

#[test]
fn top_the_console_and_the_metrics_say_who_causes_the_load() -> Result<()> {
    let cluster = Cluster::builder().controllers(1).start()?;
    say(&cluster, "topic create scans --partitions 3")?;
    say(&cluster, "topic create bills --partitions 1")?;
    under_load(&cluster, || {
        let mut top = Value::Null;
        wait_until("both topics to be counted", || {
            top = ask(&cluster, "top --sort in").unwrap_or_default();
            top["topics"][1]["bytes_out"].as_u64() > Some(0)
        })?;
        assert_eq!([&top["topics"][0]["name"], &top["topics"][1]["name"]], ["scans", "bills"]);
        assert_eq!(top["topics"][0]["bytes_out"], 0);
        assert_eq!([&top["clients"][0]["name"], &top["users"][0]["name"]], ["hawser", "ANONYMOUS"]);
        wait_until("one topic's table", || {
            let table = say(&cluster, "top --topic bills").unwrap_or_default();
            table.contains("\nbills ") && table.contains("\nhawser ") && !table.contains("scans")
        })?;

        wait_until("the busiest partitions and brokers", || {
            let busiest = ask(&cluster, "top --sort out").unwrap_or_default()["busiest"].take();
            let (first, leader) = (&busiest["partitions"][0], &busiest["brokers"][0]);
            first["topic"] == "bills"
                && first["bytes_out"].as_u64() > Some(0)
                && first["leader"] == leader["broker"]
        })?;

        let mut browser = Browser::start()?;
        browser.open(&format!("http://{}/#/clients", cluster.node(1001).http))?;
        browser.expect("[data-card=clients] tbody", &["hawser ANONYMOUS"])?;
        browser.expect("[data-card=busiest-partitions] tbody", &["scans-", "bills-0"])?;
        browser.expect_count("[data-card=busiest-brokers] tbody tr", 3)?;
        browser.expect("[data-card=topics] tbody", &["scans", "bills"])
    })?;
    let scraped = String::from_iter(cluster.brokers().map(|it| it.metrics().unwrap().0));
    for series in [
        r#"hawser_topic_received_bytes_total{topic="scans"} "#,
        r#"hawser_topic_sent_bytes_total{topic="bills"} "#,
        r#"hawser_request_seconds_count{request="Produce"} "#,
        "hawser_rack_sent_bytes_total{",
        r#"hawser_consumer_sent_bytes_total{rack="unknown"} "#,
        "process_resident_memory_bytes ",
        "process_open_fds ",
    ] {
        let mut values = scraped.lines().filter(|it| it.starts_with(series));
        assert!(values.any(|it| it.rsplit(' ').next().unwrap().parse() != Ok(0.0)), "{series}");
    }
    cluster.finish()
}

#[test]
fn the_console_shows_a_topics_configs_offsets_and_committed_records_as_text() -> Result<()> {
    let (mut browser, cluster) = (Browser::start()?, one_broker().start()?);
    say(&cluster, "topic create scans --partitions 1 --set retention.ms=-1")?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..30))?;
    let mut broker = Connection::to(cluster.bootstrap())?;
    open_a_transaction_in(&mut broker, ("totals", "scans"), "aborted")?;
    // A new producer of that id aborts the transaction, at offset 31.
    let again = InitProducerIdRequest::default().with_transaction_timeout_ms(60_000);
    let again = again.with_transactional_id(Some(StrBytes::from("totals").into()));
    wait_until("the abort", || broker.call(&again, 4).is_ok_and(|it| it.error_code == 0))?;
    let odd = [MARKUP.as_bytes(), b"\xff\0", "é".repeat(50_000).as_bytes()].join(&b'\n');
    feed(&mut command(&cluster, "produce scans"), odd)?;
    open_a_transaction_in(&mut broker, ("other", "scans"), "open")?;

    browser.open(&format!("http://{}/#/topic/1/0", cluster.node(1001).http))?;
    browser.expect("[data-card=configs]", &["retention.msset -1", "cleanup.policy delete"])?;
    browser.expect("[data-card=partitions] td.number", &["0 36"])?;
    browser.click("[href='#/records/1/0']")?;
    let values = "[data-card=records] td:nth-child(4)";
    browser.expect(values, &[&format!(r"28 29 {MARKUP} \xff\u0000 éé"), "é… (100000 bytes)"])?;
    browser.expect_count(values, 20)?;
    browser.expect(".escape", &[r"\xff\u0000"])?;
    browser.expect("[data-card=records]", &["open transaction at offset 35"])?;
    browser.expect_count("main img", 0)?;
    browser.click("[href='#/records/1/0/0']")?;
    browser.expect(values, &[numbers(0..20).replace('\n', " ").trim()])?;
    browser.expect_count("[href='#/records/1/0/20']", 1)?;
    browser.open(&format!("http://{}/#/record/1/0/34", cluster.node(1001).http))?;
    browser.expect("[data-card=value]", &[&"é".repeat(50_000)])?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}

#[test]
fn the_console_shows_a_groups_members_and_lag_whatever_it_is_called() -> Result<()> {
    let (mut browser, cluster) = (Browser::start()?, one_broker().start()?);
    say(&cluster, "topic create scans --partitions 1")?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..10))?;
    say(&cluster, &format!("consume scans -n 3 --group {GROUP}"))?;
    let join = JoinGroupRequest::default()
        .with_group_id(GroupId(GROUP.into()))
        .with_group_instance_id(Some("reader-1".into()))
        .with_session_timeout_ms(600_000)
        .with_rebalance_timeout_ms(600_000)
        .with_protocol_type("consumer".into())
        .with_protocols(vec![JoinGroupRequestProtocol::default().with_name("range".into())]);
    let mut member = Connection::to(cluster.bootstrap())?;
    wait_until("the group to form", || {
        member.call(&FindCoordinatorRequest::default().with_key(GROUP.into()), 3).unwrap();
        member.call(&join, 5).unwrap().error_code == 0
    })?;

    browser.open(&format!("http://{}/#/groups", cluster.node(1).http))?;
    browser.click("[data-card=groups] a.name")?;
    browser.expect(".summary", &[GROUP, "Members 1", "Lag 7"])?;
    browser.expect("[data-card=members] tbody", &["hawser 127.", "reader-1"])?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}

#[test]
fn the_console_shows_a_mirrors_lag_over_all_brokers() -> Result<()> {
    let (source, copy) = (one_broker().start()?, Cluster::builder().controllers(1).start()?);
    say(&source, "topic create scans --partitions 6")?;
    feed(&mut command(&source, "produce scans"), numbers(0..100))?;
    say(&copy, &format!("mirror create old --from {}", source.bootstrap()))?;
    let mut browser = Browser::start()?;
    browser.open(&format!("http://{}/#/mirrors", copy.node(1001).http))?;
    browser.expect("[data-card=mirrors] tbody", &["old running 6 0 "])?;
    say(&copy, "mirror pause old")?;
    browser.expect("[data-card=mirrors] tbody", &["old paused"])?;
    say(&copy, "mirror resume old").and(source.finish())?;
    browser.expect("[data-card=mirrors] tbody", &["trouble reaching the source", "unknown"])?;
    browser.open(&format!("http://{}/#/", copy.node(1001).http))?;
    browser.expect("body", &["1 mirror in trouble"])?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    copy.finish()
}
