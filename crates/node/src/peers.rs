//! Links to other nodes.
//!
//! # Invariant
//!
//! Sending never waits. Each link carries one channel one way, is made when it is first needed,
//! and drops what it cannot deliver. Each channel has its own thread, so that control messages
//! wait behind no data, either in a socket or for a processor.

mod distance;
mod greeting;
mod identity;
mod inbound;
mod names;
mod outbound;
mod pacing;
mod proof;
mod protection;
mod spares;
mod tunnel;
mod unsent;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use hawser_access::NodeSecret;
use hawser_model::metadata::{Address, Controller};
use hawser_model::{Map, NodeId, Nonce};
use hawser_protocol::peer::control::FromController;
use hawser_protocol::peer::{Channel, Hello, Message, status_query};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

pub use self::distance::Distance;
use self::names::Names;
use self::outbound::Link;
use self::protection::Protection;
use self::spares::Spares;
use self::unsent::Broadcasts;
use crate::config::Config;
use crate::io_threads::{IoThreads, Served};
use crate::log::LogThrottle;
use crate::login_throttle::LoginThrottle;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::tls::Tls;

/// In heartbeats: about 2 s.
const REDIAL_EVERY: u64 = 20;

/// The mailboxes of the roles that this node has.
#[derive(Clone)]
pub struct Roles {
    pub broker: Option<Mailbox<hawser_broker::Event>>,
    pub controller: Option<Mailbox<hawser_controller::Event>>,
    pub status_query: Mailbox<(NodeId, status_query::Message)>,
    /// On a node without a broker, the active controller's last answer.
    pub answer: watch::Sender<Option<FromController>>,
}

/// Where each channel's links run.
pub struct Threads {
    pub control: Handle,
    /// A controller's links to brokers. They carry metadata, which must not hold up the quorum.
    pub metadata: Handle,
    pub live: Arc<IoThreads>,
    pub bulk: Handle,
    /// Keeps `bulk` from giving way to other threads for a while.
    pub bulk_haste: Arc<Notify>,
    /// A pool for looking up host names, and for encoding and decoding the whole metadata.
    pub helpers: Handle,
}

pub struct Peers {
    pub distance: Distance,
    cluster: String,
    id: NodeId,
    boot: Nonce,
    address: Address,
    /// The controllers in the configuration. Their addresses come from there alone.
    configured: Vec<NodeId>,
    /// Those in the metadata, once there is any. No link's word changes their addresses.
    controllers: Mutex<Vec<NodeId>>,
    roles: Roles,
    names: Names,
    threads: Threads,
    tls: Option<Arc<Tls>>,
    secret: Option<NodeSecret>,
    guesses: LoginThrottle,
    /// What a link may do without, although it is configured.
    optional: Protection,
    metrics: Arc<Metrics>,
    broadcasts: Broadcasts,
    /// Apart from the changes, since it is locked for as long as one takes to encode.
    snapshots: Broadcasts,
    refusals: LogThrottle,
    known: Mutex<Map<NodeId, Peer>>,
    /// The far end of each link that is in a tunnel.
    tunnelled: Mutex<Vec<NodeId>>,
    live_links_started: AtomicU64,
    reports_of_reach: AtomicU64,
    /// How many large admin requests have come for the controller since it began its last step.
    large_asks: AtomicU64,
    /// Why this process must exit, once it is known that another process has the same node id.
    refusal: watch::Sender<Option<String>>,
}

/// A link's connection, with or without TLS.
trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

struct Peer {
    address: watch::Sender<Address>,
    /// Whether only a link's own word gives this address.
    is_address_claimed: bool,
    /// The boot nonce of the one process whose messages are delivered, once it has been admitted at
    /// this address.
    boot: Option<Nonce>,
    links: Map<Channel, Mailbox<Message>>,
    spares: Spares,
    /// Whether the peer was reachable, as last reported in the log.
    is_in_reach: bool,
    /// Since when no attempt to connect has had an answer.
    blocked_since: Option<Instant>,
}

