//! Compares the nodes' wall clocks, to find the date and the clocks that are wrong.
//!
//! # Invariant
//!
//! A date is given only while most nodes agree on it, so no minority's clocks count. They may all be
//! wrong together, which is why nothing expires by the date alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Instant, NodeId, Now, Timestamp};
use hawser_protocol::peer::admin::WrongClock;
use hawser_protocol::peer::control::ClockReading;

/// Clocks that are this close to each other agree.
const AGREEMENT: Duration = Duration::from_secs(10);
/// A broker's clock reading is ignored once it is this old.
const READING_LIFETIME: Duration = Duration::from_secs(5);
const REVIEW_INTERVAL: Duration = Duration::from_millis(128);

#[derive(Default)]
pub struct WallClocks {
    /// Each broker's last reading, and when it arrived.
    brokers: BTreeMap<NodeId, (ClockReading, Instant)>,
    has_new_broker: bool,
    reviewed_at: Instant,
    agreed: Option<(Timestamp, Timestamp)>,
    wrong: Vec<WrongClock>,
}

impl WallClocks {
    pub fn hear(&mut self, broker: NodeId, reading: ClockReading, now: Instant) {
        let known = self.brokers.get(&broker).map(|(known, _)| known);
        self.has_new_broker |= known.is_none();
        if known.is_none_or(|it| it.boot != reading.boot || it.taken_at <= reading.taken_at) {
            self.brokers.insert(broker, (reading, now));
        }
    }

    /// Compares the clocks, if that is due. A registered broker without a recent reading counts as
    /// not agreeing.
    pub fn review(&mut self, own_id: NodeId, now: Now, registered: impl Iterator<Item = NodeId>) {
        let Now { instant: now, wall } = now;
        if !std::mem::take(&mut self.has_new_broker) && now - self.reviewed_at < REVIEW_INTERVAL {
            return;
        }
        self.reviewed_at = now;
        self.brokers.retain(|_, (_, at)| now - *at < READING_LIFETIME);
        let brokers = self.brokers.iter().map(|(&id, (it, at))| (id, it.wall + (now - *at)));
        let clocks: BTreeMap<_, _> = brokers.chain([(own_id, wall)]).collect();
        let nodes: BTreeSet<_> = registered.chain(clocks.keys().copied()).collect();

        let mut times: Vec<_> = clocks.values().copied().collect();
        times.sort_unstable();
        let median = times[times.len() / 2];
        let wrong = clocks.iter().filter(|(_, time)| time.distance(median) > AGREEMENT);
        let describe = |(&node, time): (_, &Timestamp)| WrongClock {
            node,
            ahead_ms: time.millis_after(median),
        };
        self.wrong = wrong.map(describe).collect();
        let quorum = nodes.len() / 2 + 1;
        let is_agreed = times.len() - self.wrong.len() >= quorum && !self.brokers.is_empty();
        self.agreed = is_agreed.then(|| (times[times.len() - quorum], median));
    }

    /// The latest date that most nodes have reached, and the median of their clocks.
    pub fn agreed(&self, now: Instant) -> Option<(Timestamp, Timestamp)> {
        let since = now - self.reviewed_at;
        self.agreed.map(|(earliest, latest)| (earliest + since, latest + since))
    }

    pub fn wrong(&self) -> &[WrongClock] {
        &self.wrong
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The controller's clock is the first, and `None` is a broker that is not heard.
    fn reviewed(clocks_s: [Option<i64>; 4]) -> WallClocks {
        let (mut clocks, instant) = (WallClocks::default(), Instant::default());
        let [own, brokers @ ..] = clocks_s.map(|it| it.map(|it| Timestamp::new(1000 * it)));
        let ids = [1, 2, 3].map(NodeId::new);
        for (id, wall) in ids.into_iter().zip(brokers).filter_map(|(id, it)| Some((id, it?))) {
            clocks.hear(id, ClockReading { wall, ..ClockReading::default() }, instant);
        }
        clocks.review(NodeId::new(0), Now { instant, wall: own.unwrap() }, ids.into_iter());
        clocks
    }

    #[test]
    fn one_wrong_clock_changes_nothing_and_is_named() {
        for (node, error_s) in [(0, 900), (0, -900), (2, 900), (2, -900)] {
            let mut clocks_s = [Some(1000); 4];
            clocks_s[node as usize] = Some(1000 + error_s);
            let (clocks, date) = (reviewed(clocks_s), Timestamp::new(1_000_000));

            assert_eq!(clocks.agreed(Instant::default()), Some((date, date)));
            let named = WrongClock { node: NodeId::new(node), ahead_ms: 1000 * error_s };
            assert_eq!(clocks.wrong(), [named]);
        }
    }

    #[test]
    fn half_of_the_nodes_do_not_set_the_date() {
        assert_eq!(reviewed([Some(5), Some(5), None, None]).agreed(Instant::default()), None);
    }
}
