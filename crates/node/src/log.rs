//! The text log, on standard error.
//!
//! # Invariant
//!
//! Logging never waits. Lines go through a queue to a thread of their own, and are dropped if it
//! falls behind, so a stalled disk under the log does not stall the node. Only [`await_audit`] waits, briefly.
//!
//! An event is one line, and is escaped here, so no name that a client chose can forge another line
//! or act on the reader's terminal.

mod audit;
mod backlog;
mod throttle;

use std::io::{self, Write};
use std::sync::OnceLock;

use hawser_model::dynamic::{Field, LOG_LEVEL, Values};
use hawser_model::text::escape_line;
use parking_lot::Mutex;
use tracing::Level;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{Registry, fmt, reload};

use self::backlog::Backlog;
pub use self::throttle::{AddressThrottle, LogThrottle};

const QUEUE_LINES: usize = 4096;

static WRITER: Mutex<Option<WorkerGuard>> = Mutex::new(None);
/// The level in the node's file, and the means to log at another.
static LEVEL: OnceLock<(Level, reload::Handle<Targets, Registry>)> = OnceLock::new();
static AUDIT: OnceLock<audit::AuditLimit> = OnceLock::new();
static DROPPED: OnceLock<ErrorCounter> = OnceLock::new();
static BACKLOG: Backlog = Backlog::new();

pub fn start(level: Level, as_json: bool) {
    let queue = NonBlockingBuilder::default().buffered_lines_limit(QUEUE_LINES).lossy(true);
    let (queue, writer) = queue.thread_name("log").finish(Escaping(io::stderr()));
    *WRITER.lock() = Some(writer);
    DROPPED.get_or_init(|| queue.error_counter());
    let (filter, handle) = reload::Layer::new(filter(level));
    LEVEL.get_or_init(|| (level, handle));
    let log =
        Registry::default().with(filter).with(AUDIT.get_or_init(audit::AuditLimit::start).clone());
    let queue = move || {
        BACKLOG.note_line();
        queue.clone()
    };
    let lines = fmt::layer().with_target(false).with_writer(queue).log_internal_errors(false);
    match as_json {
        true => log.with(lines.json().flatten_event(true)).with(&BACKLOG).init(),
        false => log.with(lines).with(&BACKLOG).init(),
    }
}

/// Logs at the level among the cluster's dynamic settings, or else at the node's own.
pub fn follow(values: &Values) {
    let Some(&(mut level, ref handle)) = LEVEL.get() else { return };
    values.get(LOG_LEVEL).inspect(|it| level.set(it));
    handle.reload(filter(level)).expect("the log lasts as long as the process");
}

/// Libraries log no details, since those may hold the headers of requests, and so credentials.
/// No level silences the audit log.
fn filter(level: Level) -> Targets {
    Targets::new()
        .with_default(level.min(Level::INFO))
        .with_target("hawser", level)
        .with_target("audit", Level::INFO)
}

/// Escapes each log event into one line. Every call to `write` is given one whole event.
struct Escaping<W>(W);

impl<W: Write> Write for Escaping<W> {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let line = escape_line(String::from_utf8_lossy(event).trim_end_matches('\n')) + "\n";
        let outcome = self.0.write_all(line.as_bytes());
        BACKLOG.note_written();
        outcome.map(|()| event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Call it before anything that the audit log tells of is done or answered. It costs nothing unless
/// that log has new lines.
pub fn await_audit() {
    BACKLOG.await_audit(dropped_lines);
}

/// Gives what is queued a second to be written. Later lines are lost.
pub fn finish() {
    AUDIT.get().inspect(|it| it.end_interval());
    // Holding the lock makes a second thread that panics wait until the first one's message is
    // written.
    *WRITER.lock() = None;
}

pub fn dropped_lines() -> u64 {
    DROPPED.get().map_or(0, |counter| counter.dropped_lines() as u64)
}
