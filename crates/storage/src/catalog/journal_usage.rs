//! Which segments point into old journal files, and how much of those files is no longer needed.

use std::collections::BTreeMap;

use hawser_model::ReplicaId;

use super::Catalog;
use crate::name::FileId;
use crate::volume::Generation;

#[derive(Default)]
pub struct JournalUsage {
    generations: BTreeMap<Generation, GenerationUsage>,
}

/// The segments that point into one generation of journal files, and how much of it they use.
#[derive(Default)]
pub struct GenerationUsage {
    pub segments: Vec<(ReplicaId, FileId)>,
    pointed_bytes: u64,
    kept_bytes: u64,
}

impl JournalUsage {
    pub fn of(catalog: &Catalog) -> Self {
        let mut generations = BTreeMap::<_, GenerationUsage>::new();
        for (&replica_id, log) in catalog.logs() {
            for (generation, segment) in log.history.pointer_segments() {
                let generation_usage = generations.entry(generation).or_default();
                generation_usage.segments.push((replica_id, segment.id));
                generation_usage.pointed_bytes += segment.pointed_bytes;
            }
        }
        for (volume, file) in catalog.shelf.files() {
            generations.entry(volume.generation()).and_modify(|it| it.kept_bytes += file.bytes);
        }
        Self { generations }
    }

    pub fn is_empty(&self) -> bool {
        self.generations.is_empty()
    }

    pub fn needs(&self, generation: Generation) -> bool {
        self.generations.contains_key(&generation)
    }

    pub fn kept_bytes(&self) -> u64 {
        self.generations.values().map(|it| it.kept_bytes).sum()
    }

    pub fn wasted_bytes(&self) -> u64 {
        self.generations.values().map(GenerationUsage::wasted_bytes).sum()
    }

    /// Oldest first.
    pub fn generations(&self) -> &BTreeMap<Generation, GenerationUsage> {
        &self.generations
    }

    pub fn most_wasteful(&self) -> Option<&GenerationUsage> {
        self.generations.values().rev().max_by_key(|it| it.wasted_bytes())
    }
}

impl GenerationUsage {
    fn wasted_bytes(&self) -> u64 {
        self.kept_bytes.saturating_sub(self.pointed_bytes)
    }
}
