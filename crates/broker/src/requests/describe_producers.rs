//! DescribeProducers: a partition's producer state, including which producers have an open
//! transaction.
//!
//! Followers answer too, from what they know, because `kafka-transactions find-hanging` asks every
//! replica.

use hawser_access::Operation::Read;
use hawser_access::Rights;
use hawser_model::{Offset, ReplicaId, TransactionSerial};
use hawser_protocol::kafka::messages::describe_producers_request::TopicRequest;
use hawser_protocol::kafka::messages::describe_producers_response::{
    PartitionResponse, ProducerState, TopicResponse,
};
use hawser_protocol::kafka::messages::{DescribeProducersRequest, DescribeProducersResponse};
use hawser_protocol::kafka::{ErrorCode, TopicRef};
use hawser_replication::{Log, Producer};

use super::wire::{code_of, distinct};
use crate::gather::Part;
use crate::{Broker, RequestId};

/// The most producers in one response. A partition whose producers no longer fit is refused.
const MOST_PRODUCERS: usize = 250_000;
const TOO_MANY: &str = "one answer lists at most 250,000 producers; ask about fewer partitions";

pub fn handle(broker: &mut Broker, id: RequestId, request: DescribeProducersRequest) {
    let topics = distinct(request.topics, |topic| topic.name.clone());
    let rights = broker.rights(id);
    let mut remaining = MOST_PRODUCERS;
    let begin = |broker: &mut Broker, topic, part| {
        describe_topic(broker, &rights, &mut remaining, topic, part)
    };
    broker.gather(topics, begin, move |broker, topics| {
        broker.respond(id, DescribeProducersResponse::default().with_topics(topics));
    });
}

fn describe_topic(
    broker: &mut Broker,
    rights: &Rights,
    remaining: &mut usize,
    asked: TopicRequest,
    part: Part<TopicResponse>,
) {
    let topic = TopicRef::Name(asked.name.0.clone());
    let begin = |broker: &mut Broker, index, part| {
        describe_partition(broker, rights, remaining, &topic, index, part)
    };
    broker.gather(distinct(asked.partition_indexes, i32::clone), begin, |broker, partitions| {
        part.fill(
            broker,
            TopicResponse::default().with_name(asked.name).with_partitions(partitions),
        );
    });
}

fn describe_partition(
    broker: &mut Broker,
    rights: &Rights,
    remaining: &mut usize,
    topic: &TopicRef,
    index: i32,
    part: Part<PartitionResponse>,
) {
    let answer = move |broker: &mut Broker, found: Result<Vec<_>, _>| {
        let response = PartitionResponse::default()
            .with_partition_index(index)
            .with_error_code(code_of(&found))
            .with_error_message(
                (found == Err(ErrorCode::PolicyViolation)).then(|| TOO_MANY.into()),
            );
        part.fill(broker, response.with_active_producers(found.unwrap_or_default()));
    };
    let replica_id =
        broker.check_topic(rights, Read, topic).and_then(|()| own_replica(broker, topic, index));
    // The producers are listed now and not after the leader is confirmed, because many requests may
    // be confirmed in the same step.
    let found = replica_id.and_then(|replica_id| match broker.as_leading(replica_id) {
        Some(it) if !it.leader.knows_high_watermark(it.log) => Err(ErrorCode::NotLeaderOrFollower),
        _ => producers(
            &broker.replicas.get(replica_id).ok_or(ErrorCode::KafkaStorageError)?.replica.log,
            remaining,
        ),
    });
    match replica_id {
        Ok(replica_id) if broker.as_leading(replica_id).is_some() => {
            broker.when_confirmed(replica_id, move |broker, confirmed| {
                answer(broker, if confirmed { found } else { Err(ErrorCode::NotLeaderOrFollower) });
            });
        }
        _ => answer(broker, found),
    }
}

/// This broker's replica of the partition. If it has two, the leader is preferred.
fn own_replica(broker: &Broker, topic: &TopicRef, index: i32) -> Result<ReplicaId, ErrorCode> {
    let partition = broker.find(topic, index)?.partition;
    let mut replicas = partition.leading_replica().into_iter().chain(&partition.replicas);
    let own = replicas.find(|replica| replica.node == broker.config.id);
    own.map(|replica| replica.id).ok_or(ErrorCode::NotLeaderOrFollower)
}

/// The producer state as of the replica's high watermark.
fn producers(log: &Log, remaining: &mut usize) -> Result<Vec<ProducerState>, ErrorCode> {
    let producer_state = log.producer_state();
    *remaining = remaining
        .checked_sub(producer_state.producers.count())
        .ok_or(ErrorCode::PolicyViolation)?;
    let describe = |producer: &Producer| {
        let open_since = producer_state.transactions.open_since(producer.id);
        ProducerState::default()
            .with_producer_id(producer.id.to_wire().into())
            .with_producer_epoch(producer.epoch.get().into())
            .with_last_sequence(producer.next_sequence.get().cast_signed() - 1)
            .with_last_timestamp(producer.last_seen.get())
            .with_coordinator_epoch(producer.last_marker().map_or(-1, TransactionSerial::to_wire))
            .with_current_txn_start_offset(open_since.map_or(-1, Offset::to_wire))
    };
    Ok(producer_state.producers.all().map(describe).collect())
}
