//! Committing, fetching and deleting offsets.

use hawser_format::FeatureLevel;
use hawser_model::metadata::Cluster;
use hawser_model::{Offset, PartitionId};
use hawser_protocol::kafka::ErrorCode;

use super::group::Group;
use super::key::TopicPartition;
use super::offsets::{Commit, Committed, Offsets, Stored};
use super::{Groups, check_group_id};
use crate::{Context, Entry};

/// The group's id and the topic's name are in every record, so a small request could write a huge batch.
const MAX_COMMIT_BYTES: usize = 16 << 20;
const LEFT_AT_SINCE: FeatureLevel = FeatureLevel::new(5);
const BY_MEMBER_SINCE: FeatureLevel = FeatureLevel::new(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position<'a> {
    pub committed: Option<&'a Committed>,
    /// An open transaction has written an offset that may replace the committed one.
    pub pending: bool,
    /// The committed offset is known to be a member's.
    pub is_by_member: bool,
}

impl Groups {
    pub fn commit(&mut self, context: &mut Context, mut commit: Commit) -> Result<(), ErrorCode> {
        self.drop_overtaken(&mut commit, context.cluster);
        let is_copied = commit.is_copied();
        let is_by_member =
            !commit.member.is_empty() && context.cluster.feature_level() >= BY_MEMBER_SINCE;
        // An offset whose topic has been deleted while the request waited is of no use to anyone.
        let offsets = Vec::from_iter(commit.offsets.iter().filter_map(|(partition, committed)| {
            let key = TopicPartition::of(*partition, context.cluster)?;
            let left_at = self.left_at(context, commit.group, *partition).filter(|_| !is_copied);
            Some((
                key,
                Stored {
                    topic: partition.topic,
                    committed: committed.clone(),
                    is_copied,
                    left_at,
                    is_by_member,
                },
            ))
        }));
        let names = offsets.iter().map(|(key, _)| commit.group.len() + key.topic.len());
        if names.sum::<usize>() > MAX_COMMIT_BYTES {
            return Err(ErrorCode::InvalidCommitOffsetSize);
        }
        let (id, records) = self.with_group(context, commit.group, |group, scope| {
            let committed = group.commit(scope, &commit, &offsets);
            let records = scope.take_records();
            group.hear_from(scope, commit.member);
            committed.map(|()| (scope.group.clone(), records))
        })?;
        match commit.producer() {
            _ if records.is_empty() => {}
            None => context.write(Entry::Records(records)),
            Some(producer) => {
                let places = offsets.into_iter().map(|(key, _)| (id.clone(), key));
                self.pending.entry(producer.id).or_default().extend(places);
                context.write(Entry::Transactional(producer, records));
            }
        }
        Ok(())
    }

    /// Some applications commit every offset that they have ever read, which must not get a revoking member's own
    /// offsets refused. What it does not hold is stored too, unless that would set the next owner's offset back: it is then
    /// as if it had been stored just before.
    /// But a transaction must be refused, or its results would be committed beside the next owner's.
    fn drop_overtaken(&self, commit: &mut Commit, cluster: &Cluster) {
        let Some(group) = self.groups.get(commit.group) else { return };
        let Some(holds) = group.held_while_revoking(commit.member) else { return };
        let stored = |id| Some(self.position(commit.group, id, cluster).committed?.offset);
        if !commit.is_transactional() && commit.offsets.iter().any(|(id, _)| holds(*id)) {
            commit.offsets.retain(|(id, it)| holds(*id) || stored(*id) < Some(it.offset));
        }
    }

    /// Refuses to tell this many of a group's offsets, or all, if the workload does not admit that now.
    pub fn admit_fetch(
        &self,
        context: &mut Context,
        group: &str,
        count: Option<usize>,
    ) -> Result<(), ErrorCode> {
        let Some(offsets) = self.groups.get(group).and_then(Group::offsets) else { return Ok(()) };
        let (bytes, stored) = (offsets.bytes(""), offsets.count().max(1));
        context
            .workload
            .admit_read(count.map_or(bytes, |count| count.min(stored) * (bytes / stored)))
    }

    pub fn position(&self, group: &str, partition: PartitionId, cluster: &Cluster) -> Position<'_> {
        let offsets = self.groups.get(group).and_then(Group::offsets);
        let Some((offsets, key)) = offsets.zip(TopicPartition::of(partition, cluster)) else {
            return Position { committed: None, pending: false, is_by_member: false };
        };
        let is_current = |offset: &&Stored| offset.topic == partition.topic;
        let stored = offsets.get(&key).filter(is_current);
        Position {
            is_by_member: stored.is_some_and(|offset| offset.is_by_member),
            committed: stored.map(|offset| &offset.committed),
            pending: offsets.pending(&key).any(|offset| is_current(&offset)),
        }
    }

    /// See [`Stored::left_at`].
    fn left_at(&self, context: &Context, group: &str, partition: PartitionId) -> Option<Offset> {
        context
            .cluster
            .topic(partition.topic)?
            .mirrored()
            .filter(|_| context.cluster.feature_level() >= LEFT_AT_SINCE)?;
        self.stored(context, group, partition)?.last_copied()
    }

    /// The group's offset, unless that is of an earlier topic of the same name.
    pub(super) fn stored(
        &self,
        context: &Context,
        group: &str,
        partition: PartitionId,
    ) -> Option<&Stored> {
        let stored = self
            .groups
            .get(group)?
            .offsets()?
            .get(&TopicPartition::of(partition, context.cluster)?);
        stored.filter(|it| it.topic == partition.topic)
    }

    /// The partitions for which a group has an offset, in order. Some of their topics may have been
    /// deleted.
    pub fn partitions_read(&self, group: &str) -> impl Iterator<Item = PartitionId> {
        let offsets = self
            .groups
            .get(group)
            .and_then(Group::offsets)
            .into_iter()
            .flat_map(Offsets::committed);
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
