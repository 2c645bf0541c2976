//! Bounds the memory of the batches that are still uncommitted although their requests have timed out.
//!
//! The I/O layer's budget for requests bounds all other batches. A request that is answered gives its share back.
//!
//! # Invariant
//!
//! Under [`TOLERATED_BYTES`] nobody is refused. Over it, a connection is refused where it has a batch overdue
//! itself. Only over [`MOST_BYTES`], which takes new connections again and again, is everybody refused there.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{Instant, Offset, ReplicaId};

use crate::event::ConnectionId;

const TOLERATED_BYTES: u64 = 32 << 20;
const MOST_BYTES: u64 = 4 * TOLERATED_BYTES;
/// What a batch takes in memory besides its records.
const OVERHEAD_BYTES: u64 = 256;
const REVIEW_EVERY: Duration = Duration::from_millis(50);

pub type Writer = (ReplicaId, ConnectionId);

#[derive(Default)]
pub struct Overdue {
    /// The offset of each writer's last overdue batch, and the size of all since it last had none.
    writers: BTreeMap<Writer, (Offset, u64)>,
    bytes: u64,
    next_review: Instant,
}

impl Overdue {
    /// Notes that the request for the batch at `base` has been answered as in doubt.
    pub fn note(
        &mut self,
        writer: Writer,
        (base, bytes): (Offset, u32),
        is_uncommitted: impl Fn((ReplicaId, Offset)) -> bool,
    ) {
        if !is_uncommitted((writer.0, base)) {
            return;
        }
        let (last, sum) = self.writers.entry(writer).or_insert((base, 0));
        if !is_uncommitted((writer.0, *last)) {
            self.bytes -= std::mem::take(sum);
        }
        let bytes = u64::from(bytes) + OVERHEAD_BYTES;
        (*last, *sum, self.bytes) = (base, *sum + bytes, self.bytes + bytes);
    }

    pub fn turns_away(
        &mut self,
        writer @ (replica_id, _): Writer,
        now: Instant,
        is_uncommitted: impl Fn((ReplicaId, Offset)) -> bool,
    ) -> bool {
        if self.bytes > TOLERATED_BYTES && now >= self.next_review {
            self.next_review = now + REVIEW_EVERY;
            self.writers.retain(|writer, (last, _)| is_uncommitted((writer.0, *last)));
            self.bytes = self.writers.values().map(|it| it.1).sum();
        }
        let all_there = (replica_id, ConnectionId(0))..=(replica_id, ConnectionId(u64::MAX));
        self.bytes > TOLERATED_BYTES
            && (self.writers.contains_key(&writer)
                || self.bytes > MOST_BYTES && self.writers.range(all_there).next().is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overdue_batches_hold_up_nobody_then_their_own_writer_and_then_their_partition() {
        let (mut overdue, now) = (Overdue::default(), Instant::default());
        let [hasty, patient, elsewhere] = [(1, 1), (1, 2), (2, 1)]
            .map(|(replica, connection)| (ReplicaId::new(replica), ConnectionId(connection)));
        let mut after = |megabytes: u32| {
            overdue.note(hasty, (Offset::new(megabytes.into()), megabytes << 20), |_| true);
            [hasty, patient, elsewhere].map(|it| overdue.turns_away(it, now, |_| true))
        };
        assert_eq!(after(31), [false; 3]);
        assert_eq!(after(32), [true, false, false]);
        assert_eq!(after(70), [true, true, false]);

        assert!(!overdue.turns_away(hasty, now + REVIEW_EVERY, |_| false));
        assert!(overdue.writers.is_empty() && overdue.bytes == 0);
    }

    #[test]
    fn a_writer_whose_batches_commit_just_too_late_is_never_refused() {
        let (mut overdue, writer) = (Overdue::default(), (ReplicaId::new(1), ConnectionId(1)));
        for base in (0..1000).map(Offset::new) {
            overdue.note(writer, (base, 1 << 20), |it| it.1 == base);
            assert!(!overdue.turns_away(writer, Instant::default(), |it| it.1 == base));
        }
    }
}
