//! The histories that restored controllers have rightly gone on without, although a broker has them.
//!
//! # Invariant
//!
//! A history is abandoned only if fewer than half of the brokers had ever reported storing the first
//! structural change that the controllers lack. So none of what is lost was acknowledged.

use std::ops::RangeInclusive;

use hawser_model::metadata::{Cluster, Position};
use hawser_model::{Map, NodeId};
use hawser_protocol::peer::control::Heartbeat;

use super::Metadata;

#[derive(Default)]
pub struct Abandoned {
    /// What each broker last reported to have stored of the history that was then being checked.
    stored: Map<NodeId, Position>,
    /// Each from its first structural change to its end.
    histories: Vec<RangeInclusive<Position>>,
}

impl Metadata {
    pub(super) fn note_stored(&mut self, heartbeat: &Heartbeat) {
        if let Some(broker) = self.cluster.brokers().find(|it| it.boot == heartbeat.clock.boot)
            && heartbeat.stored != Position::default()
            && self.cluster.descends_from(heartbeat.stored)
        {
            self.abandoned.stored.insert(broker.id, heartbeat.stored);
        }
    }

    /// Gives our history up for `next`, if that lacks structural changes but none that has counted.
    pub(super) fn abandon_for(&mut self, next: &Cluster) -> bool {
        let mut changes =
            self.states.values().filter_map(|it| Some((it, it.witness()?.last_structural)));
        let Some((state, first)) = changes.find(|it| !next.descends_from(it.1)) else {
            return false;
        };
        let stored = self.abandoned.stored.values().filter(|&&it| it >= first).count();
        let is_abandoned =
            next.metadata_log_id() == state.metadata_log_id() && 2 * stored < state.brokers().len();
        self.abandoned.histories.extend(is_abandoned.then_some(first..=self.cluster.position));
        is_abandoned
    }

    pub(super) fn is_abandoned(&self, seen: Position) -> bool {
        self.abandoned.histories.iter().any(|it| it.contains(&seen))
            && !self.cluster.descends_from(seen)
    }
}
