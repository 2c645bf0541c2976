//! Judges how short of cores a broker is, from how long its thread waits for one.
//!
//! A write takes about eight turns on cores. Where each is waited for, a longer round answers sooner,
//! since it leaves fewer turns to be taken (`journal/tidewaters-shape.md`).
//!
//! # Invariant
//!
//! A steady wait settles on one level, and one long wait changes nothing.

use std::time::Duration;

/// The wait at which each level begins.
const WAITS: [Duration; 2] = [Duration::from_micros(500), Duration::from_millis(1)];
/// The round that each level wants. With a longer one, the broker would be marked as slow beside others.
const ROUNDS: [Duration; 3] = [Duration::ZERO, Duration::from_millis(8), Duration::from_millis(16)];
/// A level lessens the wait that caused it. So it ends only when that is this many times shorter.
const RELIEF: u32 = 2;
/// Each report is this small a part of the average.
const REPORTS: u32 = 16;
const LONGEST_COUNTED: Duration = Duration::from_millis(4);

#[derive(Default)]
pub struct Scarcity {
    usual_wait: Duration,
    level: usize,
}

impl Scarcity {
    /// The mean wait for each of the turns since the last report.
    pub fn note_wait(&mut self, wait: Duration) {
        self.usual_wait = (self.usual_wait * (REPORTS - 1) + wait.min(LONGEST_COUNTED)) / REPORTS;
        let reached = |wait: Duration| WAITS.iter().filter(|&&it| wait >= it).count();
        self.level = self.level.clamp(reached(self.usual_wait), reached(self.usual_wait * RELIEF));
    }

    pub fn wanted_round(&self) -> Duration {
        ROUNDS[self.level]
    }

    pub fn is_severe(&self) -> bool {
        self.level == WAITS.len()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn stretch_after(scarcity: &mut Scarcity, wait_us: u64, reports: usize) -> u128 {
        (0..reports).for_each(|_| scarcity.note_wait(Duration::from_micros(wait_us)));
        scarcity.wanted_round().as_millis()
    }

    #[test]
    fn rounds_stretch_with_the_wait_and_shrink_only_once_it_is_well_below() {
        let mut scarcity = Scarcity::default();
        let waits_us = [400, 600, 1100, 600, 400, 300, 200];
        assert_eq!(
            waits_us.map(|it| stretch_after(&mut scarcity, it, 50)),
            [0, 8, 16, 16, 8, 8, 0]
        );
    }

    #[test]
    fn one_long_wait_changes_nothing() {
        let mut scarcity = Scarcity::default();
        stretch_after(&mut scarcity, 100, 50);
        assert_eq!(stretch_after(&mut scarcity, 5_000_000, 1), 0);
    }

    #[test]
    fn a_wait_that_varies_by_under_half_changes_the_level_only_upwards() {
        for seed in 0..200 {
            let (mut random, mut scarcity) = (StdRng::seed_from_u64(seed), Scarcity::default());
            let usual_us = random.random_range(2..3000);
            let stretches = Vec::from_iter((0..500).map(|_| {
                stretch_after(&mut scarcity, random.random_range(usual_us * 3 / 5..=usual_us), 1)
            }));
            assert!(stretches.is_sorted(), "seed {seed}");
        }
    }
}
