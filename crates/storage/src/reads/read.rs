//! One read of a replica's batches, from when it is asked for until it is answered.
//!
//! # Invariant
//!
//! A read whose batches moved while it ran is done again, and never answered from the old place.

use std::ops::Range;
use std::time::Duration;

use hawser_model::{Map, Offset, ReplicaId};
use hawser_protocol::batch::{Batch, BatchHeader};
use hawser_protocol::peer::backfill::Chunk;

use crate::catalog::{Catalog, Log};
use crate::command::{Completion, Headers, Priority, ReadError, ReadId};
use crate::fs::Access;
use crate::name::JournalId;
use crate::walk::{Cursor, Walk};

const MOST_CURSORS: usize = 16_384;
/// After a replica has been read at an earlier offset than last time, so many reads take it to have
/// several readers.
const READS_IN_COMPANY: u8 = 16;
const BYTES_PER_READ_OF_HEADERS: u64 = 4 << 20;

pub struct Read {
    pub(super) id: ReadId,
    pub(super) replica_id: ReplicaId,
    range: Range<Offset>,
    wanted: Wanted,
    /// All that the disk has of the range up to `reached`, and its size.
    pub(super) batches: Vec<Batch>,
    reached: Offset,
    pub(super) bytes: u64,
    cursor: Option<Cursor>,
    /// Whether it begins where an earlier read has ended, which shows that its reader moves on.
    pub(super) is_sequel: bool,
    /// Whether its replica seems to have no other reader. `None` until it is first planned.
    is_alone: Option<bool>,
    /// Whether a sweep has found that it is better walked by itself.
    pub(super) is_solitary: bool,
    /// The time that the sweeps have taken which it was part of.
    pub(super) swept_for: Duration,
    /// The journal file in which the first of them found it.
    pub(super) swept_from: Option<JournalId>,
    /// Whether nothing was being read ahead for its replica then.
    pub(super) is_joining: bool,
    /// Whether it should end, so as not to run ahead of others that share its pass.
    pub(super) makes_way: bool,
}

#[derive(Clone, Copy)]
pub enum Wanted {
    Batches { max_bytes: u32, priority: Priority },
    Headers(Priority),
}

/// Where earlier reads ended, since that is where the next ones are likely to begin.
#[derive(Default)]
pub struct Cursors {
    ends: Map<(ReplicaId, Offset), Cursor>,
    /// Where a client last began to read each replica, and how many more reads count as in company.
    latest: Map<ReplicaId, (Offset, u8)>,
}

impl Cursors {
    /// Notes a client's read, and returns whether it seems to have the replica to itself.
    fn note_read(&mut self, replica_id: ReplicaId, from: Offset) -> bool {
        if self.latest.len() >= MOST_CURSORS {
            self.latest.clear();
        }
        let in_company = match self.latest.get(&replica_id) {
            Some(&(last, _)) if from <= last => READS_IN_COMPANY,
            Some(&(_, left)) => left.saturating_sub(1),
            None => 0,
        };
        self.latest.insert(replica_id, (from, in_company));
        in_company == 0
    }
}

impl Read {
    pub fn new(id: ReadId, replica_id: ReplicaId, range: Range<Offset>, wanted: Wanted) -> Self {
        Self {
            id,
            replica_id,
            reached: range.start,
            range,
            wanted,
            batches: Vec::new(),
            bytes: 0,
            cursor: None,
            is_sequel: false,
            is_alone: None,
            is_solitary: false,
            swept_for: Duration::ZERO,
            swept_from: None,
            is_joining: false,
            makes_way: false,
        }
    }

    pub(super) fn is_for_client(&self) -> bool {
        self.priority() == Priority::Client
    }

    /// Whether it is for headers, or for the batch at one offset, as a retry needs for its append time.
    pub(super) fn is_lookup(&self) -> bool {
        matches!(self.wanted, Wanted::Headers(_) | Wanted::Batches { max_bytes: 1, .. })
    }

    pub(super) fn offsets_left(&self) -> u64 {
        self.range.end.get().saturating_sub(self.reached.get())
    }

    pub(super) fn priority(&self) -> Priority {
        match self.wanted {
            Wanted::Batches { priority, .. } | Wanted::Headers(priority) => priority,
        }
    }

    pub(super) fn max_bytes(&self) -> u64 {
        match self.wanted {
            Wanted::Batches { max_bytes, .. } => max_bytes.into(),
            Wanted::Headers(_) => BYTES_PER_READ_OF_HEADERS,
        }
    }

    pub(super) fn reached(&self) -> Offset {
        self.reached
    }

    /// Only a Fetch's first partition may be served a batch that is larger than it asked for.
    pub(super) fn has_a_batch_that_fits(&self) -> bool {
        self.batches.first().is_some_and(|it| it.size() as u64 <= self.max_bytes())
    }

    pub(super) fn has_progressed(&self) -> bool {
        self.reached > self.range.start
    }

    /// Whether it would gain by sharing a sweep, as far as the catalog can tell.
    pub(super) fn may_share(&self, catalog: &Catalog) -> bool {
        let log = self.log(catalog).filter(|_| !self.is_solitary);
        let first = log.and_then(|log| log.history.extents(self.reached..self.reached + 1).next());
        first.is_some_and(|(_, segment)| segment.sorted.end <= self.reached)
    }

