//! What the checkpoint and the frames of levels 2 and 3 hold.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use hawser_format::{Format, Reader, Unreadable};
use hawser_model::metadata::Witness;
use hawser_model::{
    BrokerEpoch, CompactionMarks, DiskId, LeaderEpoch, Offset, PartitionId, ReplicaId, Timestamp,
};
use hawser_protocol::batch::BatchHeader;
use hawser_storage::Owner;
use hawser_storage::import::Origin;

/// Declares structs together with their schemas.
macro_rules! stored {
    ($($(#[$doc:meta])* struct $name:ident {
        $($(#[$field_doc:meta])* $number:literal $field:ident: $type:ty $([$mark:ident])?),* $(,)?
    })*) => {$(
        $(#[$doc])*
        #[derive(Clone, PartialEq)]
        pub struct $name { $($(#[$field_doc])* pub $field: $type),* }
        hawser_format::schema! { struct $name { $($number $field: $type $([$mark])?),* } }
    )*};
}
pub(crate) use stored;

/// The copy of the metadata was kept as the saved state of a log with this id.
pub const METADATA_COPY: ReplicaId = ReplicaId::new(1 << 63);

/// A journal file's number, and a position in it.
pub type Place = (u64, u64);
/// Its serial number, the label and the catalog.
pub type Checkpoint = ((u64, Label), Contents);

stored! {
    struct Label { 0 disk: DiskId, 1 owner: Owner }
    struct Contents {
        0 head: Place, 1 sealed: BTreeMap<u64, u64>, 2 next_file: u64, 3 position: u64,
        4 witness: Option<Witness>, 5 closed_by: Option<BrokerEpoch>, 6 lossy: bool,
        7 lost_tails: Vec<ReplicaId>, 8 logs: BTreeMap<ReplicaId, Log>,
        9 format: Option<DiskFormat> [optional], 10 damaged_end: bool [optional],
    }
    struct DiskFormat { 0 level: u16, 1 key: Option<Key> [optional] }
    /// Frames are keyed from this place in the journal on, and in other files from this id on.
    #[derive(Copy)]
    struct Key { 0 secret: [u64; 2], 1 journal_from: Place, 2 files_from: u64 }
    struct Log {
        0 partition: PartitionId, 1 start: Offset, 2 committed: Offset,
        3 adopted: Option<LeaderEpoch>, 4 marks: CompactionMarks, 5 saved: Saved, 6 history: History,
        7 uncommitted: VecDeque<Uncommitted>, 8 is_truncated: bool,
        9 corrupt: BTreeMap<Offset, BatchHeader>, 13 pages: Vec<Page> [optional],
        14 lost: Vec<Lost> [optional],
    }
    struct Uncommitted {
        0 header: BatchHeader, 1 place: Place, 2 frame_bytes: u64, 3 batch_bytes: Option<u64>,
        4 follows_truncation: bool, 5 body: (),
    }
    /// The producer state: the pieces in the file, and then the inline ones.
    #[derive(Default)]
    struct Saved {
        0 at: Offset, 1 corrupt: bool, 2 file: Option<StateFile>, 3 inline: Vec<Bytes>, 4 replaced: (),
    }
    struct StateFile { 0 id: u64, 1 bytes: u64 }
    struct History {
        /// By its first offset, the end of each range and the segment that it is read from.
        0 extents: BTreeMap<Offset, (Offset, u64)>,
        1 segments: BTreeMap<u64, Segment>, 2 released: (),
    }
    /// Where batches lay that were found corrupt.
    struct Lost { 0 start: Offset, 1 end: Offset, 2 segment: Segment }
    struct Segment {
        0 id: u64, 1 origin: Origin, 2 start: Offset, 3 end: Offset, 4 sorted: Sorted,
        5 unsorted: Option<Unsorted>, 6 batch_bytes: u64, 7 greatest_time: Timestamp,
        8 greatest_known_time: Timestamp, 9 first_appended_at: Timestamp,
        10 last_appended_at: Timestamp,
    }
    struct Sorted { 0 end: Offset, 1 bytes: u64, 2 greatest_time: Timestamp }
    struct Unsorted { 0 first: Place, 1 last: Place, 2 bytes: u64 }
    struct Writes { 0 count: u64, 1 witness: Witness, 2 closed_by: Option<BrokerEpoch> }
}

#[derive(Clone, PartialEq)]
pub enum Page {
    Inline(Bytes),
    Filed(StateFile),
    Lost,
}

pub enum Entry {
    Appended(ReplicaId, BatchHeader, u64),
    Sorted(BatchHeader, u64),
    Replica(ReplicaId, LogEntry),
    GroupCommit,
    Writes(Writes),
    Continue(u64),
    Bare,
    Raise(DiskFormat),
}

pub enum LogEntry {
    Create(PartitionId),
    Delete,
    Commit(Offset),
    Truncate(Offset),
    Adopt(LeaderEpoch),
    SaveFull(Offset),
    SaveDelta(Offset),
    Skip(Offset),
    Trim(Offset),
    Forget(Offset),
    Mark(CompactionMarks),
    LostTail(Offset),
    Stored(Offset, Box<Segment>),
    SavePage(u32),
}

hawser_format::schema! {
    enum Page { 0 Inline(body: Bytes), 1 Filed(file: StateFile), 2 Lost }
    enum Entry {
        0 Appended(replica_id: ReplicaId, header: BatchHeader, uncommitted: u64),
        1 Sorted(header: BatchHeader, time_lead: u64),
        2 Replica(replica_id: ReplicaId, entry: LogEntry),
        3 GroupCommit, 4 Writes(writes: Writes), 5 Continue(next: u64), 6 Bare,
        7 Raise(format: DiskFormat),
    }
    enum LogEntry {
        0 Create(partition: PartitionId), 1 Delete, 2 Commit(offset: Offset),
        3 Truncate(end: Offset), 4 Adopt(epoch: LeaderEpoch), 5 SaveFull(at: Offset),
        6 SaveDelta(at: Offset), 7 Skip(to: Offset), 8 Trim(start: Offset),
        9 Forget(before: Offset), 10 Mark(marks: CompactionMarks), 11 LostTail(end: Offset),
        12 Stored(from: Offset, segment: Box<Segment>), 16 SavePage(number: u32),
    }
}

/// What follows the feature level in an encoded value, if that level is 2 or 3.
pub fn unstamped(bytes: &[u8]) -> Result<&[u8], Unreadable> {
    if let [2 | 3, rest @ ..] = bytes { Ok(rest) } else { Err(Unreadable::Malformed) }
}

pub fn decode<T: Format>(bytes: &[u8]) -> Result<T, Unreadable> {
    T::read(&mut Reader::new(unstamped(bytes)?))
}
