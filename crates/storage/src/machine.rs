//! A disk's state machine, the only owner of its catalog. It takes commands, hands out jobs of I/O,
//! and takes them back when they are done. It does no I/O itself.
//!
//! # Invariant
//!
//! Each work queue has at most one job out at a time. A job carries all that it needs, so it never
//! looks at the catalog, and whatever it finds is judged against the catalog when it comes back.

use std::io;
use std::time::Duration;

use hawser_model::{Instant, Now};
use hawser_protocol::peer::backfill::Chunk;

use crate::allocator::{Allocator, Class};
use crate::catalog::Catalog;
use crate::command::{Change, Command, Completion, Priority};
use crate::commits::{self, Commits, Request};
use crate::files::Files;
use crate::maintenance::{self, Context, Maintenance};
use crate::metadata_file;
use crate::pacer::{Device, Direction, Pacer};
use crate::policy::Policy;
use crate::reads::{self, PageRead, Read, Reads, Search, Wanted};
use crate::work_queue::WorkQueue;

const LEAST_READ_PIECE_BYTES: u64 = 1 << 20;

pub struct Machine {
    pub catalog: Catalog,
    pub allocator: Allocator,
    commits: Commits,
    reads: Reads,
    maintenance: Maintenance,
    pub pacer: Pacer,
    /// When a read that the pacer has held back may go on.
    pub reads_held_until: Option<Instant>,
}

pub enum Job {
    Journal(commits::Job),
    Sealing(commits::sealing::Job),
    Metadata(metadata_file::Job),
    Maintenance(maintenance::Job),
    Read(Box<reads::Job>),
}

/// How a job went.
pub struct Outcome {
    pub began: Now,
    pub took: Duration,
    /// What it read from the device, and not from the page cache.
    pub read_bytes: u64,
    /// False if it ran out of free space.
    pub had_space: bool,
    /// The reserve and the free space that it has left.
    pub available_bytes: u64,
}

impl Machine {
    pub fn new(mut catalog: Catalog, mut commits: Commits, maintenance: Maintenance) -> Self {
        let allocator = Allocator::new(&catalog, commits.open_file_bytes());
        // Recovery has reported these itself.
        commits.record_suspects(&std::mem::take(&mut catalog.unreported), &catalog, &allocator);
        Self {
            catalog,
            allocator,
            commits,
            reads: Reads::default(),
            maintenance,
            pacer: Pacer::on(Device::default()),
            reads_held_until: None,
        }
    }

    pub fn accept(&mut self, command: Command, out: &mut Vec<Completion>) {
        let after = self.commits.submitted();
        match command {
            Command::Write { ticket, witness, changes } => {
                changes.iter().for_each(|change| self.preview(change));
                let changes = self.with_truncations(changes);
                self.commits.submit(Request::of_write(ticket, witness, changes));
            }
            Command::Metadata(change) => self.catalog.metadata_file.add(change),
            Command::Read { id, replica_id, range, max_bytes, priority } => {
                let wanted = Wanted::Batches { max_bytes, priority };
                self.reads.add(Read::new(id, replica_id, range, wanted));
            }
            Command::Fetch { parts, max_bytes } => self.reads.add_fetch(parts, max_bytes),
            Command::ReadHeaders { id, replica_id, range, priority } => {
                self.reads.add(Read::new(id, replica_id, range, Wanted::Headers(priority)));
            }
            Command::ReadPage { id, replica_id, number } => {
                self.reads.pages.push_back(PageRead::new(id, replica_id, number));
            }
            Command::FindTime { id, replica_id, range, query } => {
                self.reads.searches.add(Search::new(id, replica_id, range, query), out);
            }
            Command::Fill { replica_id, chunk, priority } => {
                self.maintenance.fills.add(replica_id, chunk, None, priority, after)
            }
            Command::Replace { replica_id, chunk, marks } => {
                self.maintenance.fills.add(replica_id, chunk, Some(marks), Priority::Repair, after)
            }
            Command::Mend { replica_id, batch } => {
                let (log, range) = (
                    self.catalog.filed().logs().get(&replica_id),
                    batch.header.base..batch.header.end(),
                );
                if log.is_some_and(|log| log.has_lost(&batch.header)) {
                    // A pass that went by before the batch was lost could be recorded just ahead of it.
                    self.maintenance.compactor.cancel(replica_id);
                    self.maintenance.fills.add(
                        replica_id,
                        Chunk { range, batches: vec![batch] },
                        None,
                        Priority::Repair,
                        after,
                    );
                } else {
                    out.push(Completion::Filled { replica_id, range, stored: false });
                }
            }
            Command::Compact { replica_id, order } => {
                let topic =
                    self.catalog.filed().logs().get(&replica_id).map(|log| log.partition.topic);
                self.maintenance.compactor.add(replica_id, topic, order, after)
            }
            Command::SetAside { replica_id, batches } => {
                self.commits.submit(Request::setting_aside(replica_id, batches))
            }
            Command::SetLevel(level) => self.commits.raise_to(level),
            Command::SetTime(time) => self.maintenance.retainer.set_time(time),
            Command::SetLeaderGaps { replica_id, gaps } => {
                self.maintenance.retainer.set_leader_gaps(replica_id, gaps)
            }
            Command::SetNeighbourhood { replica_id, neighbourhood } => {
                self.commits.order.set(replica_id, neighbourhood)
            }
            Command::SetCached { replica_id, is_cached } => {
                self.commits.uncached.set(replica_id, is_cached)
            }
            Command::Retain { replica_id, retention, compaction } => {
                self.catalog.filed().policies.insert(replica_id, Policy { retention, compaction });
                self.maintenance.retainer.note_new_policy(&self.catalog, replica_id, out);
            }
        }
    }

