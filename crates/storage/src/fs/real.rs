//! The real file system: one of the operating system's directories.
//!
//! # Invariant
//!
//! While the folder is locked, every file is found through the locked folder's descriptor, and never
//! by its path. So a disk that is mounted over that path later is not touched. No [`File::sync`] succeeds once
//! the path leads elsewhere, since the next start would not find the bytes.

use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, FileType, Mode, OFlags};

use super::{Access, BLOCK_BYTES, Claim, File, FileSystem, Space, sync_failure};

const OWNER_AND_GROUP_MAY_WRITE: u32 = 0o220;
const FOR_OTHER_USERS: u32 = 0o077;
/// Less the process's umask.
const NEW_FILE_MODE: Mode = Mode::from_bits_truncate(0o666);

pub struct RealFileSystem {
    path: PathBuf,
    /// The claim owns the descriptor, so that a disk which has failed can be unmounted.
    locked: Arc<Mutex<Weak<Directory>>>,
    is_read_only: bool,
    is_private: bool,
    made_at: Instant,
    lacked_inodes: AtomicBool,
}

/// An open folder, and the path that led to it.
struct Directory {
    handle: fs::File,
    /// The numbers of its device and its inode.
    identity: (u64, u64),
    path: PathBuf,
}

/// Unlocks the folder when it is dropped, even if another thread is still listing it through the
/// same descriptor.
struct FolderLock {
    directory: Arc<Directory>,
    locked: Arc<Mutex<Weak<Directory>>>,
}

impl Drop for FolderLock {
    fn drop(&mut self) {
        *self.locked.lock() = Weak::new();
        // If this fails, closing the descriptor unlocks it.
        let _ = self.directory.handle.unlock();
    }
}

impl RealFileSystem {
    /// Touches nothing.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        let (path, locked) = (path.into(), Arc::default());
        Self {
            path,
            locked,
            is_read_only: false,
            is_private: false,
            made_at: Instant::now(),
            lacked_inodes: false.into(),
        }
    }

    /// Opens files only for reading, and shares its lock with other readers.
    pub fn read_only(path: impl Into<PathBuf>) -> Self {
        Self { is_read_only: true, ..Self::new(path) }
    }

    /// Whether each file that is opened is closed to other users. A umask does not reach a file that is
    /// used again, or that grows on.
    pub fn private(self, is_private: bool) -> Self {
        Self { is_private, ..self }
    }

    /// Makes a folder and its parents, durably, if they are missing. Each parent is opened first, so
    /// that a shortage cannot come between a change and its fsync.
    pub fn create_folder(path: &Path) -> io::Result<()> {
        let folder = std::path::absolute(path)?;
        let missing = Vec::from_iter(folder.ancestors().take_while(|folder| !folder.exists()));
        for folder in missing.into_iter().rev() {
            let parent = fs::File::open(folder.parent().unwrap_or(folder))?;
            fs::create_dir_all(folder)?;
            parent.sync_all().map_err(sync_failure)?;
        }
        Ok(())
    }

    /// The locked folder, or else whichever the path leads to now.
    fn directory(&self) -> io::Result<Arc<Directory>> {
        let locked = self.locked.lock().upgrade();
        locked.map_or_else(|| Directory::open(&self.path), Ok)
    }

    fn open_file(&self, name: &str, access: Access, flags: OFlags) -> io::Result<Arc<dyn File>> {
        let directory = self.directory()?;
        let rights = if self.is_read_only { OFlags::RDONLY } else { OFlags::RDWR };
        let flags = flags | rights | OFlags::CLOEXEC;
        let open = || rustix::fs::openat(&directory.handle, name, flags, NEW_FILE_MODE);
        let file = fs::File::from(rustix::io::retry_on_intr(open)?);
        let mode = if self.is_private { file.metadata()?.mode() } else { 0 };
        if mode & FOR_OTHER_USERS != 0 {
            // Only its owner may, and the disk must still work for a user that shares it by a group.
            _ = file.set_permissions(fs::Permissions::from_mode(mode & !FOR_OTHER_USERS));
        }
        if access == Access::Direct {
            bypass_cache(&file);
        }
        Ok(Arc::new(RealFile { file, access, directory: Arc::downgrade(&directory) }))
    }
}

impl Directory {
    fn open(path: &Path) -> io::Result<Arc<Self>> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let handle = rustix::io::retry_on_intr(|| rustix::fs::open(path, flags, Mode::empty()))?;
        let handle = fs::File::from(handle);
        let identity = handle.metadata().map(|it| (it.dev(), it.ino()))?;
        Ok(Arc::new(Self { handle, identity, path: path.to_owned() }))
    }

    /// Fails unless its path still leads to this folder.
    fn check_path(&self) -> io::Result<fs::Metadata> {
        let at_path = fs::metadata(&self.path)?;
        if self.identity != (at_path.dev(), at_path.ino()) {
            return Err(io::Error::other(
                "its path now leads to another folder, as after a mount, and that one has not \
                 been touched; use `hawser disk open` if it is the right one",
            ));
        }
        Ok(at_path)
    }
}

