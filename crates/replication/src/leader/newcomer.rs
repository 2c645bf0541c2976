//! Slows a partition's producers for a move's new replica that cannot keep up with them.
//!
//! Such a replica would jump again and again, or trail its leader for ever, and never join the ISR.
//! Once it has shown that, commits wait until it has been sent the records. Producers then go at the
//! pace that they will have when the move is over.
//!
//! # Invariant
//!
//! This only delays commits, and only while the replica goes on fsyncing. So the new replica's
//! failure holds them up for one stall timeout at most, as that of any follower does.

use std::time::Duration;

use hawser_model::{Instant, Offset};

/// A new replica jumps once as it begins, and may do so once more by chance.
const JUMPS_UNTIL_AWAITED: u32 = 3;
const TIMEOUTS_OF_TRAILING_UNTIL_AWAITED: u32 = 8;

#[derive(Debug, Default)]
pub struct Newcomer {
    jumps: u32,
    /// The time for which it has been too far behind to join the ISR, less that for which it has not.
    trailing: Duration,
    is_slow: bool,
    /// Whether it has stood still for the stall timeout.
    is_stalled: bool,
    /// The end of its fsynced log, and since when it has had more to fsync without doing so.
    standstill: Option<(Option<Offset>, Instant)>,
}

impl Newcomer {
    pub fn is_awaited(&self) -> bool {
        self.is_slow && !self.is_stalled
    }

    pub fn note_jump(&mut self) {
        self.jumps = self.jumps.saturating_add(1);
    }

    /// Takes one measurement of the replica's lag, which must be below `near` for it to join the ISR.
    pub fn note_lag(&mut self, lag: Duration, near: Duration, timeout: Duration) {
        self.trailing = match lag < near {
            true => self.trailing.saturating_sub(lag),
            false => self.trailing + lag.min(timeout),
        };
    }

    /// `timeout` is the stall timeout.
    pub fn review(
        &mut self,
        durable: Option<Offset>,
        end: Offset,
        timeout: Duration,
        now: Instant,
    ) {
        self.is_slow |= self.jumps >= JUMPS_UNTIL_AWAITED
            || self.trailing >= TIMEOUTS_OF_TRAILING_UNTIL_AWAITED * timeout;
        self.standstill.take_if(|(at, _)| durable > *at || durable >= Some(end));
        if durable < Some(end) {
            self.standstill.get_or_insert((durable, now));
        }
        self.is_stalled = self.standstill.is_some_and(|(_, since)| now - since > timeout);
    }
}
