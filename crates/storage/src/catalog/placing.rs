//! Where segments begin and end in the journal, and whose batches should leave it.
//!
//! Segments that are wholly in the journal all end at the same files, which divides the journal into
//! [generations](super::Generation). The longer the journal, the longer those are, so a replica has
//! about a dozen segments however much history stays unsorted. Sorting joins them again.
//!
//! # Invariant
//!
//! No segment's unsorted part spans more files than a generation has.

use hawser_format::FeatureLevel;
use hawser_model::{Instant, ReplicaId};

use super::Catalog;
use crate::name::{FileId, JournalId};
use crate::segment::{MOST_JOURNAL_FILES, Segment};

/// A generation has at most this share of the journal, which bounds the waste while it expires.
const LEAST_GENERATIONS: u64 = 8;
const LEAST_GENERATION_FILES: u64 = 8;
/// Below this level no segment spans more than [`LONGEST_GAP_FILES`].
const LONG_GENERATIONS_FROM: FeatureLevel = FeatureLevel::new(6);
/// A reader looks into the index of each file between two batches of a segment.
const LONGEST_GAP_FILES: u64 = 256;

/// Clients have paid dearly for reading a replica's scattered batches, and are likely to come back.
#[derive(Clone, Copy)]
pub struct Demand {
    /// What came before is left, since sorting it would take the same reads again.
    from: JournalId,
    pub until: Instant,
}

/// Whether a segment may take a batch in this file, where a generation has so many files.
pub(super) fn may_reach(segment: &Segment, file: JournalId, generation_files: u64) -> bool {
    let Some(unsorted) = segment.unsorted else { return true };
    let (first, last) = (unsorted.first.file.0, unsorted.last.file.0);
    let is_within = match segment.sorted.bytes {
        0 => first / generation_files == file.0 / generation_files,
        // It is being sorted, so it will soon have left the older generation.
        _ => file.0 - first < generation_files,
    };
    is_within && file.0 - last < LONGEST_GAP_FILES
}

impl Catalog {
    /// A power of two, so that generations of different lengths end at the same files.
    pub fn generation_files(&self) -> u64 {
        let is_long = self.contents.level >= LONG_GENERATIONS_FROM;
        let most = if is_long { MOST_JOURNAL_FILES } else { LONGEST_GAP_FILES };
        let files = self.contents.sealed.len() as u64 / LEAST_GENERATIONS;
        1 << files.clamp(LEAST_GENERATION_FILES, most).ilog2()
    }

    /// The replica's segments that begin in this file or later are sorted, even where that frees no space.
    /// A compacted replica is read from its start again and again, by compaction and by whoever keeps
    /// state in it, as the coordinators do.
    pub fn wanted_sorted_from(&self, replica_id: ReplicaId) -> Option<JournalId> {
        let compacted = self.policy(replica_id).compaction.map(|_| JournalId(0));
        compacted.or_else(|| Some(self.demands.get(&replica_id)?.from))
    }

    /// Has the replica's new batches sorted, until that time.
    pub fn demand_sorting(&mut self, replica_id: ReplicaId, until: Instant) {
        let Some(log) = self.contents.logs.get_mut(&replica_id) else { return };
        let demand = self.demands.entry(replica_id).or_insert_with(|| {
            // Its next batch then begins a new segment.
            log.is_truncated = true;
            Demand { from: self.contents.head.file, until }
        });
        demand.until = until;
    }

    /// Joins a segment that is about to be sorted to the one before it, if that is sorted and the topic's
    /// limits allow. Otherwise each generation would leave a file for each replica. Returns the segment
    /// that now has its batches.
    ///
    /// Like sorting, this is not journaled: after a crash both are as the last checkpoint had them.
    pub fn join_to_sorted(&mut self, replica_id: ReplicaId, id: FileId) -> FileId {
        let limits = self.policy(replica_id).limits(&self.options, self.crowd_around(replica_id));
        let joined = self.update(replica_id, |log| {
            log.history.join_to_sorted(id, |it| log.lost.is_empty() && limits.hold(it))
        });
        joined.flatten().unwrap_or(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generations_grow_with_the_journal_but_never_beyond_what_an_older_release_opens() {
        let files_at = |level, sealed| {
            let mut catalog = Catalog::default();
            catalog.contents.level = FeatureLevel::new(level);
            catalog.contents.sealed =
                std::sync::Arc::new((0..sealed).map(|it| (JournalId(it), 1)).collect());
            catalog.generation_files()
        };
        assert_eq!([0, 200, 5000, 100_000].map(|it| files_at(5, it)), [8, 16, 256, 256]);
        assert_eq!([0, 200, 5000, 100_000].map(|it| files_at(6, it)), [8, 16, 512, 4096]);
    }
}
