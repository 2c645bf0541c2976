//! The pacer against a model of a rented device: a bucket of operations and bytes, which is refilled
//! ten times a second.

use super::*;

const STEP: Duration = Duration::from_micros(250);
const STEPS_PER_REFILL: u32 = 400;
const STEPS_PER_S: u32 = 4000;
const MB: f64 = 1e6;

#[derive(Clone, Copy)]
struct Bucket {
    operations: f64,
    bytes: f64,
}

const FAST: Bucket = Bucket { operations: 1e6, bytes: f64::MAX };
const CLOUD: Bucket = Bucket { operations: 3000.0, bytes: 131.0 * MB };
const SLOW: Bucket = Bucket { operations: 300.0, bytes: 105.0 * MB };

/// Background work that never runs out.
#[derive(Clone, Copy)]
enum Work {
    Write(Urgency),
    Read(Priority),
    CachedRead,
}

const SORTING: Work = Work::Write(Urgency::Optional { is_behind: true });
const MOVE: Work = Work::Write(Urgency::Copying(Priority::Bulk));
const REPAIR: Work = Work::Write(Urgency::Copying(Priority::Repair));
const REPLAY: Work = Work::Read(Priority::Client);

/// A read, or a write and its fsync, which the device has begun.
struct Transfer {
    began_at: Instant,
    bytes: u64,
    left: Bucket,
}

impl Transfer {
    fn begin(bytes: u64, began_at: Instant) -> Self {
        let left = Bucket { operations: (3 + (bytes >> 19)) as f64, bytes: bytes as f64 };
        Self { began_at, bytes, left }
    }

