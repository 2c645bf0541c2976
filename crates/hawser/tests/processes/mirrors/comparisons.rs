//! Differences that only a comparison of both sides can find.

use anyhow::Result;
use hawser_harness::Cluster;
use hawser_model::Timestamp;
use hawser_protocol::batch::Builder;
use hawser_protocol::kafka::client::produce_request;

use super::hazards::{COMPACTED, copy_nodes, write_until_compacted};
use super::{catch_up, mirror_of, pair, write};
use crate::client::Connection;
use crate::shell::{command, feed, say};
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

/// A batch without a producer id, and with a timestamp that its application has chosen.
fn write_the_same(source: &Cluster) -> Result<()> {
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
