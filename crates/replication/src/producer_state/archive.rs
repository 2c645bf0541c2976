//! The archive: expired and idle producers, kept on disk for as long as their partition exists.
//!
//! # Invariant
//!
//! A producer leaves the table only in the write that saves it in a *page*, with its epoch, its
//! sequence and its last five batches. Pages are only ever added, so a later page has a producer's
//! later state. Memory keeps a 32-bit hash of each id, to tell which pages may have it.
//!
//! A producer that comes back starts a new entry in the table, on every replica alike. Only a leader
//! reads pages.

use bytes::Bytes;
use hawser_model::ProducerId;
use hawser_storage::PAGES_SINCE;

use super::Producer;

/// For each page, the hashes of its producers' ids: four bytes each, big-endian and sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Archive(Vec<Bytes>);

hawser_format::schema! { newtype Archive(Vec<Bytes>) }

impl Archive {
    pub fn pages(&self) -> u32 {
        self.0.len() as u32
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }

    /// Adds a page, and returns its number and its body.
    pub fn add(&mut self, producers: Vec<Producer>) -> (u32, Bytes) {
        self.0.push(index_of(&producers));
        (self.pages() - 1, hawser_format::encode(&producers, PAGES_SINCE))
    }

    /// The pages that may have this producer, newest first.
    pub fn candidates(&self, id: ProducerId) -> impl Iterator<Item = u32> {
        let (wanted, numbers) = (hash(id), (0..self.pages()).rev());
        numbers.filter(move |&it| self.0[it as usize].as_chunks().0.binary_search(&wanted).is_ok())
    }

    /// What a replica keeps in place of a page that no replica could give it.
    pub fn given_up_page() -> Bytes {
        hawser_format::encode(&Vec::<Producer>::new(), PAGES_SINCE)
    }

    /// `None` unless `body` is that page.
    pub fn decode(&self, number: u32, body: &[u8]) -> Option<Vec<Producer>> {
        let producers: Vec<Producer> = hawser_format::decode(body).ok()?;
        (*self.0.get(number as usize)? == index_of(&producers)).then_some(producers)
    }
}

fn index_of(producers: &[Producer]) -> Bytes {
    let mut hashes: Vec<_> = producers.iter().map(|producer| hash(producer.id)).collect();
    hashes.sort_unstable();
    hashes.into_flattened().into()
}

/// It is saved, so it must never change. A collision costs only the read of a page.
fn hash(id: ProducerId) -> [u8; 4] {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    ((id.get().wrapping_mul(GOLDEN_RATIO) >> 32) as u32).to_be_bytes()
}
