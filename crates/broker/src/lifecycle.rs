//! The phases of the broker's startup and controlled shutdown.
//!
//! # Invariant
//!
//! A disk is marked as cleanly closed only by its very last write. A shutdown waits for the
//! controller and the disks, but never for long. A disk that is left unmarked loses no data: its
//! replicas only become doubtful, and are compared with the other holders before they may lead.

use std::time::Duration;

use hawser_model::Instant;
use hawser_model::metadata::BrokerState;

use crate::disks::Disks;

/// How long the broker waits for its disks to open, or to close. A disk that takes longer to open
/// is added after the broker has begun to serve.
const WAIT_FOR_DISKS: Duration = Duration::from_secs(2);
const WAIT_FOR_HANDOVER: Duration = Duration::from_secs(2);
/// How long the broker keeps serving after the handover, so that clients can learn who the new leaders
/// are. It takes no new batch meanwhile.
const LINGER: Duration = Duration::from_millis(300);
/// It stays on until its last writes have committed, but no longer than this.
const WAIT_FOR_COMMITS: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Starting,
    Serving,
    HandingOver { until: Instant },
    Lingering { until: Instant },
    Closing { until: Instant },
    Stopped,
}

impl Phase {
    pub fn is_stopping(self) -> bool {
        !matches!(self, Self::Starting | Self::Serving)
    }

    pub fn holds_replicas(self) -> bool {
        !matches!(self, Self::Closing { .. } | Self::Stopped)
    }

    pub fn handing_over(now: Instant) -> Self {
        Self::HandingOver { until: now + WAIT_FOR_HANDOVER }
    }

    /// The phase that follows, if this one is over. `state` is what the metadata says of this
    /// process.
    pub fn next(
        self,
        now: Instant,
        state: Option<BrokerState>,
        disks: &Disks,
        has_more_to_hand_over: impl Fn() -> bool,
        has_unanswered_writes: impl Fn() -> bool,
    ) -> Option<Self> {
        let is_handing_over = || match state {
            Some(BrokerState::Live) => true,
            Some(BrokerState::Stopping) => has_more_to_hand_over(),
            Some(BrokerState::Fenced) | None => false,
        };
        let has_waited = now - Instant::default() > WAIT_FOR_DISKS;
        Some(match self {
            Self::Starting if state.is_some() && (disks.are_settled() || has_waited) => {
                Self::Serving
            }
            Self::HandingOver { until } if now >= until || !is_handing_over() => {
                Self::Lingering { until: now + LINGER }
            }
            Self::Lingering { until }
                if now >= until + WAIT_FOR_COMMITS || now >= until && !has_unanswered_writes() =>
            {
                Self::Closing { until: now + WAIT_FOR_DISKS }
            }
            Self::Closing { until } if disks.are_closed() || now >= until => Self::Stopped,
            _ => return None,
        })
    }
}
