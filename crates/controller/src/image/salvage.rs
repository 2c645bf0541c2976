//! Salvage: carrying on from an earlier state of the metadata, when the decisions after it are
//! lost.
//!
//! # Invariant
//!
//! A witness is accounted for only if its metadata is a part of this history, or if a salvage has
//! skipped its epochs and has kept or knowingly given up its structural changes.

use hawser_model::metadata::{Cluster, Position, Witness};

use super::MetadataImage;
use crate::item::Item;

/// Where the log was broken off, and what brokers may have seen of the part that was lost.
#[derive(Clone)]
pub struct Salvage {
    pub resumed: Position,
    /// The last structural change (see [`Witness`]) that was either kept or knowingly given up.
    pub last_structural: Position,
    /// Where the salvages before it resumed, on whichever branch. Witnesses take those for structural
    /// changes, but they decided nothing.
    pub earlier: Vec<Position>,
}

impl MetadataImage {
    /// Whether what a broker has seen is a part of this history, or a salvage has allowed for it.
    pub fn accounts_for(&self, witness: Witness) -> bool {
        let was_salvaged = self.resumed().is_some_and(|it| witness.position.index < it.index);
        self.cluster.metadata_log_id() == Some(witness.metadata_log_id)
            && (self.contains(witness.position)
                || was_salvaged && self.has_settled(witness.last_structural))
    }

    /// Whether a salvage could allow for a witness of this log that is not accounted for. It cannot
    /// if both have made structural changes since they parted.
    pub fn may_reconcile(&self, witness: Witness) -> bool {
        self.has_settled(witness.last_structural) || self.last_decided() <= witness.position
    }

    /// Whether this structural change is a part of this history, or was knowingly given up.
    pub(super) fn has_settled(&self, change: Position) -> bool {
        self.contains(change)
            || self.salvage.as_ref().is_some_and(|it| {
                let has_given_up = !self.cluster.descends_from(it.last_structural);
                let is_covered = has_given_up || self.cluster.descends_from(change);
                (change <= it.last_structural && is_covered) || it.earlier.contains(&change)
            })
    }

    /// Whether these entries, applied next, would make a structural change.
    pub fn would_change_structure(&self, entries: &[Item]) -> bool {
        let mut trial = Self { cluster: self.cluster.clone(), ..Self::default() };
        entries.iter().for_each(|entry| trial.apply(entry.position, &entry.data));
        last_structural(&trial.cluster) != last_structural(&self.cluster)
    }

    /// The last structural change other than a salvage, which decides nothing itself.
    pub(super) fn last_decided(&self) -> Position {
        let last = last_structural(&self.cluster);
        self.salvage.as_ref().filter(|it| it.resumed == last).map_or(last, |it| it.last_structural)
    }

    /// Where each salvage that is known of resumed.
    pub(super) fn salvages(&self) -> Vec<Position> {
        self.salvage.iter().flat_map(|it| it.earlier.iter().copied().chain([it.resumed])).collect()
    }
}

pub fn last_structural(cluster: &Cluster) -> Position {
    cluster.witness().map(|it| it.last_structural).unwrap_or_default()
}

hawser_format::schema! {
    struct Salvage { 0 resumed: Position, 1 last_structural: Position, 2 earlier: Vec<Position> [since 3] }
}
