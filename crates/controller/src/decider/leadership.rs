//! Evens out which replicas are preferred as leaders, and gives leadership back to them gradually.

use hawser_model::metadata::MoveReason;
use hawser_model::{Map, NodeId, PartitionId};

use super::Decider;
use super::draft::Draft;
use super::mover::{Mover, target_places};
use crate::rules;

/// Each handover costs its clients a retry, and a broker that has just started is cold.
const RETURNS_PER_BROKER_PER_ROUND: u32 = 8;

impl Decider {
    pub(super) fn return_leadership(&mut self) {
        if !self.settings.auto_leader_rebalance {
            return;
        }
        let (draft, mut returns) = (&self.draft, Map::<NodeId, u32>::default());
        let is_due = |&(&id, &since): &(&PartitionId, &_)| {
            draft.now - since >= self.settings.leader_rebalance_delay && {
                let count = returns.entry(draft.partition(id).replicas[0].node).or_default();
                *count += 1;
                *count <= RETURNS_PER_BROKER_PER_ROUND
            }
        };
        let due: Vec<_> = draft.displaced.iter().filter(is_due).map(|(&id, _)| id).collect();
        due.into_iter().for_each(|id| elect_preferred(&mut self.draft, id));
    }
}

/// The preferred replica must be in sync.
pub fn elect_preferred(draft: &mut Draft, id: PartitionId) {
    draft.revise(id, |partition, _| {
        rules::set_leader(partition, Some(rules::target(partition)[0].id));
    });
}

/// Moves hand a replica's place in the order of preference to its successor, which can leave a
/// broker preferred far more often than others. Reordering the replicas mends that, and replicas
/// nothing.
pub fn even_out_preference(mover: &mut Mover, tolerance_percent: u64, most_moves: usize) {
    let preferred = |mover: &Mover, broker| u64::from(mover.draft.index.broker(broker).preferred);
    let mut brokers: Vec<_> = mover.disk_counts.iter().map(|(&id, &disks)| (id, disks)).collect();
    brokers.sort();
    let all_disks: u64 = brokers.iter().map(|(_, disks)| disks).sum();
    let partitions = u64::from(mover.draft.index.partitions);
    let share = |disks: u64| (partitions * disks).div_ceil(all_disks);
    for (broker, disks) in brokers {
        if preferred(mover, broker) * 100 <= share(disks) * (100 + tolerance_percent / 2) {
            continue;
        }
        for id in mover.draft.index.partitions_on(broker) {
            if preferred(mover, broker) <= share(disks) || mover.started.len() >= most_moves {
                break;
            }
            let partition = mover.draft.partition(id);
            let mut places = target_places(partition);
            // An heir stays within its own share, so no preference is ever passed on twice.
            let spare = |slot: &usize| {
                let heir = places[*slot].broker;
                share(*mover.disk_counts.get(&heir)?).checked_sub(preferred(mover, heir) + 1)
            };
            if places[0].broker == broker
                && partition.moving.is_none()
                && !mover.draft.notes().is_pinned(id)
                && let Some(slot) =
                    (1..places.len()).max_by_key(spare).filter(|it| spare(it).is_some())
            {
                places.swap(0, slot);
                mover.start(id, &places, MoveReason::Balance);
            }
        }
    }
}
