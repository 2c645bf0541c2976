//! Notices rounds that take much longer than this disk's rounds can.

use std::time::Duration;

use hawser_model::Instant;

/// Spinning disks and distant ones are slow without being strained.
const TIMES_THE_QUICKEST: u32 = 4;

#[derive(Default)]
pub struct SlowCommitDetector {
    group_commit_began_at: Option<Instant>,
    quickest: Option<Duration>,
}

impl SlowCommitDetector {
    /// The lane is run again as soon as a round is done, so the next call tells how long it took.
    pub fn note_group_commit(&mut self, began_at: Instant) {
        self.group_commit_began_at = Some(began_at);
    }

    /// Whether a round has just ended that took this much longer than it should.
    pub fn was_slow(&mut self, now: Instant, excess: Duration) -> bool {
        let Some(took) = self.group_commit_began_at.take().map(|at| now - at) else { return false };
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |it| it.min(took)));
        took >= quickest * TIMES_THE_QUICKEST + excess
    }
}
