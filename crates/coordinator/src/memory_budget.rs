//! The limit on how much memory clients may make one coordinator hold.
//!
//! # Invariant
//!
//! Only requests that would add state are refused. Replaying the log never is. New groups, offsets
//! and transactional ids are refused at the limit, and growth of existing ones at twice the limit, so
//! that members can still join and rebalance.
//!
//! No user can take all of that. One user's state stops growing at one and a half times the limit,
//! and a user that holds under a quarter of the limit may use the rest for new things too.
//!
//! A second budget, with the same limits, is charged eight times the size of a listing. It refuses only
//! requests that would make the listing longer.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::Instant;

use crate::{Name, Settings};

/// Rough memory costs in bytes, not counting the names and data that a client supplies.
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
pub struct MemoryBudget {
    used_bytes: usize,
    bytes_by_user: BTreeMap<Name, usize>,
    next_warning: Instant,
}

/// What one group or transactional id is charged, and to whom.
#[derive(Debug, Default)]
pub struct Account {
    user: Option<Name>,
    bytes: usize,
}

/// The memory that a request would add.
#[derive(Clone, Copy)]
pub struct Charge {
    pub bytes: usize,
    /// The request creates a group, offset or transactional id.
    pub is_new: bool,
}

impl MemoryBudget {
    pub fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// Changes what one group or transactional id is charged, and to which user.
    pub fn recharge(&mut self, account: &mut Account, user: Option<&Name>, bytes: usize) {
        if account.bytes == bytes && account.user.as_ref() == user {
            return;
        }
        let before = std::mem::replace(account, Account { user: user.cloned(), bytes });
        self.used_bytes = self.used_bytes + bytes - before.bytes;
        if let Some(user) = before.user {
            let rest = self.bytes_by_user.remove(&user).unwrap_or(0) - before.bytes;
            self.bytes_by_user.extend((rest > 0).then_some((user, rest)));
        }
        if let Some(user) = user.filter(|_| bytes > 0) {
            *self.bytes_by_user.entry(user.clone()).or_default() += bytes;
        }
    }

    pub fn release(&mut self, account: &mut Account, bytes: usize) {
        let (user, rest) = (account.user.clone(), account.bytes - bytes);
        self.recharge(account, user.as_ref(), rest);
    }

    /// Whether a request for a group or transactional id, and its user if that is known, fits the
    /// budget. Most responses have no field for advice, so a refusal is logged.
    pub fn admits(
        &mut self,
        (settings, now): (&Settings, Instant),
        (name, user): (&str, Option<&Name>),
        charge: Charge,
    ) -> bool {
        let limit = settings.memory_bytes;
        let share = user.map(|user| self.bytes_by_user.get(user).unwrap_or(&0) + charge.bytes);
        let most = match share {
            Some(share) if share > limit.saturating_add(limit / 2) => 0,
            _ if charge.is_new && share.is_none_or(|share| share > limit / 4) => limit,
            _ => limit.saturating_mul(2),
        };
        let fits = charge.bytes == 0 || self.used_bytes + charge.bytes <= most;
        if !fits && now >= self.next_warning {
            self.next_warning = now + WARNING_INTERVAL;
            let user = user.map(|user| &**user);
            tracing::warn!(refused = name, user, used_bytes = self.used_bytes, "{ADVICE}");
        }
        fits
    }
}

/// The estimated memory of one topic or protocol name in a member's list, in bytes.
pub fn of_item(name: &str) -> usize {
    TOPIC_NAME_BYTES + name.len()
}

/// What a group or transactional id is charged for a listing that shows that many bytes of its
/// names. A listing has no cursor, so all of them must fit one answer.
pub fn of_listed(name_bytes: usize) -> usize {
    const REST_OF_ROW_BYTES: usize = 36;
    8 * (name_bytes + REST_OF_ROW_BYTES)
}
