//! A copy must lack what its source has removed, and what cannot be seen holds up a promotion.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use hawser_harness::{Cluster, PATIENCE, retry_for, wait_until};
use hawser_protocol::kafka::messages::txn_offset_commit_request::{
    TxnOffsetCommitRequestPartition, TxnOffsetCommitRequestTopic,
};
use hawser_protocol::kafka::messages::{
    GroupId, TopicName, TransactionalId, TxnOffsetCommitRequest,
};

use super::hazards::copy_nodes;
use super::troubles::expect_trouble;
use super::{catch_up, delete_before, mirror_of, pair, position, write};
use crate::client::{Connection, open_a_transaction_in};
use crate::shell::{command, feed, say};
use crate::{complaint_of, one_broker};

#[test]
fn a_group_that_the_source_has_deleted_begins_afresh_after_the_promotion() -> Result<()> {
    let (source, copy) = pair()?;
    say(&source, "group reset billing --topic scans --to 7")?;
    catch_up(&copy)?;

    say(&source, "group delete billing")?;
    say(&copy, "mirror promote old")?;

    assert_eq!(position(&copy, "billing")?, "0");
    copy.finish().and(source.finish())
}

#[test]
fn a_groups_first_offset_holds_up_the_promotion_while_it_is_pending() -> Result<()> {
    let (source, copy) = pair()?;
    say(&source, "topic create __private --partitions 1")?;
    say(&source, "group reset other --topic scans --to 1")?;
    let mut broker = Connection::to(source.bootstrap())?;
    let producer = open_a_transaction_in(&mut broker, ("biller", "__private"), "bill")?;
    let rows = vec![TxnOffsetCommitRequestPartition::default().with_committed_offset(7)];
    let topic = TxnOffsetCommitRequestTopic::default()
        .with_name(TopicName("scans".into()))
        .with_partitions(rows);
    let commit = TxnOffsetCommitRequest::default()
        .with_transactional_id(TransactionalId("biller".into()))
        .with_group_id(GroupId("billing".into()))
        .with_producer_id(producer.to_wire().into())
        .with_topics(vec![topic]);
    wait_until("the offset", || {
        broker.call(&commit, 5).is_ok_and(|it| it.topics[0].partitions[0].error_code == 0)
    })?;

    retry_for(PATIENCE, || {
        let complaint = complaint_of(&mut command(&copy, "mirror promote old --wait 1s"));
        ensure!(complaint.contains("the offsets of group billing"), "{complaint}");
        Ok(())
    })?;
    copy.finish().and(source.finish())
}

/// The group has left the source at offset 2.
fn go_on_at_both_sites(here: u32, there: u32) -> Result<()> {
    let (source, copy) = pair()?;
    say(&source, "group reset billing --topic scans --to 2")?;
    catch_up(&copy)?;
    say(&copy, &format!("group reset billing --to {here}"))?;
    say(&source, &format!("group reset billing --to {there}"))?;
    catch_up(&copy)?;

    let complaint = complaint_of(&mut command(&copy, "mirror promote old --wait 1s"));
    assert!(complaint.contains("gone on at both sites"), "{complaint}");

    say(&copy, "group delete billing").and_then(|_| say(&copy, "mirror promote old"))?;
    assert_eq!(position(&copy, "billing")?, there.to_string());
    copy.finish().and(source.finish())
}

#[test]
fn a_group_that_has_moved_here_and_back_holds_up_the_promotion() -> Result<()> {
    go_on_at_both_sites(3, 9)
}

#[test]
fn so_does_one_that_was_only_tried_out_here() -> Result<()> {
    go_on_at_both_sites(9, 3)
}

#[test]
fn a_group_that_has_moved_here_keeps_its_quiet_partitions_when_the_source_forgets_it() -> Result<()>
{
    let (source, copy) = pair()?;
    say(&source, "topic create bills --partitions 1")?;
    say(&source, "group reset billing --topic scans --to 7").and_then(|_| catch_up(&copy))?;
    say(&copy, "group reset billing --topic bills --to 0")?;

    say(&source, "group delete billing").and_then(|_| say(&copy, "mirror promote old"))?;

    assert_eq!(position(&copy, "billing")?, "7");
    copy.finish().and(source.finish())
}

#[test]
#[should_panic(expected = "the copy of a deleted topic holds up the promotion")]
fn a_topic_that_the_source_has_deleted_is_gone_after_the_promotion() {
    let (source, copy) = pair().unwrap();
    say(&source, "topic create bills --partitions 1").and_then(|_| catch_up(&copy)).unwrap();
    say(&source, "topic delete bills").unwrap();

    let outcome = retry_for(Duration::from_secs(5), || say(&copy, "mirror promote old"));

    if let Err(why) = outcome {
        assert!(format!("{why:#}").contains("bills: stopped, because the source has deleted"));
        panic!("the copy of a deleted topic holds up the promotion");
    }
    assert!(!say(&copy, "topic list").unwrap().contains("bills"));
}

