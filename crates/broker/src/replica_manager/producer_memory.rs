//! Keeps the producers of all replicas within `broker.producer_memory_bytes`.
//!
//! # Invariant
//!
//! No producer is forgotten for lack of memory, and none that is in a replica's table is refused.
//! Over the budget, the largest table's idle producers go to disk, so whoever fills some partitions
//! with producers costs the others nothing. If producers come faster than that, new ones wait,
//! but only for their table to be halved. The hashes of archived producers go to disk too, once they
//! take a quarter of the budget.

use hawser_replication::{Log, PRODUCER_MEMORY_BYTES};

use crate::replicas::Replicas;
use crate::view::View;

/// A table with fewer producers is not worth a page on disk.
const LEAST_ARCHIVED_TABLE: usize = 256;
/// So many open transactions in each table do not count against new producers.
const MOST_EXEMPT_TRANSACTIONS: usize = 256;

fn least_archived_table(view: &View) -> usize {
    LEAST_ARCHIVED_TABLE.min(view.config.settings.page_producers)
}

/// Whether a leader may take a producer that its table does not have.
pub fn has_room(view: &View, replicas: &Replicas, log: &Log) -> bool {
    // A table that is too small to be archived would never get room.
    let small = (view.config.settings.producer_memory_bytes / replicas.count() / 8)
        .max(least_archived_table(view) * PRODUCER_MEMORY_BYTES);
    // Open transactions cannot be archived, and may be waiting to enter each other's partitions.
    let open = log.producer_state().transactions.open_count().min(MOST_EXEMPT_TRANSACTIONS);
    !is_far_over_budget(view, replicas)
        || log.producer_state().table_bytes() <= small + open * PRODUCER_MEMORY_BYTES
}

pub fn is_far_over_budget(view: &View, replicas: &Replicas) -> bool {
    let budget = view.config.settings.producer_memory_bytes;
    replicas.producer_bytes().saturating_sub(budget) > budget / 8
}

/// Shrinks the largest archive or table if the budget is exceeded. Returns the CPU cost, as a save does.
pub fn relieve(view: &View, replicas: &mut Replicas) -> usize {
    if replicas.producer_bytes() <= view.config.settings.producer_memory_bytes {
        return 0;
    }
    move_hashes(view, replicas).unwrap_or_else(|| halve_table(view, replicas))
}

/// Each move makes every later lookup in that replica read one more page, so none is small.
fn move_hashes(view: &View, replicas: &mut Replicas) -> Option<usize> {
    let sizes = || replicas.all().map(|it| (it.log.movable_hash_bytes(), it.id));
    let (bytes, id) = sizes().max()?;
    let is_due = bytes >= least_archived_table(view) * PRODUCER_MEMORY_BYTES
        && sizes().map(|it| it.0).sum::<usize>() > view.config.settings.producer_memory_bytes / 4;
    let hosted = is_due.then(|| replicas.edit(id))??;
    Some(hosted.replica.log.move_hashes_to_disk())
}

fn halve_table(view: &View, replicas: &mut Replicas) -> usize {
    let largest = replicas.all().map(|it| (it.log.archivable_producers(), it.id)).max();
    let least = least_archived_table(view);
    let hosted = largest.filter(|it| it.0 >= least).and_then(|(_, id)| replicas.edit(id));
    hosted.map_or(0, |it| it.replica.log.archive_idle_producers())
}
