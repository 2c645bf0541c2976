//! The window: how many bytes of writes may be unanswered at once, apart from those that
//! [pass](super::bypass).
//!
//! It is the one feedback loop on clients, and does not know whether the limit is a processor, a
//! link or a disk. Late answers draw it toward what the cluster answers in the target time. Answers
//! that come sooner widen it. The target is never shorter than commits take with no queue.
//!
//! # Invariant
//!
//! Only writes that were answered late, or that arrived late, narrow it. Writes that are stuck behind
//! a hung disk say nothing about the load, and other writes need a wide window to get past them.

use std::time::Duration;

use hawser_model::{Instant, Now};

use super::dips::Dips;

/// The window is drawn to more than is answered in the target time, by what this rate carries in the
/// expected time. That keeps it open, and gives equal shares to leaders that compete for the same followers.
const EXTRA_BYTES_PER_S: f64 = (16 << 20) as f64;
/// Fewer late arrivals than this point to slow clients, and not to a saturated link.
const MANY_LATE_ARRIVALS: f64 = 8.0;
/// After a late arrival, clients are close to giving up, so a longer queue would only add to their retries.
const NO_DIPS_FOR: Duration = Duration::from_secs(5);
/// A write waits for about this many fsyncs in turn: two for its own commit, two for the one before,
/// and those of a new journal file.
const FSYNCS_PER_WRITE: u32 = 8;
/// A write crosses the link and is answered, and may first wait as long for room in TCP's window.
const ROUND_TRIPS_PER_WRITE: u32 = 2;
/// Load alone can make even the quickest fsync take this long, or a round trip.
const BUSY_TIME: Duration = Duration::from_millis(50);
/// A dip is tried once writes take this many times as long as expected.
const WORTH_A_DIP: f64 = 1.5;
/// The target is this multiple of what a dip has found, since commits vary.
const SLACK: f64 = 1.25;

#[derive(Default)]
pub struct Window {
    bytes: f64,
    most_bytes: f64,
    queue_time: Duration,
    /// The queue time, unless fsyncs or round trips are too slow for that. They tell so sooner than a dip.
    expected: Duration,
    last_fsyncs: [Duration; FSYNCS_PER_WRITE as usize],
    round_trip: Duration,
    dips: Dips,
    /// The mean over about a window's worth of answers.
    took: Duration,
    answered_bytes: u64,
    /// How many writes are unanswered, and the sum of the times of their admission.
    unanswered: (u64, u128),
}

/// A moment, and how much had been answered by then.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    pub time: Instant,
    answered_bytes: u64,
}

impl Mark {
    /// For a write of which the window will not hear.
    pub fn at(time: Instant) -> Self {
        Self { time, answered_bytes: 0 }
    }
}

impl Window {
    pub fn new(most_bytes: u64, queue_time: Duration) -> Self {
        let bytes = most_bytes as f64;
        Self { bytes, most_bytes: bytes, queue_time, expected: queue_time, ..Self::default() }
    }

    pub fn note_fsync(&mut self, took: Duration) {
        self.last_fsyncs.rotate_right(1);
        self.last_fsyncs[0] = took;
        self.note_round_trip(self.round_trip);
    }

    pub fn note_round_trip(&mut self, time: Duration) {
        let quickest_fsync = self.last_fsyncs.into_iter().min().unwrap_or_default();
        let unavoidable = FSYNCS_PER_WRITE * quickest_fsync.saturating_sub(BUSY_TIME)
            + ROUND_TRIPS_PER_WRITE * time.saturating_sub(BUSY_TIME);
        let expected = self.queue_time.max(unavoidable);
        if expected < self.expected / 2 {
            self.dips = Dips::default();
        }
        (self.expected, self.round_trip) = (expected, time);
    }

    pub fn bytes(&self, now: Instant) -> u64 {
        (if self.dips.is_on(now) { self.bytes / 2.0 } else { self.bytes }) as u64
    }

    pub fn is_narrow(&self) -> bool {
        self.bytes < self.most_bytes / 2.0
    }

