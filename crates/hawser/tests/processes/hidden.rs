//! A compacted topic in which a loss has torn a transaction, and an operator has hidden it.

use std::fs;

use anyhow::{Context, Result, ensure};
use hawser_harness::{Cluster, PATIENCE, retry_for, wait_until};
use hawser_model::{ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::client::{Call, produce_request};
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::*;

use crate::client::Connection;
use crate::shell::{elect_unclean, say};

fn call<R: Call>(cluster: &Cluster, broker: u32, request: &R, version: i16) -> Result<R::Response> {
    Connection::to(cluster.node(broker).kafka.as_ref().context("no broker")?)?
        .call(request, version)
}

fn write(cluster: &Cluster, by: Option<Stamp>, key: &str, value: &str) -> Result<()> {
    let builder = by.map_or(Builder::new(), |it| Builder::new().transactional(it));
    let batch =
        builder.record(Timestamp::new(1), Some(key.as_bytes()), Some(value.as_bytes())).finish();
    let request = produce_request("scans", [(0, &batch)])
        .with_transactional_id(by.map(|_| TransactionalId("a".into())));
    retry_for(PATIENCE, || {
        let answer = call(cluster, 1, &request, 12)?;
        ensure!(answer.responses[0].partition_responses[0].error_code == 0, "{answer:?}");
        Ok(())
    })
}

/// Writes on until this broker's own replica lacks the value.
fn await_compaction(cluster: &Cluster, broker: u32, value: &str) -> Result<()> {
    let row = FetchPartition::default().with_partition_max_bytes(1 << 20);
    let topic =
        FetchTopic::default().with_topic(TopicName("scans".into())).with_partitions(vec![row]);
    let request = FetchRequest::default().with_replica_id((-2).into()).with_topics(vec![topic]);
    retry_for(PATIENCE, || {
        write(cluster, None, "filler", "more")?;
        let row = call(cluster, broker, &request, 4)?.responses.remove(0).partitions.remove(0);
        let bytes = row.records.filter(|it| !it.is_empty()).context("no records")?;
        ensure!(position_of(value, &bytes).is_none(), "broker {broker} still has it");
        Ok(())
    })
}

fn position_of(value: &str, bytes: &[u8]) -> Option<usize> {
    bytes.windows(value.len()).position(|it| it == value.as_bytes())
}

#[test]
fn verify_passes_though_only_a_new_replica_has_compacted_a_hidden_transaction_away() -> Result<()> {
    let quick = ["storage.journal_file_age", "storage.sort_delay", "storage.scrub_pause"];
    let builder = Cluster::builder().brokers(3).controllers(1).disks(1);
    let mut cluster = quick.into_iter().fold(builder, |it, key| it.set(key, "1s")).start()?;
    say(
        &cluster,
        "topic create scans -p 1 --replication-factor 1 --set cleanup.policy=compact --set segment.ms=1000 \
         --set min.cleanable.dirty.ratio=0.01 --set max.compaction.lag.ms=1000",
    )?;
    say(&cluster, "move scans 0 --to 1")?;
    let name = TransactionalId("a".into());
    let find = FindCoordinatorRequest::default().with_key_type(1).with_key(name.0.clone());
    let init = InitProducerIdRequest::default()
        .with_transaction_timeout_ms(600_000)
        .with_transactional_id(Some(name.clone()));
    let (coordinator, id, epoch) = retry_for(PATIENCE, || {
        let coordinator = call(&cluster, 1, &find, 3)?.node_id.0.try_into()?;
        let granted = call(&cluster, coordinator, &init, 4)?;
        let (id, epoch) = ProducerId::from_wire(*granted.producer_id)
            .zip(ProducerEpoch::from_wire(granted.producer_epoch))
            .context("no id")?;
        Ok((coordinator, id, epoch))
    })?;
    for (sequence, key) in (0..).zip(["debit", "credit"]) {
        let by = Stamp { id, epoch, sequence: Some(Sequence::new(sequence)) };
        write(&cluster, Some(by), key, &format!("{key}-100"))?;
    }
    let end = EndTxnRequest::default().with_transactional_id(name).with_committed(true);
    let end = end.with_producer_id(id.to_wire().into()).with_producer_epoch(epoch.to_wire());
    wait_until("the commit", || {
        call(&cluster, coordinator, &end, 5).is_ok_and(|it| it.error_code == 0)
    })?;
    wait_until("its marker", || {
        say(&cluster, "consume scans --until end").is_ok_and(|it| it.contains("credit"))
    })?;
    write(&cluster, None, "filler", "replaced")?;
    await_compaction(&cluster, 1, "replaced")?;
    cluster.terminate(1)?;
    for path in fs::read_dir(&cluster.node(1).disks[0])?.flatten().map(|it| it.path()) {
        let mut bytes = fs::read(&path).unwrap_or_default();
        if let Some(at) = position_of("credit-100", &bytes) {
            bytes[at..at + 10].fill(0);
            fs::write(path, bytes)?;
        }
    }
    cluster.restart(1)?;
    elect_unclean(|it| say(&cluster, it), "scans 0")?;
    retry_for(PATIENCE, || say(&cluster, &format!("transaction abort {id}")))?;

    say(&cluster, "move scans 0 --to 1,2 --change-replication-factor")?;
    await_compaction(&cluster, 2, "debit-100")?;

    say(&cluster, "verify scans")?;
    cluster.finish()
}
