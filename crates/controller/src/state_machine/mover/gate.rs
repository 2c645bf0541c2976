//! Judges the disks that a move would fill, by their health, links, racks and space.
//!
//! # Invariant
//!
//! No move takes a disk past the [ceiling](headroom_bytes), unless its partition is down to one copy, and
//! none takes the reserve. A disk whose space is not known has none.
//!
//! A copy that is in sync is given up only for one on a fit disk that reaches the others, and in as good a
//! rack. A partition that is short of copies takes a lesser disk if there is no better. An operator may choose
//! the racks, and a broker that is down.

use std::collections::BTreeSet;

use hawser_model::metadata::{MoveReason, Partition, Replica, ReplicaState};
use hawser_model::{NodeId, PartitionId};
use hawser_protocol::peer::admin::Place;
use hawser_storage::fs::Space;

use super::{Mover, Queue, Urgency, staying_brokers, target_places};
use crate::rules::Health;
use crate::state_machine::index::place;
use crate::state_machine::pending::PendingImage;
use crate::state_machine::placement::{FILLING_PERCENT, listed_disks};
use crate::state_machine::racks::{in_rack_of, most_in_one_rack};

/// Even a last copy leaves a twentieth of a disk free, or this much if that is less.
const RESERVE_BYTES: u64 = 1 << 30;
/// Live writes and the journal's waste are given one byte for each so many of a disk's replicas.
const HELD_BYTES_PER_SPARE_ONE: u64 = 4;

/// Why a move cannot start. Of several, the last tells an operator the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// No disk is healthy, not slow, not being drained, and on a broker without a replica.
    Nowhere,
    /// The disk keeps failing, or has fallen behind.
    Untrusted,
    /// The broker cannot reach one that has a replica.
    CutOff,
    /// Two copies would share a rack.
    Crowding,
    NoSpace,
    /// This broker would keep the copies in as many racks, but cannot take one just now.
    AwaitsRack(NodeId),
    /// The disk has yet to report its space to this controller.
    Unreported,
    /// Every suitable disk is already filling as many replicas as it may.
    Busy,
}

/// A replica that needs a disk.
pub struct Vacancy {
    pub id: PartitionId,
    /// The one that it replaces.
    pub leaving: Option<Place>,
    pub reason: MoveReason,
    pub(super) staying: Vec<NodeId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standard {
    Usual,
    /// What will do if no disk meets the usual one.
    LastResort,
}

impl Obstacle {
    /// Whether it is expected to go by itself.
    pub fn passes(self) -> bool {
        matches!(self, Self::AwaitsRack(_) | Self::Unreported | Self::Busy)
    }

    /// Completes "the replica".
    pub fn describe(self) -> String {
        let nowhere = |why: &str| format!("has nowhere to go{why}");
        match self {
            Self::Nowhere => nowhere("; add or undrain a disk or broker"),
            Self::Untrusted => nowhere(" but disks that keep failing or falling behind"),
            Self::CutOff => nowhere(" but brokers that cannot reach its other replicas"),
            Self::Crowding => nowhere(" but a rack that has another; add a disk to its own rack"),
            Self::NoSpace => nowhere(&format!(
                ", since it would fill a disk beyond {FILLING_PERCENT}%; free some space, or add a \
                 disk or broker"
            )),
            Self::AwaitsRack(broker) => format!(
                "waits for broker {broker} to work again, so that it shares no rack with another"
            ),
            Self::Unreported => "waits for the disks to report their free space".to_owned(),
            Self::Busy => "waits its turn to be rebuilt".to_owned(),
        }
    }
}

impl Vacancy {
    pub fn new(
        pending: &PendingImage,
        id: PartitionId,
        leaving: Option<Place>,
        reason: MoveReason,
    ) -> Self {
        let places = target_places(pending.partition(id));
        let staying = places.iter().filter(|it| Some(**it) != leaving).map(|it| it.broker);
        Self { id, leaving, reason, staying: staying.collect() }
    }

