//! DescribeProducers: whom a partition remembers, and which of them have a transaction open.
//!
//! A follower answers too, with what it knows: `kafka-transactions find-hanging` asks every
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

/// One answer lists about this many idle producers. A partition whose producers no longer fit has
/// only those with an open transaction listed, which are all that `find-hanging` needs.
const MOST_PRODUCERS: usize = 100_000;

pub fn handle(broker: &mut Broker, id: RequestId, request: DescribeProducersRequest) {
    let topics = distinct(request.topics, |topic| topic.name.clone());
    let rights = broker.rights(id);
    let mut room = MOST_PRODUCERS;
    let begin =
        |broker: &mut Broker, topic, part| describe_topic(broker, &rights, &mut room, topic, part);
    broker.gather(topics, begin, move |broker, topics| {
        broker.respond(id, DescribeProducersResponse::default().with_topics(topics));
    });
}

fn describe_topic(
    broker: &mut Broker,
    rights: &Rights,
    room: &mut usize,
    asked: TopicRequest,
    part: Part<TopicResponse>,
) {
    let topic = TopicRef::Name(asked.name.0.clone());
    let begin = |broker: &mut Broker, index, part| {
        describe_partition(broker, rights, room, &topic, index, part)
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
    room: &mut usize,
    topic: &TopicRef,
    index: i32,
    part: Part<PartitionResponse>,
) {
    let answer = move |broker: &mut Broker, found: Result<Vec<_>, _>| {
        let response = PartitionResponse::default()
            .with_partition_index(index)
            .with_error_code(code_of(&found));
        part.fill(broker, response.with_active_producers(found.unwrap_or_default()));
    };
    let replica_id =
        broker.check_topic(rights, Read, topic).and_then(|()| own_replica(broker, topic, index));
    let hosted = replica_id.ok().and_then(|replica_id| broker.replicas.get(replica_id));
    let count = hosted.map_or(0, |hosted| hosted.replica.log.producer_state().producers.count());
    let fits = room.checked_sub(count).map(|left| *room = left).is_some();
    match replica_id {
        Ok(replica_id) if broker.as_leading(replica_id).is_some() => {
            broker.when_confirmed(replica_id, move |broker, confirmed| {
                let leading = broker.as_leading(replica_id).filter(|_| confirmed);
                let leading = leading.filter(|it| it.leader.knows_high_watermark(it.log));
                let found = leading.map(|leading| producers(leading.log, fits));
                answer(broker, found.ok_or(ErrorCode::NotLeaderOrFollower));
            });
        }
        replica_id => {
            let hosted = replica_id
                .and_then(|it| broker.replicas.get(it).ok_or(ErrorCode::KafkaStorageError));
            let found = hosted.map(|hosted| producers(&hosted.replica.log, fits));
            answer(broker, found);
        }
    }
}

/// The leading one, if this broker has two.
fn own_replica(broker: &Broker, topic: &TopicRef, index: i32) -> Result<ReplicaId, ErrorCode> {
    let partition = broker.find(topic, index)?.partition;
    let mut replicas = partition.leading_replica().into_iter().chain(&partition.replicas);
    let own = replicas.find(|replica| replica.node == broker.config.id);
    own.map(|replica| replica.id).ok_or(ErrorCode::NotLeaderOrFollower)
}

/// As of the replica's high watermark.
fn producers(log: &Log, with_idle: bool) -> Vec<ProducerState> {
    let producer_state = log.producer_state();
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
    if with_idle {
        return producer_state.producers.all().map(describe).collect();
    }
    producer_state
        .transactions
        .open()
        .filter_map(|(id, _)| producer_state.producers.get(id))
        .map(describe)
        .collect()
}
