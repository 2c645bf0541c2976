//! Finds the index of any journal file: in memory, in its own file, or by rebuilding it.
//!
//! # Invariant
//!
//! A batch is in an index before the catalog refers to it. An index stays in memory until its file
//! has been written. No lock is held during I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use hawser_model::ReplicaId;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::index::{Directory, Index, Run, read_runs};
use super::index_cache::IndexCache;
use crate::folder::Folder;
use crate::frame::{Frame, Scanner};
use crate::fs::{Access, BLOCK};
use crate::name::{JournalId, JournalPosition, Name};
use crate::options::Options;
use crate::record::{Entry, Record};

pub struct Indexes {
    /// The index of the file that is being written, and those that have not been stored yet.
    in_memory: Mutex<InMemory>,
    /// Indexes that are being rebuilt, each with the position that it has come to.
    unfinished: Mutex<BTreeMap<JournalId, (Index, u64)>>,
    cache: Mutex<IndexCache>,
    /// Where the files end that recovery has found. Batches beyond that are not indexed, since they
    /// may have the same offsets as those of a log. A file outside the journal's chain ends at 0.
    pub ends: BTreeMap<JournalId, u64>,
    /// The files whose index has been rebuilt, and so lacks any batch that could not be read then.
    rebuilt: Mutex<BTreeSet<JournalId>>,
    piece_bytes: u64,
    most_run_bytes: u64,
}

/// A group commit's few batches would each find their replica's runs far from the processor's cache.
/// So they wait in a list, until there are this many or an index is looked at.
const MOST_UNFILED: usize = 1024;

#[derive(Default)]
struct InMemory {
    indexes: BTreeMap<JournalId, Arc<Index>>,
    unfiled: Vec<(JournalId, ReplicaId, Run)>,
}

/// A search of a journal file for the batches that its index lacks, because they could not be read when
/// that was rebuilt. It only adds to the index, since another sector may be bad now.
#[derive(Default)]
pub struct Rescan {
    /// Nothing from here on is read, since it may be being written.
    end: JournalPosition,
    known: Option<Index>,
    found: Index,
    position: u64,
}

impl Rescan {
    pub fn up_to(end: JournalPosition) -> Self {
        Self { end, ..Self::default() }
    }
}

impl Indexes {
    pub fn new(options: &Options) -> Self {
        let (in_memory, unfinished, cache, ends, rebuilt) = Default::default();
        let (piece_bytes, most_run_bytes) = (options.piece_bytes(), options.seek_bytes());
        Self { in_memory, unfinished, cache, ends, rebuilt, piece_bytes, most_run_bytes }
    }

    /// Indexes the batches of a group commit.
    pub fn add(&self, file: JournalId, records: &[Record], frames: &[Range<u64>]) {
        let mut in_memory = self.in_memory.lock();
        in_memory.indexes.entry(file).or_default();
        for (record, frame) in records.iter().zip(frames) {
            if let Entry::Appended(replica_id, header, _) = &record.entry {
                in_memory.unfiled.push((file, *replica_id, Run::of_batch(header, frame.clone())));
            }
        }
        if in_memory.unfiled.len() >= MOST_UNFILED {
            in_memory.file(self.most_run_bytes);
        }
    }

