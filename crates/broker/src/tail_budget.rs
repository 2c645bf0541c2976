//! Bounds the memory that all replicas together use for their tails: the recently committed batches
//! that are kept for followers and consumers.
//!
//! # Invariant
//!
//! Batches are evicted in the order in which they committed, so the tails of busy and quiet
//! partitions reach equally far back in time.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use hawser_model::{Instant, Offset, ReplicaId};

use crate::replicas::{Post, Replicas};

/// A batch is evicted after this long even within the budget, so that an idle broker frees the
/// memory.
const LONGEST_STAY: Duration = Duration::from_secs(30);

/// A full budget is cleared by one such part at a time, or by so many bytes if that is less. A replica
/// then frees several batches in one visit.
const CLEARED_PART: u64 = 64;
const MOST_CLEARED_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct TailBudget {
    charges: VecDeque<Charge>,
    total_bytes: u64,
}

struct Charge {
    replica_id: ReplicaId,
    end: Offset,
    bytes: u64,
    at: Instant,
}

impl TailBudget {
    pub fn charge(&mut self, replica_id: ReplicaId, end: Offset, bytes: u64, at: Instant) {
        self.charges.push_back(Charge { replica_id, end, bytes, at });
        self.total_bytes += bytes;
    }

    pub fn enforce(&mut self, replicas: &mut Replicas, limit_bytes: usize, now: Instant) {
        let limit_bytes = match limit_bytes as u64 {
            limit if self.total_bytes <= limit => limit,
            limit => limit - (limit / CLEARED_PART).min(MOST_CLEARED_BYTES),
        };
        let mut ends = Vec::new();
        while let Some(oldest) = (self.charges)
            .pop_front_if(|it| self.total_bytes > limit_bytes || now - it.at > LONGEST_STAY)
        {
            self.total_bytes -= oldest.bytes;
            ends.push((oldest.replica_id, Reverse(oldest.end)));
            if self.charges.is_empty() {
                self.charges.shrink_to_fit();
            }
        }
        ends.sort_unstable();
        ends.dedup_by_key(|it| it.0);
        for (replica_id, Reverse(end)) in ends {
            replicas.post(replica_id, Post::Evict(end));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_budget_is_cleared_by_a_part_with_one_visit_to_each_replica() {
        let (mut budget, mut replicas, now) =
            (TailBudget::default(), Replicas::default(), Instant::default());
        for number in 0..=6400 {
            budget.enforce(&mut replicas, 64_000, now);
            budget.charge(ReplicaId::new(number % 3), Offset::new(number), 10, now);
        }
        assert!(!replicas.any_touched());

        budget.enforce(&mut replicas, 64_000, now);
        assert_eq!((budget.total_bytes, replicas.visits_due()), (63_000, 3));
    }
}
