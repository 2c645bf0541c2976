//! DescribeProducers: a partition's producer state, including which producers have an open
//! transaction.
//!
//! Followers answer too, from what they know, because `kafka-transactions find-hanging` asks every
//! replica.

use hawser_access::Operation::Read;
use hawser_access::Rights;
use hawser_model::{Offset, ReplicaId, TransactionSerial};
use hawser_protocol::kafka::messages::describe_producers_response::{
    PartitionResponse, ProducerState, TopicResponse,
};
use hawser_protocol::kafka::messages::{DescribeProducersRequest, DescribeProducersResponse};
use hawser_protocol::kafka::{ErrorCode, TopicRef};
use hawser_replication::{Log, Producer};

use super::context::Context;
use super::wire::{code_of, distinct};
use crate::view::View;

/// The most producers in one response. A partition whose producers no longer fit is refused.
const MOST_PRODUCERS: usize = 250_000;
const TOO_MANY: &str = "one answer lists at most 250,000 producers; ask about fewer partitions";

pub fn handle(
    cx: &mut Context,
    rights: &Rights,
    request: DescribeProducersRequest,
) -> DescribeProducersResponse {
    let (mut remaining, mut places) = (MOST_PRODUCERS, 0..);
    let topics = distinct(request.topics, |topic| topic.name.clone()).into_iter().map(|asked| {
        let topic = TopicRef::Name(asked.name.0.clone());
        let indexes = distinct(asked.partition_indexes, i32::clone).into_iter().zip(&mut places);
        let partitions = indexes.map(|(index, place)| {
            let permitted = cx.view.check_topic(rights, Read, &topic);
            let replica_id = permitted.and_then(|()| own_replica(cx.view, &topic, index));
            row(index, replica_id.and_then(|it| describe(cx, place, it, &mut remaining)))
        });
        TopicResponse::default().with_partitions(partitions.collect()).with_name(asked.name)
    });
    DescribeProducersResponse::default().with_topics(topics.collect())
}

pub fn withdraw(response: &mut DescribeProducersResponse, place: usize, code: ErrorCode) {
    if let Some(it) = response.topics.iter_mut().flat_map(|it| &mut it.partitions).nth(place) {
        *it = row(it.partition_index, Err(code));
    }
}

fn row(index: i32, found: Result<Vec<ProducerState>, ErrorCode>) -> PartitionResponse {
    PartitionResponse::default()
        .with_partition_index(index)
        .with_error_code(code_of(&found))
        .with_error_message((found == Err(ErrorCode::PolicyViolation)).then(|| TOO_MANY.into()))
        .with_active_producers(found.unwrap_or_default())
}

/// The producers are listed now and not after the leader is confirmed, because many requests may be
/// confirmed in the same step.
fn describe(
    cx: &mut Context,
    place: usize,
    replica_id: ReplicaId,
    remaining: &mut usize,
) -> Result<Vec<ProducerState>, ErrorCode> {
    if let Some(leading) = cx.replicas().as_leading(replica_id) {
        let knows_high_watermark = leading.leader.knows_high_watermark(leading.log);
        cx.confirm_leader(place, replica_id);
        if !knows_high_watermark {
            return Err(ErrorCode::NotLeaderOrFollower);
        }
    }
    let log = cx.replicas().log(replica_id).ok_or(ErrorCode::KafkaStorageError)?;
    producers(cx.view, log, remaining)
}

/// This broker's replica of the partition. If it has two, the leader is preferred.
fn own_replica(view: &View, topic: &TopicRef, index: i32) -> Result<ReplicaId, ErrorCode> {
    let partition = view.find(topic, index)?.partition;
    let mut replicas = partition.leading_replica().into_iter().chain(&partition.replicas);
    let own = replicas.find(|replica| replica.node == view.config.id);
    own.map(|replica| replica.id).ok_or(ErrorCode::NotLeaderOrFollower)
}

/// The producers that have not expired, as of the replica's high watermark.
fn producers(
    view: &View,
    log: &Log,
    remaining: &mut usize,
) -> Result<Vec<ProducerState>, ErrorCode> {
    let producer_state = log.producer_state();
    let (now, expiry) = (view.clock.cluster_now(), view.config.settings.producer_expiry);
    *remaining = remaining
        .checked_sub(producer_state.producers.count())
        .ok_or(ErrorCode::PolicyViolation)?;
    let is_active = |producer: &&Producer| {
        now.age_of(producer_state.producers.last_seen(producer)) <= expiry
            || producer_state.transactions.open_since(producer.id).is_some()
    };
    let describe = |producer: &Producer| {
        let open_since = producer_state.transactions.open_since(producer.id);
        ProducerState::default()
            .with_producer_id(producer.id.to_wire().into())
            .with_producer_epoch(producer.epoch.get().into())
            .with_last_sequence(producer.next_sequence.get().cast_signed() - 1)
            .with_last_timestamp(now.date_of(producer.last_seen).get())
            .with_coordinator_epoch(producer.last_marker().map_or(-1, TransactionSerial::to_wire))
            .with_current_txn_start_offset(open_since.map_or(-1, Offset::to_wire))
    };
    Ok(producer_state.producers.all().filter(is_active).map(describe).collect())
}
