//! What a frame can say: a small entry, and perhaps a body. A [`Record`] here is one change as the
//! journal stores it, such as a whole batch. It is not a Kafka record.
//!
//! # Invariant
//!
//! An entry can be decoded without its body. So a corrupt body costs only that one batch or saved
//! producer state, and all that follows it can still be read.

use bytes::Bytes;
use hawser_format::FeatureLevel;
use hawser_model::metadata::Witness;
use hawser_model::{BrokerEpoch, CompactionMarks, LeaderEpoch, Offset, PartitionId, ReplicaId};
use hawser_protocol::batch::{Batch, BatchHeader};

use crate::command::{Change, SavedState};
use crate::name::{JournalId, JournalPosition};
use crate::segment::Segment;

#[derive(Clone, Debug)]
pub struct Record {
    pub entry: Entry,
    /// Empty if the entry has no body, and `None` if the body is corrupt.
    pub body: Option<Bytes>,
}

#[derive(Clone, Debug)]
pub enum Entry {
    /// A batch in the journal. The number says how far the high watermark is behind its end.
    Appended(ReplicaId, BatchHeader, u64),
    /// A batch in a segment's file. The number says by how much the greatest timestamp in the file
    /// up to here exceeds the batch's own, so that the file can be bisected by time.
    Sorted(BatchHeader, u64),
    /// Any other change to a replica.
    Replica(ReplicaId, LogEntry),
    /// Begins a group commit. Its body has the size and the checksum of the whole.
    GroupCommit,
    /// Ends a group commit that has writes of the broker's.
    Writes(Writes),
    /// The journal goes on in another file.
    Continue(JournalId),
    /// Only its body matters: padding, a piece of producer state, a part of an index.
    Bare,
    /// The disk writes at this feature level from the next group commit on.
    Raise(FeatureLevel),
    /// An end mark, in a journal file or its outline: nothing from here on has been acknowledged.
    End(JournalPosition),
}

/// Sums up the broker's writes in one group commit.
#[derive(Clone, Copy, Debug)]
pub struct Writes {
    pub count: u64,
    /// The witness of the last write.
    pub witness: Witness,
    /// Set if the last write was a clean shutdown.
    pub closed_by: Option<BrokerEpoch>,
}

/// A change to a replica other than a batch. Most stand for the [`Change`] of the same name.
#[derive(Clone, Debug)]
pub enum LogEntry {
    Create(PartitionId),
    Delete,
    /// Records the high watermark, when there is no batch to carry it.
    Commit(Offset),
    Truncate(Offset),
    Adopt(LeaderEpoch),
    /// Its body is the whole producer state.
    SaveFull(Offset),
    /// Its body is a delta of the producer state.
    SaveDelta(Offset),
    /// Its body is the page with this number.
    SavePage(u32),
    /// The first part of a jump: moves the end of the log up, leaving a gap. A save follows.
    Skip(Offset),
    Trim(Offset),
    Forget(Offset),
    Mark(CompactionMarks),
    /// Recovery found the uncommitted batch at this offset corrupt, and ended the log there.
    LostTail(Offset),
    /// A segment's fsynced file now holds the offsets from this one to its end, backfilled or
    /// compacted, in place of whatever did.
    Stored(Offset, Box<Segment>),
    /// The committed batches between these offsets were found corrupt. Recovery reads them again,
    /// since only a checkpoint can say where they lay.
    Suspect(Offset, Offset),
}

hawser_format::schema! {
    enum Entry {
        0 Appended(replica_id: ReplicaId, header: BatchHeader, uncommitted: u64),
        1 Sorted(header: BatchHeader, time_lead: u64),
        2 Replica(replica_id: ReplicaId, entry: LogEntry),
        3 GroupCommit, 4 Writes(writes: Writes), 5 Continue(next: JournalId), 6 Bare,
        8 End(end: JournalPosition), 17 Raise(level: FeatureLevel),
    }
    struct Writes { 0 count: u64, 1 witness: Witness, 2 closed_by: Option<BrokerEpoch> }
    enum LogEntry {
        0 Create(partition: PartitionId), 1 Delete, 2 Commit(offset: Offset),
        3 Truncate(end: Offset), 4 Adopt(epoch: LeaderEpoch), 5 SaveFull(at: Offset),
        6 SaveDelta(at: Offset), 7 Skip(to: Offset), 8 Trim(start: Offset),
        9 Forget(before: Offset), 10 Mark(marks: CompactionMarks), 11 LostTail(end: Offset),
        12 Stored(from: Offset, segment: Box<Segment>),
        13 Suspect(start: Offset, end: Offset), 16 SavePage(number: u32),
    }
}

