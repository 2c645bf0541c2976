//! Tells a controller that writes nothing from one that writes slowly.
//!
//! A controller answers from memory, so being heard does not show that it could help to commit or
//! to elect. Each one watches its own store, and the leader watches each follower's log as well.
//!
//! # Invariant
//!
//! A stall is only reported. It changes no vote, commit or leadership.

use std::time::Duration;

use hawser_model::Instant;

/// Far longer than an fsync on a busy disk that works.
const STALLED_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct StallWatch {
    /// Since when there has been something to write, and nothing has been written.
    waiting_since: Option<Instant>,
    is_stalled: bool,
}

impl StallWatch {
    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub fn note_progress(&mut self) {
        self.waiting_since = None;
    }

    /// Returns whether a stall has just begun or ended.
    pub fn observe(&mut self, now: Instant, has_work: bool) -> bool {
        self.waiting_since = has_work.then(|| self.waiting_since.unwrap_or(now));
        let is_stalled = self.waiting_since.is_some_and(|since| now - since > STALLED_AFTER);
        std::mem::replace(&mut self.is_stalled, is_stalled) != is_stalled
    }
}
