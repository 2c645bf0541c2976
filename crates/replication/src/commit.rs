//! The commit rule.
//!
//! # Invariant
//!
//! A record commits only when enough brokers have it, and every replica that the controller might
//! elect has it on disk: each holder, and each joiner that has been proposed, since the proposal
//! may have been granted already.
//!
//! A replica counts only once its disk also records the leader's epoch. Without that, a record from
//! an old epoch could commit now and later lose an election to a log that never had it.

use hawser_model::Offset;
use hawser_model::metadata::Partition;

/// How far a leader's followers may let it commit, if at all.
///
/// New records need enough replicas in sync. Those that it inherited may have been acknowledged
/// already, and enough holders will do for them: so they can be read while disks are full.
pub fn ceiling(partition: &Partition, epoch_start: Offset) -> Option<Offset> {
    if partition.meets_min_isr() {
        return Some(Offset::MAX);
    }
    partition.has_enough_holders().then_some(epoch_start)
}

/// How far a leader may commit. Each electable replica, the leader's own among them, gives the end
/// of what it has on disk, or `None` if it has not adopted this epoch there.
pub fn limit(
    ceiling: Option<Offset>,
    electable: impl IntoIterator<Item = Option<Offset>>,
) -> Option<Offset> {
    electable.into_iter().chain([ceiling]).min().flatten()
}
