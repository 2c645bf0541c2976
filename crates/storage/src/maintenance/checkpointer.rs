//! Takes checkpoints, one after another, at the pace at which the journal is written.
//!
//! # Invariant
//!
//! A checkpoint is the catalog at one moment, with the segments into which a [`Flush`] then wrote
//! the committed batches that were in memory at that moment. It is written only after every file
//! that it refers to has been fsynced, and the journal before it is freed only after that.

use std::io;

use hawser_model::Instant;

use super::flush::Flush;
use crate::WorkQueue;
use crate::catalog::Tails;
use crate::checkpoint::{CheckpointFiles, Snapshot};
use crate::fs::BLOCK_BYTES;
use crate::journal::JournalFile;
use crate::segment::Encoder;
use crate::shared::Shared;

pub struct Checkpointer {
    checkpoint_files: CheckpointFiles,
    underway: Option<Underway>,
    /// Set to request a checkpoint although nothing has been journaled.
    pub is_wanted: bool,
    /// What had been journaled when the disk was last found idle.
    pub idle_at_bytes: Option<u64>,
    last_begun_at: Instant,
    journaled_bytes_at_last: u64,
}

struct Underway {
    snapshot: Snapshot,
    flush: Flush,
    oldest_needed: JournalFile,
    /// The journal files that only earlier checkpoints need.
    released: Vec<JournalFile>,
}

impl Checkpointer {
    pub fn new(checkpoint_files: CheckpointFiles, now: Instant) -> Self {
        Self {
            checkpoint_files,
            underway: None,
            is_wanted: false,
            idle_at_bytes: None,
            last_begun_at: now,
            journaled_bytes_at_last: 0,
        }
    }

    pub fn work(
        &mut self,
        shared: &Shared,
        now: Instant,
        encoder: &mut Encoder,
    ) -> io::Result<bool> {
        let progress = self.progress(shared, now);
        match &mut self.underway {
            None if progress >= 1.0 => self.begin(shared, now),
            None => return Ok(false),
            Some(underway) if !underway.flush.is_done() => {
                return underway.flush.advance(shared, encoder, progress);
            }
            Some(underway) => {
                underway.flush.sync(shared)?;
                let encoded = underway.snapshot.encode(underway.flush.stored());
                self.checkpoint_files.write(&*shared.folder.fs, &encoded)?;
                recycle(shared, &underway.released, underway.oldest_needed)?;
                shared.wake(WorkQueue::Journal);
                self.underway = None;
            }
        }
        Ok(true)
    }

    /// How much of the way from the last checkpoint's beginning to the next one's has been gone.
    fn progress(&self, shared: &Shared, now: Instant) -> f64 {
        let has_backlog = shared.catalog.lock().backlog_bytes() > 0;
        let pool = shared.pool.lock();
        // The end marker does not count as traffic.
        let is_idle =
            self.idle_at_bytes.is_some_and(|it| pool.written_bytes <= it + BLOCK_BYTES as u64);
        if self.is_wanted || pool.awaits_checkpoint() || is_idle && has_backlog {
            return 1.0;
        }
        let journaled_bytes = pool.written_bytes - self.journaled_bytes_at_last;
        if journaled_bytes == 0 && self.underway.is_none() {
            return 0.0;
        }
        let interval = shared.staggered(shared.options.checkpoint_interval);
        let by_bytes = journaled_bytes as f64 / shared.options.checkpoint_bytes.max(1) as f64;
        by_bytes.max((now - self.last_begun_at).div_duration_f64(interval))
    }

    fn begin(&mut self, shared: &Shared, now: Instant) {
        self.journaled_bytes_at_last = shared.pool.lock().written_bytes;
        (self.is_wanted, self.last_begun_at) = (false, now);
        let mut catalog = shared.catalog.lock();
        let tails = Tails::uncommitted(&catalog);
        let volume = tails.oldest_needed(&catalog);
        let released = catalog.shelf.release(volume);
        self.underway = Some(Underway {
            snapshot: self.checkpoint_files.snapshot(&shared.folder.label, &catalog, &tails),
            flush: Flush::of(&mut catalog),
            oldest_needed: catalog.journal().file,
            released,
        });
    }
}

/// Returns journal files to the pool, after checking each: it may have been on the shelf for long,
/// and a crash may have interrupted its removal.
fn recycle(
    shared: &Shared,
    released: &[JournalFile],
    oldest_needed: JournalFile,
) -> io::Result<()> {
    let mut intact = Vec::new();
    for &file in released {
        match file.is_intact(&shared.folder)? {
            true => intact.push(file),
            false => shared.catalog.lock().garbage.push(file.name()),
        }
    }
    let mut pool = shared.pool.lock();
    pool.shorten_chain(oldest_needed);
    intact.into_iter().for_each(|file| pool.add(file));
    Ok(())
}
