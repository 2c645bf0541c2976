//! Batches the brokers' proposals of log start offsets, so that many are committed as one entry.
//!
//! Every entry is a message to every broker, and every disk may propose once a second. Committed
//! one by one, they would cost the square of the cluster's size.
//!
//! # Invariant
//!
//! Proposals make at most one entry in each [`BATCH_INTERVAL`]. After a quiet interval, none waits.

use std::time::Duration;

use hawser_model::Instant;

use crate::creation_queue::Ask;

const BATCH_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct LogStartBatch {
    waiting: Vec<Ask>,
    due: Instant,
}

impl LogStartBatch {
    pub fn push(&mut self, ask: Ask) {
        self.waiting.push(ask);
    }

    pub fn take_if_due(&mut self, now: Instant) -> Vec<Ask> {
        if self.waiting.is_empty() || now < self.due {
            return Vec::new();
        }
        self.due = now + BATCH_INTERVAL;
        std::mem::take(&mut self.waiting)
    }
}
