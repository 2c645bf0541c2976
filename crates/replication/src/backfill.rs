//! Backfill: chooses which part of a gap a replica fetches next, and from which other replica.
//!
//! # Invariant
//!
//! A replica asks only for records that it knows to be committed, which are the same on every
//! replica. A gap is fetched in windows, the newest first, because retention may delete the oldest
//! records before their turn comes. Each window is fetched in offset order, so that it becomes one
//! segment. Several windows may be fetched at once, each from a source of its own.
//!
//! What no source has is passed over, so it keeps nothing else from being fetched. A *sweep* ends when
//! all gaps have been asked for, and the next begins with the newest again.

use std::cmp::Reverse;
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
const ALL_OFFSETS: Range<Offset> = Offset::ZERO..Offset::MAX;

#[derive(Debug, Default)]
pub struct Backfill {
    done_bytes: u64,
    done_offsets: u64,
    done_batches: u64,
    /// How many offsets have been fetched since the last chunk that had a batch.
    empty_run: u64,
    /// `None` until this sweep has passed over something.
    passed_over: Option<PassedOver>,
}

#[derive(Debug)]
struct PassedOver {
    /// No new window reaches beyond this offset.
    from: Offset,
    /// The replicas that have failed to serve each part of it.
    asked: Vec<ReplicaId>,
}

/// Which replicas have served one window, and which have failed to.
#[derive(Debug, Default)]
pub struct Sources {
    /// The replica that served the last chunk, and so knows where on its disk the next begins.
    pub last: Option<ReplicaId>,
    /// The replicas that have failed to serve a request since the last chunk arrived, each with the
    /// offsets that it need not be asked for.
    failed: Vec<(ReplicaId, Range<Offset>)>,
}

impl Backfill {
    /// The newest window of the gaps, apart from the ranges that are `taken` or passed over.
    pub fn next_window(
        &self,
        log: &Log,
        skips: &[OffsetSkip],
        window_bytes: u64,
        mut taken: Vec<Range<Offset>>,
    ) -> Option<Range<Offset>> {
        taken.extend(self.passed_over.as_ref().map(|it| it.from..Offset::MAX));
        taken.retain(|it| !it.is_empty());
        taken.sort_by_key(|it| Reverse(it.end));
        let newest = fillable(log).rev().find_map(|mut gap| {
            for range in &taken {
                match range.end >= gap.end {
                    true => gap.end = gap.end.min(range.start),
                    false => gap.start = gap.start.max(range.end),
                }
            }
            Some(gap).filter(|it| !it.is_empty())
        })?;
        let filling_a_segment = (window_bytes / self.bytes_per_offset()).max(1);
        let window = filling_a_segment.max(self.empty_run / EMPTY_RUN_SHARE);
        Some(start_of_window(newest.end, window, skips).max(newest.start)..newest.end)
    }

    /// For a window whose front none of its `sources` can serve. Leaves of it what one of them may have.
    pub fn pass_over(&mut self, window: &mut Range<Offset>, sources: &Sources) {
        let (mut lacked, mut asked) = (ALL_OFFSETS, Vec::new());
        for (source, range) in sources.failed.iter().filter(|it| it.1.contains(&window.start)) {
            lacked = lacked.start.max(range.start)..lacked.end.min(range.end);
            asked.push(*source);
        }
        if let Some(earlier) = &self.passed_over {
            lacked.start = lacked.start.min(earlier.from);
            asked.retain(|it| earlier.asked.contains(it));
        }
        window.start = lacked.end.min(window.end);
        self.passed_over = Some(PassedOver { from: lacked.start, asked });
    }

    /// Whether this sweep has yet to come to some gap.
    pub fn has_gap_to_try(&self, log: &Log) -> bool {
        let end = self.passed_over.as_ref().map_or(Offset::MAX, |it| it.from);
        fillable(log).next().is_some_and(|oldest| oldest.start < end)
    }

    /// Returns the replicas that were asked for all that the sweep has passed over, if there is any.
    pub fn end_sweep(&mut self) -> Option<Vec<ReplicaId>> {
        self.passed_over.take().map(|it| it.asked)
    }

