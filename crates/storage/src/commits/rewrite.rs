//! Writes uncommitted batches again at the journal's head, so that a full disk can free their file.
//! Sorting takes only committed batches, and a partition may be unable to commit for any time.
//!
//! # Invariant
//!
//! A log is truncated and given the same batches again in one group commit, which comes before
//! every request that waits. So it has the same contents after each group commit, and only their
//! place changes. That is done only where it takes less space than it frees.

use std::collections::BTreeMap;

use hawser_model::ReplicaId;

use crate::catalog::Catalog;
use crate::name::JournalId;
use crate::record::{LogEntry, Record};

/// The replicas whose uncommitted batches begin in the oldest file before `sorted_before` for which
/// that is worthwhile: they keep every file up to their last.
pub fn stranded(catalog: &Catalog, sorted_before: JournalId) -> Vec<ReplicaId> {
    let mut by_file = BTreeMap::<_, Vec<_>>::new();
    for (&replica_id, log) in catalog.logs() {
        if let Some(first) = log.uncommitted.front().filter(|it| it.position.file < sorted_before) {
            by_file.entry(first.position.file).or_default().push(replica_id);
        }
    }
    let is_worthwhile = |(file, replicas): &(JournalId, Vec<ReplicaId>)| {
        let logs = replicas.iter().map(|replica_id| &catalog.logs()[replica_id]);
        let batches = logs.flat_map(|it| &it.uncommitted);
        let bytes: u64 = batches.clone().map(|it| it.frame_bytes).sum();
        let last = batches.map(|it| it.position.file).fold(*file, Ord::max);
        let file_bytes: u64 = catalog.contents.sealed.range(*file..=last).map(|it| it.1).sum();
        bytes < file_bytes / 8 * 7 && replicas.iter().all(|&it| is_intact(catalog, it))
    };
    by_file.into_iter().find(is_worthwhile).map(|(_, replicas)| replicas).unwrap_or_default()
}

/// What writes these replicas' uncommitted batches again, as they are now.
pub fn records(catalog: &Catalog, replicas: &[ReplicaId]) -> Vec<Record> {
    let mut records = Vec::new();
    for &replica_id in replicas {
        let log = catalog.logs().get(&replica_id);
        let Some(log) =
            log.filter(|it| !it.uncommitted.is_empty() && is_intact(catalog, replica_id))
        else {
            continue;
        };
        records.push(Record::of_replica(replica_id, LogEntry::Truncate(log.committed)));
        records.extend(Record::appended(replica_id, log.tail(), log.committed));
    }
    records
}

/// The record of a lost tail may still be waiting. Until it is durable, only the corrupt batch tells
/// the next recovery of the loss.
fn is_intact(catalog: &Catalog, replica_id: ReplicaId) -> bool {
    catalog.logs()[&replica_id].severed().next().is_none()
        && !catalog.contents.lost_tails.contains(&replica_id)
}
