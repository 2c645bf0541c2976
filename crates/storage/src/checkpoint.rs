//! The checkpoint: the disk's label and catalog, stored in two identical files.
//!
//! # Invariant
//!
//! The files are overwritten one after the other, the one known to be intact last, so a crash
//! leaves at least one intact. Journal files are freed only when both are new, so either is enough to
//! recover from. If both are damaged, they are [repaired](repair) where that can be done.
//! Of a large checkpoint, which is laid out in [`chunks`], only the blocks are written that its file lacks.

mod chunks;
mod repair;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use hawser_format::Format;

pub use self::chunks::Chunking;
use self::chunks::Places;
use crate::catalog::Contents;
use crate::checksum::{checksum, long_checksum};
use crate::folder::Label;
use crate::fs::{Access, BLOCK_BYTES, File, FileSystem, if_found, unless_full};
use crate::name::CHECKPOINT_FILES;
use crate::opening::OpenError;

const TEMPORARY: &str = "checkpoint.draft";
const MAGIC: &[u8; 8] = b"HAWSERCK";
/// The version of the disk's fixed layouts. The envelope that holds it must never change.
const FORMAT_VERSION: u32 = 3;
/// The same layouts, but for a checkpoint in [`chunks`].
const CHUNKED_VERSION: u32 = 4;
/// Each block is written at least once in so many checkpoints, since the page cache hides damage to the device.
const REFRESHED_WITHIN: usize = 64;
/// A file is compared with its checkpoint in pieces of this size.
const COMPARED_BYTES: usize = 1 << 20;
/// The magic, the checksum of the rest, the version and the size of the contents.
const ENVELOPE_BYTES: usize = 24;
const CHECKED_FROM: usize = 12;
/// A long checksum of the envelope and its contents follows them, and is used only for repairs.
const TRAILER_BYTES: usize = 8;

/// The checkpoint's serial number, the label and the catalog.
pub type Stored = ((u64, Label), Contents);

#[derive(Clone, Default)]
pub struct CheckpointFiles {
    /// The index of a file that is known to be intact.
    intact: usize,
    /// Counts the checkpoints.
    serial: u64,
    places: Places,
    /// Whether this process has written both files in chunks. Only then does the device have what they show.
    may_compare: bool,
}

/// The contents of the newer intact checkpoint file.
pub struct Loaded {
    pub label: Label,
    pub contents: Contents,
    pub checkpoint_files: CheckpointFiles,
    pub bytes: Vec<u8>,
}

impl CheckpointFiles {
    /// Labels an empty disk, atomically.
    pub fn create(fs: &dyn FileSystem, label: &Label) -> io::Result<()> {
        let bytes = Self::default().encode(label, &Contents::of_new_disk());
        let temporary = fs.create(TEMPORARY, Access::Buffered)?;
        temporary.write_at(0, &bytes)?;
        temporary.sync()?;
        fs.sync_folder()?;
        fs.rename(TEMPORARY, CHECKPOINT_FILES[0])
    }

    /// Reads the newer intact checkpoint, and writes nothing. Returns `None` if neither file
    /// exists.
    pub fn load(fs: &dyn FileSystem) -> Result<Option<Loaded>, OpenError> {
        let copies = match read_copies(fs)? {
            [None, None] => return Ok(None),
            copies => copies.map(Option::unwrap_or_default),
        };
        let mut loaded = newest(&copies)?;
        if loaded.is_none() {
            tracing::warn!("both checkpoints of a disk are corrupt; trying to repair them");
            loaded = newest(&repair::repair(copies))?;
        }
        let failure = "both of its checkpoints are corrupt; `hawser disk dump` can salvage records";
        loaded.map(Some).ok_or_else(|| OpenError::Failed(failure.into()))
    }

    pub fn are_intact(fs: &dyn FileSystem) -> io::Result<bool> {
        Ok(read_copies(fs)?.iter().all(|copy| copy.as_deref().and_then(open_envelope).is_some()))
    }

