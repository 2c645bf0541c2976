//! What a thread does when the process has run out of file descriptors, memory or threads.
//!
//! # Invariant
//!
//! A shortage is temporary, so the thread that meets one waits and tries again. No disk or
//! connection stays failed because of it.

use std::fmt::Display;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crate::log::LogThrottle;

pub const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Longer, since opening a disk takes a recovery.
pub const REOPENING_INTERVAL: Duration = Duration::from_secs(1);

static COMPLAINTS: LazyLock<LogThrottle> = LazyLock::new(LogThrottle::default);
static COUNT: AtomicU64 = AtomicU64::new(0);

/// Logs and counts a shortage. `attempt` is what could not be done, such as "open a file".
pub fn report(attempt: &str, error: &dyn Display) {
    COUNT.fetch_add(1, Ordering::Relaxed);
    if COMPLAINTS.allows() {
        tracing::warn!(
            "cannot {attempt} for now; check the limits on open files, processes and memory: {error}"
        );
    }
}

/// Like [`report`], and blocks until it is time to try again.
pub fn wait(attempt: &str, error: &dyn Display) {
    report(attempt, error);
    std::thread::sleep(RETRY_INTERVAL);
}

/// For a disk whose write or fsync a shortage has interrupted. That cannot be repeated, so the disk
/// is opened again once this returns.
pub fn wait_to_reopen(error: &dyn Display) {
    report("write to a disk", error);
    std::thread::sleep(REOPENING_INTERVAL);
}

pub fn count() -> u64 {
    COUNT.load(Ordering::Relaxed)
}
