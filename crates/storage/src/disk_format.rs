//! The feature level at which a disk writes, and the secret key that it gets with level 3.
//!
//! # Invariant
//!
//! The level rises only by an entry in the journal, and nothing is written at the new level until
//! that entry is durable. The key never changes, and is stored nowhere but on its own disk. It says
//! from where on it applies, so the layout of every frame follows from the frame's place.

use std::fmt;

use hawser_format::{FeatureLevel, Format};

use crate::name::{FileId, JournalPosition, Name};

/// The first level whose frames have a keyed tag.
const KEYED_LEVEL: FeatureLevel = FeatureLevel::new(3);
/// The file ids that are left to the background jobs which begin while the key is being written.
const UNKEYED_FILE_IDS: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskFormat {
    pub level: FeatureLevel,
    pub key: Option<Key>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Key {
    pub secret: [u64; 2],
    /// The journal is keyed from here on.
    pub journal_from: JournalPosition,
    /// Segments and files of producer state are keyed from this id on.
    pub files_from: FileId,
}

hawser_format::schema! {
    struct DiskFormat { 0 level: FeatureLevel, 1 key: Option<Key> [since 3] }
    struct Key { 0 secret: [u64; 2], 1 journal_from: JournalPosition, 2 files_from: FileId }
}

impl DiskFormat {
    /// Whether a value that was read from the disk could have been written in this format.
    pub fn admits(level: FeatureLevel, value: &impl Format) -> bool {
        level == FeatureLevel::NEWEST || hawser_format::check(value, level).is_ok()
    }

    /// The format that applies after the group commit which ends at `journal_from`.
    pub fn raised_to(
        self,
        level: FeatureLevel,
        secret: [u64; 2],
        journal_from: JournalPosition,
        next_file: FileId,
    ) -> Self {
        let fresh =
            Key { secret, journal_from, files_from: FileId(next_file.0 + UNKEYED_FILE_IDS) };
        Self { level, key: self.key.or((level >= KEYED_LEVEL).then_some(fresh)) }
    }
}

impl Key {
    /// The position in a file from which its frames are keyed, if any are. An index and the scrub's
    /// bookmark need no key, since they are never searched.
    pub fn start_in(&self, name: Name) -> Option<u64> {
        let from = self.journal_from;
        match name {
            Name::Journal(id) if id == from.file => Some(from.byte),
            Name::Journal(id) | Name::Outline(id) => (id > from.file).then_some(0),
            Name::Segment(_, id) | Name::State(_, id) | Name::Twin(_, id) => {
                (id >= self.files_from).then_some(0)
            }
            Name::Index(_)
            | Name::ScrubBookmark
            | Name::DurableEnd
            | Name::Standby
            | Name::Emergency => None,
        }
    }
}

/// Keeps the secret out of the logs.
impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Key").finish_non_exhaustive()
    }
}
