//! Which of this broker's copies are known to equal their source, and which must be compared with it.
//!
//! Fetching shows every difference but two. A source that is restored as a whole uses its leader epochs again. And
//! a hole does not say whether it held a tombstone.
//!
//! # Invariant
//!
//! A copy is trusted only if it was empty, or a comparison began that found it equal, under its present leader, since
//! the source was last out of sight, and since its last hole was fetched. Nothing is stored, so a restart trusts none.

use std::time::Duration;

use hawser_model::{LeaderEpoch, Map, PartitionId, Timestamp};

use crate::calls::Led;
use crate::transactions::Crossing;

/// Holes come in runs, and each would void a comparison that had begun.
const SETTLING: Duration = Duration::from_millis(500);

/// Its times are on a monotonic clock.
#[derive(Default)]
pub struct Trust {
    /// From when until when the source is known to have been running without a break.
    sight: Option<(Timestamp, Timestamp)>,
    /// See [`crate::progress::Lags::comparison_steps`].
    pub comparison_steps: u64,
    doubted_at: Map<PartitionId, Timestamp>,
    equal_at: Map<PartitionId, (LeaderEpoch, Timestamp)>,
    /// The last that each partition has asked for, and whether a comparison has allowed it.
    crossings: Map<PartitionId, ((LeaderEpoch, Crossing), bool)>,
}

impl Trust {
    pub fn see_source(&mut self, since: Timestamp, until: Timestamp) {
        self.sight = Some((since, until));
    }

    /// What is trusted says nothing about the source after this time.
    pub fn seen_at(&self) -> Option<Timestamp> {
        self.sight.map(|(_, until)| until)
    }

    /// `None` until the source has been seen at that time or later.
    pub fn in_sight_since(&self, time: Timestamp) -> Option<Timestamp> {
        self.sight.filter(|&(_, until)| until >= time).map(|(since, _)| since)
    }

    pub fn doubt(&mut self, partition: PartitionId, now: Timestamp) {
        self.doubted_at.insert(partition, now);
    }

    pub fn find_equal(&mut self, led: Led, as_of: Timestamp) {
        if self.still_counts(led.partition, as_of) {
            self.equal_at.insert(led.partition, (led.epoch, as_of));
        }
    }

    /// A crossing that is new calls for a comparison of its own.
    pub fn allows(&mut self, led: Led, crossing: Crossing, now: Timestamp) -> bool {
        let asked = (led.epoch, crossing);
        if let Some(&(_, is_allowed)) =
            self.crossings.get(&led.partition).filter(|it| it.0 == asked)
        {
            return is_allowed;
        }
        self.crossings.insert(led.partition, (asked, false));
        self.doubt(led.partition, now);
        false
    }

    pub fn awaited_crossing(&self, led: Led) -> Option<Crossing> {
        let &((epoch, crossing), is_allowed) = self.crossings.get(&led.partition)?;
        (epoch == led.epoch && !is_allowed).then_some(crossing)
    }

    pub fn allow(&mut self, led: Led, crossing: Crossing) {
        self.crossings.insert(led.partition, ((led.epoch, crossing), true));
    }

    /// Once a copy has been doubted, only an answer of its source can settle that.
    pub fn find_empty(&mut self, led: Led, now: Timestamp) {
        if !self.doubted_at.contains_key(&led.partition) {
            self.find_equal(led, now);
        }
    }

    /// Whether a comparison that began at that time is worth finishing.
    pub fn still_counts(&self, partition: PartitionId, began_at: Timestamp) -> bool {
        self.sight.is_some_and(|(since, _)| since <= began_at)
            && self.doubted_at.get(&partition).is_none_or(|&at| at < began_at)
    }

    pub fn trusts(&self, Led { partition, epoch }: Led) -> bool {
        let found = self.equal_at.get(&partition);
        found.is_some_and(|&(then, at)| then == epoch && self.still_counts(partition, at))
    }

    pub fn is_due(&self, led: Led, now: Timestamp) -> bool {
        self.sight.is_some()
            && !self.trusts(led)
            && self.doubted_at.get(&led.partition).is_none_or(|&at| at + SETTLING < now)
    }

    pub fn retain(&mut self, exists: impl Fn(&PartitionId) -> bool) {
        self.doubted_at.retain(|id, _| exists(id));
        self.equal_at.retain(|id, _| exists(id));
        self.crossings.retain(|id, _| exists(id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_break_in_sight_a_hole_and_a_new_leader_each_call_for_a_comparison_that_begins_afterwards()
    {
        let at = Timestamp::new;
        let events: [fn(&mut Trust, &mut Led); 3] = [
            |trust, _| trust.see_source(Timestamp::new(20), Timestamp::new(20)),
            |trust, led| trust.doubt(led.partition, Timestamp::new(20)),
            |_, led| led.epoch = LeaderEpoch::new(1),
        ];
        for event in events {
            let first = Led { partition: PartitionId::default(), epoch: LeaderEpoch::new(0) };
            let (mut trust, mut led) = (Trust::default(), first);
            trust.see_source(at(0), at(0));
            trust.find_equal(led, at(5));
            trust.see_source(at(0), at(10));
            assert!(trust.trusts(led));

            event(&mut trust, &mut led);
            trust.find_equal(first, at(19));
            assert!(!trust.trusts(led) && trust.is_due(led, at(1000)));
            trust.find_equal(led, at(1000));
            assert!(trust.trusts(led));
        }
    }
}
