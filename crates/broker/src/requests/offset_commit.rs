//! OffsetCommit and TxnOffsetCommit. An invalid offset is refused by itself, and the rest of a
//! request's offsets are stored atomically.

use std::time::Duration;

use hawser_access::Operation::{Read, Write};
use hawser_access::{Resource, Rights};
use hawser_coordinator::Groups;
use hawser_coordinator::groups::{Commit, Committed, Committer};
use hawser_coordinator::transactions::{MAY_BE_LATE, Source};
use hawser_model::{LeaderEpoch, PartitionId, ProducerId, ProducerIdentity, hash_of};
use hawser_protocol::batch::Stamp;
use hawser_protocol::kafka::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use hawser_protocol::kafka::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use hawser_protocol::kafka::messages::txn_offset_commit_response::{
    TxnOffsetCommitResponsePartition, TxnOffsetCommitResponseTopic,
};
use hawser_protocol::kafka::messages::{
    OffsetCommitRequest, OffsetCommitResponse, TxnOffsetCommitRequest, TxnOffsetCommitResponse,
};
use hawser_protocol::kafka::{ErrorCode, Response, StrBytes, TopicRef};
use hawser_protocol::peer::transaction::Protocol;

use super::connections::Connection;
use super::context::{Context, Progress};
use super::profile::Profile;
use super::wire::{code_of, user_of};
use crate::coordinators::{Intent, Writer, coordinating_partition};
use crate::event::ConnectionId;
use crate::late::Evidence;
use crate::late::table::Conflict;
use crate::late::writes::Arrival;
use crate::view::View;
use crate::waiter::Outcome;

const MAX_METADATA_BYTES: usize = 4096;

/// From this version on, OffsetCommit names topics by id.
const TOPIC_ID_VERSION: i16 = 10;

/// The first TxnOffsetCommit version that knows TRANSACTION_ABORTABLE, and the first that leaves it
/// to the broker to add the partition to the transaction.
const ABORTABLE_VERSION: i16 = 4;
const TRANSACTIONS_V2_VERSION: i16 = 5;
/// From this version on, TxnOffsetCommit names topics by id.
const TRANSACTION_TOPIC_ID_VERSION: i16 = 6;

/// A request that waits for its offsets to be committed.
#[derive(Debug)]
pub struct OffsetCommit {
    /// Has an error for each invalid offset. The others get `stored`.
    response: Response,
    stored: Result<(), ErrorCode>,
    /// A transaction's offsets, while they wait for the group's partition to be added to it.
    joining: Option<Joining>,
    /// Where a transaction's offsets are being stored and by whom, if their answer earns trust.
    storing: Option<(PartitionId, ProducerId, Source)>,
}

#[derive(Debug)]
struct Joining {
    request: TxnOffsetCommitRequest,
    rights: Rights,
    version: i16,
    arrival: Arrival,
    /// How it is refused if it may be late.
    if_late: ErrorCode,
    producer: ProducerIdentity,
    /// The group's partition of `__consumer_offsets`.
    partition: PartitionId,
    offsets: Vec<(PartitionId, Committed)>,
}

/// Sorts out a request's valid offsets, which are to be stored.
struct Offsets<'a> {
    view: &'a View,
    rights: &'a Rights,
    /// Whether the client is authorized for the group, and for the transactional id if there is
    /// one.
    permitted: Result<(), ErrorCode>,
    valid: Vec<(PartitionId, Committed)>,
}

impl<'a> Offsets<'a> {
    fn new(
        view: &'a View,
        rights: &'a Rights,
        group: &str,
        transactional_id: Option<&str>,
    ) -> Self {
        let permitted = (transactional_id.into_iter())
            .try_for_each(|id| rights.check(Write, Resource::TransactionalId(id)))
            .and_then(|()| rights.check(Read, Resource::Group(group)));
        Self { view, rights, permitted, valid: Vec::new() }
    }

    fn add(&mut self, topic: &TopicRef, index: i32, offset: Committed) -> Result<(), ErrorCode> {
        self.permitted?;
        let named = self.view.find_for(self.rights, Read, topic, index)?;
        if offset.metadata.len() > MAX_METADATA_BYTES {
            return Err(ErrorCode::OffsetMetadataTooLarge);
        }
        self.valid.push((named.id, offset));
        Ok(())
    }

    fn add_row(
        &mut self,
        request: &OffsetCommitRequest,
        version: i16,
        topic: &OffsetCommitRequestTopic,
        row: &OffsetCommitRequestPartition,
    ) -> Result<(), ErrorCode> {
        let named = match version {
            TOPIC_ID_VERSION.. => TopicRef::Id(topic.topic_id),
            _ => TopicRef::Name(topic.name.0.clone()),
        };
        let retention = request.retention_time_ms.try_into().ok().map(Duration::from_millis);
        let (epoch, metadata) = (row.committed_leader_epoch, row.committed_metadata.as_ref());
        let offset = committed(self.view, row.committed_offset, epoch, metadata);
        self.add(&named, row.partition_index, Committed { retention, ..offset })
    }
}

