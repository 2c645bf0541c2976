//! Takes checkpoints, a little at a time, while writes go on.
//!
//! # Invariant
//!
//! A checkpoint is the catalog at one moment. It is written only after every file that it refers to
//! has been fsynced, and the journal before it is freed only after that.

use std::io;

use hawser_model::{Instant, Now};

use super::Flusher;
use crate::WorkQueue;
use crate::catalog::{JournalUsage, Tails};
use crate::checkpoint::CheckpointFiles;
use crate::journal::JournalFile;
use crate::name::Name;
use crate::shared::Shared;
use crate::volume::Volume;

const FILES_PER_TURN: usize = 16;

pub struct Checkpointer {
    checkpoint_files: CheckpointFiles,
    /// Set if a checkpoint is due. It begins once this many flushes have finished.
    awaited_flush: Option<u64>,
    underway: Option<Underway>,
    /// Set to request a checkpoint although nothing has been journaled.
    pub is_wanted: bool,
    /// Recovery needs no journal before this.
    pub oldest_needed: Volume,
    /// The volume in which the last checkpoint began. Batches in memory that are older are copied
    /// into the next checkpoint, so that they do not keep journal files from being freed.
    last_begun_in: Volume,
    last_ended_at: Instant,
    journaled_bytes_at_last: u64,
}

struct Underway {
    encoded: Vec<u8>,
    oldest_needed: (Volume, JournalFile),
    /// The journal files that only earlier checkpoints need.
    released: Vec<JournalFile>,
    to_fsync: Vec<Name>,
}

impl Checkpointer {
    pub fn new(checkpoint_files: CheckpointFiles, oldest_needed: Volume, now: Instant) -> Self {
        Self {
            checkpoint_files,
            awaited_flush: None,
            underway: None,
            is_wanted: false,
            oldest_needed,
            last_begun_in: oldest_needed,
            last_ended_at: now,
            journaled_bytes_at_last: 0,
        }
    }

    pub fn work(&mut self, shared: &Shared, now: Now, flusher: &mut Flusher) -> io::Result<bool> {
        match &mut self.underway {
            Some(underway) if underway.to_fsync.is_empty() => {
                shared.folder.fs.sync_folder()?;
                self.checkpoint_files.write(&*shared.folder.fs, &underway.encoded)?;
                recycle(shared, &underway.released, underway.oldest_needed.1)?;
                self.oldest_needed = underway.oldest_needed.0;
                shared.wake(WorkQueue::Journal);
                self.underway = None;
                self.last_ended_at = now.instant;
            }
            Some(underway) => {
                // A fill does one fsync in its turn. Where fsyncs are slow, many in each turn here
                // would starve backfill.
                let most = if shared.inbox.lock().fills.is_empty() { FILES_PER_TURN } else { 1 };
                flusher.unsynced.fsync_some(shared, &mut underway.to_fsync, most)?;
            }
            None => {
                if self.awaited_flush.is_none() && !self.is_due(shared, now.instant) {
                    return Ok(false);
                }
                // Whatever is still in memory would have to go into the checkpoint itself.
                let awaited = *self.awaited_flush.get_or_insert(flusher.finished + 1);
                if flusher.finished < awaited {
                    flusher.flush(shared)?;
                }
                if flusher.finished >= awaited {
                    self.begin(shared, flusher);
                }
            }
        }
        Ok(true)
    }

    fn is_due(&self, shared: &Shared, now: Instant) -> bool {
        let pool = shared.pool.lock();
        let journaled_bytes = pool.written_bytes - self.journaled_bytes_at_last;
        let interval = shared.staggered(shared.options.checkpoint_interval);
        self.is_wanted
            || pool.awaits_checkpoint()
            || journaled_bytes >= shared.options.checkpoint_bytes.max(1)
            || journaled_bytes > 0 && now - self.last_ended_at >= interval
    }

    fn begin(&mut self, shared: &Shared, flusher: &Flusher) {
        self.journaled_bytes_at_last = shared.pool.lock().written_bytes;
        (self.is_wanted, self.awaited_flush) = (false, None);
        let mut catalog = shared.catalog.lock();
        let tails = Tails::of(&catalog, flusher.is_deferring.then_some(self.last_begun_in));
        self.last_begun_in = catalog.shelf.current();
        let (journal_usage, volume) = (JournalUsage::of(&catalog), tails.oldest_needed(&catalog));
        let released = catalog.shelf.release(volume, |it| journal_usage.needs(it));
        let encoded = self.checkpoint_files.encode(&shared.folder.label, &catalog, &tails);
        let oldest_needed = (volume, catalog.journal().file);
        let to_fsync = flusher.unsynced.names();
        self.underway = Some(Underway { encoded, oldest_needed, released, to_fsync });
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
