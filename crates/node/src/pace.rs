//! Trades a little latency for much less work, when many clients are writing at once.
//!
//! A round costs nearly the same however little it carries: a wake-up, a sync on each disk, a
//! message to each peer. A crowd of clients would start a new round for every request, so the
//! broker's threads rest between rounds and let work gather. A few clients cannot fill a round
//! however long it waits, and are likely to be waiting for their answers, so for them none rests.
//!
//! A resting thread is asleep rather than waiting, so what arrives meanwhile has nobody to wake.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hawser_broker::{ConnectionId, Event};
use hawser_model::{Instant, Set};

use crate::clock;

/// This many connections, all heard from within one window, are a crowd.
const CROWD: usize = 48;
const WINDOW: Duration = Duration::from_millis(100);

/// Whether there was a crowd in the last window.
#[derive(Clone, Default)]
pub struct Crowd(Arc<AtomicBool>);

/// The least time from one of a thread's rounds to the next, while there is a crowd.
#[derive(Clone, Default)]
pub struct Rest {
    interval: Duration,
    crowd: Crowd,
}

/// The pace of the broker's own thread, which also counts the crowd.
pub struct Pace {
    rest: Rest,
    last_round: Instant,
    window_start: Instant,
    heard: Set<ConnectionId>,
}

impl Crowd {
    pub fn rest_of(&self, interval: Duration) -> Rest {
        Rest { interval, crowd: self.clone() }
    }
}

impl Rest {
    /// Blocks until the next round may begin. False if it could at once.
    pub fn after_round(&self, begun: Instant) -> bool {
        let is_crowded = self.crowd.0.load(Ordering::Relaxed);
        let left = is_crowded.then(|| begun + self.interval - clock::now().instant);
        left.filter(|left| !left.is_zero()).map(std::thread::sleep).is_some()
    }
}

impl Pace {
    pub fn new(rest: Rest) -> Self {
        let (last_round, window_start, heard) = Default::default();
        Self { rest, last_round, window_start, heard }
    }

    pub fn begin_round(&mut self, events: &[Event], now: Instant) {
        self.last_round = now;
        if now - self.window_start >= WINDOW {
            self.rest.crowd.0.store(self.heard.len() >= CROWD, Ordering::Relaxed);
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
        if self.rest.after_round(self.last_round) {
            tokio::task::yield_now().await;
        }
    }
}
