//! Where a topic's new partitions go.
//!
//! Replicas go to different racks where there are enough. Within that, a topic is spread evenly
//! over the brokers, and what does not divide goes to the least loaded. Once a broker shares
//! partitions with as many others as it should, it reuses the *copysets* that it is already part
//! of. A copyset is a set of brokers that hold all the replicas of some partition, and fewer
//! copysets make it less likely that simultaneous failures hit one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::{Broker, DiskState};
use hawser_model::{Map, NodeId};
use hawser_protocol::peer::admin::Place;

use super::pending::PendingImage;
use crate::rules::Health;

/// How many of the least used brokers are looked at, once one in a new rack has been found.
const BROKERS_CONSIDERED: usize = 32;
/// A disk this full takes new replicas only if there is no other.
pub const FILLING_PERCENT: u64 = 85;

/// Places the partitions of one topic.
pub struct Placer {
    peer_limit: Option<usize>,
    ranks: Map<NodeId, Rank>,
    order: BTreeSet<(Rank, NodeId)>,
    /// How many different racks a partition can be given.
    racks: usize,
    /// Each broker's rack as a number, so that comparing two is cheap. A broker without a rack gets
    /// a number of its own.
    rack_of: Map<NodeId, usize>,
    led: Map<NodeId, u32>,
    /// Each broker's disks, ranked when it is first chosen.
    disks: Map<NodeId, Vec<DiskRank>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct DiskRank {
    health: Reverse<Health>,
    is_slow: bool,
    is_filling: bool,
    placed: u32,
    load: u64,
    place: Place,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_unhealthy: bool,
    /// Such a broker comes last, so that no partition starts out with failed disks alone.
    has_only_failed_disks: bool,
    placed: u32,
    load_per_disk: u64,
}

impl Placer {
    pub fn new(pending: &PendingImage) -> Self {
        let rank = |broker: &Broker| {
            let disks = healthy_disks(pending, broker).count() as u64;
            let load_per_disk = pending.index().broker(broker.id).load / disks.max(1);
            let has_only_failed_disks = has_only_failed_disks(pending, broker.id);
            (
                broker.id,
                Rank { is_unhealthy: disks == 0, has_only_failed_disks, placed: 0, load_per_disk },
            )
        };
        let has_disks = |broker: &&Broker| listed_disks(pending, broker).next().is_some();
        let ranks: Map<_, _> = pending.cluster().brokers().filter(has_disks).map(rank).collect();
        let rack_of = number_racks(pending);
        let healthy =
            ranks.iter().filter(|(_, rank)| !rank.is_unhealthy).map(|(id, _)| rack_of[id]);
        Self {
            peer_limit: peer_limit(pending.settings().copyset_peers, ranks.len()),
            order: ranks.iter().map(|(&id, &rank)| (rank, id)).collect(),
            racks: healthy.collect::<BTreeSet<_>>().len(),
            rack_of,
            ranks,
            led: Map::default(),
            disks: Map::default(),
        }
    }

    /// The most replicas that a partition can be given.
    pub fn brokers(&self) -> usize {
        self.order.len()
    }

    /// Chooses the brokers for the next partition. The preferred leader comes first.
    pub fn choose_brokers(&mut self, pending: &PendingImage, replicas: usize) -> Vec<NodeId> {
        let &(_, first) = self.order.first().expect("there are enough brokers");
        let mut chosen = self.choose_set(pending, first, replicas);
        chosen.sort_by_key(|id| {
            let led = self.led.get(id).copied().unwrap_or(0);
            let wanted = pending.settings().leader_rack.as_ref();
            let is_elsewhere = wanted.is_some() && pending.broker(*id).rack.as_ref() != wanted;
            (self.ranks[id].is_unhealthy, is_elsewhere, led, pending.index().broker(*id).preferred)
        });
        *self.led.entry(chosen[0]).or_default() += 1;
        for &id in &chosen {
            let rank = self.ranks.get_mut(&id).expect("only ranked brokers are chosen");
            self.order.remove(&(*rank, id));
            rank.placed += 1;
            self.order.insert((*rank, id));
        }
        chosen
    }

    /// A broker with hardly any peers must be given some, even if the others have enough.
    fn choose_set(&self, pending: &PendingImage, first: NodeId, replicas: usize) -> Vec<NodeId> {
        let fresh = || {
            let mut chosen = vec![first];
            while chosen.len() < replicas {
                chosen.push(self.choose_another(pending, &chosen));
            }
            chosen
        };
        let peers = |id: NodeId| pending.index().broker(id).peers.len();
        let Some(limit) = self.peer_limit.filter(|&limit| 2 * peers(first) >= limit) else {
            return fresh();
        };
        let has_peer_capacity = |id: &NodeId| peers(*id) + replicas - 1 <= limit;
        let within_limit =
            has_peer_capacity(&first).then(fresh).filter(|set| set.iter().all(has_peer_capacity));
        within_limit.or_else(|| self.known_copyset(pending, first, replicas)).unwrap_or_else(fresh)
    }

