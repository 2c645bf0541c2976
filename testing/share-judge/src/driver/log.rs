//! Writes the jobs, and reads back with ordinary requests what the logs hold.
//!
//! # Invariant
//!
//! Each value is sent once, and is read back before it can be deleted. So the logs, and not the answers to the writers,
//! say which records exist and how their transactions ended.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytes::{Bytes, BytesMut};
use hawser_harness::{PATIENCE, retry_for};
use kafka_protocol::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use kafka_protocol::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{
    AddPartitionsToTxnRequest, DeleteRecordsRequest, EndTxnRequest, FetchRequest,
    InitProducerIdRequest, ProduceRequest,
};
use kafka_protocol::records::{
    Compression, Record, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::cluster::{Cluster, TIMEOUT_MS, check, name};
use super::{PARTITIONS, Run};
use crate::history::{DeadLetter, NEVER, Partition, Span, Stored, Time};
use crate::{POISON, decode};

pub const LARGEST_BATCH: usize = 10;
const BETWEEN_WRITES: Duration = Duration::from_millis(40);
const COMMIT_KEY: [u8; 4] = [0, 0, 0, 1];

pub struct Logs<'a> {
    run: &'a Run,
    pub topic: String,
    /// By value: when it was written, and when its transaction was first asked to end.
    writes: Mutex<BTreeMap<Bytes, (Span, Time)>>,
    read: Mutex<[Vec<Record>; PARTITIONS as usize]>,
    /// By partition: before which offset records may be gone, and from when.
    deletions: Mutex<BTreeMap<usize, (i64, Time)>>,
}

/// Adds the records that a partition has beyond these.
fn read_on(
    cluster: &Cluster,
    (topic, partition): (&str, Partition),
    records: &mut Vec<Record>,
) -> Result<()> {
    let mut connection = cluster.connect_to_leader(partition)?.2;
    let mut end = None;
    loop {
        let next = records.last().map_or(0, |it| it.offset + 1);
        let row = FetchPartition::default().with_partition(partition.index).with_fetch_offset(next);
        let asked = FetchTopic::default()
            .with_topic(name(topic))
            .with_partitions(vec![row.with_partition_max_bytes(1 << 20)]);
        let mut answer = connection.call(11, &FetchRequest::default().with_topics(vec![asked]))?;
        let row = answer
            .responses
            .pop()
            .and_then(|mut it| it.partitions.pop())
            .context("the partition is left out")?;
        check(row.error_code)?;
        if next >= *end.get_or_insert(row.high_watermark) {
            return Ok(());
        }
        records.extend(
            decode(row.records.unwrap_or_default())?.into_iter().filter(|it| it.offset >= next),
        );
    }
}

/// Each with its record's partition.
pub fn dead_letters(cluster: &Cluster, topic: &str) -> Result<Vec<(usize, DeadLetter)>> {
    let mut records = Vec::new();
    retry_for(PATIENCE, || read_on(cluster, (topic, cluster.partition(topic, 0)?), &mut records))?;
    let letter = |it: Record| {
        let number = |key: &'static str| -> Result<i64> {
            let value =
                it.headers.get(&name::<kafka_protocol::protocol::StrBytes>(key)).cloned().flatten();
            Ok(std::str::from_utf8(&value.with_context(|| format!("a dead letter lacks {key}"))?)?
                .parse()?)
        };
        let (partition, offset) =
            (number("__dlq.errors.partition")?, number("__dlq.errors.offset")?);
        ensure!(
            (0..PARTITIONS.into()).contains(&partition),
            "a dead letter is of partition {partition}"
        );
        Ok((partition as usize, DeadLetter { offset, value: Some(it.value) }))
    };
    records.into_iter().map(letter).collect()
}

impl<'a> Logs<'a> {
    pub fn new(run: &'a Run, topic: &str) -> Self {
        let (writes, read, deletions) = Default::default();
        Self { run, topic: topic.to_owned(), writes, read, deletions }
    }

