use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const DAY_MS: i64 = 86_400_000;
const CONTROLLER: usize = 3;

/// Three brokers and the active controller.
struct Cluster {
    keeper: Timekeeper,
    elapsed: Duration,
    /// The part of that for which the controller was paused.
    paused: Duration,
    registered: BTreeSet<NodeId>,
    /// Each node's error in milliseconds, or `None` while it is silent.
    errors: [Option<i64>; 4],
}

impl Cluster {
    fn new() -> Self {
        let mut cluster = Self::founded_with([Some(0); 4]);
        cluster.run_for(SECOND);
        cluster
    }

    fn founded_with(errors: [Option<i64>; 4]) -> Self {
        let keeper = Timekeeper::new(node(CONTROLLER), SteadyTime::default(), Instant::default());
        let (elapsed, paused, registered) = Default::default();
        Self { keeper, elapsed, paused, registered, errors }
    }

    fn true_time(&self) -> Timestamp {
        Timestamp::new(20_000 * DAY_MS) + self.elapsed
    }

    fn restart_after(&mut self, outage: Duration) {
        self.elapsed += outage;
        let now = Instant::default() + (self.elapsed - self.paused);
        self.keeper = Timekeeper::new(node(CONTROLLER), self.keeper.steady_time(), now);
    }

    fn pause_for(&mut self, pause: Duration) {
        self.elapsed += pause;
        self.paused += pause;
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_secs() {
            self.elapsed += SECOND;
            let (instant, time) = (Instant::default() + self.elapsed, self.true_time());
            let clocks = self.errors.map(|error| Some(Timestamp::new(time.get() + error?)));
            let awake = Instant::default() + (self.elapsed - self.paused);
            self.keeper.advance(Now { instant, wall: clocks[CONTROLLER].unwrap() }, awake);
            for (index, wall) in clocks.into_iter().enumerate().take(CONTROLLER) {
                let Some(wall) = wall else { continue };
                let reading = ClockReading { wall, taken_at: instant, ..ClockReading::default() };
                self.keeper.hear(node(index), reading);
                self.registered.insert(node(index));
            }
            self.keeper.review(self.registered.iter().copied());
        }
    }

    /// How far `earliest` and `latest` are ahead of the true time, in milliseconds.
    fn errors_told(&self) -> (Option<i64>, i64) {
        let TimeReply { earliest, latest, .. } = self.keeper.reply(ClockReading::default());
        let error = |time: Timestamp| time.millis_after(self.true_time());
        (earliest.map(error), error(latest))
    }
}

fn node(index: usize) -> NodeId {
    NodeId::new(index as u32 + 1)
}

#[test]
fn one_wrong_clock_changes_nothing_and_is_named() {
    for (wrong, error) in (0..4).flat_map(|node| [(node, 10 * DAY_MS), (node, -400 * DAY_MS)]) {
        let mut cluster = Cluster::new();
        cluster.errors[wrong] = Some(error);
        cluster.run_for(HOUR);

        assert_eq!(cluster.errors_told(), (Some(0), 0));
        let named = WrongClock { node: node(wrong), ahead_ms: error };
        assert_eq!(cluster.keeper.status().wrong_clocks, [named]);
    }
}

#[test]
fn a_silent_broker_does_not_count_toward_the_wrong_clocks_of_the_others() {
    let mut cluster = Cluster::new();
    cluster.errors = [None, Some(0), Some(DAY_MS), Some(DAY_MS)];
    cluster.run_for(10 * SECOND);

    assert_eq!(cluster.errors_told().0, None);
}

#[test]
fn a_leap_of_every_clock_only_widens_the_doubt() {
    for error in [10 * DAY_MS, -10 * DAY_MS] {
        let mut cluster = Cluster::new();
        cluster.errors = [Some(error); 4];
        cluster.run_for(64 * SECOND);

        let (earliest, latest) = cluster.errors_told();
        assert!(earliest.unwrap() <= 1000 && latest >= -1000, "{earliest:?}, {latest}");
        assert!(cluster.keeper.status().leap_ms.is_some());
    }
}

#[test]
fn a_restart_with_every_clock_far_ahead_is_not_believed() {
    let mut cluster = Cluster::new();
    cluster.errors = [Some(DAY_MS); 4];
    cluster.restart_after(SECOND);
    cluster.run_for(SECOND);

    assert!(cluster.errors_told().0.unwrap() <= 0);
}

#[test]
fn a_short_outage_is_made_up_at_once() {
    let mut cluster = Cluster::new();
    cluster.restart_after(100 * SECOND);
    cluster.run_for(SECOND);

    assert_eq!(cluster.errors_told(), (Some(0), 0));
}

/// The simulator found this as seed 22804290.
#[test]
fn a_leap_while_a_new_controller_waits_for_a_majority_is_not_taken_for_an_outage() {
    for leap in [40_000, -40_000] {
        let mut cluster = Cluster::new();
        cluster.restart_after(Duration::ZERO);
        cluster.errors = [None, None, Some(0), Some(0)];
        cluster.run_for(10 * SECOND);

        cluster.errors = [Some(leap); 4];
        cluster.run_for(SECOND);

        let (earliest, latest) = cluster.errors_told();
        assert!(earliest.unwrap() <= 0 && latest >= -1000, "{earliest:?}, {latest}");
    }
}

