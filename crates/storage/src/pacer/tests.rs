//! The pacer against a [`model`] of fast, rented and slow devices. Rates are in MB/s.

mod model;
mod steady;

use std::time::Duration;

use self::model::{CLOUD, FAST, SLOW, Scene, Work, draw};
use super::Class;

const SORTING: Work = Work::Write(Class::Optional);
const MOVE: Work = Work::Write(Class::Move);
const REPAIR: Work = Work::Write(Class::Repair);
const REPLAY: Work = Work::Read(Class::Client);

/// `holds` is given the live writes' p99 in milliseconds, and each kind of work's rate.
#[track_caller]
fn check(scene: Scene, holds: impl Fn(u128, &[f64]) -> bool) {
    for seed in 0..3 {
        let outcome = scene.run(seed);
        assert!(holds(outcome.p99_ms, &outcome.mb_per_s), "seed {seed}: {outcome:?}");
    }
}

/// The work takes four fifths of what is `spare`, and raises the p99 by at most a quarter and `slack_ms`.
#[track_caller]
fn check_unfelt(scene: Scene, spare: f64, slack_ms: u128) {
    let calm = Scene { work: Vec::new(), ..scene.clone() }.run(0).p99_ms;
    let most_ms = calm + calm / 4 + slack_ms;
    check(scene, |p99, rates| p99 <= most_ms && rates.iter().sum::<f64>() > 0.8 * spare);
}

fn first_ten_seconds(scene: Scene) -> Scene {
    Scene { measured_s: 5..15, ..scene }
}

#[test]
fn a_move_takes_four_fifths_of_what_a_cloud_volume_has_to_spare_and_writes_hardly_feel_it() {
    check_unfelt(Scene::new(CLOUD, |_| 30.0, &[MOVE]), 101.0, 0);
    check_unfelt(Scene::new(CLOUD, |_| 60.0, &[MOVE]), 71.0, 0);
    check_unfelt(Scene { saved_refills: 0.0, ..Scene::new(CLOUD, |_| 60.0, &[MOVE]) }, 71.0, 1);
    check_unfelt(Scene::new(CLOUD, |_| 95.0, &[MOVE]), 36.0, 6);
}

#[test]
fn so_do_sorting_and_a_replay() {
    check_unfelt(Scene::new(CLOUD, |_| 60.0, &[SORTING]), 71.0, 0);
    check_unfelt(Scene::new(CLOUD, |_| 30.0, &[REPLAY]), 101.0, 2);
}

#[test]
fn so_does_a_copy_to_a_fast_device_within_its_first_ten_seconds() {
    check(first_ten_seconds(Scene::new(FAST, |_| 60.0, &[MOVE])), |p99, rates| {
        p99 <= 12 && rates[0] > 0.8 * 1440.0
    });
}

#[test]
fn a_short_repair_is_at_full_speed_within_seconds_and_meets_the_limit_only_briefly() {
    let scene = Scene::new(CLOUD, |_| 60.0, &[REPAIR, Work::Read(Class::Repair)]);
    check(first_ten_seconds(Scene { has_read_budget: true, ..scene }), |p99, rates| {
        p99 <= 35 && rates[0] > 0.9 * 71.0 && rates[1] > 0.8 * 131.0
    });
}

#[test]
fn a_device_with_few_operations_gives_them_to_live_writes_first() {
    // Beside the group commits, it has the operations for 38 MB/s of pieces with an fsync each.
    check_unfelt(Scene::new(SLOW, |_| 2.5, &[MOVE]), 38.0, 10);
    check_unfelt(Scene::new(SLOW, |_| 2.5, &[REPLAY]), 102.0, 10);
}

#[test]
fn small_reads_are_held_to_the_operations_that_are_spare() {
    // That is 2,250 reads a second.
    check_unfelt(Scene::new(CLOUD, |_| 30.0, &[Work::SmallReads]), 9.2, 0);
}

