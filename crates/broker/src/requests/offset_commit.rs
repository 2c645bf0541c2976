//! OffsetCommit and TxnOffsetCommit. An invalid offset is refused by itself, and the rest of a
//! request's offsets are stored atomically.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use hawser_access::Operation::{Read, Write};
use hawser_access::{Resource, Rights};
use hawser_coordinator::Groups;
use hawser_coordinator::groups::{Commit, Committed, Committer, Position};
use hawser_coordinator::transactions::{MAY_BE_LATE, NEEDS_PROBE, Source};
use hawser_model::{LeaderEpoch, PartitionId, ProducerId, ProducerIdentity};
use hawser_protocol::batch::Stamp;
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
use crate::coordinators::{
    Arrival, Doubt, Doubts, Intent, REPEAT, Subjects, Writer, coordinating_partition,
};
use crate::view::View;
use crate::waiter::Outcome;

const MAX_METADATA_BYTES: usize = 4096;

/// From this version on, OffsetCommit names topics by id.
const TOPIC_ID_VERSION: i16 = 10;

/// The first TxnOffsetCommit version that knows TRANSACTION_ABORTABLE, and the first that leaves it
/// to the broker to add the partition to the transaction.
const ABORTABLE_VERSION: i16 = 4;
const TRANSACTIONS_V2_VERSION: i16 = 5;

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
    /// Offsets that are in doubt, while they wait for proof that their client still waits.
    doubted: Option<Plain>,
}

/// An OffsetCommit, whose valid offsets have been taken out of its request.
#[derive(Debug)]
struct Plain {
    request: OffsetCommitRequest,
    rights: Rights,
    version: i16,
    source: Source,
    offsets: Vec<(PartitionId, Committed)>,
}

#[derive(Debug)]
struct Joining {
    request: TxnOffsetCommitRequest,
    rights: Rights,
    version: i16,
    arrival: Arrival,
    source: Source,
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
    mut request: OffsetCommitRequest,
) -> Progress<OffsetCommit> {
    let retention = request.retention_time_ms.try_into().ok().map(Duration::from_millis);
    let mut offsets = Offsets::new(cx.view, rights, &request.group_id, None);
    let topics = request.topics.drain(..).map(|topic| {
        let named = match version {
            TOPIC_ID_VERSION.. => TopicRef::Id(topic.topic_id),
            _ => TopicRef::Name(topic.name.0.clone()),
        };
        let partitions = topic.partitions.iter().map(|it| {
            let (epoch, metadata) = (it.committed_leader_epoch, it.committed_metadata.as_ref());
            let offset =
                Committed { retention, ..committed(cx.view, it.committed_offset, epoch, metadata) };
            let code = code_of(&offsets.add(&named, it.partition_index, offset));
            let answer = OffsetCommitResponsePartition::default().with_error_code(code);
            answer.with_partition_index(it.partition_index)
        });
        let answer = OffsetCommitResponseTopic::default().with_partitions(partitions.collect());
        answer.with_name(topic.name).with_topic_id(topic.topic_id)
    });
    let response = OffsetCommitResponse::default().with_topics(topics.collect()).into();
    let mut commit = OffsetCommit {
        response,
        stored: offsets.permitted,
        joining: None,
        storing: None,
        doubted: None,
    };
    if commit.stored.is_ok() {
        let source = sender.source;
        let plain =
            Plain { request, rights: rights.clone(), version, source, offsets: offsets.valid };
        let timing = if sender.is_held_up(cx.view) { Timing::HeldUp } else { Timing::Unknown };
        cx.late_commits().watch(source);
        commit.stored = store(cx, rights, plain.commit(), (source, timing));
        if commit.stored == Err(NEEDS_PROBE) {
            (commit.stored, commit.doubted) = (Err(REPEAT), Some(plain));
        }
    }
    cx.complete(commit, OffsetCommit::into_response)
}

impl Plain {
    fn commit(&self) -> Commit<'_> {
        Commit {
            group: &self.request.group_id,
            member: &self.request.member_id,
            instance: self.request.group_instance_id.as_deref(),
            generation: self.request.generation_id_or_member_epoch,
            by: Committer::Client { version: self.version },
            offsets: self.offsets.clone(),
        }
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
        let named = TopicRef::Name(topic.name.0.clone());
        let partitions = topic.partitions.iter().map(|it| {
            let (epoch, metadata) = (it.committed_leader_epoch, it.committed_metadata.as_ref());
            let offset = committed(cx.view, it.committed_offset, epoch, metadata);
            let code = code_of(&offsets.add(&named, it.partition_index, offset));
            let answer = TxnOffsetCommitResponsePartition::default().with_error_code(code);
            answer.with_partition_index(it.partition_index)
        });
        let answer = TxnOffsetCommitResponseTopic::default().with_partitions(partitions.collect());
        answer.with_name(topic.name)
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
        cx.late_commits().watch(source);
        cx.add_to_transaction(0, writer, partition);
        if profile.counts_offset_commits && offsets.valid.len() == count {
            storing = Some((partition, producer.id, source));
        }
        let mut arrival = cx.late_writes().arrive(source, profile.closes_at_abort);
        arrival.offsets = digest;
        let (rights, offsets) = (rights.clone(), offsets.valid);
        let if_late =
            if profile.fails_doubtful_writes { ErrorCode::InvalidTxnState } else { MAY_BE_LATE };
        Ok(Joining {
            request,
            rights,
            version,
            arrival,
            source,
            if_late,
            producer,
            partition,
            offsets,
        })
    });
    let stored = joining.as_ref().map(drop).map_err(|&code| code);
    cx.complete(
        OffsetCommit { response, stored, joining: joining.ok(), storing, doubted: None },
        OffsetCommit::into_response,
    )
}

