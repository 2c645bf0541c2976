//! Keeps the failover of idle partitions from running ahead of the brokers. Otherwise its records would
//! pile up on them, and the changes that writes wait for would queue behind those.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_model::Instant;

/// How many slices may be on their way to the brokers.
const SLICES_IN_FLIGHT: usize = 4;
/// A leader asks for its partition's failover when a write waits for it. Nobody can ask for one whose
/// leader is dead, so those go faster.
const SLICES_OF_LEADERS_IN_FLIGHT: usize = 16;
/// A broker that is paused, and not fenced yet, must not hold everything up.
const LONGEST_WAIT: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Pacing {
    /// The records that have been proposed since the last slice was full.
    records: usize,
    /// The index at which each slice was full, and when.
    in_flight: VecDeque<(u64, Instant)>,
}

impl Pacing {
    pub fn note_proposed(&mut self, now: Instant, index: u64, records: usize, slice: usize) {
        self.records += records;
        if self.records >= slice {
            self.records = 0;
            self.in_flight.push_back((index, now));
        }
    }

    pub fn has_room(
        &mut self,
        now: Instant,
        is_for_leaders: bool,
        is_applied: impl Fn(u64) -> bool,
    ) -> bool {
        let has_arrived = |it: &mut (u64, Instant)| now - it.1 >= LONGEST_WAIT || is_applied(it.0);
        while self.in_flight.pop_front_if(has_arrived).is_some() {}
        self.in_flight.len()
            < if is_for_leaders { SLICES_OF_LEADERS_IN_FLIGHT } else { SLICES_IN_FLIGHT }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_leaders_may_run_further_ahead_of_the_brokers_but_not_without_limit() {
        let slices = [false, true].map(|is_for_leaders| {
            let (mut pacing, now) = (Pacing::default(), Instant::default());
            (1..100).find(|&index| {
                pacing.note_proposed(now, index, 250, 250);
                !pacing.has_room(now, is_for_leaders, |_| false)
            })
        });
        assert_eq!(slices, [Some(4), Some(16)]);
    }
}
