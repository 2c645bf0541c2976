//! The only source of chance in a simulation.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

pub struct Dice(SmallRng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    pub fn seed(&mut self) -> u64 {
        self.0.random()
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    pub fn number<T: rand::distr::uniform::SampleUniform + PartialOrd>(
        &mut self,
        range: RangeInclusive<T>,
    ) -> T {
        self.0.random_range(range)
    }

    /// Each doubling within the range is about as likely as any other, so small and large values
    /// are both common.
    pub fn size(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (least, most) = range.into_inner();
        let scale = self.number(least.max(1).ilog2()..=most.max(1).ilog2());
        self.number(least.max(1 << scale).min(most)..=most.min((2 << scale) - 1))
    }

    /// Spread as [`Self::size`] is.
    pub fn time(&mut self, range: Range<Duration>) -> Duration {
        let (least, most) = (range.start.as_micros() as u64, range.end.as_micros() as u64);
        Duration::from_micros(self.size(least..=most))
    }

    pub fn pick<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        choices.into_iter().choose(&mut self.0)
    }

    pub fn one_of<T, const N: usize>(&mut self, choices: [T; N]) -> T {
        self.pick(choices).expect("there is a choice")
    }

    pub fn shuffled<T>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items: Vec<T> = items.into_iter().collect();
        items.shuffle(&mut self.0);
        items
    }
}
