//! Backfill: chooses which part of a gap a replica fetches next, and from which other replica.
//!
//! # Invariant
//!
//! A replica asks only for records that it knows to be committed, which are the same on every
//! replica. A gap is fetched in windows, the newest first, because retention may delete the oldest
//! records before their turn comes. Each window is fetched in offset order, so that it becomes one
//! segment.

use std::ops::Range;

use hawser_model::metadata::{Cluster, DiskState, OffsetSkip, Partition, Replica, ReplicaState};
use hawser_model::{NodeId, Offset, ReplicaId};
use hawser_protocol::peer::backfill::Chunk;

use crate::Log;

/// The assumed size of a record until the first chunk has arrived.
const GUESSED_RECORD_BYTES: u64 = 1024;
/// In a run of offsets that compaction has emptied, each window spans at least this part of the run
/// so far. The number of windows then grows only with the logarithm of the run's length.
const EMPTY_RUN_SHARE: u64 = 16;

#[derive(Debug, Default)]
pub struct Backfill {
    /// Where the last chunk ended.
    cursor: Option<Offset>,
    /// The replica that served the last chunk.
    source: Option<ReplicaId>,
    /// The replicas that have failed to serve a request since the last chunk arrived.
    failed: Vec<ReplicaId>,
    done_bytes: u64,
    done_offsets: u64,
    /// How many offsets have been fetched since the last chunk that had a batch.
    empty_run: u64,
}

impl Backfill {
    pub fn next_range(
        &self,
        log: &Log,
        skips: &[OffsetSkip],
        window_bytes: u64,
    ) -> Option<Range<Offset>> {
        let mut gaps = fillable(log);
        if let Some(begun) = gaps.clone().find(|gap| Some(gap.start) == self.cursor) {
            return Some(begun);
        }
        let newest = gaps.next_back()?;
        let filling_a_segment = (window_bytes / self.bytes_per_offset()).max(1);
        let window = filling_a_segment.max(self.empty_run / EMPTY_RUN_SHARE);
        Some(start_of_window(newest.end, window, skips).max(newest.start)..newest.end)
    }

    /// The rest of the gap after the last chunk. `None` if the offset after that chunk is not
    /// missing.
    pub fn rest_of_window(&self, log: &Log) -> Option<Range<Offset>> {
        let cursor = self.cursor?;
        fillable(log).find(|gap| gap.contains(&cursor)).map(|gap| cursor..gap.end)
    }

    /// Chooses the replica that served the last chunk, or else an in-sync follower, which spares
    /// the leader. Those on `unreachable` brokers come last. Returns `None` when every candidate has
    /// failed; the next call tries them all again.
    pub fn next_source(
        &mut self,
        own: ReplicaId,
        partition: &Partition,
        cluster: &Cluster,
        unreachable: &[NodeId],
    ) -> Option<Replica> {
        let can_serve = |replica: &&Replica| {
            cluster.is_up(replica.node)
                && matches!(cluster.disk_state(replica), Some(DiskState::Online | DiskState::Full))
        };
        let untried = |replica: &&Replica| replica.id != own && !self.failed.contains(&replica.id);
        let best =
            partition.replicas.iter().filter(untried).filter(can_serve).min_by_key(|replica| {
                let id = Some(replica.id);
                let is_in_sync = replica.state == ReplicaState::InSync;
                (
                    unreachable.contains(&replica.node),
                    id != self.source,
                    !is_in_sync,
                    id == partition.leader,
                )
            });
        if best.is_none() {
            self.failed.clear();
        }
        best.copied()
    }

    pub fn received(&mut self, source: ReplicaId, chunk: &Chunk) {
        self.cursor = Some(chunk.range.end);
        self.source = Some(source);
        self.failed.clear();
        self.done_bytes += chunk.size() as u64;
        let skips = chunk.batches.iter().filter(|batch| batch.is_skip());
        let skipped: u64 = skips.map(|batch| u64::from(batch.header.contents.span)).sum();
        let offsets = (chunk.range.end - chunk.range.start).saturating_sub(skipped);
        self.done_offsets += offsets;
        self.empty_run = if chunk.batches.is_empty() { self.empty_run + offsets } else { 0 };
    }

    pub fn failed_by(&mut self, source: ReplicaId) {
        self.failed.push(source);
    }

    pub fn done_bytes(&self) -> u64 {
        self.done_bytes
    }

    /// Estimates the size of all gaps from the average size of the records fetched so far.
    pub fn remaining_bytes(&self, log: &Log, skips: &[OffsetSkip]) -> u64 {
        let runs = log.gaps().iter().flat_map(|gap| unskipped(gap.clone(), skips));
        let offsets: u64 = runs.map(|run| run.end - run.start).sum();
        offsets.saturating_mul(self.bytes_per_offset())
    }

    fn bytes_per_offset(&self) -> u64 {
        self.done_bytes.checked_div(self.done_offsets).unwrap_or(GUESSED_RECORD_BYTES).max(1)
    }
}

/// Skipped offsets hold no records, and do not count toward a window. Each of a skip's batches would
/// otherwise cost a request, and a segment file of its own.
fn start_of_window(end: Offset, mut records: u64, skips: &[OffsetSkip]) -> Offset {
    for run in unskipped(Offset::ZERO..end, skips) {
        match records.checked_sub(run.end - run.start) {
            Some(rest) => records = rest,
            None => return run.start + (run.end - run.start - records),
        }
    }
    Offset::ZERO
}

/// The parts of `range` that no skip covers, the last first.
fn unskipped(range: Range<Offset>, skips: &[OffsetSkip]) -> Vec<Range<Offset>> {
    let (mut runs, mut end) = (Vec::new(), range.end);
    for skip in skips.iter().rev() {
        runs.push(skip.to.max(range.start)..end);
        end = end.min(skip.from.end);
    }
    runs.push(range.start..end);
    runs.retain(|run| !run.is_empty());
    runs
}

fn fillable(log: &Log) -> impl DoubleEndedIterator<Item = Range<Offset>> + Clone {
    let gaps = log.gaps().iter().map(|gap| gap.start..gap.end.min(log.stored_end()));
    gaps.filter(|gap| !gap.is_empty())
}
