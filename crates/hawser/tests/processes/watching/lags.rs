//! The commands, the metrics, the log and the console say why a group lags.

use std::process::{Child, Stdio};

use anyhow::Result;
use hawser_harness::{Cluster, wait_until};
use hawser_model::Timestamp;
use serde_json::Value;

use crate::browser::Browser;
use crate::client::{self, Connection};
use crate::one_broker;
use crate::shell::{ask, command, feed, numbers, say};

/// Its name must pass through a path, a label and a page.
const GROUP: &str = "bill/ing?<i>%41";

fn metric(cluster: &Cluster, name: &str, label: &str) -> Option<f64> {
    let of_each = cluster.brokers().filter_map(|node| {
        node.metrics().ok()?.series(name).find(|it| it.0.contains(label)).map(|it| it.1)
    });
    of_each.reduce(f64::max)
}

fn open_page(browser: &mut Browser, cluster: &Cluster) -> Result<()> {
    browser.open(&format!("http://{}/#/groups", cluster.node(1).http))?;
    browser.click("[data-card=groups] a.name")
}

#[test]
fn the_lag_in_time_counts_from_the_append_of_the_first_unread_record() -> Result<()> {
    let mut browser = Browser::start()?;
    // Without a tail in memory, the ages come from the disks.
    let cluster =
        Cluster::builder().brokers(2).controllers(1).set("broker.tail_bytes", 0).start()?;
    say(&cluster, "topic create scans --partitions 2 --replication-factor 2")?;
    let began = std::time::Instant::now();
    let an_hour_ago =
        Timestamp::new(std::time::UNIX_EPOCH.elapsed()?.as_millis() as i64 - 3_600_000);
    client::write_at(cluster.bootstrap(), "old", an_hour_ago)?;
    say(&cluster, &format!("group reset {GROUP} --to start --topic scans"))?;
    let lag = || metric(&cluster, "hawser_group_lag_seconds", "scans");
    wait_until("a lag of three seconds", || lag() >= Some(3.0))?;
    assert!(lag() <= Some(began.elapsed().as_secs_f64() + 1.0));

    let rows = ask(&cluster, &format!("group describe {GROUP}"))?["partitions"].take();
    assert!(rows[0]["lag_ms"].as_u64() >= Some(2000) && rows[1]["lag_ms"] == 0, "{rows}");
    open_page(&mut browser, &cluster)?;
    browser.expect("[data-card=partitions]", &["scans-0 0 1 1", "scans-1 0 0 0 0 s"])?;

    say(&cluster, &format!("group reset {GROUP} --to end"))?;
    wait_until("no lag", || lag() == Some(0.0))?;
    browser.expect(".summary", &[GROUP, "Oldest unread 0 s"])?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}

#[test]
fn the_open_transaction_that_holds_a_group_up_is_named() -> Result<()> {
    let (mut browser, cluster) = (Browser::start()?, one_broker().start()?);
    say(&cluster, "topic create scans --partitions 1")?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..3))?;
    let mut broker = Connection::to(cluster.bootstrap())?;
    let producer = client::open_a_transaction(&mut broker, "night<b>shift", "stuck")?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..3))?;
    say(&cluster, &format!("group reset {GROUP} --to 3 --topic scans"))?;

    let age = || metric(&cluster, "hawser_group_open_transaction_seconds", "scans");
    wait_until("the transaction to be two seconds old", || age() >= Some(2.0))?;
    let described = say(&cluster, &format!("group describe {GROUP}"))?;
    let blame = format!("stop at scans-0@3: transaction 'night<b>shift' of producer {producer}");
    assert!(described.contains(&blame) && described.contains("at most 10m"), "{described}");
    let listed = say(&cluster, "transaction list")?;
    assert!(
        ["night<b>shift", "Ongoing", "scans-0"].iter().all(|it| listed.contains(it)),
        "{listed}"
    );
    assert_eq!(ask(&cluster, "transaction list")?, Value::Array(Vec::new()));
    let open = ask(&cluster, "transaction list --open")?;
    assert_eq!(open["oldest"][0]["producer_id"], producer.to_string());
    open_page(&mut browser, &cluster)?;
    browser.expect("[data-card=transactions]", &["night<b>shift", "stop at scans-0@3"])?;

    // A group that has read past its start does not wait for it.
    say(&cluster, &format!("group reset {GROUP} --to 5"))?;
    wait_until("the transaction not to count", || age().is_none())?;
    browser.expect_count("[data-card=transactions]", 0)?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}

/// A stock consumer that takes longer over each poll than it has promised.
struct Dawdler(Child);

impl Drop for Dawdler {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_rebalance_loop_is_counted_and_its_member_is_named() -> Result<()> {
    let mut browser = Browser::start()?;
    let cluster = one_broker().set("broker.coordinator.min_session_timeout", "1s").start()?;
    say(&cluster, "topic create scans --partitions 1")?;
    let script = "import sys, time, confluent_kafka as k\n\
        c = k.Consumer({'bootstrap.servers': sys.argv[1], 'group.id': sys.argv[2], 'client.id': 'dawdler', \
        'session.timeout.ms': 2000, 'heartbeat.interval.ms': 200, 'max.poll.interval.ms': 2000})\n\
        c.subscribe(['scans'])\n\
        while True:\n  c.poll(0.2)\n  if c.assignment(): time.sleep(3.5)";
    let mut python = std::process::Command::new("python3");
    python.env("PYTHONPATH", hawser_stock::python_path()?).stderr(Stdio::null());
    let _dawdler = Dawdler(python.args(["-c", script, cluster.bootstrap(), GROUP]).spawn()?);

    let departures = || metric(&cluster, "hawser_group_rebalances_total", "member_left");
    wait_until("two departures", || departures() >= Some(2.0))?;
    let blame = "(client dawdler at 127.0.0.1)";
    assert!(cluster.node(1).log_text().contains(&format!("{blame} left")));
    let described = say(&cluster, &format!("group describe {GROUP}"))?;
    assert!(described.contains(blame) && described.contains(" member_left"), "{described}");
    open_page(&mut browser, &cluster)?;
    browser.expect("[data-card=rebalances]", &[blame, "member left"])?;
    // Describe on the cluster is enough for the list.
    let list = cluster.node(1).get("/api/groups")?;
    assert!(list.contains("member_left") && !list.contains("dawdler"), "{list}");
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}
