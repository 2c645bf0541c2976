//! Counts how long the calling thread has had nothing to do.
//!
//! The rest of the time it was busy, even if its core was taken by another thread or by a virtual
//! machine's host. The CPU time of such a thread looks moderate while its queues grow.

use std::cell::Cell;
use std::time::{Duration, Instant};

thread_local! {
    static SINCE: Cell<Option<Instant>> = const { Cell::new(None) };
    static TOTAL: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub fn begin() {
    SINCE.set(Some(Instant::now()));
}

pub fn end() {
    TOTAL.set(TOTAL.get() + SINCE.take().map_or(Duration::ZERO, |since| since.elapsed()));
}

pub fn total() -> Duration {
    TOTAL.get()
}
