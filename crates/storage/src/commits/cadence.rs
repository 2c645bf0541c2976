//! Spaces group commits on a device that allows few operations. On any other, each may begin as soon as
//! the one before has ended.
//!
//! Such a device takes a few commits at once and then stalls until its budget is refilled, ten times
//! a second. Fewer and larger commits, evenly spread, carry the same bytes with far shorter waits. Disks
//! that share the device meet the same stalls, so each slows by the same factor.
//!
//! # Invariant
//!
//! Commits are never further apart than [`LONGEST`]. A device that is evenly slow is not spaced, and
//! nor is a lone writer, since waiting gathers nothing. Spacing that does not end the stalls is dropped
//! after a [`TRIAL`] in which they do not fall, and any other is gone within ten seconds, unless the same limit is met again and again.
//! While background work is busy, the [pacer](crate::pacer) tries the limits, so spacing is neither judged nor shrunk.

use std::mem::{replace, take};
use std::time::Duration;

use hawser_model::Instant;

const INTERVAL: Duration = Duration::from_millis(100);
const LONGEST: Duration = Duration::from_millis(40);
/// Shorter stalls also come from a busy processor or a shared host.
const LONG_STALL: Duration = Duration::from_millis(10);
/// A lack of operations shows in every interval, and chance seldom in this many in a row.
const STALLS_IN_A_ROW: u32 = 3;
/// Commits are this much further apart than the device has just managed, which leaves room for other work.
const SLACK: f64 = 1.7;
/// That ends any stalls that spacing can end. Those that go on for this long have another cause.
const TRIAL: Duration = Duration::from_secs(1);
/// Near a device's bandwidth the queue drains slowly. So a trial is repeated if the stalls of its second half
/// are under this share of those of the first.
const DRAINING: f64 = 0.75;
/// For this long only stalls that are twice as long as they count.
const NOISE_MEMORY: Duration = Duration::from_secs(10);
/// Spacing that has helped is kept for this long, and four times as long whenever the same limit is met again.
const FIRST_HOLD: Duration = Duration::from_secs(3);
const LONGEST_HOLD: Duration = Duration::from_secs(192);
/// Then it shrinks by this factor in each interval, until it is too short to matter.
const SHRINKING: f64 = 0.92;
const SHORTEST: Duration = Duration::from_micros(250);
/// Group commits of this size are not spaced further. On a cloud volume their operations, of which a new file takes
/// ten or more, then cost half as much as their bytes.
const AMPLE_COMMIT_BYTES: f64 = 1e6;
/// Background work counts so many times its bytes in the blame for a stall, since the pacer answers those too.
const BACKGROUND_BLAME: u64 = 8;
/// It is busy if it has moved this much in an interval.
const BUSY_BYTES: u64 = 2_000_000;

#[derive(Default)]
pub struct Cadence {
    /// The journal takes no group commit before this time.
    pub next_at: Instant,
    /// The least time from the start of one group commit to that of the next.
    least: Duration,
    /// When the last commit began, and how long it took.
    last: (Instant, Duration),
    background_bytes: u64,
    seen: Seen,
    /// The latest intervals in a row that have had a stall, or during a trial all of that.
    run: Run,
    limit: Option<Limit>,
    /// The usual stall in the last trial, and when that ended.
    noise: (Duration, Instant),
}

/// How a group commit went.
#[derive(Clone, Copy, Default)]
pub struct Commit {
    pub began_at: Instant,
    pub took: Duration,
    pub bytes: u64,
    pub batches: usize,
    /// What background work has moved on the device so far.
    pub background_bytes: u64,
}

/// The commits of one interval.
#[derive(Default)]
struct Seen {
    commits: u32,
    bytes: u64,
    background_bytes: u64,
    time: Duration,
    quickest: Option<Duration>,
    longest: Duration,
    has_gathered: bool,
}

/// Sums over some intervals.
#[derive(Default)]
struct Run {
    intervals: u32,
    commits: u32,
    time: Duration,
    stalls: Duration,
    /// Those of the first half of a trial.
    early_stalls: Duration,
}

