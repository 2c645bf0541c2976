//! A replica on this broker: its log, and the role that the metadata assigns to it.
//!
//! # Invariant
//!
//! A role lasts for one leader epoch. Only the log is carried into the next.

use hawser_model::metadata::Partition;
use hawser_model::{LeaderEpoch, LogPosition, NodeId, Offset, PartitionId, ReplicaId, Timestamp};
use hawser_protocol::batch::Batch;

use crate::{Follower, Leader, Log};

#[derive(Debug)]
pub struct LocalReplica {
    pub id: ReplicaId,
    pub partition: PartitionId,
    pub log: Log,
    pub role: Role,
    bound_from_leading: Option<LogPosition>,
}

#[derive(Debug)]
pub enum Role {
    /// The partition has no leader.
    Idle,
    Leader(Box<Leader>),
    Follower(Follower),
}

impl LocalReplica {
    pub fn new(replica_id: ReplicaId, partition: PartitionId, log: Log) -> Self {
        Self { id: replica_id, partition, log, role: Role::Idle, bound_from_leading: None }
    }

    /// Begins to fetch what the replica points to. Its leader's peers are one pointer further.
    pub fn prefetch(&self) {
        self.log.prefetch();
        self.leader().into_iter().for_each(crate::prefetch);
    }

    /// The same for a consumer, which needs less.
    pub fn prefetch_for_read(&self) {
        self.log.prefetch_tail();
        self.leader().into_iter().for_each(Leader::prefetch_standing);
    }

    /// Takes the role and the log start offset that the partition's latest metadata calls for.
    pub fn assign(&mut self, partition: &Partition, has_free_space: bool, now: Timestamp) {
        self.take_role(partition, has_free_space, now);
        self.log.written_off.clone_from(&partition.written_off);
        let start = self.log.deleted_by(partition.start);
        if self.leader().is_some() {
            // Only committed records are deleted, but this replica may not have heard that they
            // were.
            self.log.commit_through(start);
        }
        self.log.trim(start);
    }

    fn take_role(&mut self, partition: &Partition, has_free_space: bool, now: Timestamp) {
        let epoch = partition.epoch;
        let is_holder = partition.holders().any(|holder| holder.id == self.id);
        self.bound_from_leading = self.latest_bound_from_leading().filter(|_| is_holder);
        self.role = match (partition.leading_replica(), &mut self.role) {
            (_, Role::Leader(leader)) if leader.epoch() == epoch => {
                // Restored controllers learn of the release only from a disk.
                if leader.loses_a_holder_in(partition) {
                    self.log.record_metadata();
                }
                return leader.confirm(partition);
            }
            (_, Role::Follower(it)) if it.epoch == epoch && it.has_free_space == has_free_space => {
                return;
            }
            (Some(leader), _) if leader.id == self.id => {
                Role::Leader(Box::new(Leader::new(self.id, partition, &mut self.log, now)))
            }
            (Some(leader), _) => Role::Follower(Follower::new(epoch, leader.node, has_free_space)),
            (None, _) => Role::Idle,
        };
    }

    /// The last batch that can have been committed while this replica was a holder. Only a leader
    /// can rule out those beyond its high watermark.
    pub fn commit_bound(&self) -> Option<LogPosition> {
        let is_exact = self.leader().is_some_and(|leader| leader.knows_high_watermark(&self.log));
        self.log.batch_ending_at(if is_exact { self.log.committed() } else { self.log.end() })
    }

    /// For a partition without a leader: the last batch that was committed when this replica last led
    /// it, unless it has since adopted another's epoch or been released. No other leader commits before
    /// every holder has adopted its epoch.
    pub fn bound_from_leading(&self) -> Option<LogPosition> {
        self.bound_from_leading
    }

    fn latest_bound_from_leading(&self) -> Option<LogPosition> {
        let (log, earlier) = (&self.log, self.bound_from_leading);
        match &self.role {
            Role::Leader(leader) => {
                let inherited = earlier.map_or(leader.epoch_start(), |it| it.end);
                log.batch_ending_at(inherited.max(log.committed()))
            }
            Role::Follower(follower) if log.position().epoch >= follower.epoch => None,
            _ => earlier.filter(|&it| log.batch_ending_at(it.end) == Some(it)),
        }
    }

    /// Whether the disk has the batch that one of the partition's commit bounds names. Two logs that
    /// share a batch share all before it.
    pub fn reaches_commit_bound(&self, partition: &Partition) -> bool {
        let mut bounds = partition.evidence.commit_bounds.iter().map(|bound| bound.last);
        bounds.any(|last| {
            last.end <= self.log.on_disk().end && self.log.batch_ending_at(last.end) == Some(last)
        })
    }

    /// The batch of this epoch that has this offset, for a replica that lacks it, if no leader is about
    /// to make it a part of this one's committed log.
    pub fn uncommitted_batch(&self, epoch: LeaderEpoch, offset: Offset) -> Option<Batch> {
        let log = &self.log;
        let is_in_tail = self.is_idle() && offset >= log.committed();
        let tail = log.in_memory(offset..log.end()).filter(|_| is_in_tail);
        let found = tail.and_then(|mut it| it.next()).filter(|it| it.header.epoch == epoch);
        found.cloned().or_else(|| log.severed_batch(epoch, offset))
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.role, Role::Idle)
    }

    pub fn leader(&self) -> Option<&Leader> {
        match &self.role {
            Role::Leader(leader) => Some(leader),
            _ => None,
        }
    }

    pub fn as_leader(&mut self) -> Option<(&mut Leader, &mut Log)> {
        match &mut self.role {
            Role::Leader(leader) => Some((leader, &mut self.log)),
            _ => None,
        }
    }

    pub fn follower(&self) -> Option<&Follower> {
        match &self.role {
            Role::Follower(follower) => Some(follower),
            _ => None,
        }
    }

    pub fn as_follower(&mut self) -> Option<(&mut Follower, &mut Log)> {
        match &mut self.role {
            Role::Follower(follower) => Some((follower, &mut self.log)),
            _ => None,
        }
    }

    /// The leader that this replica follows, the leader epoch, and whether its disk has free space.
    pub fn following(&self) -> Option<(NodeId, LeaderEpoch, bool)> {
        self.follower().map(|follower| (follower.leader, follower.epoch, follower.has_free_space))
    }
}
