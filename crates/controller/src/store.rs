//! The controller's log and snapshot on its disk: one file of checksummed frames.
//!
//! # Invariant
//!
//! What [`Store::open`] returns is a state that this disk really held: all writes up to some point.
//! After a torn write that is every write that was acknowledged. After corruption it is fewer,
//! which makes the disk an old one, and every restart is treated as if it might be that.
//!
//! A frame that is intact but that this build cannot read is not corruption. The disk is then refused
//! before anything is written to it.
//!
//! The file begins with its owner's label and a snapshot. Each write is padded to a whole block,
//! so a torn one cannot damage those before it. A new snapshot replaces the file by a rename.
//! Zeros follow the last write: see [`files`].

mod files;

use std::io;
use std::sync::Arc;

use hawser_format::{FeatureLevel, Format, Unreadable};
use hawser_model::NodeId;
use hawser_storage::fs::{
    Access, BLOCK_BYTES, BadSectorFileSystem, Claim, File, FileSystem, is_full,
};
use hawser_storage::{OpenError, Owner};

use self::files::Files;
use crate::image::{Decisions, MetadataImage};
use crate::item::Item;

/// The last file that was found rotted, kept for whoever wants to salvage it.
const CORRUPTED_LOG: &str = "metadata.corrupted";
/// A checksum, then a length.
const FRAME_HEADER_BYTES: usize = 8;

/// Blocking.
pub struct Store {
    files: Files,
    label: Label,
    file: Arc<dyn File>,
    /// Where the label and the snapshot end.
    first_bytes: u64,
    end: u64,
    is_full: bool,
    pause: Option<fn()>,
    _claim: Claim,
}

/// Something for the store to make durable.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Write {
    /// Replaces everything before it.
    pub(crate) snapshot: Option<Item>,
    pub(crate) hard_state: HardState,
    /// Replace whatever was at their indexes and beyond.
    pub(crate) entries: Vec<Item>,
}

/// What the store held when it was opened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stored {
    pub(crate) snapshot: Item,
    pub(crate) hard_state: HardState,
    pub(crate) entries: Vec<Item>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct HardState {
    pub term: u64,
    pub vote: Option<NodeId>,
    /// A lower bound: it is written only when something else is.
    pub commit: u64,
}

#[derive(Debug, PartialEq, Eq)]
struct Label {
    cluster: String,
    node: NodeId,
}

impl Store {
    pub fn open(fs: Arc<dyn FileSystem>, owner: &Owner) -> Result<(Self, Stored), OpenError> {
        Self::open_with(fs, owner, 0, None)
    }

    /// Sets space aside for a log that grows by `snapshot_bytes` between snapshots.
    /// With `pause`, a write that finds the disk full calls it and tries again, instead of failing.
    pub fn open_with(
        fs: Arc<dyn FileSystem>,
        owner: &Owner,
        snapshot_bytes: u64,
        pause: Option<fn()>,
    ) -> Result<(Self, Stored), OpenError> {
        let fs = BadSectorFileSystem::over(fs);
        let claim = fs.lock().map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => OpenError::Refused("another process is using it".into()),
            _ => failed(error),
        })?;
        let label = Label { cluster: owner.cluster.clone(), node: owner.node };
        let stored = recover(&*fs, Some(&label))?;
        // A killed process may have left bytes that can be read but were never synced.
        let (files, everything) = (Files { fs, snapshot_bytes }, stored.clone().into());
        let (file, end) =
            until_it_fits(&files, pause, || replace_file(&files, &label, &everything))
                .map_err(failed)?;
        Ok((
            Self {
                files,
                label,
                file,
                first_bytes: end,
                end,
                is_full: false,
                pause,
                _claim: claim,
            },
            stored,
        ))
    }

    /// What the owner would find on opening a store. Of one that is in use, only a refusal means
    /// anything. `fs` must keep writes from the disk.
    pub fn peek(fs: &dyn FileSystem, owner: &Owner) -> Result<Stored, OpenError> {
        recover(fs, Some(&Label { cluster: owner.cluster.clone(), node: owner.node }))
    }

    /// As [`Self::peek`], whoever owns the store.
    pub fn peek_as_its_owner(fs: &dyn FileSystem) -> Result<Stored, OpenError> {
        recover(fs, None)
    }

    /// Whether a folder with these files holds a store.
    pub fn is_among(names: &[String]) -> bool {
        files::current(names).is_some()
    }

    /// Whether the file system is too full for the metadata to grow, if that has changed since the
    /// last call. A disk that cannot be asked fails at its next write.
    pub fn review_space(&mut self) -> Option<bool> {
        let is_full = !self.files.can_grow(self.first_bytes).ok()?;
        (std::mem::replace(&mut self.is_full, is_full) != is_full).then_some(is_full)
    }

    pub fn persist(&mut self, write: Write) -> io::Result<()> {
        if write.snapshot.is_some() {
            (self.file, self.end) = until_it_fits(&self.files, self.pause, || {
                replace_file(&self.files, &self.label, &write)
            })?;
            self.first_bytes = self.end;
            return Ok(());
        }
        let frame = frame(&write);
        until_it_fits(&self.files, self.pause, || {
            self.file.write_at(self.end, &frame).and_then(|()| self.file.sync())
        })?;
        self.end += frame.len() as u64;
        if self.file.is_deleted()? {
            tracing::warn!("restoring the metadata log, which has been deleted");
            let mut bytes = vec![0; self.end as usize];
            self.file.read_at(0, &mut bytes)?;
            self.file = until_it_fits(&self.files, self.pause, || self.files.replace(&bytes))?;
        }
        Ok(())
    }
}