fn committed(view: &View, offset: i64, epoch: i32, metadata: Option<&StrBytes>) -> Committed {
    Committed {
        offset,
        leader_epoch: LeaderEpoch::from_wire(epoch),
        metadata: metadata.map(StrBytes::to_string).unwrap_or_default(),
        at: view.clock.cluster_now().latest,
        retention: None,
    }
}

pub fn handle(
    cx: &mut Context,
    sender: &Connection,
    rights: &Rights,
    version: i16,
    request: OffsetCommitRequest,
) -> Progress<OffsetCommit> {
    let mut offsets = Offsets::new(cx.view, rights, &request.group_id, None);
    let response = response(&request, |topic, row| offsets.add_row(&request, version, topic, row));
    let commit = commit(&request, version, offsets.valid);
    let stored = offsets.permitted.and_then(|()| store(cx, rights, commit, sender.source));
    let commit = OffsetCommit { response, stored, joining: None, storing: None };
    cx.complete(commit, OffsetCommit::into_response)
}

pub fn conflict(
    cx: &Context,
    sender: (&Evidence, Source, bool),
    rights: &Rights,
    version: i16,
    request: &OffsetCommitRequest,
) -> Conflict {
    let mut offsets = Offsets::new(cx.view, rights, &request.group_id, None);
    for topic in &request.topics {
        topic.partitions.iter().for_each(|row| _ = offsets.add_row(request, version, topic, row));
    }
    let elected_at = cx.coordinating::<Groups>(&request.group_id).map(|it| it.elected_at());
    let groups =
        cx.groups_with(&request.group_id).zip(elected_at).filter(|_| !offsets.valid.is_empty());
    let commit = commit(request, version, offsets.valid);
    groups.map_or(Conflict::None, |it| cx.late().conflict_of_commit(cx.view, sender, &commit, it))
}

/// Makes a client send its commit again, to the same broker.
pub fn refusal_if_late(request: &OffsetCommitRequest) -> Response {
    response(request, |_, _| Err(ErrorCode::CoordinatorLoadInProgress))
}

fn response(
    request: &OffsetCommitRequest,
    mut judge: impl FnMut(
        &OffsetCommitRequestTopic,
        &OffsetCommitRequestPartition,
    ) -> Result<(), ErrorCode>,
) -> Response {
    let topics = request.topics.iter().map(|topic| {
        let partitions = topic.partitions.iter().map(|it| {
            let answer = OffsetCommitResponsePartition::default();
            answer
                .with_error_code(code_of(&judge(topic, it)))
                .with_partition_index(it.partition_index)
        });
        let answer = OffsetCommitResponseTopic::default().with_partitions(partitions.collect());
        answer.with_name(topic.name.clone()).with_topic_id(topic.topic_id)
    });
    OffsetCommitResponse::default().with_topics(topics.collect()).into()
}

fn commit(
    request: &OffsetCommitRequest,
    version: i16,
    offsets: Vec<(PartitionId, Committed)>,
) -> Commit<'_> {
    Commit {
        group: &request.group_id,
        member: &request.member_id,
        instance: request.group_instance_id.as_deref(),
        generation: request.generation_id_or_member_epoch,
        by: Committer::Client { version },
        offsets,
    }
}

pub fn in_transaction(
    cx: &mut Context,
    (source, profile): (Source, Profile),
    rights: &Rights,
    version: i16,
    mut request: TxnOffsetCommitRequest,
) -> Progress<OffsetCommit> {
    let mut offsets =
        Offsets::new(cx.view, rights, &request.group_id, Some(&request.transactional_id));
    let digest = profile.fails_doubtful_writes.then(|| digest_of(&request));
    let count: usize = request.topics.iter().map(|it| it.partitions.len()).sum();
    let topics = request.topics.drain(..).map(|topic| {
        let named = match version {
            TRANSACTION_TOPIC_ID_VERSION.. => TopicRef::Id(topic.topic_id),
            _ => TopicRef::Name(topic.name.0.clone()),
        };
        let partitions = topic.partitions.iter().map(|it| {
            let (epoch, metadata) = (it.committed_leader_epoch, it.committed_metadata.as_ref());
            let offset = committed(cx.view, it.committed_offset, epoch, metadata);
            let code = code_of(&offsets.add(&named, it.partition_index, offset));
            let answer = TxnOffsetCommitResponsePartition::default().with_error_code(code);
            answer.with_partition_index(it.partition_index)
        });
        let answer = TxnOffsetCommitResponseTopic::default().with_partitions(partitions.collect());
        answer.with_name(topic.name).with_topic_id(topic.topic_id)
    });
    let response = TxnOffsetCommitResponse::default().with_topics(topics.collect()).into();
    let mut storing = None;
    let joining = offsets.permitted.and_then(|()| {
        let producer = ProducerIdentity::from_wire(*request.producer_id, request.producer_epoch);
        let producer = producer.ok_or(ErrorCode::InvalidProducerIdMapping)?;
        let partition = coordinating_partition::<Groups>(cx.view, &request.group_id)?;
        let protocol = Protocol::at(version, TRANSACTIONS_V2_VERSION);
        let transactional_id = request.transactional_id.as_str().into();
        let is_trusted = rights.are_unlimited();
        let writer = Writer { transactional_id, producer, protocol, is_trusted };
        match profile.needs_reminder_of_offsets {
            true => cx.report_offsets(writer, partition),
            false => cx.add_to_transaction(0, writer, partition),
        }
        if profile.counts_offset_commits && offsets.valid.len() == count {
            storing = Some((partition, producer.id, source));
        }
        let arrival = Arrival { offsets: digest, ..cx.arrival(source, profile) };
        let (rights, offsets) = (rights.clone(), offsets.valid);
        let if_late =
            if profile.fails_doubtful_writes { ErrorCode::InvalidTxnState } else { MAY_BE_LATE };
        Ok(Joining { request, rights, version, arrival, if_late, producer, partition, offsets })
    });
    let stored = joining.as_ref().map(drop).map_err(|&code| code);
    cx.complete(
        OffsetCommit { response, stored, joining: joining.ok(), storing },
        OffsetCommit::into_response,
    )
}

