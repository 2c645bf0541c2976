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

use crate::segment::BEFORE_ALL_TIME;
use crate::shared::Shared;
use crate::walk::Walk;
use crate::{Completion, ReadError, ReadId, TimeMatch, TimeQuery};

/// A piece goes through at most this fraction of a full segment: 8 MiB by default.
const PIECES_PER_SEGMENT: u64 = 128;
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
}

#[derive(Clone, Copy)]
enum Goal {
    /// Looks for the first record that is at least this late, which the index speeds up.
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

    /// Does one piece of the search whose turn it is.
    pub fn work(&mut self, shared: &Shared, out: &mut Vec<Completion>) -> io::Result<()> {
        let Some(replica_id) = self.turns.pop_front() else { return Ok(()) };
        let mut queue =
            self.waiting.remove(&replica_id).expect("a replica with a turn has searches");
        let mut search = queue.pop_front().expect("no queue is kept empty");
        match search.advance(shared)? {
            ControlFlow::Break(found) => out.push(search.answer(found)),
            ControlFlow::Continue(()) => {
                out.push(Completion::Searching);
                queue.push_back(search);
            }
        }
        if !queue.is_empty() {
            self.waiting.insert(replica_id, queue);
            self.turns.push_back(replica_id);
        }
        Ok(())
    }
}

impl Search {
    pub fn new(id: ReadId, replica_id: ReplicaId, range: Range<Offset>, query: TimeQuery) -> Self {
        Self { id, replica_id, range, query, scans: None, greatest: None }
    }

    fn answer(self, result: Found) -> Completion {
        Completion::FoundTime { id: self.id, result }
    }

    fn advance(&mut self, shared: &Shared) -> io::Result<ControlFlow<Found>> {
        let Some(mut scans) = self.scans_left(shared) else {
            return Ok(ControlFlow::Break(Err(ReadError::Gone)));
        };
        if let Some(mut scan) = scans.pop() {
            match (self.scan_piece(shared, &mut scan)?, self.query) {
                // If records are gone, the next piece sees whether the whole replica is.
                (Err(ReadError::Gone) | Ok(None), _) => scans.push(scan),
                (Ok(Some(found)), TimeQuery::Greatest) => {
                    self.consider(found);
                    scans.pop(); // No other record of this part can be later.
                }
                (over, _) => return Ok(ControlFlow::Break(over)),
            }
        }
        self.drop_needless(&mut scans);
        let is_over = self.scans.insert(scans).is_empty();
        Ok(if is_over { ControlFlow::Break(Ok(self.greatest)) } else { ControlFlow::Continue(()) })
    }

    /// `None` if the replica has been deleted. The log start offset may move between pieces, and if
    /// it passes the greatest record so far, the search begins again.
    fn scans_left(&mut self, shared: &Shared) -> Option<Vec<Scan>> {
        let catalog = shared.catalog.lock();
        let log = catalog.logs().get(&self.replica_id)?;
        self.range.start = self.range.start.max(log.start);
        if self.greatest.take_if(|found| found.offset < log.start).is_some() {
            self.scans = None;
        }
        let mut scans = self.scans.take().unwrap_or_else(|| match self.query {
            TimeQuery::AtOrAfter(time) => {
                let (rest, bound) = (self.range.clone(), Timestamp::new(i64::MAX));
                vec![Scan { rest, bound, goal: Goal::FirstAtOrAfter(time) }]
            }
            // The newest part goes first, so that where time only rises one part is read. A record
            // is usually as late as its part's bound, so that is looked for before all are read.
            TimeQuery::Greatest => (log.time_bounds(self.range.clone()).into_iter())
                .flat_map(|(part, bound)| {
                    let goals = [Goal::Greatest, Goal::FirstAtOrAfter(bound)];
                    goals.map(|goal| Scan { rest: part.clone(), bound, goal })
                })
                .collect(),
        });
        self.drop_needless(&mut scans);
        Some(scans)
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

    /// Returns the record that a [`Goal::FirstAtOrAfter`] looks for, if this piece has it.
    fn scan_piece(&mut self, shared: &Shared, scan: &mut Scan) -> io::Result<Found> {
        let mut walk = Walk::new(shared, self.replica_id, scan.rest.clone());
        walk.pause_after(shared.options.segment_bytes / PIECES_PER_SEGMENT);
        walk.earliest = match scan.goal {
            Goal::FirstAtOrAfter(time) => time,
            Goal::Greatest => self.least_of_interest(),
        };
        let mut first = None;
        let walked = walk.run(|batch| {
            for_each_record(&batch, &scan.rest, |record| match scan.goal {
                Goal::FirstAtOrAfter(time) => {
                    first = first.or((record.timestamp >= time).then_some(record));
                }
                Goal::Greatest => self.consider(record),
            });
            if first.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        scan.rest.start = walk.range.start;
        Ok(walked.map(|()| first))
    }

    fn consider(&mut self, record: TimeMatch) {
        let rank = |it: TimeMatch| (it.timestamp, Reverse(it.offset));
        if Some(rank(record)) > self.greatest.map(rank) {
            self.greatest = Some(record);
        }
    }
}

fn for_each_record(batch: &Batch, range: &Range<Offset>, visit: impl FnMut(TimeMatch)) {
    let (Ok(records), epoch) = (batch.records(), batch.header.epoch) else { return };
    let within = records.iter().filter(|record| range.contains(&record.offset));
    within
        .map(|it| TimeMatch { offset: it.offset, timestamp: it.timestamp, epoch })
        .for_each(visit);
}
