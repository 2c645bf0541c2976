//! Measures a follower's lag: how long after its leader it fsyncs the same records.
//!
//! # Invariant
//!
//! The clock starts only when the leader has fsynced the records. So a follower is never blamed for a
//! delay that the leader shares, and the follower of an idle partition is never late.

use std::time::Duration;

use hawser_model::{Instant, Offset};

#[derive(Debug, Default)]
pub struct Lag {
    /// An offset that the leader has fsynced and the follower has not, and when that was first
    /// seen.
    owed: Option<(Offset, Instant)>,
    /// How long the follower took to reach the last `owed` offset.
    last: Option<Duration>,
}

impl Lag {
    /// Returns the lag if this has ended a measurement.
    pub fn observe(
        &mut self,
        own: Option<Offset>,
        leaders: Option<Offset>,
        now: Instant,
    ) -> Option<Duration> {
        let paid = self.owed.take_if(|(owed, _)| own >= Some(*owed));
        let measured = paid.map(|(_, since)| now - since);
        self.last = measured.or(self.last);
        if own >= leaders {
            self.owed = None;
        } else if self.owed.is_none() {
            self.owed = leaders.map(|offset| (offset, now));
        }
        measured
    }

    pub fn current(&self, now: Instant) -> Duration {
        self.owed.map_or(Duration::ZERO, |(_, since)| now - since)
    }

    pub fn last(&self) -> Option<Duration> {
        self.last
    }

    pub fn is_late(&self, timeout: Duration, now: Instant) -> bool {
        self.current(now) > timeout
    }
}