impl Write {
    /// One write with the effect of both. A store that took them one sync at a time would fall
    /// behind for good on a slow disk.
    pub fn followed_by(mut self, later: Self) -> Self {
        if later.snapshot.is_some() {
            return later;
        }
        if let Some(first) = later.entries.first() {
            self.entries.retain(|entry| entry.position.index < first.position.index);
        }
        self.entries.extend(later.entries);
        Self { hard_state: later.hard_state, ..self }
    }

    /// About how much this adds to the file.
    pub(crate) fn appended_bytes(&self) -> u64 {
        let bytes: usize = self.entries.iter().map(|entry| entry.data.len()).sum();
        (bytes + FRAME_HEADER_BYTES).next_multiple_of(BLOCK_BYTES) as u64
    }
}

impl Stored {
    fn check_readable(&self) -> Result<(), Unreadable> {
        if self.snapshot.position.index > 0 {
            MetadataImage::decode(&self.snapshot)?;
        }
        let mut with_data = self.entries.iter().filter(|entry| !entry.data.is_empty());
        with_data.try_for_each(|entry| Decisions::decode(&entry.data).map(drop))
    }

    /// Whether the write's entries are consecutive, and begin within this log or just after it.
    fn is_continued_by(&self, write: &Write) -> bool {
        let (snapshot, held) = match &write.snapshot {
            Some(snapshot) => (snapshot, 0),
            None => (&self.snapshot, self.entries.len() as u64),
        };
        let numbers =
            write.entries.iter().map(|it| it.position.index.checked_sub(snapshot.position.index));
        let Some(first) = numbers.clone().next() else { return true };
        let first = first.filter(|first| (1..=held + 1).contains(first));
        first.is_some_and(|first| numbers.zip(first..).all(|(number, due)| number == Some(due)))
    }

    pub(crate) fn apply(&mut self, write: Write) {
        if let Some(snapshot) = write.snapshot {
            *self = Self { snapshot, ..Self::default() };
        }
        if let Some(first) = write.entries.first() {
            let kept = first.position.index - self.snapshot.position.index - 1;
            self.entries.truncate(kept as usize);
        }
        self.entries.extend(write.entries);
        self.hard_state = write.hard_state;
    }
}

impl From<Stored> for Write {
    fn from(Stored { snapshot, hard_state, entries }: Stored) -> Self {
        Self { snapshot: Some(snapshot), hard_state, entries }
    }
}

fn failed(error: io::Error) -> OpenError {
    OpenError::Failed(error.to_string())
}

fn unreadable(why: Unreadable) -> OpenError {
    if matches!(why, Unreadable::Level(level) if level < FeatureLevel::OLDEST) {
        return OpenError::Refused(hawser_format::NEEDS_MIGRATION.into());
    }
    OpenError::Refused(format!(
        "this build cannot read the metadata log: {why}. The log is intact and has not been \
         changed; start the release that wrote it"
    ))
}

