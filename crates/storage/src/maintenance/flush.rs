//! A flush writes the committed batches and large saved producer states that were in memory at one
//! moment into their replicas' files, evenly over the time until the next.
//!
//! # Invariant
//!
//! Data leaves memory only once it can be read from its file. Writeback of each write starts at
//! once, so the one sync at the end finds little to do, and the journal never queues behind much.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::mem::take;
use std::sync::Arc;

use hawser_model::{Offset, ReplicaId};
use hawser_protocol::batch::Batch;

use crate::catalog::{Catalog, Log};
use crate::checkpoint::Flushed;
use crate::fs::{Access, BLOCK_BYTES, File};
use crate::name::Name;
use crate::policy::SegmentLimits;
use crate::record::ReplicaInstance;
use crate::segment::{Encoder, Origin, Segment};
use crate::shared::Shared;
use crate::state_file::StateFile;

/// Small enough to stay in the processor's cache between encoding and writing.
const WRITE_BYTES: u64 = 512 << 10;

pub struct Flush {
    /// Each replica that is still to be written, with the offset to stop at. The smallest is first.
    remaining: VecDeque<(ReplicaInstance, Offset)>,
    replicas: usize,
    bytes: u64,
    written_bytes: u64,
    stored: Vec<Flushed>,
    written: BTreeSet<Name>,
}

/// Consecutive batches, and the segment that they continue unless they begin one.
struct Run {
    instance: ReplicaInstance,
    segment: Option<Segment>,
    batches: Vec<Batch>,
}

