//! Mirrors between two Hawser clusters. Those from Apache Kafka, with stock clients, are in `testing/clients`.

mod access;
mod comparisons;
mod crossings;
mod differences;
mod hazards;
mod hidden;
mod losses;
mod markers;
mod ownership;
mod promotions;
mod reversals;
mod troubles;

use std::ops::Range;

use anyhow::{Result, ensure};
use hawser_harness::{Cluster, PATIENCE, retry_for, wait_until};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use hawser_protocol::kafka::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use hawser_protocol::kafka::messages::{
    AddPartitionsToTxnRequest, DeleteRecordsRequest, TopicName,
};
use rustix::process::{Pid, Signal, kill_process};

use crate::client::{self, Connection};
use crate::shell::{ask, command, feed, numbers, say};
use crate::{complaint_of, one_broker};

/// A source with the topic `scans` and its first ten numbers, and a cluster that has copied them.
fn pair() -> Result<(Cluster, Cluster)> {
    let source = one_broker().start()?;
    say(&source, "topic create scans --partitions 1")?;
    write(&source, 0..10)?;
    let copy = mirror_of(&source)?;
    Ok((source, copy))
}

fn mirror_of(source: &Cluster) -> Result<Cluster> {
    let copy = one_broker().start()?;
    say(&copy, &format!("mirror create old --from {}", source.bootstrap()))?;
    catch_up(&copy).map(|()| copy)
}

/// A cluster without logins that can store a source's password.
pub fn with_node_secret() -> Result<Cluster> {
    let (_, path) = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR"))?.keep()?;
    std::fs::write(&path, "sixteen or more bytes")?;
    one_broker().set("security.node_secret_file", path.display()).start()
}

fn write(cluster: &Cluster, range: Range<u32>) -> Result<()> {
    feed(&mut command(cluster, "produce scans"), numbers(range)).map(drop)
}

fn catch_up(copy: &Cluster) -> Result<()> {
    say(copy, "mirror status old --wait 60s").map(drop)
}

fn values(cluster: &Cluster) -> Result<String> {
    say(cluster, "consume scans --until end")
}

/// Everything that a consumer can tell of the topic's records, committed or not.
fn records(cluster: &Cluster, topic: &str) -> Result<Vec<String>> {
    let text = say(
        cluster,
        &format!("consume {topic} --until end --uncommitted --format %p/%o/%d/%k/%v"),
    )?;
    let mut lines = Vec::from_iter(text.lines().map(str::to_owned));
    lines.sort();
    Ok(lines)
}

/// Waits until `mirror status` fails, and says so.
fn expect_status(copy: &Cluster, words: &str) -> Result<()> {
    retry_for(PATIENCE, || {
        let output = command(copy, "mirror status old").output()?;
        let said = String::from_utf8(output.stdout)?;
        ensure!(output.status.code() == Some(1) && said.contains(words), "{said}");
        Ok(())
    })
}

fn delete_before(cluster: &Cluster, offset: i64) -> Result<Option<ErrorCode>> {
    purge(cluster, "scans", offset)
}

fn purge(cluster: &Cluster, topic: &'static str, offset: i64) -> Result<Option<ErrorCode>> {
    let partitions = vec![DeleteRecordsPartition::default().with_offset(offset)];
    let topic = DeleteRecordsTopic::default()
        .with_name(TopicName(topic.into()))
        .with_partitions(partitions);
    let request = DeleteRecordsRequest::default().with_topics(vec![topic]).with_timeout_ms(60_000);
    let answer = Connection::to(cluster.bootstrap())?.call(&request, 2)?;
    Ok(ErrorCode::try_from_code(answer.topics[0].partitions[0].error_code))
}

/// The offset of the next record that the group would read.
fn position(cluster: &Cluster, group: &str) -> Result<String> {
    Ok(say(cluster, &format!("consume scans --group {group} --count 1 --format %o"))?
        .trim()
        .to_owned())
}

