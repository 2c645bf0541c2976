//! How long a follower's disk trails its leader's.
//!
//! # Invariant
//!
//! The clock starts only when the leader has the records on disk, and starts again whenever the
//! follower is excused. So it is never blamed for a delay that they share, nor for a queue that it
//! is working through, and an idle one is never late.

use std::time::Duration;

use hawser_model::{Instant, Offset};

/// A replica is late at this many times its usual lag, between the timeout and as many times that.
const TOLERANCE: u32 = 4;

#[derive(Debug, Default)]
pub struct Lag {
    /// What the leader had, and since when.
    owed: Option<(Offset, Instant)>,
    excused_at: Instant,
    /// How long the last debt took to settle, excused or not.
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
