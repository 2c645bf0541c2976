//! Remembers which producers have recently been given a retriable error on a connection.
//!
//! # Invariant
//!
//! When a batch is refused with a retriable error, the batches already pipelined behind it get the
//! same error. OUT_OF_ORDER_SEQUENCE_NUMBER would make stock clients bump their epoch and resend
//! batches that may already be in the log. Accepting a later batch would leave the first one
//! unwritable for good.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{Instant, ProducerId, Sequence};
use hawser_protocol::batch::Stamp;
use hawser_protocol::kafka::ErrorCode;

/// Long, because under overload a pipelined batch may be delayed for as long as its client waits.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct RetriableErrors {
    /// Keyed by partition index and producer. The topic is left out because this broker may not
    /// have heard of it yet, and confusing two topics costs only a retry.
    by_writer: BTreeMap<(i32, ProducerId), RetriableError>,
    size_to_sweep: usize,
}

struct RetriableError {
    earliest: Sequence,
    code: ErrorCode,
    at: Instant,
}

impl RetriableErrors {
    pub fn record(&mut self, index: i32, stamp: Stamp, code: ErrorCode, now: Instant) {
        let Some(sequence) = stamp.sequence else { return };
        if self.by_writer.len() >= self.size_to_sweep {
            self.by_writer.retain(|_, retriable_error| retriable_error.is_fresh(now));
            self.size_to_sweep = 2 * self.by_writer.len();
        }
        let earlier =
            self.behind(index, stamp, now).map(|retriable_error| retriable_error.earliest);
        let retriable_error =
            RetriableError { earliest: earlier.unwrap_or(sequence), code, at: now };
        self.by_writer.insert((index, stamp.id), retriable_error);
    }

    /// The error that an earlier batch of the same producer was given, if this batch comes after
    /// it.
    pub fn inherited(&self, index: i32, stamp: Stamp, now: Instant) -> Option<ErrorCode> {
        self.behind(index, stamp, now).map(|retriable_error| retriable_error.code)
    }

    fn behind(&self, index: i32, stamp: Stamp, now: Instant) -> Option<&RetriableError> {
        let retriable_error = self.by_writer.get(&(index, stamp.id))?;
        (retriable_error.is_fresh(now) && stamp.sequence?.is_after(retriable_error.earliest))
            .then_some(retriable_error)
    }
}

impl RetriableError {
    fn is_fresh(&self, now: Instant) -> bool {
        now - self.at < REMEMBERED_FOR
    }
}
