//! Frees what trims and deletes would, on a full disk where they are stuck behind other writes.
//!
//! # Invariant
//!
//! After a crash what was freed is missing rather than trimmed, which is safe. Batches that a saved
//! state still rests on go only if nothing else can, and leave their [`Remnants`] first. If even
//! those find no room the batches go all the same: the disk could not otherwise ever recover.

use std::io;

use hawser_model::{Offset, ReplicaId};

use crate::remnants::Remnants;
use crate::shared::Shared;
use crate::turn::Turn;

/// All of this replica before this offset.
type Release = (ReplicaId, Offset);

pub fn free_space(shared: &Shared) -> io::Result<()> {
    let releases: Vec<Release> = shared
        .inbox
        .lock()
        .releases
        .iter()
        .map(|&(_, replica_id, before)| (replica_id, before))
        .collect();
    let saved = |&(replica_id, before): &Release| {
        Some((replica_id, before.min(shared.catalog.lock().logs().get(&replica_id)?.saved.at)))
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
    for (replica_id, before) in releases {
        let catalog = shared.catalog.lock();
        let Some(log) = catalog.logs().get(&replica_id) else { continue };
        let (instance, unsaved) = (log.instance, log.saved.at..before.min(log.committed));
        drop(catalog);
        if before == Offset::MAX {
            // Nobody will ask for the state of a replica that is being deleted.
            ready.push((replica_id, before));
        } else if !turn.is_over() {
            ready.push((replica_id, unsaved.end));
            remnants.gather(shared, instance, unsaved)?;
        }
    }
    remnants.store(shared)?;
    Ok(ready)
}

fn release(shared: &Shared, releases: Vec<Release>) {
    let growing = shared.inbox.lock().growing.clone();
    let mut catalog = shared.catalog.lock();
    for (replica_id, before) in releases {
        catalog.prune(replica_id, |log| log.release(before, &growing));
    }
}
