//! What one cluster has issued must mean nothing in the next, and a promotion must not depend on luck.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_harness::{Cluster, PATIENCE, retry_for, wait_until};
use hawser_model::Timestamp;
use hawser_protocol::batch::Builder;
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::client::produce_request;
use hawser_protocol::kafka::messages::list_offsets_request::{
    ListOffsetsPartition, ListOffsetsTopic,
};
use hawser_protocol::kafka::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use hawser_protocol::kafka::messages::{
    ListOffsetsRequest, OffsetCommitRequest, OffsetFetchRequest, TopicName,
};

use super::{catch_up, mirror_of, pair, records, values, write};
use crate::client::{Connection, leave_a_transaction_open};
use crate::one_broker;
use crate::shell::{ask, command, feed, numbers, say};

#[test]
fn a_copied_offset_has_no_leader_epoch_lies_within_the_log_and_stays_after_the_promotion()
-> Result<()> {
    let (source, copy) = pair()?;
    let group = || StrBytes::from("billing").into();
    let commit = |offset| {
        let row = OffsetCommitRequestPartition::default().with_committed_leader_epoch(70);
        let topic = OffsetCommitRequestTopic::default().with_name(TopicName("scans".into()));
        let topics = vec![topic.with_partitions(vec![row.with_committed_offset(offset)])];
        let request = OffsetCommitRequest::default().with_group_id(group()).with_topics(topics);
        Connection::to(source.bootstrap())?.call(&request, 8)
    };
    let committed = |cluster: &Cluster| {
        let request = OffsetFetchRequest::default().with_group_id(group()).with_topics(None);
        let answer = Connection::to(cluster.bootstrap())?.call(&request, 7)?;
        let row = &answer.topics[0].partitions[0];
        anyhow::Ok((row.committed_offset, row.committed_leader_epoch))
    };
    say(&source, "group reset billing --topic scans --to 0")?;
    commit(1000)?;
    say(&copy, "mirror promote old")?;
    assert_eq!([committed(&source)?, committed(&copy)?], [(1000, 70), (10, -1)]);

    commit(3)?;
    // Once another mirror has brought that, this one would have.
    let other = mirror_of(&source)?;
    assert_eq!([committed(&other)?, committed(&copy)?], [(3, -1), (10, -1)]);
    copy.finish().and(source.finish()).and(other.finish())
}

#[test]
fn transactions_keep_their_outcomes_through_a_chain_of_sites_and_back_to_the_first() -> Result<()> {
    let transact = |site: &Cluster, range| {
        let mut kcat = hawser_stock::kcat()?;
        kcat.args(["-P", "-b", site.bootstrap(), "-t", "scans", "-Xtransactional.id=chain"]);
        feed(&mut kcat, numbers(range))
    };
    let (first, second) = pair()?;
    let third = mirror_of(&second)?;
    for (from, to, next) in [(&first, &second, 10), (&second, &third, 20)] {
        transact(from, next..next + 10)?;
        leave_a_transaction_open(from.bootstrap(), "undecided")?;
        wait_until("the copy", || values(to).ok() == Some(numbers(0..next + 10)))?;
        catch_up(to)?;
        assert_eq!(
            ask(to, "mirror promote old --force")?["aborted"].as_array().map(Vec::len),
            Some(1)
        );
    }
    say(&first, "topic delete scans")?;
    say(&first, &format!("mirror create old --from {}", third.bootstrap()))?;
    say(&first, "mirror pause old").and_then(|_| say(&first, "mirror resume old"))?;
    say(&first, "mirror promote old")?;

    transact(&first, 30..40)?;
    wait_until("exactly what was committed", || values(&first).ok() == Some(numbers(0..40)))?;
    first.finish().and(second.finish()).and(third.finish())
}

#[test]
fn records_from_a_hawser_keep_their_age_through_a_chain_and_a_promotion() -> Result<()> {
    const GAP: Duration = Duration::from_secs(25);
    let source = one_broker().start()?;
    say(&source, "topic create scans --partitions 1 --set segment.ms=1000")?;
    write(&source, 0..10)?;
    std::thread::sleep(GAP);
    // It is dated long ago, so it would expire at once if timestamps stood in for ages.
    let backfill = Builder::new().record(Timestamp::new(1), None, Some(b"10")).finish();
    let backfilled_at = Instant::now();
    Connection::to(source.bootstrap())?.call(&produce_request("scans", [(0, &backfill)]), 9)?;
    let middle = mirror_of(&source)?;
    let copy = mirror_of(&middle)?;
    say(&copy, "mirror promote old")?;
    assert_eq!(values(&copy)?, numbers(0..11));

    // The retention stays ahead of the backfill's age, and so of the time since anything was copied.
    retry_for(PATIENCE, || {
        let retention_ms = (backfilled_at.elapsed() + GAP * 3 / 5).as_millis();
        say(&copy, &format!("topic settings scans --set retention.ms={retention_ms}"))?;
        retry_for(GAP / 10, || {
            let left = values(&copy)?;
            anyhow::ensure!(left == numbers(10..11), "the copy has {left:?}");
            Ok(())
        })
    })?;
    copy.finish().and(middle.finish()).and(source.finish())
}

