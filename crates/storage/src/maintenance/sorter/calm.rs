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
}

#[derive(Clone, Copy)]
struct Watch {
    first: JournalId,
    segments: u64,
    calm_at: Instant,
}

impl Calm {
    pub fn observe(&mut self, survey: &Survey, options: &Options, now: Instant) {
        let watch = |generation: &Generation| {
            let Generation { first, last, segments, stagger, .. } = *generation;
            let earlier = self.watches.get(&last).copied();
            // Sorting takes the oldest files first, and is no reason to wait again.
            let holds =
                |it: &Watch| it.segments == segments || it.calm_at <= now && it.first < first;
            let patience = (2 * stagger.min(LONGEST_PATIENCE / 2)).max(options.least_sort_delay());
            let calm_at = earlier.filter(holds).map_or(now + patience, |it| it.calm_at);
            (last, Watch { first, segments, calm_at })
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
