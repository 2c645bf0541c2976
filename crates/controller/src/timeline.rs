//! The cluster's recent events. They are kept in the log, so they outlive any controller.
//!
//! # Invariant
//!
//! It is bounded, and no amount of routine pushes a failure out of it.

use std::collections::VecDeque;

use hawser_protocol::peer::status_query::{ClusterEvent, Severity};
use serde::{Deserialize, Serialize};

const MOST_ENTRIES: usize = 200;

#[derive(Default, Serialize, Deserialize)]
pub struct Timeline(VecDeque<ClusterEvent>);

impl Timeline {
    pub fn push(&mut self, entry: ClusterEvent) {
        if self.0.len() == MOST_ENTRIES {
            let is_routine = |entry: &ClusterEvent| entry.tone == Severity::Routine;
            let is_crowding = self.0.iter().filter(|it| is_routine(it)).count() > MOST_ENTRIES / 4;
            let oldest_routine = self.0.iter().position(is_routine).filter(|_| is_crowding);
            self.0.remove(oldest_routine.unwrap_or(0));
        }
        self.0.push_back(entry);
    }

    pub fn entries(&self) -> Vec<ClusterEvent> {
        self.0.iter().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::Timestamp;

    use super::*;

    #[test]
    fn a_long_rebalance_does_not_push_out_the_failure_before_it() {
        let failure = ClusterEvent { tone: Severity::Failure, ..ClusterEvent::default() };
        let mut timeline = Timeline::default();
        timeline.push(failure.clone());
        for at in (1..=1000).map(Timestamp::new) {
            timeline.push(ClusterEvent { at, tone: Severity::Routine, ..failure.clone() });
        }
        let entries = timeline.entries();
        assert_eq!((entries.len(), &entries[0]), (MOST_ENTRIES, &failure));
        assert_eq!(entries[MOST_ENTRIES - 1].at, Timestamp::new(1000));
    }
}