impl Peers {
    pub fn new(
        config: &Config,
        roles: Roles,
        threads: Threads,
        tls: Option<Arc<Tls>>,
        secret: Option<NodeSecret>,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        let known = config.controllers.iter().map(|voter| (voter.id, Peer::at(&voter.address)));
        Arc::new(Self {
            distance: Distance::default(),
            cluster: config.cluster.clone(),
            id: config.id,
            boot: Nonce::new(rand::random()),
            address: config.advertised_peer().clone(),
            configured: config.voters(),
            controllers: Mutex::new(config.voters()),
            roles,
            names: Names::new(threads.helpers.clone()),
            threads,
            tls: tls.filter(|tls| tls.covers_peers()),
            secret,
            guesses: LoginThrottle::default(),
            optional: Protection {
                tls: config.tls.peer_ca_optional,
                secret: config.security.node_secret_optional,
            },
            metrics,
            broadcasts: Broadcasts::default(),
            snapshots: Broadcasts::default(),
            refusals: LogThrottle::default(),
            known: Mutex::new(known.collect()),
            tunnelled: Mutex::default(),
            live_links_started: AtomicU64::new(0),
            reports_of_reach: AtomicU64::new(0),
            large_asks: AtomicU64::new(0),
            refusal: watch::Sender::default(),
        })
    }

    /// The controller has emptied its mailbox, so there is room for large admin requests again.
    pub fn note_controller_step(&self) {
        self.large_asks.store(0, Ordering::Relaxed);
    }

    /// A peer has answered one of our links with the [`Hello`] of another process that has our id.
    fn take_refusal(&self, from: NodeId, Hello { node, address, .. }: &Hello) {
        // A broker may have been given a wrong address for one of several controllers.
        if self.is_controller(from) || self.controllers() == [self.id] {
            self.refusal.send_replace(Some(format!(
                "another process is running as node {node} at {address}, and node {from} can reach \
                 it; give this one another id, or stop the other first"
            )));
        }
    }

    pub fn answers(&self) -> watch::Receiver<Option<FromController>> {
        self.roles.answer.subscribe()
    }

    pub fn controllers(&self) -> Vec<NodeId> {
        self.controllers.lock().clone()
    }

    /// With the address that was tried. An idle link gives up, so those whose machines answer are called
    /// again now and then.
    pub fn unreached_controllers(self: &Arc<Self>) -> Vec<(NodeId, Address)> {
        let is_due =
            self.reports_of_reach.fetch_add(1, Ordering::Relaxed).is_multiple_of(REDIAL_EVERY);
        let unreached = |id| {
            let known = self.known.lock();
            let peer = known.get(&id).filter(|it| !it.is_in_reach)?;
            let (address, answers) = (peer.address.borrow().clone(), peer.blocked_since.is_none());
            drop(known);
            if is_due && answers {
                self.send(id, Message::Ping);
            }
            Some((id, address))
        };
        self.controllers().into_iter().filter_map(unreached).collect()
    }

    pub fn set_controllers(&self, controllers: &[Controller]) {
        *self.controllers.lock() = controllers.iter().map(|controller| controller.id).collect();
        for controller in controllers.iter().filter(|it| !self.configured.contains(&it.id)) {
            self.set_address(controller.id, &controller.peer, false);
        }
    }

    fn is_controller(&self, node: NodeId) -> bool {
        self.configured.contains(&node) || self.controllers.lock().contains(&node)
    }

    pub fn locate(&self, node: NodeId, address: &Address) {
        if !self.is_controller(node) {
            self.set_address(node, address, false);
        }
    }

    fn address_of(&self, node: NodeId) -> Option<Address> {
        self.known.lock().get(&node).map(|peer| peer.address.borrow().clone())
    }

    fn set_address(&self, node: NodeId, address: &Address, is_claimed: bool) {
        let mut known = self.known.lock();
        let peer = known.entry(node).or_insert_with(|| Peer::at(address));
        peer.is_address_claimed &= is_claimed;
        if *peer.address.borrow() != *address {
            tracing::info!(%node, %address, "a peer has a new address");
            peer.address.send_replace(address.clone());
            (peer.boot, peer.is_address_claimed) = (None, is_claimed);
        }
    }