#[test]
fn a_copy_follows_new_topics_partitions_configs_and_log_starts() -> Result<()> {
    let source = one_broker().start()?;
    say(&source, "topic create scans --partitions 1 --set retention.ms=-1")?;
    say(&source, "topic create private --partitions 1")?;
    write(&source, 0..10)?;
    assert_eq!(delete_before(&source, 4)?, None);
    let copy = one_broker().start()?;
    let create = format!("mirror create old --from {} --topics scans|bills.*", source.bootstrap());

    assert!(
        say(&copy, &format!("{create} --plan"))?.contains("would copy 1 topic with 1 partition")
    );
    assert!(complaint_of(&mut command(&copy, "mirror status old")).contains("no mirror 'old'"));
    say(&copy, &create)?;
    catch_up(&copy)?;
    say(&source, "topic grow scans --partitions 3")?;
    say(&source, "topic create bills --partitions 2 --set message.timestamp.type=LogAppendTime")?;
    feed(&mut command(&source, "produce bills --compression zstd --key k"), numbers(0..5000))?;
    write(&source, 10..100)?;
    say(&source, "topic settings scans --set max.message.bytes=70000")?;
    catch_up(&copy)?;

    // Nothing is written after this, so only the log start offset moves.
    assert_eq!(delete_before(&source, 7)?, None);
    wait_until("the log start offset", || {
        records(&copy, "scans").ok() == records(&source, "scans").ok()
    })?;
    assert_eq!(records(&copy, "bills")?, records(&source, "bills")?);
    let settings = |cluster| say(cluster, "topic settings scans").ok();
    wait_until("the configs", || settings(&copy) == settings(&source))?;
    assert!(!say(&copy, "topic list")?.contains("private"));
    assert_eq!(copy.node(1).metrics()?.sum("hawser_mirror_partitions_halted"), Some(0.0));
    copy.finish().and(source.finish())
}

#[test]
fn a_copy_takes_no_kind_of_write_until_it_is_promoted() -> Result<()> {
    let (source, copy) = pair()?;

    assert!(format!("{:?}", write(&copy, 0..1)).contains("read-only until it is promoted"));
    assert_eq!(delete_before(&copy, 5)?, Some(ErrorCode::PolicyViolation));
    for words in ["topic grow scans --partitions 2", "topic settings scans --set retention.ms=1"] {
        assert!(complaint_of(&mut command(&copy, words)).contains("at its source"), "{words}");
    }
    // Its marker would take an offset.
    let topic = AddPartitionsToTxnTopic::default()
        .with_name(TopicName("scans".into()))
        .with_partitions(vec![0]);
    let add = AddPartitionsToTxnRequest::default().with_v3_and_below_topics(vec![topic]);
    let answer = Connection::to(copy.bootstrap())?.call(&add, 3)?.results_by_topic_v3_and_below;
    assert_eq!(
        answer[0].results_by_partition[0].partition_error_code,
        ErrorCode::PolicyViolation.code()
    );
    say(&copy, "topic settings scans --set min.insync.replicas=1")?;

    say(&copy, "mirror pause old")?;
    write(&source, 10..15)?;
    expect_status(&copy, "paused, and has not caught up")?;
    assert!(complaint_of(&mut command(&copy, "mirror promote old")).contains("resume it first"));
    assert!(say(&copy, "mirror delete old")?.contains("1 read-only topic"));
    assert!(write(&copy, 0..1).is_err() && values(&copy)? == numbers(0..10));

    say(&copy, &format!("mirror create old --from {}", source.bootstrap()))?;
    say(&copy, "mirror promote old")?;
    write(&source, 100..105)?;
    write(&copy, 15..20)?;
    say(&copy, "mirror promote old")?;
    assert!(complaint_of(&mut command(&copy, "mirror resume old")).contains("cannot be undone"));
    say(&copy, "mirror delete old")?;
    assert_eq!(values(&copy)?, numbers(0..20));
    copy.finish().and(source.finish())
}

#[test]
fn a_promotion_is_refused_while_the_source_is_written_or_has_a_transaction_open() -> Result<()> {
    let (source, copy) = pair()?;
    let mut promotion = command(&copy, "mirror promote old");
    let complaint = std::thread::scope(|scope| {
        let promoting = scope.spawn(|| complaint_of(&mut promotion));
        while !promoting.is_finished() {
            client::write(source.bootstrap(), "more").unwrap();
        }
        promoting.join().unwrap()
    });
    assert!(
        complaint.contains("still being written; stop the clients of topic scans"),
        "{complaint}"
    );

    client::leave_a_transaction_open(source.bootstrap(), "undecided")?;
    catch_up(&copy)?;
    let complaint = complaint_of(&mut command(&copy, "mirror promote old --wait 1s"));
    assert!(complaint.contains("open transaction: scans-0"), "{complaint}");
    assert!(write(&copy, 0..1).is_err());
    copy.finish().and(source.finish())
}

