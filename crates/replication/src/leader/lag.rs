//! How long one copy's disk trails another's.
//!
//! # Invariant
//!
//! The clock starts only when the other copy has the records on disk. So a copy is never blamed
//! for a delay that they share, and an idle one is never late.

use std::time::Duration;

use hawser_model::{Instant, Offset};

/// A copy is late at this many times its usual lag, between the timeout and as many times that.
const TOLERANCE: u32 = 4;

#[derive(Debug, Default)]
pub struct Lag {
    /// What the other copy had, and since when.
    owed: Option<(Offset, Instant)>,
    /// How long the last debt took to settle.
    last: Option<Duration>,
    usual: Duration,
}

impl Lag {
    pub fn observe(&mut self, own: Option<Offset>, other: Option<Offset>, now: Instant) {
        if let Some((_, since)) = self.owed.take_if(|(owed, _)| own >= Some(*owed)) {
            self.last = Some(now - since);
            self.usual = (self.usual * 7 + (now - since)) / 8;
        }
        if own >= other {
            self.owed = None;
        } else if self.owed.is_none() {
            self.owed = other.map(|offset| (offset, now));
        }
    }

    pub fn current(&self, now: Instant) -> Duration {
        self.owed.map_or(Duration::ZERO, |(_, since)| now - since)
    }

    pub fn last(&self) -> Option<Duration> {
        self.last
    }

    pub fn is_late(&self, timeout: Duration, now: Instant) -> bool {
        self.current(now) > (self.usual * TOLERANCE).clamp(timeout, timeout * TOLERANCE)
    }
}
