//! Which part of its missing history a replica asks for next, and of whom.
//!
//! # Invariant
//!
//! It asks only for records that it knows to be committed, which are the same on every replica.
//! The newest window comes first, so that retention shortens the job. Within a window it goes
//! forwards, so that the window becomes one segment.

use std::ops::Range;

use hawser_model::metadata::{Cluster, DiskState, Partition, Replica, ReplicaState};
use hawser_model::{Offset, ReplicaId};
use hawser_protocol::peer::backfill::Chunk;

use crate::Log;

/// The size of a record, until some have been seen.
const GUESSED_RECORD_BYTES: u64 = 1024;

#[derive(Debug, Default)]
pub struct Backfill {
    /// Where the last chunk ended.
    cursor: Option<Offset>,
    /// The replica that served the last chunk.
    source: Option<ReplicaId>,
    /// The replicas that have failed us since.
    failed: Vec<ReplicaId>,
    done_bytes: u64,
    done_offsets: u64,
}

impl Backfill {
    pub fn next_range(&self, log: &Log, window_bytes: u64) -> Option<Range<Offset>> {
        let mut gaps = fillable(log);
        if let Some(begun) = gaps.clone().find(|gap| Some(gap.start) == self.cursor) {
            return Some(begun);
        }
        let newest = gaps.next_back()?;
        let window = (window_bytes / self.bytes_per_offset()).max(1);
        Some(newest.start + (newest.end - newest.start).saturating_sub(window)..newest.end)
    }

    /// What follows the last chunk, while that still counts as missing.
    pub fn rest_of_window(&self, log: &Log) -> Option<Range<Offset>> {
        let cursor = self.cursor?;
        fillable(log).find(|gap| gap.contains(&cursor)).map(|gap| cursor..gap.end)
    }

    /// The source that last served us, or else an in-sync follower, which spares the leader.
    /// `None` when all have failed us; the next call tries them again.
    pub fn next_source(
        &mut self,
        own: ReplicaId,
        partition: &Partition,
        cluster: &Cluster,
    ) -> Option<Replica> {
        let can_serve = |replica: &&Replica| {
            cluster.is_up(replica.node)
                && matches!(cluster.disk_state(replica), Some(DiskState::Online | DiskState::Full))
        };
        let untried = |replica: &&Replica| replica.id != own && !self.failed.contains(&replica.id);
        let best =
            partition.replicas.iter().filter(untried).filter(can_serve).min_by_key(|replica| {
                let replica_id = Some(replica.id);
                (
                    replica_id != self.source,
                    replica.state != ReplicaState::InSync,
                    replica_id == partition.leader,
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
        self.done_offsets += chunk.range.end - chunk.range.start;
    }

    pub fn failed_by(&mut self, source: ReplicaId) {
        self.failed.push(source);
    }

    pub fn done_bytes(&self) -> u64 {
        self.done_bytes
    }

    /// An estimate, from the records seen so far.
    pub fn remaining_bytes(&self, log: &Log) -> u64 {
        let offsets: u64 = log.gaps().iter().map(|gap| gap.end - gap.start).sum();
        offsets.saturating_mul(self.bytes_per_offset())
    }

    fn bytes_per_offset(&self) -> u64 {
        self.done_bytes.checked_div(self.done_offsets).unwrap_or(GUESSED_RECORD_BYTES).max(1)
    }
}

fn fillable(log: &Log) -> impl DoubleEndedIterator<Item = Range<Offset>> + Clone {
    let gaps = log.gaps().iter().map(|gap| gap.start..gap.end.min(log.stored_end()));
    gaps.filter(|gap| !gap.is_empty())
}
