//! The commands that a broker gives a disk, and the completions that it gets back.
//!
//! # Invariant
//!
//! Writes become durable in the order of their tickets, and none is ever dropped: each becomes
//! durable in the end, or the disk fails. After a crash the disk holds a prefix of the changes that
//! it was given, which includes all that it reported durable.
//!
//! Reads and fills (the storing of backfilled chunks) concern only committed records, which are
//! never truncated. So they need no order with respect to writes, except that a read sees all that
//! was reported durable or filled.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use hawser_format::FeatureLevel;
use hawser_model::metadata::Witness;
use hawser_model::{
    BrokerEpoch, ClusterNow, LeaderEpoch, LeaderGaps, Offset, PartitionId, ReplicaId, Retention,
    Timestamp,
};
use hawser_model::{Compaction, CompactionMarks, NodeId, ProducerId, TopicId};
use hawser_protocol::batch::{Batch, BatchHeader, Batches};
use hawser_protocol::peer::backfill::Chunk;

use crate::work_queue::WorkQueue;

/// A write's sequence number. They begin at 1 each time that a disk is opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// Pairs a read with its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

#[derive(Clone, Debug)]
pub enum Command {
    /// Applies the changes in order. `witness` identifies the metadata that they were decided on,
    /// and becomes durable with them.
    Write { ticket: Ticket, witness: Witness, changes: Vec<Change> },
    /// Changes the disk's copy of the cluster's metadata. It has no order with respect to writes.
    Metadata(MetadataChange),
    /// Reads from the batch that contains `range.start`: at least that batch, then as many as fit
    /// in `max_bytes` and begin before `range.end`. It may stop early, as at a missing range.
    Read {
        id: ReadId,
        replica_id: ReplicaId,
        range: Range<Offset>,
        max_bytes: u32,
        priority: Priority,
    },
    /// The reads of one Fetch request, which return about `max_bytes` together. Each is answered like a
    /// [`Command::Read`] for a client, but may be *passed over*, with an empty range: if the others
    /// have used up the bytes or the time, or if it has run ahead of another in the journal.
    Fetch { parts: Vec<FetchPart>, max_bytes: u32 },
    /// Searches the range by timestamp, for Kafka's ListOffsets request.
    FindTime { id: ReadId, replica_id: ReplicaId, range: Range<Offset>, query: TimeQuery },
    /// Verifies the first few megabytes of the range, and returns their batch headers. It skips
    /// gaps.
    ReadHeaders { id: ReadId, replica_id: ReplicaId, range: Range<Offset>, priority: Priority },
    /// Reads a page whose [`Change::SavePage`] is durable.
    ReadPage { id: ReadId, replica_id: ReplicaId, number: u32 },
    /// Stores a backfilled chunk directly in a segment. Any part of the chunk that is not missing
    /// is ignored. It waits until the writes given before it are durable.
    Fill { replica_id: ReplicaId, chunk: Chunk, priority: Priority },
    /// Like a fill, but the chunk takes the place of whatever the log has in its range, which must be
    /// committed. The marks are recorded in the same step.
    Replace { replica_id: ReplicaId, chunk: Chunk, marks: CompactionMarks },
    /// Like a fill, but stores the batch only if it has the very header of the one that was found
    /// corrupt there. The log is then as it was, however far the batch's source has been compacted.
    Mend { replica_id: ReplicaId, batch: Batch },
    /// Gives the cluster time, against which segments' ages are measured. The machine's own wall
    /// clock is never used for that. Until this is given, nothing expires by age.
    SetTime(ClusterNow),
    /// Gives the cluster's feature level, at which all later writes are stored. The disk remembers
    /// it, and ignores a lower one.
    SetLevel(FeatureLevel),
    /// Says which of a replica's stamps may be too early. It is not remembered across a restart,
    /// and must be given before [`Command::Retain`].
    SetLeaderGaps { replica_id: ReplicaId, gaps: LeaderGaps },
    /// Says beside which others a replica's batches are put in a group commit. It is not remembered
    /// across a restart.
    SetNeighbourhood { replica_id: ReplicaId, neighbourhood: Neighbourhood },
    /// Says whether a replica's large batches should stay in the page cache once they are written. They
    /// do until this is given, which is not remembered across a restart.
    SetCached { replica_id: ReplicaId, is_cached: bool },
    /// Sets a replica's retention settings, which are not remembered across a restart. Until this
    /// is given, none of the replica's records expire.
    Retain {
        replica_id: ReplicaId,
        retention: Retention,
        /// Set if the replica is to be compacted.
        compaction: Option<Compaction>,
    },
    /// Writes batches in Kafka's format to a file that only an operator removes, before any later
    /// write is carried out. They are dropped if the disk has no space for them.
    SetAside { replica_id: ReplicaId, batches: Vec<Batch> },
    /// Starts a pass of compaction once the writes given before it are durable. Batches after the
    /// last saved producer state are left alone. The pass is abandoned if it meets a gap, the disk
    /// is full, or the compaction marks change.
    Compact { replica_id: ReplicaId, order: CompactionOrder },
}

