//! What files are called, and places in the journal.
//!
//! # Invariant
//!
//! A new file's number is greater than that of any file of its kind which was in the folder, or in
//! the catalog, when the disk was opened. Files with other kinds of name are not ours, and are left
//! alone.

use std::fmt;

use hawser_model::ReplicaId;

/// The two copies of the checkpoint.
pub const CHECKPOINT_FILES: [&str; 2] = ["a.checkpoint", "b.checkpoint"];

/// Numbers segments and files of producer state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileId(pub u64);

/// Numbers the journal's files in the order of their use. A crash may leave a number unused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct JournalId(pub u64);

/// A place in the journal. What was written later has a greater position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct JournalPosition {
    pub file: JournalId,
    pub byte: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    Journal(JournalId),
    Index(JournalId),
    Outline(JournalId),
    Segment(ReplicaId, FileId),
    State(ReplicaId, FileId),
    /// A second copy of that file of producer state, byte for byte.
    Twin(ReplicaId, FileId),
    ScrubBookmark,
    /// How far the journal was durable when an outline was last left incomplete.
    DurableEnd,
    /// A small file that the journal can go on in when there is no space for a new one.
    Standby,
    /// Space that only the work which frees space may use.
    Emergency,
}

hawser_format::schema! {
    newtype FileId(u64)
    newtype JournalId(u64)
    fixed JournalPosition { file: JournalId, byte: u64 }
}

impl FileId {
    /// Treats this as a counter of even ids, and takes the next.
    pub fn take_even(&mut self) -> Self {
        std::mem::replace(self, Self(self.0 + 2))
    }
}

impl JournalId {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn at(self, byte: u64) -> JournalPosition {
        JournalPosition { file: self, byte }
    }
}

impl Name {
    pub fn parse(text: &str) -> Option<Self> {
        let (stem, kind) = text.split_once('.').unwrap_or((text, ""));
        let (replica_id, number) = stem.split_once('-').unwrap_or(("", stem));
        let (replica_id, number) = (replica_id.parse().map(ReplicaId::new), number.parse());
        let name = match kind {
            "journal" => Self::Journal(JournalId(number.ok()?)),
            "index" => Self::Index(JournalId(number.ok()?)),
            "outline" => Self::Outline(JournalId(number.ok()?)),
            "segment" => Self::Segment(replica_id.ok()?, FileId(number.ok()?)),
            "state" => Self::State(replica_id.ok()?, FileId(number.ok()?)),
            "twin" => Self::Twin(replica_id.ok()?, FileId(number.ok()?)),
            _ if stem == "durable" => Self::DurableEnd,
            _ if stem == "standby" => Self::Standby,
            _ if stem == "emergency" => Self::Emergency,
            _ => Self::ScrubBookmark,
        };
        (name.to_string() == text).then_some(name)
    }

    /// A number that no other file of the disk has, but for its twin and the files without data.
    pub fn serial(self) -> u64 {
        match self {
            Self::Journal(file) => file.0 << 2,
            Self::Index(file) => file.0 << 2 | 1,
            Self::Segment(_, file) | Self::State(_, file) | Self::Twin(_, file) => file.0 << 2 | 2,
            Self::Outline(file) => (file.0 + 2) << 2 | 3,
            Self::ScrubBookmark => 3,
            Self::DurableEnd | Self::Standby | Self::Emergency => 7,
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Journal(file) => write!(f, "{:08}.journal", file.0),
            Self::Index(file) => write!(f, "{:08}.index", file.0),
            Self::Outline(file) => write!(f, "{:08}.outline", file.0),
            Self::Segment(replica_id, file) => write!(f, "{replica_id}-{:08}.segment", file.0),
            Self::State(replica_id, file) => write!(f, "{replica_id}-{:08}.state", file.0),
            Self::Twin(replica_id, file) => write!(f, "{replica_id}-{:08}.twin", file.0),
            Self::ScrubBookmark => write!(f, "scrub"),
            Self::DurableEnd => write!(f, "durable"),
            Self::Standby => write!(f, "standby"),
            Self::Emergency => write!(f, "emergency"),
        }
    }
}
