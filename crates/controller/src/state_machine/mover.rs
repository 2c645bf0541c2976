//! Starts moves. Repair, drains, relief, rack spread, the balancer and the operator only propose them.
//!
//! # Invariant
//!
//! Every move is started by [`Mover::start`], and each disk that it fills has passed the [`gate`].
//!
//! A move holds slots only for replicas that it can fill now, and only against moves that are no more
//! [urgent](Urgency) than itself. So a move that waits holds up no other, and a partition that is short of
//! copies waits only for those that are as short.

mod gate;
mod search;

use std::cell::Cell;
use std::cmp::Reverse;

use hawser_model::metadata::{MoveReason, Partition, Replica, ReplicaState};
use hawser_model::{Map, NodeId, PartitionId};
use hawser_protocol::peer::admin::{Place, Plan, PlannedMove};

pub use self::gate::{Obstacle, Vacancy, is_overfilled, reaches_leader};
use super::index::place;
use super::pending::PendingImage;
use super::placement::{healthy_disks, peer_limit};
use crate::rules;

/// The concurrency limits are counted in slots, one for each so many bytes of a replica. Beginning and
/// ending a move takes a while whatever its size, so only many small ones together keep a disk busy. They
/// also share their sources' passes over the journal.
const BYTES_PER_SLOT: u64 = 4 << 20;
/// No replica takes more slots than this.
const SLOTS_PER_MOVE: u32 = 256;
/// Beside the peers of a partition's other replicas, this many of the least loaded brokers are tried, and
/// as many of those with the most free space.
const LIGHT_BROKERS_CONSIDERED: usize = 16;

pub struct Mover<'a> {
    pub pending: &'a mut PendingImage,
    queue: Queue,
    peer_limit: Option<usize>,
    disks: Map<Place, DiskTraffic>,
    broker_slots: Map<NodeId, Slots>,
    /// The brokers that have healthy disks, and how many.
    disk_counts: Map<NodeId, u64>,
    light_brokers: Vec<NodeId>,
    pub started: Vec<PartitionId>,
    /// Whether the concurrency limits have prevented any move.
    was_held_up: Cell<bool>,
}

#[derive(Clone, Copy, Default)]
struct DiskTraffic {
    slots: Slots,
    arriving_bytes: u64,
    leaving_bytes: u64,
}

/// The slots that are held against a move of each urgency.
#[derive(Clone, Copy, Default)]
struct Slots([u32; Urgency::Background as usize + 1]);

/// The most urgent comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// The partition is short of copies, and has no more than one.
    LastCopy,
    Short,
    /// It has all its copies, but one must leave its disk.
    Evacuation,
    Background,
}

/// Whether the concurrency limits apply.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Queue {
    /// They do not, because an operator asked for this move, or it is only a forecast.
    Unlimited,
    /// The controller starts these moves unasked.
    Background,
}

impl Urgency {
    fn of(partition: &Partition, reason: MoveReason) -> Self {
        let in_sync = rules::brokers_in_sync(partition.replicas.iter());
        match reason {
            MoveReason::Balance | MoveReason::Spread => Self::Background,
            _ if !partition.is_under_replicated() => Self::Evacuation,
            _ if in_sync > 1 => Self::Short,
            _ => Self::LastCopy,
        }
    }
}

impl Slots {
    fn hold(&mut self, urgency: Urgency, slots: u32) {
        self.0[urgency as usize..].iter_mut().for_each(|it| *it += slots);
    }

    fn against(self, urgency: Urgency) -> u32 {
        self.0[urgency as usize]
    }
}

