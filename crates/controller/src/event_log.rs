//! The event log: the cluster's recent events. They are kept in the metadata log, so they outlive
//! any controller.
//!
//! # Invariant
//!
//! The event log has a bounded size. When it is full, the oldest routine event is dropped first as
//! long as more than a quarter are routine, so a flood of routine events does not push out a recent
//! failure.

use std::collections::VecDeque;

use hawser_protocol::peer::status_query::{ClusterEvent, Severity};

const MOST_ENTRIES: usize = 200;

#[derive(Clone, Default)]
pub struct EventLog(VecDeque<ClusterEvent>);

impl EventLog {
    pub fn push(&mut self, entry: ClusterEvent) {
        if self.0.len() == MOST_ENTRIES {
            let is_routine = |entry: &ClusterEvent| entry.severity == Severity::Routine;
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

hawser_format::schema! {
    newtype EventLog(VecDeque<ClusterEvent>)
}

#[cfg(test)]
mod tests {
    use hawser_model::Timestamp;

    use super::*;

    #[test]
    fn a_long_rebalance_does_not_push_out_the_failure_before_it() {
        let failure = ClusterEvent { severity: Severity::Failure, ..ClusterEvent::default() };
        let mut event_log = EventLog::default();
        event_log.push(failure.clone());
        for at in (1..=1000).map(Timestamp::new) {
            event_log.push(ClusterEvent { at, severity: Severity::Routine, ..failure.clone() });
        }
        let entries = event_log.entries();
        assert_eq!((entries.len(), &entries[0]), (MOST_ENTRIES, &failure));
        assert_eq!(entries[MOST_ENTRIES - 1].at, Timestamp::new(1000));
    }
}
