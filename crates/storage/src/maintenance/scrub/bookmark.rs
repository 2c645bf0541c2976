//! How far the scrub's pass has come, kept in a small file so that a restart does not undo it.
//!
//! # Invariant
//!
//! The bookmark is only a hint. If it is missing, torn or corrupt, the pass begins again.

use std::io;

use bytes::BytesMut;
use hawser_format::FeatureLevel;
use hawser_model::ReplicaId;

use crate::folder::Folder;
use crate::frame::{self, Scanner};
use crate::fs::{Access, BLOCK_BYTES, unless_full};
use crate::name::{FileId, JournalPosition, Name};
use crate::record::Entry;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Bookmark {
    pub checked_bytes: u64,
    pub place: Place,
}

/// A pass goes through the journal, and then through each replica's producer state and segments.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    Journal(JournalPosition),
    State(ReplicaId),
    /// A position in a segment's file.
    Segment(ReplicaId, FileId, u64),
}

hawser_format::schema! {
    struct Bookmark { 0 checked_bytes: u64, 1 place: Place }
    enum Place {
        0 Journal(position: JournalPosition), 1 State(replica_id: ReplicaId),
        2 Segment(replica_id: ReplicaId, segment: FileId, position: u64),
    }
}

impl Default for Place {
    fn default() -> Self {
        Self::Journal(JournalPosition::default())
    }
}

impl Bookmark {
    pub fn load(folder: &Folder) -> io::Result<Self> {
        let mut scanner =
            Scanner::open(folder, Name::ScrubBookmark, Access::Buffered, BLOCK_BYTES as u64)?;
        let stored = scanner.bare_at(0)?.and_then(|(body, _)| hawser_format::decode(&body).ok());
        Ok(stored.unwrap_or_default())
    }

    /// On a disk with no free space the old bookmark stays.
    pub fn store(&self, folder: &Folder) -> io::Result<()> {
        let (body, mut bytes) =
            (hawser_format::encode(self, FeatureLevel::OLDEST), BytesMut::new());
        frame::encode(folder.salt(Name::ScrubBookmark), 0, &Entry::Bare, &body, &mut bytes);
        unless_full(folder.write(Name::ScrubBookmark, 0, &bytes).map(drop))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_stored_format_has_not_changed() {
        hawser_golden::check::<super::Bookmark>("scrub-bookmark");
    }
}