fn recover(fs: &dyn FileSystem, expected: Option<&Label>) -> Result<Stored, OpenError> {
    let names = fs.list().map_err(failed)?;
    if let Some(name) = names.iter().find(|name| name.ends_with(".checkpoint")) {
        return Err(OpenError::Refused(format!(
            "it holds a broker's data ({name}); give the controller a folder of its own"
        )));
    }
    let mut stored = Stored::default();
    let Some(log) = files::current(&names) else { return Ok(stored) };
    let bytes = fs.read(log).map_err(failed)?;
    let mut rest = &bytes[..];
    let mut writes = 0;
    if let Some(label) = take_frame::<Label>(&mut rest).map_err(unreadable)? {
        check_label(&label, expected.unwrap_or(&label))?;
        while let Some(write) = take_frame(&mut rest).map_err(unreadable)? {
            if !stored.is_continued_by(&write) {
                return Err(unreadable(Unreadable::Malformed));
            }
            stored.apply(write);
            writes += 1;
        }
    }
    stored.check_readable().map_err(unreadable)?;
    // The first write was synced before the file got its name, and each later one before the
    // next began. Only the very last can be torn.
    let is_followed = |start| intact_body(&rest[start..]).is_some();
    if writes == 0 || (BLOCK_BYTES..rest.len()).step_by(BLOCK_BYTES).any(is_followed) {
        let offset = bytes.len() - rest.len();
        tracing::error!(offset, "the metadata log has rotted; the rest must come from the others");
        write_file(fs, CORRUPTED_LOG, &bytes).map_err(failed)?;
    }
    Ok(stored)
}

fn check_label(found: &Label, expected: &Label) -> Result<(), OpenError> {
    if found == expected {
        return Ok(());
    }
    let Label { cluster, node } = found;
    Err(OpenError::Refused(format!(
        "it belongs to node {node} of cluster '{cluster}'; use that node, or empty it"
    )))
}

/// Tries `write` until it fits, while there is ballast or a way to `pause`. Each try must write all of
/// its bytes afresh, since a failed fsync may have dropped those of the last.
fn until_it_fits<T>(
    files: &Files,
    pause: Option<fn()>,
    mut write: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let mut has_warned = false;
    loop {
        match (write(), pause) {
            (Err(error), _) if is_full(&error) && files.give_up_ballast()? => {}
            (Err(error), Some(pause)) if is_full(&error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::error!("the controller's disk is full; it waits for free space");
                }
                pause();
            }
            (outcome, _) => return outcome,
        }
    }
}

fn replace_file(
    files: &Files,
    label: &Label,
    everything: &Write,
) -> io::Result<(Arc<dyn File>, u64)> {
    let bytes = [frame(label), frame(everything)].concat();
    Ok((files.replace(&bytes)?, bytes.len() as u64))
}

fn write_file(fs: &dyn FileSystem, name: &str, bytes: &[u8]) -> io::Result<()> {
    let file = fs.create(name, Access::Buffered)?;
    file.write_at(0, bytes)?;
    file.sync()
}

/// The frames themselves are the same at every feature level. Each item's data states its own.
fn frame(value: &impl Format) -> Vec<u8> {
    let body = hawser_format::encode(value, FeatureLevel::OLDEST);
    let mut frame = [&[0; FRAME_HEADER_BYTES][..], &body].concat();
    let length = u32::try_from(frame.len() - FRAME_HEADER_BYTES).expect("metadata is under 4 GiB");
    frame[4..FRAME_HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    let checksum = crc_fast::crc32_iscsi(&frame[4..]);
    frame[..4].copy_from_slice(&checksum.to_le_bytes());
    frame.resize(frame.len().next_multiple_of(BLOCK_BYTES), 0);
    frame
}

fn intact_body(bytes: &[u8]) -> Option<&[u8]> {
    let (checksum, covered) = bytes.split_first_chunk::<4>()?;
    let length = u32::from_le_bytes(*covered.first_chunk()?) as usize;
    let covered = covered.get(..4 + length)?;
    (crc_fast::crc32_iscsi(covered) == u32::from_le_bytes(*checksum)).then(|| &covered[4..])
}

/// `None` if no intact frame comes next.
fn take_frame<T: Format>(bytes: &mut &[u8]) -> Result<Option<T>, Unreadable> {
    let Some(body) = intact_body(bytes) else { return Ok(None) };
    let padded = (FRAME_HEADER_BYTES + body.len()).next_multiple_of(BLOCK_BYTES);
    *bytes = bytes.get(padded..).unwrap_or_default();
    hawser_format::decode(body).map(Some)
}

hawser_format::schema! {
    struct Write { 0 snapshot: Option<Item>, 1 hard_state: HardState, 2 entries: Vec<Item> }
    struct HardState { 0 term: u64, 1 vote: Option<NodeId>, 2 commit: u64 }
    struct Label { 0 cluster: String, 1 node: NodeId }
}

#[cfg(test)]
mod tests;
