//! The commit rule, which decides how far a leader may advance the high watermark.
//!
//! # Invariant
//!
//! A record commits only when enough brokers have it, and every replica that the controller might
//! elect has it on disk. Those are the holders, and each follower that the leader has proposed for
//! the ISR, since the controller may have granted the proposal already.
//!
//! A replica counts only once it has adopted the leader's epoch, that is, recorded the epoch on its
//! disk. Without that, a record from an old epoch could commit now and later lose an election to a
//! log that never had it.

use hawser_model::Offset;
use hawser_model::metadata::Partition;

/// The highest offset up to which the partition's replica states allow a commit. `None` if they
/// allow none.
///
/// New records need an ISR of at least min ISR. Records from before `epoch_start` may have been
/// acknowledged by an earlier leader, so enough holders suffice for them. That keeps them readable
/// while disks are full.
pub fn ceiling(partition: &Partition, epoch_start: Offset) -> Option<Offset> {
    if partition.meets_min_isr() {
        return Some(Offset::MAX);
    }
    partition.has_enough_holders().then_some(epoch_start)
}

/// The offset up to which a leader may commit, if any. `electable` has one item for each electable
/// replica, the leader included: the end of its fsynced log, or `None` if it has not adopted the
/// leader's epoch.
pub fn limit(
    ceiling: Option<Offset>,
    electable: impl IntoIterator<Item = Option<Offset>>,
) -> Option<Offset> {
    electable.into_iter().chain([ceiling]).min().flatten()
}
