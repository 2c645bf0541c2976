//! Adds up, for each disk of any broker, the time for which its replicas have been
//! [late](hawser_replication::LateLap) in the partitions that this broker leads. That is its *debt*.
//!
//! # Invariant
//!
//! Time counts once, however many partitions were waiting, and one stall counts for only a part of
//! the stall timeout, however long it was. So only slowness that lasts or comes back can run up a debt
//! of the whole timeout. How soon it does depends on the [`Background`]: two stalls are enough where nothing
//! else has stalled, and on a crowded machine it takes dozens. A broker whose replicas all keep up has nothing here.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hawser_model::Instant;
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::DebtReport;
use hawser_replication::{LateLap, TrialLap};

use super::background::Background;

/// With the default stall timeout, a disk that is late for a twelfth of the time just reaches it.
const HALF_LIFE: Duration = Duration::from_secs(10);
/// It takes more than this many separate stalls to reach the timeout, unless they are a habit.
const STALLS_PER_TIMEOUT: u32 = 3;
/// Two stalls that stand out are a habit if they end this far apart. Closer ones may be one mishap.
const HABIT: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(5);
/// A debt that has fallen below the stall timeout divided by this is forgotten.
const NEGLIGIBLE_SHARE: u32 = 128;
/// A trial goes by about the last three seconds, and is forgotten once no lap has ended for this long.
const TRIAL_HALF_LIFE: Duration = Duration::from_secs(2);
const TRIAL_LAPSES_AFTER: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Debts {
    debts: BTreeMap<Place, Debt>,
    /// For the disks that are marked as slow: what all their laps took, and what they were allowed. A debt
    /// cannot clear a disk where its peers have debts too, nor one that is too far behind to end a lap.
    trials: BTreeMap<Place, Trial>,
    pub background: Background,
}

#[derive(Default)]
struct Trial {
    took: Duration,
    allowed: Duration,
    idle_for: Duration,
}

#[derive(Default)]
struct Debt {
    owed: Duration,
    /// The same time, with each lap [weighed](Background::weigh) in place of the slow clock.
    weighed: Duration,
    /// The last stretch of time that has been counted.
    counted: Range<Instant>,
    stood_out_at: Option<Instant>,
    /// Moving averages of the late laps.
    wait: Duration,
    peers_wait: Duration,
}

impl Debts {
    /// Counts a lap that has just ended, on a clock that runs slow by the factor `slowness`.
    pub fn add(&mut self, lap: LateLap, slowness: f64, timeout: Duration, now: Instant) {
        let LateLap { place, took: wait, peers_took: peers_wait } = lap;
        let debt = self.debts.entry(place).or_insert(Debt { wait, peers_wait, ..Debt::default() });
        let late_for = (wait - peers_wait).min(timeout.mul_f64(slowness) / STALLS_PER_TIMEOUT);
        let (mut began, counted) = (earlier(now, late_for), &mut debt.counted);
        // Laps that follow each other are no single stall, however long each is.
        let goes_on = !counted.is_empty() && now - counted.end <= wait + wait / 4;
        if goes_on {
            began = began.min(counted.end.max(earlier(now, wait - peers_wait)));
        }
        if counted.end < began {
            *counted = began..began;
        }
        let (weight, stands_out) = self.background.weigh(place.broker, wait, now);
        let uncounted = (counted.start - began) + (now - counted.end);
        debt.owed += uncounted.div_f64(slowness);
        debt.weighed += uncounted.mul_f64(weight);
        *counted = counted.start.min(began)..now;
        if stands_out {
            match debt.stood_out_at.map(|it| now - it) {
                Some(since) if since < HABIT.start => {}
                Some(since) if since < HABIT.end => {
                    // With so little to spare, the controller excuses it if its peers owe anything.
                    debt.owed = debt.owed.max(timeout * 9 / 8);
                    (debt.weighed, debt.stood_out_at) = (debt.weighed.max(debt.owed), Some(now));
                }
                _ => debt.stood_out_at = Some(now),
            }
        }
        debt.wait = (debt.wait * 7 + wait) / 8;
        debt.peers_wait = (debt.peers_wait * 7 + peers_wait) / 8;
    }

