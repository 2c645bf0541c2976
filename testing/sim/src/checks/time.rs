//! The true time, and how far ahead of it the cluster may believe itself to be.
//!
//! # Invariant
//!
//! While a majority of the registered brokers and the active controller has right clocks, nothing
//! may count as older than it truly is, beyond the error of a right clock. While no majority has,
//! the cluster's time may gain 1/64 of that interval, and up to five minutes with each new active
//! controller. A cluster that has yet to commit anything may take a wrong majority's word in full.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{NodeId, Offset};

use super::Checks;
use crate::agenda::{Time, millis, seconds};

/// A clock that is off by no more than this is right.
pub const RIGHT_CLOCK_ERROR_MILLIS: i64 = 50;
/// One right clock may date an event, and another judge its age. Both round to milliseconds.
const RIGHT_CLOCKS_DIFFER_BY: Duration = millis(2 * RIGHT_CLOCK_ERROR_MILLIS as u64 + 2);
const GAIN_ONE_IN: u32 = 64;
const GAIN_PER_CONTROLLER: Duration = seconds(300);
/// A new active controller may have compared the clocks this long before it first publishes
/// anything.
const UNSEEN_HANDOVER: Duration = seconds(1);

#[derive(Default)]
pub struct TrueTime {
    now: Time,
    /// Each node whose clock is wrong, with its error in milliseconds.
    wrong_clocks: BTreeMap<NodeId, i64>,
    lacks_right_majority: bool,
    /// The last moment without a right majority, and the greatest error of a clock at that moment.
    last_doubt: Option<(Time, Duration)>,
    /// The active controller is new, and has not been seen to reach most brokers.
    is_handing_over: bool,
    /// What the cluster's time may have gained so far.
    gain: Duration,
}

impl TrueTime {
    pub fn now(&self) -> Time {
        self.now
    }

    pub(crate) fn advance(&mut self, now: Time) {
        if self.lacks_right_majority {
            self.gain += (now - self.now) / GAIN_ONE_IN;
            self.last_doubt = Some((now, self.greatest_error()));
        }
        self.now = now;
    }

    /// The most by which the cluster may overestimate an age.
    pub fn leeway(&self) -> Duration {
        RIGHT_CLOCKS_DIFFER_BY + self.gain
    }

    /// Whether the cluster may hold that `interval` has passed since `since`.
    pub fn has_passed(&self, interval: Duration, since: Time) -> bool {
        self.had_passed(interval, since, self.now)
    }

    /// The same, as of an earlier moment.
    pub fn had_passed(&self, interval: Duration, since: Time, at: Time) -> bool {
        since.saturating_add(interval) <= at + self.leeway()
    }

    fn greatest_error(&self) -> Duration {
        self.wrong_clocks.values().map(|it| millis(it.unsigned_abs())).max().unwrap_or_default()
    }

    pub fn nodes_with_wrong_clocks(&self) -> impl Iterator<Item = NodeId> {
        self.wrong_clocks.keys().copied()
    }
}

impl Checks {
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
        self.time.lacks_right_majority = self.setup.controllers().any(|controller| {
            let mut voters = brokers.clone();
            voters.extend(Some(controller).filter(|it| !brokers.contains(it)));
            2 * voters.iter().copied().filter(is_wrong).count() >= voters.len()
        });
        if self.time.lacks_right_majority
            && self.histories.values().all(|it| it.end() == Offset::ZERO)
        {
            self.time.gain = self.time.gain.max(self.time.greatest_error());
        }
    }

    pub(super) fn controller_became_active(&mut self) {
        self.time.is_handing_over = true;
        self.follow_handover(false);
    }

    /// A new active controller takes the word of the first majority that it hears.
    pub(super) fn follow_handover(&mut self, has_reached_most_brokers: bool) {
        let time = &mut self.time;
        let doubt = time.last_doubt.filter(|(at, _)| time.now <= *at + UNSEEN_HANDOVER);
        if let Some((_, error)) = doubt.filter(|_| time.is_handing_over) {
            self.coverage.count("clock: a controller took over without a majority of right clocks");
            time.gain += error.min(GAIN_PER_CONTROLLER);
            time.is_handing_over = false;
        }
        time.is_handing_over &= !has_reached_most_brokers;
    }
}