fn digest_of(request: &TxnOffsetCommitRequest) -> u64 {
    let mut hasher = DefaultHasher::new();
    request.group_id.as_str().hash(&mut hasher);
    for topic in &request.topics {
        for it in &topic.partitions {
            (topic.name.as_str(), it.partition_index, it.committed_offset).hash(&mut hasher);
            (it.committed_leader_epoch, it.committed_metadata.as_deref()).hash(&mut hasher);
        }
    }
    hasher.finish()
}

impl OffsetCommit {
    pub fn resume(mut self, cx: &mut Context, outcome: Outcome) -> Progress<Self> {
        self.stored = match (self.joining.take(), outcome) {
            (Some(joining), Outcome::Admitted(admission)) => {
                let Joining { arrival, producer, partition, .. } = joining;
                let stamp = Stamp { id: producer.id, epoch: producer.epoch, sequence: None };
                let admission = admission
                    .and_then(|serial| cx.refuse_if_late(partition, arrival, (stamp, serial)));
                let Joining { request, rights, version, source, if_late, offsets, .. } = joining;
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
                    .and_then(|()| store(cx, &rights, commit, (source, Timing::Timely)))
            }
            (None, Outcome::Released(Ok(()))) if self.doubted.is_some() => {
                cx.probe(0);
                Err(REPEAT)
            }
            (None, Outcome::Released(safety)) => safety.and(self.stored),
            (None, Outcome::Probed(true)) if let Some(plain) = self.doubted.take() => {
                let now = cx.view.now();
                cx.late_commits().note_proof(plain.source, now);
                store(cx, &plain.rights, plain.commit(), (plain.source, Timing::Timely))
            }
            (_, Outcome::Probed(_)) => Err(REPEAT),
            (_, other) => unreachable!("a commit of offsets does not wait for {other:?}"),
        };
        if let (Some((log, producer, source)), Ok(()), 0) = (self.storing, self.stored, cx.waits())
        {
            cx.note_offsets_answered(log, producer, source);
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

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timing {
    Timely,
    Unknown,
    /// It may have been on its way for so long that its client has timed out.
    HeldUp,
}

/// A commit that is in doubt fails with [`NEEDS_PROBE`] or [`REPEAT`].
fn store(
    cx: &mut Context,
    rights: &Rights,
    commit: Commit,
    (source, timing): (Source, Timing),
) -> Result<(), ErrorCode> {
    let (subjects, now) = (Subjects::of(&commit), cx.view.now());
    let elected_at = cx.coordinating::<Groups>(commit.group).and_then(|it| it.elected_at());
    let late = cx.late_commits();
    let [if_unchanged, if_changed] = [None, elected_at].map(|elected_at| match timing {
        Timing::Timely => Doubts::default(),
        _ => late.doubts(&subjects, source, elected_at),
    });
    // Without a probe, a late commit would raise `advanced_at`, and so vouch for the one behind it.
    let least = if_changed.forward.min(Doubt::Overtaken);
    let (advanced_at, stored_at) =
        (late.advanced_at(source), commit.offsets.first().map(|it| it.1.at));
    // A reader may have been rewound before the last commit, so its author speaks only for an operator's.
    let is_operators = commit.member.is_empty() && advanced_at.is_none();
    let is_after_election = least != Doubt::None && is_operators;
    let places = (0..commit.offsets.len()).filter(|_| is_after_election);
    let changed_here =
        Vec::from_iter(places.map(|it| late.has_changed_since(&subjects, it, elected_at)));
    let (mut doubt, mut is_rewind) = (Doubt::None, false);
    let stored =
        cx.call_coordinator(0, commit.group, Intent::Write, |groups: &mut Groups, context| {
            let (mut undoes, mut doubts) = (false, if_unchanged);
            for (place, (partition, new)) in commit.offsets.iter().enumerate() {
                let Position { committed: old, pending, is_by_member } =
                    groups.position(commit.group, *partition, context.cluster);
                is_rewind |= old.is_some_and(|old| new.offset < old.offset);
                // It would take the place of an open transaction's offset.
                undoes |= pending
                    || old.is_some_and(|old| {
                        old.offset == new.offset && old.metadata != new.metadata
                    });
                // It may be meant for an earlier topic of the same name.
                let topic = context.cluster.topic(partition.topic);
                if old.is_none()
                    && timing != Timing::Timely
                    && topic.is_some_and(|it| it.recreation.is_some())
                {
                    doubt = Doubt::Overtaken;
                }
                // Its own client may have changed it at another coordinator.
                let is_author_known = changed_here.get(place).is_some_and(|&it| it || is_by_member);
                let is_recent = |old: &Committed| {
                    Some(old.at) > advanced_at
                        && !source.was_opened_after(context.now.corrected(old.at), context.now)
                };
                if pending || !is_author_known && old.is_some_and(is_recent) {
                    doubts = if_changed;
                }
            }
            doubt = doubt.max(least).max(if is_rewind || undoes {
                doubts.back
            } else {
                doubts.forward
            });
            if doubt != Doubt::None {
                return Err(REPEAT);
            }
            context.user = user_of(rights);
            groups.commit(context, commit)
        });
    let late = cx.late_commits();
    if doubt != Doubt::None
        && timing != Timing::HeldUp
        && !late.must_be_repeated((&subjects, source), doubt, now)
    {
        return Err(NEEDS_PROBE);
    }
    stored?;
    late.note(&subjects, source, is_rewind, now);
    stored_at.filter(|_| !is_rewind).into_iter().for_each(|at| late.note_advance(source, at));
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
