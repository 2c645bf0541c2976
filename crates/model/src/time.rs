//! Time as a value. State machines never read a clock: the time is passed in with each event.

use std::ops::{Add, Sub};
use std::time::Duration;

use crate::number;

number! {
    /// Microseconds on a process's monotonic clock. Meaningless to any other process.
    Instant(u64), "{}us"
}

number! {
    /// Milliseconds since 1970.
    Timestamp(i64), "{}"
}

/// Both of this machine's clocks, read together.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub instant: Instant,
    /// The wall clock may be wrong by years, so nothing may expire by it. See
    /// [`ClusterNow`](crate::ClusterNow).
    pub wall: Timestamp,
}

impl Timestamp {
    /// Nothing is older than this, so nothing has expired by this time.
    pub const MIN: Self = Self(i64::MIN);

    pub fn distance(self, other: Self) -> Duration {
        Duration::from_millis(self.0.abs_diff(other.0))
    }

    /// Negative if `other` is the later one.
    pub fn millis_after(self, other: Self) -> i64 {
        self.0.saturating_sub(other.0)
    }

    pub fn plus_millis(self, millis: i64) -> Self {
        Self(self.0.saturating_add(millis))
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Sub for Timestamp {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0).try_into().unwrap_or(0))
    }
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_millis().try_into().unwrap_or(i64::MAX)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_millis().try_into().unwrap_or(i64::MAX)))
    }
}
