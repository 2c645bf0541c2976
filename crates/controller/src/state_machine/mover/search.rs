//! Chooses the best of the disks that the [gate](super::gate) admits.

use std::collections::BTreeSet;

use hawser_model::NodeId;
use hawser_protocol::peer::admin::Place;

use super::gate::Standard;
use super::{Mover, Obstacle, Urgency, Vacancy};
use crate::state_machine::index::place;
use crate::state_machine::placement::{FILLING_PERCENT, healthy_disks, most_peers};
use crate::state_machine::racks::in_rack_of;

/// For each new peer that a replica would give it, a broker counts as this much more loaded. So the replicas
/// of a copyset stay together, unless that broker is busy or would be left with too many.
const NEW_PEER_PERCENT: u64 = 6;

type Found = Result<Place, Obstacle>;

/// What is looked for.
#[derive(Clone, Copy)]
struct Search<'a> {
    vacancy: &'a Vacancy,
    suits: &'a dyn Fn(Place) -> bool,
    standard: Standard,
}

impl Mover<'_> {
    /// Chooses any disk that `suits` the proposer.
    pub fn find_target(&self, vacancy: &Vacancy, suits: impl Fn(Place) -> bool) -> Found {
        by_either_standard(vacancy, &suits, |search| {
            let replicas = self.pending.partition(vacancy.id).replicas.iter().map(place);
            let is_fit = |it| self.admit_disk(vacancy, it, search.standard).is_ok();
            if let Some(former) = replicas.filter(|&it| suits(it)).find(|&it| is_fit(it)) {
                return Ok(former);
            }
            // Staying on the broker keeps the racks, the copysets and an operator's choice.
            let own = vacancy.leaving.map(|it| self.search_broker(search, it.broker));
            or_else(own.unwrap_or(Err(Obstacle::Nowhere)), || {
                self.search_among(search, self.candidates(vacancy))
            })
        })
    }

    /// The best disk on any of `brokers`.
    pub fn find_among(
        &self,
        vacancy: &Vacancy,
        brokers: impl IntoIterator<Item = NodeId>,
        suits: impl Fn(Place) -> bool,
    ) -> Found {
        let brokers = BTreeSet::from_iter(brokers);
        by_either_standard(vacancy, &suits, |search| self.search_among(search, brokers.clone()))
    }

    /// Like [`Self::find_target`], for a replica whose broker has other disks. Those alone would have to
    /// write all that the lost one held, so it goes to the disk with the least on its way, wherever
    /// the racks and the peers allow.
    pub fn find_widely(&self, vacancy: &Vacancy) -> Found {
        let (pending, cluster, staying) =
            (&*self.pending, self.pending.cluster(), &vacancy.staying);
        let crowding = |broker| in_rack_of(cluster, broker, staying);
        let is_as_good = |&broker: &NodeId| {
            vacancy.leaving.is_none_or(|it| crowding(broker) <= crowding(it.broker))
                && self.new_peers(broker, staying).1 == 0
        };
        let brokers = self.candidates(vacancy).into_iter().filter(is_as_good);
        let disks = brokers
            .filter_map(|it| cluster.broker(it))
            .flat_map(|it| healthy_disks(pending, it))
            .filter(|&it| self.admit(vacancy, it, Standard::Usual).is_ok());
        let urgency = self.urgency(vacancy);
        let best = disks.min_by_key(|&it| {
            let is_filling = self.projected_percent(it, 0) >= FILLING_PERCENT;
            let slots = self.traffic(it).slots.against(Urgency::Evacuation);
            (is_filling, self.is_busy_for(urgency, it), slots, pending.index().disk(it).load)
        });
        match best {
            Some(disk) if self.is_busy_for(urgency, disk) => Err(Obstacle::Busy),
            Some(disk) => Ok(disk),
            None => self.find_target(vacancy, |_| true),
        }
    }

    fn urgency(&self, vacancy: &Vacancy) -> Urgency {
        Urgency::of(self.pending.partition(vacancy.id), vacancy.reason)
    }

    fn candidates(&self, vacancy: &Vacancy) -> BTreeSet<NodeId> {
        let brokers = vacancy.staying.iter().map(|&it| self.pending.index().broker(it));
        brokers.flat_map(|it| it.peers.keys()).chain(&self.light_brokers).copied().collect()
    }

    fn search_among(&self, search: Search, brokers: BTreeSet<NodeId>) -> Found {
        let staying = &search.vacancy.staying;
        let rank = |broker: NodeId| {
            let level = self.pending.index().broker(broker).load / self.disk_counts.get(&broker)?;
            let (new, excess) = self.new_peers(broker, staying);
            let fit = (in_rack_of(self.pending.cluster(), broker, staying), excess);
            Some((fit, level + level / 100 * new * NEW_PEER_PERCENT, broker))
        };
        let others = brokers.into_iter().filter(|broker| !staying.contains(broker));
        let mut ranked: Vec<_> = others.filter_map(rank).collect();
        ranked.sort();
        let mut obstacle = Obstacle::Nowhere;
        // A partition that is short of copies waits for the right rack, but not to keep peers few.
        let is_short = self.urgency(search.vacancy) < Urgency::Evacuation;
        for equally_fit in ranked.chunk_by(|(a, ..), (b, ..)| a == b || is_short && a.0 == b.0) {
            if let Err(of_rack) = self.admit_rack(search.vacancy, equally_fit[0].2) {
                return Err(obstacle.max(of_rack));
            }
            for &(.., broker) in equally_fit {
                match self.search_broker(search, broker) {
                    Err(met) => obstacle = obstacle.max(met),
                    found => return found,
                }
            }
            // It is better to wait for a broker that fits than to take a free one that does not.
            if obstacle.passes() {
                break;
            }
        }
        Err(obstacle)
    }

    /// How many of `others` a replica on `broker` would make its peers, and for how many of those pairs
    /// one of the two has no room. Both are zero in a cluster so small that it does not matter.
    fn new_peers(&self, broker: NodeId, others: &[NodeId]) -> (u64, u64) {
        let Some(most) = self.peer_limit.map(most_peers) else { return (0, 0) };
        let peers_of = |it| &self.pending.index().broker(it).peers;
        let own = peers_of(broker);
        let strangers = others.iter().filter(|it| !own.contains_key(it));
        strangers.fold((0, 0), |(new, excess), &it| {
            let is_excess = peers_of(it).len().max(own.len() + new as usize) >= most;
            (new + 1, excess + u64::from(is_excess))
        })
    }

    /// The least loaded of a broker's disks that can take the replica now.
    fn search_broker(&self, search: Search, broker: NodeId) -> Found {
        let broker = self.pending.cluster().broker(broker).ok_or(Obstacle::Nowhere)?;
        let (urgency, mut obstacle) = (self.urgency(search.vacancy), Obstacle::Nowhere);
        let is_admitted = |&it: &Place| {
            let verdict = self.admit(search.vacancy, it, search.standard);
            verdict.inspect_err(|&met| obstacle = obstacle.max(met)).is_ok()
        };
        let disks = healthy_disks(self.pending, broker).filter(|&it| (search.suits)(it));
        let rank =
            |&it: &Place| (self.is_busy_for(urgency, it), self.pending.index().disk(it).load);
        match disks.filter(is_admitted).min_by_key(rank) {
            Some(disk) if self.is_busy_for(urgency, disk) => {
                self.was_held_up.set(true);
                Err(Obstacle::Busy)
            }
            disk => disk.ok_or(obstacle),
        }
    }
}

fn by_either_standard(
    vacancy: &Vacancy,
    suits: &dyn Fn(Place) -> bool,
    find: impl Fn(Search) -> Found,
) -> Found {
    let usual = Search { vacancy, suits, standard: Standard::Usual };
    match find(usual) {
        Err(Obstacle::Nowhere) => Err(Obstacle::Nowhere),
        found => or_else(found, || find(Search { standard: Standard::LastResort, ..usual })),
    }
}

/// Tries the `other` way, unless the first has found a disk or one to wait for.
fn or_else(first: Found, other: impl FnOnce() -> Found) -> Found {
    match first {
        Err(obstacle) if !obstacle.passes() => other().map_err(|it| it.max(obstacle)),
        _ => first,
    }
}
