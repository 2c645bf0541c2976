//! The sending end of a link.
//!
//! # Invariant
//!
//! A peer is reported down only on evidence: a connection to it broke, and a new one was refused. A
//! peer that is merely silent is left to the state machines' timeouts. A link never waits out TCP's
//! own long back-offs, so it is back soon after a network partition heals.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use hawser_model::metadata::Address;
use hawser_model::{FeatureLevel, NodeId};
use hawser_protocol::peer::control::FromController;
use hawser_protocol::peer::{Channel, Message};
use prometheus_client::metrics::counter::Counter;
use socket2::SockRef;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::greeting::{agree_on_level, read_hello};
use super::pacing::{self, Pacing};
use super::protection::Protection;
use super::spares::{Losses, keeps_a_session};
use super::tunnel::{self, Tries};
use super::unsent::Unsent;
use super::{Peers, Stream};
use crate::mailbox::Mailbox;
use crate::socket::Socket;

/// A connection is given up when what it sent has gone unacknowledged for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeouts of successive attempts to connect, used in a cycle. Most are short, to notice soon
/// that a network partition has healed. One is long, for a distant peer.
const CONNECT_TIMEOUTS_MS: [u64; 4] = [1000, 300, 300, 300];
/// The pause after each failure in a row.
const BACKOFFS_MS: [u64; 6] = [0, 2, 10, 25, 50, 100];
/// A connection that lasted this long resets the count of failures.
const SETTLED: Duration = Duration::from_secs(1);
/// A peer that has this many bytes waiting for it is taken to be stuck, and its connection is
/// dropped.
const MAX_UNSENT_BYTES: usize = 256 << 20;

pub struct Link {
    peers: Arc<Peers>,
    to: NodeId,
    channel: Channel,
    address: watch::Receiver<Address>,
    outbox: Mailbox<Message>,
    /// Taken from the outbox, and not encoded yet.
    batch: Vec<Message>,
    sent_bytes: Counter,
    failures: usize,
    /// Whether a connection to the peer has succeeded since the peer was last reported down.
    was_up: bool,
    tunnels: Tries,
}

struct Connection {
    stream: Box<dyn Stream>,
    level: FeatureLevel,
    /// Only backfill is paced.
    pacing: Option<Pacing>,
    /// Only on control connections to and from controllers.
    losses: Option<Losses>,
}

impl Link {
    /// Starts a link, and returns the mailbox for the messages that it is to send.
    pub fn start(
        peers: &Arc<Peers>,
        to: NodeId,
        channel: Channel,
        address: watch::Receiver<Address>,
    ) -> Mailbox<Message> {
        let link = Self {
            peers: Arc::clone(peers),
            to,
            channel,
            address,
            outbox: Mailbox::new(),
            batch: Vec::new(),
            sent_bytes: peers.metrics.traffic.bytes_sent_to(to),
            failures: 0,
            was_up: false,
            tunnels: Tries::default(),
        };
        let outbox = link.outbox.clone();
        peers.spawn_sender(to, channel, link.run());
        outbox
    }

    async fn run(mut self) {
        loop {
            // After a connection breaks we reconnect at once, even with nothing to send, to learn
            // whether the peer is dead.
            if !self.was_up || self.failures >= BACKOFFS_MS.len() {
                self.outbox.receive(&mut self.batch).await;
            }
            let address = self.address.borrow_and_update().clone();
            match self.connect(&address).await {
                Ok(connection) => self.run_connection(connection).await,
                Err(error) => {
                    self.note_unreachable(address.clone(), &error);
                    self.try_tunnel(&address).await;
                }
            }
            self.batch.clear();
            self.outbox.receive_now(&mut self.batch);
            self.batch = Vec::new();
            let backoff_ms = BACKOFFS_MS[self.failures.min(BACKOFFS_MS.len() - 1)];
            self.failures += 1;
            sleep(Duration::from_millis(backoff_ms)).await;
        }
    }

    async fn connect(&self, address: &Address) -> io::Result<Connection> {
        let limit_ms = CONNECT_TIMEOUTS_MS[self.failures % CONNECT_TIMEOUTS_MS.len()];
        self.peers.call(self.to, address, Duration::from_millis(limit_ms), self.channel).await
    }

