//! A partition's replicas, and which of them can be trusted with its committed records.
//!
//! # Invariant
//!
//! Every replica that is not [`ReplicaState::Behind`] was given every committed record, durably. We
//! call those the *holders*. A leader commits nothing that a holder lacks, and a holder is
//! released only when its leader asks while enough others are in sync (or when its disk is proved
//! to have lost data). So the controller may suspect whom it likes, as often as it likes: that
//! alone never costs a replica its claim to lead.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{DiskId, LeaderEpoch, LogPosition, NodeId, Offset, PartitionEpoch, ReplicaId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    pub version: PartitionEpoch,
    pub epoch: LeaderEpoch,
    /// Always in sync.
    pub leader: Option<ReplicaId>,
    /// In order of preference as leader. During a move, the old and the new together; two of
    /// them may then be on one broker.
    pub replicas: Vec<Replica>,
    /// Nothing new is accepted or committed while fewer brokers than this are in sync.
    pub min_isr: u8,
    /// The furthest commit that a broker remembered when its disk failed. A holder that is short
    /// of this has lost records.
    pub known_committed: LogPosition,
    /// The log start offset. No replica deletes a record before it has been committed here.
    pub start: LogStart,
    /// What unclean elections have given up, if there has been one.
    pub written_off: Option<Box<WriteOff>>,
    pub moving: Option<Box<Move>>,
}

/// Records before `offset` are deleted, if they were written in `epoch` or earlier. The epoch
/// protects the new records that take those offsets after an unclean election has shortened the
/// log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogStart {
    /// The epoch of the leader that proposed it.
    pub epoch: LeaderEpoch,
    pub offset: Offset,
}

/// The loss that an operator accepted. Leaders give up nothing but this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteOff {
    /// Offsets that no replica has, ascending. A leader that lacks them fills them with nothing.
    pub gaps: Vec<Range<Offset>>,
    /// The latest election of a replica that may have lacked the log's last batches.
    pub truncation: Option<Truncation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Truncation {
    /// Where the elected replica's log ended. Later markers will never be sent again, so the leader
    /// aborts the transactions that are open there.
    pub at: Offset,
    /// The epoch without a leader that the election ended. It tells one truncation from another.
    pub epoch: LeaderEpoch,
}

/// One replica of a partition: where it lies, and what it is known to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub id: ReplicaId,
    pub node: NodeId,
    pub disk: DiskId,
    pub state: ReplicaState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaState {
    /// A holder that is keeping up.
    InSync,
    /// A holder that is not keeping up. It may lead.
    Eligible,
    /// A holder whose disk was reopened without a clean stop, and so may be older than it looks.
    /// It may lead only after it has been compared with the other holders.
    Doubtful,
    /// May lack committed records. It does not count toward commit, and never leads.
    Behind,
}

/// A change of replicas that is under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The replicas to go back to if it is cancelled.
    pub original: Vec<ReplicaId>,
    /// The replicas once it is done.
    pub target: Vec<ReplicaId>,
    pub reason: MoveReason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveReason {
    Requested,
    Repair,
    Drain,
    Balance,
    /// Too many of its replicas share a rack.
    Spread,
}

impl ReplicaState {
    pub fn is_holder(self) -> bool {
        self != Self::Behind
    }

    /// A holder that is not in sync.
    pub fn is_suspect(self) -> bool {
        matches!(self, Self::Eligible | Self::Doubtful)
    }
}

impl Partition {
    pub fn replica(&self, replica_id: ReplicaId) -> Option<&Replica> {
        self.replicas.iter().find(|replica| replica.id == replica_id)
    }

    pub fn leading_replica(&self) -> Option<&Replica> {
        self.replica(self.leader?)
    }

    /// Whether an unclean election has given up the record at this offset.
    pub fn has_written_off(&self, offset: Offset) -> bool {
        let gaps = self.written_off.as_ref().map_or(&[][..], |it| &it.gaps);
        gaps.get(gaps.partition_point(|gap| gap.end <= offset)).is_some_and(|it| it.start <= offset)
    }

    pub fn truncation(&self) -> Option<Truncation> {
        self.written_off.as_ref()?.truncation
    }

    pub fn in_sync(&self) -> impl Iterator<Item = &Replica> + Clone {
        self.replicas.iter().filter(|replica| replica.state == ReplicaState::InSync)
    }

    pub fn meets_min_isr(&self) -> bool {
        self.are_enough(self.in_sync())
    }

    pub fn has_enough_holders(&self) -> bool {
        self.are_enough(self.replicas.iter().filter(|replica| replica.state.is_holder()))
    }

    /// Whether it has no holder that `earlier` had not, and has dropped none that it had.
    pub fn trusts_no_more_than(&self, earlier: &Self) -> bool {
        let is_holder = |replica: &&Replica| replica.state.is_holder();
        let was_holder =
            |replica: &Replica| earlier.replica(replica.id).filter(is_holder).is_some();
        self.replicas.iter().filter(is_holder).all(was_holder)
            && earlier.replicas.iter().filter(is_holder).all(|it| self.replica(it.id).is_some())
    }

    /// How many brokers should be in sync. A partition that is gaining replicas is not short of
    /// them.
    pub fn replication_factor(&self) -> usize {
        let moving = self.moving.as_ref();
        moving.map_or(self.replicas.len(), |it| it.original.len().min(it.target.len()))
    }

    fn are_enough<'a>(&self, replicas: impl Iterator<Item = &'a Replica> + Clone) -> bool {
        count_brokers(replicas) >= usize::from(self.min_isr)
    }
}

/// Two replicas on one broker count once.
pub fn count_brokers<'a>(replicas: impl Iterator<Item = &'a Replica> + Clone) -> usize {
    let is_first_on_its_broker = |&(place, replica): &(usize, &Replica)| {
        replicas.clone().take(place).all(|earlier| earlier.node != replica.node)
    };
    replicas.clone().enumerate().filter(is_first_on_its_broker).count()
}
