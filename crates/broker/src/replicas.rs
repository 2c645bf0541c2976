//! The replicas that this broker hosts, and the tracking of which ones have changed.
//!
//! # Invariant
//!
//! The broker hosts exactly the replicas that its metadata places on its working disks, each in the
//! role that the metadata gives it. Edits go through [`Replicas::edit`], which marks the replica as
//! touched. By the end of the step, [`settling`] has acted on every touched replica.

mod assigning;
mod scanning;
mod settling;

use std::collections::BTreeSet;

use hawser_model::{Instant, Map, PartitionId, ReplicaId, Retention, Set};
use hawser_protocol::kafka::fetch::Bounds;
use hawser_protocol::peer::control::Proposal;
use hawser_replication::{Leader, LocalReplica, Log};

use crate::DiskSlot;
use crate::clock::Every;
use crate::commit_waits::CommitWaits;
use crate::compaction::Compacting;
use crate::tick_budget::TickBudget;

/// Limits how fast producer state is saved, since replicas with many producers tend to be due at
/// the same time. Saving this much takes about a twentieth of the broker thread's time.
const SAVED_BYTES_PER_TICK: usize = 512 << 10;

pub struct Hosted {
    pub replica: LocalReplica,
    pub slot: DiskSlot,
    pub waits: CommitWaits,
    pub leading_since: Instant,
    /// The replica's size on disk.
    pub bytes: u64,
    pub compacting: Compacting,
    pub reported_weight: u64,
    retention: Option<Retention>,
    /// The log's bounds and committed weight when the replica was last settled. A change wakes the
    /// waiting fetches, and is charged to the tail budget.
    settled_bounds: Bounds,
    settled_weight: u64,
    /// Whether a read for [`scanning`] is in flight, or waits to be retried.
    is_scanning: bool,
    is_touched: bool,
}

#[derive(Default)]
pub struct Replicas {
    hosted: Map<ReplicaId, Box<Hosted>>,
    touched: Vec<ReplicaId>,
    /// The replicas to touch at the next tick, since the passing of time alone may change them.
    watched: Set<ReplicaId>,
    proposing: BTreeSet<ReplicaId>,
    offline: BTreeSet<ReplicaId>,
    /// The replicas whose latest high watermark has not been written to disk yet.
    unnoted: Set<ReplicaId>,
    note_commits: Every,
    saving: TickBudget<SAVED_BYTES_PER_TICK>,
}

impl Replicas {
    pub fn ids(&self) -> impl Iterator<Item = ReplicaId> {
        self.hosted.keys().copied()
    }

    pub fn on_disk(&self, slot: DiskSlot) -> Vec<(PartitionId, ReplicaId)> {
        let there = self.hosted.values().filter(|hosted| hosted.slot == slot);
        there.map(|hosted| (hosted.replica.partition, hosted.replica.id)).collect()
    }

    pub fn get(&self, replica_id: ReplicaId) -> Option<&Hosted> {
        self.hosted.get(&replica_id).map(Box::as_ref)
    }

    /// Does not touch the replica, so it is only for changes that need no settling.
    pub fn get_mut(&mut self, replica_id: ReplicaId) -> Option<&mut Hosted> {
        self.hosted.get_mut(&replica_id).map(Box::as_mut)
    }

    /// Returns a replica for editing, and touches it so that this step settles it.
    pub fn edit(&mut self, replica_id: ReplicaId) -> Option<&mut Hosted> {
        let hosted = self.hosted.get_mut(&replica_id)?;
        if !std::mem::replace(&mut hosted.is_touched, true) {
            self.touched.push(replica_id);
        }
        Some(hosted)
    }

    pub fn edit_leader(&mut self, replica_id: ReplicaId) -> Option<(&mut Leader, &mut Log)> {
        self.edit(replica_id)?.replica.as_leader()
    }

    pub fn touch(&mut self, replica_id: ReplicaId) {
        self.edit(replica_id);
    }

    pub fn any_touched(&self) -> bool {
        !self.touched.is_empty()
    }

    pub fn offline(&self) -> impl Iterator<Item = ReplicaId> {
        self.offline.iter().copied()
    }

    pub fn open_proposals(&mut self) -> impl Iterator<Item = &Proposal> {
        let proposal =
            |replica_id: &ReplicaId| self.hosted.get(replica_id)?.replica.leader()?.proposal();
        self.proposing.retain(|replica_id| proposal(replica_id).is_some());
        self.proposing.iter().filter_map(proposal)
    }

    pub fn add(&mut self, replica: LocalReplica, slot: DiskSlot, bytes: u64) {
        let weight = replica.log.committed_weight();
        let hosted = Hosted {
            slot,
            waits: CommitWaits::default(),
            leading_since: Instant::default(),
            bytes,
            compacting: Compacting::default(),
            reported_weight: weight,
            retention: None,
            settled_bounds: replica.log.bounds(),
            settled_weight: weight,
            is_scanning: false,
            is_touched: false,
            replica,
        };
        self.hosted.insert(hosted.replica.id, Box::new(hosted));
    }
}
