//! The index of one journal file: where each replica's batches are in it.
//!
//! A group commit puts each replica's batches side by side, so the index lists *runs* of them. Its
//! file begins with a directory of the replicas, and then has one frame of runs for each.
//!
//! # Invariant
//!
//! An index lists every batch of its journal file, whether committed, truncated or deleted since.
//! It follows from that file alone, so it can always be rebuilt.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use hawser_format::FeatureLevel;
use hawser_model::{Offset, ReplicaId, Timestamp};
use hawser_protocol::batch::BatchHeader;

use crate::frame::{self, BARE_HEADER_BYTES, Salt, Scanner, Stretch};
use crate::name::JournalId;
use crate::record::Entry;
use crate::segment::Unsorted;

/// A replica's id (8) and the position of its frame (8). The size is fixed so that the directory can
/// be bisected without being decoded.
const DIRECTORY_ENTRY_BYTES: usize = 16;

/// Batches of one replica, with consecutive offsets, in consecutive frames.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub stretch: Stretch,
    pub greatest_time: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Index {
    /// Each replica's runs, by position.
    pub runs: BTreeMap<ReplicaId, Vec<Run>>,
}

/// The first frame of an index's file.
#[derive(Clone)]
pub struct Directory(Arc<[u8]>);

/// A run, relative to the one before it, which keeps the numbers short.
pub struct StoredRun {
    skipped_bytes: u64,
    bytes: u64,
    skipped_offsets: i64,
    offsets: u64,
    later_by: i64,
}

hawser_format::schema! {
    fixed StoredRun { skipped_bytes: u64, bytes: u64, skipped_offsets: i64, offsets: u64, later_by: i64 }
}

impl Run {
    pub fn of_batch(header: &BatchHeader, frame: Range<u64>) -> Self {
        let stretch = Stretch { bytes: frame, offsets: header.base..header.end() };
        Self { stretch, greatest_time: header.contents.max_timestamp }
    }

    /// Those of a replica's runs in one journal file that may hold this part of a segment.
    pub fn within(runs: &[Self], file: JournalId, part: Unsorted) -> &[Self] {
        let runs = &runs[runs.partition_point(|it| file.at(it.stretch.bytes.end) <= part.first)..];
        &runs[..runs.partition_point(|it| file.at(it.stretch.bytes.start) <= part.last)]
    }

    pub fn bytes(&self) -> u64 {
        self.stretch.bytes.end - self.stretch.bytes.start
    }
}

impl Index {
    /// Whether a run of the replica has any of these bytes.
    pub fn lists(&self, replica_id: ReplicaId, bytes: &Range<u64>) -> bool {
        let runs = self.runs.get(&replica_id).map_or(&[][..], Vec::as_slice);
        let next = runs.get(runs.partition_point(|it| it.stretch.bytes.end <= bytes.start));
        next.is_some_and(|it| it.stretch.bytes.start < bytes.end)
    }

    /// Adds a batch, which lies after all the others. A run ends once it has `most_run_bytes`.
    pub fn add(&mut self, replica_id: ReplicaId, batch: Run, most_run_bytes: u64) {
        let (runs, new) = (self.runs.entry(replica_id).or_default(), &batch.stretch);
        match runs.last_mut() {
            Some(Run { stretch: Stretch { bytes, offsets }, greatest_time })
                if (bytes.end, offsets.end) == (new.bytes.start, new.offsets.start)
                    && new.bytes.end - bytes.start <= most_run_bytes =>
            {
                (bytes.end, offsets.end) = (new.bytes.end, new.offsets.end);
                *greatest_time = batch.greatest_time.max(*greatest_time);
            }
            _ => runs.push(batch),
        }
    }

