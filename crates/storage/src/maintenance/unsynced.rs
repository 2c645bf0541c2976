//! The files that have been written since their last fsync.
//!
//! # Invariant
//!
//! Each stays open until it is fsynced, so that a writeback error cannot go unseen. Their number is
//! bounded, and their writeback is started a little at a time, so that the journal never queues
//! behind much of it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use crate::fs::{Access, BLOCK_BYTES, File};
use crate::name::Name;
use crate::shared::Shared;

/// Writeback starts once a file has this many bytes waiting.
const WRITE_BACK_BYTES: u64 = 1 << 20;
const BYTES_PER_TURN: u64 = 4 << 20;

#[derive(Default)]
pub struct Unsynced {
    files: BTreeMap<Name, Dirty>,
}

struct Dirty {
    file: Arc<dyn File>,
    /// Writeback has been started up to this position.
    released: u64,
    end: u64,
}

impl Unsynced {
    /// A file to be written at `position`: a new one if that is zero. `None` if it is gone.
    pub fn open(
        &mut self,
        shared: &Shared,
        name: Name,
        position: u64,
    ) -> io::Result<Option<Arc<dyn File>>> {
        if let Some(dirty) = self.files.get(&name) {
            return Ok(Some(dirty.file.clone()));
        }
        if self.files.len() >= shared.options.open_files
            && let Some((_, dirty)) = self.files.pop_first()
        {
            dirty.file.sync()?;
        }
        let file = match position {
            0 => Some(shared.folder.create(name, Access::Buffered)?),
            _ => shared.folder.open(name, Access::Buffered)?,
        };
        let dirty = file.clone().map(|file| Dirty { file, released: position, end: position });
        self.files.extend(dirty.map(|dirty| (name, dirty)));
        Ok(file)
    }

    pub fn note_written(&mut self, name: Name, end: u64) {
        let Some(dirty) = self.files.get_mut(&name) else { return };
        dirty.end = end;
        let whole_blocks = end - end % BLOCK_BYTES as u64;
        if whole_blocks >= dirty.released + WRITE_BACK_BYTES {
            dirty.file.release(dirty.released..whole_blocks);
            dirty.released = whole_blocks;
        }
    }

    pub fn forget(&mut self, name: Name) {
        self.files.remove(&name);
    }

    pub fn names(&self) -> Vec<Name> {
        self.files.keys().copied().collect()
    }

    /// Fsyncs a few of these files, and takes them off the list. Writeback of all their data is
    /// started first, so that one commit of the file system's own journal serves them all.
    pub fn fsync_some(
        &mut self,
        shared: &Shared,
        names: &mut Vec<Name>,
        most: usize,
    ) -> io::Result<()> {
        let (mut group, mut bytes) = (Vec::new(), 0);
        while bytes < BYTES_PER_TURN && group.len() < most {
            let Some(name) = names.pop() else { break };
            if let Some(dirty) = self.files.remove(&name) {
                dirty.file.release(dirty.released..dirty.end);
                bytes += dirty.end - dirty.released;
                group.push(dirty.file);
            }
        }
        shared.folder.fs.sync_together(&group)
    }
}
