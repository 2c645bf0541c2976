//! Lets a leader finish its writes before it ends a move that drops its own replica.
//!
//! That replica is deleted in the change that elects its successor, so it would never learn what has
//! become of its last batches. A producer without idempotence would send them again.
//!
//! # Invariant
//!
//! A move holds up new batches once. It ends behind the leader's last commit, unless a fault keeps that from
//! coming, or the controller from answering.

use std::time::Duration;

use hawser_model::metadata::Replica;
use hawser_model::{Instant, Offset, ReplicaId};

use super::Leader;
use crate::Log;

/// A last commit that takes this many stall timeouts has met a fault.
pub const TIMEOUTS_FOR_LAST_COMMIT: u32 = 4;

const WAIT_FOR_CONTROLLER: Duration = Duration::from_secs(1);

/// No producer's batch is taken while it is `Committing` or `Finished`.
#[derive(Clone, Copy, Debug, Default)]
pub enum WindDown {
    #[default]
    NotBegun,
    /// `end` is behind the last batch that was taken.
    Committing {
        end: Offset,
        until: Instant,
    },
    Finished {
        until: Instant,
    },
    /// Batches are taken again, since the move has not ended in time.
    GivenUp,
}

impl Leader {
    /// Whether producers must wait for this leader's successor.
    pub fn is_winding_down(&self) -> bool {
        matches!(self.wind_down, WindDown::Committing { .. } | WindDown::Finished { .. })
    }

    /// Whether it is winding down for a successor on another disk of its own broker.
    pub fn is_changing_disks(&self) -> bool {
        let partition = &self.confirmed;
        let succeeds = |it: &Replica| {
            partition.replica(self.replica_id).is_some_and(|own| own.node == it.node)
                && partition.moving.as_ref().is_some_and(|moving| moving.target.contains(&it.id))
        };
        self.is_winding_down() && partition.in_sync().any(succeeds)
    }

    /// Whether this follower is being sent batches, and has yet to be sent the last.
    pub fn owes_batches(&self, log: &Log, follower: ReplicaId) -> bool {
        let peer = self.peers.iter().find(|it| it.replica.id == follower && it.is_in_sync());
        peer.and_then(|it| it.subscription.as_ref()?.sent()).is_some_and(|sent| sent < log.end())
    }

    /// Whether a move that is otherwise `ready` may end now. `timeout` is the stall timeout.
    pub(super) fn winds_down(
        &mut self,
        ready: bool,
        log: &Log,
        timeout: Duration,
        now: Instant,
    ) -> bool {
        let is_dropped = self.confirmed.is_ready_to_shrink()
            && self
                .confirmed
                .moving
                .as_ref()
                .is_some_and(|it| !it.target.contains(&self.replica_id));
        if !is_dropped {
            self.wind_down = WindDown::NotBegun;
            return ready;
        }
        if ready && matches!(self.wind_down, WindDown::NotBegun) {
            let until = now + timeout * TIMEOUTS_FOR_LAST_COMMIT;
            self.wind_down = WindDown::Committing { end: log.end(), until };
        }
        let can_commit = self.meets_min_isr() && !self.is_cut_off();
        self.wind_down = match self.wind_down {
            WindDown::Committing { end, .. } if end <= log.committed() => {
                WindDown::Finished { until: now + WAIT_FOR_CONTROLLER }
            }
            WindDown::Committing { until, .. } if now >= until || !can_commit => WindDown::GivenUp,
            WindDown::Finished { until } if now >= until => WindDown::GivenUp,
            unchanged => unchanged,
        };
        ready && !matches!(self.wind_down, WindDown::Committing { .. })
    }
}
