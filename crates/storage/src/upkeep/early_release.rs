//! Frees what trims and deletes would, on a full disk where they are stuck behind other writes.
//!
//! # Invariant
//!
//! After a crash what was freed is missing rather than trimmed, which is safe. Batches that a saved
//! state still rests on go only if nothing else can, and leave their [`Remnants`] first. If even
//! those find no room the batches go all the same: the disk could not otherwise ever recover.

use std::io;

use hawser_model::{CopyId, Offset};

use crate::remnants::Remnants;
use crate::shared::Shared;
use crate::turn::Turn;

/// All of this copy before this offset.
type Release = (CopyId, Offset);

pub fn free_room(shared: &Shared) -> io::Result<()> {
    let releases: Vec<Release> =
        shared.inbox.lock().releases.iter().map(|&(_, copy, before)| (copy, before)).collect();
    let saved = |&(copy, before): &Release| {
        Some((copy, before.min(shared.catalog.lock().logs().get(&copy)?.saved.at)))
    };
    release(shared, releases.iter().filter_map(saved).collect());
    if !releases.is_empty() && shared.catalog.lock().garbage.is_empty() {
        release(shared, keep_remnants(shared, releases)?);
    }
    Ok(())
}

/// Returns what may go now. Any others have their turn at the next tick.
fn keep_remnants(shared: &Shared, releases: Vec<Release>) -> io::Result<Vec<Release>> {
    let (mut remnants, mut ready) = (Remnants::load(shared)?, Vec::new());
    let turn = Turn::begin(&shared.folder);
    for (copy, before) in releases {
        let catalog = shared.catalog.lock();
        let Some(log) = catalog.logs().get(&copy) else { continue };
        let (life, unsaved) = (log.life, log.saved.at..before.min(log.committed));
        drop(catalog);
        if before == Offset::MAX {
            // Nobody will ask for the state of a copy that is being deleted.
            ready.push((copy, before));
        } else if !turn.is_over() {
            ready.push((copy, unsaved.end));
            remnants.gather(shared, life, unsaved)?;
        }
    }
    remnants.store(shared)?;
    Ok(ready)
}

fn release(shared: &Shared, releases: Vec<Release>) {
    let growing = shared.inbox.lock().growing.clone();
    let mut catalog = shared.catalog.lock();
    for (copy, before) in releases {
        catalog.prune(copy, |log| log.release(before, &growing));
    }
}
