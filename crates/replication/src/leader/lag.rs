//! Measures a follower's lag: how long after its leader it fsyncs the same records.
//!
//! # Invariant
//!
//! The clock starts only when the leader has fsynced the records. It restarts whenever the follower
//! is *excused*, which happens while its broker is overloaded but making progress. So a follower is
//! never blamed for a delay that the leader shares, nor for a backlog that it is working through,
//! and the follower of an idle partition is never late.

use std::time::Duration;

use hawser_model::{Instant, Offset};

/// A follower is late when its lag exceeds this multiple of its usual lag. That limit is at least
/// the replica lag time, and at most this multiple of it.
const TOLERANCE: u32 = 4;

#[derive(Debug, Default)]
pub struct Lag {
    /// An offset that the leader has fsynced and the follower has not, and when that was first
    /// seen.
    owed: Option<(Offset, Instant)>,
    excused_at: Instant,
    /// How long the follower took to reach the last `owed` offset, including any excused time.
    last: Option<Duration>,
    usual: Duration,
}

impl Lag {
    pub fn excuse(&mut self, at: Instant) {
        self.excused_at = at;
    }

    pub fn observe(&mut self, own: Option<Offset>, leaders: Option<Offset>, now: Instant) {
        let unexcused = self.current(now);
        if let Some((_, since)) = self.owed.take_if(|(owed, _)| own >= Some(*owed)) {
            self.last = Some(now - since);
            self.usual = (self.usual * 7 + unexcused) / 8;
        }
        if own >= leaders {
            self.owed = None;
        } else if self.owed.is_none() {
            self.owed = leaders.map(|offset| (offset, now));
        }
    }

    pub fn current(&self, now: Instant) -> Duration {
        self.owed.map_or(Duration::ZERO, |(_, since)| now - since.max(self.excused_at))
    }

    pub fn last(&self) -> Option<Duration> {
        self.last
    }

    pub fn is_late(&self, timeout: Duration, now: Instant) -> bool {
        self.current(now) > (self.usual * TOLERANCE).clamp(timeout, timeout * TOLERANCE)
    }
}
