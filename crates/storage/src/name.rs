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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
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
    /// The files that are about to become that journal file and its outline.
    DraftJournal(JournalId),
    DraftOutline(JournalId),
    Segment(ReplicaId, FileId),
    State(ReplicaId, FileId),
    /// A second copy of that file of producer state, byte for byte.
    Twin(ReplicaId, FileId),
    ScrubBookmark,
    /// The broker's copy of the cluster's metadata.
    Metadata,
    /// The file that is about to replace it.
    NewMetadata,
    /// Space that only the work which frees space may use.
    Reserve,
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

/// Whether a broker or a controller may have written a file of this name that holds records or metadata.
pub fn is_own_file(name: &str) -> bool {
    Name::parse(name).is_some()
        || CHECKPOINT_FILES.contains(&name)
        || name.starts_with("metadata.")
        || name.ends_with(".aside")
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
            "next" => Self::DraftJournal(JournalId(number.ok()?)),
            "next-outline" => Self::DraftOutline(JournalId(number.ok()?)),
            "segment" => Self::Segment(replica_id.ok()?, FileId(number.ok()?)),
            "state" => Self::State(replica_id.ok()?, FileId(number.ok()?)),
            "twin" => Self::Twin(replica_id.ok()?, FileId(number.ok()?)),
            "metadata" if stem == "new" => Self::NewMetadata,
            "metadata" => Self::Metadata,
            _ if stem == "reserve" => Self::Reserve,
            _ => Self::ScrubBookmark,
        };
        (name.to_string() == text).then_some(name)
    }

    /// The index of a journal file.
    pub fn index(self) -> Option<Self> {
        if let Self::Journal(id) = self { Some(Self::Index(id)) } else { None }
    }

    /// A number that no other file of the disk has, but for its twin, its draft and the files without records.
    pub fn serial(self) -> u64 {
        match self {
            Self::Journal(file) | Self::DraftJournal(file) => file.0 << 2,
            Self::Index(file) => file.0 << 2 | 1,
            Self::Segment(_, file) | Self::State(_, file) | Self::Twin(_, file) => file.0 << 2 | 2,
            Self::Outline(file) | Self::DraftOutline(file) => (file.0 + 2) << 2 | 3,
            Self::ScrubBookmark | Self::Metadata | Self::NewMetadata => 3,
            Self::Reserve => 7,
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Journal(file) => write!(f, "{:08}.journal", file.0),
            Self::Index(file) => write!(f, "{:08}.index", file.0),
            Self::Outline(file) => write!(f, "{:08}.outline", file.0),
            Self::DraftJournal(file) => write!(f, "{:08}.next", file.0),
            Self::DraftOutline(file) => write!(f, "{:08}.next-outline", file.0),
            Self::Segment(replica_id, file) => write!(f, "{replica_id}-{:08}.segment", file.0),
            Self::State(replica_id, file) => write!(f, "{replica_id}-{:08}.state", file.0),
            Self::Twin(replica_id, file) => write!(f, "{replica_id}-{:08}.twin", file.0),
            Self::ScrubBookmark => write!(f, "scrub"),
            Self::Metadata => write!(f, "cluster.metadata"),
            Self::NewMetadata => write!(f, "new.metadata"),
            Self::Reserve => write!(f, "reserve"),
        }
    }
}
