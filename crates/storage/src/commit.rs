//! The journal's work queue: group commit.
//!
//! # Invariant
//!
//! A group commit takes whatever has arrived, in order, and is one write and one fsync. Its records
//! reach the catalog, and are reported durable, only after that fsync. A write may have to wait:
//! for a journal file, or for free space.

mod bypass;
mod spacing;

use std::collections::VecDeque;
use std::io;
use std::mem::take;
use std::time::Duration;

use self::bypass::Bypass;
use self::spacing::Spacing;
use crate::catalog::Catalog;
use crate::fs::{BLOCK_BYTES, is_full};
use crate::journal::{GROUP_COMMIT_HEADER_BYTES, GroupCommitWriter};
use crate::record::Record;
use crate::shared::{Purpose, Request, Shared};
use crate::{Completion, Ticket, WorkQueue};

/// Keeps a group commit short and its buffer small. A single write may be larger.
const USUAL_GROUP_COMMIT_BYTES: u64 = 4 << 20;
/// Larger than a group commit, because the segments' fsyncs share one commit of the file system's
/// own journal.
const USUAL_BYPASS_BYTES: u64 = 16 << 20;
/// The flush keeps pace with the journal in steps of this size.
const STEP_BYTES: u64 = 256 << 10;

pub struct Committer {
    writer: GroupCommitWriter,
    bypass: Bypass,
    spacing: Spacing,
    /// Writes that the bypass has not seen yet.
    arrived: VecDeque<(Ticket, Vec<Record>)>,
    /// The requests that are ready for a group commit. Internal writes come before the broker's.
    waiting: VecDeque<Request>,
}

impl Committer {
    pub fn new(writer: GroupCommitWriter) -> Self {
        Self {
            writer,
            bypass: Bypass::default(),
            spacing: Spacing::default(),
            arrived: VecDeque::new(),
            waiting: VecDeque::new(),
        }
    }

    pub fn work(&mut self, shared: &Shared, out: &mut Vec<Completion>) -> io::Result<bool> {
        let reported = self.collect(shared, out);
        let reported = self.divert(shared)? || reported;
        if self.waiting.is_empty() {
            return Ok(reported);
        }
        let (advanced, is_out_of_space) = match self.advance(shared, out) {
            Err(error) if is_full(&error) => (false, true),
            advanced => (advanced?, false),
        };
        let status = &mut shared.inbox.lock().journal;
        status.is_out_of_space |= is_out_of_space;
        status.is_blocked = !advanced;
        status.gap = self.spacing.gap();
        Ok(advanced || reported)
    }

    /// Nothing is gained by waiting while requests are left over from the last group commit.
    pub fn rest(&self, shared: &Shared) -> Duration {
        let rest = self.spacing.rest(shared.folder.fs.stopwatch());
        if self.waiting.is_empty() && self.arrived.is_empty() { rest } else { Duration::ZERO }
    }

    fn collect(&mut self, shared: &Shared, out: &mut Vec<Completion>) -> bool {
        let (writes, internal_writes, corruption) = {
            let mut inbox = shared.inbox.lock();
            (take(&mut inbox.writes), take(&mut inbox.internal_writes), take(&mut inbox.corruption))
        };
        for request in internal_writes {
            self.waiting.insert(self.internal_writes_waiting(), request);
        }
        self.arrived.extend(
            writes
                .into_iter()
                .map(|(ticket, witness, changes)| (ticket, Record::of_write(witness, changes))),
        );
        out.extend(
            corruption
                .iter()
                .cloned()
                .map(|(replica_id, range)| Completion::Corrupt { replica_id, range }),
        );
        !corruption.is_empty()
    }

    /// Passes some of the writes that have arrived through the bypass. False if there were none.
    fn divert(&mut self, shared: &Shared) -> io::Result<bool> {
        let (has_free_space, has_arrivals) =
            (!shared.inbox.lock().is_full, !self.arrived.is_empty());
        while self.bypass.unsynced_bytes < USUAL_BYPASS_BYTES
            && let Some((ticket, records)) = self.arrived.pop_front()
        {
            let records = self.bypass.divert(shared, records, has_free_space)?;
            self.waiting.push_back(Request::new(records, Purpose::Write(ticket)));
        }
        self.bypass.sync(shared)?;
        Ok(has_arrivals)
    }

    fn internal_writes_waiting(&self) -> usize {
        self.waiting.iter().take_while(|it| !matches!(it.purpose, Purpose::Write(_))).count()
    }

