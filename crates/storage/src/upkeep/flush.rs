//! Moves committed batches and large saved states from memory into their copies' files.
//!
//! # Invariant
//!
//! Data leaves memory only once it can be read from its file. Nothing is synced here: until the
//! next checkpoint, it is the journal that makes the data durable.

use std::io;

use hawser_model::{CopyId, Offset};
use hawser_protocol::batch::Batch;

use super::unsynced::Unsynced;
use crate::Lane;
use crate::catalog::{Log, StateFile};
use crate::name::Name;
use crate::policy::SegmentLimits;
use crate::record::Life;
use crate::segment::{Encoder, Origin, Segment};
use crate::shared::Shared;

/// Small enough to stay in the processor's cache between encoding and writing.
const WRITE_BYTES: u64 = 512 << 10;

#[derive(Default)]
pub struct Flusher {
    pub unsynced: Unsynced,
    pub encoder: Encoder,
}

/// Consecutive batches, and the segment that they continue unless they begin one.
struct Run {
    life: Life,
    segment: Option<Segment>,
    batches: Vec<Batch>,
}

impl Flusher {
    /// Writes all that is waiting now, but does not chase what arrives meanwhile.
    pub fn flush(&mut self, shared: &Shared) -> io::Result<()> {
        let mut copies = std::mem::take(&mut shared.catalog.lock().unflushed);
        let flushed = copies.iter().try_for_each(|&copy| {
            self.flush_batches(shared, copy, shared.policy(copy).limits(&shared.options))?;
            self.flush_state(shared, copy)
        });
        if flushed.is_err() {
            shared.catalog.lock().unflushed.append(&mut copies);
        }
        shared.wake(Lane::Journal);
        flushed
    }

    /// Gives back the memory that busier times needed.
    pub fn rest(&mut self) {
        self.encoder = Encoder::default();
    }

    fn flush_batches(
        &mut self,
        shared: &Shared,
        copy: CopyId,
        limits: SegmentLimits,
    ) -> io::Result<()> {
        let mut goal: Option<Offset> = None;
        loop {
            let run = shared
                .catalog
                .lock()
                .logs()
                .get(&copy)
                .and_then(|log| Run::next(log, *goal.get_or_insert(log.committed), limits));
            let Some(run) = run else { return Ok(()) };
            self.write_run(shared, run)?;
        }
    }

    fn write_run(&mut self, shared: &Shared, run: Run) -> io::Result<()> {
        let (copy, start) = (run.life.copy, run.batches[0].header.base);
        let fresh = || Segment::empty(shared.folder.new_file_id(), Origin::Journal, start);
        let segment = run.segment.unwrap_or_else(fresh);
        let Some(file) = self.unsynced.open(shared, segment.name(copy), segment.bytes)? else {
            shared.report_damage(copy, segment.id, segment.range());
            return Ok(());
        };
        let grown = self.encoder.append(&shared.folder, copy, segment, &*file, &run.batches);
        let mut catalog = shared.catalog.lock();
        let stored = grown.as_ref().ok().and_then(|&grown| {
            catalog.update_life(run.life, |log| log.store(grown, start..grown.end))
        });
        if stored.is_none() && run.segment.is_none() {
            catalog.garbage.extend(segment.names(copy));
        }
        drop(catalog);
        self.unsynced.note_written(segment.name(copy), grown?.bytes);
        Ok(())
    }

    fn flush_state(&mut self, shared: &Shared, copy: CopyId) -> io::Result<()> {
        let catalog = shared.catalog.lock();
        let Some(log) = catalog.logs().get(&copy).filter(|log| log.saved.is_large()) else {
            return Ok(());
        };
        let (life, generation, existing) = (log.life, log.saved.generation, log.saved.file);
        let pieces = log.saved.unwritten.clone();
        drop(catalog);

        let state =
            existing.unwrap_or_else(|| StateFile { id: shared.folder.new_file_id(), bytes: 0 });
        let name = Name::State(copy, state.id);
        // If the file is gone the pieces go with it, and the scrub asks for the state anew.
        let file = self.unsynced.open(shared, name, state.bytes)?;
        let grown = file.map(|file| state.append(&shared.folder, &*file, &pieces)).transpose();
        let mut catalog = shared.catalog.lock();
        let stored = grown.as_ref().ok().and_then(|grown| {
            catalog
                .update_life(life, |log| log.saved.note_written(generation, pieces.len(), *grown))
        });
        if stored.is_none() && existing.is_none() {
            catalog.garbage.push(name);
        }
        grown.map(drop)
    }
}

impl Run {
    fn next(log: &Log, goal: Offset, limits: SegmentLimits) -> Option<Self> {
        let first = log.unwritten().front().filter(|first| first.header.base < goal)?;
        // A segment that is partly trimmed or compacted is ended, so that it can go once all is.
        let segment = log.history.ending_at(first.header.base).copied().filter(|segment| {
            segment.origin == Origin::Journal
                && segment.start >= log.start.max(log.marks.clean)
                && limits.count_admitted(Some(segment), [first]) > 0
        });
        let (mut next, mut bytes) = (first.header.base, 0);
        let consecutive = log.unwritten().iter().take_while(|batch| {
            let is_taken = batch.header.base == next && bytes < WRITE_BYTES;
            (next, bytes) = (batch.header.end(), bytes + batch.size() as u64);
            is_taken
        });
        let count = limits.count_admitted(segment.as_ref(), consecutive);
        Some(Self {
            life: log.life,
            segment,
            batches: log.unwritten().range(..count).cloned().collect(),
        })
    }
}
