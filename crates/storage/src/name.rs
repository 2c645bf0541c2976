//! What files are called.
//!
//! # Invariant
//!
//! A file's number is greater than that of any file which was in the folder, or in the catalog,
//! when the disk was opened. Files with other kinds of name are not ours, and are left alone.

use std::fmt;

use hawser_model::CopyId;
use serde::{Deserialize, Serialize};

/// The two copies of the checkpoint.
pub const TWINS: [&str; 2] = ["a.checkpoint", "b.checkpoint"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    Journal(FileId),
    Segment(CopyId, FileId),
    /// Has the number of its segment.
    Index(CopyId, FileId),
    State(CopyId, FileId),
}

impl Name {
    pub fn parse(text: &str) -> Option<Self> {
        let (stem, kind) = text.split_once('.')?;
        let name = match stem.split_once('-') {
            None => Self::Journal(FileId(stem.parse().ok()?)),
            Some((copy, file)) => {
                let (copy, file) = (CopyId::new(copy.parse().ok()?), FileId(file.parse().ok()?));
                match kind {
                    "segment" => Self::Segment(copy, file),
                    "index" => Self::Index(copy, file),
                    _ => Self::State(copy, file),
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
            Self::Segment(copy, file) => write!(f, "{copy}-{:08}.segment", file.0),
            Self::Index(copy, file) => write!(f, "{copy}-{:08}.index", file.0),
            Self::State(copy, file) => write!(f, "{copy}-{:08}.state", file.0),
        }
    }
}
