//! Finds a new disk for a replica, and starts moves within the concurrency limits of each disk and
//! broker.

use std::cell::Cell;
use std::collections::BTreeSet;

use hawser_model::metadata::{MoveReason, Partition, Replica, ReplicaState};
use hawser_model::{Map, NodeId, PartitionId};
use hawser_protocol::peer::admin::{Place, Plan, PlannedMove};

use super::index::place;
use super::pending::PendingImage;
use super::placement::{FILLING_PERCENT, healthy_disks, most_peers, peer_limit};
use super::racks::in_rack_of;
use crate::rules;

/// The concurrency limits are counted in slots, one for each so many bytes of a replica. Beginning and
/// ending a move takes a while whatever its size, so only many small ones together keep a disk busy. They
/// also share their sources' passes over the journal.
const BYTES_PER_SLOT: u64 = 4 << 20;
/// No replica takes more slots than this.
const SLOTS_PER_MOVE: u32 = 256;
/// Beside the peers of a partition's other replicas, this many of the emptiest brokers are tried.
const LIGHT_BROKERS_CONSIDERED: usize = 16;
/// A move leaves a twentieth of a disk free, or this much if that is less.
const RESERVE_BYTES: u64 = 1 << 30;

pub struct Mover<'a> {
    pub pending: &'a mut PendingImage,
    slots_per_disk: u32,
    slots_per_broker: u32,
    peer_limit: Option<usize>,
    disks: Map<Place, DiskTraffic>,
    broker_slots: Map<NodeId, u32>,
    /// The brokers that have healthy disks, and how many.
    disk_counts: Map<NodeId, u64>,
    light_brokers: Vec<NodeId>,
    pub started: Vec<PartitionId>,
    /// Whether the concurrency limits have prevented any move.
    was_held_up: Cell<bool>,
}

#[derive(Clone, Copy, Default)]
struct DiskTraffic {
    slots: u32,
    arriving_bytes: u64,
    leaving_bytes: u64,
}

/// Why a move cannot start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// Every suitable disk is already filling as many replicas as it may.
    Busy,
    /// No disk is suitable.
    Nowhere,
}

/// Which moves in progress count against the concurrency limits for a new one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Queue {
    /// None do, because an operator asked for this move, or it is only a forecast.
    Unlimited,
    /// All do except those for balance and for rack spread, which are less urgent.
    Urgent,
    /// All do.
    Background,
}

impl<'a> Mover<'a> {
    pub fn new(pending: &'a mut PendingImage, queue: Queue) -> Self {
        let settings = pending.settings();
        let disks = |broker| healthy_disks(pending, broker).count() as u64;
        let counts = pending.cluster().brokers().map(|broker| (broker.id, disks(broker)));
        let disk_counts: Map<_, _> = counts.filter(|&(_, disks)| disks > 0).collect();
        let level = |(&id, disks): (&NodeId, &u64)| (pending.index().broker(id).load / disks, id);
        let mut brokers: Vec<_> = disk_counts.iter().map(level).collect();
        brokers.sort();
        let slots = |moves: u32| match queue {
            Queue::Unlimited => u32::MAX,
            Queue::Urgent | Queue::Background => moves.saturating_mul(SLOTS_PER_MOVE),
        };
        let mut mover = Self {
            slots_per_disk: slots(settings.moves_per_disk),
            slots_per_broker: slots(settings.moves_per_broker),
            peer_limit: peer_limit(settings.copyset_peers, brokers.len()),
            disks: Map::default(),
            broker_slots: Map::default(),
            light_brokers: brokers.iter().take(LIGHT_BROKERS_CONSIDERED).map(|it| it.1).collect(),
            disk_counts,
            started: Vec::new(),
            was_held_up: Cell::new(false),
            pending,
        };
        for id in mover.pending.index().moving.clone() {
            let plan = describe_move(mover.pending, id).expect("it is moving");
            // A move of an offline partition copies nothing, so it takes no slots.
            let takes_slots = mover.pending.partition(id).leader.is_some()
                && (queue == Queue::Background
                    || !matches!(plan.reason, MoveReason::Balance | MoveReason::Spread));
            mover.book(&plan, takes_slots);
        }
        mover
    }

    /// Whether it has started a move, or would have but for the limits.
    pub fn has_been_busy(&self) -> bool {
        self.was_held_up.get() || !self.started.is_empty()
    }

