//! Lets a leader finish its writes before it ends a move that drops its own replica.
//!
//! That replica is deleted in the change that elects its successor, so it would never learn what has
//! become of its last batches. A producer without idempotence would send them again.
//!
//! # Invariant
//!
//! A move holds up new batches once, and for no longer than [`LONGEST_WIND_DOWN`].

use std::time::Duration;

use hawser_model::{Instant, Offset};

use super::Leader;
use crate::Log;

/// Time for one commit, and for the controller's answer.
const LONGEST_WIND_DOWN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub enum WindDown {
    #[default]
    NotBegun,
    /// No producer's batch is taken. `end` is behind the last that was.
    UnderWay { end: Offset, until: Instant },
    /// Batches are taken again, since the move has not ended in time.
    GivenUp,
}

impl Leader {
    /// Whether producers must wait for this leader's successor.
    pub fn is_winding_down(&self) -> bool {
        matches!(self.wind_down, WindDown::UnderWay { .. })
    }

    /// Whether a move that is otherwise `ready` may end now.
    pub(super) fn winds_down(&mut self, ready: bool, log: &Log, now: Instant) -> bool {
        let is_dropped = self.confirmed.is_ready_to_shrink()
            && self
                .confirmed
                .moving
                .as_ref()
                .is_some_and(|it| !it.target.contains(&self.replica_id));
        self.wind_down = match self.wind_down {
            _ if !is_dropped => WindDown::NotBegun,
            WindDown::NotBegun if ready => {
                WindDown::UnderWay { end: log.end(), until: now + LONGEST_WIND_DOWN }
            }
            WindDown::UnderWay { until, .. } if now >= until => WindDown::GivenUp,
            unchanged => unchanged,
        };
        ready && !matches!(self.wind_down, WindDown::UnderWay { end, .. } if log.committed() < end)
    }
}
