//! Both ends of the live stream between two brokers.

mod feeds;
mod pulls;

use crate::Broker;
pub use feeds::{Feeds, Probe};
pub use pulls::Pulls;

impl Broker {
    pub(crate) fn tick_streams(&mut self) {
        self.feeds.tick(&self.cluster, self.clock.now());
        self.pulls.tick(&self.cluster, self.clock.now());
    }
}
