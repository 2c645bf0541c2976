//! Committing, fetching and deleting offsets.

use hawser_model::PartitionId;
use hawser_protocol::kafka::ErrorCode;

use super::group::Group;
use super::memory_size::empty_group_bytes;
use super::offsets::{Commit, Committed};
use super::{Groups, check_group_id};
use crate::memory_budget::Charge;
use crate::{Context, Entry};

/// The group's id is repeated in every record, so a small request could write a huge batch.
const MAX_COMMIT_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position<'a> {
    pub committed: Option<&'a Committed>,
    /// An open transaction has written an offset that may replace the committed one.
    pub pending: bool,
}

impl Groups {
    pub fn commit(&mut self, context: &mut Context, commit: Commit) -> Result<(), ErrorCode> {
        let charge = self.charge_for(&commit);
        if commit.group.len() * commit.offsets.len() > MAX_COMMIT_BYTES
            || !self.memory_budget.admits(context, commit.group, charge)
        {
            return Err(ErrorCode::InvalidCommitOffsetSize);
        }
        let (id, records) = self.with_group(context, commit.group, |group, scope| {
            group.commit(scope, &commit).map(|()| (scope.group.clone(), scope.take_records()))
        })?;
        match commit.producer() {
            _ if records.is_empty() => {}
            None => context.out.entries.push(Entry::Records(records)),
            Some(producer) => {
                let places = commit.offsets.iter().map(|(partition, _)| (id.clone(), *partition));
                self.pending.entry(producer.id).or_default().extend(places);
                context.out.entries.push(Entry::Transactional(producer, records));
            }
        }
        Ok(())
    }

    /// The memory that a commit would add. Replacing an offset adds only the growth of its
    /// metadata, unless a transaction keeps the new offset beside the old one.
    fn charge_for(&self, commit: &Commit) -> Charge {
        let offsets = self.groups.get(commit.group).map(Group::offsets);
        let own = if offsets.is_none() { empty_group_bytes(commit.group) } else { 0 };
        let mut charge = Charge { bytes: own, is_new: false };
        for (partition, new) in &commit.offsets {
            let old = offsets.and_then(|offsets| offsets.get(*partition));
            charge.bytes += match old.filter(|_| !commit.is_transactional()) {
                Some(replaced) => new.bytes().saturating_sub(replaced.bytes()),
                None => new.bytes() + commit.group.len(),
            };
            charge.is_new |= old.is_none();
        }
        charge
    }

    pub fn position(&self, group: &str, partition: PartitionId) -> Position<'_> {
        let offsets = self.groups.get(group).map(Group::offsets);
        Position {
            committed: offsets.and_then(|offsets| offsets.get(partition)),
            pending: offsets.is_some_and(|offsets| offsets.is_pending(partition)),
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
