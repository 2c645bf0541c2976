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

use crate::replicas::{Post, Replicas};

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

    pub fn enforce(&mut self, replicas: &mut Replicas, limit_bytes: usize, now: Instant) {
        while let Some(oldest) = (self.charges)
            .pop_front_if(|it| self.total_bytes > limit_bytes as u64 || now - it.at > LONGEST_STAY)
        {
            self.total_bytes -= oldest.bytes;
            replicas.post(oldest.replica_id, Post::Evict(oldest.end));
            if self.charges.is_empty() {
                self.charges.shrink_to_fit();
            }
        }
    }
}