    /// Leaves no transaction open.
    pub fn write_until(
        &self,
        is_over: &AtomicBool,
        (round, is_transactional): (u64, bool),
    ) -> Result<()> {
        let rng = &mut StdRng::seed_from_u64(
            self.run.plan.seed << 8 | round << 1 | u64::from(is_transactional),
        );
        while !is_over.load(Relaxed) {
            let index = rng.random_range(0..PARTITIONS);
            // The logs will tell what has become of a write that fails.
            _ = if is_transactional {
                self.transact(rng, index)
            } else {
                self.write(rng, index, None).map(drop)
            };
            sleep(BETWEEN_WRITES);
        }
        if is_transactional { retry_for(PATIENCE, || self.begin()).map(drop) } else { Ok(()) }
    }

    /// Aborts any open transaction, and returns a new producer id and epoch.
    fn begin(&self) -> Result<(i64, i16)> {
        let request =
            InitProducerIdRequest::default().with_transactional_id(Some(name(&self.topic)));
        let request = request.with_transaction_timeout_ms(PATIENCE.as_millis() as i32 * 10);
        let answer =
            self.run.cluster.connect_to_coordinator(&self.topic, true)?.call(2, &request)?;
        check(answer.error_code).map(|()| (*answer.producer_id, answer.producer_epoch))
    }

    fn transact(&self, rng: &mut StdRng, index: i32) -> Result<()> {
        let (id, epoch) = self.begin()?;
        let mut coordinator = self.run.cluster.connect_to_coordinator(&self.topic, true)?;
        let added = AddPartitionsToTxnTopic::default()
            .with_name(name(&self.topic))
            .with_partitions(vec![index]);
        let request = AddPartitionsToTxnRequest::default()
            .with_v3_and_below_transactional_id(name(&self.topic))
            .with_v3_and_below_producer_id(id.into())
            .with_v3_and_below_producer_epoch(epoch)
            .with_v3_and_below_topics(vec![added]);
        coordinator.call(3, &request)?;
        let values = self.write(rng, index, Some((id, epoch)))?;
        sleep(BETWEEN_WRITES * rng.random_range(0..4));
        let now = self.run.now();
        values
            .iter()
            .for_each(|it| _ = self.writes.lock().entry(it.clone()).and_modify(|it| it.1 = now));
        let request = EndTxnRequest::default()
            .with_transactional_id(name(&self.topic))
            .with_producer_id(id.into());
        coordinator
            .call(3, &request.with_producer_epoch(epoch).with_committed(rng.random_bool(0.7)))
            .map(drop)
    }

    fn write(
        &self,
        rng: &mut StdRng,
        index: i32,
        producer: Option<(i64, i16)>,
    ) -> Result<Vec<Bytes>> {
        let mut connection =
            self.run.cluster.connect_to_leader(self.run.partitions[index as usize])?.2;
        let values = Vec::from_iter((0..rng.random_range(1..=LARGEST_BATCH)).map(|_| {
            let end = if rng.random_ratio(1, 50) { POISON } else { b'.' };
            Bytes::from(format!("{:032x}{}", rng.random::<u128>(), char::from(end)))
        }));
        let timestamp = UNIX_EPOCH.elapsed()?.as_millis() as i64;
        let records = Vec::from_iter(values.iter().zip(0..).map(|(value, offset)| Record {
            transactional: producer.is_some(),
            control: false,
            delete_horizon: false,
            partition_leader_epoch: -1,
            producer_id: producer.map_or(-1, |it| it.0),
            producer_epoch: producer.map_or(-1, |it| it.1),
            timestamp_type: TimestampType::Creation,
            offset: offset.into(),
            sequence: if producer.is_some() { offset } else { offset - 1 },
            timestamp,
            key: None,
            value: Some(value.clone()),
            headers: Default::default(),
        }));
        let mut batch = BytesMut::new();
        RecordBatchEncoder::encode(
            &mut batch,
            &records,
            &RecordEncodeOptions { version: 2, compression: Compression::None },
        )?;
        let row =
            PartitionProduceData::default().with_index(index).with_records(Some(batch.freeze()));
        let request = ProduceRequest::default()
            .with_transactional_id(producer.map(|_| name(&self.topic)))
            .with_acks(-1)
            .with_timeout_ms(TIMEOUT_MS)
            .with_topic_data(vec![
                TopicProduceData::default()
                    .with_name(name(&self.topic))
                    .with_partition_data(vec![row]),
            ]);
        let from = self.run.now();
        let note =
            |span| self.writes.lock().extend(values.iter().map(|it| (it.clone(), (span, from))));
        note(Span::since(from));
        check(connection.call(9, &request)?.responses[0].partition_responses[0].error_code)?;
        note(Span { from, until: self.run.now() });
        Ok(values)
    }

