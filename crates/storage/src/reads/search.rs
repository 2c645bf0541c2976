//! Searches a replica by time, one bounded piece at a time.
//!
//! # Invariant
//!
//! A search decodes each batch at most twice, and no piece takes long however large the log is.
//! Its answer is the one that a single pass over the range would give.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::{ControlFlow, Range};

use hawser_model::{Offset, ReplicaId, Timestamp};
use hawser_protocol::batch::Batch;

use crate::catalog::{Catalog, Log};
use crate::command::{Completion, ReadError, ReadId, TimeMatch, TimeQuery};
use crate::files::Files;
use crate::segment::BEFORE_ALL_TIME;
use crate::walk::{Cursor, Flow, Walk};

/// Clients that disconnect leave their searches behind. Searches beyond this limit fail with
/// [`ReadError::Missing`].
const MOST_SEARCHES_PER_REPLICA: usize = 1024;

type Found = Result<Option<TimeMatch>, ReadError>;

/// Replicas take turns, and so do the searches of each, so a long search delays no other for long.
#[derive(Default)]
pub struct Searches {
    waiting: BTreeMap<ReplicaId, VecDeque<Search>>,
    turns: VecDeque<ReplicaId>,
}

pub struct Search {
    id: ReadId,
    replica_id: ReplicaId,
    range: Range<Offset>,
    query: TimeQuery,
    /// What is left to go through, the next one last. `None` until the first piece.
    scans: Option<Vec<Scan>>,
    /// Of the records seen so far, the first that has the greatest timestamp.
    greatest: Option<TimeMatch>,
}

/// A range in which no record is later than `bound`.
struct Scan {
    rest: Range<Offset>,
    bound: Timestamp,
    goal: Goal,
    cursor: Option<Cursor>,
}

/// One piece of one of a search's scans.
pub struct Piece {
    search: Search,
    scan: Scan,
    walk: Walk,
    /// The record that a [`Goal::FirstAtOrAfter`] looks for, if this piece has it.
    first: Option<TimeMatch>,
}

#[derive(Clone, Copy)]
enum Goal {
    /// Looks for the first record that is at least this late. It can skip earlier segments and
    /// runs, and bisect a segment's file.
    FirstAtOrAfter(Timestamp),
    /// Looks at every batch that may hold a later record than the greatest so far.
    Greatest,
}

impl Searches {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn add(&mut self, search: Search, out: &mut Vec<Completion>) {
        let queue = self.waiting.entry(search.replica_id).or_default();
        if queue.len() >= MOST_SEARCHES_PER_REPLICA {
            return out.push(search.answer(Err(ReadError::Missing)));
        }
        if queue.is_empty() {
            self.turns.push_back(search.replica_id);
        }
        queue.push_back(search);
    }

    /// The next piece of the search whose turn it is. If none is left, the search is answered.
    pub fn next_piece(&mut self, catalog: &Catalog, out: &mut Vec<Completion>) -> Option<Piece> {
        let replica_id = self.turns.pop_front()?;
        let mut queue = self.waiting.remove(&replica_id)?;
        let mut search = queue.pop_front()?;
        if !queue.is_empty() {
            self.waiting.insert(replica_id, queue);
            self.turns.push_back(replica_id);
        }
        let next = match catalog.logs().get(&replica_id) {
            Some(log) => search.plan(log, 8 * catalog.options.piece_bytes()),
            None => ControlFlow::Break(Err(ReadError::Gone)),
        };
        match next {
            ControlFlow::Continue((scan, walk)) => {
                return Some(Piece { search, scan, walk, first: None });
            }
            ControlFlow::Break(found) => out.push(search.answer(found)),
        }
        None
    }

    pub fn finish(&mut self, piece: Piece, catalog: &mut Catalog, out: &mut Vec<Completion>) {
        let Piece { mut search, mut scan, mut walk, first } = piece;
        walk.report_corruption(catalog);
        (scan.rest.start, scan.cursor) = (walk.range.start, walk.cursor);
        let mut scans = search.scans.take().unwrap_or_default();
        match (first, search.query) {
            (None, _) => scans.push(scan),
            (Some(found), TimeQuery::Greatest) => {
                search.consider(found);
                scans.pop(); // No other record of this part can be later.
            }
            (found, TimeQuery::AtOrAfter(_)) => return out.push(search.answer(Ok(found))),
        }
        search.scans = Some(scans);
        out.push(Completion::Searching);
        self.add(search, out);
    }
}

