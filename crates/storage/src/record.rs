//! The journal's records: small entries, some with a payload.
//!
//! # Invariant
//!
//! An entry can be decoded without its payload. So a corrupt payload costs only that one batch or
//! saved producer state, and all that follows it can still be replayed.

use std::ops::Range;

use bytes::Bytes;
use hawser_model::metadata::Witness;
use hawser_model::{BrokerEpoch, CompactionMarks, LeaderEpoch, Offset, PartitionId, ReplicaId};
use hawser_protocol::batch::BatchHeader;
use serde::{Deserialize, Serialize};

use crate::journal::JournalFile;
use crate::name::FileId;
use crate::segment::Segment;
use crate::{Change, SavedState};

/// No entry takes more than this in the journal, with its payload's size and checksum.
const MOST_ENTRY_BYTES: usize = 176;

#[derive(Clone, Debug)]
pub struct Record {
    pub entry: Entry,
    /// Empty if the entry has no payload, and `None` if the payload is corrupt.
    pub payload: Option<Bytes>,
    /// Known once the record is in a group commit.
    pub journaled: Option<Journaled>,
}

/// Where a payload lies in its journal file.
#[derive(Clone, Copy, Debug)]
pub struct Journaled {
    pub position: u64,
    pub checksum: u32,
}

/// Variants are stored by number: add new ones at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// Begins each of the broker's writes.
    Write(Witness),
    Close(BrokerEpoch),
    Create(ReplicaId, PartitionId),
    Delete(ReplicaId),
    Log(ReplicaId, LogEntry),
    /// Recovery found the uncommitted batch at this offset corrupt, and ended the log there.
    LostTail(ReplicaId, Offset),
    /// An fsynced segment now holds this backfilled range, in place of whatever did.
    Stored(ReplicaInstance, Segment, Range<Offset>),
    /// Has no effect, but proves that the group commit before it was not torn.
    EndMarker,
    /// The journal goes on in another file.
    Continue(JournalFile),
    /// An fsynced segment now holds this range, compacted or sorted. The entry is ignored if the
    /// replica's history version has changed since.
    Rewritten(HistoryVersion, Segment, Range<Offset>),
    Mark(ReplicaId, CompactionMarks),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogEntry {
    /// Its payload is the batch's body.
    Batch(BatchHeader),
    Commit(Offset),
    Truncate(Offset),
    Adopt(LeaderEpoch),
    /// Its payload is the whole producer state.
    SaveFull(Offset),
    /// Its payload is a delta of the producer state.
    SaveDelta(Offset),
    /// Moves the end up. A full save follows.
    Skip(Offset),
    Trim(Offset),
    Forget(Offset),
    /// A batch that bypassed the journal and is in an fsynced segment already. Its payload is not
    /// journaled.
    Placed(BatchHeader, Placement),
    /// No more batches will be placed in the segment that received the last one.
    Leave,
}

/// Where a batch's frame lies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Placement {
    pub segment: FileId,
    pub start: u64,
    pub end: u64,
    /// The batch's size in Kafka's format.
    pub batch_bytes: u64,
}

/// A replica from its creation to its deletion on this disk. Its id may be created again, and work
/// that was begun for one instance never touches the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReplicaInstance {
    pub replica_id: ReplicaId,
    /// The disk's position at the creation.
    pub since: u64,
}

/// Changes whenever a replica's compaction marks are set or its records are discarded as stale.
/// Compaction and sorting take effect only if it has not changed while they ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryVersion {
    pub instance: ReplicaInstance,
    /// The disk's position at the last such change.
    pub since: u64,
}

impl Record {
    pub fn bare(entry: Entry) -> Self {
        Self::with(entry, Bytes::new())
    }

    pub fn with(entry: Entry, payload: Bytes) -> Self {
        Self { entry, payload: Some(payload), journaled: None }
    }

    /// The bytes that are written after the entries of a group commit.
    pub fn payload(&self) -> &[u8] {
        let is_placed = matches!(self.entry, Entry::Log(_, LogEntry::Placed(..)));
        self.payload.as_deref().filter(|_| !is_placed).unwrap_or_default()
    }

    /// An upper bound on the bytes that the record takes in a group commit.
    pub fn most_bytes(&self) -> usize {
        MOST_ENTRY_BYTES + self.payload().len()
    }

    pub fn of_write(witness: Witness, changes: Vec<Change>) -> Vec<Self> {
        let mut records = Vec::with_capacity(1 + 2 * changes.len());
        records.push(Self::bare(Entry::Write(witness)));
        changes.into_iter().for_each(|change| Self::of_change(change, &mut records));
        records
    }

    fn of_change(change: Change, out: &mut Vec<Self>) {
        let with = |replica_id, entry, bytes| Self::with(Entry::Log(replica_id, entry), bytes);
        let log = |replica_id, entry| Self::bare(Entry::Log(replica_id, entry));
        let save = |replica_id, at, state| match state {
            SavedState::Full(state) => with(replica_id, LogEntry::SaveFull(at), state),
            SavedState::Delta(delta) => with(replica_id, LogEntry::SaveDelta(at), delta),
        };
        let last = match change {
            Change::Create { replica_id, partition } => {
                Self::bare(Entry::Create(replica_id, partition))
            }
            Change::Append { replica_id, batches, committed } => {
                for batch in batches {
                    out.push(with(replica_id, LogEntry::Batch(batch.header), batch.body));
                }
                log(replica_id, LogEntry::Commit(committed))
            }
            Change::Truncate { replica_id, end } => log(replica_id, LogEntry::Truncate(end)),
            Change::Adopt { replica_id, epoch } => log(replica_id, LogEntry::Adopt(epoch)),
            Change::Save { replica_id, at, state } => save(replica_id, at, state),
            Change::Jump { replica_id, at, start, state } => {
                out.push(log(replica_id, LogEntry::Skip(at)));
                out.push(save(replica_id, at, state));
                log(replica_id, LogEntry::Trim(start))
            }
            Change::Trim { replica_id, start } => log(replica_id, LogEntry::Trim(start)),
            Change::Mark { replica_id, marks } => Self::bare(Entry::Mark(replica_id, marks)),
            Change::Forget { replica_id, before } => log(replica_id, LogEntry::Forget(before)),
            Change::Delete { replica_id } => Self::bare(Entry::Delete(replica_id)),
            Change::Close { broker_epoch } => Self::bare(Entry::Close(broker_epoch)),
        };
        out.push(last);
    }
}
