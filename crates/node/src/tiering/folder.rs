//! Lists and deletes in a folder that stands in for an object store.
//!
//! The library's own listing leaves out what it cannot examine, a missing root, and the files in which it stages a
//! write, and it refuses to delete those.
//!
//! # Invariant
//!
//! A listing is whole, or fails.

use std::path::Path;
use std::{fs, io};

/// The keys directly within a folder, ascending. Those of folders end in a slash.
pub fn entries(root: &Path, folder: &str) -> io::Result<Vec<String>> {
    let path = root.join(folder);
    let read = || {
        let Some(entries) = if_found(fs::read_dir(&path))? else {
            return fs::metadata(root).map(|_| Vec::new());
        };
        let mut keys = Vec::new();
        for entry in entries {
            let entry = entry?;
            // A name that is not UTF-8 is no key.
            let (Some(kind), Ok(name)) =
                (if_found(entry.file_type())?, entry.file_name().into_string())
            else {
                continue;
            };
            let is_folder =
                kind.is_dir() || kind.is_symlink() && fs::metadata(entry.path())?.is_dir();
            keys.push(format!("{folder}{name}{}", if is_folder { "/" } else { "" }));
        }
        keys.sort_unstable();
        Ok(keys)
    };
    read().map_err(|error| about(&path, error))
}

/// See [`hawser_tiering::Request::List`]. It opens only the folders that the page reaches into.
pub fn list(root: &Path, folder: String, after: &str, most: usize) -> io::Result<Vec<String>> {
    let (mut keys, mut ahead) = (Vec::new(), vec![folder]);
    while let Some(key) = ahead.pop().filter(|_| keys.len() < most) {
        let (is_folder, is_later) = (key.is_empty() || key.ends_with('/'), *key > *after);
        if is_folder && (is_later || after.starts_with(&key)) {
            ahead.extend(entries(root, &key)?.into_iter().rev());
        } else if is_later {
            keys.push(key);
        }
    }
    Ok(keys)
}

/// Folders that this empties go too.
pub fn delete(root: &Path, keys: &[String]) -> io::Result<()> {
    for path in keys.iter().map(|key| root.join(key)) {
        if_found(fs::remove_file(&path)).map_err(|error| about(&path, error))?;
        _ = path.ancestors().skip(1).take_while(|&it| it != root).try_for_each(fs::remove_dir);
    }
    Ok(())
}

fn if_found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn about(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
