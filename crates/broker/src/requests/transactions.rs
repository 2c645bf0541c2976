//! InitProducerId, AddPartitionsToTxn, AddOffsetsToTxn and EndTxn: a producer's requests to its
//! transaction coordinator. Any broker issues an idempotent producer's id, without asking anyone.

use hawser_access::Operation::{IdempotentWrite, Read, Write};
use hawser_access::{Resource, Rights};
use hawser_coordinator::Groups;
use hawser_coordinator::Name;
use hawser_coordinator::transactions::{Call, MAY_BE_LATE, Source};
use hawser_model::{PartitionId, ProducerEpoch, ProducerIdentity};
use hawser_protocol::batch;
use hawser_protocol::kafka::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use hawser_protocol::kafka::messages::add_partitions_to_txn_response::{
    AddPartitionsToTxnPartitionResult, AddPartitionsToTxnTopicResult,
};
use hawser_protocol::kafka::messages::{
    AddOffsetsToTxnRequest, AddOffsetsToTxnResponse, AddPartitionsToTxnRequest,
    AddPartitionsToTxnResponse, EndTxnRequest, EndTxnResponse, InitProducerIdRequest,
    InitProducerIdResponse,
};
use hawser_protocol::kafka::{self, ErrorCode, Response, TopicRef};
use hawser_protocol::peer::transaction::{Hint, Protocol};

use super::context::{Context, Progress, respond};
use super::profile::Profile;
use super::wire::code_of;
use super::wire::user_of;
use crate::coordinators::{Origin, coordinating_partition};
use crate::event::{ConnectionId, Effect};
use crate::late::table::{self, Action, Conflict, Proven};
use crate::view::View;
use crate::waiter::Outcome;

/// The first version of InitProducerId, and of the other three, that knows PRODUCER_FENCED.
const INIT_FENCED_VERSION: i16 = 4;
const FENCED_VERSION: i16 = 2;

/// From this version on, EndTxn gives the producer a new epoch.
const TRANSACTIONS_V2_VERSION: i16 = 5;

/// A request that waits for the transaction coordinator's reply.
#[derive(Debug)]
pub struct Transaction {
    source: Source,
    version: i16,
    asked: Asked,
    /// The user, the transactional id and the call, until it has been probed.
    again: Option<(Option<Name>, Name, Call)>,
    /// What the next coordinator must be told if this broker is none. librdkafka may abort there, and not ask again.
    hint: Option<Hint>,
}

#[derive(Debug)]
enum Asked {
    Init,
    AddPartitions(Vec<AddPartitionsToTxnTopic>, Vec<Result<PartitionId, ErrorCode>>),
    /// Waits for `__consumer_offsets` to be created, before the coordinator is called.
    AwaitingGroupsTopic(AddOffsetsToTxnRequest, Profile),
    /// With the log of offsets, if its client may need a reminder to write there.
    AddOffsets(Option<PartitionId>),
    End {
        /// Whether the producer must take a new epoch before it goes on.
        renews: bool,
    },
}

pub fn init_producer_id(
    cx: &mut Context,
    source: Source,
    rights: &Rights,
    version: i16,
    request: InitProducerIdRequest,
) -> Progress<Transaction> {
    let init = Transaction::new(source, version, Asked::Init);
    let permitted = match &request.transactional_id {
        Some(id) => may_transact(rights, id),
        None if rights.may_write_somewhere() => Ok(()),
        None => rights.check(IdempotentWrite, Resource::Cluster),
    };
    let unavailable = ErrorCode::CoordinatorNotAvailable;
    let issued = match &request.transactional_id {
        _ if let Err(code) = permitted => Err(code),
        _ if !cx.can_issue_producer_id() => Err(unavailable),
        _ if (*request.producer_id < 0) != (request.producer_epoch < 0) => {
            Err(ErrorCode::InvalidRequest)
        }
        None => (cx.issue_producer_id().ok_or(unavailable))
            .map(|id| ProducerIdentity { id, epoch: ProducerEpoch::default() }),
        Some(id) => {
            let timeout = kafka::timeout(request.transaction_timeout_ms);
            let former = ProducerIdentity::from_wire(*request.producer_id, request.producer_epoch);
            return init.call(cx, user_of(rights), id, Ok(Call::Init { timeout, former }));
        }
    };
    init.answer(issued)
}