    pub fn encode(&mut self, label: &Label, contents: &Contents) -> Vec<u8> {
        self.encode_in(None, label, contents)
    }

    /// With a `chunking` it may be laid out in [`chunks`], which takes up to twice the space.
    pub fn encode_in(
        &mut self,
        chunking: Option<Chunking>,
        label: &Label,
        contents: &Contents,
    ) -> Vec<u8> {
        self.serial += 1;
        let name = (self.serial, label.clone());
        let places = std::mem::take(&mut self.places);
        let chunked = chunking.and_then(|it| it.encode(name.clone(), contents, &places));
        let version = if chunked.is_some() { CHUNKED_VERSION } else { FORMAT_VERSION };
        let mut bytes = chunked
            .map(|(bytes, places)| {
                self.places = places;
                bytes
            })
            .unwrap_or_else(|| {
                let stored = hawser_format::encode_with(contents.level, 0, |to| {
                    to.begin_array(2);
                    name.write(to);
                    contents.write(to);
                });
                [&[0; ENVELOPE_BYTES], &stored[..]].concat()
            });
        let size = bytes.len() - ENVELOPE_BYTES;
        let mut checked = &mut bytes[CHECKED_FROM..];
        checked.put_u32_le(version);
        checked.put_u64_le(size as u64);
        let sum = checksum(&bytes[CHECKED_FROM..]);
        let mut front = &mut bytes[..];
        front.put_slice(MAGIC);
        front.put_u32_le(sum);
        with_trailer(bytes)
    }

    /// Returns how many bytes that took.
    pub fn write(&mut self, fs: &dyn FileSystem, bytes: &[u8]) -> io::Result<u64> {
        let (share, mut written) = (bytes.len().div_ceil(REFRESHED_WITHIN), 0);
        let start = self.serial as usize % REFRESHED_WITHIN * share;
        let refreshed = std::mem::take(&mut self.may_compare).then_some(start..start + share);
        for _ in CHECKPOINT_FILES {
            written += overwrite(fs, 1 - self.intact, bytes, refreshed.as_ref())?;
            self.intact = 1 - self.intact;
        }
        self.may_compare = !self.places.is_empty();
        Ok(written)
    }

    /// Makes both files equal to the one that was loaded, and durable. What was read may have been
    /// only in the page cache, and after a failed fsync not even on its way to the device, so it is
    /// written again.
    pub fn make_durable(&self, fs: &dyn FileSystem, loaded: &[u8]) -> io::Result<()> {
        fs.sync_folder()?;
        unless_full(overwrite(fs, self.intact, loaded, None).map(drop))?;
        unless_full(overwrite(fs, 1 - self.intact, loaded, None).map(drop))
    }
}

/// Overwrites in place, so that only growth takes space. If only a part is to be `refreshed`, the rest is written
/// only where it differs. Returns how much was written.
fn overwrite(
    fs: &dyn FileSystem,
    file_index: usize,
    bytes: &[u8],
    refreshed: Option<&Range<usize>>,
) -> io::Result<u64> {
    let existing = if_found(fs.open(CHECKPOINT_FILES[file_index], Access::Buffered))?;
    let is_new = existing.is_none();
    let file =
        existing.map_or_else(|| fs.create(CHECKPOINT_FILES[file_index], Access::Buffered), Ok)?;
    let (size, needed) = (file.size()?, bytes.len() as u64);
    let written = match refreshed {
        Some(refreshed) => write_differences(&*file, bytes, refreshed)?,
        None => file.write_at(0, bytes).map(|()| needed)?,
    };
    if size > (4 * needed).max(1 << 20) {
        unless_full(file.resize(2 * needed))?;
    }
    file.sync()?;
    if is_new { fs.sync_folder().map(|()| written) } else { Ok(written) }
}

