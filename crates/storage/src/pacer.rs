//! Keeps a disk within what its device can do, without being told what that is.
//!
//! A rented device has a budget of operations and of bytes. It is quick until one of them is used
//! up, and then it stalls, so a stalled group commit is the only sign of either limit. The pacer
//! answers stalls in two ways, and takes both back while there are none:
//!
//! - What the device was given during long stalls becomes its *ceiling*. Background work gets what
//!   group commits leave below that, so it yields at once when they need more.
//! - If group commits are many and small, they are spaced further apart. Fewer and larger ones need
//!   fewer operations for the same bytes.
//!
//! # Invariant
//!
//! Nothing is held back on a device that has never stalled. A write never waits longer than
//! [`LONGEST_SPACING`] for the pacer, and each task that is [needed](Urgency::Needed) always gets
//! [`LEAST_NEEDED_BYTES_PER_S`].

#[cfg(test)]
mod tests;

use std::time::Duration;

use hawser_model::Instant;

/// How often the pace is adjusted.
const INTERVAL: Duration = Duration::from_millis(100);
/// A group commit has stalled if it takes longer than four times the quickest, plus this, plus the
/// time for its bytes at [`QUICK_BYTES_PER_S`].
const STALL_MARGIN: Duration = Duration::from_millis(3);
/// The same margin for a long stall. Shorter ones also come from a busy processor or a shared host,
/// at any rate of I/O, so they say nothing of the device's bandwidth.
const LONG_STALL_MARGIN: Duration = Duration::from_millis(10);
const QUICK_BYTES_PER_S: f64 = 500e6;

const LONGEST_SPACING: Duration = Duration::from_millis(40);
/// How quickly the spacing of group commits shrinks: from 40 ms to 10 in 15 s, but from 2 ms to 1 in 100 s.
const COMMITS_PER_S_REGAINED_PER_S: f64 = 5.0;
/// Group commits of this size are not spaced further, since their bytes outweigh their operations.
const AMPLE_COMMIT_BYTES: f64 = 512e3;

/// The share of the ceiling that is used. The rest absorbs the bursts of live traffic.
const USABLE_SHARE: f64 = 0.85;
const LEAST_NEEDED_BYTES_PER_S: f64 = 16e6;
/// What an operation of background work counts as, in bytes.
const OPERATION_BYTES: u64 = 64 << 10;
/// The write, the file's metadata and the flush.
const OPERATIONS_PER_FSYNC: u64 = 3;
/// A piece of background work holds what its rate allows in this time.
const PIECE_TIME: Duration = Duration::from_millis(10);
/// The longest that one job holds up the next.
const MOST_DEBT: Duration = Duration::from_secs(2);

/// What a background job has asked of the device.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// Writes, fsyncs and discards.
    pub operations: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// Someone is waiting for it, or the disk would fill up without it.
    Needed,
    /// It can be put off for ever. Only while it is falling behind does the pacer probe for more
    /// bandwidth, since each probe ends in a stall.
    Optional { is_behind: bool },
}

pub struct Pacer {
    quickest: Option<Duration>,
    interval: Interval,
    /// One bit for each recent interval, the latest lowest, which is set if it had a stall.
    stalls: u8,
    /// The same for long stalls.
    long_stalls: u8,
    last_stall: Option<Instant>,

    /// The least time from the start of one group commit to that of the next.
    spacing: Duration,
    last_commit_at: Instant,
    next_commit_at: Instant,

    ceiling_bytes_per_s: f64,
    commit_bytes_per_s: f64,
    /// All that has been written, averaged over about a second. The device can do at least that.
    carried_bytes_per_s: f64,
    /// The intervals since the ceiling was last set in which background work has wanted more.
    hungry_intervals: u32,
    /// The time by which the spare bandwidth allows all the background work so far.
    paid_until: Instant,
}

/// The least rate of one task, which no other can use up.
#[derive(Default)]
pub struct Share {
    /// The time by which that rate allows the task's work so far.
    paid_until: Instant,
}

