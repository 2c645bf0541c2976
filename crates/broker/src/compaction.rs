//! Drives a replica's compaction: passes the leader's targets to the log, and the log's orders to
//! the disk.

use std::time::Duration;

use hawser_model::{ClusterNow, Compaction, Instant, Offset};
use hawser_replication::{CompactionStep, LocalReplica, TombstoneRetention};
use hawser_storage::Command;

use crate::outbox::Outbox;
use crate::waiter::ReplicaTask;

/// No new timer is set if the existing one would fire at most this much later.
const CLOSE_ENOUGH: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Compacting {
    /// `None` unless the topic is compacted.
    pub settings: Option<Compaction>,
    /// Until when a leader awaits the controller's answer about its next goal.
    pub confirms_goal_until: Instant,
    /// For the leader of a mirror's copy: see [`hawser_mirror::compaction`].
    pub source_compacted: Offset,
    wakes_at: Instant,
    is_confirming_settings: bool,
    /// Whether the controller has just confirmed the topic's settings. It is reset when the replica
    /// is next settled, which happens in the same step.
    are_settings_confirmed: bool,
}

impl Compacting {
    pub fn is_active(&self) -> bool {
        self.settings.is_some() || self.are_settings_confirmed
    }

    /// Advances the replica's compaction. Returns a command for the disk, which must be submitted
    /// after the changes that this call queues in the log.
    pub fn settle(
        &mut self,
        replica: &mut LocalReplica,
        is_disk_full: bool,
        out: &mut Outbox,
        now: ClusterNow,
    ) -> Option<Command> {
        let is_confirmed = std::mem::take(&mut self.are_settings_confirmed);
        let (settings, replica_id) = (self.settings?, replica.id);
        if let Some((leader, log)) = replica.as_leader() {
            leader.update_compaction_targets(log);
        }
        let retention = TombstoneRetention { age: settings.tombstone_age, is_confirmed };
        match replica.log.compact(is_disk_full, retention, now) {
            CompactionStep::Order(order) => return Some(Command::Compact { replica_id, order }),
            CompactionStep::WaitFor(pause) => {
                let due = now.instant + pause;
                if self.wakes_at <= now.instant || due + CLOSE_ENOUGH < self.wakes_at {
                    self.wakes_at = due;
                    out.set_timer(due, ReplicaTask::Compact(replica_id));
                }
            }
            CompactionStep::ConfirmSettings => {
                if !std::mem::replace(&mut self.is_confirming_settings, true) {
                    out.set_timer(now.instant, ReplicaTask::ConfirmSettings(replica_id));
                }
            }
            CompactionStep::Nothing => {}
        }
        None
    }

    /// Ends an attempt to catch up with the controller's metadata, and so with the topic's settings.
    pub fn finish_confirming(&mut self, has_caught_up: bool) {
        (self.is_confirming_settings, self.are_settings_confirmed) = (false, has_caught_up);
    }
}
