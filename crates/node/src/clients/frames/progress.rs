//! Decides when a large frame has stalled, which costs it its connection if it is in others' way.
//!
//! A frame must keep making strides, and the more memory it holds, the longer they must be. So one that
//! is merely slow goes on, and those that hold most and move least do not.

use std::time::Duration;

use tokio::time::Instant;

pub const LEAST_STRIDE_BYTES: usize = 8 << 10;
/// A stride is at least this part of the memory that the frame holds. One that has less than the full
/// timeout is shorter in proportion, so a wait for memory does not raise the rate that a frame needs.
const STRIDE_DIVISOR: usize = 16;
const STRIDE_TIMEOUT: Duration = Duration::from_secs(2);
/// The time that a frame waits for memory is taken off its timeout, down to this. Its sender has had
/// that time to get ready, and a long queue of stalled frames must not take two seconds each.
const LEAST_STRIDE_TIMEOUT: Duration = Duration::from_millis(300);

pub struct Progress {
    timeout: Duration,
    stride_began: Instant,
    stride_bytes: usize,
}

impl Progress {
    pub fn new(now: Instant) -> Self {
        Self { timeout: STRIDE_TIMEOUT, stride_began: now, stride_bytes: 0 }
    }

    pub fn stalls_at(&self) -> Instant {
        self.stride_began + self.timeout
    }

    pub fn waited_for_memory(&mut self, wait: Duration) {
        self.stride_began += wait;
        self.timeout = self.timeout.saturating_sub(wait).max(LEAST_STRIDE_TIMEOUT);
    }

    /// A frame that keeps moving earns its full timeout back.
    pub fn received(&mut self, bytes: usize, held_bytes: usize, now: Instant) {
        self.stride_bytes += bytes;
        let part_of_timeout = self.timeout.div_duration_f64(STRIDE_TIMEOUT);
        let stride_bytes = ((held_bytes / STRIDE_DIVISOR) as f64 * part_of_timeout) as usize;
        if self.stride_bytes >= LEAST_STRIDE_BYTES.max(stride_bytes) {
            let timeout = STRIDE_TIMEOUT.min(self.timeout + (now - self.stride_began));
            *self = Self { timeout, ..Self::new(now) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a frame ever counts as stalled, if it arrives at this rate after a long wait for memory.
    fn stalls(frame_bytes: usize, bytes_per_s: usize) -> bool {
        stalls_holding(frame_bytes, bytes_per_s, usize::next_power_of_two)
    }

    fn stalls_holding(
        frame_bytes: usize,
        bytes_per_s: usize,
        held: impl Fn(usize) -> usize,
    ) -> bool {
        const TICKS_PER_S: usize = 20;
        let mut now = Instant::now();
        let mut progress = Progress::new(now);
        now += 10 * STRIDE_TIMEOUT;
        progress.waited_for_memory(10 * STRIDE_TIMEOUT);
        (32 << 10..frame_bytes).step_by(bytes_per_s / TICKS_PER_S).any(|arrived| {
            now += Duration::from_secs(1) / TICKS_PER_S as u32;
            let is_late = now > progress.stalls_at();
            progress.received(bytes_per_s / TICKS_PER_S, held(arrived), now);
            is_late
        })
    }

    #[test]
    fn a_frame_that_waited_for_its_overdraft_need_only_arrive_in_half_a_minute() {
        for bytes in [1 << 20, 32 << 20] {
            assert!(!stalls_holding(bytes, bytes / 20, |_| bytes));
            assert!(stalls_holding(bytes, bytes / 40, |_| bytes));
        }
    }

    #[test]
    fn a_frame_on_a_slow_link_has_not_stalled_but_one_that_holds_much_and_trickles_has() {
        assert!(!stalls(1 << 20, 50_000));
        assert!(stalls(1 << 20, 5000));
        assert!(stalls(16 << 20, 50_000));
    }
}
