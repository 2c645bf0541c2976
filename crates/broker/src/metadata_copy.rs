//! One disk's copy of the cluster's metadata, from which the controllers can recover what they have
//! lost: the whole, and then deltas until those have outgrown it.
//!
//! # Invariant
//!
//! A disk has one save under way at a time, and is given a delta only if it has all before it.

use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use hawser_model::Instant;
use hawser_model::metadata::{Change, Cluster, Position, Record, Witness};
use hawser_storage::{MetadataChange, MetadataOutcome, SavedMetadata, WholeMetadata};

/// The whole is saved again once the deltas have outgrown both it and this.
const LEAST_DELTA_BYTES: usize = 64 << 10;
/// About what a partition takes in the whole.
const PARTITION_BYTES: usize = 80;
/// How long a disk that had no space for a save is given no other.
const RETRY_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct MetadataCopy {
    /// Whether the disk is one of those that are kept up to date.
    is_kept: bool,
    /// Whether the disk may have a copy, however old.
    pub has_file: bool,
    /// The last save of this disk session that is durable.
    pub stored: Option<Witness>,
    saving_since: Option<Instant>,
    /// `None` if the next save must be of the whole.
    deltas: Option<Deltas>,
    lacks_space_until: Instant,
}

struct Deltas {
    unsaved: Vec<Bytes>,
    bytes: usize,
    /// The whole that they follow, until that is saved.
    saving: Option<WholeMetadata>,
    /// An estimate until then.
    whole_bytes: usize,
}

impl Deltas {
    fn have_outgrown(&self, times: usize) -> bool {
        self.bytes > times * self.whole_bytes.max(LEAST_DELTA_BYTES)
    }
}

/// Changes that follow the metadata at a position.
type Delta = (Position, Vec<Arc<Change>>);

impl MetadataCopy {
    pub fn is_kept(&self) -> bool {
        self.is_kept
    }

    pub fn set_kept(&mut self, is_kept: bool) {
        self.is_kept = is_kept;
        self.deltas.take_if(|_| !is_kept);
    }

    pub fn lacks_space(&self, now: Instant) -> bool {
        now < self.lacks_space_until
    }

    /// How long the save that is under way has taken.
    pub fn backlog(&self, now: Instant) -> Duration {
        self.saving_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Notes a change of the metadata. `None`, or an empty delta, if it must be saved as a whole.
    pub fn follow(&mut self, delta: Option<&Bytes>) {
        self.deltas.take_if(|it| delta.is_none_or(Bytes::is_empty) || it.have_outgrown(2));
        if let Some((deltas, delta)) = self.deltas.as_mut().zip(delta) {
            deltas.bytes += delta.len();
            deltas.unsaved.push(delta.clone());
        }
    }

    pub fn is_saving_whole(&self) -> bool {
        self.deltas.as_ref().is_some_and(|it| it.saving.is_some())
    }

    /// Brings the copy up to date, if it is short of `due`. `whole` keeps the metadata for the other
    /// disk. The two take turns to save it, where they can, since writes wait for either.
    pub fn begin_save(
        &mut self,
        cluster: &Cluster,
        due: Position,
        whole: &mut Option<WholeMetadata>,
        has_turn: bool,
        now: Instant,
    ) -> Option<MetadataChange> {
        let witness = cluster.witness()?;
        let is_due = self.stored.is_none_or(|it| it.position < due);
        if !is_due || self.saving_since.is_some() || self.lacks_space(now) {
            return None;
        }
        (self.saving_since, self.has_file) = (Some(now), true);
        if let Some(deltas) = self.deltas.as_mut().filter(|it| !has_turn || !it.have_outgrown(1)) {
            let pieces = std::mem::take(&mut deltas.unsaved);
            return Some(MetadataChange::Append(SavedMetadata { witness, pieces }));
        }
        let whole = whole.get_or_insert_with(|| {
            let cluster = cluster.clone();
            let encode = move || hawser_format::encode(&cluster, cluster.feature_level());
            Arc::new(LazyLock::new(Box::new(encode)))
        });
        let saving = Some(Arc::clone(whole));
        let whole_bytes = cluster.topics().map(|it| it.partitions.len() * PARTITION_BYTES).sum();
        self.deltas = Some(Deltas { unsaved: Vec::new(), bytes: 0, saving, whole_bytes });
        Some(MetadataChange::Replace(witness, Arc::clone(whole)))
    }

    pub fn take_outcome(&mut self, outcome: MetadataOutcome, now: Instant) {
        self.saving_since.take_if(|_| outcome != MetadataOutcome::Corrupt);
        match outcome {
            MetadataOutcome::Saved(witness) => {
                if let Some(deltas) = &mut self.deltas
                    && let Some(whole) = deltas.saving.take()
                {
                    deltas.whole_bytes = whole.len();
                }
                return self.stored = Some(witness);
            }
            MetadataOutcome::NoSpace => self.lacks_space_until = now + RETRY_AFTER,
            MetadataOutcome::Gone | MetadataOutcome::Corrupt => self.stored = None,
        }
        self.deltas = None;
    }

    /// Gives up a copy that is not kept, once those that are have reached `kept`.
    pub fn remove_if_behind(&mut self, kept: Position) -> Option<MetadataChange> {
        let is_behind = self.stored.is_none_or(|it| it.position <= kept);
        (self.has_file && is_behind && self.saving_since.is_none()).then(|| {
            (self.has_file, self.stored) = (false, None);
            MetadataChange::Remove
        })
    }
}

/// Encodes those of the `changes` that took the metadata from `before` to `cluster`. It is empty if they
/// remove a mirror, since no delta takes that one's secrets out of a file.
pub fn encode_delta(before: Position, changes: &[Arc<Change>], cluster: &Cluster) -> Option<Bytes> {
    let new = changes.iter().filter(|change| change.position.index > before.index);
    let delta: Delta = (before, new.cloned().collect());
    if delta.1.iter().flat_map(|it| &it.records).any(|it| matches!(it, Record::RemoveMirror(_))) {
        return Some(Bytes::new());
    }
    (!delta.1.is_empty()).then(|| hawser_format::encode(&delta, cluster.feature_level()))
}

/// The copy that a disk had when it was opened. It is decoded only if the controllers ask for it.
#[derive(Debug)]
pub struct FoundCopy {
    saved: SavedMetadata,
    decoded: OnceLock<Option<Arc<Cluster>>>,
}

impl FoundCopy {
    pub fn new(saved: SavedMetadata) -> Self {
        Self { saved, decoded: OnceLock::new() }
    }

    pub fn witness(&self) -> Witness {
        self.saved.witness
    }

    /// `None` if another release wrote it, at a feature level that this one lacks.
    pub fn decode(&self) -> Option<Arc<Cluster>> {
        self.decoded.get_or_init(|| decode(&self.saved.pieces).map(Arc::new)).clone()
    }
}

fn decode(pieces: &[Bytes]) -> Option<Cluster> {
    let (whole, deltas) = pieces.split_first()?;
    let mut cluster: Cluster = hawser_format::decode(whole).ok()?;
    for delta in deltas {
        let (after, changes) = hawser_format::decode::<Delta>(delta).ok()?;
        assert_eq!(after, cluster.position, "a copy of the metadata lacks a change");
        for change in changes {
            change.records.iter().for_each(|record| cluster.apply(record));
            cluster.reach(change.position);
        }
    }
    Some(cluster)
}
