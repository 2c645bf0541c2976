//! Writes a whole disk from what another source holds, with no node running.
//!
//! # Invariant
//!
//! The checkpoint is written last, when all that it names is durable. Until then any step may be
//! repeated.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use hawser_model::metadata::{Cluster, Witness};
use hawser_model::{
    BrokerEpoch, CompactionMarks, DiskId, LeaderEpoch, Offset, PartitionId, ReplicaId,
};
use hawser_protocol::batch::{Batch, BatchHeader};

use crate::catalog::{Catalog, Contents, Log};
use crate::checkpoint::CheckpointFiles;
use crate::command::SavedMetadata;
use crate::folder::{Folder, Label};
use crate::frame::Key;
use crate::fs::{BLOCK, FileSystem};
use crate::journal::{OpenFile, Size, Uncached};
pub use crate::name::{CHECKPOINT_FILES, FileId, JournalId};
use crate::opening::Owner;
use crate::options::Options;
use crate::record::Record;
use crate::reserve::Grant;
pub use crate::segment::{Origin, Segment};
use crate::state_file::StateFile;
use crate::{metadata_file, segment_file};

/// A larger producer state gets a file, and does not stay in the checkpoint.
const MOST_INLINE_BYTES: u64 = 2048;

pub struct Import {
    folder: Folder,
    contents: Contents,
    /// The uncommitted batches.
    tails: Vec<Record>,
}

/// What a disk reports of its last writes. See [`crate::Recovered`].
#[derive(Clone, Default, PartialEq)]
pub struct DiskState {
    pub position: u64,
    pub witness: Option<Witness>,
    pub closed_by: Option<BrokerEpoch>,
    pub lossy: bool,
    pub damaged_end: bool,
    pub lost_tails: Vec<ReplicaId>,
}

hawser_format::schema! {
    struct DiskState {
        0 position: u64, 1 witness: Option<Witness>, 2 closed_by: Option<BrokerEpoch>, 3 lossy: bool,
        4 damaged_end: bool, 5 lost_tails: Vec<ReplicaId>,
    }
}

pub struct ImportedLog {
    pub partition: PartitionId,
    /// From the log start offset to the high watermark.
    pub offsets: Range<Offset>,
    pub adopted: Option<LeaderEpoch>,
    pub marks: CompactionMarks,
    /// Ascending and disjoint, as [`Import::append`] has last returned them.
    pub segments: Vec<Segment>,
    /// The headers of committed batches whose bodies are lost.
    pub corrupt: Vec<BatchHeader>,
    pub uncommitted: Vec<Batch>,
    pub saved_at: Offset,
    /// The producer state at `saved_at`, as a full one and deltas. `None` if it is lost.
    pub state: Option<Vec<Bytes>>,
    pub pages: Vec<Bytes>,
}

impl Import {
    pub fn new(fs: Arc<dyn FileSystem>, disk: DiskId, owner: Owner, secret: [u64; 2]) -> Self {
        let (label, contents) = (Label { disk, owner, key: Key { secret } }, Contents::default());
        Self { folder: Folder::new(fs, label, contents.level), contents, tails: Vec::new() }
    }

    /// Adds batches to a segment's file, durably. They are all that its log has before `end`.
    pub fn append(
        &self,
        replica_id: ReplicaId,
        mut segment: Segment,
        batches: &[Batch],
        end: Offset,
    ) -> io::Result<Segment> {
        segment.sorted =
            segment_file::append(&self.folder, Grant::RECOVERY, replica_id, &segment, batches)?;
        batches.iter().for_each(|batch| segment.note(&batch.header, batch.size() as u64));
        Ok(segment.ending_at(end))
    }

    /// Says which even id follows those of the segments. It comes before any [`Self::add`].
    pub fn begin_files_at(&mut self, next: FileId) {
        self.contents.next_file = next;
    }

    pub fn add(&mut self, replica_id: ReplicaId, imported: ImportedLog) -> io::Result<()> {
        let mut write = |pieces: &[Bytes]| {
            let empty = StateFile { id: self.contents.next_file.take_even(), bytes: 0 };
            empty.append(&self.folder, replica_id, pieces)
        };
        let mut log = Log::new(imported.partition);
        (log.start, log.committed) = (imported.offsets.start, imported.offsets.end);
        (log.adopted, log.marks) = (imported.adopted, imported.marks);
        imported.segments.into_iter().for_each(|it| log.history.store(it.start, it));
        imported.corrupt.into_iter().for_each(|header| log.note_corrupt(header));
        (log.saved.at, log.saved.corrupt) = (imported.saved_at, imported.state.is_none());
        log.saved.inline = imported.state.unwrap_or_default();
        if log.saved.inline_bytes() > MOST_INLINE_BYTES {
            log.saved.file = Some(write(&std::mem::take(&mut log.saved.inline))?);
        }
        for (number, page) in (0..).zip(imported.pages) {
            let file = write(std::slice::from_ref(&page))?;
            log.pages.save(number, Some(page.clone()));
            log.pages.note_filed(number, page, file);
        }
        self.tails.extend(Record::appended(replica_id, imported.uncommitted, log.committed));
        self.contents.logs.insert(replica_id, log);
        Ok(())
    }

    /// Begins the journal in the file `first`, with the uncommitted batches, and takes a checkpoint.
    pub fn finish(
        self,
        state: DiskState,
        metadata: Option<&Cluster>,
        first: JournalId,
    ) -> io::Result<()> {
        let Self { folder, contents, tails } = self;
        let DiskState { position, witness, closed_by, lossy, damaged_end, lost_tails } = state;
        let (head, options) =
            (first.at(BLOCK), Options::default().fitted_to(folder.fs.space()?.total_bytes));
        let size = Size::least(&options).holding(Size::of(&tails));
        let contents = Contents {
            head,
            position,
            witness,
            closed_by,
            lossy,
            damaged_end,
            lost_tails,
            ..contents
        };
        let mut catalog = Catalog::new(contents, options);
        if let Some((cluster, witness)) = metadata.and_then(|it| Some((it, it.witness()?))) {
            let pieces = vec![hawser_format::encode(cluster, cluster.feature_level())];
            metadata_file::replace(&folder, &SavedMetadata { witness, pieces })?;
        }
        let mut journal = OpenFile::create(&folder, first, size, &[])?;
        let layout =
            journal.commit(&folder, head, &tails, &Uncached::default(), &mut BytesMut::new())?;
        catalog.apply(tails, &layout).map_err(io::Error::other)?;
        assert!(catalog.contents.is_consistent(), "the imported logs are inconsistent");
        let mut files = CheckpointFiles::default();
        let bytes = files.encode(&folder.label, &catalog.contents);
        files.write(&*folder.fs, &bytes).map(drop)
    }
}
