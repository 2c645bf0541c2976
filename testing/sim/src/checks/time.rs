//! The true time, by which alone the checks measure ages.
//!
//! # Invariant
//!
//! Nothing may count as older than it truly is, whatever any number of wall clocks say.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hawser_model::{NodeId, Offset, PartitionId, Timestamp};
use hawser_protocol::peer::control::LEASE;

use super::Checks;
use crate::agenda::{Time, millis};

/// A clock that is off by no more than this is right.
pub const RIGHT_CLOCK_ERROR_MILLIS: i64 = 50;

#[derive(Default)]
pub struct TrueTime {
    now: Time,
    /// Each node whose clock is wrong, with its error in milliseconds.
    wrong_clocks: BTreeMap<NodeId, i64>,
    /// The furthest that a clock has been ahead while no majority of them was right.
    common_lead: Duration,
    latest_told: Timestamp,
    /// From when until when controllers that had lost decisions last told a cluster time from earlier in the run.
    setback: Option<Range<Time>>,
    is_set_back: bool,
}

impl TrueTime {
    pub fn now(&self) -> Time {
        self.now
    }

    pub(crate) fn advance(&mut self, now: Time) {
        self.now = now;
    }

    pub fn has_passed(&self, interval: Duration, since: Time) -> bool {
        self.had_passed(interval, since, self.now)
    }

    /// The same, as of an earlier moment.
    pub fn had_passed(&self, interval: Duration, since: Time, at: Time) -> bool {
        since.saturating_add(interval) <= at
    }

    /// How far ahead the date may have been on which most nodes agreed. Only a timestamp that a
    /// producer put in the future is judged by that date.
    pub(super) fn lead_of_the_date(&self) -> Duration {
        self.common_lead + millis(RIGHT_CLOCK_ERROR_MILLIS as u64 + 1)
    }

    pub fn nodes_with_wrong_clocks(&self) -> impl Iterator<Item = NodeId> {
        self.wrong_clocks.keys().copied()
    }
}

impl Checks {
    pub(super) fn cluster_time_told(&mut self, told: Timestamp) {
        let time = &mut self.time;
        time.latest_told = time.latest_told.max(told);
        // A longer setback is no backup's, and ends too late to pass any stamp again.
        let is_set_back = self.metadata.was_set_back
            && (millis(1)..time.now).contains(&(time.latest_told - told));
        if is_set_back {
            let began =
                time.setback.take().filter(|_| time.is_set_back).map_or(time.now, |it| it.start);
            time.setback = Some(began..time.now);
        }
        time.is_set_back = is_set_back;
    }

    /// Ages go back with restored metadata. A stamp that is then in the future ages from when it is first
    /// seen, and afresh when the cluster time passes it. Returns the latest moment at which that can have been.
    pub(crate) fn aged_afresh_at(&self, id: PartitionId, offset: Offset) -> Option<Time> {
        let (history, setback) = (self.history(id)?, self.time.setback.as_ref()?);
        let appended_at = history.appended_at(history.from(offset).next()?);
        (appended_at <= setback.start + LEASE).then_some(setback.end)
    }

    pub(crate) fn clock_set(&mut self, node: NodeId, error_millis: i64) {
        if error_millis.abs() > RIGHT_CLOCK_ERROR_MILLIS {
            self.time.wrong_clocks.insert(node, error_millis);
        } else {
            self.time.wrong_clocks.remove(&node);
        }
        self.count_right_clocks();
    }

    /// To be called when the clocks or the brokers have changed. Any controller may be the active
    /// one.
    pub(super) fn count_right_clocks(&mut self) {
        let is_wrong = |node: &NodeId| self.time.wrong_clocks.contains_key(node);
        let brokers: Vec<NodeId> = self.cluster().brokers().map(|broker| broker.id).collect();
        let lacks_right_majority = self.setup.controllers().any(|controller| {
            let mut voters = brokers.clone();
            voters.extend(Some(controller).filter(|it| !brokers.contains(it)));
            2 * voters.iter().copied().filter(is_wrong).count() >= voters.len()
        });
        let lead = self.time.wrong_clocks.values().copied().max().filter(|_| lacks_right_majority);
        let lead = millis(lead.unwrap_or(0).max(0) as u64);
        self.time.common_lead = self.time.common_lead.max(lead);
    }
}
