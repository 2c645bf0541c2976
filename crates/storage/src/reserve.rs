//! The *reserve*: a file without contents, which keeps space from other programs and other disks.
//! It carries out the [`Grant`]s that the `allocator` decides on.
//!
//! A disk's *available* bytes are the reserve and the file system's free space, less what the
//! writes that are under way have been promised.
//!
//! # Invariant
//!
//! The file is shortened only for a write that is about to happen, and only as far as its grant
//! allows. It takes back what that write has not used, and what a removal has freed, within the
//! same job. It is never fsynced. Two threads may race for the same bytes, as may two disks: the
//! loser's write is refused by the file system, and repeated.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::fs::{Access, BLOCK, File, FileSystem, if_found, is_full};
use crate::name::Name;

/// Permission to take space.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    /// How many of the available bytes it must leave.
    pub floor_bytes: u64,
    /// The size that the reserve should have.
    pub reserve_bytes: u64,
}

impl Grant {
    /// A disk must open before it can be freed, so recovery may use all of the reserve.
    pub const RECOVERY: Self = Self { floor_bytes: 0, reserve_bytes: 0 };
}

pub struct Reserve {
    fs: Arc<dyn FileSystem>,
    promised_bytes: AtomicU64,
    /// These two are as they were last measured.
    size: AtomicU64,
    available_bytes: AtomicU64,
}

impl Reserve {
    pub fn new(fs: Arc<dyn FileSystem>) -> Self {
        let (promised_bytes, size, available_bytes) = Default::default();
        Self { fs, promised_bytes, size, available_bytes }
    }

    pub fn available_bytes(&self) -> u64 {
        self.available_bytes.load(Ordering::Relaxed)
    }

    /// Does a write that takes up to `bytes` of new space, or fails with
    /// [`io::ErrorKind::StorageFull`] if the grant does not cover them.
    ///
    /// The file system may refuse it even so: it may copy on write, or enforce a quota. The write is
    /// then repeated with ever more of the reserve. With 0 bytes nothing is measured before that.
    pub fn spend<T>(
        &self,
        grant: Grant,
        bytes: u64,
        mut write: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let mut own_bytes = 0;
        if bytes > 0 {
            own_bytes = bytes.next_multiple_of(BLOCK);
            self.promise(grant, own_bytes)?;
        }
        let outcome = loop {
            match write() {
                Err(error) if is_full(&error) => match self.give_up(grant, own_bytes.max(BLOCK)) {
                    Ok(0) => break Err(error),
                    Ok(bytes) => own_bytes += bytes,
                    Err(error) => break Err(error),
                },
                outcome => break outcome,
            }
        };
        if own_bytes > 0 {
            self.promised_bytes.fetch_sub(own_bytes, Ordering::Relaxed);
            if outcome.as_ref().err().is_none_or(is_full) {
                self.replenish(grant)?;
            }
        }
        outcome
    }

    /// Grows the file towards the size that it should have, as far as there is free space.
    pub fn replenish(&self, grant: Grant) -> io::Result<()> {
        let (mut size, available_bytes) = self.measure()?;
        let goal = grant.reserve_bytes.min(available_bytes / BLOCK * BLOCK);
        let mut step_bytes = goal.saturating_sub(size);
        // A file system keeps some of what it calls free for itself.
        while step_bytes >= BLOCK && size < goal {
            let grown = goal.min(size + step_bytes);
            let name = Name::Reserve.to_string();
            let file = self.open()?.map_or_else(|| self.fs.create(&name, Access::Buffered), Ok);
            match file.and_then(|file| file.allocate(grown)) {
                Ok(()) => size = grown,
                Err(error) if is_full(&error) => step_bytes = step_bytes / 2 / BLOCK * BLOCK,
                Err(error) => return Err(error),
            }
        }
        if size + BLOCK <= goal {
            self.available_bytes.store(size, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Gives the file the size that it should have. Beside ample free space it may have up to twice
    /// that, so that this seldom costs any I/O.
    pub fn fit(&self, grant: Grant, free_bytes: u64) -> io::Result<()> {
        let size = self.size.load(Ordering::Relaxed);
        if free_bytes > size && (grant.reserve_bytes..=2 * grant.reserve_bytes).contains(&size) {
            self.available_bytes.store(size + free_bytes, Ordering::Relaxed);
            return Ok(());
        } else if self.size()? > grant.reserve_bytes {
            self.shorten(grant.reserve_bytes)?;
        }
        self.replenish(grant)
    }

    /// Makes sure that so many more bytes are free.
    fn promise(&self, grant: Grant, bytes: u64) -> io::Result<()> {
        let (size, available_bytes) = self.measure()?;
        if available_bytes < grant.floor_bytes + bytes {
            return Err(io::ErrorKind::StorageFull.into());
        } else if available_bytes - bytes < size {
            self.shorten((available_bytes - bytes) / BLOCK * BLOCK)?;
        }
        self.promised_bytes.fetch_add(bytes, Ordering::Relaxed);
        Ok(())
    }

    /// Frees up to so many bytes whatever the free space is said to be, and returns how many.
    fn give_up(&self, grant: Grant, bytes: u64) -> io::Result<u64> {
        let size = self.size()?;
        let bytes = bytes.min(size.saturating_sub(grant.floor_bytes.next_multiple_of(BLOCK)));
        if bytes > 0 {
            self.shorten(size - bytes)?;
        }
        self.promised_bytes.fetch_add(bytes, Ordering::Relaxed);
        Ok(bytes)
    }

    /// The file's size, and the available bytes.
    fn measure(&self) -> io::Result<(u64, u64)> {
        let (size, promised_bytes) = (self.size()?, self.promised_bytes.load(Ordering::Relaxed));
        let available_bytes = (size + self.fs.space()?.free_bytes).saturating_sub(promised_bytes);
        self.available_bytes.store(available_bytes, Ordering::Relaxed);
        Ok((size, available_bytes))
    }

    fn open(&self) -> io::Result<Option<Arc<dyn File>>> {
        if_found(self.fs.open(&Name::Reserve.to_string(), Access::Buffered))
    }

    fn size(&self) -> io::Result<u64> {
        let size = self.open()?.map_or(Ok(0), |file| file.size())?;
        self.size.store(size, Ordering::Relaxed);
        Ok(size)
    }

    fn shorten(&self, size: u64) -> io::Result<()> {
        self.size.store(size, Ordering::Relaxed);
        self.open()?.map_or(Ok(()), |file| file.resize(size))
    }
}
