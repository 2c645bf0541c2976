//! The contenders. None has checksums or recovery: only their I/O is real.

use std::fs::{self, File, OpenOptions};
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

pub const MIB: usize = 1 << 20;
const BLOCK: usize = 4096;
const JOURNAL: usize = 32 * MIB;
const LARGE_APPEND: usize = 256 * 1024;
const PARALLEL_SYNCS: usize = 8;

pub type Append<'a> = (usize, &'a [u8]);

pub trait Layout {
    /// Returns once all are durable.
    fn commit(&mut self, round: &[Append]);
    /// Finishes deferred work and empties the page cache.
    fn settle(&mut self);
    /// Reads all of one copy. Returns the bytes asked of the device.
    fn read(&mut self, copy: usize) -> usize;
    /// Gives back the space of the other copies. Returns the bytes rewritten.
    fn keep_only(&mut self, keep: &dyn Fn(usize) -> bool) -> usize;
}

// Linux on x86-64. With no dependencies, a bare `rustc` can build this on any test machine.
const O_DIRECT: i32 = 0o40000;
const POSIX_FADV_DONTNEED: i32 = 4;

unsafe extern "C" {
    safe fn posix_fadvise(fd: i32, offset: i64, length: i64, advice: i32) -> i32;
}

fn forget(file: &File) {
    posix_fadvise(file.as_raw_fd(), 0, 0, POSIX_FADV_DONTNEED);
}

/// A file written a round at a time, in whole blocks, wrapping around at `size`.
struct Ring {
    file: File,
    at: usize,
    size: usize,
    buffer: Vec<u8>,
}

impl Ring {
    fn new(path: &Path, size: usize, direct: bool, prewritten: bool) -> Self {
        let mut file = File::create(path).unwrap();
        if prewritten {
            // Small writes, so that the page cache holds small pages and a round dirties little.
            (0..size / BLOCK).for_each(|_| file.write_all(&[1; BLOCK]).unwrap());
            file.sync_all().unwrap();
            forget(&file);
        }
        let flags = if direct { O_DIRECT } else { 0 };
        let file = OpenOptions::new().write(true).custom_flags(flags).open(path).unwrap();
        Self { file, at: 0, size, buffer: vec![0; 9 * MIB] }
    }

    /// Returns where the round went and how much room it took.
    fn write<'a>(&mut self, parts: impl Iterator<Item = &'a [u8]>) -> (usize, usize) {
        let aligned = self.buffer.as_ptr().align_offset(BLOCK);
        let buffer = &mut self.buffer[aligned..];
        let mut length = 0;
        for part in parts {
            buffer[length..length + part.len()].copy_from_slice(part);
            length += part.len();
        }
        let length = length.next_multiple_of(BLOCK);
        let at = if self.at + length > self.size { 0 } else { self.at };
        self.file.write_all_at(&buffer[..length], at as u64).unwrap();
        self.file.sync_data().unwrap();
        self.at = at + length;
        (at, length)
    }
}

/// (c) A file per copy, with each round's files synced several at a time.
pub struct OwnFiles {
    dir: PathBuf,
    files: Vec<File>,
}

impl OwnFiles {
    pub fn new(dir: &Path, copies: usize) -> Self {
        let create = |copy: usize| File::create(dir.join(copy.to_string())).unwrap();
        Self { dir: dir.into(), files: (0..copies).map(create).collect() }
    }

    fn share(&self) -> Self {
        let files = self.files.iter().map(|file| file.try_clone().unwrap()).collect();
        Self { dir: self.dir.clone(), files }
    }

    fn store(&self, pending: &[Vec<u8>], threads: usize) {
        let dirty: Vec<_> = self.files.iter().zip(pending).filter(|it| !it.1.is_empty()).collect();
        let store = |part: &[(&File, &Vec<u8>)]| {
            for &(mut file, bytes) in part {
                file.write_all(bytes).unwrap();
                file.sync_data().unwrap();
            }
        };
        thread::scope(|scope| {
            let mut parts = dirty.chunks(dirty.len().div_ceil(threads).max(1));
            let own = parts.next();
            parts.for_each(|part| drop(scope.spawn(|| store(part))));
            own.map(store);
        });
    }

    fn store_round<'a>(&self, round: impl Iterator<Item = &'a Append<'a>>) {
        let mut pending = vec![Vec::new(); self.files.len()];
        round.for_each(|(copy, bytes)| pending[*copy].extend_from_slice(bytes));
        self.store(&pending, PARALLEL_SYNCS);
    }
}

impl Layout for OwnFiles {
    fn commit(&mut self, round: &[Append]) {
        self.store_round(round.iter());
    }

    fn settle(&mut self) {
        self.files.iter().for_each(forget);
    }

    fn read(&mut self, copy: usize) -> usize {
        let mut file = File::open(self.dir.join(copy.to_string())).unwrap();
        let mut buffer = vec![0; MIB];
        std::iter::from_fn(|| Some(file.read(&mut buffer).unwrap()).filter(|&n| n > 0)).sum()
    }

    fn keep_only(&mut self, keep: &dyn Fn(usize) -> bool) -> usize {
        let expired = (0..self.files.len()).filter(|&copy| !keep(copy));
        expired.for_each(|copy| self.files[copy].set_len(0).unwrap());
        self.files[0].sync_all().unwrap();
        0
    }
}