#[test]
fn a_long_outage_is_made_up_within_a_day_or_when_an_operator_says_so() {
    let after_a_year_off = || {
        let mut cluster = Cluster::new();
        cluster.restart_after(365 * 24 * HOUR);
        cluster.run_for(HOUR);
        assert!(cluster.errors_told().0.unwrap() < -364 * DAY_MS);
        cluster
    };
    let (mut left_alone, mut trusted) = (after_a_year_off(), after_a_year_off());
    left_alone.run_for(23 * HOUR);
    trusted.keeper.trust_clocks();

    assert_eq!([left_alone.errors_told(), trusted.errors_told()], [(Some(0), 0); 2]);
}

#[test]
fn the_first_nodes_of_a_new_cluster_are_overruled_by_a_greater_number() {
    let mut cluster = Cluster::founded_with([Some(DAY_MS), None, None, Some(DAY_MS)]);
    cluster.run_for(SECOND);
    assert_eq!(cluster.errors_told(), (Some(DAY_MS), DAY_MS));
    cluster.errors = [Some(0); 4];
    cluster.run_for(SECOND);

    assert_eq!(cluster.errors_told(), (Some(0), 0));
}

#[test]
fn a_broker_that_joins_while_every_clock_is_ahead_does_not_make_the_time_leap() {
    let mut cluster = Cluster::founded_with([Some(0), Some(0), None, Some(0)]);
    cluster.run_for(HOUR);
    cluster.errors = [Some(10 * DAY_MS); 4];
    cluster.run_for(SECOND);

    assert!(cluster.errors_told().0.unwrap() <= 1000);
}

#[test]
fn a_broker_that_joins_while_every_clock_is_behind_does_not_make_stamps_early() {
    let mut cluster = Cluster::founded_with([Some(0), Some(0), None, Some(0)]);
    cluster.run_for(SECOND);
    cluster.errors = [Some(-10 * DAY_MS); 4];
    cluster.run_for(10 * SECOND);

    assert!(cluster.errors_told().1 > -1000);
}

#[test]
fn a_short_pause_of_the_controller_is_made_up_at_once() {
    let mut cluster = Cluster::new();
    cluster.pause_for(100 * SECOND);
    cluster.run_for(SECOND);

    assert_eq!(cluster.errors_told(), (Some(0), 0));
}

#[test]
fn a_long_pause_is_not_believed_since_both_kinds_of_clock_may_have_leapt() {
    let mut cluster = Cluster::new();
    cluster.pause_for(24 * HOUR);
    cluster.run_for(SECOND);

    assert!(cluster.errors_told().0.unwrap() < 1000 - DAY_MS);
}

#[test]
fn a_leap_of_the_brokers_clocks_alone_is_not_taken_for_an_outage_either() {
    let mut cluster = Cluster::new();
    cluster.errors = [None, None, None, Some(0)];
    cluster.restart_after(SECOND);
    cluster.run_for(5 * SECOND);
    cluster.errors = [Some(120_000), Some(120_000), Some(120_000), Some(-DAY_MS)];
    cluster.run_for(SECOND);

    assert_eq!(cluster.errors_told().0, Some(0));
}

/// A clock reading that the network has delayed looks like a clock that is behind.
#[test]
fn clocks_that_are_behind_at_a_takeover_do_not_make_stamps_early_in_a_later_leap() {
    let one_broker = [None, Some(0), Some(-5000), Some(0)];
    let every_broker = [Some(-20_000), Some(-20_000), Some(-20_000), Some(0)];
    let the_controller = [Some(0), Some(0), Some(0), Some(-100_000)];
    for errors in [one_broker, every_broker, the_controller] {
        let mut cluster = Cluster::new();
        cluster.errors = errors;
        cluster.restart_after(30 * SECOND);
        cluster.run_for(SECOND);
        cluster.errors = [Some(0); 4];
        cluster.run_for(SECOND);

        cluster.errors = [Some(-DAY_MS); 4];
        cluster.run_for(SECOND);

        assert!(cluster.errors_told().1 >= -1000 / 64 - 1, "{errors:?}");
    }
}

#[test]
fn a_pause_that_the_controllers_wall_clock_missed_does_not_make_stamps_early_in_a_later_leap() {
    let mut cluster = Cluster::new();
    cluster.run_for(HOUR);
    cluster.errors[CONTROLLER] = Some(-100_000);
    cluster.pause_for(100 * SECOND);
    cluster.run_for(SECOND);

    cluster.errors = [Some(-DAY_MS); 4];
    cluster.run_for(SECOND);

    assert!(cluster.errors_told().1 >= -1000 / 64 - 1);
}

