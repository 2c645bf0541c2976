//! OffsetCommit and TxnOffsetCommit. An invalid offset is refused by itself, and the rest of a
//! request's offsets are stored atomically.

use std::time::Duration;

use hawser_access::Operation::{Read, Write};
use hawser_access::{Resource, Rights};
use hawser_coordinator::Groups;
use hawser_coordinator::groups::{Commit, Committed, Committer};
use hawser_model::{LeaderEpoch, PartitionId, ProducerIdentity};
use hawser_protocol::kafka::messages::offset_commit_response::{
    OffsetCommitResponsePartition, OffsetCommitResponseTopic,
};
use hawser_protocol::kafka::messages::txn_offset_commit_response::{
    TxnOffsetCommitResponsePartition, TxnOffsetCommitResponseTopic,
};
use hawser_protocol::kafka::messages::{
    OffsetCommitRequest, OffsetCommitResponse, TxnOffsetCommitRequest, TxnOffsetCommitResponse,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes, TopicRef};
use hawser_protocol::peer::transaction::Protocol;

use super::wire::code_of;
use crate::coordinators::{Intent, Writer};
use crate::{Broker, RequestId};

const MAX_METADATA_BYTES: usize = 4096;

/// From this version on, OffsetCommit names topics by id.
const TOPIC_ID_VERSION: i16 = 10;

/// The first TxnOffsetCommit version that knows TRANSACTION_ABORTABLE, and the first that leaves it
/// to the broker to add the partition to the transaction.
const ABORTABLE_VERSION: i16 = 4;
const TRANSACTIONS_V2_VERSION: i16 = 5;

/// A request's offsets: the valid ones, which are to be stored, and a result for each one.
struct Offsets {
    rights: Rights,
    /// Whether the client is authorized for the group, and for the transactional id if there is
    /// one.
    permitted: Result<(), ErrorCode>,
    valid: Vec<(PartitionId, Committed)>,
    verdicts: Vec<Result<(), ErrorCode>>,
}

impl Offsets {
    fn new(rights: Rights, group: &str, transactional_id: Option<&str>) -> Self {
        let permitted = (transactional_id.into_iter())
            .try_for_each(|id| rights.check(Write, Resource::TransactionalId(id)))
            .and_then(|()| rights.check(Read, Resource::Group(group)));
        Self { rights, permitted, valid: Vec::new(), verdicts: Vec::new() }
    }

    fn add(&mut self, broker: &Broker, topic: &TopicRef, index: i32, offset: Committed) {
        let found = self.permitted.and_then(|()| broker.find_for(&self.rights, Read, topic, index));
        let verdict = found.and_then(|named| {
            if offset.metadata.len() > MAX_METADATA_BYTES {
                return Err(ErrorCode::OffsetMetadataTooLarge);
            }
            self.valid.push((named.id, offset));
            Ok(())
        });
        self.verdicts.push(verdict);
    }
}

fn committed(broker: &Broker, offset: i64, epoch: i32, metadata: Option<&StrBytes>) -> Committed {
    Committed {
        offset,
        leader_epoch: LeaderEpoch::from_wire(epoch),
        metadata: metadata.map(StrBytes::to_string).unwrap_or_default(),
        at: broker.clock.cluster_now().latest,
        retention: None,
    }
}

/// Yields the error code of each partition, in the order of the request.
fn codes(
    verdicts: Vec<Result<(), ErrorCode>>,
    stored: Result<(), ErrorCode>,
) -> impl FnMut() -> i16 {
    let mut verdicts = verdicts.into_iter();
    move || code_of(&verdicts.next().expect("each partition has a verdict").and(stored))
}

pub fn handle(broker: &mut Broker, id: RequestId, version: i16, mut request: OffsetCommitRequest) {
    let topics = std::mem::take(&mut request.topics);
    let retention = request.retention_time_ms.try_into().ok().map(Duration::from_millis);
    let mut offsets = Offsets::new(broker.rights(id), &request.group_id, None);
    for topic in &topics {
        let named = match version {
            TOPIC_ID_VERSION.. => TopicRef::Id(topic.topic_id),
            _ => TopicRef::Name(topic.name.0.clone()),
        };
        for it in &topic.partitions {
            let (epoch, metadata) = (it.committed_leader_epoch, it.committed_metadata.as_ref());
            let offset =
                Committed { retention, ..committed(broker, it.committed_offset, epoch, metadata) };
            offsets.add(broker, &named, it.partition_index, offset);
        }
    }
    let commit = Commit {
        group: &request.group_id,
        member: &request.member_id,
        instance: request.group_instance_id.as_deref(),
        generation: request.generation_id_or_member_epoch,
        by: Committer::Client { version },
        offsets: offsets.valid,
    };
    let answer = move |broker: &mut Broker, stored| {
        let mut next_code = codes(offsets.verdicts, stored);
        let topics = topics.into_iter().map(|topic| {
            let partitions = topic.partitions.iter().map(|asked| {
                let answer = OffsetCommitResponsePartition::default().with_error_code(next_code());
                answer.with_partition_index(asked.partition_index)
            });
            let answer = OffsetCommitResponseTopic::default().with_partitions(partitions.collect());
            answer.with_name(topic.name).with_topic_id(topic.topic_id)
        });
        broker.respond(id, OffsetCommitResponse::default().with_topics(topics.collect()));
    };
    match offsets.permitted {
        Ok(()) => store(broker, commit, answer),
        refused => answer(broker, refused),
    }
}

