//! Admits requests that create partitions no faster than the brokers apply the results.
//!
//! Every broker is told of every partition. Fifty large topics at once would keep the controller
//! from sending Raft messages for a second, and then queue its heartbeats behind a gigabyte of
//! metadata.
//!
//! # Invariant
//!
//! Requests are let in oldest first, and the oldest never waits longer than [`LONGEST_PAUSE`].

use std::collections::VecDeque;
use std::time::Duration;

use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::admin::Request;
use hawser_protocol::peer::control::AskId;

/// Once this many records have been made, the brokers get time to apply them.
const RECORDS_AT_ONCE: usize = 1000;
/// Brokers that are paused or cut off must not hold everything up.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Requests beyond this many are dropped, and their brokers send them again.
const MOST_WAITING: usize = 1000;

#[derive(Default)]
pub struct CreationQueue {
    waiting: VecDeque<Ask>,
    records: usize,
    /// Requests wait until most brokers have applied this index, or until this time.
    pause: Option<(u64, Instant)>,
}

pub struct Ask {
    pub from: NodeId,
    pub id: AskId,
    pub request: Request,
}

impl CreationQueue {
    pub fn concerns(request: &Request) -> bool {
        matches!(
            request,
            Request::CreateTopics { .. }
                | Request::CreatePartitions { .. }
                | Request::AlterTopics { .. }
        )
    }

    pub fn push(&mut self, ask: Ask) {
        if self.waiting.len() < MOST_WAITING && self.waiting.iter().all(|it| it.id != ask.id) {
            self.waiting.push_back(ask);
        }
    }

    pub fn next(&mut self, now: Instant, is_applied: impl Fn(u64) -> bool) -> Option<Ask> {
        self.waiting.front()?;
        self.pause.take_if(|&mut (index, until)| now >= until || is_applied(index));
        self.waiting.pop_front_if(|_| self.pause.is_none())
    }

    /// The last request made this many records, which will be in the log at `index`.
    pub fn note(&mut self, now: Instant, records: usize, index: u64) {
        self.records += records;
        if self.records >= RECORDS_AT_ONCE {
            (self.records, self.pause) = (0, Some((index, now + LONGEST_PAUSE)));
        }
    }
}