impl Command {
    /// The queue to which the command gives work. `None` if it only sets something.
    pub fn work_queue(&self) -> Option<WorkQueue> {
        match self {
            Self::Write { .. } | Self::SetLevel(_) | Self::SetAside { .. } => {
                Some(WorkQueue::Journal)
            }
            Self::Read { .. }
            | Self::Fetch { .. }
            | Self::ReadHeaders { .. }
            | Self::ReadPage { .. }
            | Self::FindTime { .. } => Some(WorkQueue::Reads),
            Self::Fill { .. }
            | Self::Replace { .. }
            | Self::Mend { .. }
            | Self::Compact { .. }
            | Self::Retain { compaction: Some(_), .. } => Some(WorkQueue::Maintenance),
            Self::Metadata(_) => Some(WorkQueue::Metadata),
            Self::SetTime(_)
            | Self::SetLeaderGaps { .. }
            | Self::SetNeighbourhood { .. }
            | Self::SetCached { .. }
            | Self::Retain { .. } => None,
        }
    }
}

/// Replicas are likely to be read together as far as these fields agree, the first above all. Consumers
/// read a topic's leaders, and a repair reads what one broker had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Neighbourhood {
    /// The broker of the preferred leader. `None` if that is this replica.
    pub leader: Option<NodeId>,
    pub topic: TopicId,
    /// Stands for the set of brokers that have a replica.
    pub copyset: u32,
}

#[derive(Clone, Debug)]
pub struct FetchPart {
    pub id: ReadId,
    pub replica_id: ReplicaId,
    pub range: Range<Offset>,
    pub max_bytes: u32,
}

