//! One spell of load, as a part is told of it.

use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    pub name: String,
    /// When measuring begins, in Unix seconds: parts on separate machines keep step by this.
    #[serde(default)]
    pub at: Option<u64>,
    pub seconds: u64,
    /// Events a second.
    pub rate_per_broker: f64,
    /// The brokers that some fault will strike.
    #[serde(default)]
    pub victims: Vec<u32>,
    /// Of this part's own replicas.
    #[serde(default)]
    pub moves_per_second: f64,
    /// Every producer loses its connection at the start, with a batch unanswered.
    #[serde(default)]
    pub stampede: bool,
}

impl Order {
    pub fn strikes(&self, broker: &kafka_protocol::messages::BrokerId) -> bool {
        self.victims.contains(&broker.0.unsigned_abs())
    }
}
