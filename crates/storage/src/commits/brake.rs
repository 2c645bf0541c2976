//! Slows the journal of a disk that would otherwise fill with waste, so that sorting gets the
//! bandwidth to free it. Producers are then slowed before they would be refused.
//!
//! # Invariant
//!
//! While the brake is on, the journal takes a fixed share of the remaining space in each tick. So it
//! slows until sorting frees as much as it writes. No group commit waits long enough to look stalled.

use hawser_model::Instant;

use crate::options::Options;

/// At the permitted rate the remaining space would last for this many ticks.
const TICKS_TO_FULL: f64 = 20.0;
const LONGEST_WAIT_TICKS: f64 = 0.4;

#[derive(Default)]
pub struct Brake {
    /// What is free beyond the reserve. `None` unless sorting has much waste to free.
    pub remaining_bytes: Option<u64>,
    pub until: Instant,
    last_began_at: Instant,
    is_near: bool,
}

impl Brake {
    pub fn note_commit(&mut self, began_at: Instant, bytes: u64, options: &Options) {
        let Some(remaining_bytes) = self.remaining_bytes else { return };
        let ticks = TICKS_TO_FULL * bytes as f64 / remaining_bytes.max(1) as f64;
        self.until = began_at + options.tick.mul_f64(ticks.min(LONGEST_WAIT_TICKS));
        let since_last = began_at - std::mem::replace(&mut self.last_began_at, began_at);
        self.is_near = 2 * (self.until - began_at) >= since_last;
    }

    /// Whether writes come at half of the permitted rate or more. A large disk can have much waste, and yet
    /// space for hours.
    pub fn is_holding(&self) -> bool {
        self.remaining_bytes.is_some() && self.is_near
    }
}
