//! What a broker asks of a disk, and what it hears back.
//!
//! # Invariant
//!
//! Writes become durable in the order of their tickets, and none is ever dropped: each becomes
//! durable in the end, or the disk fails. After a crash the disk holds a prefix of the changes
//! that it was given, which includes all that it reported durable.
//!
//! Reads and fills concern only committed records, which are never truncated. So they need no
//! order with respect to writes, except that a read sees all that was reported durable or filled.

use std::ops::Range;

use bytes::Bytes;
use hawser_model::metadata::Witness;
use hawser_model::{
    BrokerEpoch, LeaderEpoch, Offset, PartitionId, ReplicaId, Retention, Timestamp,
};
use hawser_model::{Compaction, CompactionMarks, ProducerId};
use hawser_protocol::batch::{Batch, BatchHeader};
use hawser_protocol::peer::backfill::Chunk;

/// Numbers the writes to one opening of a disk, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// Pairs a read with its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadId(pub u64);

#[derive(Clone, Debug)]
pub enum Command {
    /// `witness` is the metadata that the changes were decided on. It is durable with them.
    Write {
        ticket: Ticket,
        witness: Witness,
        changes: Vec<Change>,
    },
    /// Reads from the batch that contains `range.start`: at least that batch, then as many as fit
    /// in `max_bytes` and begin before `range.end`. It may stop early, as at a missing range.
    Read {
        id: ReadId,
        replica_id: ReplicaId,
        range: Range<Offset>,
        max_bytes: u32,
        priority: Priority,
    },
    FindTime {
        id: ReadId,
        replica_id: ReplicaId,
        range: Range<Offset>,
        query: TimeQuery,
    },
    /// Checks the first few megabytes of the range, and reads their batch headers. It passes over
    /// gaps, and yields to clients.
    ReadHeaders {
        id: ReadId,
        replica_id: ReplicaId,
        range: Range<Offset>,
    },
    /// Stores history that was missing, without the journal. Whatever part of the chunk is not
    /// missing is ignored. It waits until the writes given before it are durable.
    Fill {
        replica_id: ReplicaId,
        chunk: Chunk,
    },
    /// A time that has certainly come, by which segments' ages are judged. The machine's own wall
    /// clock is never used for that. Until this is given, nothing expires by age.
    SetTime(Timestamp),
    /// Not remembered across a restart. Until it is given, nothing of the replica expires.
    Retain {
        replica_id: ReplicaId,
        retention: Retention,
        /// Set if the replica is to be compacted.
        compaction: Option<Compaction>,
    },
    /// Begins once the writes given before it are durable, and leaves alone all from the saved
    /// state on. It is given up if history is missing, the disk is full, or the marks change.
    Compact {
        replica_id: ReplicaId,
        order: CompactionOrder,
    },
}

