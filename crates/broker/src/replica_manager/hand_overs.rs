//! Passes a leadership between two running brokers without making its producers back off.
//!
//! The two hear of the election at different moments. If the successor led at once, it would drop the
//! batches that the former leader appends meanwhile, and those could only be answered as in doubt. If
//! the former leader sent producers on at once, the successor might send them back. So each waits a
//! moment for the other. A leader whose replica is dropped by a move finishes its writes beforehand
//! instead: see [`hawser_replication::Leader::is_winding_down`].
//!
//! # Invariant
//!
//! A successor that waits does only what it would if its metadata were late: it follows, and serves no
//! one as a leader. Neither waits for longer than [`LONGEST_WAIT`].

use std::collections::btree_map::Entry;
use std::time::Duration;

use hawser_model::metadata::{BrokerState, Partition, ReplicaState};
use hawser_model::{Instant, NodeId, PartitionId, ReplicaId};

use super::ReplicaManager;
use crate::env::Env;
use crate::view::View;
use crate::waiter::ReplicaTask;

/// As long as stock clients back off.
pub const LONGEST_WAIT: Duration = Duration::from_millis(100);

/// An elected replica's wait for the former leader to ask to follow it. That request comes behind the
/// last of its batches.
pub struct Succession {
    partition: PartitionId,
    former: (NodeId, ReplicaId),
    until: Instant,
}

impl ReplicaManager {
    /// Whether the partition has a new leader that this broker cannot name yet, or has not seen leading.
    pub fn awaits_successor(&self, view: &View, partition: &Partition) -> bool {
        let own = partition.replicas.iter().filter(|it| it.node == view.config.id);
        own.filter_map(|it| self.replicas.get(it.id)).any(|hosted| {
            hosted.replica.leader().is_some_and(|it| it.is_deposed() || it.is_winding_down())
                || hosted.replica.follower().is_some_and(|it| !it.is_accepted())
                    && view.now() - hosted.leading_since < LONGEST_WAIT
        })
    }

    /// Whether the replica has been elected, but should go on following for now.
    pub(super) fn awaits_former_leader(
        &mut self,
        env: &mut Env,
        (id, partition): (PartitionId, &Partition),
        replica_id: ReplicaId,
    ) -> bool {
        let now = env.view.now();
        let former = self.former_leader(env.view, partition, replica_id);
        match (self.successions.entry(replica_id), former) {
            (Entry::Vacant(_), None) => false,
            (Entry::Vacant(entry), Some(former)) => {
                let until = now + LONGEST_WAIT;
                entry.insert(Succession { partition: id, former, until });
                env.out.set_timer(until, ReplicaTask::Lead(id, replica_id));
                true
            }
            (Entry::Occupied(entry), Some(_)) if now < entry.get().until => true,
            (Entry::Occupied(entry), _) => {
                entry.remove();
                false
            }
        }
    }

    /// The waiting successors whose former leaders have asked to follow them.
    pub(super) fn ended_successions(&self) -> Vec<(PartitionId, ReplicaId)> {
        let ended = self.successions.iter().filter(|(_, it)| self.feeds.has_parked(it.former));
        ended.map(|(&replica_id, it)| (it.partition, replica_id)).collect()
    }

    /// The replica that an elected one still follows, if that is in sync or its broker is stopping,
    /// unless it has stepped down.
    fn former_leader(
        &self,
        view: &View,
        partition: &Partition,
        elected: ReplicaId,
    ) -> Option<(NodeId, ReplicaId)> {
        let hosted = self.replicas.get(partition.leader.filter(|&it| it == elected)?)?;
        let follower = hosted.replica.follower().filter(|it| {
            it.is_accepted() && it.epoch.next() == partition.epoch && it.leader != view.config.id
        })?;
        let is_stopping = view.cluster.broker(follower.leader)?.state == BrokerState::Stopping;
        let mut there = partition.holders().filter(|it| it.node == follower.leader);
        let former = there.find(|it| is_stopping || it.state == ReplicaState::InSync)?;
        Some((former.node, former.id)).filter(|&it| !self.feeds.has_parked(it))
    }
}
