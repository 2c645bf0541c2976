//! WriteTxnMarkers: lets an operator abort a hanging transaction, which its coordinator has
//! forgotten.
//!
//! Only an unclean election in `__transaction_state` can leave a transaction hanging. Aborting a
//! live transaction in one partition would break its atomicity, so the producer must have been idle
//! for longer than the maximum transaction timeout.

use hawser_access::Operation::{Alter, ClusterAction};
use hawser_access::Resource;
use hawser_model::{PartitionId, ProducerIdentity};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::messages::write_txn_markers_request::{
    WritableTxnMarker, WritableTxnMarkerTopic,
};
use hawser_protocol::kafka::messages::write_txn_markers_response::{
    WritableTxnMarkerPartitionResult, WritableTxnMarkerResult, WritableTxnMarkerTopicResult,
};
use hawser_protocol::kafka::messages::{WriteTxnMarkersRequest, WriteTxnMarkersResponse};
use hawser_protocol::kafka::{ErrorCode, TopicRef};
use hawser_protocol::peer::transaction::Marker;

use super::wire::code_of;
use crate::gather::Part;
use crate::{Broker, RequestId};

pub fn handle(broker: &mut Broker, id: RequestId, request: WriteTxnMarkersRequest) {
    let rights = broker.rights(id);
    let permitted = (rights.check(Alter, Resource::Cluster))
        .or_else(|_| rights.check(ClusterAction, Resource::Cluster));
    let begin = |broker: &mut Broker, marker, part| abort(broker, permitted, marker, part);
    broker.gather(request.markers, begin, move |broker, markers| {
        broker.respond(id, WriteTxnMarkersResponse::default().with_markers(markers));
    });
}

fn abort(
    broker: &mut Broker,
    permitted: Result<(), ErrorCode>,
    asked: WritableTxnMarker,
    part: Part<WritableTxnMarkerResult>,
) {
    let producer = ProducerIdentity::from_wire(*asked.producer_id, asked.producer_epoch);
    let producer = producer.filter(|_| !asked.transaction_result);
    let producer = permitted.and(producer.ok_or(ErrorCode::InvalidRequest));
    let begin = |broker: &mut Broker, topic, part| abort_in_topic(broker, producer, topic, part);
    broker.gather(asked.topics, begin, move |broker, topics| {
        let result = WritableTxnMarkerResult::default().with_producer_id(asked.producer_id);
        part.fill(broker, result.with_topics(topics));
    });
}

fn abort_in_topic(
    broker: &mut Broker,
    producer: Result<ProducerIdentity, ErrorCode>,
    asked: WritableTxnMarkerTopic,
    part: Part<WritableTxnMarkerTopicResult>,
) {
    let topic = TopicRef::Name(asked.name.0.clone());
    let begin = |broker: &mut Broker, index, part: Part<_>| {
        let answer = move |broker: &mut Broker, result: Result<(), ErrorCode>| {
            let answer = WritableTxnMarkerPartitionResult::default().with_partition_index(index);
            part.fill(broker, answer.with_error_code(code_of(&result)));
        };
        match producer.and_then(|it| plan(broker, it, &topic, index)) {
            Ok((partition, marker)) => {
                broker.append_marker(partition, marker, move |broker, done| {
                    answer(broker, if done { Ok(()) } else { Err(ErrorCode::RequestTimedOut) });
                })
            }
            Err(code) => answer(broker, Err(code)),
        }
    };
    broker.gather(asked.partition_indexes, begin, |broker, partitions| {
        let result = WritableTxnMarkerTopicResult::default().with_name(asked.name);
        part.fill(broker, result.with_partitions(partitions));
    });
}

fn plan(
    broker: &Broker,
    producer: ProducerIdentity,
    topic: &TopicRef,
    index: i32,
) -> Result<(PartitionId, Marker), ErrorCode> {
    let named = broker.find(topic, index)?;
    let log = broker.leading(named.partition)?.log;
    let known = log.producer(producer.id).filter(|_| log.in_transaction(producer.id));
    let known = known.ok_or(ErrorCode::InvalidTxnState)?;
    if known.epoch != producer.epoch {
        return Err(ErrorCode::InvalidProducerEpoch);
    }
    let longest = broker.config.settings.coordinator.max_transaction_timeout;
    if broker.clock.cluster_now().age_of(known.last_seen) <= longest {
        return Err(ErrorCode::ConcurrentTransactions);
    }
    // The marker reuses the last serial, so any marker that a coordinator may yet send is still
    // accepted.
    let serial = known.last_marker().unwrap_or_default();
    Ok((named.id, Marker { producer, serial, outcome: Outcome::Abort }))
}