impl Entry {
    /// The level at which it is written, on a disk that is at `level`.
    pub fn level(&self, level: FeatureLevel) -> FeatureLevel {
        if let Self::Raise(raised) = self { *raised } else { level }
    }

    pub fn batch_header(&self) -> Option<BatchHeader> {
        match *self {
            Self::Appended(_, header, _) | Self::Sorted(header, _) => Some(header),
            _ => None,
        }
    }

    pub fn replica_id(&self) -> Option<ReplicaId> {
        match *self {
            Self::Appended(replica_id, ..) | Self::Replica(replica_id, _) => Some(replica_id),
            _ => None,
        }
    }
}

impl Record {
    pub fn bare(entry: Entry) -> Self {
        Self { entry, body: Some(Bytes::new()) }
    }

    pub fn of_replica(replica_id: ReplicaId, entry: LogEntry) -> Self {
        Self::bare(Entry::Replica(replica_id, entry))
    }

    /// A record for each batch, which also carries the high watermark.
    pub fn appended(
        replica_id: ReplicaId,
        batches: impl IntoIterator<Item = Batch>,
        committed: Offset,
    ) -> impl Iterator<Item = Self> {
        batches.into_iter().map(move |Batch { header, body }| {
            let uncommitted = header.end().get().saturating_sub(committed.get());
            Self { entry: Entry::Appended(replica_id, header, uncommitted), body: Some(body) }
        })
    }

    pub fn stored(replica_id: ReplicaId, from: Offset, segment: Segment) -> Self {
        Self::of_replica(replica_id, LogEntry::Stored(from, Box::new(segment)))
    }

    pub fn body(&self) -> &[u8] {
        self.body.as_deref().unwrap_or_default()
    }

    /// The records of one of the broker's writes.
    pub fn of_write(witness: Witness, changes: Vec<Change>) -> (Vec<Self>, Writes) {
        let batches_in = |change: &Change| match change {
            Change::Append { batches, .. } => batches.len().max(1),
            _ => 1,
        };
        // The group commit ends with one more.
        let mut records = Vec::with_capacity(changes.iter().map(batches_in).sum::<usize>() + 1);
        let mut writes = Writes { count: 1, witness, closed_by: None };
        for change in changes {
            let last = match change {
                Change::Create { replica_id, partition } => {
                    Self::of_replica(replica_id, LogEntry::Create(partition))
                }
                Change::Append { replica_id, batches, committed } if batches.is_empty() => {
                    Self::of_replica(replica_id, LogEntry::Commit(committed))
                }
                Change::Append { replica_id, batches, committed } => {
                    records.extend(Self::appended(replica_id, batches, committed));
                    continue;
                }
                Change::Truncate { replica_id, end } => {
                    Self::of_replica(replica_id, LogEntry::Truncate(end))
                }
                Change::Adopt { replica_id, epoch } => {
                    Self::of_replica(replica_id, LogEntry::Adopt(epoch))
                }
                Change::Save { replica_id, at, state } => Self::save(replica_id, at, state),
                Change::SavePage { replica_id, number, page } => {
                    let entry = Entry::Replica(replica_id, LogEntry::SavePage(number));
                    Self { entry, body: Some(page) }
                }
                Change::Jump { replica_id, at, start, state } => {
                    records.push(Self::of_replica(replica_id, LogEntry::Skip(at)));
                    records.push(Self::save(replica_id, at, state));
                    Self::of_replica(replica_id, LogEntry::Trim(start))
                }
                Change::Trim { replica_id, start } => {
                    Self::of_replica(replica_id, LogEntry::Trim(start))
                }
                Change::Mark { replica_id, marks } => {
                    Self::of_replica(replica_id, LogEntry::Mark(marks))
                }
                Change::Forget { replica_id, before } => {
                    Self::of_replica(replica_id, LogEntry::Forget(before))
                }
                Change::Delete { replica_id } => Self::of_replica(replica_id, LogEntry::Delete),

                Change::Close { broker_epoch } => {
                    writes.closed_by = Some(broker_epoch);
                    continue;
                }
            };
            records.push(last);
        }
        (records, writes)
    }

    fn save(replica_id: ReplicaId, at: Offset, state: SavedState) -> Self {
        let (entry, body) = match state {
            SavedState::Full(state) => (LogEntry::SaveFull(at), state),
            SavedState::Delta(delta) => (LogEntry::SaveDelta(at), delta),
        };
        Self { entry: Entry::Replica(replica_id, entry), body: Some(body) }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_stored_format_has_not_changed() {
        hawser_golden::check::<super::Entry>("entry");
    }
}