    fn note_unreachable(&mut self, address: Address, error: &io::Error) {
        let node = self.to;
        if self.was_up && error.kind() == io::ErrorKind::ConnectionRefused {
            self.was_up = false;
            self.peers.report_down(node, address);
            if self.peers.note_reach(node, false) {
                tracing::info!("node {node}'s process has ended");
            }
        } else if self.failures == BACKOFFS_MS.len() && self.peers.note_reach(node, false) {
            tracing::info!("cannot reach node {node} at {address}: {error}");
        }
    }

    async fn run_connection(&mut self, connection: Connection) {
        self.was_up = true;
        if self.peers.note_reach(self.to, true) {
            tracing::info!("node {} can be reached again", self.to);
        }
        let connected_at = Instant::now();
        let Err(error) = self.carry(connection).await;
        self.peers.metrics.peer_links_broken.inc();
        tracing::debug!(node = %self.to, channel = ?self.channel, %error, "a link broke");
        if connected_at.elapsed() >= SETTLED {
            self.failures = 0;
        }
    }

    async fn try_tunnel(&mut self, address: &Address) {
        let (peers, node, channel) = (Arc::clone(&self.peers), self.to, self.channel);
        let Some(relay) = peers.next_relay(node, channel, &mut self.tunnels) else { return };
        let Ok(tunnel) = peers.call_through(&relay, node, address, channel).await else { return };
        tracing::warn!(
            ?channel,
            "connections to node {node} at {address} are blocked; going through node {}",
            relay.0
        );
        let _listed = peers.list_tunnel(node);
        tokio::select! {
            Err(_) = self.carry(tunnel) => drop(peers.metrics.peer_links_broken.inc()),
            () = peers.outlive_tunnel(relay.0, node) => {}
        }
    }

    async fn carry(
        &mut self,
        Connection { stream, level, mut pacing, mut losses }: Connection,
    ) -> io::Result<Infallible> {
        let (mut input, mut output) = tokio::io::split(stream);
        let mut unsent = Unsent::starting_with(&self.peers.hello(self.to, self.channel), level);
        loop {
            if unsent.backlog() > MAX_UNSENT_BYTES {
                return Err(io::Error::other("the peer is not reading"));
            }
            self.peers.metrics.peer_sent_messages.inc_by(self.batch.len() as u64);
            for message in self.batch.drain(..) {
                pacing.iter_mut().for_each(|it| it.note(&message));
                if keeps_a_session(&message) && losses.as_mut().is_some_and(Losses::have_grown) {
                    self.peers.note_lost_packet(self.to);
                }
                let mut shared = None;
                if matches!(message, Message::ToBroker(FromController::Snapshot(_))) {
                    // The answer that precedes it tells the broker what it is waiting for.
                    unsent.write(&mut output).await?;
                    let (peers, message) = (Arc::clone(&self.peers), message.clone());
                    let encode = move || peers.snapshots.frame_of(&message, level);
                    shared = self.peers.threads.helpers.spawn_blocking(encode).await?;
                }
                let shared = shared.or_else(|| self.peers.broadcasts.frame_of(&message, level));
                let before = unsent.remaining();
                unsent.push(message, shared);
                let bytes = (unsent.remaining() - before) as u64;
                self.peers.metrics.peer_sent_bytes.inc_by(bytes);
                self.sent_bytes.inc_by(bytes);
            }
            tokio::select! {
                biased;
                Err(error) = Pacing::run(pacing.as_mut()) => return Err(error),
                Err(error) = unsent.write(&mut output) => return Err(error),
                () = self.outbox.receive(&mut self.batch) => {}
                // The peer sends nothing on this connection except a refusal of our node id, so
                // this read returns only when the link is over.
                first = input.read_u8() => {
                    let mut unread = BytesMut::from(&[first?][..]);
                    let holder = timeout(SILENCE_TIMEOUT, read_hello(&mut input, &mut unread)).await?;
                    self.peers.take_refusal(self.to, &holder.map_err(io::Error::other)?);
                    return Err(io::Error::other("another process has this node's id"));
                }
                _ = self.address.changed() => return Err(io::Error::other("the peer has moved")),
            }
        }
    }
}

