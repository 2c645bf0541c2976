//! The layout of a large checkpoint, in which what has not changed keeps its place, and so need not be written.
//!
//! Nearly all of a large catalog is old segments and journal files. Both are numbered in the order of their
//! making, and change or go in about that order. So those of neighbouring numbers are encoded together, as a
//! *chunk*. The *root* follows the last chunk, and has the rest of the catalog.
//!
//! # Invariant
//!
//! A checkpoint says where its chunks are, so it is read without any earlier one. The places that the writer
//! remembers affect only how many blocks differ.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hawser_format::{FeatureLevel, Unreadable};
use hawser_model::{Offset, ReplicaId};

use super::{ENVELOPE_BYTES, Stored};
use crate::catalog::{Contents, Punched};
use crate::folder::Label;
use crate::name::JournalId;
use crate::options::Options;
use crate::segment::Segment;

const FIRST_LEVEL: FeatureLevel = FeatureLevel::new(6);
/// The position of the root follows the envelope.
const ROOT_POSITION: Range<usize> = ENVELOPE_BYTES..ENVELOPE_BYTES + 8;

/// Where the chunks of the last checkpoint lie.
#[derive(Clone, Default)]
pub struct Places(Arc<BTreeMap<Key, Range<usize>>>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    Files(u64),
    Segments(u64),
}

struct Root {
    /// With no segments and no sealed files.
    stored: Stored,
    /// The position and the size of each.
    chunks: Vec<(u64, u64)>,
}

#[derive(Default)]
struct Chunk {
    extents: Vec<Extent>,
    sealed: Vec<(JournalId, u64)>,
    punched: Vec<(JournalId, Punched)>,
}

struct Extent {
    replica_id: ReplicaId,
    segment: Segment,
    /// `None` if it is all of the segment.
    offsets: Option<(Offset, Offset)>,
}

hawser_format::schema! {
    struct Root { 0 stored: Stored, 1 chunks: Vec<(u64, u64)> }
    struct Chunk { 0 extents: Vec<Extent>, 1 sealed: Vec<(JournalId, u64)>, 2 punched: Vec<(JournalId, Punched)> }
    fixed Extent { replica_id: ReplicaId, segment: Segment, offsets: Option<(Offset, Offset)> }
}

/// How many numbers a chunk has. Its room is counted in units of as many bytes.
#[derive(Clone, Copy)]
pub struct Chunking(u64);

impl Chunking {
    pub fn of(options: &Options) -> Self {
        Self(options.large_catalog_items())
    }

    /// The checkpoint, with zeros for its envelope. `None` if the catalog has too little for this layout to
    /// pay, or its level does not know it.
    pub(super) fn encode(
        self,
        name: (u64, Label),
        contents: &Contents,
        earlier: &Places,
    ) -> Option<(Vec<u8>, Places)> {
        if contents.level < FIRST_LEVEL || contents.items() < self.0 {
            return None;
        }
        let chunks = encode_chunks(contents, self.0);
        let places = earlier.for_chunks(&chunks, self.0 as usize);
        let end = places.0.values().map(|it| it.end).fold(ROOT_POSITION.end, Ord::max);

        let mut rest =
            Contents { sealed: Arc::default(), punched: Arc::default(), ..contents.clone() };
        rest.logs.values_mut().for_each(|log| log.history = Default::default());
        let listed = places.0.values().map(|it| (it.start as u64, it.len() as u64)).collect();
        let root =
            hawser_format::encode(&Root { stored: (name, rest), chunks: listed }, contents.level);
        let mut bytes = vec![0; end + root.len()];
        bytes[ROOT_POSITION].copy_from_slice(&(end as u64).to_le_bytes());
        bytes[end..].copy_from_slice(&root);
        chunks.into_iter().for_each(|(key, it)| bytes[places.0[&key].clone()].copy_from_slice(&it));
        Some((bytes, places))
    }
}