impl FileSystem for RealFileSystem {
    fn lock(&self) -> io::Result<Claim> {
        let directory = Directory::open(&self.path)?;
        match self.is_read_only {
            true => directory.handle.try_lock_shared()?,
            false => directory.handle.try_lock()?,
        }
        let mut locked = self.locked.lock();
        // The holder of an earlier claim would go on in the new folder.
        if locked.strong_count() > 0 {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        *locked = Arc::downgrade(&directory);
        Ok(Box::new(FolderLock { directory, locked: Arc::clone(&self.locked) }))
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.open_file(name, access, OFlags::CREATE | OFlags::TRUNC)
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.open_file(name, access, OFlags::empty())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let (directory, mut names) = (self.directory()?, Vec::new());
        for entry in rustix::fs::Dir::read_from(&directory.handle)? {
            let entry = entry?;
            let kind = match entry.file_type() {
                FileType::Unknown => {
                    let flags = AtFlags::SYMLINK_NOFOLLOW;
                    let status = rustix::fs::statat(&directory.handle, entry.file_name(), flags)?;
                    FileType::from_raw_mode(status.st_mode)
                }
                kind => kind,
            };
            if kind != FileType::Directory {
                names.push(entry.file_name().to_string_lossy().into_owned());
            }
        }
        names.sort_unstable();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let directory = self.directory()?;
        Ok(rustix::fs::renameat(&directory.handle, from, &directory.handle, to)?)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.directory()?.handle, name, AtFlags::empty())?)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.directory()?.handle.sync_all().map_err(sync_failure)
    }

    fn stopwatch(&self) -> Duration {
        self.made_at.elapsed()
    }

    #[cfg(target_os = "linux")]
    fn uncached_bytes(&self) -> u64 {
        use nix::sys::resource::{UsageWho, getrusage};
        getrusage(UsageWho::RUSAGE_THREAD).map_or(0, |usage| usage.block_reads() as u64 * 512)
    }

    fn space(&self) -> io::Result<Space> {
        let directory = self.directory()?;
        // The superuser could write regardless, but whoever took the permission away meant it.
        if directory.check_path()?.permissions().mode() & OWNER_AND_GROUP_MAY_WRITE == 0 {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let stats = rustix::fs::fstatvfs(&directory.handle)?;
        // Linux reports a lack of inodes as a lack of space.
        let lacks_inodes = stats.f_files > 0 && stats.f_favail == 0;
        if !self.lacked_inodes.swap(lacks_inodes, Ordering::Relaxed) && lacks_inodes {
            tracing::warn!(
                path = ?self.path,
                "a disk's file system has no inodes left, so it is full whatever its free bytes"
            );
        }
        Ok(space_in_blocks(stats.f_blocks, stats.f_bavail, stats.f_frsize))
    }
}

/// A full XFS can count fewer than no free blocks, which Linux reports without the sign.
fn space_in_blocks(total: u64, free: u64, block_bytes: u64) -> Space {
    let free = free.cast_signed().max(0).cast_unsigned();
    // So that a file's size can be added, whatever a file system claims.
    let bytes = |blocks: u64| blocks.saturating_mul(block_bytes).min(u64::MAX / 4);
    Space { total_bytes: bytes(total), free_bytes: bytes(free) }
}