impl Flush {
    pub fn of(catalog: &mut Catalog) -> Self {
        let unflushed = take(&mut catalog.unflushed);
        let mut logs = Vec::from_iter(unflushed.iter().filter_map(|it| catalog.logs().get(it)));
        logs.retain(|log| log.backlog_bytes() > 0);
        logs.sort_by_key(|log| log.backlog_bytes());
        Self {
            remaining: logs.iter().map(|log| (log.instance, log.committed)).collect(),
            replicas: logs.len(),
            bytes: catalog.backlog_bytes(),
            written_bytes: 0,
            stored: Vec::new(),
            written: BTreeSet::new(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.remaining.is_empty()
    }

    pub fn stored(&self) -> &[Flushed] {
        &self.stored
    }

    /// Does one write, unless the flush is this far along already. A device limits both bytes and
    /// operations, so it takes from the largest replica when it is behind in bytes, and from the
    /// smallest when it is behind in files.
    pub fn advance(
        &mut self,
        shared: &Shared,
        encoder: &mut Encoder,
        progress: f64,
    ) -> io::Result<bool> {
        let finished = self.replicas - self.remaining.len();
        let index = if (self.written_bytes as f64) < progress * self.bytes as f64 {
            self.remaining.len() - 1
        } else if (finished as f64) < progress * self.replicas as f64 {
            0
        } else {
            return Ok(false);
        };
        let (instance, goal) = self.remaining[index];
        let limits = shared.policy(instance.replica_id).limits(&shared.options);
        let catalog = shared.catalog.lock();
        let log = catalog.logs().get(&instance.replica_id).filter(|log| log.instance == instance);
        let run = log.and_then(|log| Run::next(log, goal, limits));
        drop(catalog);
        let has_more = run.map_or(Ok(false), |run| self.write_run(shared, encoder, run, goal))?;
        if !has_more {
            self.write_state(shared, instance.replica_id)?;
            self.remaining.remove(index);
        }
        Ok(true)
    }

    /// Makes all that was written durable, names included.
    pub fn sync(&mut self, shared: &Shared) -> io::Result<()> {
        let names = Vec::from_iter(self.written.iter().map(Name::to_string));
        shared.folder.fs.sync_many(&names)?;
        shared.folder.fs.sync_folder()
    }

    /// Returns whether there may be more to write before `goal`.
    fn write_run(
        &mut self,
        shared: &Shared,
        encoder: &mut Encoder,
        run: Run,
        goal: Offset,
    ) -> io::Result<bool> {
        let (replica_id, start) = (run.instance.replica_id, run.batches[0].header.base);
        let fresh = || Segment::empty(shared.folder.new_file_id(), Origin::Journal, start);
        let segment = run.segment.unwrap_or_else(fresh);
        let Some(file) = self.open(shared, segment.name(replica_id), segment.bytes)? else {
            shared.report_corruption(replica_id, segment.id, segment.range().into());
            return Ok(true);
        };
        let grown = encoder.append(&shared.folder, replica_id, segment, &*file, &run.batches);
        let mut catalog = shared.catalog.lock();
        let stored = grown.as_ref().ok().and_then(|&grown| {
            catalog.update_instance(run.instance, |log| log.store(grown, start..grown.end))
        });
        if stored.is_none() && run.segment.is_none() {
            catalog.garbage.extend(segment.names(replica_id));
        }
        drop(catalog);
        let grown = grown?;
        self.stored.push(Flushed {
            instance: run.instance,
            segment: grown,
            range: start..grown.end,
        });
        self.written_bytes += grown.batch_bytes - segment.batch_bytes;
        let has_more = grown.end < goal;
        let whole_blocks = |bytes: u64| bytes - bytes % BLOCK_BYTES as u64;
        let end = if has_more { whole_blocks(grown.bytes) } else { grown.bytes };
        file.release(whole_blocks(segment.bytes)..end);
        if !has_more
            && let Some(index) =
                shared.folder.open(Name::Index(replica_id, grown.id), Access::Buffered)?
        {
            let end = index.size()?;
            index.release(end.saturating_sub(BLOCK_BYTES as u64)..end.saturating_sub(1));
        }
        Ok(has_more)
    }

    fn write_state(&mut self, shared: &Shared, replica_id: ReplicaId) -> io::Result<()> {
        let catalog = shared.catalog.lock();
        let Some(log) = catalog.logs().get(&replica_id).filter(|log| log.saved.is_large()) else {
            return Ok(());
        };
        let (instance, generation, existing) = (log.instance, log.saved.generation, log.saved.file);
        let pieces = log.saved.unwritten.clone();
        drop(catalog);

        let state =
            existing.unwrap_or_else(|| StateFile { id: shared.folder.new_file_id(), bytes: 0 });
        let name = Name::State(replica_id, state.id);
        // If the file is gone the pieces go with it, and the scrub asks for the state anew.
        let file = self.open(shared, name, state.bytes)?;
        let grown = file.map(|file| state.append(&shared.folder, &*file, &pieces)).transpose();
        let mut catalog = shared.catalog.lock();
        let stored = grown.as_ref().ok().and_then(|grown| {
            catalog.update_instance(instance, |log| {
                log.saved.note_written(generation, pieces.len(), *grown)
            })
        });
        if stored.is_none() && existing.is_none() {
            catalog.garbage.push(name);
        }
        grown.map(drop)
    }

    /// A file to be written at `position`: a new one if that is zero. `None` if it is gone.
    fn open(
        &mut self,
        shared: &Shared,
        name: Name,
        position: u64,
    ) -> io::Result<Option<Arc<dyn File>>> {
        self.written.insert(name);
        match position {
            0 => shared.folder.create(name, Access::Buffered).map(Some),
            _ => shared.folder.open(name, Access::Buffered),
        }
    }
}

impl Run {
    /// The next run of batches before `goal`.
    fn next(log: &Log, goal: Offset, limits: SegmentLimits) -> Option<Self> {
        let first = log.unwritten().front().filter(|first| first.header.base < goal)?;
        // A segment that is partly trimmed or compacted is not continued, so that it can be deleted
        // once the rest is too.
        let segment = log.history.ending_at(first.header.base).copied().filter(|segment| {
            segment.origin == Origin::Journal
                && segment.start >= log.start.max(log.marks.clean)
                && limits.count_admitted(Some(segment), [first]) > 0
        });
        let (mut next, mut bytes) = (first.header.base, 0);
        let consecutive = log.unwritten().iter().take_while(|batch| {
            let is_taken = batch.header.base == next && next < goal && bytes < WRITE_BYTES;
            (next, bytes) = (batch.header.end(), bytes + batch.size() as u64);
            is_taken
        });
        let count = limits.count_admitted(segment.as_ref(), consecutive);
        let batches = log.unwritten().range(..count).cloned().collect();
        Some(Self { instance: log.instance, segment, batches })
    }
}
