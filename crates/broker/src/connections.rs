//! What the broker remembers of each client connection.

mod setbacks;

use std::net::IpAddr;
use std::time::Duration;

use hawser_access::User;
use hawser_model::{Instant, Map};

use self::setbacks::Setbacks;
use crate::ConnectionId;
use crate::authorization::Caller;

/// A connection this young has only just chosen this broker, perhaps for want of any other.
const NEWCOMER: Duration = Duration::from_secs(1);
const DOUBT_LASTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Connections {
    open: Map<ConnectionId, Connection>,
    /// When a client was last turned away because a leader here could not be sure of itself.
    last_doubt: Option<Instant>,
}

pub struct Connection {
    pub client: IpAddr,
    pub caller: Caller,
    pub setbacks: Setbacks,
    since: Instant,
}

impl Connections {
    pub fn open(&mut self, id: ConnectionId, client: IpAddr, user: User, now: Instant) {
        let (caller, setbacks) = (Caller::new(user), Setbacks::default());
        self.open.insert(id, Connection { client, caller, setbacks, since: now });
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

    pub fn doubted(&mut self, now: Instant) {
        self.last_doubt = Some(now);
    }

    /// Whether a client might do better to ask another broker who leads.
    pub fn might_be_misled(&self, id: ConnectionId, now: Instant) -> bool {
        self.last_doubt.is_some_and(|at| now - at < DOUBT_LASTS)
            && self.get(id).is_some_and(|connection| now - connection.since > NEWCOMER)
    }
}
