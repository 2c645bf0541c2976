//! Tries the batches of each gap again where they were found corrupt, since a sector that could not
//! be read may work later. That matters where no other replica has them.
//!
//! # Invariant
//!
//! Batches that pass their checksums are stored anew as a fill, and so leave the doubtful sector. A
//! drive may take seconds to give up on a sector, so each round waits twice as long as the last.

use std::io;
use std::time::Duration;

use hawser_model::{Instant, Offset, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_protocol::peer::backfill::Chunk;

use super::compaction::Compactor;
use super::context::Context;
use super::fill::Fills;
use crate::catalog::Lost;
use crate::files::Files;
use crate::fs::Access;
use crate::journal::Rescan;
use crate::pacer::Cost;
use crate::walk::{Cursor, Walk};

const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Rereader {
    /// `None` while nothing is lost.
    next_round: Option<Instant>,
    pause: Duration,
    /// What is left of this round, the next one last.
    round: Vec<Attempt>,
    /// The latest of this round. It serves all the places in its file.
    rescan: Option<Rescan>,
}

struct Attempt {
    replica_id: ReplicaId,
    lost: Lost,
    from: Offset,
    cursor: Option<Cursor>,
    /// Its journal file's index has turned out to lack some of the batches.
    needs_rescan: bool,
}

pub struct Job {
    attempt: Attempt,
    rescan: Option<Rescan>,
    walk: Walk,
    batches: Vec<Batch>,
}

impl Rereader {
    /// Begins a round if one is due. The first waits too, since backfill usually repairs a gap.
    pub fn tick(&mut self, has_lost: bool, cx: &Context) {
        let now = cx.now.instant;
        match self.next_round {
            _ if !has_lost => return *self = Self::default(),
            Some(at) if now < at || self.has_work() => return,
            None => self.pause = cx.catalog.options.scrub_pause.max(cx.catalog.options.tick),
            Some(_) => {
                (self.pause, self.rescan) = (LONGEST_PAUSE.min(2 * self.pause), None);
                for (&replica_id, log) in cx.catalog.logs() {
                    let attempt = |&lost: &Lost| Attempt {
                        replica_id,
                        lost,
                        from: lost.start,
                        cursor: None,
                        needs_rescan: false,
                    };
                    self.round.extend(log.lost.iter().map(attempt));
                }
                self.round.sort_by_key(|it| it.lost.journal_file());
            }
        }
        self.next_round = Some(now + self.pause.min(LONGEST_PAUSE));
    }

    pub fn has_work(&self) -> bool {
        !self.round.is_empty()
    }

    /// `None` if nothing is left to try at the next place.
    pub fn next_job(&mut self, cx: &Context) -> Option<Job> {
        let attempt = self.round.pop()?;
        let Attempt { replica_id, lost, from, cursor, needs_rescan } = attempt;
        self.rescan.take_if(|it| Some(it.file) != lost.journal_file());
        let log = cx.catalog.logs().get(&replica_id).filter(|_| from < lost.end)?;
        let gap = log.missing(from..lost.end).into_iter().next()?;
        let mut walk = Walk::of_lost(lost, replica_id, gap.clone(), cx.piece_bytes);
        (walk.access, walk.cursor) = (Access::Direct, cursor);
        let file = lost.journal_file().filter(|_| needs_rescan);
        let rescan = file.map(|file| self.rescan.take().unwrap_or_else(|| Rescan::of(file)));
        Some(Job {
            attempt: Attempt { from: gap.start, ..attempt },
            rescan,
            walk,
            batches: Vec::new(),
        })
    }

    pub fn finish(
        &mut self,
        Job { attempt, rescan, walk, batches }: Job,
        fills: &mut Fills,
        compactor: &mut Compactor,
        cx: &Context,
    ) {
        if !batches.is_empty() {
            // A pass that went by before these batches were lost could be recorded just ahead of
            // them. They would then undo it, and bring back records whose tombstones get purged.
            compactor.cancel(attempt.replica_id);
            let chunk = Chunk { range: attempt.from..walk.range.start, batches };
            fills.add_reread(attempt.replica_id, chunk, attempt.lost, cx.commits.submitted());
        }
        self.rescan = rescan.or(self.rescan.take());
        self.round.push(match walk.has_met_unlisted && !attempt.needs_rescan {
            true => Attempt { from: walk.range.start, cursor: None, needs_rescan: true, ..attempt },
            false => Attempt { from: walk.reached(), cursor: walk.cursor, ..attempt },
        });
    }
}

impl Job {
    pub fn run(&mut self, files: &Files) -> io::Result<Cost> {
        if let Some(rescan) = &mut self.rescan {
            match files.indexes.advance(&files.folder, rescan)? {
                0 => self.walk.runs = Some(rescan.runs(self.attempt.replica_id)),
                bytes => return Ok(Cost::of_read(bytes)),
            }
        }
        self.batches = self.walk.collect(files)?;
        Ok(Cost::of_read(self.walk.bytes))
    }
}
