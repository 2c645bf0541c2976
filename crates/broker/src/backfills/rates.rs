//! The limits on the rate of backfill, which its receiving and sending sides share: the link's pacer, and
//! an operator's throttles.

use hawser_model::PartitionId;
use hawser_model::metadata::Partition;
use hawser_storage::Priority;

use super::pacer::{Direction, Pacer};
use super::throttle::Meters;
use crate::env::Env;
use crate::view::View;
use crate::waiter::ReplicaTask;

#[derive(Default)]
pub struct Rates {
    pub pacer: Pacer,
    pub meters: Meters,
    /// Whether a timer is set for when the pacer next allows a chunk.
    is_pausing: bool,
}

impl Rates {
    /// Whether the pacer allows another chunk now. If not, sets a timer to try again when it does.
    pub fn is_turn_for(&mut self, env: &mut Env, direction: Direction) -> bool {
        let turn = self.pacer.next_turn(direction, env.view.now());
        let is_turn = turn <= env.view.now();
        if !is_turn && !std::mem::replace(&mut self.is_pausing, true) {
            env.out.set_timer(turn, ReplicaTask::ResumeBackfill);
        }
        is_turn
    }

    pub fn is_pausing(&self) -> bool {
        self.is_pausing
    }

    pub fn end_pause(&mut self) {
        self.is_pausing = false;
    }

    /// The priority at which disks read and store the partition's chunks. The link learns of it too.
    pub fn priority_of(&mut self, view: &View, partition: PartitionId) -> Priority {
        if !view.cluster.partition(partition).is_some_and(is_under_replicated) {
            return Priority::Bulk;
        }
        self.pacer.note_urgency(view.now());
        Priority::Repair
    }
}

/// Whether the ISR is smaller than the replication factor. Replicas that a move is adding do not
/// count toward that factor.
fn is_under_replicated(partition: &Partition) -> bool {
    let usual = partition.moving.as_ref().map_or(partition.replicas.len(), |it| it.original.len());
    partition.in_sync().count() < usual
}
