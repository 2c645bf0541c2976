//! How much a coordinator has done in the broker's current step, and how much it has written that is
//! not yet committed. Both decide whether it takes on a job now.
//!
//! # Invariant
//!
//! A large job begins only while the step has time left and the log is not far ahead of its commits.
//! So neither requests nor stored state can keep a broker from its heartbeats, or fill its memory with
//! records. A request that must wait is queued or told to retry, and a timer rings again later.
//!
//! Work is counted, not timed. Its unit is what it takes to handle one byte, a few nanoseconds.

use std::time::Duration;

use hawser_protocol::kafka::ErrorCode;

use crate::Entry;

/// A job of up to this much work is not kept waiting by larger ones.
pub const SMALL_JOB: usize = 32 << 10;
/// How soon a timer that was put off rings again.
pub const PAUSE: Duration = Duration::from_millis(10);

/// Requests have this much in each step, and timers as much again.
const STEP_WORK: usize = 8 << 20;
const RECORD_WORK: usize = 64;

/// Large jobs wait beyond these many uncommitted bytes. Timers have more, so that requests cannot
/// keep them waiting.
const UNCOMMITTED_BYTES_FOR_REQUESTS: usize = 8 << 20;
const UNCOMMITTED_BYTES_FOR_TIMERS: usize = 32 << 20;
/// Beyond this, small jobs wait too.
const MOST_UNCOMMITTED_BYTES: usize = 128 << 20;

#[derive(Clone, Copy, Debug, Default)]
pub struct Workload {
    /// The work that all this broker's coordinators have done in this step, for timers if
    /// `is_for_timers` and otherwise for requests.
    pub done: usize,
    pub uncommitted_bytes: usize,
    pub is_for_timers: bool,
}

impl Workload {
    /// Whether a job that takes about this much work, and writes at most as many bytes, may begin.
    pub(crate) fn admits(&self, work: usize) -> bool {
        match work {
            ..=SMALL_JOB => self.uncommitted_bytes < MOST_UNCOMMITTED_BYTES,
            _ => self.admits_large_job(),
        }
    }

    /// Counts a request that only reads, or refuses it with an error after which clients ask again.
    pub(crate) fn admit_read(&mut self, work: usize) -> Result<(), ErrorCode> {
        let is_admitted = work <= SMALL_JOB || self.done < STEP_WORK;
        is_admitted.then(|| self.spend(work)).ok_or(ErrorCode::CoordinatorLoadInProgress)
    }

    /// Like [`Self::admit_read`], for one of the very many jobs that a request may ask for. Small ones have a limit too.
    pub(crate) fn admit_one_of_many(&mut self, work: usize) -> Result<(), ErrorCode> {
        (self.done < 2 * STEP_WORK).then_some(()).ok_or(ErrorCode::CoordinatorLoadInProgress)?;
        self.admit_read(work)
    }

    pub(crate) fn admits_large_job(&self) -> bool {
        let most = match self.is_for_timers {
            true => UNCOMMITTED_BYTES_FOR_TIMERS,
            false => UNCOMMITTED_BYTES_FOR_REQUESTS,
        };
        self.done < STEP_WORK && self.uncommitted_bytes < most
    }

    /// Whether another timer may be handled in this step.
    pub fn admits_timer(&self) -> bool {
        self.done < STEP_WORK && self.uncommitted_bytes < MOST_UNCOMMITTED_BYTES
    }

    pub(crate) fn spend(&mut self, work: usize) {
        self.done += work;
    }

    pub(crate) fn spend_on(&mut self, entry: &Entry) {
        let bytes = entry.bytes();
        self.done += bytes + RECORD_WORK * entry.records().len();
        self.uncommitted_bytes += bytes;
    }
}
