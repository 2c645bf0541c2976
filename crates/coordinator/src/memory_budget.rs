//! How much memory one coordinator's clients may make it hold.
//!
//! # Invariant
//!
//! Only requests are refused, never the log, and only those that would add something. Newcomers
//! are refused at the limit, and those already in at twice that, so that they can still rebalance.

use std::time::Duration;

use hawser_model::Instant;

use crate::Context;

/// Rough costs in memory, beside the names and bytes that a client chooses.
pub const GROUP_BYTES: usize = 2048;
pub const MEMBER_BYTES: usize = 1024;
pub const OFFSET_BYTES: usize = 160;
pub const TOPIC_NAME_BYTES: usize = 64;
pub const ASSIGNED_PARTITION_BYTES: usize = 64;
pub const TRANSACTION_BYTES: usize = 512;
pub const TRANSACTION_PARTITION_BYTES: usize = 16;

pub const ADVICE: &str = "this coordinator is full; stop whoever makes so many groups or transactional ids, \
                          or raise broker.coordinator.memory_bytes";
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub struct Room {
    pub used_bytes: usize,
    next_warning: Instant,
}

/// What a request would add.
#[derive(Clone, Copy)]
pub struct Claim {
    pub bytes: usize,
    pub is_newcomer: bool,
}

impl Room {
    /// Most answers have no place for advice, so the log gets it.
    pub fn admits(&mut self, context: &Context, name: &str, claim: Claim) -> bool {
        let limit = context.settings.memory_bytes;
        let most = if claim.is_newcomer { limit } else { limit.saturating_mul(2) };
        let fits = claim.bytes == 0 || self.used_bytes + claim.bytes <= most;
        if !fits && context.now.instant >= self.next_warning {
            self.next_warning = context.now.instant + WARNING_INTERVAL;
            tracing::warn!(refused = name, used_bytes = self.used_bytes, "{ADVICE}");
        }
        fits
    }
}
