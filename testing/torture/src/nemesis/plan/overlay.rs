//! Lays wrong clocks and shortages over a schedule, at any point of its other faults.
//!
//! # Invariant
//!
//! At most one clock is wrong at a time. Nothing is awaited during a shortage. The schedule's own
//! steps keep their order, so a seed has the same kills, cuts and lost disks as it has without
//! this.

use std::time::Duration;

use rand::Rng;

use super::{Planner, Step};
use crate::nemesis::Fault;

const DAY_SECONDS: i64 = 24 * 60 * 60;
const CLOCK_ERRORS_SECONDS: [i64; 8] =
    [3, 20, 600, DAY_SECONDS / 2, 2 * DAY_SECONDS, 10 * DAY_SECONDS, 400 * DAY_SECONDS, 1 << 29];
/// None at all, too few to run, and about as many as a node has open.
const OPEN_FILE_LIMITS: [u64; 3] = [0, 20, 150];

impl Planner {
    /// Some seeds get each kind and others do not, so that no kind can hide what another finds.
    pub(super) fn overlay(&mut self, rounds: u32) {
        if self.rng.random_ratio(2, 3) {
            self.wrong_clocks();
        }
        if self.rng.random_ratio(1, 2) {
            (0..rounds.div_ceil(4)).for_each(|_| self.shortage());
        }
    }

    /// One that would be put right after the last step stays wrong for good.
    fn wrong_clocks(&mut self) {
        let mut place = self.rng.random_range(0..10);
        while place < self.steps.len() {
            let node = self.victims()[0];
            let ahead_seconds = self.pick(&CLOCK_ERRORS_SECONDS) * self.pick(&[1, -1]);
            let fault = Fault::WrongClock { node, ahead_seconds };
            self.steps.insert(place, Step::Inject(fault.clone()));
            place += 1 + self.pick(&[1, 3, 3, 10, 10, 20, 1_000]);
            if place < self.steps.len() {
                self.steps.insert(place, Step::Lift(fault));
            }
            place += self.rng.random_range(1..10);
        }
    }

    fn shortage(&mut self) {
        let node = self.victims()[0];
        let fault = match self.rng.random() {
            true => Fault::FewOpenFiles { node, most: self.pick(&OPEN_FILE_LIMITS) },
            false => Fault::Flood(node),
        };
        let lasts = Step::Sleep(Duration::from_millis(self.rng.random_range(500..3_500)));
        let place = self.rng.random_range(0..=self.steps.len());
        self.steps.splice(place..place, [Step::Inject(fault.clone()), lasts, Step::Lift(fault)]);
    }
}
