//! Passes on what the disks report to the replicas that it concerns, and brings a disk's replicas
//! online and offline with it.

use hawser_model::ReplicaId;
use hawser_replication::Log;
use hawser_storage::{Change, Completion};

use super::ReplicaManager;
use crate::disks::Disk;
use crate::env::Env;
use crate::event::DiskSlot;
use crate::input::DiskEvent;
use crate::metadata::Affected;
use crate::replicas::{Hosted, Post};

/// A step attaches no further disk once it has this many slices of replicas.
const SLICES_ATTACHED: usize = 80;

impl ReplicaManager {
    /// After `DiskEvent::Opened`, the caller must try to attach the disk.
    pub fn take_disk_event(&mut self, env: &mut Env, slot: DiskSlot, event: DiskEvent) {
        match event {
            DiskEvent::Opening { path, disk_session, is_configured } => {
                self.disks.begin_opening(slot, Disk::new(path, disk_session, is_configured))
            }
            DiskEvent::Opened(found) => {
                self.disks.get_mut(slot).take_opened(found);
                env.controller.request_heartbeat();
            }
            DiskEvent::Unreadable { reason } => self.take_disk_offline(env, slot, &reason),
            DiskEvent::Shortage => {
                if let Some(disk) = self.disks.live(slot) {
                    disk.note_shortage(env.view.now());
                }
            }
            DiskEvent::Completed(completion) => self.take_completion(env, slot, completion),
        }
    }

    fn take_completion(&mut self, env: &mut Env, slot: DiskSlot, completion: Completion) {
        let disk = match completion {
            Completion::Durable { .. } | Completion::Credit(_) => self.disks.live_for_routine(slot),
            _ => self.disks.live(slot),
        };
        let Some(disk) = disk else { return };
        let Some(completion) = disk.take_completion(env, completion) else { return };
        let (path, now) = (disk.path(), env.view.now());
        match completion {
            Completion::Durable { ticket, .. } => {
                disk.take_durable(ticket, now, |replica_id| {
                    self.replicas.post(replica_id, Post::Fsynced(ticket));
                });
            }
            Completion::Filled { replica_id, range, stored } => {
                let (replicas, disks) = (&mut self.replicas, &mut self.disks);
                self.backfills.finish_fill(replicas, disks, replica_id, (range, stored), now);
            }
            Completion::Corrupt { replica_id, range } => {
                tracing::warn!(path, %replica_id, ?range, "found corruption; repairing from a peer");
                if let Some(log) = self.log_on(slot, replica_id) {
                    log.corrupt(range);
                    log.drop_spared();
                }
            }
            Completion::Reread { replica_id, range } => {
                tracing::warn!(path, %replica_id, ?range, "corrupt records can be read again");
                if let Some(log) = self.log_on(slot, replica_id) {
                    log.reread(range);
                }
            }
            Completion::SaveNeeded { replica_id } => {
                tracing::warn!(path, %replica_id, "found corruption in a replica's saved state; rewriting it");
                if let Some(log) = self.log_on(slot, replica_id) {
                    log.save_in_full();
                }
            }
            Completion::SaveDue { replica_id } => {
                if let Some(log) = self.log_on(slot, replica_id) {
                    log.save_soon();
                }
            }
            // The disk judged it before it had heard of the last change of leader.
            Completion::Expired { replica_id, ref leader_gaps, .. }
                if self
                    .replicas
                    .get(replica_id)
                    .is_some_and(|it| it.leader_gaps != *leader_gaps) => {}
            Completion::Expired { replica_id, before, surplus_end, retention, .. } => {
                self.expire(env, replica_id, before, surplus_end, retention);
            }
            Completion::Compactable { replica_id, before, compaction } => {
                self.suggest_compaction(env, replica_id, before, compaction);
            }
            Completion::Compacted { replica_id, done } => {
                if let Some(hosted) = self.replicas.edit(replica_id) {
                    tracing::debug!(%replica_id, ?done, "a pass of compaction has ended");
                    hosted.replica.log.compacted(done, now);
                }
            }
            Completion::Usage { replicas, .. } => {
                for (replica_id, bytes) in replicas {
                    if self.replicas.set_size(replica_id, bytes) {
                        self.reports.resized([replica_id]);
                    }
                }
            }
            Completion::Full(_) => self.reconcile_disk(env, slot),
            Completion::Failed { reason } => self.take_disk_offline(env, slot, &reason),
            // These concern only the disk itself.
            Completion::Read { .. }
            | Completion::FoundTime { .. }
            | Completion::ReadHeaders { .. }
            | Completion::ReadPage { .. }
            | Completion::Searching
            | Completion::Ticked(_)
            | Completion::CatchingUp
            | Completion::Prepared
            | Completion::Metadata(_)
            | Completion::Credit(_)
            | Completion::Scrubbing(_) => {}
        }
    }

