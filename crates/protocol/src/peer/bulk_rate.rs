//! The rate of one connection that carries backfill, which gives way to other traffic on its link.
//!
//! TCP by itself fills a narrow link's queue, and live writes then wait behind that. So the sender
//! slows down while round trips stay above their least. They are the kernel's own, which wait for no
//! thread at either end, so busy cores do not pass for a full link.
//!
//! # Invariant
//!
//! The rate never falls below a minimum, so every backfill ends.

use std::time::Duration;

/// How often the rate is adjusted while the connection has something to send.
pub const INTERVAL: Duration = Duration::from_millis(10);
const FIRST_BYTES_PER_S: f64 = 8e6;
const LEAST_BYTES_PER_S: f64 = 1e6;
const LEAST_REPAIR_BYTES_PER_S: f64 = 8e6;
/// A queue is harmless up to this, or a few times the jitter that other traffic causes anyway.
const HARMLESS: Duration = Duration::from_millis(1);
const HARMLESS_JITTERS: u32 = 6;
const MOST_JITTER: Duration = Duration::from_millis(11);
/// What a cut leaves of the rate. The longer the queue, the less.
const SLIGHTEST_CUT: f64 = 0.85;
const DEEPEST_CUT: f64 = 0.5;
/// Of the rate at which a queue began, if that was reached slowly.
const SAFE_SHARE: f64 = 0.8;
/// The growth in one interval: least after a cut, and then more and more.
const LEAST_GROWTH: f64 = 0.006;
const ACCELERATION: f64 = 1.025;
const MOST_GROWTH: f64 = 0.25;

pub struct BulkRate {
    bytes_per_s: f64,
    growth: f64,
    /// Cuts must go deeper than this to drain a queue, so the rate then returns here quickly.
    safe_bytes_per_s: f64,
    /// The last two, the latest first.
    queues: [Duration; 2],
    /// How far they usually stray from a straight line, as those of a queue of our own making do not.
    jitter: Duration,
    since_cut: Duration,
}

/// What the connection has seen in an interval.
#[derive(Clone, Copy)]
pub struct Sample {
    pub elapsed: Duration,
    pub acknowledged_bytes: u64,
    /// By how much round trips exceed the least one.
    pub queue: Duration,
    pub is_repair: bool,
}

impl Default for BulkRate {
    fn default() -> Self {
        let (safe_bytes_per_s, queues, jitter, since_cut) = Default::default();
        let (bytes_per_s, growth) = (FIRST_BYTES_PER_S, MOST_GROWTH);
        Self { bytes_per_s, growth, safe_bytes_per_s, queues, jitter, since_cut }
    }
}

impl BulkRate {
    pub fn bytes_per_s(&self) -> u64 {
        self.bytes_per_s as u64
    }

    pub fn adjust(&mut self, Sample { elapsed, acknowledged_bytes, queue, is_repair }: Sample) {
        self.since_cut += elapsed;
        // Without an acknowledgement there is no new round trip.
        if acknowledged_bytes > 0 {
            self.judge(queue, acknowledged_bytes as f64 / elapsed.as_secs_f64());
        }
        let least = if is_repair { LEAST_REPAIR_BYTES_PER_S } else { LEAST_BYTES_PER_S };
        self.bytes_per_s = self.bytes_per_s.max(least);
    }

