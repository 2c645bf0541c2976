//! AddPartitionsToTxn, AddOffsetsToTxn and EndTxn: a producer's requests to its transaction
//! coordinator.

use hawser_access::Operation::{Read, Write};
use hawser_access::{Resource, Rights};
use hawser_coordinator::transactions::Call;
use hawser_coordinator::{Granted, Groups};
use hawser_model::{PartitionId, ProducerIdentity};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::messages::add_partitions_to_txn_response::{
    AddPartitionsToTxnPartitionResult, AddPartitionsToTxnTopicResult,
};
use hawser_protocol::kafka::messages::{
    AddOffsetsToTxnRequest, AddOffsetsToTxnResponse, AddPartitionsToTxnRequest,
    AddPartitionsToTxnResponse, EndTxnRequest, EndTxnResponse,
};
use hawser_protocol::kafka::{ErrorCode, TopicRef};
use hawser_protocol::peer::transaction::Protocol;

use super::wire::code_of;
use crate::{Broker, RequestId};

/// From this version on, all three requests know of PRODUCER_FENCED.
const FENCED_VERSION: i16 = 2;

/// From this version on, EndTxn gives the producer a new epoch.
const TRANSACTIONS_V2_VERSION: i16 = 5;

pub fn add_partitions(
    broker: &mut Broker,
    id: RequestId,
    version: i16,
    request: AddPartitionsToTxnRequest,
) {
    let rights = broker.rights(id);
    let permitted = may_transact(&rights, &request.v3_and_below_transactional_id);
    let topics = request.v3_and_below_topics;
    let mut found = Vec::new();
    for topic in &topics {
        let name = TopicRef::Name(topic.name.0.clone());
        let find = |index: &i32| permitted.and_then(|()| writable(broker, &rights, &name, *index));
        found.extend(topic.partitions.iter().map(find));
    }
    let partitions: Result<Vec<_>, _> = found.iter().copied().collect();
    let producer = producer(*request.v3_and_below_producer_id, request.v3_and_below_producer_epoch);
    let add = match permitted.and(partitions) {
        Ok(partitions) => producer.map(|producer| Call::Add { producer, partitions }),
        Err(_) => Err(ErrorCode::OperationNotAttempted),
    };
    call(broker, &request.v3_and_below_transactional_id, version, add, move |broker, added| {
        let mut verdicts = found.into_iter().map(|found| found.and(added));
        let topics = topics.into_iter().map(|topic| {
            let partitions = topic.partitions.iter().zip(&mut verdicts).map(|(index, verdict)| {
                let result =
                    AddPartitionsToTxnPartitionResult::default().with_partition_index(*index);
                result.with_partition_error_code(code_of(&verdict))
            });
            let result = AddPartitionsToTxnTopicResult::default();
            result.with_results_by_partition(partitions.collect()).with_name(topic.name)
        });
        let response = AddPartitionsToTxnResponse::default();
        broker.respond(id, response.with_results_by_topic_v3_and_below(topics.collect()));
    });
}

fn may_transact(rights: &Rights, transactional_id: &str) -> Result<(), ErrorCode> {
    rights.check(Write, Resource::TransactionalId(transactional_id))
}

fn writable(
    broker: &Broker,
    rights: &Rights,
    topic: &TopicRef,
    index: i32,
) -> Result<PartitionId, ErrorCode> {
    let named = broker.find_for(rights, Write, topic, index)?;
    if named.topic.is_internal() { Err(ErrorCode::InvalidTopicException) } else { Ok(named.id) }
}

/// A client sends AddOffsetsToTxn before it has looked for the group's coordinator, so
/// `__consumer_offsets` may have to be created first.
pub fn add_offsets(
    broker: &mut Broker,
    id: RequestId,
    version: i16,
    request: AddOffsetsToTxnRequest,
) {
    let rights = broker.rights(id);
    let permitted = may_transact(&rights, &request.transactional_id)
        .and_then(|()| rights.check(Read, Resource::Group(&request.group_id)));
    if let Err(code) = permitted {
        return broker.respond(id, AddOffsetsToTxnResponse::default().with_error_code(code.code()));
    }
    broker.with_internal_topic::<Groups>(move |broker| {
        let add = producer(*request.producer_id, request.producer_epoch).and_then(|producer| {
            let partition = broker.coordinating_partition::<Groups>(&request.group_id);
            let partition = partition.ok_or(ErrorCode::CoordinatorNotAvailable)?;
            Ok(Call::Add { producer, partitions: vec![partition] })
        });
        call(broker, &request.transactional_id, version, add, move |broker, added| {
            broker.respond(id, AddOffsetsToTxnResponse::default().with_error_code(code_of(&added)));
        });
    });
}

/// EndTxn is answered once the outcome is committed in the coordinator's log. The markers are
/// written afterwards.
pub fn end(broker: &mut Broker, id: RequestId, version: i16, request: EndTxnRequest) {
    let outcome = if request.committed { Outcome::Commit } else { Outcome::Abort };
    let protocol = Protocol::at(version, TRANSACTIONS_V2_VERSION);
    let producer = may_transact(&broker.rights(id), &request.transactional_id)
        .and(producer(*request.producer_id, request.producer_epoch));
    let end = producer.map(|producer| Call::End { producer, outcome, protocol });
    call(broker, &request.transactional_id, version, end, move |broker, ended| {
        let response = match ended {
            Ok(Granted { producer, .. }) => EndTxnResponse::default()
                .with_producer_id(producer.id.to_wire().into())
                .with_producer_epoch(producer.epoch.to_wire()),
            Err(code) => EndTxnResponse::default().with_error_code(code.code()),
        };
        broker.respond(id, response);
    });
}

fn producer(id: i64, epoch: i16) -> Result<ProducerIdentity, ErrorCode> {
    ProducerIdentity::from_wire(id, epoch).ok_or(ErrorCode::InvalidProducerIdMapping)
}

fn call(
    broker: &mut Broker,
    transactional_id: &str,
    version: i16,
    call: Result<Call, ErrorCode>,
    then: impl FnOnce(&mut Broker, Result<Granted, ErrorCode>) + Send + 'static,
) {
    match call {
        Ok(call) => broker.call_transactions(transactional_id, call, move |broker, result| {
            then(broker, result.map_err(|code| downgrade_error(code, version < FENCED_VERSION)));
        }),
        Err(code) => then(broker, Err(code)),
    }
}

/// Replaces PRODUCER_FENCED with the error that older clients know.
pub fn downgrade_error(code: ErrorCode, is_old: bool) -> ErrorCode {
    if is_old && code == ErrorCode::ProducerFenced { ErrorCode::InvalidProducerEpoch } else { code }
}
