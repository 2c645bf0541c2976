//! Removes the files that nothing refers to.
//!
//! Freeing blocks can be slow, and writes soon wait if maintenance does. So a turn frees only a few
//! files and a few megabytes, and a large file is first truncated step by step.

use std::io;

use crate::fs::{Access, is_full};
use crate::name::Name;
use crate::shared::Shared;

const BYTES_PER_TURN: u64 = 16 << 20;
pub const FILES_PER_TURN: usize = 8;

pub fn work(shared: &Shared) -> io::Result<bool> {
    let (mut files, mut bytes) = (0, 0);
    while files < FILES_PER_TURN && bytes < BYTES_PER_TURN {
        let Some(name) = shared.catalog.lock().garbage.pop() else { break };
        bytes += remove_some(shared, name)?;
        files += 1;
    }
    Ok(files > 0)
}

/// Returns how much it freed. What is left of the file stays garbage.
fn remove_some(shared: &Shared, name: Name) -> io::Result<u64> {
    let Some(file) = shared.folder.open(name, Access::Buffered)? else { return Ok(0) };
    let bytes = file.size()?;
    let rest = bytes.saturating_sub(BYTES_PER_TURN);
    match (rest > 0).then(|| file.resize(rest)) {
        Some(Ok(())) => shared.catalog.lock().garbage.push(name),
        // On a copy-on-write file system even truncating may need free space.
        Some(Err(error)) if !is_full(&error) => return Err(error),
        _ => shared.folder.remove(name)?,
    }
    Ok(bytes - rest)
}
