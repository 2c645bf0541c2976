//! Everything that can wait inside a broker, and the ways in which a wait can end.
//!
//! A part that cannot finish something at once is given a [`Waiter`], which it only stores. When
//! the wait is over, it puts the waiter in the outbox with an [`Outcome`], and the broker hands both
//! to the part that the waiter names. So no part needs to know who waits for it.
//!
//! # Invariant
//!
//! Each wait ends exactly once, unless it is a timer that is cancelled.

use bytes::Bytes;
use hawser_coordinator::{Granted, Name, Reply};
use hawser_model::{
    Compaction, Instant, LeaderEpoch, NodeId, Now, Offset, PartitionId, ReplicaId,
    TransactionSerial,
};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin;
use hawser_protocol::peer::backfill::Chunk;
use hawser_protocol::peer::control::{AsOf, AskId};
use hawser_protocol::peer::transaction::Delivery;
use hawser_share::Holder;
use hawser_storage::{Headers, ReadError, TimeMatch};
use hawser_tiering::{Aborted, Failure};

use crate::chore::ChoreResult;
use crate::event::{Caller, ConnectionId};

#[derive(Debug)]
pub enum Waiter {
    Request(RequestItem),
    /// A Fetch request that has found too few records, and waits for its `max_wait_ms`.
    Fetch(SessionKey),
    /// A request from the HTTP interface, by the id of its event.
    Operator(u64),
    Change(Box<Change>),
    /// The requests of a connection that is being probed.
    Parked(ConnectionId),
    /// A round for the [lone writes](crate::lone_writes) before this serial number.
    LoneWrites {
        before: u64,
    },
    /// One partition of a mirror's call.
    Mirror {
        id: u64,
        place: usize,
    },
    /// A read for [`crate::record_ages`].
    Age {
        id: u64,
        is_last: bool,
    },
    Replicas(ReplicaTask),
    Coordinators(CoordinatorTask),
    Shares(ShareTask),
    /// The outcome is of no interest.
    Nobody,
}

/// What is known of when a request was sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sent {
    pub as_of: AsOf,
    /// When it came. `None` if it may have been held up by a cut, or a pause of this broker.
    pub at: Option<Now>,
    /// How long to wait for its client's closure, if it is overtaken and would destroy records.
    pub patience: Option<std::time::Duration>,
    pub repeats_unseen: bool,
    /// It is all that its client has asked for, so it may be refused.
    pub is_whole: bool,
}

/// A client's change on its way to the controller. It waits for a probe, or for the controller.
pub struct Change {
    pub request: admin::Request,
    pub caller: Caller,
    pub sent: Sent,
    /// When it was last sent, if the caller's acknowledgement has been asked for.
    pub proven_at: Option<Now>,
    pub timeout: std::time::Duration,
    pub deadline: Instant,
    /// Who gets the controller's answer.
    pub waiter: Waiter,
}

/// Leaves out the request, which may hold the hash of a password.
impl std::fmt::Debug for Change {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.waiter.fmt(f)
    }
}

/// One item of a request in the purgatory, such as one partition of a Produce request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestItem {
    /// The request's key in the purgatory.
    pub key: usize,
    /// The item's position in the request.
    pub place: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionKey {
    pub connection: ConnectionId,
    pub serial: u64,
}

/// What the replica manager does when one of its own waits is over.
#[derive(Debug)]
pub enum ReplicaTask {
    /// Looks at a replica again, since its next pass of compaction is due.
    Compact(ReplicaId),
    /// Makes sure that a compacted topic's settings are current, before tombstones are deleted.
    ConfirmSettings(ReplicaId),
    /// Takes the controller's answer, which shows whether `settings` are current.
    RaiseCompactionGoal {
        replica_id: ReplicaId,
        epoch: LeaderEpoch,
        before: Offset,
        settings: Box<Compaction>,
    },
    /// Takes the batch headers that were read from this offset on, or retries a failed read.
    Scan {
        replica_id: ReplicaId,
        from: Offset,
        /// Otherwise only the search for torn transactions takes them.
        is_for_scan: bool,
    },
    /// Lets a replica lead that was elected while its producer state was being rebuilt again.
    Lead(PartitionId, ReplicaId),
    /// Takes a page of the archive that was read in this leader epoch, or retries a failed read.
    ReadPage {
        replica_id: ReplicaId,
        epoch: LeaderEpoch,
        number: u32,
    },
    /// Goes on copying a dropped replica's records aside.
    SetAside(ReplicaId),
    /// Sends a chunk that was read for another replica's backfill.
    ServeChunk {
        key: usize,
    },
    /// Takes the controller's answer on behalf of the confirmations up to this serial number.
    ConfirmLeaders {
        through: u64,
    },
    AdvanceLogStarts,
    Tier(TierTask),
}

#[derive(Clone, Copy, Debug)]
pub enum TierTask {
    Upload(Turn),
    Expire(Turn),
    Sweep(Turn),
    Proposed,
    Purged,
}

/// Identifies the leader of a tiered partition, for as long as it leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    pub replica_id: ReplicaId,
    pub serial: u64,
}

/// What the coordinators do when one of their own waits is over.
#[derive(Debug)]
pub enum CoordinatorTask {
    Shard(InternalTopic, ShardTask),
    /// Releases a shard's replies and markers, once it is safe to send them.
    Release {
        key: usize,
    },
    Deliver(Box<Delivery>),
    /// Notes whether one partition of another broker's delivery has committed its marker.
    NoteMarker {
        key: usize,
        place: usize,
    },
    /// Repeats a request to add partitions to a transaction.
    RepeatAdd {
        serial: u64,
    },
    /// Admits or refuses the next write whose transaction coordinator has answered.
    AdmitWrite,
    /// Tells a partition's leader whether the partition was added to a transaction.
    AnswerAdd {
        to: NodeId,
        id: AskId,
    },
    /// Tells a leader which of its open transactions the coordinator of this partition knows.
    AnswerSearch {
        to: NodeId,
        id: Box<(AskId, u32)>,
    },
    /// Stops waiting for this broker to answer a ping.
    EndPing(NodeId),
    /// Answers what another broker has asked for a share group.
    AnswerShares {
        to: NodeId,
        debt: Box<ShareDebt>,
    },
}

