//! Produce: appends each partition's batch, and answers when it is committed.
//!
//! Every `acks` is served as `all`. After an append the answer is success or "in doubt". A refusal
//! that a client takes as final is given only once the leader is confirmed.

use std::time::Duration;

use hawser_access::Operation::Write;
use hawser_access::Resource;
use hawser_model::{CopyId, LeaderEpoch, Offset, ProducerIdentity, Timestamp, TimestampKind};
use hawser_protocol::batch::{Kind, Stamp, Submitted};
use hawser_protocol::kafka::produce::{self, PartitionData, PartitionResult, Refusal, Written};
use hawser_protocol::kafka::{ErrorCode, Response, StrBytes, TopicRef};
use hawser_protocol::peer::transaction::Protocol;
use hawser_replication::Verdict;

use crate::commit_waits::InDoubt;
use crate::coordinators::Writer;
use crate::gather::Part;
use crate::lookup::{Leading, Named};
use crate::{Broker, ConnectionId, RequestId};

/// Some clients send a timeout of zero with `acks=0` or `acks=1`, expecting no wait at all.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);

/// How long after an election producers may still be finding their way to the new leader.
const CHANGEOVER: Duration = Duration::from_secs(10);

/// The versions that first know of TRANSACTION_ABORTABLE, and that first leave it to the leader to
/// list its partition in a transaction.
const ABORTABLE_VERSION: i16 = 11;
const SECOND_PROTOCOL_VERSION: i16 = 12;