/// A file system that has no direct I/O refuses the flag, and the file stays buffered. So it does if
/// direct I/O needs larger blocks than ours. Linux before 6.1 tells no alignment, and has no such sectors.
#[cfg(target_os = "linux")]
fn bypass_cache(file: &fs::File) {
    use rustix::fs::{AtFlags, StatxFlags, statx};
    let found = statx(file, c"", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
    if !found.is_ok_and(|it| it.stx_dio_offset_align as usize > BLOCK_BYTES) {
        let _ = rustix::fs::fcntl_setfl(file, OFlags::DIRECT);
    }
}

#[cfg(not(target_os = "linux"))]
fn bypass_cache(_file: &fs::File) {}

struct RealFile {
    file: fs::File,
    access: Access,
    directory: Weak<Directory>,
}

impl File for RealFile {
    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        // Direct I/O cannot go on from within a block, even if the file has grown meanwhile.
        let can_go_on = |filled| self.access == Access::Buffered || filled % BLOCK_BYTES == 0;
        while filled < buffer.len() && can_go_on(filled) {
            match self.file.read_at(&mut buffer[filled..], position + filled as u64) {
                Ok(0) => break,
                Ok(read) => filled += read,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn read_new(&self, position: u64, size: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(size);
        while bytes.len() < size {
            let next = position + bytes.len() as u64;
            match rustix::io::pread(&self.file, rustix::buffer::spare_capacity(&mut bytes), next) {
                Ok(0) => break,
                Ok(_) | Err(rustix::io::Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        bytes.truncate(size);
        Ok(bytes)
    }

    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, position)
    }

    fn write_pieces_at(&self, mut position: u64, pieces: &[&[u8]]) -> io::Result<()> {
        let pieces = pieces.iter().filter(|it| !it.is_empty());
        let mut rest = &mut Vec::from_iter(pieces.map(|it| io::IoSlice::new(it)))[..];
        while !rest.is_empty() {
            match rustix::io::retry_on_intr(|| rustix::io::pwritev(&self.file, rest, position))? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => {
                    io::IoSlice::advance_slices(&mut rest, written);
                    position += written as u64;
                }
            }
        }
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    #[cfg(target_os = "linux")]
    fn allocate(&self, size: u64) -> io::Result<()> {
        // XFS demands free space for the whole range, even for what is allocated already. A file
        // that has holes is still allocated from its start.
        let present = self.size()?;
        let from = if self.used_bytes()? >= present { present } else { 0 };
        if from >= size {
            return Ok(());
        }
        match rustix::fs::fallocate(
            &self.file,
            rustix::fs::FallocateFlags::empty(),
            from,
            size - from,
        ) {
            Err(rustix::io::Errno::OPNOTSUPP) => self.resize(size),
            allocated => Ok(allocated?),
        }
    }

    #[cfg(target_os = "linux")]
    fn punch_hole(&self, bytes: Range<u64>) -> io::Result<()> {
        let flags = rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
        match rustix::fs::fallocate(&self.file, flags, bytes.start, bytes.end - bytes.start) {
            Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
            punched => Ok(punched?),
        }
    }

    fn used_bytes(&self) -> io::Result<u64> {
        const UNIT_BYTES: u64 = 512;
        Ok(self.file.metadata()?.blocks() * UNIT_BYTES)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_ahead()?;
        self.directory.upgrade().map_or(Ok(()), |directory| directory.check_path().map(drop))
    }

    fn sync_ahead(&self) -> io::Result<()> {
        super::fsync_time::timed(|| self.file.sync_data()).map_err(sync_failure)
    }

    fn is_deleted(&self) -> io::Result<bool> {
        Ok(links(&self.file)? == 0)
    }

    /// Linux starts to write the dirty pages, without waiting, and drops the clean ones.
    #[cfg(target_os = "linux")]
    fn release(&self, range: Range<u64>) {
        advise(&self.file, range, rustix::fs::Advice::DontNeed);
    }

    #[cfg(target_os = "linux")]
    fn prefetch(&self, range: Range<u64>) {
        advise(&self.file, range, rustix::fs::Advice::WillNeed);
    }

    #[cfg(target_os = "linux")]
    fn is_cached(&self, position: u64) -> Option<bool> {
        let (mut byte, flags) = ([0], rustix::io::ReadWriteFlags::NOWAIT);
        match rustix::io::preadv2(
            &self.file,
            &mut [io::IoSliceMut::new(&mut byte)],
            position,
            flags,
        ) {
            Ok(1) => Some(true),
            Err(rustix::io::Errno::AGAIN) => Some(false),
            _ => None,
        }
    }
}

/// Asks for nothing else. Once a file's times have been looked at, Linux gives its next write an exact
/// one, and the fsync then has the inode to write too.
#[cfg(target_os = "linux")]
fn links(file: &fs::File) -> io::Result<u64> {
    let status = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, rustix::fs::StatxFlags::NLINK)?;
    Ok(status.stx_nlink.into())
}

#[cfg(not(target_os = "linux"))]
fn links(file: &fs::File) -> io::Result<u64> {
    Ok(file.metadata()?.nlink())
}

#[cfg(target_os = "linux")]
fn advise(file: &fs::File, range: Range<u64>, advice: rustix::fs::Advice) {
    if let Some(length) = std::num::NonZeroU64::new(range.end.saturating_sub(range.start)) {
        let _ = rustix::fs::fadvise(file, range.start, Some(length), advice);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_pieces_than_one_system_call_takes_are_all_written() {
        let folder = tempfile::tempdir().unwrap();
        let files = RealFileSystem::new(folder.path());
        let bytes = Vec::from_iter((0..50_000_u32).map(|n| (n % 251) as u8));
        let pieces = Vec::from_iter(bytes.chunks(7).flat_map(|it| [&[][..], it]));

        files.create("file", Access::Buffered).unwrap().write_pieces_at(3, &pieces).unwrap();

        assert_eq!(files.read("file").unwrap()[3..], bytes);
    }

    #[test]
    fn a_listing_that_is_under_way_does_not_keep_a_folder_locked() {
        let folder = tempfile::tempdir().unwrap();
        let files = RealFileSystem::new(folder.path());
        let first = files.lock().unwrap();
        let listing = files.directory().unwrap();
        drop(first);

        let _second = files.lock().unwrap();

        drop(listing);
        assert!(RealFileSystem::new(folder.path()).lock().is_err());
    }

    #[test]
    fn a_negative_count_of_free_blocks_is_a_full_disk() {
        assert_eq!(space_in_blocks(100, 3, 4096).free_bytes, 3 * 4096);
        assert_eq!(space_in_blocks(100, (-3i64).cast_unsigned(), 4096).free_bytes, 0);
    }
}
