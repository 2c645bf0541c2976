//! Detects group commits that take much longer than this disk's quickest.

use std::time::Duration;

use hawser_model::Instant;

/// The threshold is relative, because spinning and network disks are slow without being overloaded.
const TIMES_THE_QUICKEST: u32 = 4;

#[derive(Default)]
pub struct SlowCommitDetector {
    group_commit_began_at: Option<Instant>,
    quickest: Option<Duration>,
}

impl SlowCommitDetector {
    /// The work queue runs again as soon as a group commit is done, so the next call to
    /// [`Self::was_slow`] measures how long it took.
    pub fn note_group_commit(&mut self, began_at: Instant) {
        self.group_commit_began_at = Some(began_at);
    }

    /// Whether a group commit has just ended that exceeded the threshold by at least `excess`.
    pub fn was_slow(&mut self, now: Instant, excess: Duration) -> bool {
        let Some(took) = self.group_commit_began_at.take().map(|at| now - at) else { return false };
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |it| it.min(took)));
        took >= quickest * TIMES_THE_QUICKEST + excess
    }
}
