//! Differences that only a comparison of both sides can find.

use anyhow::Result;
use hawser_harness::{Cluster, run};
use hawser_model::Timestamp;
use hawser_protocol::batch::Builder;
use hawser_protocol::kafka::client::produce_request;

use super::hazards::{COMPACTED, copy_nodes, write_until_compacted};
use super::{catch_up, mirror_of, pair, write};
use crate::client::Connection;
use crate::security::{Locked, password};
use crate::shell::{command, feed, numbers, say};
use crate::{complaint_of, one_broker};

#[test]
fn a_tombstone_is_not_missed_if_its_retention_is_lowered_and_raised_during_a_pause() -> Result<()> {
    let source = one_broker().start()?;
    say(&source, COMPACTED)?;
    feed(&mut command(&source, "produce scans --key-separator ="), "c=deleted\n")?;
    let copy = mirror_of(&source)?;
    say(&copy, "mirror pause old")?;
    say(&source, "topic settings scans --set delete.retention.ms=200")?;
    write_until_compacted(&source, "c\n", |it| it.contains("/c/"))?;
    say(&source, "topic settings scans --set delete.retention.ms=86400000")?;

    say(&copy, "mirror resume old")?;
    let complaint = complaint_of(&mut command(&copy, "mirror promote old"));
    assert!(complaint.contains("compacted away tombstones"), "{complaint}");
    copy.finish().and(source.finish())
}

#[test]
fn a_source_that_compacted_a_topic_only_during_a_pause_is_not_taken_for_truncated() -> Result<()> {
    let source = one_broker().start()?;
    say(&source, &COMPACTED.replace("policy=compact", "policy=delete"))?;
    feed(&mut command(&source, "produce scans --key-separator ="), "a=old\n")?;
    let copy = mirror_of(&source)?;
    say(&copy, "mirror pause old")?;
    say(&source, "topic settings scans --set cleanup.policy=compact")?;
    write_until_compacted(&source, "a=new\n", |it| it.ends_with("old"))?;
    say(&source, "topic settings scans --set cleanup.policy=delete")?;

    say(&copy, "mirror resume old").and_then(|_| catch_up(&copy))?;
    say(&copy, "verify").and_then(|_| say(&copy, "mirror promote old"))?;
    copy.finish().and(source.finish())
}

#[test]
fn verify_compares_the_other_topics_of_a_source_that_has_deleted_or_stopped_serving_some()
-> Result<()> {
    let (source, copy) = (Locked::start(one_broker())?, super::with_node_secret()?);
    let at_source = |words: &str| run(&mut source.hawser("admin", words));
    for topic in ["scans", "deleted", "renewed"] {
        at_source(&format!("topic create {topic} --partitions 2"))?;
        feed(&mut source.hawser("admin", &format!("produce {topic}")), numbers(0..10))?;
    }
    // Each has more partitions than are compared at once.
    (0..8).try_for_each(|it| {
        at_source(&format!("topic create closed-{it} --partitions 70")).map(drop)
    })?;
    feed(&mut source.hawser("admin", "user set reader"), password("reader"))?;
    at_source("acl add reader read,describe-configs --topic *")?;
    at_source("acl add reader describe --group *")?;
    let create =
        format!("mirror create old --from {} --from-user reader", source.cluster.bootstrap());
    run(command(&copy, &create).env("HAWSER_FROM_PASSWORD", password("reader")))?;
    catch_up(&copy)?;
    for words in [
        "topic delete deleted",
        "topic delete renewed",
        "topic create renewed --partitions 2",
        "acl add reader read --topic closed- --prefixed --deny",
    ] {
        at_source(words)?;
    }

    let output = command(&copy, "verify --json").output()?;

    let report: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    assert!(output.status.code() == Some(2) && report["topics_like_their_source"] == 1, "{report}");
    for (topic, why) in
        [("deleted", "has deleted this"), ("renewed", "re-created"), ("closed-0", "not compared")]
    {
        assert!(report["problems"][topic].to_string().contains(why), "{report}");
    }
    copy.finish().and(source.finish())
}

/// A batch without a producer id, and with a timestamp that its application has chosen.
pub(super) fn write_the_same(source: &Cluster) -> Result<()> {
    let batch = Builder::new().record(Timestamp::new(1), None, Some(b"the same")).finish();
    let request = produce_request("scans", [(0, &batch)]);
    let answer = Connection::to(source.bootstrap())?.call(&request, 9)?;
    assert_eq!(answer.responses[0].partition_responses[0].error_code, 0);
    Ok(())
}

type Step = fn(&mut Cluster) -> Result<()>;

/// The source is restored and written again between the two steps, which the copy's cluster takes.
fn restore_unseen(look_away: Step, look_again: Step) -> Result<()> {
    let (mut source, mut copy) = pair()?;
    let backup = tempfile::tempdir()?;
    source.down()?;
    copy_nodes(&source, source.dir(), backup.path())?;
    source.up()?;
    write(&source, 10..20)?;
    write_the_same(&source)?;
    catch_up(&copy)?;

    look_away(&mut copy)?;
    source.down()?;
    copy_nodes(&source, backup.path(), source.dir())?;
    source.up()?;
    write(&source, 50..60)?;
    write_the_same(&source)?;
    look_again(&mut copy)?;

    let complaint = complaint_of(&mut command(&copy, "mirror promote old"));
    assert!(complaint.contains("the source was truncated"), "{complaint}");
    copy.finish().and(source.finish())
}

#[test]
fn a_restored_source_that_writes_the_last_batch_again_is_not_taken_for_the_same() -> Result<()> {
    restore_unseen(
        |it| say(it, "mirror pause old").map(drop),
        |it| say(it, "mirror resume old").map(drop),
    )
}

#[test]
fn nor_is_one_that_was_restored_while_the_copys_broker_was_down() -> Result<()> {
    restore_unseen(|it| it.down(), |it| it.up())
}

#[test]
fn nor_is_one_that_was_restored_while_the_copys_broker_stood_still() -> Result<()> {
    restore_unseen(
        |it| it.pause(1),
        |it| {
            it.resume(1)?;
            say(it, "status --wait 60s").map(drop)
        },
    )
}
