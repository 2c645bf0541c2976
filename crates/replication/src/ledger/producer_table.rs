//! All of a partition's producers, packed tightly.
//!
//! # Invariant
//!
//! `index` finds every entry by its id, and `changed` lists once each entry that has changed
//! since it was last saved.
//!
//! The entries lie in one vector that grows by an eighth at a time. An ordinary hash map would
//! leave up to half of its room empty, and at 24 million entries that is gigabytes.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use hawser_model::ProducerId;
use hawser_protocol::batch::BatchHeader;
use rustc_hash::FxBuildHasher;

use super::Producer;

#[derive(Debug, Default)]
pub struct ProducerTable {
    entries: Vec<Producer>,
    index: HashTable<u32>,
    is_changed: Vec<bool>,
    changed: Vec<u32>,
}

impl ProducerTable {
    pub fn all(&self) -> &[Producer] {
        &self.entries
    }

    pub fn get(&self, id: ProducerId) -> Option<&Producer> {
        Some(&self.entries[self.place_of(id)?])
    }

    pub fn changed_count(&self) -> usize {
        self.changed.len()
    }

    pub fn apply(&mut self, batch: &BatchHeader) {
        let Some(stamp) = batch.contents.producer else { return };
        let place = self.place_of(stamp.id).unwrap_or_else(|| self.push(Producer::new(stamp)));
        self.entries[place].apply(stamp, batch);
        if !std::mem::replace(&mut self.is_changed[place], true) {
            self.changed.push(place as u32);
        }
    }

    pub fn take_changed(&mut self) -> Vec<Producer> {
        let take = |place: u32| {
            self.is_changed[place as usize] = false;
            self.entries[place as usize]
        };
        std::mem::take(&mut self.changed).into_iter().map(take).collect()
    }

    pub fn restore(&mut self, saved: Vec<Producer>) {
        self.entries.reserve_exact(saved.len().saturating_sub(self.entries.len()));
        for producer in saved {
            let place = self.place_of(producer.id).unwrap_or_else(|| self.push(producer));
            self.entries[place] = producer;
        }
    }

    /// Returns the greatest id removed. If there is one, the next save must be a full one.
    pub fn remove_where(&mut self, condemned: impl Fn(&Producer) -> bool) -> Option<ProducerId> {
        let greatest = self.entries.iter().filter(|p| condemned(p)).map(|p| p.id).max()?;
        let mut survivors = std::mem::take(self).entries;
        survivors.retain(|producer| !condemned(producer));
        self.restore(survivors);
        Some(greatest)
    }

    fn place_of(&self, id: ProducerId) -> Option<usize> {
        let found = self.index.find(hash(id), |&place| self.entries[place as usize].id == id);
        found.map(|&place| place as usize)
    }

    fn push(&mut self, producer: Producer) -> usize {
        let place = self.entries.len();
        if place == self.entries.capacity() {
            self.entries.reserve_exact(place / 8 + 1);
        }
        self.entries.push(producer);
        self.is_changed.push(false);
        let rehash = |&place: &u32| hash(self.entries[place as usize].id);
        self.index.insert_unique(hash(producer.id), place as u32, rehash);
        place
    }
}

fn hash(id: ProducerId) -> u64 {
    FxBuildHasher.hash_one(id)
}