#[derive(Clone, Debug, Default)]
pub struct CompactionOrder {
    /// Records in this range replace earlier ones with the same key. The log before it is compacted
    /// already, and every transaction that began before its end has been committed or aborted.
    pub dirty: Range<Offset>,
    /// The aborted transactions that reach into `dirty`, from their first batch to their marker.
    pub aborted: Vec<(ProducerId, Range<Offset>)>,
    /// The offsets that unclean elections have given up. A batch that has been read again there
    /// counts as aborted, since the other replicas lack it.
    pub written_off: Vec<Range<Offset>>,
    /// Tombstones before this offset are dropped, as are markers that have no record left. It is at
    /// most the start of `dirty`. The last record before the end of `dirty` is kept even so.
    pub purge_before: Offset,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Compacted {
    /// The log is compacted up to here. This is short of the order if there were too many keys to
    /// hold in memory.
    pub before: Offset,
    /// Whether a tombstone or marker is left that a later purge would drop.
    pub has_tombstones: bool,
}

#[derive(Clone, Debug)]
pub enum Change {
    /// Creates an empty log at offset 0.
    Create { replica_id: ReplicaId, partition: PartitionId },
    /// Appends batches, of which there may be none, and records the high watermark. `committed`
    /// never decreases and is never beyond the new end.
    Append { replica_id: ReplicaId, batches: Batches, committed: Offset },
    /// Drops the batches from `end` on. It never splits a batch, nor drops one recorded as
    /// committed.
    Truncate { replica_id: ReplicaId, end: Offset },
    /// Records that the log contains all that this epoch's leader had when it was elected.
    Adopt { replica_id: ReplicaId, epoch: LeaderEpoch },
    /// Saves the producer state as of `at`, which is a batch boundary and counts as committed.
    Save { replica_id: ReplicaId, at: Offset, state: SavedState },
    /// Saves a page of the archive of expired producers, which storage does not interpret, and drops
    /// any later pages.
    SavePage { replica_id: ReplicaId, number: u32, page: Bytes },
    /// Moves the log's end up to `at` (or leaves it there) and saves the producer state as of
    /// there. All before `at` counts as committed, and the skipped offsets become a gap. The log
    /// start offset becomes `start` if that is later.
    Jump { replica_id: ReplicaId, at: Offset, start: Offset, state: SavedState },
    /// Raises the log start offset, at most to the high watermark and perhaps into a batch.
    /// Recovery replays from the saved producer state even if that lies before the start, so later
    /// batches are freed only after the next save. On a full disk this frees space without waiting
    /// for the writes ahead of it.
    Trim { replica_id: ReplicaId, start: Offset },
    /// Deletes the replica. On a full disk this frees space without waiting for the writes ahead of
    /// it.
    Delete { replica_id: ReplicaId },
    /// Stores the compaction marks, which say how far the log has been compacted and purged, to be
    /// returned by recovery.
    Mark { replica_id: ReplicaId, marks: CompactionMarks },
    /// Discards the records before this committed offset, which become a gap until they are
    /// backfilled.
    Forget { replica_id: ReplicaId, before: Offset },
    /// The last write before a clean shutdown.
    Close { broker_epoch: BrokerEpoch },
}

/// Encoded producer state, which storage does not interpret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SavedState {
    /// Replaces all that was saved.
    Full(Bytes),
    /// Adds to what was saved.
    Delta(Bytes),
}

/// Encoded pieces that bring the metadata up to `witness`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedMetadata {
    pub witness: Witness,
    pub pieces: Vec<Bytes>,
}

hawser_format::schema! {
    struct SavedMetadata { 0 witness: Witness, 1 pieces: Vec<Bytes> }
}

/// All of the metadata. It is encoded by the first thread that saves it, since that takes long.
pub type WholeMetadata = Arc<LazyLock<Bytes, Box<dyn FnOnce() -> Bytes + Send>>>;

#[derive(Clone, Debug)]
pub enum MetadataChange {
    Replace(Witness, WholeMetadata),
    Append(SavedMetadata),
    Remove,
}

/// What has become of the copy of the metadata.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MetadataOutcome {
    /// Answers a save, which is durable.
    Saved(Witness),
    /// Answers a save that did not fit. What was saved before is kept.
    NoSpace,
    /// Answers a save that could not be appended, since the file is gone or was cut.
    Gone,
    /// The scrub has found the file corrupt. This answers no save.
    Corrupt,
}

