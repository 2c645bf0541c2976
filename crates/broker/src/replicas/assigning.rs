//! Creates and deletes local replicas, and sets their roles, to match the metadata.

use hawser_model::{PartitionId, ReplicaId};
use hawser_replication::{LocalReplica, Log};
use hawser_storage::{Change, Command};

use crate::{Broker, DiskSlot};

impl Broker {
    /// Creates, deletes or reassigns a replica, as the metadata now says.
    pub(crate) fn reconcile(&mut self, id: PartitionId, replica_id: ReplicaId) {
        self.fetches.wake(id);
        let Some(replica) = self.cluster.partition(id).and_then(|p| p.replica(replica_id)) else {
            // The replica may have been created in this same step, and the disk must see the
            // creation before the deletion.
            if let Some(hosted) = self.replicas.get_mut(replica_id) {
                self.disks.stage_changes_of(hosted.slot, replica_id, &mut hosted.replica.log);
            }
            if let Some(slot) = self.drop_replica(replica_id) {
                self.disks.stage(slot, Change::Delete { replica_id });
            }
            return;
        };
        let Some(slot) = self.disks.working(replica.disk) else { return };
        if self.replicas.get(replica_id).is_none() {
            let log = Log::create(replica_id, id, self.config.settings.log_limits());
            self.replicas.add(LocalReplica::new(replica_id, id, log), slot, 0);
        }
        self.assign(id, replica_id);
    }

    fn assign(&mut self, id: PartitionId, replica_id: ReplicaId) {
        let topic = self.cluster.topic(id.topic).expect("a replica has a topic");
        let partition = &topic.partitions[id.index as usize];
        if topic.is_internal() {
            self.coordinators.review();
        }
        if partition.leader.is_some() {
            self.replicas.offline.remove(&replica_id);
        } else {
            self.replicas.offline.insert(replica_id);
            self.controller.request_heartbeat();
        }

        let hosted = self.replicas.edit(replica_id).expect("the replica is hosted here");
        let retention = topic.settings.effective_retention();
        let compaction = topic.settings.effective_compaction();
        if (hosted.retention, hosted.compacting.settings) != (Some(retention), compaction) {
            (hosted.retention, hosted.compacting.settings) = (Some(retention), compaction);
            self.disks.command(hosted.slot, Command::Retain { replica_id, retention, compaction });
        }

        if hosted.replica.leader().is_none_or(|leader| leader.epoch() != partition.epoch) {
            hosted.leading_since = self.clock.now();
        }

        // The replication stream must learn of a new role at once, or it could give the replica
        // messages that were meant for the old role.
        let followed = hosted.replica.following();
        hosted.replica.assign(partition, !self.disks.is_full(hosted.slot));
        if let Some((leader, log)) = hosted.replica.as_leader() {
            leader.abort_truncated_transactions(log, self.clock.cluster_now().latest);
        }
        if hosted.replica.following() != followed {
            if let Some((leader, ..)) = followed {
                self.pulls.unfollow(leader, replica_id, partition.epoch);
            }
            self.follow(replica_id);
        }
    }

    /// Forgets a replica without deleting its files. Returns the disk that it was on.
    pub(crate) fn drop_replica(&mut self, replica_id: ReplicaId) -> Option<DiskSlot> {
        let hosted = self.replicas.hosted.remove(&replica_id)?;
        self.replicas.offline.remove(&replica_id);
        self.fetches.wake(hosted.replica.partition);
        self.backfills.forget(replica_id);
        if let Some((leader, followed, _)) = hosted.replica.following() {
            let latest = self.cluster.partition(hosted.replica.partition).map(|now| now.epoch);
            self.pulls.unfollow(leader, replica_id, latest.unwrap_or(followed));
        }
        hosted.waits.abandon(self);
        Some(hosted.slot)
    }
}