struct Limit {
    spacing: Duration,
    met_at: Instant,
    hold: Duration,
    /// The usual stall before, until the trial is over.
    on_trial_against: Option<Duration>,
}

impl Cadence {
    /// A commit that had no clients' batches, or took no time, kept nobody waiting. Returns whether the spacing
    /// has been widened.
    pub fn note_commit(&mut self, commit: Commit) -> bool {
        let Commit { began_at, took, bytes, batches, background_bytes } = commit;
        if batches == 0 || took.is_zero() {
            return false;
        }
        let least_before = self.least;
        let (last_at, last_took) = replace(&mut self.last, (began_at, took));
        let seen = &mut self.seen;
        seen.commits += 1;
        seen.bytes += bytes;
        seen.background_bytes +=
            background_bytes - replace(&mut self.background_bytes, background_bytes);
        seen.time += ((began_at + took) - (last_at + last_took)).min(took + LONGEST);
        seen.quickest = Some(seen.quickest.map_or(took, |it| it.min(took)));
        if took > 2 * last_took {
            seen.longest = seen.longest.max(took);
        }
        seen.has_gathered |= batches > 1;
        if seen.time >= INTERVAL {
            self.end_interval(began_at + took);
        }
        let until_ample =
            (began_at - last_at).min(LONGEST).mul_f64(AMPLE_COMMIT_BYTES / bytes.max(1) as f64);
        self.next_at = began_at + self.least.min(until_ample);
        self.least > least_before
    }

    pub fn lacks_operations(&self) -> bool {
        self.least > LONG_STALL
    }

    fn end_interval(&mut self, now: Instant) {
        let (seen, run) = (take(&mut self.seen), take(&mut self.run));
        if !seen.has_gathered {
            return (self.least, self.limit) = Default::default();
        }
        let is_on_trial = self.limit.as_ref().is_some_and(|it| it.on_trial_against.is_some());
        let is_shared = seen.background_bytes >= BUSY_BYTES;
        if is_on_trial && is_shared {
            return self.run = run;
        }
        let stall = seen.longest.saturating_sub(2 * seen.quickest.unwrap_or_default());
        let run = Run {
            intervals: run.intervals + 1,
            commits: run.commits + seen.commits,
            time: run.time + seen.time,
            stalls: run.stalls + stall,
            early_stalls: if run.time < TRIAL / 2 { run.stalls + stall } else { run.early_stalls },
        };
        let noise = if now - self.noise.1 < NOISE_MEMORY { self.noise.0 } else { Duration::ZERO };
        // A stall does not say which limit was met, so the blame goes to what has cost more.
        let bytes = seen.bytes + BACKGROUND_BLAME * seen.background_bytes;
        let is_to_blame = f64::from(seen.commits) * AMPLE_COMMIT_BYTES > bytes as f64;
        if is_on_trial {
            if run.time < TRIAL { self.run = run } else { self.end_trial(&run, now) }
        } else if is_to_blame && stall > LONG_STALL.max(2 * noise) {
            if run.intervals < STALLS_IN_A_ROW { self.run = run } else { self.widen(&run, now) }
        } else if !is_shared && self.limit.as_ref().is_some_and(|it| now - it.met_at >= it.hold) {
            self.least = self.least.mul_f64(SHRINKING);
            if self.least < SHORTEST {
                (self.least, self.limit) = Default::default();
            }
        }
    }

    fn widen(&mut self, stalled: &Run, now: Instant) {
        let spacing = (stalled.time / stalled.commits).mul_f64(SLACK).min(LONGEST);
        let is_same = |it: &Limit| it.spacing.abs_diff(spacing) < spacing / 4;
        let again = self.limit.take().filter(is_same);
        let hold = again.map_or(FIRST_HOLD, |it| (4 * it.hold).min(LONGEST_HOLD));
        let on_trial_against = Some(stalled.stalls / stalled.intervals);
        (self.least, self.limit) =
            (spacing, Some(Limit { spacing, met_at: now, hold, on_trial_against }));
    }

