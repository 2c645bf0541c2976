//! Carries a copy's compaction between its log, its leader and its disk.

use std::time::Duration;

use hawser_model::{ClusterNow, Compaction, CopyId, Instant, Offset};
use hawser_replication::{CompactionStep, Replica};
use hawser_storage::{Command, Compacted};

use crate::Broker;
use crate::timers::Timers;

/// A wake-up that would come within this much of one already set is not worth another timer.
const CLOSE_ENOUGH: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Compacting {
    /// `None` unless the topic is compacted.
    pub settings: Option<Compaction>,
    wakes_at: Instant,
}

impl Compacting {
    /// What the copy's disk should be told, after the changes that this queues in its log.
    pub fn settle(
        &mut self,
        replica: &mut Replica,
        timers: &mut Timers,
        now: ClusterNow,
    ) -> Option<Command> {
        let (settings, copy) = (self.settings?, replica.copy);
        if let Some((leader, log)) = replica.as_leader() {
            leader.aim_compaction(log);
        }
        match replica.log.compact(settings.tombstone_age, now) {
            CompactionStep::Order(order) => return Some(Command::Compact { copy, order }),
            CompactionStep::WaitFor(pause) => {
                let due = now.instant + pause;
                if self.wakes_at <= now.instant || due + CLOSE_ENOUGH < self.wakes_at {
                    self.wakes_at = due;
                    timers.set(due, move |broker| broker.copies.touch(copy));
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
        copy: CopyId,
        before: Offset,
        settings: Compaction,
    ) {
        if self.as_leading(copy).and_then(|it| it.log.next_compaction_goal(before)).is_none() {
            return;
        }
        self.when_confirmed(copy, move |broker, confirmed| {
            if let Some(held) = broker.copies.edit(copy)
                && confirmed
                && held.compacting.settings == Some(settings)
            {
                held.replica.log.raise_compaction_goal(before);
            }
        });
    }

    pub(crate) fn finish_compaction(&mut self, copy: CopyId, done: Option<Compacted>) {
        if let Some(held) = self.copies.edit(copy) {
            tracing::debug!(%copy, ?done, "a pass of compaction has ended");
            held.replica.log.compacted(done, self.clock.now());
        }
    }
}
