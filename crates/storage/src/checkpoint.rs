//! The checkpoint: the disk's label and catalog, stored in two identical files.
//!
//! # Invariant
//!
//! The files are overwritten one after the other, the one known to be intact last, so a crash
//! leaves at least one intact. Journal files are freed only when both are new, so either is enough to
//! recover from. If both are damaged, they are [repaired](repair) where that can be done.

mod repair;

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use hawser_format::Format;

use crate::catalog::Contents;
use crate::checksum::{checksum, long_checksum};
use crate::folder::Label;
use crate::fs::{Access, File, FileSystem, if_found, unless_full};
use crate::name::CHECKPOINT_FILES;
use crate::opening::OpenError;

const TEMPORARY: &str = "checkpoint.draft";
const MAGIC: &[u8; 8] = b"HAWSERCK";
/// The version of the disk's fixed layouts. The envelope that holds it must never change.
const FORMAT_VERSION: u32 = 3;
/// The magic, the checksum of the rest, the version and the size of the contents.
const ENVELOPE_BYTES: usize = 24;
const CHECKED_FROM: usize = 12;
/// A long checksum of the envelope and its contents follows them, and is used only for repairs.
const TRAILER_BYTES: usize = 8;

/// The checkpoint's serial number, the label and the catalog.
pub type Stored = ((u64, Label), Contents);

#[derive(Clone, Copy, Default)]
pub struct CheckpointFiles {
    /// The index of a file that is known to be intact.
    intact: usize,
    /// Counts the checkpoints.
    serial: u64,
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
        let bytes = Self { intact: 0, serial: 0 }.encode(label, &Contents::of_new_disk());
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
        self.serial += 1;
        let stored = hawser_format::encode_with(contents.level, 0, |to| {
            to.begin_array(2);
            (self.serial, label.clone()).write(to);
            contents.write(to);
        });
        let mut bytes = [&[0; ENVELOPE_BYTES], &stored[..]].concat();
        let size = bytes.len() - ENVELOPE_BYTES;
        let mut checked = &mut bytes[CHECKED_FROM..];
        checked.put_u32_le(FORMAT_VERSION);
        checked.put_u64_le(size as u64);
        let sum = checksum(&bytes[CHECKED_FROM..]);
        let mut front = &mut bytes[..];
        front.put_slice(MAGIC);
        front.put_u32_le(sum);
        with_trailer(bytes)
    }

    pub fn write(&mut self, fs: &dyn FileSystem, bytes: &[u8]) -> io::Result<()> {
        for _ in CHECKPOINT_FILES {
            overwrite(fs, 1 - self.intact, bytes)?;
            self.intact = 1 - self.intact;
        }
        Ok(())
    }

    /// Makes both files equal to the one that was loaded, and durable. What was read may have been
    /// only in the page cache, and after a failed fsync not even on its way to the device, so it is
    /// written again.
    pub fn make_durable(self, fs: &dyn FileSystem, loaded: &[u8]) -> io::Result<()> {
        fs.sync_folder()?;
        unless_full(overwrite(fs, self.intact, loaded))?;
        unless_full(overwrite(fs, 1 - self.intact, loaded))
    }
}

/// Overwrites in place, so that only growth takes space.
fn overwrite(fs: &dyn FileSystem, file_index: usize, bytes: &[u8]) -> io::Result<()> {
    let existing = if_found(fs.open(CHECKPOINT_FILES[file_index], Access::Buffered))?;
    let is_new = existing.is_none();
    let file =
        existing.map_or_else(|| fs.create(CHECKPOINT_FILES[file_index], Access::Buffered), Ok)?;
    let (size, needed) = (file.size()?, bytes.len() as u64);
    file.write_at(0, bytes)?;
    if size > (4 * needed).max(1 << 20) {
        unless_full(file.resize(2 * needed))?;
    }
    file.sync()?;
    if is_new { fs.sync_folder() } else { Ok(()) }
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
    } else if version > FORMAT_VERSION {
        return Err(OpenError::Refused(format!(
            "it has format {version}, and this program knows only format {FORMAT_VERSION}; \
             run the release that wrote it"
        )));
    }
    let ((serial, label), contents): Stored = hawser_format::decode(&whole[ENVELOPE_BYTES..])?;
    if !contents.is_consistent() {
        return Ok(None);
    }
    let checkpoint_files = CheckpointFiles { intact: file_index, serial };
    Ok(Some(Loaded { label, contents, checkpoint_files, bytes: with_trailer(whole.to_vec()) }))
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_stored_format_has_not_changed() {
        hawser_golden::check::<super::Stored>("checkpoint");
    }
}
