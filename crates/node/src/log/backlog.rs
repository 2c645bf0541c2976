//! Lets a thread wait until the audit log's lines have left the process, so that a kill cannot lose them.
//!
//! # Invariant
//!
//! The waits of one interval take about [`MOST_WAIT`] in all, however slow standard error is.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tracing::{Event, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

/// Far less than it takes to be fenced.
const MOST_WAIT: Duration = Duration::from_millis(250);

/// As a layer, it must come after the one that queues the lines.
pub struct Backlog {
    lines: AtomicU64,
    audit_lines: AtomicU64,
    /// Nobody need wait for these again.
    awaited_audit_lines: AtomicU64,
    progress: Mutex<Progress>,
    has_progressed: Condvar,
}

struct Progress {
    written_lines: u64,
    waited: Duration,
}

impl Backlog {
    pub const fn new() -> Self {
        Self {
            lines: AtomicU64::new(0),
            audit_lines: AtomicU64::new(0),
            awaited_audit_lines: AtomicU64::new(0),
            progress: Mutex::new(Progress { written_lines: 0, waited: Duration::ZERO }),
            has_progressed: Condvar::new(),
        }
    }

    /// Call it before a line is queued.
    pub fn note_line(&self) {
        self.lines.fetch_add(1, SeqCst);
    }

    pub fn note_written(&self) {
        self.progress.lock().written_lines += 1;
        self.has_progressed.notify_all();
    }

    pub fn end_interval(&self) {
        self.progress.lock().waited = Duration::ZERO;
    }

    pub fn await_audit(&self, dropped_lines: impl Fn() -> u64) {
        let due = self.audit_lines.load(SeqCst);
        if due <= self.awaited_audit_lines.load(SeqCst) {
            return;
        }
        let (lines, began) = (self.lines.load(SeqCst), Instant::now());
        let mut progress = self.progress.lock();
        let time_left = MOST_WAIT.saturating_sub(progress.waited);
        let is_behind = |it: &mut Progress| it.written_lines + dropped_lines() < lines;
        self.has_progressed.wait_while_for(&mut progress, is_behind, time_left);
        progress.waited += began.elapsed();
        self.awaited_audit_lines.fetch_max(due, SeqCst);
    }
}

impl<S: Subscriber> Layer<S> for &'static Backlog {
    fn on_event(&self, event: &Event, _: Context<S>) {
        if event.metadata().target().starts_with("audit") {
            self.audit_lines.fetch_add(1, SeqCst);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_takes_nothing_is_waited_for_only_once_in_an_interval() {
        let (backlog, began) = (Backlog::new(), Instant::now());
        for _ in 0..400 {
            backlog.note_line();
            backlog.audit_lines.fetch_add(1, SeqCst);
            backlog.await_audit(|| 0);
        }
        assert!((MOST_WAIT..100 * MOST_WAIT).contains(&began.elapsed()));
    }
}
