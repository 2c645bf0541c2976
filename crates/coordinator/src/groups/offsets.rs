//! One group's offsets, with those that open transactions have yet to commit.
//!
//! # Invariant
//!
//! Of the writes to a partition that are not aborted, the latest *in the log* wins, in whatever
//! order their transactions end. That is the one which compaction keeps.

mod record;

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{
    LeaderEpoch, Offset, PartitionId, ProducerId, ProducerIdentity, Timestamp, TopicId,
};
use hawser_protocol::batch::Outcome;

use super::key::TopicPartition;
use crate::memory_budget::{Charge, OFFSET_BYTES};

/// The first OffsetCommit version that knows of member epochs and their errors.
const MEMBER_EPOCH_VERSION: i16 = 9;

#[derive(Clone, Debug)]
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
    Mirror,
    /// A mirror makes offsets that it has copied the group's own.
    Handover,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committed {
    /// The offset as the client sent it. It need not lie in the log, and may be negative.
    pub offset: i64,
    pub leader_epoch: Option<LeaderEpoch>,
    pub metadata: String,
    pub at: Timestamp,
    /// A retention time for this offset alone, which old clients may set.
    pub retention: Option<Duration>,
}

/// An offset with the id of its topic, which tells whether the topic of that name is still the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stored {
    pub topic: TopicId,
    pub committed: Committed,
    /// Whether a mirror has written it, and no client.
    pub is_copied: bool,
    /// For a client's offset in a mirror's copy: the last that the mirror wrote, where the group left the source.
    pub left_at: Option<Offset>,
    /// Whether a member of the group is known to have committed it.
    pub is_by_member: bool,
}

/// The offsets are under the same keys as their records, so one replaces another exactly when
/// compaction would.
#[derive(Debug, Default)]
pub struct Offsets {
    committed: BTreeMap<TopicPartition, Stored>,
    /// Offsets written by open transactions, in log order and all later than the committed one. No
    /// list is empty.
    pending: BTreeMap<TopicPartition, Vec<(ProducerId, Stored)>>,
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

    pub(super) fn is_copied(&self) -> bool {
        matches!(self.by, Committer::Mirror)
    }

    pub(super) fn is_by_mirror(&self) -> bool {
        matches!(self.by, Committer::Mirror | Committer::Handover)
    }

    pub(super) fn is_transactional(&self) -> bool {
        self.producer().is_some()
    }

    pub(super) fn knows_member_epochs(&self) -> bool {
        matches!(self.by, Committer::Client { version } if version >= MEMBER_EPOCH_VERSION)
    }
}

impl Stored {
    pub fn last_copied(&self) -> Option<Offset> {
        if self.is_copied { Offset::from_wire(self.committed.offset) } else { self.left_at }
    }

    pub fn bytes(&self, key: &TopicPartition) -> usize {
        OFFSET_BYTES + key.topic.len() + self.committed.metadata.len()
    }
}

impl Offsets {
    /// The estimated memory of these offsets, in bytes. It counts the group id once for each, since
    /// each offset's record and tombstone repeats it.
    pub fn bytes(&self, group: &str) -> usize {
        self.bytes + group.len() * (self.committed.len() + self.pending.len())
    }

    fn bytes_at(&self, key: &TopicPartition) -> usize {
        self.pending(key).chain(self.get(key)).map(|offset| offset.bytes(key)).sum()
    }

    /// The memory that a commit would add. Replacing an offset adds only the growth of its metadata.
    /// That holds for the first transaction that would replace it too, although both offsets are then
    /// kept for a while, so that an offset can always be moved.
    pub fn charge_for(&self, commit: &Commit, new: &[(TopicPartition, Stored)]) -> Charge {
        let mut charge = Charge { bytes: 0, is_new: false };
        for (key, new) in new {
            let old = self.get(key);
            let is_contested =
                commit.producer().zip(self.pending.get(key)).is_some_and(|(producer, pending)| {
                    pending.iter().any(|(other, _)| *other != producer.id)
                });
            charge.bytes += match old.filter(|_| !is_contested) {
                Some(replaced) => new.bytes(key).saturating_sub(replaced.bytes(key)),
                None => new.bytes(key) + commit.group.len(),
            };
            charge.is_new |= old.is_none();
        }
        charge
    }

    pub fn count(&self) -> usize {
        self.committed.len()
    }

    pub fn is_empty(&self) -> bool {
        self.committed.is_empty() && self.pending.is_empty()
    }

    pub fn get(&self, key: &TopicPartition) -> Option<&Stored> {
        self.committed.get(key)
    }

    pub fn pending(&self, key: &TopicPartition) -> impl Iterator<Item = &Stored> {
        self.pending.get(key).into_iter().flatten().map(|(_, offset)| offset)
    }

    /// A partition that has a committed or a pending offset.
    pub fn any_key(&self) -> Option<TopicPartition> {
        self.committed.keys().chain(self.pending.keys()).next().cloned()
    }

    /// Each committed offset, in the order of the partitions' ids.
    pub fn committed(&self) -> Vec<(PartitionId, i64)> {
        let mut all =
            Vec::from_iter(self.committed.iter().map(|(key, Stored { topic, committed, .. })| {
                (PartitionId { topic: *topic, index: key.index }, committed.offset)
            }));
        all.sort_unstable();
        all
    }

    /// The committed offsets that no open transaction may replace.
    pub fn settled(&self) -> impl Iterator<Item = (&TopicPartition, &Stored)> {
        self.committed.iter().filter(|(key, _)| !self.pending.contains_key(key))
    }

    /// Brings stamps that are ahead of the cluster time back to `now`.
    pub fn date(&mut self, now: Timestamp) {
        self.committed.values_mut().for_each(|it| it.committed.at = it.committed.at.min(now));
    }

    pub fn put(&mut self, key: TopicPartition, offset: Stored, by: Option<ProducerId>) {
        self.bytes += offset.bytes(&key);
        if let Some(producer) = by {
            let pending = self.pending.entry(key.clone()).or_default();
            let replaced = pending.extract_if(.., |(earlier, _)| *earlier == producer);
            self.bytes -= replaced.map(|(_, offset)| offset.bytes(&key)).sum::<usize>();
            pending.push((producer, offset));
        } else {
            self.bytes -= self.bytes_at(&key);
            self.pending.remove(&key);
            self.committed.insert(key, offset);
        }
    }

    pub fn resolve(&mut self, key: &TopicPartition, producer: ProducerId, outcome: Outcome) {
        let before = self.bytes_at(key);
        let Some(pending) = self.pending.get_mut(key) else { return };
        let Some(place) = pending.iter().position(|(by, _)| *by == producer) else { return };
        let (_, offset) = pending.remove(place);
        if outcome == Outcome::Commit {
            pending.drain(..place);
            self.committed.insert(key.clone(), offset);
        }
        if pending.is_empty() {
            self.pending.remove(key);
        }
        self.bytes -= before - self.bytes_at(key);
    }

    /// Forgets a partition's committed and pending offsets, and returns whether it had any.
    pub fn remove(&mut self, key: &TopicPartition) -> bool {
        self.bytes -= self.bytes_at(key);
        self.committed.remove(key).is_some() | self.pending.remove(key).is_some()
    }
}
