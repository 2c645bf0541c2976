//! Who leads a partition, who is in sync, and when a move is done.
//!
//! # Invariant
//!
//! These functions keep the invariant of [`Partition`]: a replica becomes a holder only on its
//! leader's word, and stops being one only on its leader's word, on proof that it lost data, or by
//! leaving while enough others are in sync. They raise the epoch whenever the leader changes.
//! Whoever calls them raises the version if anything changed.
//!
//! They know nothing of time, indexes or messages, so a model checker can call them as they are.

mod election;
mod moves;
mod proposal;

use hawser_model::metadata::{Partition, Replica};
use hawser_model::{LogPosition, ReplicaId};

pub use election::{Comparison, Reopening, compare, raise_known_committed, reopen, review};
pub use moves::{advance_move, brokers_in_sync, retarget, target};
pub use proposal::grant;

/// What the controller knows of the broker and disk under a replica, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Fitness {
    /// Its disk has failed or been replaced, or its broker removed. Nobody waits for it.
    Gone,
    /// Its broker is fenced, or has restarted and not opened the disk yet.
    Away,
    /// Its disk is stalled or full, or its broker is stopping. It leads only if no other can.
    Ailing,
    Healthy,
}

/// What the rules need to know beyond the partition itself.
pub trait Surroundings {
    fn fitness(&self, replica: &Replica) -> Fitness;

    /// The replica's position, if it has reported one since the partition lost its leader.
    fn report(&self, replica: &Replica) -> Option<Report>;

    /// Whether the partition has been without a leader for so long that two reports suffice.
    fn is_out_of_patience(&self) -> bool;

    /// Among replicas with an equal claim to lead, the least burdened is chosen.
    fn burden(&self, replica: &Replica) -> u32;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    pub position: LogPosition,
    /// As far as this replica knows.
    pub committed: LogPosition,
    pub complete: bool,
}

/// Changes the leader, in a new epoch.
pub fn set_leader(partition: &mut Partition, leader: Option<ReplicaId>) {
    if partition.leader != leader {
        partition.leader = leader;
        partition.epoch = partition.epoch.next();
    }
}
