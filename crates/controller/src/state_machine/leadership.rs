//! Preferred leader election, done gradually.

mod leaders;
mod shares;

use hawser_model::{Instant, PartitionId};

pub use self::shares::Shares;
use super::index::place;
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
        has_waited(pending, since) && may_elect_preferred(pending, id)
    };
    let due = pending.displaced().iter().filter(is_due).map(|(&id, _)| id);
    Vec::from_iter(due.take(RETURNS_PER_PASS))
        .into_iter()
        .for_each(|id| elect_preferred(pending, id));
}

fn has_waited(pending: &PendingImage, displaced_since: Instant) -> bool {
    pending.now() - displaced_since >= pending.settings().leader_rebalance_delay
}

/// For a partition whose preferred replica is in sync. A limited broker gets its leaders from [`Shares`].
pub fn may_elect_preferred(pending: &PendingImage, id: PartitionId) -> bool {
    !pending.is_limited(pending.partition(id).replicas[0].node) && is_preferred_able(pending, id)
}

fn is_preferred_able(pending: &PendingImage, id: PartitionId) -> bool {
    !is_preferred_stranded(pending, id)
        && !is_preferred_keyless(pending, id)
        && !is_preferred_slow(pending, id)
}

/// Whether broken links would keep the partition under min ISR, or shrink its ISR, if its preferred replica led.
pub fn is_preferred_stranded(pending: &PendingImage, id: PartitionId) -> bool {
    let partition = pending.partition(id);
    let preferred = rules::target(partition)[0];
    rules::is_stranded(partition, &preferred, &pending.view(id))
        || partition.in_sync().any(|it| !pending.are_linked(preferred.node, it.node))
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