    fn judge(&mut self, queue: Duration, carried_bytes_per_s: f64) {
        let [last, earlier] = self.queues;
        let harmless = HARMLESS.max(HARMLESS_JITTERS * self.jitter);
        if queue.min(last) <= harmless {
            // A rate that is not being used proves nothing of a higher one.
            if 2.0 * carried_bytes_per_s >= self.bytes_per_s {
                self.growth = MOST_GROWTH.min(self.growth * ACCELERATION);
                let regained = self.safe_bytes_per_s.min(self.bytes_per_s * (1.0 + MOST_GROWTH));
                self.bytes_per_s = regained.max(self.bytes_per_s * (1.0 + self.growth));
            }
        } else if self.since_cut > queue + INTERVAL && queue >= last {
            let cut = harmless.div_duration_f64(queue).sqrt().clamp(DEEPEST_CUT, SLIGHTEST_CUT);
            if self.growth > LEAST_GROWTH {
                self.safe_bytes_per_s = self.bytes_per_s * (SAFE_SHARE - 2.0 * self.growth);
            }
            self.bytes_per_s *= cut;
            (self.growth, self.since_cut) = (LEAST_GROWTH, Duration::ZERO);
        }
        let bend = (queue + earlier).abs_diff(2 * last).min(MOST_JITTER);
        (self.queues, self.jitter) = ([queue, last], (self.jitter * 31 + bend) / 32);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const LIVE_BYTES_PER_MS: f64 = 50e3;
    const SECONDS: u32 = 40;

    /// Sends over a link that has this much to spare, whose live writes come in batches of this size.
    /// `noise_ms` lengthens the round trips of each millisecond. Returns the rate of all the
    /// connections together, and the queue's mean length in milliseconds.
    fn send(
        connections: usize,
        spare: f64,
        batch_bytes: f64,
        noise_ms: fn(u32) -> f64,
    ) -> (f64, f64) {
        let new = |_| (BulkRate::default(), VecDeque::new());
        let mut senders = Vec::from_iter((0..connections).map(new));
        let bytes_per_ms = spare / 1e3 + LIVE_BYTES_PER_MS;
        let (mut queue_ms, mut sent, mut waited_ms, mut next_batch) = (0.0_f64, 0.0, 0.0, 0.0);
        for ms in 0..SECONDS * 1000 {
            let now = f64::from(ms);
            while next_batch <= now {
                queue_ms += batch_bytes / bytes_per_ms;
                next_batch +=
                    batch_bytes / LIVE_BYTES_PER_MS * 2.0 * draw((next_batch * 1e4) as u32 + 1);
            }
            for (rate, unacknowledged) in &mut senders {
                let bytes = rate.bytes_per_s() / 1000;
                unacknowledged.push_back((now + queue_ms, bytes, queue_ms + noise_ms(ms)));
                (queue_ms, sent) = (queue_ms + bytes as f64 / bytes_per_ms, sent + bytes as f64);
                if ms % 10 == 9 {
                    let (elapsed, queue) = (INTERVAL, Duration::ZERO);
                    let mut sample =
                        Sample { elapsed, acknowledged_bytes: 0, queue, is_repair: false };
                    while let Some((_, bytes, ms)) = unacknowledged.pop_front_if(|it| it.0 <= now) {
                        sample.acknowledged_bytes += bytes;
                        sample.queue = Duration::from_secs_f64(ms / 1e3);
                    }
                    rate.adjust(sample);
                }
            }
            queue_ms = (queue_ms - 1.0).max(0.0);
            waited_ms += queue_ms;
        }
        (sent / f64::from(SECONDS), waited_ms / f64::from(SECONDS * 1000))
    }

    fn draw(n: u32) -> f64 {
        (0.5 + f64::from((n.wrapping_mul(2_654_435_761) >> 7).wrapping_mul(2_246_822_519) >> 24))
            / 256.0
    }

    #[test]
    fn backfill_takes_what_is_spare() {
        assert!(send(1, 5e9, 1e4, |_| 0.0).0 > 4e9);
    }

    #[test]
    fn backfill_recovers_quickly_from_latency_that_it_did_not_cause() {
        let noise_ms = |ms| match ms {
            3000..5000 => 100.0,
            1000.. if ms % 500 < 100 => 6.0,
            _ => 0.0,
        };
        let (rate, _) = send(1, 400e6, 1e4, noise_ms);
        assert!(rate > 200e6, "{rate}");
    }

    #[test]
    fn jitter_does_not_wear_the_rate_down() {
        let (rate, _) = send(1, 400e6, 1e4, |ms| 3.0 * (draw(ms) + draw(ms / 170)));
        assert!(rate > 250e6, "{rate}");
    }

    #[test]
    fn backfill_yields_to_live_writes() {
        for connections in [1, 3] {
            let (rate, queue_ms) = send(connections, 16e6, 1e4, |_| 0.0);
            assert!((12e6..16e6).contains(&rate) && queue_ms < 2.5, "{rate}, {queue_ms}");
        }
    }

    #[test]
    fn the_queues_of_large_live_batches_leave_backfill_what_is_spare() {
        let (rate, queue_ms) = send(3, 10e6, 1e6, |_| 0.0);
        assert!(rate > 7.5e6 && queue_ms < 150.0, "{rate}, {queue_ms}");
    }

    #[test]
    fn with_nothing_to_spare_backfill_falls_to_its_minimum_rate_and_never_stops() {
        let (rate, _) = send(1, 0.0, 1e4, |_| 0.0);
        assert!((LEAST_BYTES_PER_S..1.5 * LEAST_BYTES_PER_S).contains(&rate), "{rate}");
    }
}
