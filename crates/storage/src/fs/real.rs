//! The real file system: one of the operating system's directories.
//!
//! Files are found by path each time, so a folder that is deleted or unmounted is noticed.

use std::fs::{self, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{Access, BLOCK_BYTES, Claim, File, FileSystem, Space};

const OWNER_AND_GROUP_MAY_WRITE: u32 = 0o220;

pub struct RealFileSystem {
    folder: PathBuf,
    made_at: Instant,
}

impl RealFileSystem {
    /// Touches nothing. The folder is created, if need be, when it is locked.
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self { folder: folder.into(), made_at: Instant::now() }
    }

    fn open_file(&self, name: &str, access: Access, create: bool) -> io::Result<Arc<dyn File>> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(create).truncate(create);
        let file = options.open(self.folder.join(name))?;
        if access == Access::Direct {
            bypass_cache(&file);
        }
        Ok(Arc::new(RealFile { file, access }))
    }

    /// Each parent is opened first, so that a shortage cannot come between a change and its fsync.
    fn create_folder(&self) -> io::Result<()> {
        let folder = std::path::absolute(&self.folder)?;
        let missing = Vec::from_iter(folder.ancestors().take_while(|folder| !folder.exists()));
        for folder in missing.into_iter().rev() {
            let parent = fs::File::open(folder.parent().unwrap_or(folder))?;
            fs::create_dir_all(folder)?;
            parent.sync_all().map_err(sync_failure)?;
        }
        Ok(())
    }
}

impl FileSystem for RealFileSystem {
    fn lock(&self) -> io::Result<Claim> {
        self.create_folder()?;
        let folder = fs::File::open(&self.folder)?;
        folder.try_lock()?;
        Ok(Box::new(folder))
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.open_file(name, access, true)
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.open_file(name, access, false)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if !entry.file_type()?.is_dir() {
                names.push(entry.file_name().to_string_lossy().into_owned());
            }
        }
        names.sort_unstable();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.folder.join(from), self.folder.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.folder.join(name))
    }

    fn sync_folder(&self) -> io::Result<()> {
        fs::File::open(&self.folder)?.sync_all().map_err(sync_failure)
    }

    fn stopwatch(&self) -> Duration {
        self.made_at.elapsed()
    }

    fn space(&self) -> io::Result<Space> {
        let folder = fs::File::open(&self.folder)?;
        // The superuser could write regardless, but whoever took the permission away meant it.
        if folder.metadata()?.permissions().mode() & OWNER_AND_GROUP_MAY_WRITE == 0 {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let stats = rustix::fs::fstatvfs(&folder)?;
        Ok(Space {
            total_bytes: stats.f_blocks.saturating_mul(stats.f_frsize),
            free_bytes: stats.f_bavail.saturating_mul(stats.f_frsize),
        })
    }
}

/// A failed fsync may have dropped data whatever its error code, so it never counts as a full disk
/// or as a shortage.
fn sync_failure(error: io::Error) -> io::Error {
    io::Error::other(format!("an fsync failed: {error}"))
}

/// A file system that has no direct I/O refuses the flag, and the file stays buffered.
#[cfg(target_os = "linux")]
fn bypass_cache(file: &fs::File) {
    let _ = rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::DIRECT);
}

#[cfg(not(target_os = "linux"))]
fn bypass_cache(_file: &fs::File) {}

struct RealFile {
    file: fs::File,
    access: Access,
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

    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, position)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    #[cfg(target_os = "linux")]
    fn allocate(&self, size: u64) -> io::Result<()> {
        match rustix::fs::fallocate(&self.file, rustix::fs::FallocateFlags::empty(), 0, size) {
            Err(rustix::io::Errno::OPNOTSUPP) => self.resize(size),
            allocated => Ok(allocated?),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().map_err(sync_failure)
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
    fn is_cached(&self, position: u64) -> bool {
        let (mut byte, flags) = ([0], rustix::io::ReadWriteFlags::NOWAIT);
        rustix::io::preadv2(&self.file, &mut [io::IoSliceMut::new(&mut byte)], position, flags)
            == Ok(1)
    }
}

#[cfg(target_os = "linux")]
fn advise(file: &fs::File, range: Range<u64>, advice: rustix::fs::Advice) {
    if let Some(length) = std::num::NonZeroU64::new(range.end.saturating_sub(range.start)) {
        let _ = rustix::fs::fadvise(file, range.start, Some(length), advice);
    }
}
