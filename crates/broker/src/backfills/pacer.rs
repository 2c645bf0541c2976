//! Decides how fast history may be copied, from how long live writes are waiting.
//!
//! # Invariant
//!
//! The rate never falls below a floor, and live traffic is no part of it. So every backfill ends,
//! however busy its partition is.

use std::time::Duration;

use crate::clock::TICK;

const FLOOR_BYTES_PER_S: f64 = 16e6;
const FIRST_BYTES_PER_S: f64 = 200e6;
const CEILING_BYTES_PER_S: f64 = 2e9;
const SPEED_UP: f64 = 1.05;
const SLOW_DOWN: f64 = 0.85;

/// Live writes may wait this much longer than when nothing is copied, and `SLACK` more.
const TOLERANCE: f64 = 1.2;
const SLACK: Duration = Duration::from_millis(1);

/// The share of a tick's wait that goes into the average, without and with copying. The second
/// lets the pacer get used to a load that has risen for other reasons.
const CALM_WEIGHT: f64 = 0.05;
const BUSY_WEIGHT: f64 = 0.002;

pub struct Pacer {
    bytes_per_s: f64,
    /// What may still be fetched, and served. A chunk may overdraw it.
    fetch_allowance: f64,
    serve_allowance: f64,
    has_copied: bool,
    /// The waits seen in this tick.
    total_wait: Duration,
    waits: u32,
    calm_wait_s: Option<f64>,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            bytes_per_s: FIRST_BYTES_PER_S,
            fetch_allowance: 0.0,
            serve_allowance: 0.0,
            has_copied: false,
            total_wait: Duration::ZERO,
            waits: 0,
            calm_wait_s: None,
        }
    }
}

impl Pacer {
    /// A live write waited this long for its disk, or for its commit.
    pub fn observe(&mut self, wait: Duration) {
        self.total_wait += wait;
        self.waits += 1;
    }

    pub fn may_fetch(&self) -> bool {
        self.fetch_allowance > 0.0
    }

    pub fn may_serve(&self) -> bool {
        self.serve_allowance > 0.0
    }

    pub fn fetched(&mut self, bytes: usize) {
        self.fetch_allowance -= bytes as f64;
        self.has_copied = true;
    }

    pub fn served(&mut self, bytes: usize) {
        self.serve_allowance -= bytes as f64;
        self.has_copied = true;
    }

    pub fn tick(&mut self) {
        let is_held_back = !self.may_fetch() || !self.may_serve();
        let is_copying = std::mem::take(&mut self.has_copied) || is_held_back;
        let hurts = self.take_wait(is_copying);
        if is_copying && hurts {
            self.bytes_per_s = (self.bytes_per_s * SLOW_DOWN).max(FLOOR_BYTES_PER_S);
        } else if is_held_back || self.bytes_per_s < FIRST_BYTES_PER_S {
            self.bytes_per_s = (self.bytes_per_s * SPEED_UP).min(CEILING_BYTES_PER_S);
        }
        let share = self.bytes_per_s * TICK.as_secs_f64();
        self.fetch_allowance = (self.fetch_allowance + share).min(share);
        self.serve_allowance = (self.serve_allowance + share).min(share);
    }

    /// Whether this tick's live writes waited longer than they should.
    fn take_wait(&mut self, is_copying: bool) -> bool {
        let total = std::mem::take(&mut self.total_wait);
        let Some(wait) = total.checked_div(std::mem::take(&mut self.waits)) else { return false };
        let wait = wait.as_secs_f64();
        let calm = self.calm_wait_s.get_or_insert(wait);
        *calm += (wait - *calm) * if is_copying { BUSY_WEIGHT } else { CALM_WEIGHT };
        wait > *calm * TOLERANCE + SLACK.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Copies flat out for ten seconds while live writes wait `wait_ms`. Returns the last rate.
    fn copy_while_writes_wait(wait_ms: u64) -> f64 {
        let mut pacer = Pacer::default();
        pacer.observe(Duration::from_millis(2));
        pacer.tick();
        for _ in 0..200 {
            while pacer.may_fetch() {
                pacer.fetched(1 << 20);
            }
            pacer.observe(Duration::from_millis(wait_ms));
            pacer.tick();
        }
        pacer.bytes_per_s
    }

    #[test]
    fn backfill_takes_what_is_spare() {
        assert_eq!(copy_while_writes_wait(2), CEILING_BYTES_PER_S);
    }

    #[test]
    fn backfill_yields_to_live_writes_but_never_stops() {
        assert_eq!(copy_while_writes_wait(50), FLOOR_BYTES_PER_S);
    }
}
