//! The pacer against a model of a rented device: a bucket of operations and bytes, which is refilled
//! ten times a second.

use super::*;

const STEP: Duration = Duration::from_micros(250);
const STEPS_PER_REFILL: u32 = 400;
const STEPS_PER_S: u32 = 4000;
const MB: f64 = 1e6;

#[derive(Clone, Copy)]
struct Budget {
    operations: f64,
    bytes: f64,
}

const FAST: Budget = Budget { operations: 1e6, bytes: 4000.0 * MB };
const CLOUD: Budget = Budget { operations: 3000.0, bytes: 131.0 * MB };
const SLOW: Budget = Budget { operations: 300.0, bytes: 105.0 * MB };

/// A write and its fsync, which the device has begun.
struct Transfer {
    began_at: Instant,
    bytes: u64,
    left: Budget,
}

impl Transfer {
    fn begin(bytes: u64, began_at: Instant) -> Self {
        let left = Budget { operations: (3 + (bytes >> 19)) as f64, bytes: bytes as f64 };
        Self { began_at, bytes, left }
    }

    /// Returns true once the bucket has paid for all of it.
    fn draw_on(&mut self, bucket: &mut Budget) -> bool {
        for (left, tokens) in [
            (&mut self.left.operations, &mut bucket.operations),
            (&mut self.left.bytes, &mut bucket.bytes),
        ] {
            let paid = left.min(*tokens);
            (*left, *tokens) = (*left - paid, *tokens - paid);
        }
        self.left.operations + self.left.bytes == 0.0
    }
}

/// How the last minute of 80 s went.
#[derive(Debug)]
struct Outcome {
    /// From a write's arrival to the end of its fsync.
    p99_ms: u128,
    background_mb_per_s: f64,
}

/// Writes arrive evenly, at a rate that may depend on the second. Background work never runs out.
fn run(device: Budget, live_mb_per_s: impl Fn(u32) -> f64, background: Urgency) -> Outcome {
    run_with_hiccups(device, live_mb_per_s, background, |_| false)
}

/// Nothing gets done in a millisecond that `is_hiccup`, as when the machine's cores are busy.
fn run_with_hiccups(
    device: Budget,
    live_mb_per_s: impl Fn(u32) -> f64,
    background: Urgency,
    is_hiccup: impl Fn(u32) -> bool,
) -> Outcome {
    let (mut now, mut bucket) = (Instant::default(), device);
    let (mut pacer, mut share) = (Pacer::new(now), Share::default());
    let (mut commit, mut piece) = (None::<(Transfer, Vec<Instant>)>, None::<Transfer>);
    let (mut arrived, mut arrived_bytes) = (Vec::new(), 0.0);
    let (mut waits, mut background_bytes) = (Vec::new(), 0);
    for step in 0..80 * STEPS_PER_S {
        now = now + STEP;
        if step % STEPS_PER_REFILL == 0 {
            bucket = Budget { operations: device.operations / 10.0, bytes: device.bytes / 10.0 };
        }
        if step == 20 * STEPS_PER_S {
            (waits, background_bytes) = (Vec::new(), 0);
        }
        let is_running = !is_hiccup(step / (STEPS_PER_S / 1000));
        if let Some(done) = piece.take_if(|it| is_running && it.draw_on(&mut bucket)) {
            pacer.charge(Cost::of_write(done.bytes), done.began_at);
            share.charge(Cost::of_write(done.bytes), done.began_at);
            background_bytes += done.bytes;
        }
        if let Some((done, writes)) =
            commit.take_if(|(it, _)| is_running && it.draw_on(&mut bucket))
        {
            pacer.note_commit(done.began_at, now - done.began_at, done.bytes);
            waits.extend(writes.into_iter().map(|at| now - at));
        }
        arrived.push(now);
        arrived_bytes += live_mb_per_s(step / STEPS_PER_S) * MB * STEP.as_secs_f64();
        if commit.is_none() && now >= pacer.next_commit_at() {
            let share = (4.0 * MB / arrived_bytes).min(1.0);
            let writes = Vec::from_iter(arrived.drain(..(arrived.len() as f64 * share) as usize));
            commit = Some((Transfer::begin((arrived_bytes * share) as u64, now), writes));
            arrived_bytes *= 1.0 - share;
        }
        if piece.is_none() && now >= pacer.turn_of(background, &share, now) {
            piece = Some(Transfer::begin(pacer.piece_bytes(1 << 20), now));
        }
    }
    waits.sort_unstable();
    let p99_ms = waits[waits.len() * 99 / 100].as_millis();
    Outcome { p99_ms, background_mb_per_s: background_bytes as f64 / MB / 60.0 }
}

