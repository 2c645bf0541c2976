//! Remembers the mount on which each disk was last used, to tell its bare mount point from a new disk.
//!
//! # Invariant
//!
//! A folder that has a node's files is never refused. The list lies on none of the disks, since it must outlast their mounts.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use hawser_storage::fs::if_found;
use parking_lot::Mutex;

use super::fstab::{is_in_use, is_mounted};

pub struct Mounts {
    list: PathBuf,
    /// Held while the list is rewritten, and never while a disk is touched.
    writing: Mutex<()>,
}

impl Mounts {
    pub fn new(list: PathBuf) -> Self {
        Self { list, writing: Mutex::default() }
    }

    /// Says what to do, if the folder has none of a node's files and its mount has gone.
    pub fn ensure_mounted(&self, folder: &Path) -> io::Result<()> {
        let known = self.read()?;
        let Some((disk, point)) = known.iter().find(|(disk, _)| folder.starts_with(disk)) else {
            return Ok(());
        };
        // Listing it first sets off an automatic mount.
        if !is_in_use(disk)? && (!point.exists() || is_mounted(point) == Some(false)) {
            return Err(io::Error::other(format!(
                "nothing is mounted at {}, where its disk was; mount a disk there. Without one, \
                 `hawser disk open` would use the bare folder",
                point.display()
            )));
        }
        Ok(())
    }

    /// Notes the mount of a disk that is about to be used.
    pub fn remember(&self, disk: &Path) -> io::Result<()> {
        let resolved = disk.canonicalize()?;
        let mut below_root = resolved.ancestors().filter(|it| it.parent().is_some());
        let point = below_root.find(|it| is_mounted(it) == Some(true));
        self.note(disk, point)
    }

    /// An operator has asked for this folder, as it is.
    pub fn forget(&self, disk: &Path) -> io::Result<()> {
        self.note(disk, None)
    }

    fn note(&self, disk: &Path, point: Option<&Path>) -> io::Result<()> {
        let _writing = self.writing.lock();
        let mut known = self.read()?;
        let before = match point {
            Some(point) => known.insert(disk.to_owned(), point.to_owned()),
            None => known.remove(disk),
        };
        if before.as_deref() == point {
            return Ok(());
        }
        let folder = self.list.parent().unwrap_or(&self.list);
        let draft = self.list.with_added_extension("new");
        std::fs::write(&draft, toml::to_string(&known).map_err(io::Error::other)?)?;
        std::fs::File::open(&draft)?.sync_all()?;
        std::fs::rename(draft, &self.list)?;
        std::fs::File::open(folder)?.sync_all()
    }

    fn read(&self) -> io::Result<BTreeMap<PathBuf, PathBuf>> {
        let text = if_found(std::fs::read_to_string(&self.list))?.unwrap_or_default();
        toml::from_str(&text).map_err(|error| {
            let why = format!("{} is damaged; correct or delete it: {error}", self.list.display());
            io::Error::new(ErrorKind::InvalidData, why)
        })
    }
}
