//! Chooses which of a broker's leaders go to its peers, and which come back.
//!
//! # Invariant
//!
//! A successor is in sync, on a fit disk, and can reach enough of the other replicas. No leader leaves the
//! preferred rack, and none is handed over that has an [anchor](crate::state_machine::anchors), or that an operator has placed.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::Replica;
use hawser_model::{NodeId, PartitionId, ReplicaId};

use super::{RETURNS_PER_PASS, has_waited, is_preferred_able};
use crate::rules;
use crate::state_machine::anchors::Anchor;
use crate::state_machine::index::place;
use crate::state_machine::pending::PendingImage;
use crate::state_machine::traffic::Meters;

/// A batch costs its leader about as much as this many bytes.
const BYTES_PER_BATCH: u64 = 8 << 10;
const IDLE_WEIGHT: f64 = 1.0;

/// The partitions that a broker leads, and those that it should but does not. Each has its weight, and the
/// heaviest come first.
pub struct Leaders {
    broker: NodeId,
    /// Those of `led` that must stay.
    anchored: BTreeSet<PartitionId>,
    led: Vec<(f64, PartitionId)>,
    away: Vec<(f64, PartitionId)>,
    /// The weight of all of which it is the preferred leader.
    share: f64,
}

impl Leaders {
    pub fn of(pending: &PendingImage, meters: &Meters, broker: NodeId) -> Self {
        let (mut led, mut away, mut share) = (Vec::new(), Vec::new(), 0.0);
        for id in pending.index().partitions_on(broker) {
            let partition = pending.partition(id);
            let leads = partition.leading_replica().is_some_and(|it| it.node == broker);
            let preferred = &partition.replicas[0];
            let is_preferred = preferred.node == broker && pending.is_running(preferred);
            if leads || is_preferred {
                let it = meters.recent(id);
                let bytes = it.bytes_in + it.bytes_out + BYTES_PER_BATCH * it.batches;
                let weight = IDLE_WEIGHT + bytes as f64;
                share += if is_preferred { weight } else { 0.0 };
                if leads { led.push((weight, id)) } else { away.push((weight, id)) }
            }
        }
        for list in [&mut led, &mut away] {
            list.sort_by(|a, b| b.0.total_cmp(&a.0));
        }
        let is_anchored = |id: &_| meters.anchors.of(pending.cluster(), *id) != Anchor::None;
        let anchored = led.iter().map(|it| it.1).filter(is_anchored).collect();
        Self { broker, anchored, led, away, share: share.max(IDLE_WEIGHT) }
    }

    /// The part of its share that the broker leads.
    pub fn level(&self) -> f64 {
        self.led.iter().map(|it| it.0).sum::<f64>() / self.share
    }

    pub fn are_all_back(&self) -> bool {
        self.away.is_empty()
    }

    /// About `part` of what it leads, with the successors. The busiest go first, so that the fewest clients are disturbed.
    pub fn handovers(
        &self,
        pending: &PendingImage,
        part: f64,
        has_room: impl Fn(NodeId) -> bool,
    ) -> Vec<(PartitionId, ReplicaId)> {
        let may_succeed = |&&it: &&NodeId| {
            has_room(it)
                && !pending.lacks_token_keys(it)
                && (is_in_leader_rack(pending, it) || !is_in_leader_rack(pending, self.broker))
        };
        let peers = pending.index().broker(self.broker).peers.keys().filter(may_succeed);
        let mut given = BTreeMap::from_iter(peers.map(|&it| (it, 0.0f64)));
        let mut left = part * self.level() * self.share;
        let hand_over = |&(weight, id): &(f64, PartitionId)| {
            // A partition that is most of the load would only overload its next leader.
            if weight > 2.0 * left || weight == IDLE_WEIGHT || !self.may_hand_over(pending, id) {
                return None;
            }
            let (partition, view) = (pending.partition(id), pending.view(id));
            let can_lead = |it: &&Replica| {
                given.contains_key(&it.node)
                    && pending.is_fit(place(it))
                    && !rules::is_stranded(partition, it, &view)
            };
            let successors = partition.in_sync().filter(can_lead);
            let successor = successors.min_by(|a, b| given[&a.node].total_cmp(&given[&b.node]))?;
            given.entry(successor.node).and_modify(|it| *it += weight);
            left -= weight;
            Some((id, successor.id))
        };
        self.led.iter().filter_map(hand_over).take(RETURNS_PER_PASS).collect()
    }

    fn may_hand_over(&self, pending: &PendingImage, id: PartitionId) -> bool {
        pending.partition(id).moving.is_none()
            && !pending.notes().is_pinned(id)
            && !self.anchored.contains(&id)
    }

    /// Up to `part` of its share, or else one. The lightest come first, since the busiest are the hardest to bear.
    pub fn returns(&self, pending: &PendingImage, part: f64) -> Vec<PartitionId> {
        let may_return = |&&(_, id): &&(f64, PartitionId)| {
            pending.displaced().get(&id).is_some_and(|&since| has_waited(pending, since))
                && is_preferred_able(pending, id)
        };
        let mut returned = 0.0;
        let fits = |&&(weight, _): &&(f64, PartitionId)| {
            returned += weight;
            returned <= weight.max(part * self.share)
        };
        let returning = self.away.iter().rev().filter(may_return).take_while(fits);
        returning.map(|it| it.1).take(RETURNS_PER_PASS).collect()
    }
}

fn is_in_leader_rack(pending: &PendingImage, id: NodeId) -> bool {
    let rack = &pending.settings().leader_rack;
    rack.is_some() && pending.broker(id).rack == *rack
}
