//! Lets a producer go on after a failed send, if its client cannot take a new epoch.
//!
//! Most clients take a new epoch when a send has failed. Two keep theirs, and their sequences then
//! disagree with the log for good:
//!
//! - KafkaJS gives the failed batch's sequence to its next batch, even if the failed one was stored.
//! - aiokafka goes on after the failed batch's sequence, even if that batch was refused.
//!
//! # Invariant
//!
//! Neither is believed at once, since other clients send the same for other reasons: sarama may pack
//! a retry's records into another batch, and Java has later batches in flight while it splits one
//! that was too large. The sequence moves only when the client, having been refused, shows that it
//! will never send what the log expects.

use std::cmp::Ordering;

use hawser_model::{PartitionId, Sequence, Timestamp};
use hawser_protocol::batch::{Fingerprint, Stamp, Submitted};

use crate::event::ConnectionId;
use crate::generations::{Generations, Writer};

#[derive(Default)]
pub struct FailedSends {
    /// The newest connection of each producer that may reuse a sequence, and the attempt that was
    /// rejected there since its last append.
    reused: Generations<(ConnectionId, Option<Attempt>)>,
    skipped: Generations<Skip>,
}

/// A batch from a client that may use its sequence again for other records.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    partition: PartitionId,
    stamp: Stamp,
    connection: ConnectionId,
    contents: (Fingerprint, Timestamp),
    first_record: u32,
}

struct Skip {
    /// The sequence that the log expected.
    due: Sequence,
    /// The sequence after the refused batch.
    next: Sequence,
    has_been_refused: bool,
}

fn writer(partition: PartitionId, stamp: Stamp) -> Writer {
    (partition, stamp.id, stamp.epoch)
}

impl Attempt {
    pub fn of(batch: &Submitted, partition: PartitionId, connection: ConnectionId) -> Option<Self> {
        let contents = (batch.fingerprints.stored(), batch.contents.max_timestamp);
        let (stamp, first_record) = (batch.contents.producer?, batch.fingerprints.first_record());
        Some(Self { partition, stamp, connection, contents, first_record })
    }
}

impl FailedSends {
    /// Notes that the attempt has been answered with a final error.
    pub fn rejected(&mut self, attempt: Attempt) {
        self.note(attempt, Some(attempt));
    }

    pub fn appended(&mut self, attempt: Attempt) {
        self.note(attempt, None);
    }

    /// A late batch on a connection that the client has since replaced says nothing.
    fn note(&mut self, attempt: Attempt, rejected: Option<Attempt>) {
        let (writer, new) =
            (writer(attempt.partition, attempt.stamp), (attempt.connection, rejected));
        match self.reused.get(writer) {
            Some(last) if last.0 <= attempt.connection => *last = new,
            Some(_) => {}
            None => self.reused.insert(writer, new),
        }
    }

    /// Whether the client has had a final error for this sequence, and now sends other records
    /// under it, which cannot be a retry. On a later connection it may have missed that error and
    /// packed the same records anew, so there the first record must differ.
    pub fn is_reused(&mut self, attempt: Attempt) -> bool {
        let last = self.reused.get(writer(attempt.partition, attempt.stamp)).and_then(|it| it.1);
        last.is_some_and(|last| {
            last.stamp == attempt.stamp
                && match attempt.connection.cmp(&last.connection) {
                    Ordering::Less => false,
                    Ordering::Equal => last.contents != attempt.contents,
                    Ordering::Greater => last.first_record != attempt.first_record,
                }
        })
    }

    /// Notes that a batch of `span` records is refused for good, and that no earlier one is awaited.
    pub fn unfit(&mut self, partition: PartitionId, stamp: Stamp, span: u32, due: Sequence) {
        if let Some(next) = stamp.sequence.map(|it| it.plus(span)) {
            let skip = Skip { due, next, has_been_refused: false };
            self.skipped.insert(writer(partition, stamp), skip);
        }
    }

    /// Whether this batch comes right after an unfit one, in whose place nothing was appended.
    pub fn follows_unfit(&mut self, partition: PartitionId, stamp: Stamp, due: Sequence) -> bool {
        let skip = self.skipped.get(writer(partition, stamp));
        skip.is_some_and(|skip| (skip.due, Some(skip.next)) == (due, stamp.sequence))
    }

    /// Whether such a batch has come before. If not, the caller must refuse it with a retriable
    /// error. A client retries from its oldest batch, so one that repeats this has nothing older.
    pub fn confirms_skip(&mut self, partition: PartitionId, stamp: Stamp) -> bool {
        let skip = self.skipped.get(writer(partition, stamp));
        skip.is_some_and(|skip| std::mem::replace(&mut skip.has_been_refused, true))
    }

    /// Notes that the producer's sequence has been moved, so that the same evidence serves once.
    pub fn moved(&mut self, partition: PartitionId, stamp: Stamp) {
        self.skipped.remove(writer(partition, stamp));
    }
}
