//! Live replication. Each pair of follower broker and leader broker has one stream, which carries
//! all the partitions that they share.
//!
//! A [`Pull`] is the follower's message, and corresponds to a replica fetch request in Kafka. A
//! [`Feed`] is the leader's message, and corresponds to the fetch response. Unlike in Kafka, they
//! do not alternate: the leader pushes.
//!
//! The follower opens a session and says what it follows and what it has on disk. The leader sends
//! what is new as soon as it has it, within the follower's credit. Both number their messages; if
//! one is missing, the follower opens a new session and starts over. A stream with nothing
//! unacknowledged is silent.

use std::time::Duration;

use bytes::Bytes;
use hawser_model::{BrokerEpoch, LeaderEpoch, Nonce, Offset, PartitionId, ReplicaId};

use super::control::AccessClaim;
use crate::batch::Batches;

/// Identifies one session of a stream. A follower's later session replaces an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Session {
    pub follower: BrokerEpoch,
    pub serial: u64,
}

/// What every message of a session carries, in either direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    pub session: Session,
    /// Counts the sender's messages in this session, from 1.
    pub number: u64,
    /// The number of the last message that the sender has received.
    pub received: u64,
    /// Asks for an answer now, even an empty one.
    pub urgent: bool,
}

/// A replica fetch request, from follower to leader.
#[derive(Clone, Debug)]
pub struct Pull {
    pub envelope: Envelope,
    /// How many bytes the leader may have sent that are not yet known to be received.
    pub credit: u32,
    /// What has changed since the last pull, keyed by the follower's replica id.
    pub updates: Vec<(ReplicaId, Update)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Update {
    Follow(Attempt, Box<Follow>),
    Progress(Progress),
    /// The follower has learnt of this leader epoch. A leader of an earlier epoch is deposed.
    Unfollow {
        epoch: LeaderEpoch,
    },
}

/// Numbers the [`Follow`] requests of a session, so that the answer to an earlier request is never
/// applied to a later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Attempt(pub u64);

/// Asks the leader to start sending a partition's records, and describes the follower's log well
/// enough to find where the two logs diverge.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Follow {
    pub partition: PartitionId,
    pub epoch: LeaderEpoch,
    /// The session of the disk that the follower's replica is on.
    pub disk_session: Nonce,
    pub committed: Offset,
    pub end: Offset,
    /// Where each epoch begins, from that of the last committed batch on.
    pub epochs: Vec<(LeaderEpoch, Offset)>,
    /// The follower's saved producer state is corrupt, so it can only start again from a snapshot.
    pub needs_snapshot: bool,
    /// If the follower's disk has no free space, or its queue of writes has no room, the leader sends
    /// it no new records.
    pub has_free_space: bool,
    /// The follower has lost a page of its archive of producers. It needs a snapshot too, but its log
    /// is compared as usual, since it may still be a holder.
    pub has_missing_page: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The follower has fsynced the leader's log up to this offset.
    pub durable: Offset,
    /// The follower has also recorded on disk that it has adopted this leader epoch. Only then does
    /// `durable` count toward commit.
    pub adopted: bool,
    /// The follower's log has no gaps.
    pub complete: bool,
    /// The follower's log has been compacted up to this offset.
    pub clean: Offset,
}

/// A replica fetch response, from leader to follower.
#[derive(Clone, Debug)]
pub enum Feed {
    Items {
        envelope: Envelope,
        items: Vec<Item>,
        /// The version of the leader's users and ACLs, if it has the follower as fenced. Otherwise zero.
        access: AccessClaim,
    },
    /// The leader has missed a pull of this session, or does not know the session. The follower
    /// must open a new one.
    Reset(Session),
}

