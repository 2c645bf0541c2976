//! Bloom filters over the hashes in memory, so that a new producer is searched for in hardly any page.
//!
//! Each filter covers consecutive pages. The newest takes further pages until it is full, and the next
//! is as large as all before it, up to [`MOST_HASHES`]. So none is ever rebuilt to grow, and twelve
//! million producers have about twenty. A lookup reads one cache line of each.
//!
//! # Invariant
//!
//! A page that has a hash is among [`Filters::pages_with`] it. The filters are never saved.

use std::ops::Range;

use super::Hash;

const MOST_HASHES: usize = 1 << 20;
/// That is 16 bits for each, at which a full filter errs for about one hash in 800.
const HASHES_PER_BLOCK: usize = 16;

/// A hash sets one bit in each word.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
struct Block([u32; 8]);

#[derive(Clone, Debug, Default)]
pub struct Filters {
    all: Vec<Filter>,
    /// Of the filters, and of the hashes that they cover.
    bytes: usize,
}

#[derive(Clone, Debug)]
struct Filter {
    pages: Range<u32>,
    hashes: usize,
    blocks: Box<[Block]>,
}

impl Filters {
    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    /// Pages must be added in order.
    pub fn add(&mut self, page: u32, hashes: &[Hash]) {
        if hashes.is_empty() {
            return;
        }
        let has_room = |it: &Filter| it.hashes + hashes.len() <= it.blocks.len() * HASHES_PER_BLOCK;
        if !self.all.last().is_some_and(has_room) {
            let so_far: usize = self.all.iter().map(|it| it.hashes).sum();
            let count = so_far.min(MOST_HASHES).max(hashes.len()).div_ceil(HASHES_PER_BLOCK);
            let blocks = vec![Block::default(); count].into();
            self.bytes += count * size_of::<Block>();
            self.all.push(Filter { pages: page..page, hashes: 0, blocks });
        }
        let filter = self.all.last_mut().expect("there is one by now");
        for &hash in hashes {
            let Block(words) = &mut filter.blocks[filter.block_of(hash)];
            words.iter_mut().zip(bits_of(hash)).for_each(|(word, bit)| *word |= bit);
        }
        (filter.pages.end, filter.hashes) = (page + 1, filter.hashes + hashes.len());
        self.bytes += size_of_val(hashes);
    }

    /// Forgets the oldest filter, and returns the end of its pages.
    pub fn remove_oldest(&mut self) -> u32 {
        let Filter { pages, hashes, blocks } = self.all.remove(0);
        self.bytes -= hashes * size_of::<Hash>() + size_of_val(&*blocks);
        pages.end
    }

    /// How many hashes each filter covers, oldest first.
    pub fn sizes(&self) -> impl Iterator<Item = usize> {
        self.all.iter().map(|it| it.hashes)
    }

    /// The pages that may have this hash, newest first.
    pub fn pages_with(&self, hash: Hash) -> impl Iterator<Item = u32> {
        let bits = bits_of(hash);
        let may_have = move |filter: &&Filter| {
            let Block(words) = filter.blocks[filter.block_of(hash)];
            words.iter().zip(bits).fold(0, |missing, (word, bit)| missing | (bit & !word)) == 0
        };
        self.all.iter().rev().filter(may_have).flat_map(|it| it.pages.clone().rev())
    }
}

impl Filter {
    /// A page's hashes are sorted, so they fill the blocks in order.
    fn block_of(&self, hash: Hash) -> usize {
        ((u64::from(u32::from_be_bytes(hash)) * self.blocks.len() as u64) >> 32) as usize
    }
}

fn bits_of(hash: Hash) -> [u32; 8] {
    const ODD: u64 = 0xd6e8_feb8_6659_fd93;
    let mixed = u64::from(u32::from_be_bytes(hash)).wrapping_mul(ODD);
    let mixed = (mixed ^ mixed >> 32).wrapping_mul(ODD);
    std::array::from_fn(|word| 1 << (mixed >> (59 - 5 * word) & 31))
}

#[cfg(test)]
mod tests {
    use hawser_model::ProducerId;

    use super::super::hash;
    use super::*;

    const PAGE: u64 = 8192;

    #[test]
    fn a_new_producer_is_searched_for_in_under_one_page_of_a_few_hundred() {
        let scattered = |it: u64| it.wrapping_mul(it).wrapping_mul(0x2545_f491_4f6c_dd1d) >> 8;
        for id in [|it| it, scattered] {
            let (mut filters, hash) = (Filters::default(), |it| hash(ProducerId::new(id(it))));
            for page in 0..300 {
                let hashes = Vec::from_iter((page * PAGE..(page + 1) * PAGE).map(hash));
                filters.add(page as u32, &hashes);
            }
            for old in (0..300 * PAGE).step_by(997) {
                assert!(filters.pages_with(hash(old)).any(|it| u64::from(it) == old / PAGE));
            }
            let searched = (300 * PAGE..310 * PAGE).flat_map(|it| filters.pages_with(hash(it)));
            assert!(searched.count() < 10 * PAGE as usize);
            assert!(filters.memory_bytes() < 7 * 300 * PAGE as usize);
        }
    }
}
