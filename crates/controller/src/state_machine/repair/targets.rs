//! Judges the new replicas of the moves that are under way, by what the gate asked of them at the start.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::metadata::{MoveReason, Replica};
use hawser_model::{Instant, PartitionId, ReplicaId};
use hawser_protocol::peer::admin::Place;

use super::outages::Outages;
use crate::rules::Health;
use crate::state_machine::index::place;
use crate::state_machine::mover::{is_overfilled, reaches_leader, unfilled};
use crate::state_machine::pending::PendingImage;

/// How long the disk of a move's new replica may be unhealthy or cut off. A new replica holds little, so
/// its disk is given up on sooner than others.
const NEW_REPLICA_GRACE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Targets {
    cut_off_since: BTreeMap<ReplicaId, Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Failing {
    /// The replica goes to another disk if there is one, and else waits for this one.
    Unfit,
    /// It must go, even if there is no other.
    Overfilled,
}

impl Targets {
    pub fn refresh(&mut self, pending: &PendingImage) {
        let partitions = pending.index().moving.iter().map(|&id| pending.partition(id));
        let cut_off = partitions.flat_map(|partition| {
            unfilled(partition).filter(|it| !reaches_leader(pending, partition, it.node))
        });
        let since = |id| self.cut_off_since.get(&id).copied().unwrap_or(pending.now());
        self.cut_off_since = cut_off.map(|it| (it.id, since(it.id))).collect();
    }

    /// An operator's choice is waited for as long as any other disk, unless it has no space. A slow disk
    /// cannot end a move, so only a partition that is short of copies need not wait to see if it recovers.
    pub fn verdict(
        &self,
        pending: &PendingImage,
        outages: &Outages,
        id: PartitionId,
        replica: &Replica,
    ) -> Option<Failing> {
        let (partition, disk): (_, Place) = (pending.partition(id), place(replica));
        let moving = partition.moving.as_ref().filter(|_| partition.is_newcomer(replica.id))?;
        if !replica.state.is_holder() && is_overfilled(pending, id, disk) {
            return Some(Failing::Overfilled);
        }
        let cut_off_for = self.cut_off_since.get(&replica.id).map(|&it| pending.now() - it);
        let is_optional = matches!(moving.reason, MoveReason::Balance | MoveReason::Spread);
        let is_unfit = pending.health(disk) == Health::Gone
            || is_optional && !pending.is_trusted(disk) && !replica.state.is_holder()
            || pending.is_slow(disk)
                && partition.is_under_replicated()
                && !replica.state.is_holder()
            || outages.out_for(pending, disk) >= NEW_REPLICA_GRACE
            || cut_off_for >= Some(NEW_REPLICA_GRACE);
        // A disk that is only cut off is fit, so it has no grace of its own.
        let is_overdue = pending.settings().self_heal
            && cut_off_for >= Some(pending.settings().repair_grace.max(NEW_REPLICA_GRACE));
        (is_unfit && moving.reason != MoveReason::Requested || is_overdue).then_some(Failing::Unfit)
    }
}
