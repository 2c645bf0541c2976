//! Answers one partition of a Produce request, and records a retriable error for the sake of the
//! batches that are pipelined behind it.

use hawser_model::{Offset, ReplicaId, Sequence, Timestamp};
use hawser_protocol::batch::Stamp;
use hawser_protocol::kafka::produce::{PartitionResult, Refusal, Written};
use hawser_protocol::kafka::{ErrorCode, TopicRef};

use crate::connections::Writer;
use crate::gather::Part;
use crate::{Broker, ConnectionId};

/// Fills in one partition's part of a Produce response.
pub struct Reply {
    pub connection: ConnectionId,
    pub topic: TopicRef,
    pub index: i32,
    pub stamp: Option<Stamp>,
    pub part: Part<PartitionResult>,
}

impl Reply {
    pub fn inherited_retriable_error(&self, broker: &Broker) -> Option<ErrorCode> {
        let retriable_errors = &broker.connections.get(self.connection)?.retriable_errors;
        let (writer, sequence) = self.writer()?;
        retriable_errors.inherited(writer, sequence, broker.clock.now())
    }

    /// Refuses the batch with the error that it has inherited.
    pub fn pass_on(self, broker: &mut Broker, code: ErrorCode) {
        if let Some(connection) = broker.connections.get_mut(self.connection)
            && let Some((writer, sequence)) = self.writer()
        {
            connection.retriable_errors.record_heir(writer, sequence);
        }
        self.send(broker, Err(code.into()));
    }

    fn writer(&self) -> Option<(Writer, Sequence)> {
        let stamp = self.stamp?;
        Some((Writer::new(&self.topic, self.index, stamp.id), stamp.sequence?))
    }

    pub fn acknowledge(
        self,
        broker: &mut Broker,
        replica_id: ReplicaId,
        base: Offset,
        time: Option<Timestamp>,
    ) {
        // A former leader may know of a log start offset that the current leader does not know yet,
        // so it reports none.
        let log_start = broker.as_leading(replica_id).map(|leading| leading.log.start());
        self.send(broker, Ok(Written { base, log_start, log_append_time: time }));
    }

    pub fn refuse(self, broker: &mut Broker, code: ErrorCode) {
        let named = broker.find(&self.topic, self.index).ok();
        let leader = named.and_then(|named| broker.hint(named.partition, code));
        let partition = named.map(|named| named.id);
        if let Some(stamp) = self.stamp.filter(|_| code.is_retriable()) {
            if let Some(connection) = broker.connections.get_mut(self.connection)
                && let Some((writer, sequence)) = self.writer()
            {
                connection.retriable_errors.record(writer, sequence, code, broker.clock.now());
            }
            if let Some(partition) = partition {
                broker.resume_points.refused(partition, stamp, self.connection);
            }
        }
        self.send(broker, Err(Refusal { code, message: None, leader }));
    }

    pub fn send(self, broker: &mut Broker, result: Result<Written, Refusal>) {
        broker.counters.batches_refused += u64::from(result.is_err());
        self.part.fill(broker, PartitionResult { topic: self.topic, index: self.index, result });
    }
}
