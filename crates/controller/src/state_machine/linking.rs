//! The brokers that must not stop, because the other replicas of a partition cannot reach each other.

use std::collections::BTreeSet;

use hawser_model::NodeId;

use super::pending::PendingImage;

pub fn brokers(pending: &PendingImage) -> BTreeSet<NodeId> {
    let (mut needed, are_linked) = (BTreeSet::new(), |one, other| pending.are_linked(one, other));
    for id in pending.ends_of_broken_links().flat_map(|it| pending.index().partitions_on(it)) {
        let partition = pending.partition(id);
        let in_sync = BTreeSet::from_iter(partition.in_sync().map(|it| it.node));
        let least = usize::from(partition.min_isr).max(2);
        needed
            .extend(in_sync.iter().filter(|&&it| links_the_rest(it, &in_sync, least, are_linked)));
    }
    needed
}

/// Whether, without `broker`, broken links would leave some leader with fewer than `least` in sync.
fn links_the_rest(
    broker: NodeId,
    in_sync: &BTreeSet<NodeId>,
    least: usize,
    are_linked: impl Fn(NodeId, NodeId) -> bool,
) -> bool {
    let rest = || in_sync.iter().copied().filter(|&it| it != broker);
    let kept_by = |leader| rest().filter(|&it| it == leader || are_linked(leader, it)).count();
    rest().any(|leader| kept_by(leader) < least.min(rest().count()))
}
