//! Hands each thing that a disk has finished or found to the part of the broker that it concerns.

use hawser_model::CopyId;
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
                let allowance = self.jury.allowance(self.config.settings.disk_timeout);
                let now = self.clock.now();
                disk.health.finished(0, disk.writes.backlog(now), allowance, now);
            }
            Completion::Read { id, result } => self.finish_read(slot, id, result),
            Completion::FoundTime { id, result } => self.finish_search(slot, id, result),
            Completion::Searching => self.disks.reads.note_progress(slot, self.jury.time()),
            Completion::ReadHeaders { id, result } => self.finish_headers(slot, id, result),
            Completion::Filled { copy, range, stored } => self.finish_fill(copy, range, stored),
            Completion::Damaged { copy, range } => {
                tracing::warn!(path = disk.path, %copy, ?range, "found rot; repairing from a peer");
                if let Some(log) = self.log_on(slot, copy) {
                    log.damaged(range);
                }
            }
            Completion::SaveNeeded { copy } => {
                tracing::warn!(path = disk.path, %copy, "found rot in saved state; saving it anew");
                if let Some(log) = self.log_on(slot, copy) {
                    log.save_in_full();
                }
            }
            Completion::Expired { copy, before, retention } => {
                self.propose_log_start(copy, before, DeletionReason::Retention(retention), |_| {});
            }
            Completion::Compactable { copy, before, compaction } => {
                self.suggest_compaction(copy, before, compaction);
            }
            Completion::Compacted { copy, done } => self.finish_compaction(copy, done),
            Completion::Usage { copies, total_bytes, free_bytes, deferred_bytes } => {
                disk.deferred_bytes = deferred_bytes;
                (disk.total_bytes, disk.free_bytes) = (total_bytes, free_bytes);
                copies.into_iter().for_each(|(copy, bytes)| self.take_size(copy, bytes));
            }
            Completion::Scrubbing(progress) => disk.scrub = progress,
            Completion::Full(is_full) => {
                let news = if is_full { "a disk is full" } else { "a disk has room again" };
                tracing::warn!(path = disk.path, "{news}");
                disk.is_full = is_full;
                disk.writes.restart_clock(self.clock.now());
                self.controller.note_news();
                self.reconcile_disk(slot);
            }
            Completion::Failed { reason } => self.retire_disk(slot, &reason),
        }
    }

    /// A copy's log, even while its disk is still arriving.
    fn log_on(&mut self, slot: DiskSlot, copy: CopyId) -> Option<&mut Log> {
        let replica = match &mut self.disks.disk_mut(slot).stage {
            Stage::Arriving(found) => {
                &mut found.replicas.iter_mut().find(|it| it.0.copy == copy)?.0
            }
            _ => &mut self.copies.edit(copy)?.replica,
        };
        Some(&mut replica.log)
    }

    fn take_size(&mut self, copy: CopyId, bytes: u64) {
        if let Some(held) = self.copies.get_mut(copy) {
            held.bytes = bytes;
            self.controller.figures.changed(copy);
        }
    }
}
