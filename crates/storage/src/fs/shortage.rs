//! Waits out a shortage of file descriptors or kernel memory, which says nothing about the disk.
//!
//! # Invariant
//!
//! A call that can be repeated without harm never fails for a shortage: it is repeated until the
//! shortage has passed. So the code above never takes one for a failed disk, a missing file or
//! corruption. A write, a resize or an fsync is never repeated, whatever its error, since nobody
//! knows what a failed one left behind. Recovery finds that out, so a disk that a shortage has
//! [interrupted](RetryingFileSystem::was_interrupted) in that way can be opened again.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::io::Errno;

use super::{Access, Claim, File, FileSystem, Space, SyncFailure, is_full};

const SHORTAGES: [Errno; 5] =
    [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::NOBUFS, Errno::NOLCK];

/// Whether an error means that the process or the kernel has run out of something.
pub fn is_shortage(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|code| SHORTAGES.contains(&code))
}

pub struct RetryingFileSystem {
    inner: Arc<dyn FileSystem>,
    retrier: Retrier,
}

struct RetryingFile {
    inner: Arc<dyn File>,
    retrier: Retrier,
}

#[derive(Clone)]
struct Retrier {
    pause: Arc<dyn Fn(&io::Error) + Send + Sync>,
    was_interrupted: Arc<AtomicBool>,
}

impl Retrier {
    fn run<T>(&self, mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        loop {
            match call() {
                Err(error) if is_shortage(&error) => (self.pause)(&error),
                outcome => return self.watch(outcome),
            }
        }
    }

    /// For a call that cannot be repeated.
    fn watch<T>(&self, outcome: io::Result<T>) -> io::Result<T> {
        outcome.inspect_err(|error| {
            let will_pass = match error.get_ref().and_then(|inner| inner.downcast_ref()) {
                Some(SyncFailure(cause)) => is_shortage(cause) || is_full(cause),
                None => is_shortage(error),
            };
            self.was_interrupted.fetch_or(will_pass, Ordering::AcqRel);
        })
    }
}

impl RetryingFileSystem {
    /// `pause` is called between two attempts, with the error of the first.
    pub fn new(
        inner: Arc<dyn FileSystem>,
        pause: impl Fn(&io::Error) + Send + Sync + 'static,
    ) -> Self {
        Self { inner, retrier: Retrier { pause: Arc::new(pause), was_interrupted: Arc::default() } }
    }

    /// Whether a write or an fsync has failed for a shortage, or an fsync for lack of free space.
    /// Neither says that the disk is bad.
    pub fn was_interrupted(&self) -> bool {
        self.retrier.was_interrupted.load(Ordering::Acquire)
    }

    fn wrap(&self, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(RetryingFile { inner, retrier: self.retrier.clone() })
    }
}

impl FileSystem for RetryingFileSystem {
    fn lock(&self) -> io::Result<Claim> {
        self.retrier.run(|| self.inner.lock())
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.retrier.run(|| self.inner.create(name, access)).map(|file| self.wrap(file))
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.retrier.run(|| self.inner.open(name, access)).map(|file| self.wrap(file))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.retrier.run(|| self.inner.list())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.retrier.run(|| self.inner.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.retrier.run(|| self.inner.remove(name))
    }

    /// Only the opening of the folder is ever repeated: see [`FileSystem::sync_folder`].
    fn sync_folder(&self) -> io::Result<()> {
        self.retrier.run(|| self.inner.sync_folder())
    }

    fn space(&self) -> io::Result<Space> {
        self.retrier.run(|| self.inner.space())
    }

    fn stopwatch(&self) -> Duration {
        self.inner.stopwatch()
    }

    fn uncached_bytes(&self) -> u64 {
        self.inner.uncached_bytes()
    }
}

impl File for RetryingFile {
    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.retrier.run(|| self.inner.read_at(position, buffer))
    }

    fn read_new(&self, position: u64, size: usize) -> io::Result<Vec<u8>> {
        self.retrier.run(|| self.inner.read_new(position, size))
    }

    fn size(&self) -> io::Result<u64> {
        self.retrier.run(|| self.inner.size())
    }

    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        self.retrier.watch(self.inner.write_at(position, bytes))
    }

    fn write_pieces_at(&self, position: u64, pieces: &[&[u8]]) -> io::Result<()> {
        self.retrier.watch(self.inner.write_pieces_at(position, pieces))
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.retrier.watch(self.inner.resize(size))
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.retrier.watch(self.inner.allocate(size))
    }

    fn punch_hole(&self, bytes: Range<u64>) -> io::Result<()> {
        self.inner.punch_hole(bytes)
    }

    fn used_bytes(&self) -> io::Result<u64> {
        self.retrier.run(|| self.inner.used_bytes())
    }

    fn sync(&self) -> io::Result<()> {
        self.retrier.watch(self.inner.sync())
    }

    fn sync_ahead(&self) -> io::Result<()> {
        self.retrier.watch(self.inner.sync_ahead())
    }

    fn release(&self, range: Range<u64>) {
        self.inner.release(range);
    }

    fn prefetch(&self, range: Range<u64>) {
        self.inner.prefetch(range);
    }

    fn is_deleted(&self) -> io::Result<bool> {
        self.retrier.run(|| self.inner.is_deleted())
    }

    fn is_cached(&self, position: u64) -> Option<bool> {
        self.inner.is_cached(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fs::{Fault, FaultyFileSystem, MemoryFileSystem};

    #[test]
    fn a_shortage_is_waited_out_and_a_failed_fsync_is_not() {
        let faults = FaultyFileSystem::new(Arc::new(MemoryFileSystem::new()));
        let healer = faults.clone();
        let heal = move |_: &io::Error| healer.inject(Fault::Heal).unwrap();
        let files = RetryingFileSystem::new(Arc::new(faults.clone()), heal);

        faults.inject(Fault::Shortage).unwrap();
        assert!(faults.list().is_err_and(|error| is_shortage(&error)));
        let file = files.create("journal", Access::Buffered).unwrap();

        faults.inject(Fault::FailFsync).unwrap();
        assert!(file.sync().is_err() && files.sync_folder().is_err());
        assert!(!files.was_interrupted());

        faults.inject(Fault::OutOfMemory).unwrap();
        assert!(files.sync_folder().is_err() && files.was_interrupted());
    }
}
