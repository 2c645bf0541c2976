//! Detects a disk that hangs or is very slow, without relying on the disk's own threads.
//!
//! # Invariant
//!
//! A disk is measured by the work that it completes, never by the length of its queue. While it has
//! writes to do, time adds to its *debt*, and each fsync pays some of that off. A disk whose debt
//! reaches the stall timeout is stalled. The time is taken from the [overload
//! detector's](crate::overload_detector) clock, so slowness that other brokers share does not
//! count. A disk stops being stalled once it has been healthy for a few seconds, so a false alarm
//! never takes it offline for good.

use std::time::Duration;

use hawser_model::Instant;

/// A disk that completes work less often than this builds up debt.
const FINISHES_PER_TIMEOUT: u32 = 4;
/// An fsync also pays off the time that its bytes would take at this rate.
const SLOW_BYTES_PER_S: f64 = 8e6;
const STALL_CLEARS_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Health {
    debt: Duration,
    /// How much of its debt the disk pays off for each piece of work that it completes.
    allowance: Duration,
    commits: Pace,
    /// The commits and the steps toward them, each by itself.
    steps: Pace,
    /// While the disk is stalled, when it last looked unhealthy.
    stalled: Option<Instant>,
}

/// How long one kind of work takes, not counting the wait for earlier work.
#[derive(Default)]
struct Pace {
    last_finish: Instant,
    usual_time: Duration,
}

impl Pace {
    fn finished(&mut self, backlog: Duration, now: Instant) {
        // The estimate rises at once and falls slowly, so that peers learn of an overload as it
        // begins.
        let time = self.silence(backlog, now);
        self.usual_time = time.max((self.usual_time * 3 + time) / 4);
        self.last_finish = now;
    }

    fn silence(&self, backlog: Duration, now: Instant) -> Duration {
        backlog.min(now - self.last_finish)
    }

    fn estimate(&self, backlog: Duration, now: Instant) -> Duration {
        self.silence(backlog, now).max(self.usual_time.min(backlog))
    }
}

impl Health {
    pub fn is_stalled(&self) -> bool {
        self.stalled.is_some()
    }

    pub fn has_written_within(&self, time: Duration, now: Instant) -> bool {
        now - self.steps.last_finish < time
    }

    /// Records that the disk has fsynced `bytes`.
    pub fn finished(&mut self, bytes: usize, backlog: Duration, now: Instant) {
        self.commits.finished(backlog, now);
        self.steps.finished(backlog, now);
        let for_bytes = Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_PER_S);
        self.debt = self.debt.saturating_sub(self.allowance + for_bytes);
    }

    /// Records a step toward a group commit, or a piece of the maintenance that one is waiting for. It
    /// is work done, but its time is still part of that commit's, since followers' lag includes it.
    pub fn prepared(&mut self, backlog: Duration, now: Instant) {
        self.steps.finished(backlog, now);
        self.debt = self.debt.saturating_sub(self.allowance);
    }

    /// How long the disk has had writes to fsync without completing a group commit.
    pub fn silence(&self, backlog: Duration, now: Instant) -> Duration {
        self.commits.silence(backlog, now)
    }

    /// Estimates of how long a group commit takes just now, and how long a step of one.
    pub fn times(&self, backlog: Duration, now: Instant) -> [Duration; 2] {
        [&self.commits, &self.steps].map(|pace| pace.estimate(backlog, now))
    }

    /// Adds elapsed time to the debt, or subtracts it if the disk is idle. Returns true if the debt
    /// has reached `timeout`.
    pub fn spend(&mut self, time: Duration, backlog: Duration, timeout: Duration) -> bool {
        self.allowance = timeout / FINISHES_PER_TIMEOUT;
        self.debt = match backlog {
            Duration::ZERO => self.debt.saturating_sub(time),
            _ => timeout.min(self.debt + time.min(backlog)),
        };
        self.debt == timeout
    }

    /// Returns true if the disk has become stalled, or has stopped being stalled.
    pub fn update(&mut self, looks_bad: bool, now: Instant) -> bool {
        let was_stalled = self.is_stalled();
        self.stalled =
            looks_bad.then_some(now).or(self.stalled.filter(|&at| now - at < STALL_CLEARS_AFTER));
        self.is_stalled() != was_stalled
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::TICK;

    const TIMEOUT: Duration = Duration::from_secs(1);
    const LONG_QUEUE: Duration = Duration::from_secs(60);

    /// How long it takes to detect a stall on a disk that is never idle, and fsyncs `bytes` every
    /// `commit_ms`.
    fn stalls_after(commit_ms: u64, bytes: usize) -> Option<Duration> {
        let mut health = Health::default();
        (1..1000).map(|ticks| TICK * ticks).find(|&time| {
            let now = Instant::default() + time;
            if now - health.commits.last_finish > Duration::from_millis(commit_ms) {
                health.finished(bytes, LONG_QUEUE, now);
            }
            health.spend(TICK, LONG_QUEUE, TIMEOUT)
        })
    }

    #[test]
    fn a_disk_that_finishes_nothing_is_stalled_after_the_timeout() {
        assert_eq!(stalls_after(u64::MAX, 0), Some(TIMEOUT));
    }

    #[test]
    fn a_disk_that_works_through_a_long_queue_is_not() {
        assert_eq!(stalls_after(150, 1000), None);
        assert_eq!(stalls_after(600, 4 << 20), None);
    }

    #[test]
    fn a_disk_that_takes_long_over_little_is_stalled_in_the_end() {
        assert!(stalls_after(600, 1000).is_some_and(|time| time < 3 * TIMEOUT));
    }
}