    /// For one more replica beside those on `staying`.
    pub fn beside(id: PartitionId, staying: Vec<NodeId>, reason: MoveReason) -> Self {
        Self { id, leaving: None, reason, staying }
    }
}

impl Mover<'_> {
    /// The check of [`Mover::start`].
    pub(super) fn admit_target(
        &self,
        id: PartitionId,
        places: &[Place],
        reason: MoveReason,
    ) -> Result<(), Obstacle> {
        let (pending, partition) = (&*self.pending, self.pending.partition(id));
        let is_new = |at: &&Place| partition.replicas.iter().all(|it| place(it) != **at);
        for &to in places.iter().filter(is_new) {
            let vacancy = Vacancy::beside(id, staying_brokers(places, to), reason);
            match reason {
                MoveReason::Requested => self.admit_requested(id, to),
                _ => self.admit(&vacancy, to, Standard::LastResort),
            }?;
        }
        let in_one_rack = |places: &[Place]| {
            most_in_one_rack(pending.cluster(), &Vec::from_iter(places.iter().map(|it| it.broker)))
        };
        let is_crowding = matches!(reason, MoveReason::Balance | MoveReason::Spread)
            && in_one_rack(places) > in_one_rack(&target_places(partition)).max(1);
        if is_crowding { Err(Obstacle::Crowding) } else { Ok(()) }
    }

    /// Whether an operator may put a new replica on this disk. If its broker runs, the report of its space
    /// is on its way, and the move is judged by that as it goes on.
    pub fn admit_requested(&self, id: PartitionId, to: Place) -> Result<(), Obstacle> {
        let pending = &*self.pending;
        if pending.health(to) == Health::Gone || pending.notes().is_draining(to) {
            return Err(Obstacle::Nowhere);
        }
        match self.admit_bytes(id, to, Standard::LastResort) {
            Err(Obstacle::Unreported)
                if pending.cluster().is_up(to.broker) || pending.index().size(id).bytes == 0 =>
            {
                Ok(())
            }
            verdict => verdict,
        }
    }

    /// Whether the controller may choose this disk, whatever its slots and its rack.
    pub(super) fn admit(
        &self,
        vacancy: &Vacancy,
        to: Place,
        standard: Standard,
    ) -> Result<(), Obstacle> {
        self.admit_disk(vacancy, to, standard)?;
        match self.admit_bytes(vacancy.id, to, standard) {
            // Its broker runs, so the operator need not ask again.
            Err(Obstacle::Unreported) if self.queue == Queue::Unlimited => Ok(()),
            verdict => verdict,
        }
    }

    /// The part of [`Self::admit`] that holds for a disk that has the replica already.
    pub(super) fn admit_disk(
        &self,
        vacancy: &Vacancy,
        to: Place,
        standard: Standard,
    ) -> Result<(), Obstacle> {
        let (pending, partition) = (&*self.pending, self.pending.partition(vacancy.id));
        let is_on_trial = pending.moves.trials.get(&to) == Some(&vacancy.id);
        if Some(to) == vacancy.leaving
            || vacancy.staying.contains(&to.broker)
            || pending.notes().is_draining(to)
            || !(pending.is_fit(to) || is_on_trial)
        {
            return Err(Obstacle::Nowhere);
        }
        let must_go = standard == Standard::LastResort
            && !matches!(vacancy.reason, MoveReason::Balance | MoveReason::Spread);
        let is_needy = must_go && partition.is_under_replicated();
        if pending.moves.relapsing.contains(&to) && !is_needy
            || pending.is_doubted(to) && !must_go && !is_on_trial
        {
            return Err(Obstacle::Untrusted);
        }
        let is_reached = |it: &Replica| pending.are_linked(it.node, to.broker);
        let is_needed = |it: &&Replica| {
            vacancy.staying.contains(&it.node)
                && (it.state == ReplicaState::InSync || partition.is_newcomer(it.id))
        };
        let reaches_all = partition.replicas.iter().filter(is_needed).all(is_reached)
            && (partition.leader.is_none() || partition.in_sync().any(is_reached));
        match reaches_all || is_needy && reaches_leader(pending, partition, to.broker) {
            true => Ok(()),
            false => Err(Obstacle::CutOff),
        }
    }

