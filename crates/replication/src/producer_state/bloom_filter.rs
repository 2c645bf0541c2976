//! A set of producer ids in a fixed space.
//!
//! # Invariant
//!
//! An id that was inserted is always found. Of the others, about 1% are found too after 200,000
//! insertions, and more as it fills. It is saved to disk, so its hash must never change.

use bytes::Bytes;
use hawser_format::{Format, Reader, Shape, Unreadable, Writer};
use hawser_model::ProducerId;

/// 2^21 bits are 256 KiB.
const INDEX_BITS: u32 = 21;
const BYTES: usize = (1 << INDEX_BITS) / 8;
const PROBES: usize = 4;
const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Debug)]
pub struct BloomFilter(Vec<u8>);

impl BloomFilter {
    pub fn may_contain(&self, id: ProducerId) -> bool {
        probes(id).into_iter().all(|bit| self.0[bit / 8] & 1 << (bit % 8) != 0)
    }
}

impl Format for BloomFilter {
    const SHAPE: Shape = Shape::Bytes(Some(BYTES));

    fn write(&self, to: &mut Writer) {
        Bytes::copy_from_slice(&self.0).write(to);
    }

    fn read(from: &mut Reader) -> Result<Self, Unreadable> {
        let bits = Bytes::read(from)?;
        (bits.len() == BYTES).then(|| Self(bits.into())).ok_or(Unreadable::Malformed)
    }
}

fn probes(id: ProducerId) -> [usize; PROBES] {
    let mut hash = id.get();
    std::array::from_fn(|_| {
        hash = (hash ^ hash >> 32).wrapping_mul(GOLDEN_RATIO);
        (hash >> (u64::BITS - INDEX_BITS)) as usize
    })
}
