//! Makes a cluster's files cold, without touching the rest of the machine's cache.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use rustix::fs::{Advice, fadvise};

/// Evicts a file, or all under a folder. Files may vanish meanwhile.
pub fn evict(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| evict(&entry?.path()));
    }
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        other => other?,
    };
    file.sync_data()?;
    Ok(fadvise(file, 0, None, Advice::DontNeed)?)
}
