//! The lane that does all that no write is waiting for.
//!
//! # Invariant
//!
//! Only this lane removes files, and it writes all that no acknowledgement is waiting for. Its
//! jobs take turns, so none starves another. One that runs out of room is left as it was before,
//! and tried again on the next tick.

mod checkpointer;
mod compaction;
mod deferral;
mod fill;
mod flush;
mod removal;
mod retention;
mod room;
mod scrub;
mod sorter;
mod unsynced;

use std::io;
use std::mem::take;

use hawser_model::{CopyId, Instant, Now};

use self::checkpointer::Checkpointer;
use self::compaction::Compactor;
use self::deferral::{Deferral, Load, Stance};
pub use self::flush::Flusher;
use self::retention::Retainer;
use self::room::Room;
use self::scrub::Scrub;
pub use self::scrub::check_whole_segment;
use self::sorter::Sorter;
use crate::catalog::{Survey, Volume};
use crate::checkpoint::Twins;
use crate::fs::{Space, is_full};
use crate::journal::{Blocks, JournalFile};
use crate::name::FileId;
use crate::record::{Entry, Record};
use crate::shared::{Purpose, Shared};
use crate::{Completion, Lane};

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

const JOBS: [Job; 8] = [
    Job::Remove,
    Job::GrowJournal,
    Job::Flush,
    Job::Checkpoint,
    Job::Fill,
    Job::Compact,
    Job::Sort,
    Job::Scrub,
];

pub struct Upkeep {
    pub next_tick: Instant,
    next_job: usize,
    flusher: Flusher,
    /// Each tick flushes even a little, so that an idle disk holds nothing in memory.
    is_flush_due: bool,
    checkpointer: Checkpointer,
    compactor: Compactor,
    deferral: Deferral,
    /// False spares the ticks a survey.
    may_have_pointers: bool,
    sorter: Sorter,
    retainer: Retainer,
    room: Room,
    scrub: Scrub,
    /// Lower numbers are from before the disk was opened.
    first_file: FileId,
    journaled_bytes_at_last_tick: u64,
}

impl Upkeep {
    pub fn new(
        shared: &Shared,
        flusher: Flusher,
        twins: Twins,
        oldest_needed: Volume,
        now: Now,
    ) -> Self {
        let first_file = shared.folder.new_file_id();
        Self {
            next_tick: now.instant,
            next_job: 0,
            flusher,
            is_flush_due: false,
            checkpointer: Checkpointer::new(twins, oldest_needed, now.instant),
            compactor: Compactor::default(),
            deferral: Deferral::default(),
            may_have_pointers: true,
            sorter: Sorter::new(first_file),
            retainer: Retainer::default(),
            room: Room::default(),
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
        let copies = take(&mut shared.inbox.lock().new_policies);
        copies.into_iter().for_each(|copy| self.retainer.note_new_policy(copy));
        // A job follows even so, or on a very slow disk there would be nothing but ticks.
        let is_tick = now.instant >= self.next_tick;
        if is_tick {
            self.next_tick = now.instant + shared.options.tick;
            self.tick(shared, now, out)?;
        }
        for _ in JOBS {
            let job = JOBS[self.next_job];
            self.next_job = (self.next_job + 1) % JOBS.len();
            match self.run(job, shared, now, out) {
                Ok(false) => continue,
                Ok(true) if shared.inbox.lock().journal.is_blocked => {
                    out.push(Completion::CatchingUp)
                }
                Ok(true) => {}
                Err(error) if is_full(&error) => self.room.note_starved(out),
                Err(error) => return Err(error),
            }
            return Ok(true);
        }
        Ok(is_tick)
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
            Job::Compact => self.compactor.work(shared, self.room.is_full, out),
            Job::Scrub => self.scrub.work(shared, now, &mut self.checkpointer, out),
            _ if self.room.must_wait(shared) => Ok(false),
            Job::GrowJournal => self.grow_journal(shared),
            Job::Flush => self.flush(shared),
            Job::Sort => self.sort(shared),
            Job::Checkpoint => self.checkpointer.work(shared, now, &mut self.flusher),
        }
    }

