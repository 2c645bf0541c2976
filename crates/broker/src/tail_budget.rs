//! Bounds the memory that all replicas together use for their tails: the recently committed batches
//! that are kept for followers and consumers.
//!
//! # Invariant
//!
//! Batches are evicted in the order in which they committed, so the tails of busy and quiet
//! partitions reach equally far back in time.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_model::{Instant, Offset, ReplicaId};

use crate::Broker;

/// A batch is evicted after this long even within the budget, so that an idle broker frees the
/// memory.
const LONGEST_STAY: Duration = Duration::from_secs(30);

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

    fn pop_excess(&mut self, limit_bytes: u64, now: Instant) -> Option<Charge> {
        let is_over = self.total_bytes > limit_bytes;
        let oldest = self.charges.pop_front_if(|it| is_over || now - it.at > LONGEST_STAY)?;
        self.total_bytes -= oldest.bytes;
        if self.charges.is_empty() {
            self.charges.shrink_to_fit();
        }
        Some(oldest)
    }
}

impl Broker {
    pub(crate) fn enforce_tail_budget(&mut self) {
        let limit_bytes = self.config.settings.tail_bytes as u64;
        while let Some(excess) = self.tails.pop_excess(limit_bytes, self.clock.now()) {
            if let Some(hosted) = self.replicas.get_mut(excess.replica_id) {
                hosted.replica.log.forget_before(excess.end);
            }
        }
    }
}