    pub fn add_trial(&mut self, lap: TrialLap) {
        let trial = self.trials.entry(lap.place).or_default();
        *trial = Trial {
            took: trial.took + lap.took,
            allowed: trial.allowed + lap.allowed,
            idle_for: Duration::ZERO,
        };
    }

    /// A disk that is marked as slow owes no more than the timeout, so that its recovery shows as soon
    /// after an hour as after a minute.
    pub fn decay(&mut self, elapsed: Duration, timeout: Duration, is_slow: impl Fn(Place) -> bool) {
        let left = 0.5f64.powf(elapsed.div_duration_f64(HALF_LIFE));
        self.background.fade(left);
        self.trials.retain(|&place, it| {
            let left = 0.5f64.powf(elapsed.div_duration_f64(TRIAL_HALF_LIFE));
            (it.took, it.allowed) = (it.took.mul_f64(left), it.allowed.mul_f64(left));
            it.idle_for += elapsed;
            is_slow(place) && it.idle_for < TRIAL_LAPSES_AFTER
        });
        self.debts.retain(|&place, debt| {
            let most = if is_slow(place) { timeout } else { Duration::MAX };
            debt.owed = debt.owed.min(most).mul_f64(left);
            debt.weighed = debt.weighed.min(most).mul_f64(left);
            debt.owed >= timeout / NEGLIGIBLE_SHARE
        });
    }

    pub fn reports(&self, timeout: Duration) -> Vec<DebtReport> {
        let report = |(&place, &Debt { owed, weighed, wait, peers_wait, .. })| {
            let percent = (100.0 * owed.div_duration_f64(timeout)) as u32;
            let stands_out = weighed >= timeout;
            (place, DebtReport { percent, wait, peers_wait, stands_out, ..DebtReport::none(place) })
        };
        let mut reports = BTreeMap::from_iter(self.debts.iter().map(report));
        for (&place, Trial { took, allowed, .. }) in &self.trials {
            reports.entry(place).or_insert(DebtReport::none(place)).keeps_pace =
                Some(took <= allowed);
        }
        reports.into_values().collect()
    }
}

fn earlier(time: Instant, by: Duration) -> Instant {
    Instant::default() + (time - (Instant::default() + by))
}

#[cfg(test)]
mod tests {
    use hawser_model::{DiskId, NodeId};

    use super::*;
    use crate::clock::TICK;

    const TIMEOUT: Duration = Duration::from_millis(1200);

    /// When the debt first reaches the timeout, if 100 partitions wait for `late` in every `period`.
    fn reaches_timeout_after(late: Duration, period: Duration) -> Option<Duration> {
        let place = Place { broker: NodeId::new(1), disk: DiskId::new(1) };
        let lap = LateLap { place, took: late + TICK, peers_took: TICK };
        let mut debts = Debts::default();
        (1..=1000).map(|round| period * round).find(|&time| {
            debts.decay(period, TIMEOUT, |_| false);
            (0..100).for_each(|_| debts.add(lap, 1.0, TIMEOUT, Instant::default() + time));
            debts.reports(TIMEOUT)[0].percent >= 100
        })
    }

    #[test]
    fn a_disk_that_is_always_late_owes_the_timeout_after_about_that_long() {
        let time = reaches_timeout_after(TICK, TICK).unwrap();
        assert!((TIMEOUT..TIMEOUT * 5 / 4).contains(&time), "{time:?}");
    }

    #[test]
    fn so_it_does_after_two_laps_if_each_is_longer_than_that() {
        assert_eq!(reaches_timeout_after(2 * TIMEOUT, 2 * TIMEOUT), Some(4 * TIMEOUT));
    }

    #[test]
    fn short_stalls_add_up_only_if_they_are_frequent() {
        assert!(reaches_timeout_after(6 * TICK, Duration::from_secs(3)).is_some());
        assert_eq!(reaches_timeout_after(TICK, Duration::from_secs(1)), None);
    }

