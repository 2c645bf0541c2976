//! Makes a cluster's files cold, without touching the rest of the machine's cache.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, fadvise};

/// Evicts all under a folder, and returns the files that it found. They may vanish meanwhile.
pub fn evict(path: &Path) -> io::Result<Vec<PathBuf>> {
    evict_after(File::sync_data, path)
}

/// Evicts what a shortage of memory would, with no fsync that a running load would feel.
pub fn evict_clean(path: &Path) -> io::Result<()> {
    evict_after(|_| Ok(()), path).map(drop)
}

fn evict_after(prepare: fn(&File) -> io::Result<()>, path: &Path) -> io::Result<Vec<PathBuf>> {
    if path.is_dir() {
        let found = fs::read_dir(path)?.map(|entry| evict_after(prepare, &entry?.path()));
        return Ok(found.collect::<io::Result<Vec<_>>>()?.concat());
    }
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        other => other?,
    };
    prepare(&file)?;
    fadvise(file, 0, None, Advice::DontNeed)?;
    Ok(vec![path.to_owned()])
}

/// Evicts what has been read of them since, and waits for no write.
pub fn evict_again(files: &[PathBuf]) -> io::Result<()> {
    let mut remaining = files.iter().filter_map(|path| File::open(path).ok());
    Ok(remaining.try_for_each(|file| fadvise(file, 0, None, Advice::DontNeed))?)
}
