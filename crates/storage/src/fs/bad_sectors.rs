//! Turns a sector that cannot be read into a sector of zeros, so that it costs only its own bytes.
//!
//! A drive reports a bad sector with an I/O error. Checksums take the zeros for corruption, which is
//! repaired from another replica.
//!
//! # Invariant
//!
//! A block counts as bad only if it fails to be read both before and after the device has shown that
//! it can read others. Otherwise the error is passed on, and the disk fails with nothing given up:
//! a device that is merely out of reach must not have all its batches taken for corrupt.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rustix::io::Errno;

use super::{Access, AlignedBuffer, BLOCK, BLOCK_BYTES, Claim, File, FileSystem, Space, if_found};

/// What Linux returns for a medium error, and for a checksum that the device or the file system
/// finds wrong.
const SECTOR_ERRORS: [Errno; 4] = [Errno::IO, Errno::NODATA, Errno::ILSEQ, Errno::BADMSG];
/// The device counts as out of reach if it can read from none of this many files.
const FILES_PROBED: usize = 16;

pub struct BadSectorFileSystem {
    inner: Arc<dyn FileSystem>,
}

struct BadSectorFile {
    fs: Arc<dyn FileSystem>,
    name: String,
    inner: Arc<dyn File>,
}

fn is_sector_error(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|code| SECTOR_ERRORS.contains(&code))
}

impl BadSectorFileSystem {
    pub fn over(inner: Arc<dyn FileSystem>) -> Arc<dyn FileSystem> {
        Arc::new(Self { inner })
    }

    fn wrap(&self, name: &str, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(BadSectorFile { fs: Arc::clone(&self.inner), name: name.to_owned(), inner })
    }
}

impl FileSystem for BadSectorFileSystem {
    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(name, self.inner.create(name, access)?))
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap(name, self.inner.open(name, access)?))
    }

    fn lock(&self) -> io::Result<Claim> {
        self.inner.lock()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.inner.sync_folder()
    }

    fn space(&self) -> io::Result<Space> {
        self.inner.space()
    }

    fn stopwatch(&self) -> Duration {
        self.inner.stopwatch()
    }

    fn uncached_bytes(&self) -> u64 {
        self.inner.uncached_bytes()
    }
}

impl BadSectorFile {
    fn read_block_by_block(&self, position: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let end = self.inner.size()?.clamp(position, position + buffer.len() as u64);
        let mut block = AlignedBuffer::default();
        for start in (position - position % BLOCK..end).step_by(BLOCK_BYTES) {
            let bytes = block.get(BLOCK_BYTES);
            self.read_block(start, bytes)?;
            let (from, to) = (start.max(position), end.min(start + BLOCK));
            buffer[(from - position) as usize..(to - position) as usize]
                .copy_from_slice(&bytes[(from - start) as usize..(to - start) as usize]);
        }
        Ok((end - position) as usize)
    }

