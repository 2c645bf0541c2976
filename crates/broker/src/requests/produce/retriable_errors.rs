//! Remembers which producers have recently been given a retriable error on a connection.
//!
//! # Invariant
//!
//! When a batch is refused with a retriable error, the batches already pipelined behind it get the
//! same error. OUT_OF_ORDER_SEQUENCE_NUMBER would make stock clients bump their epoch and resend
//! batches that may already be in the log. Accepting a later batch would leave the first one
//! unwritable for good.
//!
//! A batch inherits each error only once. When it comes again it is a retry, so the batches before
//! it have been retried too, and its client must learn if it is really out of order.
//!
//! The errors of all connections share one table of bounded size. Nothing in it is forgotten early.
//! A connection whose error found no place is instead given a retriable error for every batch that
//! is out of order, for as long as that error would have been remembered.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{Instant, Map, ProducerId, Sequence, hash_of};
use hawser_protocol::kafka::{ErrorCode, TopicRef};

use crate::event::ConnectionId;

/// Long, because under overload a pipelined batch may be delayed for as long as its client waits.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// The most errors in each of the two generations. Together they take about 60 MB.
const GENERATION: usize = 1 << 18;

#[derive(Default)]
pub struct RetriableErrors {
    recent: BTreeMap<Writer, RetriableError>,
    /// The errors from before `recent_since`.
    older: BTreeMap<Writer, RetriableError>,
    recent_since: Instant,
    /// Each open connection, and when an error of its own last found no place.
    overflowed_at: Map<ConnectionId, Option<Instant>>,
}

/// One producer in one partition, as the requests of one connection name that. This broker may not
/// have heard of the topic yet.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Writer {
    connection: ConnectionId,
    /// A hash, since the name itself would keep its whole request in memory.
    topic: u64,
    index: i32,
    producer: ProducerId,
}

#[derive(Clone, Copy)]
struct RetriableError {
    earliest: Sequence,
    /// The last batch that has inherited this error.
    last_heir: Option<Sequence>,
    code: ErrorCode,
    at: Instant,
}

impl Writer {
    pub fn new(
        connection: ConnectionId,
        topic: &TopicRef,
        index: i32,
        producer: ProducerId,
    ) -> Self {
        let topic = hash_of(topic);
        Self { connection, topic, index, producer }
    }
}

impl RetriableErrors {
    pub fn connect(&mut self, connection: ConnectionId) {
        self.overflowed_at.insert(connection, None);
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.overflowed_at.remove(&connection);
    }

    pub fn record(&mut self, writer: Writer, sequence: Sequence, code: ErrorCode, now: Instant) {
        if now - self.recent_since >= REMEMBERED_FOR {
            (self.older, self.recent_since) = (std::mem::take(&mut self.recent), now);
        }
        let earliest = self.behind(writer, sequence, now).map_or(sequence, |error| error.earliest);
        let Some(overflowed_at) = self.overflowed_at.get_mut(&writer.connection) else { return };
        if self.recent.len() < GENERATION || self.recent.contains_key(&writer) {
            self.recent.insert(writer, RetriableError { earliest, last_heir: None, code, at: now });
        } else {
            *overflowed_at = Some(now);
        }
    }

    /// The error that an earlier batch of the same producer was given, if this batch was pipelined
    /// behind it, or may have been.
    pub fn inherited(&self, writer: Writer, sequence: Sequence, now: Instant) -> Option<ErrorCode> {
        if self.overflowed_at.get(&writer.connection)?.is_some_and(|at| now - at < REMEMBERED_FOR) {
            return Some(ErrorCode::NotLeaderOrFollower);
        }
        let error = self.behind(writer, sequence, now)?;
        error.last_heir.is_none_or(|last| sequence.is_after(last)).then_some(error.code)
    }

    pub fn record_inherited(&mut self, writer: Writer, sequence: Sequence) {
        if let Some(error) = self.recent.get_mut(&writer).or(self.older.get_mut(&writer)) {
            error.last_heir = Some(sequence);
        }
    }

    fn behind(&self, writer: Writer, sequence: Sequence, now: Instant) -> Option<&RetriableError> {
        let error = self.recent.get(&writer).or(self.older.get(&writer))?;
        (error.is_fresh(now) && sequence.is_after(error.earliest)).then_some(error)
    }
}

impl RetriableError {
    fn is_fresh(&self, now: Instant) -> bool {
        now - self.at < REMEMBERED_FOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_refusals_takes_bounded_memory_and_lets_no_pipelined_batch_fail() {
        let (mut errors, now) = (RetriableErrors::default(), Instant::default());
        let [early, flood, late, idle] = [1, 2, 3, 4].map(ConnectionId);
        [early, flood, late, idle].into_iter().for_each(|it| errors.connect(it));
        let scans = TopicRef::Name("scans".into());
        let writer = |connection, index| Writer::new(connection, &scans, index, ProducerId::new(7));
        let (code, second) = (ErrorCode::NotEnoughReplicas, Sequence::new(1));

        errors.record(writer(early, 0), Sequence::ZERO, code, now);
        for index in 0..2 * GENERATION as i32 {
            errors.record(writer(flood, index), Sequence::ZERO, code, now);
        }
        errors.record(writer(late, 0), Sequence::ZERO, code, now);

        assert_eq!(errors.recent.len() + errors.older.len(), GENERATION);
        let inherited =
            |at| [early, late, idle].map(|it| errors.inherited(writer(it, 0), second, at));
        assert_eq!(inherited(now), [Some(code), Some(ErrorCode::NotLeaderOrFollower), None]);
        assert_eq!(inherited(now + REMEMBERED_FOR), [None; 3]);
    }
}
