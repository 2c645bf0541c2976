//! Paces a connection that keeps adding producers to partitions.
//!
//! # Invariant
//!
//! A connection adds at most `share` pairs of producer and partition at once, and then a thousand a
//! second. A stock client has one producer on a connection, so it adds one pair for each partition.
//! Nothing that one connection does counts against another.

use std::time::Duration;

use hawser_model::{Instant, Map};

use crate::event::ConnectionId;

/// How long a connection takes to earn one more pair.
const EARNED_IN: Duration = Duration::from_millis(1);

/// How long a refusal is held back. Refusals are remembered too, so they must not come at full speed.
pub const REFUSAL_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Newcomers {
    /// For each open connection, when it will have earned back all the pairs that it has added.
    earned_at: Map<ConnectionId, Instant>,
}

impl Newcomers {
    pub fn connect(&mut self, connection: ConnectionId) {
        self.earned_at.insert(connection, Instant::default());
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.earned_at.remove(&connection);
    }

    /// Counts one more pair, unless the connection has used up its share.
    pub fn admit(&mut self, connection: ConnectionId, share: u32, now: Instant) -> bool {
        let Some(earned_at) = self.earned_at.get_mut(&connection) else { return true };
        let has_room = *earned_at < now + EARNED_IN * share;
        if has_room {
            *earned_at = now.max(*earned_at) + EARNED_IN;
        }
        has_room
    }
}