    /// Returns false, and fills the buffer with zeros, if the block is bad.
    fn read_block(&self, start: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let mut outcome = self.inner.read_at(start, buffer);
        if outcome.as_ref().is_err_and(is_sector_error) {
            if !self.does_device_answer()? {
                return outcome.map(|_| true);
            }
            // The page cache may fail a sound block together with its bad neighbour.
            let direct = if_found(self.fs.open(&self.name, Access::Direct))?;
            outcome = direct.as_ref().unwrap_or(&self.inner).read_at(start, buffer);
        }
        match outcome {
            Ok(read) => buffer[read..].fill(0),
            Err(error) if is_sector_error(&error) => {
                let file = &self.name;
                tracing::warn!(file, position = start, %error, "a sector cannot be read");
                buffer.fill(0);
                return Ok(false);
            }
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// Reads the first blocks of a few files, past the page cache. Zeros prove nothing: the kernel
    /// returns them for reserved space without asking the device.
    fn does_device_answer(&self) -> io::Result<bool> {
        let mut buffer = AlignedBuffer::default();
        for name in self.fs.list()?.iter().rev().take(FILES_PROBED) {
            let Ok(file) = self.fs.open(name, Access::Direct) else { continue };
            for position in [0, BLOCK] {
                let block = buffer.get(BLOCK_BYTES);
                let read = file.read_at(position, block).unwrap_or(0);
                if block[..read].iter().any(|&byte| byte != 0) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// To change a part of a block the kernel first reads it, so a change whose edge lies in a bad
    /// block fails. Such a block is overwritten whole, which makes a drive replace the sector, and
    /// the change is made afresh.
    fn change(&self, edges: &[u64], change: impl Fn() -> io::Result<()>) -> io::Result<()> {
        let error = match change() {
            Err(error) if is_sector_error(&error) => error,
            outcome => return outcome,
        };
        let (mut block, mut has_mended) = (AlignedBuffer::default(), false);
        for edge in edges.iter().filter(|edge| !edge.is_multiple_of(BLOCK)) {
            let (start, zeros) = (edge - edge % BLOCK, block.get(BLOCK_BYTES));
            if !self.read_block(start, zeros)? {
                let size = self.inner.size()?;
                self.inner.write_at(start, zeros)?;
                // A resize reads the file's last block, which may be another bad one.
                if start + BLOCK > size {
                    self.inner.resize(size)?;
                }
                has_mended = true;
            }
        }
        if has_mended { change() } else { Err(error) }
    }
}

impl File for BadSectorFile {
    fn read_at(&self, position: u64, buffer: &mut [u8]) -> io::Result<usize> {
        match self.inner.read_at(position, buffer) {
            Err(error) if is_sector_error(&error) => self.read_block_by_block(position, buffer),
            outcome => outcome,
        }
    }

    fn read_new(&self, position: u64, size: usize) -> io::Result<Vec<u8>> {
        match self.inner.read_new(position, size) {
            Err(error) if is_sector_error(&error) => super::read_into_zeros(self, position, size),
            outcome => outcome,
        }
    }

    fn write_at(&self, position: u64, bytes: &[u8]) -> io::Result<()> {
        let end = position + bytes.len() as u64;
        self.change(&[position, end], || self.inner.write_at(position, bytes))
    }

    fn write_pieces_at(&self, position: u64, pieces: &[&[u8]]) -> io::Result<()> {
        let end = position + pieces.iter().map(|it| it.len() as u64).sum::<u64>();
        self.change(&[position, end], || self.inner.write_pieces_at(position, pieces))
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.change(&[size], || self.inner.resize(size))
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.change(&[size], || self.inner.allocate(size))
    }

    fn punch_hole(&self, bytes: Range<u64>) -> io::Result<()> {
        self.inner.punch_hole(bytes)
    }

    fn used_bytes(&self) -> io::Result<u64> {
        self.inner.used_bytes()
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }

    fn sync_ahead(&self) -> io::Result<()> {
        self.inner.sync_ahead()
    }

    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn is_deleted(&self) -> io::Result<bool> {
        self.inner.is_deleted()
    }

    fn is_cached(&self, position: u64) -> Option<bool> {
        self.inner.is_cached(position)
    }

    fn prefetch(&self, range: Range<u64>) {
        self.inner.prefetch(range);
    }

    fn release(&self, range: Range<u64>) {
        self.inner.release(range);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fs::MemoryFileSystem;

    const SIZE: usize = 2 * BLOCK_BYTES + 100;

    fn file_of_ones() -> (MemoryFileSystem, Arc<dyn File>) {
        let memory = MemoryFileSystem::new();
        let fs = BadSectorFileSystem::over(Arc::new(memory.clone()));
        let file = fs.create("file", Access::Buffered).unwrap();
        file.write_at(0, &[1; SIZE]).unwrap();
        (memory, file)
    }

    #[test]
    fn only_the_bad_block_reads_as_zeros() {
        let (memory, file) = file_of_ones();
        memory.spoil_block("file", BLOCK);

        let mut bytes = [7; 3 * BLOCK_BYTES];
        let read = file.read_at(10, &mut bytes).unwrap();

        let expected = [&[1; BLOCK_BYTES - 10][..], &[0; BLOCK_BYTES], &[1; 100]].concat();
        assert!(bytes[..read] == expected);
    }

    #[test]
    fn a_write_into_a_part_of_a_bad_block_mends_it() {
        let (memory, file) = file_of_ones();
        memory.spoil_block("file", 2 * BLOCK);

        file.write_at(SIZE as u64, &[2; 5]).unwrap();

        let expected = [&[1; 2 * BLOCK_BYTES][..], &[0; 100], &[2; 5]].concat();
        assert!(memory.read("file").unwrap() == expected);
    }

    #[test]
    fn it_does_so_although_the_last_block_is_bad_too() {
        let (memory, file) = file_of_ones();
        [0, 2].into_iter().for_each(|block| memory.spoil_block("file", block * BLOCK));

        file.write_at(10, &[2; 5]).unwrap();

        assert_eq!(file.read_new(9, 7).unwrap(), [0, 2, 2, 2, 2, 2, 0]);
        assert_eq!(file.size().unwrap(), SIZE as u64);
    }

    #[test]
    fn space_that_is_only_reserved_does_not_show_that_the_device_can_read() {
        let (memory, file) = file_of_ones();
        memory.create("standby", Access::Buffered).unwrap().allocate(2 * BLOCK).unwrap();
        (0..3).for_each(|block| memory.spoil_block("file", block * BLOCK));

        assert!(file.read_at(BLOCK, &mut [0; 10]).is_err());
    }

    #[test]
    fn the_first_block_of_the_only_file_may_be_bad() {
        let (memory, file) = file_of_ones();
        memory.spoil_block("file", 0);

        assert_eq!(file.read_at(0, &mut [0; SIZE]).unwrap(), SIZE);
    }

    #[test]
    fn a_device_that_reads_nothing_has_failed_and_has_no_bad_blocks() {
        let (memory, file) = file_of_ones();
        (0..3).for_each(|block| memory.spoil_block("file", block * BLOCK));

        assert!(file.read_at(BLOCK, &mut [0; 10]).is_err());
        assert!(file.write_at(10, &[2; 5]).is_err());
    }
}
