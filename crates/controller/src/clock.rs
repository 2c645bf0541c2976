//! The controller's own sense of time.
//!
//! # Invariant
//!
//! It stands still while this process is paused or starved, so that nobody else is blamed for that.

use std::time::Duration;

use hawser_model::Instant;

/// How much later than it asked a step may come before the controller counts itself as paused.
const LATENESS_TOLERATED: Duration = Duration::from_millis(100);

pub struct AwakeClock {
    asleep: Duration,
    /// By the shell's clock.
    expected_by: Instant,
    last_read: Instant,
}

impl AwakeClock {
    pub fn new(now: Instant) -> Self {
        Self { asleep: Duration::ZERO, expected_by: now, last_read: now }
    }

    /// Takes the shell's time, and gives ours.
    pub fn read(&mut self, now: Instant) -> Instant {
        self.asleep += now - (self.expected_by + LATENESS_TOLERATED);
        self.last_read = Instant::default() + (now - (Instant::default() + self.asleep));
        self.last_read
    }

    pub fn last_read(&self) -> Instant {
        self.last_read
    }

    /// Takes our time, and gives the shell's.
    pub fn set_alarm(&mut self, awake: Instant) -> Instant {
        self.expected_by = awake + self.asleep;
        self.expected_by
    }
}
