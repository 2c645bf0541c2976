//! One alarm for each group or transaction, so that time costs nothing until something is due.
//!
//! # Invariant
//!
//! An alarm may fire early, but never late. Postponing a deadline therefore needs no work here: the
//! owner wakes, finds nothing due, and sets the alarm again.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::Instant;

use crate::Name;

#[derive(Debug, Default)]
pub struct Alarms {
    by_owner: BTreeMap<Name, Instant>,
    by_time: BTreeSet<(Instant, Name)>,
}

impl Alarms {
    /// Makes sure that the owner's alarm fires at `time` or earlier.
    pub fn ring_by(&mut self, owner: &Name, time: Instant) {
        if self.by_owner.get(owner).is_some_and(|set| *set <= time) {
            return;
        }
        self.cancel(owner);
        self.by_owner.insert(owner.clone(), time);
        self.by_time.insert((time, owner.clone()));
    }

    pub fn cancel(&mut self, owner: &str) {
        if let Some((owner, time)) = self.by_owner.remove_entry(owner) {
            self.by_time.remove(&(time, owner));
        }
    }

    pub fn next(&self) -> Option<Instant> {
        self.by_time.first().map(|(time, _)| *time)
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<Name> {
        let (_, owner) = self.by_time.first().filter(|(time, _)| *time <= now)?.clone();
        self.cancel(&owner);
        Some(owner)
    }
}
