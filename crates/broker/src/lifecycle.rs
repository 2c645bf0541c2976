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

use crate::{Broker, Effect};

/// How long the broker waits for its disks to open, or to close. A disk that takes longer to open
/// is added after the broker has begun to serve.
const WAIT_FOR_DISKS: Duration = Duration::from_secs(2);
const WAIT_FOR_HANDOVER: Duration = Duration::from_secs(2);
/// How long the broker keeps serving after the handover, so that its last writes can commit under
/// the new leaders, and clients can learn who those are.
const LINGER: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, PartialEq, Eq)]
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
}

impl Broker {
    /// Whether the broker has a working disk, and is not fenced as far as it knows. A broker keeps
    /// serving while the controllers are down, so this does not depend on reaching one.
    pub fn can_serve(&self) -> bool {
        self.disks.any_serving() && self.registered().is_some_and(|own| own.is_up())
    }

    pub(crate) fn begin_to_stop(&mut self) {
        if !self.phase.is_stopping() {
            tracing::info!("shutting down; handing over partition leaderships first");
            self.phase = Phase::HandingOver { until: self.clock.now() + WAIT_FOR_HANDOVER };
            self.controller.request_heartbeat();
        }
    }

    pub(crate) fn advance_phase(&mut self) {
        let now = self.clock.now();
        let state = self.registered().map(|own| own.state);
        let has_waited = now - Instant::default() > WAIT_FOR_DISKS;
        match self.phase {
            Phase::Starting if state.is_some() && (self.disks.are_settled() || has_waited) => {
                self.phase = Phase::Serving;
                self.effects.push(Effect::Ready);
            }
            Phase::HandingOver { until } if state != Some(BrokerState::Live) || now >= until => {
                self.phase = Phase::Lingering { until: now + LINGER };
            }
            Phase::Lingering { until } if now >= until => {
                self.phase = Phase::Closing { until: now + WAIT_FOR_DISKS };
                self.close_disks();
            }
            Phase::Closing { until } if self.disks.are_fsynced() || now >= until => {
                self.exit(Ok(()));
            }
            _ => {}
        }
    }

    pub(crate) fn exit(&mut self, result: Result<(), String>) {
        if std::mem::replace(&mut self.phase, Phase::Stopped) != Phase::Stopped {
            self.effects.push(Effect::Exit(result));
        }
    }
}
