//! Decides which read or search by time goes next, and answers it.
//!
//! # Invariant
//!
//! A client's read waits for at most one piece of a search, however many searches there are. While
//! clients and backfill both have reads waiting, each gets half of the time. A read whose batches
//! moved while it ran is done again, and never answered from the old place.

mod page;
mod search;

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::time::Duration;

use hawser_model::{Map, Offset, ReplicaId};
use hawser_protocol::batch::{Batch, BatchHeader};
use hawser_protocol::peer::backfill::Chunk;

pub use self::page::PageRead;
pub use self::search::Search;
use self::search::{Piece, Searches};
use crate::catalog::{Catalog, Log};
use crate::command::{Completion, Headers, Priority, ReadError, ReadId};
use crate::files::Files;
use crate::fs::Access;
use crate::pacer::Cost;
use crate::walk::{Cursor, Walk};

/// What a read counts as at least, however little the clock has moved.
const QUICKEST_READ: Duration = Duration::from_micros(10);
const MOST_CURSORS: usize = 16_384;
const BYTES_PER_READ_OF_HEADERS: u64 = 4 << 20;

#[derive(Default)]
pub struct Reads {
    client_reads: VecDeque<Read>,
    bulk_reads: VecDeque<Read>,
    /// The time that clients' reads have taken while bulk reads waited, and the other way round.
    client_time: Duration,
    bulk_time: Duration,
    /// A broker reads one page of a replica at a time, so these need not take turns with others.
    pub pages: VecDeque<PageRead>,
    pub searches: Searches,
    /// How many reads go before the next piece of a search: those that were waiting when the last
    /// piece ended.
    reads_before_search: usize,
    /// Where earlier reads ended, since that is where the next ones are likely to begin.
    cursors: Map<(ReplicaId, Offset), Cursor>,
}

pub struct Read {
    pub id: ReadId,
    pub replica_id: ReplicaId,
    pub range: Range<Offset>,
    pub wanted: Wanted,
}

#[derive(Clone, Copy)]
pub enum Wanted {
    Batches { max_bytes: u32, priority: Priority },
    Headers,
}

pub enum Job {
    /// `batches` is empty until the job has run.
    Read {
        read: Read,
        walk: Walk,
        batches: Vec<Batch>,
    },
    Search(Piece),
    Page(PageRead),
}

impl Reads {
    pub fn add(&mut self, read: Read) {
        let queue =
            if read.is_for_client() { &mut self.client_reads } else { &mut self.bulk_reads };
        queue.push_back(read);
    }

    /// If the next read needs no I/O, as when it is of a gap, this answers it and returns `None`.
    pub fn next_job(&mut self, catalog: &Catalog, out: &mut Vec<Completion>) -> Option<Job> {
        if let Some(read) = self.pages.pop_front() {
            return Some(Job::Page(read.plan(catalog)));
        }
        if self.reads_before_search == 0 && !self.searches.is_empty() {
            return self.searches.next_piece(catalog, out).map(Job::Search);
        }
        self.reads_before_search = self.reads_before_search.saturating_sub(1);
        let read = self.next_read()?;
        let Read { replica_id, ref range, .. } = read;
        let Some(log) = catalog.logs().get(&replica_id).filter(|log| range.start >= log.start)
        else {
            out.push(read.refusal(ReadError::Gone));
            return None;
        };
        let (range, max_bytes) = match read.wanted {
            Wanted::Batches { max_bytes, .. } => {
                (range.start..range.end.max(range.start + 1), max_bytes.into())
            }
            Wanted::Headers => (range.clone(), BYTES_PER_READ_OF_HEADERS),
        };
        let Some(mut walk) = Walk::plan(log, replica_id, range, max_bytes) else {
            out.push(match read.wanted {
                Wanted::Batches { .. } => read.refusal(ReadError::Missing),
                Wanted::Headers => read.answer(
                    log,
                    Vec::new(),
                    log.next_held(read.range.start).min(read.range.end),
                ),
            });
            return None;
        };
        walk.cursor = self.cursors.remove(&(replica_id, walk.range.start));
        walk.access = if read.is_for_client() { Access::Buffered } else { Access::Direct };
        Some(Job::Read { read, walk, batches: Vec::new() })
    }

    fn next_read(&mut self) -> Option<Read> {
        let is_bulks_turn = self.bulk_time < self.client_time;
        if self.client_reads.is_empty() || is_bulks_turn && !self.bulk_reads.is_empty() {
            return self.bulk_reads.pop_front();
        }
        self.client_reads.pop_front()
    }

    /// Returns the cost of a read for backfill, which counts as background work.
    pub fn finish(
        &mut self,
        job: Job,
        took: Duration,
        catalog: &mut Catalog,
        out: &mut Vec<Completion>,
    ) -> Option<Cost> {
        let (read, mut walk, batches) = match job {
            Job::Read { read, walk, batches } => (read, walk, batches),
            Job::Page(read) => {
                out.push(read.answer(catalog));
                return None;
            }
            Job::Search(piece) => {
                self.searches.finish(piece, catalog, out);
                self.reads_before_search = self.client_reads.len() + self.bulk_reads.len();
                return None;
            }
        };
        let (own_time, others) = match read.is_for_client() {
            true => (&mut self.client_time, &self.bulk_reads),
            false => (&mut self.bulk_time, &self.client_reads),
        };
        if !others.is_empty() {
            *own_time += took.max(QUICKEST_READ);
        }
        walk.report_corruption(catalog);
        if self.cursors.len() >= MOST_CURSORS {
            self.cursors.clear();
        }
        self.cursors
            .extend(walk.cursor.map(|cursor| ((read.replica_id, walk.range.start), cursor)));
        let cost = (!read.is_for_client()).then(|| Cost::of_read(walk.bytes));
        match catalog.logs().get(&read.replica_id) {
            None => out.push(read.refusal(ReadError::Gone)),
            Some(log) if walk.range.start > read.range.start => {
                out.push(read.answer(log, batches, walk.range.start))
            }
            // The walk's turn ended before its first batch, or that batch has moved or is corrupt.
            Some(_) => {
                out.push(Completion::Searching);
                self.add(read);
            }
        }
        cost
    }
}

impl Read {
    fn is_for_client(&self) -> bool {
        matches!(self.wanted, Wanted::Batches { priority: Priority::Client, .. })
    }

    fn refusal(&self, error: ReadError) -> Completion {
        match self.wanted {
            Wanted::Batches { .. } => Completion::Read { id: self.id, result: Err(error) },
            Wanted::Headers => Completion::ReadHeaders { id: self.id, result: Err(error) },
        }
    }

    /// `batches` are all that the disk has of the range, up to `end`.
    fn answer(&self, log: &Log, batches: Vec<Batch>, end: Offset) -> Completion {
        let (id, from) = (self.id, self.range.start);
        match self.wanted {
            Wanted::Batches { .. } => {
                let start = batches.first().map_or(from, |first| first.header.base.min(from));
                Completion::Read { id, result: Ok(Chunk { range: start..end, batches }) }
            }
            Wanted::Headers => {
                let (end, intact) = (end.max(from), batches.iter().map(|it| it.header).collect());
                let headers = with_corrupt_headers(intact, log, from..end);
                Completion::ReadHeaders { id, result: Ok(Headers { headers, end }) }
            }
        }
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

impl Job {
    pub fn run(&mut self, files: &Files) -> io::Result<()> {
        match self {
            Self::Read { walk, batches, .. } => walk.collect(files).map(|found| *batches = found),
            Self::Page(read) => read.run(files),
            Self::Search(piece) => piece.run(files),
        }
    }
}
