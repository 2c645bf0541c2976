//! Carries a replica's compaction between its log, its leader and its disk.

use std::time::Duration;

use hawser_model::{ClusterNow, Compaction, Instant, Offset, ReplicaId};
use hawser_protocol::peer::admin::Request;
use hawser_replication::{CompactionStep, LocalReplica, TombstoneRetention};
use hawser_storage::{Command, Compacted};

use crate::Broker;
use crate::timers::Timers;

/// A wake-up that would come within this much of one already set is not worth another timer.
const CLOSE_ENOUGH: Duration = Duration::from_millis(100);
const WAIT_FOR_CONTROLLER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Compacting {
    /// `None` unless the topic is compacted.
    pub settings: Option<Compaction>,
    wakes_at: Instant,
    is_confirming_settings: bool,
    /// Holds only until the replica is next settled, which is in the same step.
    are_settings_confirmed: bool,
}

impl Compacting {
    /// What the replica's disk should be told, after the changes that this queues in its log.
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
    /// The disk finds it worth compacting up to `before`, under `settings`. That is acted on now or
    /// not at all, and only by a confirmed leader: a deposed one may have outdated settings.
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

    /// Brings the metadata up to date with the controller's, and has the replica settled again.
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
