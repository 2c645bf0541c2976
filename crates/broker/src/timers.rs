//! Callbacks that run at a given time, unless they are cancelled first.

use std::collections::BTreeMap;

use hawser_model::Instant;

use crate::Broker;
use crate::broker::Then;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timer {
    due: Instant,
    serial: u64,
}

#[derive(Default)]
pub struct Timers {
    pending: BTreeMap<Timer, Then<()>>,
    last_serial: u64,
}

impl Timers {
    pub fn set(&mut self, due: Instant, then: impl FnOnce(&mut Broker) + Send + 'static) -> Timer {
        self.last_serial += 1;
        let timer = Timer { due, serial: self.last_serial };
        self.pending.insert(timer, Box::new(|broker, ()| then(broker)));
        timer
    }

    pub fn cancel(&mut self, timer: Timer) {
        self.pending.remove(&timer);
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.pending.first_key_value().map(|(timer, _)| timer.due)
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<Then<()>> {
        self.pending.first_entry().filter(|first| first.key().due <= now).map(|due| due.remove())
    }
}
