//! The controller's own clock, which leaves out the time for which its process was not running.
//!
//! # Invariant
//!
//! The clock stands still while this process is paused or starved of CPU, so that no broker's or
//! controller's timeout expires because of that.

use std::time::Duration;

use hawser_model::Instant;

/// How long after its requested wake-up time a step may come before the controller counts itself as
/// paused.
const LATENESS_TOLERATED: Duration = Duration::from_millis(100);

pub struct AwakeClock {
    asleep: Duration,
    /// When the next step is due, by the process's monotonic clock.
    expected_by: Instant,
    last_read: Instant,
}

impl AwakeClock {
    pub fn new(now: Instant) -> Self {
        Self { asleep: Duration::ZERO, expected_by: now, last_read: now }
    }

    /// Converts the process's monotonic time to this clock's time.
    pub fn read(&mut self, now: Instant) -> Instant {
        self.asleep += now - (self.expected_by + LATENESS_TOLERATED);
        self.last_read = Instant::default() + (now - (Instant::default() + self.asleep));
        self.last_read
    }

    pub fn last_read(&self) -> Instant {
        self.last_read
    }

    /// Notes when the next step is due by this clock, and returns that moment in the process's
    /// monotonic time.
    pub fn set_alarm(&mut self, awake: Instant) -> Instant {
        self.expected_by = awake + self.asleep;
        self.expected_by
    }
}
