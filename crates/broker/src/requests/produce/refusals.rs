//! Remembers the retriable errors that producers were given, for the sake of the batches that are
//! pipelined behind the refused ones, and of the retries.

use hawser_model::{Instant, PartitionId, ProducerId, Sequence};
use hawser_protocol::batch::{Fingerprints, Keyless, Stamp};
use hawser_protocol::kafka::{ErrorCode, TopicRef};

use super::failed_sends::FailedSends;
use super::newcomers::Newcomers;
use super::resume_points::ResumePoints;
use super::retriable_errors::{RetriableErrors, Writer};
use super::retries::UnfinishedSearches;
use crate::event::ConnectionId;

/// Who sent a batch, and to which partition.
#[derive(Debug)]
pub struct Origin {
    pub connection: ConnectionId,
    pub topic: TopicRef,
    pub index: i32,
    /// With the id under which the partition knows the producer.
    pub stamp: Option<Stamp>,
    /// The producer id as the client sent it.
    pub sent_id: Option<ProducerId>,
    /// The id under which the batch is appended, if that is not the one in `stamp`.
    pub bound_id: Option<ProducerId>,
    pub version: i16,
    pub is_kafkajs: bool,
    pub keyless: Keyless,
}

#[derive(Default)]
pub struct Refusals {
    errors: RetriableErrors,
    resume_points: ResumePoints,
    pub failed_sends: FailedSends,
    pub newcomers: Newcomers,
    pub unfinished_searches: UnfinishedSearches,
}

impl Origin {
    fn writer(&self) -> Option<(Writer, Sequence)> {
        let stamp = self.stamp?;
        Some((Writer::new(self.connection, &self.topic, self.index, stamp.id), stamp.sequence?))
    }
}

impl Refusals {
    pub fn connect(&mut self, connection: ConnectionId) {
        self.errors.connect(connection);
        self.newcomers.connect(connection);
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.errors.disconnect(connection);
        self.newcomers.disconnect(connection);
    }

    pub fn record(
        &mut self,
        origin: &Origin,
        partition: Option<PartitionId>,
        code: ErrorCode,
        now: Instant,
    ) {
        let Some(stamp) = origin.stamp.filter(|_| code.is_retriable()) else { return };
        if let Some((writer, sequence)) = origin.writer() {
            self.errors.record(writer, sequence, code, now);
        }
        if let Some(partition) = partition {
            self.resume_points.refused(partition, stamp, origin.connection);
        }
    }

    pub fn inherited(&self, origin: &Origin, now: Instant) -> Option<ErrorCode> {
        let (writer, sequence) = origin.writer()?;
        self.errors.inherited(writer, sequence, now)
    }

    /// Notes that the batch is refused with the error that it has inherited.
    pub fn record_inherited(&mut self, origin: &Origin) {
        if let Some((writer, sequence)) = origin.writer() {
            self.errors.record_inherited(writer, sequence);
        }
    }

    /// Whether this very batch has begun two retries. If not, the caller must refuse it.
    pub fn repeats_start_of_retry(
        &mut self,
        origin: &Origin,
        partition: PartitionId,
        batch: &Fingerprints,
    ) -> bool {
        self.begins_retry(origin, partition)
            && origin.stamp.is_none_or(|it| self.resume_points.is_repeated(partition, it, batch))
    }

    /// Whether this batch begins a retry. If not, the caller must refuse it.
    pub fn begins_retry(&mut self, origin: &Origin, partition: PartitionId) -> bool {
        origin.stamp.is_none_or(|it| self.resume_points.admit(partition, it, origin.connection))
    }
}
