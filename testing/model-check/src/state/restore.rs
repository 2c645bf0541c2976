//! A backup of the controllers, and what the brokers' disks could tell of the metadata since.

use hawser_controller::rules;
use hawser_model::metadata::{Replica, ReplicaState};

use super::controller::{ControllerAction, Metadata};
use super::{Action, Backup, Condition, Since, State, brokers};
use crate::check::{BROKERS, Bounds, Check, Weakness};

impl State {
    pub fn restore_actions(&self, bounds: Bounds, actions: &mut Vec<Action>) {
        if self.left.backups > 0 && (self.left.writes == bounds.writes || !bounds.early_images) {
            actions.push(Action::BackUp);
        }
        let Some(backup) = self.backup else { return };
        if let Some(saved) = backup.metadata {
            let mut states = saved.replica_states.into_iter().zip(self.metadata.replica_states);
            return match bounds.salvage {
                true if states.any(|(then, now)| !is_holder(then) && is_holder(now)) => {}
                true => actions.push(Action::Salvage),
                false => actions.push(Action::Restore),
            };
        }
        let mut offer = |action| actions.push(Action::Controller(action));
        for ((broker, replica), since) in brokers().zip(&self.replicas).zip(backup.disks) {
            if replica.condition == Condition::Unheard && since <= Since::Ran {
                offer(ControllerAction::Hear { broker, is_clean: false });
            }
            if replica.condition == Condition::Unheard && since == Since::Nothing {
                offer(ControllerAction::Hear { broker, is_clean: true });
            }
        }
    }

    pub fn back_up(&mut self) {
        self.left.backups -= 1;
        let since =
            |state| if state == Some(ReplicaState::InSync) { Since::Ran } else { Since::Nothing };
        let disks = self.metadata.replica_states.map(since);
        let has_reopened = Default::default();
        self.backup = Some(Backup { metadata: Some(self.metadata), disks, has_reopened });
    }

    pub fn salvage(&mut self, check: &Check) {
        let backup = self.backup.as_mut().expect("there is one");
        let has_reopened = std::mem::take(&mut backup.has_reopened);
        let saved = backup.metadata.take().expect("it is salvaged once");
        self.promises.witnessed = saved.known_committed.end;
        let mut partition = saved.partition();
        (partition.leader, partition.epoch) = (None, self.metadata.partition().epoch.next());
        if check.has(Weakness::LetOneHolderVouchForAll) {
            partition.min_isr = BROKERS as u8;
        }
        let has_kept_running = |it: &Replica| {
            let slot = it.id.get() as usize;
            self.replicas[slot].is_open()
                && (!has_reopened[slot] || check.has(Weakness::LetAReopenedHolderVouch))
        };
        rules::doubt_holders(&mut partition, Some(has_kept_running));
        partition.min_isr = check.bounds.min_isr;
        self.metadata = Metadata::of(&partition);
        self.reigns().for_each(|reign| reign.is_current = false);
    }

    pub fn restore(&mut self, check: &Check) {
        self.metadata =
            self.backup.as_mut().and_then(|it| it.metadata.take()).expect("there is one");
        // What a broker told of its failed disk is lost with the metadata.
        self.promises.witnessed = self.metadata.known_committed.end;
        if !check.has(Weakness::KeepCommitBoundsAfterARestart) {
            self.metadata.commit_bounds = Default::default();
        }
        for broker in brokers() {
            self.forget_memory_of(broker);
            if self.replica_mut(broker).is_open() {
                self.replica_mut(broker).condition = Condition::Unheard;
            }
        }
    }

    /// Only an adoption is sure to record later metadata on a follower's disk. A leader that learns of
    /// a release records it, before it commits without that holder.
    pub fn note_writes_since(&mut self, before: &Self) {
        let Some(Backup { metadata: Some(saved), disks, .. }) = &mut self.backup else { return };
        let states = saved
            .replica_states
            .map(is_holder)
            .into_iter()
            .zip(self.metadata.replica_states.map(is_holder));
        let has_admitted = states.clone().any(|(then, now)| !then && now);
        let has_released = states.clone().any(|(then, now)| then && !now);
        for ((since, old), new) in disks.iter_mut().zip(before.replicas).zip(self.replicas) {
            let has_recorded =
                new.reign.is_some_and(|reign| has_admitted || (has_released && reign.is_current));
            if has_recorded || new.disk.position().epoch > saved.epoch {
                *since = Since::RecordedLaterMetadata;
            } else if new.disk != old.disk {
                *since = Since::Ran.max(*since);
            }
        }
    }
}

fn is_holder(state: Option<ReplicaState>) -> bool {
    state.is_some_and(ReplicaState::is_holder)
}
