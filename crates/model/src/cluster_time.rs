//! The *cluster time*, by which the age of everything that expires is measured.
//!
//! It begins at the date on which the cluster was founded, and then counts the time for which a
//! controller has been active, on that controller's monotonic clock. No wall clock ever moves it,
//! so each outage leaves it further behind the date.
//!
//! # Invariant
//!
//! [`ClusterNow::age_of`] a stamp is no more than the time that has truly passed since that stamp
//! was [`ClusterNow::latest`] on any broker, provided that a partition's stamps are judged
//! [with its leader gaps](ClusterNow::across).

use std::time::Duration;

use crate::leader_gaps::{LeaderGap, LeaderGaps, MOST_LEADER_GAPS};
use crate::time::{Instant, Timestamp};

/// A stamp that is further ahead of the cluster time than this is not worth waiting for. The time has
/// gone back, with the controllers' disks or after an outage, so it counts from when it is first seen.
pub const MOST_STAMP_LEAD: Duration = Duration::from_secs(5);
/// A record's timestamp keeps it for at most this much longer than its append does. Otherwise one
/// producer whose clock is years ahead would stop retention for good.
const MOST_TIMESTAMP_LEAD: Duration = Duration::from_secs(3600);
/// The date may leap, so a segment that waits only for it is looked at this often.
const DATE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Only suspensions that lie between the same two of these lengths are merged.
const SHORT_SUSPENSIONS: [Duration; 3] =
    [Duration::from_secs(1), Duration::from_secs(16), Duration::from_secs(256)];

/// A broker's view of the time.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClusterNow {
    /// The broker's own monotonic clock.
    pub instant: Instant,
    /// A lower bound on the cluster time, up to which ages are counted.
    pub earliest: Timestamp,
    /// An upper bound on the cluster time. Whatever will expire is stamped with it.
    pub latest: Timestamp,
    pub adjustments: AgeAdjustments,
    /// Those of the partition whose stamps are being judged.
    pub leader_gaps: [LeaderGap; MOST_LEADER_GAPS],
    /// The date, for the timestamps that clients see. Nothing expires by it.
    pub wall: Timestamp,
    /// The date that most nodes' clocks have reached. A record is kept until it is old by this too.
    pub earliest_wall: Timestamp,
}

/// The stamps whose age is more or less than the cluster time that has passed since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AgeAdjustments {
    /// Nothing counts as older than this. Stamps from before it were made by metadata that is lost.
    pub began_at: Timestamp,
    /// A broker's monotonic clock stood still, so these stamps may be too early.
    pub suspension: Interruption,
    /// Those that were under each of `SHORT_SUSPENSIONS`. Merged with a long one, every short
    /// suspension would postpone all stamps by the long one's length again.
    pub short_suspensions: [Interruption; 3],
    /// An outage that an operator has confirmed, which adds to the age of what came before it.
    pub outage: Interruption,
}

/// A span of time that a clock missed, and that concerns the stamps before a certain one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interruption {
    pub stamps_before: Timestamp,
    pub length: Duration,
}

impl ClusterNow {
    /// A cluster time that is known exactly, and equals the date.
    pub fn exactly(instant: Instant, time: Timestamp) -> Self {
        let (earliest, latest, wall, earliest_wall) = (time, time, time, time);
        Self { instant, earliest, latest, wall, earliest_wall, ..Self::default() }
    }

    /// The time by which to judge the stamps in a partition that has these gaps.
    pub fn across(self, gaps: &LeaderGaps) -> Self {
        Self { leader_gaps: gaps.to_array(), ..self }
    }

    /// How much time has certainly passed since something was stamped.
    pub fn age_of(self, stamp: Timestamp) -> Duration {
        let (stamp, outage) = (self.corrected(stamp), self.adjustments.outage);
        let added = if stamp < outage.stamps_before { outage.length } else { Duration::ZERO };
        (self.earliest - stamp).saturating_add(added)
    }

    /// The latest cluster time at which a stamp may have been made, if its clock had stood still.
    pub fn corrected(self, stamp: Timestamp) -> Timestamp {
        let unconfirmed = self.leader_gaps.map(|gap| gap.postpone(stamp));
        let stamp = self.adjustments.postpone(stamp.max(self.adjustments.began_at));
        unconfirmed.into_iter().fold(stamp, Timestamp::max)
    }

    /// The stamp for something that has this age already. An outage that is over adds nothing to that.
    pub fn stamp_aged(self, age: Duration) -> Timestamp {
        self.adjustments.outage.postpone(self.latest - age)
    }

