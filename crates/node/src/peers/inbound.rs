//! The receiving end of a link.
//!
//! # Invariant
//!
//! A message is delivered only if its sender meant it for this node of this cluster, whatever
//! addresses have been mixed up, and has given every proof that the configuration asks for. Until
//! then its connection is in a [`EvictionPool`], so unauthenticated callers can hold only a few
//! connections, and only briefly.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::BytesMut;
use hawser_model::{FeatureLevel, NodeId};
use hawser_protocol::batch::Packer;
use hawser_protocol::peer::admin::Request;
use hawser_protocol::peer::control::FromBroker;
use hawser_protocol::peer::{BadFrame, Channel, Hello, Message};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::time::timeout;

use super::greeting::{agree_on_level, put_back, read_hello};
use super::{Peers, Stream, tunnel};
use crate::eviction_pool::EvictionPool;
use crate::socket::{self, Socket};
use crate::{open_files, tls};

const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
const CHUNK_BYTES: usize = 64 << 10;
/// A larger control message is not decoded on the thread that sends the heartbeats.
const COSTLY_BYTES: usize = 1 << 20;
/// The most memory that is allocated up front for a frame, whose length no checksum has verified
/// yet.
const TRUSTED_BYTES: usize = 16 << 20;
/// How many admin requests of over [`CHUNK_BYTES`] may wait for one step of the controller, however
/// many brokers send them. The others are dropped, and their brokers send them again.
const MOST_LARGE_ASKS: u64 = 4;

struct Link {
    hello: Hello,
    stream: Box<dyn Stream>,
    unread: BytesMut,
}

impl Peers {
    pub async fn accept(self: Arc<Self>, listener: TcpListener) {
        let eviction_pool = Arc::new(EvictionPool::default());
        loop {
            let (stream, from) = socket::accept(&listener, &eviction_pool).await;
            let pool = Arc::clone(&eviction_pool);
            let make_room = async move { pool.make_room(open_files::for_side_port()).await };
            match &self.tls {
                // If callers came in faster than they are answered, each would evict one that waits.
                Some(tls) => tls.behind_peers(make_room).await,
                None => make_room.await,
            }
            let (pool_entry, eviction) = eviction_pool.enter(from.ip().to_canonical());
            let greeting = Arc::clone(&self).greet(stream, from);
            tokio::spawn(async move {
                eviction.or(greeting).await;
                drop(pool_entry);
            });
        }
    }

    async fn greet(self: Arc<Self>, stream: Socket, from: SocketAddr) {
        match timeout(HELLO_TIMEOUT, self.open(stream, from)).await {
            Ok(Ok(Some(link))) => {
                let node = link.hello.node;
                Arc::clone(&self).spawn(link.hello.channel, async move {
                    let Err(error) = self.receive(link).await;
                    if error.is::<BadFrame>() {
                        tracing::warn!(%node, "dropping a link: {error}");
                    }
                });
            }
            Ok(Err(error)) if !is_plain_disconnection(&error) => {
                self.metrics.peer_links_refused.inc();
                if self.refusals.allows() {
                    tracing::warn!(%from, "refusing a link: {error:#}");
                }
            }
            Ok(Ok(None) | Err(_)) | Err(_) => {}
        }
    }

    /// `None` if the connection was only a probe, or a tunnel to another node.
    async fn open(&self, socket: Socket, from: SocketAddr) -> Result<Option<Link>> {
        let (mut link, mut level) = self.authenticate(Box::new(socket), from).await?;
        if let Some(to) = link.hello.tunnel_to {
            let inner = put_back(&link.unread, link.stream);
            if to != self.id {
                // A node that is out of reach from here too is no reason to warn of the caller.
                drop(self.relay(inner, to, link.hello.channel).await);
                return Ok(None);
            }
            (link, level) = self.authenticate(inner, from).await?;
            ensure!(link.hello.tunnel_to.is_none(), "it asks for a tunnel within a tunnel");
        }
        if link.hello.is_probe {
            self.answer_probe(&link.hello, level, &mut link.stream).await;
            return Ok(None);
        }
        self.admit(&link.hello, level, &mut link.stream).await?;
        Ok(Some(link))
    }

