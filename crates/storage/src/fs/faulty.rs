//! Injects faults into any file system.
//!
//! # Invariant
//!
//! Only [`Fault::FlipBits`] harms data whose fsync has returned. The other faults do what a failing
//! device may do while keeping its promises.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use super::fsync_time::timed;
use super::{Access, BLOCK_BYTES, Claim, File, FileSystem, Space, sync_failure};

/// Each lasts until the next is injected, except for `FlipBits`, which happens once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", tag = "fault")]
pub enum Fault {
    /// The disk behaves again.
    #[default]
    Heal,
    /// Every operation fails.
    Eio,
    /// Writes work, but fsyncs fail.
    FailFsync,
    /// The next write stops halfway and fails, and then it is as `Eio`.
    TornWrite,
    /// Files lose what was added since their last fsync. New writes vanish, and fsyncs fail.
    LoseUnsynced,
    /// Every operation waits. Not for the simulator, which has only one thread.
    Hang,
    /// Every read, write and fsync takes this much longer. Not for the simulator either.
    Slow { delay_ms: u64 },
    /// No file can be created or grow.
    Full,
    /// The process is out of file descriptors: nothing can be opened, but open files work.
    Shortage,
    /// The kernel is out of memory: fsyncs fail, although the device is sound.
    OutOfMemory,
    /// Flips `count` bits in the written parts of files whose names contain `pattern`.
    FlipBits { pattern: String, count: u32, seed: u64 },
}

/// Clones share the same fault.
#[derive(Clone)]
pub struct FaultyFileSystem(Arc<Shared>);

struct Shared {
    inner: Arc<dyn FileSystem>,
    fault: Mutex<Fault>,
    changed: Condvar,
    /// For each file written since its last fsync, its size before those writes.
    synced_sizes: Mutex<BTreeMap<String, u64>>,
}

impl FaultyFileSystem {
    pub fn new(inner: Arc<dyn FileSystem>) -> Self {
        let (fault, changed, synced_sizes) = Default::default();
        Self(Arc::new(Shared { inner, fault, changed, synced_sizes }))
    }

    pub fn fault(&self) -> Fault {
        self.0.fault.lock().clone()
    }

    /// Does I/O for `FlipBits` and `LoseUnsynced`.
    pub fn inject(&self, fault: Fault) -> io::Result<()> {
        if let Fault::FlipBits { pattern, count, seed } = &fault {
            return self.flip_bits(pattern, *count, &mut SmallRng::seed_from_u64(*seed));
        }
        *self.0.fault.lock() = fault.clone();
        self.0.changed.notify_all();
        if fault == Fault::LoseUnsynced {
            self.lose_unsynced()?;
        }
        Ok(())
    }

    fn lose_unsynced(&self) -> io::Result<()> {
        for (name, size) in std::mem::take(&mut *self.0.synced_sizes.lock()) {
            if let Ok(file) = self.0.inner.open(&name, Access::Buffered) {
                file.resize(size.min(file.size()?))?;
            }
        }
        Ok(())
    }

    fn flip_bits(&self, pattern: &str, count: u32, random: &mut SmallRng) -> io::Result<()> {
        const TRIES_PER_BIT: u32 = 1000;
        let mut names = self.0.inner.list()?;
        names.retain(|name| name.contains(pattern));
        let mut left = count;
        for _ in 0..count.saturating_mul(TRIES_PER_BIT) {
            if left == 0 || names.is_empty() {
                break;
            }
            let name = &names[random.random_range(0..names.len())];
            if let Ok(file) = self.0.inner.open(name, Access::Buffered) {
                left -= u32::from(flip_written_bit(&*file, random)?);
            }
        }
        if left > 0 {
            let message = format!("no data in files whose names contain {pattern:?}");
            return Err(io::Error::new(io::ErrorKind::NotFound, message));
        }
        Ok(())
    }

    /// Waits out a hang, and returns the fault that the operation must then simulate.
    fn admit(&self) -> io::Result<Fault> {
        let mut fault = self.0.fault.lock();
        while *fault == Fault::Hang {
            self.0.changed.wait(&mut fault);
        }
        if *fault == Fault::Eio { Err(eio()) } else { Ok(fault.clone()) }
    }

    /// For an operation that takes a new file descriptor.
    fn admit_opening(&self) -> io::Result<Fault> {
        match self.admit()? {
            Fault::Shortage => Err(rustix::io::Errno::MFILE.into()),
            fault => Ok(fault),
        }
    }

    fn admit_transfer(&self) -> io::Result<Fault> {
        let fault = self.admit()?;
        if let Fault::Slow { delay_ms } = fault {
            std::thread::sleep(Duration::from_millis(delay_ms));
        }
        Ok(fault)
    }

