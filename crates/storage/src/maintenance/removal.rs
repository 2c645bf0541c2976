//! Removes the files that nothing refers to.
//!
//! Freeing blocks can be slow, and writes soon wait if maintenance does. So a turn frees only a few
//! files and a few megabytes, and a large file is first truncated step by step. Each freed extent
//! may cost a discard, so turns are smaller, and spaced out, while group commits are.

use std::io;
use std::time::Duration;

use hawser_model::Instant;

use crate::fs::{Access, is_full};
use crate::name::Name;
use crate::shared::Shared;

const BYTES_PER_TURN: u64 = 16 << 20;
pub const FILES_PER_TURN: usize = 8;

/// With a narrower gap between group commits the device counts as unstrained.
const NOTABLE_GAP: Duration = Duration::from_micros(500);
const STRAIN_DIVISOR: usize = 4;

#[derive(Default)]
pub struct Remover {
    pub resting_until: Instant,
}

impl Remover {
    pub fn work(&mut self, shared: &Shared, now: Instant) -> io::Result<bool> {
        if now < self.resting_until {
            return Ok(false);
        }
        let gap = Some(shared.inbox.lock().journal.gap).filter(|&gap| gap >= NOTABLE_GAP);
        let divisor = gap.map_or(1, |_| STRAIN_DIVISOR);
        let most_bytes = BYTES_PER_TURN / divisor as u64;
        let (mut files, mut bytes) = (0, 0);
        while files < FILES_PER_TURN / divisor && bytes < most_bytes {
            let Some(name) = shared.catalog.lock().garbage.pop() else { break };
            bytes += remove_some(shared, name, most_bytes)?;
            files += 1;
        }
        if let Some(gap) = gap.filter(|_| files > 0) {
            self.resting_until = now + 2 * gap;
        }
        Ok(files > 0)
    }
}

/// Returns how much it freed. What is left of the file stays garbage.
fn remove_some(shared: &Shared, name: Name, most_bytes: u64) -> io::Result<u64> {
    let Some(file) = shared.folder.open(name, Access::Buffered)? else { return Ok(0) };
    let bytes = file.size()?;
    let rest = bytes.saturating_sub(most_bytes);
    match (rest > 0).then(|| file.resize(rest)) {
        Some(Ok(())) => shared.catalog.lock().garbage.push(name),
        // On a copy-on-write file system even truncating may need free space.
        Some(Err(error)) if !is_full(&error) => return Err(error),
        _ => shared.folder.remove(name)?,
    }
    Ok(bytes - rest)
}
