//! The archive: expired and idle producers, kept on disk for as long as their partition exists.
//!
//! # Invariant
//!
//! A producer leaves the table only in the write that saves it in a *page*, with its epoch, its
//! sequence and its last five batches. Pages are only ever added, so a later page has a producer's
//! later state. Memory keeps a 32-bit hash of each id, to tell which pages may have it. If memory is
//! short, the oldest hashes move to an [`Index`] on disk.
//!
//! A producer that comes back starts a new entry in the table, on every replica alike. Only a leader
//! reads pages.

mod filters;
mod index;

use std::mem::take;

use bytes::Bytes;
use hawser_format::FeatureLevel;
use hawser_model::ProducerId;

use self::filters::Filters;
pub use self::index::Index;
use super::Producer;

/// Bounds the step that moves hashes to disk, at about the cost of halving the largest table.
const MOST_HASHES_PER_RUN: usize = 1 << 20;

type Hash = [u8; 4];

#[derive(Clone, Debug, Default)]
pub struct Archive {
    /// For each page, the hashes of its producers' ids: four bytes each, big-endian and sorted.
    /// Empty for an index page, and for a page that the index covers.
    hashes: Vec<Bytes>,
    index: Index,
    filters: Filters,
}

impl PartialEq for Archive {
    fn eq(&self, other: &Self) -> bool {
        (&self.hashes, &self.index) == (&other.hashes, &other.index)
    }
}

impl Eq for Archive {}

impl Archive {
    pub(super) fn restore(hashes: Vec<Bytes>, index: Index) -> Self {
        let mut filters = Filters::default();
        let in_memory = (0..).zip(&hashes).skip(index.end() as usize);
        in_memory.for_each(|(page, hashes)| filters.add(page, hashes.as_chunks().0));
        Self { hashes, index, filters }
    }

    /// What [`Self::restore`] takes.
    pub(super) fn to_saved(&self) -> (Vec<Bytes>, Index) {
        (self.hashes.clone(), self.index.clone())
    }

    pub fn pages(&self) -> u32 {
        self.hashes.len() as u32
    }

    /// The memory that [`Self::move_hashes`] can free.
    pub fn memory_bytes(&self) -> usize {
        self.filters.memory_bytes()
    }

    /// Adds a page, and returns its number and its body.
    pub fn add(&mut self, producers: Vec<Producer>) -> (u32, Bytes) {
        let hashes = hashes_of(&producers);
        self.filters.add(self.pages(), hashes.as_chunks().0);
        self.hashes.push(hashes);
        (self.pages() - 1, hawser_format::encode(&producers, FeatureLevel::OLDEST))
    }

    /// Moves the oldest hashes from memory to new index pages of about `page_entries`, and returns
    /// their numbers and bodies. Memory must have some.
    pub fn move_hashes(&mut self, page_entries: usize) -> Vec<(u32, Bytes)> {
        let (first, mut end, mut count) = (self.pages(), self.index.end(), 0);
        for hashes in Vec::from_iter(self.filters.sizes()) {
            if count > 0 && count + hashes > MOST_HASHES_PER_RUN {
                break;
            }
            (end, count) = (self.filters.remove_oldest(), count + hashes);
        }
        // Index pages have no hashes, and belong to the run that reaches them.
        end += self.hashes[end as usize..].iter().take_while(|it| it.is_empty()).count() as u32;
        let oldest = self.hashes[self.index.end() as usize..end as usize].iter_mut().map(take);
        let pages = self.index.add(&Vec::from_iter(oldest), first, page_entries);
        self.hashes.extend(pages.iter().map(|_| Bytes::new()));
        pages
    }

    /// The pages that may have this producer, newest first, among those that the index does not cover.
    pub fn candidates(&self, id: ProducerId) -> impl Iterator<Item = u32> {
        let wanted = hash(id);
        self.filters.pages_with(wanted).filter(move |&it| has(&self.hashes[it as usize], wanted))
    }

    /// The newest index page before the page `before` that may list this producer.
    pub fn next_index_page(&self, id: ProducerId, before: u32) -> Option<u32> {
        self.index.next_page(hash(id), before)
    }

    /// Returns what tells which pages may have a producer, going by this index page. `None` if it is
    /// a page of producers.
    pub fn open_index(&self, number: u32, body: &[u8]) -> Option<impl Fn(ProducerId) -> Vec<u32>> {
        let pages_with = self.index.is_index_page(number).then(|| self.index.open(number, body))?;
        Some(move |id| pages_with(hash(id)))
    }

    pub fn is_page(&self, number: u32, body: &[u8]) -> bool {
        match self.index.is_index_page(number) {
            true => self.index.matches(number, body),
            false => self.decode(number, body).is_some(),
        }
    }

