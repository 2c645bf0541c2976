//! The room in the window that writes have claimed while they arrive.
//!
//! A socket that is not read stops its sender. So in a retry storm, reconnecting producers send their
//! backlogs a few at a time and leave room on the link for replication, where they would otherwise all
//! time out together and start again.
//!
//! # Invariant
//!
//! A write's size is only its client's word, so its claim is bounded, and lapses by itself.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::Instant;

const MOST_CLAIMED_BYTES: u64 = 1 << 20;
pub const CLAIM_LAPSES_AFTER: Duration = Duration::from_secs(1);
/// How long after the last idle claim further claims are still let in for it.
pub const IDLENESS_LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Claims {
    /// When each lapses, and its size, by its number.
    open: BTreeMap<u64, (Instant, u64)>,
    made: u64,
    bytes: u64,
    /// By how much claims may exceed the window, and until when, because earlier ones were idle.
    idle: (u64, Instant),
}

impl Claims {
    pub fn bytes(&self, now: Instant) -> u64 {
        self.bytes.saturating_sub(self.idle_bytes(now))
    }

    /// Returns its number.
    pub fn make(&mut self, write_bytes: u64, now: Instant) -> u64 {
        let bytes = write_bytes.min(MOST_CLAIMED_BYTES);
        (self.made, self.bytes) = (self.made + 1, self.bytes + bytes);
        self.open.insert(self.made, (now + CLAIM_LAPSES_AFTER, bytes));
        self.made
    }

    pub fn end(&mut self, number: u64) {
        self.bytes -= self.open.remove(&number).map_or(0, |(_, bytes)| bytes);
    }

    /// An idle claim has left the link unused, so two are let in for it. However many idle claims
    /// wait, they are then through in a few rounds.
    pub fn end_as_idle(&mut self, number: u64, write_bytes: u64, now: Instant) {
        self.end(number);
        let bytes = self.idle_bytes(now) + write_bytes.min(MOST_CLAIMED_BYTES);
        self.idle = (bytes, now + IDLENESS_LASTS);
    }

    /// Each write that arrives takes back as much as an idle one has let in.
    pub fn end_as_arrived(&mut self, number: u64, write_bytes: u64) {
        self.end(number);
        self.idle.0 = self.idle.0.saturating_sub(write_bytes.min(MOST_CLAIMED_BYTES));
    }

    pub fn lapse(&mut self, now: Instant) {
        while let Some(claim) = self.open.first_entry().filter(|claim| claim.get().0 <= now) {
            self.bytes -= claim.remove().1;
        }
    }

    fn idle_bytes(&self, now: Instant) -> u64 {
        if now < self.idle.1 { self.idle.0 } else { 0 }
    }
}
