//! The brokers that are down, and that this broker stands in for in its Metadata responses to
//! librdkafka.
//!
//! When a broker leaves the response, librdkafka destroys its handle of it. That can deadlock the
//! client if a request is queued there, and hangs a transaction whose group coordinator it was
//! (librdkafka's issues 5476 and 5511). So the broker stays listed, under this broker's address. What
//! is then sent to it is answered as by any broker that does not lead, and the client moves on.
//!
//! Other clients are told only of the brokers that are up, as by Kafka: a request that is meant for
//! one broker, or once for each, would be answered by the wrong one.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{Instant, NodeId};

use crate::view::View;

/// Longer than librdkafka keeps a leader or a coordinator without asking again, by default.
const LISTED_FOR: Duration = Duration::from_secs(15 * 60);

/// When each broker that is down was first seen to be.
#[derive(Default)]
pub struct StandIns(BTreeMap<NodeId, Instant>);

impl StandIns {
    pub fn review(&mut self, view: &View) {
        let down = view.cluster.brokers().filter(|it| !it.is_up());
        self.0 = down.map(|it| (it.id, *self.0.get(&it.id).unwrap_or(&view.now()))).collect();
    }

    pub fn listed(&self, is_librdkafka: bool, now: Instant) -> Vec<NodeId> {
        let recent = self.0.iter().filter(|(_, since)| is_librdkafka && now - **since < LISTED_FOR);
        recent.map(|(id, _)| *id).collect()
    }
}

/// Whether the software that a client names in ApiVersions is librdkafka, or one of its bindings.
pub fn is_librdkafka(software: &str) -> bool {
    software.contains("rdkafka") || software.starts_with("confluent-kafka")
}
