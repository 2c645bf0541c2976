//! Disposes of the files that nothing refers to.
//!
//! Freeing blocks can be slow, and writes soon wait if this lane does. So a turn frees only a few
//! megabytes, and a segment's file is first offered for reuse.

use std::io;

use hawser_model::Instant;

use super::unsynced::Unsynced;
use crate::fs::{self, Access};
use crate::name::Name;
use crate::shared::Shared;

const BYTES_PER_TURN: u64 = 16 << 20;

pub fn work(
    shared: &Shared,
    unsynced: &mut Unsynced,
    is_full: bool,
    now: Instant,
) -> io::Result<bool> {
    let is_reusing = !is_full && !shared.options.reuse_within.is_zero();
    let mut has_worked = false;
    loop {
        let Some(name) = shared.catalog.lock().garbage.pop_front() else { return Ok(has_worked) };
        has_worked = true;
        unsynced.forget(name);
        let is_kept = match name {
            Name::Segment(copy, id) if is_reusing => {
                shared.spares.keep(&shared.folder, copy, id, now)?
            }
            _ => false,
        };
        if !is_kept && remove_some(shared, name)? {
            return Ok(true);
        }
    }
}

/// False if there is no such file. A large one is cut shorter, and stays garbage.
fn remove_some(shared: &Shared, name: Name) -> io::Result<bool> {
    let Some(file) = shared.folder.open(name, Access::Buffered)? else { return Ok(false) };
    let rest = file.size()?.saturating_sub(BYTES_PER_TURN);
    match (rest > 0).then(|| file.resize(rest)) {
        Some(Ok(())) => shared.catalog.lock().garbage.push_front(name),
        // On a copy-on-write file system even shortening may take room.
        Some(Err(error)) if !fs::is_full(&error) => return Err(error),
        _ => shared.folder.remove(name)?,
    }
    Ok(true)
}
