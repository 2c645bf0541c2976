//! Makes the copies here, and their roles, what the metadata says.

use hawser_model::{CopyId, PartitionId};
use hawser_replication::{Log, Replica};
use hawser_storage::{Change, Command};

use crate::{Broker, DiskSlot};

impl Broker {
    /// Creates, deletes or reassigns a copy, as the metadata now says.
    pub(crate) fn reconcile(&mut self, id: PartitionId, copy: CopyId) {
        self.fetches.wake(id);
        let Some(member) = self.cluster.partition(id).and_then(|p| p.member(copy)) else {
            // It may have been created in this very step, and its disk not told yet.
            if let Some(held) = self.copies.get_mut(copy) {
                self.disks.stage_changes_of(held.slot, copy, &mut held.replica.log);
            }
            if let Some(slot) = self.drop_copy(copy) {
                self.disks.stage(slot, Change::Delete { copy });
            }
            return;
        };
        let Some(slot) = self.disks.working(member.disk) else { return };
        if self.copies.get(copy).is_none() {
            let log = Log::create(copy, id, self.config.settings.log_limits());
            self.copies.add(Replica::new(copy, id, log), slot, 0);
        }
        self.assign(id, copy);
    }

    fn assign(&mut self, id: PartitionId, copy: CopyId) {
        let topic = self.cluster.topic(id.topic).expect("a member has a topic");
        let partition = &topic.partitions[id.index as usize];
        if topic.is_internal() {
            self.coordinators.review();
        }
        if partition.leader.is_some() {
            self.copies.leaderless.remove(&copy);
        } else {
            self.copies.leaderless.insert(copy);
            self.controller.note_news();
        }

        let held = self.copies.edit(copy).expect("it is held");
        let retention = topic.settings.effective_retention();
        let compaction = topic.settings.effective_compaction();
        if (held.retention, held.compacting.settings) != (Some(retention), compaction) {
            (held.retention, held.compacting.settings) = (Some(retention), compaction);
            self.disks.command(held.slot, Command::Retain { copy, retention, compaction });
        }

        if held.replica.leader().is_none_or(|leader| leader.epoch() != partition.epoch) {
            held.leading_since = self.clock.now();
        }

        // The stream must hear of a new role at once, or it could deliver to it what was meant
        // for the old one.
        let followed = held.replica.following();
        held.replica.assign(partition, !self.disks.is_full(held.slot));
        if let Some((leader, log)) = held.replica.as_leader() {
            leader.abort_truncated_transactions(log, self.clock.cluster_now().latest);
        }
        if held.replica.following() != followed {
            if let Some((leader, ..)) = followed {
                self.pulls.unfollow(leader, copy, partition.epoch);
            }
            self.follow(copy);
        }
    }

    /// Lets go of a copy, leaving its disk as it is. Returns that disk.
    pub(crate) fn drop_copy(&mut self, copy: CopyId) -> Option<DiskSlot> {
        let held = self.copies.held.remove(&copy)?;
        self.copies.leaderless.remove(&copy);
        self.fetches.wake(held.replica.partition);
        self.backfills.forget(copy);
        if let Some((leader, followed, _)) = held.replica.following() {
            let latest = self.cluster.partition(held.replica.partition).map(|now| now.epoch);
            self.pulls.unfollow(leader, copy, latest.unwrap_or(followed));
        }
        held.waits.abandon(self);
        Some(held.slot)
    }
}
