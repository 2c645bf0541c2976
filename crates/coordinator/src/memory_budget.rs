//! The limit on how much memory clients may make one coordinator hold.
//!
//! # Invariant
//!
//! Only requests that would add state are refused. Replaying the log never is. New groups, members,
//! offsets and transactional ids are refused at the limit, and growth of existing ones at twice the
//! limit, so that they can still rebalance.

use std::time::Duration;

use hawser_model::Instant;

use crate::Context;

/// Rough memory costs in bytes, not counting the names and data that a client supplies.
pub const GROUP_BYTES: usize = 2048;
pub const MEMBER_BYTES: usize = 1024;
pub const OFFSET_BYTES: usize = 160;
const TOPIC_NAME_BYTES: usize = 64;
pub const ASSIGNED_PARTITION_BYTES: usize = 64;
pub const TRANSACTION_BYTES: usize = 512;
pub const TRANSACTION_PARTITION_BYTES: usize = 16;

pub const ADVICE: &str = "this coordinator is full; stop whoever makes so many groups or transactional ids, \
                          or raise broker.coordinator.memory_bytes";
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub struct MemoryBudget {
    used_bytes: usize,
    next_warning: Instant,
}

/// The memory that a request would add.
#[derive(Clone, Copy)]
pub struct Charge {
    pub bytes: usize,
    /// The request creates a group, member, offset or transactional id.
    pub is_new: bool,
}

impl MemoryBudget {
    /// Changes what one group or transactional id is charged, from `charged` to `bytes`.
    pub fn recharge(&mut self, charged: &mut usize, bytes: usize) {
        self.used_bytes = self.used_bytes + bytes - std::mem::replace(charged, bytes);
    }

    /// Whether the request fits the budget. Most responses have no field for advice, so a refusal
    /// is logged.
    pub fn admits(&mut self, context: &Context, name: &str, charge: Charge) -> bool {
        let limit = context.settings.memory_bytes;
        let most = if charge.is_new { limit } else { limit.saturating_mul(2) };
        let fits = charge.bytes == 0 || self.used_bytes + charge.bytes <= most;
        if !fits && context.now.instant >= self.next_warning {
            self.next_warning = context.now.instant + WARNING_INTERVAL;
            tracing::warn!(refused = name, used_bytes = self.used_bytes, "{ADVICE}");
        }
        fits
    }
}

/// The estimated memory of one topic or protocol name in a member's list, in bytes.
pub fn of_item(name: &str) -> usize {
    TOPIC_NAME_BYTES + name.len()
}
