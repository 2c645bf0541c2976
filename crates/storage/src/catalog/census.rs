//! Who points into the journal, and how much of what it keeps for them is waste.

use std::collections::BTreeMap;

use hawser_model::ReplicaId;

use super::Catalog;
use crate::name::FileId;
use crate::volume::Generation;

#[derive(Default)]
pub struct Census {
    generations: BTreeMap<Generation, Tenancy>,
}

/// The use that is made of one generation.
#[derive(Default)]
pub struct Tenancy {
    pub segments: Vec<(ReplicaId, FileId)>,
    pointed_bytes: u64,
    kept_bytes: u64,
}

impl Census {
    pub fn of(catalog: &Catalog) -> Self {
        let mut generations = BTreeMap::<_, Tenancy>::new();
        for (&replica_id, log) in catalog.logs() {
            for (generation, segment) in log.history.pointer_segments() {
                let tenancy = generations.entry(generation).or_default();
                tenancy.segments.push((replica_id, segment.id));
                tenancy.pointed_bytes += segment.pointed_bytes;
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
        self.generations.values().map(Tenancy::wasted_bytes).sum()
    }

    /// Oldest first.
    pub fn generations(&self) -> &BTreeMap<Generation, Tenancy> {
        &self.generations
    }

    pub fn most_wasteful(&self) -> Option<&Tenancy> {
        self.generations.values().rev().max_by_key(|it| it.wasted_bytes())
    }
}

impl Tenancy {
    fn wasted_bytes(&self) -> u64 {
        self.kept_bytes.saturating_sub(self.pointed_bytes)
    }
}
