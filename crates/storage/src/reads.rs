//! Decides whose reads or which search by time goes next.
//!
//! # Invariant
//!
//! A client's read waits for at most one piece of a search, however many searches there are. While
//! clients and backfill both have reads waiting, each gets half of the time, and clients take turns.
//! Every other one of their turns is for a read that is no Fetch, since a whole coordinator may wait for that.
//! Ahead of all these, every other job is for a producer that waits for the search of a retry.

mod demand;
mod group;
mod page;
mod read;
mod read_ahead;
mod route;
mod search;
mod sweep;

use std::collections::VecDeque;
use std::io;
use std::mem::take;
use std::time::Duration;

use hawser_model::{Instant, ReplicaId};

use self::demand::Demand;
use self::group::{Group, Round};
pub use self::page::PageRead;
use self::read::Cursors;
pub use self::read::{Read, Wanted};
use self::read_ahead::ReadAhead;
pub use self::search::Search;
use self::search::{Piece, Searches};
use crate::catalog::Catalog;
use crate::command::{Completion, FetchPart, Priority};
use crate::files::Files;
use crate::pacer::Cost;
use crate::turn;

pub use self::read::with_corrupt_headers;

/// What a read counts as at least, however little the clock has moved.
const QUICKEST_READ: Duration = Duration::from_micros(10);

#[derive(Default)]
pub struct Reads {
    /// One for each Fetch, and for each other read that a client waits for.
    clients: VecDeque<Group>,
    was_last_a_fetch: bool,
    /// Clients' [lookups](Read::is_lookup), which are nearly all for retries. Their time counts for neither side.
    retries: Vec<Group>,
    was_last_a_retry: bool,
    bulk: Group,
    /// The time that clients' reads have taken while bulk reads waited, and the other way round.
    client_time: Duration,
    bulk_time: Duration,
    /// A broker reads one page of a replica at a time, so these need not take turns with others.
    pub pages: VecDeque<PageRead>,
    pub searches: Searches,
    /// How many reads go before the next piece of a search: those that were waiting when the last
    /// piece ended.
    reads_before_search: usize,
    cursors: Cursors,
    read_ahead: ReadAhead,
    demand: Demand,
}

/// What the device allows one job.
#[derive(Clone, Copy, Default)]
pub struct Pace {
    /// It finds about this much at most.
    pub piece_bytes: u64,
    /// Whether the device has met a limit, so that a job may ask no more of it than that either.
    pub is_limited: bool,
    /// Whether it has so little to spare for reads that a job gets the least piece: about 100 MB a second.
    pub is_slow: bool,
    pub lacks_operations: bool,
}

pub enum Job {
    /// A client's group goes along with its round. That of the bulk reads stays, to take new ones.
    Read {
        round: Round,
        client: Option<Group>,
        read_ahead: ReadAhead,
    },
    Search(Box<Piece>),
    Page(PageRead),
}

impl Reads {
    pub fn add(&mut self, read: Read) {
        match read.is_for_client() {
            true if read.is_lookup() => self.retries.push(Group::of_one(read)),
            true => self.clients.push_back(Group::of_one(read)),
            false => self.bulk.add(read),
        }
    }

    pub fn add_fetch(&mut self, parts: Vec<FetchPart>, max_bytes: u32) {
        self.clients.extend(Some(Group::of_fetch(parts, max_bytes)).filter(|it| it.len() > 0));
    }

    /// If the next read needs no I/O, as when it is of a gap, this answers it and returns `None`.
    /// A read waits unless it `may_go`, or lies on the way of one that may.
    pub fn next_job(
        &mut self,
        catalog: &Catalog,
        may_go: &mut impl FnMut(ReplicaId, Priority) -> bool,
        pace: Pace,
        out: &mut Vec<Completion>,
    ) -> Option<Job> {
        if let Some(read) = self.pages.pop_front() {
            return Some(Job::Page(read.plan(catalog)));
        }
        if self.reads_before_search == 0 && !self.searches.is_empty() {
            return self.searches.next_piece(catalog, out).map(|it| Job::Search(it.into()));
        }
        self.reads_before_search = self.reads_before_search.saturating_sub(1);
        let mut client =
            (!take(&mut self.was_last_a_retry)).then(|| self.next_retry(may_go)).flatten();
        if client.is_none() && !(self.bulk_time < self.client_time && self.bulk.choose(may_go)) {
            client = self.next_client(may_go);
        }
        if client.is_none() && !self.bulk.choose(may_go) {
            client = self.next_retry(may_go);
        }
        if client.is_none() && !self.bulk.choose(may_go) {
            // A search need not wait for reads that must wait themselves.
            self.reads_before_search = 0;
            return self.searches.next_piece(catalog, out).map(|it| Job::Search(it.into()));
        }
        let group = client.as_mut().unwrap_or(&mut self.bulk);
        let Some(mut round) = group.next_round(catalog, &mut self.cursors, pace.piece_bytes, out)
        else {
            self.put_back(client);
            return None;
        };
        if pace.is_slow || pace.lacks_operations {
            round.keep_to_page_cache();
        }
        self.read_ahead.begin_job(pace);
        Some(Job::Read { round, client, read_ahead: take(&mut self.read_ahead) })
    }

