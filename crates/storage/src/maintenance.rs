//! The work queue for background jobs: flushes, checkpoints, retention, compaction and the scrub.
//!
//! # Invariant
//!
//! Only this queue removes files, and it does every write that no acknowledgement is waiting for.
//! Its jobs take turns, so none starves another; only work that gives the journal its next file,
//! and the rest of a paused flush, go out of turn. A job that runs out of free space leaves things
//! as they were, and is tried again on the next tick.

mod checkpointer;
mod compaction;
mod deferral;
mod early_release;
mod fill;
mod flush;
mod free_space;
mod removal;
mod retention;
mod scrub;
mod shelving;
mod sorter;
mod unsynced;

use std::io;
use std::mem::take;

use hawser_model::{Instant, Now, ReplicaId, Timestamp};

use self::checkpointer::Checkpointer;
use self::compaction::Compactor;
pub use self::flush::Flusher;
use self::free_space::FreeSpace;
use self::retention::Retainer;
use self::scrub::Scrub;
pub use self::scrub::check_whole_segment;
use self::shelving::Shelving;
use crate::checkpoint::CheckpointFiles;
use crate::fs::is_full;
use crate::journal::{Blocks, JournalFile};
use crate::name::FileId;
use crate::record::{Entry, Record};
use crate::shared::{Purpose, Shared};
use crate::volume::Volume;
use crate::{Completion, WorkQueue};

#[derive(Clone, Copy)]
enum Job {
    Remove,
    GrowJournal,
    Flush,
    Checkpoint,
    Fill,
    Compact,
    Sort,
    Scrub,
}

const JOBS: [Job; 7] =
    [Job::Remove, Job::Flush, Job::Checkpoint, Job::Fill, Job::Compact, Job::Sort, Job::Scrub];

pub struct Maintenance {
    pub next_tick: Instant,
    next_job: usize,
    flusher: Flusher,
    /// Set on each tick, so that even a small backlog is flushed and an idle disk holds none in
    /// memory.
    is_flush_due: bool,
    checkpointer: Checkpointer,
    compactor: Compactor,
    shelving: Shelving,
    retainer: Retainer,
    free_space: FreeSpace,
    scrub: Scrub,
    /// Files with lower ids are from before the disk was opened.
    first_file: FileId,
    journaled_bytes_at_last_tick: u64,
}

impl Maintenance {
    pub fn new(
        shared: &Shared,
        flusher: Flusher,
        checkpoint_files: CheckpointFiles,
        oldest_needed: Volume,
        now: Now,
    ) -> Self {
        let first_file = shared.folder.new_file_id();
        Self {
            next_tick: now.instant,
            next_job: 0,
            flusher,
            is_flush_due: false,
            checkpointer: Checkpointer::new(checkpoint_files, oldest_needed, now.instant),
            compactor: Compactor::default(),
            shelving: Shelving::new(first_file),
            retainer: Retainer::default(),
            free_space: FreeSpace::default(),
            scrub: Scrub::new(now.instant + shared.options.tick),
            first_file,
            journaled_bytes_at_last_tick: shared.pool.lock().written_bytes,
        }
    }

    pub fn work(
        &mut self,
        shared: &Shared,
        now: Now,
        out: &mut Vec<Completion>,
    ) -> io::Result<bool> {
        let replicas = take(&mut shared.inbox.lock().new_policies);
        replicas.into_iter().for_each(|replica_id| self.retainer.note_new_policy(replica_id));
        // A job runs even after a tick, or on a very slow disk there would be nothing but ticks.
        let is_tick = now.instant >= self.next_tick;
        if is_tick {
            self.next_tick = now.instant + shared.options.tick;
            self.tick(shared, now, out)?;
        }
        let paused = self.flusher.is_paused().then_some(Job::Flush);
        let awaited = shared.pool.lock().awaits_checkpoint().then_some(Job::Checkpoint);
        let out_of_turn = [Job::GrowJournal].into_iter().chain(paused).chain(awaited).map(Some);
        for job in out_of_turn.chain([None; JOBS.len()]) {
            let job = job.unwrap_or_else(|| self.next_in_turn());
            match self.run(job, shared, now, out) {
                Ok(false) => continue,
                Ok(true) if shared.inbox.lock().journal.is_blocked => {
                    out.push(Completion::CatchingUp)
                }
                Ok(true) => {}
                Err(error) if is_full(&error) => self.free_space.note_out_of_space(out),
                Err(error) => return Err(error),
            }
            return Ok(true);
        }
        Ok(is_tick)
    }