    /// Broker 1's debt, if it stalls for 300 ms at each of `times`, in ticks. `meanwhile` is called at each tick.
    fn debt_after(times: [u32; 2], mut meanwhile: impl FnMut(&mut Debts, Instant)) -> u32 {
        let mut debts = Debts::default();
        for tick in 0..=times[1] {
            let now = Instant::default() + TICK * tick;
            debts.decay(TICK, TIMEOUT, |_| false);
            meanwhile(&mut debts, now);
            if times.contains(&tick) {
                debts.add(lap_of(1, 6 * TICK), 1.0, TIMEOUT, now);
            }
        }
        debts.reports(TIMEOUT)[0].percent
    }

    fn lap_of(broker: u32, took: Duration) -> LateLap {
        let place = Place { broker: NodeId::new(broker), disk: DiskId::new(1) };
        LateLap { place, took, peers_took: Duration::ZERO }
    }

    #[test]
    fn two_stalls_are_enough_only_if_they_are_a_habit_and_all_else_is_known_to_be_calm() {
        let calm = |debts: &mut Debts, now| debts.background.note_usual(TICK / 5, now);
        assert!(debt_after([240, 300], calm) > 100);

        for times in [[240, 250], [240, 360], [100, 160]] {
            assert!(debt_after(times, calm) < 100, "{times:?}");
        }
        assert!(debt_after([240, 300], |_, _| {}) < 100);
        assert!(
            debt_after([240, 300], |debts, now| debts.background.note_usual(2 * TICK, now)) < 100
        );
        let after_another = |ticks| {
            debt_after([ticks, ticks + 60], |debts, now| {
                calm(debts, now);
                if now == Instant::default() + TICK {
                    debts.add(lap_of(2, 3 * TICK), 1.0, TIMEOUT, now);
                }
            })
        };
        assert!(after_another(2000) < 100 && after_another(7000) > 100);
    }

    #[test]
    fn a_broker_that_is_no_later_than_others_sometimes_are_is_given_over_ten_times_as_long() {
        let mut debts = Debts::default();
        let ticks = (1..).find(|&tick| {
            let now = Instant::default() + TICK * tick;
            debts.decay(TICK, TIMEOUT, |_| false);
            debts.background.note_usual(2 * TICK, now);
            debts.add(lap_of(1, 2 * TICK), 1.0, TIMEOUT, now);
            debts.reports(TIMEOUT)[0].stands_out
        });
        assert!((10 * TIMEOUT..20 * TIMEOUT).contains(&(TICK * ticks.unwrap())), "{ticks:?}");
    }

    #[test]
    fn laps_that_end_together_count_as_the_longest_in_whatever_order() {
        for ticks in [[1, 2, 3], [3, 2, 1]] {
            let (mut debts, now) = (Debts::default(), Instant::default() + TIMEOUT);
            ticks.into_iter().for_each(|it| debts.add(lap_of(1, TICK * it), 1.0, TIMEOUT, now));
            assert_eq!(debts.reports(TIMEOUT)[0].percent, 12);
        }
    }

    /// The simulator found this as seed 338.
    #[test]
    fn a_failed_trial_is_not_held_against_a_disk_that_is_no_longer_written_to() {
        let (mut debts, place) = (Debts::default(), lap_of(1, TICK).place);
        (0..100).for_each(|_| debts.add_trial(TrialLap { place, took: TIMEOUT, allowed: TICK }));
        debts.decay(Duration::from_secs(3), TIMEOUT, |_| true);
        assert_eq!(debts.reports(TIMEOUT)[0].keeps_pace, Some(false));

        debts.decay(Duration::from_secs(2), TIMEOUT, |_| true);
        assert_eq!(debts.reports(TIMEOUT), []);
    }

    #[test]
    fn long_stalls_that_are_rare_never_add_up() {
        assert_eq!(reaches_timeout_after(5 * TIMEOUT, Duration::from_secs(10)), None);
    }
}
