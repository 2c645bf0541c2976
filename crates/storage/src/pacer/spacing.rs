//! Spaces group commits on a device that allows few operations.
//!
//! Such a device takes a few commits at once and then stalls until its budget is refilled, ten times
//! a second. Fewer and larger commits, evenly spread, carry the same bytes with far shorter waits.
//!
//! # Invariant
//!
//! Commits are never further apart than [`LONGEST`]. A device that is evenly slow is not spaced, and
//! nor is a lone writer, since waiting gathers nothing. Any other spacing is gone within ten
//! seconds, unless background work is using the operations that it leaves.

use std::ops::Range;
use std::time::Duration;

use hawser_model::Instant;

use super::Cost;
use super::budget::INTERVAL;

const LONGEST: Duration = Duration::from_millis(40);
/// Shorter stalls also come from a busy processor or a shared host.
const LONG_STALL: Duration = Duration::from_millis(10);
/// A lack of operations shows in every interval, and chance seldom in this many in a row.
const STALLS_IN_A_ROW: u32 = 3;
/// Commits are this much further apart than the device has just managed, which leaves room for other work.
const SLACK: f64 = 1.7;
/// That ends any stalls that spacing can end. So for this many intervals, only far longer ones widen it.
const INTERVALS_OF_TRIAL: u32 = 30;
/// The spacing shrinks slowly at first, and is gone after this many intervals.
const INTERVALS_TO_FORGET: u32 = 100;
/// Group commits of this size are not spaced further, since their bytes outweigh their operations.
const AMPLE_COMMIT_BYTES: f64 = 512e3;

#[derive(Default)]
pub struct Spacing {
    /// The least time from the start of one group commit to that of the next.
    least: Duration,
    seen: Seen,
    stalls_in_a_row: u32,
    /// The intervals since it was last widened.
    age: u32,
}

/// The commits of one interval.
#[derive(Default)]
struct Seen {
    commits: u32,
    quickest: Option<Duration>,
    longest: Duration,
    has_gathered: bool,
    began_at: Instant,
    /// How many disks have had one.
    disks: u32,
    /// With those of background work.
    bytes: u64,
}

impl Spacing {
    /// `took` leaves out the time for the commit's bytes. A commit that took about as long as its disk's
    /// `previous` one is no stall, or one evenly slow disk would have the others on its device spaced.
    pub fn note_commit(&mut self, took: Duration, previous: Range<Instant>, batches: usize) {
        let seen = &mut self.seen;
        seen.disks += u32::from(previous.end <= seen.began_at);
        seen.commits += 1;
        seen.quickest = Some(seen.quickest.map_or(took, |it| it.min(took)));
        if took > 2 * (previous.end - previous.start) {
            seen.longest = seen.longest.max(took);
        }
        seen.has_gathered |= batches > 1;
    }

    pub fn note_bytes(&mut self, bytes: u64) {
        self.seen.bytes += bytes;
    }

    pub fn is_wide(&self) -> bool {
        self.least > LONG_STALL
    }

    /// How long after a commit began the next may, if its `bytes` were gathered in that time.
    pub fn after(&self, bytes: u64, gathered_in: Duration) -> Duration {
        self.least.min(gathered_in.min(LONGEST).mul_f64(AMPLE_COMMIT_BYTES / bytes.max(1) as f64))
    }

    /// The disks that share the device are each spaced by themselves. `is_contended` says whether background
    /// work wants more than it gets.
    pub fn tick(&mut self, is_contended: bool, now: Instant) {
        if now - self.seen.began_at >= INTERVAL {
            self.end_interval(is_contended);
            self.seen.began_at = now;
        }
    }

    fn end_interval(&mut self, is_contended: bool) {
        let seen = std::mem::take(&mut self.seen);
        if !seen.has_gathered {
            return *self = Self::default();
        }
        let stall = seen.longest.saturating_sub(2 * seen.quickest.unwrap_or_default());
        let is_on_trial = !self.least.is_zero() && self.age < INTERVALS_OF_TRIAL;
        // A stall does not say which limit was met, so the blame goes first to what has cost more.
        let overhead_bytes = u64::from(seen.commits) * Cost::FSYNC_BYTES;
        let is_to_blame = overhead_bytes > seen.bytes / 2;
        let has_stalled = is_to_blame && stall > if is_on_trial { LONGEST } else { LONG_STALL };
        self.stalls_in_a_row = if has_stalled { self.stalls_in_a_row + 1 } else { 0 };
        if self.stalls_in_a_row == STALLS_IN_A_ROW {
            let least = (INTERVAL * seen.disks.max(1) / seen.commits).mul_f64(SLACK).min(LONGEST);
            *self = Self { least, ..Self::default() };
        } else if !has_stalled && (is_on_trial || !is_contended) {
            self.age = INTERVALS_TO_FORGET.min(self.age + 1);
            let boldness = f64::from(self.age) / f64::from(INTERVALS_TO_FORGET);
            self.least = self.least.mul_f64(1.0 - boldness.powi(6));
        }
    }
}
