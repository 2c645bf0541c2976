//! Reads a finished journal file from front to back, in search of corruption.
//!
//! # Invariant
//!
//! An intact file is an unbroken run of group commits, of which the last names the next file. Their
//! checksums cover every batch body that a pointer can lead to.

use std::io;

use super::group_commit::Header;
use super::replay::read;
use super::{BLOCK, JournalFile};
use crate::folder::Folder;
use crate::fs::Access;
use crate::record::{Entry, Record};

pub struct JournalCheck {
    file: JournalFile,
    /// Where the next group commit begins.
    pub position: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Finding {
    IntactSoFar,
    Intact,
    Corrupt,
}

impl JournalCheck {
    pub fn of(file: JournalFile) -> Self {
        Self { file, position: BLOCK }
    }

    /// Checks about this many more bytes, and at least one group commit.
    pub fn advance(&mut self, folder: &Folder, bytes: u64) -> io::Result<Finding> {
        let Some(file) = folder.open(self.file.name(), Access::Direct)? else {
            return Ok(Finding::Corrupt);
        };
        let (start, salt) = (self.position, folder.salt(self.file.id));
        let mut window = read(&*file, start, bytes.max(1).next_multiple_of(BLOCK))?;
        loop {
            let within = self.position - start;
            let rest = window.get(within as usize..).unwrap_or_default();
            let Some(header) = Header::decode(salt, self.position, rest) else {
                let is_used_up = rest.is_empty() && within > 0;
                return Ok(if is_used_up { Finding::IntactSoFar } else { Finding::Corrupt });
            };
            match (header.group_commit_bytes() > rest.len() as u64, within) {
                (true, 0) => window = read(&*file, start, header.group_commit_bytes())?,
                (true, _) => return Ok(Finding::IntactSoFar),
                (false, _) => {}
            }
            self.position += header.group_commit_bytes();
            match header.records(&window, within).as_deref() {
                Some([Record { entry: Entry::Continue(_), .. }]) => return Ok(Finding::Intact),
                Some(records) if records.iter().all(|record| record.payload.is_some()) => {}
                _ => return Ok(Finding::Corrupt),
            }
        }
    }
}