    fn advance(&mut self, shared: &Shared, out: &mut Vec<Completion>) -> io::Result<bool> {
        let count = self.count_fitting();
        if count == 0 {
            return self.move_to_next_file(shared);
        }
        let records = self.waiting.range(..count).flat_map(|request| &request.records);
        let began_at = shared.folder.fs.stopwatch();
        let group_commit_bytes = self.writer.write(&shared.folder, records)?;
        self.spacing.note_group_commit(began_at, shared.folder.fs.stopwatch());
        let mut pool = shared.pool.lock();
        let has_stepped = pool.written_bytes % STEP_BYTES + group_commit_bytes >= STEP_BYTES;
        pool.written_bytes += group_commit_bytes;
        drop(pool);
        self.finish(shared, count, out);
        if has_stepped || shared.options.checkpoint_bytes < STEP_BYTES {
            shared.wake(WorkQueue::Maintenance);
        }
        Ok(true)
    }

    fn count_fitting(&self) -> usize {
        let free_bytes = self.writer.place().free_bytes();
        let mut bytes = GROUP_COMMIT_HEADER_BYTES as u64;
        let fits = |request: &&Request| {
            let has_enough = bytes >= USUAL_GROUP_COMMIT_BYTES;
            bytes += request.most_bytes;
            !has_enough && bytes <= free_bytes
        };
        self.waiting.iter().take_while(fits).count()
    }

    fn move_to_next_file(&mut self, shared: &Shared) -> io::Result<bool> {
        let group_commit_bytes = GROUP_COMMIT_HEADER_BYTES as u64 + self.waiting[0].most_bytes;
        let next =
            shared.pool.lock().offer(group_commit_bytes.next_multiple_of(BLOCK_BYTES as u64));
        shared.wake(WorkQueue::Maintenance);
        let Some(next) = next else { return Ok(false) };
        let continued = self.writer.continue_in(&shared.folder, next);
        continued.inspect_err(|_| shared.pool.lock().take_back())?;
        shared.catalog.lock().advance(self.writer.place());
        Ok(true)
    }

    /// Applies and reports the first `count` requests, which have become durable.
    fn finish(&mut self, shared: &Shared, count: usize, out: &mut Vec<Completion>) {
        let mut outcome = Outcome::default();
        let mut catalog = shared.catalog.lock();
        catalog.advance(self.writer.place());
        let mut payloads = self.writer.payloads().iter().copied();
        for request in self.waiting.drain(..count) {
            for record in request.records {
                let record = Record { journaled: payloads.next(), ..record };
                catalog.apply(record).unwrap_or_else(|illegal| panic!("{illegal}"));
            }
            outcome.note(request.purpose, &catalog, out);
        }
        let position = catalog.position;
        let has_work_for_maintenance = !catalog.garbage.is_empty();
        drop(catalog);

        out.extend(outcome.ticket.map(|ticket| Completion::Durable { ticket, position }));
        let is_awaited = outcome.tell_maintenance(shared);
        if has_work_for_maintenance || is_awaited {
            shared.wake(WorkQueue::Maintenance);
        }
        if !outcome.needs_end_marker {
            self.writer.release_buffers();
            self.bypass.release_buffers();
        }
    }
}

/// What a group commit has made durable.
#[derive(Default)]
struct Outcome {
    ticket: Option<Ticket>,
    internal_writes: usize,
    has_stored: bool,
    needs_end_marker: bool,
}

impl Outcome {
    fn note(&mut self, purpose: Purpose, catalog: &Catalog, out: &mut Vec<Completion>) {
        self.needs_end_marker |= !matches!(purpose, Purpose::EndMarker);
        self.internal_writes += usize::from(!matches!(purpose, Purpose::Write(_)));
        match purpose {
            Purpose::Write(ticket) => self.ticket = Some(ticket),
            Purpose::Fill(replica_id, range) => {
                self.has_stored = true;
                out.push(Completion::Filled { replica_id, range: range.clone(), stored: true });
                // A part that the fill skipped because it was present may have been found corrupt
                // since.
                let missing = catalog.logs().get(&replica_id).map(|log| log.missing(range));
                out.extend(
                    missing
                        .into_iter()
                        .flatten()
                        .map(|range| Completion::Corrupt { replica_id, range }),
                );
            }
            Purpose::Compaction(replica_id, done @ Some(_)) => {
                out.push(Completion::Compacted { replica_id, done })
            }
            Purpose::Compaction(_, None) | Purpose::Recovery | Purpose::EndMarker => {}
        }
    }

    /// Returns true if maintenance has work that may have been waiting for this group commit.
    fn tell_maintenance(&self, shared: &Shared) -> bool {
        let mut inbox = shared.inbox.lock();
        inbox.journal.needs_end_marker = self.needs_end_marker;
        inbox.unapplied_internal_writes -= self.internal_writes;
        if self.has_stored {
            inbox.growing.clear();
        }
        while inbox.releases.pop_front_if(|(ticket, ..)| Some(*ticket) <= self.ticket).is_some() {}
        self.has_stored || !inbox.fills.is_empty() || !inbox.compactions.is_empty()
    }
}
