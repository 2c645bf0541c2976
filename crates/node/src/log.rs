//! The text log, on standard error.
//!
//! # Invariant
//!
//! Logging never waits. Lines go through a queue to a thread of their own, and are dropped if it
//! falls behind, so a stalled disk under the log does not stall the node.

mod throttle;

use std::sync::OnceLock;

use parking_lot::Mutex;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};

pub use self::throttle::LogThrottle;

const QUEUE_LINES: usize = 4096;

static WRITER: Mutex<Option<WorkerGuard>> = Mutex::new(None);
static DROPPED: OnceLock<ErrorCounter> = OnceLock::new();

pub fn start(level: tracing::Level) {
    let queue = NonBlockingBuilder::default().buffered_lines_limit(QUEUE_LINES).lossy(true);
    let (queue, writer) = queue.thread_name("log").finish(std::io::stderr());
    *WRITER.lock() = Some(writer);
    DROPPED.get_or_init(|| queue.error_counter());
    let log = tracing_subscriber::fmt().with_max_level(level).with_target(false);
    log.with_writer(queue).log_internal_errors(false).init();
}

/// Gives what is queued a second to be written. Later lines are lost.
pub fn finish() {
    // Holding the lock makes a second thread that panics wait for the first one's words.
    *WRITER.lock() = None;
}

pub fn dropped_lines() -> u64 {
    DROPPED.get().map_or(0, |counter| counter.dropped_lines() as u64)
}
