//! How far the scrub's pass has come, kept in a small file so that a restart does not undo it.
//!
//! # Invariant
//!
//! The bookmark is only a hint. If it is missing, torn or corrupt, the pass begins again.

use std::io;

use bytes::Bytes;
use hawser_model::ReplicaId;
use serde::{Deserialize, Serialize};

use crate::folder::Folder;
use crate::fs::{Access, if_found, is_full};
use crate::name::FileId;
use crate::piece;
use crate::segment::Cursor;

const NAME: &str = "scrub";
/// For its checksum's salt. No other file ever has this number.
const FILE: FileId = FileId(u64::MAX - 1);

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    pub checked_bytes: u64,
    /// The segment that is being checked, and how far.
    pub place: Option<(ReplicaId, FileId, Cursor)>,
}

impl Bookmark {
    pub fn load(folder: &Folder) -> io::Result<Self> {
        let file = Bytes::from(if_found(folder.fs.read(NAME))?.unwrap_or_default());
        let piece = piece::decode(folder.salt(FILE), &file, 0);
        Ok(piece.and_then(|(piece, _)| postcard::from_bytes(&piece).ok()).unwrap_or_default())
    }

    /// On a disk with no free space the old bookmark stays.
    pub fn store(&self, folder: &Folder) -> io::Result<()> {
        self.write(folder).or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })
    }

    fn write(&self, folder: &Folder) -> io::Result<()> {
        let (fs, mut bytes) = (&folder.fs, Vec::new());
        let encoded = postcard::to_io(self, Vec::new()).expect("it is memory");
        piece::encode(folder.salt(FILE), 0, &encoded, &mut bytes);
        let existing = if_found(fs.open(NAME, Access::Buffered))?;
        let is_new = existing.is_none();
        let file = existing.map_or_else(|| fs.create(NAME, Access::Buffered), Ok)?;
        file.write_at(0, &bytes)?;
        file.sync()?;
        if is_new { fs.sync_folder() } else { Ok(()) }
    }
}
