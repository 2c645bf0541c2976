//! Reads that wait together: those of one Fetch, or all those of backfill. They are done in *rounds*,
//! each of which is a walk for the first read, or a sweep for all whose batches are unsorted.
//!
//! # Invariant
//!
//! A Fetch passes a read over only once another has found something, and its first only for a batch that
//! can be served. It ends when it has its bytes, or has taken a turn's time. A read for backfill is never
//! passed over: it stays on from sweep to sweep, so that its target gets large chunks, until
//! it must make way for the other replicas that are being copied from the same stretch of the journal.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use hawser_model::ReplicaId;

use super::read::{Cursors, Read, Wanted};
use super::read_ahead::ReadAhead;
use super::sweep::{self, Fate, Reach, Reading};
use crate::catalog::Catalog;
use crate::command::{Completion, FetchPart, Priority, ReadId};
use crate::files::Files;
use crate::pacer::Cost;
use crate::turn;

/// A read for backfill is answered after this long, if what it has found is worth its target's fsync. Its
/// place then goes to another replica, whose batches the same pass has brought into the page cache.
const USUALLY_SWEPT: Duration = Duration::from_millis(250);
/// After this long it is answered however little it has found.
const LONGEST_SWEPT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Group {
    reads: VecDeque<Read>,
    /// `None` unless it is a Fetch.
    allowance: Option<Allowance>,
}

struct Allowance {
    bytes_left: u64,
    spent: Duration,
    /// The most that one of its reads has returned. Zero until one has made progress.
    largest_bytes: u64,
    /// Its first read, until another has found a batch that can be served.
    owed: Option<ReadId>,
}

pub struct Round {
    readings: Vec<Reading>,
    /// `None` unless it is a sweep.
    reach: Option<Reach>,
}

impl Group {
    pub fn of_one(read: Read) -> Self {
        Self { reads: [read].into(), allowance: None }
    }

    pub fn of_fetch(parts: Vec<FetchPart>, max_bytes: u32) -> Self {
        let read = |FetchPart { id, replica_id, range, max_bytes }| {
            let wanted = Wanted::Batches { max_bytes, priority: Priority::Client };
            Read::new(id, replica_id, range, wanted)
        };
        let (bytes_left, owed) = (max_bytes.into(), parts.first().map(|it| it.id));
        let allowance = Allowance { bytes_left, spent: Duration::ZERO, largest_bytes: 0, owed };
        Self { reads: parts.into_iter().map(read).collect(), allowance: Some(allowance) }
    }

    pub fn add(&mut self, read: Read) {
        self.reads.push_back(read);
    }

    pub fn is_fetch(&self) -> bool {
        self.allowance.is_some()
    }

    pub fn is_lookup(&self) -> bool {
        !self.is_fetch() && self.reads.iter().all(Read::is_lookup)
    }

    pub fn offsets_left(&self) -> u64 {
        self.reads.iter().map(Read::offsets_left).sum()
    }

    pub fn len(&self) -> usize {
        self.reads.len()
    }

    /// Brings the first read that may go to the front. False if there is none.
    pub fn choose(&mut self, may_go: &mut impl FnMut(ReplicaId, Priority) -> bool) -> bool {
        // A Fetch must serve its first partition first.
        let mut candidates =
            self.reads.iter().take(self.allowance.as_ref().map_or(usize::MAX, |_| 1));
        let place = candidates.position(|it| may_go(it.replica_id, it.priority()));
        let chosen = place.and_then(|place| self.reads.remove(place));
        chosen.map(|read| self.reads.push_front(read)).is_some()
    }

    /// `None` if it has no reads, or has answered the first without any I/O.
    pub fn next_round(
        &mut self,
        catalog: &Catalog,
        cursors: &mut Cursors,
        piece_bytes: u64,
        out: &mut Vec<Completion>,
    ) -> Option<Round> {
        let first = self.reads.pop_front()?;
        let bytes_left = self.allowance.as_ref().map_or(u64::MAX, |it| it.bytes_left);
        let is_sweep = first.may_share(catalog);
        let most_bytes = if is_sweep { bytes_left } else { bytes_left.min(piece_bytes) };
        let mut plan = |mut read: Read| match read.plan(catalog, cursors, most_bytes) {
            Some(walk) => Some(Reading { read, walk, fate: Fate::Untouched }),
            None => {
                out.push(read.answer(catalog, cursors));
                None
            }
        };
        let first = plan(first)?;
        if !is_sweep {
            return Some(Round { readings: vec![first], reach: None });
        }
        let reach =
            Reach { bytes: bytes_left.min(piece_bytes), is_short: !first.read.is_for_client() };
        let mut readings = vec![first];
        for read in std::mem::take(&mut self.reads) {
            match read.may_share(catalog) {
                true => readings.extend(plan(read)),
                false => self.reads.push_back(read),
            }
        }
        Some(Round { readings, reach: Some(reach) })
    }