pub fn in_transaction(
    broker: &mut Broker,
    id: RequestId,
    version: i16,
    mut request: TxnOffsetCommitRequest,
) {
    let topics = std::mem::take(&mut request.topics);
    let mut offsets =
        Offsets::new(broker.rights(id), &request.group_id, Some(&request.transactional_id));
    for topic in &topics {
        let named = TopicRef::Name(topic.name.0.clone());
        for it in &topic.partitions {
            let (epoch, metadata) = (it.committed_leader_epoch, it.committed_metadata.as_ref());
            let offset = committed(broker, it.committed_offset, epoch, metadata);
            offsets.add(broker, &named, it.partition_index, offset);
        }
    }
    let Offsets { permitted, valid, verdicts, .. } = offsets;
    let answer = move |broker: &mut Broker, stored| {
        let mut next_code = codes(verdicts, stored);
        let topics = topics.into_iter().map(|topic| {
            let partitions = topic.partitions.iter().map(|asked| {
                let answer =
                    TxnOffsetCommitResponsePartition::default().with_error_code(next_code());
                answer.with_partition_index(asked.partition_index)
            });
            let answer =
                TxnOffsetCommitResponseTopic::default().with_partitions(partitions.collect());
            answer.with_name(topic.name)
        });
        broker.respond(id, TxnOffsetCommitResponse::default().with_topics(topics.collect()));
    };
    match permitted {
        Ok(()) => store_in_transaction(broker, version, request, valid, answer),
        refused => answer(broker, refused),
    }
}

fn store(
    broker: &mut Broker,
    commit: Commit,
    then: impl FnOnce(&mut Broker, Result<(), ErrorCode>) + Send + 'static,
) {
    let group = commit.group;
    broker.call_coordinator(
        group,
        Intent::Write,
        |groups: &mut Groups, context| groups.commit(context, commit),
        then,
    );
}

fn store_in_transaction(
    broker: &mut Broker,
    version: i16,
    request: TxnOffsetCommitRequest,
    offsets: Vec<(PartitionId, Committed)>,
    then: impl FnOnce(&mut Broker, Result<(), ErrorCode>) + Send + 'static,
) {
    let Some(producer) = ProducerIdentity::from_wire(*request.producer_id, request.producer_epoch)
    else {
        return then(broker, Err(ErrorCode::InvalidProducerIdMapping));
    };
    let Some(partition) = broker.coordinating_partition::<Groups>(&request.group_id) else {
        return then(broker, Err(ErrorCode::NotCoordinator));
    };
    let protocol = Protocol::at(version, TRANSACTIONS_V2_VERSION);
    let writer =
        Writer { transactional_id: request.transactional_id.as_str().into(), producer, protocol };
    broker.when_added_to_transaction(writer, partition, move |broker, admission| {
        let commit = Commit {
            group: &request.group_id,
            member: &request.member_id,
            instance: request.group_instance_id.as_deref(),
            generation: request.generation_id_or_member_epoch,
            by: Committer::Transaction(producer),
            offsets,
        };
        match admission {
            Ok(()) => store(broker, commit, then),
            Err(code) => then(broker, Err(refusal(code, version))),
        }
    });
}

fn refusal(code: ErrorCode, version: i16) -> ErrorCode {
    match code {
        ErrorCode::ProducerFenced => ErrorCode::InvalidProducerEpoch,
        ErrorCode::InvalidTxnState if version >= ABORTABLE_VERSION => {
            ErrorCode::TransactionAbortable
        }
        ErrorCode::NotLeaderOrFollower | ErrorCode::KafkaStorageError => ErrorCode::NotCoordinator,
        _ if code.is_retriable() => ErrorCode::CoordinatorNotAvailable,
        _ => code,
    }
}
