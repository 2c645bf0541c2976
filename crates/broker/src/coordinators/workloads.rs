//! Keeps count of what goes into each coordinator's [`Workload`].

use std::collections::VecDeque;

use hawser_coordinator::Workload;
use hawser_model::{Instant, Offset};

/// The work that all this broker's coordinators have done in one step.
#[derive(Default)]
pub struct StepWork {
    step_at: Instant,
    /// For requests, and for timers.
    done: [usize; 2],
}

impl StepWork {
    pub fn begin(
        &mut self,
        now: Instant,
        is_for_timers: bool,
        uncommitted_bytes: usize,
    ) -> Workload {
        if self.step_at != now {
            *self = Self { step_at: now, done: [0; 2] };
        }
        Workload { done: self.done[usize::from(is_for_timers)], uncommitted_bytes, is_for_timers }
    }

    pub fn end(&mut self, workload: Workload) {
        self.done[usize::from(workload.is_for_timers)] = workload.done;
    }
}

/// What one shard has written and is not yet committed.
#[derive(Default)]
pub struct Uncommitted {
    /// The end offset and size of each write.
    writes: VecDeque<(Offset, usize)>,
    bytes: usize,
}

impl Uncommitted {
    pub fn add(&mut self, end: Offset, bytes: usize) {
        self.writes.push_back((end, bytes));
        self.bytes += bytes;
    }

    pub fn bytes_beyond(&mut self, committed: Offset) -> usize {
        while let Some((_, bytes)) = self.writes.pop_front_if(|(end, _)| *end <= committed) {
            self.bytes -= bytes;
        }
        self.bytes
    }
}