#[derive(Default)]
struct Interval {
    start: Instant,
    commits: u32,
    commit_bytes: u64,
    quickest: Option<Duration>,
    /// The most by which a group commit took longer than expected.
    delay: Duration,
    /// What background work has written and read, with its operations counted as written bytes.
    written_bytes: u64,
    read_bytes: u64,
    /// Whether background work that may probe for bandwidth has had to wait.
    is_hungry: bool,
}

impl Cost {
    /// What the operations of a write and its fsync count as, in bytes.
    pub const FSYNC_BYTES: u64 = OPERATIONS_PER_FSYNC * OPERATION_BYTES;

    /// A write and its fsync.
    pub fn of_write(written_bytes: u64) -> Self {
        Self { written_bytes, operations: OPERATIONS_PER_FSYNC, ..Self::default() }
    }

    pub fn of_read(read_bytes: u64) -> Self {
        Self { read_bytes, ..Self::default() }
    }

    fn bytes_with_operations(self) -> u64 {
        self.written_bytes + self.operations * OPERATION_BYTES
    }

    /// When this is paid for at the given rate, after the debt that lasts `until`.
    fn paid_by(self, until: Instant, bytes_per_s: f64, began_at: Instant) -> Instant {
        let bytes = self.bytes_with_operations() + self.read_bytes;
        let time = Duration::from_secs_f64(bytes as f64 / bytes_per_s);
        (until.max(began_at) + time).min(began_at + MOST_DEBT)
    }
}

