//! Both ends of the live stream between two brokers.

mod feeds;
mod pulls;

use hawser_model::NodeId;
use hawser_model::metadata::{BrokerState, Cluster};

use crate::Broker;
pub use feeds::{Feeds, Probe};
pub use pulls::Pulls;

impl Broker {
    pub(crate) fn tick_streams(&mut self) {
        self.feeds.tick(&self.cluster, self.clock.now());
        self.pulls.tick(&self.cluster, self.clock.now());
    }
}

pub fn is_up(cluster: &Cluster, node: NodeId) -> bool {
    cluster.broker(node).is_some_and(|broker| broker.state != BrokerState::Fenced)
}
