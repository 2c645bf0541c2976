//! Measures how far away the other brokers are, by TCP's own timing of the replication connections.
//!
//! # Invariant
//!
//! The time that messages wait to be sent is no part of it. So it grows with the load only by the
//! queues of the network itself.

use std::time::Duration;

use hawser_model::{Map, NodeId};
use parking_lot::Mutex;

use crate::socket::{Presence, Socket};

/// Brokers that replicate with each other send a ping well within this time.
const IN_USE_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Distance(Mutex<Map<NodeId, Presence>>);

impl Distance {
    /// How often it is worth measuring, since that takes a system call for each peer.
    pub const INTERVAL: Duration = Duration::from_millis(200);

    pub fn watch(&self, peer: NodeId, socket: &Socket) {
        self.0.lock().insert(peer, Presence::of(socket));
    }

    /// The median over the connections in use. Of two it is the longer, since a commit waits for both.
    pub fn round_trip(&self) -> Duration {
        let mut times =
            Vec::from_iter(self.0.lock().values().filter_map(|it| it.round_trip(IN_USE_WITHIN)));
        times.sort_unstable();
        times.get(times.len() / 2).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_an_open_connection_has_a_round_trip() {
        let (distance, (_peer, socket)) = (Distance::default(), crate::socket::connection().await);
        distance.watch(NodeId::new(2), &socket);
        assert!(Presence::of(&socket).round_trip(Duration::MAX).is_some_and(|it| !it.is_zero()));
        assert_eq!(Presence::of(&socket).round_trip(Duration::ZERO), None);

        drop(socket);
        assert_eq!(distance.round_trip(), Duration::ZERO);
    }
}
