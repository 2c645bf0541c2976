//! Closes some producers' connections to a broker when their transaction coordinator has loaded there.
//!
//! A coordinator refuses a call on a connection that is older than its load, since that call may be
//! late. Some clients would report that as a failed commit, but replace a connection that was closed
//! beforehand without any error. No answer depends on which connections are closed here.

use std::collections::BTreeSet;

use crate::event::{ConnectionId, Effect};
use crate::outbox::Outbox;

/// Each such connection, with the partitions of `__transaction_state` whose coordinators it may call.
/// `None` stands for any, while the connection has not shown what it is for.
#[derive(Default)]
pub struct Callers(BTreeSet<(ConnectionId, Option<u32>)>);

impl Callers {
    pub fn note(&mut self, connection: ConnectionId, index: Option<u32>) {
        self.0.insert((connection, index));
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        let all = (connection, None)..=(connection, Some(u32::MAX));
        self.0.extract_if(all, |_| true).for_each(drop);
    }

    pub fn close(&mut self, out: &mut Outbox, loaded: u32) {
        let callers = self.0.extract_if(.., |(_, index)| index.is_none_or(|it| it == loaded));
        callers.for_each(|(connection, _)| out.push(Effect::Close(connection)));
    }
}
