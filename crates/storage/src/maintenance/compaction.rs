//! Compacts one replica at a time, a little on each turn.
//!
//! A pass first builds a map of each key's latest offset in the dirty range, as far as memory
//! allows. It then copies the log up to there into new segments, leaving out superseded and aborted
//! records.
//!
//! # Invariant
//!
//! New segments are fsynced, and then replace the old ones through the journal, in offset order. So
//! after a crash the log is compacted up to some offset and unchanged beyond it, and a record is
//! removed no later than the tombstone or marker that cancels it. A pass takes effect only while
//! the replica's compaction marks stay as they were when it began.

mod output;
mod sieve;

use std::io;

use hawser_model::{Offset, ReplicaId};
use hawser_protocol::batch::Batch;

use self::output::Output;
use self::sieve::Sieve;
use crate::fs::Access;
use crate::record::HistoryVersion;
use crate::shared::{Purpose, Shared};
use crate::walk::Walk;
use crate::{Compacted, CompactionOrder, Completion};

const BYTES_PER_TURN: u64 = 1 << 20;
/// A batch of 2 KiB may decompress to 64 MiB, and flushes wait while compaction has its turn. So a
/// turn also ends with the batch that takes its decompressed records past this size.
const DECODED_BYTES_PER_TURN: usize = 16 << 20;
/// A purge looks this far back for the last record, which transaction markers may follow.
const LAST_RECORD_LOOKBACK_OFFSETS: u64 = 1000;

#[derive(Default)]
pub struct Compactor {
    pass: Option<Pass>,
}

struct Pass {
    history_version: HistoryVersion,
    sieve: Sieve,
    next: Offset,
    end: Offset,
    /// `None` while the map of keys is being built.
    output: Option<Output>,
}

enum Progress {
    Underway,
    Done,
    GivenUp,
}

impl Compactor {
    pub fn work(
        &mut self,
        shared: &Shared,
        is_full: bool,
        out: &mut Vec<Completion>,
    ) -> io::Result<bool> {
        let Some(mut pass) = self.pass.take() else { return Ok(self.begin(shared, out)) };
        let replica_id = pass.history_version.instance.replica_id;
        let progress = if is_full { Ok(Progress::GivenUp) } else { pass.advance(shared) };
        match progress {
            Ok(Progress::Underway) => self.pass = Some(pass),
            Ok(Progress::Done) => {
                let done =
                    Compacted { before: pass.end, has_tombstones: pass.sieve.has_tombstones };
                shared.write_internal(Vec::new(), Purpose::Compaction(replica_id, Some(done)));
            }
            Ok(Progress::GivenUp) | Err(_) => {
                if let Some(output) = pass.output {
                    output.discard(shared);
                }
                out.push(Completion::Compacted { replica_id, done: None });
            }
        }
        progress.map(|_| true)
    }

    fn begin(&mut self, shared: &Shared, out: &mut Vec<Completion>) -> bool {
        let position = shared.catalog.lock().position;
        let next = shared.inbox.lock().compactions.pop_front_if(|it| it.position <= position);
        let Some(queued) = next else { return false };
        self.pass = Pass::begin(shared, queued.replica_id, queued.position, queued.what);
        if self.pass.is_none() {
            out.push(Completion::Compacted { replica_id: queued.replica_id, done: None });
        }
        true
    }
}

impl Pass {
    fn begin(
        shared: &Shared,
        replica_id: ReplicaId,
        position: u64,
        order: CompactionOrder,
    ) -> Option<Self> {
        let catalog = shared.catalog.lock();
        let log = catalog.logs().get(&replica_id).filter(|log| log.marked_at <= position)?;
        let (history_version, end) = (log.history_version(), order.dirty.end.min(log.saved.at));
        let lookback =
            if order.purge_before > log.start { LAST_RECORD_LOOKBACK_OFFSETS } else { 0 };
        let next = order.dirty.start.min(Offset::new(end.get().saturating_sub(lookback)));
        Some(Self { history_version, next, end, sieve: Sieve::new(order), output: None })
    }

    fn advance(&mut self, shared: &Shared) -> io::Result<Progress> {
        let replica_id = self.history_version.instance.replica_id;
        let catalog = shared.catalog.lock();
        let log = catalog
            .logs()
            .get(&replica_id)
            .filter(|log| log.history_version() == self.history_version);
        let Some(start) = log.map(|log| log.start) else { return Ok(Progress::GivenUp) };
        drop(catalog);
        self.next = self.next.max(start);
        let is_behind = self.output.as_ref().is_some_and(|output| !output.waiting.is_empty());
        let batches = if is_behind { Some(Vec::new()) } else { self.read(shared)? };
        let Some(batches) = batches else { return Ok(Progress::GivenUp) };
        self.sieve.decoded_bytes = 0;

        let Some(output) = &mut self.output else {
            self.note_keys(&batches, shared.options.compaction_keys);
            if self.next >= self.end {
                let limits = shared.policy(replica_id).limits_when_compacting(&shared.options);
                (self.next, self.output) =
                    (start, Some(Output::new(self.history_version, start, limits)));
            }
            return Ok(Progress::Underway);
        };
        for batch in &batches {
            output.waiting.extend(self.sieve.sift(batch, batch.header.end() >= self.end));
            if self.sieve.decoded_bytes >= DECODED_BYTES_PER_TURN {
                self.next = batch.header.end();
                break;
            }
        }
        output.write_some(shared)?;
        if self.next < self.end || !output.waiting.is_empty() {
            return Ok(Progress::Underway);
        }
        output.close(shared, self.end)?;
        Ok(Progress::Done)
    }

    /// The next few batches. `None` if some are missing.
    fn read(&mut self, shared: &Shared) -> io::Result<Option<Vec<Batch>>> {
        let mut walk =
            Walk::new(shared, self.history_version.instance.replica_id, self.next..self.end);
        (walk.access, walk.max_bytes) = (Access::Direct, BYTES_PER_TURN);
        let (batches, walked) = walk.collect()?;
        self.next = walk.range.start;
        Ok(walked.ok().map(|()| batches))
    }

    /// Adds the batches' keys to the map. If that fills it, the pass ends with that batch.
    fn note_keys(&mut self, batches: &[Batch], most_keys: usize) {
        for batch in batches {
            self.sieve.note_keys(batch);
            if self.sieve.keys() >= most_keys || batch.header.end() > self.end {
                self.end = batch.header.end();
                return;
            }
            if self.sieve.decoded_bytes >= DECODED_BYTES_PER_TURN {
                self.next = batch.header.end();
                return;
            }
        }
    }
}
