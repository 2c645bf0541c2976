//! The *emergency file*: real space that only the work which frees space may use, and recovery.
//!
//! A journal file is freed only after its live batches have been copied and a checkpoint has been
//! written. Both need space, which a threshold cannot keep from a burst of writes or from another
//! program. So a file holds it, and is shortened when such work finds the disk full.
//!
//! # Invariant
//!
//! The journal grows only while the file is whole, except to reach a change that frees space. Even
//! then it leaves enough to sort one journal file, and so do batches that are set aside. The file has
//! no contents, so it is never fsynced.

use std::io;

use crate::catalog::Catalog;
use crate::folder::Folder;
use crate::fs::{Access, is_full};
use crate::journal::BLOCK;
use crate::name::Name;

/// The most by which a journal file usually exceeds its setting.
const OVERRUN_BYTES: u64 = 8 << 20;
/// Space is given up in about this many steps, since another program may take what is not used.
const STEPS: u64 = 32;

/// The size of the whole file: twice that of the largest journal file, with the open one at
/// `head_bytes`. So a disk that holds little sets little aside.
pub fn whole_bytes(catalog: &Catalog, head_bytes: u64) -> u64 {
    let largest = catalog.contents.sealed.values().copied().fold(head_bytes, Ord::max);
    let largest = largest.min(catalog.options.journal_file_bytes + OVERRUN_BYTES);
    (2 * largest + catalog.options.headroom_bytes(0)).next_multiple_of(BLOCK)
}

/// What the journal must leave of the whole file.
pub fn sorting_share(whole_bytes: u64) -> u64 {
    whole_bytes / 8 * 5
}

/// Grows the file to at least this size. If that does not fit, it takes nothing, so as not to undo
/// the work of a neighbour that is freeing the same file system.
pub fn keep(folder: &Folder, bytes: u64) -> io::Result<()> {
    let lacking_bytes = bytes.saturating_sub(folder.size(Name::Emergency)?);
    if lacking_bytes == 0 {
        return Ok(());
    } else if folder.fs.space()?.free_bytes < lacking_bytes {
        return Err(io::ErrorKind::StorageFull.into());
    }
    folder.open_or_create(Name::Emergency)?.allocate(bytes)
}

/// Makes the file whole, and shortens one that is far too large. False if it cannot be made whole.
pub fn fit(folder: &Folder, whole_bytes: u64) -> io::Result<bool> {
    let fitted = match folder.open(Name::Emergency, Access::Buffered)? {
        Some(file) if file.size()? > 2 * whole_bytes => file.resize(whole_bytes),
        _ => keep(folder, whole_bytes),
    };
    match fitted {
        Err(error) if is_full(&error) => Ok(false),
        fitted => fitted.map(|()| true),
    }
}

/// Repeats a write that finds no space, and gives up more of the file each time, down to `least_bytes`.
pub fn spend_on<T>(
    folder: &Folder,
    least_bytes: u64,
    mut write: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let mut step_bytes = None;
    loop {
        let error = match write() {
            Err(error) if is_full(&error) => error,
            outcome => return outcome,
        };
        let Some(file) = folder.open(Name::Emergency, Access::Buffered)? else { return Err(error) };
        let size = file.size()?;
        if size <= least_bytes {
            return Err(error);
        }
        let step_bytes = *step_bytes.get_or_insert((size / STEPS).max(1).next_multiple_of(BLOCK));
        file.resize(size.saturating_sub(step_bytes).max(least_bytes))?;
    }
}
