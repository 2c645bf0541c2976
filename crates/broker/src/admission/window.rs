//! The window: how many bytes of writes may be unanswered at once.
//!
//! It is the one feedback loop on clients, and does not know whether the limit is a processor, a
//! link or a disk. Late answers draw it toward what the cluster answers in the target time. Answers
//! that come sooner widen it. Its [`Floor`] holds it open where narrowing it gains nothing.
//!
//! # Invariant
//!
//! Only writes that were answered late, or that arrived late, narrow it. Writes that are stuck behind
//! a hung disk say nothing about the load, and other writes need a wide window to get past them.

use std::time::Duration;

use hawser_model::Instant;

use super::floor::{Answer, Floor};

/// The window is drawn to more than is answered in the target time, by what this rate carries in that
/// time. That keeps it open, and gives equal shares to leaders that compete for the same followers.
const EXTRA_BYTES_PER_S: f64 = (16 << 20) as f64;
/// Fewer late arrivals than this point to slow clients, and not to a saturated link.
const MANY_LATE_ARRIVALS: f64 = 8.0;
/// A write waits for about this many fsyncs in turn: two for its own commit, two for the one before,
/// and those of a new journal file.
const FSYNCS_PER_WRITE: u32 = 8;
/// A write crosses the link and is answered, and may first wait as long for room in TCP's window.
const ROUND_TRIPS_PER_WRITE: u32 = 2;
/// Load alone can make even the quickest fsync take this long, or a round trip.
const BUSY_TIME: Duration = Duration::from_millis(50);

pub struct Window {
    bytes: f64,
    most_bytes: f64,
    least_target: Duration,
    /// No window makes a write quicker than its fsyncs and its trip to the followers, so this is longer
    /// while those are slow, and has no upper limit.
    target: Duration,
    last_fsyncs: [Duration; FSYNCS_PER_WRITE as usize],
    round_trip: Duration,
    floor: Floor,
    answered_bytes: u64,
}

/// A moment, and how much had been answered by then.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    pub time: Instant,
    answered_bytes: u64,
}

impl Window {
    pub fn new(most_bytes: u64, target: Duration) -> Self {
        let (most_bytes, floor) = (most_bytes as f64, Floor::default());
        Self {
            bytes: most_bytes,
            most_bytes,
            least_target: target,
            target,
            last_fsyncs: Default::default(),
            round_trip: Duration::ZERO,
            floor,
            answered_bytes: 0,
        }
    }

    pub fn note_fsync(&mut self, took: Duration) {
        self.last_fsyncs.rotate_right(1);
        self.last_fsyncs[0] = took;
        self.aim();
    }

    pub fn note_round_trip(&mut self, time: Duration) {
        self.round_trip = time;
        self.aim();
    }

    fn aim(&mut self) {
        let quickest_fsync = self.last_fsyncs.into_iter().min().unwrap_or_default();
        let unavoidable = FSYNCS_PER_WRITE * quickest_fsync.saturating_sub(BUSY_TIME)
            + ROUND_TRIPS_PER_WRITE * self.round_trip.saturating_sub(BUSY_TIME);
        self.target = self.least_target.max(unavoidable);
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.max(self.floor.bytes()).min(self.most_bytes) as u64
    }

    pub fn is_narrow(&self) -> bool {
        self.bytes < self.most_bytes / 2.0
    }

    pub fn mark(&self, now: Instant) -> Mark {
        Mark { time: now, answered_bytes: self.answered_bytes }
    }

    /// Records the answer to a write that was admitted at `since`. `others_wait` says that writes are
    /// being held back.
    pub fn answered(&mut self, bytes: u64, since: Mark, others_wait: bool, now: Instant) {
        self.answered_bytes += bytes;
        let took = now - since.time;
        let in_flight_bytes = (self.answered_bytes - since.answered_bytes) as f64;
        let answer = Answer { bytes: bytes as f64, took, in_flight_bytes, others_wait };
        self.floor.answered(&answer, self.bytes() as f64, self.target, now);
        let time_to_spare = 1.0 - took.div_duration_f64(self.target);
        if time_to_spare < 0.0 {
            self.narrow(bytes, since, now);
        } else {
            self.bytes = self.most_bytes.min(self.bytes + bytes as f64 * time_to_spare);
        }
    }

    /// Records that a write took too long to arrive. It takes several to make a full window narrow.
    pub fn arrived_late(&mut self, bytes: u64, since: Mark, now: Instant) {
        // The write's own answer, if that is prompt, gives its bytes back.
        let longest_step = self.most_bytes / (2.0 * MANY_LATE_ARRIVALS - 1.0) + bytes as f64;
        let least_bytes = if self.is_narrow() { 0.0 } else { self.bytes - longest_step };
        self.narrow(bytes, since, now);
        self.bytes = self.bytes.max(least_bytes);
        // Its clients are close to giving up, so a trial would only add to their retries.
        self.floor = Floor::suspended(now);
    }

    /// Records that `bytes` were late, having been on their way since `since`. A stray late write
    /// hardly moves the window, and a window's worth of them moves it most of the way.
    fn narrow(&mut self, bytes: u64, since: Mark, now: Instant) {
        let answered_meanwhile = (self.answered_bytes - since.answered_bytes) as f64;
        let enough = EXTRA_BYTES_PER_S * self.target.as_secs_f64()
            + answered_meanwhile * self.target.div_duration_f64(now - since.time);
        let weight = (2.0 * bytes as f64 / enough).min(1.0);
        self.bytes = self.most_bytes.min(self.bytes + (enough - self.bytes) * weight);
    }
}
