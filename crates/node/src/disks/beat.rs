//! Has a broker's disks begin their group commits on the same [beat](crate::pace), and reports them
//! together. Folders of one device then share its flushes, which the kernel merges, and each leader is
//! sent one pull for a beat, and not one for each disk.
//!
//! # Invariant
//!
//! A disk's events keep their order. They wait only for group commits that began before the same beat,
//! and at most until that beat, so a slow disk holds up no other for longer.

use std::time::Duration;

use hawser_broker::Event;
use hawser_model::Instant;
use parking_lot::Mutex;

use crate::clock;
use crate::mailbox::Mailbox;
use crate::pace::Pace;

/// Two threads that work out the same beat agree to within this.
const TOLERANCE: Duration = Duration::from_micros(100);

pub struct Beat {
    pace: Pace,
    broker: Mailbox<Event>,
    current: Mutex<Current>,
}

#[derive(Default)]
struct Current {
    ends_at: Instant,
    in_flight: usize,
    held: Vec<Event>,
}

/// A journal's part in the beat that ends at this time. `None` if there is no beat.
pub struct Part(Option<Instant>);

impl Beat {
    pub fn new(pace: Pace, broker: Mailbox<Event>) -> Self {
        Self { pace, broker, current: Mutex::default() }
    }

    /// Comes before each piece of a journal's work.
    pub fn join(&self) -> Part {
        Part(self.pace.next_beat().map(|next_beat| {
            let mut current = self.current.lock();
            if (next_beat - current.ends_at).max(current.ends_at - next_beat) > TOLERANCE {
                (current.ends_at, current.in_flight) = (next_beat, 0);
            }
            current.in_flight += 1;
            current.ends_at
        }))
    }

    /// Reports that work's events. After a group commit it returns at the next beat, or at once if that has passed.
    pub fn leave(&self, part: Part, events: impl Iterator<Item = Event>, has_committed: bool) {
        let mut current = self.current.lock();
        current.held.extend(events);
        let is_current = part.0 == Some(current.ends_at);
        current.in_flight = current.in_flight.saturating_sub(is_current.into());
        let holds = has_committed && is_current && current.in_flight > 0;
        if !holds {
            self.broker.send_all(current.held.drain(..));
        }
        drop(current);
        if let Some(next_beat) = part.0.filter(|_| has_committed) {
            std::thread::sleep(next_beat - clock::instant());
        }
        if holds {
            self.broker.send_all(self.current.lock().held.drain(..));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::once;

    use super::*;

    #[test]
    fn a_group_commit_that_never_ends_holds_up_no_other_beyond_the_beat() {
        let (pace, broker) = (Pace::default(), Mailbox::new());
        pace.set(Duration::from_millis(5));
        let (beat, mut heard) = (Beat::new(pace, broker.clone()), Vec::new());
        for _ in 0..20 {
            let (_hung, part) = (beat.join(), beat.join());

            beat.leave(part, once(Event::Stop), true);

            broker.receive_now(&mut heard);
            assert_eq!(heard.drain(..).count(), 1);
        }
    }
}