#[test]
fn a_crash_at_any_moment_of_a_promotion_leaves_all_topics_writable_or_none() -> Result<()> {
    let (source, mut copy) = pair()?;
    say(&source, "topic create bills --partitions 1")?;
    catch_up(&copy)?;
    for delay in std::iter::successors(Some(Duration::from_millis(2)), |it| Some(*it * 2)) {
        let mut promotion = command(&copy, "mirror promote old --force");
        let mut promotion = promotion.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        std::thread::sleep(delay);
        copy.kill_together(&[1, 1001])?;
        promotion.kill()?;
        let has_succeeded = promotion.wait()?.success();
        copy.up()?;

        let is_promoted = retry_for(PATIENCE, || say(&copy, "mirror list"))?.contains("promoted");
        let is_written = ["scans", "bills"]
            .map(|it| feed(&mut command(&copy, &format!("produce {it}")), "10\n").is_ok());
        assert!(is_written == [is_promoted; 2] && is_promoted >= has_succeeded, "after {delay:?}");
        if is_promoted {
            break;
        }
        assert!(delay < PATIENCE, "it is never promoted");
    }
    assert_eq!(values(&copy)?, numbers(0..11));
    copy.finish().and(source.finish())
}

#[test]
fn a_failover_is_reversed_although_its_fork_has_left_both_sites_disks_for_the_object_store()
-> Result<()> {
    const TIERED: &str =
        "topic settings scans --set remote.storage.enable=true --set local.retention.ms=1";
    let store = tempfile::tempdir()?;
    let site =
        || one_broker().set("tiering.url", format!("file://{}", store.path().display())).start();
    let leaves_the_disk = |site: &Cluster, end| {
        say(site, TIERED)?;
        wait_until("the disk to be freed", || local_start(site).is_ok_and(|it| it >= end))
    };
    let (first, second) = (site()?, site()?);
    say(&first, "topic create scans --partitions 1 --set segment.ms=100")?;
    write(&first, 0..10).and_then(|()| leaves_the_disk(&first, 10))?;
    say(&second, &format!("mirror create old --from {}", first.bootstrap()))?;
    catch_up(&second).and_then(|()| leaves_the_disk(&second, 10))?;
    assert!(say(&second, "verify")?.contains("the source of 1 mirrored topic"));

    say(&second, "mirror promote old --force")?;
    write(&first, 100..105).and_then(|()| leaves_the_disk(&first, 15))?;
    write(&second, 10..20).and_then(|()| leaves_the_disk(&second, 20))?;
    let reverse = format!("mirror reverse old --from {}", second.bootstrap());
    say(&first, &format!("{reverse} --plan"))?;
    let done = ask(&first, &format!("{reverse} --accept-loss"))?;
    assert_eq!([&done["lost"][0]["from"], &done["lost"][0]["until"]], [10, 15]);
    let aside = done["set_aside"]["scans"].as_str().unwrap_or_default();
    assert_eq!(
        say(&first, &format!("consume {aside} --until end"))?,
        numbers(0..10) + &numbers(100..105)
    );
    say(&first, "mirror promote old")?;
    assert_eq!(
        (values(&first)?, records(&first, "scans")?),
        (numbers(0..20), records(&second, "scans")?)
    );
    first.finish().and(second.finish())
}

fn local_start(cluster: &Cluster) -> Result<i64> {
    const EARLIEST_LOCAL: i64 = -4;
    let rows = vec![ListOffsetsPartition::default().with_timestamp(EARLIEST_LOCAL)];
    let topic =
        ListOffsetsTopic::default().with_name(TopicName("scans".into())).with_partitions(rows);
    let request =
        ListOffsetsRequest::default().with_replica_id((-1).into()).with_topics(vec![topic]);
    Ok(Connection::to(cluster.bootstrap())?.call(&request, 8)?.topics[0].partitions[0].offset)
}
