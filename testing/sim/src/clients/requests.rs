//! Kafka's requests, built from a few plain arguments.

use std::time::Duration;

use bytes::BytesMut;
use hawser_model::Offset;
use hawser_protocol::batch::Submitted;
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::list_offsets_request::{
    ListOffsetsPartition, ListOffsetsTopic,
};
use hawser_protocol::kafka::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use hawser_protocol::kafka::messages::offset_fetch_request::OffsetFetchRequestTopic;
use hawser_protocol::kafka::messages::offset_for_leader_epoch_request::{
    OffsetForLeaderPartition, OffsetForLeaderTopic,
};
use hawser_protocol::kafka::messages::produce_request::{PartitionProduceData, TopicProduceData};
use hawser_protocol::kafka::messages::{
    ApiVersionsRequest, BrokerId, DeleteRecordsRequest, FetchRequest, InitProducerIdRequest,
    ListOffsetsRequest, OffsetCommitRequest, OffsetFetchRequest, OffsetFetchResponse,
    OffsetForLeaderEpochRequest, ProduceRequest, TopicName,
};
use uuid::Uuid;

/// A partition, as clients name it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Target {
    pub topic: TopicName,
    pub topic_id: Uuid,
    pub index: i32,
}

impl Target {
    /// An answer names a topic in one way or the other, by its version.
    pub fn is(&self, topic: &TopicName, topic_id: Uuid, index: i32) -> bool {
        self.index == index && (self.topic == *topic || self.topic_id == topic_id)
    }
}

/// In place of a timestamp, these ask for a log's end and its start.
pub const LATEST: i64 = -1;
pub const EARLIEST: i64 = -2;

/// In place of the leader epoch that a client knows.
pub const NO_EPOCH: i32 = -1;

const CONSUMER: BrokerId = BrokerId(-1);

pub fn new_producer() -> InitProducerIdRequest {
    InitProducerIdRequest::default().with_transactional_id(None)
}

/// The batches of one topic must be adjacent.
pub fn produce(batches: &[(&Target, &Submitted)], timeout: Duration) -> ProduceRequest {
    let partition = |(target, batch): &(&Target, &Submitted)| {
        let mut bytes = BytesMut::new();
        batch.write(&mut bytes);
        PartitionProduceData::default().with_index(target.index).with_records(Some(bytes.freeze()))
    };
    let topics = batches.chunk_by(|a, b| a.0.topic == b.0.topic).map(|batches| {
        TopicProduceData::default()
            .with_name(batches[0].0.topic.clone())
            .with_topic_id(batches[0].0.topic_id)
            .with_partition_data(batches.iter().map(partition).collect())
    });
    ProduceRequest::default()
        .with_acks(-1)
        .with_timeout_ms(timeout.as_millis() as i32)
        .with_topic_data(topics.collect())
}

/// Gives each batch the leader epoch that KafkaJS writes.
pub fn as_from_kafkajs(mut request: ProduceRequest) -> ProduceRequest {
    use hawser_protocol::kafka::produce::{KAFKAJS_LEADER_EPOCH, LEADER_EPOCH_BYTES};
    for partition in request.topic_data.iter_mut().flat_map(|it| &mut it.partition_data) {
        let mut batch = BytesMut::from(partition.records.take().expect("it has a batch"));
        batch[LEADER_EPOCH_BYTES].copy_from_slice(&KAFKAJS_LEADER_EPOCH.to_be_bytes());
        partition.records = Some(batch.freeze());
    }
    request
}

/// What a fetch asks of one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Want {
    pub offset: Offset,
    pub leader_epoch: i32,
    pub max_bytes: i32,
}

/// Outside any session. The partitions of one topic must be adjacent.
pub fn fetch(wants: &[(&Target, Want)], max_wait: Duration) -> FetchRequest {
    let partition = |(target, want): &(&Target, Want)| {
        FetchPartition::default()
            .with_partition(target.index)
            .with_fetch_offset(want.offset.to_wire())
            .with_current_leader_epoch(want.leader_epoch)
            .with_partition_max_bytes(want.max_bytes)
    };
    let topics = wants.chunk_by(|a, b| a.0.topic == b.0.topic).map(|wants| {
        FetchTopic::default()
            .with_topic(wants[0].0.topic.clone())
            .with_topic_id(wants[0].0.topic_id)
            .with_partitions(wants.iter().map(partition).collect())
    });
    FetchRequest::default()
        .with_max_wait_ms(max_wait.as_millis() as i32)
        .with_min_bytes(1)
        .with_topics(topics.collect())
}

/// `software` is a name, and after a space a version if there is one.
pub fn hello(software: &'static str) -> ApiVersionsRequest {
    let (name, version) = software.split_once(' ').unwrap_or((software, ""));
    let request = ApiVersionsRequest::default().with_client_software_name(name.into());
    request.with_client_software_version(version.into())
}

pub const LIBRDKAFKA: &str = "librdkafka 2.16.0";

pub fn list_offset(target: &Target, timestamp: i64) -> ListOffsetsRequest {
    let partition = ListOffsetsPartition::default()
        .with_partition_index(target.index)
        .with_timestamp(timestamp);
    let topic = ListOffsetsTopic::default()
        .with_name(target.topic.clone())
        .with_partitions(vec![partition]);
    ListOffsetsRequest::default().with_replica_id(CONSUMER).with_topics(vec![topic])
}

pub fn delete_records(target: &Target, before: Offset) -> DeleteRecordsRequest {
    let partition = DeleteRecordsPartition::default()
        .with_partition_index(target.index)
        .with_offset(before.to_wire());
    let topic = DeleteRecordsTopic::default()
        .with_name(target.topic.clone())
        .with_partitions(vec![partition]);
    DeleteRecordsRequest::default().with_topics(vec![topic])
}

pub fn end_of_epoch(target: &Target, current: i32, epoch: i32) -> OffsetForLeaderEpochRequest {
    let partition = OffsetForLeaderPartition::default()
        .with_partition(target.index)
        .with_current_leader_epoch(current)
        .with_leader_epoch(epoch);
    let topic = OffsetForLeaderTopic::default()
        .with_topic(target.topic.clone())
        .with_partitions(vec![partition]);
    OffsetForLeaderEpochRequest::default().with_replica_id(CONSUMER).with_topics(vec![topic])
}

/// From a client that is no member.
pub fn offset_commit(group: &StrBytes, target: &Target, offset: i64) -> OffsetCommitRequest {
    let partition = OffsetCommitRequestPartition::default().with_partition_index(target.index);
    let topic = OffsetCommitRequestTopic::default()
        .with_name(target.topic.clone())
        .with_partitions(vec![partition.with_committed_offset(offset)]);
    OffsetCommitRequest::default().with_group_id(group.clone().into()).with_topics(vec![topic])
}

/// For version 7. It asks for an offset that no open transaction may replace.
pub fn offset_fetch(group: &StrBytes, target: &Target) -> OffsetFetchRequest {
    let topic = OffsetFetchRequestTopic::default().with_name(target.topic.clone());
    OffsetFetchRequest::default()
        .with_group_id(group.clone().into())
        .with_topics(Some(vec![topic.with_partition_indexes(vec![target.index])]))
        .with_require_stable(true)
}

pub fn offset_fetch_code(response: &OffsetFetchResponse) -> i16 {
    match response.topics.first() {
        Some(topic) if response.error_code == 0 => topic.partitions[0].error_code,
        _ => response.error_code,
    }
}
