//! When a standby stands for election.

use std::time::Duration;

use hawser_model::Instant;
use rand::Rng;

/// An election takes two syncs in a row. On slow disks the timeout doubles until they fit.
const MOST_DOUBLINGS: u32 = 4;

pub struct ElectionTimer {
    timeout: Duration,
    /// Standbys notice a leader's death together, and stand in turn so as not to split the vote.
    pub turn: u32,
    /// Until when the last leader deserves our loyalty.
    lease_end: Instant,
    pub deadline: Instant,
    term: u64,
    /// The terms that have begun since there was last a leader.
    elections: u32,
}

impl ElectionTimer {
    pub fn new(now: Instant, timeout: Duration) -> Self {
        Self { timeout, turn: 0, lease_end: now, deadline: now, term: 0, elections: 0 }
    }

    pub fn offline_for(&self, now: Instant) -> Duration {
        now - self.lease_end
    }

    pub fn is_loyal(&self, now: Instant) -> bool {
        now < self.lease_end
    }

    pub fn heard_leader(&mut self, now: Instant, term: u64, rng: &mut impl Rng) {
        self.lease_end = now + self.timeout;
        self.deadline = self.lease_end + self.stagger(rng);
        (self.term, self.elections) = (term, 0);
    }

    /// No leader is known to be alive, so there is nobody to wait for.
    pub fn hurry(&mut self, now: Instant, rng: &mut impl Rng) {
        self.lease_end = now;
        self.deadline = now + self.stagger(rng);
    }

    /// Gives an election that has just begun, ours or another's, time to finish.
    pub fn await_election(&mut self, now: Instant, term: u64, rng: &mut impl Rng) {
        if std::mem::replace(&mut self.term, term) != term {
            self.elections = MOST_DOUBLINGS.min(self.elections + 1);
        }
        let span = self.timeout / 4 * (1 << self.elections);
        self.deadline = now + span + jitter(span, rng);
    }

    fn stagger(&self, rng: &mut impl Rng) -> Duration {
        let slot = self.timeout / 10;
        slot * self.turn + slot / 4 + jitter(slot / 4, rng)
    }
}

fn jitter(most: Duration, rng: &mut impl Rng) -> Duration {
    most.mul_f64(rng.random())
}