    fn admit_bytes(&self, id: PartitionId, to: Place, standard: Standard) -> Result<(), Obstacle> {
        let (pending, bytes) = (&*self.pending, self.pending.index().size(id).bytes);
        let space =
            pending.space(to).filter(|it| it.total_bytes > 0).ok_or(Obstacle::Unreported)?;
        let spare_bytes = match standard == Standard::LastResort && has_last_copy(pending, id) {
            true => reserve_bytes(space),
            false => headroom_bytes(space, pending.index().disk(to).bytes + bytes),
        };
        let fits = space.free_bytes >= bytes + self.traffic(to).arriving_bytes + spare_bytes;
        if fits { Ok(()) } else { Err(Obstacle::NoSpace) }
    }

    /// Whether the replica may go to this broker's rack. A repair takes any rack, since a copy there is
    /// better than none. A drain takes a worse one only if no broker in as good a one is left to wait for.
    pub(super) fn admit_rack(&self, vacancy: &Vacancy, broker: NodeId) -> Result<(), Obstacle> {
        let (pending, partition) = (&*self.pending, self.pending.partition(vacancy.id));
        let Some(leaving) = vacancy.leaving else { return Ok(()) };
        let crowding = |it| in_rack_of(pending.cluster(), it, &vacancy.staying);
        if crowding(broker) <= crowding(leaving.broker) {
            return Ok(());
        }
        match vacancy.reason {
            MoveReason::Balance | MoveReason::Spread => Err(Obstacle::Crowding),
            MoveReason::Drain if !partition.is_under_replicated() => {
                let is_awaited = |it: &Place| {
                    pending.health(*it) != Health::Gone && !pending.moves.given_up.contains(it)
                };
                let better = pending.cluster().brokers().filter(|it| {
                    !vacancy.staying.contains(&it.id) && crowding(it.id) < crowding(broker)
                });
                let disks = better.flat_map(|it| listed_disks(pending, it)).filter(is_awaited);
                let obstacles = disks.map(|it| match pending.is_fit(it) {
                    true => Obstacle::Crowding,
                    false => Obstacle::AwaitsRack(it.broker),
                });
                BTreeSet::from_iter(obstacles).pop_last().map_or(Ok(()), Err)
            }
            _ => Ok(()),
        }
    }
}

/// True also if there is no leader.
pub fn reaches_leader(pending: &PendingImage, partition: &Partition, broker: NodeId) -> bool {
    partition.leading_replica().is_none_or(|it| pending.are_linked(it.node, broker))
}

/// Whether a new replica of the partition must give its space back. That is so once half of what a move
/// leaves free is gone, so that a move which just fitted is not called off for the next write.
pub fn is_overfilled(pending: &PendingImage, id: PartitionId, disk: Place) -> bool {
    pending.space(disk).filter(|it| it.total_bytes > 0).is_some_and(|space| {
        let spare_bytes = match has_last_copy(pending, id) {
            true => reserve_bytes(space),
            false => headroom_bytes(space, pending.index().disk(disk).bytes),
        };
        let at_best = space.total_bytes.saturating_sub(pending.index().size(id).bytes);
        space.free_bytes.min(at_best) < spare_bytes / 2
    })
}

fn has_last_copy(pending: &PendingImage, id: PartitionId) -> bool {
    Urgency::of(pending.partition(id), MoveReason::Repair) == Urgency::LastCopy
}

fn reserve_bytes(space: Space) -> u64 {
    RESERVE_BYTES.min(space.total_bytes / 20)
}

/// What a move leaves free on a disk whose replicas will have `held_bytes`. The ceiling is where a disk
/// counts as filling. It is higher on a file system that is mostly another program's, where the replicas
/// are too small to need so much.
fn headroom_bytes(space: Space, held_bytes: u64) -> u64 {
    let above_ceiling = space.total_bytes / 100 * (100 - FILLING_PERCENT);
    above_ceiling.min(held_bytes / HELD_BYTES_PER_SPARE_ONE).max(reserve_bytes(space))
}