    /// Answers the reads that are done.
    pub fn finish(
        &mut self,
        round: Round,
        took: Duration,
        catalog: &mut Catalog,
        cursors: &mut Cursors,
        out: &mut Vec<Completion>,
    ) {
        let (answered, mut last) = (out.len(), Vec::new());
        let owed = self.allowance.as_mut().and_then(|allowance| {
            allowance
                .owed
                .take_if(|_| round.readings.iter().any(|it| it.read.has_a_batch_that_fits()));
            allowance.owed
        });
        for Reading { mut read, mut walk, fate } in round.readings {
            walk.report_corruption(catalog);
            let found_bytes = walk.bytes - read.bytes;
            let is_cut_short = walk.has_outrun_gathered && found_bytes > 0;
            read.follow(&walk);
            if let Some(allowance) = self.allowance.as_mut().filter(|_| read.has_progressed()) {
                allowance.bytes_left = allowance.bytes_left.saturating_sub(found_bytes);
                allowance.largest_bytes = allowance.largest_bytes.max(found_bytes).max(1);
            }
            read.is_solitary |= fate == Fate::Solitary;
            read.swept_for += took;
            let longest =
                if read.bytes > Cost::FSYNC_BYTES { USUALLY_SWEPT } else { LONGEST_SWEPT };
            let stays_on = !read.is_for_client() && read.swept_for < longest && !read.makes_way;
            let is_done = fate == Fate::Walked && !is_cut_short || !stays_on;
            match fate {
                _ if is_done && read.has_progressed() => out.push(read.answer(catalog, cursors)),
                Fate::HeldBack if Some(read.id) == owed => {
                    read.is_solitary = true;
                    self.reads.push_front(read);
                }
                Fate::HeldBack if self.allowance.is_some() => out.push(read.pass_over(cursors)),
                Fate::Untouched | Fate::Solitary => self.reads.push_back(read),
                // If it has nothing, its turn ended before its first batch, or that has moved or is corrupt.
                Fate::Walked | Fate::HeldBack => last.push(read),
            }
        }
        self.reads.extend(last);
        if let Some(allowance) = &mut self.allowance {
            allowance.spent += took;
            if self.reads.front().is_some_and(|next| allowance.ends_before(next)) {
                for mut read in std::mem::take(&mut self.reads) {
                    if Some(read.id) == owed {
                        read.is_solitary = true;
                        self.reads.push_back(read);
                    } else {
                        out.push(read.pass_over(cursors));
                    }
                }
            }
        }
        if out.len() == answered {
            out.push(Completion::Searching);
        }
    }
}

impl Allowance {
    /// A read's first batch is read whatever its size, and would be dropped if it did not fit.
    fn ends_before(&self, next: &Read) -> bool {
        let expected_bytes = self.largest_bytes.min(next.max_bytes()).max(1);
        self.largest_bytes > 0 && (self.bytes_left < expected_bytes || self.spent > turn::LONGEST)
    }
}

impl Round {
    pub fn reader(&self) -> (ReplicaId, Priority) {
        (self.readings[0].read.replica_id, self.readings[0].read.priority())
    }

    pub fn is_sweep(&self) -> bool {
        self.reach.is_some()
    }

    /// For a device that is scarcer than the cores: whoever comes later should find the batches cached.
    pub fn keep_to_page_cache(&mut self) {
        self.readings.iter_mut().for_each(|it| it.walk.is_read_once = false);
    }

    /// The bytes that it has found for each of its reads.
    pub fn found(&self) -> impl Iterator<Item = (ReplicaId, u64)> {
        self.readings.iter().map(|it| (it.read.replica_id, it.walk.bytes - it.read.bytes))
    }

    pub fn run(&mut self, files: &Files, read_ahead: &mut ReadAhead) -> io::Result<()> {
        match self.reach {
            Some(reach) => sweep::run(files, &mut self.readings, reach, read_ahead),
            None => self.readings.iter_mut().try_for_each(|it| it.walk(files)),
        }
    }
}
