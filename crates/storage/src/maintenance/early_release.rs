//! Frees the segments of trims and deletes that are stuck behind other writes on a full disk.
//!
//! # Invariant
//!
//! After a crash the freed range shows as a gap rather than as trimmed, which is safe. Batches that
//! recovery would replay are freed only if nothing else can be, and their headers are stored as
//! [`Remnants`] first. If there is no space even for those, the batches are freed all the same,
//! since the disk could otherwise never recover.

use std::io;

use hawser_model::{Offset, ReplicaId};

use crate::remnants::Remnants;
use crate::shared::Shared;
use crate::turn::Turn;

/// A replica, and the offset before which its records may be freed.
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

/// Stores remnants, and returns what may be freed now. The other releases wait for the next tick.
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
