//! Flushes committed batches and large saved producer states from memory into their replicas'
//! files.
//!
//! # Invariant
//!
//! Data leaves memory only once it can be read from its file. Nothing is fsynced here: until the
//! next checkpoint, the journal makes the data durable. While the disk defers, the batch bodies
//! stay in the journal after that too, and the segments get only pointers.

use std::collections::BTreeSet;
use std::io;

use hawser_model::{Offset, ReplicaId};

use super::unsynced::Unsynced;
use crate::WorkQueue;
use crate::catalog::{Log, Shelf, Unwritten};
use crate::name::Name;
use crate::policy::SegmentLimits;
use crate::record::ReplicaInstance;
use crate::segment::{Encoder, Origin, Segment};
use crate::shared::Shared;
use crate::state_file::StateFile;
use crate::turn::Turn;

/// Small enough to stay in the processor's cache between encoding and writing.
const WRITE_BYTES: u64 = 512 << 10;

#[derive(Default)]
pub struct Flusher {
    pub unsynced: Unsynced,
    pub encoder: Encoder,
    pub is_deferring: bool,
    /// Counts the flushes that have reached every replica.
    pub finished: u64,
    /// The replicas that the present flush has yet to reach.
    remaining: BTreeSet<ReplicaId>,
}

/// Consecutive batches, and the segment that they continue unless they begin one.
struct Run {
    instance: ReplicaInstance,
    origin: Origin,
    segment: Option<Segment>,
    /// Those that have a journal location are written as pointers.
    batches: Vec<Unwritten>,
}

impl Flusher {
    /// Writes all that is waiting now, but does not chase what arrives meanwhile. On a slow disk it
    /// pauses, and the next call carries on.
    pub fn flush(&mut self, shared: &Shared) -> io::Result<()> {
        if !self.is_paused() {
            self.remaining = std::mem::take(&mut shared.catalog.lock().unflushed);
        }
        let flushed = self.take_turn(shared);
        if flushed.is_err() {
            shared.catalog.lock().unflushed.append(&mut self.remaining);
        }
        shared.wake(WorkQueue::Journal);
        flushed
    }

    pub fn is_paused(&self) -> bool {
        !self.remaining.is_empty()
    }

    /// Frees the buffers, which may have grown under load.
    pub fn release_buffers(&mut self) {
        self.encoder = Encoder::default();
    }

    fn take_turn(&mut self, shared: &Shared) -> io::Result<()> {
        let turn = Turn::begin(&shared.folder);
        while let Some(&replica_id) = self.remaining.first() {
            self.flush_batches(shared, replica_id)?;
            self.flush_state(shared, replica_id)?;
            self.remaining.remove(&replica_id);
            if turn.is_over() {
                break;
            }
        }
        self.finished += u64::from(!self.is_paused());
        Ok(())
    }

    fn flush_batches(&mut self, shared: &Shared, replica_id: ReplicaId) -> io::Result<()> {
        let policy = shared.policy(replica_id);
        let limits = policy.limits(&shared.options);
        // A compacted topic gets no pointers, since compaction would soon have to read the batches
        // again.
        let may_point = self.is_deferring && policy.compaction.is_none();
        let mut goal: Option<Offset> = None;
        loop {
            let catalog = shared.catalog.lock();
            let shelf = may_point.then_some(&catalog.shelf);
            let log = catalog.logs().get(&replica_id);
            let run = log
                .and_then(|log| Run::next(log, *goal.get_or_insert(log.committed), limits, shelf));
            drop(catalog);
            let Some(run) = run else { return Ok(()) };
            self.write_run(shared, run)?;
        }
    }

    fn write_run(&mut self, shared: &Shared, run: Run) -> io::Result<()> {
        let (replica_id, start) = (run.instance.replica_id, run.batches[0].batch.header.base);
        let fresh = || Segment::empty(shared.folder.new_file_id(), run.origin, start);
        let segment = run.segment.unwrap_or_else(fresh);
        let Some(file) = self.unsynced.open(shared, segment.name(replica_id), segment.bytes)?
        else {
            shared.report_corruption(replica_id, segment.id, segment.range().into());
            return Ok(());
        };
        let batches = run.batches.iter().map(|it| (&it.batch, it.location));
        let grown =
            self.encoder.append_or_point(&shared.folder, replica_id, segment, &*file, batches);
        let mut catalog = shared.catalog.lock();
        let stored = grown.as_ref().ok().and_then(|&grown| {
            catalog.update_instance(run.instance, |log| log.store(grown, start..grown.end))
        });
        if stored.is_none() && run.segment.is_none() {
            catalog.garbage.extend(segment.names(replica_id));
        }
        drop(catalog);
        self.unsynced.note_written(segment.name(replica_id), grown?.bytes);
        Ok(())
    }

    fn flush_state(&mut self, shared: &Shared, replica_id: ReplicaId) -> io::Result<()> {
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
        let file = self.unsynced.open(shared, name, state.bytes)?;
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
}

impl Run {
    /// The next run of batches before `goal`. Given a shelf, it points to the bodies that lie
    /// there.
    fn next(log: &Log, goal: Offset, limits: SegmentLimits, shelf: Option<&Shelf>) -> Option<Self> {
        let first = log.unwritten().front().filter(|first| first.batch.header.base < goal)?;
        let location_of =
            |it: &Unwritten| it.location.filter(|it| shelf.is_some_and(|s| s.holds(it.volume)));
        let origin_of =
            |it| location_of(it).map(|location| Origin::Pointers(location.volume.generation()));
        let origin = shelf.and_then(|_| log.unwritten().iter().find_map(origin_of));
        let origin = origin.unwrap_or(Origin::Journal);
        // A segment that is partly trimmed or compacted is not continued, so that it can be deleted
        // once the rest is too.
        let segment = log.history.ending_at(first.batch.header.base).copied().filter(|segment| {
            segment.origin == origin
                && segment.start >= log.start.max(log.marks.clean)
                && limits.count_admitted(Some(segment), [&first.batch]) > 0
        });
        let (mut next, mut bytes) = (first.batch.header.base, 0);
        let consecutive = log.unwritten().iter().take_while(|&it| {
            let is_taken = it.batch.header.base == next
                && bytes < WRITE_BYTES
                && origin_of(it).is_none_or(|own| own == origin);
            (next, bytes) = (it.batch.header.end(), bytes + it.batch.size() as u64);
            is_taken
        });
        let count = limits.count_admitted(segment.as_ref(), consecutive.map(|it| &it.batch));
        let taken = log.unwritten().range(..count);
        let batches =
            taken.map(|it| Unwritten { batch: it.batch.clone(), location: location_of(it) });
        Some(Self { instance: log.instance, origin, segment, batches: batches.collect() })
    }
}
