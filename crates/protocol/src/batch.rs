//! A record batch, as it is stored, replicated and served.
//!
//! # Invariant
//!
//! A batch's records are checked once, when a client's bytes become a [`Submitted`]. After that
//! they are shared by reference and never rewritten: what the leader decides (offset, epoch, time)
//! lies beside them in the [`BatchHeader`], and is put in front of them again on the way out.

use bytes::Bytes;
use hawser_model::{LeaderEpoch, Offset, ProducerEpoch, ProducerId, Sequence, Timestamp};
use serde::{Deserialize, Serialize};

/// The base offset, length and leader epoch that open a batch in Kafka's format.
pub const PREFIX_BYTES: usize = 16;

/// A batch that has its place in a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub header: BatchHeader,
    /// The batch in Kafka's format from its magic byte on, so with its own CRC.
    pub body: Bytes,
}

/// All that replication needs to know of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchHeader {
    pub base: Offset,
    pub epoch: LeaderEpoch,
    /// The leader's clock at the append.
    pub appended_at: Timestamp,
    pub contents: Contents,
}

/// What a batch's body says about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The offsets it covers: at least 1. After compaction it may hold fewer records.
    pub span: u32,
    pub max_timestamp: Timestamp,
    pub producer: Option<Stamp>,
    pub kind: Kind,
}

/// Who wrote a batch, and where it comes in their sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub id: ProducerId,
    pub epoch: ProducerEpoch,
    /// Of the first record. `None` on what a coordinator writes on the producer's behalf.
    pub sequence: Option<Sequence>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Plain,
    Transactional,
    /// The control batch that ends its producer's transaction.
    Marker {
        outcome: Outcome,
        coordinator_epoch: LeaderEpoch,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Commit,
    Abort,
}

/// A batch that has passed every check but has no place in a log yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Submitted {
    pub contents: Contents,
    /// A compacted topic takes only batches in which this holds.
    pub all_keyed: bool,
    pub body: Bytes,
}

impl Submitted {
    /// Its size in Kafka's format.
    pub fn size(&self) -> usize {
        PREFIX_BYTES + self.body.len()
    }

    /// Marks every record as written at `time`, for a topic that goes by the broker's clock.
    pub fn with_log_append_time(self, _time: Timestamp) -> Self {
        todo!()
    }

    pub fn place(self, base: Offset, epoch: LeaderEpoch, appended_at: Timestamp) -> Batch {
        let header = BatchHeader { base, epoch, appended_at, contents: self.contents };
        Batch { header, body: self.body }
    }
}

impl BatchHeader {
    pub fn end(&self) -> Offset {
        self.base + u64::from(self.contents.span)
    }
}

impl Batch {
    /// Its size in Kafka's format.
    pub fn size(&self) -> usize {
        PREFIX_BYTES + self.body.len()
    }

    /// Whether the body still matches its CRC.
    pub fn is_intact(&self) -> bool {
        todo!()
    }

    /// The first record at or after `from` whose timestamp is at least `time`.
    pub fn find_time(&self, _from: Offset, _time: Timestamp) -> Option<(Offset, Timestamp)> {
        todo!()
    }
}