    fn next_client(
        &mut self,
        may_go: &mut impl FnMut(ReplicaId, Priority) -> bool,
    ) -> Option<Group> {
        let next =
            [!self.was_last_a_fetch, self.was_last_a_fetch].into_iter().find_map(|is_fetch| {
                self.clients
                    .iter_mut()
                    .position(|it| it.is_fetch() == is_fetch && it.choose(may_go))
            })?;
        self.clients.remove(next).inspect(|it| self.was_last_a_fetch = it.is_fetch())
    }

    /// The one with the least left to read. If they took turns, each would find that the indexes which it had read
    /// had left the cache.
    fn next_retry(
        &mut self,
        may_go: &mut impl FnMut(ReplicaId, Priority) -> bool,
    ) -> Option<Group> {
        let ready = self.retries.iter_mut().enumerate();
        let (_, next) = ready
            .filter_map(|(at, it)| it.choose(may_go).then(|| (it.offsets_left(), at)))
            .min()?;
        self.was_last_a_retry = true;
        Some(self.retries.remove(next))
    }

    fn put_back(&mut self, client: Option<Group>) {
        match client.filter(|it| it.len() > 0) {
            Some(group) if group.is_lookup() => self.retries.push(group),
            other => self.clients.extend(other),
        }
    }

    /// Comes before [`Self::finish`]. `device_bytes` are those that the page cache lacked.
    pub fn note_cost(&mut self, job: &Job, device_bytes: u64, catalog: &mut Catalog, now: Instant) {
        if let Job::Read { round, client: Some(_), .. } = job {
            self.demand.note(round.found(), (round.is_sweep(), device_bytes), catalog, now);
        }
    }

    pub fn finish(
        &mut self,
        job: Job,
        took: Duration,
        catalog: &mut Catalog,
        out: &mut Vec<Completion>,
    ) {
        let (round, mut client) = match job {
            Job::Read { round, client, read_ahead } => {
                self.read_ahead = read_ahead;
                (round, client)
            }
            Job::Page(read) => {
                out.push(read.answer(catalog));
                return;
            }
            Job::Search(piece) => {
                self.searches.finish(*piece, catalog, out);
                self.reads_before_search =
                    self.clients.len() + self.retries.len() + self.bulk.len();
                return;
            }
        };
        let (own_time, others_time, others) = match client {
            Some(_) => (&mut self.client_time, self.bulk_time, self.bulk.len()),
            None => (&mut self.bulk_time, self.client_time, self.clients.len()),
        };
        if others > 0 && !self.was_last_a_retry {
            // While the pacer holds the others back, they save up no time with which to shut this side out later.
            let most = others_time + took.max(turn::LONGEST);
            *own_time = most.min(*own_time + took.max(QUICKEST_READ));
        }
        let group = client.as_mut().unwrap_or(&mut self.bulk);
        group.finish(round, took, catalog, &mut self.cursors, out);
        self.put_back(client);
    }
}

impl Job {
    /// The read that it was chosen for, which pays for it.
    pub fn reader(&self) -> Option<(ReplicaId, Priority)> {
        match self {
            Self::Read { round, .. } => Some(round.reader()),
            Self::Search(_) | Self::Page(_) => None,
        }
    }

    /// What it has asked of the device, which has given it `read_bytes`.
    pub fn cost(&self, read_bytes: u64) -> Cost {
        let Self::Read { read_ahead, .. } = self else { return Cost::of_read(read_bytes) };
        read_ahead.cost(read_bytes)
    }

    pub fn found_bytes(&self) -> u64 {
        let Self::Read { round, .. } = self else { return 0 };
        round.found().map(|it| it.1).sum()
    }

    pub fn run(&mut self, files: &Files) -> io::Result<()> {
        match self {
            Self::Read { round, read_ahead, .. } => round.run(files, read_ahead),
            Self::Page(read) => read.run(files),
            Self::Search(piece) => piece.run(files),
        }
    }
}
