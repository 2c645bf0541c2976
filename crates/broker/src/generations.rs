//! A map of bounded size, for what a leader remembers about producers outside its logs.

use std::collections::BTreeMap;

use hawser_model::{PartitionId, ProducerEpoch, ProducerId};

/// At least this many producers are remembered, and at most twice as many.
const GENERATION: usize = 100_000;

pub type Writer = (PartitionId, ProducerId, ProducerEpoch);

pub struct Generations<V> {
    recent: BTreeMap<Writer, V>,
    older: BTreeMap<Writer, V>,
}

impl<V> Default for Generations<V> {
    fn default() -> Self {
        Self { recent: BTreeMap::new(), older: BTreeMap::new() }
    }
}

impl<V> Generations<V> {
    pub fn get(&mut self, writer: Writer) -> Option<&mut V> {
        self.recent.get_mut(&writer).or_else(|| self.older.get_mut(&writer))
    }

    pub fn insert(&mut self, writer: Writer, value: V) {
        if self.recent.len() == GENERATION {
            self.older = std::mem::take(&mut self.recent);
        }
        self.recent.insert(writer, value);
    }
}
