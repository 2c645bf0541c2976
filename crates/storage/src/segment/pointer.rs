//! A pointer leads from a segment to a batch body that a deferring disk left in the journal.
//!
//! # Invariant
//!
//! The bytes that a pointer leads to are used only if they match the checksum in the pointer's
//! frame. So a journal file that is gone or recycled is corruption like any other.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::folder::Folder;
use crate::fs::{Access, BLOCK_BYTES, File};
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

    /// Has the device fetch these bodies all at once, instead of one after another.
    pub fn prefetch(&mut self, bodies: &[(Pointer, u32)]) -> io::Result<()> {
        let end = |(pointer, bytes): &(Pointer, u32)| pointer.position + u64::from(*bytes);
        let are_close = |a: &(Pointer, u32), b: &(Pointer, u32)| {
            a.0.journal == b.0.journal && b.0.position <= end(a) + BLOCK_BYTES as u64
        };
        for run in bodies.chunk_by(are_close) {
            let positions: Range<u64> = run[0].0.position..end(&run[run.len() - 1]);
            if let Some(file) = self.file(run[0].0.journal)? {
                file.prefetch(positions);
            }
        }
        Ok(())
    }

    fn file(&mut self, journal: FileId) -> io::Result<Option<&dyn File>> {
        if self.open.as_ref().is_none_or(|(open, _)| *open != journal) {
            self.open =
                Some((journal, self.folder.open(Name::Journal(journal), Access::Buffered)?));
        }
        Ok(self.open.as_ref().and_then(|(_, file)| file.as_deref()))
    }
}
