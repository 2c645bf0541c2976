//! Makes a cluster's files cold, without touching the rest of the machine's cache.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, fadvise};

/// Evicts all under a folder, and returns the files that it found. They may vanish meanwhile.
pub fn evict(path: &Path) -> io::Result<Vec<PathBuf>> {
    if path.is_dir() {
        let found = fs::read_dir(path)?.map(|entry| evict(&entry?.path()));
        return Ok(found.collect::<io::Result<Vec<_>>>()?.concat());
    }
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        other => other?,
    };
    file.sync_data()?;
    fadvise(file, 0, None, Advice::DontNeed)?;
    Ok(vec![path.to_owned()])
}

/// Evicts what has been read of them since, and waits for no write.
pub fn evict_again(files: &[PathBuf]) -> io::Result<()> {
    let mut remaining = files.iter().filter_map(|path| File::open(path).ok());
    Ok(remaining.try_for_each(|file| fadvise(file, 0, None, Advice::DontNeed))?)
}