    /// A replica's log, even if its disk is not attached yet.
    fn log_on(&mut self, slot: DiskSlot, replica_id: ReplicaId) -> Option<&mut Log> {
        match self.disks.get_mut(slot) {
            disk if disk.found().is_some() => disk.recovered_log(replica_id),
            _ => match self.replicas.edit(replica_id) {
                Some(hosted) => Some(&mut hosted.replica.log),
                None => self.passed_over.log_mut(replica_id),
            },
        }
    }

    /// Starts to use the disks that the metadata now shows as attached. An error means that the
    /// broker must exit.
    pub fn attach_disks(&mut self, env: &mut Env) -> Result<(), String> {
        let attached = self.disks.attachable(env.view)?;
        let mut found = Vec::new();
        let (mut count, most) = (0, SLICES_ATTACHED * env.view.config.settings.slice_replicas);
        while count < attached.len() && found.len() < most {
            let slot = attached[count];
            count += 1;
            let disk = self.disks.get_mut(slot);
            for mut hosted in disk.attach().into_iter().flat_map(|it| it.replicas) {
                found.push((hosted.replica.partition, hosted.replica.id));
                hosted.place(slot, disk.session());
                self.replicas.add(hosted);
            }
        }
        self.has_more_to_attach = count < attached.len();
        if count > 0 {
            self.disks.save_metadata(&env.view.cluster, true);
            self.reports.resized(found.iter().map(|it| it.1));
            let mut listed = Affected::default();
            if !self.has_more_to_attach {
                listed.add(env.view.config.id, env.view.cluster.partitions());
            }
            listed.replicas.retain(|it| {
                self.replicas.get(it.1).is_none_or(|hosted| hosted.replica.partition != it.0)
            });
            found.extend(listed.replicas);
            self.reconcile_each(env, found);
        }
        Ok(())
    }

    fn take_disk_offline(&mut self, env: &mut Env, slot: DiskSlot, reason: &str) {
        let path = self.disks.get(slot).path();
        tracing::error!(
            path,
            reason,
            "a disk has failed and is now offline; the other disks keep serving"
        );
        env.controller.request_heartbeat();
        self.drop_all_on(env, slot);
        self.disks.fail(env.out, slot);
    }

    /// Drops every replica, and marks each working disk as cleanly closed.
    pub fn close_disks(&mut self, env: &mut Env) {
        let Some(broker_epoch) = env.controller.broker_epoch() else { return };
        self.disks.save_metadata(&env.view.cluster, true);
        self.unreconciled.clear();
        for (slot, _) in self.disks.working().collect::<Vec<_>>() {
            let dropped = self.drop_all_on(env, slot);
            let writes = self.disks.get_mut(slot).writes();
            for mut hosted in dropped {
                hosted.replica.log.note_commit();
                writes.stage_changes_of(&mut hosted.replica);
            }
            writes.stage(Change::Close { broker_epoch });
        }
    }

    fn drop_all_on(&mut self, env: &mut Env, slot: DiskSlot) -> Vec<Hosted> {
        self.set_aside.retain(|_, kept| kept.slot != slot);
        self.passed_over.forget_disk(slot);
        let dropped = self.replicas.on_disk(slot).into_iter().filter_map(|(_, replica_id)| {
            let hosted = self.drop_replica(env, replica_id)?;
            self.disks.get_mut(slot).note_final_commit(&hosted.replica);
            Some(*hosted)
        });
        dropped.collect()
    }
}