impl Places {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A chunk stays where it is if it still fits the units that it had, and any other takes the first gap that does. One that lies
    /// beyond twice what they all need moves too, so that a checkpoint shrinks with its catalog.
    fn for_chunks(&self, chunks: &BTreeMap<Key, Bytes>, unit_bytes: usize) -> Self {
        let room = |size: usize| size.next_multiple_of(unit_bytes);
        let most = ROOT_POSITION.end + 2 * chunks.values().map(|it| room(it.len())).sum::<usize>();
        let stays = |key, chunk: &Bytes| {
            let place =
                self.0.get(key).filter(|it| chunk.len() <= room(it.len()) && it.end <= most)?;
            Some(place.start..place.start + chunk.len())
        };
        let mut places = BTreeMap::from_iter(
            chunks.iter().filter_map(|(key, it)| Some((*key, stays(key, it)?))),
        );
        let mut taken =
            BTreeMap::from_iter(places.values().map(|it| (it.start, it.start + room(it.len()))));
        for (&key, chunk) in chunks {
            places.entry(key).or_insert_with(|| {
                let mut start = ROOT_POSITION.end;
                for (&next, &end) in &taken {
                    if start + chunk.len() <= next {
                        break;
                    }
                    start = end;
                }
                taken.insert(start, start + room(chunk.len()));
                start..start + chunk.len()
            });
        }
        Self(Arc::new(places))
    }
}

fn encode_chunks(contents: &Contents, numbers: u64) -> BTreeMap<Key, Bytes> {
    let (mut extents, mut files) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Chunk>::new());
    for (&replica_id, log) in &contents.logs {
        for (offsets, segment) in log.history.extents(Offset::ZERO..Offset::MAX) {
            extents.entry(segment.id.0 / numbers).or_default().push((replica_id, offsets, segment));
        }
    }
    for (&id, &end) in contents.sealed.iter() {
        files.entry(id.0 / numbers).or_default().sealed.push((id, end));
    }
    for (&id, &punched) in contents.punched.iter() {
        files.entry(id.0 / numbers).or_default().punched.push((id, punched));
    }
    let extent = |(replica_id, offsets, &segment): (_, Range<_>, &Segment)| {
        let offsets = (offsets != segment.range()).then_some((offsets.start, offsets.end));
        Extent { replica_id, segment, offsets }
    };
    let segments = extents.into_iter().map(|(number, extents)| {
        let extents = extents.into_iter().map(extent).collect();
        (Key::Segments(number), Chunk { extents, ..Chunk::default() })
    });
    let chunks = files.into_iter().map(|(number, it)| (Key::Files(number), it)).chain(segments);
    chunks.map(|(key, it)| (key, hawser_format::encode(&it, contents.level))).collect()
}

/// `whole` includes the envelope. `None` if its parts do not fit together.
pub fn decode(whole: &[u8]) -> Result<Option<Stored>, Unreadable> {
    let position =
        whole.get(ROOT_POSITION).and_then(|it| Some(u64::from_le_bytes(*it.first_chunk()?)));
    let from = |position: u64| whole.get(usize::try_from(position).ok()?..);
    let Some(root) = position.and_then(from) else { return Ok(None) };
    let Root { stored: (name, mut contents), mut chunks } = hawser_format::decode(root)?;
    chunks.sort_unstable();
    let mut reached = 0;
    for (position, size) in chunks {
        let bytes = from(position).and_then(|it| it.get(..usize::try_from(size).ok()?));
        let Some(bytes) = bytes.filter(|_| position >= reached) else { return Ok(None) };
        reached = position + size;
        let Chunk { extents, sealed, punched } = hawser_format::decode(bytes)?;
        Arc::make_mut(&mut contents.sealed).extend(sealed);
        Arc::make_mut(&mut contents.punched).extend(punched);
        for Extent { replica_id, segment, offsets } in extents {
            let Some(log) = contents.logs.get_mut(&replica_id) else { return Ok(None) };
            log.history.restore(offsets.map_or(segment.range(), |it| it.0..it.1), segment);
        }
    }
    Ok(Some((name, contents)))
}

#[cfg(test)]
mod tests;
