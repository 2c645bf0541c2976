//! Serves the connections of Kafka clients.
//!
//! # Invariant
//!
//! A connection's requests reach the broker in order, are processed there concurrently, and are
//! answered in order. Whatever one client sends, or fails to send or to read, the other clients are
//! still served.

mod answers;
mod budget;
mod connection;
mod connection_limits;
mod decode;
mod frames;
mod gate;
mod lobby;
mod login;
mod new_producers;
mod own_calls;
mod pipeline;
mod quotas;
mod screen;
mod session;
mod shares;
mod token_buckets;
mod unread;

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use hawser_broker::{ConnectionId, Event, prefetch};
use hawser_model::Map;
use parking_lot::{Mutex, RwLock};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::Instant;

pub use self::answers::Outbox;
use self::budget::Budget;
use self::connection::Connection;
use self::connection_limits::{ConnectionLimits, ConnectionPermit};
use self::decode::Decoder;
use self::gate::Gate;
use self::lobby::Lobby;
use self::new_producers::NewProducerLimiter;
use self::pipeline::Pipeline;
use self::quotas::Limiter;
use self::shares::Shares;
use self::unread::Unread;
use crate::authenticator::Authenticator;
use crate::config::ClientLimits;
use crate::eviction_pool::{Eviction, EvictionPool, PoolEntry};
use crate::io_threads::{IoThreads, Served};
use crate::listener::Listener;
use crate::log::{AddressThrottle, LogThrottle};
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::socket::{self, FirstWindow, Presence, Socket};

/// Each takes up to a millisecond, and a thousand clients may be given the same listing at once.
const LISTING_WRITES_PER_ROUND: usize = 4;

/// What all of a broker's connections share.
pub struct Clients {
    limits: ClientLimits,
    /// The same, with what has been set at run time.
    dynamic_limits: Arc<RwLock<ClientLimits>>,
    io_threads: Arc<IoThreads>,
    lobby: Lobby,
    budget: Budget,
    /// For frames that will pass the admission queue, since those that wait there may hold all of `budget`.
    overtaking_budget: Budget,
    shares: Shares,
    gate: Arc<Gate>,
    limiter: Limiter,
    new_producers: NewProducerLimiter,
    unread: Unread,
    decoder: Decoder,
    /// Turns to write a part of a large listing.
    listing_turns: Semaphore,
    connections_accepted: AtomicU64,
    authenticator: Option<Arc<Authenticator>>,
    events: Mailbox<Event>,
    /// Each connection's requests in flight. A closed connection keeps its entry until the broker
    /// has answered all its requests.
    pipelines: RwLock<Map<ConnectionId, Arc<Pipeline>>>,
    metrics: Arc<Metrics>,
    complaints: AddressThrottle,
    shortages: LogThrottle,
}

impl Clients {
    pub fn new(
        limits: ClientLimits,
        io_threads: Arc<IoThreads>,
        events: Mailbox<Event>,
        authenticator: Option<Arc<Authenticator>>,
        metrics: Arc<Metrics>,
    ) -> anyhow::Result<Arc<Self>> {
        let (budget, decoder) = (Budget::new(limits.request_memory_bytes), Decoder::new()?);
        let overtaking_budget = Budget::new(limits.request_memory_bytes / 4);
        let (pipelines, complaints) = Default::default();
        Ok(Arc::new(Self {
            new_producers: NewProducerLimiter::new(limits.new_producers_per_second),
            unread: Unread::new(limits.response_memory_bytes as usize),
            gate: Gate::new(&limits, Arc::clone(&metrics)),
            dynamic_limits: Arc::new(limits.clone().into()),
            limits,
            io_threads,
            lobby: Lobby::new(),
            budget,
            overtaking_budget,
            shares: Shares::new(),
            limiter: Limiter::default(),
            decoder,
            listing_turns: Semaphore::new(LISTING_WRITES_PER_ROUND),
            connections_accepted: AtomicU64::new(0),
            authenticator,
            events,
            pipelines,
            metrics,
            complaints,
            shortages: LogThrottle::default(),
        }))
    }

    /// Accepts connections for ever. `spare_files` says how many file descriptors they may use at
    /// the moment.
    pub async fn accept(
        self: Arc<Self>,
        ports: Vec<(TcpListener, Arc<Listener>)>,
        spare_files: impl Fn() -> u64 + Copy + Send + 'static,
    ) {
        let limits = ConnectionLimits::new(&self.dynamic_limits, Arc::clone(&self.metrics));
        let room = (limits, Arc::new(EvictionPool::default()));
        let each = ports
            .into_iter()
            .map(|port| Arc::clone(&self).accept_at(port, room.clone(), spare_files));
        JoinSet::from_iter(each).join_all().await;
    }

    async fn accept_at(
        self: Arc<Self>,
        (port, listener): (TcpListener, Arc<Listener>),
        (limits, eviction_pool): (Arc<ConnectionLimits>, Arc<EvictionPool>),
        spare_files: impl Fn() -> u64,
    ) {
        let mut first_window = FirstWindow::of(&port);
        loop {
            let (stream, from) = socket::accept(&port, &eviction_pool).await;
            let id = ConnectionId(self.connections_accepted.fetch_add(1, Ordering::Relaxed));
            // What a new connection sends before its turn would fill the link in a retry storm.
            first_window.narrow(self.gate.writes_wait());
            let client = from.ip().to_canonical();
            let Some(permit) = limits.admit(client, spare_files(), &eviction_pool).await else {
                continue;
            };
            let pipeline = Arc::new(Pipeline::of(Presence::of(&stream)));
            let is_costly = listener.tls.is_some() || listener.anonymous.is_none();
            let lobby = is_costly.then(|| self.lobby.enter(&pipeline.stay, Instant::now()));
            let (served, watched) = (Served::Client(id.0), Arc::clone(&pipeline));
            let serving = Arc::clone(&self).serve(
                (id, pipeline),
                (stream, Arc::clone(&listener)),
                permit,
                eviction_pool.enter(client),
            );
            match lobby.flatten() {
                Some(thread) => {
                    let stays = move || watched.stay.lasts();
                    self.io_threads.spawn_by_way_of((&thread, stays), served, serving);
                }
                None => self.io_threads.spawn(served, serving),
            }
        }
    }

    async fn serve(
        self: Arc<Self>,
        (id, pipeline): (ConnectionId, Arc<Pipeline>),
        (stream, listener): (Socket, Arc<Listener>),
        permit: ConnectionPermit,
        (pool_entry, eviction): (PoolEntry, Eviction),
    ) {
        let client = permit.client;
        self.pipelines.write().insert(id, Arc::clone(&pipeline));

        let pool_entry = Mutex::new(Some(pool_entry));
        let connection = Connection {
            id,
            client,
            listener: &listener,
            pipeline: &pipeline,
            clients: &self,
            pool_entry,
        };
        let mut serving = Box::pin(async move {
            let _permit = permit;
            connection.serve(stream).await;
        });
        // With thousands of connections, a request finds none of this in a cache.
        let shared = &*pipeline;
        let serving = poll_fn(move |context| {
            prefetch(shared);
            prefetch(&*serving);
            serving.as_mut().poll(context)
        });
        if eviction.or(serving).await.is_none() {
            self.metrics.client_connections_evicted.inc();
        }
        pipeline.abandon();

        self.events.send(Event::Disconnected(id));
        while !pipeline.is_empty() {
            pipeline.next_answer().await;
        }
        self.pipelines.write().remove(&id);
    }
}

#[cfg(test)]
mod tests;
