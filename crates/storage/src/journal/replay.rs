//! Replays the journal, and tells a torn write at its end from corruption.
//!
//! # Invariant
//!
//! A group commit begins only when the one before is fsynced. So one that is wrong in more than one
//! bit is a torn tail only if no later one can be found; otherwise it was durable, and has been
//! corrupted since. If the journal ends in a file that is gone, or whose header or size has
//! changed, group commits have been lost too.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;

use super::group_commit::Header;
use super::{BLOCK, JournalFile, Place};
use crate::folder::Folder;
use crate::fs::{Access, AlignedBuffer, BLOCK_BYTES, File};
use crate::name::{FileId, Name};
use crate::record::{Entry, Record};

pub struct Replay<'a> {
    folder: &'a Folder,
    files: BTreeMap<FileId, Found>,
    /// Where the next group commit is, and its number.
    pub place: Place,
    /// The files that it has passed through, the present one included.
    pub chain: Vec<JournalFile>,
    pub replayed_bytes: u64,
    /// The contents of the current file.
    contents: Bytes,
}

struct Found {
    file: Arc<dyn File>,
    identity: Option<JournalFile>,
    first_group_commit: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// All that was durable has been read.
    Whole,
    Lossy,
}

impl<'a> Replay<'a> {
    /// Fsyncs the journal first, so that nothing is replayed which a power loss could take back.
    /// The `shelved` files are from before the checkpoint, and are not read.
    pub fn open(folder: &'a Folder, place: Place, shelved: &BTreeSet<FileId>) -> io::Result<Self> {
        let mut files = BTreeMap::new();
        for name in folder.list()? {
            if let Name::Journal(id) = name
                && !shelved.contains(&id)
                && let Some(file) = folder.open(name, Access::Direct)?
            {
                file.sync()?;
                let identity = JournalFile::identify(folder, id, &*file)?;
                let first = Header::decode(folder.salt(id), BLOCK, &read(&*file, BLOCK, BLOCK)?);
                files.insert(
                    id,
                    Found { file, identity, first_group_commit: first.map(|it| it.group_commit) },
                );
            }
        }
        let (chain, contents) = Default::default();
        let mut replay = Self { folder, files, place, chain, replayed_bytes: 0, contents };
        replay.enter(place)?;
        Ok(replay)
    }

    /// `None` at the journal's end, or where it cannot be followed any further.
    pub fn next_group_commit(&mut self) -> io::Result<Option<Vec<Record>>> {
        let is_intact = |records: &[Record]| records.iter().all(|it| it.payload.is_some());
        let found = match self.group_commit_here() {
            Some(group_commit) if is_intact(&group_commit.1) => Some(group_commit),
            flawed => self
                .corrected_group_commit_here()
                .or_else(|| flawed.filter(|_| self.has_later_group_commit())),
        };
        let Some((header, records)) = found else { return Ok(None) };
        self.replayed_bytes += header.group_commit_bytes();
        self.place = self.place.after(header.group_commit_bytes());
        if let [Record { entry: Entry::Continue(next), .. }] = records[..] {
            self.enter(Place::at_start(next, self.place.group_commit))?;
        }
        Ok(Some(records))
    }

    pub fn ending(&self) -> Ending {
        let identity = self.files.get(&self.place.file.id).and_then(|found| found.identity);
        let is_whole = identity == Some(self.place.file) && !self.has_later_group_commit();
        if is_whole { Ending::Whole } else { Ending::Lossy }
    }

    /// The intact files outside the chain.
    pub fn spare(&self) -> Vec<JournalFile> {
        let intact = self.files.values().filter_map(|found| found.identity);
        intact.filter(|file| !self.chain.contains(file)).collect()
    }

    fn group_commit_here(&self) -> Option<(Header, Vec<Record>)> {
        let Place { position, group_commit, .. } = self.place;
        let header = self.header_at(position).filter(|it| it.group_commit == group_commit)?;
        Some((header, header.records(&self.contents, position)?))
    }

    /// Corrects a single flipped bit. Otherwise one in the framing would cost every later group
    /// commit, one in an uncommitted batch the rest of its log, and one in the last group commit
    /// would be mistaken for a torn write.
    fn corrected_group_commit_here(&self) -> Option<(Header, Vec<Record>)> {
        let Place { file, position, group_commit } = self.place;
        let rest = self.contents.get(position as usize..)?;
        let header = Header::decode_despite_flipped_bit(self.folder.salt(file.id), position, rest);
        let header = header.filter(|it| it.group_commit == group_commit)?;
        let mut bytes = rest.get(..header.group_commit_bytes() as usize)?.to_vec();
        let mut records = header.correct(&mut bytes).then(|| header.records(&bytes, 0))??;
        // The file is not repaired, so nothing may point into this group commit.
        records.iter_mut().for_each(|record| record.journaled = None);
        let disk = self.folder.label.disk;
        tracing::warn!(%disk, file = %file.name(), position, "corrected a flipped bit in the journal");
        Some((header, records))
    }

    fn enter(&mut self, place: Place) -> io::Result<()> {
        self.contents = Bytes::new();
        if let Some(found) = self.files.get(&place.file.id) {
            self.contents = read(&*found.file, 0, place.file.bytes)?;
        }
        self.chain.push(place.file);
        self.place = place;
        Ok(())
    }

    /// A later group commit would be further on in this file, or at the start of another.
    fn has_later_group_commit(&self) -> bool {
        let positions = (self.place.position..self.place.file.bytes).step_by(BLOCK_BYTES);
        let here = positions.filter_map(|position| Some(self.header_at(position)?.group_commit));
        let elsewhere = self.files.values().filter_map(|found| found.first_group_commit);
        elsewhere.chain(here).any(|group_commit| group_commit > self.place.group_commit)
    }

    fn header_at(&self, position: u64) -> Option<Header> {
        let salt = self.folder.salt(self.place.file.id);
        Header::decode(salt, position, self.contents.get(position as usize..)?)
    }
}

pub(super) fn read(file: &dyn File, position: u64, bytes: u64) -> io::Result<Bytes> {
    let mut buffer = AlignedBuffer::default();
    let read = file.read_at(position, buffer.get(bytes as usize))?;
    Ok(buffer.freeze(read))
}