#[test]
fn without_live_writes_background_work_gets_all_of_a_device_whatever_went_before() {
    let live = |second| if second < 18 { 120.0 } else { 0.0 };
    for work in [SORTING, MOVE, REPLAY] {
        let scene = Scene { measured_s: 20..30, ..Scene::new(CLOUD, live, &[work]) };
        check(scene, |_, rates| rates[0] > 128.0);
    }
}

#[test]
fn work_gives_way_at_once_when_writes_grow_but_never_starves() {
    let live = |second| if second < 30 { 30.0 } else { 120.0 };
    check(Scene::new(CLOUD, live, &[MOVE]), |p99, _| p99 <= 20);
    check(Scene::new(CLOUD, |_| 140.0, &[SORTING]), |_, rates| (1.0..5.0).contains(&rates[0]));
    for work in [Work::Write(Class::Upkeep), REPAIR, REPLAY] {
        check(Scene::new(CLOUD, |_| 115.0, &[work]), |_, rates| rates[0] > 15.0);
    }
}

#[test]
fn the_live_writes_that_come_with_a_new_replica_do_not_use_up_its_budget() {
    let live = |second| if second < 5 { 0.0 } else { 30.0 };
    check(first_ten_seconds(Scene::new(CLOUD, live, &[MOVE])), |_, rates| rates[0] > 0.8 * 101.0);
}

#[test]
fn repairs_get_more_than_clients_reads_and_those_more_than_the_rest() {
    check(Scene::new(CLOUD, |_| 30.0, &[REPAIR, REPLAY, MOVE, SORTING]), |p99, rates| {
        p99 <= 30 && rates.is_sorted_by(|a, b| a >= b) && rates[1] >= 15.0 && rates[3] >= 1.0
    });
    check(Scene::new(CLOUD, |_| 30.0, &[REPLAY, MOVE]), |_, rates| rates[0] > 2.0 * rates[1]);
    check(Scene::new(CLOUD, |_| 30.0, &[MOVE, SORTING]), |_, rates| rates[0] > 0.8 * 101.0);
}

#[test]
fn reads_that_have_a_budget_of_their_own_use_it() {
    let scene = Scene { has_read_budget: true, ..Scene::new(CLOUD, |_| 30.0, &[MOVE, REPLAY]) };
    check(scene, |p99, rates| p99 <= 6 && rates[0] > 0.8 * 101.0 && rates[1] > 0.9 * 131.0);
}

#[test]
fn disks_that_share_a_device_share_what_is_spare() {
    check(Scene::new(CLOUD, |_| 30.0, &[MOVE; 6]), |p99, rates| {
        p99 <= 35 && rates.iter().sum::<f64>() > 0.8 * 101.0 && rates.iter().all(|&it| it > 8.0)
    });
}

#[test]
fn brokers_that_share_a_fast_device_do_not_take_each_others_delays_for_ever_more_usual() {
    let scene = Scene { brokers_apart_s: Some(3), ..Scene::new(FAST, |_| 600.0, &[MOVE; 6]) };
    check(scene, |p99, rates| p99 <= 30 && rates.iter().sum::<f64>() > 0.75 * 900.0);
}

#[test]
fn cached_reads_never_wait_for_the_device() {
    let scene = Scene::new(CLOUD, |_| 120.0, &[Work::CachedRead, REPLAY]);
    check(scene, |_, rates| rates[0] > 2000.0);
}

#[test]
fn but_they_take_only_the_cores_that_are_spare() {
    let scene = Scene::new(FAST, |_| 10.0, &[Work::CachedRead]);
    check(Scene { spare_core_mb_per_s: 300.0, ..scene }, |_, rates| {
        (180.0..290.0).contains(&rates[0])
    });
}

