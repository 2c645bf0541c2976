//! A labelled disk's files, by name.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use hawser_format::FeatureLevel;
use hawser_model::DiskId;
use parking_lot::RwLock;

use crate::frame::{Key, Salt};
use crate::fs::{Access, File, FileSystem, Space, if_found};
use crate::name::{CHECKPOINT_FILES, Name};
use crate::opening::Owner;
use crate::reserve::Reserve;

/// What never changes about a disk.
#[derive(Clone, Debug)]
pub struct Label {
    pub disk: DiskId,
    pub owner: Owner,
    pub key: Key,
}

hawser_format::schema! {
    struct Label { 0 disk: DiskId, 1 owner: Owner, 2 key: Key }
}

pub struct Folder {
    pub fs: Arc<dyn FileSystem>,
    pub label: Label,
    pub reserve: Reserve,
    /// The catalog's, for the jobs that cannot look at the catalog.
    level: RwLock<FeatureLevel>,
}

impl Folder {
    pub fn new(fs: Arc<dyn FileSystem>, label: Label, level: FeatureLevel) -> Self {
        Self { reserve: Reserve::new(fs.clone()), fs, label, level: level.into() }
    }

    pub fn set_level(&self, level: FeatureLevel) {
        *self.level.write() = level;
    }

    pub fn salt(&self, name: Name) -> Salt {
        Salt::new(self.label.key, *self.level.read(), name)
    }

    pub fn list(&self) -> io::Result<BTreeSet<Name>> {
        Ok(self.fs.list()?.iter().filter_map(|name| Name::parse(name)).collect())
    }

    /// `None` if this one file is gone. If the whole folder is, that is an error.
    pub fn open(&self, name: Name, access: Access) -> io::Result<Option<Arc<dyn File>>> {
        let file = if_found(self.fs.open(&name.to_string(), access))?;
        if file.is_none() {
            self.inspect()?;
        }
        Ok(file)
    }

    pub fn open_or_create(&self, name: Name) -> io::Result<Arc<dyn File>> {
        let existing = if_found(self.fs.open(&name.to_string(), Access::Buffered))?;
        existing.map_or_else(|| self.fs.create(&name.to_string(), Access::Buffered), Ok)
    }

    /// Writes bytes and makes them durable, and the file's name too if that may be new. A file
    /// that has gone is made again, so that can also happen after its first bytes.
    pub fn write(&self, name: Name, position: u64, bytes: &[u8]) -> io::Result<Arc<dyn File>> {
        self.write_with(name, position, |file| file.write_at(position, bytes))
    }

    /// Like [`Self::write`], for whatever `write` puts at that position.
    pub fn write_with(
        &self,
        name: Name,
        position: u64,
        write: impl FnOnce(&dyn File) -> io::Result<()>,
    ) -> io::Result<Arc<dyn File>> {
        let file = self.open_or_create(name)?;
        if position == 0 || file.size()? == 0 {
            self.fs.sync_folder()?;
        }
        write(&*file)?;
        file.sync()?;
        Ok(file)
    }

    /// A file's size, which is zero if it is gone.
    pub fn size(&self, name: Name) -> io::Result<u64> {
        self.open(name, Access::Buffered)?.map_or(Ok(0), |file| file.size())
    }

    pub fn remove(&self, name: Name) -> io::Result<()> {
        if_found(self.fs.remove(&name.to_string())).map(drop)
    }

    /// The disk's total and free space. Fails if someone has removed the folder, or emptied it.
    pub fn inspect(&self) -> io::Result<Space> {
        let space = self.fs.space()?;
        for name in CHECKPOINT_FILES {
            if if_found(self.fs.open(name, Access::Buffered))?.is_some() {
                return Ok(space);
            }
        }
        Err(io::Error::other("its files have been deleted"))
    }
}