    /// Puts the truncation of a log's severed batches before the first change that gives them up.
    fn with_truncations(&mut self, mut changes: Vec<Change>) -> Vec<Change> {
        if self.catalog.severed.is_empty() {
            return changes;
        }
        let truncations = Vec::from_iter(changes.iter().filter_map(|change| {
            let replica_id = match *change {
                Change::Append { replica_id, ref batches, .. } if !batches.is_empty() => replica_id,
                Change::Truncate { replica_id, .. }
                | Change::Adopt { replica_id, .. }
                | Change::Jump { replica_id, .. }
                | Change::Create { replica_id, .. }
                | Change::Delete { replica_id } => replica_id,
                _ => return None,
            };
            Some(Change::Truncate { replica_id, end: self.catalog.severed.remove(&replica_id)? })
        }));
        changes.splice(..0, truncations);
        changes
    }

    /// Background work is recorded behind the writes that are waiting. So work that one of those
    /// would make wrong is cancelled as soon as the write is submitted.
    fn preview(&mut self, change: &Change) {
        match *change {
            Change::Create { replica_id, .. }
            | Change::Delete { replica_id }
            | Change::Forget { replica_id, .. } => {
                self.maintenance.fills.cancel(replica_id);
                self.maintenance.compactor.cancel(replica_id);
            }
            Change::Mark { replica_id, .. } => {
                self.maintenance.compactor.cancel(replica_id);
            }
            _ => {}
        }
        if let Change::Delete { replica_id } = change {
            self.catalog.filed().policies.remove(replica_id);
            self.catalog.demands.remove(replica_id);
            self.commits.uncached.set(*replica_id, true);
            self.commits.order.forget(*replica_id);
            self.maintenance.retainer.forget(*replica_id);
        }
    }

    pub fn next_job(
        &mut self,
        queue: WorkQueue,
        now: Now,
        out: &mut Vec<Completion>,
    ) -> Option<Job> {
        match queue {
            WorkQueue::Journal => {
                // This queue also answers fills, so it alone can report corruption in their order.
                self.commits.take_findings(&mut self.catalog, &self.allocator, out);
                self.allocator.report(out);
                self.commits
                    .next_job(&mut self.catalog, &self.allocator, now.instant)
                    .map(Job::Journal)
            }
            WorkQueue::Maintenance => {
                let Self { commits, catalog, allocator, .. } = self;
                if let Some(job) = commits.next_sealing_job(catalog, allocator, now.instant) {
                    return Some(Job::Sealing(job));
                }
                let job = self
                    .maintain(now, out, |maintenance, pacer, cx| maintenance.next_job(pacer, cx));
                job.map(Job::Maintenance)
            }
            WorkQueue::Metadata => {
                let grant = self.allocator.grant(Class::Metadata);
                self.catalog.metadata_file.next_job(grant, out).map(Job::Metadata)
            }
            WorkQueue::Reads => self.next_read(now.instant, out).map(|it| Job::Read(Box::new(it))),
        }
    }

