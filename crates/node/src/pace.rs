//! Trades a little latency for much less work, when many clients are writing at once.
//!
//! A round costs nearly the same however little it carries: a wake-up, a sync on each disk, a
//! message to each peer. A crowd of clients would start a new round for every request, so the
//! broker rests between rounds and lets requests gather. A few clients cannot fill a round however
//! long it waits, and are likely to be waiting for their answers, so for them it never rests.
//!
//! Syncs are the dearest part of a round, so each disk's journal rests too, and for longer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hawser_broker::{ConnectionId, Event};
use hawser_model::{Instant, Set};

use crate::clock;
use crate::config::ProcessSettings;

/// This many connections, all heard from within one window, are a crowd.
const CROWD: usize = 48;
const WINDOW: Duration = Duration::from_millis(100);

pub struct Pace {
    round_interval: Duration,
    last_round: Instant,
    window_start: Instant,
    heard: Set<ConnectionId>,
    was_crowded: Arc<AtomicBool>,
    sync_interval: Duration,
}

/// The pace of the disks' journals.
pub struct SyncPace {
    interval: Duration,
    was_crowded: Arc<AtomicBool>,
}

impl Pace {
    pub fn new(settings: &ProcessSettings) -> Self {
        let &ProcessSettings { round_interval, sync_interval, .. } = settings;
        let (last_round, window_start, heard, was_crowded) = Default::default();
        Self { round_interval, last_round, window_start, heard, was_crowded, sync_interval }
    }

    pub fn of_syncs(&self) -> SyncPace {
        SyncPace { interval: self.sync_interval, was_crowded: Arc::clone(&self.was_crowded) }
    }

    pub fn begin_round(&mut self, events: &[Event], now: Instant) {
        self.last_round = now;
        if now - self.window_start >= WINDOW {
            self.was_crowded.store(self.heard.len() >= CROWD, Ordering::Relaxed);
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
        let rest = rest_until(self.last_round + self.round_interval, &self.was_crowded);
        if !rest.is_zero() {
            // The whole thread sleeps, so that nothing that arrives meanwhile has to wake it.
            std::thread::sleep(rest);
            tokio::task::yield_now().await;
        }
    }
}

impl SyncPace {
    /// Blocks. Writes that are submitted meanwhile have no thread to wake.
    pub fn after_sync(&self, begun: Instant) {
        std::thread::sleep(rest_until(begun + self.interval, &self.was_crowded));
    }
}

fn rest_until(end: Instant, was_crowded: &AtomicBool) -> Duration {
    if was_crowded.load(Ordering::Relaxed) { end - clock::now().instant } else { Duration::ZERO }
}
