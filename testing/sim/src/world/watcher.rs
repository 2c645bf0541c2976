//! Sits between a broker's disk and its device. It makes the device seem to stall, and tells from
//! the files that a piece of work has touched what the disk was doing, and where its group commits lie.

use std::io;
use std::mem::take;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use hawser_storage::WorkQueue;
use hawser_storage::fs::{Access, Claim, File, FileSystem, MemoryFileSystem, Space};

use crate::checks::Written;
use crate::coverage::Coverage;

const UNCACHED_BYTES_PER_MICROSECOND: u64 = 2;

pub struct Watcher {
    inner: Arc<dyn FileSystem>,
    state: Mutex<State>,
    written: Arc<Mutex<Vec<Written>>>,
}

/// A file that tells how far the journal goes.
struct WatchedFile {
    inner: Arc<dyn File>,
    name: String,
    written: Arc<Mutex<Vec<Written>>>,
}

#[derive(Default)]
struct State {
    stopwatch: Duration,
    piece: Piece,
    newest_index: String,
}

/// One piece of work.
#[derive(Default)]
struct Piece {
    stall: Duration,
    opened: Vec<String>,
    renamed: Vec<String>,
    has_fsynced_folder: bool,
}

impl Watcher {
    pub fn new(inner: Arc<dyn FileSystem>) -> Arc<Self> {
        Arc::new(Self { inner, state: Mutex::default(), written: Arc::default() })
    }

    /// The disk will measure `stall` between any two readings of its stopwatch.
    pub fn begin_piece(&self, stall: Duration) {
        self.state().piece = Piece { stall, ..Piece::default() };
    }

    pub fn end_piece(&self, work_queue: WorkQueue, coverage: &mut Coverage) {
        let state = &mut *self.state();
        let piece = take(&mut state.piece);
        let opened = |kind| piece.opened.iter().find(|name| name.ends_with(kind));
        let has_read_journal = opened(".journal").is_some();
        match work_queue {
            WorkQueue::Reads => coverage.count_if(has_read_journal, "journal: read for the broker"),
            WorkQueue::Metadata => {}
            WorkQueue::Journal => {
                let is_reused = |kind| piece.renamed.iter().any(|name| name.ends_with(kind));
                coverage.count_if(is_reused(".journal"), "journal: file recycled");
                coverage.count_if(is_reused(".outline"), "journal: outline recycled");
            }
            WorkQueue::Maintenance => {
                // Compaction also does this, though far less often than sorting.
                let has_sorted = has_read_journal && opened(".segment").is_some();
                coverage.count_if(has_sorted, "journal: sorted into a segment");
                // Indexes are first stored in the order of their files.
                if let Some(stored) = opened(".index").filter(|_| piece.has_fsynced_folder)
                    && !has_read_journal
                {
                    coverage.count_if(*stored <= state.newest_index, "journal: index rebuilt");
                    state.newest_index = take(&mut state.newest_index).max(stored.clone());
                }
            }
        }
    }

    /// The writes to journal files and outlines since this was last asked.
    pub fn take_written(&self, files: &MemoryFileSystem) -> Vec<Written> {
        let mut written = take(&mut *lock(&self.written));
        // An outline that has been deleted can still be written to.
        let is_gone = |name: &str| name.ends_with(".outline") && files.peek(name, 0..1).is_empty();
        written.retain(|it| !is_gone(&it.name));
        written
    }

    fn watch(&self, name: &str, inner: Arc<dyn File>) -> Arc<dyn File> {
        if !name.contains("journal") && !name.ends_with(".outline") {
            return inner;
        }
        Arc::new(WatchedFile { inner, name: name.to_owned(), written: self.written.clone() })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the run")
}

impl FileSystem for Watcher {
    fn lock(&self) -> io::Result<Claim> {
        self.inner.lock()
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        Ok(self.watch(name, self.inner.create(name, access)?))
    }

    /// The disk tries this before it creates a file.
    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.state().piece.opened.push(name.to_owned());
        Ok(self.watch(name, self.inner.open(name, access)?))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to).inspect(|()| self.state().piece.renamed.push(from.to_owned()))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.state().piece.has_fsynced_folder = true;
        self.inner.sync_folder()
    }

    fn space(&self) -> io::Result<Space> {
        self.inner.space()
    }

    /// The disk reads this before and after a group commit. A search reads it at every step, and so
    /// is cut into several turns.
    fn stopwatch(&self) -> Duration {
        let state = &mut *self.state();
        state.stopwatch += state.piece.stall;
        state.stopwatch
    }

    /// A piece of work that stalls has missed the page cache.
    fn uncached_bytes(&self) -> u64 {
        self.state().stopwatch.as_micros() as u64 * UNCACHED_BYTES_PER_MICROSECOND
    }
}

impl File for WatchedFile {
    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.inner.read_at(position, buffer)
    }

    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        self.inner.write_at(position, bytes)?;
        let (name, bytes) = (self.name.clone(), bytes.to_vec());
        lock(&self.written).push(Written { name, position, bytes, is_fsynced: false });
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.inner.resize(size)
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.inner.allocate(size)
    }

    fn punch_hole(&self, bytes: Range<u64>) -> io::Result<()> {
        self.inner.punch_hole(bytes)
    }

    fn used_bytes(&self) -> io::Result<u64> {
        self.inner.used_bytes()
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()?;
        lock(&self.written).iter_mut().for_each(|it| it.is_fsynced |= it.name == self.name);
        Ok(())
    }

    fn is_deleted(&self) -> io::Result<bool> {
        self.inner.is_deleted()
    }
}
