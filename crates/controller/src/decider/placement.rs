//! Where a topic's new partitions go.
//!
//! Replicas go to different racks where there are enough. Within that, a topic is spread evenly
//! over the brokers, and what does not divide goes to the least loaded. Once a broker shares
//! partitions with as many others as it should, it reuses the sets of brokers that it is already
//! part of.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::{Broker, BrokerState, DiskState};
use hawser_model::{Map, NodeId};
use hawser_protocol::peer::admin::Place;

use super::draft::Draft;
use crate::rules::Fitness;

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
    /// Numbered, so that comparing two reads neither broker. One without a rack has its own.
    rack_of: Map<NodeId, usize>,
    led: Map<NodeId, u32>,
    /// Each broker's disks, ranked when it is first chosen.
    disks: Map<NodeId, Vec<DiskRank>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct DiskRank {
    fitness: Reverse<Fitness>,
    is_filling: bool,
    placed: u32,
    load: u64,
    place: Place,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_unwell: bool,
    placed: u32,
    load_per_disk: u64,
}

impl Placer {
    pub fn new(draft: &Draft, copyset_peers: u32) -> Self {
        let rank = |broker: &Broker| {
            let disks = healthy_disks(draft, broker).count() as u64;
            let load_per_disk = draft.index.broker(broker.id).load / disks.max(1);
            (broker.id, Rank { is_unwell: disks == 0, placed: 0, load_per_disk })
        };
        let has_disks = |broker: &&Broker| listed_disks(draft, broker).next().is_some();
        let ranks: Map<_, _> = draft.cluster().brokers().filter(has_disks).map(rank).collect();
        let rack_of = number_racks(draft);
        let well = ranks.iter().filter(|(_, rank)| !rank.is_unwell).map(|(id, _)| rack_of[id]);
        Self {
            peer_limit: peer_limit(copyset_peers, ranks.len()),
            order: ranks.iter().map(|(&id, &rank)| (rank, id)).collect(),
            racks: well.collect::<BTreeSet<_>>().len(),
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

    /// The preferred leader comes first.
    pub fn choose_brokers(&mut self, draft: &Draft, replicas: usize) -> Vec<NodeId> {
        let &(_, first) = self.order.first().expect("there are enough brokers");
        let mut chosen = self.choose_set(draft, first, replicas);
        chosen.sort_by_key(|id| {
            let led = self.led.get(id).copied().unwrap_or(0);
            (self.ranks[id].is_unwell, led, draft.index.broker(*id).preferred)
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
    fn choose_set(&self, draft: &Draft, first: NodeId, replicas: usize) -> Vec<NodeId> {
        let fresh = || {
            let mut chosen = vec![first];
            while chosen.len() < replicas {
                chosen.push(self.choose_another(draft, &chosen));
            }
            chosen
        };
        let peers = |id: NodeId| draft.index.broker(id).peers.len();
        let Some(limit) = self.peer_limit.filter(|&limit| 2 * peers(first) >= limit) else {
            return fresh();
        };
        let has_free_space = |id: &NodeId| peers(*id) + replicas - 1 <= limit;
        let within_limit =
            has_free_space(&first).then(fresh).filter(|set| set.iter().all(has_free_space));
        within_limit.or_else(|| self.known_copyset(draft, first, replicas)).unwrap_or_else(fresh)
    }

    /// The least used set that `first` belongs to.
    fn known_copyset(&self, draft: &Draft, first: NodeId, replicas: usize) -> Option<Vec<NodeId>> {
        let tally = draft.index.broker(first);

        let is_well = |id| self.ranks.get(id).is_some_and(|rank| !rank.is_unwell);
        let sets = tally.copysets.iter().filter(|(set, _)| {
            set.len() == replicas
                && set.iter().all(is_well)
                && self.count_racks(set) >= replicas.min(self.racks)
        });
        let least_used = sets.min_by_key(|&(set, &partitions)| {
            (set.iter().map(|id| self.ranks[id].placed).sum::<u32>(), partitions)
        });
        least_used.map(|(set, _)| set.clone())
    }

    fn choose_another(&self, draft: &Draft, chosen: &[NodeId]) -> NodeId {
        let has_spare_rack = self.count_racks(chosen) < self.racks;
        let mut best = None;
        let others = self.order.iter().filter(|(_, id)| !chosen.contains(id));
        for (seen, &(rank, id)) in others.enumerate() {
            let clashes = self.in_rack_of(id, chosen);
            let peers = &draft.index.broker(id).peers;
            let shared: u32 = chosen.iter().filter_map(|other| peers.get(other)).sum();
            let is_crowded = self.peer_limit.is_some_and(|limit| peers.len() >= limit);
            let score = (rank.is_unwell, clashes, is_crowded, rank.placed, shared, rank, id);
            let (_, fewest_clashes, ..) = *best.insert(best.map_or(score, |best| score.min(best)));
            if seen >= BROKERS_CONSIDERED && (fewest_clashes == 0 || !has_spare_rack) {
                break;
            }
        }
        best.map(|(.., id)| id).expect("there are enough brokers")
    }

    /// `None` if the broker is unknown, is being drained, or has never opened a disk.
    pub fn choose_disk(&mut self, draft: &Draft, broker: NodeId) -> Option<Place> {
        let rank = |place| DiskRank {
            fitness: Reverse(draft.fitness(place)),
            is_filling: used_percent(draft, place) >= FILLING_PERCENT,
            placed: 0,
            load: draft.index.disk(place).load,
            place,
        };
        let known = draft.cluster().broker(broker)?;
        let ranked = || listed_disks(draft, known).map(rank).collect();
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

/// `None` if there is no bound, or the cluster is too small to reach it.
pub fn peer_limit(copyset_peers: u32, brokers: usize) -> Option<usize> {
    Some(copyset_peers as usize).filter(|&limit| limit > 0 && brokers > limit + 1)
}

/// The disks that may be given replicas, even if they cannot take them just now.
pub fn listed_disks<'a>(draft: &'a Draft, broker: &'a Broker) -> impl Iterator<Item = Place> + 'a {
    let present = broker.disks.iter().filter(|(_, disk)| disk.state != DiskState::Replaced);
    let places = present.map(|(&disk, _)| Place { broker: broker.id, disk });
    places.filter(|&place| !draft.notes().is_draining(place))
}

pub fn healthy_disks<'a>(draft: &'a Draft, broker: &'a Broker) -> impl Iterator<Item = Place> + 'a {
    let is_live = broker.state == BrokerState::Live;
    let online =
        broker.disks.iter().filter(move |(_, it)| is_live && it.state == DiskState::Online);
    let places = online.map(|(&disk, _)| Place { broker: broker.id, disk });
    places.filter(|&place| !draft.notes().is_draining(place))
}

/// How many brokers may be given replicas, even if they are down just now.
pub fn usable_brokers(draft: &Draft) -> usize {
    draft.cluster().brokers().filter(|it| listed_disks(draft, it).next().is_some()).count()
}

fn used_percent(draft: &Draft, place: Place) -> u64 {
    let space = draft.spaces.get(&place).filter(|space| space.total_bytes > 0);
    space
        .map_or(0, |it| it.total_bytes.saturating_sub(it.free_bytes) / it.total_bytes.div_ceil(100))
}

fn number_racks(draft: &Draft) -> Map<NodeId, usize> {
    let mut numbers = BTreeMap::new();
    let brokers = draft.cluster().brokers().enumerate().map(|(unused, broker)| {
        let number = broker.rack.as_deref().map(|rack| *numbers.entry(rack).or_insert(unused));
        (broker.id, number.unwrap_or(unused))
    });
    brokers.collect()
}
