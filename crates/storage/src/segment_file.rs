//! Writes a segment's own file, for sorting, backfill and compaction alike.
//!
//! The file has no index. Its frames can be found from any position, and they ascend by offset and
//! by the greatest timestamp so far, so a reader bisects the file itself.
//!
//! # Invariant
//!
//! The catalog learns of bytes in the file only once they are durable. Whatever lies beyond those
//! is never read, and is overwritten by the next append.

use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use hawser_model::{ReplicaId, Timestamp};
use hawser_protocol::batch::{Batch, BatchHeader};

use crate::folder::Folder;
use crate::frame::{self, MOST_HEADER_BYTES, Salt};
use crate::fs::{Access, BLOCK, BLOCK_BYTES, File};
use crate::name::Name;
use crate::record::Entry;
use crate::reserve::Grant;
use crate::segment::{Origin, Segment, Sorted};

const LEAST_DIRECT_BYTES: u64 = 256 << 10;

/// Writes and fsyncs batches at the end of the file, and returns its new state.
pub fn append(
    folder: &Folder,
    grant: Grant,
    replica_id: ReplicaId,
    segment: &Segment,
    batches: &[Batch],
) -> io::Result<Sorted> {
    let (name, position) = (segment.name(replica_id), segment.sorted.bytes);
    let (frames, sorted) = encode(folder.salt(name), segment, batches);
    if !frames.is_empty() {
        // Consumers that lag are likely to read what has just been sorted, but not old history.
        let is_cached = segment.origin == Origin::Append;
        let write = |file: &dyn File| match is_cached {
            true => file.write_at(position, &frames),
            false => write_past_cache(folder, (name, file), position, &frames, LEAST_DIRECT_BYTES),
        };
        let write = || folder.write_with(name, position, write);
        let file = folder.reserve.spend(grant, frames.len() as u64, write)?;
        if !is_cached {
            file.release(position..sorted.bytes);
        }
    }
    Ok(sorted)
}

/// Writes what [`encode`] has made, or a part of it. Only its ends go through the page cache, by
/// `file`, unless it is under `least_bytes`: that is better written together with others.
pub fn write_past_cache(
    folder: &Folder,
    (name, file): (Name, &dyn File),
    start: u64,
    frames: &[u8],
    least_bytes: u64,
) -> io::Result<()> {
    let end = start + frames.len() as u64;
    let blocks = start.next_multiple_of(BLOCK)..end / BLOCK * BLOCK;
    let direct = match blocks.start + least_bytes <= blocks.end {
        true => folder.open(name, Access::Direct)?,
        false => None,
    };
    let Some(direct) = direct else { return file.write_at(start, frames) };
    let write = |file: &dyn File, part: Range<u64>| {
        let bytes = &frames[(part.start - start) as usize..(part.end - start) as usize];
        if bytes.is_empty() { Ok(()) } else { file.write_at(part.start, bytes) }
    };
    write(file, start..blocks.start)?;
    write(&*direct, blocks.clone())?;
    write(file, blocks.end..end)
}

/// The frames that continue the file, and its state with them. They lie in memory as they will in the
/// file's blocks, as direct I/O demands.
pub fn encode(salt: Salt, segment: &Segment, batches: &[Batch]) -> (Bytes, Sorted) {
    let (position, mut sorted) = (segment.sorted.bytes, segment.sorted);
    let most_bytes: usize = batches.iter().map(|batch| MOST_HEADER_BYTES + batch.body.len()).sum();
    let mut frames = BytesMut::with_capacity(BLOCK_BYTES + most_bytes);
    let skip = (position as usize).wrapping_sub(frames.as_ptr().addr()) % BLOCK_BYTES;
    frames.put_bytes(0, skip);
    frames.advance(skip);
    for Batch { header, body } in batches {
        let time = header.contents.max_timestamp;
        sorted.greatest_time = sorted.greatest_time.max(time);
        let entry = Entry::Sorted(*header, sorted.greatest_time.get().abs_diff(time.get()));
        sorted.bytes = frame::encode(salt, position, &entry, body, &mut frames).end;
        sorted.end = header.end();
    }
    (frames.freeze(), sorted)
}

/// The greatest timestamp in the file up to and including a batch, from its [`Entry::Sorted`].
pub fn greatest_time_through(header: &BatchHeader, time_lead: u64) -> Timestamp {
    Timestamp::new(header.contents.max_timestamp.get().saturating_add_unsigned(time_lead))
}
