//! A file system in memory, which keeps no more than [`FileSystem`] promises.
//!
//! # Invariant
//!
//! All that it does follows from the calls made and the seeds given, so a test replays exactly.

mod content;
mod damage;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::io::Errno;

use self::content::Content;
pub use self::damage::Damage;
use super::{Access, BLOCK_BYTES, Claim, File, FileSystem, Space};

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;

type Inode = Arc<Mutex<Content>>;

/// Clones share the same files.
#[derive(Clone, Default)]
pub struct MemoryFileSystem {
    folder: Arc<Mutex<Folder>>,
}

/// What was durable at some moment. Cheap to take and to clone.
#[derive(Clone, Debug, Default)]
pub struct Image(BTreeMap<String, Arc<Vec<u8>>>);

#[derive(Default)]
struct Folder {
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    unsynced: Vec<Renaming>,
    /// Counts crashes. Files and claims from before the last are void.
    crash_count: u64,
    claimed: bool,
    operations: u64,
    transferred_bytes: u64,
    directly_read_bytes: u64,
    time_per_operation: Duration,
    least_uncached_read: u64,
    uncached_bytes: u64,
    dies_after: Option<u64>,
    capacity_bytes: Option<u64>,
    copies_on_write: bool,
}

/// A creation has no `from`, and a removal no `to`.
struct Renaming {
    from: Option<String>,
    to: Option<(String, Inode)>,
}

impl MemoryFileSystem {
    pub fn new() -> Self {
        Self::default()
    }

    /// The process dies: its open files and its claim are void, but the page cache survives.
    pub fn crash(&self) {
        let mut folder = self.folder.lock();
        folder.crash_count += 1;
        folder.claimed = false;
        folder.dies_after = None;
    }

    /// A crash that also loses, keeps or tears whatever was not fsynced, as the seed decides.
    pub fn power_loss(&self, seed: u64) {
        self.crash();
        let mut random = SmallRng::seed_from_u64(seed);
        let mut folder = self.folder.lock();
        let share = [0.0, 0.5, 1.0][random.random_range(0..3)];
        folder.settle(|| random.random_bool(share));
        folder.names = folder.durable_names.clone();
        folder.names.values().for_each(|inode| inode.lock().lose_power(&mut random));
    }

    /// Does what Linux does after a failed fsync: dirty pages can still be read, but no later fsync
    /// writes them to the device.
    pub fn mark_clean(&self) {
        self.folder.lock().names.values().for_each(|inode| inode.lock().mark_clean());
    }

    /// After this many more operations, all fail until the next crash or power loss.
    pub fn die_after(&self, operations: u64) {
        let mut folder = self.folder.lock();
        folder.dies_after = Some(folder.operations + operations);
    }

    /// Whether an operation has been refused because of [`Self::die_after`].
    pub fn has_died(&self) -> bool {
        let folder = self.folder.lock();
        folder.dies_after.is_some_and(|last| folder.operations > last)
    }

    /// Makes its stopwatch run. Nothing really waits.
    pub fn set_time_per_operation(&self, time: Duration) {
        self.folder.lock().time_per_operation = time;
    }

    /// Has each read count as one from the device, of at least so many bytes. With 0 all are cached.
    pub fn set_least_uncached_read(&self, bytes: u64) {
        self.folder.lock().least_uncached_read = bytes;
    }

    /// How many operations have been tried.
    pub fn operations(&self) -> u64 {
        self.folder.lock().operations
    }

    /// How many bytes have been read and written.
    pub fn transferred_bytes(&self) -> u64 {
        self.folder.lock().transferred_bytes
    }

    pub fn directly_read_bytes(&self) -> u64 {
        self.folder.lock().directly_read_bytes
    }

    pub fn image(&self) -> Image {
        let folder = self.folder.lock();
        let files = folder.durable_names.iter();
        Image(files.map(|(name, inode)| (name.clone(), inode.lock().durable.clone())).collect())
    }

    /// A crash, after which the disk is as it was when the image was taken.
    pub fn restore(&self, image: &Image) {
        self.crash();
        let inode = |bytes: &Arc<Vec<u8>>| Arc::new(Mutex::new(Content::of(bytes.clone())));
        let mut folder = self.folder.lock();
        folder.names = image.0.iter().map(|(name, bytes)| (name.clone(), inode(bytes))).collect();
        folder.durable_names = folder.names.clone();
        folder.unsynced.clear();
    }

    /// A crash, after which the disk is empty.
    pub fn wipe(&self) {
        self.restore(&Image::default());
    }

    /// Each file's name and size.
    pub fn files(&self) -> Vec<(String, u64)> {
        let folder = self.folder.lock();
        let size = |inode: &Inode| inode.lock().cached.len() as u64;
        folder.names.iter().map(|(name, inode)| (name.clone(), size(inode))).collect()
    }

