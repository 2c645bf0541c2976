//! Drives a replica's compaction: passes the leader's targets to the log, the log's orders to the
//! disk, and the disk's results back.

use std::time::Duration;

use hawser_model::{ClusterNow, Compaction, Instant, Offset, ReplicaId};
use hawser_protocol::peer::admin::Request;
use hawser_replication::{CompactionStep, LocalReplica, TombstoneRetention};
use hawser_storage::{Command, Compacted};

use crate::Broker;
use crate::timers::Timers;

/// No new timer is set if the existing one would fire at most this much later.
const CLOSE_ENOUGH: Duration = Duration::from_millis(100);
const WAIT_FOR_CONTROLLER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Compacting {
    /// `None` unless the topic is compacted.
    pub settings: Option<Compaction>,
    wakes_at: Instant,
    is_confirming_settings: bool,
    /// Whether the controller has just confirmed the topic's settings. It is reset when the replica
    /// is next settled, which happens in the same step.
    are_settings_confirmed: bool,
}

impl Compacting {
    /// Advances the replica's compaction. Returns a command for the disk, which must be submitted
    /// after the changes that this call queues in the log.
    pub fn settle(
        &mut self,
        replica: &mut LocalReplica,
        timers: &mut Timers,
        now: ClusterNow,
    ) -> Option<Command> {
        let is_confirmed = std::mem::take(&mut self.are_settings_confirmed);
        let (settings, replica_id) = (self.settings?, replica.id);
        if let Some((leader, log)) = replica.as_leader() {
            leader.update_compaction_targets(log);
        }
        let retention = TombstoneRetention { age: settings.tombstone_age, is_confirmed };
        match replica.log.compact(retention, now) {
            CompactionStep::Order(order) => return Some(Command::Compact { replica_id, order }),
            CompactionStep::WaitFor(pause) => {
                let due = now.instant + pause;
                if self.wakes_at <= now.instant || due + CLOSE_ENOUGH < self.wakes_at {
                    self.wakes_at = due;
                    timers.set(due, move |broker| broker.replicas.touch(replica_id));
                }
            }
            CompactionStep::ConfirmSettings => {
                if !std::mem::replace(&mut self.is_confirming_settings, true) {
                    timers.set(now.instant, move |broker| broker.confirm_settings(replica_id));
                }
            }
            CompactionStep::Nothing => {}
        }
        None
    }
}

impl Broker {
    /// Handles a disk's report that the log is worth compacting up to `before`, under `settings`.
    /// Only a confirmed leader acts on it, since a deposed one may have outdated settings. A report
    /// that cannot be acted on now is dropped.
    pub(crate) fn suggest_compaction(
        &mut self,
        replica_id: ReplicaId,
        before: Offset,
        settings: Compaction,
    ) {
        if self.as_leading(replica_id).and_then(|it| it.log.next_compaction_goal(before)).is_none()
        {
            return;
        }
        self.when_confirmed(replica_id, move |broker, confirmed| {
            if let Some(hosted) = broker.replicas.edit(replica_id)
                && confirmed
                && hosted.compacting.settings == Some(settings)
            {
                hosted.replica.log.raise_compaction_goal(before);
            }
        });
    }

    /// Catches up with the controller's metadata, so that the topic's settings are known to be
    /// current, and then settles the replica again.
    fn confirm_settings(&mut self, replica_id: ReplicaId) {
        self.ask(Request::Barrier, WAIT_FOR_CONTROLLER, move |broker, reply| {
            if let Some(hosted) = broker.replicas.edit(replica_id) {
                hosted.compacting.is_confirming_settings = false;
                hosted.compacting.are_settings_confirmed = reply.is_some();
            }
        });
    }

    pub(crate) fn finish_compaction(&mut self, replica_id: ReplicaId, done: Option<Compacted>) {
        if let Some(hosted) = self.replicas.edit(replica_id) {
            tracing::debug!(%replica_id, ?done, "a pass of compaction has ended");
            hosted.replica.log.compacted(done, self.clock.now());
        }
    }
}
