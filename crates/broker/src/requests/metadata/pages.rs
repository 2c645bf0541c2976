//! DescribeTopicPartitions: what Metadata says of partitions, a page at a time, and with the
//! holders that are not in sync.

use std::collections::BTreeSet;
use std::ops::Range;

use hawser_access::Operation::Describe;
use hawser_access::{Resource, Rights};
use hawser_model::metadata::{Partition, ReplicaState, Topic};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::describe_topic_partitions_response::{
    Cursor, DescribeTopicPartitionsResponsePartition as PartitionRow,
    DescribeTopicPartitionsResponseTopic as TopicRow,
};
use hawser_protocol::kafka::messages::{
    DescribeTopicPartitionsRequest as Request, DescribeTopicPartitionsResponse as Response,
    TopicName,
};

use super::describe::describe_partition;
use crate::config::ListenerId;
use crate::requests::wire::{broker_ids, text};
use crate::view::View;

/// The most partitions on a page, as in Kafka. A topic that is refused counts as one.
const MOST_PARTITIONS: i32 = 2000;

pub fn handle(view: &View, rights: &Rights, listener: ListenerId, request: &Request) -> Response {
    let cursor = request.cursor.as_ref().map(|it| (it.topic_name.as_str(), it.partition_index));
    let (first_topic, first_index) = cursor.unwrap_or_default();
    let named = BTreeSet::from_iter(request.topics.iter().map(|it| it.name.as_str()));
    let is_valid =
        first_index >= 0 && (cursor.is_none() || named.is_empty() || named.contains(first_topic));
    let all = view.cluster.topics_from(first_topic).take_while(|_| named.is_empty());
    let visible = all.map(|it| &*it.name).filter(|it| rights.allows(Describe, Resource::Topic(it)));

    let mut room = request.response_partition_limit.clamp(1, MOST_PARTITIONS) as usize;
    let mut response = Response::default();
    for name in named.range(first_topic..).copied().chain(visible) {
        if room == 0 {
            return ending_before(response, name, 0);
        }
        let row = TopicRow::default().with_name(Some(TopicName(text(name))));
        let topic =
            if is_valid { find(view, rights, name) } else { Err(ErrorCode::InvalidRequest) };
        let topic = match topic {
            Ok(topic) => topic,
            Err(code) => {
                response.topics.push(row.with_error_code(code.code()));
                room -= 1;
                continue;
            }
        };
        let count = topic.partitions.len();
        let start = if name == first_topic { count.min(first_index as usize) } else { 0 };
        let end = count.min(start + room);
        response.topics.push(describe(view, rights, listener, row, topic, start..end));
        room -= end - start;
        if end < count {
            return ending_before(response, name, end);
        }
    }
    response
}

fn find<'a>(view: &'a View, rights: &Rights, name: &str) -> Result<&'a Topic, ErrorCode> {
    rights.check(Describe, Resource::Topic(name))?;
    view.cluster.topic_named(name).ok_or(ErrorCode::UnknownTopicOrPartition)
}

fn ending_before(response: Response, topic: &str, index: usize) -> Response {
    let cursor = Cursor::default().with_topic_name(TopicName(text(topic)));
    response.with_next_cursor(Some(cursor.with_partition_index(index as i32)))
}

fn describe(
    view: &View,
    rights: &Rights,
    listener: ListenerId,
    row: TopicRow,
    topic: &Topic,
    indexes: Range<usize>,
) -> TopicRow {
    let partitions = indexes
        .map(|it| partition(view, &topic.partitions[it], listener).with_partition_index(it as i32));
    row.with_topic_id(view.cluster.uuid_of(topic.id))
        .with_is_internal(!topic.is_for_applications())
        .with_topic_authorized_operations(rights.operations(true, Resource::Topic(&topic.name)))
        .with_partitions(partitions.collect())
}

fn partition(view: &View, partition: &Partition, listener: ListenerId) -> PartitionRow {
    let listed = describe_partition(view, partition, listener);
    let brokers = |state| {
        let mut ids = broker_ids(partition.replicas.iter().filter(|it| it.state == state));
        ids.retain(|it| !listed.isr_nodes.contains(it));
        Some(ids)
    };
    PartitionRow::default()
        .with_eligible_leader_replicas(brokers(ReplicaState::Eligible))
        .with_last_known_elr(brokers(ReplicaState::Doubtful))
        .with_leader_id(listed.leader_id)
        .with_leader_epoch(listed.leader_epoch)
        .with_replica_nodes(listed.replica_nodes)
        .with_isr_nodes(listed.isr_nodes)
        .with_offline_replicas(listed.offline_replicas)
}