pub fn add_partitions(
    cx: &mut Context,
    source: Source,
    rights: &Rights,
    version: i16,
    request: AddPartitionsToTxnRequest,
) -> Progress<Transaction> {
    let permitted = may_transact(rights, &request.v3_and_below_transactional_id);
    let topics = request.v3_and_below_topics;
    let mut found = Vec::new();
    for topic in &topics {
        let name = TopicRef::Name(topic.name.0.clone());
        let find = |index: &i32| permitted.and_then(|()| writable(cx.view, rights, &name, *index));
        found.extend(topic.partitions.iter().map(find));
    }
    let partitions: Result<Vec<_>, _> = found.iter().copied().collect();
    let producer = producer(*request.v3_and_below_producer_id, request.v3_and_below_producer_epoch);
    let add = match permitted.and(partitions) {
        Ok(partitions) => producer.map(|producer| Call::Add { producer, partitions }),
        Err(_) => Err(ErrorCode::OperationNotAttempted),
    };
    let asked = Asked::AddPartitions(topics, found);
    Transaction::new(source, version, asked).call(
        cx,
        None,
        &request.v3_and_below_transactional_id,
        add,
    )
}

fn may_transact(rights: &Rights, transactional_id: &str) -> Result<(), ErrorCode> {
    rights.check(Write, Resource::TransactionalId(transactional_id))
}

fn writable(
    view: &View,
    rights: &Rights,
    topic: &TopicRef,
    index: i32,
) -> Result<PartitionId, ErrorCode> {
    let named = view.find_for(rights, Write, topic, index)?;
    named.check_open_to_clients().map(|()| named.id)
}

/// A client sends AddOffsetsToTxn before it has looked for the group's coordinator, so
/// `__consumer_offsets` may have to be created first.
pub fn add_offsets(
    cx: &mut Context,
    (source, profile): (Source, Profile),
    rights: &Rights,
    version: i16,
    request: AddOffsetsToTxnRequest,
) -> Progress<Transaction> {
    let permitted = may_transact(rights, &request.transactional_id)
        .and_then(|()| rights.check(Read, Resource::Group(&request.group_id)));
    if let Err(code) = permitted {
        return Transaction::new(source, version, Asked::AddOffsets(None)).answer(Err(code));
    }
    cx.create_internal_topic::<Groups>();
    let waiting = Transaction::new(source, version, Asked::AwaitingGroupsTopic(request, profile));
    if cx.waits() > 0 { Progress::Wait(waiting) } else { waiting.resume(cx, Outcome::Due) }
}

/// EndTxn is answered once the outcome is committed in the coordinator's log. The markers are
/// written afterwards.
pub fn end(
    cx: &mut Context,
    source: Source,
    rights: &Rights,
    version: i16,
    request: EndTxnRequest,
) -> Progress<Transaction> {
    let outcome = if request.committed { batch::Outcome::Commit } else { batch::Outcome::Abort };
    let protocol = Protocol::at(version, TRANSACTIONS_V2_VERSION);
    let producer = may_transact(rights, &request.transactional_id)
        .and(producer(*request.producer_id, request.producer_epoch));
    let end = producer.map(|producer| Call::End { producer, outcome, protocol });
    let source = cx.late().following(source);
    let is_v1_abort = (protocol, outcome) == (Protocol::V1, batch::Outcome::Abort);
    if is_v1_abort && let Ok(producer) = producer {
        cx.late_mut().note_abort(producer.id, source);
    }
    producer.into_iter().for_each(|it| cx.reminders().note_end(it.id));
    let renews = is_v1_abort && source.renews_epoch;
    Transaction::new(source, version, Asked::End { renews }).call(
        cx,
        None,
        &request.transactional_id,
        end,
    )
}

fn producer(id: i64, epoch: i16) -> Result<ProducerIdentity, ErrorCode> {
    ProducerIdentity::from_wire(id, epoch).ok_or(ErrorCode::InvalidProducerIdMapping)
}

impl Transaction {
    fn new(source: Source, version: i16, asked: Asked) -> Self {
        Self { source, version, asked, again: None, hint: None }
    }

    fn call(
        mut self,
        cx: &mut Context,
        user: Option<Name>,
        id: &str,
        call: Result<Call, ErrorCode>,
    ) -> Progress<Self> {
        if let (Ok(call), false) = (&call, self.source.is_probed) {
            self.again = Some((user.clone(), id.into(), call.clone()));
            match call {
                &Call::Add { producer, .. } => {
                    let view = cx.view;
                    self.hint = cx.hints().of_add(view, self.source, (id, producer))
                }
                Call::End { .. } if self.source.abort_awaits_add => {
                    cx.hints().expect_end(self.source)
                }
                _ => {}
            }
        }
        match call.map(|call| cx.call_transactions(user, id, self.source, call)) {
            Ok(()) => Progress::Wait(self),
            Err(code) => self.answer(Err(code)),
        }
    }

