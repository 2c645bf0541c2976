//! The space that fills and sparing passes of compaction must leave to others.
//!
//! # Invariant
//!
//! Neither takes what the emergency file lacks, or what the journal may reserve at once. A fill leaves
//! as much again to compaction, which may be the only way to free the disk.

use std::io;

use hawser_protocol::batch::Batch;

use crate::catalog::Catalog;
use crate::emergency;
use crate::folder::Folder;
use crate::frame::MOST_HEADER_BYTES;
use crate::fs::Access;
use crate::journal::BLOCK;
use crate::name::Name;

/// Compaction may borrow this part of the emergency file. The rest is for sorting, and for the journal
/// to reach a delete.
const LENT_SHARE: u64 = 8;

#[derive(Clone, Copy)]
pub struct Margin {
    free_bytes: u64,
    emergency_bytes: u64,
}

impl Margin {
    pub fn for_compaction(catalog: &Catalog) -> Self {
        // The reserve is twice a journal file, and the journal reserves up to half of one.
        let free_bytes = catalog.options.reserve_bytes / 4;
        let emergency_bytes = emergency::whole_bytes(catalog, catalog.head().byte);
        Self { free_bytes, emergency_bytes }
    }

    pub fn for_fills(catalog: &Catalog) -> Self {
        let usual = Self::for_compaction(catalog);
        Self { free_bytes: 2 * usual.free_bytes, ..usual }
    }

    /// How much may be added to a file now, which takes whole blocks.
    pub fn spare_bytes(self, folder: &Folder) -> io::Result<u64> {
        let lacking_bytes = self.emergency_bytes.saturating_sub(folder.size(Name::Emergency)?);
        Ok(folder.fs.space()?.free_bytes.saturating_sub(self.free_bytes + lacking_bytes + BLOCK))
    }

    /// Fails unless so many bytes fit.
    pub fn admit(self, folder: &Folder, bytes: u64) -> io::Result<()> {
        match bytes <= self.spare_bytes(folder)? {
            true => Ok(()),
            false => Err(io::ErrorKind::StorageFull.into()),
        }
    }

    /// How much [`Self::borrow`] would yield now.
    pub fn lendable_bytes(self, folder: &Folder) -> io::Result<u64> {
        let kept_bytes = self.emergency_bytes - self.emergency_bytes / LENT_SHARE;
        Ok(folder.size(Name::Emergency)?.saturating_sub(kept_bytes) / BLOCK * BLOCK)
    }

    /// Frees so many bytes of the emergency file, or fails. A tick gives them back once it can.
    pub fn borrow(self, folder: &Folder, bytes: u64) -> io::Result<()> {
        match folder.open(Name::Emergency, Access::Buffered)? {
            _ if bytes == 0 => Ok(()),
            Some(file) if bytes <= self.lendable_bytes(folder)? => {
                file.resize(file.size()?.saturating_sub(bytes.next_multiple_of(BLOCK)))
            }
            _ => Err(io::ErrorKind::StorageFull.into()),
        }
    }
}

/// The most that a batch takes in a segment's file.
pub fn most_file_bytes(batch: &Batch) -> u64 {
    (MOST_HEADER_BYTES + batch.body.len()) as u64
}
