//! What is to happen, and when.
//!
//! # Invariant
//!
//! Time never goes back, and what is due at one moment happens in the order of its scheduling.

use std::collections::BTreeMap;
use std::time::Duration;

/// How long the simulation has run.
pub type Time = Duration;

/// The true wall-clock time when a simulation begins.
pub const FIRST_WALL_MILLIS: i64 = 1_800_000_000_000;

pub const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub struct Agenda<T> {
    now: Time,
    scheduled: u64,
    items: BTreeMap<(Time, u64), T>,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { now: Time::ZERO, scheduled: 0, items: BTreeMap::new() }
    }
}

impl<T> Agenda<T> {
    pub fn now(&self) -> Time {
        self.now
    }

    pub fn schedule(&mut self, at: Time, item: T) {
        self.scheduled += 1;
        self.items.insert((at.max(self.now), self.scheduled), item);
    }

    /// Moves time on to the next item, or to `limit` if none is due by then.
    pub fn next(&mut self, limit: Time) -> Option<T> {
        let due = self.items.first_entry().filter(|entry| entry.key().0 <= limit);
        self.now = due.as_ref().map_or(limit.max(self.now), |entry| entry.key().0);
        due.map(|entry| entry.remove())
    }
}