pub fn handle(broker: &mut Broker, id: RequestId, version: i16, request: produce::Request) {
    let produce::Request { acks, timeout, partitions, transactional_id } = request;
    let patience = timeout.max(LEAST_PATIENCE);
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
            Ok(batch) if batch.contents.kind == Kind::Plain => {
                write(broker, batch, patience, reply)
            }
            Ok(batch) => write_in_transaction(
                broker,
                transactional_id.as_ref(),
                version,
                batch,
                patience,
                reply,
            ),
            Err(refusal) => reply.send(broker, Err(refusal)),
        }
    };
    broker.gather(partitions, begin, move |broker, partitions: Vec<PartitionResult>| {
        let response = match acks {
            0 if partitions.iter().all(|partition| partition.result.is_ok()) => Response::Silence,
            // The only way to tell a client that listens for no answer to look again.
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
    patience: Duration,
    reply: Reply,
) {
    let (Some(transactional_id), Some(Stamp { id, epoch, .. })) = (transactional_id, reply.stamp)
    else {
        return reply.refuse(broker, ErrorCode::TransactionalIdAuthorizationFailed);
    };
    let named = broker.find(&reply.topic, reply.index);
    let partition =
        match named.and_then(|named| check_against_topic(&batch, named).and(Ok(named.id))) {
            Ok(partition) => partition,
            Err(code) => return reply.refuse(broker, code),
        };
    let writer = Writer {
        transactional_id: transactional_id.as_str().into(),
        producer: ProducerIdentity { id, epoch },
        protocol: Protocol::at(version, SECOND_PROTOCOL_VERSION),
    };
    broker.when_enlisted(writer, partition, move |broker, admission| {
        use ErrorCode::*;
        let code = match admission {
            Ok(()) => return write(broker, batch, patience, reply),
            Err(ProducerFenced) => InvalidProducerEpoch,
            Err(InvalidTxnState) if version >= ABORTABLE_VERSION => TransactionAbortable,
            // A producer expects no word of coordinators here. This one it simply retries.
            Err(CoordinatorNotAvailable) => NotEnoughReplicas,
            Err(code) => code,
        };
        reply.refuse(broker, code);
    });
}

/// What the leader makes of a batch.
enum Decision {
    Append {
        copy: CopyId,
        timestamps: TimestampKind,
    },
    AlreadyThere {
        copy: CopyId,
        base: Offset,
    },
    /// So long ago that its offset is forgotten.
    LongSinceThere {
        copy: CopyId,
        before: Offset,
    },
    /// Final, if this copy really leads.
    Reject {
        copy: CopyId,
        code: ErrorCode,
    },
    /// As its predecessor on the connection was.
    TryAgain(ErrorCode),
}

fn write(broker: &mut Broker, batch: Submitted, patience: Duration, reply: Reply) {
    let span = batch.contents.span;
    let (copy, base, log_append_time) = match decide(broker, &batch, &reply) {
        Ok(Decision::Append { copy, timestamps }) => {
            let now = broker.clock.wall();
            let time = (timestamps == TimestampKind::LogAppendTime).then_some(now);
            let batch = if time.is_some() { batch.with_log_append_time(now) } else { batch };
            broker.tally.records_appended += u64::from(span);
            broker.tally.bytes_appended += batch.size() as u64;
            let (leader, log) = broker.copies.edit_leader(copy).expect("it was just found");
            (copy, leader.append(log, batch, now), time)
        }
        Ok(Decision::AlreadyThere { copy, base }) => {
            broker.tally.batches_duplicate += 1;
            (copy, base, None)
        }
        Ok(Decision::LongSinceThere { copy, before }) => {
            broker.tally.batches_duplicate += 1;
            return broker.when_committed(copy, before, patience, move |broker, outcome| {
                // Clients take this code for success.
                let committed = ErrorCode::DuplicateSequenceNumber;
                reply.refuse(broker, outcome.err().map_or(committed, InDoubt::code));
            });
        }
        Ok(Decision::Reject { copy, code }) => {
            broker.tally.batches_fenced += u64::from(code == ErrorCode::InvalidProducerEpoch);
            return broker.when_confirmed(copy, move |broker, confirmed| {
                reply.refuse(broker, if confirmed { code } else { ErrorCode::NotLeaderOrFollower });
            });
        }
        Ok(Decision::TryAgain(code)) => return reply.send(broker, Err(code.into())),
        Err(code) => return reply.refuse(broker, code),
    };
    broker.when_committed(copy, base + u64::from(span - 1), patience, move |broker, outcome| {
        match outcome {
            Ok(()) => reply.acknowledge(broker, copy, base, log_append_time),
            Err(doubt) => reply.refuse(broker, doubt.code()),
        }
    });
}

fn decide(broker: &mut Broker, batch: &Submitted, reply: &Reply) -> Result<Decision, ErrorCode> {
    let now = broker.clock.now();
    let named = broker.find(&reply.topic, reply.index)?;
    check_against_topic(batch, named)?;
    let leading = broker.leading(named.partition)?;
    let copy = leading.copy;
    let verdict = leading.log.judge(&batch.contents);
    if matches!(verdict, Verdict::OutOfOrder | Verdict::Unverifiable)
        && let Some(code) = reply.inherited_setback(broker)
    {
        return Ok(Decision::TryAgain(code));
    }
    Ok(match verdict {
        Verdict::Duplicate(base) => Decision::AlreadyThere { copy, base },
        Verdict::OldDuplicate { before } => Decision::LongSinceThere { copy, before },
        Verdict::Fenced => Decision::Reject { copy, code: ErrorCode::InvalidProducerEpoch },
        _ if leading.leader.is_cut_off() => {
            broker.connections.doubted(now);
            return Err(ErrorCode::NotLeaderOrFollower);
        }
        _ if !leading.leader.has_enough_in_sync() => return Err(ErrorCode::NotEnoughReplicas),
        _ if let Err(code) = broker.takes_records(copy) => return Err(code),
        Verdict::OutOfOrder if may_have_overtaken(broker, &leading) => {
            return Err(ErrorCode::NotLeaderOrFollower);
        }
        Verdict::OutOfOrder => Decision::Reject { copy, code: ErrorCode::OutOfOrderSequenceNumber },
        _ if batch.contents.kind == Kind::Plain
            && reply.stamp.is_some_and(|stamp| leading.log.in_transaction(stamp.id)) =>
        {
            Decision::Reject { copy, code: ErrorCode::InvalidTxnState }
        }
        Verdict::Next | Verdict::Unverifiable => {
            Decision::Append { copy, timestamps: named.topic.settings.timestamps }
        }
    })
}

/// Whether the batches before this one may still be on their way back from an earlier leader.
/// They may even if others have arrived, since each comes back by itself.
fn may_have_overtaken(broker: &Broker, leading: &Leading) -> bool {
    let Leading { copy, leader, .. } = *leading;
    let assigned_at = broker.copies.get(copy).map(|held| held.leading_since);
    leader.epoch() > LeaderEpoch::default()
        && assigned_at.is_some_and(|since| broker.clock.now() - since < CHANGEOVER)
}

fn check_against_topic(batch: &Submitted, Named { topic, .. }: Named) -> Result<(), ErrorCode> {
    if topic.is_internal() {
        Err(ErrorCode::InvalidTopicException)
    } else if batch.size() > topic.settings.max_batch_bytes as usize {
        Err(ErrorCode::MessageTooLarge)
    } else if topic.settings.cleanup.compact && !batch.all_keyed {
        Err(ErrorCode::InvalidRecord)
    } else {
        Ok(())
    }
}

/// The answer that one partition of a request is owed.
struct Reply {
    connection: ConnectionId,
    topic: TopicRef,
    index: i32,
    stamp: Option<Stamp>,
    part: Part<PartitionResult>,
}

impl Reply {
    fn inherited_setback(&self, broker: &Broker) -> Option<ErrorCode> {
        let setbacks = &broker.connections.get(self.connection)?.setbacks;
        setbacks.inherited(self.index, self.stamp?, broker.clock.now())
    }

    fn acknowledge(self, broker: &mut Broker, copy: CopyId, base: Offset, time: Option<Timestamp>) {
        let log_start = broker.copies.get(copy).map_or(base, |held| held.replica.log.start());
        self.send(broker, Ok(Written { base, log_start, log_append_time: time }));
    }

    fn refuse(self, broker: &mut Broker, code: ErrorCode) {
        if let Some(stamp) = self.stamp.filter(|_| code.is_retriable())
            && let Some(connection) = broker.connections.get_mut(self.connection)
        {
            connection.setbacks.record(self.index, stamp, code, broker.clock.now());
        }
        let named = broker.find(&self.topic, self.index).ok();
        let leader = named.and_then(|named| broker.hint(named.partition, code));
        self.send(broker, Err(Refusal { code, message: None, leader }));
    }

    fn send(self, broker: &mut Broker, result: Result<Written, Refusal>) {
        broker.tally.batches_refused += u64::from(result.is_err());
        self.part.fill(broker, PartitionResult { topic: self.topic, index: self.index, result });
    }
}
