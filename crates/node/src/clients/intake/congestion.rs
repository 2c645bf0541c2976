//! Decides whether the clients' network link is congested and, if so, how many bytes of large
//! writes may be in transit at once (the window).
//!
//! # Invariant
//!
//! Nothing is limited until many writes have been lost in transit, and with them a good share of
//! the bytes received. The window then follows the link's throughput, widens for as long as it
//! leaves the link idle, and is lifted once writes are no longer lost.

use std::time::Duration;

/// The window is adjusted this often.
pub const INTERVAL: Duration = Duration::from_millis(250);
/// Fewer lost writes than this in one interval point to faulty clients, not to a saturated link.
const MANY_LOST_WRITES: u32 = 8;
const LEAST_WASTED_BYTES: u64 = 256 << 10;
const WASTED_ONE_IN: u64 = 8;
/// Congestion ends after this many intervals in a row (ten seconds) in which no write is lost or
/// expires.
const CALM_INTERVALS: u32 = 40;
/// The window, as a share of the bytes that the link delivers in one interval.
const WINDOW_SHARE: f64 = 0.5;
const LEAST_WINDOW_BYTES: f64 = (2 << 20) as f64;
/// A link that delivers no more than this share of its best interval is taken to have spare
/// capacity.
const BUSY_SHARE: f64 = 0.75;
/// The factor by which the remembered best interval decays with each later interval.
const MEMORY: f64 = 0.99;
const GROWTH: f64 = 1.25;

/// What happened to large writes during one interval.
#[derive(Clone, Copy, Debug, Default)]
pub struct IntervalStats {
    pub received_bytes: u64,
    /// Writes that began to arrive, and then timed out or lost their connection.
    pub lost_writes: u32,
    /// The bytes that had been received of the lost writes.
    pub wasted_bytes: u64,
    /// Writes that were given up before their turn came.
    pub expired_writes: u32,
    /// Whether writes were waiting for a turn at the end of the interval.
    pub has_queue: bool,
}

pub struct Congestion {
    best_interval_bytes: f64,
    window_bytes: f64,
    calm_intervals: u32,
}

impl Congestion {
    /// The state of congestion after one more interval. `None` means that there is no congestion.
    pub fn after(before: Option<Self>, interval: IntervalStats) -> Option<Self> {
        let received = interval.received_bytes as f64;
        if interval.is_wasteful() {
            let window_bytes = window_for(received);
            return Some(Self { best_interval_bytes: received, window_bytes, calm_intervals: 0 });
        }
        let before = before?;
        let best_interval_bytes = received.max(before.best_interval_bytes * MEMORY);
        let window_bytes = match interval.has_queue && received <= best_interval_bytes * BUSY_SHARE
        {
            true => before.window_bytes * GROWTH,
            false => window_for(best_interval_bytes).max(before.window_bytes / GROWTH),
        };
        let is_calm = interval.lost_writes + interval.expired_writes == 0;
        let calm_intervals = if is_calm { before.calm_intervals + 1 } else { 0 };
        (calm_intervals < CALM_INTERVALS).then_some(Self {
            best_interval_bytes,
            window_bytes,
            calm_intervals,
        })
    }

    pub fn window_bytes(&self) -> u64 {
        self.window_bytes as u64
    }
}

impl IntervalStats {
    fn is_wasteful(&self) -> bool {
        self.lost_writes >= MANY_LOST_WRITES
            && self.wasted_bytes >= LEAST_WASTED_BYTES.max(self.received_bytes / WASTED_ONE_IN)
    }
}

fn window_for(interval_bytes: f64) -> f64 {
    (interval_bytes * WINDOW_SHARE).max(LEAST_WINDOW_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    fn losing(lost_writes: u32, wasted_bytes: u64, received_bytes: u64) -> IntervalStats {
        IntervalStats { lost_writes, wasted_bytes, received_bytes, ..IntervalStats::default() }
    }

    fn queueing(received_bytes: u64) -> IntervalStats {
        IntervalStats {
            received_bytes,
            expired_writes: 50,
            has_queue: true,
            ..IntervalStats::default()
        }
    }

    /// The window after these intervals, on a link that became congested while it delivered 20 MB
    /// in one interval.
    fn window_after(intervals: &[IntervalStats]) -> Option<u64> {
        let congestion = Congestion::after(None, losing(100, 10 * MB, 20 * MB));
        intervals
            .iter()
            .fold(congestion, |congestion, &interval| Congestion::after(congestion, interval))
            .map(|it| it.window_bytes())
    }

    #[test]
    fn one_slow_client_or_a_few_on_a_busy_link_or_empty_claims_are_not_congestion() {
        for interval in [losing(1, MB, MB), losing(20, MB, 100 * MB), losing(1000, 0, 0)] {
            assert!(Congestion::after(None, interval).is_none(), "{interval:?}");
        }
    }

    #[test]
    fn the_window_follows_a_busy_link() {
        assert_eq!(window_after(&[queueing(20 * MB); 100]), Some(10 * MB));
        assert_eq!(window_after(&[queueing(60 * MB)]), Some(30 * MB));
        assert_eq!(window_after(&[losing(100, 5 * MB, 6 * MB)]), Some(3 * MB));
    }

    #[test]
    fn writes_that_take_their_turns_and_send_nothing_cannot_keep_others_out() {
        assert!(window_after(&[queueing(0); 12]) > Some(100 * MB));
        let recovered = [[queueing(0); 12], [queueing(20 * MB); 12]].concat();
        assert_eq!(window_after(&recovered), Some(10 * MB));
    }

    #[test]
    fn congestion_ends_once_nothing_has_been_lost_for_ten_seconds() {
        assert!(window_after(&[losing(0, 0, 20 * MB); 39]).is_some());
        assert!(window_after(&[losing(0, 0, 20 * MB); 40]).is_none());
    }
}
