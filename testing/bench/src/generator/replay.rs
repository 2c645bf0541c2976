//! A reader that goes through the history of one partition after another, as fast as it is served.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kafka_protocol::messages::fetch_request::FetchTopic;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{BrokerId, FetchRequest, ListOffsetsRequest};

use super::reader::fetch_from;
use super::{Shared, records};
use crate::wire::{Connection, ensure_success};

const EARLIEST: i64 = -2;
const TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_BACKOFF: Duration = Duration::from_millis(10);

/// Returns the bytes that it read.
pub fn replay(shared: &Shared, duration: Duration) -> u64 {
    let (deadline, mut bytes) = (Instant::now() + duration, 0);
    for partition in (0..shared.load.partitions).cycle().take_while(|_| Instant::now() < deadline) {
        // Retention or a new leader may cut a partition's turn short.
        if replay_partition(shared, partition, deadline, &mut bytes).is_err() {
            std::thread::sleep(RETRY_BACKOFF);
        }
    }
    bytes
}

fn replay_partition(
    shared: &Shared,
    partition: u32,
    deadline: Instant,
    bytes: &mut u64,
) -> Result<()> {
    let leader = shared.routes.brokers[&shared.routes.leader(partition)];
    let mut connection = Connection::open(leader, TIMEOUT)?;
    let mut next = earliest(shared, partition, &mut connection)?;
    let end = shared.readings[partition as usize].lock().offset;
    while next < end && Instant::now() < deadline {
        let topic = FetchTopic::default()
            .with_topic(shared.topic.clone())
            .with_partitions(vec![fetch_from(partition, next)]);
        let answer = connection.call(&FetchRequest::default().with_topics(vec![topic]))?;
        let answer = answer.responses.iter().flat_map(|it| &it.partitions).next();
        let answer = answer.context("an empty answer")?;
        ensure_success(answer.error_code)?;
        records::decode(answer.records.as_deref().unwrap_or_default(), |offset, value| {
            next = offset + 1;
            *bytes += value.len() as u64;
        })?;
    }
    Ok(())
}

pub fn earliest(shared: &Shared, partition: u32, connection: &mut Connection) -> Result<i64> {
    let query = ListOffsetsPartition::default()
        .with_partition_index(partition as i32)
        .with_timestamp(EARLIEST);
    let topic =
        ListOffsetsTopic::default().with_name(shared.topic.clone()).with_partitions(vec![query]);
    let request =
        ListOffsetsRequest::default().with_replica_id(BrokerId(-1)).with_topics(vec![topic]);
    let answer = connection.call(&request)?;
    let answer = answer.topics.iter().flat_map(|it| &it.partitions).next();
    let answer = answer.context("an empty answer")?;
    ensure_success(answer.error_code).map(|()| answer.offset)
}