#[derive(Debug)]
pub enum ShareDebt {
    Sync(Name),
    /// Compressed dead letters for this partition are being checked.
    Check(AskId, PartitionId),
    Letters(AskId),
    Bounds(AskId, PartitionId),
}

/// What the leaders of share groups' partitions do when one of their own waits is over.
#[derive(Debug)]
pub enum ShareTask {
    /// Answers this member's ShareFetch, which has waited for its `max_wait_ms`.
    TimeOut(Holder),
    Queue(QueueId, QueueTask),
    /// Takes the controller's answer to the barrier that confirms the queues' starts.
    ConfirmStarts,
    /// Stops waiting for a leader to tell its log's bounds.
    EndInquiry(u64),
}

/// Identifies one share group's delivery of one partition, for as long as this broker has it loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueueId(pub u64);

#[derive(Debug)]
pub enum QueueTask {
    Wake,
    /// Takes batches to deliver, or their gaps.
    Read,
    /// Takes batches to copy into dead letters, or the letters.
    Letters,
    /// Takes the offset of a time, at which the group starts.
    Search,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InternalTopic {
    Groups,
    Transactions,
}

#[derive(Debug)]
pub enum ShardTask {
    CreateTopic,
    /// Replays the shard's log from this offset on.
    Load(ShardId, Offset),
    /// Replays what has been read for a follower's copy of a shard.
    Standby,
    /// Handles the shard's expired timers.
    Wake(ShardId),
}

/// Identifies a coordinator shard: one leader epoch of one partition of an internal topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardId {
    pub index: u32,
    pub replica_id: ReplicaId,
    pub epoch: LeaderEpoch,
}

#[derive(Debug)]
pub enum Outcome {
    /// A timer has expired, or a wait that has no result of its own is over.
    Due,
    Committed(Result<(), InDoubt>),
    /// Whether a replica is confirmed to have been the leader when the wait began.
    Confirmed(bool),
    /// Whether a client has just shown that it still waits.
    Probed(bool),
    Read(Chunk),
    ReadHeaders(Headers),
    ReadPage(Bytes),
    FoundTime(Option<TimeMatch>),
    /// Batches from the object store, and the aborted transactions that reach into them.
    ReadRemote(Box<(Chunk, Vec<Aborted>)>),
    /// The object store's latest leader epoch that is not after the one asked for, and its end.
    FoundEpoch(Option<LeaderEpoch>, Offset),
    Tier(Box<Result<hawser_tiering::Reply, Failure>>),
    ReadFailed(ReadError),
    /// The controller's reply. Without one, the request may still take effect.
    Answered(Option<admin::Reply>),
    /// Whether the result that a coordinator gave earlier may now be sent.
    Released(Result<(), ErrorCode>),
    /// A coordinator's reply to a deferred request.
    Replied(Box<Reply>),
    /// Whether a transactional write may be appended, and in which transaction if its coordinator
    /// was asked.
    Admitted(Result<Option<TransactionSerial>, ErrorCode>),
    /// A log's start offset and high watermark, if its leader has told them.
    Bounds(Option<(Offset, Offset)>),
    Chore(ChoreResult),
}

/// The write may or may not commit. The variants map to the two error codes that every client
/// understands that way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InDoubt {
    UnderMinIsr,
    Unknown,
}

impl InDoubt {
    pub fn code(self) -> ErrorCode {
        match self {
            Self::UnderMinIsr => ErrorCode::NotEnoughReplicasAfterAppend,
            Self::Unknown => ErrorCode::RequestTimedOut,
        }
    }
}

impl Outcome {
    /// The controller's reply.
    pub fn answer(self) -> Option<admin::Reply> {
        match self {
            Self::Answered(reply) => reply,
            other => unreachable!("the controller does not answer with {other:?}"),
        }
    }

    /// The object store's reply.
    pub fn of_tier(self) -> Result<hawser_tiering::Reply, Failure> {
        match self {
            Self::Tier(result) => *result,
            other => unreachable!("the object store does not reply with {other:?}"),
        }
    }

    /// A transaction coordinator's reply.
    pub fn granted(self) -> Result<Granted, ErrorCode> {
        match self {
            Self::Replied(reply)
                if let Reply::Granted(granted) | Reply::GrantedAfterAbort(granted, _) = *reply =>
            {
                Ok(granted)
            }
            Self::Replied(reply) if let Reply::Refused(code) = *reply => Err(code),
            other => unreachable!("a transaction coordinator does not reply with {other:?}"),
        }
    }
}

impl From<RequestItem> for Waiter {
    fn from(item: RequestItem) -> Self {
        Self::Request(item)
    }
}

impl From<ReplicaTask> for Waiter {
    fn from(task: ReplicaTask) -> Self {
        Self::Replicas(task)
    }
}

impl From<TierTask> for Waiter {
    fn from(task: TierTask) -> Self {
        ReplicaTask::Tier(task).into()
    }
}

impl From<ShareTask> for Waiter {
    fn from(task: ShareTask) -> Self {
        Self::Shares(task)
    }
}

impl From<CoordinatorTask> for Waiter {
    fn from(task: CoordinatorTask) -> Self {
        Self::Coordinators(task)
    }
}
