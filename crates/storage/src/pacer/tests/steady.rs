//! The pacer beside live writes that do not vary, and group commits that only the journal's own cadence spaces.
//!
//! The pacer of `ea781db6` kept every bound here but that of ten seconds. This one
//! misses one: see `journal/bugs/budget-misses-the-old-pacers-bounds.md`.

use std::time::Duration;

use super::model::{CLOUD, FAST, Kind, Outcome, SLOW, Scene, Work, draw};
use super::{Class, MOVE, REPAIR, REPLAY, SORTING};

/// A minute, once the work has had 20 s to find its rate.
fn scene(device: Kind, live_mb_per_s: fn(u32) -> f64, work: &[Work]) -> Scene {
    let usual = Scene::new(device, live_mb_per_s, work);
    Scene { steady_steps: Some(8), saved_refills: 0.0, work_from_s: 0, measured_s: 20..80, ..usual }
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
    Scene { device: FAST, saved_refills: 0.0, ..copy_to_cloud(work) }
}

/// Pauses of 4 to 25 ms, four times a second on average.
fn is_noisy(ms: u32) -> bool {
    draw(ms / 50) % 100 < 20 && ms % 50 < 4 + draw(ms / 50 + 99_999) % 22
}

/// Runs the scene with group commits as often as writes come, and with the beat of a crowd.
fn first_miss(scene: Scene, holds: impl Fn(u128, &[f64]) -> bool) -> Option<(u32, Outcome)> {
    let run = |steps| (steps, Scene { steady_steps: Some(steps), ..scene.clone() }.run(0));
    [1, 8].into_iter().map(run).find(|(_, it)| !holds(it.p99_ms, &it.mb_per_s))
}

#[track_caller]
fn check(scene: Scene, holds: impl Fn(u128, &[f64]) -> bool) {
    let miss = first_miss(scene, holds);
    assert!(miss.is_none(), "{miss:?}");
}

/// An expected failure, after which the test's other bounds are still checked.
#[track_caller]
fn check_missed(scene: Scene, holds: impl Fn(u128, &[f64]) -> bool) {
    let miss = first_miss(scene, holds).expect("this bound is kept now, so `check` it");
    println!("{}: {miss:?}", std::panic::Location::caller());
}

#[test]
fn a_device_that_never_stalls_is_soon_not_held_back() {
    let scene = Scene {
        steady_steps: Some(1),
        measured_s: 2..4,
        ..scene(FAST.capped_at(f64::MAX), |_| 100.0, &[SORTING])
    };
    let outcome = scene.run(0);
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
    let outcome = Scene { saved_refills: 1.0, ..scene(CLOUD, |_| 75.0, &[SORTING]) }.run(0);
    assert!(outcome.p998_ms <= 6 && outcome.mb_per_s[0] > 0.75 * 56.0, "{outcome:?}");
}

#[test]
fn a_long_move_runs_into_the_limit_less_and_less_often() {
    let outcome = Scene { saved_refills: 1.0, ..scene(CLOUD, |_| 60.0, &[MOVE]) }.run(0);
    assert!(outcome.p998_ms <= 6 && outcome.mb_per_s[0] > 0.85 * 71.0, "{outcome:?}");
}

#[test]
fn a_repair_that_reads_twice_what_it_writes_is_at_full_speed_within_seconds() {
    let repair = scene(CLOUD, |_| 60.0, &[REPAIR, Work::Read(Class::Repair)]);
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
    let machines = [is_hiccup::<1>, is_hiccup::<2>, is_hiccup::<3>, is_hiccup::<4>, is_hiccup::<5>];
    let misses = machines.map(|is_hiccup| {
        let repair = Scene { is_hiccup, saved_refills: 1.0, ..scene(CLOUD, |_| 60.0, &[REPAIR]) };
        let repair = Scene { work_from_s: 5, measured_s: 10..40, ..repair };
        first_miss(repair, |p99, rates| p99 <= 15 && rates[0] > 0.9 * 71.0)
    });
    assert!(misses.iter().all(Option::is_none), "{misses:?}");
}

#[test]
fn slight_delays_that_a_copy_causes_at_any_rate_do_not_pass_for_a_limit() {
    for work in [REPAIR, MOVE] {
        let cloud = Scene { flush: Duration::from_millis(8), ..copy_to_cloud(work) };
        check(cloud, |p99, rates| p99 <= 20 && rates[0] > 0.8 * 71.0);
    }
    let fast = Scene { flush: Duration::from_millis(15), ..copy_to_fast(MOVE) };
    check_missed(fast, |p99, rates| p99 <= 25 && rates[0] > 500.0);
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
    let on_fast = |is_hiccup| Scene { is_hiccup, ..copy_to_fast(MOVE) };
    check(on_fast(now_and_then), |_, rates| rates[0] > 500.0);
    check(on_fast(in_bursts), |_, rates| rates[0] > 500.0);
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
    for work in [Work::Write(Class::Upkeep), REPAIR, REPLAY] {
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
fn disks_that_share_a_device_share_what_is_spare() {
    check(scene(CLOUD, |_| 30.0, &[MOVE; 6]), |p99, rates| {
        p99 <= 6 && rates.iter().sum::<f64>() > 0.8 * 101.0 && rates.iter().all(|&it| it > 8.0)
    });
}

#[test]
fn brief_delays_that_the_device_did_not_cause_leave_backfill_its_bandwidth() {
    let is_hiccup = |ms| ms > 1000 && ms % 700 < 400 && ms % 130 < 8;
    let needed = Scene { is_hiccup, ..scene(CLOUD, |_| 75.0, &[Work::Write(Class::Upkeep)]) };
    check(needed, |p99, rates| p99 <= 15 && rates[0] > 35.0);
}

#[test]
fn a_noisy_machine_leaves_backfill_most_of_a_fast_device() {
    let device = FAST.capped_at(1000.0);
    let noisy = Scene { is_hiccup: is_noisy, ..scene(device, |_| 60.0, &[MOVE]) };
    check(noisy, |p99, rates| p99 <= 25 && rates[0] > 500.0);
}

#[test]
fn a_pause_of_the_device_does_not_take_away_the_bandwidth_that_it_has_just_carried() {
    let (device, is_hiccup) = (FAST.capped_at(260.0), |ms| ms / 200 == 100 && ms % 100 < 99);
    let paused = Scene { is_hiccup, measured_s: 21..22, ..scene(device, |_| 60.0, &[MOVE]) };
    check(paused, |_, rates| rates[0] > 100.0);
}

#[test]
fn the_spacing_of_a_crowd_ends_within_ten_seconds_of_its_stalls() {
    let is_hiccup = |ms| ms < 2000 && ms % 100 > 10;
    let healed =
        Scene { is_hiccup, measured_s: 12..13, ..scene(FAST.capped_at(f64::MAX), |_| 2.5, &[]) };
    check(healed, |p99, _| p99 <= 2);
}
