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

mod index;

use bytes::Bytes;
use hawser_format::FeatureLevel;
use hawser_model::ProducerId;

pub use self::index::Index;
use super::Producer;

/// Bounds the step that moves hashes to disk, at about the cost of halving the largest table.
const MOST_BYTES_PER_RUN: usize = 4 << 20;

type Hash = [u8; 4];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Archive {
    /// For each page, the hashes of its producers' ids: four bytes each, big-endian and sorted.
    /// Empty for an index page, and for a page that the index covers.
    pub(super) hashes: Vec<Bytes>,
    pub(super) index: Index,
}

impl Archive {
    pub fn pages(&self) -> u32 {
        self.hashes.len() as u32
    }

    /// The memory that [`Self::move_hashes`] can free.
    pub fn memory_bytes(&self) -> usize {
        self.hashes.iter().skip(self.index.end() as usize).map(Bytes::len).sum()
    }

    /// Adds a page, and returns its number and its body.
    pub fn add(&mut self, producers: Vec<Producer>) -> (u32, Bytes) {
        self.hashes.push(hashes_of(&producers));
        (self.pages() - 1, hawser_format::encode(&producers, FeatureLevel::OLDEST))
    }

    /// Moves the oldest hashes from memory to new index pages of about `page_entries`, and returns
    /// their numbers and bodies. Memory must have some.
    pub fn move_hashes(&mut self, page_entries: usize) -> Vec<(u32, Bytes)> {
        let (first, mut bytes) = (self.pages(), 0);
        let oldest = self.hashes[self.index.end() as usize..].iter_mut().map_while(|hashes| {
            let has_room = bytes < MOST_BYTES_PER_RUN;
            bytes += hashes.len();
            has_room.then(|| std::mem::take(hashes))
        });
        let pages = self.index.add(&Vec::from_iter(oldest), first, page_entries);
        self.hashes.extend(pages.iter().map(|_| Bytes::new()));
        pages
    }

    /// The pages that may have this producer, newest first, among those that the index does not cover.
    pub fn candidates(&self, id: ProducerId) -> impl Iterator<Item = u32> {
        let (wanted, numbers) = (hash(id), (self.index.end()..self.pages()).rev());
        numbers.filter(move |&it| {
            self.hashes[it as usize].as_chunks().0.binary_search(&wanted).is_ok()
        })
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
    fn without_its_index_pages_every_page_of_a_run_is_read() {
        let (archive, _) = with_two_runs();
        assert_eq!(listed(&archive, &vec![Archive::given_up_page(); 9], 99), [6, 1, 0]);
    }
}
