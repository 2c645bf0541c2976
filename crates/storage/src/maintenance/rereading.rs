//! Tries the batches of each gap again where they were found corrupt, since a sector that could not
//! be read may work later. That matters where no other replica has them.
//!
//! # Invariant
//!
//! Batches that pass their checksums are served from where they lie, so that needs no free space. A
//! drive may take seconds to give up on a sector, so the rounds take only a small share of its time.

use std::io;

use hawser_model::{Instant, ReplicaId};
use hawser_protocol::batch::Batch;

use super::context::Context;
use crate::catalog::Lost;
use crate::files::Files;
use crate::fs::Access;
use crate::journal::Rescan;
use crate::name::JournalId;
use crate::pacer::Cost;
use crate::segment::{Origin, Segment};
use crate::walk::{Cursor, Walk};

/// After a round, the disk rests for this many times as long as that took, and for at least so many ticks.
const REST_PER_ROUND: u32 = 8;

#[derive(Default)]
pub struct Rereader {
    next_round: Instant,
    began_at: Option<Instant>,
    /// What is left of this round, the next one last.
    round: Vec<Attempt>,
    /// The last journal file of this round that has been searched for batches which its index lacks.
    rescanned: Option<JournalId>,
    rescan: Option<Rescan>,
}

struct Attempt {
    replica_id: ReplicaId,
    /// What is left to try of the mark.
    lost: Lost,
    cursor: Option<Cursor>,
}

pub struct Job {
    attempt: Attempt,
    rescan: Option<Rescan>,
    walk: Walk,
    batches: Vec<Batch>,
}

impl Rereader {
    /// Begins a round if one is due, as it is when the disk has just been opened.
    pub fn tick(&mut self, has_lost: bool, cx: &Context) {
        let now = cx.now.instant;
        if self.has_work() {
            return;
        }
        if let Some(began_at) = self.began_at.take().or((!has_lost).then_some(now)) {
            self.next_round = now + REST_PER_ROUND * (now - began_at).max(cx.catalog.options.tick);
        } else if now >= self.next_round {
            *self = Self { began_at: Some(now), ..Self::default() };
            for (&replica_id, log) in cx.catalog.logs() {
                self.round.extend(log.lost.iter().map(|&lost| Attempt {
                    replica_id,
                    lost,
                    cursor: None,
                }));
            }
            self.round.sort_by_key(|it| it.lost.journal_file());
        }
    }

    pub fn has_work(&self) -> bool {
        !self.round.is_empty()
    }

    /// `None` if nothing is left to try at the next place.
    pub fn next_job(&mut self, cx: &Context) -> Option<Job> {
        let Attempt { replica_id, lost, cursor } = self.round.pop()?;
        let log = cx.catalog.logs().get(&replica_id).filter(|_| lost.start < lost.end)?;
        let gap = log.missing(lost.start..lost.end).into_iter().next()?;
        let attempt = Attempt { replica_id, lost: Lost { start: gap.start, ..lost }, cursor };
        let mut walk = Walk::of_lost(lost, replica_id, gap, cx.piece_bytes);
        (walk.access, walk.cursor) = (Access::Direct, cursor);
        let rescan = self.rescan.take().filter(|_| self.rescanned == lost.journal_file());
        Some(Job { attempt, rescan, walk, batches: Vec::new() })
    }

    pub fn finish(&mut self, Job { attempt, rescan, walk, batches }: Job, cx: &mut Context) {
        let Attempt { replica_id, lost, .. } = attempt;
        if lost.start < walk.range.start {
            let mut read = Segment::empty(cx.catalog.new_file_id(), Origin::Append, lost.start);
            batches.iter().for_each(|batch| read.note(&batch.header, batch.size() as u64));
            cx.catalog.restore(replica_id, lost, Segment { end: walk.range.start, ..read });
        }
        self.rescan = rescan;
        let (mut start, mut cursor) = (walk.reached(), walk.cursor);
        if walk.has_met_unlisted && self.rescanned != lost.journal_file() {
            (start, cursor, self.rescanned) = (walk.range.start, None, lost.journal_file());
            self.rescan =
                self.rescanned.map(|it| Rescan::up_to(it.at(u64::MAX).min(cx.catalog.head())));
        }
        self.round.push(Attempt { replica_id, lost: Lost { start, ..lost }, cursor });
    }
}

impl Job {
    pub fn run(&mut self, files: &Files) -> io::Result<Cost> {
        if let Some(rescan) = &mut self.rescan {
            match files.indexes.advance(&files.folder, rescan)? {
                Some(bytes) => return Ok(Cost::of_read(bytes)),
                None => self.rescan = None,
            }
        }
        self.batches = self.walk.collect(files)?;
        Ok(Cost::of_read(self.walk.bytes))
    }
}
