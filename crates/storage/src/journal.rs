//! The journal: a write-ahead log that all replicas on a disk share. It is a chain of preallocated
//! files, which are filled with group commits and recycled.
//!
//! # Invariant
//!
//! Group commits are numbered consecutively, and one begins only when the one before is fsynced.
//! Each begins on a fresh block, so a block that holds a durable group commit is not written again
//! until a checkpoint has freed its file. What is left in a recycled file has lower numbers than
//! any group commit that recovery looks for.

mod group_commit;
mod location;
mod pool;
mod replay;

use std::io;

use serde::{Deserialize, Serialize};

pub use self::group_commit::{GROUP_COMMIT_HEADER_BYTES, GroupCommitWriter};
pub use self::location::{JournalLocation, Pointer, PointerReader};
pub use self::pool::Pool;
pub use self::replay::{Ending, Replay};
use crate::checksum::SALTED_CHECKSUM_BYTES;
use crate::folder::Folder;
use crate::fs::{Access, AlignedBuffer, BLOCK_BYTES, File};
use crate::name::{FileId, Name};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// A file's first block holds its header, and its last is kept for naming its successor.
pub const FILE_OVERHEAD_BYTES: u64 = 2 * BLOCK;
/// The salted checksum and the file's size.
const FILE_HEADER_BYTES: usize = SALTED_CHECKSUM_BYTES + size_of::<u64>();

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalFile {
    pub id: FileId,
    pub bytes: u64,
}

/// Where a group commit goes, and its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub file: JournalFile,
    pub position: u64,
    pub group_commit: u64,
}

impl Place {
    pub fn at_start(file: JournalFile, group_commit: u64) -> Self {
        Self { file, position: BLOCK, group_commit }
    }

    /// The most bytes that a group commit may take here.
    pub fn free_bytes(&self) -> u64 {
        self.file.bytes - BLOCK - self.position
    }

    fn after(self, group_commit_bytes: u64) -> Self {
        Self {
            position: self.position + group_commit_bytes,
            group_commit: self.group_commit + 1,
            ..self
        }
    }
}

impl JournalFile {
    pub fn name(self) -> Name {
        Name::Journal(self.id)
    }

    pub fn create(folder: &Folder, bytes: u64) -> io::Result<Self> {
        let new = Self { id: folder.new_file_id(), bytes: bytes.next_multiple_of(BLOCK) };
        let file = folder.create(new.name(), Access::Direct)?;
        if let Err(error) = new.fill(folder, &*file) {
            folder.remove(new.name())?;
            return Err(error);
        }
        folder.fs.sync_folder()?;
        Ok(new)
    }

    fn fill(self, folder: &Folder, file: &dyn File) -> io::Result<()> {
        let mut buffer = AlignedBuffer::default();
        // Writing the blocks in advance would take the device from writes just as their rate grows.
        file.allocate(self.bytes)?;
        let header = buffer.get(BLOCK_BYTES);
        header[SALTED_CHECKSUM_BYTES..FILE_HEADER_BYTES].copy_from_slice(&self.bytes.to_le_bytes());
        folder.salt(self.id).put_checksum(0, &mut header[..FILE_HEADER_BYTES]);
        file.write_at(0, header)?;
        file.sync()
    }

    /// Whether the file still exists and can be recycled.
    pub fn is_intact(self, folder: &Folder) -> io::Result<bool> {
        let Some(file) = folder.open(self.name(), Access::Direct)? else { return Ok(false) };
        Ok(Self::identify(folder, self.id, &*file)? == Some(self))
    }

    /// `None` unless the file's header and size are as they were when it was created.
    fn identify(folder: &Folder, id: FileId, file: &dyn File) -> io::Result<Option<Self>> {
        let mut buffer = AlignedBuffer::default();
        let block = buffer.get(BLOCK_BYTES);
        file.read_at(0, block)?;
        let bytes = file.size()?;
        let claimed = folder.salt(id).verify(0, &block[..FILE_HEADER_BYTES]);
        Ok((claimed == Some(&bytes.to_le_bytes())).then_some(Self { id, bytes }))
    }
}