    /// The least used copyset that `first` belongs to.
    fn known_copyset(
        &self,
        pending: &PendingImage,
        first: NodeId,
        replicas: usize,
    ) -> Option<Vec<NodeId>> {
        let tally = pending.index().broker(first);

        let is_healthy = |id| self.ranks.get(id).is_some_and(|rank| !rank.is_unhealthy);
        let sets = tally.copysets.iter().filter(|(set, _)| {
            set.len() == replicas
                && set.iter().all(is_healthy)
                && self.count_racks(set) >= replicas.min(self.racks)
        });
        let least_used = sets.min_by_key(|&(set, &partitions)| {
            (set.iter().map(|id| self.ranks[id].placed).sum::<u32>(), partitions)
        });
        least_used.map(|(set, _)| set.clone())
    }

    fn choose_another(&self, pending: &PendingImage, chosen: &[NodeId]) -> NodeId {
        let has_spare_rack = self.count_racks(chosen) < self.racks;
        let mut best = None;
        let others = self.order.iter().filter(|(_, id)| !chosen.contains(id));
        for (seen, &(rank, id)) in others.enumerate() {
            let clashes = self.in_rack_of(id, chosen);
            let peers = &pending.index().broker(id).peers;
            let shared: u32 = chosen.iter().filter_map(|other| peers.get(other)).sum();
            let is_crowded = self.peer_limit.is_some_and(|limit| peers.len() >= limit);
            let score = (rank.is_unhealthy, clashes, is_crowded, rank.placed, shared, rank, id);
            let (_, fewest_clashes, ..) = *best.insert(best.map_or(score, |best| score.min(best)));
            if seen >= BROKERS_CONSIDERED && (fewest_clashes == 0 || !has_spare_rack) {
                break;
            }
        }
        best.map(|(.., id)| id).expect("there are enough brokers")
    }

    /// `None` if the broker is unknown, is being drained, or has never opened a disk.
    pub fn choose_disk(&mut self, pending: &PendingImage, broker: NodeId) -> Option<Place> {
        let rank = |place| DiskRank {
            health: Reverse(pending.health(place)),
            is_slow: pending.is_slow(place),
            is_filling: used_percent(pending, place) >= FILLING_PERCENT,
            placed: 0,
            load: pending.index().disk(place).load,
            place,
        };
        let known = pending.cluster().broker(broker)?;
        let ranked = || listed_disks(pending, known).map(rank).collect();
        let best = self.disks.entry(broker).or_insert_with(ranked).iter_mut().min()?;
        best.placed += 1;
        Some(best.place)
    }

    /// How many of `others` are in the same rack as `broker`.
    fn in_rack_of(&self, broker: NodeId, others: &[NodeId]) -> usize {
        others.iter().filter(|other| self.rack_of[other] == self.rack_of[&broker]).count()
    }

    fn count_racks(&self, brokers: &[NodeId]) -> usize {
        (0..brokers.len()).filter(|&at| self.in_rack_of(brokers[at], &brokers[..at]) == 0).count()
    }
}

/// How many other brokers each should share partitions with. `None` if there is no bound, or the
/// cluster is too small to reach it.
pub fn peer_limit(copyset_peers: u32, brokers: usize) -> Option<usize> {
    Some(copyset_peers as usize).filter(|&limit| limit > 0 && brokers > limit + 1)
}

/// How many peers a move may give a broker. Creation uses up the limit, and a move could then go nowhere.
pub fn most_peers(limit: usize) -> usize {
    limit + limit / 2
}

/// The disks that may be given replicas, even if they cannot take them just now.
pub fn listed_disks<'a>(
    pending: &'a PendingImage,
    broker: &'a Broker,
) -> impl Iterator<Item = Place> + 'a {
    let present = broker.disks.iter().filter(|(_, disk)| disk.state != DiskState::Replaced);
    let places = present.map(|(&disk, _)| Place { broker: broker.id, disk });
    places.filter(|&place| !pending.notes().is_draining(place))
}

/// Whether a new replica on this broker could only go to a disk that may never open again.
pub fn has_only_failed_disks(pending: &PendingImage, broker: NodeId) -> bool {
    let has_failed = |place| pending.health(place) == Health::Gone;
    pending.cluster().broker(broker).is_none_or(|it| listed_disks(pending, it).all(has_failed))
}

pub fn healthy_disks<'a>(
    pending: &'a PendingImage,
    broker: &'a Broker,
) -> impl Iterator<Item = Place> + 'a {
    listed_disks(pending, broker).filter(|&place| pending.is_fit(place))
}

/// The brokers that may be given replicas, even if they are down just now.
pub fn usable_brokers(pending: &PendingImage) -> Vec<NodeId> {
    let has_disks = |broker: &&Broker| listed_disks(pending, broker).next().is_some();
    pending.cluster().brokers().filter(has_disks).map(|broker| broker.id).collect()
}

fn used_percent(pending: &PendingImage, place: Place) -> u64 {
    let space = pending.space(place).filter(|space| space.total_bytes > 0);
    space
        .map_or(0, |it| it.total_bytes.saturating_sub(it.free_bytes) / it.total_bytes.div_ceil(100))
}

/// A broker without a rack gets a number of its own.
pub fn number_racks(pending: &PendingImage) -> Map<NodeId, usize> {
    let mut numbers = BTreeMap::new();
    let brokers = pending.cluster().brokers().enumerate().map(|(unused, broker)| {
        let number = broker.rack.as_deref().map(|rack| *numbers.entry(rack).or_insert(unused));
        (broker.id, number.unwrap_or(unused))
    });
    brokers.collect()
}
