//! Finds the records that a later one with the same key supersedes, in bounded memory and linear time.
//!
//! Keys are listed in buckets, each so small that a map of it stays in the processor's cache. Now and
//! then each is *merged*, which leaves one entry for a key. If memory is full even so, the buckets are
//! *spilled* to a scratch file. Each is then read back by itself, so that all of a key's offsets meet.
//!
//! # Invariant
//!
//! An offset counts as superseded only if its key has been noted at a greater one. No byte of the
//! scratch file is believed without a checksum that has stayed in memory.

use std::io;
use std::ops::Range;

use bytes::Buf;
use hawser_model::{Map, Offset};
use roaring::RoaringTreemap;
use siphasher::sip128::SipHasher13;

use crate::checksum::long_checksum;
use crate::folder::Folder;
use crate::frame::Key;
use crate::fs::Access;
use crate::name::Name;
use crate::reserve::Grant;

/// A bucket fits in memory while the log has at most this many times as many keys as that holds.
const BUCKETS: usize = 256;
const ENTRY_BYTES: usize = 24;
/// The buckets are merged whenever they have doubled, from this many entries on.
const LEAST_MERGED: usize = 64 << 10;

/// Stands for a key. It is keyed with the disk's secret, so that no client can make two collide.
type Digest = (u64, u64);
type Entry = (Digest, Offset);

pub struct Keys {
    digester: SipHasher13,
    buckets: Vec<Vec<Entry>>,
    /// How many entries those have, and had after the last merge.
    entries: usize,
    merged_entries: usize,
    /// Whether so many keys differ that merging makes too little room.
    pub is_full: bool,
    /// Takes the place of the buckets once a key is looked up.
    latest: Map<Digest, Offset>,
    superseded: RoaringTreemap,
    pub spill: Option<Spill>,
}

/// The scratch file. It is named as a segment that nothing refers to, so recovery removes it.
pub struct Spill {
    pub name: Name,
    bytes: u64,
    /// For each bucket that has yet to be read back: where its pieces lie, and their checksums.
    buckets: Vec<Vec<(Range<u64>, u64)>>,
}

impl Spill {
    pub fn new(name: Name) -> Self {
        Self { name, bytes: 0, buckets: vec![Vec::new(); BUCKETS] }
    }

    pub fn is_read_back(&self) -> bool {
        self.buckets.is_empty()
    }
}

impl Keys {
    pub fn new(Key { secret: [first, second] }: Key) -> Self {
        Self {
            digester: SipHasher13::new_with_keys(first, second),
            buckets: vec![Vec::new(); BUCKETS],
            entries: 0,
            merged_entries: 0,
            is_full: false,
            latest: Map::default(),
            superseded: RoaringTreemap::new(),
            spill: None,
        }
    }

    pub fn in_memory(&self) -> usize {
        self.entries
    }

