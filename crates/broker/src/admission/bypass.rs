//! The way past the queue, for the writes of connections that are answered promptly.
//!
//! Answers leave a connection in order, so a connection is as slow as the slowest disk that it writes
//! to, a follower's included. Going by how long each has waited thus separates the writers of a slow
//! disk, broker or link from the others, without knowing which of those it is.
//!
//! # Invariant
//!
//! Writes that pass take no room in the [window](super::window), and need no lock. While writes are
//! held back, a connection passes only if it is answered far sooner than they are, which under an
//! overload that all share hardly any is.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hawser_model::Instant;

use super::{Account, Demand, Lane, Mark, Stage, Ticket};

/// Any thread may use it at any time. It can be overfilled by one write for each thread.
#[derive(Default)]
pub struct Bypass {
    entered_bytes: AtomicU64,
    left_bytes: AtomicU64,
    most_bytes: AtomicU64,
    prompt_micros: AtomicU64,
}

impl Bypass {
    /// Admits a write that has arrived, if its connection is prompt. `account` is the connection's.
    pub fn try_admit(&self, demand: Demand, account: &mut Account, now: Instant) -> Option<Ticket> {
        if demand.lane != Lane::Write || demand.arrive_within.is_some() {
            return None;
        }
        account.asks(now);
        let may_pass = self.is_prompt(account, now)
            && self.taken_bytes() + demand.cost() <= self.most_bytes.load(Relaxed);
        may_pass.then(|| self.enter(demand, now))
    }

    /// Whether a connection's writes have been answered promptly so far.
    pub fn is_prompt(&self, account: &Account, now: Instant) -> bool {
        account.wait(now) < Duration::from_micros(self.prompt_micros.load(Relaxed))
    }

    /// Takes back a ticket of its own. Any other is returned, and must go to
    /// [`Admission::finish`](super::Admission::finish).
    pub fn finish(&self, ticket: Ticket) -> Option<Ticket> {
        if ticket.stage != Stage::Passed {
            return Some(ticket);
        }
        self.left_bytes.fetch_add(ticket.demand.cost(), Relaxed);
        None
    }

    pub(super) fn enter(&self, demand: Demand, now: Instant) -> Ticket {
        self.entered_bytes.fetch_add(demand.cost(), Relaxed);
        Ticket { demand, since: Mark::at(now), stage: Stage::Passed }
    }

    pub(super) fn taken_bytes(&self) -> u64 {
        self.entered_bytes.load(Relaxed).saturating_sub(self.answered_bytes())
    }

    pub(super) fn answered_bytes(&self) -> u64 {
        self.left_bytes.load(Relaxed)
    }

    pub(super) fn limit(&self, most_bytes: u64, prompt_time: Duration) {
        self.most_bytes.store(most_bytes, Relaxed);
        self.prompt_micros.store(prompt_time.as_micros() as u64, Relaxed);
    }
}