    /// Reads a partition to its end, and returns the offset halfway there.
    pub fn middle_of(&self, index: i32) -> Result<i64> {
        let (records, partition) =
            (&mut self.read.lock()[index as usize], self.run.partitions[index as usize]);
        retry_for(PATIENCE, || read_on(&self.run.cluster, (&self.topic, partition), records))?;
        let start = self.deletions.lock().get(&(index as usize)).map_or(0, |it| it.0);
        Ok(records.last().map_or(0, |it| it.offset).midpoint(start))
    }

    /// Deletes all but the last few records, some of which are then held.
    pub fn delete_start_of(&self, index: i32) -> Result<()> {
        let offset = (self.middle_of(index)? * 2 - LARGEST_BATCH as i64).max(0);
        self.deletions.lock().insert(index as usize, (offset, self.run.now()));
        let row = DeleteRecordsPartition::default().with_partition_index(index).with_offset(offset);
        let topic =
            DeleteRecordsTopic::default().with_name(name(&self.topic)).with_partitions(vec![row]);
        let request =
            DeleteRecordsRequest::default().with_topics(vec![topic]).with_timeout_ms(TIMEOUT_MS);
        retry_for(PATIENCE, || {
            let mut leader =
                self.run.cluster.connect_to_leader(self.run.partitions[index as usize])?.2;
            check(leader.call(2, &request)?.topics[0].partitions[0].error_code)
        })
    }

    pub fn finish(self) -> Result<Vec<BTreeMap<i64, Stored>>> {
        (0..PARTITIONS).try_for_each(|it| self.middle_of(it).map(drop))?;
        self.read.lock().iter().enumerate().map(|(index, it)| self.judge(index, it)).collect()
    }

    fn judge(&self, index: usize, records: &[Record]) -> Result<BTreeMap<i64, Stored>> {
        let (writes, deletion) = (self.writes.lock(), self.deletions.lock().get(&index).copied());
        // One transaction is open at a time: when it was asked to end, and its offsets.
        let (mut stored, mut open) = (BTreeMap::<_, Stored>::new(), None::<(Time, Vec<i64>)>);
        for record in records {
            if record.control {
                let is_aborted = record.key.as_deref() != Some(&COMMIT_KEY);
                for offset in open.take().filter(|_| is_aborted).into_iter().flat_map(|it| it.1) {
                    stored.entry(offset).and_modify(|it| it.stable = None);
                }
                continue;
            }
            let &(written, ended_from) = record
                .value
                .as_ref()
                .and_then(|it| writes.get(it))
                .context("the log has a record that nobody wrote")?;
            if record.transactional {
                open.get_or_insert((ended_from, Vec::new())).1.push(record.offset);
            }
            let stable = open.as_ref().map_or(written, |it| Span::since(it.0.max(written.from)));
            let gone_from = deletion.filter(|it| record.offset < it.0).map_or(NEVER, |it| it.1);
            stored.insert(
                record.offset,
                Stored { value: record.value.clone(), written, stable: Some(stable), gone_from },
            );
        }
        ensure!(open.is_none(), "a transaction has not ended");
        Ok(stored)
    }
}
