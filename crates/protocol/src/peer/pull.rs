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
use serde::{Deserialize, Serialize};

use crate::batch::Batch;

/// Identifies one session of a stream. A follower's later session replaces an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Session {
    pub follower: BrokerEpoch,
    pub serial: u64,
}

/// What every message of a session carries, in either direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pull {
    pub envelope: Envelope,
    /// How many bytes the leader may have sent that are not yet known to be received.
    pub credit: u32,
    /// What has changed since the last pull, keyed by the follower's replica id.
    pub updates: Vec<(ReplicaId, Update)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt(pub u64);

/// Asks the leader to start sending a partition's records, and describes the follower's log well
/// enough to find where the two logs diverge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// If the follower's disk has no free space, the leader sends it no new records.
    pub has_free_space: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Feed {
    Items {
        envelope: Envelope,
        items: Vec<Item>,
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Item {
    /// The follower's replica.
    pub replica_id: ReplicaId,
    pub attempt: Attempt,
    pub step: Step,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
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
        batches: Vec<Batch>,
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
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct BacklogReport {
    /// How long the broker's oldest write has been waiting for an fsync.
    pub backlog: Duration,
    /// How long one group commit takes on the broker's slowest disk.
    pub group_commit_time: Duration,
}

/// The leader's compaction offsets. Both are zero on a topic that has never been compacted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionTargets {
    /// Every replica is to be compacted up to this offset.
    pub goal: Offset,
    /// Every replica has been compacted up to this offset.
    pub horizon: Offset,
}

/// A partition's encoded producer state: its producers, leader epochs and transactions.
#[derive(Clone, Debug, Serialize, Deserialize)]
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
