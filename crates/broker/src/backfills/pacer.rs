//! Sets the rate of backfill from the latency of live writes, much like TCP's congestion control.
//!
//! # Invariant
//!
//! The rate never falls below a minimum, and live traffic does not count toward it. So every
//! backfill finishes, however busy its partition is.
//!
//! The rate starts low and doubles until the latency of live writes rises above its baseline. From
//! then on it grows slowly, and is cut while latency is too high, gently at first. When latency
//! recovers, the rate doubles again up to a little less than it was, because most spikes in latency
//! are not caused by backfill. Chunks shrink with the rate, since on a slow link one large chunk
//! would stall the live writes behind it.

use std::time::Duration;

use hawser_model::Instant;

const MIN_BYTES_PER_S: f64 = 2e6;
/// The minimum rate while some partition is under-replicated, and not merely being moved.
const URGENT_MIN_BYTES_PER_S: f64 = 16e6;
const FIRST_BYTES_PER_S: f64 = 32e6;
const WARM_UP: f64 = 2.0;
const SPEED_UP: f64 = 1.06;
/// The deepest cut in one interval, as a factor of the rate. After a cut, the rate also returns
/// quickly only to this fraction of what it was.
const SLOW_DOWN: f64 = 0.7;
/// The rate is kept within this multiple of the measured throughput, so that a cut takes effect.
const HEADROOM: f64 = 3.0;

/// How often the rate is adjusted.
const INTERVAL: Duration = Duration::from_millis(100);
/// After this long with no backfill, the rate returns to its initial value.
const FORGET_AFTER: Duration = Duration::from_secs(2);
/// A chunk holds what the rate allows in this time, or in the time that the disk takes to store a
/// chunk if that is longer.
const CHUNK_TIME: Duration = Duration::from_millis(20);

/// The fraction by which backfill may raise the latency of live writes above the baseline, in
/// addition to the baseline's usual deviation.
const TOLERANCE: f64 = 0.15;
const TOLERATED_DEVIATIONS: f64 = 2.0;
const SLACK_S: f64 = 0.002;
/// Above this rate, more speed is worth little, so the tolerated extra latency shrinks.
const AMPLE_BYTES_PER_S: f64 = 250e6;
/// The weight of one interval in the moving average of the baseline. The baseline is sampled while
/// there is no backfill, and also at the minimum rate, where high latency must have another cause.
const BASELINE_WEIGHT: f64 = 0.05;
const BASELINE_WEIGHT_AT_MIN_RATE: f64 = 0.02;

#[derive(Clone, Copy)]
pub enum Direction {
    Fetching,
    Serving,
}

pub struct Pacer {
    bytes_per_s: f64,
    /// The rate doubles up to this value, and grows slowly beyond it.
    safe_bytes_per_s: f64,
    is_delaying_writes: bool,
    /// For each direction, the time by which the rate allows all that has been copied so far.
    paid_until: [Instant; 2],
    copied_per_s: f64,
    store_time: Duration,
    urgent_until: Instant,
    interval: Interval,
    baseline: Option<Baseline>,
}

#[derive(Default)]
struct Interval {
    start: Instant,
    total_wait: Duration,
    waits: u32,
    copied_bytes: usize,
}

/// The latency of live writes without backfill: its mean and mean deviation, in seconds.
struct Baseline {
    mean: f64,
    deviation: f64,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            bytes_per_s: FIRST_BYTES_PER_S,
            safe_bytes_per_s: f64::INFINITY,
            is_delaying_writes: false,
            paid_until: Default::default(),
            copied_per_s: 0.0,
            store_time: Duration::ZERO,
            urgent_until: Instant::default(),
            interval: Interval::default(),
            baseline: None,
        }
    }
}

impl Pacer {
    /// Records how long a live write waited for its fsync, or for its commit.
    pub fn observe(&mut self, wait: Duration) {
        self.interval.total_wait += wait;
        self.interval.waits += 1;
    }

    /// Records how long the disk took to store a chunk. Chunks grow with this time, because on a
    /// disk with slow fsyncs small chunks would not reach even the minimum rate.
    pub fn stored_after(&mut self, time: Duration) {
        self.store_time = (self.store_time * 3 + time) / 4;
    }

    pub fn note_urgency(&mut self, now: Instant) {
        self.urgent_until = now + FORGET_AFTER;
        self.bytes_per_s = self.bytes_per_s.max(URGENT_MIN_BYTES_PER_S);
    }

    pub fn chunk_bytes(&self, most: u32) -> u32 {
        most.min((self.bytes_per_s * CHUNK_TIME.max(self.store_time).as_secs_f64()) as u32)
    }

    /// The earliest time at which the next chunk may be requested or served.
    pub fn next_turn(&self, direction: Direction) -> Instant {
        self.paid_until[direction as usize]
    }

    pub fn charge(&mut self, direction: Direction, bytes: usize, since: Instant) {
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        self.paid_until[direction as usize] = self.next_turn(direction).max(since) + cost;
        self.interval.copied_bytes += bytes;
    }

    pub fn tick(&mut self, now: Instant) {
        let length = now - self.interval.start;
        if length < INTERVAL {
            return;
        }
        let interval =
            std::mem::replace(&mut self.interval, Interval { start: now, ..Interval::default() });
        let wait = interval.total_wait.checked_div(interval.waits).map(|wait| wait.as_secs_f64());
        let copied_per_s = interval.copied_bytes as f64 / length.as_secs_f64();
        self.copied_per_s = copied_per_s.max(self.copied_per_s * SLOW_DOWN);
        let idle_for = now - self.paid_until[0].max(self.paid_until[1]);
        if interval.copied_bytes > 0 || idle_for < INTERVAL {
            return self.adjust(wait, now);
        }
        if idle_for > FORGET_AFTER {
            (self.bytes_per_s, self.safe_bytes_per_s) = (FIRST_BYTES_PER_S, f64::INFINITY);
            self.store_time = Duration::ZERO;
        }
        if let Some(wait) = wait {
            self.learn(wait, BASELINE_WEIGHT);
        }
    }