const SORTING: Urgency = Urgency::Optional { is_behind: true };

#[test]
fn a_device_that_never_stalls_is_never_held_back() {
    let outcome = run(Budget { bytes: f64::MAX, ..FAST }, |_| 100.0, SORTING);
    assert!(outcome.p99_ms == 0 && outcome.background_mb_per_s > 4000.0, "{outcome:?}");
}

#[test]
fn sorting_takes_most_of_what_is_spare_and_writes_hardly_feel_it() {
    let outcome = run(CLOUD, |_| 30.0, SORTING);
    assert!(outcome.p99_ms <= 12 && outcome.background_mb_per_s > 60.0, "{outcome:?}");
}

#[test]
fn sorting_gives_way_when_writes_need_nearly_all_the_bandwidth() {
    let outcome = run(CLOUD, |second| if second < 30 { 30.0 } else { 120.0 }, SORTING);
    assert!(outcome.p99_ms <= 50, "{outcome:?}");
}

#[test]
fn a_device_with_few_operations_gets_fewer_group_commits_and_still_sorts() {
    let outcome = run(SLOW, |_| 2.5, SORTING);
    assert!(outcome.p99_ms <= 50 && outcome.background_mb_per_s > 10.0, "{outcome:?}");
}

#[test]
fn work_that_is_needed_goes_on_when_nothing_is_spare() {
    let outcome = run(CLOUD, |_| 115.0, Urgency::Needed);
    assert!(outcome.background_mb_per_s > 12.0, "{outcome:?}");
}

#[test]
fn brief_delays_that_the_device_did_not_cause_leave_backfill_its_bandwidth() {
    let is_hiccup = |ms| ms > 1000 && ms % 700 < 400 && ms % 130 < 8;
    let outcome = run_with_hiccups(CLOUD, |_| 75.0, Urgency::Needed, is_hiccup);
    assert!(outcome.p99_ms <= 15 && outcome.background_mb_per_s > 35.0, "{outcome:?}");
}

/// Two quick seconds in which group commits write 60 MB/s and background work this much, and then
/// 200 ms in which the device finishes nothing but two slow group commits.
fn after_a_pause_of_the_device(background_mb_per_s: u64) -> Pacer {
    let (mut now, ms) = (Instant::default(), Duration::from_millis);
    let mut pacer = Pacer::new(now);
    for _ in 0..200 {
        pacer.charge(Cost::of_write(background_mb_per_s * 10_000), now);
        pacer.note_commit(now, ms(1), 600_000);
        now = now + ms(10);
    }
    for _ in 0..2 {
        pacer.note_commit(now, ms(100), 6_000_000);
        now = now + ms(100);
    }
    pacer
}

#[test]
fn a_pause_of_the_device_does_not_take_away_the_bandwidth_that_it_has_just_carried() {
    assert!(after_a_pause_of_the_device(200).spare_bytes_per_s() > 100.0 * MB);
}

#[test]
fn a_pause_of_a_device_that_has_had_no_background_work_sets_no_ceiling() {
    assert!(after_a_pause_of_the_device(0).spare_bytes_per_s().is_infinite());
}
