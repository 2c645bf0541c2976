//! A broker: serves Kafka clients from the copies that it holds, and keeps those copies in step.

mod config;
mod event;

pub use config::{Config, Settings};
pub use event::{ConnectionId, DiskEvent, DiskSlot, Effect, Event, RequestId};

use hawser_model::{Instant, Now};

pub struct Broker {}

impl Broker {
    pub fn new(_config: Config, _now: Now) -> Self {
        todo!()
    }

    /// Takes all the events that have arrived, perhaps none. Returns when to call again at latest.
    pub fn step(
        &mut self,
        _now: Now,
        _events: impl IntoIterator<Item = Event>,
        _out: &mut Vec<Effect>,
    ) -> Instant {
        todo!()
    }
}