impl<'a> Mover<'a> {
    pub fn new(pending: &'a mut PendingImage, queue: Queue) -> Self {
        let disks = |broker| healthy_disks(pending, broker).count() as u64;
        let counts = pending.cluster().brokers().map(|broker| (broker.id, disks(broker)));
        let disk_counts: Map<_, _> = counts.filter(|&(_, disks)| disks > 0).collect();
        let mut mover = Self {
            queue,
            peer_limit: peer_limit(pending.settings().copyset_peers, disk_counts.len()),
            disks: Map::default(),
            broker_slots: Map::default(),
            light_brokers: light_brokers(pending, &disk_counts),
            disk_counts,
            started: Vec::new(),
            was_held_up: Cell::new(false),
            pending,
        };
        mover.pending.index().moving.clone().into_iter().for_each(|id| mover.book(id, None));
        // These may be counted twice for a moment. That delays a move, but must refuse none.
        for it in mover.pending.recent_transfers().filter(|_| queue != Queue::Unlimited) {
            let disk = mover.disks.entry(it.place).or_default();
            *if it.has_arrived { &mut disk.arriving_bytes } else { &mut disk.leaving_bytes } +=
                it.bytes;
        }
        mover
    }

    /// Whether it has started a move, or would have but for the limits.
    pub fn has_been_busy(&self) -> bool {
        self.was_held_up.get() || !self.started.is_empty()
    }

    /// Counts what the partition's move has yet to do, but for what was counted when it was as `before`.
    fn book(&mut self, id: PartitionId, before: Option<&Partition>) {
        let (pending, partition) = (&*self.pending, self.pending.partition(id));
        let Some(moving) = &partition.moving else { return };
        let (bytes, urgency) =
            (pending.index().size(id).bytes, Urgency::of(partition, moving.reason));
        let slots = bytes.div_ceil(BYTES_PER_SLOT).clamp(1, SLOTS_PER_MOVE.into()) as u32;
        // An operator's moves know no limit, and may be throttled.
        let is_queued = moving.reason != MoveReason::Requested || urgency < Urgency::Evacuation;
        let is_new = |it: &&Replica| before.is_none_or(|before| before.replica(it.id).is_none());
        for replica in unfilled(partition).filter(is_new) {
            let disk = self.disks.entry(place(replica)).or_default();
            disk.arriving_bytes += bytes;
            if is_queued
                && pending.is_fit(place(replica))
                && partition.leader.is_some()
                && reaches_leader(pending, partition, replica.node)
                && !pending.moves.stuck.contains(&replica.id)
            {
                disk.slots.hold(urgency, slots);
                self.broker_slots.entry(replica.node).or_default().hold(urgency, slots);
            }
        }
        if before.is_none_or(|it| it.moving.is_none()) {
            for replica in partition.replicas.iter().filter(|it| !moving.target.contains(&it.id)) {
                self.disks.entry(place(replica)).or_default().leaving_bytes += bytes;
            }
        }
    }

    /// Gives a partition a target on these disks. A replica that is on one of them already stays.
    pub fn start(
        &mut self,
        id: PartitionId,
        places: &[Place],
        reason: MoveReason,
    ) -> Result<(), Obstacle> {
        self.admit_target(id, places, reason)?;
        let (before, mut replica_id) =
            (self.pending.partition(id).clone(), self.pending.cluster().next_replica());
        let replica = |&at: &Place| {
            before.replicas.iter().copied().find(|it| place(it) == at).unwrap_or_else(|| {
                let new = Replica {
                    id: replica_id,
                    node: at.broker,
                    disk: at.disk,
                    state: ReplicaState::Behind,
                };
                replica_id = replica_id.next();
                new
            })
        };
        let target: Vec<_> = places.iter().map(replica).collect();
        self.pending.revise(id, |partition, _| rules::retarget(partition, &target, reason));
        self.book(id, Some(&before));
        self.started.push(id);
        Ok(())
    }

    /// Starts the move that puts a replica on `home`.
    pub fn fill(&mut self, vacancy: &Vacancy, home: Place) -> Result<(), Obstacle> {
        let mut places = target_places(self.pending.partition(vacancy.id));
        match places.iter_mut().find(|it| Some(**it) == vacancy.leaving) {
            Some(slot) => *slot = home,
            None => places.push(home),
        }
        self.start(vacancy.id, &places, vacancy.reason)
    }

    /// Whether the disk is filling as many replicas as a move for balance must wait for.
    pub fn is_busy(&self, place: Place) -> bool {
        self.is_busy_for(Urgency::Background, place)
    }

