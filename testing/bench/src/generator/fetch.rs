//! Questions about partitions, for their leader.

use anyhow::{Context, Result};
use bytes::Bytes;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{BrokerId, FetchRequest, ListOffsetsRequest, TopicName};

use crate::wire::{Connection, ensure_success};

const EARLIEST: i64 = -2;
const PARTITION_MAX_BYTES: i32 = 4 << 20;

pub fn fetch_from(partition: u32, offset: i64) -> FetchPartition {
    FetchPartition::default()
        .with_partition(partition as i32)
        .with_fetch_offset(offset)
        .with_partition_max_bytes(PARTITION_MAX_BYTES)
}

pub fn batches(
    leader: &mut Connection,
    topic: &TopicName,
    partition: u32,
    offset: i64,
) -> Result<Bytes> {
    let answers = of_all(leader, topic, vec![fetch_from(partition, offset)])?;
    Ok(answers.into_iter().next().context("an empty answer")?.1)
}

/// One Fetch without a session. Returns the batches of each partition that is in the answer.
pub fn of_all(
    leader: &mut Connection,
    topic: &TopicName,
    partitions: Vec<FetchPartition>,
) -> Result<Vec<(u32, Bytes)>> {
    let topic = FetchTopic::default().with_topic(topic.clone()).with_partitions(partitions);
    let answer = leader.call(&FetchRequest::default().with_topics(vec![topic]))?;
    let answers = answer.responses.into_iter().flat_map(|it| it.partitions).map(|it| {
        ensure_success(it.error_code)?;
        Ok((it.partition_index as u32, it.records.unwrap_or_default()))
    });
    answers.collect()
}

pub fn earliest(leader: &mut Connection, topic: &TopicName, partition: u32) -> Result<i64> {
    list_offset(leader, topic, partition, EARLIEST)
}

pub fn end_offset(leader: &mut Connection, topic: &TopicName, partition: u32) -> Result<i64> {
    const LATEST: i64 = -1;
    list_offset(leader, topic, partition, LATEST)
}

fn list_offset(
    leader: &mut Connection,
    topic: &TopicName,
    partition: u32,
    what: i64,
) -> Result<i64> {
    let query =
        ListOffsetsPartition::default().with_partition_index(partition as i32).with_timestamp(what);
    let topic = ListOffsetsTopic::default().with_name(topic.clone()).with_partitions(vec![query]);
    let request =
        ListOffsetsRequest::default().with_replica_id(BrokerId(-1)).with_topics(vec![topic]);
    let answer = leader.call(&request)?;
    let answer = answer.topics.iter().flat_map(|it| &it.partitions).next();
    let answer = answer.context("an empty answer")?;
    ensure_success(answer.error_code).map(|()| answer.offset)
}
