//! What files are called.
//!
//! # Invariant
//!
//! A file's number is greater than that of any file which was in the folder, or in the catalog,
//! when the disk was opened. Files with other kinds of name are not ours, and are left alone.

use std::fmt;

use hawser_model::ReplicaId;
use serde::{Deserialize, Serialize};

/// The two copies of the checkpoint.
pub const CHECKPOINT_FILES: [&str; 2] = ["a.checkpoint", "b.checkpoint"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    Journal(FileId),
    Segment(ReplicaId, FileId),
    /// Has the number of its segment.
    Index(ReplicaId, FileId),
    State(ReplicaId, FileId),
}

impl Name {
    pub fn parse(text: &str) -> Option<Self> {
        let (stem, kind) = text.split_once('.')?;
        let name = match stem.split_once('-') {
            None => Self::Journal(FileId(stem.parse().ok()?)),
            Some((replica_id, file)) => {
                let (replica_id, file) =
                    (ReplicaId::new(replica_id.parse().ok()?), FileId(file.parse().ok()?));
                match kind {
                    "segment" => Self::Segment(replica_id, file),
                    "index" => Self::Index(replica_id, file),
                    _ => Self::State(replica_id, file),
                }
            }
        };
        (name.to_string() == text).then_some(name)
    }

    pub fn file(self) -> FileId {
        match self {
            Self::Journal(file)
            | Self::Segment(_, file)
            | Self::Index(_, file)
            | Self::State(_, file) => file,
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Journal(file) => write!(f, "{:08}.journal", file.0),
            Self::Segment(replica_id, file) => write!(f, "{replica_id}-{:08}.segment", file.0),
            Self::Index(replica_id, file) => write!(f, "{replica_id}-{:08}.index", file.0),
            Self::State(replica_id, file) => write!(f, "{replica_id}-{:08}.state", file.0),
        }
    }
}
