//! Follows which changes count: those that half of the brokers have stored.
//!
//! # Invariant
//!
//! A change is acknowledged, and a replica that it placed may join an ISR, only once it counts. See
//! [`crate::broker_quorum`] for why.
//!
//! Disks may be too full to store anything, and it may take a move to free them. So for a replica to join,
//! the memory of a broker whose disks are all full must do. It never does for an acknowledgement.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::metadata::{Broker, Cluster, DiskState};
use hawser_model::{Instant, NodeId, ReplicaId};
use hawser_protocol::peer::admin::{Operation, Request};
use hawser_protocol::peer::control::Heartbeat;

use crate::broker_quorum::is_counted;

/// A leader proposes a refused replica again at once, so its proposal is left unanswered for this long.
const REFUSAL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Counting {
    /// The index up to which each broker has stored the metadata.
    stored: BTreeMap<NodeId, u64>,
    /// The same, or what it has applied while its disks were all full.
    held: BTreeMap<NodeId, u64>,
    uncounted: VecDeque<Structure>,
    counted: Structure,
    /// The index that opened this controller's term, until half of the brokers have stored it.
    uncounted_term: Option<u64>,
    refused_at: BTreeMap<NodeId, Instant>,
}

/// The metadata as of one structural change.
#[derive(Clone, Copy, Default)]
struct Structure {
    index: u64,
    next_replica: ReplicaId,
}

impl Counting {
    pub fn new(term_opened_at: u64) -> Self {
        Self { uncounted_term: Some(term_opened_at), ..Self::default() }
    }

    /// Notes what a broker has stored, and takes the replicas that may not join out of its proposals.
    pub fn hear(&mut self, now: Instant, from: NodeId, beat: &mut Heartbeat, cluster: &Cluster) {
        let states = || beat.disks.iter().map(|disk| disk.state).filter(|it| it.is_in_use());
        let is_full = states().count() > 0 && states().all(|it| it == DiskState::Full);
        let stored = self.stored.entry(from).or_default();
        *stored = (*stored).max(beat.stored.index);
        let held = self.held.entry(from).or_default();
        *held = (*held).max(if is_full { beat.applied.index } else { beat.stored.index });
        if beat.proposals.iter().all(|proposal| proposal.join.is_empty()) {
            return;
        }
        self.advance(cluster);
        let may_refuse = self.refused_at.get(&from).is_none_or(|&at| now - at >= REFUSAL_INTERVAL);
        beat.proposals.retain_mut(|proposal| {
            let moving = cluster.partition(proposal.partition).and_then(|it| it.moving.as_ref());
            let is_new = |id| moving.is_some_and(|it| !it.original.contains(&id));
            let is_early = |id| is_new(id) && id >= self.counted.next_replica;
            let is_refused = proposal.join.extract_if(.., |it| is_early(it.replica_id)).count() > 0;
            if is_refused && may_refuse {
                self.refused_at.insert(from, now);
            }
            !is_refused || may_refuse
        });
    }

    /// Brings the count up to date with the committed metadata.
    pub fn advance(&mut self, cluster: &Cluster) {
        let index = last_structural(cluster);
        if index > self.uncounted.back().unwrap_or(&self.counted).index {
            self.uncounted.push_back(Structure { index, next_replica: cluster.next_replica() });
        }
        let counts = |index| have_half(cluster, |broker| self.held.get(&broker) >= Some(&index));
        while let Some(structure) = self.uncounted.pop_front_if(|it| counts(it.index)) {
            self.counted = structure;
        }
        self.uncounted_term.take_if(|index| counts(*index));
    }

    pub fn term_counts(&self) -> bool {
        self.uncounted_term.is_none()
    }

    /// The last index that half of the brokers have on their disks.
    pub fn stored_by_half(&self, cluster: &Cluster) -> u64 {
        let mut indexes = Vec::from_iter(self.stored.values().copied().chain([u64::MAX]));
        indexes.sort_unstable();
        let is_stored = |index: &u64| have_half(cluster, |it| self.stored.get(&it) >= Some(index));
        indexes[..indexes.partition_point(is_stored)].last().copied().unwrap_or(0)
    }

    /// Whether a structural change has reached enough brokers, and full disks have yet to store it.
    pub fn lacks_space(&self, cluster: &Cluster) -> bool {
        self.stored_by_half(cluster) < self.counted.index && !can_store(cluster)
    }
}

pub fn last_structural(cluster: &Cluster) -> u64 {
    cluster.witness().map_or(0, |it| it.last_structural.index)
}

/// Whether enough brokers run for a change to count.
pub fn can_count(cluster: &Cluster) -> bool {
    have_half_with_a_disk(cluster, DiskState::is_in_use)
}

/// Whether enough of them are sure to be able to store it now.
pub fn can_store(cluster: &Cluster) -> bool {
    have_half_with_a_disk(cluster, |state| state == DiskState::Online)
}

fn have_half_with_a_disk(cluster: &Cluster, will_do: impl Fn(DiskState) -> bool) -> bool {
    let has_one = |it: &Broker| it.is_up() && it.disks.values().any(|disk| will_do(disk.state));
    have_half(cluster, |id| cluster.broker(id).is_some_and(has_one))
}

pub fn have_half(cluster: &Cluster, has: impl Fn(NodeId) -> bool) -> bool {
    is_counted(cluster.brokers().map(|it| it.id), cluster.newcomers(), has)
}

/// What must be stored before a request is answered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Storing {
    Nothing,
    /// As `Everything`, for as long as enough brokers can store it.
    WhatCanBe,
    /// All that was committed with the answer, whatever its kind, by half of the brokers.
    Everything,
}

impl Storing {
    pub fn before(request: &Request) -> Self {
        let is_failover = |it: &Operation| matches!(it, Operation::ElectPreferred(_));
        match request {
            // With this a broker asks whether the starts that it has applied are stored.
            Request::AdvanceLogStarts(starts) if starts.is_empty() => Self::Everything,
            _ if must_count(request) => Self::Everything,
            Request::Operate { operations, dry_run: false }
                if !operations.iter().all(is_failover) =>
            {
                Self::WhatCanBe
            }
            _ => Self::Nothing,
        }
    }

    /// The index that half of the brokers are to store, for an answer that has just been committed.
    pub fn index_in(self, cluster: &Cluster) -> u64 {
        match self {
            Self::Nothing => 0,
            _ if cluster.brokers_store_everything() => cluster.position.index,
            _ => last_structural(cluster),
        }
    }
}

/// Whether a request is carried out only while it can count. The commands with which an operator deals with
/// absent brokers cannot wait for them.
pub fn must_count(request: &Request) -> bool {
    use Operation::{
        ElectPreferred, ElectSurvivor, ElectUnclean, RemoveBroker, RemoveDisk, Resume,
    };
    let is_exempt = |it: &Operation| {
        matches!(it, ElectPreferred(_) | ElectSurvivor(_) | ElectUnclean(_))
            || matches!(it, RemoveBroker(_) | RemoveDisk(_) | Resume(_))
            || matches!(it, Operation::ElectUncleanWith { .. })
    };
    !request.is_harmless_to_repeat()
        && !matches!(request, Request::Operate { operations, .. } if operations.iter().all(is_exempt))
}
