//! The delays that a machine has whatever its background work does.
//!
//! # Invariant
//!
//! They are forgotten only when calmer intervals have taken their place, and not with time.

use std::collections::VecDeque;
use std::time::Duration;

const INTERVALS: usize = 32;
/// A delay that nobody minds.
const HARMLESS: Duration = Duration::from_millis(3);
/// Longer delays are never put down to noise.
pub const GRAVE: Duration = Duration::from_millis(33);
/// A machine is jittery if so many of the intervals had a long delay.
const JITTERY_INTERVALS: usize = 2;
const LONG_DELAY: Duration = Duration::from_millis(6);

/// The longest delay of each of the last intervals in which no limit was being tried.
#[derive(Default)]
pub struct Noise(VecDeque<Duration>);

impl Noise {
    pub fn learn(&mut self, delay: Duration) {
        self.0.truncate(INTERVALS - 1);
        self.0.push_front(delay);
    }

    /// Half as much again as three intervals in four stay under.
    pub fn tolerated(&self) -> Duration {
        let mut delays = Vec::from(self.0.clone());
        delays.sort_unstable();
        let usual = delays.get(delays.len() * 3 / 4).copied().unwrap_or_default();
        GRAVE.min(HARMLESS + usual.min(GRAVE) * 3 / 2)
    }

    pub fn is_jittery(&self) -> bool {
        self.0.iter().filter(|&&it| it > LONG_DELAY).count() >= JITTERY_INTERVALS
    }
}
