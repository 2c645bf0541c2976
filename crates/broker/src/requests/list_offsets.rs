//! ListOffsets: a partition's earliest offset, its latest, or the first at or after a timestamp.
//!
//! Only a confirmed leader answers, and it reports the latest offset only once it knows its high
//! watermark. So that offset is never lower than one that was acknowledged or reported before.

use hawser_access::Rights;
use hawser_model::{LeaderEpoch, Offset, ReplicaId, Timestamp};
use hawser_protocol::kafka::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use hawser_protocol::kafka::messages::{ListOffsetsRequest, ListOffsetsResponse};
use hawser_protocol::kafka::{ErrorCode, TopicRef};
use hawser_storage::{TimeMatch, TimeQuery};

use super::context::{Context, Progress};
use super::wire::{READ_COMMITTED, repeated};
use crate::disks::Query;
use crate::waiter::Outcome;

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const GREATEST_TIMESTAMP: i64 = -3;
const EARLIEST_LOCAL: i64 = -4;
/// The first version that returns a leader epoch, and the first that knows OFFSET_NOT_AVAILABLE.
const EPOCH_VERSION: i16 = 4;
const NOT_AVAILABLE_VERSION: i16 = 5;

#[derive(Debug)]
struct Found {
    offset: Offset,
    timestamp: Option<Timestamp>,
    epoch: LeaderEpoch,
}

type Answer = Result<Option<Found>, ErrorCode>;

#[derive(Debug)]
pub struct ListOffsets {
    request: ListOffsetsRequest,
    version: i16,
    /// For each partition, its leader and the timestamp to look for, if the request was valid.
    searches: Vec<Option<(ReplicaId, i64)>>,
    answers: Vec<Answer>,
}

pub fn handle(
    cx: &mut Context,
    rights: &Rights,
    version: i16,
    request: ListOffsetsRequest,
) -> Progress<ListOffsets> {
    let queries = request.topics.iter().flat_map(|topic| {
        topic.partitions.iter().map(|query| (TopicRef::Name(topic.name.0.clone()), query))
    });
    let repeated = repeated(queries.clone().map(|(topic, query)| (topic, query.partition_index)));
    let begun = queries.enumerate().map(|(place, (topic, query))| {
        let (index, epoch) = (query.partition_index, query.current_leader_epoch);
        // Kafka refuses a repeated partition too. This keeps one request from starting many
        // searches of the same log.
        let leader = match repeated.contains(&(topic.clone(), index)) {
            true => Err(ErrorCode::InvalidRequest),
            false => cx.find_leader(rights, &topic, index, epoch),
        };
        let leader = leader.inspect(|&replica_id| cx.confirm_leader(place, replica_id));
        (leader.ok().map(|replica_id| (replica_id, query.timestamp)), leader.map(|_| None))
    });
    let (searches, answers) = begun.unzip();
    cx.complete(ListOffsets { request, version, searches, answers }, response)
}

impl ListOffsets {
    pub fn resume(mut self, cx: &mut Context, place: usize, outcome: Outcome) -> Progress<Self> {
        self.answers[place] = match (outcome, self.searches[place]) {
            (Outcome::Confirmed(true), Some((replica_id, what))) => {
                search(cx, place, replica_id, what, self.request.isolation_level == READ_COMMITTED)
            }
            (Outcome::FoundTime(found), _) => Ok(found.map(Found::from)),
            (Outcome::ReadFailed(_), _) => Err(ErrorCode::OffsetNotAvailable),
            _ => Err(ErrorCode::NotLeaderOrFollower),
        };
        cx.complete(self, response)
    }
}

/// Answers from memory, or else begins a search on disk, whose outcome will replace the answer.
fn search(
    cx: &mut Context,
    place: usize,
    replica_id: ReplicaId,
    what: i64,
    committed_only: bool,
) -> Answer {
    let leading = cx.replicas().as_leading(replica_id).ok_or(ErrorCode::NotLeaderOrFollower)?;
    let (log, epoch) = (leading.log, leading.leader.epoch());
    let bounds = log.bounds();
    let end = if committed_only { bounds.last_stable } else { bounds.high_watermark };
    let at = |offset, epoch| Ok(Some(Found { offset, timestamp: None, epoch }));
    let query = match what {
        EARLIEST | EARLIEST_LOCAL => {
            let start = leading.leader.log_start(log);
            return at(start, log.epochs().at(start).unwrap_or(epoch));
        }
        _ if !leading.leader.knows_high_watermark(log) => {
            return Err(ErrorCode::OffsetNotAvailable);
        }
        LATEST => return at(end, epoch),
        GREATEST_TIMESTAMP => TimeQuery::Greatest,
        0.. => TimeQuery::AtOrAfter(Timestamp::new(what)),
        // The remaining special timestamps ask about tiered storage, which Hawser does not have.
        _ => return Ok(None),
    };
    if bounds.start < end {
        cx.read(place, replica_id, bounds.start..end, Query::Time(query));
    }
    Ok(None)
}

impl From<TimeMatch> for Found {
    fn from(TimeMatch { offset, timestamp, epoch }: TimeMatch) -> Self {
        Self { offset, timestamp: Some(timestamp), epoch }
    }
}

fn response(ListOffsets { request, version, answers, .. }: ListOffsets) -> ListOffsetsResponse {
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
