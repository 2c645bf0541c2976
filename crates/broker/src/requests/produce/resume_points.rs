//! Finds the sequence number at which a producer resumes, when the leader has no state for it.
//!
//! That happens in a re-created topic, after an unclean election, and where producer state was
//! lost. It would be wrong to accept whichever batch comes first: an earlier batch may have been
//! refused, or sent to another broker, and could then never be written. So the leader refuses once,
//! with a retriable error.
//!
//! # Invariant
//!
//! A client that retries starts again from its oldest unacknowledged batch. A batch whose sequence
//! is not after that of the last refused batch is the start of such a retry, and only such a batch
//! is accepted.

use hawser_model::{PartitionId, Sequence};
use hawser_protocol::batch::{Fingerprint, Fingerprints, Stamp};

use crate::event::ConnectionId;
use crate::generations::Generations;

/// A producer that has been forgotten is refused once more.
#[derive(Default)]
pub struct ResumePoints(Generations<Refused>);

#[derive(Clone, Copy)]
struct Refused {
    sequence: Sequence,
    connection: ConnectionId,
    /// The batch with which the last retry began, if the caller wants to see it twice.
    first: Option<Fingerprint>,
}

impl ResumePoints {
    /// Whether this batch begins a retry. If not, the caller must refuse it.
    pub fn admit(
        &mut self,
        partition: PartitionId,
        stamp: Stamp,
        connection: ConnectionId,
    ) -> bool {
        let (writer, Some(sequence)) = ((partition, stamp.id, stamp.epoch), stamp.sequence) else {
            return true;
        };
        if let Some(last) = self.0.get(writer) {
            // A late batch on a connection that the client has since replaced is not a retry.
            return connection >= last.connection && !sequence.is_after(last.sequence);
        }
        self.0.insert(writer, Refused { sequence, connection, first: None });
        false
    }

    /// Whether a batch that begins a retry also began the one before. A producer whose earlier
    /// batches were lost sends the same records until they are taken. One that has merely skipped a
    /// sequence number need not.
    pub fn is_repeated(
        &mut self,
        partition: PartitionId,
        stamp: Stamp,
        batch: &Fingerprints,
    ) -> bool {
        let last = self.0.get((partition, stamp.id, stamp.epoch));
        last.and_then(|it| it.first.replace(batch.stored()))
            .is_some_and(|first| batch.matches(first))
    }

    /// Records a retriable error. It must be called for every one, whatever its cause.
    pub fn refused(&mut self, partition: PartitionId, stamp: Stamp, connection: ConnectionId) {
        if let Some(last) = self.0.get((partition, stamp.id, stamp.epoch))
            && let Some(sequence) = stamp.sequence
            && connection >= last.connection
        {
            *last = Refused { sequence, connection, ..*last };
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::{ProducerEpoch, ProducerId, TopicId};

    use super::*;

    const SCANS: PartitionId = PartitionId { topic: TopicId::new(1), index: 0 };

    fn stamp(sequence: u32) -> Stamp {
        let (id, epoch) = (ProducerId::new(7), ProducerEpoch::new(0));
        Stamp { id, epoch, sequence: Some(Sequence::new(sequence)) }
    }

    fn send(resume_points: &mut ResumePoints, sequence: u32, connection: u64) -> bool {
        let is_admitted = resume_points.admit(SCANS, stamp(sequence), ConnectionId(connection));
        if !is_admitted {
            resume_points.refused(SCANS, stamp(sequence), ConnectionId(connection));
        }
        is_admitted
    }

    #[test]
    fn a_retry_whose_first_batch_is_refused_for_another_reason_must_start_again() {
        let mut resume_points = ResumePoints::default();
        assert_eq!([11, 12].map(|sequence| send(&mut resume_points, sequence, 1)), [false; 2]);

        resume_points.refused(SCANS, stamp(10), ConnectionId(1));
        assert_eq!([11, 12].map(|sequence| send(&mut resume_points, sequence, 1)), [false; 2]);
        assert!(send(&mut resume_points, 10, 1));
    }

    #[test]
    fn a_late_batch_on_an_abandoned_connection_is_not_the_start_of_a_retry() {
        let mut resume_points = ResumePoints::default();
        assert_eq!([10, 11].map(|sequence| send(&mut resume_points, sequence, 2)), [false; 2]);

        assert!(!send(&mut resume_points, 11, 1));
        assert!(send(&mut resume_points, 10, 3));
    }
}
