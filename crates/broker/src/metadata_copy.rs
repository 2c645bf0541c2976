//! The copy of the cluster's metadata that each disk keeps, from which the controllers can salvage
//! what they have lost.
//!
//! # Invariant
//!
//! A write carries every change of the metadata that the disk lacks. So a disk that has a record
//! also knows its topic, and the replicas, configs, users and ACLs that were in force. Only a disk
//! that is full or stalled is let off, until it has recovered.

use std::sync::Arc;

use bytes::Bytes;
use hawser_model::metadata::{Change, Cluster, Position};
use hawser_storage::SavedState;

/// The whole is saved again once the deltas have outgrown both it and this.
const LEAST_DELTA_BYTES: usize = 64 << 10;

/// What one disk has been given, and what it lacks.
#[derive(Default)]
pub struct MetadataCopy {
    /// `None` if the next save must be of the whole.
    deltas: Option<Deltas>,
}

struct Deltas {
    unsaved: Vec<Bytes>,
    bytes_left: usize,
    /// The last structural change that has been saved.
    last_structural: Option<Position>,
}

/// Changes that follow the metadata at a position.
type Delta = (Position, Vec<Arc<Change>>);

impl MetadataCopy {
    pub fn add(&mut self, delta: &Bytes) {
        self.deltas.take_if(|it| it.bytes_left < delta.len());
        if let Some(deltas) = &mut self.deltas {
            deltas.bytes_left -= delta.len();
            deltas.unsaved.push(delta.clone());
        }
    }

    /// Whether the disk lacks more than failovers, which is worth a write of its own.
    pub fn is_due(&self, cluster: &Cluster) -> bool {
        self.deltas.as_ref().is_none_or(|it| it.last_structural != last_structural(cluster))
    }

    /// What brings the copy up to date. `whole` keeps the encoded metadata for the other disks.
    pub fn take_saves(&mut self, cluster: &Cluster, whole: &mut Option<Bytes>) -> Vec<SavedState> {
        let last_structural = last_structural(cluster);
        if let Some(deltas) = &mut self.deltas {
            deltas.last_structural = last_structural;
            return deltas.unsaved.drain(..).map(SavedState::Delta).collect();
        }
        let encode = || hawser_format::encode(cluster, cluster.feature_level());
        let whole = whole.get_or_insert_with(encode).clone();
        let bytes_left = whole.len().max(LEAST_DELTA_BYTES);
        self.deltas = Some(Deltas { unsaved: Vec::new(), bytes_left, last_structural });
        vec![SavedState::Full(whole)]
    }
}

fn last_structural(cluster: &Cluster) -> Option<Position> {
    cluster.witness().map(|it| it.last_structural)
}

/// Encodes those of the `changes` that took the metadata from `before` to `cluster`.
pub fn encode_delta(before: Position, changes: &[Arc<Change>], cluster: &Cluster) -> Option<Bytes> {
    let new = changes.iter().filter(|change| change.position.index > before.index);
    let delta: Delta = (before, new.cloned().collect());
    (cluster.keeps_history() && !delta.1.is_empty())
        .then(|| hawser_format::encode(&delta, cluster.feature_level()))
}

/// The metadata that a disk has kept, as far as its pieces follow one another.
pub fn decode(pieces: &[Bytes]) -> Option<Cluster> {
    let (whole, deltas) = pieces.split_first()?;
    let mut cluster: Cluster = hawser_format::decode(whole).ok()?;
    for delta in deltas {
        let delta = hawser_format::decode::<Delta>(delta).ok();
        let Some((_, changes)) = delta.filter(|it| it.0 == cluster.position) else { break };
        for change in changes {
            change.records.iter().for_each(|record| cluster.apply(record));
            cluster.reach(change.position);
        }
    }
    Some(cluster)
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{EVIDENCE_LEVEL, Record};

    use super::*;

    #[test]
    fn deltas_whose_whole_a_full_disk_has_given_up_are_no_copy() {
        for (term, index) in (0..5).flat_map(|term| (0..300).map(move |index| (term, index))) {
            let (position, records) =
                (Position { term, index: index + 1 }, vec![Record::FeatureLevel(EVIDENCE_LEVEL)]);
            let delta: Delta =
                (Position { term, index }, vec![Change { position, records }.into()]);
            assert!(decode(&[hawser_format::encode(&delta, EVIDENCE_LEVEL)]).is_none());
        }
    }
}
