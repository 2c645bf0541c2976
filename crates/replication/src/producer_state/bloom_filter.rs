//! A set of producer ids in a fixed space.
//!
//! # Invariant
//!
//! An id that was inserted is always found. Of the others, about 1% are found too after 200,000
//! insertions, and more as it fills. It is saved to disk, so its hash must never change.

use hawser_model::ProducerId;
use serde::{Deserialize, Serialize};

/// 2^21 bits are 256 KiB.
const INDEX_BITS: u32 = 21;
const PROBES: usize = 4;
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BloomFilter(Vec<u8>);

impl BloomFilter {
    pub fn of(ids: impl Iterator<Item = ProducerId>) -> Self {
        let mut filter = Self(vec![0; (1 << INDEX_BITS) / 8]);
        ids.for_each(|id| filter.insert(id));
        filter
    }

    pub fn insert(&mut self, id: ProducerId) {
        probes(id).into_iter().for_each(|bit| self.0[bit / 8] |= 1 << (bit % 8));
    }

    pub fn may_contain(&self, id: ProducerId) -> bool {
        probes(id).into_iter().all(|bit| self.0[bit / 8] & 1 << (bit % 8) != 0)
    }
}

fn probes(id: ProducerId) -> [usize; PROBES] {
    let mut hash = id.get();
    std::array::from_fn(|_| {
        hash = (hash ^ hash >> 32).wrapping_mul(GOLDEN_RATIO);
        (hash >> (u64::BITS - INDEX_BITS)) as usize
    })
}