    /// Records may be noted in any order. Memory is to hold about `most` entries.
    pub fn note<'a>(&mut self, keys: impl Iterator<Item = (&'a [u8], Offset)>, most: usize) {
        for (key, offset) in keys {
            let digest = self.digester.hash(key).as_u64();
            self.buckets[digest.0 as usize % BUCKETS].push((digest, offset));
            self.entries += 1;
        }
        let has_doubled = self.entries >= LEAST_MERGED.max(2 * self.merged_entries);
        if self.entries >= most.max(1) {
            self.merge();
            self.is_full = self.entries >= most - most / 4;
        } else if has_doubled && self.spill.is_none() {
            self.merge();
        }
    }

    /// Finds what is superseded among the records that have been noted since the last spill.
    pub fn merge(&mut self) {
        if self.entries == self.merged_entries {
            return;
        }
        let mut latest = Map::default();
        for bucket in &mut self.buckets {
            insert(&mut latest, &mut self.superseded, bucket.drain(..));
            bucket.extend(latest.drain());
        }
        self.entries = self.buckets.iter().map(Vec::len).sum();
        self.merged_entries = self.entries;
    }

    /// For a record that has been noted and merged. Any spill must have been read back.
    pub fn is_superseded(&self, offset: Offset) -> bool {
        self.superseded.contains(offset.get())
    }

    /// The first offset from this one on that is not a superseded record's.
    pub fn next_not_superseded(&self, from: Offset) -> Offset {
        let mut superseded = self.superseded.iter();
        superseded.advance_to(from.get());
        from + superseded.zip(from.get()..).take_while(|(found, next)| found == next).count() as u64
    }

    /// For a record that has not been noted. After a spill there must be none.
    pub fn has_later(&mut self, key: &[u8], offset: Offset) -> bool {
        if self.entries > 0 {
            self.merge();
            self.latest.reserve(self.entries);
            self.latest.extend(self.buckets.drain(..).flatten());
            (self.entries, self.merged_entries) = (0, 0);
        }
        !self.latest.is_empty()
            && self.latest.get(&self.digester.hash(key).as_u64()).is_some_and(|&at| at > offset)
    }

    /// Moves the buckets to the scratch file, and returns how many bytes that wrote.
    pub fn spill(&mut self, folder: &Folder, grant: Grant) -> io::Result<u64> {
        let spill = self.spill.as_mut().expect("the file has been named");
        let mut run = Vec::with_capacity(self.entries * ENTRY_BYTES);
        for (digest, offset) in self.buckets.iter().flatten() {
            let words = [digest.0, digest.1, offset.get()].map(u64::to_le_bytes);
            run.extend_from_slice(words.as_flattened());
        }
        let write = || folder.write(spill.name, spill.bytes, &run);
        folder.reserve.spend(grant, run.len() as u64, write)?;
        let mut rest = &run[..];
        for (pieces, bucket) in spill.buckets.iter_mut().zip(&mut self.buckets) {
            let piece = rest.split_off(..bucket.len() * ENTRY_BYTES).expect("the run has them all");
            let place = spill.bytes..spill.bytes + piece.len() as u64;
            spill.bytes = place.end;
            pieces.extend((!piece.is_empty()).then(|| (place, long_checksum(piece))));
            bucket.clear();
        }
        (self.entries, self.merged_entries, self.is_full) = (0, 0, false);
        Ok(run.len() as u64)
    }

    /// Reads buckets back until that has taken `wanted_bytes`, and returns how many it took. `None`
    /// if the file is damaged. All must have been spilled.
    pub fn read_back(&mut self, folder: &Folder, wanted_bytes: u64) -> io::Result<Option<u64>> {
        let name = self.spill.as_ref().expect("there has been a spill").name;
        let Some(file) = folder.open(name, Access::Buffered)? else { return Ok(None) };
        let (mut read_bytes, mut piece) = (0, Vec::new());
        let mut latest = Map::default();
        self.buckets.clear();
        while read_bytes < wanted_bytes
            && let Some(pieces) = self.spill.as_mut().and_then(|it| it.buckets.pop())
        {
            pieces.iter().for_each(|(place, _)| file.prefetch(place.clone()));
            for (place, checksum) in pieces {
                piece.resize((place.end - place.start) as usize, 0);
                if file.read_at(place.start, &mut piece)? < piece.len()
                    || long_checksum(&piece) != checksum
                {
                    return Ok(None);
                }
                let entries = piece.chunks_exact(ENTRY_BYTES).map(|mut entry| {
                    ((entry.get_u64_le(), entry.get_u64_le()), Offset::new(entry.get_u64_le()))
                });
                insert(&mut latest, &mut self.superseded, entries);
                read_bytes += piece.len() as u64;
            }
            latest.clear();
        }
        Ok(Some(read_bytes))
    }
}

fn insert(
    latest: &mut Map<Digest, Offset>,
    superseded: &mut RoaringTreemap,
    entries: impl Iterator<Item = Entry>,
) {
    for (digest, offset) in entries {
        let latest = latest.entry(digest).or_insert(offset);
        if *latest != offset {
            superseded.insert(offset.min(*latest).get());
            *latest = offset.max(*latest);
        }
    }
}
