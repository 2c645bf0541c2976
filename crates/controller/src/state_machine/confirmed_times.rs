//! Up to when each broker is known to have had the right cluster time.
//!
//! # Invariant
//!
//! Every stamp that a broker may have made too early, and has not reported as such, is at or after
//! its confirmed time. Each change of a partition's leader records that as a gap.

use std::time::Duration;

use hawser_model::metadata::{Cluster, Partition};
use hawser_model::{Map, NodeId, Timestamp};

use super::index::Index;

#[derive(Clone, Default)]
pub struct ConfirmedTimes {
    pub now: Timestamp,
    /// For the brokers that have not told this controller.
    inherited: Timestamp,
    told: Map<NodeId, Timestamp>,
}

impl ConfirmedTimes {
    pub fn new(now: Timestamp, inherited: Option<Timestamp>) -> Self {
        Self { now, inherited: inherited.unwrap_or(now), told: Map::default() }
    }

    pub fn confirm(&mut self, broker: NodeId, time: Timestamp) {
        self.told.insert(broker, time);
    }

    /// The earliest among the brokers that may be leaders.
    pub fn earliest(&self, cluster: &Cluster, index: &Index) -> Option<Timestamp> {
        let may_lead = cluster.brokers().filter(|it| it.is_up() || index.broker(it.id).leaders > 0);
        may_lead.map(|it| self.of(it.id)).min()
    }

    /// A new leader that has not taken over within `session_timeout` is replaced in its turn.
    pub fn note_gap(&self, old: &Partition, new: &mut Partition, session_timeout: Duration) {
        if old.leader == new.leader {
            return;
        }
        new.leader_gaps.open(old.leading_replica().map_or(self.inherited, |it| self.of(it.node)));
        if new.leader.is_some() {
            new.leader_gaps.close(self.now + session_timeout);
        }
    }

    fn of(&self, broker: NodeId) -> Timestamp {
        self.told.get(&broker).copied().unwrap_or(self.inherited)
    }
}