    pub fn resume(mut self, cx: &mut Context, outcome: Outcome) -> Progress<Self> {
        if let Outcome::Probed(waits) = outcome {
            self.source.is_probed = true;
            let Some((user, id, call)) = self.again.take().filter(|_| waits) else {
                return self.answer(Err(MAY_BE_LATE));
            };
            return self.call(cx, user, &id, Ok(call));
        }
        let Asked::AwaitingGroupsTopic(request, profile) = self.asked else {
            let granted = outcome.granted();
            let conflict =
                granted.map_or_else(|it| Conflict::named_by(it, cx.view.now()), |_| Conflict::None);
            match table::look_up(conflict, Proven::Opened) {
                Action::Take => {}
                Action::Probe => {
                    cx.probe(0);
                    return Progress::Wait(self);
                }
                Action::Refuse => {
                    cx.out().push(Effect::Close(ConnectionId(self.source.connection)))
                }
            }
            // A probe is not enough to vouch for the writes behind a request.
            if let (Ok(granted), Asked::AddPartitions(..) | Asked::AddOffsets(_)) =
                (granted, &self.asked)
                && !self.source.is_probed
            {
                cx.late_mut().note_transaction(self.source, granted);
            }
            match (granted, &self.asked, self.hint.take()) {
                (Ok(ended), Asked::End { .. }, _) => cx.hints().note_end(self.source, ended),
                (Ok(open), &Asked::AddOffsets(Some(log)), _) => {
                    let (on, view) = (ConnectionId(self.source.connection), cx.view);
                    cx.reminders().await_offsets(open, log, on, view)
                }
                (Err(_), _, Some(hint)) => cx.hint(hint, Origin::Refused),
                _ => {}
            }
            return self.answer(granted.map(|granted| granted.producer));
        };
        let log = coordinating_partition::<Groups>(cx.view, &request.group_id).ok();
        let add = producer(*request.producer_id, request.producer_epoch).and_then(|producer| {
            let partitions = vec![log.ok_or(ErrorCode::CoordinatorNotAvailable)?];
            Ok(Call::Add { producer, partitions })
        });
        let asked = Asked::AddOffsets(log.filter(|_| profile.needs_reminder_of_offsets));
        Self { asked, ..self }.call(cx, None, &request.transactional_id, add)
    }

    fn answer(self, result: Result<ProducerIdentity, ErrorCode>) -> Progress<Self> {
        // KafkaJS repeats an InitProducerId only after an error, and crashes on an answer that breaks off
        // behind a probe's byte.
        let is_init = matches!(self.asked, Asked::Init);
        if result == Err(MAY_BE_LATE) && !self.source.is_probed && !is_init {
            return respond(Response::HangUp);
        }
        let fenced_version = if is_init { INIT_FENCED_VERSION } else { FENCED_VERSION };
        let result = result.map_err(|code| match code {
            ErrorCode::ProducerFenced if self.version < fenced_version => {
                ErrorCode::InvalidProducerEpoch
            }
            MAY_BE_LATE if is_init => ErrorCode::ConcurrentTransactions,
            MAY_BE_LATE => ErrorCode::CoordinatorLoadInProgress,
            code => code,
        });
        let code = code_of(&result);
        let (id, epoch) = result.map_or((-1, -1), |it| (it.id.to_wire(), it.epoch.to_wire()));
        match self.asked {
            Asked::Init => {
                let response = InitProducerIdResponse::default().with_error_code(code);
                respond(response.with_producer_id(id.into()).with_producer_epoch(epoch))
            }
            // The client then takes a new epoch, which shuts out the aborted transaction's late
            // writes, and tells its application that the abort has succeeded.
            Asked::End { renews: true } if result.is_ok() => {
                let code = ErrorCode::InvalidProducerIdMapping.code();
                respond(EndTxnResponse::default().with_error_code(code))
            }
            Asked::End { .. } => {
                let response = EndTxnResponse::default().with_error_code(code);
                respond(response.with_producer_id(id.into()).with_producer_epoch(epoch))
            }
            Asked::AddOffsets(_) | Asked::AwaitingGroupsTopic(..) => {
                respond(AddOffsetsToTxnResponse::default().with_error_code(code))
            }
            Asked::AddPartitions(topics, found) => {
                let mut verdicts = found.into_iter().map(|found| code_of(&found.and(result)));
                let topics = topics.into_iter().map(|topic| {
                    let partitions =
                        topic.partitions.iter().zip(&mut verdicts).map(|(index, code)| {
                            let result = AddPartitionsToTxnPartitionResult::default();
                            result.with_partition_index(*index).with_partition_error_code(code)
                        });
                    let result = AddPartitionsToTxnTopicResult::default();
                    result.with_results_by_partition(partitions.collect()).with_name(topic.name)
                });
                let response = AddPartitionsToTxnResponse::default();
                respond(response.with_results_by_topic_v3_and_below(topics.collect()))
            }
        }
    }
}