/// Who gets what live writes leave of a device, the first before the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Backfill for a partition that is short of replicas. It reads segments past the page cache.
    Repair,
    /// A client is waiting.
    Client,
    /// Any other backfill. It reads as a repair does.
    Bulk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeQuery {
    /// The first record whose timestamp is at least this.
    AtOrAfter(Timestamp),
    /// The first record that has the greatest timestamp.
    Greatest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeMatch {
    pub offset: Offset,
    pub timestamp: Timestamp,
    pub epoch: LeaderEpoch,
}

/// Every batch header that the disk knows from the start of a range up to `end`, ascending. Those
/// of corrupt batches are included if they are legible.
#[derive(Clone, Debug)]
pub struct Headers {
    pub headers: Vec<BatchHeader>,
    pub end: Offset,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubProgress {
    /// The bytes checked in the current pass, including those from before the disk was opened.
    pub checked_bytes: u64,
    /// The bytes that the disk held when the current pass began or was resumed.
    pub total_bytes: u64,
    /// When a pass last ended, if one has since the disk was opened.
    pub completed_at: Option<Timestamp>,
}

#[derive(Clone, Debug)]
pub enum Completion {
    /// Every write up to this ticket is durable. `position` counts the disk's writes, and only
    /// grows, across restarts too.
    Durable {
        ticket: Ticket,
        position: u64,
    },
    Metadata(MetadataOutcome),
    /// Every byte of the chunk has passed its checksum. Its range begins at or before the offset
    /// asked for and ends after it, unless a [`Command::Fetch`] has passed the read over.
    Read {
        id: ReadId,
        result: Result<Chunk, ReadError>,
    },
    FoundTime {
        id: ReadId,
        result: Result<Option<TimeMatch>, ReadError>,
    },
    /// A read or a search by time has made progress but is not finished. This shows that reads do
    /// not hang.
    Searching,
    ReadHeaders {
        id: ReadId,
        result: Result<Headers, ReadError>,
    },
    /// The page is empty if it is corrupt for good.
    ReadPage {
        id: ReadId,
        result: Result<Bytes, ReadError>,
    },
    /// Answers a fill, once it is durable. `stored` is false if the disk had no free space, or a
    /// [`Command::Mend`] brought another batch.
    Filled {
        replica_id: ReplicaId,
        range: Range<Offset>,
        stored: bool,
    },
    /// A read or the scrub found corruption. The range, from one batch boundary to another, is
    /// missing until it is filled, except for any part that is truncated.
    Corrupt {
        replica_id: ReplicaId,
        range: Range<Offset>,
    },
    /// A range that was corrupt could be read after all. That was before any
    /// [`Change::Forget`] that is not durable yet.
    Reread {
        replica_id: ReplicaId,
        range: Range<Offset>,
    },
    /// The saved producer state is corrupt. It is lost, deltas included, until a full one is saved.
    SaveNeeded {
        replica_id: ReplicaId,
    },
    /// The batches since the last save lie so far back in the journal that recovery would be slow
    /// to read them. It is repeated every tick until the producer state has been saved.
    SaveDue {
        replica_id: ReplicaId,
    },
    /// The records before this offset have expired under `retention`. Nothing is deleted until a
    /// [`Change::Trim`] says so, and until then the log is checked again every few seconds.
    Expired {
        replica_id: ReplicaId,
        before: Offset,
        /// Those before this offset have expired by size alone, and so has all that came before them.
        surplus_end: Offset,
        retention: Retention,
        leader_gaps: LeaderGaps,
    },
    /// Under `compaction` it would be worth compacting up to this offset. It is repeated like
    /// `Expired`.
    Compactable {
        replica_id: ReplicaId,
        before: Offset,
        compaction: Compaction,
    },
    /// Answers a [`Command::Compact`], once the result is durable, or with `None` if the pass was
    /// abandoned.
    Compacted {
        replica_id: ReplicaId,
        done: Option<Compacted>,
    },
    /// The new size in bytes of each replica whose size has changed, and the disk's free space. It
    /// is sent at most about once a second.
    Usage {
        replicas: Vec<(ReplicaId, u64)>,
        total_bytes: u64,
        free_bytes: u64,
        /// The size of the sealed journal files that are still to be sorted or freed.
        journal_bytes: u64,
    },
    /// The scrub's progress. It is sent at most once a tick, when it has changed.
    Scrubbing(ScrubProgress),
    /// Writes are waiting for maintenance, which has just made progress. This shows that the disk
    /// does not hang.
    CatchingUp,
    /// Maintenance has ended a tick, and the next is due after this time. So a disk that hangs is noticed
    /// even if nothing is asked of it.
    Ticked(std::time::Duration),
    /// The journal has reserved space, or begun a file, for a group commit that is still to come.
    Prepared,
    /// The broker may have this many bytes of batches on their way to the disk. It has no credit
    /// until it is told, and each value replaces the last.
    Credit(u64),
    /// The disk has no space to spare and wants no new records (true), or has enough again (false).
    Full(bool),
    /// The disk has failed and is offline. No completion follows, and nothing is retried.
    Failed {
        reason: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadError {
    /// The answer lies in a range that is missing or corrupt on this disk.
    Missing,
    /// The offset is before the log start offset, or the replica has been deleted.
    Gone,
}
