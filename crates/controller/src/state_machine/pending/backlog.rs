//! The partitions that wait for the rules to review them, since a broker or a disk has changed. One
//! step reviews only a slice of them, the busiest first, so that no failover delays a heartbeat or a vote.
//!
//! # Invariant
//!
//! Safety never waits here. A partition that waits is as it would be if the failure had not been noticed
//! yet, and a replica on a restarted broker does nothing until its disk is attached, which settles it first.
//! So the backlog may be lost with its controller: the next one finds it again in the metadata, as the ISR
//! members that are unhealthy, and in the candidates that brokers repeat.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use hawser_model::metadata::{DiskState, Partition, Replica, ReplicaState, Topic};
use hawser_model::{NodeId, PartitionId, TopicId};
use hawser_protocol::peer::admin::Place;

use super::PendingImage;
use crate::rules::{self, Reopening};
use crate::state_machine::index::place;

/// A review takes about as long as this many looks at a partition.
const LOOKS_PER_REVIEW: usize = 16;

#[derive(Clone, Default)]
pub struct Backlog {
    urgent: BTreeSet<(Urgency, PartitionId)>,
    /// The disks whose idle partitions are still to be looked at, and how far that has come.
    sweeps: BTreeMap<(Sweep, Place), Bound<PartitionId>>,
    /// The disks that are about to be attached, and what each of their replicas is told ahead of that.
    reopening: BTreeMap<Place, Reopening>,
    looks_in_step: usize,
}

/// The most urgent comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// Groups and transactions depend on it.
    Internal,
    /// With the logarithm of its write rate.
    Busy(Reverse<u32>),
    /// Idle, but a candidate has reported.
    Electing,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sweep {
    /// For the partitions without a leader that works.
    Leaders,
    /// These can wait. If one is written after all, its leader asks for the review.
    Followers,
}

impl PendingImage {
    /// Has the partitions of brokers that have changed reviewed, as many as fit in this step at once.
    pub fn review_brokers(&mut self, brokers: &[NodeId]) {
        let places = brokers.iter().flat_map(|&broker| self.index.places_of(broker));
        self.review_disks(&Vec::from_iter(places));
    }

    pub fn review_disks(&mut self, places: &[Place]) {
        places.iter().for_each(|&place| self.enqueue(place));
        self.review_slice(true);
    }

    /// Finds what an earlier controller has left in its backlog.
    pub fn inherit_backlog(&mut self) {
        let places = self.index.occupied_disks().filter(|(_, disk)| disk.in_sync > 0);
        let unhealthy = places.map(|it| it.0).filter(|&it| !self.is_fit(it));
        Vec::from_iter(unhealthy).into_iter().for_each(|place| self.enqueue(place));
    }

    /// Reviews a partition now if the step has room for it. Returns whether it has.
    pub fn review_soon(&mut self, id: PartitionId) -> bool {
        let has_room = self.has_room();
        if has_room {
            self.review_one(id);
        } else {
            let urgency = self.urgency(id, self.internal_topics()).unwrap_or(Urgency::Electing);
            self.backlog.urgent.insert((urgency, id));
        }
        has_room
    }

    /// Whether these disks can be attached now. If many of their replicas are still trusted too far, that
    /// trust is withdrawn in slices first. No replica stops being a holder by that, so a comparison waits
    /// for the same disks as before.
    pub fn prepare_to_attach(&mut self, disks: &[(Place, Reopening)]) -> bool {
        let is_unused = |it: &&(Place, _)| !self.disk_state(it.0).is_some_and(DiskState::is_in_use);
        let ahead = disks.iter().filter(is_unused).map(|&(place, verdict)| match verdict {
            Reopening::Lossy => (place, Reopening::Unclean),
            _ => (place, verdict),
        });
        let ahead = Vec::from_iter(ahead);
        let left: usize = ahead.iter().map(|&(place, by)| self.count_lowered(place, by)).sum();
        let is_under_way = |it: &(Place, _)| self.backlog.reopening.contains_key(&it.0);
        let most = if ahead.iter().any(is_under_way) { 0 } else { self.settings.slice_partitions };
        for &(place, verdict) in &ahead {
            if left <= most {
                self.backlog.reopening.remove(&place);
            } else if self.backlog.reopening.insert(place, verdict) != Some(verdict) {
                self.enqueue(place);
            }
        }
        left <= most
    }

    /// For how many of a disk's replicas [`lowers`] holds, some counted twice.
    pub fn count_lowered(&self, place: Place, verdict: Reopening) -> usize {
        let disk = self.index.disk(place);
        disk.in_sync
            + disk.in_evidence
            + if verdict == Reopening::Intact { 0 } else { disk.eligible }
    }

    pub fn has_backlog(&self) -> bool {
        self.has_slice_due(true)
    }

    /// Whether the next slice would have anything to do. Idle partitions wait unless `takes_idle`.
    pub fn has_slice_due(&self, takes_idle: bool) -> bool {
        self.backlog.urgent.first().is_some_and(|it| takes_idle || it.0 < Urgency::Electing)
            || takes_idle && !self.backlog.sweeps.is_empty()
    }