#[test]
fn while_admission_holds_writes_back_only_what_cannot_wait_goes_on() {
    let writes_wait = |second| second < 20;
    let scene = Scene { writes_wait, ..Scene::new(FAST, |_| 100.0, &[MOVE, SORTING, REPAIR]) };
    check(first_ten_seconds(scene.clone()), |_, rates| {
        (2.0..6.0).contains(&rates[0]) && rates[1] < 1.0 && rates[2] > 1000.0
    });
    check(Scene { work: vec![SORTING], measured_s: 23..25, ..scene }, |_, rates| rates[0] > 1000.0);
}

/// See `journal/bugs/busy-cores-slow-a-move.md`.
#[test]
fn a_machine_that_delays_writes_all_the_time_leaves_a_move_most_of_what_is_spare() {
    let is_hiccup = |ms| ms % 100 < 4 + draw(ms / 100) % 20;
    check(Scene { is_hiccup, ..Scene::new(CLOUD, |_| 60.0, &[MOVE]) }, |p99, rates| {
        p99 <= 35 && rates[0] > 0.8 * 71.0
    });
}

/// See `journal/usual-delay.md`. The slowest of its targets sets the time of a rebuild.
#[test]
fn slight_delays_that_never_cease_do_not_pass_for_a_limit() {
    let is_hiccup = |ms| draw(draw(ms) + ms) % 100 < 55;
    check(Scene { is_hiccup, ..Scene::new(CLOUD, |_| 60.0, &[REPAIR]) }, |p99, rates| {
        p99 <= 20 && rates[0] > 0.9 * 71.0
    });
}

#[test]
fn nor_do_those_that_a_copy_causes_at_any_rate() {
    let flushing = |device, ms| {
        let flush = Duration::from_millis(ms);
        first_ten_seconds(Scene { flush, ..Scene::new(device, |_| 60.0, &[MOVE]) })
    };
    check(flushing(CLOUD, 8), |p99, rates| p99 <= 35 && rates[0] > 0.9 * 71.0);
    check(flushing(FAST, 15), |p99, rates| p99 <= 25 && rates[0] > 250.0);
}

/// See `journal/bugs/copies-are-slow-on-a-shared-fast-device.md`.
#[test]
fn nor_do_stalls_that_end_by_themselves() {
    let now_and_then: fn(u32) -> bool = |ms| draw(ms / 100) % 100 < 7 && ms % 100 < 30;
    let in_bursts = |ms| ms % 2700 < 400 && ms % 100 < 40;
    let short = |ms| draw(ms / 50) % 100 < 20 && ms % 50 < 4 + draw(ms / 50 + 99_999) % 22;
    for is_hiccup in [now_and_then, in_bursts, short] {
        check(Scene { is_hiccup, ..Scene::new(FAST, |_| 60.0, &[MOVE]) }, |_, it| it[0] > 500.0);
    }
    check_unfelt(
        Scene { is_hiccup: now_and_then, ..Scene::new(CLOUD, |_| 60.0, &[MOVE]) },
        71.0,
        5,
    );
}

#[test]
fn a_move_goes_on_while_its_device_is_slow_and_is_fast_again_within_seconds() {
    let is_hiccup =
        |ms| (8000..18000).contains(&(ms % 1_000_000)) && ms % 60 < 20 + draw(ms / 60) % 30;
    let slowed =
        |measured_s| Scene { is_hiccup, measured_s, ..Scene::new(FAST, |_| 60.0, &[MOVE]) };
    check(slowed(16..18), |_, rates| rates[0] > 1.0);
    check(slowed(20..22), |_, rates| rates[0] > 1000.0);
}

#[test]
fn a_pause_of_the_device_does_not_take_away_the_bandwidth_that_it_has_just_carried() {
    let is_hiccup = |ms| ms % 1_000_000 / 200 == 100 && ms % 100 < 99;
    let paused = Scene { is_hiccup, measured_s: 21..22, ..Scene::new(FAST, |_| 60.0, &[MOVE]) };
    check(paused, |_, rates| rates[0] > 500.0);
}
