//! A partition's copies, and which of them can be trusted with its committed records.
//!
//! # Invariant
//!
//! Every member that is not [`Standing::Behind`] was given every committed record, durably. We
//! call those the *holders*. A leader commits nothing that a holder lacks, and a holder is
//! released only when its leader asks while enough others are in sync (or when its disk is proved
//! to have lost data). So the controller may suspect whom it likes, as often as it likes: that
//! alone never costs a copy its claim to lead.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{CopyId, DiskId, LeaderEpoch, LogPosition, NodeId, Offset, PartitionVersion};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    pub version: PartitionVersion,
    pub epoch: LeaderEpoch,
    /// Always in sync.
    pub leader: Option<CopyId>,
    /// In order of preference as leader. During a move, the old and the new together; two of
    /// them may then be on one broker.
    pub members: Vec<Member>,
    /// Nothing new is accepted or committed while fewer brokers than this are in sync.
    pub min_in_sync: u8,
    /// The furthest commit that a broker remembered when its disk failed. A holder that is short
    /// of this has lost records.
    pub floor: LogPosition,
    /// The log start offset. No replica deletes a record before it has been committed here.
    pub start: LogStart,
    /// What unclean elections have given up, if there has been one.
    pub written_off: Option<Box<WriteOff>>,
    pub moving: Option<Box<Move>>,
}

/// Records before `offset` are deleted, if they were written in `epoch` or earlier. The epoch
/// protects the new records that take those offsets after an unclean election has shortened the log.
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

/// One copy of a partition: where it lies, and what it is known to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub copy: CopyId,
    pub node: NodeId,
    pub disk: DiskId,
    pub standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Standing {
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

/// A change of members that is under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The members to go back to if it is cancelled.
    pub original: Vec<CopyId>,
    /// The members once it is done.
    pub target: Vec<CopyId>,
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

impl Standing {
    pub fn is_holder(self) -> bool {
        self != Self::Behind
    }

    /// A holder that is not in sync.
    pub fn is_suspect(self) -> bool {
        matches!(self, Self::Eligible | Self::Doubtful)
    }
}

impl Partition {
    pub fn member(&self, copy: CopyId) -> Option<&Member> {
        self.members.iter().find(|member| member.copy == copy)
    }

    pub fn leading_member(&self) -> Option<&Member> {
        self.member(self.leader?)
    }

    /// Whether an unclean election has given up the record at this offset.
    pub fn has_written_off(&self, offset: Offset) -> bool {
        let gaps = self.written_off.as_ref().map_or(&[][..], |it| &it.gaps);
        gaps.get(gaps.partition_point(|gap| gap.end <= offset)).is_some_and(|it| it.start <= offset)
    }

    pub fn truncation(&self) -> Option<Truncation> {
        self.written_off.as_ref()?.truncation
    }

    pub fn in_sync(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members.iter().filter(|member| member.standing == Standing::InSync)
    }

    pub fn has_enough_in_sync(&self) -> bool {
        self.are_enough(self.in_sync())
    }

    pub fn has_enough_holders(&self) -> bool {
        self.are_enough(self.members.iter().filter(|member| member.standing.is_holder()))
    }

    /// Whether it has no holder that `earlier` had not, and has dropped none that it had.
    pub fn trusts_no_more_than(&self, earlier: &Self) -> bool {
        let is_holder = |member: &&Member| member.standing.is_holder();
        let was_holder = |member: &Member| earlier.member(member.copy).filter(is_holder).is_some();
        self.members.iter().filter(is_holder).all(was_holder)
            && earlier.members.iter().filter(is_holder).all(|it| self.member(it.copy).is_some())
    }

    /// How many brokers should be in sync. A partition that is gaining copies is not short of them.
    pub fn wanted_copies(&self) -> usize {
        let moving = self.moving.as_ref();
        moving.map_or(self.members.len(), |it| it.original.len().min(it.target.len()))
    }

    fn are_enough<'a>(&self, members: impl Iterator<Item = &'a Member> + Clone) -> bool {
        count_brokers(members) >= usize::from(self.min_in_sync)
    }
}

/// Two copies on one broker count once.
pub fn count_brokers<'a>(members: impl Iterator<Item = &'a Member> + Clone) -> usize {
    let is_first_on_its_broker = |&(place, member): &(usize, &Member)| {
        members.clone().take(place).all(|earlier| earlier.node != member.node)
    };
    members.clone().enumerate().filter(is_first_on_its_broker).count()
}
