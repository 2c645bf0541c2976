//! The checkpoint: the disk's label and catalog, stored in two identical files.
//!
//! # Invariant
//!
//! The files are overwritten one after the other, the one known to be intact last, so a crash
//! leaves at least one intact. The journal is freed only when both are new, so either is enough to
//! recover from.

use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut};
use hawser_model::Offset;
use serde::{Deserialize, Serialize};

use crate::OpenError;
use crate::catalog::{Catalog, Tails};
use crate::checksum::checksum;
use crate::folder::Label;
use crate::fs::{Access, FileSystem, if_found, is_full};
use crate::name::CHECKPOINT_FILES;
use crate::record::ReplicaInstance;
use crate::segment::Segment;

const TEMPORARY: &str = "checkpoint.draft";
const MAGIC: &[u8; 8] = b"HAWSERCK";
/// The version of every format on the disk. The envelope that holds it must never change.
const FORMAT_VERSION: u32 = 1;
/// The magic, the checksum of the rest, the version and the size of the contents.
const ENVELOPE_BYTES: usize = 24;
const CHECKED_FROM: usize = 12;

pub struct CheckpointFiles {
    /// The index of a file that is known to be intact.
    intact: usize,
    /// Counts the checkpoints.
    serial: u64,
}

/// The first part of a checkpoint: the catalog as it was when a flush began.
pub struct Snapshot(Vec<u8>);

/// A range of batches that the flush wrote to a segment.
#[derive(Serialize, Deserialize)]
pub struct Flushed {
    pub instance: ReplicaInstance,
    pub segment: Segment,
    pub range: Range<Offset>,
}

/// The contents of the newer intact checkpoint file.
pub struct Loaded {
    pub label: Label,
    catalog: Catalog,
    tails: Tails,
    flushed: Vec<Flushed>,
    checkpoint_files: CheckpointFiles,
    bytes: Vec<u8>,
}

impl CheckpointFiles {
    /// Labels an empty disk, atomically.
    pub fn create(fs: &dyn FileSystem, label: &Label, catalog: &Catalog) -> io::Result<()> {
        let temporary = fs.create(TEMPORARY, Access::Buffered)?;
        temporary.write_at(
            0,
            &Self { intact: 0, serial: 0 }.snapshot(label, catalog, &Tails::default()).encode(&[]),
        )?;
        temporary.sync()?;
        fs.sync_folder()?;
        fs.rename(TEMPORARY, CHECKPOINT_FILES[0])
    }

    /// Reads the newer intact checkpoint, and writes nothing. Returns `None` if neither file
    /// exists.
    pub fn load(fs: &dyn FileSystem) -> Result<Option<Loaded>, OpenError> {
        let mut exists = false;
        let mut intact = Vec::new();
        for (index, name) in CHECKPOINT_FILES.into_iter().enumerate() {
            let bytes = if_found(fs.read(name))?;
            exists |= bytes.is_some();
            intact.extend(decode(index, &bytes.unwrap_or_default())?);
        }
        match intact.into_iter().max_by_key(|loaded| loaded.checkpoint_files.serial) {
            None if exists => Err(OpenError::Failed("both of its checkpoints are corrupt".into())),
            newest => Ok(newest),
        }
    }

    pub fn are_intact(fs: &dyn FileSystem) -> io::Result<bool> {
        for name in CHECKPOINT_FILES {
            if unwrap(&if_found(fs.read(name))?.unwrap_or_default()).is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn snapshot(&mut self, label: &Label, catalog: &Catalog, tails: &Tails) -> Snapshot {
        self.serial += 1;
        let contents = (self.serial, label, catalog, tails);
        Snapshot(postcard::to_io(&contents, vec![0; ENVELOPE_BYTES]).expect("it is memory"))
    }

    pub fn write(&mut self, fs: &dyn FileSystem, bytes: &[u8]) -> io::Result<()> {
        for _ in CHECKPOINT_FILES {
            overwrite(fs, 1 - self.intact, bytes)?;
            self.intact = 1 - self.intact;
        }
        Ok(())
    }
}

impl Snapshot {
    pub fn encode(&self, flushed: &[Flushed]) -> Vec<u8> {
        let mut bytes = postcard::to_io(flushed, self.0.clone()).expect("it is memory");
        let size = bytes.len() - ENVELOPE_BYTES;
        let mut checked = &mut bytes[CHECKED_FROM..];
        checked.put_u32_le(FORMAT_VERSION);
        checked.put_u64_le(size as u64);
        let sum = checksum(&bytes[CHECKED_FROM..]);
        let mut front = &mut bytes[..];
        front.put_slice(MAGIC);
        front.put_u32_le(sum);
        bytes
    }
}

impl Loaded {
    /// Makes both files equal and durable. What was read may have been only in the page cache, and
    /// after a failed fsync not even on its way to the device, so it is written again.
    pub fn settle(self, fs: &dyn FileSystem) -> io::Result<(CheckpointFiles, Catalog, Tails)> {
        fs.sync_folder()?;
        for file_index in [self.checkpoint_files.intact, 1 - self.checkpoint_files.intact] {
            match overwrite(fs, file_index, &self.bytes) {
                Err(error) if is_full(&error) => {}
                written => written?,
            }
        }
        let mut catalog = self.catalog.restored();
        for Flushed { instance, segment, range } in self.flushed {
            catalog.update_instance(instance, |log| log.store(segment, range));
        }
        Ok((self.checkpoint_files, catalog, self.tails))
    }
}

/// Overwrites in place, so that it usually needs no free space.
fn overwrite(fs: &dyn FileSystem, file_index: usize, bytes: &[u8]) -> io::Result<()> {
    const MOST_SLACK_BYTES: u64 = 1 << 20;
    let existing = if_found(fs.open(CHECKPOINT_FILES[file_index], Access::Buffered))?;
    let is_new = existing.is_none();
    let file =
        existing.map_or_else(|| fs.create(CHECKPOINT_FILES[file_index], Access::Buffered), Ok)?;
    file.write_at(0, bytes)?;
    let most_bytes = bytes.len() as u64 + MOST_SLACK_BYTES;
    if file.size()? > 2 * most_bytes {
        file.resize(most_bytes)?;
    }
    file.sync()?;
    if is_new { fs.sync_folder() } else { Ok(()) }
}

/// The version and the whole envelope, if its checksum holds.
fn unwrap(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let mut fields = bytes.get(..ENVELOPE_BYTES)?.strip_prefix(MAGIC)?;
    let (sum, version, size) = (fields.get_u32_le(), fields.get_u32_le(), fields.get_u64_le());
    let whole = bytes.get(..usize::try_from(size).ok()?.checked_add(ENVELOPE_BYTES)?)?;
    (checksum(&whole[CHECKED_FROM..]) == sum).then_some((version, whole))
}

fn decode(file_index: usize, bytes: &[u8]) -> Result<Option<Loaded>, OpenError> {
    let Some((version, whole)) = unwrap(bytes) else { return Ok(None) };
    if version != FORMAT_VERSION {
        return Err(OpenError::Refused(format!(
            "it has format {version}, and this program knows only format {FORMAT_VERSION}; \
             run the release that wrote it"
        )));
    }
    let decoded = postcard::from_bytes(&whole[ENVELOPE_BYTES..]).ok();
    Ok(decoded.map(|(serial, label, catalog, tails, flushed)| Loaded {
        label,
        catalog,
        tails,
        flushed,
        checkpoint_files: CheckpointFiles { intact: file_index, serial },
        bytes: whole.to_vec(),
    }))
}
