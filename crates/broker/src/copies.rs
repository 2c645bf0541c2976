//! The copies that this broker holds, and what follows when one of them changes.
//!
//! # Invariant
//!
//! The broker holds exactly the copies that its metadata places on its working disks, each in
//! the role given there. Whoever edits a copy does so through [`Copies::edit`], which touches it;
//! by the end of the step, [`settling`] has drawn every consequence.

mod assigning;
mod scanning;
mod settling;

use std::collections::BTreeSet;

use hawser_model::{CopyId, Instant, Map, PartitionId, Retention, Set};
use hawser_protocol::kafka::fetch::Bounds;
use hawser_protocol::peer::control::Proposal;
use hawser_replication::{Leader, Log, Replica};

use crate::DiskSlot;
use crate::clock::Every;
use crate::commit_waits::CommitWaits;
use crate::compaction::Compacting;
use crate::ration::Ration;

/// Copies with many producers tend to come due together. This takes about a twentieth of the thread.
const SAVED_BYTES_PER_TICK: usize = 512 << 10;

pub struct Held {
    pub replica: Replica,
    pub slot: DiskSlot,
    pub waits: CommitWaits,
    pub leading_since: Instant,
    /// Its size on disk.
    pub bytes: u64,
    pub compacting: Compacting,
    pub reported_weight: u64,
    retention: Option<Retention>,
    /// What fetches were last woken for, and the tail budget last charged for.
    settled_bounds: Bounds,
    settled_weight: u64,
    /// A read for [`scanning`] is under way, or is waiting to be tried again.
    is_scanning: bool,
    is_touched: bool,
}

#[derive(Default)]
pub struct Copies {
    held: Map<CopyId, Box<Held>>,
    touched: Vec<CopyId>,
    /// To be touched at the next tick, since time alone may change them.
    watched: Set<CopyId>,
    proposing: BTreeSet<CopyId>,
    leaderless: BTreeSet<CopyId>,
    unnoted: Set<CopyId>,
    note_commits: Every,
    saving: Ration<SAVED_BYTES_PER_TICK>,
}

impl Copies {
    pub fn ids(&self) -> impl Iterator<Item = CopyId> {
        self.held.keys().copied()
    }

    pub fn on_disk(&self, slot: DiskSlot) -> Vec<(PartitionId, CopyId)> {
        let there = self.held.values().filter(|held| held.slot == slot);
        there.map(|held| (held.replica.partition, held.replica.copy)).collect()
    }

    pub fn get(&self, copy: CopyId) -> Option<&Held> {
        self.held.get(&copy).map(Box::as_ref)
    }

    /// For a change that has no consequences.
    pub fn get_mut(&mut self, copy: CopyId) -> Option<&mut Held> {
        self.held.get_mut(&copy).map(Box::as_mut)
    }

    pub fn edit(&mut self, copy: CopyId) -> Option<&mut Held> {
        let held = self.held.get_mut(&copy)?;
        if !std::mem::replace(&mut held.is_touched, true) {
            self.touched.push(copy);
        }
        Some(held)
    }

    pub fn edit_leader(&mut self, copy: CopyId) -> Option<(&mut Leader, &mut Log)> {
        self.edit(copy)?.replica.as_leader()
    }

    pub fn touch(&mut self, copy: CopyId) {
        self.edit(copy);
    }

    pub fn any_touched(&self) -> bool {
        !self.touched.is_empty()
    }

    pub fn leaderless(&self) -> impl Iterator<Item = CopyId> {
        self.leaderless.iter().copied()
    }

    pub fn open_proposals(&mut self) -> impl Iterator<Item = &Proposal> {
        let proposal = |copy: &CopyId| self.held.get(copy)?.replica.leader()?.proposal();
        self.proposing.retain(|copy| proposal(copy).is_some());
        self.proposing.iter().filter_map(proposal)
    }

    pub fn add(&mut self, replica: Replica, slot: DiskSlot, bytes: u64) {
        let weight = replica.log.committed_weight();
        let held = Held {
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
        self.held.insert(held.replica.copy, Box::new(held));
    }
}
