//! The plan of a broker disk's migration: what the disk holds, and how much of it has been copied.
//!
//! # Invariant
//!
//! The plan takes the place of both checkpoints, under a version that every release refuses. An old
//! file is removed only once both copies of the plan can do without it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use anyhow::{Result, bail};
use bytes::Buf;
use hawser_format::FeatureLevel;
use hawser_model::{CompactionMarks, LeaderEpoch, Offset, PartitionId, ReplicaId};
use hawser_protocol::batch::{Batch, BatchHeader};
use hawser_storage::checksum::checksum;
use hawser_storage::fs::{FileSystem, if_found};
use hawser_storage::import::{CHECKPOINT_FILES, DiskState, Origin, Segment};

use crate::old::frames::{Files, Name, data_files};
use crate::old::schema::{self, Checkpoint, Key, Label, Page, Place, Saved, stored};

const MAGIC: &[u8] = b"HAWSERCK";
const PLAN_VERSION: u32 = 0;
const OLD_VERSION: u32 = 2;
/// They hold only space.
pub const RESERVES: [&str; 2] = ["emergency", "standby"];

stored! {
    struct Plan {
        /// Counts the saves.
        0 serial: u64,
        1 label: Label,
        2 old_key: Option<Key>,
        3 new_secret: [u64; 2],
        /// The next id for a new file. It is even, and above those of all old ones.
        4 next_file: u64,
        5 new_journal: u64,
        6 state: DiskState,
        7 logs: BTreeMap<ReplicaId, Log>,
        /// The old journal files that are left to copy from, and where each ends.
        8 journal: BTreeMap<u64, u64>,
        /// The old files that are kept, because they hold something that could not be read.
        9 aside: BTreeSet<String>,
        10 warnings: Vec<String>,
    }

    #[derive(Default)]
    struct Log {
        0 partition: PartitionId, 1 start: Offset, 2 committed: Offset,
        3 adopted: Option<LeaderEpoch>, 4 marks: CompactionMarks, 5 saved: Saved, 6 pages: Vec<Page>,
        7 uncommitted: Vec<Batch>,
        /// The headers of corrupt batches, which still count for the producer state.
        8 corrupt: BTreeMap<Offset, BatchHeader>,
        /// What is left to copy. The offsets are disjoint.
        9 parts: Vec<Part>,
        /// What has been copied, by first offset.
        10 segments: BTreeMap<Offset, Segment>,
        11 unreadable: Vec<Range<Offset>>,
    }

    /// Committed batches that are read from one source.
    struct Part {
        0 offsets: Range<Offset>, 1 source: Source, 2 origin: Origin,
        /// The first offset of the new segment that they continue.
        3 continues: Option<Offset>,
        /// Whether the earlier release had found them corrupt.
        4 was_lost: bool,
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// The id of a segment's file, and how many of its bytes are in use.
    Segment(u64, u64),
    /// The replica's frames that begin between these places, both included.
    Journal(Place, Place),
}

hawser_format::schema! {
    enum Source { 0 Segment(id: u64, bytes: u64), 1 Journal(first: Place, last: Place) }
}

/// What a folder's checkpoint files hold.
pub enum Found {
    Nothing,
    Old(Box<Checkpoint>),
    Plan(Box<Plan>),
    Current,
}

pub fn find(fs: &dyn FileSystem) -> Result<Found> {
    let [a, b] = CHECKPOINT_FILES.map(|name| if_found(fs.read(name)));
    let copies = Vec::from_iter([a?, b?].into_iter().flatten());
    let intact = Vec::from_iter(copies.iter().filter_map(|bytes| open_envelope(bytes)));
    let version = intact.iter().map(|&(version, _)| version).min();
    let bodies = intact.iter().filter(|it| Some(it.0) == version).map(|it| it.1);
    Ok(match version {
        None if copies.is_empty() => Found::Nothing,
        None => bail!(
            "both of its checkpoints are corrupt; start the release that wrote it, which may repair \
             them, or empty the disk"
        ),
        Some(PLAN_VERSION) => {
            let all = bodies.map(hawser_format::decode).collect::<Result<Vec<Box<Plan>>, _>>()?;
            all.into_iter().max_by_key(|it| it.serial).map_or(Found::Nothing, Found::Plan)
        }
        Some(OLD_VERSION) => {
            let all = bodies.map(schema::decode).collect::<Result<Vec<Box<Checkpoint>>, _>>()?;
            all.into_iter().max_by_key(|it| it.0.0).map_or(Found::Nothing, Found::Old)
        }
        Some(..OLD_VERSION) => bail!("it is from before feature level 2, and cannot be migrated"),
        Some(_) => Found::Current,
    })
}

/// The version and the contents, if the checksum holds.
fn open_envelope(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (sum, checked) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    let mut rest = checked;
    let (version, size) = (rest.try_get_u32_le().ok()?, rest.try_get_u64_le().ok()? as usize);
    let contents = rest.get(..size)?;
    (checksum(&checked[..12 + size]).to_le_bytes() == *sum).then_some((version, contents))
}

impl Plan {
    pub fn files<'a>(&self, fs: &'a dyn FileSystem) -> Files<'a> {
        Files { fs, disk: self.label.disk, key: self.old_key }
    }

    /// The old files whose batches are still to be copied.
    pub fn sources(&self) -> BTreeSet<String> {
        let mut names =
            BTreeSet::from_iter(self.journal.keys().map(|&id| Name::Journal(id).text()));
        for (&replica_id, log) in &self.logs {
            names.extend(log.parts.iter().filter_map(|part| match part.source {
                Source::Segment(id, _) => Some(Name::Segment(replica_id, id).text()),
                Source::Journal(..) => None,
            }));
        }
        names
    }

    /// The old files of producer state.
    pub fn state_files(&self) -> Vec<String> {
        let mut names = Vec::new();
        for (&replica_id, log) in &self.logs {
            let pages = log.pages.iter().filter_map(|page| match page {
                Page::Filed(file) => Some(file),
                _ => None,
            });
            for file in pages.chain(&log.saved.file) {
                names.extend([Name::State, Name::Twin].map(|it| it(replica_id, file.id).text()));
            }
        }
        names
    }

    pub fn encode(&self) -> Vec<u8> {
        let body = hawser_format::encode(self, FeatureLevel::OLDEST);
        let size = (body.len() as u64).to_le_bytes();
        let checked = [&PLAN_VERSION.to_le_bytes()[..], &size, &body].concat();
        [MAGIC, &checksum(&checked).to_le_bytes(), &checked].concat()
    }

    /// Makes the plan durable, and then removes the files that it does not need. Those may be old
    /// ones, or what an interrupted attempt has written since the last save.
    pub fn save(&mut self, fs: &dyn FileSystem) -> io::Result<()> {
        self.serial += 1;
        let bytes = self.encode();
        CHECKPOINT_FILES.iter().try_for_each(|name| crate::replace(fs, name, &bytes))?;

        let mut needed = self.sources();
        needed.extend(self.state_files());
        needed.extend(self.journal.keys().map(|&id| Name::Outline(id).text()));
        for (&replica_id, log) in &self.logs {
            needed.extend(log.segments.values().map(|it| it.name(replica_id).to_string()));
        }
        for name in data_files(fs)?.iter().filter(|name| !needed.contains(*name)) {
            if self.aside.contains(name) {
                fs.rename(name, &format!("{name}.aside"))?;
            } else {
                fs.remove(name)?;
            }
        }
        fs.sync_folder()
    }
}
