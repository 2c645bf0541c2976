//! A source may no longer have the marker of a transaction that is open in the copy.

use anyhow::{Context, Result, ensure};
use hawser_harness::{Cluster, PATIENCE, retry_for, wait_until};
use hawser_model::{ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::client::produce_request;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::{
    EndTxnRequest, FetchRequest, FindCoordinatorRequest, InitProducerIdRequest, TopicName,
    TransactionalId,
};

use super::hazards::COMPACTED;
use super::{expect_status, mirror_of, records, values};
use crate::client::{Connection, open_a_transaction};
use crate::command_line::spoil;
use crate::one_broker;
use crate::shell::{command, feed, say};

fn commit(source: &Cluster, lines: &str) -> Result<()> {
    let mut kcat = hawser_stock::kcat()?;
    kcat.args(["-P", "-b", source.bootstrap(), "-t", "scans", "-K=", "-Xtransactional.id=billing"]);
    feed(&mut kcat, lines).map(drop)
}

fn billing() -> TransactionalId {
    TransactionalId("billing".into())
}

fn new_producer(broker: &mut Connection) -> Result<Stamp> {
    new_producer_of(broker, &billing())
}

fn new_producer_of(broker: &mut Connection, id: &TransactionalId) -> Result<Stamp> {
    let find = FindCoordinatorRequest::default().with_key_type(1).with_key(id.0.clone());
    let init = InitProducerIdRequest::default().with_transaction_timeout_ms(600_000);
    let init = init.with_transactional_id(Some(id.clone()));
    let (id, epoch) = retry_for(PATIENCE, || {
        broker.call(&find, 3)?;
        let granted = broker.call(&init, 4)?;
        let epoch = ProducerEpoch::from_wire(granted.producer_epoch);
        ProducerId::from_wire(*granted.producer_id).zip(epoch).context("no producer id")
    })?;
    Ok(Stamp { id, epoch, sequence: Some(Sequence::ZERO) })
}

/// Writes a record of the key `a`, and leaves its transaction open.
fn write(broker: &mut Connection, producer: &mut Stamp, value: Option<&[u8]>) -> Result<()> {
    write_as(broker, &billing(), producer, value)
}

fn write_as(
    broker: &mut Connection,
    id: &TransactionalId,
    producer: &mut Stamp,
    value: Option<&[u8]>,
) -> Result<()> {
    let batch = Builder::new().transactional(*producer);
    let batch = batch.record(Timestamp::new(1), Some(b"a"), value).finish();
    producer.sequence = producer.sequence.map(|it| it.plus(1));
    let write = produce_request("scans", [(0, &batch)]).with_transactional_id(Some(id.clone()));
    retry_for(PATIENCE, || {
        let answer = broker.call(&write, 12)?;
        ensure!(answer.responses[0].partition_responses[0].error_code == 0, "{answer:?}");
        Ok(())
    })
}

fn end(broker: &mut Connection, producer: Stamp, is_committed: bool) -> Result<()> {
    end_as(broker, &billing(), producer, is_committed)
}

fn end_as(
    broker: &mut Connection,
    id: &TransactionalId,
    producer: Stamp,
    is_committed: bool,
) -> Result<()> {
    let end =
        EndTxnRequest::default().with_transactional_id(id.clone()).with_committed(is_committed);
    let end = end.with_producer_id(producer.id.to_wire().into());
    let end = end.with_producer_epoch(producer.epoch.to_wire());
    wait_until("the outcome", || broker.call(&end, 5).is_ok_and(|it| it.error_code == 0))
}

/// The offset of the first batch, of any kind, from this offset on.
fn first_batch_from(broker: &mut Connection, offset: i64) -> Result<i64> {
    let rows =
        vec![FetchPartition::default().with_fetch_offset(offset).with_partition_max_bytes(1)];
    let topic = FetchTopic::default().with_topic(TopicName("scans".into())).with_partitions(rows);
    let answer = broker.call(&FetchRequest::default().with_topics(vec![topic]), 11)?;
    let records = answer.responses[0].partitions[0].records.as_ref();
    Ok(i64::from_be_bytes(*records.and_then(|it| it.first_chunk()).context("no batch")?))
}

/// Returns a source that has purged a deletion and its marker, and a paused copy that has only the deletion.
fn purge_a_deletion(is_committed: bool) -> Result<(Cluster, Cluster)> {
    let source = one_broker().start()?;
    say(&source, &format!("{COMPACTED} --set delete.retention.ms=0"))?;
    commit(&source, "a=kept\n")?;
    let mut broker = Connection::to(source.bootstrap())?;
    let mut producer = new_producer(&mut broker)?;
    write(&mut broker, &mut producer, None)?;
    let copy = mirror_of(&source)?;
    say(&copy, "mirror pause old")?;

    // The marker is at offset 3.
    end(&mut broker, producer, is_committed)?;
    commit(&source, "b=next\n")?;
    retry_for(PATIENCE, || {
        feed(&mut command(&source, "produce scans --key-separator ="), "c=filler\n")?;
        ensure!(first_batch_from(&mut broker, 2)? > 3, "the marker is not purged");
        Ok(())
    })?;
    Ok((source, copy))
}

#[test]
fn a_copy_halts_before_the_hole_that_hides_the_commit_of_a_purged_tombstone() -> Result<()> {
    let (source, copy) = purge_a_deletion(true)?;

    say(&copy, "mirror resume old")?;

    expect_status(&copy, "may have compacted away tombstones")?;
    assert_eq!(records(&copy, "scans")?.len(), 2, "it has copied on");
    copy.finish().and(source.finish())
}

#[test]
fn nor_does_it_pass_that_hole_if_tombstones_are_kept_for_long_by_then() -> Result<()> {
    let (source, copy) = purge_a_deletion(true)?;
    say(&source, "topic settings scans --set delete.retention.ms=77777777")?;

    say(&copy, "mirror resume old")?;

    expect_status(&copy, "may have compacted away tombstones")?;
    assert_eq!(records(&copy, "scans")?.len(), 2, "it has copied on");
    copy.finish().and(source.finish())
}

#[test]
fn an_aborted_tombstone_halts_no_copy_however_long_that_was_behind() -> Result<()> {
    let (source, copy) = purge_a_deletion(false)?;

    say(&copy, "mirror resume old").and_then(|_| say(&copy, "mirror promote old"))?;

    assert_eq!(values(&copy)?.replace("filler\n", ""), "kept\nnext\n");
    copy.finish().and(source.finish())
}

#[test]
fn a_transaction_stays_aborted_though_its_marker_is_compacted_away_during_a_pause() -> Result<()> {
    let (source, mut copy) = purge_a_deletion(false)?;
    // So the copy cannot know that it was behind for too long.
    copy.kill(1)?;
    say(&source, "topic settings scans --set delete.retention.ms=77777777")?;
    wait_until("the config", || {
        say(&source, "topic settings scans").is_ok_and(|it| it.contains("77777777"))
    })?;
    copy.restart(1)?;

    for step in
        ["mirror resume old", "mirror status old --wait 60s", "verify", "mirror promote old"]
    {
        say(&copy, step)?;
    }
    assert_eq!(values(&copy)?.replace("filler\n", ""), "kept\nnext\n");
    copy.finish().and(source.finish())
}

#[test]
fn a_forced_promotion_amid_a_transaction_from_before_a_loss_shows_no_part_of_it() -> Result<()> {
    let (mut source, copy) = (one_broker().start()?, one_broker().start()?);
    say(&source, "topic create scans --partitions 1")?;
    let mut broker = Connection::to(source.bootstrap())?;
    let mut producer = new_producer(&mut broker)?;
    write(&mut broker, &mut producer, Some(b"debit"))?;
    // The mirror will wait here, since this transaction stays open across the loss.
    open_a_transaction(&mut broker, "holder", "undecided")?;
    write(&mut broker, &mut producer, Some(b"credit"))?;
    end(&mut broker, producer, true)?;
    retry_for(PATIENCE, || first_batch_from(&mut broker, 3))?;
    for line in ["doomed\n", "last\n"] {
        feed(&mut command(&source, "produce scans"), line)?;
    }
    source.down()?;
    source.node(1).disks.iter().try_for_each(|disk| spoil(disk, b"doomed"))?;
    source.up()?;
    crate::shell::elect_unclean(|it| say(&source, it), "scans 0")?;
    say(&copy, &format!("mirror create old --from {}", source.bootstrap()))?;
    wait_until("the debit", || records(&copy, "scans").is_ok_and(|it| it.len() == 1))?;

    say(&copy, "mirror promote old --force")?;

    feed(&mut command(&copy, "produce scans"), "here\n")?;
    wait_until("the abort", || values(&copy).is_ok_and(|it| it.contains("here")))?;
    assert_eq!(values(&copy)?, "here\n");
    copy.finish().and(source.finish())
}

#[test]
fn transactions_that_were_committed_and_wholly_replaced_pass_a_hole_of_one_offset() -> Result<()> {
    let source = one_broker().start()?;
    say(&source, COMPACTED)?;
    let (mut broker, mut open) = (Connection::to(source.bootstrap())?, Vec::new());
    for name in ["first", "second", "third"] {
        let id = TransactionalId(name.into());
        let producer = new_producer_of(&mut broker, &id)?;
        write_as(&mut broker, &id, &mut { producer }, Some(b"old"))?;
        open.push((id, producer));
    }
    let copy = mirror_of(&source)?;
    say(&copy, "mirror pause old")?;
    let set = |line| feed(&mut command(&source, "produce scans --key-separator ="), line);
    set("a=old\n")?;
    open.iter().try_for_each(|(id, producer)| end_as(&mut broker, id, *producer, true))?;
    set("a=new\n")?;
    wait_until("the compaction", || {
        set("c=filler\n").and_then(|_| values(&source)).is_ok_and(|it| it.starts_with("new"))
    })?;

    say(&copy, "mirror resume old").and_then(|_| say(&copy, "mirror promote old --wait 60s"))?;

    assert!(values(&copy)?.contains("new"));
    copy.finish().and(source.finish())
}
