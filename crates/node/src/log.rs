//! The text log, on standard error.
//!
//! # Invariant
//!
//! Logging never waits. Lines go through a queue to a thread of their own, and are dropped if it
//! falls behind, so a stalled disk under the log does not stall the node.
//!
//! An event is one line, and is escaped here, so no name that a client chose can forge another line
//! or act on the reader's terminal.

mod throttle;

use std::io::{self, Write};
use std::sync::OnceLock;

use hawser_model::text::escape_line;
use parking_lot::Mutex;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};

pub use self::throttle::LogThrottle;

const QUEUE_LINES: usize = 4096;

static WRITER: Mutex<Option<WorkerGuard>> = Mutex::new(None);
static DROPPED: OnceLock<ErrorCounter> = OnceLock::new();

pub fn start(level: tracing::Level, as_json: bool) {
    let queue = NonBlockingBuilder::default().buffered_lines_limit(QUEUE_LINES).lossy(true);
    let (queue, writer) = queue.thread_name("log").finish(Escaping(io::stderr()));
    *WRITER.lock() = Some(writer);
    DROPPED.get_or_init(|| queue.error_counter());
    let log = tracing_subscriber::fmt().with_max_level(level).with_target(false);
    let log = log.with_writer(queue).log_internal_errors(false);
    if as_json { log.json().flatten_event(true).init() } else { log.init() }
}

/// Escapes each log event into one line. Every call to `write` is given one whole event.
struct Escaping<W>(W);

impl<W: Write> Write for Escaping<W> {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let line = escape_line(String::from_utf8_lossy(event).trim_end_matches('\n')) + "\n";
        self.0.write_all(line.as_bytes()).map(|()| event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Gives what is queued a second to be written. Later lines are lost.
pub fn finish() {
    // Holding the lock makes a second thread that panics wait until the first one's message is
    // written.
    *WRITER.lock() = None;
}

pub fn dropped_lines() -> u64 {
    DROPPED.get().map_or(0, |counter| counter.dropped_lines() as u64)
}