    fn is_busy_for(&self, urgency: Urgency, place: Place) -> bool {
        let settings = self.pending.settings();
        let is_reached = |slots: Slots, moves: u32| {
            slots.against(urgency) >= moves.saturating_mul(SLOTS_PER_MOVE)
        };
        let of_broker = self.broker_slots.get(&place.broker).copied().unwrap_or_default();
        self.queue != Queue::Unlimited
            && (is_reached(self.traffic(place).slots, settings.moves_per_disk)
                || is_reached(of_broker, settings.moves_per_broker))
    }

    /// How full a disk will be once the moves under way are done and it has taken `more_bytes`.
    pub fn projected_percent(&self, place: Place, more_bytes: u64) -> u64 {
        self.percent_with(place, self.traffic(place).arriving_bytes + more_bytes)
    }

    /// How full a disk will be at least. What is arriving may be in its report already, and a disk that
    /// was relieved for that would be filled again.
    pub fn least_percent(&self, place: Place) -> u64 {
        self.percent_with(place, 0)
    }

    fn percent_with(&self, place: Place, more_bytes: u64) -> u64 {
        self.pending.space(place).filter(|space| space.total_bytes > 0).map_or(0, |space| {
            let used = space.total_bytes.saturating_sub(space.free_bytes);
            let projected = (used + more_bytes).saturating_sub(self.traffic(place).leaving_bytes);
            projected / space.total_bytes.div_ceil(100)
        })
    }

    fn traffic(&self, place: Place) -> DiskTraffic {
        self.disks.get(&place).copied().unwrap_or_default()
    }
}

fn light_brokers(pending: &PendingImage, disk_counts: &Map<NodeId, u64>) -> Vec<NodeId> {
    let mut brokers = Vec::from_iter(disk_counts.keys().copied());
    brokers.sort_by_cached_key(|id| (pending.index().broker(*id).load / disk_counts[id], *id));
    let mut others = brokers.split_off(LIGHT_BROKERS_CONSIDERED.min(brokers.len()));
    others.sort_by_cached_key(|&id| {
        let spaces = healthy_disks(pending, pending.broker(id)).filter_map(|it| pending.space(it));
        Reverse(spaces.map(|it| it.free_bytes).max())
    });
    brokers.extend(others.into_iter().take(LIGHT_BROKERS_CONSIDERED));
    brokers
}

/// The new replicas of the partition's move that have yet to become holders.
pub fn unfilled(partition: &Partition) -> impl Iterator<Item = &Replica> {
    partition.replicas.iter().filter(|it| !it.state.is_holder() && partition.is_newcomer(it.id))
}

pub fn target_places(partition: &Partition) -> Vec<Place> {
    rules::target(partition).iter().map(place).collect()
}

/// The brokers of `places`, except the broker of the disk that is `leaving`.
pub fn staying_brokers(places: &[Place], leaving: Place) -> Vec<NodeId> {
    places.iter().filter(|&&it| it != leaving).map(|it| it.broker).collect()
}

pub fn describe_move(pending: &PendingImage, id: PartitionId) -> Option<PlannedMove> {
    let partition = pending.partition(id);
    let moving = partition.moving.as_ref()?;
    let (staying, leaving): (Vec<&Replica>, Vec<_>) =
        partition.replicas.iter().partition(|replica| moving.target.contains(&replica.id));
    let joining = staying.into_iter().filter(|replica| !moving.original.contains(&replica.id));
    Some(PlannedMove {
        topic: pending.topic_name(id).to_owned(),
        partition: id.index,
        reason: moving.reason,
        leaving: leaving.into_iter().map(place).collect(),
        joining: joining.map(place).collect(),
        bytes: pending.index().size(id).bytes,
    })
}

pub fn plan_of(pending: &PendingImage, partitions: &[PartitionId]) -> Plan {
    let moves = partitions.iter().filter_map(|&id| describe_move(pending, id)).collect();
    Plan { moves, ..Plan::default() }
}

pub fn cancel_move(pending: &mut PendingImage, id: PartitionId) {
    pending.revise(id, |partition, _| {
        if let Some(moving) = &mut partition.moving {
            moving.target = moving.original.clone();
        }
    });
}
