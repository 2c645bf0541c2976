//! Tells the generations that are expiring from those that are there to stay.
//!
//! Under one retention, a generation's segments expire one after another, and its files are then free
//! without a copy. So its waste is left alone until it is *calm*: it has lost no segment for twice as long
//! as its segments are staggered. That needs no knowledge of why they go, whether by age, by size, by
//! tiering or by an order.
//!
//! # Invariant
//!
//! A generation that nothing changes is calm within [`LONGEST_PATIENCE`].

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::Instant;

use crate::catalog::{Generation, Survey};
use crate::name::JournalId;
use crate::options::Options;

const LONGEST_PATIENCE: Duration = Duration::from_hours(1);

#[derive(Default)]
pub struct Calm {
    /// By each generation's last file.
    watches: BTreeMap<JournalId, Watch>,
    observed_at: Instant,
    /// The last file of the generation that loses its segments to sorting, which is no reason to wait again.
    pub being_sorted: Option<JournalId>,
}

#[derive(Clone, Copy)]
struct Watch {
    segments: u64,
    calm_at: Instant,
}

impl Calm {
    pub fn observe(&mut self, survey: &Survey, options: &Options, now: Instant) {
        let watch = |generation: &Generation| {
            let Generation { last, segments, stagger, .. } = *generation;
            let earlier = self.watches.get(&last).copied();
            let holds = |it: &Watch| it.segments == segments || self.being_sorted == Some(last);
            let patience = (2 * stagger.min(LONGEST_PATIENCE / 2)).max(options.least_sort_delay());
            let calm_at = earlier.filter(holds).map_or(now + patience, |it| it.calm_at);
            (last, Watch { segments, calm_at })
        };
        (self.watches, self.observed_at) = (survey.generations.iter().map(watch).collect(), now);
    }

    pub fn holds(&self, generation: &Generation) -> bool {
        self.watches.get(&generation.last).is_some_and(|it| it.calm_at <= self.observed_at)
    }

    /// When the next generation becomes calm.
    pub fn next_at(&self) -> Option<Instant> {
        self.watches.values().map(|it| it.calm_at).filter(|&it| it > self.observed_at).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_generation_that_loses_a_segment_must_calm_down_again_unless_it_is_being_sorted() {
        const STAGGER: Duration = Duration::from_secs(60);
        let last = JournalId(7);
        for being_sorted in [None, Some(last)] {
            let mut calm = Calm { being_sorted, ..Calm::default() };
            let calm_with = [(0, 9), (1, 9), (2, 9), (3, 8), (5, 8)].map(|(time, segments)| {
                let generation =
                    Generation { last, segments, stagger: STAGGER, ..Default::default() };
                let survey = Survey { generations: vec![generation], ..Survey::default() };
                calm.observe(&survey, &Options::default(), Instant::default() + STAGGER * time);
                calm.holds(&generation)
            });
            assert_eq!(calm_with, [false, false, true, being_sorted.is_some(), true]);
        }
    }
}