    fn tick(&mut self, shared: &Shared, now: Now, out: &mut Vec<Completion>) -> io::Result<()> {
        let space = shared.folder.inspect()?;
        self.room.review(shared, space, out);
        let sizes = self.prune(shared);
        self.retainer.review(shared, sizes.iter().map(|(copy, _)| *copy), now.wall, out);
        self.room.report_usage(sizes, space, out);
        self.is_flush_due = true;
        self.scrub.earn(&shared.options);
        let written_bytes = shared.pool.lock().written_bytes;
        let journaled_bytes = written_bytes - self.journaled_bytes_at_last_tick;
        self.journaled_bytes_at_last_tick = written_bytes;
        self.review_deferral(shared, journaled_bytes, space, now);
        if journaled_bytes == 0 {
            self.rest(shared);
        }
        Ok(())
    }

    /// Lets go of what the changed copies no longer need, and returns their sizes.
    fn prune(&self, shared: &Shared) -> Vec<(CopyId, u64)> {
        let growing = shared.inbox.lock().growing.clone();
        let mut catalog = shared.catalog.lock();
        let changed = take(&mut catalog.changed);
        let size = |copy| {
            catalog.prune(copy, |log| log.release(log.floor(), &growing));
            Some((copy, catalog.logs().get(&copy)?.bytes()))
        };
        changed.into_iter().filter_map(size).collect()
    }

    /// Rot in the last round looks like a torn write, so an idle journal ends in an empty round.
    fn rest(&mut self, shared: &Shared) {
        self.flusher.rest();
        if take(&mut shared.inbox.lock().journal.needs_seal) {
            shared.note(vec![Record::bare(Entry::Seal)], Purpose::Seal);
        }
    }

    fn review_deferral(&mut self, shared: &Shared, journaled_bytes: u64, space: Space, now: Now) {
        let survey = self.may_have_pointers.then(|| Survey::of(&shared.catalog.lock()));
        let survey = survey.unwrap_or_default();
        let load = Load {
            journaled_bytes,
            sorted_bytes: take(&mut self.sorter.sorted_bytes),
            was_strained: take(&mut shared.inbox.lock().journal.was_strained),
            kept_bytes: survey.kept_bytes(),
            wasted_bytes: survey.wasted_bytes(),
            free_bytes: space.free_bytes,
        };
        self.deferral.review(load, &shared.options);
        let is_deferring = self.deferral.stance == Stance::Deferring;
        self.may_have_pointers = is_deferring || !survey.is_empty();
        self.flusher.is_deferring = is_deferring;
        shared.pool.lock().is_deferring = is_deferring;
        self.sorter.aim_at(match self.deferral.stance {
            Stance::Reclaiming => survey.most_wasteful(),
            _ => survey
                .oldest()
                .filter(|it| now.wall - it.last_appended_at >= shared.options.sort_delay),
        });
        // To recycle these files would take a checkpoint, for which there may be no room or cause.
        if !is_deferring {
            let mut catalog = shared.catalog.lock();
            let released =
                catalog.shelf.release(self.checkpointer.oldest_needed, |it| survey.needs(it));
            catalog.garbage.extend(released.into_iter().map(JournalFile::name));
        }
    }

    /// Sorting yields to strain until the next tick, and to repairs.
    fn sort(&mut self, shared: &Shared) -> io::Result<bool> {
        let inbox = shared.inbox.lock();
        let has_time = !inbox.journal.was_strained && inbox.fills.is_empty();
        drop(inbox);
        if !has_time && self.deferral.stance != Stance::Reclaiming {
            return Ok(false);
        }
        self.sorter.work(shared, &mut self.flusher.encoder)
    }

    fn grow_journal(&mut self, shared: &Shared) -> io::Result<bool> {
        let mut pool = shared.pool.lock();
        let surplus = pool.shed(&shared.options);
        let growth =
            pool.growth(&shared.options).filter(|_| !self.room.is_full || pool.awaits_growth());
        drop(pool);
        if let Some(file) = surplus {
            shared.folder.remove(file.name())?;
        }
        if let Some(bytes) = growth {
            let blocks = if self.flusher.is_deferring { Blocks::Reserved } else { Blocks::Written };
            let file = JournalFile::create(&shared.folder, bytes, blocks)?;
            shared.pool.lock().add(file);
            shared.wake(Lane::Journal);
        }
        Ok(surplus.is_some() || growth.is_some())
    }

    fn flush(&mut self, shared: &Shared) -> io::Result<bool> {
        let least_bytes = if take(&mut self.is_flush_due) { 1 } else { shared.options.flush_bytes };
        if shared.catalog.lock().backlog_bytes() < least_bytes.max(1) {
            return Ok(false);
        }
        self.flusher.flush(shared)?;
        Ok(true)
    }
}