#[test]
fn a_copy_outlasts_a_restore_of_its_source_from_before_the_topic() -> Result<()> {
    let (mut source, copy) = pair()?;
    let backup = tempfile::tempdir()?;
    source.down().and_then(|()| copy_nodes(&source, source.dir(), backup.path()))?;
    source.up().and_then(|()| say(&source, "topic create bills --partitions 1"))?;
    feed(&mut command(&source, "produce bills"), "paid\n").and_then(|_| catch_up(&copy))?;

    source.down().and_then(|()| copy_nodes(&source, backup.path(), source.dir()))?;
    source.up().and_then(|()| say(&source, "topic create later --partitions 1"))?;
    wait_until("a look", || say(&copy, "topic list").is_ok_and(|it| it.contains("later")))?;

    assert_eq!(say(&copy, "consume bills --until end")?, "paid\n");
    copy.finish().and(source.finish())
}

#[test]
fn a_look_at_a_slow_source_changes_nothing_for_the_next_mirror_of_that_name() -> Result<()> {
    let ((slow, copy), other) = (pair()?, one_broker().start()?);
    let stewards = || {
        let threads = fs::read_dir(format!("/proc/{}/task", copy.node(1).pid)).ok()?.flatten();
        let names = threads.filter_map(|it| fs::read_to_string(it.path().join("comm")).ok());
        Some(names.filter(|it| it.trim() == "mirror-topics").count())
    };
    say(&copy, "mirror pause old").and_then(|_| say(&copy, "topic delete scans"))?;
    slow.pause(1).and_then(|()| say(&copy, "mirror resume old"))?;
    // Nothing shows that a look has begun. They begin twice a second.
    std::thread::sleep(Duration::from_secs(1));
    say(&copy, "mirror delete old")?;
    say(&copy, &format!("mirror create old --from {}", other.bootstrap()))?;

    slow.resume(1).and_then(|()| say(&other, "topic create bills --partitions 1"))?;
    catch_up(&copy).and_then(|()| wait_until("the old look's end", || stewards() == Some(1)))?;

    assert!(!say(&copy, "topic list")?.contains("scans"));
    copy.finish().and(slow.finish()).and(other.finish())
}

#[test]
fn verify_of_one_topic_counts_its_sources_partitions() -> Result<()> {
    let (source, copy) = pair()?;
    say(&source, "topic create bills --partitions 1").and_then(|_| catch_up(&copy))?;
    say(&copy, "config set controller.max_replicas=2")?;
    say(&source, "topic grow scans --partitions 4")?;

    let said = String::from_utf8(command(&copy, "verify scans").output()?.stdout)?;

    assert!(said.contains("1 of its source's 4 partitions"), "{said}");
    copy.finish().and(source.finish())
}

#[test]
fn verify_names_the_configs_groups_and_topics_that_would_hold_up_a_promotion() -> Result<()> {
    let (source, copy) = pair()?;
    say(&source, "group reset billing --topic scans --to 2").and_then(|_| say(&copy, "verify"))?;
    for (here, there) in [
        ("group reset billing --topic scans --to 3", "group reset billing --to 9"),
        ("topic create orders", "topic create orders"),
        (
            "config set controller.max_config_bytes=1",
            "topic settings scans --set retention.bytes=123456789",
        ),
    ] {
        say(&copy, here).and_then(|_| say(&source, there))?;
    }

    let output = command(&copy, "verify").output()?;

    let said = String::from_utf8(output.stdout)?;
    let named =
        ["other offsets at the source: billing", "orders: not copied", "scans: its configs"];
    assert!(output.status.code() == Some(2) && named.iter().all(|it| said.contains(it)), "{said}");
    copy.finish().and(source.finish())
}

#[test]
fn records_that_a_restore_brings_back_to_the_source_are_missed() -> Result<()> {
    let (mut source, copy) = pair()?;
    let backup = tempfile::tempdir()?;
    source.down().and_then(|()| copy_nodes(&source, source.dir(), backup.path()))?;
    source.up()?;
    wait_until("the deletion", || delete_before(&source, 8).is_ok_and(|it| it.is_none()))?;
    wait_until("its copy", || super::values(&copy).is_ok_and(|it| it == "8\n9\n"))?;

    source.down().and_then(|()| copy_nodes(&source, backup.path(), source.dir()))?;
    source.up().and_then(|()| write(&source, 10..11))?;

    let complaint = complaint_of(&mut command(&copy, "mirror promote old"));
    assert!(complaint.contains("the copy lacks its offsets 0 to 8"), "{complaint}");
    assert_eq!(command(&copy, "verify").output()?.status.code(), Some(2));
    expect_trouble(&copy, "it has trouble following the source's log starts")?;
    copy.finish().and(source.finish())
}

