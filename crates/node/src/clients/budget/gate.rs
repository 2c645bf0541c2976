//! Admission control for Produce requests: it lets in as many bytes as the cluster can soon
//! acknowledge, and shares them fairly among connections.
//!
//! # Invariant
//!
//! Under overload the queue forms here, where it can be ordered, and not in front of the disks.
//! [Turns](super::turns) says who goes next.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::turns::{Account, Turns};

/// The smallest window. With fewer bytes in flight, disks would stand idle between group commits.
const LEAST_WINDOW_BYTES: u64 = 4 << 20;
/// The window is adjusted this often.
const INTERVAL: Duration = Duration::from_millis(100);
const GROWTH: f64 = 1.1;
/// The weight of the latest interval in the moving average of bytes answered per second.
const RATE_WEIGHT: f64 = 0.2;

pub struct Gate(Mutex<State>);

/// Counts one unanswered write against the window, until it is dropped.
pub struct Pass {
    gate: Arc<Gate>,
    bytes: u64,
    since: Instant,
}

struct State {
    window: Window,
    admitted_bytes: u64,
    waiting: Turns<oneshot::Sender<Pass>>,
}

/// How many bytes of writes may be unanswered at once. Only writes that were answered late narrow
/// the window. Writes that are stuck behind a hung disk say nothing about the load, and other
/// writes need a wide window to get past them.
struct Window {
    bytes: u64,
    most_bytes: u64,
    longest_wait: Duration,
    answered_bytes_per_s: f64,
    interval_start: Instant,
    interval_bytes: u64,
    interval_late_bytes: u64,
}

impl Gate {
    pub fn new(most_bytes: u32, longest_wait: Duration) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State {
            window: Window::new(most_bytes.into(), longest_wait, Instant::now()),
            admitted_bytes: 0,
            waiting: Turns::default(),
        })))
    }

    pub fn try_enter(self: &Arc<Self>, bytes: u32) -> Option<Pass> {
        let mut state = self.0.lock();
        (state.waiting.is_empty() && state.fits(bytes.into()))
            .then(|| self.admit(&mut state, bytes.into()))
    }

    pub async fn enter(self: &Arc<Self>, bytes: u32, account: &mut Account) -> Pass {
        let (sender, pass) = oneshot::channel();
        self.change(|state| state.waiting.push(sender, bytes.into(), account));
        pass.await.expect("every write gets its turn")
    }

    /// Changes the state, and then admits the waiting writes that now fit.
    fn change(self: &Arc<Self>, change: impl FnOnce(&mut State)) {
        let mut state = self.0.lock();
        change(&mut state);
        let mut granted = Vec::new();
        while let Some((bytes, sender)) = state.next_in_turn() {
            granted.push((sender, self.admit(&mut state, bytes)));
        }
        // The lock is released first: the pass of a connection that has just closed is dropped
        // below, and dropping a pass takes the lock.
        drop(state);
        granted.into_iter().for_each(|(sender, pass)| drop(sender.send(pass)));
    }

    fn admit(self: &Arc<Self>, state: &mut State, bytes: u64) -> Pass {
        state.admitted_bytes += bytes;
        Pass { gate: Arc::clone(self), bytes, since: Instant::now() }
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let now = Instant::now();
        self.gate.change(|state| {
            state.admitted_bytes -= self.bytes;
            state.window.answered(self.bytes, now - self.since, now);
        });
    }
}

impl State {
    /// Whether a write fits in the window. One that is larger than the whole window is admitted
    /// when no other is in flight.
    fn fits(&self, bytes: u64) -> bool {
        self.admitted_bytes == 0 || self.admitted_bytes + bytes <= self.window.bytes
    }

    fn next_in_turn(&mut self) -> Option<(u64, oneshot::Sender<Pass>)> {
        loop {
            let (bytes, sender) = self.waiting.peek()?;
            if sender.is_closed() {
                self.waiting.pop();
            } else {
                return if self.fits(bytes) { self.waiting.pop() } else { None };
            }
        }
    }
}

impl Window {
    fn new(most_bytes: u64, longest_wait: Duration, now: Instant) -> Self {
        Self {
            bytes: most_bytes,
            most_bytes,
            longest_wait,
            answered_bytes_per_s: 0.0,
            interval_start: now,
            interval_bytes: 0,
            interval_late_bytes: 0,
        }
    }

    fn answered(&mut self, bytes: u64, wait: Duration, now: Instant) {
        self.interval_bytes += bytes;
        self.interval_late_bytes += if wait > self.longest_wait { bytes } else { 0 };
        let length = now.saturating_duration_since(self.interval_start);
        if length < INTERVAL {
            return;
        }
        let rate = self.interval_bytes as f64 / length.as_secs_f64();
        self.answered_bytes_per_s += (rate - self.answered_bytes_per_s) * RATE_WEIGHT;
        let wanted = match 2 * self.interval_late_bytes > self.interval_bytes {
            true => self.answered_bytes_per_s * self.longest_wait.as_secs_f64(),
            false => self.bytes as f64 * GROWTH,
        };
        self.bytes = (wanted as u64).max(LEAST_WINDOW_BYTES).min(self.most_bytes);
        (self.interval_start, self.interval_bytes, self.interval_late_bytes) = (now, 0, 0);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::{Pin, pin};
    use std::task::{Context, Poll, Waker};

    use super::*;

    const MB: u32 = 1_000_000;
    const LONGEST_WAIT: Duration = Duration::from_millis(250);

    fn poll(entering: Pin<&mut impl Future<Output = Pass>>) -> Poll<Pass> {
        entering.poll(&mut Context::from_waker(Waker::noop()))
    }

    #[test]
    fn a_connection_that_closes_while_it_waits_holds_nobody_up() {
        let gate = Gate::new(MB, LONGEST_WAIT);
        let inside = gate.try_enter(MB).unwrap();
        assert!(poll(pin!(gate.enter(MB, &mut Account::default()))).is_pending());
        drop(inside);
        assert!(gate.try_enter(MB).is_some());
    }

    #[test]
    fn the_window_narrows_to_what_is_answered_in_time_and_widens_when_the_load_passes() {
        let mut now = Instant::now();
        let mut window = Window::new((32 * MB).into(), LONGEST_WAIT, now);
        let mut answer_40_mb_a_second = |wait| {
            for _ in 0..30 {
                now += INTERVAL;
                window.answered((4 * MB).into(), wait, now);
            }
            (window.bytes as f64 / 1e6).round()
        };
        assert_eq!(answer_40_mb_a_second(Duration::from_millis(10)), 32.0);
        assert_eq!(answer_40_mb_a_second(Duration::from_millis(800)), 10.0);
        assert_eq!(answer_40_mb_a_second(Duration::from_millis(10)), 32.0);
    }
}
