//! Lets large Produce requests (writes) cross a congested network link a few at a time.
//!
//! Writes that share a saturated link all arrive late together. Their clients time out, reconnect
//! and send the same bytes again, while their kernels go on sending the abandoned requests. That
//! queue is in the network, but a socket that is not read stops its sender, so the broker can
//! decide the order.
//!
//! # Invariant
//!
//! Unless there is [congestion], no write waits here and none is dropped. Under congestion, a
//! connection's first large write waits for its turn. The newest goes first, since its client is
//! the likeliest still to be waiting. A write that exceeds its own timeout loses its connection,
//! and its client sends it again, as it was about to do anyway.

mod congestion;

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use self::congestion::{Congestion, INTERVAL, IntervalStats};
use crate::metrics::Metrics;
use crate::socket::FirstWindow;

/// The least time that a write gets. Some clients put a tiny timeout in the request, and in fact
/// wait much longer.
const MIN_WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// A frame's length is only the client's claim, so no write counts for more bytes than this.
const MOST_EXPECTED_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct Intake {
    state: Mutex<State>,
    /// Notified whenever a large write begins to arrive.
    activity: Notify,
}

#[derive(Default)]
struct State {
    congestion: Option<Congestion>,
    interval: IntervalStats,
    /// The bytes still expected from all the writes that have been given their turn.
    expected_bytes: u64,
    /// The writes that wait for a turn, by order of arrival, each with the bytes expected from it.
    waiting: BTreeMap<u64, (u64, oneshot::Sender<()>)>,
    arrivals: u64,
}

/// What is known of a large write from its first bytes.
pub struct Write {
    pub missing_bytes: usize,
    pub timeout: Duration,
    /// This is the first large write on its connection.
    pub is_first: bool,
}

/// One large write, from its first bytes until this is dropped.
pub struct Arrival<'a> {
    intake: &'a Intake,
    serial: u64,
    deadline: Instant,
    progress: Mutex<Progress>,
}

struct Progress {
    received_bytes: u64,
    missing_bytes: u64,
    is_lost: bool,
}

impl Intake {
    /// Waits until the rest of the write may be read. `None` if the write times out first.
    pub async fn admit(&self, write: Write) -> Option<Arrival<'_>> {
        let deadline = Instant::now() + write.timeout.max(MIN_WRITE_TIMEOUT);
        let progress = Progress {
            received_bytes: 0,
            missing_bytes: write.missing_bytes as u64,
            is_lost: false,
        };
        let (sender, turn) = oneshot::channel();
        let serial = self.change(|state| {
            state.arrivals += 1;
            if write.is_first {
                state.waiting.insert(state.arrivals, (progress.expected_bytes(), sender));
            } else {
                state.give_turn(progress.expected_bytes(), sender);
            }
            state.arrivals
        });
        self.activity.notify_one();
        let arrival = Arrival { intake: self, serial, deadline, progress: Mutex::new(progress) };
        timeout_at(deadline, turn).await.ok().map(|_| arrival)
    }

    /// Reassesses congestion after every interval, and sleeps while no large write is arriving.
    pub async fn watch(&self, listener: &TcpListener, metrics: &Metrics) {
        let first_window = FirstWindow::of(listener);
        loop {
            sleep(INTERVAL).await;
            let (is_congested, is_idle) = self.change(|state| {
                state.end_interval();
                (
                    state.congestion.is_some(),
                    state.congestion.is_none() && state.expected_bytes == 0,
                )
            });
            if metrics.client_link_saturated.set(is_congested.into()) != i64::from(is_congested) {
                report(is_congested);
                if let Err(error) = first_window.narrow(is_congested) {
                    tracing::warn!(%error, "cannot resize new TCP windows; that needs Linux 5.14");
                }
            }
            if is_idle {
                self.activity.notified().await;
            }
        }
    }

    /// Changes the state, and then gives turns to the waiting writes that now fit.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let outcome = change(&mut state);
        while state
            .congestion
            .as_ref()
            .is_none_or(|congestion| state.expected_bytes < congestion.window_bytes())
            && let Some((_, (bytes, turn))) = state.waiting.pop_last()
        {
            state.give_turn(bytes, turn);
        }
        outcome
    }
}

impl State {
    fn give_turn(&mut self, expected_bytes: u64, turn: oneshot::Sender<()>) {
        self.expected_bytes += expected_bytes;
        // If the write has stopped waiting, dropping its `Arrival` is about to subtract these bytes
        // again.
        let _ = turn.send(());
    }

    fn end_interval(&mut self) {
        let interval = IntervalStats {
            has_queue: !self.waiting.is_empty(),
            ..std::mem::take(&mut self.interval)
        };
        self.congestion = Congestion::after(self.congestion.take(), interval);
    }
}

impl Arrival<'_> {
    pub fn note(&self, bytes: usize) {
        let (mut progress, bytes) = (self.progress.lock(), bytes as u64);
        let expected_before = progress.expected_bytes();
        progress.received_bytes += bytes;
        progress.missing_bytes = progress.missing_bytes.saturating_sub(bytes);
        self.intake.change(|state| {
            state.interval.received_bytes += bytes;
            state.expected_bytes -= expected_before - progress.expected_bytes();
        });
    }

    /// Returns once this write has timed out and the link is congested.
    pub async fn overdue(&self) {
        sleep_until(self.deadline).await;
        self.progress.lock().count_as_lost(&mut self.intake.state.lock().interval);
        while self.intake.state.lock().congestion.is_none() {
            sleep(INTERVAL).await;
        }
    }
}

impl Progress {
    fn expected_bytes(&self) -> u64 {
        self.missing_bytes.min(MOST_EXPECTED_BYTES)
    }

    fn count_as_lost(&mut self, interval: &mut IntervalStats) {
        if !std::mem::replace(&mut self.is_lost, true) {
            interval.lost_writes += 1;
            interval.wasted_bytes += self.received_bytes;
        }
    }
}

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        let progress = self.progress.get_mut();
        self.intake.change(|state| {
            if state.waiting.remove(&self.serial).is_some() {
                state.interval.expired_writes += 1;
            } else if progress.missing_bytes > 0 {
                state.expected_bytes -= progress.expected_bytes();
                progress.count_as_lost(&mut state.interval);
            }
        });
    }
}

fn report(is_congested: bool) {
    match is_congested {
        true => tracing::warn!(
            "large Produce requests time out while arriving, so they are now read a few at a time; \
             is the clients' link too narrow, or their request timeout too short?"
        ),
        false => tracing::info!("large Produce requests arrive in time again"),
    }
}

#[cfg(test)]
mod tests;