    fn in_memory(&self) -> MappedMutexGuard<'_, BTreeMap<JournalId, Arc<Index>>> {
        MutexGuard::map(self.in_memory.lock(), |in_memory| {
            in_memory.file(self.most_run_bytes);
            &mut in_memory.indexes
        })
    }

    /// One replica's runs. If the index is corrupt, this rebuilds a piece of it and returns `None`.
    pub fn runs(
        &self,
        folder: &Folder,
        file: JournalId,
        replica_id: ReplicaId,
    ) -> io::Result<Option<Arc<[Run]>>> {
        if let Some(index) = self.in_memory().get(&file) {
            return Ok(Some(
                index.runs.get(&replica_id).map_or_else(Arc::default, |it| it[..].into()),
            ));
        }
        self.load(folder, file, || self.stored_runs(folder, file, replica_id))
    }

    /// Like [`Self::runs`], for all replicas, and never from the cache.
    pub fn whole(&self, folder: &Folder, file: JournalId) -> io::Result<Option<Index>> {
        if let Some(index) = self.in_memory().get(&file).cloned() {
            return Ok(Some((*index).clone()));
        }
        self.load(folder, file, || Index::read(&mut open(folder, file, self.piece_bytes)?))
    }

    /// Hints that many replicas are about to be looked up in this file's index.
    pub fn prefetch(&self, folder: &Folder, file: JournalId) -> io::Result<()> {
        if !self.in_memory().contains_key(&file) {
            let index = folder.open(Name::Index(file), Access::Buffered)?;
            index.inspect(|it| it.prefetch(0..self.piece_bytes));
        }
        Ok(())
    }

    /// Frees the memory of the lookups that have not been repeated since the last tick.
    pub fn tick(&self) {
        self.cache.lock().age();
    }

    /// Indexes a journal file afresh, up to the position `end`.
    pub fn rebuild(&self, folder: &Folder, file: JournalId, end: u64) -> io::Result<()> {
        folder.remove(Name::Index(file))?;
        while !self.rebuild_piece(folder, file, end)? {}
        Ok(())
    }

    /// Whether the file's index is known to list all its batches. That is not kept over a restart.
    pub fn is_complete(&self, file: JournalId) -> bool {
        !self.ends.contains_key(&file) && !self.rebuilt.lock().contains(&file)
    }

    /// For a sealed file from which batches have been punched out. The next checkpoint stores it, if nothing has.
    pub fn replace(&self, file: JournalId, index: Index) {
        self.in_memory().insert(file, Arc::new(index));
    }

    /// Reads the next piece of the file, and returns its size in bytes. `None` once what was found has
    /// been added to the file's index.
    pub fn advance(&self, folder: &Folder, rescan: &mut Rescan) -> io::Result<Option<u64>> {
        let (file, from) = (rescan.end.file, rescan.position);
        let Some(known) = &mut rescan.known else {
            rescan.known = self.whole(folder, file)?;
            return Ok(Some(self.piece_bytes));
        };
        let end = folder.size(Name::Journal(file))?.min(self.end_of(file)).min(rescan.end.byte);
        if from < end {
            rescan.position =
                self.index_piece(folder, file, from..end, known, &mut rescan.found)?;
            return Ok(Some(rescan.position - from));
        }
        let mut in_memory = self.in_memory();
        for (&replica_id, found) in &mut rescan.found.runs {
            let index =
                Arc::make_mut(in_memory.entry(file).or_insert_with(|| known.clone().into()));
            let runs = index.runs.entry(replica_id).or_default();
            runs.append(found);
            runs.sort_by_key(|run| run.stretch.bytes.start);
        }
        Ok(None)
    }

    /// Writes out one of the indexes in memory that are for files before `head`, and returns its
    /// file's number and its size.
    pub fn store_one(
        &self,
        folder: &Folder,
        head: JournalId,
    ) -> io::Result<Option<(JournalId, u64)>> {
        let oldest = self.in_memory().range(..head).next().map(|(&id, _)| id);
        oldest.map(|id| Ok((id, self.store(folder, id)?))).transpose()
    }

    /// Writes out a sealed file's index if that is in memory, and returns its size.
    pub fn store(&self, folder: &Folder, id: JournalId) -> io::Result<u64> {
        let Some(index) = self.in_memory().get(&id).cloned() else { return Ok(0) };
        let bytes = index.encode(folder.salt(Name::Index(id)));
        // A torn write over an earlier index could give one replica the runs of another.
        folder.remove(Name::Index(id))?;
        self.cache.lock().forget(id);
        folder.write(Name::Index(id), 0, &bytes)?;
        self.in_memory().remove(&id);
        Ok(bytes.len() as u64)
    }

    /// Whether memory holds another index than that of the file which is being written.
    pub fn has_any_to_store(&self) -> bool {
        self.in_memory().len() > 1
    }

    fn end_of(&self, file: JournalId) -> u64 {
        self.ends.get(&file).copied().unwrap_or(u64::MAX)
    }

    /// `None` if the index's file is corrupt or missing.
    fn stored_runs(
        &self,
        folder: &Folder,
        file: JournalId,
        replica_id: ReplicaId,
    ) -> io::Result<Option<Arc<[Run]>>> {
        const READ_AHEAD_BYTES: u64 = 2 * BLOCK;
        let mut cache = self.cache.lock();
        if let Some(runs) = cache.runs((file, replica_id)) {
            return Ok(Some(runs));
        }
        let (version, cached, mut scanner) = (cache.version, cache.directory(file), None);
        drop(cache);
        let directory = match cached {
            Some(directory) => directory,
            None => {
                let scanner = scanner.insert(open(folder, file, READ_AHEAD_BYTES)?);
                // Others are likely to be looked up next.
                scanner.file.iter().for_each(|it| it.prefetch(0..self.piece_bytes));
                let Some(directory) = Directory::read(scanner)? else { return Ok(None) };
                self.cache.lock().keep_directory(version, file, &directory);
                directory
            }
        };
        let Some(position) = directory.find(replica_id) else { return Ok(Some(Arc::default())) };
        let mut scanner = scanner.map_or_else(|| open(folder, file, READ_AHEAD_BYTES), Ok)?;
        let runs = read_runs(&mut scanner, position)?.map(Arc::from);
        let mut cache = self.cache.lock();
        if cache.version != version {
            // The directory may be that of an earlier file, whose frames lay elsewhere.
            drop(cache);
            return self.stored_runs(folder, file, replica_id);
        }
        Ok(runs.inspect(|runs| cache.keep_runs(version, (file, replica_id), runs)))
    }

    /// What `read` finds in the index's file. If it finds that corrupt, a piece is rebuilt instead.
    fn load<T: Default>(
        &self,
        folder: &Folder,
        file: JournalId,
        read: impl FnOnce() -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        let end = self.end_of(file);
        if end == 0 {
            return Ok(Some(T::default()));
        }
        if let Some(found) = read()? {
            return Ok(Some(found));
        }
        match folder.size(Name::Journal(file))?.min(end) {
            0 => Ok(Some(T::default())),
            size => self.rebuild_piece(folder, file, size).map(|_| None),
        }
    }

    /// Returns true once the index is whole.
    fn rebuild_piece(&self, folder: &Folder, file: JournalId, end: u64) -> io::Result<bool> {
        self.rebuilt.lock().insert(file);
        let (mut index, from) = self.unfinished.lock().remove(&file).unwrap_or_default();
        let position = self.index_piece(folder, file, from..end, &Index::default(), &mut index)?;
        if position < end {
            self.unfinished.lock().insert(file, (index, position));
        } else {
            self.in_memory().insert(file, Arc::new(index));
        }
        Ok(position >= end)
    }

    /// Indexes the front of `rest`, and returns how far it has come. A batch is left out if it is
    /// `known`, its header is beyond repair, or the file ends within it.
    fn index_piece(
        &self,
        folder: &Folder,
        file: JournalId,
        rest: Range<u64>,
        known: &Index,
        index: &mut Index,
    ) -> io::Result<u64> {
        let Range { start: mut position, end } = rest;
        let mut scanner = Scanner::open(folder, Name::Journal(file), Access::Buffered, end)?;
        scanner.read_ahead_bytes = 4 * self.piece_bytes;
        let until = end.min(position + scanner.read_ahead_bytes);
        while position < until {
            let mut frame = scanner.frame_despite_flipped_bit(position)?;
            if frame.is_none() {
                frame = scanner.search(position..until)?;
            }
            position = match &frame {
                Some(Frame { entry: Entry::Continue(_), .. }) => end,
                Some(frame) => frame.body.end,
                None => until,
            };
            if let Some(frame) = frame.filter(|_| position <= end)
                && let Entry::Appended(replica_id, header, _) = frame.entry
                && !known.lists(replica_id, &frame.body)
            {
                let run = Run::of_batch(&header, frame.position..position);
                index.add(replica_id, run, self.most_run_bytes);
            }
        }
        Ok(position)
    }
}

impl InMemory {
    fn file(&mut self, most_run_bytes: u64) {
        for (file, replica_id, run) in self.unfiled.drain(..) {
            Arc::make_mut(self.indexes.entry(file).or_default()).add(
                replica_id,
                run,
                most_run_bytes,
            );
        }
        self.unfiled.shrink_to(2 * MOST_UNFILED);
    }
}

fn open(folder: &Folder, file: JournalId, read_ahead_bytes: u64) -> io::Result<Scanner> {
    let mut scanner = Scanner::open(folder, Name::Index(file), Access::Buffered, u32::MAX.into())?;
    scanner.read_ahead_bytes = read_ahead_bytes;
    Ok(scanner)
}
