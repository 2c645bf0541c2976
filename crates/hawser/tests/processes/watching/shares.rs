//! The commands, the metrics and the console show share groups.

use anyhow::Result;
use hawser_harness::wait_until;
use hawser_protocol::kafka::messages::share_acknowledge_request::{
    AcknowledgePartition, AcknowledgeTopic, AcknowledgementBatch,
};
use hawser_protocol::kafka::messages::share_fetch_request::FetchTopic;
use hawser_protocol::kafka::messages::{
    MetadataRequest, ShareAcknowledgeRequest, ShareFetchRequest,
};
use serde_json::Value;

use crate::browser::Browser;
use crate::client::Connection;
use crate::one_broker;
use crate::share_members::{GROUP, beat, joining, set};
use crate::shell::{ask, command, feed, numbers, say};

const ACCEPT: i8 = 1;
const REJECT: i8 = 3;

#[test]
fn a_share_groups_lag_records_in_flight_and_stuck_dead_letters_are_shown() -> Result<()> {
    let (mut browser, cluster) = (Browser::start()?, one_broker().start()?);
    say(&cluster, "topic create scans --partitions 1")?;
    feed(&mut command(&cluster, "produce scans"), numbers(0..10))?;
    let mut broker = Connection::to(cluster.bootstrap())?;
    let scans = broker.call(&MetadataRequest::default().with_topics(None), 12)?.topics[0].topic_id;
    set(&mut broker, "errors.deadletterqueue.topic.name", "dlq.scans")?;
    set(&mut broker, "share.record.lock.duration.ms", "60000")?;
    beat(&cluster, &joining("ann"))?;
    beat(&cluster, &joining("ann").with_member_epoch(-1))?;
    say(&cluster, "group reset jobs:odd --to 2 --topic scans")?;
    assert_eq!(ask(&cluster, "group list")?[0]["lag"], 8);

    // It takes offsets 2 to 6, and then rejects 4 and accepts 5.
    beat(&cluster, &joining("ann"))?;
    let topic =
        FetchTopic::default().with_topic_id(scans).with_partitions(vec![Default::default()]);
    let fetch = ShareFetchRequest::default().with_group_id(Some(GROUP.into()));
    let fetch = fetch.with_member_id(Some("ann".into())).with_topics(vec![topic]);
    let fetch = fetch.with_share_acquire_mode(1).with_max_records(5).with_max_wait_ms(30_000);
    broker.call(&fetch.with_min_bytes(1), 2)?;
    let batch = AcknowledgementBatch::default().with_first_offset(4).with_last_offset(5);
    let batches = vec![batch.with_acknowledge_types(vec![REJECT, ACCEPT])];
    let partitions = vec![AcknowledgePartition::default().with_acknowledgement_batches(batches)];
    let topic = AcknowledgeTopic::default().with_topic_id(scans).with_partitions(partitions);
    let request = ShareAcknowledgeRequest::default().with_group_id(Some(GROUP.into()));
    let request = request.with_member_id(Some("ann".into())).with_share_session_epoch(1);
    let answer = broker.call(&request.with_topics(vec![topic]), 2)?;
    assert_eq!(answer.responses[0].partitions[0].error_code, 0);

    let why = "dead letters wait for the topic dlq.scans";
    let describe = || say(&cluster, "group describe jobs:odd").unwrap_or_default();
    wait_until("the obstacle", || describe().contains(&format!("Of scans, 1 {why}")))?;
    let row = ask(&cluster, "group describe jobs:odd")?["partitions"][0].take();
    assert_eq!([&row["committed"], &row["lag"], &row["in_flight"]], [2, 7, 3], "{row}");
    let metric = |name| cluster.node(1).metrics().ok()?.sum(&format!("hawser_group_{name}"));
    let names = ["lag_records", "records_in_flight", "dead_letters_waiting"];
    wait_until("the metrics", || names.map(metric) == [7.0, 3.0, 1.0].map(Some))?;
    wait_until("the status to say so", || {
        let status = command(&cluster, "status").output().unwrap();
        !status.status.success() && String::from_utf8_lossy(&status.stdout).contains(why)
    })?;
    browser.open(&format!("http://{}/#/group/jobs:odd", cluster.node(1).http))?;
    browser.expect(".summary", &[why, "Lag 7", "In flight 3"])?;
    browser.expect("[data-card=partitions]", &["Start", "scans-0 2 10 7 3"])?;
    browser.expect("[data-card=members]", &["ann"])?;

    say(&cluster, "topic create dlq.scans --set errors.deadletterqueue.group.enable=true")?;
    wait_until("the cluster's health", || say(&cluster, "status").is_ok())?;
    browser.expect(".summary", &["Lag 6"])?;
    assert_eq!(browser.crashes, [Value::Null; 0]);
    cluster.finish()
}