    pub fn mark(&self, now: Instant) -> Mark {
        Mark { time: now, answered_bytes: self.answered_bytes }
    }

    pub fn admitted(&mut self, now: Instant) {
        self.unanswered = (self.unanswered.0 + 1, self.unanswered.1 + u128::from(now.get()));
    }

    /// The longest wait after which a connection may still [pass](super::bypass). While writes wait, that
    /// is a third of what those in the window take. A dip must not reach it.
    pub fn prompt_time(&self, writes_wait: bool, now: Instant) -> Duration {
        // When a disk turns slow, the age of its writes shows that before their answers do.
        let age = now
            - self
                .unanswered
                .1
                .checked_div(self.unanswered.0.into())
                .map_or(now, |it| Instant::new(it as u64));
        if writes_wait { self.took.max(2 * age.min(self.expected)) / 3 } else { self.expected }
    }

    /// `passed_bytes` have been answered outside the window since the last call. While writes wait,
    /// those were for other disks, and show no room for more.
    pub fn end_step(&mut self, passed_bytes: u64, writes_wait: bool, now: Now) {
        if !writes_wait {
            self.count(passed_bytes, self.queue_time / 2);
        }
        let is_worth_it = writes_wait && self.took > self.expected.mul_f64(WORTH_A_DIP);
        self.dips.plan(is_worth_it.then_some(self.took), now);
    }

    /// Records the answer to a write that was admitted at `since`.
    pub fn answered(&mut self, bytes: u64, since: Mark, now: Instant) {
        let (took, was_in_dip) = (now - since.time, self.dips.is_on(since.time));
        self.unanswered = (self.unanswered.0 - 1, self.unanswered.1 - u128::from(since.time.get()));
        self.dips.answered(bytes as f64, since.time, now);
        if was_in_dip {
            self.answered_bytes += bytes;
        } else if !self.count(bytes, took) {
            self.narrow(bytes, since, now);
        }
    }

    /// Records that a write took too long to arrive. It takes several to make a full window narrow.
    pub fn arrived_late(&mut self, bytes: u64, since: Mark, now: Instant) {
        self.dips = Dips::none_before(now + NO_DIPS_FOR);
        // The write's own answer, if that is prompt, gives its bytes back.
        let longest_step = self.most_bytes / (2.0 * MANY_LATE_ARRIVALS - 1.0) + bytes as f64;
        let least_bytes = if self.is_narrow() { 0.0 } else { self.bytes - longest_step };
        self.narrow(bytes, since, now);
        self.bytes = self.bytes.max(least_bytes);
    }

    fn target(&self) -> Duration {
        self.expected.max(self.dips.unavoidable.mul_f64(SLACK))
    }

    /// Counts answered bytes, and returns whether they were in time.
    fn count(&mut self, bytes: u64, took: Duration) -> bool {
        self.answered_bytes += bytes;
        let weight = (2.0 * bytes as f64 / self.bytes).min(1.0);
        self.took = self.took.mul_f64(1.0 - weight) + took.mul_f64(weight);
        self.dips.unavoidable = self.dips.unavoidable.min(2 * self.took);
        let time_to_spare = 1.0 - took.div_duration_f64(self.target());
        self.bytes = self.most_bytes.min(self.bytes + bytes as f64 * time_to_spare.max(0.0));
        time_to_spare > 0.0
    }

    /// Records that `bytes` were late, having been on their way since `since`. A stray late write
    /// hardly moves the window, and a window's worth of them moves it most of the way.
    fn narrow(&mut self, bytes: u64, since: Mark, now: Instant) {
        let answered_meanwhile = (self.answered_bytes - since.answered_bytes) as f64;
        let enough = EXTRA_BYTES_PER_S * self.expected.as_secs_f64()
            + answered_meanwhile * self.target().div_duration_f64(now - since.time);
        let weight = (2.0 * bytes as f64 / enough).min(1.0);
        self.bytes = self.most_bytes.min(self.bytes + (enough - self.bytes) * weight);
    }
}
