//! Segment files that are kept for a little while after their end, to be written over.
//!
//! Where blocks are discarded as they are freed, removing files as fast as they are written can
//! take most of a device's time. Writing over one frees and allocates nothing.
//!
//! # Invariant
//!
//! What a file held before is never believed, since it was sealed for another number. A file is
//! reused only by a segment that is likely to fill it, so little room is wasted.

use std::io;
use std::sync::Arc;

use hawser_model::{CopyId, Instant};
use parking_lot::Mutex;

use crate::folder::{Folder, if_found};
use crate::fs::{Access, File, is_full};
use crate::name::{FileId, Name};

/// Beyond this many, files are ending faster than they begin.
const MOST_SPARES: usize = 256;

#[derive(Default)]
pub struct Spares {
    /// Oldest first.
    files: Mutex<Vec<Spare>>,
}

struct Spare {
    id: FileId,
    bytes: u64,
    since: Instant,
}

impl Spare {
    fn names(&self) -> [Name; 2] {
        [Name::SpareSegment(self.id), Name::SpareIndex(self.id)]
    }
}

impl Spares {
    /// Takes over a segment's file and its index. False if it has no use for them.
    pub fn keep(
        &self,
        folder: &Folder,
        copy: CopyId,
        id: FileId,
        now: Instant,
    ) -> io::Result<bool> {
        let names = names_in_use(copy, id);
        let has_room = self.files.lock().len() < MOST_SPARES;
        let Some(file) = folder.open(names[0], Access::Buffered)?.filter(|_| has_room) else {
            return Ok(false);
        };
        let spare = Spare { id, bytes: file.size()?, since: now };
        rename(folder, names, spare.names())?;
        self.files.lock().push(spare);
        Ok(true)
    }

    /// The file for a new segment, which is expected to grow to about this size.
    pub fn create(
        &self,
        folder: &Folder,
        copy: CopyId,
        id: FileId,
        expected_bytes: u64,
        access: Access,
    ) -> io::Result<Arc<dyn File>> {
        let names = names_in_use(copy, id);
        let suitable = expected_bytes / 2 + 1..=expected_bytes + expected_bytes / 4;
        let spare = self.files.lock().extract_if(.., |it| suitable.contains(&it.bytes)).next();
        if let Some(spare) = spare {
            rename(folder, spare.names(), names)?;
            if let Some(file) = folder.open(names[0], access)? {
                return Ok(file);
            }
        }
        folder.create(names[0], access)
    }

    /// Gives up the files that have been spare since a time for which this holds.
    pub fn give_up(&self, is_old: impl Fn(Instant) -> bool) -> Vec<Name> {
        let mut files = self.files.lock();
        files.extract_if(.., |spare| is_old(spare.since)).flat_map(|spare| spare.names()).collect()
    }
}

fn names_in_use(copy: CopyId, id: FileId) -> [Name; 2] {
    [Name::Segment(copy, id), Name::Index(copy, id)]
}

/// If there is no room even for a name, the files are removed instead.
fn rename(folder: &Folder, from: [Name; 2], to: [Name; 2]) -> io::Result<()> {
    for (from, to) in from.into_iter().zip(to) {
        match if_found(folder.fs.rename(&from.to_string(), &to.to_string())) {
            Err(error) if is_full(&error) => folder.remove(from)?,
            renamed => _ = renamed?,
        }
    }
    Ok(())
}