impl Peers {
    /// Connects within `limit`, exchanges whatever proofs the configuration asks for, and agrees
    /// on a feature level.
    pub(super) async fn dial(
        &self,
        to: NodeId,
        address: &Address,
        limit: Duration,
    ) -> io::Result<(Box<dyn Stream>, FeatureLevel)> {
        self.call(to, address, limit, Channel::Control).await.map(|it| (it.stream, it.level))
    }

    async fn call(
        &self,
        to: NodeId,
        address: &Address,
        limit: Duration,
        channel: Channel,
    ) -> io::Result<Connection> {
        let is_paced = channel == Channel::Bulk;
        let has_heartbeats = channel == Channel::Control
            && (self.roles.controller.is_some() || self.is_controller(to));
        let mut first_error = None;
        for protection in self.protections() {
            let stream = self.reach(address, limit, is_paced).await;
            self.note_attempt(to, stream.as_ref().err());
            let stream = stream?;
            let pacing = is_paced.then(|| Pacing::of(&stream)).transpose()?;
            let losses = has_heartbeats.then(|| Losses::of(&stream)).transpose()?;
            let socket = Socket::new(stream);
            if channel == Channel::Live {
                self.distance.watch(to, &socket);
            }
            match self.introduce(Box::new(socket), to, address, protection).await {
                Err(error) => first_error = first_error.or(Some(error)),
                Ok((stream, level)) => return Ok(Connection { stream, level, pacing, losses }),
            }
        }
        Err(first_error.expect("what is configured is always tried"))
    }

    async fn call_through(
        &self,
        (relay, at): &(NodeId, Address),
        to: NodeId,
        address: &Address,
        channel: Channel,
    ) -> io::Result<Connection> {
        for protection in self.protections() {
            let mut outer = self.call(*relay, at, tunnel::CONNECT_TIMEOUT, channel).await?;
            self.extend_tunnel((&mut outer.stream, outer.level), *relay, to, channel).await?;
            if let Ok((stream, level)) = self.introduce(outer.stream, to, address, protection).await
            {
                return Ok(Connection { stream, level, ..outer });
            }
        }
        Err(io::ErrorKind::HostUnreachable.into())
    }

    /// Returns once a tunnel should be given up. A paused relay's kernel would go on taking bytes.
    async fn outlive_tunnel(&self, relay: NodeId, to: NodeId) {
        loop {
            sleep(tunnel::INTERVAL).await;
            let Some((near, far)) = self.address_of(relay).zip(self.address_of(to)) else { return };
            if self.dial(to, &far, tunnel::CONNECT_TIMEOUT).await.is_ok()
                || self.dial(relay, &near, tunnel::INTERVAL).await.is_err()
            {
                return;
            }
        }
    }

    async fn introduce(
        &self,
        stream: Box<dyn Stream>,
        to: NodeId,
        address: &Address,
        protection: Protection,
    ) -> io::Result<(Box<dyn Stream>, FeatureLevel)> {
        let mut stream = self.protect_call(stream, (to, &address.host), protection).await?;
        let level = timeout(SILENCE_TIMEOUT, agree_on_level(&mut stream)).await??;
        Ok((stream, level))
    }

    async fn reach(
        &self,
        Address { host, port }: &Address,
        limit: Duration,
        is_paced: bool,
    ) -> io::Result<TcpStream> {
        let connecting = async {
            let found = self.names.addresses(host, *port).await?;
            if is_paced {
                pacing::connect(&found).await
            } else {
                TcpStream::connect(&found[..]).await
            }
        };
        let stream = timeout(limit, connecting).await??;
        if stream.local_addr()? == stream.peer_addr()? {
            // We have connected to ourselves: the kernel picked the dead peer's port as our local
            // port.
            SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_user_timeout(Some(SILENCE_TIMEOUT))?;
        Ok(stream)
    }
}