fn digest_of(request: &TxnOffsetCommitRequest) -> u64 {
    let rows = request.topics.iter().flat_map(|topic| {
        topic.partitions.iter().map(|it| {
            let offset = (it.committed_offset, it.committed_leader_epoch, &it.committed_metadata);
            (&topic.name, topic.topic_id, it.partition_index, offset)
        })
    });
    hash_of((&request.group_id, Vec::from_iter(rows)))
}

impl OffsetCommit {
    pub fn resume(mut self, cx: &mut Context, outcome: Outcome) -> Progress<Self> {
        self.stored = match (self.joining.take(), outcome) {
            (Some(joining), Outcome::Admitted(admission)) => {
                let Joining { arrival, producer, partition, .. } = joining;
                let stamp = Stamp { id: producer.id, epoch: producer.epoch, sequence: None };
                let admission = admission
                    .and_then(|serial| cx.refuse_if_late(partition, arrival, (stamp, serial)));
                let Joining { request, rights, version, if_late, offsets, .. } = joining;
                let commit = Commit {
                    group: &request.group_id,
                    member: &request.member_id,
                    instance: request.group_instance_id.as_deref(),
                    generation: request.generation_id_or_member_epoch,
                    by: Committer::Transaction(producer),
                    offsets,
                };
                admission
                    .map_err(
                        |code| if code == MAY_BE_LATE { if_late } else { refusal(code, version) },
                    )
                    .and_then(|()| store(cx, &rights, commit, arrival.source))
            }
            (None, Outcome::Released(safety)) => safety.and(self.stored),
            (_, other) => unreachable!("a commit of offsets does not wait for {other:?}"),
        };
        if let (Some((log, producer, source)), Ok(()), 0) = (self.storing, self.stored, cx.waits())
        {
            cx.late_mut().note_answer(log, producer, source);
        }
        cx.complete(self, Self::into_response)
    }

    fn into_response(mut self) -> Response {
        if self.stored == Err(MAY_BE_LATE) {
            return Response::HangUp;
        }
        let fill = |code: &mut i16| *code = if *code == 0 { code_of(&self.stored) } else { *code };
        if let Response::OffsetCommit(OffsetCommitResponse { topics, .. }) = &mut self.response {
            topics
                .iter_mut()
                .flat_map(|it| &mut it.partitions)
                .for_each(|it| fill(&mut it.error_code));
        } else if let Response::TxnOffsetCommit(TxnOffsetCommitResponse { topics, .. }) =
            &mut self.response
        {
            topics
                .iter_mut()
                .flat_map(|it| &mut it.partitions)
                .for_each(|it| fill(&mut it.error_code));
        }
        self.response
    }
}

fn store(
    cx: &mut Context,
    rights: &Rights,
    commit: Commit,
    source: Source,
) -> Result<(), ErrorCode> {
    let is_rewind =
        cx.call_coordinator(0, commit.group, Intent::Write, |groups: &mut Groups, context| {
            let is_rewind = commit.offsets.iter().any(|(partition, new)| {
                let old = groups.position(commit.group, *partition, context.cluster).committed;
                old.is_some_and(|old| new.offset < old.offset)
            });
            context.user = user_of(rights);
            groups.commit(context, commit.clone()).map(|()| is_rewind)
        })?;
    let now = cx.view.now();
    cx.late_mut().note_commit(ConnectionId(source.connection), &commit, is_rewind, now);
    Ok(())
}

fn refusal(code: ErrorCode, version: i16) -> ErrorCode {
    match code {
        ErrorCode::ProducerFenced => ErrorCode::InvalidProducerEpoch,
        ErrorCode::InvalidTxnState if version >= ABORTABLE_VERSION => {
            ErrorCode::TransactionAbortable
        }
        ErrorCode::NotLeaderOrFollower | ErrorCode::KafkaStorageError => ErrorCode::NotCoordinator,
        ErrorCode::CoordinatorLoadInProgress => code,
        _ if code.is_retriable() => ErrorCode::CoordinatorNotAvailable,
        _ => code,
    }
}