    /// Passes a [tunnel] on.
    async fn relay(&self, mut caller: Box<dyn Stream>, to: NodeId, channel: Channel) -> Result<()> {
        let address = self.address_of(to).context("the node is unknown")?;
        let (mut onward, level) = self.dial(to, &address, tunnel::CONNECT_TIMEOUT).await?;
        self.extend_tunnel((&mut onward, level), to, to, channel).await?;
        self.spawn(channel, async move {
            let (one, other) = (&mut caller, &mut onward);
            _ = tokio::io::copy_bidirectional_with_sizes(one, other, CHUNK_BYTES, CHUNK_BYTES)
                .await;
        });
        Ok(())
    }

    async fn authenticate(
        &self,
        stream: Box<dyn Stream>,
        from: SocketAddr,
    ) -> Result<(Link, FeatureLevel)> {
        let (certificate, mut stream) =
            self.protect_answer(stream, from.ip().to_canonical()).await?;
        let level = agree_on_level(&mut stream).await?;
        let mut unread = BytesMut::new();
        let hello = read_hello(&mut stream, &mut unread).await?;
        self.check_parties(&hello)?;
        certificate.map_or(Ok(()), |certificate| self.check_name(&hello, &certificate))?;
        Ok((Link { hello, stream, unread }, level))
    }

    /// Checks that the certificate names the host of the node that the caller claims to be. So a
    /// certificate that is valid for a broker's host cannot vote in a controller's name.
    fn check_name(&self, Hello { node, address, .. }: &Hello, certificate: &[u8]) -> Result<()> {
        let listed = self.known.lock().get(node).map(|peer| peer.address.borrow().host.clone());
        let host = listed.filter(|_| self.is_controller(*node)).unwrap_or(address.host.clone());
        ensure!(
            tls::names_host(certificate, &host),
            "node {node}'s certificate does not name {host}"
        );
        Ok(())
    }

    fn check_parties(&self, Hello { cluster, node, to, .. }: &Hello) -> Result<()> {
        ensure!(*cluster == self.cluster, "node {node} is of the cluster {cluster:?}, not of ours");
        ensure!(*to == self.id, "node {node} expects node {to} at this address");
        ensure!(*node != self.id, "another node has this node's id");
        Ok(())
    }

    async fn receive(&self, Link { hello, mut stream, mut unread }: Link) -> Result<Infallible> {
        let mut packer = Packer::default();
        loop {
            let mut frame = next_frame(&mut stream, &mut unread).await?;
            let memory_bytes = frame.len().max(CHUNK_BYTES);
            self.metrics.peer_received_bytes.inc_by(frame.len() as u64);
            let is_costly = hello.channel == Channel::Control && frame.len() > COSTLY_BYTES;
            let mut decode = move || Message::split(&mut frame);
            let decoded = match is_costly {
                true => self.threads.helpers.spawn_blocking(decode).await?,
                false => decode(),
            };
            let mut message = decoded?.expect("the frame is whole");
            self.hasten_for(&message);
            if hello.channel == Channel::Live {
                message.unshare(memory_bytes, &mut packer);
            }
            // If the sender is alive, it reconnects and goes through admission again.
            ensure!(self.is_heard(&hello), "its node has moved, or has another process now");
            let is_shed = memory_bytes > CHUNK_BYTES
                && is_clients_ask(&message)
                && self.large_asks.fetch_add(1, Ordering::Relaxed) >= MOST_LARGE_ASKS;
            if !is_shed {
                self.roles.deliver(hello.node, message);
            }
        }
    }
}

fn is_clients_ask(message: &Message) -> bool {
    matches!(message, Message::ToController(FromBroker::Ask { request, .. })
        if !matches!(request, Request::AdvanceLogStarts(_) | Request::Tier(_)))
}

/// A large frame is read straight into memory of its own.
async fn next_frame(stream: &mut impl Stream, unread: &mut BytesMut) -> Result<BytesMut> {
    let size = loop {
        match Message::frame_size(unread)? {
            Some(size) if size <= unread.len() => return Ok(unread.split_to(size)),
            Some(size) if size > CHUNK_BYTES => break size,
            _ => socket::read_more(stream, unread, CHUNK_BYTES).await?,
        }
    };
    let mut frame = BytesMut::with_capacity(size.min(TRUSTED_BYTES));
    frame.extend_from_slice(&std::mem::take(unread));
    while frame.len() < size {
        let mut rest = (&mut *stream).take((size - frame.len()) as u64);
        if rest.read_buf(&mut frame).await? == 0 {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
    }
    Ok(frame)
}

fn is_plain_disconnection(error: &anyhow::Error) -> bool {
    error
        .downcast_ref::<io::Error>()
        .is_some_and(|error| error.kind() != io::ErrorKind::InvalidData)
}
