//! Starting and stopping.
//!
//! # Invariant
//!
//! A disk is marked as cleanly closed only by its very last write. A stop waits for the
//! controller and the disks, but never for long: unmarked disks cost a comparison, not data.

use std::time::Duration;

use hawser_model::Instant;
use hawser_model::metadata::BrokerState;

use crate::{Broker, Effect};

/// A disk that takes longer than this to open joins a broker that is already serving.
const WAIT_FOR_DISKS: Duration = Duration::from_secs(2);
const WAIT_FOR_HANDOVER: Duration = Duration::from_secs(2);
/// Lets the last writes commit under their new leaders, and tells clients who those are.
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
    /// Whether it has a disk that works, and has not been fenced as far as it knows. It goes on
    /// serving while the controllers are down, so their silence does not count against it.
    pub fn can_serve(&self) -> bool {
        self.disks.any_serving() && self.registered().is_some_and(|own| own.is_up())
    }

    pub(crate) fn begin_to_stop(&mut self) {
        if !self.phase.is_stopping() {
            tracing::info!("handing over before stopping");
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
