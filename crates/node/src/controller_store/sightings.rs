//! Tells one store under several names from several stores.
//!
//! A second store is made when the first is out of sight: under a mount point that can be written,
//! or on a disk that was left out of `disks`. Only an operator chooses between them.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hawser_storage::fs::{OverlayFileSystem, RealFileSystem};

/// One name of a folder that holds a store. A link or a second mount gives it another.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Sighting {
    device_and_inode: (u64, u64),
    is_link: bool,
    folder: PathBuf,
}

impl Sighting {
    pub fn of(folder: &Path) -> io::Result<Self> {
        let metadata = folder.metadata()?;
        Ok(Self {
            device_and_inode: (metadata.dev(), metadata.ino()),
            is_link: folder.is_symlink(),
            folder: folder.to_owned(),
        })
    }
}

/// One name for each store, and not a link if there is a choice.
pub fn distinct(mut sightings: Vec<Sighting>) -> Vec<PathBuf> {
    sightings.sort();
    sightings.dedup_by_key(|it| it.device_and_inode);
    sightings.into_iter().map(|it| it.folder).collect()
}

pub fn refusal(folders: &[PathBuf]) -> String {
    format!(
        "each of {folders:?} holds a controller's store, and none was changed; move all away but \
         the one that was written last"
    )
}

/// A folder's files, with all writes kept in memory.
pub fn read_only(folder: &Path) -> OverlayFileSystem {
    OverlayFileSystem::new(Arc::new(RealFileSystem::read_only(folder)))
}
