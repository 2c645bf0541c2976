//! How far one replica of a compacted partition has been compacted.

use serde::{Deserialize, Serialize};

use crate::{Offset, Timestamp};

/// What may be absent from a replica's history, and what must be. `purged <= clean <= goal`.
///
/// A record is *dead* if it was aborted, or a later committed record has its key. A *tombstone* is
/// a tombstone, or the marker of a transaction whose records are all dead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionMarks {
    /// Tombstones before this may be absent.
    pub purged: Offset,
    /// No record is left that was dead once the log had come this far.
    pub clean: Offset,
    /// Records may be absent if they were dead once the log had come this far.
    pub goal: Offset,
    /// There may be tombstones before `clean`.
    pub has_tombstones: bool,
    /// Since this time, every replica has been clean up to this offset.
    pub agreed: Option<(Offset, Timestamp)>,
}
