//! Reads partitions as their leaders serve them, markers and aborted records included.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{FetchRequest, ListOffsetsRequest};

use super::Site;
use crate::history::{Event, Log, Partition};
use crate::wire::{Connection, records, topic_name};

pub const LATEST_OFFSET: i64 = -1;
pub const EARLIEST_OFFSET: i64 = -2;
const LIST_OFFSETS_VERSION: i16 = 6;
const FETCH_VERSION: i16 = 12;
const FETCH_BYTES: i32 = 1 << 20;
const CONSUMER: i32 = -1;

#[derive(Clone, Copy)]
pub enum Isolation {
    Uncommitted = 0,
    Committed = 1,
}

type Answers<T> = Vec<(Partition, Result<T, ResponseError>)>;

/// Notes the whole partition, and gives the last offset that a reader should come to.
/// Fails while a transaction is open in it.
pub(super) async fn read(site: &Site, partition: &Partition) -> Result<Option<i64>> {
    let address = site.survey.leader_address(partition).context("it has no leader")?;
    let connection = &mut site.survey.connect(&address);
    let mut ask = async |which, isolation| {
        only(list_offsets(connection, std::slice::from_ref(partition), which, isolation).await?)
    };
    let start = ask(EARLIEST_OFFSET, Isolation::Uncommitted).await?;
    let stable_end = ask(LATEST_OFFSET, Isolation::Committed).await?;
    let end = ask(LATEST_OFFSET, Isolation::Uncommitted).await?;
    ensure!(stable_end == end, "a transaction is open from {stable_end}");

    let mut log = Log { start, end, ..Log::default() };
    let mut position = start;
    while position < end {
        let mut bytes = only(fetch(connection, &[(partition.clone(), position)]).await?)?;
        let from = position;
        while let Some((records, after)) = records::take_batch(&mut bytes)? {
            log.records.extend(records.into_iter().filter(|it| (from..end).contains(&it.offset)));
            position = after;
        }
        ensure!(position > from, "nothing is served at {from}, though the end is {end}");
    }
    let last_visible = log.visible().last().map(|stored| stored.offset);
    let brokers = site.survey.placement(partition).context("it has gone")?.brokers;
    site.pen.write(Event::Served { partition: partition.clone(), brokers, log });
    Ok(last_visible)
}

fn only<T>(mut answers: Answers<T>) -> Result<T> {
    Ok(answers.pop().context("the answer names no partition")?.1?)
}

pub async fn list_offsets(
    connection: &mut Connection,
    partitions: &[Partition],
    timestamp: i64,
    isolation: Isolation,
) -> Result<Answers<i64>> {
    let queries = partitions.iter().map(|partition| {
        let query = ListOffsetsPartition::default().with_partition_index(partition.index);
        (partition, query.with_timestamp(timestamp))
    });
    let topic = |(name, queries)| {
        ListOffsetsTopic::default().with_name(topic_name(name)).with_partitions(queries)
    };
    let request = ListOffsetsRequest::default()
        .with_replica_id(CONSUMER.into())
        .with_isolation_level(isolation as i8)
        .with_topics(by_topic(queries).into_iter().map(topic).collect());
    let mut answers = Vec::new();
    for topic in connection.call(LIST_OFFSETS_VERSION, request).await?.topics {
        answers.extend(topic.partitions.iter().map(|it| {
            (Partition::new(&topic.name, it.partition_index), unless(it.error_code, it.offset))
        }));
    }
    Ok(answers)
}

pub async fn fetch(
    connection: &mut Connection,
    positions: &[(Partition, i64)],
) -> Result<Answers<Bytes>> {
    let queries = positions.iter().map(|(partition, offset)| {
        let query = FetchPartition::default().with_partition(partition.index);
        (partition, query.with_fetch_offset(*offset).with_partition_max_bytes(FETCH_BYTES))
    });
    let topic = |(name, queries)| {
        FetchTopic::default().with_topic(topic_name(name)).with_partitions(queries)
    };
    let request = FetchRequest::default()
        .with_max_bytes(FETCH_BYTES)
        .with_max_wait_ms(100)
        .with_min_bytes(1)
        .with_topics(by_topic(queries).into_iter().map(topic).collect());
    let mut answers = Vec::new();
    for topic in connection.call(FETCH_VERSION, request).await?.responses {
        answers.extend(topic.partitions.into_iter().map(|it| {
            let records = it.records.unwrap_or_default();
            (Partition::new(&topic.topic, it.partition_index), unless(it.error_code, records))
        }));
    }
    Ok(answers)
}

fn by_topic<'a, T>(queries: impl Iterator<Item = (&'a Partition, T)>) -> BTreeMap<&'a str, Vec<T>> {
    let mut topics = BTreeMap::<_, Vec<_>>::new();
    for (partition, query) in queries {
        topics.entry(partition.topic.as_str()).or_default().push(query);
    }
    topics
}

fn unless<T>(error_code: i16, value: T) -> Result<T, ResponseError> {
    ResponseError::try_from_code(error_code).map_or(Ok(value), Err)
}
