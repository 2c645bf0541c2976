//! Reads the journal from a checkpoint on, and tells a torn write at its end from corruption.
//!
//! # Invariant
//!
//! A group commit begins only when the one before is fsynced. So one that is wrong in more than one
//! bit is a torn tail only if no later one can be found; otherwise it was durable, and has been
//! corrupted since. If the journal ends in a file that is gone, blank or cut short, group commits
//! have been lost too.

use std::io;

use super::BLOCK;
use super::group_commit::{self, Condition, Found, Layout};
use crate::folder::Folder;
use crate::frame::Scanner;
use crate::fs::{Access, BLOCK_BYTES, unless_full};
use crate::name::{JournalId, JournalPosition, Name};
use crate::opening::OpenError;
use crate::record::Record;

const READ_AHEAD_BYTES: u64 = 4 << 20;

pub struct Replay<'a> {
    folder: &'a Folder,
    file: JournalId,
    scanner: Scanner,
    /// Whether the present file has been seen to hold a group commit.
    is_written: bool,
    has_lost_writes: bool,
    /// The group commits in which a bit was corrected, and the last one.
    to_rewrite: Vec<(JournalId, Found)>,
}

impl<'a> Replay<'a> {
    pub fn open(folder: &'a Folder, file: JournalId) -> Result<Self, OpenError> {
        let mut scanner = scan(folder, file)?;
        let is_written = group_commit::read(&mut scanner, 0)?.is_some();
        scanner.read_ahead_bytes = READ_AHEAD_BYTES;
        Ok(Self {
            folder,
            file,
            scanner,
            is_written,
            has_lost_writes: false,
            to_rewrite: Vec::new(),
        })
    }

    /// The group commit at this position. `None` at the journal's end, or where the journal cannot
    /// be followed any further.
    pub fn read(
        &mut self,
        at: JournalPosition,
    ) -> Result<Option<(Vec<Record>, Layout)>, OpenError> {
        if at.file != self.file {
            let to_rewrite = std::mem::take(&mut self.to_rewrite);
            *self = Self { to_rewrite, ..Self::open(self.folder, at.file)? };
        }
        // The group commit before may have brought the key.
        self.scanner.salt = self.folder.salt(Name::Journal(at.file));
        let Some(found) = group_commit::read(&mut self.scanner, at.byte)? else {
            let is_cut_short = self.scanner.end < at.byte + BLOCK;
            self.has_lost_writes = !self.is_written || is_cut_short || self.goes_on_after(at)?;
            return Ok(None);
        };
        if found.condition == Condition::Flawed && !self.goes_on_after(at)? {
            return Ok(None);
        }
        let records = match found.condition {
            Condition::CutShort => None,
            _ => found.records(self.scanner.salt)?,
        };
        (self.is_written, self.has_lost_writes) = (true, records.is_none());
        if records.is_some() {
            self.to_rewrite.pop_if(|(_, last)| last.condition != Condition::Corrected);
            self.to_rewrite.push((at.file, found));
        }
        Ok(records)
    }

    /// Whether durable group commits were lost after the last that was read.
    pub fn has_lost_writes(&self) -> bool {
        self.has_lost_writes
    }

    /// Repairs the bits that were corrected, and makes the last group commit durable. If its fsync
    /// failed, the page cache may show it although the device lacks it, and no later fsync would
    /// write it. So the same bytes are written again.
    pub fn make_durable(self) -> io::Result<()> {
        for (id, found) in self.to_rewrite {
            let name = Name::Journal(id);
            if found.condition == Condition::Corrected {
                let (disk, position) = (self.folder.label.disk, found.position);
                tracing::warn!(%disk, file = %name, position, "corrected a flipped bit in the journal");
            }
            unless_full(self.folder.write(name, found.position, &found.bytes).map(drop))?;
        }
        Ok(())
    }

    /// A later group commit would be further on in this file, or after the first of a later file.
    fn goes_on_after(&mut self, at: JournalPosition) -> Result<bool, OpenError> {
        if has_group_commit(&mut self.scanner, at.byte + BLOCK)? {
            return Ok(true);
        }
        for name in self.folder.list()? {
            if let Name::Journal(later) = name
                && later > at.file
                && has_group_commit(&mut scan(self.folder, later)?, BLOCK)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn has_group_commit(scanner: &mut Scanner, from: u64) -> Result<bool, OpenError> {
    scanner.read_ahead_bytes = READ_AHEAD_BYTES;
    for position in (from..scanner.end).step_by(BLOCK_BYTES) {
        if group_commit::begins_at(scanner, position)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Fsyncs the file first, so that nothing is replayed which a power loss could take back.
fn scan(folder: &Folder, id: JournalId) -> io::Result<Scanner> {
    let mut scanner = Scanner::open(folder, Name::Journal(id), Access::Buffered, 0)?;
    if let Some(file) = &scanner.file {
        file.sync()?;
        scanner.end = file.size()?;
    }
    Ok(scanner)
}
