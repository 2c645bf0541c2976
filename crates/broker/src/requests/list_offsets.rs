//! ListOffsets: a partition's earliest offset, its latest, or the first at or after a timestamp.
//!
//! Only a confirmed leader answers, and it reports the latest offset only once it knows its high
//! watermark. So that offset is never lower than one that was acknowledged or reported before.

use hawser_model::{LeaderEpoch, Offset, ReplicaId, Timestamp};
use hawser_protocol::kafka::messages::list_offsets_request::ListOffsetsPartition;
use hawser_protocol::kafka::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use hawser_protocol::kafka::messages::{ListOffsetsRequest, ListOffsetsResponse};
use hawser_protocol::kafka::{ErrorCode, TopicRef};
use hawser_storage::{TimeMatch, TimeQuery};

use super::wire::{READ_COMMITTED, repeated};
use crate::gather::Part;
use crate::{Broker, RequestId};

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const GREATEST_TIMESTAMP: i64 = -3;
const EARLIEST_LOCAL: i64 = -4;
/// The first version that returns a leader epoch, and the first that knows OFFSET_NOT_AVAILABLE.
const EPOCH_VERSION: i16 = 4;
const NOT_AVAILABLE_VERSION: i16 = 5;

struct Found {
    offset: Offset,
    timestamp: Option<Timestamp>,
    epoch: LeaderEpoch,
}

type Answer = Result<Option<Found>, ErrorCode>;

pub fn handle(broker: &mut Broker, id: RequestId, version: i16, request: ListOffsetsRequest) {
    let rights = broker.rights(id);
    let committed_only = request.isolation_level == READ_COMMITTED;
    let queries = request.topics.iter().flat_map(|topic| {
        topic.partitions.iter().map(|query| (TopicRef::Name(topic.name.0.clone()), query.clone()))
    });
    let repeated = repeated(queries.clone().map(|(topic, query)| (topic, query.partition_index)));
    let begin =
        |broker: &mut Broker, (topic, query): (TopicRef, ListOffsetsPartition), part: Part<_>| {
            let (index, epoch) = (query.partition_index, query.current_leader_epoch);
            // Kafka refuses a repeated partition too. This keeps one request from starting many
            // searches of the same log.
            if repeated.contains(&(topic.clone(), index)) {
                return part.fill(broker, Err(ErrorCode::InvalidRequest));
            }
            let replica_id = match broker.find_leader(&rights, &topic, index, epoch) {
                Ok(leading) => leading.replica_id,
                Err(code) => return part.fill(broker, Err(code)),
            };
            broker.when_confirmed(replica_id, move |broker, confirmed| match confirmed {
                true => search(broker, replica_id, query.timestamp, committed_only, part),
                false => part.fill(broker, Err(ErrorCode::NotLeaderOrFollower)),
            });
        };
    broker.gather(queries.collect(), begin, move |broker, answers| {
        broker.respond(id, response(request, version, answers));
    });
}

fn search(
    broker: &mut Broker,
    replica_id: ReplicaId,
    what: i64,
    committed_only: bool,
    part: Part<Answer>,
) {
    let Some(leading) = broker.as_leading(replica_id) else {
        return part.fill(broker, Err(ErrorCode::NotLeaderOrFollower));
    };
    let (log, epoch) = (leading.log, leading.leader.epoch());
    let bounds = log.bounds();
    let end = if committed_only { bounds.last_stable } else { bounds.high_watermark };
    let at = |offset, epoch| Ok(Some(Found { offset, timestamp: None, epoch }));
    let query = match what {
        EARLIEST | EARLIEST_LOCAL => {
            let epoch = log.epochs().at(bounds.start).unwrap_or(epoch);
            return part.fill(broker, at(bounds.start, epoch));
        }
        _ if !leading.leader.knows_high_watermark(log) => {
            return part.fill(broker, Err(ErrorCode::OffsetNotAvailable));
        }
        LATEST => return part.fill(broker, at(end, epoch)),
        GREATEST_TIMESTAMP => TimeQuery::Greatest,
        0.. => TimeQuery::AtOrAfter(Timestamp::new(what)),
        // The remaining special timestamps ask about tiered storage, which Hawser does not have.
        _ => return part.fill(broker, Ok(None)),
    };
    broker.search_by_time(replica_id, bounds.start..end, query, |broker, result| {
        let found = result.map(|found| found.map(Found::from));
        part.fill(broker, found.or(Err(ErrorCode::OffsetNotAvailable)));
    });
}

impl From<TimeMatch> for Found {
    fn from(TimeMatch { offset, timestamp, epoch }: TimeMatch) -> Self {
        Self { offset, timestamp: Some(timestamp), epoch }
    }
}

fn response(
    request: ListOffsetsRequest,
    version: i16,
    answers: Vec<Answer>,
) -> ListOffsetsResponse {
    let mut answers = answers.into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().zip(&mut answers);
        let partitions = partitions.map(|(query, it)| row(query.partition_index, version, it));
        let partitions = partitions.collect();
        ListOffsetsTopicResponse::default().with_name(topic.name).with_partitions(partitions)
    });
    ListOffsetsResponse::default().with_topics(topics.collect())
}

fn row(index: i32, version: i16, answer: Answer) -> ListOffsetsPartitionResponse {
    let row = ListOffsetsPartitionResponse::default().with_partition_index(index);
    let row = row.with_offset(-1).with_timestamp(-1);
    match answer {
        Ok(None) => row,
        Ok(Some(Found { offset, timestamp, epoch })) => {
            let epoch = if version >= EPOCH_VERSION { epoch.to_wire() } else { -1 };
            row.with_offset(offset.to_wire())
                .with_timestamp(timestamp.map_or(-1, Timestamp::get))
                .with_leader_epoch(epoch)
        }
        Err(ErrorCode::OffsetNotAvailable) if version < NOT_AVAILABLE_VERSION => {
            row.with_error_code(ErrorCode::LeaderNotAvailable.code())
        }
        Err(code) => row.with_error_code(code.code()),
    }
}
