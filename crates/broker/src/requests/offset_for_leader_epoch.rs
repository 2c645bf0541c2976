//! OffsetForLeaderEpoch: lets a consumer check, after a change of leader, that what it has read is
//! still in the log. A deposed leader would report too low an end offset, so the leader is
//! confirmed first.

use hawser_access::Rights;
use hawser_model::{LeaderEpoch, Offset, ReplicaId};
use hawser_protocol::kafka::messages::offset_for_leader_epoch_response::{
    EpochEndOffset, OffsetForLeaderTopicResult,
};
use hawser_protocol::kafka::messages::{OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse};
use hawser_protocol::kafka::{ErrorCode, TopicRef};

use super::context::{Context, Progress};
use super::wire::code_of;
use crate::replicas::Leading;
use crate::waiter::Outcome;

#[derive(Debug)]
pub struct EndOffsets {
    request: OffsetForLeaderEpochRequest,
    /// For each partition, its leader and the epoch that was asked about, if there is a leader.
    queries: Vec<Option<(ReplicaId, i32)>>,
    rows: Vec<EpochEndOffset>,
}

pub fn handle(
    cx: &mut Context,
    rights: &Rights,
    request: OffsetForLeaderEpochRequest,
) -> Progress<EndOffsets> {
    let queries = request.topics.iter().flat_map(|topic| {
        topic.partitions.iter().map(|query| (TopicRef::Name(topic.topic.0.clone()), query))
    });
    let begun = queries.enumerate().map(|(place, (topic, query))| {
        let leader = cx.find_leader(rights, &topic, query.partition, query.current_leader_epoch);
        let leader = leader.inspect(|&replica_id| cx.confirm_leader(place, replica_id));
        let row = EpochEndOffset::default()
            .with_partition(query.partition)
            .with_error_code(code_of(&leader));
        (leader.ok().zip(Some(query.leader_epoch)), row.with_leader_epoch(-1).with_end_offset(-1))
    });
    let (queries, rows) = begun.unzip();
    cx.complete(EndOffsets { request, queries, rows }, response)
}

impl EndOffsets {
    pub fn resume(mut self, cx: &mut Context, place: usize, outcome: Outcome) -> Progress<Self> {
        let row = &mut self.rows[place];
        let (replica_id, asked) = self.queries[place].expect("it has a leader");
        match end_of_epoch(cx, place, replica_id, LeaderEpoch::from_wire(asked), outcome) {
            Ok(Some((epoch, end))) => {
                (row.leader_epoch, row.end_offset) = (epoch.to_wire(), end.to_wire())
            }
            Ok(None) => {}
            Err(code) => row.error_code = code.code(),
        }
        cx.complete(self, response)
    }
}

/// `None` if the epoch is unknown, or the object store is being asked.
fn end_of_epoch(
    cx: &mut Context,
    place: usize,
    replica_id: ReplicaId,
    asked: Option<LeaderEpoch>,
    outcome: Outcome,
) -> Result<Option<(LeaderEpoch, Offset)>, ErrorCode> {
    let Leading { leader, log, hosted, .. } = match (outcome, cx.replicas().as_leading(replica_id))
    {
        (Outcome::Confirmed(true), Some(leading)) => leading,
        (Outcome::FoundEpoch(found, end), _) => return Ok(found.or(asked).zip(Some(end))),
        _ => return Err(ErrorCode::NotLeaderOrFollower),
    };
    let Some(asked) = asked else { return Ok(None) };
    let is_before_disk =
        asked < leader.epoch() && log.epochs().end_of(asked, log.end()).0.is_none();
    if is_before_disk && log.is_remote(log.earliest()) {
        let partition = hosted.replica.partition;
        cx.find_remote_epoch(place, partition, asked);
        return Ok(None);
    }
    Ok(leader.end_of_epoch(log, asked))
}

fn response(EndOffsets { request, rows, .. }: EndOffsets) -> OffsetForLeaderEpochResponse {
    let mut rows = rows.into_iter();
    let topics = request.topics.into_iter().map(|topic| {
        let rows = rows.by_ref().take(topic.partitions.len()).collect();
        OffsetForLeaderTopicResult::default().with_topic(topic.topic).with_partitions(rows)
    });
    OffsetForLeaderEpochResponse::default().with_topics(topics.collect())
}
