//! How long this process's quickest fsync takes, which no smaller load would shorten much.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

const NONE: u64 = u64::MAX;
static QUICKEST_US: AtomicU64 = AtomicU64::new(NONE);

thread_local! {
    static IS_TIMING: Cell<bool> = const { Cell::new(false) };
}

/// Where one file wraps another, only the outer call counts, since that is what a write waits for.
pub fn timed<T>(fsync: impl FnOnce() -> T) -> T {
    if IS_TIMING.replace(true) {
        return fsync();
    }
    let (began, outcome) = (Instant::now(), fsync());
    IS_TIMING.set(false);
    QUICKEST_US.fetch_min(began.elapsed().as_micros() as u64, Relaxed);
    outcome
}

/// The time of the quickest fsync since the last call, if there has been one.
pub fn take_quickest_fsync() -> Option<Duration> {
    Some(QUICKEST_US.swap(NONE, Relaxed)).filter(|&it| it != NONE).map(Duration::from_micros)
}
