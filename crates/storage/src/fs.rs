//! The file system under one disk: a flat folder of files.
//!
//! # Invariant
//!
//! Only an fsync makes anything durable. A file's bytes and length survive a power loss once
//! [`File::sync`] has returned, and its name once [`FileSystem::sync_folder`] has. Until then any
//! sector of any write, and any change of name, may be lost. A rename is atomic.

mod aligned;
mod bad_sectors;
mod faulty;
mod fsync_time;
mod memory;
mod overlay;
mod real;
mod shortage;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use aligned::{AlignedBuffer, BLOCK, BLOCK_BYTES};
pub use bad_sectors::BadSectorFileSystem;
pub use faulty::{Fault, FaultyFileSystem};
pub use fsync_time::take_quickest_fsync;
pub use memory::{Damage, Image, MemoryFileSystem};
pub use overlay::OverlayFileSystem;
pub use real::RealFileSystem;
pub use shortage::{RetryingFileSystem, is_shortage};

/// One disk's folder. Running out of free space is [`io::ErrorKind::StorageFull`].
pub trait FileSystem: Send + Sync {
    /// Locks the folder until the [`Claim`] is dropped, without writing to it. Fails with
    /// [`io::ErrorKind::WouldBlock`] if it is in use.
    fn lock(&self) -> io::Result<Claim>;

    /// Creates a file, or empties the one of that name.
    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>>;

    /// Opens an existing file for reading and writing.
    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>>;

    /// The files, in order of name. Folders are left out.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Replaces `to` if it exists.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes earlier creations, renames and removals durable. Its error is a
    /// [shortage](is_shortage) only if the fsync itself was never attempted.
    fn sync_folder(&self) -> io::Result<()>;

    /// Fails if the folder is gone, is no longer the one at its path, or may no longer be read and written.
    fn space(&self) -> io::Result<Space>;

    /// A monotonic clock, to measure how long I/O has taken. By default it stands still.
    fn stopwatch(&self) -> Duration {
        Duration::ZERO
    }

    /// A count of the bytes that the calling thread has had read from a device, and not from the page
    /// cache. By default it stands still.
    fn uncached_bytes(&self) -> u64 {
        0
    }

    /// A whole file.
    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let file = self.open(name, Access::Buffered)?;
        let (size, mut bytes) = (usize::try_from(file.size()?).unwrap_or(usize::MAX), Vec::new());
        bytes
            .try_reserve_exact(size)
            .map_err(|_| io::Error::other(format!("{name} is too large")))?;
        bytes.resize(size, 0);
        let read = file.read_at(0, &mut bytes)?;
        bytes.truncate(read);
        Ok(bytes)
    }
}

pub trait File: Send + Sync {
    /// Fills the buffer, unless the file ends first. Returns how much was read.
    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<usize>;

    /// Like [`Self::read_at`] for a buffered file, into a new buffer that need not be zeroed first.
    fn read_new(&self, position: u64, size: usize) -> io::Result<Vec<u8>> {
        read_into_zeros(self, position, size)
    }

    /// Writes all the bytes. After an error any part of them may have been written.
    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()>;

    /// Like [`Self::write_at`], for pieces that are to lie one after the other.
    fn write_pieces_at(&self, position: u64, pieces: &[&[u8]]) -> io::Result<()> {
        self.write_at(position, &pieces.concat())
    }

    fn size(&self) -> io::Result<u64>;

    fn resize(&self, size: u64) -> io::Result<()>;

    /// Grows the file to this size, and reserves the space if the file system can.
    fn allocate(&self, size: u64) -> io::Result<()> {
        self.resize(size)
    }

    /// Gives back the space of these whole blocks, if the file system can. They may then read as zeros.
    fn punch_hole(&self, _bytes: Range<u64>) -> io::Result<()> {
        Ok(())
    }

    /// The space that it takes, which leaves out its holes.
    fn used_bytes(&self) -> io::Result<u64> {
        self.size()
    }

    /// Makes the file's bytes and size durable, but not its name.
    fn sync(&self) -> io::Result<()>;

    /// Like [`Self::sync`], but it may succeed although the folder has been replaced. It is for bytes that count
    /// only once another file of the folder has been fsynced after them.
    fn sync_ahead(&self) -> io::Result<()> {
        self.sync()
    }

    /// Whether no name leads to the file any more. It can still be read and written.
    fn is_deleted(&self) -> io::Result<bool> {
        Ok(false)
    }

    /// Hints that writeback of these bytes should start, and that they need not stay in the page
    /// cache.
    fn release(&self, _range: Range<u64>) {}

    /// Hints that these bytes are about to be read.
    fn prefetch(&self, _range: Range<u64>) {}

    /// Whether the byte at this position is in the page cache. `None` if the file system does not say.
    fn is_cached(&self, _position: u64) -> Option<bool> {
        None
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Buffered,
    /// Bypasses the page cache where the file system allows it. Positions, lengths and buffers
    /// must be aligned to [`BLOCK_BYTES`].
    Direct,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

/// Keeps others out of a folder for as long as it lives.
pub type Claim = Box<dyn Send + Sync>;

/// Whether an error means that there is no free space, as opposed to a broken disk.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// The error of an fsync.
#[derive(Debug, thiserror::Error)]
#[error("an fsync failed: {0}")]
struct SyncFailure(io::Error);

/// A failed fsync may have dropped data whatever its error code, so it never counts as a full disk,
/// or as a shortage that can be waited out.
fn sync_failure(error: io::Error) -> io::Error {
    io::Error::other(SyncFailure(error))
}

fn read_into_zeros(file: &(impl File + ?Sized), position: u64, size: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; size];
    let read = file.read_at(position, &mut bytes)?;
    bytes.truncate(read);
    Ok(bytes)
}

/// For a write that the disk can do without while it has no free space.
pub fn unless_full(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })
}

/// Turns "no such file" into `None`.
pub fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
