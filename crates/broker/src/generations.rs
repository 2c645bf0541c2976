//! A map of bounded size, for what a broker remembers outside its logs.

use std::collections::BTreeMap;

use hawser_model::{Instant, PartitionId, ProducerEpoch, ProducerId};

/// At least this many keys are remembered, and at most twice as many.
const GENERATION: usize = 100_000;

pub type Writer = (PartitionId, ProducerId, ProducerEpoch);

pub struct Generations<V, K = Writer> {
    recent: BTreeMap<K, V>,
    older: BTreeMap<K, V>,
    recent_since: Option<Instant>,
    /// A key that is missing may have been [renewed](Self::renew) until then.
    pub forgotten_at: Option<Instant>,
}

impl<V, K> Default for Generations<V, K> {
    fn default() -> Self {
        let (recent, older, recent_since, forgotten_at) = Default::default();
        Self { recent, older, recent_since, forgotten_at }
    }
}

impl<V, K: Ord> Generations<V, K> {
    pub fn get(&mut self, key: K) -> Option<&mut V> {
        self.recent.get_mut(&key).or_else(|| self.older.get_mut(&key))
    }

    pub fn peek(&self, key: K) -> Option<&V> {
        self.recent.get(&key).or_else(|| self.older.get(&key))
    }

    pub fn insert(&mut self, key: K, value: V) {
        if self.recent.len() == GENERATION {
            self.older = std::mem::take(&mut self.recent);
        }
        self.recent.insert(key, value);
    }

    /// The key's value, or else `new`. Either now counts as the latest.
    pub fn renew(&mut self, key: K, new: V, now: Instant) -> &mut V {
        let value = self.older.remove(&key).unwrap_or(new);
        if self.recent.len() == GENERATION && !self.recent.contains_key(&key) {
            self.older = std::mem::take(&mut self.recent);
            self.forgotten_at = self.recent_since.replace(now);
        }
        self.recent.entry(key).or_insert(value)
    }
}
