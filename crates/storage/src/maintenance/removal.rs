//! Removes the files that nothing refers to.
//!
//! Freeing blocks can be slow, and a device may count each discard as an operation. So a turn frees
//! only a few files and a few megabytes, and a large file is first truncated step by step.

use std::io;

use crate::folder::Folder;
use crate::fs::{Access, is_full};
use crate::name::Name;
use crate::pacer::Cost;

const BYTES_PER_TURN: u64 = 16 << 20;
const FILES_PER_TURN: usize = 4;

/// The files that are still to be removed.
pub struct Job(pub Vec<Name>);

impl Job {
    pub fn take_from(garbage: &mut Vec<Name>) -> Self {
        Self(garbage.split_off(garbage.len().saturating_sub(FILES_PER_TURN)))
    }

    pub fn run(&mut self, folder: &Folder) -> io::Result<Cost> {
        let (mut bytes, mut operations) = (0, 0);
        while let Some(&name) = self.0.last().filter(|_| bytes < BYTES_PER_TURN) {
            let Some(file) = folder.open(name, Access::Buffered)? else {
                self.0.pop();
                continue;
            };
            let size = file.size()?;
            let rest = size.saturating_sub(BYTES_PER_TURN);
            (bytes, operations) = (bytes + size - rest, operations + 2);
            match (rest > 0).then(|| file.resize(rest)) {
                Some(Ok(())) => {}
                // On a copy-on-write file system even truncating may need free space.
                Some(Err(error)) if !is_full(&error) => return Err(error),
                _ => {
                    folder.remove(name)?;
                    self.0.pop();
                }
            }
        }
        Ok(Cost { operations, ..Cost::default() })
    }
}
