//! Looks up what the console shows of one topic or group, with the requests that a client would use.

use std::time::Duration;

use anyhow::{Context, Result};
use hawser_protocol::batch::{Batch, Record};
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::fetch_response::PartitionData;
use hawser_protocol::kafka::messages::{
    ConsumerGroupDescribeRequest, DescribeConfigsRequest, DescribeGroupsRequest, FetchRequest,
    GroupId, TopicName,
};
use hawser_protocol::peer::status_query::Subject;
use serde_json::{Value, json};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::client::{Aborted, Membership, Resource, check};
use crate::clients::Clients;

const DESCRIBE_CONFIGS_VERSION: i16 = 4;
const FETCH_VERSION: i16 = 12;
const FETCH_BYTES: i32 = 256 << 10;
const READ_COMMITTED: i8 = 1;
/// The source of a config that was set for the topic itself.
const TOPIC_CONFIG: i8 = 1;
const PAGE_RECORDS: usize = 20;
const MOST_FIELD_BYTES: usize = 2048;
const MOST_HEADERS: usize = 16;
/// Decompressing a batch can take much memory and time, however few records are shown.
static READING: Semaphore = Semaphore::const_new(1);
const TURN_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn look_up(broker: &Clients, helpers: &Handle, subject: Subject) -> Result<Value> {
    match subject {
        Subject::Configs { topic } => configs(broker, topic).await,
        Subject::Members { group } => members(broker, GroupId(group.into())).await,
        Subject::Records { topic, partition, from } => {
            let turn = tokio::time::timeout(TURN_TIMEOUT, READING.acquire()).await;
            let _turn = turn.context("the broker is reading for somebody else")?;
            let from = from.try_into()?;
            let fetched = fetch(broker, topic, partition.try_into()?, from).await?;
            helpers.spawn_blocking(move || page(fetched, from)).await?
        }
    }
}

async fn configs(broker: &Clients, topic: String) -> Result<Value> {
    let resource = DescribeConfigsResource::default().with_resource_type(Resource::Topic as i8);
    let resources = vec![resource.with_resource_name(topic.into()).with_configuration_keys(None)];
    let request = DescribeConfigsRequest::default().with_resources(resources);
    let described = broker.call(&request, DESCRIBE_CONFIGS_VERSION).await?.results.pop();
    let described = described.context("the broker described nothing")?;
    check(described.error_code)?;
    let configs = described.configs.iter().map(|it| {
        let is_set = it.config_source == TOPIC_CONFIG;
        json!({ "name": it.name.as_str(), "value": it.value.as_deref(), "is_set": is_set })
    });
    Ok(configs.collect())
}

async fn members(broker: &Clients, group: GroupId) -> Result<Value> {
    let request = DescribeGroupsRequest::default().with_groups(vec![group.clone()]);
    let mut found = Membership::classic(broker.call(&request, Membership::CLASSIC_VERSION).await?)?;
    if found.is_none() {
        let request = ConsumerGroupDescribeRequest::default().with_group_ids(vec![group]);
        let answer = broker.call(&request, Membership::BROKER_ASSIGNED_VERSION).await?;
        found = Membership::broker_assigned(answer)?;
    }
    Ok(json!(found.context("there is no such group")?.members))
}

async fn fetch(broker: &Clients, topic: String, index: i32, from: i64) -> Result<PartitionData> {
    let partition = FetchPartition::default().with_partition(index).with_fetch_offset(from);
    let partitions = vec![partition.with_partition_max_bytes(FETCH_BYTES)];
    let topic = FetchTopic::default().with_topic(TopicName(topic.into()));
    let request = FetchRequest::default()
        .with_isolation_level(READ_COMMITTED)
        .with_max_bytes(FETCH_BYTES)
        .with_topics(vec![topic.with_partitions(partitions)]);
    let topics = broker.call(&request, FETCH_VERSION).await?.responses.into_iter();
    topics.flat_map(|it| it.partitions).next().context("the broker fetched nothing")
}

/// The first committed records at or after `from`, and the offset at which the next page begins.
fn page(fetched: PartitionData, from: i64) -> Result<Value> {
    check(fetched.error_code)?;
    let mut aborted = Aborted::new(fetched.aborted_transactions.unwrap_or_default());
    let (mut shown, mut next) = (Vec::new(), from);
    'batches: for batch in Batch::parse_all(fetched.records.unwrap_or_default())? {
        if aborted.shows(&batch.header) {
            for record in batch.records()?.iter().filter(|it| it.offset.to_wire() >= from) {
                if shown.len() == PAGE_RECORDS {
                    next = record.offset.to_wire();
                    break 'batches;
                }
                shown.push(show(&record));
            }
        }
        next = batch.header.end().to_wire();
    }
    Ok(json!({ "records": shown, "next": next }))
}

fn show(record: &Record) -> Value {
    let headers = record.headers().into_iter().take(MOST_HEADERS);
    let headers = Vec::from_iter(headers.map(|(name, value)| [Some(text(name)), value.map(text)]));
    let (key, value) = (record.key.map(text), record.value.map(text));
    let Record { offset, timestamp, .. } = record;
    json!({ "offset": offset, "timestamp": timestamp, "key": key, "value": value, "headers": headers })
}

/// Bytes that are not text are escaped, and a long field is cut.
fn text(bytes: &[u8]) -> String {
    let mut text = match str::from_utf8(bytes) {
        Ok(text) => text[..text.floor_char_boundary(MOST_FIELD_BYTES)].to_owned(),
        Err(_) => bytes[..bytes.len().min(MOST_FIELD_BYTES)].escape_ascii().to_string(),
    };
    if bytes.len() > MOST_FIELD_BYTES {
        text += &format!("… ({} bytes)", bytes.len());
    }
    hawser_model::text::escape_lines(&text)
}
