//! Batches that a producer may still retry although it has written five more.
//!
//! A client may have five batches in flight on each connection. Java's leaves some waiting at an
//! old leader, sends any number to the new one, and retries the first when they time out.
//!
//! # Invariant
//!
//! These are the latest batches, by offset, that a batch of a later leader epoch has pushed out of
//! their producer's last five.

use std::collections::BTreeMap;

use hawser_model::Offset;
use hawser_protocol::batch::{Fingerprint, Fingerprints};
use serde::{Deserialize, Serialize};

/// Enough for a hundred producers that each left five batches behind. All are in every save.
const MOST_KEPT: usize = 512;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overtaken(BTreeMap<Offset, Fingerprint>);

impl Overtaken {
    pub fn add(&mut self, base: Offset, fingerprint: Fingerprint) {
        self.0.insert(base, fingerprint);
        if self.0.len() > MOST_KEPT {
            self.0.pop_first();
        }
    }

    pub fn find(&self, batch: Fingerprints) -> Option<Offset> {
        self.0.iter().rev().find(|(_, it)| batch.matches(**it)).map(|(base, _)| *base)
    }
}
