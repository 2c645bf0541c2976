//! Delays a replica's next pass for the sake of a purge, which needs every replica to be as clean as
//! this one. Without a pause, one that is always a goal behind would keep all from ever purging.
//!
//! # Invariant
//!
//! A pause is limited, and there is only one for each advance of the horizon. So a replica that is
//! down, or cannot compact, does not stop the compaction of the others.

use std::time::Duration;

use hawser_model::{Instant, Offset};

use super::CONFIRMED_AFTER;

/// The limit of the first pause. It doubles whenever the slowest replica turns out to need longer.
const FIRST_LIMIT: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct Pause {
    /// The furthest horizon at which a pause has begun.
    horizon: Offset,
    /// When that pause began. `None` once it has reached its limit.
    since: Option<Instant>,
    /// How many pauses for slower replicas have reached their limit.
    expired: u32,
}

impl Pause {
    /// How much longer to wait for the horizon to advance, if at all.
    pub fn for_slower_replicas(&mut self, horizon: Offset, now: Instant) -> Option<Duration> {
        let limit = FIRST_LIMIT.saturating_mul(2_u32.saturating_pow(self.expired));
        let left = limit.saturating_sub(self.length(horizon, now)?);
        if left.is_zero() {
            (self.since, self.expired) = (None, self.expired + 1);
        }
        self.since.and(Some(left))
    }

    /// Whether to wait for the controller to confirm the topic's settings.
    pub fn for_controller(&mut self, horizon: Offset, now: Instant) -> bool {
        self.length(horizon, now).is_some_and(|it| it < CONFIRMED_AFTER)
    }

    fn length(&mut self, horizon: Offset, now: Instant) -> Option<Duration> {
        if horizon > self.horizon {
            (self.horizon, self.since) = (horizon, Some(now));
        }
        // The horizon falls back when a replica stops following.
        self.since.filter(|_| horizon == self.horizon).map(|since| now - since)
    }
}
