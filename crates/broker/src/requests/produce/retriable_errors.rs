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

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use hawser_model::{Instant, ProducerId, Sequence};
use hawser_protocol::kafka::{ErrorCode, TopicRef};

/// Long, because under overload a pipelined batch may be delayed for as long as its client waits.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct RetriableErrors {
    by_writer: BTreeMap<Writer, RetriableError>,
    size_to_sweep: usize,
}

/// One producer in one partition, as its requests name that. This broker may not have heard of the
/// topic yet.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Writer {
    /// A hash, since the name itself would keep its whole request in memory.
    topic: u64,
    index: i32,
    producer: ProducerId,
}

struct RetriableError {
    earliest: Sequence,
    /// The last batch that has inherited this error.
    last_heir: Option<Sequence>,
    code: ErrorCode,
    at: Instant,
}

impl Writer {
    pub fn new(topic: &TopicRef, index: i32, producer: ProducerId) -> Self {
        let topic = BuildHasherDefault::<DefaultHasher>::default().hash_one(topic);
        Self { topic, index, producer }
    }
}

impl RetriableErrors {
    pub fn record(&mut self, writer: Writer, sequence: Sequence, code: ErrorCode, now: Instant) {
        if self.by_writer.len() >= self.size_to_sweep {
            self.by_writer.retain(|_, error| error.is_fresh(now));
            self.size_to_sweep = 2 * self.by_writer.len();
        }
        let earliest = self.behind(writer, sequence, now).map_or(sequence, |error| error.earliest);
        self.by_writer.insert(writer, RetriableError { earliest, last_heir: None, code, at: now });
    }

    /// The error that an earlier batch of the same producer was given, if this batch was pipelined
    /// behind it.
    pub fn inherited(&self, writer: Writer, sequence: Sequence, now: Instant) -> Option<ErrorCode> {
        let error = self.behind(writer, sequence, now)?;
        error.last_heir.is_none_or(|last| sequence.is_after(last)).then_some(error.code)
    }

    pub fn record_inherited(&mut self, writer: Writer, sequence: Sequence) {
        if let Some(error) = self.by_writer.get_mut(&writer) {
            error.last_heir = Some(sequence);
        }
    }

    fn behind(&self, writer: Writer, sequence: Sequence, now: Instant) -> Option<&RetriableError> {
        let error = self.by_writer.get(&writer)?;
        (error.is_fresh(now) && sequence.is_after(error.earliest)).then_some(error)
    }
}

impl RetriableError {
    fn is_fresh(&self, now: Instant) -> bool {
        now - self.at < REMEMBERED_FOR
    }
}
