//! The rules that decide which replica leads a partition, which are in the ISR, and when a move is
//! done.
//!
//! # Invariant
//!
//! These functions keep the invariant of [`Partition`]: a replica becomes a holder only when its
//! leader proposes it, or on proof that it has every committed record. It stops being one only when
//! its leader proposes that, or on proof that it lost data. The functions raise the leader epoch
//! whenever the leader changes. The caller raises the partition epoch if anything changed.
//!
//! They know nothing of time, indexes or messages, so a model checker can call them as they are.

mod comparison;
mod election;
mod links;
mod moves;
mod proposal;
mod rivals;
mod skips;

use hawser_model::metadata::{Partition, Replica};
use hawser_model::{LogPosition, NodeId, ReplicaId};

pub use comparison::{Comparison, Winner, compare};
pub use election::{Reopening, reopen, review, sever, take_final_commit};
pub use links::is_stranded;
pub use moves::{advance_move, brokers_in_sync, end_move, retarget, target};
pub use proposal::grant;
pub use rivals::{
    has_rival_quorum, holds_up_election, may_be_outrun, possible_rivals, unheard_holders,
};
pub use skips::{Scatter, skip_offsets};

/// The health of a replica's broker and disk, as the controller sees it. The variants are ordered
/// from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Health {
    /// The disk was replaced or removed, or the broker was removed. No election waits for this
    /// replica. Outside elections, a failed disk counts as gone too.
    Gone,
    /// The broker is fenced, or has restarted and not opened the disk yet.
    Away,
    /// The disk is stalled, starved or full, or the broker is stopping. The replica leads only if
    /// no other can.
    Degraded,
    Healthy,
}

/// What the rules need to know beyond the partition itself.
pub trait Environment {
    fn health(&self, replica: &Replica) -> Health;

    /// The replica's position, if it has reported one since the partition lost its leader.
    fn report(&self, replica: &Replica) -> Option<Report>;

    /// Whether the partition has been without a leader for as long as the operator agreed to wait
    /// for every holder, so that two reports suffice.
    fn has_comparison_wait_expired(&self) -> bool;

    /// Whether nobody new has turned up for the election in a while. It then stops waiting for what
    /// would only spare it a skip.
    fn has_grace_expired(&self) -> bool {
        true
    }

    /// Whether nothing has shown, since the quorum's restart, what the replica's disk has seen.
    fn is_unheard(&self, _: &Replica) -> bool {
        false
    }

    /// The active controller's term. It leaps by a random number at a restart of the quorum.
    fn term(&self) -> u64 {
        0
    }

    /// How many brokers are unheard or have an unheard disk, those that have just been removed or emptied
    /// included. The count may stop at the partition's min ISR.
    fn count_unheard(&self, _: &Partition) -> usize {
        0
    }

    /// Whether the replica's report shows that it has this batch, and later ones of other epochs.
    fn has_gone_past(&self, _: &Replica, _batch: LogPosition) -> bool {
        false
    }

    /// How many partitions the replica's broker leads. Among equally good candidates, the one with
    /// the fewest is elected.
    fn leader_count(&self, replica: &Replica) -> u32;

    /// False if either broker has reported that it cannot reach the other.
    fn are_linked(&self, _one: NodeId, _other: NodeId) -> bool {
        true
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    pub position: LogPosition,
    /// The committed position, as far as this replica knows.
    pub committed: LogPosition,
    pub complete: bool,
    /// Whether its disk has all of its log.
    pub is_fsynced: bool,
    /// The epoch and the end of its last batch, if those are known.
    pub last_batch: Option<LogPosition>,
    /// If it is trusted, no later batch than this has been committed.
    pub commit_bound: Option<LogPosition>,
    /// Whether it has the batch that one of the partition's commit bounds names.
    pub reaches_commit_bound: bool,
    /// Its position with the batches that a corrupt one has severed from its log, if there are any.
    pub severed: Option<LogPosition>,
    /// Whether it has led or followed since its disk was opened.
    pub has_had_leader: bool,
}

/// Changes the leader, in a new epoch.
pub fn set_leader(partition: &mut Partition, leader: Option<ReplicaId>) {
    if partition.leader != leader {
        partition.leader = leader;
        partition.epoch = partition.epoch.next();
    }
}
