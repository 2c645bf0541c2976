//! How far one replica of a compacted partition has been compacted.

use serde::{Deserialize, Serialize};

use crate::{Offset, Timestamp};

/// Which records compaction may have removed from a replica's log, and which it must have removed.
/// Always `purged <= clean <= goal`.
///
/// A record is *dead* if its transaction was aborted, or a later committed record has its key. A
/// *tombstone* here is a record with a null value, or the marker of a transaction whose records are
/// all dead. Compaction must keep both kinds for `delete.retention.ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionMarks {
    /// Tombstones before this offset may have been removed.
    pub purged: Offset,
    /// Every record that was already dead when the log ended at this offset has been removed.
    pub clean: Offset,
    /// A record may have been removed if it was already dead when the log ended at this offset.
    pub goal: Offset,
    /// There may be tombstones before `clean`.
    pub has_tombstones: bool,
    /// An offset up to which every replica has been clean, and the time since when that has been
    /// so.
    pub agreed: Option<(Offset, Timestamp)>,
}
