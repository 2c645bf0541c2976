//! Salvage: carrying on from an earlier state of the metadata, when the decisions after it are
//! lost.
//!
//! # Invariant
//!
//! No id or epoch that a lost decision assigned is assigned again, because every counter skips past
//! them all. No leader is kept either: a lost decision may have released a holder, so every holder
//! becomes doubtful and their logs are compared.

use std::sync::Arc;

use hawser_model::metadata::{Cluster, Partition, Position, Record, ReplicaState, Witness};
use hawser_model::{LeaderEpoch, PartitionEpoch};

use super::MetadataImage;
use crate::notes::Note;

/// Counters skip this many values, and one more for each entry that is known to be lost. The log's
/// index skips as many, so a second salvage from the same old state skips past the first.
const LEAST_LEAP: u64 = 1 << 20;

/// Where the log was broken off, and what brokers may have seen of the part that was lost.
#[derive(Clone, Copy)]
pub struct Salvage {
    pub resumed: Position,
    /// The last structural change (see [`Witness`]) that was either kept or knowingly given up.
    last_structural: Position,
}

impl Salvage {
    pub(super) fn accounts_for(&self, witness: Witness) -> bool {
        witness.position.index < self.resumed.index
            && witness.last_structural <= self.last_structural
    }
}

impl MetadataImage {
    /// Replaces our metadata with a broker's later version.
    pub fn replace_cluster(&mut self, cluster: Arc<Cluster>) {
        let last_structural = |cluster: &Cluster| cluster.witness().map(|it| it.last_structural);
        if last_structural(&cluster) != last_structural(&self.cluster) {
            // The other notes may name topics and brokers that are gone.
            let time = Note::Time(std::mem::take(&mut self.notes).steady_time());
            self.notes.apply(&time);
        }
        (self.applied, self.cluster) = (cluster.position, cluster);
    }

    /// Resumes the log in a `term` that was never used, at an index beyond all that any broker has
    /// `seen`.
    pub fn salvaged(self, seen: Witness, term: u64) -> Self {
        let Self { mut cluster, notes, event_log, applied, .. } = self;
        let leap = LEAST_LEAP + seen.position.index.saturating_sub(applied.index);
        let resumed = Position { term, index: applied.index + leap };
        let kept =
            cluster.witness().expect("only a log that has begun is salvaged").last_structural;
        let salvage = Some(Salvage { resumed, last_structural: kept.max(seen.last_structural) });

        let leap = u32::try_from(leap).expect("fewer than four billion entries were lost");
        let doubt = |(id, partition)| Record::Partition(id, doubted(partition, leap));
        let records: Vec<_> = cluster.partitions().map(doubt).collect();
        let next = Arc::make_mut(&mut cluster);
        records.iter().for_each(|record| next.apply(record));
        next.skip_ids(leap);
        next.reach(resumed);
        let terms = vec![resumed];
        Self { cluster, notes, event_log, applied: resumed, terms, salvage, ..Self::default() }
    }
}

fn doubted(old: &Partition, leap: u32) -> Partition {
    let mut new = Partition {
        version: PartitionEpoch::new(old.version.get() + leap),
        epoch: LeaderEpoch::new(old.epoch.get() + leap),
        leader: None,
        ..old.clone()
    };
    // A lost decision may have released the holders that gave these.
    new.evidence.commit_bounds.clear();
    let holders = new.replicas.iter_mut().filter(|replica| replica.state.is_holder());
    holders.for_each(|replica| replica.state = ReplicaState::Doubtful);
    new
}

hawser_format::schema! {
    struct Salvage { 0 resumed: Position, 1 last_structural: Position }
}
