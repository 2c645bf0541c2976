//! The part of the archive's index that has left memory.
//!
//! The hashes of consecutive pages are moved together, as a *run*. They are divided by hash among
//! further pages of the archive, so a lookup reads one *index page* of each run.
//!
//! # Invariant
//!
//! Runs cover the oldest pages, in order and without a gap. An index page that is lost costs only
//! time, since all the pages of its run are then read.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use hawser_format::FeatureLevel;

use super::Hash;

/// An entry of an index page: a hash, and the big-endian number of a page that has it.
type Entry = [Hash; 2];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Index {
    runs: Vec<Run>,
    /// For each index page, a checksum of its body. For each page in a run, one of its hashes.
    checksums: BTreeMap<u32, u32>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Run {
    /// The pages that it covers. Those that are an earlier run's index pages have no hashes.
    pages: Range<u32>,
    index_pages: Range<u32>,
}

hawser_format::schema! {
    struct Index { 0 runs: Vec<Run>, 1 checksums: BTreeMap<u32, u32> }
    struct Run { 0 pages: Range<u32>, 1 index_pages: Range<u32> }
}

impl Index {
    /// The first page that no run covers.
    pub fn end(&self) -> u32 {
        self.runs.last().map_or(0, |run| run.pages.end)
    }

    /// Adds a run with the hashes of the pages from [`Self::end`] on, in index pages of about
    /// `page_entries` that are numbered from `first`. Returns their numbers and bodies.
    pub fn add(&mut self, hashes: &[Bytes], first: u32, page_entries: usize) -> Vec<(u32, Bytes)> {
        let pages = self.end()..self.end() + hashes.len() as u32;
        let count = hashes.iter().map(|it| it.len() / size_of::<Hash>()).sum::<usize>();
        let run = Run { pages, index_pages: first..first + count.div_ceil(page_entries) as u32 };
        let mut entries = vec![Vec::<Entry>::new(); run.index_pages.len()];
        for (page, hashes) in run.pages.clone().zip(hashes) {
            self.checksums.entry(page).or_insert_with(|| checksum(hashes));
            for &hash in hashes.as_chunks().0 {
                entries[(run.index_page(hash) - first) as usize].push([hash, page.to_be_bytes()]);
            }
        }
        let encode = |mut entries: Vec<Entry>| {
            entries.sort_unstable();
            let entries = Bytes::from(entries.into_flattened().into_flattened());
            hawser_format::encode(&entries, FeatureLevel::OLDEST)
        };
        let bodies = Vec::from_iter(run.index_pages.clone().zip(entries.into_iter().map(encode)));
        self.checksums.extend(bodies.iter().map(|(number, body)| (*number, checksum(body))));
        self.runs.push(run);
        bodies
    }

    /// The newest index page before the page `before` that may list this hash.
    pub fn next_page(&self, hash: Hash, before: u32) -> Option<u32> {
        let earlier = self.runs.partition_point(|run| run.index_pages.end <= before);
        self.runs[..earlier].last().map(|run| run.index_page(hash))
    }

    pub fn is_index_page(&self, number: u32) -> bool {
        self.run_of(number).is_some()
    }

    /// Whether these are the body of that index page, or the hashes of that page of producers.
    pub fn matches(&self, number: u32, bytes: &[u8]) -> bool {
        self.checksums.get(&number) == Some(&checksum(bytes))
    }

    /// Returns what tells, for a hash, which pages of this index page's run may have it, newest first.
    pub fn open(&self, number: u32, body: &[u8]) -> impl Fn(Hash) -> Vec<u32> {
        let intact = self.matches(number, body).then(|| hawser_format::decode::<Bytes>(body).ok());
        let entries = intact.flatten();
        let pages = self.run_of(number).map_or(0..0, |run| run.pages.clone());
        move |hash| {
            let Some(entries) = &entries else {
                return pages.clone().rev().filter(|&it| !self.is_index_page(it)).collect();
            };
            let entries: &[Entry] = entries.as_chunks().0.as_chunks().0;
            let up_to = &entries[..entries.partition_point(|it| it[0] <= hash)];
            let found = up_to.iter().rev().take_while(|it| it[0] == hash);
            found.map(|it| u32::from_be_bytes(it[1])).collect()
        }
    }

    fn run_of(&self, index_page: u32) -> Option<&Run> {
        let run = self.runs.get(self.runs.partition_point(|it| it.index_pages.end <= index_page));
        run.filter(|run| run.index_pages.contains(&index_page))
    }
}

impl Run {
    fn index_page(&self, hash: Hash) -> u32 {
        let share = (u64::from(u32::from_be_bytes(hash)) * self.index_pages.len() as u64) >> 32;
        self.index_pages.start + share as u32
    }
}

/// The disk has checked the bytes, so this only tells a page from a missing one, or from another
/// replica's. It is saved, so it must never change.
fn checksum(bytes: &[u8]) -> u32 {
    bytes.iter().fold(1, |sum: u32, &byte| sum.wrapping_mul(0x0100_0193) ^ u32::from(byte))
}
