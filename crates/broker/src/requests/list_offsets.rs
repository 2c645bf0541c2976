//! ListOffsets: a partition's first offset, its last, or the first at a given time.
//!
//! Answered only by a confirmed leader that knows its high watermark, so an end offset is never
//! lower than one that was acknowledged or reported before.

use hawser_model::{CopyId, LeaderEpoch, Offset, Timestamp};
use hawser_protocol::kafka::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use hawser_protocol::kafka::messages::{ListOffsetsRequest, ListOffsetsResponse};
use hawser_protocol::kafka::{ErrorCode, TopicRef};
use hawser_storage::TimeQuery;

use crate::gather::Part;
use crate::{Broker, RequestId};

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const GREATEST_TIMESTAMP: i64 = -3;
const EARLIEST_LOCAL: i64 = -4;
const READ_COMMITTED: i8 = 1;
const FIRST_VERSION_WITH_EPOCHS: i16 = 4;
const FIRST_VERSION_WITH_OFFSET_NOT_AVAILABLE: i16 = 5;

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
    broker.gather(
        queries.collect(),
        |broker, (topic, query), part| match broker.find_leader(
            &rights,
            &topic,
            query.partition_index,
            query.current_leader_epoch,
        ) {
            Ok(leading) => {
                let copy = leading.copy;
                broker.when_confirmed(copy, move |broker, confirmed| match confirmed {
                    true => search(broker, copy, query.timestamp, committed_only, part),
                    false => part.fill(broker, Err(ErrorCode::NotLeaderOrFollower)),
                });
            }
            Err(code) => part.fill(broker, Err(code)),
        },
        move |broker, answers| broker.respond(id, response(request, version, answers)),
    );
}

fn search(broker: &mut Broker, copy: CopyId, what: i64, committed_only: bool, part: Part<Answer>) {
    let Some(leading) = broker.as_leading(copy) else {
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
        // The rest ask about tiered storage, which holds nothing here.
        _ => return part.fill(broker, Ok(None)),
    };
    broker.search_by_time(copy, bounds.start..end, query, |broker, result| {
        let found = result.map_err(|_| ErrorCode::OffsetNotAvailable).map(|found| {
            found.map(|it| Found {
                offset: it.offset,
                timestamp: Some(it.timestamp),
                epoch: it.epoch,
            })
        });
        part.fill(broker, found);
    });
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
        Ok(Some(Found { offset, timestamp, epoch })) => row
            .with_offset(offset.to_wire())
            .with_timestamp(timestamp.map_or(-1, Timestamp::get))
            .with_leader_epoch(if version < FIRST_VERSION_WITH_EPOCHS {
                -1
            } else {
                epoch.to_wire()
            }),
        Err(ErrorCode::OffsetNotAvailable) if version < FIRST_VERSION_WITH_OFFSET_NOT_AVAILABLE => {
            row.with_error_code(ErrorCode::LeaderNotAvailable.code())
        }
        Err(code) => row.with_error_code(code.code()),
    }
}
