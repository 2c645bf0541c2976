//! Finds the records that a later one with the same key supersedes, in bounded memory and linear time.
//!
//! A map holds each key's latest offset. Whenever it is full it is *spilled* to a scratch file, in
//! buckets by key. Each bucket is then read back by itself, so that all of a key's offsets meet.
//!
//! # Invariant
//!
//! An offset counts as superseded only if its key has been noted at a greater one. No byte of the
//! scratch file is believed without a checksum that has stayed in memory.

use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut};
use hawser_model::{Map, Offset};
use roaring::RoaringTreemap;
use siphasher::sip128::SipHasher13;

use crate::checksum::long_checksum;
use crate::folder::Folder;
use crate::frame::Key;
use crate::fs::Access;
use crate::name::Name;
use crate::reserve::Grant;

/// A bucket fits the map while the log has at most this many times as many keys as that holds.
const BUCKETS: usize = 256;
const ENTRY_BYTES: usize = 24;

/// Stands for a key. It is keyed with the disk's secret, so that no client can make two collide.
type Digest = (u64, u64);

pub struct Keys {
    digester: SipHasher13,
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
        let digester = SipHasher13::new_with_keys(first, second);
        Self { digester, latest: Map::default(), superseded: RoaringTreemap::new(), spill: None }
    }

    pub fn in_memory(&self) -> usize {
        self.latest.len()
    }

    /// Records may be noted in any order.
    pub fn note<'a>(&mut self, keys: impl Iterator<Item = (&'a [u8], Offset)>) {
        let digests = Vec::from_iter(keys.map(|(key, at)| (self.digester.hash(key).as_u64(), at)));
        self.insert(digests.into_iter());
    }

    /// For a record that has been noted. Any spill must have been read back.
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
    pub fn has_later(&self, key: &[u8], offset: Offset) -> bool {
        !self.latest.is_empty()
            && self.latest.get(&self.digester.hash(key).as_u64()).is_some_and(|&at| at > offset)
    }

    /// The map is far larger than the processor's cache. With no other work between its lookups, their
    /// misses overlap.
    fn insert(&mut self, entries: impl ExactSizeIterator<Item = (Digest, Offset)>) {
        let mut superseded = Vec::with_capacity(entries.len());
        for (digest, offset) in entries {
            let latest = self.latest.entry(digest).or_insert(offset);
            if *latest != offset {
                superseded.push(offset.min(*latest).get());
                *latest = offset.max(*latest);
            }
        }
        self.superseded.extend(superseded);
    }

    /// Moves the map to the scratch file, and returns how many bytes that wrote.
    pub fn spill(&mut self, folder: &Folder, grant: Grant) -> io::Result<u64> {
        let spill = self.spill.as_mut().expect("the file has been named");
        let mut ends = [0; BUCKETS];
        self.latest.keys().for_each(|digest| ends[bucket_of(digest)] += ENTRY_BYTES);
        let mut total = 0;
        let starts = ends.map(|bytes| {
            total += bytes;
            total - bytes
        });
        let (mut run, mut ends) = (vec![0; total], starts);
        for (digest, offset) in self.latest.drain() {
            let end = &mut ends[bucket_of(&digest)];
            let mut entry = &mut run[*end..];
            [digest.0, digest.1, offset.get()].into_iter().for_each(|word| entry.put_u64_le(word));
            *end += ENTRY_BYTES;
        }
        let write = || folder.write(spill.name, spill.bytes, &run);
        folder.reserve.spend(grant, total as u64, write)?;
        for ((pieces, start), end) in spill.buckets.iter_mut().zip(starts).zip(ends) {
            let place = spill.bytes + start as u64..spill.bytes + end as u64;
            pieces.extend((start < end).then(|| (place, long_checksum(&run[start..end]))));
        }
        spill.bytes += total as u64;
        Ok(total as u64)
    }

    /// Reads buckets back until that has taken `wanted_bytes`, and returns how many it took. `None`
    /// if the file is damaged. The map must have been spilled.
    pub fn read_back(&mut self, folder: &Folder, wanted_bytes: u64) -> io::Result<Option<u64>> {
        let name = self.spill.as_ref().expect("there has been a spill").name;
        let Some(file) = folder.open(name, Access::Buffered)? else { return Ok(None) };
        let (mut read_bytes, mut piece) = (0, Vec::new());
        // A map that is no larger than a bucket stays in the processor's cache.
        self.latest = Map::default();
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
                self.insert(piece.chunks_exact(ENTRY_BYTES).map(|mut entry| {
                    ((entry.get_u64_le(), entry.get_u64_le()), Offset::new(entry.get_u64_le()))
                }));
                read_bytes += piece.len() as u64;
            }
            self.latest.clear();
        }
        Ok(Some(read_bytes))
    }
}

fn bucket_of(digest: &Digest) -> usize {
    digest.0 as usize % BUCKETS
}