impl Share {
    pub fn charge(&mut self, cost: Cost, began_at: Instant) {
        self.paid_until = cost.paid_by(self.paid_until, LEAST_NEEDED_BYTES_PER_S, began_at);
    }
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            quickest: None,
            interval: Interval { start: now, ..Interval::default() },
            stalls: 0,
            long_stalls: 0,
            last_stall: None,
            spacing: Duration::ZERO,
            last_commit_at: now,
            next_commit_at: now,
            ceiling_bytes_per_s: f64::INFINITY,
            commit_bytes_per_s: 0.0,
            carried_bytes_per_s: 0.0,
            hungry_intervals: 0,
            paid_until: now,
        }
    }

    pub fn next_commit_at(&self) -> Instant {
        self.next_commit_at
    }

    pub fn note_commit(&mut self, began_at: Instant, took: Duration, bytes: u64) {
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |it| it.min(took)));
        let for_bytes = Duration::from_secs_f64(bytes as f64 / QUICK_BYTES_PER_S);
        let interval = &mut self.interval;
        interval.quickest = Some(interval.quickest.map_or(took, |it| it.min(took)));
        interval.delay = interval.delay.max(took.saturating_sub(4 * quickest + for_bytes));
        interval.commits += 1;
        interval.commit_bytes += bytes;
        self.adjust(began_at + took);

        let gathered_in = began_at - std::mem::replace(&mut self.last_commit_at, began_at);
        let ample_after =
            gathered_in.min(LONGEST_SPACING).mul_f64(AMPLE_COMMIT_BYTES / bytes as f64);
        self.next_commit_at = began_at + self.spacing.min(ample_after);
    }

    /// When background work of this urgency may begin.
    pub fn turn_of(&mut self, urgency: Urgency, share: &Share, now: Instant) -> Instant {
        self.adjust(now);
        let may_probe = urgency != Urgency::Optional { is_behind: false };
        self.interval.is_hungry |= may_probe && self.paid_until > now;
        match urgency {
            Urgency::Needed => self.paid_until.min(share.paid_until),
            Urgency::Optional { .. } => self.paid_until,
        }
    }

    pub fn charge(&mut self, cost: Cost, began_at: Instant) {
        self.interval.written_bytes += cost.bytes_with_operations();
        self.interval.read_bytes += cost.read_bytes;
        self.paid_until = cost.paid_by(self.paid_until, self.spare_bytes_per_s(), began_at);
    }

    /// The pacer of a device that has nothing to spare.
    #[cfg(test)]
    pub fn saturated(now: Instant) -> Self {
        Self { ceiling_bytes_per_s: 0.0, ..Self::new(now) }
    }

    /// How much a background job should write at once: from one to eight times `least`.
    pub fn piece_bytes(&self, least: u64) -> u64 {
        ((self.spare_bytes_per_s() * PIECE_TIME.as_secs_f64()) as u64).clamp(least, 8 * least)
    }

    pub fn has_stalled_within(&self, time: Duration, now: Instant) -> bool {
        self.last_stall.is_some_and(|at| now - at < time)
    }

    fn spare_bytes_per_s(&self) -> f64 {
        (USABLE_SHARE * self.ceiling_bytes_per_s - self.commit_bytes_per_s).max(1.0)
    }

    fn adjust(&mut self, now: Instant) {
        let length = now - self.interval.start;
        if length < INTERVAL {
            return;
        }
        let past =
            std::mem::replace(&mut self.interval, Interval { start: now, ..Interval::default() });
        // A device may become slower for good, so what was quickest is slowly forgotten.
        let forgotten = self.quickest.map(|it| it + it / 128);
        self.quickest = past.quickest.map_or(self.quickest, |it| forgotten.min(Some(it)));
        let rate = |bytes: u64| bytes as f64 / length.as_secs_f64();
        self.commit_bytes_per_s = rate(past.commit_bytes).midpoint(self.commit_bytes_per_s);
        self.stalls = self.stalls << 1 | u8::from(past.delay > STALL_MARGIN);
        self.long_stalls = self.long_stalls << 1 | u8::from(past.delay > LONG_STALL_MARGIN);
        let written = rate(past.commit_bytes + past.written_bytes);
        self.carried_bytes_per_s += (written - self.carried_bytes_per_s) / 10.0;
        if past.delay <= STALL_MARGIN {
            self.relax(&past, written, length);
        } else if is_recurring(self.stalls) {
            self.last_stall = Some(now);
            self.back_off(&past, written + rate(past.read_bytes), length);
        }
    }

    /// A stall does not say which limit was met. So the blame goes to the operations of group
    /// commits or to background work, whichever has cost more.
    fn back_off(&mut self, past: &Interval, given_bytes_per_s: f64, length: Duration) {
        let background_bytes = past.written_bytes + past.read_bytes;
        let overhead_bytes = u64::from(past.commits) * Cost::FSYNC_BYTES;
        if overhead_bytes <= background_bytes + past.commit_bytes / 2 {
            // A device that has had next to no background work has not shown what it can spare.
            let is_tried =
                self.ceiling_bytes_per_s.is_finite() || background_bytes >= past.commit_bytes / 4;
            if is_tried && is_recurring(self.long_stalls) {
                let limit = given_bytes_per_s.max(self.carried_bytes_per_s);
                self.ceiling_bytes_per_s = self.ceiling_bytes_per_s.min(limit);
                self.hungry_intervals = 0;
            }
        } else if self.stalls & 0b111 == 0b111 {
            let sustained = length / past.commits;
            self.spacing =
                (2 * self.spacing.max(sustained.min(LONGEST_SPACING / 4))).min(LONGEST_SPACING);
            self.stalls = 0;
        }
    }

    /// The ceiling hardly rises just after a stall, when the limit is near. It is back at the limit
    /// after ten seconds, and at twice that after sixteen.
    fn relax(&mut self, past: &Interval, written_bytes_per_s: f64, length: Duration) {
        let more_commits_per_s = COMMITS_PER_S_REGAINED_PER_S * length.as_secs_f64();
        self.spacing = self.spacing.div_f64(1.0 + self.spacing.as_secs_f64() * more_commits_per_s);
        self.ceiling_bytes_per_s = self.ceiling_bytes_per_s.max(self.commit_bytes_per_s);
        // Reads prove nothing, since they may be cached, or have a budget of their own.
        if past.is_hungry && written_bytes_per_s > self.ceiling_bytes_per_s / 2.0 {
            self.hungry_intervals += 1;
            self.ceiling_bytes_per_s *= 1.0 + (f64::from(self.hungry_intervals) / 600.0).powi(3);
        }
    }
}

/// Whether the latest interval had a stall, and so had one of the two before it. One stall may be
/// chance, but a device that is at its limit stalls again and again.
fn is_recurring(stalls: u8) -> bool {
    stalls & 1 != 0 && stalls & 0b110 != 0
}