impl Piece {
    pub fn run(&mut self, files: &Files) -> io::Result<()> {
        let Self { search, scan, walk, first } = self;
        walk.run(files, &mut |batch| {
            for_each_record(&batch, &scan.rest, |record| match scan.goal {
                Goal::FirstAtOrAfter(time) => {
                    *first = first.or((record.timestamp >= time).then_some(record));
                }
                Goal::Greatest => search.consider(record),
            });
            if first.is_some() { Flow::Break(()) } else { Flow::Continue(()) }
        })
    }
}

impl Search {
    pub fn new(id: ReadId, replica_id: ReplicaId, range: Range<Offset>, query: TimeQuery) -> Self {
        Self { id, replica_id, range, query, scans: None, greatest: None }
    }

    fn answer(self, result: Found) -> Completion {
        Completion::FoundTime { id: self.id, result }
    }

    /// The next scan and the walk for a piece of it, or else the search's answer. The log start
    /// offset may move between pieces, and if it passes the greatest record so far, the search
    /// begins again.
    fn plan(&mut self, log: &Log, max_bytes: u64) -> ControlFlow<Found, (Scan, Walk)> {
        self.range.start = self.range.start.max(log.start);
        if self.greatest.take_if(|found| found.offset < log.start).is_some() {
            self.scans = None;
        }
        let mut scans = self.scans.take().unwrap_or_else(|| self.all_scans(log));
        self.drop_needless(&mut scans);
        let Some(scan) = scans.pop() else { return ControlFlow::Break(Ok(self.greatest)) };
        self.scans = Some(scans);
        let walk = Walk::plan(log, self.replica_id, scan.rest.clone(), max_bytes);
        let Some(mut walk) = walk else { return ControlFlow::Break(Err(ReadError::Missing)) };
        walk.cursor = scan.cursor;
        walk.earliest = match scan.goal {
            Goal::FirstAtOrAfter(time) => time,
            Goal::Greatest => self.least_of_interest(),
        };
        ControlFlow::Continue((scan, walk))
    }

    fn all_scans(&self, log: &Log) -> Vec<Scan> {
        let scan = |rest, bound, goal| Scan { rest, bound, goal, cursor: None };
        match self.query {
            TimeQuery::AtOrAfter(time) => {
                vec![scan(self.range.clone(), Timestamp::new(i64::MAX), Goal::FirstAtOrAfter(time))]
            }
            // The newest part goes first, so that where time only rises one part is read. A record
            // is usually as late as its part's bound, so that is looked for before all are read.
            TimeQuery::Greatest => (log.time_bounds(self.range.clone()).into_iter())
                .flat_map(|(part, bound)| {
                    [Goal::Greatest, Goal::FirstAtOrAfter(bound)]
                        .map(|goal| scan(part.clone(), bound, goal))
                })
                .collect(),
        }
    }

    fn drop_needless(&self, scans: &mut Vec<Scan>) {
        let is_needless = |scan: &mut Scan| {
            scan.rest.start = scan.rest.start.max(self.range.start);
            scan.rest.is_empty() || scan.bound < self.least_of_interest()
        };
        while scans.pop_if(is_needless).is_some() {}
    }

    fn least_of_interest(&self) -> Timestamp {
        self.greatest.map_or(BEFORE_ALL_TIME, |found| found.timestamp)
    }

    fn consider(&mut self, record: TimeMatch) {
        let rank = |it: TimeMatch| (it.timestamp, Reverse(it.offset));
        if Some(rank(record)) > self.greatest.map(rank) {
            self.greatest = Some(record);
        }
    }
}

fn for_each_record(batch: &Batch, range: &Range<Offset>, mut visit: impl FnMut(TimeMatch)) {
    batch.for_each_time(|offset, timestamp| {
        if range.contains(&offset) {
            visit(TimeMatch { offset, timestamp, epoch: batch.header.epoch });
        }
    });
}