    pub fn encode(&self, salt: Salt) -> BytesMut {
        let first = (BARE_HEADER_BYTES + self.runs.len() * DIRECTORY_ENTRY_BYTES) as u64;
        let (mut directory, mut frames) = (Vec::new(), BytesMut::new());
        for (replica_id, runs) in &self.runs {
            let body = encode_runs(runs);
            directory.put_u64_le(replica_id.get());
            directory
                .put_u64_le(frame::encode(salt, first, &Entry::Bare, &body, &mut frames).start);
        }
        let mut file = BytesMut::with_capacity(first as usize + frames.len());
        frame::encode(salt, 0, &Entry::Bare, &directory, &mut file);
        file.put(frames);
        file
    }

    /// `None` if the index is corrupt.
    pub fn read(scanner: &mut Scanner) -> io::Result<Option<Self>> {
        let Some(directory) = Directory::read(scanner)? else { return Ok(None) };
        let mut runs = BTreeMap::new();
        for (replica_id, position) in directory.entries().iter().map(decode_entry) {
            let Some(found) = read_runs(scanner, position)? else { return Ok(None) };
            runs.insert(replica_id, found);
        }
        Ok(Some(Self { runs }))
    }
}

impl Directory {
    /// `None` if it is corrupt.
    pub fn read(scanner: &mut Scanner) -> io::Result<Option<Self>> {
        Ok(scanner.bare_at(0)?.map(|(entries, _)| Self(Arc::from(&entries[..]))))
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Where the frame with the replica's runs is, if it has any.
    pub fn find(&self, replica_id: ReplicaId) -> Option<u64> {
        let found = self.entries().binary_search_by_key(&replica_id, |it| decode_entry(it).0);
        Some(decode_entry(&self.entries()[found.ok()?]).1)
    }

    fn entries(&self) -> &[[u8; DIRECTORY_ENTRY_BYTES]] {
        self.0.as_chunks().0
    }
}

fn decode_entry(entry: &[u8; DIRECTORY_ENTRY_BYTES]) -> (ReplicaId, u64) {
    let mut fields = &entry[..];
    (ReplicaId::new(fields.get_u64_le()), fields.get_u64_le())
}

/// The runs in the frame at this position. `None` if that is corrupt.
pub fn read_runs(scanner: &mut Scanner, position: u64) -> io::Result<Option<Vec<Run>>> {
    Ok(scanner.bare_at(position)?.and_then(|(body, _)| decode_runs(&body)))
}

fn encode_runs(runs: &[Run]) -> Bytes {
    let (mut byte, mut offset, mut time) = (0, 0, 0);
    let stored = runs.iter().map(|Run { stretch: Stretch { bytes, offsets }, greatest_time }| {
        let stored = StoredRun {
            skipped_bytes: bytes.start - byte,
            bytes: bytes.end - bytes.start,
            skipped_offsets: offsets.start.get().wrapping_sub(offset).cast_signed(),
            offsets: offsets.end - offsets.start,
            later_by: greatest_time.get().wrapping_sub(time),
        };
        (byte, offset, time) = (bytes.end, offsets.end.get(), greatest_time.get());
        stored
    });
    hawser_format::encode(&Vec::from_iter(stored), FeatureLevel::OLDEST)
}

fn decode_runs(body: &[u8]) -> Option<Vec<Run>> {
    let (mut byte, mut offset, mut time) = (0_u64, 0_u64, 0_i64);
    let runs = hawser_format::decode::<Vec<StoredRun>>(body).ok()?.into_iter().map(|stored| {
        let start = byte.checked_add(stored.skipped_bytes)?;
        let base = offset.wrapping_add_signed(stored.skipped_offsets);
        (byte, offset) = (start.checked_add(stored.bytes)?, base.checked_add(stored.offsets)?);
        time = time.wrapping_add(stored.later_by);
        let offsets = Offset::new(base)..Offset::new(offset);
        let stretch = Stretch { bytes: start..byte, offsets };
        let is_empty = stretch.bytes.is_empty() || stretch.offsets.is_empty();
        (!is_empty).then_some(Run { stretch, greatest_time: Timestamp::new(time) })
    });
    runs.collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_stored_format_has_not_changed() {
        hawser_golden::check::<Vec<super::StoredRun>>("index-runs");
    }
}
