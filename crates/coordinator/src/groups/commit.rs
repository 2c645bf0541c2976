//! Committing, fetching and deleting offsets.

use hawser_model::PartitionId;
use hawser_model::metadata::Cluster;
use hawser_protocol::kafka::ErrorCode;

use super::group::Group;
use super::key::TopicPartition;
use super::memory_size::empty_group_bytes;
use super::offsets::{Commit, Committed, Stored};
use super::{Groups, check_group_id};
use crate::memory_budget::Charge;
use crate::{Context, Entry};

/// The group's id and the topic's name are in every record, so a small request could write a huge batch.
const MAX_COMMIT_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position<'a> {
    pub committed: Option<&'a Committed>,
    /// An open transaction has written an offset that may replace the committed one.
    pub pending: bool,
}

impl Groups {
    pub fn commit(&mut self, context: &mut Context, commit: Commit) -> Result<(), ErrorCode> {
        // An offset whose topic has been deleted while the request waited is of no use to anyone.
        let offsets = Vec::from_iter(commit.offsets.iter().filter_map(|(partition, committed)| {
            let key = TopicPartition::of(*partition, context.cluster)?;
            Some((key, Stored { topic: partition.topic, committed: committed.clone() }))
        }));
        let charge = self.charge_for(&commit, &offsets);
        let names = offsets.iter().map(|(key, _)| commit.group.len() + key.topic.len());
        if names.sum::<usize>() > MAX_COMMIT_BYTES
            || !self.memory_budget.admits(context, commit.group, charge)
        {
            return Err(ErrorCode::InvalidCommitOffsetSize);
        }
        let (id, records) = self.with_group(context, commit.group, |group, scope| {
            group
                .commit(scope, &commit, &offsets)
                .map(|()| (scope.group.clone(), scope.take_records()))
        })?;
        match commit.producer() {
            _ if records.is_empty() => {}
            None => context.out.entries.push(Entry::Records(records)),
            Some(producer) => {
                let places = offsets.into_iter().map(|(key, _)| (id.clone(), key));
                self.pending.entry(producer.id).or_default().extend(places);
                context.out.entries.push(Entry::Transactional(producer, records));
            }
        }
        Ok(())
    }

    /// Whether the commit has an offset that is lower than the one it would replace.
    pub fn would_go_back(&self, context: &Context, commit: &Commit) -> bool {
        let Some(offsets) = self.groups.get(commit.group).map(Group::offsets) else { return false };
        commit.offsets.iter().any(|(partition, new)| {
            let old =
                TopicPartition::of(*partition, context.cluster).and_then(|it| offsets.get(&it));
            old.is_some_and(|old| new.offset < old.committed.offset)
        })
    }

    /// The memory that a commit would add. Replacing an offset adds only the growth of its
    /// metadata, unless a transaction keeps the new offset beside the old one.
    fn charge_for(&self, commit: &Commit, new: &[(TopicPartition, Stored)]) -> Charge {
        let offsets = self.groups.get(commit.group).map(Group::offsets);
        let own = if offsets.is_none() { empty_group_bytes(commit.group) } else { 0 };
        let mut charge = Charge { bytes: own, is_new: false };
        for (key, new) in new {
            let old = offsets.and_then(|offsets| offsets.get(key));
            charge.bytes += match old.filter(|_| !commit.is_transactional()) {
                Some(replaced) => new.bytes(key).saturating_sub(replaced.bytes(key)),
                None => new.bytes(key) + commit.group.len(),
            };
            charge.is_new |= old.is_none();
        }
        charge
    }

    pub fn position(&self, group: &str, partition: PartitionId, cluster: &Cluster) -> Position<'_> {
        let offsets = self.groups.get(group).map(Group::offsets);
        let Some((offsets, key)) = offsets.zip(TopicPartition::of(partition, cluster)) else {
            return Position { committed: None, pending: false };
        };
        let is_current = |offset: &&Stored| offset.topic == partition.topic;
        Position {
            committed: offsets.get(&key).filter(is_current).map(|offset| &offset.committed),
            pending: offsets.pending(&key).any(|offset| is_current(&offset)),
        }
    }

    /// The partitions for which a group has an offset, in order. Some of their topics may have been
    /// deleted.
    pub fn partitions_read(&self, group: &str) -> impl Iterator<Item = PartitionId> {
        let offsets = self.groups.get(group).into_iter().flat_map(|it| it.offsets().committed());
        offsets.map(|(partition, _)| partition)
    }

    pub fn delete_offsets(
        &mut self,
        context: &mut Context,
        group: &str,
        partitions: &[PartitionId],
    ) -> Result<Vec<Result<(), ErrorCode>>, ErrorCode> {
        check_group_id(group)?;
        self.with_group(context, group, |group, scope| group.delete_offsets(scope, partitions))
    }
}