    fn next_in_turn(&mut self) -> Job {
        let job = JOBS[self.next_job];
        self.next_job = (self.next_job + 1) % JOBS.len();
        job
    }

    fn run(
        &mut self,
        job: Job,
        shared: &Shared,
        now: Now,
        out: &mut Vec<Completion>,
    ) -> io::Result<bool> {
        match job {
            Job::Remove => removal::work(shared, &mut self.flusher.unsynced),
            Job::Fill => fill::store_next(shared, self, out),
            Job::Compact => self.compactor.work(shared, self.free_space.is_full, out),
            Job::Scrub => self.scrub.work(shared, now, &mut self.checkpointer, out),
            _ if self.free_space.must_wait(shared) => Ok(false),
            Job::GrowJournal => self.grow_journal(shared),
            Job::Flush => self.flush(shared),
            Job::Sort => self.shelving.sort(shared, &mut self.flusher.encoder),
            Job::Checkpoint => self.checkpointer.work(shared, now, &mut self.flusher),
        }
    }

    fn tick(&mut self, shared: &Shared, now: Now, out: &mut Vec<Completion>) -> io::Result<()> {
        let space = shared.folder.inspect()?;
        self.free_space.review(shared, space, out)?;
        let sizes = self.prune(shared);
        let time = shared.inbox.lock().time.unwrap_or(Timestamp::MIN);
        self.retainer.review(shared, sizes.iter().map(|(replica_id, _)| *replica_id), time, out);
        self.free_space.report_usage(sizes, space, self.shelving.kept_bytes(), out);
        self.is_flush_due = true;
        self.scrub.tick(shared, out)?;
        let written_bytes = shared.pool.lock().written_bytes;
        let journaled_bytes = written_bytes - self.journaled_bytes_at_last_tick;
        self.journaled_bytes_at_last_tick = written_bytes;
        self.shelving.review(shared, journaled_bytes, space, now.instant);
        self.shelving.clear(shared, self.checkpointer.oldest_needed);
        self.flusher.is_deferring = self.shelving.is_deferring();
        if journaled_bytes == 0 {
            self.on_idle(shared);
        }
        Ok(())
    }

    /// Marks the files that the changed replicas no longer need as garbage, and returns those
    /// replicas' sizes.
    fn prune(&self, shared: &Shared) -> Vec<(ReplicaId, u64)> {
        let growing = shared.inbox.lock().growing.clone();
        let mut catalog = shared.catalog.lock();
        let changed = take(&mut catalog.changed);
        let size = |replica_id| {
            catalog.prune(replica_id, |log| log.release(log.retained_from(), &growing));
            Some((replica_id, catalog.logs().get(&replica_id)?.bytes()))
        };
        changed.into_iter().filter_map(size).collect()
    }

    /// Corruption in the last group commit looks like a torn write, so an idle journal ends with an
    /// end marker.
    fn on_idle(&mut self, shared: &Shared) {
        self.flusher.release_buffers();
        if take(&mut shared.inbox.lock().journal.needs_end_marker) {
            shared.write_internal(vec![Record::bare(Entry::EndMarker)], Purpose::EndMarker);
        }
    }

    fn grow_journal(&mut self, shared: &Shared) -> io::Result<bool> {
        let mut pool = shared.pool.lock();
        let surplus = pool.shed(&shared.options);
        let growth = pool
            .growth(&shared.options)
            .filter(|_| !self.free_space.is_full || pool.awaits_growth());
        drop(pool);
        if let Some(file) = surplus {
            shared.folder.remove(file.name())?;
        }
        if let Some(bytes) = growth {
            let blocks = if self.flusher.is_deferring { Blocks::Reserved } else { Blocks::Written };
            let file = JournalFile::create(&shared.folder, bytes, blocks)?;
            shared.pool.lock().add(file);
            shared.wake(WorkQueue::Journal);
        }
        Ok(surplus.is_some() || growth.is_some())
    }

    fn flush(&mut self, shared: &Shared) -> io::Result<bool> {
        let least_bytes = if take(&mut self.is_flush_due) { 1 } else { shared.options.flush_bytes };
        if !self.flusher.is_paused() && shared.catalog.lock().backlog_bytes() < least_bytes.max(1) {
            return Ok(false);
        }
        self.flusher.flush(shared)?;
        Ok(true)
    }
}
