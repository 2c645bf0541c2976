//! Committing, fetching and deleting offsets.
//!
//! # Invariant
//!
//! While a group has members, a commit that names a member is taken only from its current self.
//! One that was replaced, removed or left behind by a rebalance cannot move an offset.

use hawser_model::{PartitionId, ProducerIdentity};
use hawser_protocol::kafka::ErrorCode;

use super::group::{Group, Membership};
use super::record::{Item, Value};
use super::scope::Scope;
use super::weight::weigh_name;
use super::{Committed, Groups, check_group_id};
use crate::room::Claim;
use crate::{Context, Entry};

/// The group's id is repeated in every record, so a small request could write a huge batch.
const MAX_COMMIT_BYTES: usize = 16 << 20;

/// The first OffsetCommit version that knows of member epochs and their errors.
const MEMBER_EPOCH_VERSION: i16 = 9;

#[derive(Debug)]
pub struct Commit<'a> {
    pub group: &'a str,
    /// Empty if the client is no member.
    pub member: &'a str,
    pub instance: Option<&'a str>,
    /// Or the member's epoch. Negative if the client is no member.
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
    /// An open transaction may yet replace it.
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
        let claim = self.claim_of(&commit);
        if commit.group.len() * commit.offsets.len() > MAX_COMMIT_BYTES
            || !self.room.admits(context, commit.group, claim)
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

    /// To move an offset adds nothing, unless a transaction keeps the new one beside the old.
    fn claim_of(&self, commit: &Commit) -> Claim {
        let offsets = self.groups.get(commit.group).map(|group| &group.offsets);
        let own = if offsets.is_none() { weigh_name(commit.group) } else { 0 };
        let mut claim = Claim { bytes: own, is_newcomer: false };
        for (partition, new) in &commit.offsets {
            let old = offsets.and_then(|offsets| offsets.get(*partition));
            claim.bytes += match old.filter(|_| !commit.is_transactional()) {
                Some(replaced) => new.bytes().saturating_sub(replaced.bytes()),
                None => new.bytes() + commit.group.len(),
            };
            claim.is_newcomer |= old.is_none();
        }
        claim
    }

    /// Refuses a reader that claims a membership which it does not hold.
    pub fn admit_reader(&self, group: &str, member: &str, epoch: i32) -> Result<(), ErrorCode> {
        match self.groups.get(group).map(|group| &group.membership) {
            Some(Membership::Consumer(group)) if epoch >= 0 => group.admit_reader(member, epoch),
            _ => Ok(()),
        }
    }

    pub fn position(&self, group: &str, partition: PartitionId) -> Position<'_> {
        let offsets = self.groups.get(group).map(|group| &group.offsets);
        Position {
            committed: offsets.and_then(|offsets| offsets.get(partition)),
            pending: offsets.is_some_and(|offsets| offsets.is_pending(partition)),
        }
    }

    /// The partitions for which a group has an offset, in order. Some may have been deleted.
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