    /// How long it is until records are older than `age`, given the last one's stamp and, if it is known,
    /// their greatest timestamp.
    pub fn until_expiry(
        self,
        age: Duration,
        stamp: Timestamp,
        greatest_time: Option<Timestamp>,
    ) -> Duration {
        let age = age.saturating_add(Duration::from_millis(1));
        let until = |age: Duration| age.saturating_sub(self.age_of(stamp));
        // An outage was measured by the wall clocks, so it cannot overrule the records' dates.
        let outage = self.adjustments.outage;
        let added = if stamp < outage.stamps_before { outage.length } else { Duration::ZERO };
        let at_most = until(age.saturating_add(MOST_TIMESTAMP_LEAD.saturating_add(added)));
        greatest_time.map_or(at_most, |time| {
            let by_date = age.saturating_sub(self.earliest_wall - time);
            until(age).max(by_date.min(at_most).min(DATE_CHECK_INTERVAL))
        })
    }

    /// The latest time at which this process may truly have made a stamp. `None` until a controller
    /// has told it of a later time, and so of any suspension before the stamp.
    pub fn confirm(self, stamp: Timestamp) -> Option<Timestamp> {
        let stamp = self.adjustments.postpone(stamp);
        (stamp < self.earliest).then_some(stamp)
    }

    /// The date of a stamp, for display. It is too late by any outage that has come since.
    pub fn date_of(self, stamp: Timestamp) -> Timestamp {
        stamp.plus_millis(self.wall_lead_ms())
    }

    /// How far the date is ahead of the cluster time.
    pub fn wall_lead_ms(self) -> i64 {
        self.wall.millis_after(self.latest)
    }
}

impl AgeAdjustments {
    pub fn suspensions(&self) -> impl Iterator<Item = Interruption> + use<> {
        self.short_suspensions.into_iter().chain([self.suspension])
    }

    pub fn add_suspension(&mut self, new: Interruption) {
        let place = SHORT_SUSPENSIONS.iter().position(|&limit| new.length < limit);
        let known = place.map_or(&mut self.suspension, |it| &mut self.short_suspensions[it]);
        *known = known.covering(new);
    }

    /// See [`Interruption::ended_by`].
    pub fn end_suspensions_by(&mut self, now: Timestamp) {
        self.suspension = self.suspension.ended_by(now);
        self.short_suspensions = self.short_suspensions.map(|it| it.ended_by(now));
    }

    /// The latest time at which a stamp may truly have been made.
    fn postpone(&self, stamp: Timestamp) -> Timestamp {
        self.suspensions().map(|it| it.postpone(stamp)).fold(stamp, Timestamp::max)
    }
}

impl Interruption {
    /// The latest time at which a stamp may truly have been made, if this is a suspension.
    fn postpone(self, stamp: Timestamp) -> Timestamp {
        stamp.max((stamp + self.length).min(self.stamps_before))
    }

    /// No stamp so far was made later than `now`, even if the cluster time has been set back since.
    pub fn ended_by(self, now: Timestamp) -> Self {
        Self { stamps_before: self.stamps_before.min(now + MOST_STAMP_LEAD), ..self }
    }

    /// A suspension that makes no stamp older than either of these does.
    pub fn covering(self, other: Self) -> Self {
        let stamps_before = self.stamps_before.max(other.stamps_before);
        Self { stamps_before, length: self.length.max(other.length) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn age_s(adjustments: AgeAdjustments, stamp_s: i64) -> u64 {
        let now = ClusterNow::exactly(Instant::default(), at(1000));
        ClusterNow { adjustments, ..now }.age_of(at(stamp_s)).as_secs()
    }

    fn at(seconds: i64) -> Timestamp {
        Timestamp::new(1000 * seconds)
    }

    fn interruption(before_s: i64, length_s: u64) -> Interruption {
        Interruption { stamps_before: at(before_s), length: Duration::from_secs(length_s) }
    }

    #[test]
    fn an_outage_ages_only_what_came_before_it() {
        let adjustments = AgeAdjustments { outage: interruption(900, 5000), ..Default::default() };
        assert_eq!([899, 900].map(|it| age_s(adjustments, it)), [5101, 100]);
    }

    #[test]
    fn a_stamp_that_a_suspension_may_have_made_early_gains_nothing_from_an_outage_within_it() {
        let (suspension, outage) = (interruption(950, 100), interruption(900, 5000));
        let adjustments = AgeAdjustments { suspension, outage, ..Default::default() };
        assert_eq!([700, 850, 940, 960].map(|it| age_s(adjustments, it)), [5200, 50, 50, 40]);
    }

    #[test]
    fn what_is_copied_after_an_outage_does_not_age_by_it() {
        let adjustments = AgeAdjustments { outage: interruption(900, 300), ..Default::default() };
        let now = ClusterNow { adjustments, ..ClusterNow::exactly(Instant::default(), at(1000)) };
        let age_s = |told_s| now.age_of(now.stamp_aged(Duration::from_secs(told_s))).as_secs();
        assert_eq!([50, 200, 700].map(age_s), [50, 100, 700]);
    }

    #[test]
    fn nothing_is_older_than_the_cluster_time_itself() {
        assert_eq!(age_s(AgeAdjustments { began_at: at(990), ..Default::default() }, 5), 10);
    }
}