    /// The walk of what is left, up to `most_bytes` in all. `None` if it must be answered as it is.
    pub(super) fn plan(
        &mut self,
        catalog: &Catalog,
        cursors: &mut Cursors,
        most_bytes: u64,
    ) -> Option<Walk> {
        let end = match self.wanted {
            Wanted::Batches { .. } => self.range.end.max(self.range.start + 1),
            Wanted::Headers(_) => self.range.end,
        };
        // What has replaced the journal's batches may have been compacted, unlike those that it has.
        if self.has_progressed() && !self.may_share(catalog) {
            return None;
        }
        // Backfill leaves what follows a segment's file to a sweep.
        let mut extents = self.log(catalog)?.history.extents(self.reached..end);
        let file_end =
            extents.next().filter(|(_, it)| it.unsorted.is_some()).map(|(_, it)| it.sorted.end);
        let is_backfill = matches!(self.wanted, Wanted::Batches { .. }) && !self.is_for_client();
        let end =
            file_end.filter(|&it| is_backfill && it > self.reached).map_or(end, |it| it.min(end));
        let max_bytes = self.max_bytes().min(most_bytes);
        let mut walk =
            Walk::plan(self.log(catalog)?, self.replica_id, self.reached..end, max_bytes)?;
        if self.cursor.is_none() {
            self.cursor = cursors.ends.remove(&(self.replica_id, self.reached));
            self.is_sequel = self.cursor.is_some();
        }
        (walk.cursor, walk.bytes) = (self.cursor, self.bytes);
        walk.access = if self.is_for_client() { Access::Buffered } else { Access::Direct };
        walk.only_collects = true;
        if matches!(self.wanted, Wanted::Batches { priority: Priority::Client, .. }) {
            walk.is_read_once = *self
                .is_alone
                .get_or_insert_with(|| cursors.note_read(self.replica_id, self.reached));
        }
        // A search for a retry seeks once for each window, and each step of a bisection is a read.
        if matches!(self.wanted, Wanted::Headers(_)) {
            walk.seek_bytes = BYTES_PER_READ_OF_HEADERS.min(4 * max_bytes);
        }
        Some(walk)
    }

    /// Notes how far a walk that it has planned has come.
    pub(super) fn follow(&mut self, walk: &Walk) {
        self.is_sequel |= walk.range.start > self.reached;
        (self.reached, self.bytes, self.cursor) = (walk.range.start, walk.bytes, walk.cursor);
    }

    /// Answers with what it has found, or else with why there is nothing.
    pub(super) fn answer(self, catalog: &Catalog, cursors: &mut Cursors) -> Completion {
        self.leave_cursor(cursors);
        let (id, from, has_progressed) = (self.id, self.range.start, self.has_progressed());
        let log = catalog.logs().get(&self.replica_id);
        let log = log.filter(|log| has_progressed || from >= log.start).ok_or(ReadError::Gone);
        match self.wanted {
            Wanted::Batches { .. } => {
                let start = self.batches.first().map_or(from, |first| first.header.base.min(from));
                let chunk = Chunk { range: start..self.reached, batches: self.batches };
                let result = Some(chunk).filter(|_| has_progressed).ok_or(ReadError::Missing);
                Completion::Read { id, result: log.and(result) }
            }
            Wanted::Headers(_) => {
                let result = log.map(|log| {
                    let end = match has_progressed {
                        true => self.reached,
                        false => log.next_held(from).min(self.range.end).max(from),
                    };
                    let intact = self.batches.iter().map(|it| it.header).collect();
                    Headers { headers: with_corrupt_headers(intact, log, from..end), end }
                });
                Completion::ReadHeaders { id, result }
            }
        }
    }

    pub(super) fn pass_over(self, cursors: &mut Cursors) -> Completion {
        // It will be asked for again, which is no second reader.
        if self.is_alone == Some(true) {
            cursors.latest.remove(&self.replica_id);
        }
        self.leave_cursor(cursors);
        let chunk = Chunk { range: self.reached..self.reached, batches: Vec::new() };
        Completion::Read { id: self.id, result: Ok(chunk) }
    }

    fn leave_cursor(&self, Cursors { ends: cursors, .. }: &mut Cursors) {
        if cursors.len() >= MOST_CURSORS {
            cursors.clear();
        }
        let cursor = self.cursor.filter(|_| self.is_sequel);
        cursors.extend(cursor.map(|cursor| ((self.replica_id, self.reached), cursor)));
    }

    fn log<'a>(&self, catalog: &'a Catalog) -> Option<&'a Log> {
        catalog.logs().get(&self.replica_id).filter(|log| self.reached >= log.start)
    }
}

/// Adds the headers of the range's corrupt batches, as far as they are known.
pub fn with_corrupt_headers(
    mut headers: Vec<BatchHeader>,
    log: &Log,
    range: Range<Offset>,
) -> Vec<BatchHeader> {
    headers.extend(log.corrupt_headers(range));
    headers.sort_by_key(|header| header.base);
    headers.dedup_by_key(|header| header.base);
    headers
}
