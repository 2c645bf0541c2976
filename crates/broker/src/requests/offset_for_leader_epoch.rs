//! OffsetForLeaderEpoch: lets a consumer check, after a change of leader, that what it has read is
//! still in the log. A deposed leader would report too low an end offset, so the leader is
//! confirmed first.

use hawser_access::Rights;
use hawser_model::LeaderEpoch;
use hawser_protocol::kafka::messages::offset_for_leader_epoch_request::OffsetForLeaderPartition;
use hawser_protocol::kafka::messages::offset_for_leader_epoch_response::{
    EpochEndOffset, OffsetForLeaderTopicResult,
};
use hawser_protocol::kafka::messages::{OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse};
use hawser_protocol::kafka::{ErrorCode, TopicRef};

use crate::gather::Part;
use crate::{Broker, RequestId};

pub fn handle(broker: &mut Broker, id: RequestId, request: OffsetForLeaderEpochRequest) {
    let queries = request.topics.iter().flat_map(|topic| {
        topic.partitions.iter().map(|query| (TopicRef::Name(topic.topic.0.clone()), query.clone()))
    });
    let rights = broker.rights(id);
    let begin = |broker: &mut Broker, query, part| answer(broker, &rights, query, part);
    broker.gather(queries.collect(), begin, move |broker, rows| {
        let mut rows = rows.into_iter();
        let topics = request.topics.into_iter().map(|topic| {
            let rows = rows.by_ref().take(topic.partitions.len()).collect();
            OffsetForLeaderTopicResult::default().with_topic(topic.topic).with_partitions(rows)
        });
        broker.respond(id, OffsetForLeaderEpochResponse::default().with_topics(topics.collect()));
    });
}

fn answer(
    broker: &mut Broker,
    rights: &Rights,
    (topic, query): (TopicRef, OffsetForLeaderPartition),
    part: Part<EpochEndOffset>,
) {
    let unknown = EpochEndOffset::default().with_partition(query.partition);
    let unknown = unknown.with_leader_epoch(-1).with_end_offset(-1);
    let replica_id =
        match broker.find_leader(rights, &topic, query.partition, query.current_leader_epoch) {
            Ok(leading) => leading.replica_id,
            Err(code) => return part.fill(broker, unknown.with_error_code(code.code())),
        };
    broker.when_confirmed(replica_id, move |broker, confirmed| {
        let Some(leading) = broker.as_leading(replica_id).filter(|_| confirmed) else {
            return part
                .fill(broker, unknown.with_error_code(ErrorCode::NotLeaderOrFollower.code()));
        };
        let asked = LeaderEpoch::from_wire(query.leader_epoch);
        let row = match asked.and_then(|epoch| leading.leader.end_of_epoch(leading.log, epoch)) {
            Some((epoch, end)) => {
                unknown.with_leader_epoch(epoch.to_wire()).with_end_offset(end.to_wire())
            }
            None => unknown,
        };
        part.fill(broker, row);
    });
}