#[test]
fn a_forced_promotion_names_and_aborts_open_transactions_even_if_the_leader_dies_at_once()
-> Result<()> {
    let (source, middle) = pair()?;
    let producer = client::open_a_transaction(
        &mut Connection::to(source.bootstrap())?,
        "billing",
        "undecided",
    )?;
    write(&source, 10..12)?;
    catch_up(&middle)?;
    let mut copy = mirror_of(&middle)?;
    assert_eq!(values(&copy)?, numbers(0..10));

    middle.kill(1)?;
    expect_status(&copy, "cannot ask the source")?;
    assert!(complaint_of(&mut command(&copy, "mirror promote old --wait 1s")).contains("--force"));
    let promotion = ask(&copy, "mirror promote old --force")?;
    copy.kill_together(&[1, 1001])?;
    copy.up()?;

    let [aborted] = &promotion["aborted"].as_array().unwrap()[..] else { panic!("{promotion}") };
    assert_eq!((&aborted["partition"], &aborted["first_offset"]), (&"scans-0".into(), &10.into()));
    assert_ne!(aborted["producer_id"], producer.to_wire());
    assert!(promotion["missing"].to_string().contains("by partition: 13"), "{promotion}");
    write(&copy, 12..15)?;
    assert_eq!(values(&copy)?, numbers(0..15));
    copy.finish().and(source.finish())
}

#[test]
fn groups_follow_the_source_within_the_copy_until_they_move_here() -> Result<()> {
    let (source, copy) = pair()?;
    for group in ["billing", "audit"] {
        say(&source, &format!("group reset {group} --topic scans --to 7"))?;
    }
    catch_up(&copy)?;
    say(&source, "group reset billing --to 2")?;
    catch_up(&copy)?;
    assert_eq!(position(&copy, "billing")?, "2");

    // Reading has committed 3 here.
    say(&source, "group reset billing --to 9")?;
    say(&source, "group reset audit --to 5")?;
    let status = ask(&copy, "mirror status old --wait 60s")?;
    assert_eq!(status["groups_moved"], serde_json::json!(["billing"]));
    assert_eq!([position(&copy, "billing")?, position(&copy, "audit")?], ["3", "5"]);
    copy.finish().and(source.finish())
}

#[test]
fn a_site_that_is_lost_fails_over_and_comes_back_with_its_offsets() -> Result<()> {
    let (mut first, second) = pair()?;
    say(&first, "group reset billing --topic scans --to 7")?;
    catch_up(&second)?;
    say(&second, "mirror pause old")?;
    write(&first, 100..105)?;
    // A site that hangs is harder to tell than one that refuses connections.
    first.pause(1)?;

    let promotion = say(&second, "mirror promote old --force")?;
    assert!(promotion.contains("from these offsets on, by partition: 10"), "{promotion}");
    write(&second, 10..20)?;
    assert_eq!(position(&second, "billing")?, "7");

    first.kill_together(&[1, 1001])?;
    first.up()?;
    say(&first, "topic create private --partitions 1")?;
    let wrong_way = format!("mirror reverse back --from {} --accept-loss", first.bootstrap());
    assert!(complaint_of(&mut command(&second, &wrong_way)).contains("no promoted copy"));
    let reverse = format!("mirror reverse old --from {}", second.bootstrap());
    let plan = ask(&first, &format!("{reverse} --plan"))?;
    let lost = serde_json::json!([{ "topic": "scans", "partition": 0, "from": 10, "until": 15 }]);
    assert_eq!((&plan["lost"], &plan["topics"]), (&lost, &serde_json::json!(["scans"])));
    assert!(complaint_of(&mut command(&first, &reverse)).contains("--accept-loss"));
    assert_eq!(say(&first, "consume scans --from 10 --until end")?, numbers(100..105));

    say(&first, &format!("{reverse} --accept-loss"))?;
    assert!(say(&first, "topic list")?.contains("private"));
    say(&first, "mirror promote old")?;
    assert_eq!(records(&first, "scans")?, records(&second, "scans")?);
    write(&first, 20..25)?;
    assert_eq!((values(&first)?, position(&first, "billing")?), (numbers(0..25), "8".to_owned()));

    // After a promotion without force, the second site has nothing to lose.
    say(&second, &format!("mirror reverse old --from {}", first.bootstrap()))?;
    catch_up(&second)?;
    assert!(values(&second)? == numbers(0..25) && write(&second, 0..1).is_err());
    first.finish().and(second.finish())
}