    pub fn is_replacing_leaders(&self) -> bool {
        self.backlog.sweeps.keys().next().is_some_and(|it| it.0 == Sweep::Leaders)
    }

    /// Whether the metadata may still list a former process of this broker as a leader.
    pub fn may_lead_as_before(&self, broker: NodeId) -> bool {
        self.has_backlog()
            && self.index.broker(broker).leaders > 0
            && self.broker(broker).disks.values().any(|it| it.state == DiskState::Absent)
    }

    /// Uses the rest of the step's slice.
    pub fn work_off_backlog(&mut self, takes_idle: bool) {
        self.reporter.begin_slice(self.now, self.has_backlog());
        self.review_slice(takes_idle);
        self.reporter.end_slice(self.now, self.has_backlog());
        self.backlog.looks_in_step = 0;
        if !self.has_backlog() {
            self.backlog.reopening.clear();
        }
    }

    fn review_slice(&mut self, takes_idle: bool) {
        while self.has_room() && self.has_slice_due(takes_idle) {
            let urgent = self.backlog.urgent.pop_first().map(|(_, id)| id);
            if let Some(id) = urgent.or_else(|| self.sweep_on()) {
                self.review_one(id);
            }
        }
    }

    fn has_room(&self) -> bool {
        self.backlog.looks_in_step < self.settings.slice_partitions * LOOKS_PER_REVIEW
    }

    fn review_one(&mut self, id: PartitionId) {
        self.backlog.looks_in_step += LOOKS_PER_REVIEW;
        let Some(partition) = self.cluster.partition(id) else { return };
        let verdict = |it: &Replica| Some((it.id, *self.backlog.reopening.get(&place(it))?));
        let reopened = Vec::from_iter(partition.replicas.iter().filter_map(verdict));
        self.revise(id, |partition, _| {
            reopened.into_iter().for_each(|(id, verdict)| rules::reopen(partition, id, verdict));
        });
    }

    /// Takes the first sweep a few partitions further, and stops at one that needs a review.
    fn sweep_on(&mut self) -> Option<PartitionId> {
        let (key @ (sweep, disk), mut after) = self.backlog.sweeps.pop_first()?;
        let rest = self.index.disk(disk).partitions.range((after, Bound::Unbounded));
        let (mut due, mut looks) = (None, 0);
        for &id in rest.take(LOOKS_PER_REVIEW) {
            (after, looks) = (Bound::Excluded(id), looks + 1);
            let partition = self.partition(id);
            let is_due = match sweep {
                Sweep::Leaders => !self.has_healthy_leader(partition),
                Sweep::Followers => self.may_change_for(partition, disk),
            };
            if is_due {
                due = Some(id);
                break;
            }
        }
        self.backlog.looks_in_step += looks;
        self.backlog.sweeps.extend((looks > 0).then_some((key, after)));
        due
    }

    /// Whether the rules may have something to say about the partition's replicas on this disk. Nothing
    /// outside the ISR can displace a healthy leader that reaches everybody.
    fn may_change_for(&self, partition: &Partition, disk: Place) -> bool {
        let verdict = self.backlog.reopening.get(&disk).copied().unwrap_or(Reopening::Intact);
        partition.replicas.iter().any(|it| place(it) == disk && lowers(verdict, partition, it))
            || partition.moving.is_some()
            || !self.unreachable.is_empty()
            || !self.has_healthy_leader(partition)
    }

    fn enqueue(&mut self, disk: Place) {
        let (partitions, internal) = (&self.index.disk(disk).partitions, self.internal_topics());
        let urgent = partitions.iter().filter_map(|&id| Some((self.urgency(id, internal)?, id)));
        self.backlog.urgent.extend(Vec::from_iter(urgent));
        let sweeps = [Sweep::Leaders, Sweep::Followers].map(|it| ((it, disk), Bound::Unbounded));
        self.backlog.sweeps.extend(sweeps);
    }

    /// `None` if it is idle.
    fn urgency(&self, id: PartitionId, internal: [Option<TopicId>; 2]) -> Option<Urgency> {
        let busy = || self.index.size(id).bytes_per_second.checked_ilog2().map(Reverse);
        if internal.contains(&Some(id.topic)) {
            Some(Urgency::Internal)
        } else {
            busy().map(Urgency::Busy)
        }
    }

    fn internal_topics(&self) -> [Option<TopicId>; 2] {
        [Topic::GROUPS, Topic::TRANSACTIONS].map(|it| Some(self.cluster.topic_named(it)?.id))
    }

    fn has_healthy_leader(&self, partition: &Partition) -> bool {
        partition.leading_replica().is_some_and(|it| self.is_fit(place(it)))
    }
}

/// Whether a verdict on its disk that keeps holders takes any trust from the replica.
fn lowers(verdict: Reopening, partition: &Partition, replica: &Replica) -> bool {
    replica.state == ReplicaState::InSync
        || (replica.state == ReplicaState::Eligible && verdict != Reopening::Intact)
        || rules::rests_on_its_session(partition, replica)
}
