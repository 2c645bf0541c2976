//! ListOffsets: a partition's earliest offset, its latest, or the first at or after a timestamp.
//!
//! Only a confirmed leader answers, and it reports the latest offset only once it knows its high
//! watermark. So that offset is never lower than one that was acknowledged or reported before.

use std::ops::Range;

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
use crate::replicas::Leading;
use crate::waiter::Outcome;

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const GREATEST_TIMESTAMP: i64 = -3;
const EARLIEST_LOCAL: i64 = -4;
const LATEST_UPLOADED: i64 = -5;
const EARLIEST_PENDING_UPLOAD: i64 = -6;
/// The first version that returns a leader epoch, and the first that knows OFFSET_NOT_AVAILABLE.
const EPOCH_VERSION: i16 = 4;
const NOT_AVAILABLE_VERSION: i16 = 5;

#[derive(Debug)]
struct Found {
    offset: Offset,
    timestamp: Option<Timestamp>,
    epoch: Option<LeaderEpoch>,
}

type Answer = Result<Option<Found>, ErrorCode>;

#[derive(Debug)]
pub struct ListOffsets {
    request: ListOffsetsRequest,
    version: i16,
    /// For each partition, if the request was valid.
    searches: Vec<Option<Search>>,
    answers: Vec<Answer>,
}

#[derive(Debug)]
struct Search {
    replica_id: ReplicaId,
    /// The timestamp in the request.
    what: i64,
    /// The offsets that a search by time has yet to cover, and the end of those that are being searched.
    rest: Range<Offset>,
    searched_end: Offset,
    is_on_disk: bool,
    best: Option<TimeMatch>,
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
        let (what, (rest, searched_end, best)) = (query.timestamp, Default::default());
        let search =
            |replica_id| Search { replica_id, what, rest, searched_end, is_on_disk: false, best };
        (leader.ok().map(search), leader.map(|_| None))
    });
    let (searches, answers) = begun.unzip();
    cx.complete(ListOffsets { request, version, searches, answers }, response)
}

impl ListOffsets {
    pub fn resume(mut self, cx: &mut Context, place: usize, outcome: Outcome) -> Progress<Self> {
        let search = self.searches[place].as_mut().expect("it has a leader");
        let log = cx.replicas().log(search.replica_id);
        self.answers[place] = match outcome {
            Outcome::Confirmed(true) => {
                search.begin(cx, place, self.request.isolation_level == READ_COMMITTED)
            }
            // The disk has given up records during its search, and may have passed them over.
            _ if search.is_on_disk
                && log.is_some_and(|it| it.is_remote(search.rest.start.max(it.earliest()))) =>
            {
                search.go_on(cx, place)
            }
            Outcome::FoundTime(found) => {
                let is_better =
                    |it: &TimeMatch| search.best.is_none_or(|best| it.timestamp > best.timestamp);
                search.best = found.filter(is_better).or(search.best);
                search.rest.start = search.searched_end;
                search.go_on(cx, place)
            }
            Outcome::ReadFailed(_) => Err(ErrorCode::OffsetNotAvailable),
            _ => Err(ErrorCode::NotLeaderOrFollower),
        };
        cx.complete(self, response)
    }
}

impl Search {
    /// Answers from memory, or else begins a search by time, whose outcome will replace the answer.
    fn begin(&mut self, cx: &mut Context, place: usize, committed_only: bool) -> Answer {
        let leading = cx.replicas().as_leading(self.replica_id);
        let Leading { hosted, leader, log, .. } = leading.ok_or(ErrorCode::NotLeaderOrFollower)?;
        let (bounds, earliest) = (log.bounds(), log.earliest_given(leader.log_start(log)));
        let end = if committed_only { bounds.last_stable } else { bounds.high_watermark };
        let partition =
            log.tier().and_then(|_| cx.view.cluster.partition(hosted.replica.partition));
        let tiered = partition.and_then(|it| it.tiered.as_deref());
        let uploaded = tiered.map(|it| &it.uploaded).filter(|it| it.end > earliest);
        let at = |offset, epoch| Ok(Some(Found { offset, timestamp: None, epoch }));
        let from = |offset: Option<Offset>| {
            let offset = offset.unwrap_or_default().max(earliest);
            // Right after a deletion, only the object store knows the epoch. Clients do without it.
            at(
                offset,
                match log.is_remote(offset) {
                    true => uploaded.filter(|it| it.start == offset).map(|it| it.first_epoch),
                    false => log.epochs().at(offset).or(Some(leader.epoch())),
                },
            )
        };
        match self.what {
            EARLIEST => from(None),
            EARLIEST_LOCAL => from(tiered.map(|it| it.local_start)),
            LATEST_UPLOADED if let Some(it) = uploaded => {
                at(Offset::new(it.end.get() - 1), Some(it.last_epoch))
            }
            EARLIEST_PENDING_UPLOAD if partition.is_some() => from(uploaded.map(|it| it.end)),
            _ if !leader.knows_high_watermark(log) => Err(ErrorCode::OffsetNotAvailable),
            LATEST => at(end, Some(leader.epoch())),
            GREATEST_TIMESTAMP | 0.. => {
                self.rest = bounds.start..end;
                self.go_on(cx, place)
            }
            _ => Ok(None),
        }
    }

    /// Searches the object store's part of the log, and then the disk's.
    fn go_on(&mut self, cx: &mut Context, place: usize) -> Answer {
        let query = match self.what {
            GREATEST_TIMESTAMP => TimeQuery::Greatest,
            time => TimeQuery::AtOrAfter(Timestamp::new(time)),
        };
        let log = cx.replicas().log(self.replica_id);
        self.rest.start = self.rest.start.max(log.map_or(Offset::ZERO, |it| it.earliest()));
        if self.rest.is_empty() || self.best.is_some() && query != TimeQuery::Greatest {
            return Ok(self.best.map(Found::from));
        }
        let remote = log.filter(|it| it.is_remote(self.rest.start));
        self.is_on_disk = remote.is_none();
        self.searched_end = remote.map_or(self.rest.end, |log| log.start().min(self.rest.end));
        cx.read(place, self.replica_id, self.rest.start..self.searched_end, Query::Time(query));
        Ok(None)
    }
}

impl From<TimeMatch> for Found {
    fn from(TimeMatch { offset, timestamp, epoch }: TimeMatch) -> Self {
        Self { offset, timestamp: Some(timestamp), epoch: Some(epoch) }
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
            let epoch = epoch.filter(|_| version >= EPOCH_VERSION).map_or(-1, LeaderEpoch::to_wire);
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