    fn adjust(&mut self, wait: Option<f64>, now: Instant) {
        let is_urgent = now < self.urgent_until;
        let min_rate = if is_urgent { URGENT_MIN_BYTES_PER_S } else { MIN_BYTES_PER_S };
        let wanted = self.wanted_after(wait);
        let useful = (self.copied_per_s * HEADROOM).max(FIRST_BYTES_PER_S);
        self.set_rate(wanted.min(useful).max(min_rate), now);
        if let Some(wait) = wait.filter(|_| wanted < min_rate || self.baseline.is_none()) {
            self.learn(wait, BASELINE_WEIGHT_AT_MIN_RATE);
        }
    }

    /// Changes the rate, and rescales the pause that is still due for earlier chunks. Otherwise one
    /// large chunk that was charged at the minimum rate would hold backfill up for a long time.
    fn set_rate(&mut self, bytes_per_s: f64, now: Instant) {
        let change = std::mem::replace(&mut self.bytes_per_s, bytes_per_s) / bytes_per_s;
        for paid_until in self.paid_until.iter_mut().filter(|until| **until > now) {
            *paid_until = now + (*paid_until - now).mul_f64(change);
        }
    }

    fn wanted_after(&mut self, wait: Option<f64>) -> f64 {
        let rate = self.bytes_per_s;
        let tolerance_scale = (AMPLE_BYTES_PER_S / rate).min(1.0).powi(2);
        let limit = |baseline: &Baseline| {
            baseline.mean
                + baseline.deviation * TOLERATED_DEVIATIONS
                + (baseline.mean * TOLERANCE + SLACK_S) * tolerance_scale
        };
        let excess =
            wait.zip(self.baseline.as_ref()).map_or(0.0, |(wait, baseline)| wait / limit(baseline));
        let was_delaying_writes = std::mem::replace(&mut self.is_delaying_writes, excess > 1.0);
        if !self.is_delaying_writes {
            return (rate * WARM_UP).min(self.safe_bytes_per_s).max(rate * SPEED_UP);
        }
        if was_delaying_writes {
            return rate * SLOW_DOWN;
        }
        self.safe_bytes_per_s = rate.min(self.copied_per_s) * SLOW_DOWN;
        rate * excess.recip().max(SLOW_DOWN)
    }

    fn learn(&mut self, wait: f64, weight: f64) {
        let baseline = self.baseline.get_or_insert(Baseline { mean: wait, deviation: 0.0 });
        baseline.deviation += ((wait - baseline.mean).abs() - baseline.deviation) * weight;
        baseline.mean += (wait - baseline.mean) * weight;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASELINE: Duration = Duration::from_millis(5);
    const STEP: Duration = Duration::from_millis(1);

    /// After one second without backfill, backfills as fast as the pacer allows over a link with
    /// this much spare bandwidth, on which live writes queue behind the chunks. Returns the rate
    /// reached and the mean latency of the live writes.
    fn backfill_with_spare(spare_bytes_per_s: f64) -> (f64, Duration) {
        backfill_with_noise(spare_bytes_per_s, |_| Duration::ZERO)
    }

    /// `noise` gives the extra latency that writes have at each millisecond, for unrelated reasons.
    fn backfill_with_noise(
        spare_bytes_per_s: f64,
        noise: impl Fn(u32) -> Duration,
    ) -> (f64, Duration) {
        let (mut pacer, mut now) = (Pacer::default(), Instant::default());
        let (mut queued, mut copied, mut waited) = (0.0, 0.0, Duration::ZERO);
        let capacity = spare_bytes_per_s + 80e6;
        for step in 0..21_000 {
            now = now + STEP;
            if step >= 1000 && pacer.next_turn(Direction::Fetching) <= now {
                let bytes = pacer.chunk_bytes(8 << 20);
                pacer.charge(Direction::Fetching, bytes as usize, now);
                (queued, copied) = (queued + f64::from(bytes), copied + f64::from(bytes));
            }
            queued = (queued - spare_bytes_per_s * STEP.as_secs_f64()).max(0.0);
            let wait = BASELINE + noise(step) + Duration::from_secs_f64(queued / capacity);
            waited += wait;
            pacer.observe(wait);
            pacer.tick(now);
        }
        (copied / 20.0, waited / 21_000)
    }

    #[test]
    fn backfill_takes_what_is_spare() {
        assert!(backfill_with_spare(5e9).0 > 500e6);
    }

    #[test]
    fn backfill_recovers_quickly_from_latency_that_it_did_not_cause() {
        let noise = |ms| match ms {
            3000..5000 => Duration::from_millis(100),
            1000.. if ms % 500 < 100 => Duration::from_millis(6),
            _ => Duration::ZERO,
        };
        let (rate, _) = backfill_with_noise(400e6, noise);
        assert!(rate > 200e6, "{rate}");
    }

    #[test]
    fn backfill_yields_to_live_writes() {
        let (rate, wait) = backfill_with_spare(16e6);
        assert!((MIN_BYTES_PER_S..16e6).contains(&rate), "{rate}");
        assert!(wait < BASELINE * 3 / 2, "{wait:?}");
    }

    #[test]
    fn with_nothing_to_spare_backfill_falls_to_its_minimum_rate_and_never_stops() {
        let (rate, _) = backfill_with_spare(0.0);
        assert!((MIN_BYTES_PER_S..1.5 * MIN_BYTES_PER_S).contains(&rate), "{rate}");
    }
}
