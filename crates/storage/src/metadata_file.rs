//! The file that holds a broker's copy of the cluster's metadata, which storage does not interpret.
//! Each save is one frame and one fsync: the first has the whole, and the others add to it.
//! The file keeps some space beyond its last save, and may draw on the reserve, so that a full disk still stores the
//! change that frees it.
//!
//! # Invariant
//!
//! The intact frames at the front of the file are saves that follow one another. A whole replaces the
//! file atomically, and nothing is added to a file that was found at a start, or has missed a save.

use std::collections::VecDeque;
use std::io;

use bytes::{Bytes, BytesMut};
use hawser_model::metadata::{Position, Witness};

use crate::command::{Completion, MetadataChange, MetadataOutcome, SavedMetadata};
use crate::folder::Folder;
use crate::frame::{self, Scanner};
use crate::fs::{Access, File, is_full};
use crate::name::Name;
use crate::record::Entry;
use crate::reserve::Grant;

/// Enough for some dozens of small changes.
const SPARE_BYTES: u64 = 16 << 10;

#[derive(Default)]
pub struct MetadataFile {
    waiting: VecDeque<MetadataChange>,
    /// The last save and where it ends, if the file may be appended to.
    last: Option<(Witness, u64)>,
    is_corrupt: bool,
}

pub struct Job {
    change: MetadataChange,
    /// Where the last save ends. `None` if the file may not be appended to.
    end: Option<u64>,
    grant: Grant,
}

impl MetadataFile {
    pub fn add(&mut self, change: MetadataChange) {
        self.waiting.push_back(change);
    }

    /// How far a reader of the file must get.
    pub fn saved(&self) -> Option<Witness> {
        self.last.map(|(witness, _)| witness)
    }

    pub fn note_corrupt(&mut self) {
        self.is_corrupt = true;
    }

    /// Whether corruption has yet to be reported.
    pub fn is_corrupt(&self) -> bool {
        self.is_corrupt
    }

    pub fn next_job(&mut self, grant: Grant, out: &mut Vec<Completion>) -> Option<Job> {
        if std::mem::take(&mut self.is_corrupt) && self.last.take().is_some() {
            out.push(Completion::Metadata(MetadataOutcome::Corrupt));
        }
        Some(Job { change: self.waiting.pop_front()?, end: self.last.map(|(_, end)| end), grant })
    }

    pub fn finish(&mut self, job: Job, had_space: bool, out: &mut Vec<Completion>) {
        let witness = match job.change {
            MetadataChange::Replace(witness, _) => witness,
            MetadataChange::Append(saved) => saved.witness,
            MetadataChange::Remove => return self.last = None,
        };
        self.last = job.end.filter(|_| had_space).map(|end| (witness, end));
        out.push(Completion::Metadata(match self.last {
            Some(_) => MetadataOutcome::Saved(witness),
            None if had_space => MetadataOutcome::Gone,
            None => MetadataOutcome::NoSpace,
        }));
    }
}

impl Job {
    pub fn run(&mut self, folder: &Folder) -> io::Result<()> {
        match &self.change {
            MetadataChange::Replace(witness, whole) => {
                let pieces = vec![Bytes::clone(whole)];
                let saved = SavedMetadata { witness: *witness, pieces };
                self.end = Some(folder.reserve.spend(self.grant, 0, || {
                    let replaced = replace(folder, &saved);
                    // A part of the file would hold space that a full disk needs.
                    folder.remove(Name::NewMetadata).and(replaced)
                })?);
            }
            MetadataChange::Append(saved) => {
                let size = folder.size(Name::Metadata)?;
                if let Some(end) = self.end.take().filter(|&end| end <= size) {
                    let frame = encode(folder, end, saved);
                    folder.reserve.spend(self.grant, 0, || {
                        folder.write_with(Name::Metadata, end, |file| write(file, end, &frame))
                    })?;
                    self.end = Some(end + frame.len() as u64);
                }
            }
            MetadataChange::Remove => folder.remove(Name::Metadata)?,
        }
        Ok(())
    }
}

/// Writes a frame, and takes spare space behind it if there is any.
fn write(file: &dyn File, position: u64, frame: &[u8]) -> io::Result<()> {
    file.write_at(position, frame)?;
    let end = position + frame.len() as u64;
    if file.size()? >= end + SPARE_BYTES {
        return Ok(());
    }
    file.allocate(end + 2 * SPARE_BYTES).or_else(|it| if is_full(&it) { Ok(()) } else { Err(it) })
}

/// Returns where the save ends.
pub fn replace(folder: &Folder, saved: &SavedMetadata) -> io::Result<u64> {
    let (frame, new) = (encode(folder, 0, saved), Name::NewMetadata.to_string());
    let file = folder.fs.create(&new, Access::Buffered)?;
    write(&*file, 0, &frame)?;
    file.sync()?;
    folder.fs.rename(&new, &Name::Metadata.to_string())?;
    folder.fs.sync_folder().map(|()| frame.len() as u64)
}

fn encode(folder: &Folder, position: u64, saved: &SavedMetadata) -> BytesMut {
    let (salt, mut frame) = (folder.salt(Name::Metadata), BytesMut::new());
    let body = hawser_format::encode(saved, salt.level);
    frame::encode(salt, position, &Entry::Bare, &body, &mut frame);
    frame
}

/// The saves before the first that is torn or corrupt, read past the page cache. Each comes with whether
/// a flipped bit has had to be corrected so far.
fn read(folder: &Folder) -> io::Result<Vec<(SavedMetadata, bool)>> {
    let mut scanner = Scanner::open(folder, Name::Metadata, Access::Direct, 0)?;
    let size = scanner.file.as_ref().map_or(Ok(0), |file| file.size())?;
    (scanner.end, scanner.read_ahead_bytes) = (size, size);
    let (mut saves, mut position) = (Vec::new(), 0);
    while let Some((body, end)) = scanner.body_at(position)?
        && let Ok(saved) = hawser_format::decode(&body)
    {
        saves.push((saved, scanner.has_corrections()));
        position = end;
    }
    Ok(saves)
}

/// For the scrub, which repairs nothing in place, since the file may be replaced meanwhile.
pub fn intact_until(folder: &Folder) -> io::Result<Option<Position>> {
    let last = read(folder)?.into_iter().rfind(|(_, was_corrected)| !was_corrected);
    Ok(last.map(|(saved, _)| saved.witness.position))
}

/// All the saves as one. What a killed process has left unsynced is made durable first.
pub fn recover(folder: &Folder) -> io::Result<Option<SavedMetadata>> {
    folder.remove(Name::NewMetadata)?;
    let Some(file) = folder.open(Name::Metadata, Access::Buffered)? else { return Ok(None) };
    file.sync()?;
    folder.fs.sync_folder()?;
    Ok(read(folder)?.into_iter().map(|(saved, _)| saved).reduce(|mut all, next| {
        all.pieces.extend(next.pieces);
        SavedMetadata { witness: next.witness, ..all }
    }))
}
