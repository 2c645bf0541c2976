//! What the broker remembers of each client connection.

mod retriable_errors;

use std::net::IpAddr;
use std::time::Duration;

use hawser_access::User;
use hawser_model::{Instant, Map};

use self::retriable_errors::RetriableErrors;
pub use self::retriable_errors::Writer;
use crate::ConnectionId;
use crate::authorization::Caller;

/// A client whose connection is younger than this has only just chosen this broker, perhaps because
/// it can reach no other. It is not sent elsewhere.
const NEW_CONNECTION_AGE: Duration = Duration::from_secs(1);
const REDIRECT_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Connections {
    open: Map<ConnectionId, Connection>,
    /// When a request was last refused because a leader on this broker could not confirm that it
    /// leads.
    last_unconfirmed_leader: Option<Instant>,
}

pub struct Connection {
    pub client: IpAddr,
    pub caller: Caller,
    pub retriable_errors: RetriableErrors,
    since: Instant,
}

impl Connections {
    pub fn open(&mut self, id: ConnectionId, client: IpAddr, user: User, now: Instant) {
        let (caller, retriable_errors) = (Caller::new(user), RetriableErrors::default());
        self.open.insert(id, Connection { client, caller, retriable_errors, since: now });
    }

    pub fn close(&mut self, id: ConnectionId) {
        self.open.remove(&id);
    }

    pub fn get(&self, id: ConnectionId) -> Option<&Connection> {
        self.open.get(&id)
    }

    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.open.get_mut(&id)
    }

    pub fn note_unconfirmed_leader(&mut self, now: Instant) {
        self.last_unconfirmed_leader = Some(now);
    }

    /// Whether this broker may be giving the client outdated leaders, so that the client would do
    /// better to get its metadata from another broker.
    pub fn may_have_stale_leaders(&self, id: ConnectionId, now: Instant) -> bool {
        self.last_unconfirmed_leader.is_some_and(|at| now - at < REDIRECT_FOR)
            && self.get(id).is_some_and(|connection| now - connection.since > NEW_CONNECTION_AGE)
    }
}