    /// A file's bytes in this range, as far as it has them. This counts as no operation.
    pub fn peek(&self, name: &str, range: Range<usize>) -> Vec<u8> {
        let Ok(inode) = self.folder.lock().find(name) else { return Vec::new() };
        inode.lock().cached.iter().take(range.end).skip(range.start).copied().collect()
    }

    /// Flips one bit, in the page cache and on the device alike.
    pub fn flip_bit(&self, name: &str, bit: u64) {
        if let Some(inode) = self.folder.lock().names.get(name) {
            inode.lock().flip_bit(bit);
        }
    }

    /// Turns the block that holds this position into zeros.
    pub fn blank_block(&self, name: &str, position: u64) {
        if let Some(inode) = self.folder.lock().names.get(name) {
            inode.lock().blank_block(position as usize);
        }
    }

    /// Makes the block that holds this position a bad sector: it returns `EIO` until all of it is
    /// written.
    pub fn spoil_block(&self, name: &str, position: u64) {
        if let Some(inode) = self.folder.lock().names.get(name) {
            inode.lock().spoil_block(position as usize);
        }
    }

    /// Flips a bit of some file whose name contains `pattern`, and returns the file's name and the
    /// bit.
    pub fn flip_random_bit(&self, pattern: &str, seed: u64) -> Option<(String, u64)> {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut files = self.files();
        files.retain(|(name, size)| name.contains(pattern) && *size > 0);
        if files.is_empty() {
            return None;
        }
        let (name, size) = files.swap_remove(random.random_range(0..files.len()));
        let bit = random.random_range(0..size * 8);
        self.flip_bit(&name, bit);
        Some((name, bit))
    }

    /// Files may not grow beyond this in all. It may be less than they already take.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.folder.lock().capacity_bytes = bytes;
    }

    /// From now on, a write over data needs as much free space as it has bytes. Space that was only
    /// reserved still takes its first write.
    pub fn copy_on_write(&self) {
        self.folder.lock().copies_on_write = true;
    }

    pub fn used_bytes(&self) -> u64 {
        self.folder.lock().used_bytes()
    }

    fn operate(&self) -> io::Result<MutexGuard<'_, Folder>> {
        let mut folder = self.folder.lock();
        folder.operations += 1;
        if folder.dies_after.is_some_and(|last| folder.operations > last) {
            return Err(io::Error::other("the simulated disk has died"));
        }
        Ok(folder)
    }

    fn handle(&self, folder: &Folder, inode: Inode, access: Access) -> Arc<dyn File> {
        Arc::new(MemoryFile { fs: self.clone(), crash_count: folder.crash_count, inode, access })
    }
}

impl Folder {
    fn change(&mut self, renaming: Renaming) {
        renaming.apply(&mut self.names);
        self.unsynced.push(renaming);
    }

    fn settle(&mut self, mut survives: impl FnMut() -> bool) {
        for renaming in self.unsynced.drain(..).filter(|_| survives()) {
            renaming.apply(&mut self.durable_names);
        }
    }

    fn find(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| inode.lock().used_bytes() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(u64::MAX, |capacity| capacity.saturating_sub(self.used_bytes()))
    }
}

impl Renaming {
    fn apply(&self, names: &mut BTreeMap<String, Inode>) {
        if let Some(from) = &self.from {
            names.remove(from);
        }
        if let Some((to, inode)) = &self.to {
            // An earlier renaming may have been lost, and have left the file under another name.
            if self.from.is_some() {
                names.retain(|_, other| !Arc::ptr_eq(other, inode));
            }
            names.insert(to.clone(), inode.clone());
        }
    }
}

impl FileSystem for MemoryFileSystem {
    fn lock(&self) -> io::Result<Claim> {
        let mut folder = self.operate()?;
        if std::mem::replace(&mut folder.claimed, true) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        Ok(Box::new(MemoryClaim { fs: self.clone(), crash_count: folder.crash_count }))
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let mut folder = self.operate()?;
        if let Ok(inode) = folder.find(name) {
            inode.lock().resize(0);
            return Ok(self.handle(&folder, inode, access));
        }
        let inode = Inode::default();
        folder.change(Renaming { from: None, to: Some((name.into(), inode.clone())) });
        Ok(self.handle(&folder, inode, access))
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let folder = self.operate()?;
        Ok(self.handle(&folder, folder.find(name)?, access))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.operate()?.names.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut folder = self.operate()?;
        let inode = folder.find(from)?;
        folder.change(Renaming { from: Some(from.into()), to: Some((to.into(), inode)) });
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut folder = self.operate()?;
        folder.find(name)?;
        folder.change(Renaming { from: Some(name.into()), to: None });
        Ok(())
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.operate()?.settle(|| true);
        Ok(())
    }

