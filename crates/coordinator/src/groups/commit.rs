//! Committing, fetching and deleting offsets.
//!
//! # Invariant
//!
//! While a group has members, a commit that names a member is accepted only if that member is
//! current. One that was replaced, removed or left behind by a rebalance cannot move an offset.

use hawser_model::{PartitionId, ProducerIdentity};
use hawser_protocol::kafka::ErrorCode;

use super::group::{Group, Membership};
use super::memory_size::empty_group_bytes;
use super::record::{Item, Value};
use super::scope::Scope;
use super::{Committed, Groups, check_group_id};
use crate::memory_budget::Charge;
use crate::{Context, Entry};

/// The group's id is repeated in every record, so a small request could write a huge batch.
const MAX_COMMIT_BYTES: usize = 16 << 20;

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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position<'a> {
    pub committed: Option<&'a Committed>,
    /// An open transaction has written an offset that may replace the committed one.
    pub pending: bool,
}

impl Commit<'_> {
    pub(super) fn is_anonymous(&self) -> bool {
        self.generation < 0 && self.member.is_empty() && self.instance.is_none()
    }

    pub(super) fn is_transactional(&self) -> bool {
        matches!(self.by, Committer::Transaction(_))
    }

    pub(super) fn knows_member_epochs(&self) -> bool {
        matches!(self.by, Committer::Client { version } if version >= MEMBER_EPOCH_VERSION)
    }
}

impl Groups {
    pub fn commit(&mut self, context: &mut Context, commit: Commit) -> Result<(), ErrorCode> {
        let charge = self.charge_for(&commit);
        if commit.group.len() * commit.offsets.len() > MAX_COMMIT_BYTES
            || !self.memory_budget.admits(context, commit.group, charge)
        {
            return Err(ErrorCode::InvalidCommitOffsetSize);
        }
        let producer = match commit.by {
            Committer::Client { .. } => None,
            Committer::Transaction(producer) => Some(producer),
        };
        let (id, records) = self.with_group(context, commit.group, |group, scope| {
            admit(group, scope, &commit)?;
            for (partition, offset) in &commit.offsets {
                scope.write(Item::Offset(*partition), Value::Offset(offset.clone()));
                group.offsets.put(*partition, offset.clone(), producer.map(|producer| producer.id));
            }
            Ok((scope.group.clone(), scope.take_records()))
        })?;
        match producer {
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
        let offsets = self.groups.get(commit.group).map(|group| &group.offsets);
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
        let offsets = self.groups.get(group).map(|group| &group.offsets);
        Position {
            committed: offsets.and_then(|offsets| offsets.get(partition)),
            pending: offsets.is_some_and(|offsets| offsets.is_pending(partition)),
        }
    }

    /// The partitions for which a group has an offset, in order. Some of their topics may have been
    /// deleted.
    pub fn partitions_read(&self, group: &str) -> impl Iterator<Item = PartitionId> {
        self.groups.get(group).into_iter().flat_map(|group| group.offsets.partitions())
    }

    pub fn delete_offsets(
        &mut self,
        context: &mut Context,
        group: &str,
        partitions: &[PartitionId],
    ) -> Result<Vec<Result<(), ErrorCode>>, ErrorCode> {
        check_group_id(group)?;
        self.with_group(context, group, |group, scope| {
            if group.is_blank() {
                return Err(ErrorCode::GroupIdNotFound);
            }
            let read = group.topics_read(scope).ok_or(ErrorCode::NonEmptyGroup)?;
            let delete = |partition: &PartitionId| {
                if read.contains(&partition.topic) {
                    return Err(ErrorCode::GroupSubscribedToTopic);
                }
                group.offsets.erase(scope, *partition);
                Ok(())
            };
            Ok(partitions.iter().map(delete).collect())
        })
    }
}

fn admit(group: &mut Group, scope: &Scope, commit: &Commit) -> Result<(), ErrorCode> {
    // A producer from before KIP-447 cannot say which member it works for.
    let unchecked = commit.is_transactional() && commit.is_anonymous();
    if unchecked || commit.generation < 0 && !group.has_members() {
        return Ok(());
    }
    if group.is_blank() {
        let knows = commit.knows_member_epochs();
        return Err(if knows { ErrorCode::GroupIdNotFound } else { ErrorCode::IllegalGeneration });
    }
    match &mut group.membership {
        Membership::Classic(group) => group.admit_commit(scope, commit),
        Membership::Consumer(group) => group.admit_commit(commit),
    }
}
