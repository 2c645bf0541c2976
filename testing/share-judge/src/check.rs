//! Finds what a history rules out.
//!
//! # Invariant
//!
//! A violation is reported only if it holds whenever within its span each event took effect, and whether or not
//! those with unknown outcomes did.

mod deliveries;
mod life;
mod progress;

use std::collections::BTreeSet;

use self::life::Life;
use crate::history::{History, Kind, Outcome, Partition};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    Contents,
    Isolation,
    Finality,
    OneHolder,
    DeliveryCount,
    Acknowledger,
    Reach,
    NoLoss,
    Start,
    Lag,
    Fairness,
    DeadLetters,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub rule: Rule,
    pub group: String,
    pub partition: Partition,
    pub offset: Option<i64>,
    /// What is wrong, and then all that happened to that offset.
    pub story: String,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { rule, group, partition: Partition { topic, index }, offset, story } = self;
        let at = offset.map(|it| format!(" at {it}")).unwrap_or_default();
        write!(f, "{rule:?}: group {group}, {topic}-{index}{at}: {story}")
    }
}

/// Each group is judged by its own requests alone, so one that affects another breaks a rule there.
pub fn check(history: &History) -> Vec<Violation> {
    let mut violations = Vec::new();
    for (name, group) in &history.groups {
        for (&partition, events) in &group.partitions {
            for number in 0..=events.resets.len() {
                let life = Life::new(history, (name, partition), number);
                let mut report = |rule, offset: Option<i64>, what: String| {
                    let story = what + &offset.map(|it| life.story_of(it)).unwrap_or_default();
                    violations.push(Violation {
                        rule,
                        group: name.clone(),
                        partition,
                        offset,
                        story,
                    });
                };
                deliveries::check(&life, &mut report);
                progress::check(&life, &mut report);
            }
        }
    }
    violations
}

type Report<'a> = dyn FnMut(Rule, Option<i64>, String) + 'a;

/// How much a history has put to the test. One that passes proves little if any of these is 0.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub deliveries: usize,
    pub redeliveries: usize,
    pub last_attempts: usize,
    pub accepted: usize,
    pub released: usize,
    pub rejected: usize,
    pub renewed: usize,
    pub not_held: usize,
    /// Each is an excuse for a record that never finishes, so there should be few.
    pub lost_fetches: usize,
    pub dead_letters: usize,
}

impl Tally {
    pub fn of(history: &History) -> Self {
        let mut sum = Self::default();
        for group in history.groups.values() {
            for events in group.partitions.values() {
                for (offsets, count) in
                    events.fetches.iter().flat_map(|it| &it.answer).flat_map(|it| &it.ranges)
                {
                    let size = offsets.clone().count();
                    sum.deliveries += size;
                    sum.redeliveries += size * usize::from(*count > 1);
                    sum.last_attempts +=
                        size * usize::from(*count == group.settings.delivery_limit);
                }
                let with = |outcome| {
                    events.acknowledgements.iter().filter(move |it| it.outcome == outcome)
                };
                let confirmed = |kind| {
                    with(Outcome::Confirmed)
                        .flat_map(|it| it.kinds.values())
                        .filter(|it| **it == kind)
                        .count()
                };
                sum.accepted += confirmed(Kind::Accept);
                sum.released += confirmed(Kind::Release);
                sum.rejected += confirmed(Kind::Reject);
                sum.renewed += confirmed(Kind::Renew);
                sum.not_held += with(Outcome::NotHeld).count();
                sum.lost_fetches += events.fetches.iter().filter(|it| it.answer.is_none()).count();
                sum.dead_letters +=
                    BTreeSet::from_iter(events.dead_letters.iter().map(|it| it.offset)).len();
            }
        }
        sum
    }
}
