//! Where the journal holds a batch's body. A checkpoint records this for uncommitted batches.
//!
//! # Invariant
//!
//! The bytes are used only if they match the location's checksum.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::folder::Folder;
use crate::fs::{Access, File};
use crate::name::{FileId, Name};
use crate::volume::Volume;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pointer {
    pub journal: FileId,
    pub position: u64,
}

/// Where the journal put a body.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct JournalLocation {
    pub volume: Volume,
    pub pointer: Pointer,
    pub checksum: u32,
}

/// Always reads through the page cache, where the replicas that share a block can share it.
pub struct PointerReader<'a> {
    folder: &'a Folder,
    open: Option<(FileId, Option<Arc<dyn File>>)>,
}

impl<'a> PointerReader<'a> {
    pub fn new(folder: &'a Folder) -> Self {
        Self { folder, open: None }
    }

    /// Reads a body. The result is short or empty if the file is short or gone.
    pub fn read(&mut self, pointer: Pointer, bytes: u32) -> io::Result<Bytes> {
        let mut body = vec![0; bytes as usize];
        let file = self.file(pointer.journal)?;
        let read = file.map_or(Ok(0), |file| file.read_at(pointer.position, &mut body))?;
        body.truncate(read);
        Ok(body.into())
    }

    fn file(&mut self, journal: FileId) -> io::Result<Option<&dyn File>> {
        if self.open.as_ref().is_none_or(|(open, _)| *open != journal) {
            self.open =
                Some((journal, self.folder.open(Name::Journal(journal), Access::Buffered)?));
        }
        Ok(self.open.as_ref().and_then(|(_, file)| file.as_deref()))
    }
}