impl Feed {
    pub fn session(&self) -> Session {
        match self {
            Self::Items { envelope, .. } => envelope.session,
            Self::Reset(session) => *session,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Item {
    /// The follower's replica.
    pub replica_id: ReplicaId,
    pub attempt: Attempt,
    pub step: Step,
}

#[derive(Clone, Debug)]
pub enum Step {
    /// Answers a [`Follow`]: the logs agree before `keep`, and the follower drops the rest.
    Accept {
        keep: Offset,
        epoch_start: Offset,
    },
    /// Answers a [`Follow`]: the leader lacks records that the follower knows to be committed.
    Conflict,
    /// A part of the producer state that the next jump completes, when the state is too large for
    /// one step. A later piece overrides an earlier one.
    Piece(ProducerSnapshot),
    /// A page of the archive of expired producers, for a jump. It replaces any with the same or a
    /// higher number, and stays valid when the pieces are discarded.
    Page {
        number: u32,
        body: Bytes,
    },
    /// The pieces sent so far are obsolete. New ones follow.
    DiscardPieces,
    /// The records that the follower needs next are no longer in the leader's memory. The follower
    /// *jumps*: it resumes at the committed offset `at`, with the producer state as of that offset,
    /// and backfills the gap that it skipped. `start` is the log start offset.
    Jump {
        at: Offset,
        start: Offset,
        producer_state: ProducerSnapshot,
    },
    /// The next batches, if any, with the leader's high watermark and log start offset.
    Append {
        batches: Batches,
        committed: Offset,
        start: Offset,
    },
    Compact(CompactionTargets),
    /// Asks for a [`Progress`], even if nothing has changed.
    RequestProgress,
}

/// Sent repeatedly to a broker's leaders and followers, outside any session, while it has a backlog
/// of writes on a disk that it still considers healthy. Peers use these reports to tell an
/// overloaded cluster from one failing broker.
#[derive(Clone, Copy, Debug, Default)]
pub struct BacklogReport {
    /// How long one group commit takes on the broker's slowest disk.
    pub group_commit_time: Duration,
    /// How long one step of a commit takes there, such as an fsync or a reservation of space.
    pub step_time: Option<Duration>,
}

/// The leader's compaction offsets. Both are zero on a topic that has never been compacted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CompactionTargets {
    /// Every replica is to be compacted up to this offset.
    pub goal: Offset,
    /// Every replica has been compacted up to this offset.
    pub horizon: Offset,
}

/// A partition's encoded producer state: its producers, leader epochs and transactions.
#[derive(Clone, Debug)]
pub enum ProducerSnapshot {
    Whole(Bytes),
    /// Only what has changed, for a follower that has committed at least this far.
    Since(Offset, Bytes),
}

impl ProducerSnapshot {
    pub fn size(&self) -> usize {
        let (Self::Whole(bytes) | Self::Since(_, bytes)) = self;
        bytes.len()
    }
}

hawser_format::schema! {
    fixed Session { follower: BrokerEpoch, serial: u64 }
    fixed Envelope { session: Session, number: u64, received: u64, urgent: bool }
    struct Pull { 0 envelope: Envelope, 1 credit: u32, 2 updates: Vec<(ReplicaId, Update)> }
    enum Update {
        0 Follow(attempt: Attempt, follow: Box<Follow>),
        1 Progress(progress: Progress),
        2 Unfollow { 0 epoch: LeaderEpoch },
    }
    newtype Attempt(u64)
    struct Follow {
        0 partition: PartitionId, 1 epoch: LeaderEpoch, 2 disk_session: Nonce, 3 committed: Offset,
        4 end: Offset, 5 epochs: Vec<(LeaderEpoch, Offset)>, 6 needs_snapshot: bool,
        7 has_free_space: bool, 8 has_missing_page: bool [optional],
    }
    fixed Progress { durable: Offset, adopted: bool, complete: bool, clean: Offset }

    enum Feed {
        0 Items { 0 envelope: Envelope, 1 items: Vec<Item>, 2 access: AccessClaim [optional] },
        1 Reset(session: Session),
    }
    fixed Item { replica_id: ReplicaId, attempt: Attempt, step: Step }
    enum Step {
        0 Accept { 0 keep: Offset, 1 epoch_start: Offset },
        1 Conflict,
        2 Piece(piece: ProducerSnapshot),
        3 DiscardPieces,
        4 Jump { 0 at: Offset, 1 start: Offset, 2 producer_state: ProducerSnapshot },
        5 Append { 0 batches: Batches, 1 committed: Offset, 2 start: Offset },
        6 Compact(targets: CompactionTargets),
        7 RequestProgress,
        8 Page { 0 number: u32, 1 body: Bytes },
    }
    struct CompactionTargets { 0 goal: Offset, 1 horizon: Offset }
    enum ProducerSnapshot { 0 Whole(encoded: Bytes), 1 Since(offset: Offset, encoded: Bytes) }

    struct BacklogReport {
        1 group_commit_time: Duration, 2 step_time: Option<Duration> [optional],
    }
}
