//! Trades a little latency for much less work, when many clients are writing at once.
//!
//! A round costs nearly the same however little it carries: a wake-up, a sync on each disk, a
//! message to each peer. A crowd of clients would start a new round for every request, so the
//! broker's threads rest between rounds and let work gather. A few clients cannot fill a round
//! however long it waits, and are likely to be waiting for their answers, so for them none rests.
//!
//! A resting thread is asleep rather than waiting, so what arrives meanwhile has nobody to wake.
//!
//! Where processors are scarce, each wake-up of each thread on a write's way is late, and fewer
//! rounds make writes faster. So the later that the broker wakes from its rests, the longer they get.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hawser_broker::{ConnectionId, Event};
use hawser_model::{Instant, Set};

use crate::clock;

/// This many connections, all heard from within one window, are a crowd.
const CROWD: usize = 48;
const WINDOW: Duration = Duration::from_millis(100);

/// A round lasts this many times as long as the thread has to wait for a processor.
const ROUND_OVER_LATENESS: u32 = 8;
/// Lateness is averaged over about this many rests.
const RESTS_REMEMBERED: u32 = 64;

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
    stretch: Stretch,
    last_round: Instant,
    window_start: Instant,
    heard: Set<ConnectionId>,
}

/// How long a round should be, given how late the thread has been waking.
struct Stretch {
    shortest: Duration,
    longest: Duration,
    lateness: Duration,
}

impl Crowd {
    pub fn rest_of(&self, interval: Duration) -> Rest {
        Rest { interval, crowd: self.clone() }
    }
}

impl Rest {
    /// Blocks until the next round may begin. If it had to, says how late it woke.
    pub fn after_round(&self, begun: Instant) -> Option<Duration> {
        let (is_crowded, due) = (self.crowd.0.load(Ordering::Relaxed), begun + self.interval);
        let left = is_crowded.then(|| due - clock::now().instant).filter(|left| !left.is_zero())?;
        std::thread::sleep(left);
        Some(clock::now().instant - due)
    }
}

impl Stretch {
    fn new(shortest: Duration, longest: Duration) -> Self {
        Self { shortest, longest: longest.max(shortest), lateness: Duration::ZERO }
    }

    fn after_waking(&mut self, late: Duration) -> Duration {
        // One long pause says little about the next wake-up.
        let late = late.min(self.longest);
        self.lateness = (self.lateness * (RESTS_REMEMBERED - 1) + late) / RESTS_REMEMBERED;
        (self.lateness * ROUND_OVER_LATENESS).clamp(self.shortest, self.longest)
    }
}

impl Pace {
    pub fn new(rest: Rest, longest_interval: Duration) -> Self {
        let stretch = Stretch::new(rest.interval, longest_interval);
        let (last_round, window_start, heard) = Default::default();
        Self { rest, stretch, last_round, window_start, heard }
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
    pub async fn between_rounds(&mut self) {
        tokio::task::yield_now().await;
        if let Some(late) = self.rest.after_round(self.last_round) {
            self.rest.interval = self.stretch.after_waking(late);
            tokio::task::yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn round_after(stretch: &mut Stretch, rests: usize, late_micros: u64) -> Duration {
        (0..rests).map(|_| stretch.after_waking(Duration::from_micros(late_micros))).last().unwrap()
    }

    #[test]
    fn rounds_lengthen_while_processors_are_scarce_and_shorten_again() {
        let mut stretch = Stretch::new(MILLISECOND, 8 * MILLISECOND);
        assert_eq!(round_after(&mut stretch, 500, 80), MILLISECOND);
        assert_eq!(round_after(&mut stretch, 500, 520).as_millis(), 4);
        assert_eq!(round_after(&mut stretch, 500, 5_000), 8 * MILLISECOND);
        assert_eq!(round_after(&mut stretch, 500, 80), MILLISECOND);
    }

    #[test]
    fn one_long_pause_hardly_counts() {
        let mut stretch = Stretch::new(MILLISECOND, 8 * MILLISECOND);
        round_after(&mut stretch, 500, 80);
        assert!(round_after(&mut stretch, 1, 3_000_000) < 2 * MILLISECOND);
    }
}