/// (a) A recycled journal. While one half fills, a thread puts the other into per-copy files.
pub struct Journaled {
    journal: Ring,
    segments: OwnFiles,
    pending: Vec<Vec<u8>>,
    unsaved: usize,
    checkpoint: Option<JoinHandle<()>>,
    /// Large appends go straight to their segment, and leave only a pointer in the journal.
    bypass: bool,
}

impl Journaled {
    pub fn new(dir: &Path, copies: usize, direct: bool, bypass: bool) -> Self {
        let journal = Ring::new(&dir.join("journal"), JOURNAL, direct, true);
        let (segments, pending) = (OwnFiles::new(dir, copies), vec![Vec::new(); copies]);
        Self { journal, segments, pending, unsaved: 0, checkpoint: None, bypass }
    }

    fn start_checkpoint(&mut self) {
        self.checkpoint.take().map(JoinHandle::join);
        let pending: Vec<_> = self.pending.iter_mut().map(std::mem::take).collect();
        let segments = self.segments.share();
        self.checkpoint = Some(thread::spawn(move || segments.store(&pending, 1)));
        self.unsaved = 0;
    }
}

impl Layout for Journaled {
    fn commit(&mut self, round: &[Append]) {
        let skips = |bytes: &[u8]| self.bypass && bytes.len() >= LARGE_APPEND;
        if round.iter().any(|it| skips(it.1)) {
            self.segments.store_round(round.iter().filter(|it| skips(it.1)));
        }
        let entries = round.iter().map(|it| if skips(it.1) { &it.1[..64] } else { it.1 });
        self.unsaved += self.journal.write(entries).1;
        for (copy, bytes) in round.iter().filter(|it| !skips(it.1)) {
            self.pending[*copy].extend_from_slice(bytes);
        }
        if self.unsaved >= JOURNAL / 2 {
            self.start_checkpoint();
        }
    }

    fn settle(&mut self) {
        self.start_checkpoint();
        self.checkpoint.take().map(JoinHandle::join);
        self.segments.settle();
    }

    fn read(&mut self, copy: usize) -> usize {
        self.segments.read(copy)
    }

    fn keep_only(&mut self, keep: &dyn Fn(usize) -> bool) -> usize {
        self.segments.keep_only(keep)
    }
}

/// (b) One log for all copies, written once. Its index is in memory and costs it nothing.
pub struct Shared {
    path: PathBuf,
    log: Ring,
    index: Vec<Vec<(usize, usize)>>,
}

impl Shared {
    /// `recycled` is its best case for appends: expired files are written over.
    pub fn new(dir: &Path, copies: usize, recycled: bool) -> Self {
        let path = dir.join("log");
        let size = if recycled { JOURNAL } else { usize::MAX };
        Self { log: Ring::new(&path, size, true, recycled), path, index: vec![Vec::new(); copies] }
    }

    /// Reads extents, joining neighbours into reads of up to 1 MiB.
    fn scan(&self, extents: &[(usize, usize)], mut each: impl FnMut(&[u8])) -> usize {
        const WORTH_READING_THROUGH: usize = 256 * 1024;
        let (file, mut buffer) = (File::open(&self.path).unwrap(), vec![0; 2 * MIB]);
        let (mut rest, mut read) = (extents, 0);
        while let Some(&(start, _)) = rest.first() {
            let near = |pair: &&[(usize, usize)]| {
                pair[1].0 - pair[0].0 < WORTH_READING_THROUGH && pair[1].0 - start < MIB
            };
            let (run, later) = rest.split_at(1 + rest.windows(2).take_while(near).count());
            let length = run.last().map(|(at, length)| at + length - start).unwrap();
            file.read_exact_at(&mut buffer[..length], start as u64).unwrap();
            run.iter().for_each(|(at, length)| each(&buffer[at - start..][..*length]));
            (rest, read) = (later, read + length);
        }
        read
    }
}

impl Layout for Shared {
    fn commit(&mut self, round: &[Append]) {
        let (mut at, _) = self.log.write(round.iter().map(|it| it.1));
        for (copy, bytes) in round {
            self.index[*copy].push((at, bytes.len()));
            at += bytes.len();
        }
    }

    fn settle(&mut self) {
        forget(&self.log.file);
    }

    fn read(&mut self, copy: usize) -> usize {
        self.scan(&self.index[copy], |_| ())
    }

    fn keep_only(&mut self, keep: &dyn Fn(usize) -> bool) -> usize {
        let kept = (0..self.index.len()).filter(|&copy| keep(copy));
        let mut extents: Vec<_> = kept.flat_map(|copy| self.index[copy].clone()).collect();
        extents.sort();
        let file = File::create(self.path.with_extension("next")).unwrap();
        let mut next = std::io::BufWriter::with_capacity(MIB, &file);
        self.scan(&extents, |bytes| next.write_all(bytes).unwrap());
        next.flush().unwrap();
        file.sync_data().unwrap();
        fs::remove_file(&self.path).unwrap();
        extents.iter().map(|it| it.1).sum()
    }
}
