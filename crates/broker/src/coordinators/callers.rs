//! Closes the connections of producers that never repeat a call, when their coordinator leaves.
//!
//! A transaction coordinator that returns to this broker must refuse a call on a connection of its
//! earlier time here, since that call may be late. KafkaJS would report the refusal as a failed
//! commit. But it replaces a connection that was closed beforehand without any error.

use std::collections::BTreeSet;

use crate::event::{ConnectionId, Effect};
use crate::outbox::Outbox;

/// Each such connection, with the partitions of `__transaction_state` whose coordinators it has called.
#[derive(Default)]
pub struct Callers(BTreeSet<(ConnectionId, u32)>);

impl Callers {
    pub fn note(&mut self, connection: ConnectionId, index: u32) {
        self.0.insert((connection, index));
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.0.extract_if((connection, 0)..=(connection, u32::MAX), |_| true).for_each(drop);
    }

    /// The coordinators of these partitions have left.
    pub fn close(&mut self, out: &mut Outbox, left: &[u32]) {
        if !left.is_empty() {
            let callers = self.0.extract_if(.., |(_, index)| left.contains(index));
            callers.for_each(|(connection, _)| out.push(Effect::Close(connection)));
        }
    }
}
