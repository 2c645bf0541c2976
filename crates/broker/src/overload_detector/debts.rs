//! Adds up, for each disk of any broker, the time for which its replicas have been
//! [late](hawser_replication::LateLap) in the partitions that this broker leads. That is its *debt*.
//!
//! # Invariant
//!
//! Time counts once, however many partitions were waiting, and one stall counts for only a part of
//! the stall timeout, however long it was. So only slowness that lasts or comes back can run up a debt
//! of the whole timeout. A broker whose replicas all keep up has nothing here.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::Instant;
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::DebtReport;
use hawser_replication::LateLap;

/// With the default stall timeout, a disk that is late for a twelfth of the time just reaches it.
const HALF_LIFE: Duration = Duration::from_secs(10);
/// It takes more than this many separate stalls to reach the timeout.
const STALLS_PER_TIMEOUT: u32 = 3;
/// A debt that has fallen below the stall timeout divided by this is forgotten.
const NEGLIGIBLE_SHARE: u32 = 128;

#[derive(Default)]
pub struct Debts(BTreeMap<Place, Debt>);

struct Debt {
    owed: Duration,
    counted_until: Instant,
    /// Moving averages of the late laps.
    wait: Duration,
    peers_wait: Duration,
}

impl Debts {
    /// Counts a lap that has just ended, on a clock that runs slow by the factor `slowness`.
    pub fn add(&mut self, lap: LateLap, slowness: f64, timeout: Duration, now: Instant) {
        let LateLap { place, took: wait, peers_took: peers_wait } = lap;
        let new =
            Debt { owed: Duration::ZERO, counted_until: Instant::default(), wait, peers_wait };
        let debt = self.0.entry(place).or_insert(new);
        let uncounted = now - std::mem::replace(&mut debt.counted_until, now);
        let late_for = (wait - peers_wait).min(uncounted).div_f64(slowness);
        debt.owed += late_for.min(timeout / STALLS_PER_TIMEOUT);
        debt.wait = (debt.wait * 7 + wait) / 8;
        debt.peers_wait = (debt.peers_wait * 7 + peers_wait) / 8;
    }

    /// A disk that is marked as slow owes no more than the timeout, so that its recovery shows as soon
    /// after an hour as after a minute.
    pub fn decay(&mut self, elapsed: Duration, timeout: Duration, is_slow: impl Fn(Place) -> bool) {
        let left = 0.5f64.powf(elapsed.div_duration_f64(HALF_LIFE));
        self.0.retain(|&place, debt| {
            let most = if is_slow(place) { timeout } else { Duration::MAX };
            debt.owed = debt.owed.min(most).mul_f64(left);
            debt.owed >= timeout / NEGLIGIBLE_SHARE
        });
    }

    pub fn reports(&self, timeout: Duration) -> Vec<DebtReport> {
        let report = |(&place, &Debt { owed, wait, peers_wait, .. })| {
            let percent = (100.0 * owed.div_duration_f64(timeout)) as u32;
            DebtReport { place, percent, wait, peers_wait }
        };
        self.0.iter().map(report).collect()
    }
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
    fn short_stalls_add_up_only_if_they_are_frequent() {
        assert!(reaches_timeout_after(6 * TICK, Duration::from_secs(3)).is_some());
        assert_eq!(reaches_timeout_after(TICK, Duration::from_secs(1)), None);
    }

    #[test]
    fn long_stalls_that_are_rare_never_add_up() {
        assert_eq!(reaches_timeout_after(5 * TIMEOUT, Duration::from_secs(10)), None);
    }
}