    fn stopwatch(&self) -> Duration {
        let folder = self.folder.lock();
        folder.time_per_operation.mul_f64(folder.operations as f64)
    }

    fn uncached_bytes(&self) -> u64 {
        self.folder.lock().uncached_bytes
    }

    fn space(&self) -> io::Result<Space> {
        let folder = self.operate()?;
        let total_bytes = folder.capacity_bytes.unwrap_or(DEFAULT_CAPACITY_BYTES);
        Ok(Space { total_bytes, free_bytes: total_bytes.saturating_sub(folder.used_bytes()) })
    }
}

struct MemoryClaim {
    fs: MemoryFileSystem,
    crash_count: u64,
}

impl Drop for MemoryClaim {
    fn drop(&mut self) {
        let mut folder = self.fs.folder.lock();
        folder.claimed &= folder.crash_count != self.crash_count;
    }
}

struct MemoryFile {
    fs: MemoryFileSystem,
    crash_count: u64,
    inode: Inode,
    access: Access,
}

impl MemoryFile {
    fn operate(&self) -> io::Result<MutexGuard<'_, Folder>> {
        let folder = self.fs.operate()?;
        if folder.crash_count != self.crash_count {
            return Err(io::Error::other("the file was opened before the crash"));
        }
        Ok(folder)
    }

    fn check_alignment(&self, position: u64, bytes: &[u8]) {
        let misaligned = (position as usize | bytes.len() | bytes.as_ptr().addr()) % BLOCK_BYTES;
        assert!(self.access == Access::Buffered || misaligned == 0, "misaligned direct I/O");
    }

    fn check_dividing(&self, position: u64) -> io::Result<()> {
        match self.inode.lock().can_divide_at(position as usize) {
            true => Ok(()),
            false => Err(Errno::IO.into()),
        }
    }

    fn check_copying(&self, folder: &Folder, position: u64, bytes: usize) -> io::Result<()> {
        let has_data = || {
            let content = self.inode.lock();
            content.cached.iter().skip(position as usize).take(bytes).any(|&byte| byte != 0)
        };
        match folder.copies_on_write && folder.free_bytes() < bytes as u64 && has_data() {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    }

    fn greatest_size(&self, folder: &Folder) -> u64 {
        let free_bytes = folder.free_bytes();
        free_bytes.saturating_add(self.inode.lock().cached.len() as u64)
    }
}

impl File for MemoryFile {
    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.check_alignment(position, buffer);
        let mut folder = self.operate()?;
        let content = self.inode.lock();
        let rest = content.cached.get(position as usize..).unwrap_or_default();
        let size = rest.len().min(buffer.len());
        if !content.is_readable(position as usize..position as usize + size) {
            return Err(Errno::IO.into());
        }
        buffer[..size].copy_from_slice(&rest[..size]);
        folder.transferred_bytes += size as u64;
        folder.directly_read_bytes += if self.access == Access::Direct { size as u64 } else { 0 };
        if folder.least_uncached_read > 0 {
            folder.uncached_bytes += folder.least_uncached_read.max(size as u64);
        }
        Ok(size)
    }

    fn is_cached(&self, _: u64) -> Option<bool> {
        (self.fs.folder.lock().least_uncached_read > 0).then_some(false)
    }

    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        self.check_alignment(position, bytes);
        let mut folder = self.operate()?;
        self.check_copying(&folder, position, bytes.len())?;
        let fits = self.greatest_size(&folder).saturating_sub(position).min(bytes.len() as u64);
        self.check_dividing(position)?;
        self.check_dividing(position + fits)?;
        self.inode.lock().write(position as usize, &bytes[..fits as usize], self.access);
        folder.transferred_bytes += fits;
        if fits < bytes.len() as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        let _folder = self.operate()?;
        Ok(self.inode.lock().cached.len() as u64)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        let folder = self.operate()?;
        if size > self.greatest_size(&folder) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.check_dividing(size)?;
        self.inode.lock().resize(size as usize);
        Ok(())
    }

    fn punch_hole(&self, bytes: Range<u64>) -> io::Result<()> {
        let _folder = self.operate()?;
        bytes.step_by(BLOCK_BYTES).for_each(|it| self.inode.lock().punch_block(it as usize));
        Ok(())
    }

    fn used_bytes(&self) -> io::Result<u64> {
        Ok(self.inode.lock().used_bytes() as u64)
    }

    fn sync(&self) -> io::Result<()> {
        let _folder = self.operate()?;
        self.inode.lock().sync();
        Ok(())
    }

    fn is_deleted(&self) -> io::Result<bool> {
        Ok(!self.fs.folder.lock().names.values().any(|inode| Arc::ptr_eq(inode, &self.inode)))
    }
}