#[test]
fn a_reversal_lists_a_transaction_that_was_committed_here_and_aborted_there() -> Result<()> {
    let (first, second) = pair()?;
    let mut broker = Connection::to(first.bootstrap())?;
    let producer = client::open_a_transaction(&mut broker, "billing", "paid")?;
    catch_up(&second)?;
    say(&second, "mirror promote old --force")?;
    let commit = hawser_protocol::kafka::messages::EndTxnRequest::default()
        .with_transactional_id(hawser_protocol::kafka::StrBytes::from("billing").into())
        .with_producer_id(producer.to_wire().into());
    assert_eq!(broker.call(&commit.with_committed(true), 5)?.error_code, 0);
    wait_until("the commit", || values(&first).is_ok_and(|it| it.contains("paid")))?;

    let plan = ask(&first, &format!("mirror reverse old --from {} --plan", second.bootstrap()))?;

    assert_eq!([&plan["lost"][0]["from"], &plan["lost"][0]["until"]], [10, 12]);
    first.finish().and(second.finish())
}

#[test]
fn a_copy_is_not_promoted_while_a_config_of_its_source_is_refused() -> Result<()> {
    let (source, copy) = pair()?;
    catch_up(&copy)?;
    say(&copy, "config set controller.max_config_bytes=1")?;
    say(&source, "topic settings scans --set retention.bytes=123456789")?;

    let complaint = complaint_of(&mut command(&copy, "mirror promote old --wait 1s"));

    assert!(complaint.contains("scans: its configs"), "{complaint}");
    source.finish().and(copy.finish())
}

#[test]
fn a_group_with_a_member_here_still_follows_the_source_in_the_topics_that_it_does_not_read()
-> Result<()> {
    let (source, copy) = pair()?;
    say(&source, "topic create bills --partitions 1")?;
    say(&source, "group reset billing --topic scans --to 2")?;
    catch_up(&copy)?;
    let mut member = hawser_stock::kcat()?;
    let mut member =
        member.args(["-q", "-b", copy.bootstrap(), "-G", "billing", "bills"]).spawn()?;
    let outcome = wait_until("the member", || {
        say(&copy, "group describe billing").is_ok_and(|it| it.contains("Stable"))
    })
    .and_then(|()| say(&source, "group reset billing --topic scans --to 9"))
    .and_then(|_| say(&copy, "mirror promote old"));
    // It leaves the group when it is told to stop.
    kill_process(Pid::from_child(&member), Signal::TERM)?;
    member.wait()?;

    outcome?;
    assert_eq!(retry_for(PATIENCE, || position(&copy, "billing"))?, "9");
    copy.finish().and(source.finish())
}

#[test]
fn a_mirror_of_nothing_has_not_caught_up_and_a_narrower_one_keeps_its_copies() -> Result<()> {
    let (source, copy) = pair()?;
    let create = |name: &str| {
        say(&copy, &format!("mirror create {name} --from {} --topics a,b", source.bootstrap()))
    };
    assert!(create("typo")?.contains("no topic that matches"));
    assert!(say(&copy, "mirror status typo").is_err());
    assert!(
        complaint_of(&mut command(&copy, "mirror promote typo --wait 1s"))
            .contains("no topic that matches")
    );

    say(&copy, "mirror delete old")?;
    create("old")?;
    write(&source, 10..20)?;
    say(&copy, "mirror promote old")?;
    assert_eq!(values(&copy)?, numbers(0..20));
    copy.finish().and(source.finish())
}