    fn next_read(&mut self, now: Instant, out: &mut Vec<Completion>) -> Option<reads::Job> {
        let Self { catalog, reads, pacer, reads_held_until: held_until, .. } = self;
        *held_until = None;
        let mut may_go = |replica_id, priority: Priority| {
            let turn = pacer.turn_to_read(replica_id, priority.into(), now);
            if turn > now {
                *held_until = Some(held_until.map_or(turn, |it| it.min(turn)));
            }
            turn <= now
        };
        let piece_bytes = pacer.piece_bytes(Direction::Out, LEAST_READ_PIECE_BYTES, now);
        let lacks_operations = self.commits.cadence.lacks_operations();
        let is_limited = pacer.limits_reads(now);
        let is_slow = piece_bytes == LEAST_READ_PIECE_BYTES;
        let pace = reads::Pace { piece_bytes, is_limited, is_slow, lacks_operations };
        let job = reads.next_job(catalog.filed(), &mut may_go, pace, out)?;
        if let Some((replica_id, priority)) = job.reader() {
            pacer.begin_read(replica_id, priority.into(), now);
        }
        Some(job)
    }

    pub fn finish(&mut self, job: Job, outcome: Outcome, out: &mut Vec<Completion>) {
        let Outcome { began, took, read_bytes, had_space, available_bytes } = outcome;
        self.allocator.note_job(available_bytes, had_space);
        match job {
            Job::Journal(job) if had_space => {
                let (catalog, pacer, earlier) = (&mut self.catalog, &mut self.pacer, out.len());
                self.commits.finish(job, catalog, pacer, (began.instant, took), out);
                out.extend(self.maintenance.free_space.usage_after(&out[earlier..], catalog));
            }
            Job::Journal(job) => self.commits.put_off(job),
            Job::Sealing(job) => self.commits.finish_sealing_job(job, &mut self.catalog),
            Job::Metadata(job) => self.catalog.metadata_file.finish(job, had_space, out),
            Job::Maintenance(job) => self.maintain(began, out, |maintenance, pacer, cx| {
                maintenance.finish(job, had_space, read_bytes, pacer, cx)
            }),
            Job::Read(job) => {
                if let Some((replica_id, priority)) = job.reader() {
                    let (reader, cost) = ((replica_id, priority.into()), job.cost(read_bytes));
                    self.pacer.charge_read(reader, cost, job.found_bytes(), began.instant);
                }
                self.reads.note_cost(&job, read_bytes, self.catalog.filed(), began.instant);
                self.reads.finish(*job, took, self.catalog.filed(), out);
            }
        }
    }

    /// Which other queue to wake, because what this one has just done may have given it work.
    pub fn roused_by(&self, queue: WorkQueue) -> Option<WorkQueue> {
        match queue {
            WorkQueue::Journal => (self.maintenance.follows_journal(&self.catalog, &self.commits)
                || self.commits.has_sealing_job(&self.catalog, &self.allocator))
            .then_some(WorkQueue::Maintenance),
            WorkQueue::Maintenance if self.catalog.metadata_file.is_corrupt() => {
                Some(WorkQueue::Metadata)
            }
            WorkQueue::Maintenance | WorkQueue::Metadata => Some(WorkQueue::Journal),
            WorkQueue::Reads => (!self.catalog.unreported.is_empty()).then_some(WorkQueue::Journal),
        }
    }

    /// The journal takes no group commit before this time.
    pub fn next_commit_at(&self) -> Instant {
        self.commits.next_commit_at()
    }

    pub fn next_maintenance_at(&self) -> Instant {
        self.maintenance.wake_at()
    }

    fn maintain<T>(
        &mut self,
        now: Now,
        out: &mut Vec<Completion>,
        act: impl FnOnce(&mut Maintenance, &mut Pacer, &mut Context) -> T,
    ) -> T {
        let Self { catalog, allocator, commits, maintenance, pacer, .. } = self;
        let piece_bytes =
            pacer.piece_bytes(Direction::In, catalog.options.piece_bytes(), now.instant);
        let catalog = catalog.filed();
        act(maintenance, pacer, &mut Context { catalog, commits, allocator, now, piece_bytes, out })
    }
}

impl Job {
    pub fn run(&mut self, files: &Files) -> io::Result<()> {
        match self {
            Self::Journal(job) => job.run(files),
            Self::Sealing(job) => job.run(&files.folder),
            Self::Metadata(job) => job.run(&files.folder),
            Self::Maintenance(job) => job.run(files),
            Self::Read(job) => job.run(files),
        }
    }
}

#[cfg(test)]
pub mod tests;
