//! A labelled disk's files, by name.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use hawser_model::DiskId;
use serde::{Deserialize, Serialize};

use crate::Owner;
use crate::checksum::Salt;
use crate::fs::{Access, File, FileSystem, Space, if_found};
use crate::name::{CHECKPOINT_FILES, FileId, Name};

/// What never changes about a disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Label {
    pub disk: DiskId,
    pub owner: Owner,
    pub index_interval_bytes: u64,
}

pub struct Folder {
    pub fs: Arc<dyn FileSystem>,
    pub label: Label,
    next_pair: AtomicU64,
}

impl Folder {
    pub fn new(fs: Arc<dyn FileSystem>, label: Label) -> Self {
        Self { fs, label, next_pair: AtomicU64::new(0) }
    }

    pub fn salt(&self, file: FileId) -> Salt {
        Salt::new(self.label.disk, file)
    }

    pub fn new_file_id(&self) -> FileId {
        FileId(2 * self.next_pair.fetch_add(1, Ordering::Relaxed))
    }

    /// An id for a segment that a journal record will name. These are odd and all others even,
    /// because recovery creates segments before it has seen which ids the rest of the journal uses.
    pub fn new_journaled_file_id(&self) -> FileId {
        FileId(self.new_file_id().0 + 1)
    }

    /// Makes sure that no new file gets this number, or a lower one.
    pub fn retire_file_id(&self, file: FileId) {
        self.next_pair.fetch_max(file.0 / 2 + 1, Ordering::Relaxed);
    }

    pub fn list(&self) -> io::Result<BTreeSet<Name>> {
        Ok(self.fs.list()?.iter().filter_map(|name| Name::parse(name)).collect())
    }

    pub fn create(&self, name: Name, access: Access) -> io::Result<Arc<dyn File>> {
        self.fs.create(&name.to_string(), access)
    }

    /// `None` if this one file is gone. If the whole folder is, that is an error.
    pub fn open(&self, name: Name, access: Access) -> io::Result<Option<Arc<dyn File>>> {
        let file = if_found(self.fs.open(&name.to_string(), access))?;
        if file.is_none() {
            self.inspect()?;
        }
        Ok(file)
    }

    pub fn remove(&self, name: Name) -> io::Result<()> {
        if_found(self.fs.remove(&name.to_string())).map(drop)
    }

    /// The disk's total and free space. Fails if someone has removed the folder, or emptied it.
    pub fn inspect(&self) -> io::Result<Space> {
        let space = self.fs.space()?;
        for file_index in CHECKPOINT_FILES {
            if if_found(self.fs.open(file_index, Access::Buffered))?.is_some() {
                return Ok(space);
            }
        }
        Err(io::Error::other("its files have been deleted"))
    }
}
