//! What the checks keep of a batch, and of a record.

use std::hash::BuildHasher;

use hawser_model::{LeaderEpoch, Offset, Timestamp};
use hawser_protocol::batch::{Batch, Contents};
use rustc_hash::FxBuildHasher;

/// Where a body's producer id begins. A broker may rewrite the times and the CRC before it.
const UNCHANGING_FROM: usize = 27;

/// Tells a batch from every other. Clients see to it that no two hold the same records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fingerprint(u64);

/// A batch at its place in a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub base: Offset,
    pub epoch: LeaderEpoch,
    pub contents: Contents,
    pub fingerprint: Fingerprint,
}

impl Fingerprint {
    pub fn of(body: &[u8]) -> Self {
        Self(FxBuildHasher.hash_one(&body[UNCHANGING_FROM..]))
    }
}

impl Entry {
    pub fn of(batch: &Batch) -> Self {
        let (header, fingerprint) = (batch.header, Fingerprint::of(&batch.body));
        Self { base: header.base, epoch: header.epoch, contents: header.contents, fingerprint }
    }

    /// Whether it holds no records, and only takes up offsets that an election has skipped. No
    /// client of the simulator sends a batch of nearly that many.
    pub fn is_skip(&self) -> bool {
        self.contents.span > 1 << 24
    }

    pub fn end(&self) -> Offset {
        self.base + u64::from(self.contents.span)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Written {
    pub offset: Offset,
    pub time: Timestamp,
    pub key: Option<Vec<u8>>,
    pub value: Option<Vec<u8>>,
}

pub(super) fn records_of(batch: &Batch) -> Vec<Written> {
    let records = batch.records().expect("well-formed records");
    let written = records.iter().map(|record| Written {
        offset: record.offset,
        time: record.timestamp,
        key: record.key.map(Vec::from),
        value: record.value.map(Vec::from),
    });
    written.collect()
}
