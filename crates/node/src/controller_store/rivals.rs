//! Chooses among several stores on one node.
//!
//! A second store is made when the first is out of sight: under a mount point that can be written,
//! on a disk that was left out of `disks`, or where an earlier release does not look.
//!
//! # Invariant
//!
//! The store with the latest log is used, by the order that elections use. That is safe because
//! every start is treated as if the disk might be an old one. The others are renamed and never
//! deleted, and nothing is chosen between the logs of two clusters.

use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hawser_controller::{Extent, Store};
use hawser_storage::Owner;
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

/// Returns the folder to use, after renaming the others so that no later start falls back on one.
pub fn settle(folders: &[PathBuf], disks: &[PathBuf], owner: &Owner) -> Result<PathBuf, String> {
    let mut stores = oldest_first(folders, disks, owner)?;
    let (latest, _) = stores.pop().expect("there are several");
    for (folder, Extent { last, .. }) in stores {
        let name = |number| folder.with_extension(format!("superseded-{number}"));
        let kept_as = (1..).map(name).find(|it| !it.exists()).expect("some number is free");
        match std::fs::rename(folder, &kept_as) {
            Ok(()) => tracing::warn!(
                ?latest,
                ?kept_as,
                ?last,
                "found a second, older store of the controller; delete it once all is healthy"
            ),
            Err(error) => tracing::error!(
                ?latest, ?folder, %error,
                "found a second, older store of the controller, and cannot rename it; move it away"
            ),
        }
    }
    Ok(latest.clone())
}

/// Fails if only an operator can choose. Writes nothing.
pub fn oldest_first<'a>(
    folders: &'a [PathBuf],
    disks: &[PathBuf],
    owner: &Owner,
) -> Result<Vec<(&'a PathBuf, Extent)>, String> {
    let undecided = |why: String| {
        format!(
            "each of {folders:?} holds a controller's store, and {why}; move those that are not \
             wanted away"
        )
    };
    let mut stores = Vec::new();
    for folder in folders {
        if disks.contains(folder) {
            return Err(undecided(format!("{folder:?} is a whole disk")));
        }
        let stored = Store::peek(&read_only(folder), owner);
        let stored =
            stored.map_err(|why| undecided(format!("{folder:?} cannot be used: {why}")))?;
        stores.push((folder, stored.extent()));
    }
    if BTreeSet::from_iter(stores.iter().filter_map(|(_, it)| it.metadata_log_id)).len() > 1 {
        let ends = Vec::from_iter(stores.iter().map(|(_, it)| it.last.index));
        return Err(undecided(format!("their logs, of {ends:?} entries, began separately")));
    }
    stores.sort_by_key(|&(folder, it)| (it.metadata_log_id.is_some(), it.last, it.term, folder));
    Ok(stores)
}

/// A folder's files, with all writes kept in memory.
pub fn read_only(folder: &Path) -> OverlayFileSystem {
    OverlayFileSystem::new(Arc::new(RealFileSystem::read_only(folder)))
}
