//! The work queue for background jobs: flushes, checkpoints, retention, compaction and the scrub.
//!
//! # Invariant
//!
//! Only this queue removes files, and it does every write that no acknowledgement is waiting for.
//! Its jobs take turns, so none starves another; only work that gives the journal its next file
//! goes out of turn. A job that runs out of free space leaves things
//! as they were, and is tried again on the next tick.

mod checkpointer;
mod compaction;
mod early_release;
mod fill;
mod flush;
mod free_space;
mod removal;
mod retention;
mod scrub;

use std::io;
use std::mem::take;

use hawser_model::{Instant, Now, ReplicaId, Timestamp};

use self::checkpointer::Checkpointer;
use self::compaction::Compactor;
use self::free_space::FreeSpace;
use self::removal::Remover;
use self::retention::Retainer;
use self::scrub::Scrub;
pub use self::scrub::check_whole_segment;
use crate::checkpoint::CheckpointFiles;
use crate::fs::is_full;
use crate::journal::JournalFile;
use crate::name::FileId;
use crate::record::{Entry, Record};
use crate::segment::Encoder;
use crate::shared::{Purpose, Shared};
use crate::{Completion, WorkQueue};

#[derive(Clone, Copy)]
enum Job {
    Remove,
    GrowJournal,
    Checkpoint,
    Fill,
    Compact,
    Scrub,
}

const JOBS: [Job; 5] = [Job::Remove, Job::Checkpoint, Job::Fill, Job::Compact, Job::Scrub];

pub struct Maintenance {
    next_tick: Instant,
    next_job: usize,
    encoder: Encoder,
    remover: Remover,
    checkpointer: Checkpointer,
    compactor: Compactor,
    retainer: Retainer,
    free_space: FreeSpace,
    scrub: Scrub,
    /// Files with lower ids are from before the disk was opened.
    first_file: FileId,
    journaled_bytes_at_last_tick: u64,
}

impl Maintenance {
    pub fn new(shared: &Shared, checkpoint_files: CheckpointFiles, now: Now) -> Self {
        let first_file = shared.folder.new_file_id();
        Self {
            next_tick: now.instant,
            next_job: 0,
            encoder: Encoder::default(),
            remover: Remover::default(),
            checkpointer: Checkpointer::new(checkpoint_files, now.instant),
            compactor: Compactor::default(),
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
            self.tick(shared, out)?;
        }
        let awaited = shared.pool.lock().awaits_checkpoint().then_some(Job::Checkpoint);
        let out_of_turn = [Job::GrowJournal].into_iter().chain(awaited).map(Some);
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

    /// When there is next work to do, if nothing else happens.
    pub fn due_at(&self, now: Instant) -> Instant {
        let resting_until = self.remover.resting_until;
        if resting_until > now { resting_until.min(self.next_tick) } else { self.next_tick }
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
            Job::Remove => self.remover.work(shared, now.instant),
            Job::Fill => fill::store_next(shared, self, out),
            Job::Compact => self.compactor.work(shared, self.free_space.is_full, out),
            Job::Scrub => self.scrub.work(shared, now, &mut self.checkpointer, out),
            _ if self.free_space.must_wait(shared) => Ok(false),
            Job::GrowJournal => self.grow_journal(shared),
            Job::Checkpoint => self.checkpointer.work(shared, now.instant, &mut self.encoder),
        }
    }

    fn tick(&mut self, shared: &Shared, out: &mut Vec<Completion>) -> io::Result<()> {
        let space = shared.folder.inspect()?;
        self.free_space.review(shared, space, out)?;
        let sizes = self.prune(shared);
        let time = shared.inbox.lock().time.unwrap_or(Timestamp::MIN);
        self.retainer.review(shared, sizes.iter().map(|(replica_id, _)| *replica_id), time, out);
        self.free_space.report_usage(sizes, space, out);
        self.scrub.tick(shared, out)?;
        let written_bytes = shared.pool.lock().written_bytes;
        let journaled_bytes = written_bytes - self.journaled_bytes_at_last_tick;
        self.journaled_bytes_at_last_tick = written_bytes;
        if journaled_bytes == 0 {
            self.checkpointer.idle_at_bytes = Some(written_bytes);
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
        self.encoder = Encoder::default();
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
            let file = JournalFile::create(&shared.folder, bytes)?;
            shared.pool.lock().add(file);
            shared.wake(WorkQueue::Journal);
        }
        Ok(surplus.is_some() || growth.is_some())
    }
}