    fn admit_sync(&self) -> io::Result<()> {
        match self.admit_transfer()? {
            Fault::FailFsync | Fault::LoseUnsynced => Err(eio()),
            Fault::OutOfMemory => Err(sync_failure(rustix::io::Errno::NOMEM.into())),
            _ => Ok(()),
        }
    }

    fn wrap(&self, name: &str, inner: Arc<dyn File>, access: Access) -> Arc<dyn File> {
        Arc::new(FaultyFile { fs: self.clone(), name: name.into(), inner, access })
    }
}

/// Returns false if the randomly chosen byte is zero, as padding and unused space are.
fn flip_written_bit(file: &dyn File, random: &mut SmallRng) -> io::Result<bool> {
    let position = random.random_range(0..file.size()?.max(1));
    let mut byte = [0];
    if file.read_at(position, &mut byte)? == 0 || byte == [0] {
        return Ok(false);
    }
    file.write_at(position, &[byte[0] ^ (1 << random.random_range(0..8))])?;
    file.sync()?;
    Ok(true)
}

fn eio() -> io::Error {
    io::Error::other("input/output error (injected)")
}

impl FileSystem for FaultyFileSystem {
    fn lock(&self) -> io::Result<Claim> {
        self.admit_opening()?;
        self.0.inner.lock()
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        if self.admit_opening()? == Fault::Full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(self.wrap(name, self.0.inner.create(name, access)?, access))
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.admit_opening()?;
        Ok(self.wrap(name, self.0.inner.open(name, access)?, access))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.admit_opening()?;
        self.0.inner.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.admit()?;
        self.0.synced_sizes.lock().retain(|name, _| name != from && name != to);
        self.0.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.admit()?;
        self.0.synced_sizes.lock().remove(name);
        self.0.inner.remove(name)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.admit_opening()?;
        self.admit_sync()?;
        self.0.inner.sync_folder()
    }

    fn stopwatch(&self) -> Duration {
        self.0.inner.stopwatch()
    }

    fn uncached_bytes(&self) -> u64 {
        self.0.inner.uncached_bytes()
    }

    fn space(&self) -> io::Result<Space> {
        let full = self.admit_opening()? == Fault::Full;
        let space = self.0.inner.space()?;
        Ok(if full { Space { free_bytes: 0, ..space } } else { space })
    }
}

struct FaultyFile {
    fs: FaultyFileSystem,
    name: String,
    inner: Arc<dyn File>,
    access: Access,
}

impl FaultyFile {
    fn tear(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        *self.fs.0.fault.lock() = Fault::Eio;
        let unit = if self.access == Access::Direct { BLOCK_BYTES } else { 1 };
        let half = bytes.len() / 2 / unit * unit;
        if half > 0 {
            self.inner.write_at(position, &bytes[..half])?;
        }
        Err(eio())
    }
}

impl File for FaultyFile {
    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.fs.admit_transfer()?;
        let read = self.inner.read_at(position, buffer)?;
        // Lost data must not pass for corruption.
        if self.fs.fault() == Fault::LoseUnsynced { Err(eio()) } else { Ok(read) }
    }

    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        let fault = self.fs.admit_transfer()?;
        let size = self.inner.size()?;
        let grows = position + bytes.len() as u64 > size;
        match fault {
            Fault::TornWrite => return self.tear(position, bytes),
            Fault::LoseUnsynced => return Ok(()),
            Fault::Full if grows => return Err(io::ErrorKind::StorageFull.into()),
            _ => {}
        }
        if grows {
            self.fs.0.synced_sizes.lock().entry(self.name.clone()).or_insert(size);
        }
        self.inner.write_at(position, bytes)
    }

    fn size(&self) -> io::Result<u64> {
        self.fs.admit()?;
        self.inner.size()
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        if self.fs.admit()? == Fault::Full && size > self.inner.size()? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.inner.resize(size)
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        if self.fs.admit()? == Fault::Full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.inner.allocate(size)
    }

    fn punch_hole(&self, bytes: Range<u64>) -> io::Result<()> {
        self.fs.admit()?;
        self.inner.punch_hole(bytes)
    }

    fn used_bytes(&self) -> io::Result<u64> {
        self.inner.used_bytes()
    }

    fn sync(&self) -> io::Result<()> {
        // The size is removed first, so that a fault which loses data from here on also fails this
        // fsync.
        self.fs.0.synced_sizes.lock().remove(&self.name);
        timed(|| {
            self.fs.admit_sync()?;
            self.inner.sync()
        })
    }

    fn release(&self, range: Range<u64>) {
        self.inner.release(range);
    }

    fn prefetch(&self, range: Range<u64>) {
        self.inner.prefetch(range);
    }

    fn is_deleted(&self) -> io::Result<bool> {
        self.inner.is_deleted()
    }

    fn is_cached(&self, position: u64) -> Option<bool> {
        self.inner.is_cached(position)
    }
}
