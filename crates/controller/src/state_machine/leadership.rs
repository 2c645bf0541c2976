//! Preferred leader election, done gradually, and the balancing of which replicas are preferred.

use hawser_model::PartitionId;
use hawser_model::metadata::MoveReason;

use super::index::place;
use super::mover::{Mover, target_places};
use super::pending::PendingImage;
use crate::rules;

/// Brokers apply a pass's elections in one step, during which they serve nothing. This many take
/// about 10 ms.
const RETURNS_PER_PASS: usize = 512;

pub fn elect_preferred_leaders(pending: &mut PendingImage) {
    if !pending.settings().auto_leader_rebalance {
        return;
    }
    let is_due = |&(&id, &since): &(&PartitionId, &_)| {
        pending.now() - since >= pending.settings().leader_rebalance_delay
            && !is_preferred_stranded(pending, id)
            && !is_preferred_keyless(pending, id)
            && !is_preferred_slow(pending, id)
    };
    let due = pending.displaced().iter().filter(is_due).map(|(&id, _)| id);
    Vec::from_iter(due.take(RETURNS_PER_PASS))
        .into_iter()
        .for_each(|id| elect_preferred(pending, id));
}

/// Whether broken links would keep the partition under min ISR if its preferred replica led.
pub fn is_preferred_stranded(pending: &PendingImage, id: PartitionId) -> bool {
    let partition = pending.partition(id);
    rules::is_stranded(partition, &rules::target(partition)[0], &pending.view(id))
}

/// Whether the preferred replica's broker would turn away tokens that another in-sync one admits.
pub fn is_preferred_keyless(pending: &PendingImage, id: PartitionId) -> bool {
    let partition = pending.partition(id);
    pending.lacks_token_keys(rules::target(partition)[0].node)
        && partition.in_sync().any(|it| !pending.lacks_token_keys(it.node))
}

/// Whether the preferred replica is slow, and another in-sync one is not.
pub fn is_preferred_slow(pending: &PendingImage, id: PartitionId) -> bool {
    let partition = pending.partition(id);
    pending.is_slow(place(&rules::target(partition)[0]))
        && partition.in_sync().any(|it| !pending.is_slow(place(it)))
}

/// Makes the preferred replica the leader. It must be in the ISR.
pub fn elect_preferred(pending: &mut PendingImage, id: PartitionId) {
    pending.revise(id, |partition, _| {
        rules::set_leader(partition, Some(rules::target(partition)[0].id));
    });
}

/// A new replica takes the place of the one that it replaces in the order of preference, which can
/// leave a broker preferred far more often than others. Reordering the replicas corrects that, and
/// copies no data.
pub fn even_out_preference(mover: &mut Mover, tolerance_percent: u64, most_moves: usize) {
    let preferred =
        |mover: &Mover, broker| u64::from(mover.pending.index().broker(broker).preferred);
    let mut brokers: Vec<_> = mover.disk_counts.iter().map(|(&id, &disks)| (id, disks)).collect();
    brokers.sort();
    let all_disks: u64 = brokers.iter().map(|(_, disks)| disks).sum();
    let partitions = u64::from(mover.pending.index().partitions);
    let share = |disks: u64| (partitions * disks).div_ceil(all_disks);
    for (broker, disks) in brokers {
        if preferred(mover, broker) * 100 <= share(disks) * (100 + tolerance_percent / 2) {
            continue;
        }
        for id in mover.pending.index().partitions_on(broker) {
            if preferred(mover, broker) <= share(disks) || mover.started.len() >= most_moves {
                break;
            }
            let partition = mover.pending.partition(id);
            let mut places = target_places(partition);
            // The new preferred broker stays within its own share, so no preference is ever passed
            // on twice.
            let spare = |slot: &usize| {
                let successor = places[*slot].broker;
                share(*mover.disk_counts.get(&successor)?)
                    .checked_sub(preferred(mover, successor) + 1)
            };
            if places[0].broker == broker
                && partition.moving.is_none()
                && !mover.pending.notes().is_pinned(id)
                && let Some(slot) =
                    (1..places.len()).max_by_key(spare).filter(|it| spare(it).is_some())
            {
                places.swap(0, slot);
                mover.start(id, &places, MoveReason::Balance);
            }
        }
    }
}