    /// What a replica keeps in place of a page that no replica could give it.
    pub fn given_up_page() -> Bytes {
        hawser_format::encode(&Vec::<Producer>::new(), FeatureLevel::OLDEST)
    }

    /// `None` unless `body` is that page of producers.
    pub fn decode(&self, number: u32, body: &[u8]) -> Option<Vec<Producer>> {
        let producers: Vec<Producer> = hawser_format::decode(body).ok()?;
        let hashes = hashes_of(&producers);
        let is_that_page = match number < self.index.end() {
            true => self.index.matches(number, &hashes),
            false => *self.hashes.get(number as usize)? == hashes,
        };
        is_that_page.then_some(producers)
    }
}

/// Hashes are spread evenly, so the search begins around where this one is to be expected.
fn has(hashes: &[u8], wanted: Hash) -> bool {
    const REACH: usize = 128;
    let all: &[Hash] = hashes.as_chunks().0;
    let expected = ((u64::from(u32::from_be_bytes(wanted)) * all.len() as u64) >> 32) as usize;
    let near = &all[expected.saturating_sub(REACH)..all.len().min(expected + REACH)];
    let is_near = near.first() <= Some(&wanted) && Some(&wanted) <= near.last();
    (if is_near { near } else { all }).binary_search(&wanted).is_ok()
}

fn hashes_of(producers: &[Producer]) -> Bytes {
    let mut hashes: Vec<_> = producers.iter().map(|producer| hash(producer.id)).collect();
    hashes.sort_unstable();
    hashes.into_flattened().into()
}

/// It is saved, so it must never change. A collision costs only the read of a page.
fn hash(id: ProducerId) -> Hash {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    ((id.family().get().wrapping_mul(GOLDEN_RATIO) >> 32) as u32).to_be_bytes()
}

#[cfg(test)]
mod tests {
    use hawser_model::ProducerEpoch;
    use hawser_protocol::batch::Stamp;

    use super::*;

    fn producers(ids: std::ops::Range<u64>) -> Vec<Producer> {
        let stamp = |id| Stamp { id, epoch: ProducerEpoch::new(0), sequence: None };
        ids.map(ProducerId::new).map(stamp).map(Producer::new).collect()
    }

    /// The pages that the index has for this id.
    fn listed(archive: &Archive, bodies: &[Bytes], id: u64) -> Vec<u32> {
        let (id, mut before, mut pages) = (ProducerId::new(id), u32::MAX, Vec::new());
        while let Some(page) = archive.next_index_page(id, before) {
            pages.extend(archive.open_index(page, &bodies[page as usize]).unwrap()(id));
            before = page;
        }
        pages
    }

    /// Pages 0 and 1 have the index pages 2 to 5, and page 6 has 7 and 8.
    fn with_two_runs() -> (Archive, Vec<Bytes>) {
        let (mut archive, mut pages) = (Archive::default(), Vec::new());
        pages.extend([0..20, 10..30].map(|ids| archive.add(producers(ids))));
        pages.extend(archive.move_hashes(10));
        pages.push(archive.add(producers(15..35)));
        pages.extend(archive.move_hashes(10));
        (archive, pages.into_iter().map(|(_, body)| body).collect())
    }

    #[test]
    fn the_index_lists_every_page_of_a_producer_newest_first() {
        let (archive, bodies) = with_two_runs();
        assert_eq!((archive.memory_bytes(), archive.pages()), (0, 9));
        for id in 0..40 {
            let pages = [(6, 15..35), (1, 10..30), (0, 0..20)].into_iter();
            let expected = Vec::from_iter(pages.filter(|it| it.1.contains(&id)).map(|it| it.0));
            assert_eq!(listed(&archive, &bodies, id), expected);
        }
        for (number, body) in (0..).zip(&bodies) {
            assert!(archive.is_page(number, body) && !archive.is_page(number, &[]));
            assert!(!archive.is_page((number + 1) % 9, body));
        }
    }

    #[test]
    fn each_producer_is_found_in_its_pages_after_a_restart_too() {
        let (mut archive, _) = with_two_runs();
        let pages = [0..3000, 2000..9000, 9000..9001]
            .map(|ids| (archive.add(producers(ids.clone())).0, ids));
        let (hashes, index) = archive.to_saved();
        let restored = Archive::restore(hashes, index);
        assert_eq!(restored.memory_bytes(), archive.memory_bytes());
        for id in 0..10_000 {
            let expected = pages.iter().rev().filter(|it| it.1.contains(&id)).map(|it| it.0);
            for archive in [&archive, &restored] {
                assert!(archive.candidates(ProducerId::new(id)).eq(expected.clone()));
            }
        }
    }

    #[test]
    fn without_its_index_pages_every_page_of_a_run_is_read() {
        let (archive, _) = with_two_runs();
        assert_eq!(listed(&archive, &vec![Archive::given_up_page(); 9], 99), [6, 1, 0]);
    }
}
