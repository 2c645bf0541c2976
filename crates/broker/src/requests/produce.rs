//! Produce: appends each partition's batch, and responds when the batch is committed.
//!
//! Every `acks` setting is served as `acks=all`. Once a batch is appended, the response is either
//! success or an error that means "in doubt". An error that clients treat as final is returned only
//! after the leader is confirmed.

mod decision;
mod reply;
mod resume_points;

use std::time::Duration;

use hawser_access::Operation::Write;
use hawser_access::Resource;
use hawser_model::{ProducerIdentity, TimestampKind};
use hawser_protocol::batch::{Kind, Stamp, Submitted};
use hawser_protocol::kafka::produce::{self, PartitionData, PartitionResult};
use hawser_protocol::kafka::{ErrorCode, Response, StrBytes};
use hawser_protocol::peer::transaction::Protocol;

use self::decision::{Decision, check_against_topic, decide};
use self::reply::Reply;
pub use self::resume_points::ResumePoints;
use crate::coordinators::Writer;
use crate::{Broker, RequestId};

/// Some clients send a timeout of zero with `acks=0` or `acks=1`, expecting no wait at all.
const MIN_TIMEOUT: Duration = Duration::from_secs(1);

/// The first version that knows TRANSACTION_ABORTABLE, and the first that leaves it to the leader
/// to add its partition to the transaction.
const ABORTABLE_VERSION: i16 = 11;
const TRANSACTIONS_V2_VERSION: i16 = 12;

pub fn handle(broker: &mut Broker, id: RequestId, version: i16, request: produce::Request) {
    let produce::Request { acks, timeout, partitions, transactional_id } = request;
    let timeout = timeout.max(MIN_TIMEOUT);
    let rights = broker.rights(id);
    let begin = |broker: &mut Broker, data: PartitionData, part| {
        let PartitionData { topic, index, batch } = data;
        let stamp = batch.as_ref().ok().and_then(|batch| batch.contents.producer);
        let reply = Reply { connection: id.connection, topic, index, stamp, part };
        let permitted = (transactional_id.iter())
            .try_for_each(|it| rights.check(Write, Resource::TransactionalId(it)))
            .and_then(|()| broker.check_topic(&rights, Write, &reply.topic));
        match batch {
            _ if let Err(code) = permitted => reply.send(broker, Err(code.into())),
            _ if !(-1..=1).contains(&acks) => reply.refuse(broker, ErrorCode::InvalidRequiredAcks),
            Ok(batch) if batch.contents.kind == Kind::Plain => write(broker, batch, timeout, reply),
            Ok(batch) => {
                let name = transactional_id.as_ref();
                write_in_transaction(broker, name, version, batch, timeout, reply);
            }
            Err(refusal) => reply.send(broker, Err(refusal)),
        }
    };
    broker.gather(partitions, begin, move |broker, partitions: Vec<PartitionResult>| {
        let response = match acks {
            0 if partitions.iter().all(|partition| partition.result.is_ok()) => Response::Silence,
            // With `acks=0` the client reads no response. Closing the connection is the only way to
            // make it refresh its metadata.
            0 => Response::HangUp,
            _ => produce::Response { partitions, ..Default::default() }.into(),
        };
        broker.respond(id, response);
    });
}

fn write_in_transaction(
    broker: &mut Broker,
    transactional_id: Option<&StrBytes>,
    version: i16,
    batch: Submitted,
    timeout: Duration,
    reply: Reply,
) {
    let (Some(transactional_id), Some(Stamp { id, epoch, .. })) = (transactional_id, reply.stamp)
    else {
        return reply.refuse(broker, ErrorCode::TransactionalIdAuthorizationFailed);
    };
    let named = broker.find(&reply.topic, reply.index);
    let checked = named.and_then(|named| check_against_topic(&batch, named).map(|()| named.id));
    let partition = match checked {
        Ok(partition) => partition,
        Err(code) => return reply.refuse(broker, code),
    };
    let writer = Writer {
        transactional_id: transactional_id.as_str().into(),
        producer: ProducerIdentity { id, epoch },
        protocol: Protocol::at(version, TRANSACTIONS_V2_VERSION),
    };
    broker.when_added_to_transaction(writer, partition, move |broker, admission| {
        use ErrorCode::*;
        let code = match admission {
            Ok(()) => return write(broker, batch, timeout, reply),
            Err(ProducerFenced) => InvalidProducerEpoch,
            Err(InvalidTxnState) if version >= ABORTABLE_VERSION => TransactionAbortable,
            // Producers do not expect coordinator errors from Produce, but they retry this one.
            Err(CoordinatorNotAvailable) => NotEnoughReplicas,
            Err(code) => code,
        };
        reply.refuse(broker, code);
    });
}

fn write(broker: &mut Broker, batch: Submitted, timeout: Duration, reply: Reply) {
    let span = batch.contents.span;
    let (replica_id, base, log_append_time) = match decide(broker, &batch, &reply) {
        Ok(Decision::Append { replica_id, timestamps }) => {
            let now = broker.clock.cluster_now().latest;
            let time = (timestamps == TimestampKind::LogAppendTime).then_some(now);
            let batch = if time.is_some() { batch.with_log_append_time(now) } else { batch };
            broker.counters.records_appended += u64::from(span);
            broker.counters.bytes_appended += batch.size() as u64;
            let (leader, log) = broker.replicas.edit_leader(replica_id).expect("it was just found");
            (replica_id, leader.append(log, batch, now), time)
        }
        Ok(Decision::AlreadyThere { replica_id, base }) => {
            broker.counters.batches_duplicate += 1;
            (replica_id, base, None)
        }
        Ok(Decision::Reject { replica_id, code }) => {
            broker.counters.batches_fenced += u64::from(code == ErrorCode::InvalidProducerEpoch);
            return broker.when_confirmed(replica_id, move |broker, confirmed| {
                reply.refuse(broker, if confirmed { code } else { ErrorCode::NotLeaderOrFollower });
            });
        }
        Ok(Decision::TryAgain(code)) => return reply.pass_on(broker, code),
        Err(code) => return reply.refuse(broker, code),
    };
    broker.when_committed(
        replica_id,
        base + u64::from(span - 1),
        timeout,
        move |broker, outcome| match outcome {
            Ok(()) => reply.acknowledge(broker, replica_id, base, log_append_time),
            Err(doubt) => reply.refuse(broker, doubt.code()),
        },
    );
}
