//! Batches that a producer may still retry although it has written five more.
//!
//! A client may have five batches in flight on each connection. The Java client leaves some waiting
//! at an old leader, sends any number to the new one, and retries the first ones when they time
//! out.
//!
//! # Invariant
//!
//! A batch is *overtaken* when a batch of a later leader epoch pushes it out of its producer's last
//! five. The overtaken batches with the highest offsets are kept. Any other is searched for in the
//! log, which takes longer, and finds nothing that retention has deleted.

use std::collections::VecDeque;

use hawser_model::Offset;
use hawser_protocol::batch::{Fingerprint, Fingerprints};

/// A producer may leave five batches in flight at each of two successive leaders.
const KEPT_PER_PRODUCER: usize = 10;
const LEAST_KEPT: usize = 512;
/// This many take 384 KiB of memory.
const MOST_KEPT: usize = 16_384;

/// Sorted by base offset.
#[derive(Debug, Default)]
pub struct Overtaken(VecDeque<OvertakenBatch>);

#[derive(Clone, Copy, Debug)]
pub struct OvertakenBatch {
    pub base: Offset,
    pub fingerprint: Fingerprint,
    /// The offset of the batch that pushed this one out of the last five.
    pub by: Offset,
}

impl Overtaken {
    /// `producers` is the partition's number of producers, which decides how many batches are kept.
    pub fn add(&mut self, batch: OvertakenBatch, producers: usize) {
        if let Err(place) = self.0.binary_search_by_key(&batch.base, |it| it.base) {
            self.0.insert(place, batch);
        }
        let kept = (producers * KEPT_PER_PRODUCER).clamp(LEAST_KEPT, MOST_KEPT);
        self.0.drain(..self.0.len().saturating_sub(kept));
    }

    /// The batches that were overtaken by one at or after `offset`.
    pub fn since(&self, offset: Offset) -> Vec<OvertakenBatch> {
        self.0.iter().filter(|it| it.by >= offset).copied().collect()
    }

    pub fn find(&self, batch: &Fingerprints) -> Option<Offset> {
        self.0.iter().rev().find(|it| batch.matches(it.fingerprint)).map(|it| it.base)
    }
}

hawser_format::schema! {
    fixed OvertakenBatch { base: Offset, fingerprint: Fingerprint, by: Offset }
}