    fn book(&mut self, plan: &PlannedMove, takes_slots: bool) {
        let slots = plan.bytes.div_ceil(BYTES_PER_SLOT).clamp(1, SLOTS_PER_MOVE.into()) as u32;
        let slots = if takes_slots { slots } else { 0 };
        for place in &plan.joining {
            let disk = self.disks.entry(*place).or_default();
            disk.slots += slots;
            disk.arriving_bytes += plan.bytes;
            *self.broker_slots.entry(place.broker).or_default() += slots;
        }
        for place in &plan.leaving {
            self.disks.entry(*place).or_default().leaving_bytes += plan.bytes;
        }
    }

    /// Gives a partition a target on these disks. A replica that is on one of them already stays.
    pub fn start(&mut self, id: PartitionId, places: &[Place], reason: MoveReason) {
        let (partition, mut replica_id) =
            (self.pending.partition(id), self.pending.cluster().next_replica());
        let joining_before = describe_move(self.pending, id).map(|plan| plan.joining);
        let replica = |&at: &Place| {
            partition.replicas.iter().copied().find(|it| place(it) == at).unwrap_or_else(|| {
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
        if let Some(mut plan) = describe_move(self.pending, id) {
            if let Some(before) = joining_before {
                plan.joining.retain(|place| !before.contains(place));
                plan.leaving.clear();
            }
            self.book(&plan, true);
        }
        self.started.push(id);
    }

    /// Moves one replica of a partition that is not moving already, to relieve its disk.
    pub fn move_replica(&mut self, id: PartitionId, from: Place, to: Place) {
        let mut places = target_places(self.pending.partition(id));
        places.iter_mut().filter(|place| **place == from).for_each(|place| *place = to);
        self.start(id, &places, MoveReason::Balance);
    }

    /// Chooses the disk for a replica that joins those on the `staying` brokers, perhaps in place
    /// of the one on `leaving`.
    pub fn find_target(
        &self,
        id: PartitionId,
        staying: &[NodeId],
        leaving: Option<Place>,
        suits: impl Fn(Place) -> bool,
    ) -> Result<Place, Obstacle> {
        let suits = |it: Place| {
            Some(it) != leaving
                && !staying.contains(&it.broker)
                && !is_cut_off(self.pending, id, it.broker)
                && suits(it)
        };
        let is_fit = |it: Place| self.pending.is_fit(it) && !self.pending.notes().is_draining(it);
        let mut replicas = self.pending.partition(id).replicas.iter().map(place);
        if let Some(former) = replicas.find(|&it| suits(it) && is_fit(it)) {
            return Ok(former);
        }
        // Staying on the broker keeps the racks, the copysets and an operator's choice.
        match leaving.map(|leaving| self.find_disk(id, leaving.broker, suits)) {
            None | Some(Err(Obstacle::Nowhere)) => self.find_broker(id, staying, suits),
            Some(found) => found,
        }
    }

    /// Like [`Self::find_target`], for a replica whose broker has other disks. Those alone would have to
    /// write all that the lost one held, so it goes to the disk with the least on its way, wherever
    /// the racks and the peers allow.
    pub fn find_widely(
        &self,
        id: PartitionId,
        staying: &[NodeId],
        leaving: Place,
    ) -> Result<Place, Obstacle> {
        let (pending, cluster) = (&*self.pending, self.pending.cluster());
        let peers_of = |broker| &pending.index().broker(broker).peers;
        let is_as_good = |&broker: &NodeId| {
            !staying.contains(&broker)
                && in_rack_of(cluster, broker, staying)
                    <= in_rack_of(cluster, leaving.broker, staying)
                && self.peer_limit.is_none_or(|limit| {
                    let has_room = |it| peers_of(it).len() < most_peers(limit);
                    staying.iter().all(|&it| {
                        peers_of(broker).contains_key(&it) || has_room(it) && has_room(broker)
                    })
                })
                && !is_cut_off(pending, id, broker)
        };
        let peers = staying.iter().flat_map(|&it| peers_of(it).keys());
        let brokers = BTreeSet::from_iter(peers.chain(&self.light_brokers).copied());
        let disks = brokers.into_iter().filter(is_as_good).filter_map(|it| cluster.broker(it));
        let disks = disks
            .flat_map(|it| healthy_disks(pending, it))
            .filter(|&it| self.has_free_space(id, it));
        let best = disks.min_by_key(|&it| {
            let is_filling = self.projected_percent(it, 0) >= FILLING_PERCENT;
            (is_filling, self.is_busy(it), self.traffic(it).slots, pending.index().disk(it).load)
        });
        match best {
            Some(disk) if self.is_busy(disk) => Err(Obstacle::Busy),
            Some(disk) => Ok(disk),
            None => self.find_target(id, staying, Some(leaving), |_| true),
        }
    }

    fn find_broker(
        &self,
        id: PartitionId,
        staying: &[NodeId],
        suits: impl Fn(Place) -> bool + Copy,
    ) -> Result<Place, Obstacle> {
        let peers = staying.iter().flat_map(|&node| self.pending.index().broker(node).peers.keys());
        self.find_among(id, peers.chain(&self.light_brokers).copied(), staying, suits)
    }

    /// The best disk on any of `brokers` for a replica that joins those `staying`.
    pub fn find_among(
        &self,
        id: PartitionId,
        brokers: impl Iterator<Item = NodeId>,
        staying: &[NodeId],
        suits: impl Fn(Place) -> bool + Copy,
    ) -> Result<Place, Obstacle> {
        let rank = |broker: NodeId| {
            let level = self.pending.index().broker(broker).load / self.disk_counts.get(&broker)?;
            let fit = (
                in_rack_of(self.pending.cluster(), broker, staying),
                self.is_crowding(broker, staying),
            );
            Some((fit, level, broker))
        };
        let others = brokers.filter(|broker| !staying.contains(broker));
        let mut ranked: Vec<_> = others.filter_map(rank).collect();
        ranked.sort();
        ranked.dedup();
        // It is better to wait for a broker that fits than to take a free one that does not.
        for equally_fit in ranked.chunk_by(|a, b| a.0 == b.0) {
            let offers = equally_fit.iter().map(|&(.., broker)| self.find_disk(id, broker, suits));
            let mut offers = offers.filter(|offer| *offer != Err(Obstacle::Nowhere)).peekable();
            if offers.peek().is_some() {
                return offers.find(Result::is_ok).unwrap_or(Err(Obstacle::Busy));
            }
        }
        Err(Obstacle::Nowhere)
    }

    /// Whether `broker` already shares partitions with enough other brokers, and with none of
    /// `others`.
    fn is_crowding(&self, broker: NodeId, others: &[NodeId]) -> bool {
        let peers = &self.pending.index().broker(broker).peers;
        self.peer_limit.is_some_and(|limit| peers.len() >= limit)
            && !others.iter().any(|other| peers.contains_key(other))
    }

    /// The least loaded of a broker's disks that can take a replica of the partition now.
    pub fn find_disk(
        &self,
        id: PartitionId,
        broker: NodeId,
        suits: impl Fn(Place) -> bool,
    ) -> Result<Place, Obstacle> {
        let broker = self.pending.cluster().broker(broker).ok_or(Obstacle::Nowhere)?;
        let disks = healthy_disks(self.pending, broker)
            .filter(|&it| suits(it) && self.has_free_space(id, it));
        match disks.min_by_key(|&it| (self.is_busy(it), self.pending.index().disk(it).load)) {
            Some(disk) if self.is_busy(disk) => {
                self.was_held_up.set(true);
                Err(Obstacle::Busy)
            }
            disk => disk.ok_or(Obstacle::Nowhere),
        }
    }

    pub fn is_busy(&self, place: Place) -> bool {
        self.traffic(place).slots >= self.slots_per_disk
            || self.broker_slots.get(&place.broker).is_some_and(|&it| it >= self.slots_per_broker)
    }

    pub fn has_free_space(&self, id: PartitionId, place: Place) -> bool {
        self.pending.space(place).filter(|space| space.total_bytes > 0).is_none_or(|space| {
            let needed = self.pending.index().size(id).bytes + self.traffic(place).arriving_bytes;
            space.free_bytes >= needed + RESERVE_BYTES.min(space.total_bytes / 20)
        })
    }

    /// How full a disk will be once the moves under way are done and it has taken `more_bytes`.
    pub fn projected_percent(&self, place: Place, more_bytes: u64) -> u64 {
        let DiskTraffic { arriving_bytes, leaving_bytes, .. } = self.traffic(place);
        self.pending.space(place).filter(|space| space.total_bytes > 0).map_or(0, |space| {
            let used = space.total_bytes.saturating_sub(space.free_bytes);
            let projected = (used + arriving_bytes + more_bytes).saturating_sub(leaving_bytes);
            projected / space.total_bytes.div_ceil(100)
        })
    }

    fn traffic(&self, place: Place) -> DiskTraffic {
        self.disks.get(&place).copied().unwrap_or_default()
    }
}

pub fn target_places(partition: &Partition) -> Vec<Place> {
    rules::target(partition).iter().map(place).collect()
}

/// Whether the broker is known to reach none of the partition's in-sync replicas.
pub fn is_cut_off(pending: &PendingImage, id: PartitionId, broker: NodeId) -> bool {
    let mut in_sync = pending.partition(id).in_sync().peekable();
    in_sync.peek().is_some() && in_sync.all(|it| !pending.are_linked(it.node, broker))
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
