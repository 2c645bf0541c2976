//! The store's two files, which take turns at holding the log so that it needs no free space.
//!
//! Brokers may share the file system. When they fill it the controller is needed most: to move
//! their leaders, and to commit the log start offsets and topic deletions that will free space.
//!
//! A third file is ballast. It is given up when a write finds no space all the same: because the
//! metadata has grown, or because the file system is copy-on-write and overwrites nothing in place.
//!
//! # Invariant
//!
//! Each file is filled with zeros to the size that the log can reach before its next snapshot, and
//! is then only overwritten. After any crash [`current`] names a complete log: the last one that
//! [`Files::replace`] returned, or the one that it was writing.

use std::io;
use std::sync::Arc;

use hawser_storage::fs::{Access, File, FileSystem, if_found, unless_full};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

pub const LOG: &str = "metadata.log";
/// The next log is written here.
const SPARE: &str = "metadata.spare";
/// The name of the old log for the moment in which the two files change places.
const OUTGOING: &str = "metadata.outgoing";
const BALLAST: &str = "metadata.ballast";
/// For the writes that are under way when a snapshot becomes due.
const SLACK_BYTES: u64 = 256 << 10;

pub struct Files {
    pub fs: Arc<dyn FileSystem>,
    /// The least that the log grows between two snapshots.
    pub snapshot_bytes: u64,
}

/// The file that holds the log, if there is one.
pub fn current(names: &[String]) -> Option<&'static str> {
    [LOG, OUTGOING].into_iter().find(|wanted| names.iter().any(|name| name == wanted))
}

impl Files {
    /// Makes `contents` the whole log, durably. It may be called again after an error.
    pub fn replace(&self, contents: &[u8]) -> io::Result<Arc<dyn File>> {
        let size = self.size_for(contents.len() as u64);
        if current(&self.fs.list()?) == Some(LOG) {
            self.recycle_outgoing()?;
        }
        let next = self.spare()?;
        let mut bytes = contents.to_vec();
        bytes.resize(contents.len().max(next.size()?.min(size) as usize), 0);
        next.write_at(0, &bytes)?;
        next.resize(bytes.len() as u64)?;
        reserve(&*next, size)?;
        next.sync()?;

        if_found(self.fs.rename(LOG, OUTGOING))?;
        self.fs.rename(SPARE, LOG)?;
        self.recycle_outgoing()?;
        // The old log may have secrets that the metadata has dropped.
        let spare = self.spare()?;
        unless_full(spare.write_at(0, &vec![0; spare.size()? as usize]))?;
        reserve(&*spare, size)?;
        unless_full(self.take_on_ballast(size))?;
        Ok(next)
    }

    /// Whether the three files have their sizes for a log that begins with so many bytes, or could
    /// have, with the space for a fourth left over.
    pub fn can_grow(&self, first_bytes: u64) -> io::Result<bool> {
        let (size, mut available_bytes) = (self.size_for(first_bytes), self.fs.space()?.free_bytes);
        for name in [LOG, SPARE, BALLAST] {
            if available_bytes < 4 * size
                && let Some(file) = if_found(self.fs.open(name, Access::Buffered))?
            {
                available_bytes += file.size()?;
            }
        }
        Ok(available_bytes >= 4 * size)
    }

    /// The log grows by as much as its snapshot, and the next snapshot may be twice as large.
    fn size_for(&self, first_bytes: u64) -> u64 {
        3 * first_bytes + self.snapshot_bytes + SLACK_BYTES
    }

    /// Frees half of the ballast, since the brokers may take whatever is not used at once. Returns
    /// false if none is left.
    pub fn give_up_ballast(&self) -> io::Result<bool> {
        let Some(ballast) = if_found(self.fs.open(BALLAST, Access::Buffered))? else {
            return Ok(false);
        };
        let size = ballast.size()?;
        let kept = if size > SLACK_BYTES { size / 2 } else { 0 };
        unless_full(ballast.resize(kept).and_then(|()| ballast.sync()))?;
        Ok(ballast.size()? < size)
    }

    /// The bytes are random, since a file system that compresses sets no space aside for zeros.
    fn take_on_ballast(&self, size: u64) -> io::Result<()> {
        let ballast = self.open_or_create(BALLAST)?;
        let end = ballast.size()?;
        if end > 2 * size {
            return ballast.resize(size);
        }
        let mut bytes = vec![0; size.saturating_sub(end) as usize];
        StdRng::seed_from_u64(end).fill_bytes(&mut bytes);
        if bytes.is_empty() { Ok(()) } else { ballast.write_at(end, &bytes) }
    }

    /// The old log may be overwritten only once the new one's name is durable.
    fn recycle_outgoing(&self) -> io::Result<()> {
        self.fs.sync_folder()?;
        if_found(self.fs.rename(OUTGOING, SPARE)).map(drop)
    }

    fn spare(&self) -> io::Result<Arc<dyn File>> {
        self.open_or_create(SPARE)
    }

    fn open_or_create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let found = if_found(self.fs.open(name, Access::Buffered))?;
        found.map_or_else(|| self.fs.create(name, Access::Buffered), Ok)
    }
}

/// Appends zeros up to `size`, or as many as the file system has space for.
fn reserve(file: &dyn File, size: u64) -> io::Result<()> {
    let end = file.size()?;
    unless_full(file.write_at(end, &vec![0; size.saturating_sub(end) as usize]))
}
