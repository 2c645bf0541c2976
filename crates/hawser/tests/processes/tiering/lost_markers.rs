//! Copies of a partition whose log lacks the markers of uploaded transactions.

use anyhow::{Context, ensure};
use hawser_harness::{PATIENCE, retry_for};
use hawser_model::{ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::client::produce_request;
use hawser_protocol::kafka::messages::{
    EndTxnRequest, FindCoordinatorRequest, InitProducerIdRequest, TransactionalId,
};

use super::*;
use crate::client::{self, Connection};

const COMMITTED: &str = "first commit\nsecond commit\nthe last\n";

fn connect(cluster: &Cluster, broker: u32) -> Result<Connection> {
    Ok(Connection::to(cluster.node(broker).kafka.as_ref().context("no broker")?)?)
}

fn coordinator(cluster: &Cluster, id: &TransactionalId) -> Result<Connection> {
    let find = FindCoordinatorRequest::default().with_key_type(1).with_key(id.0.clone());
    connect(cluster, connect(cluster, 1)?.call(&find, 3)?.node_id.0.try_into()?)
}

/// Writes a record in a new transaction, and returns the request that aborts it.
fn open(cluster: &Cluster, id: &'static str, value: &str) -> Result<EndTxnRequest> {
    let name = TransactionalId(id.into());
    let init = InitProducerIdRequest::default()
        .with_transaction_timeout_ms(600_000)
        .with_transactional_id(Some(name.clone()));
    let (id, epoch) = retry_for(PATIENCE, || {
        let granted = coordinator(cluster, &name)?.call(&init, 4)?;
        let epoch = ProducerEpoch::from_wire(granted.producer_epoch);
        ProducerId::from_wire(*granted.producer_id).zip(epoch).context("no producer id")
    })?;
    let batch = Builder::new().transactional(Stamp { id, epoch, sequence: Some(Sequence::ZERO) });
    let batch = batch.record(Timestamp::new(1), None, Some(value.as_bytes())).finish();
    let write = produce_request("scans", [(0, &batch)]).with_transactional_id(Some(name.clone()));
    retry_for(PATIENCE, || {
        let answer = connect(cluster, client::leader(cluster.bootstrap())?)?.call(&write, 12)?;
        ensure!(answer.responses[0].partition_responses[0].error_code == 0, "{answer:?}");
        Ok(())
    })?;
    let end = EndTxnRequest::default().with_transactional_id(name);
    Ok(end.with_producer_id(id.to_wire().into()).with_producer_epoch(epoch.to_wire()))
}

fn end(cluster: &Cluster, request: &EndTxnRequest) -> Result<()> {
    let call = || coordinator(cluster, &request.transactional_id)?.call(request, 5);
    wait_until("a transaction's end", || call().is_ok_and(|it| it.error_code == 0))
}

fn values(cluster: &Cluster) -> Result<String> {
    say(cluster, "consume scans --until end")
}

fn await_upload(store: &Path, value: &[u8]) -> Result<()> {
    let has_it = |bytes: Vec<u8>| bytes.windows(value.len()).any(|it| it == value);
    wait_until("an upload", || objects(store).iter().flat_map(fs::read).any(has_it))
}

fn with_one_replica(store: &Path) -> Result<Cluster> {
    let url = format!("file://{}", store.display());
    let source = Cluster::builder().brokers(3).controllers(1).set("tiering.url", url).start()?;
    say(
        &source,
        "topic create scans --partitions 1 --replication-factor 1 --set min.insync.replicas=1 \
         --set remote.storage.enable=true --set segment.ms=100",
    )?;
    Ok(source)
}

fn lose_the_replica(source: &mut Cluster, store: &Path) -> Result<()> {
    // A new head is written only once the controller has recorded the last.
    say(source, "topic settings scans --set segment.ms=101 --set max.message.bytes=987654")?;
    await_upload(store, b"987654")?;

    let leader = client::leader(source.bootstrap())?;
    source.kill(leader).and_then(|()| source.wipe(leader))?;
    source.restart(leader)?;
    crate::shell::elect_unclean(|it| say(source, it), "scans 0")?;
    Ok(())
}

/// Two producers each lose a marker with the tail, and end their next transaction the other way.
/// `while_open` may add a third, which writes "last abort".
fn with_lost_markers(
    store: &Path,
    while_open: impl FnOnce(&Cluster) -> Result<Option<EndTxnRequest>>,
) -> Result<Cluster> {
    let mut source = with_one_replica(store)?;
    let abort = open(&source, "a", "first abort")?;
    let commit = open(&source, "c", "first commit")?.with_committed(true);
    let third = while_open(&source)?;
    // Nothing from this record on is uploaded.
    open(&source, "holder", "lost")?;
    end(&source, &abort).and_then(|()| end(&source, &commit))?;
    await_upload(store, b"first commit")?;
    if let Some(third) = third {
        end(&source, &third).and_then(|()| await_upload(store, b"last abort"))?;
    }
    lose_the_replica(&mut source, store)?;
    let committer = *commit.producer_id;
    retry_for(PATIENCE, || say(&source, &format!("transaction commit {committer}")))?;

    end(&source, &open(&source, "a", "second commit")?.with_committed(true))?;
    end(&source, &open(&source, "c", "second abort")?)?;
    feed(&mut command(&source, "produce scans"), "the last\n")?;
    wait_until("the markers", || values(&source).is_ok_and(|it| it == COMMITTED))?;
    Ok(source)
}

#[test]
fn a_restored_transaction_keeps_its_outcome_though_its_marker_is_lost() -> Result<()> {
    let store = tempfile::tempdir()?;
    let source = with_lost_markers(store.path(), |_| Ok(None))?;
    await_upload(store.path(), b"the last")?;
    source.finish()?;

    let copy = start(store.path())?;
    say(&copy, "restore scans")?;
    assert_eq!(values(&copy)?, COMMITTED);
    copy.finish()
}

#[test]
fn a_restore_has_in_doubt_only_what_is_newer_than_the_uploads_of_some_topic() -> Result<()> {
    let store = tempfile::tempdir()?;
    let source = start(store.path())?;
    say(&source, &format!("topic create scans -p 3 {TIERED}"))?;
    upload_numbers(&source, "bills", 1)?;
    let commit = |value: &str| {
        end(&source, &open(&source, "a", value)?.with_committed(true))?;
        await_upload(store.path(), value.as_bytes())
    };
    commit("old and whole")?;
    let copy = start(store.path())?;
    let mut names = 0..;
    let mut count_doubts = || -> Result<serde_json::Value> {
        let name = format!("copy-{}", names.next().unwrap_or_default());
        let told =
            ask(&copy, &format!("restore {} --as {name}", folder_of(&copy, "scans", false)?))?;
        Ok(told["in_doubt"].clone())
    };
    // The other partitions are idle, and two have no object.
    wait_until("the horizons", || count_doubts().is_ok_and(|it| it == 0))?;

    say(&source, "topic settings bills --set remote.log.copy.disable=true")?;
    let mut broker = connect(&source, 1)?;
    client::open_a_transaction_in(&mut broker, ("b", "bills"), "never uploaded")?;
    commit("may have a part in the other topic")?;

    assert_eq!(count_doubts()?, 1);
    copy.finish().and(source.finish())
}

#[test]
fn a_mirrored_transaction_keeps_its_outcome_though_its_marker_is_lost() -> Result<()> {
    let store = tempfile::tempdir()?;
    let (source, copy) = (with_lost_markers(store.path(), |_| Ok(None))?, one_broker().start()?);

    say(&copy, &format!("mirror create old --from {}", source.bootstrap()))?;
    for step in ["mirror status old --wait 60s", "verify", "mirror promote old"] {
        say(&copy, step)?;
    }
    assert_eq!(values(&copy)?, COMMITTED);
    copy.finish().and(source.finish())
}

#[test]
fn a_mirror_that_awaits_a_lost_marker_goes_on_with_the_sources_outcome() -> Result<()> {
    let (store, copy) = (tempfile::tempdir()?, one_broker().start()?);
    let source = with_lost_markers(store.path(), |source| {
        let last = open(source, "b", "last abort")?;
        say(&copy, &format!("mirror create old --from {}", source.bootstrap()))?;
        say(&copy, "mirror status old --wait 60s")?;
        say(&copy, "mirror pause old")?;
        Ok(Some(last))
    })?;

    for step in
        ["mirror resume old", "mirror status old --wait 60s", "verify", "mirror promote old"]
    {
        say(&copy, step)?;
    }
    assert_eq!(values(&copy)?, COMMITTED);
    copy.finish().and(source.finish())
}

#[test]
fn a_second_site_goes_on_after_a_skip_that_has_lost_nothing() -> Result<()> {
    let store = tempfile::tempdir()?;
    let (mut source, copy) = (with_one_replica(store.path())?, one_broker().start()?);
    end(&source, &open(&source, "a", "first abort")?)?;
    end(&source, &open(&source, "a", "first commit")?.with_committed(true))?;
    end(&source, &open(&source, "a", "second commit")?.with_committed(true))?;
    wait_until("the markers", || values(&source).is_ok_and(|it| it.contains("second")))?;
    feed(&mut command(&source, "produce scans"), "the last\n")?;
    say(&copy, &format!("mirror create old --from {}", source.bootstrap()))?;
    say(&copy, "mirror status old --wait 60s")?;
    await_upload(store.path(), b"the last")?;

    lose_the_replica(&mut source, store.path())?;
    feed(&mut command(&source, "produce scans"), "after the skip\n")?;

    for step in ["mirror status old --wait 60s", "verify", "mirror promote old"] {
        say(&copy, step)?;
    }
    assert_eq!(values(&copy)?, format!("{COMMITTED}after the skip\n"));
    copy.finish().and(source.finish())
}