    fn end_trial(&mut self, trial: &Run, now: Instant) {
        let (limit, usual) =
            (self.limit.as_mut().expect("on trial"), trial.stalls / trial.intervals);
        let has_helped = limit.on_trial_against >= Some(3 * usual);
        let is_draining = trial.stalls - trial.early_stalls < trial.early_stalls.mul_f64(DRAINING);
        if !has_helped && is_draining {
            return;
        }
        (limit.on_trial_against, self.noise) = (None, (usual, now));
        if !has_helped {
            (self.least, self.limit) = Default::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn commit(began_at: Instant, took: Duration, batches: usize) -> Commit {
        Commit { began_at, took, bytes: 20_000, batches, ..Commit::default() }
    }

    /// Commits for as long as `seconds` last, and returns how long each write of those seconds waited,
    /// in order. `device` says how long a commit takes that begins at a given millisecond.
    fn waits(
        seconds: std::ops::Range<u64>,
        batches: usize,
        mut device: impl FnMut(u64) -> Duration,
    ) -> Vec<Duration> {
        let (mut cadence, mut waits) = (Cadence::default(), Vec::new());
        let (mut now, mut next_write_ms) = (Instant::default(), 0);
        while now.get() < seconds.end * 1_000_000 {
            let (now_ms, took) = (now.get() / 1000, device(now.get() / 1000));
            cadence.note_commit(commit(now, took, batches));
            let written = replace(&mut next_write_ms, now_ms + 1)..=now_ms;
            let measured = written.filter(|&ms| ms >= seconds.start * 1000);
            waits.extend(measured.map(|ms| (now + took) - Instant::new(ms * 1000)));
            now = cadence.next_at.max(now + took);
        }
        waits.sort_unstable();
        waits
    }

    fn per_mille(waits: &[Duration], part: usize) -> Duration {
        waits[(waits.len() - 1) * part / 1000]
    }

    /// A bucket with this many commits for each 100 ms.
    fn capped(commits: u32) -> impl FnMut(u64) -> Duration {
        let (mut period, mut used) = (0, 0);
        move |ms| {
            if ms / 100 > period {
                (period, used) = (ms / 100, 0);
            }
            used += 1;
            if used <= commits {
                return MS;
            }
            (period, used) = (period + 1, 1);
            MS * (101 - ms % 100) as u32
        }
    }

    #[test]
    fn a_device_with_few_operations_gets_evenly_spread_commits_and_seldom_runs_out() {
        for (commits, most_ms) in [(7, 28), (10, 20), (37, 7), (75, 4)] {
            let waits = waits(20..300, 50, capped(commits));
            assert!(per_mille(&waits, 995) <= most_ms * MS, "{:?}", per_mille(&waits, 995));
        }
    }

    /// The waits of five minutes on a cloud volume, which is given `mb_per_s` and saves up one refill. A commit takes
    /// `operations`, and 4 KiB for each beyond two. A checkpoint follows each 64 MiB, and the machine pauses now and then.
    fn on_cloud_volume(mb_per_s: f64, operations: f64, seed: u64) -> Vec<Duration> {
        const REFILL: [f64; 2] = [300.0, 13.1e6];
        let (mut cadence, mut waits) = (Cadence::default(), Vec::new());
        let (mut random, mut bucket) = (SmallRng::seed_from_u64(seed), REFILL);
        let (mut now_ms, mut written_ms, mut period, mut file_bytes) = (2_u64, 0, 0, 0.0);
        while now_ms < 300_000 {
            let gathered_ms = (now_ms - written_ms).min(35);
            let payload = gathered_ms as f64 * mb_per_s * 1e3 * random.random_range(0.9..1.1);
            let bytes = payload + 4096.0 * (operations - 2.0);
            file_bytes += payload;
            let sealing =
                if file_bytes > 67e6 { replace(&mut file_bytes, 0.0) / 40.0 } else { 0.0 };
            let mut owed = [operations + sealing / 30e3, bytes + sealing];
            let pause_ms = if random.random_bool(0.001) { random.random_range(5..40) } else { 0 };
            let mut end_ms = now_ms + 1 + pause_ms;
            loop {
                for (left, (owed, refill)) in bucket.iter_mut().zip(owed.iter_mut().zip(REFILL)) {
                    *left = if end_ms / 100 > period { left.min(refill) + refill } else { *left };
                    let paid = owed.min(*left);
                    (*left, *owed) = (*left - paid, *owed - paid);
                }
                period = end_ms / 100;
                if owed == [0.0; 2] {
                    break;
                }
                end_ms = (period + 1) * 100;
            }
            let (began_at, took) = (Instant::new(now_ms * 1000), MS * (end_ms - now_ms) as u32);
            cadence.note_commit(Commit { bytes: payload as u64, ..commit(began_at, took, 50) });
            waits
                .extend((written_ms..written_ms + gathered_ms).map(|it| MS * (end_ms - it) as u32));
            written_ms += gathered_ms;
            now_ms = cadence.next_at.get().div_ceil(1000).max(end_ms).max(now_ms / 2 * 2 + 2);
        }
        waits.sort_unstable();
        waits
    }

    #[test]
    fn a_volume_that_is_close_to_its_bandwidth_is_kept_well_below_its_operations() {
        for (operations, seed) in [4.0, 9.0, 11.0, 13.0].into_iter().zip(0..) {
            let p99 = per_mille(&on_cloud_volume(108.0, operations, seed), 990);
            assert!(p99 <= 15 * MS, "{operations}: {p99:?}");
        }
    }

    #[test]
    fn a_lone_writer_is_never_held_back() {
        let mut device = capped(10);
        let (mut cadence, mut now) = (Cadence::default(), Instant::default());
        let mut wait_after = |batches| {
            let took = device(now.get() / 1000);
            cadence.note_commit(commit(now, took, batches));
            let wait = cadence.next_at - (now + took);
            now = now + took + wait;
            wait
        };
        assert!((0..200).all(|_| wait_after(1).is_zero()));

        // A crowd is spaced, but that ends with the crowd.
        assert!((0..200).any(|_| wait_after(50) > 10 * MS));
        assert!((0..200).map(|_| wait_after(1)).sum::<Duration>() < 300 * MS);
    }

    #[test]
    fn an_evenly_slow_device_is_not_spaced() {
        let (mut cadence, mut now) = (Cadence::default(), Instant::default());
        for _ in 0..200 {
            cadence.note_commit(commit(now, 22 * MS, 50));
            now = now + 22 * MS;
            assert!(cadence.next_at <= now);
        }
    }

    /// In so many of ten intervals the machine stands still for 15 to 60 ms, however few the commits.
    fn noisy(tenths: u64) -> impl FnMut(u64) -> Duration {
        move |ms| {
            let mut random = SmallRng::seed_from_u64(ms / 100);
            let pause_ms =
                random.random_range(15..60) * u64::from(random.random_range(0..10) < tenths);
            MS * (1 + pause_ms.saturating_sub(ms % 100)) as u32
        }
    }

    #[test]
    fn stalls_that_spacing_cannot_end_bring_little_of_it() {
        for tenths in [5, 8, 10] {
            let waits = waits(5..120, 50, noisy(tenths));
            assert!(per_mille(&waits, 500) <= 3 * MS, "{:?}", per_mille(&waits, 500));
        }
    }

    #[test]
    fn spacing_ends_within_ten_seconds_of_its_stalls() {
        let device =
            |ms| if ms < 1000 && ms % 100 > 10 { MS * (100 - ms % 100) as u32 } else { MS };
        assert!(per_mille(&waits(1..2, 50, device), 990) > 10 * MS);
        assert!(per_mille(&waits(11..12, 50, device), 1000) <= 2 * MS);
    }
}
