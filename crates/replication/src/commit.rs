//! The commit rule.
//!
//! # Invariant
//!
//! A record commits only when enough brokers are in sync, and every copy that the controller
//! might elect has it on disk: each holder, and each joiner that has been proposed, since the
//! proposal may have been granted already.
//!
//! A copy counts only once its disk also records the leader's epoch. Without that, a record from
//! an old epoch could commit now and later lose an election to a log that never had it.

use hawser_model::Offset;

/// How far a leader may commit. Each electable copy, the leader's own among them, gives the end
/// of what it has on disk, or `None` if it has not adopted this epoch there.
pub fn limit(
    enough_in_sync: bool,
    electable: impl IntoIterator<Item = Option<Offset>>,
) -> Option<Offset> {
    electable.into_iter().min().flatten().filter(|_| enough_in_sync)
}
