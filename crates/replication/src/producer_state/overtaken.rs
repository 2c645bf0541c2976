//! Batches that a producer may still retry although it has written five more.
//!
//! A client may have five batches in flight on each connection. Java's leaves some waiting at an
//! old leader, sends any number to the new one, and retries the first when they time out.
//!
//! # Invariant
//!
//! These are the latest batches, by offset, that a batch of a later leader epoch has pushed out of
//! their producer's last five.

use std::collections::VecDeque;

use hawser_model::Offset;
use hawser_protocol::batch::{Fingerprint, Fingerprints};
use serde::{Deserialize, Serialize};

/// Every producer may leave five batches behind, with each of two leaders in a row.
const KEPT_PER_PRODUCER: usize = 10;
const LEAST_KEPT: usize = 512;
/// 384 KiB of memory.
const MOST_KEPT: usize = 16_384;

/// By ascending base.
#[derive(Debug, Default)]
pub struct Overtaken(VecDeque<OvertakenBatch>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OvertakenBatch {
    pub base: Offset,
    pub fingerprint: Fingerprint,
    /// The batch that pushed it out.
    pub by: Offset,
}

impl Overtaken {
    /// `producers` is how many the partition has.
    pub fn add(&mut self, batch: OvertakenBatch, producers: usize) {
        if let Err(place) = self.0.binary_search_by_key(&batch.base, |it| it.base) {
            self.0.insert(place, batch);
        }
        let kept = (producers * KEPT_PER_PRODUCER).clamp(LEAST_KEPT, MOST_KEPT);
        self.0.drain(..self.0.len().saturating_sub(kept));
    }

    /// Those that a batch from `offset` on has pushed out.
    pub fn since(&self, offset: Offset) -> Vec<OvertakenBatch> {
        self.0.iter().filter(|it| it.by >= offset).copied().collect()
    }

    pub fn find(&self, batch: Fingerprints) -> Option<Offset> {
        self.0.iter().rev().find(|it| batch.matches(it.fingerprint)).map(|it| it.base)
    }
}