#[derive(Clone, Debug, Default)]
pub struct CompactionOrder {
    /// Records here replace earlier ones with their keys. All before it is clean already, and
    /// every transaction that began before its end is decided.
    pub dirty: Range<Offset>,
    /// The aborted transactions that reach into `dirty`, from their first batch to their marker.
    pub aborted: Vec<(ProducerId, Range<Offset>)>,
    /// Tombstones before this are dropped, and markers that have no record left. At most the
    /// start of `dirty`. The last record before the end of `dirty` is kept even so.
    pub purge_before: Offset,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Compacted {
    /// Short of what was asked if there were too many keys to hold in memory.
    pub before: Offset,
    /// Something is left that a purge would drop.
    pub has_tombstones: bool,
}

#[derive(Clone, Debug)]
pub enum Change {
    /// An empty log at offset 0.
    Create { replica_id: ReplicaId, partition: PartitionId },
    /// Continues the log at its end. Also notes that all before `committed` is committed, which
    /// never falls and is never beyond the new end. There may be no batches.
    Append { replica_id: ReplicaId, batches: Vec<Batch>, committed: Offset },
    /// Drops the batches from `end` on. Never cuts a batch, nor anything noted as committed.
    Truncate { replica_id: ReplicaId, end: Offset },
    /// Notes that the log contains all that this epoch's leader had when it was elected.
    Adopt { replica_id: ReplicaId, epoch: LeaderEpoch },
    /// Stores the state as of `at`, which is a batch boundary and counts as committed.
    Save { replica_id: ReplicaId, at: Offset, state: SavedState },
    /// Moves the end up to `at` (or leaves it there) and saves the state as of there. All
    /// before `at` counts as committed, and what was skipped is missing. The log starts at `start`
    /// if that is later than it did.
    Jump { replica_id: ReplicaId, at: Offset, start: Offset, state: SavedState },
    /// Moves the log's start up, at most to the committed offset and perhaps into a batch.
    /// Recovery still replays from the saved state, even if that lies before the start, so space
    /// beyond that is freed only by the next save.
    /// On a full disk this frees space without waiting for the writes ahead of it.
    Trim { replica_id: ReplicaId, start: Offset },
    /// On a full disk this frees space without waiting for the writes ahead of it.
    Delete { replica_id: ReplicaId },
    /// Kept for the broker. Of the marks, only `clean` means anything here.
    Mark { replica_id: ReplicaId, marks: CompactionMarks },
    /// All before this committed offset is missing until it is filled.
    Forget { replica_id: ReplicaId, before: Offset },
    /// The last write before a clean stop.
    Close { broker_epoch: BrokerEpoch },
}

/// What replication has derived from a log. Opaque here.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SavedState {
    /// Replaces all that was saved.
    Full(Bytes),
    /// Adds to what was saved.
    Delta(Bytes),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A client is waiting.
    Client,
    /// Backfill: yields to clients, and leaves the page cache alone.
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
    /// Of the pass that is under way, before and since the disk was opened.
    pub checked_bytes: u64,
    /// What the disk held when that pass began or was resumed.
    pub total_bytes: u64,
    /// When a pass last ended, if one has since the disk was opened.
    pub completed_at: Option<Timestamp>,
}

#[derive(Clone, Debug)]
pub enum Completion {
    /// Every write up to this one is durable. `position` only grows, across restarts too.
    Durable {
        ticket: Ticket,
        position: u64,
    },
    /// Every byte of the chunk has passed its checksum. Its range begins at or before the offset
    /// asked for and ends after it.
    Read {
        id: ReadId,
        result: Result<Chunk, ReadError>,
    },
    FoundTime {
        id: ReadId,
        result: Result<Option<TimeMatch>, ReadError>,
    },
    /// A piece of a search by time is done, and more is left. It shows that reads do not hang.
    Searching,
    ReadHeaders {
        id: ReadId,
        result: Result<Headers, ReadError>,
    },
    /// Answers each fill, once it is durable. `stored` is false if there was no room.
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
    /// The saved state has rotted. It is lost, deltas included, until a full one is saved.
    SaveNeeded {
        replica_id: ReplicaId,
    },
    /// All before this offset has expired under `retention`. Nothing goes until it is trimmed, and
    /// the log is judged afresh every few seconds until then.
    Expired {
        replica_id: ReplicaId,
        before: Offset,
        retention: Retention,
    },
    /// Under `compaction` it would be worth compacting up to this offset. Repeated like an expiry.
    Compactable {
        replica_id: ReplicaId,
        before: Offset,
        compaction: Compaction,
    },
    /// Answers each order to compact: once it is durable, or with `None` if it was given up.
    Compacted {
        replica_id: ReplicaId,
        done: Option<Compacted>,
    },
    /// The replicas whose size has changed, and the disk's room. At most about once a second.
    Usage {
        replicas: Vec<(ReplicaId, u64)>,
        total_bytes: u64,
        free_bytes: u64,
        /// Journal that is kept because its batches have not been sorted into segments.
        deferred_bytes: u64,
    },
    /// At most once a tick, when it has changed.
    Scrubbing(ScrubProgress),
    /// Writes are waiting for maintenance, which has just done a piece of its work.
    CatchingUp,
    /// The disk has run out of room (true), or has enough again (false). Writes may wait meanwhile.
    Full(bool),
    /// The disk is retired. Nothing more is heard from it, and nothing is retried.
    Failed {
        reason: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadError {
    /// The answer lies in history that is missing or corrupt here.
    Missing,
    /// The offset has been trimmed, or the replica deleted.
    Gone,
}