    /// Sends a message without waiting. If the node's address is unknown the message is lost, as
    /// any message may be.
    pub fn send(self: &Arc<Self>, to: NodeId, message: Message) {
        if to == self.id {
            return self.roles.deliver(to, message);
        }
        let channel = message.channel();
        self.hasten_for(&message);
        if let Some(Peer { address, links, spares, .. }) = self.known.lock().get_mut(&to) {
            let start = || Link::start(self, to, channel, address.subscribe());
            spares.repeat(&message, start);
            links.entry(channel).or_insert_with(start).send(message);
        }
    }

    /// Writes may be refused until a repair has ended, so only a move's chunks give way.
    fn hasten_for(&self, message: &Message) {
        if matches!(message, Message::RangeReply(reply) if reply.is_repair) {
            self.threads.bulk_haste.notify_one();
        }
    }

    fn note_lost_packet(&self, node: NodeId) {
        self.known.lock().get_mut(&node).into_iter().for_each(|it| it.spares.note_loss());
    }

    fn report_down(&self, node: NodeId, address: Address) {
        if let Some(controller) = &self.roles.controller {
            controller.send(match self.is_controller(node) {
                true => hawser_controller::Event::PeerDown(node),
                false => hawser_controller::Event::BrokerDown { node, address },
            });
        }
        if let Some(broker) = &self.roles.broker {
            broker.send(hawser_broker::Event::PeerDown(node));
        }
    }

    /// Records whether a peer is reachable, and returns whether that has changed. A peer has
    /// several links, and only the first to notice a change should log it.
    fn note_reach(&self, node: NodeId, is_in_reach: bool) -> bool {
        let mut known = self.known.lock();
        let note = |peer: &mut Peer| std::mem::replace(&mut peer.is_in_reach, is_in_reach);
        known.get_mut(&node).map(note) == Some(!is_in_reach)
    }

    fn hello(&self, to: NodeId, channel: Channel) -> Hello {
        let (cluster, address) = (self.cluster.clone(), self.address.clone());
        Hello {
            cluster,
            node: self.id,
            boot: self.boot,
            to,
            address,
            channel,
            is_probe: false,
            tunnel_to: None,
        }
    }

    fn spawn_sender(
        &self,
        to: NodeId,
        channel: Channel,
        link: impl Future<Output = ()> + Send + 'static,
    ) {
        match channel {
            Channel::Control if !self.is_controller(to) => drop(self.threads.metadata.spawn(link)),
            _ => self.spawn(channel, link),
        }
    }

    fn spawn(&self, channel: Channel, link: impl Future<Output = ()> + Send + 'static) {
        match channel {
            Channel::Control => drop(self.threads.control.spawn(link)),
            Channel::Live => {
                let number = self.live_links_started.fetch_add(1, Ordering::Relaxed);
                self.threads.live.spawn(Served::Link(number), link);
            }
            Channel::Bulk => drop(self.threads.bulk.spawn(link)),
        }
    }
}

impl Peer {
    fn at(address: &Address) -> Self {
        Self {
            address: watch::Sender::new(address.clone()),
            is_address_claimed: false,
            boot: None,
            links: Map::default(),
            spares: Spares::default(),
            is_in_reach: true,
            blocked_since: None,
        }
    }
}

impl Roles {
    fn deliver(&self, from: NodeId, message: Message) {
        if let Message::StatusQuery(message) = message {
            return self.status_query.send((from, message));
        }
        match (message.is_for_controller(), &self.controller, &self.broker) {
            (true, Some(controller), _) => {
                controller.send(hawser_controller::Event::Message { from, message });
            }
            (false, _, Some(broker)) => {
                broker.send(hawser_broker::Event::Message { from, message })
            }
            _ if let Message::ToBroker(answer @ FromController::Answer { .. }) = message => {
                self.answer.send_replace(Some(answer));
            }
            _ => tracing::debug!(%from, "a message came for a role that this node lacks"),
        }
    }
}

#[cfg(test)]
mod tests;
