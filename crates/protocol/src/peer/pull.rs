//! The live stream: one for each follower broker and leader broker, for all that they share.
//!
//! The follower opens a session and says what it follows and what it has on disk. The leader
//! sends what is new as soon as it has it, within the follower's credit. Both number their
//! messages; on a gap the follower opens a new session and starts over. A stream with nothing
//! unacknowledged is silent.

use std::time::Duration;

use bytes::Bytes;
use hawser_model::{BrokerEpoch, LeaderEpoch, Nonce, Offset, PartitionId, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::batch::Batch;

/// A later session of a follower replaces an earlier one.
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

/// From follower to leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pull {
    pub envelope: Envelope,
    /// How many bytes the leader may have sent that are not yet known to be received.
    pub credit: u32,
    /// Only what has changed, by the follower's replica.
    pub updates: Vec<(ReplicaId, Update)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Update {
    Follow(Attempt, Box<Follow>),
    Progress(Progress),
    /// The follower has learnt of this epoch. A leader of an earlier one is deposed.
    Unfollow {
        epoch: LeaderEpoch,
    },
}

/// Counts a session's follows, so that what answers an earlier one is never applied to a later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt(pub u64);

/// Asks to be fed, and describes the follower's log well enough to find where it differs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Follow {
    pub partition: PartitionId,
    pub epoch: LeaderEpoch,
    /// The opening of the disk that the follower's replica lies on.
    pub disk_session: Nonce,
    pub committed: Offset,
    pub end: Offset,
    /// Where each epoch begins, from that of the last committed batch on.
    pub epochs: Vec<(LeaderEpoch, Offset)>,
    /// The follower's saved state is corrupt: it can only start again from a snapshot.
    pub needs_snapshot: bool,
    /// If its disk has none, it is sent no new records.
    pub has_free_space: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The follower's disk holds the leader's log up to here.
    pub durable: Offset,
    /// The disk also records that it has adopted this epoch. Only then does `durable` count.
    pub adopted: bool,
    /// None of the history is missing.
    pub complete: bool,
    /// It has been compacted up to here.
    pub clean: Offset,
}

/// From leader to follower.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Feed {
    Items {
        envelope: Envelope,
        items: Vec<Item>,
    },
    /// The leader has missed a pull of this session, or does not know it.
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
    /// A part of the state that the next jump completes, when that is too large for one step. A
    /// later piece overrides an earlier one.
    Piece(ProducerSnapshot),
    /// The pieces so far are of no use. Others follow.
    DiscardPieces,
    /// What the follower needs next is no longer in the leader's memory. It resumes at the
    /// committed offset `at`, with the state as of there, and backfills the gap.
    Jump {
        at: Offset,
        start: Offset,
        producer_state: ProducerSnapshot,
    },
    /// The next batches, if any, and the leader's bounds.
    Append {
        batches: Vec<Batch>,
        committed: Offset,
        start: Offset,
    },
    Compact(CompactionTargets),
    /// Asks for a [`Progress`], even if nothing has changed.
    RequestProgress,
}

/// What a broker keeps telling its leaders and followers, outside any session, while it has a
/// backlog on a disk that it still trusts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct BacklogReport {
    /// How long its oldest unsynced write has waited.
    pub backlog: Duration,
    /// How long one sync takes on its slowest disk.
    pub round: Duration,
}

/// What a leader says about compaction. Both are zero on a topic that has never been compacted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionTargets {
    /// Every replica is to be compacted up to here.
    pub goal: Offset,
    /// Every replica has been.
    pub horizon: Offset,
}

/// A partition's producers, epochs and transactions.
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