#[test]
fn a_default_that_both_clusters_change_reaches_the_copy() -> Result<()> {
    let source = one_broker().start()?;
    say(&source, "topic create scans --partitions 1")?;
    let copy = mirror_of(&source)?;
    say(&copy, "mirror pause old")?;
    for site in [&source, &copy] {
        say(site, "config set topic.retention.ms=77777777777")?;
    }

    say(&copy, "mirror resume old").and_then(|_| say(&copy, "mirror promote old"))?;

    assert!(say(&copy, "topic settings scans --all")?.contains("77777777777"));
    copy.finish().and(source.finish())
}

#[test]
fn a_cluster_that_tiers_by_default_copies_compacted_and_short_lived_topics() -> Result<()> {
    let (source, store) = (one_broker().start()?, tempfile::tempdir()?);
    let copy = one_broker()
        .set("tiering.url", format!("file://{}", store.path().display()))
        .set("topic.remote.storage.enable", "true")
        .set("topic.local.retention.ms", "86400000")
        .start()?;
    for topic in ["table --set cleanup.policy=compact", "short --set retention.ms=3600000", "plain"]
    {
        say(&source, &format!("topic create {topic} --partitions 1"))?;
    }

    say(&copy, &format!("mirror create old --from {}", source.bootstrap()))?;
    catch_up(&copy)?;
    say(&source, "topic settings plain --set retention.ms=3600000")?;
    say(&copy, "mirror promote old")?;
    copy.finish().and(source.finish())
}

#[test]
fn a_copy_that_takes_no_records_still_follows_its_sources_log_start() -> Result<()> {
    let (source, copy) = (one_broker().start()?, Cluster::builder().controllers(1).start()?);
    say(&source, "topic create scans --partitions 1").and_then(|_| write(&source, 0..10))?;
    say(&copy, &format!("mirror create old --from {}", source.bootstrap()))?;
    catch_up(&copy)?;
    say(&copy, "topic settings scans --set min.insync.replicas=3")?;
    let leader = crate::client::leader(copy.node(1).kafka.as_deref().unwrap())?;
    copy.kill(leader % 3 + 1)?;
    write(&source, 10..20)?;
    super::expect_status(&copy, "are under min.insync.replicas here")?;

    assert_eq!(delete_before(&source, 8)?, None);

    wait_until("the log start offset", || {
        crate::shell::ask(&copy, "topic describe scans").is_ok_and(|it| it[0]["start"] == 8)
    })?;
    copy.finish().and(source.finish())
}

#[test]
fn a_value_that_was_replaced_only_once_leaves_the_copy_when_it_has_left_the_source() -> Result<()> {
    let source = one_broker().start()?;
    say(&source, &super::hazards::COMPACTED.replace("policy=compact", "policy=delete"))?;
    for line in ["a=old\n", "a=new\n", "b=last\n"] {
        feed(&mut command(&source, "produce scans --key-separator ="), line)?;
    }
    let copy = mirror_of(&source)?;

    say(&source, "topic settings scans --set cleanup.policy=compact")?;

    wait_until("its compaction", || super::values(&copy).is_ok_and(|it| it == "new\nlast\n"))?;
    copy.finish().and(source.finish())
}

#[test]
fn so_does_one_that_a_transaction_wrote() -> Result<()> {
    let source = one_broker().start()?;
    say(&source, &super::hazards::COMPACTED.replace("policy=compact", "policy=delete"))?;
    for line in ["a=old\n", "b=kept\n", "a=new\n", "c=last\n"] {
        let mut kcat = hawser_stock::kcat()?;
        kcat.args([
            "-P",
            "-b",
            source.bootstrap(),
            "-t",
            "scans",
            "-K=",
            "-Xtransactional.id=billing",
        ]);
        feed(&mut kcat, line)?;
    }
    let copy = mirror_of(&source)?;

    say(&source, "topic settings scans --set cleanup.policy=compact")?;

    let expected = "kept\nnew\nlast\n";
    wait_until("its compaction", || super::values(&copy).is_ok_and(|it| it == expected))?;
    copy.finish().and(source.finish())
}
