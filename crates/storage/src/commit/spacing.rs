//! Spaces group commits out on a device that is short of operations.
//!
//! A rented volume serves requests at full speed until its allowance is used up, and then stalls.
//! So each stall widens the least time from one group commit to the next, and that time shrinks
//! again while there is none. It settles where the device is stalled for a small share of the time.

use std::time::Duration;

/// A group commit has stalled for as long as it exceeds twice the usual time and this margin.
const MARGIN: Duration = Duration::from_millis(4);
/// The gap grows by a stall divided by this.
const STALL_DIVISOR: u32 = 8;
/// Without stalls the gap shrinks to about a third in this time.
const MEMORY: Duration = Duration::from_secs(10);
const WIDEST: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Spacing {
    gap: Duration,
    /// An estimate of the median time of a group commit.
    usual: Option<Duration>,
    last_began_at: Duration,
}

impl Spacing {
    pub fn note_group_commit(&mut self, began_at: Duration, ended_at: Duration) {
        let took = ended_at - began_at;
        let usual = self.usual.unwrap_or(took);
        let step = usual / 32 + Duration::from_micros(1);
        self.usual = Some(if took > usual { usual + step } else { usual.saturating_sub(step) });
        let kept = (-(began_at - self.last_began_at).div_duration_f64(MEMORY)).exp();
        let stall = took.saturating_sub(2 * usual + MARGIN);
        self.gap = (self.gap.mul_f64(kept) + stall / STALL_DIVISOR).min(WIDEST);
        self.last_began_at = began_at;
    }

    pub fn gap(&self) -> Duration {
        self.gap
    }

    /// How long to wait before the next group commit.
    pub fn rest(&self, now: Duration) -> Duration {
        (self.last_began_at + self.gap).saturating_sub(now)
    }
}
