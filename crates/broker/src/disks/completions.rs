//! Dispatches each completion from a disk to the part of the broker that it concerns.

use hawser_model::ReplicaId;
use hawser_protocol::peer::admin::DeletionReason;
use hawser_replication::Log;
use hawser_storage::Completion;

use super::Stage;
use crate::{Broker, DiskSlot};

impl Broker {
    pub(super) fn take_completion(&mut self, slot: DiskSlot, completion: Completion) {
        let disk = self.disks.disks.get_mut(&slot);
        let Some(disk) = disk.filter(|it| !matches!(it.stage, Stage::Failed { .. })) else {
            return;
        };
        match completion {
            Completion::Durable { ticket, position } => {
                disk.position = position;
                self.take_durable(slot, ticket);
            }
            Completion::CatchingUp => {
                let allowance = self.overload_detector.allowance(self.config.settings.disk_timeout);
                let now = self.clock.now();
                disk.health.finished(0, disk.writes.backlog(now), allowance, now);
            }
            Completion::Read { id, result } => self.finish_read(slot, id, result),
            Completion::FoundTime { id, result } => self.finish_search(slot, id, result),
            Completion::Searching => {
                self.disks.reads.note_progress(slot, self.overload_detector.time())
            }
            Completion::ReadHeaders { id, result } => self.finish_headers(slot, id, result),
            Completion::Filled { replica_id, range, stored } => {
                self.finish_fill(replica_id, range, stored)
            }
            Completion::Corrupt { replica_id, range } => {
                tracing::warn!(path = disk.path, %replica_id, ?range, "found corruption; repairing from a peer");
                if let Some(log) = self.log_on(slot, replica_id) {
                    log.corrupt(range);
                }
            }
            Completion::SaveNeeded { replica_id } => {
                tracing::warn!(path = disk.path, %replica_id, "found corruption in a replica's saved state; rewriting it");
                if let Some(log) = self.log_on(slot, replica_id) {
                    log.save_in_full();
                }
            }
            Completion::Expired { replica_id, before, retention } => {
                self.propose_log_start(
                    replica_id,
                    before,
                    DeletionReason::Retention(retention),
                    |_| {},
                );
            }
            Completion::Compactable { replica_id, before, compaction } => {
                self.suggest_compaction(replica_id, before, compaction);
            }
            Completion::Compacted { replica_id, done } => self.finish_compaction(replica_id, done),
            Completion::Usage { replicas, total_bytes, free_bytes } => {
                (disk.total_bytes, disk.free_bytes) = (total_bytes, free_bytes);
                replicas
                    .into_iter()
                    .for_each(|(replica_id, bytes)| self.take_size(replica_id, bytes));
            }
            Completion::Scrubbing(progress) => disk.scrub = progress,
            Completion::Full(is_full) => {
                let status = if is_full { "a disk is full" } else { "a disk has free space again" };
                tracing::warn!(path = disk.path, "{status}");
                disk.is_full = is_full;
                disk.writes.restart_clock(self.clock.now());
                self.controller.request_heartbeat();
                self.reconcile_disk(slot);
            }
            Completion::Failed { reason } => self.take_disk_offline(slot, &reason),
        }
    }

    /// A replica's log, even if its disk is not attached yet.
    fn log_on(&mut self, slot: DiskSlot, replica_id: ReplicaId) -> Option<&mut Log> {
        let replica = match &mut self.disks.disk_mut(slot).stage {
            Stage::Attaching(found) => {
                &mut found.replicas.iter_mut().find(|it| it.0.id == replica_id)?.0
            }
            _ => &mut self.replicas.edit(replica_id)?.replica,
        };
        Some(&mut replica.log)
    }

    fn take_size(&mut self, replica_id: ReplicaId, bytes: u64) {
        if let Some(hosted) = self.replicas.get_mut(replica_id) {
            hosted.bytes = bytes;
            self.controller.replica_stats.changed(replica_id);
        }
    }
}
