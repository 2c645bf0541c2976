//! DeleteRecords: advances a partition's log start offset.
//!
//! The request is answered only when the controller has committed the new offset, so that no crash
//! or failover can bring the records back.

use std::time::Duration;

use hawser_access::Operation::Delete;
use hawser_access::Rights;
use hawser_model::{Instant, Offset, ReplicaId};
use hawser_protocol::kafka::messages::delete_records_response::{
    DeleteRecordsPartitionResult, DeleteRecordsTopicResult,
};
use hawser_protocol::kafka::messages::{DeleteRecordsRequest, DeleteRecordsResponse, TopicName};
use hawser_protocol::kafka::{self, ErrorCode, StrBytes, TopicRef};
use hawser_protocol::peer::admin::DeletionReason::DeleteRecords;

use crate::clock::TICK;
use crate::gather::Part;
use crate::lookup::Leading;
use crate::requests::wire::by_topic;
use crate::{Broker, RequestId};

/// The offset with which a client asks to delete all committed records.
const HIGH_WATERMARK: i64 = -1;
const MIN_TIMEOUT: Duration = Duration::from_secs(1);

struct Deletion {
    topic: StrBytes,
    index: i32,
    before: i64,
    deadline: Instant,
    part: Part<(StrBytes, DeleteRecordsPartitionResult)>,
}

pub fn handle(broker: &mut Broker, id: RequestId, request: DeleteRecordsRequest) {
    let timeout = kafka::timeout(request.timeout_ms);
    let deadline = broker.clock.now() + timeout.max(MIN_TIMEOUT);
    let asked = request.topics.iter().flat_map(|topic| {
        topic.partitions.iter().map(|it| (topic.name.0.clone(), it.partition_index, it.offset))
    });
    let rights = broker.rights(id);
    broker.gather(
        asked.collect(),
        |broker, (topic, index, before), part| {
            Deletion { topic, index, before, deadline, part }.begin(broker, &rights);
        },
        move |broker, rows| {
            let topics = by_topic(rows.into_iter()).map(|(name, rows)| {
                DeleteRecordsTopicResult::default().with_name(TopicName(name)).with_partitions(rows)
            });
            broker.respond(id, DeleteRecordsResponse::default().with_topics(topics.collect()));
        },
    );
}

impl Deletion {
    fn begin(self, broker: &mut Broker, rights: &Rights) {
        match self.leader(broker, rights) {
            Ok(replica_id) => {
                broker.when_confirmed(replica_id, move |broker, confirmed| {
                    match self.wanted_start(broker, replica_id, confirmed) {
                        Ok(start) => self.propose(broker, replica_id, start),
                        Err(code) => self.finish(broker, Err(code)),
                    }
                })
            }
            Err(code) => self.finish(broker, Err(code)),
        }
    }

    fn leader(&self, broker: &Broker, rights: &Rights) -> Result<ReplicaId, ErrorCode> {
        let named =
            broker.find_for(rights, Delete, &TopicRef::Name(self.topic.clone()), self.index)?;
        if named.topic.is_internal() {
            return Err(ErrorCode::InvalidTopicException);
        }
        if !named.topic.settings.cleanup.delete {
            return Err(ErrorCode::PolicyViolation);
        }
        Ok(broker.leading(named.partition)?.replica_id)
    }

    fn wanted_start(
        &self,
        broker: &mut Broker,
        replica_id: ReplicaId,
        confirmed: bool,
    ) -> Result<Offset, ErrorCode> {
        let leading = broker.as_leading(replica_id).filter(|_| confirmed);
        let Leading { leader, log, .. } = leading.ok_or(ErrorCode::NotLeaderOrFollower)?;
        let (asked, committed) = (Offset::from_wire(self.before), log.committed());
        match asked {
            Some(offset) if offset <= committed => Ok(offset),
            _ if !leader.knows_high_watermark(log) => {
                // On full disks, a new leader can learn its high watermark only after some space is
                // freed. So it deletes what it already knows to be committed.
                if asked.map_or(self.before == HIGH_WATERMARK, |offset| offset <= log.end()) {
                    broker.propose_log_start(replica_id, committed, DeleteRecords, |_| {});
                }
                Err(ErrorCode::NotLeaderOrFollower)
            }
            None if self.before == HIGH_WATERMARK => Ok(committed),
            _ => Err(ErrorCode::OffsetOutOfRange),
        }
    }

    fn propose(self, broker: &mut Broker, replica_id: ReplicaId, start: Offset) {
        broker.propose_log_start(replica_id, start, DeleteRecords, move |broker| {
            let now = broker.clock.now();
            match broker.as_leading(replica_id).map(|it| it.log.start()) {
                None => self.finish(broker, Err(ErrorCode::NotLeaderOrFollower)),
                Some(granted) if granted >= start => self.finish(broker, Ok(granted)),
                Some(_) if now >= self.deadline => {
                    self.finish(broker, Err(ErrorCode::RequestTimedOut));
                }
                Some(_) => {
                    _ = broker.timers.set(now + TICK, move |b| self.propose(b, replica_id, start))
                }
            }
        });
    }

    fn finish(self, broker: &mut Broker, result: Result<Offset, ErrorCode>) {
        let row = DeleteRecordsPartitionResult::default()
            .with_partition_index(self.index)
            .with_low_watermark(result.map_or(-1, Offset::to_wire))
            .with_error_code(result.err().map_or(0, |code| code.code()));
        self.part.fill(broker, (self.topic, row));
    }
}