fn write_differences(file: &dyn File, bytes: &[u8], refreshed: &Range<usize>) -> io::Result<u64> {
    let mut written = 0;
    for (start, piece) in (0..).step_by(COMPARED_BYTES).zip(bytes.chunks(COMPARED_BYTES)) {
        let present = file.read_new(start as u64, piece.len())?;
        let (mut present, mut stale) = (present.chunks(BLOCK_BYTES), Vec::<Range<usize>>::new());
        for (at, block) in (start..).step_by(BLOCK_BYTES).zip(piece.chunks(BLOCK_BYTES)) {
            if present.next() != Some(block) || refreshed.contains(&at) {
                let joined = stale.pop_if(|last| last.end == at);
                stale.push(joined.map_or(at, |it| it.start)..at + block.len());
            }
        }
        for range in stale {
            written += range.len() as u64;
            file.write_at(range.start as u64, &bytes[range])?;
        }
    }
    Ok(written)
}

/// Reads no further than either envelope says that the contents go, since damage may have made a
/// file larger than the memory. `None` for a file that is gone.
fn read_copies(fs: &dyn FileSystem) -> io::Result<[Option<Vec<u8>>; 2]> {
    /// Enough to repair most checkpoints whose size is wrong in both copies.
    const LEAST_BYTES: u64 = 16 << 20;
    let [a, b] = CHECKPOINT_FILES.map(|name| if_found(fs.open(name, Access::Buffered)));
    let (files, mut most_bytes) = ([a?, b?], LEAST_BYTES);
    for file in files.iter().flatten() {
        let mut size = [0; 8];
        file.read_at((ENVELOPE_BYTES - size.len()) as u64, &mut size)?;
        let end = u64::from_le_bytes(size).saturating_add((ENVELOPE_BYTES + TRAILER_BYTES) as u64);
        most_bytes = most_bytes.max(end);
    }
    let read = |file: Arc<dyn File>| {
        let mut bytes = vec![0; file.size()?.min(most_bytes) as usize];
        file.read_at(0, &mut bytes).map(|_| bytes)
    };
    let [a, b] = files.map(|file| file.map(read).transpose());
    Ok([a?, b?])
}

fn with_trailer(mut whole: Vec<u8>) -> Vec<u8> {
    whole.put_u64_le(long_checksum(&whole));
    whole
}

fn newest(copies: &[Vec<u8>; 2]) -> Result<Option<Loaded>, OpenError> {
    let intact = [decode(0, &copies[0])?, decode(1, &copies[1])?].into_iter().flatten();
    Ok(intact.max_by_key(|loaded| loaded.checkpoint_files.serial))
}

/// The version and the whole envelope, if its checksum holds.
fn open_envelope(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let mut fields = bytes.get(..ENVELOPE_BYTES)?.strip_prefix(MAGIC)?;
    let (sum, version, size) = (fields.get_u32_le(), fields.get_u32_le(), fields.get_u64_le());
    let whole = bytes.get(..usize::try_from(size).ok()?.checked_add(ENVELOPE_BYTES)?)?;
    (checksum(&whole[CHECKED_FROM..]) == sum).then_some((version, whole))
}

fn decode(file_index: usize, bytes: &[u8]) -> Result<Option<Loaded>, OpenError> {
    let Some((version, whole)) = open_envelope(bytes) else { return Ok(None) };
    if version < FORMAT_VERSION {
        return Err(OpenError::Refused(hawser_format::NEEDS_MIGRATION.into()));
    } else if version > CHUNKED_VERSION {
        return Err(OpenError::Refused(format!(
            "it has format {version}, and this program knows none after {CHUNKED_VERSION}; \
             run the release that wrote it"
        )));
    }
    let stored: Option<Stored> = match version {
        CHUNKED_VERSION => chunks::decode(whole)?,
        _ => Some(hawser_format::decode(&whole[ENVELOPE_BYTES..])?),
    };
    let Some(((serial, label), contents)) = stored.filter(|it| it.1.is_consistent()) else {
        return Ok(None);
    };
    let checkpoint_files = CheckpointFiles { intact: file_index, serial, ..Default::default() };
    Ok(Some(Loaded { label, contents, checkpoint_files, bytes: with_trailer(whole.to_vec()) }))
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_stored_format_has_not_changed() {
        hawser_golden::check::<super::Stored>("checkpoint");
    }
}
