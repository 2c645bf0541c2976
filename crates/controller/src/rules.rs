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
mod forcing;
mod links;
mod moves;
mod proposal;
mod salvage;
mod slow;

use hawser_model::metadata::{Partition, Replica};
use hawser_model::{LogPosition, NodeId, ReplicaId};

pub use comparison::{Comparison, Loss, compare, may_have_committed_unheard};
pub use election::{Reopening, reopen, rests_on_its_session, review, sever, take_final_commit};
pub use forcing::{elect_winner, note_forced, skip_offsets};
pub use links::is_stranded;
pub use moves::{advance_move, brokers_in_sync, end_move, retarget, target};
pub use proposal::grant;
pub use salvage::doubt_holders;
pub use slow::do_without_slow;

/// The health of a replica's broker and disk, as the controller sees it. The variants are ordered
/// from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Health {
    /// An operator has removed the disk or the broker. No election waits for this replica. Outside
    /// elections, a disk that has failed or been replaced counts as gone too.
    Gone,
    /// The broker is fenced, or has restarted and not opened the disk yet.
    Away,
    /// The disk is stalled or starved, or the broker is stopping. The replica leads only if
    /// no other can.
    Degraded,
    /// The disk is full, but still serves reads.
    Full,
    Healthy,
}

/// What the rules need to know beyond the partition itself.
pub trait Environment {
    fn health(&self, replica: &Replica) -> Health;

    /// The replica's position, if it has reported one since the partition lost its leader.
    fn report(&self, replica: &Replica) -> Option<Report>;

    /// Whether a running replica is sure to supply the corrupt batches that have severed this one's log.
    fn will_be_mended(&self, _: &Replica) -> bool {
        false
    }

    /// Whether the replica's report shows that it has this batch, and later ones of other epochs.
    fn has_gone_past(&self, _: &Replica, _batch: LogPosition) -> bool {
        false
    }

    /// How many partitions the replica's broker leads. Among equally good candidates, the one with
    /// the fewest is elected. A broker that can take no more counts as having the most.
    fn leader_count(&self, replica: &Replica) -> u32;

    /// Whether the replica's broker must turn away every client that logs in with a token.
    fn lacks_token_keys(&self, _: &Replica) -> bool {
        false
    }

    /// Whether the replica's disk is marked as much slower than its peers. It may be healthy otherwise.
    fn is_slow(&self, _: &Replica) -> bool {
        false
    }

    /// Whether the replica's disk keeps failing or falling behind, even if it works just now.
    fn may_fail_again(&self, _: &Replica) -> bool {
        false
    }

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
}

/// Changes the leader, in a new epoch.
pub fn set_leader(partition: &mut Partition, leader: Option<ReplicaId>) {
    if partition.leader != leader {
        partition.leader = leader;
        partition.epoch = partition.epoch.next();
    }
}