    /// Returns true once the bucket has paid for all of it.
    fn draw_on(&mut self, bucket: &mut Bucket) -> bool {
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

/// Writes arrive evenly on one disk. Each kind of work is on another disk of the same device.
#[derive(Clone)]
struct Scene {
    device: Bucket,
    has_read_budget: bool,
    /// With a refill at every step, it is a device that works off a queue.
    steps_per_refill: u32,
    /// Background writes make the device stand still for up to this long, at most every 25 ms.
    flush: Duration,
    /// How many refills the bucket can save up, which hides its limit for a while.
    saved_refills: f64,
    /// The journal rests between commits while many clients write.
    steps_per_round: u32,
    live_mb_per_s: fn(u32) -> f64,
    work: Vec<Work>,
    work_from_s: u32,
    /// Nothing gets done in such a millisecond, as when the machine's cores are busy.
    is_hiccup: fn(u32) -> bool,
    measured_s: std::ops::Range<u32>,
}

#[derive(Debug)]
struct Outcome {
    /// From a write's arrival to the end of its fsync.
    p99_ms: u128,
    /// A producer waits for three devices, and may have to wait for the commit before its own.
    p998_ms: u128,
    mb_per_s: Vec<f64>,
}

struct Worker {
    work: Work,
    pacer: Pacer,
    share: Share,
    piece: Option<Transfer>,
    bytes: u64,
}

impl Worker {
    fn finish(&mut self, buckets: &mut [Bucket]) {
        let bucket = match self.work {
            Work::Write(_) => &mut buckets[0],
            Work::Read(_) => buckets.last_mut().unwrap(),
            Work::CachedRead => &mut { FAST },
        };
        let Some(Transfer { began_at, bytes, .. }) = self.piece.take_if(|it| it.draw_on(bucket))
        else {
            return;
        };
        self.bytes += bytes;
        match self.work {
            Work::Write(urgency) => {
                self.pacer.charge(urgency.class(), Cost::of_write(bytes), began_at);
                self.share.charge(Cost::of_write(bytes), began_at);
            }
            Work::Read(priority) => self.pacer.charge_read(REPLICA, priority, bytes, began_at),
            Work::CachedRead => self.pacer.charge_read(REPLICA, Priority::Bulk, 0, began_at),
        }
    }

    fn begin(&mut self, now: Instant) {
        let (turn, direction) = match self.work {
            _ if self.piece.is_some() => return,
            Work::Write(urgency) => (self.pacer.turn_of(urgency, &self.share, now), Direction::In),
            Work::Read(priority) => {
                (self.pacer.turn_to_read(REPLICA, priority, now), Direction::Out)
            }
            Work::CachedRead => {
                (self.pacer.turn_to_read(REPLICA, Priority::Bulk, now), Direction::Out)
            }
        };
        if turn <= now {
            match direction {
                Direction::In => self.pacer.begin(now),
                Direction::Out => self.pacer.begin_read(REPLICA, now),
            }
            self.piece =
                Some(Transfer::begin(self.pacer.piece_bytes(direction, 1 << 20, now), now));
        }
    }
}

const REPLICA: ReplicaId = ReplicaId::new(1);

fn scene(device: Bucket, live_mb_per_s: fn(u32) -> f64, work: &[Work]) -> Scene {
    let (work, measured_s) = (work.to_vec(), 20..80);
    Scene {
        device,
        has_read_budget: false,
        steps_per_refill: STEPS_PER_REFILL,
        flush: Duration::ZERO,
        saved_refills: 0.0,
        steps_per_round: 8,
        live_mb_per_s,
        work,
        work_from_s: 0,
        is_hiccup: |_| false,
        measured_s,
    }
}

/// The first ten seconds of a copy to a cloud volume that has 71 MB/s to spare. The tests that use it are
/// of traces in `journal/what-limits-a-copy.md`.
fn copy_to_cloud(work: Work) -> Scene {
    Scene {
        saved_refills: 1.0,
        work_from_s: 5,
        measured_s: 5..15,
        ..scene(CLOUD, |_| 60.0, &[work])
    }
}

/// The same on a fast device that has no cap.
fn copy_to_fast(work: Work) -> Scene {
    let device = Bucket { bytes: 1500.0 * MB, ..FAST };
    Scene { device, steps_per_refill: 1, saved_refills: 0.0, ..copy_to_cloud(work) }
}

impl Scene {
    fn run(self) -> Outcome {
        let (mut now, mut buckets, device) = (Instant::default(), Vec::new(), Device::default());
        let mut pacer = Pacer::on(device.clone());
        let mut workers = Vec::from_iter(self.work.iter().map(|&work| {
            let (pacer, share) = (Pacer::on(device.clone()), Share::default());
            Worker { work, pacer, share, piece: None, bytes: 0 }
        }));
        let mut commit = None::<(Transfer, Vec<Instant>)>;
        let (mut arrived, mut arrived_bytes, mut waits) = (Vec::new(), 0.0, Vec::new());
        let mut flush = now..now;
        for step in 0..self.measured_s.end * STEPS_PER_S {
            now = now + STEP;
            // The refills are not in step with the pacer's intervals.
            if step == 0 || step % self.steps_per_refill == 130 % self.steps_per_refill {
                let Bucket { operations, bytes } = self.device;
                let refills = f64::from(STEPS_PER_S / self.steps_per_refill);
                let full = Bucket { operations: operations / refills, bytes: bytes / refills };
                buckets.resize(1 + usize::from(self.has_read_budget), full);
                let refill = |left: f64, full: f64| full + left.min(full * self.saved_refills);
                for Bucket { operations, bytes } in &mut buckets {
                    (*operations, *bytes) =
                        (refill(*operations, full.operations), refill(*bytes, full.bytes));
                }
            }
            if step == self.measured_s.start * STEPS_PER_S {
                waits.clear();
                workers.iter_mut().for_each(|it| it.bytes = 0);
            }
            let is_writing = |it: &Worker| matches!(it.work, Work::Write(_)) && it.piece.is_some();
            if now - flush.start >= 100 * STEP && workers.iter().any(is_writing) {
                flush = now..now + self.flush * (draw(step) % 100) / 100;
            }
            if now >= flush.end && !(self.is_hiccup)(step / (STEPS_PER_S / 1000)) {
                // The device serves in order of arrival.
                let commit_at = commit.as_ref().map(|(it, _)| it.began_at);
                let began_at = |it: &Worker| it.piece.as_ref().map(|it| it.began_at);
                let mut queue = Vec::from_iter(&mut workers);
                queue.sort_by_key(|it| began_at(it));
                let place = queue.partition_point(|it| began_at(it) < commit_at);
                let (before, after) = queue.split_at_mut(place);
                before.iter_mut().for_each(|it| it.finish(&mut buckets));
                if let Some((done, writes)) = commit.take_if(|(it, _)| it.draw_on(&mut buckets[0]))
                {
                    pacer.note_commit(done.began_at, now - done.began_at, done.bytes, writes.len());
                    waits.extend(writes.into_iter().map(|at| now - at));
                }
                after.iter_mut().for_each(|it| it.finish(&mut buckets));
            }
            let bytes = (self.live_mb_per_s)(step / STEPS_PER_S) * MB * STEP.as_secs_f64();
            arrived.extend((bytes > 0.0).then_some(now));
            arrived_bytes += bytes;
            if commit.is_none()
                && step % self.steps_per_round == 0
                && !arrived.is_empty()
                && now >= pacer.next_commit_at()
            {
                let share = (4.0 * MB / arrived_bytes).min(1.0);
                let writes = arrived.drain(..(arrived.len() as f64 * share) as usize).collect();
                commit = Some((Transfer::begin((arrived_bytes * share) as u64, now), writes));
                arrived_bytes *= 1.0 - share;
            }
            // Threads that wake for the same turn race for it.
            let (losers, winners) = workers.split_at_mut(step as usize % (self.work.len() + 1));
            let has_begun = step >= self.work_from_s * STEPS_PER_S;
            winners.iter_mut().chain(losers).filter(|_| has_begun).for_each(|it| it.begin(now));
        }
        waits.sort_unstable();
        let rate = |it: &Worker| (it.bytes as f64 / MB / self.measured_s.len() as f64).round();
        let [p99_ms, p998_ms] =
            [990, 998].map(|it| waits.get(waits.len() * it / 1000).map_or(0, Duration::as_millis));
        Outcome { p99_ms, p998_ms, mb_per_s: workers.iter().map(rate).collect() }
    }
}

fn draw(n: u32) -> u32 {
    (n.wrapping_mul(2_654_435_761) >> 7).wrapping_mul(2_246_822_519) >> 16
}

/// Pauses of 4 to 25 ms, four times a second on average.
fn is_noisy(ms: u32) -> bool {
    draw(ms / 50) % 100 < 20 && ms % 50 < 4 + draw(ms / 50 + 99_999) % 22
}

/// Runs the scene with group commits as often as writes come, and with the rests of a crowd.
#[track_caller]
fn check(scene: Scene, holds: impl Fn(u128, &[f64]) -> bool) {
    for steps_per_round in [1, 8] {
        let outcome = Scene { steps_per_round, ..scene.clone() }.run();
        assert!(holds(outcome.p99_ms, &outcome.mb_per_s), "{steps_per_round}: {outcome:?}");
    }
}

#[test]
fn a_device_that_never_stalls_is_soon_not_held_back() {
    let scene =
        Scene { steps_per_round: 1, measured_s: 2..4, ..scene(FAST, |_| 100.0, &[SORTING]) };
    let outcome = scene.run();
    assert!(outcome.p99_ms == 0 && outcome.mb_per_s[0] > 4000.0, "{outcome:?}");
}

#[test]
fn without_live_writes_background_work_gets_all_of_a_device_whatever_went_before() {
    let live = |second| if second < 18 { 120.0 } else { 0.0 };
    for work in [SORTING, MOVE, REPLAY] {
        check(Scene { measured_s: 20..30, ..scene(CLOUD, live, &[work]) }, |_, rates| {
            rates[0] > 128.0
        });
    }
}

#[test]
fn sorting_takes_most_of_what_is_spare_and_writes_hardly_feel_it() {
    check(scene(CLOUD, |_| 30.0, &[SORTING]), |p99, rates| p99 <= 6 && rates[0] > 0.8 * 101.0);
}

/// See `journal/bugs/sorting-delays-writes-on-capped-volumes.md`.
#[test]
fn sorting_that_cannot_catch_up_does_not_keep_running_into_the_limit() {
    let outcome = Scene { saved_refills: 1.0, ..scene(CLOUD, |_| 75.0, &[SORTING]) }.run();
    assert!(outcome.p998_ms <= 6 && outcome.mb_per_s[0] > 0.75 * 56.0, "{outcome:?}");
}

#[test]
fn a_long_move_runs_into_the_limit_less_and_less_often() {
    let outcome = Scene { saved_refills: 1.0, ..scene(CLOUD, |_| 60.0, &[MOVE]) }.run();
    assert!(outcome.p998_ms <= 6 && outcome.mb_per_s[0] > 0.85 * 71.0, "{outcome:?}");
}

#[test]
fn a_repair_that_reads_twice_what_it_writes_is_at_full_speed_within_seconds() {
    let repair = scene(CLOUD, |_| 60.0, &[REPAIR, Work::Read(Priority::Repair)]);
    let repair = Scene {
        has_read_budget: true,
        saved_refills: 1.0,
        work_from_s: 2,
        measured_s: 3..12,
        ..repair
    };
    check(repair, |p99, rates| p99 <= 20 && rates[0] > 0.8 * 71.0 && rates[1] > 0.8 * 131.0);
}

/// See `journal/bugs/busy-cores-slow-a-move.md`.
#[test]
fn a_machine_that_delays_writes_all_the_time_leaves_a_move_most_of_what_is_spare() {
    let is_hiccup = |ms| ms % 100 < 4 + draw(ms / 100) % 20;
    let busy = Scene { is_hiccup, saved_refills: 1.0, ..scene(CLOUD, |_| 60.0, &[MOVE]) };
    check(Scene { measured_s: 0..10, ..busy.clone() }, |_, rates| rates[0] > 0.5 * 71.0);
    check(busy, |p99, rates| p99 <= 35 && rates[0] > 0.7 * 71.0);
}

/// See `journal/usual-delay.md`. The slowest of its targets sets the time of a rebuild.
#[test]
fn slight_delays_that_never_cease_do_not_pass_for_a_limit() {
    fn is_hiccup<const MACHINE: u32>(ms: u32) -> bool {
        draw(draw(ms + 100_000 * MACHINE) + ms) % 100 < 55
    }
    for is_hiccup in
        [is_hiccup::<1>, is_hiccup::<2>, is_hiccup::<3>, is_hiccup::<4>, is_hiccup::<5>]
    {
        let repair = Scene { is_hiccup, saved_refills: 1.0, ..scene(CLOUD, |_| 60.0, &[REPAIR]) };
        let repair = Scene { work_from_s: 5, measured_s: 10..40, ..repair };
        check(repair, |p99, rates| p99 <= 15 && rates[0] > 0.9 * 71.0);
    }
}

#[test]
fn slight_delays_that_a_copy_causes_at_any_rate_do_not_pass_for_a_limit() {
    for work in [REPAIR, MOVE] {
        let cloud = Scene { flush: Duration::from_millis(8), ..copy_to_cloud(work) };
        check(cloud, |p99, rates| p99 <= 20 && rates[0] > 0.8 * 71.0);
    }
    let fast = Scene { flush: Duration::from_millis(15), ..copy_to_fast(MOVE) };
    check(fast, |p99, rates| p99 <= 25 && rates[0] > 500.0);
}

#[test]
fn slight_delays_that_outlast_a_cut_do_not_bring_one_cut_after_another() {
    let is_hiccup = |ms| (5600..5900).contains(&ms) && ms % 100 < 45;
    let cloud = Scene { is_hiccup, flush: Duration::from_millis(8), ..copy_to_cloud(MOVE) };
    check(cloud, |_, rates| rates[0] > 0.5 * 71.0);
}

/// See `journal/bugs/copies-are-slow-on-a-shared-fast-device.md`.
#[test]
fn stalls_that_end_by_themselves_do_not_pass_for_a_limit() {
    let now_and_then: fn(u32) -> bool = |ms| draw(ms / 100) % 100 < 7 && ms % 100 < 30;
    let in_bursts = |ms| ms % 2700 < 400 && ms % 100 < 40;
    for is_hiccup in [now_and_then, in_bursts] {
        check(Scene { is_hiccup, ..copy_to_fast(MOVE) }, |_, rates| rates[0] > 500.0);
    }
    let cloud = Scene { is_hiccup: now_and_then, ..copy_to_cloud(MOVE) };
    check(cloud, |p99, rates| p99 <= 35 && rates[0] > 0.8 * 71.0);
}

/// See `journal/bugs/copies-are-slow-on-a-shared-fast-device.md`.
fn slow_for_ten_seconds(measured_s: std::ops::Range<u32>) -> Scene {
    let is_hiccup = |ms| (8000..18000).contains(&ms) && ms % 60 < 20 + draw(ms / 60) % 30;
    Scene { is_hiccup, measured_s, ..copy_to_fast(MOVE) }
}

#[test]
fn a_move_goes_on_while_its_device_is_slow_and_is_fast_again_within_a_minute() {
    check(slow_for_ten_seconds(16..18), |_, rates| rates[0] > 1.0);
    check(slow_for_ten_seconds(70..72), |_, rates| rates[0] > 500.0);
}

#[test]
#[should_panic = "mb_per_s"]
fn it_is_fast_again_within_ten_seconds() {
    check(slow_for_ten_seconds(28..30), |_, rates| rates[0] > 500.0);
}

#[test]
fn a_stall_while_a_repair_has_only_its_least_rate_sets_no_limit() {
    let is_hiccup = |ms| (5000..5300).contains(&ms) && ms % 100 < 25;
    let repair = Scene { is_hiccup, live_mb_per_s: |_| 40.0, ..copy_to_fast(REPAIR) };
    check(repair, |_, rates| rates[0] > 300.0);
}

#[test]
fn a_limit_that_has_shown_only_once_is_soon_tried_again() {
    let is_hiccup = |ms| (5600..5900).contains(&ms) && ms % 100 < 25;
    let repair = Scene { is_hiccup, live_mb_per_s: |_| 40.0, ..copy_to_fast(REPAIR) };
    check(repair, |_, rates| rates[0] > 200.0);
}

#[test]
fn the_live_writes_that_come_with_a_new_replica_do_not_use_up_its_budget() {
    let live_mb_per_s = |second| if second < 5 { 0.0 } else { 30.0 };
    check(Scene { live_mb_per_s, ..copy_to_cloud(MOVE) }, |_, rates| rates[0] > 0.75 * 101.0);
}

#[test]
fn commits_that_wait_for_a_processor_do_not_slow_background_work() {
    let (mut now, mut pacer, ms) =
        (Instant::default(), Pacer::on(Device::default()), Duration::from_millis);
    for waited in [ms(0), ms(60), ms(45)].repeat(50) {
        pacer.note_processor_wait(waited);
        pacer.note_commit(now, waited + ms(1), 100_000, 100);
        now = now + waited + ms(1);
        assert!(!pacer.is_strained(now) && pacer.next_commit_at() <= now);
    }
}

#[test]
fn a_move_or_a_replay_takes_four_fifths_of_what_is_spare() {
    check(scene(CLOUD, |_| 75.0, &[MOVE]), |p99, rates| p99 <= 6 && rates[0] > 0.8 * 56.0);
    check(scene(CLOUD, |_| 30.0, &[REPLAY]), |p99, rates| p99 <= 6 && rates[0] > 0.8 * 101.0);
}

#[test]
fn sorting_gives_way_when_writes_need_nearly_all_the_bandwidth_but_never_starves() {
    let live = |second| if second < 30 { 30.0 } else { 120.0 };
    check(scene(CLOUD, live, &[SORTING]), |p99, _| p99 <= 50);
    check(scene(CLOUD, |_| 140.0, &[SORTING]), |_, rates| (1.0..5.0).contains(&rates[0]));
}

#[test]
fn a_device_with_few_operations_gets_fewer_group_commits_and_still_sorts() {
    check(scene(SLOW, |_| 2.5, &[]), |p99, _| p99 <= 25);
    check(scene(SLOW, |_| 2.5, &[SORTING]), |p99, rates| p99 <= 50 && rates[0] > 20.0);
}

#[test]
fn work_that_is_needed_goes_on_when_nothing_is_spare() {
    for work in [Work::Write(Urgency::Needed), REPAIR, REPLAY] {
        check(scene(CLOUD, |_| 115.0, &[work]), |_, rates| rates[0] > 12.0);
    }
}

#[test]
fn repairs_go_before_clients_reads_and_those_before_the_rest() {
    check(scene(CLOUD, |_| 30.0, &[REPAIR, REPLAY, MOVE, SORTING]), |p99, rates| {
        p99 <= 30 && rates.is_sorted_by(|a, b| a >= b) && rates[1] >= 15.0 && rates[3] >= 1.0
    });
    check(scene(CLOUD, |_| 30.0, &[REPLAY, MOVE]), |_, rates| rates[0] > 4.0 * rates[1]);
    check(scene(CLOUD, |_| 30.0, &[MOVE, SORTING]), |_, rates| rates[0] > 0.8 * 101.0);
}

#[test]
fn reads_that_have_a_budget_of_their_own_use_it() {
    let scene = Scene { has_read_budget: true, ..scene(CLOUD, |_| 30.0, &[MOVE, REPLAY]) };
    check(scene, |p99, rates| p99 <= 6 && rates[0] > 0.8 * 101.0 && rates[1] > 0.9 * 131.0);
}

#[test]
fn cached_reads_never_wait() {
    check(scene(CLOUD, |_| 120.0, &[Work::CachedRead, REPLAY]), |_, rates| rates[0] > 4000.0);
}

#[test]
fn disks_that_share_a_device_share_what_is_spare() {
    check(scene(CLOUD, |_| 30.0, &[MOVE; 6]), |p99, rates| {
        p99 <= 6 && rates.iter().sum::<f64>() > 0.8 * 101.0 && rates.iter().all(|&it| it > 8.0)
    });
}

#[test]
fn brief_delays_that_the_device_did_not_cause_leave_backfill_its_bandwidth() {
    let is_hiccup = |ms| ms > 1000 && ms % 700 < 400 && ms % 130 < 8;
    let needed = Scene { is_hiccup, ..scene(CLOUD, |_| 75.0, &[Work::Write(Urgency::Needed)]) };
    check(needed, |p99, rates| p99 <= 15 && rates[0] > 35.0);
}

#[test]
fn a_noisy_machine_leaves_backfill_most_of_a_fast_device() {
    let device = Bucket { bytes: 1000.0 * MB, ..FAST };
    let noisy = Scene { is_hiccup: is_noisy, ..scene(device, |_| 60.0, &[MOVE]) };
    check(noisy, |p99, rates| p99 <= 25 && rates[0] > 500.0);
}

#[test]
fn a_pause_of_the_device_does_not_take_away_the_bandwidth_that_it_has_just_carried() {
    let (device, is_hiccup) =
        (Bucket { bytes: 260.0 * MB, ..FAST }, |ms| ms / 200 == 100 && ms % 100 < 99);
    let paused = Scene { is_hiccup, measured_s: 21..22, ..scene(device, |_| 60.0, &[MOVE]) };
    check(paused, |_, rates| rates[0] > 100.0);
}

#[test]
fn a_pause_of_a_device_that_has_had_no_background_work_takes_nothing_from_it() {
    let (mut now, mut pacer, ms) =
        (Instant::default(), Pacer::on(Device::default()), Duration::from_millis);
    for took in [[ms(10); 200].as_slice(), &[ms(100); 4]].concat() {
        pacer.note_commit(now, took - ms(9), 600_000, 600);
        now = now + took;
    }
    assert_eq!(pacer.piece_bytes(Direction::Out, 1 << 20, now), 8 << 20);
    assert!(pacer.at(now).governor.bytes_in(ms(1000), Direction::In, now) >= 16_000_000);
}

#[test]
fn a_lone_writer_is_never_held_back_by_a_device_that_stalled() {
    let (mut now, mut pacer, ms) =
        (Instant::default(), Pacer::on(Device::default()), Duration::from_millis);
    let mut commit = |took, batches| {
        pacer.note_commit(now, took, 4096, batches);
        let wait = pacer.next_commit_at() - (now + took);
        now = now + took + wait;
        wait
    };
    let stalling = |number: u32| ms(if number.is_multiple_of(8) { 93 } else { 1 });
    assert!((0..200).all(|number| commit(stalling(number), 1).is_zero()));

    // A crowd is spaced, but that ends with the crowd.
    assert!((0..200).any(|number| commit(stalling(number), 50) > ms(10)));
    let waits = Vec::from_iter((0..200).map(|_| commit(ms(1), 1)));
    assert!(waits.iter().sum::<Duration>() < ms(300), "{waits:?}");
}

#[test]
fn an_evenly_slow_disk_does_not_hold_back_another_on_its_device() {
    let (device, ms) = (Device::default(), Duration::from_millis);
    let [mut slow, mut quick] = [(); 2].map(|()| Pacer::on(device.clone()));
    for now in (0..200).map(|round| Instant::default() + ms(25) * round) {
        quick.note_commit(now, ms(1), 4096, 50);
        slow.note_commit(now, ms(22), 4096, 50);
        assert!(quick.next_commit_at() <= now + ms(1));
    }
}

#[test]
fn the_spacing_of_a_crowd_ends_within_ten_seconds_of_its_stalls() {
    let is_hiccup = |ms| ms < 2000 && ms % 100 > 10;
    let healed = Scene { is_hiccup, measured_s: 12..13, ..scene(FAST, |_| 2.5, &[]) };
    check(healed, |p99, _| p99 <= 2);
}