#[test]
fn stamps_are_right_again_as_soon_as_a_leap_ahead_is_undone() {
    let mut cluster = Cluster::new();
    cluster.run_for(HOUR);
    cluster.errors = [Some(120_000); 4];
    cluster.run_for(SECOND);
    cluster.errors = [Some(0); 4];
    cluster.run_for(SECOND);

    assert_eq!(cluster.errors_told(), (Some(0), 0));
}

/// The simulator found this as seed 67604694.
#[test]
fn a_leap_before_the_first_majority_is_discounted_whichever_one_clock_is_wrong() {
    let wrong_clocks =
        [0, 100_000, -100_000, DAY_MS, -DAY_MS].map(|it| [(0, it), (CONTROLLER, it)]);
    for (wrong, error) in wrong_clocks.into_iter().flatten() {
        for leap in [40_000, -40_000, DAY_MS, -DAY_MS] {
            let mut cluster = Cluster::new();
            cluster.errors = [Some(0), None, None, Some(0)];
            cluster.errors[wrong] = Some(error);
            cluster.restart_after(30 * SECOND);
            cluster.run_for(SECOND);

            cluster.errors = cluster.errors.map(|error| Some(error.unwrap_or(0) + leap));
            cluster.run_for(SECOND);

            let (earliest, latest) = cluster.errors_told();
            assert!(earliest.unwrap() <= 0 && latest >= 0, "{wrong} off by {error}, then {leap}");
        }
    }
}

#[test]
fn one_clock_that_is_ahead_at_a_takeover_does_not_leave_stamps_ahead() {
    for wrong in [0, CONTROLLER] {
        let mut cluster = Cluster::new();
        cluster.errors = [Some(0), None, None, Some(0)];
        cluster.errors[wrong] = Some(100_000);
        cluster.restart_after(30 * SECOND);
        cluster.run_for(SECOND);

        cluster.errors = cluster.errors.map(|error| error.or(Some(0)));
        cluster.run_for(SECOND);

        assert_eq!(cluster.errors_told(), (Some(0), 0));
    }
}

/// The simulator found this as seed 71400697.
#[test]
fn a_leap_back_during_a_pause_does_not_take_the_pause_off_the_stamps() {
    let mut cluster = Cluster::new();
    cluster.pause_for(10 * SECOND);
    cluster.errors = [Some(-DAY_MS); 4];
    cluster.run_for(SECOND);

    assert!(cluster.errors_told().1 >= -1000 / 64 - 1);
}

/// One clock is wrong throughout. Brokers fall silent, all clocks leap, and the controller is
/// paused and replaced, in any order, except that it is not replaced during a leap.
#[test]
fn no_sequence_of_faults_moves_either_bound_past_the_true_time_by_more_than_the_correction() {
    let draw_error = |rng: &mut StdRng| {
        let size = [3_000, 40_000, 200_000, DAY_MS][rng.random_range(0..4)];
        if rng.random() { size } else { -size }
    };
    for seed in 0..20_000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut cluster = Cluster::new();
        cluster.run_for([SECOND, 2 * SETTLING_TIME][rng.random_range(0..2)]);
        let (wrong, error) = (rng.random_range(0..4), draw_error(rng));
        let (mut leap, mut is_silent, mut allowance) = (0, [false; 4], 0);
        for _ in 0..20 {
            if rng.random_bool(0.2) {
                leap = if leap == 0 { draw_error(rng) } else { 0 };
            }
            is_silent[rng.random_range(0..CONTROLLER)] ^= rng.random_bool(0.3);
            // A new controller that hears no right clock has nothing to go by.
            let hears_right_clock = wrong != CONTROLLER || is_silent[..CONTROLLER].contains(&false);
            let (fault, lasts) = (rng.random_range(0..5), rng.random_range(0..10) * SECOND);
            match fault {
                0 => cluster.pause_for(lasts),
                1 if leap == 0 && hears_right_clock => cluster.restart_after(lasts),
                _ => {}
            }
            cluster.errors = std::array::from_fn(|node| {
                (!is_silent[node]).then_some(leap + if node == wrong { error } else { 0 })
            });
            cluster.run_for(SECOND);
            allowance += 1000 / 64 + 1;

            let (earliest, latest) = cluster.errors_told();
            assert!(earliest.is_none_or(|it| it <= allowance), "seed {seed}: {earliest:?}");
            assert!(latest >= -allowance, "seed {seed}: {latest}");
        }
    }
}

/// The simulator found this as seed 84003829.
#[test]
fn a_delayed_reading_and_one_wrong_clock_do_not_lower_the_stamps_at_a_takeover() {
    for wrong in [-346_000, -3000] {
        let mut cluster = Cluster::founded_with([Some(0), Some(0), None, Some(0)]);
        cluster.run_for(SECOND);
        cluster.restart_after(3 * SECOND);

        // The second broker's first reading has been on its way for 1.2 s.
        cluster.errors = [Some(0), Some(-1200), None, Some(wrong)];
        cluster.run_for(SECOND);

        let (earliest, latest) = cluster.errors_told();
        assert!(earliest.unwrap() <= 0 && latest >= 0, "{earliest:?}, {latest}");
    }
}
