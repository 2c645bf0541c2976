//! Takes checkpoints, a little at a time, while writes go on.
//!
//! # Invariant
//!
//! A checkpoint is the catalog at one moment. It is written only after every file that it refers
//! to has been synced, and the journal before it is freed only after that.

use std::io;

use hawser_model::{Instant, Now};

use super::Flusher;
use crate::Lane;
use crate::checkpoint::Twins;
use crate::journal::JournalFile;
use crate::name::Name;
use crate::shared::Shared;

const FILES_PER_TURN: usize = 16;

pub struct Checkpointer {
    twins: Twins,
    underway: Option<Underway>,
    /// Set to have one taken although nothing has been journaled.
    pub is_wanted: bool,
    last_ended_at: Instant,
    journaled_bytes_at_last: u64,
}

struct Underway {
    encoded: Vec<u8>,
    oldest_needed: JournalFile,
    to_sync: Vec<Name>,
}

impl Checkpointer {
    pub fn new(twins: Twins, now: Instant) -> Self {
        Self {
            twins,
            underway: None,
            is_wanted: false,
            last_ended_at: now,
            journaled_bytes_at_last: 0,
        }
    }

    pub fn work(&mut self, shared: &Shared, now: Now, flusher: &mut Flusher) -> io::Result<bool> {
        match &mut self.underway {
            Some(underway) if underway.to_sync.is_empty() => {
                shared.folder.fs.sync_folder()?;
                self.twins.write(&*shared.folder.fs, &underway.encoded)?;
                shared.pool.lock().free_before(underway.oldest_needed);
                shared.wake(Lane::Journal);
                self.underway = None;
                self.last_ended_at = now.instant;
            }
            Some(underway) => {
                // A fill gets one sync in its turn. Where syncs are slow, long turns here would
                // leave a repair almost none of them.
                let most = if shared.inbox.lock().fills.is_empty() { FILES_PER_TURN } else { 1 };
                flusher.unsynced.sync_some(&mut underway.to_sync, most)?;
            }
            None => {
                if !self.is_due(shared, now.instant) {
                    return Ok(false);
                }
                // Whatever is still in memory would have to go into the checkpoint itself.
                flusher.flush(shared)?;
                self.begin(shared, flusher.unsynced.names());
            }
        }
        Ok(true)
    }

    fn is_due(&self, shared: &Shared, now: Instant) -> bool {
        let pool = shared.pool.lock();
        let journaled_bytes = pool.written_bytes - self.journaled_bytes_at_last;
        let interval = shared.options.checkpoint_interval;
        self.is_wanted
            || pool.awaits_checkpoint()
            || journaled_bytes >= shared.options.checkpoint_bytes.max(1)
            || journaled_bytes > 0 && now - self.last_ended_at >= interval
    }

    fn begin(&mut self, shared: &Shared, to_sync: Vec<Name>) {
        self.journaled_bytes_at_last = shared.pool.lock().written_bytes;
        self.is_wanted = false;
        let catalog = shared.catalog.lock();
        let encoded = self.twins.encode(&shared.folder.label, &catalog);
        self.underway = Some(Underway { encoded, oldest_needed: catalog.journal.file, to_sync });
    }
}
