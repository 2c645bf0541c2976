//! What a mirror's threads ask of their own broker, and its answers.
//!
//! # Invariant
//!
//! The broker trusts no call. It acts only on a topic that a running mirror copies, in the leader epoch
//! that the call names, and only at the end of the log. So a fetch that was in flight during a failover, a
//! pause or a promotion changes nothing.

use std::ops::Range;
use std::time::Duration;

use hawser_model::{LeaderEpoch, Offset, PartitionId, ProducerId};
use hawser_protocol::batch::{Batch, BatchHeader, Dating, Likeness};

use crate::comparison::Excerpt;

#[derive(Debug)]
pub enum Call {
    /// Answered with [`Answer::Logs`].
    Locate(Vec<Led>),
    /// The same, also for partitions that take no copies now.
    Peek(Vec<Led>),
    /// Answered with [`Answer::Logs`], of only those that have a gap or a loss. It reads nothing.
    FindLacking(Vec<Led>),
    /// The source has compacted each up to that offset. Answered with no [`Answer::Logs`].
    AllowCompaction(Vec<(Led, Offset)>),
    /// Answered with [`Answer::Logs`], once the batches are committed. The log start offset moves even if they are
    /// refused, since nothing else frees a full disk.
    Append(Vec<Run>),
    /// Committed batches, from each of these offsets on. Answered with [`Answer::Excerpts`].
    Read { wanted: Vec<(Led, Offset)>, max_bytes: u32 },
    /// Committed batches' headers, from each of these offsets on, also of a mirror that is not running. Answered with
    /// [`Answer::Headers`].
    ReadHeaders(Vec<(Led, Offset)>),
    /// For groups that this broker coordinates. It also creates `__consumer_offsets` if need be.
    CopyOffsets(Vec<GroupChange>),
    /// The offsets in that mirror's topics, of the groups in that partition of `__consumer_offsets`. Answered with
    /// [`Answer::Holdings`].
    ListOffsets { mirror: String, shard: u32 },
}

/// Each list is in the order of the call.
#[derive(Debug)]
pub enum Answer {
    /// `None` for a partition that takes no copies now, or whose batches may not have been committed.
    Logs(Vec<Option<CopiedLog>>),
    /// `None` for a partition that cannot be read now.
    Excerpts(Vec<Option<Excerpt>>),
    /// The same.
    Headers(Vec<Option<Scanned>>),
    /// For each group, one of Kafka's error codes.
    Groups(Vec<i16>),
    Holdings(Result<Vec<(String, Holding)>, i16>),
}

#[derive(Debug)]
pub struct Scanned {
    pub headers: Vec<BatchHeader>,
    /// What is left of the log, committed or not.
    pub rest: Range<Offset>,
}

#[derive(Debug)]
pub struct GroupChange {
    pub group: String,
    pub offsets: Vec<CopiedOffset>,
    /// The partitions in which the source's group has no offset any more.
    pub gone: Vec<PartitionId>,
    /// Whether the group reads any of the mirror's topics here. Then those offsets become its own, and are not deleted.
    pub has_moved: bool,
}

/// What a group has here.
#[derive(Debug)]
pub struct Holding {
    /// The partitions whose offsets are the mirror's, with those offsets.
    pub copied: Vec<(PartitionId, Option<Offset>)>,
    /// See [`crate::progress::Moved`].
    pub own: Vec<(PartitionId, Option<Offset>)>,
    pub is_share_group: bool,
    /// Whether it is a share group that knows other topics than the mirror's.
    pub has_other_topics: bool,
}

/// A partition that this broker leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Led {
    pub partition: PartitionId,
    pub epoch: LeaderEpoch,
}

#[derive(Debug)]
pub struct Run {
    pub led: Led,
    /// Where the log must end.
    pub from: Offset,
    /// None, if only the log start offset is to move.
    pub batches: Vec<Batch>,
    pub source_start: Offset,
    /// Whether a hole at `from` is of records that the source has deleted, perhaps with their markers.
    pub passes_deletion: bool,
    /// Whether it lacks any record that may have cancelled an earlier one of the copy.
    pub has_holes: bool,
    pub dating: Dating,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopiedLog {
    pub start: Offset,
    pub end: Offset,
    /// Only in the answer to [`Call::Locate`], and unless the log has no batch.
    pub last: Option<LastBatch>,
    /// Each transaction without a marker, and where it begins. Only in the answer to [`Call::Locate`].
    pub open: Vec<(ProducerId, Offset)>,
    /// Whether an unclean election has given up any of it.
    pub has_loss: bool,
    /// Only for a restore: about how much will leave the disks as soon as the uploads get to it.
    pub backlog_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LastBatch {
    /// `None` if it only fills the offsets before the source's first record.
    pub source_epoch: Option<LeaderEpoch>,
    /// How long ago the source appended it.
    pub age: Duration,
    pub likeness: Likeness,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopiedOffset {
    pub partition: PartitionId,
    pub offset: Offset,
    /// `None` for a share group's start.
    pub metadata: Option<String>,
}
