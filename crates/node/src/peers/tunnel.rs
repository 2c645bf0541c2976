//! Opens a control link through a controller, if no direct connection can be made.
//!
//! The active controller routes replication around a link that is cut between two brokers. It cannot route
//! around its own links.
//!
//! # Invariant
//!
//! The third node, the *relay*, only copies bytes, and only between nodes that have greeted it. The two ends give
//! each other every proof that they would on a direct connection. Nothing that happens to a tunnel
//! counts as evidence that its peer's process has ended. No tunnel joins two controllers, since a voter
//! that is heard only through another would count twice toward a working majority.

use std::io;
use std::time::Duration;

use hawser_model::metadata::Address;
use hawser_model::{FeatureLevel, NodeId};
use hawser_protocol::peer::{Channel, Hello};
use tokio::time::Instant;

use super::greeting::say;
use super::{Peer, Peers, Stream};

/// A shorter cut is left to failovers, which cost no third node anything.
const USED_AFTER: Duration = Duration::from_secs(10);
/// Between a link's tries of a tunnel, and between the checks of one that is open.
pub const INTERVAL: Duration = Duration::from_secs(2);
pub const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

/// One link's tries.
#[derive(Default)]
pub struct Tries {
    last: Option<Instant>,
    count: usize,
}

/// Has a link listed as in a tunnel, until it is dropped.
pub struct Listed<'a> {
    peers: &'a Peers,
    to: NodeId,
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let mut tunnelled = self.peers.tunnelled.lock();
        if let Some(slot) = tunnelled.iter().position(|&it| it == self.to) {
            tunnelled.swap_remove(slot);
        }
    }
}

impl Peers {
    /// The nodes that this one reaches only through a third, once for each link.
    pub fn tunnels(&self) -> Vec<NodeId> {
        self.tunnelled.lock().clone()
    }

    pub(super) fn list_tunnel(&self, to: NodeId) -> Listed<'_> {
        self.tunnelled.lock().push(to);
        Listed { peers: self, to }
    }

    /// The node to try next, if a try is due. They take turns, since any may lack the onward link.
    pub(super) fn next_relay(
        &self,
        to: NodeId,
        channel: Channel,
        tries: &mut Tries,
    ) -> Option<(NodeId, Address)> {
        if channel != Channel::Control || tries.last.is_some_and(|it| it.elapsed() < INTERVAL) {
            return None;
        }
        let (controllers, known) = (self.controllers(), self.known.lock());
        if self.roles.controller.is_some() && controllers.contains(&to) {
            return None;
        }
        *tries = Tries { last: Some(Instant::now()), count: tries.count + 1 };
        known.get(&to)?.blocked_since.filter(|it| it.elapsed() >= USED_AFTER)?;
        let may_relay = |id: &NodeId| controllers.contains(id) && ![to, self.id].contains(id);
        let relays = Vec::from_iter(known.iter().filter(|(id, _)| may_relay(id)));
        let (&id, relay) = relays[tries.count.checked_rem(relays.len())?];
        Some((id, relay.address.borrow().clone()))
    }

    /// Notes how an attempt to connect has ended. A refusal shows that nothing blocks the way.
    pub(super) fn note_attempt(&self, to: NodeId, error: Option<&io::Error>) {
        let is_blocked = error.is_some_and(|it| it.kind() != io::ErrorKind::ConnectionRefused);
        if let Some(Peer { blocked_since, .. }) = self.known.lock().get_mut(&to) {
            *blocked_since = is_blocked.then(|| blocked_since.unwrap_or_else(Instant::now));
        }
    }

    /// Makes a new connection to `next` a part of a tunnel to `to`.
    pub(super) async fn extend_tunnel(
        &self,
        (stream, level): (&mut impl Stream, FeatureLevel),
        next: NodeId,
        to: NodeId,
        channel: Channel,
    ) -> io::Result<()> {
        if level < Hello::TUNNELS_FROM {
            return Err(io::ErrorKind::Unsupported.into());
        }
        say(stream, &Hello { tunnel_to: Some(to), ..self.hello(next, channel) }, level).await
    }
}
