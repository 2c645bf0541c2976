//! One group's offsets, with those that open transactions have yet to commit.
//!
//! # Invariant
//!
//! Of the writes to a partition that are not aborted, the latest *in the log* wins, in whatever
//! order their transactions end. That is the one which compaction keeps.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{LeaderEpoch, PartitionId, ProducerId, ProducerIdentity, Timestamp};
use hawser_protocol::batch::Outcome;
use serde::{Deserialize, Serialize};

use crate::memory_budget::OFFSET_BYTES;

/// The first OffsetCommit version that knows of member epochs and their errors.
const MEMBER_EPOCH_VERSION: i16 = 9;

#[derive(Debug)]
pub struct Commit<'a> {
    pub group: &'a str,
    /// The member id. Empty if the client is not a member of the group.
    pub member: &'a str,
    pub instance: Option<&'a str>,
    /// The generation, or the member epoch in the consumer protocol. Negative if the client is not
    /// a member of the group.
    pub generation: i32,
    pub by: Committer,
    pub offsets: Vec<(PartitionId, Committed)>,
}

#[derive(Clone, Copy, Debug)]
pub enum Committer {
    Client {
        version: i16,
    },
    /// The broker has made sure that this partition is part of the producer's open transaction.
    Transaction(ProducerIdentity),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// The offset as the client sent it. It need not lie in the log, and may be negative.
    pub offset: i64,
    pub leader_epoch: Option<LeaderEpoch>,
    pub metadata: String,
    pub at: Timestamp,
    /// A retention time for this offset alone, which old clients may set.
    pub retention: Option<Duration>,
}

#[derive(Debug, Default)]
pub struct Offsets {
    committed: BTreeMap<PartitionId, Committed>,
    /// Offsets written by open transactions, in log order and all later than the committed one. No
    /// list is empty.
    pending: BTreeMap<PartitionId, Vec<(ProducerId, Committed)>>,
    /// The estimated memory of all committed and pending offsets, in bytes.
    bytes: usize,
}

impl Commit<'_> {
    pub(super) fn is_anonymous(&self) -> bool {
        self.generation < 0 && self.member.is_empty() && self.instance.is_none()
    }

    pub(super) fn producer(&self) -> Option<ProducerIdentity> {
        if let Committer::Transaction(producer) = self.by { Some(producer) } else { None }
    }

    pub(super) fn is_transactional(&self) -> bool {
        self.producer().is_some()
    }

    pub(super) fn knows_member_epochs(&self) -> bool {
        matches!(self.by, Committer::Client { version } if version >= MEMBER_EPOCH_VERSION)
    }
}

impl Committed {
    pub(super) fn bytes(&self) -> usize {
        OFFSET_BYTES + self.metadata.len()
    }
}

impl Offsets {
    /// The estimated memory of these offsets, in bytes. It counts the group id once for each, since
    /// each offset's record and tombstone repeats it.
    pub fn bytes(&self, group: &str) -> usize {
        self.bytes + group.len() * (self.committed.len() + self.pending.len())
    }

    fn bytes_at(&self, partition: PartitionId) -> usize {
        let pending = self.pending.get(&partition).into_iter().flatten().map(|(_, offset)| offset);
        pending.chain(self.get(partition)).map(Committed::bytes).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.committed.is_empty() && self.pending.is_empty()
    }

    pub fn get(&self, partition: PartitionId) -> Option<&Committed> {
        self.committed.get(&partition)
    }

    pub fn is_pending(&self, partition: PartitionId) -> bool {
        self.pending.contains_key(&partition)
    }

    /// The partitions that have a committed offset, and then those that have a pending one.
    pub fn partitions(&self) -> Vec<PartitionId> {
        self.committed.keys().chain(self.pending.keys()).copied().collect()
    }

    pub fn committed(&self) -> impl Iterator<Item = (PartitionId, &Committed)> {
        self.committed.iter().map(|(partition, offset)| (*partition, offset))
    }

    /// The committed offsets that no open transaction may replace.
    pub fn settled(&self) -> impl Iterator<Item = (PartitionId, &Committed)> {
        self.committed().filter(|(partition, _)| !self.is_pending(*partition))
    }

    pub fn put(&mut self, partition: PartitionId, offset: Committed, by: Option<ProducerId>) {
        self.bytes += offset.bytes();
        if let Some(producer) = by {
            let pending = self.pending.entry(partition).or_default();
            let replaced = pending.extract_if(.., |(earlier, _)| *earlier == producer);
            self.bytes -= replaced.map(|(_, offset)| offset.bytes()).sum::<usize>();
            pending.push((producer, offset));
        } else {
            self.bytes -= self.bytes_at(partition);
            self.pending.remove(&partition);
            self.committed.insert(partition, offset);
        }
    }

    pub fn resolve(&mut self, partition: PartitionId, producer: ProducerId, outcome: Outcome) {
        let before = self.bytes_at(partition);
        let Some(pending) = self.pending.get_mut(&partition) else { return };
        let Some(place) = pending.iter().position(|(by, _)| *by == producer) else { return };
        let (_, offset) = pending.remove(place);
        if outcome == Outcome::Commit {
            pending.drain(..place);
            self.committed.insert(partition, offset);
        }
        if pending.is_empty() {
            self.pending.remove(&partition);
        }
        self.bytes -= before - self.bytes_at(partition);
    }

    /// Forgets a partition's committed and pending offsets, and returns whether it had any.
    pub fn remove(&mut self, partition: PartitionId) -> bool {
        self.bytes -= self.bytes_at(partition);
        self.committed.remove(&partition).is_some() | self.pending.remove(&partition).is_some()
    }
}
