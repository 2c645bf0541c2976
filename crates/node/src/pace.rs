//! Trades a little latency for much less work, when many clients are writing at once.
//!
//! A round costs nearly the same however little it carries: a wake-up, a sync on each disk, a
//! message to each peer. A crowd of clients would start a new round for every request, so the
//! broker rests between rounds and lets requests gather. A few clients cannot fill a round however
//! long it waits, and are likely to be waiting for their answers, so for them it never rests.

use std::time::Duration;

use hawser_broker::{ConnectionId, Event};
use hawser_model::{Instant, Set};

use crate::clock;

/// This many connections, all heard from within one window, are a crowd.
const CROWD: usize = 48;
const WINDOW: Duration = Duration::from_millis(100);

pub struct Pace {
    round_interval: Duration,
    last_round: Instant,
    window_start: Instant,
    heard: Set<ConnectionId>,
    was_crowded: bool,
}

impl Pace {
    pub fn new(round_interval: Duration) -> Self {
        let (last_round, window_start, heard, was_crowded) = Default::default();
        Self { round_interval, last_round, window_start, heard, was_crowded }
    }

    pub fn begin_round(&mut self, events: &[Event], now: Instant) {
        self.last_round = now;
        if now - self.window_start >= WINDOW {
            self.was_crowded = self.heard.len() >= CROWD;
            self.window_start = now;
            self.heard.clear();
        }
        for event in events {
            match event {
                _ if self.heard.len() >= CROWD => break,
                Event::Request { id, .. } => drop(self.heard.insert(id.connection)),
                _ => {}
            }
        }
    }

    /// Each yield lets this thread's sockets be written and read, however busy the disks keep it.
    pub async fn between_rounds(&self) {
        tokio::task::yield_now().await;
        let rest = self.rest(clock::now().instant);
        if !rest.is_zero() {
            // The whole thread sleeps, so that nothing that arrives meanwhile has to wake it.
            std::thread::sleep(rest);
            tokio::task::yield_now().await;
        }
    }

    fn rest(&self, now: Instant) -> Duration {
        if self.was_crowded { self.last_round + self.round_interval - now } else { Duration::ZERO }
    }
}