    /// The front of a window, as far as it is missing. `None` if its first offset is not.
    pub fn missing_front(log: &Log, window: &Range<Offset>) -> Option<Range<Offset>> {
        let gap = fillable(log).find(|gap| gap.contains(&window.start))?;
        Some(window.start..gap.end.min(window.end)).filter(|it| !it.is_empty())
    }

    /// Where to cut a window in two, if each half has at least so many bytes.
    pub fn middle(
        &self,
        window: &Range<Offset>,
        skips: &[OffsetSkip],
        least_bytes: u64,
    ) -> Option<Offset> {
        let half = self.bytes_in(window, skips) / 2;
        (self.done_bytes > 0 && half >= least_bytes.max(self.bytes_per_offset()))
            .then(|| start_of_window(window.end, half / self.bytes_per_offset(), skips))
    }

    pub fn received(&mut self, chunk: &Chunk) {
        self.done_bytes += chunk.size() as u64;
        let skips = chunk.batches.iter().filter(|batch| batch.is_skip());
        let skipped: u64 = skips.map(|batch| u64::from(batch.header.contents.span)).sum();
        let offsets = (chunk.range.end - chunk.range.start).saturating_sub(skipped);
        self.done_offsets += offsets;
        self.done_batches += chunk.batches.len() as u64;
        self.empty_run = if chunk.batches.is_empty() { self.empty_run + offsets } else { 0 };
    }

    /// The mean size of the batches so far. No chunk has less than one, whatever was asked for.
    pub fn batch_bytes(&self) -> u64 {
        self.done_bytes.checked_div(self.done_batches).unwrap_or(0)
    }

    pub fn done_bytes(&self) -> u64 {
        self.done_bytes
    }

    /// Estimates the size of all gaps from the average size of the records fetched so far.
    pub fn remaining_bytes(&self, log: &Log, skips: &[OffsetSkip]) -> u64 {
        log.gaps().iter().map(|gap| self.bytes_in(gap, skips)).fold(0, u64::saturating_add)
    }

    pub fn bytes_in(&self, range: &Range<Offset>, skips: &[OffsetSkip]) -> u64 {
        let offsets: u64 =
            unskipped(range.clone(), skips).iter().map(|run| run.end - run.start).sum();
        offsets.saturating_mul(self.bytes_per_offset())
    }

    fn bytes_per_offset(&self) -> u64 {
        self.done_bytes.checked_div(self.done_offsets).unwrap_or(GUESSED_RECORD_BYTES).max(1)
    }
}

impl Sources {
    /// Chooses the replica that served the last chunk, or else the in-sync one with the least `load`.
    /// Those on `unreachable` brokers come last. Returns `None` when every candidate has failed to
    /// serve the offset `from`.
    pub fn choose<Load: Ord>(
        &self,
        (own, from): (ReplicaId, Offset),
        partition: &Partition,
        cluster: &Cluster,
        unreachable: &[NodeId],
        load: impl Fn(&Replica) -> Load,
    ) -> Option<Replica> {
        let has_failed = |id| self.failed.iter().any(|it| it.0 == id && it.1.contains(&from));
        let candidates = partition.replicas.iter().filter(|it| it.id != own && !has_failed(it.id));
        let best = candidates.filter(|it| Self::can_serve(cluster, it)).min_by_key(|replica| {
            let is_in_sync = replica.state == ReplicaState::InSync;
            (
                unreachable.contains(&replica.node),
                Some(replica.id) != self.last,
                !is_in_sync,
                load(replica),
            )
        });
        best.copied()
    }

    pub fn can_serve(cluster: &Cluster, replica: &Replica) -> bool {
        cluster.is_up(replica.node)
            && matches!(cluster.disk_state(replica), Some(DiskState::Online | DiskState::Full))
    }

    pub fn served_by(&mut self, source: ReplicaId) {
        self.last = Some(source);
        self.forget_failures();
    }

    /// A source that has not said what it lacks counts as lacking everything.
    pub fn failed_by(&mut self, source: ReplicaId, lacked: Option<Range<Offset>>) {
        self.failed.retain(|it| it.0 != source);
        self.failed.push((source, lacked.unwrap_or(ALL_OFFSETS)));
    }

    pub fn forget_failures(&mut self) {
        self.failed.clear();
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
