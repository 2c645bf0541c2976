//! Puts a node together, runs it, and stops it.
//!
//! # Invariant
//!
//! No disk is written and no peer is contacted until the node has bound its ports and has refused
//! none of its disks. The process exits when asked, whatever has hung.

mod broker_role;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hawser_model::Nonce;
use hawser_storage::Owner;
use tokio::net::TcpListener;
use tokio::runtime::Handle;

use self::broker_role::{BrokerThreads, RunningBroker};
use crate::api::Phase;
use crate::authenticator::Authenticator;
use crate::config::{Config, Role};
use crate::console::Console;
use crate::controller_loop::ControllerLoop;
use crate::controller_store::ControllerStore;
use crate::disks::folders::Folders;
use crate::http::{self, Guard, Http};
use crate::inspector::Inspector;
use crate::io_threads::IoThreads;
use crate::lifecycle::Lifecycle;
use crate::listener::Listener;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::peers::{self, Peers, Roles};
use crate::process::StopSignals;
use crate::socket::Port;
use crate::status_query::{Machines, StatusCollector};
use crate::tiering::Tiering;
use crate::{log, process, secrets, threads};

/// Time for the last responses and messages to leave before the process exits.
const EXIT_DELAY: Duration = Duration::from_millis(30);
/// Enough threads that a few hung DNS lookups hold up neither other lookups nor logins.
const HELPER_THREADS: usize = 32;

/// Runs a node until it is told to stop, or cannot go on. Call it once, from the main thread.
pub fn run(config: &Config) -> Result<()> {
    let open_files = process::prepare(&config.process);
    process::keep_files_private(config);
    let (version, pid) = (env!("CARGO_PKG_VERSION"), std::process::id());
    let Config { cluster, id, roles, .. } = config;
    tracing::info!(version, pid, cluster, %id, ?roles, open_files, "starting");
    let runtime = threads::event_loop()?;
    let outcome = runtime.block_on(async {
        let stop_signals = StopSignals::new()?;
        Node::start(config)?.run(stop_signals).await
    });
    runtime.shutdown_background();
    log::finish();
    outcome
}

struct Node<'a> {
    config: &'a Config,
    owner: Owner,
    boot: Nonce,
    roles: Roles,
    machines: Machines,
    folders: Arc<Folders>,
    store: Option<Arc<ControllerStore>>,
    peers: Arc<Peers>,
    /// The main one comes first.
    listeners: Vec<Arc<Listener>>,
    authenticator: Arc<Authenticator>,
    helpers: Handle,
    tiering: Tiering,
    lifecycle: Lifecycle,
    metrics: Arc<Metrics>,
}

impl<'a> Node<'a> {
    fn start(config: &'a Config) -> Result<Self> {
        let is_broker = config.has_role(Role::Broker);
        let http_thread = threads::spawn_event_loop("http")?;
        let http_listener =
            Port::bind(&config.listen.http, "listen.http")?.open_on(&http_thread)?;
        let peer_port = Port::bind(&config.listen.peer, "listen.peer")?;
        let for_clients = config.client_listeners().filter(|_| is_broker);
        let kafka_ports = for_clients.map(|it| Port::bind(it.listen, &it.key("listen")));
        let kafka_ports = kafka_ports.collect::<Result<_>>()?;
        let threads = is_broker.then(|| BrokerThreads::start(&config.process)).transpose()?;

        let node = Self::new(config, threads.as_ref())?;
        node.folders.vet(&node.owner)?;
        tokio::spawn(Arc::clone(&node.peers).accept(peer_port.open()?));
        node.start_controller()?;
        let status = node.start_status_collector()?;
        let broker =
            threads.map(|threads| node.start_broker(&threads, kafka_ports, Arc::clone(&status)));
        node.start_http(&http_thread, http_listener, broker.transpose()?, status);
        Ok(node)
    }

    fn new(config: &'a Config, threads: Option<&BrokerThreads>) -> Result<Self> {
        let roles = Roles {
            broker: config.has_role(Role::Broker).then(Mailbox::new),
            controller: config.has_role(Role::Controller).then(Mailbox::new),
            status_query: Mailbox::new(),
            answer: Default::default(),
        };
        let machines = Machines {
            broker: roles.broker.is_some().then(Inspector::new),
            controller: roles.controller.is_some().then(Inspector::new),
        };
        let control = Handle::current();
        let live =
            threads.map_or_else(|| IoThreads::of_one(control.clone()), |it| Arc::clone(&it.broker));
        let bulk = threads.map_or(&control, |threads| &threads.bulk);
        let metadata = match roles.controller {
            Some(_) => threads::spawn_event_loop("metadata")?,
            None => control.clone(),
        };
        let helpers = threads::spawn_pool("helper", HELPER_THREADS)?;
        let links = peers::Threads {
            helpers: helpers.clone(),
            metadata,
            live,
            bulk: bulk.clone(),
            bulk_haste: threads.map(|it| Arc::clone(&it.bulk_haste)).unwrap_or_default(),
            control,
        };
        let metrics = Arc::new(Metrics::default());
        let listeners = Listener::all(config, &metrics)?;
        let owner = Owner { cluster: config.cluster.clone(), node: config.id };
        let (folders, boot) = (Folders::new(config), Nonce::new(rand::random()));
        let store = || {
            ControllerStore::new(config, owner.clone(), Arc::clone(&folders), roles.broker.clone())
        };
        let peers = Peers::new(
            config,
            roles.clone(),
            links,
            listeners[0].tls.clone(),
            secrets::node_secret(config)?,
            Arc::clone(&metrics),
        );
        let to_ask = roles.broker.is_none().then(|| Arc::clone(&peers));
        Ok(Self {
            config,
            tiering: Tiering::start(config, boot, Arc::clone(&metrics))?,
            store: roles.controller.is_some().then(store),
            owner,
            folders,
            boot,
            authenticator: Authenticator::start(
                config,
                to_ask,
                helpers.clone(),
                Arc::clone(&metrics),
            )?,
            peers,
            lifecycle: Lifecycle::new(config),
            helpers,
            roles,
            machines,
            listeners,
            metrics,
        })
    }

    fn start_http(
        &self,
        thread: &Handle,
        listener: TcpListener,
        broker: Option<RunningBroker>,
        status_collector: Arc<StatusCollector>,
    ) {
        let (broker, mirrors) = broker.unzip();
        let console = Console::new(
            self.owner.clone(),
            Arc::clone(&self.peers),
            Arc::clone(&status_collector),
        );
        let http = Http {
            owner: self.owner.clone(),
            boot: self.boot,
            lifecycle: self.lifecycle.clone(),
            metrics: Arc::clone(&self.metrics),
            folders: Arc::clone(&self.folders),
            store: self.store.clone(),
            broker,
            mirrors,
            status_collector,
            console: Arc::clone(&console),
            helpers: self.helpers.clone(),
            tiering: self.tiering.clone(),
        };
        let (routes, main) = (http.routes().merge(console.routes()), &self.listeners[0]);
        let guard = |listener| Guard::new(self.config, listener, self.authenticator.clone());
        for listener in &self.listeners {
            let routes = guard(listener).only_for_commands(self.boot).around(routes.clone());
            http::take_visits(listener, routes, thread.clone());
        }
        let tls = self.listeners.iter().find_map(|it| it.tls.clone());
        thread.spawn(http::serve(listener, guard(main).around(routes), tls));
    }

    fn start_status_collector(&self) -> Result<Arc<StatusCollector>> {
        let (thread, inbox) =
            (threads::spawn_event_loop("status")?, self.roles.status_query.clone());
        let (peers, metrics) = (Arc::clone(&self.peers), Arc::clone(&self.metrics));
        Ok(StatusCollector::start(thread, inbox, peers, self.machines.clone(), metrics))
    }

    fn start_controller(&self) -> Result<()> {
        let Some((events, store)) = self.roles.controller.clone().zip(self.store.clone()) else {
            return Ok(());
        };
        let controller = ControllerLoop {
            owner: self.owner.clone(),
            contacts: self.config.contacts(),
            settings: self.config.controller.clone(),
            first_disk: self.config.disks[0].clone(),
            events,
            inspector: self.machines.controller.clone().context("the node is not a controller")?,
            peers: Arc::clone(&self.peers),
            helpers: self.helpers.clone(),
            authenticator: self.authenticator.clone(),
            lifecycle: self.lifecycle.clone(),
            metrics: Arc::clone(&self.metrics),
        };
        threads::spawn_event_loop("controller")?.spawn(controller.run(store));
        Ok(())
    }

    async fn run(&self, mut signals: StopSignals) -> Result<()> {
        tokio::spawn(process::tell_systemd_when_ready(self.lifecycle.clone()));
        let stop = async {
            signals.next().await;
            tracing::info!("told to stop");
            tokio::select! {
                () = self.hand_over() => Ok(()),
                () = signals.next() => bail!("told again to stop, so not waiting for the hand-over"),
                () = tokio::time::sleep(self.config.process.stop_timeout) => {
                    bail!("the hand-over did not finish within process.stop_timeout")
                }
            }
        };
        tokio::select! {
            outcome = stop => outcome,
            reason = self.peers.until_refused() => bail!(reason),
            state = self.lifecycle.until(|state| state.fatal.is_some()) => {
                bail!(state.fatal.unwrap_or_default())
            }
        }
    }

    /// The controlled shutdown. The broker stops first, since it may need this node's controller to
    /// move its leaderships.
    async fn hand_over(&self) {
        if let Some(broker) = &self.roles.broker {
            broker.send(hawser_broker::Event::Stop);
            self.await_stop(Role::Broker).await;
        }
        // A controller that is still starting has nothing to hand over.
        let is_running = self.lifecycle.state().controller == Some(Phase::Running);
        if let Some(controller) = self.roles.controller.as_ref().filter(|_| is_running) {
            controller.send(hawser_controller::Event::Stop);
            self.await_stop(Role::Controller).await;
        }
        tokio::time::sleep(EXIT_DELAY).await;
        tracing::info!("stopped");
    }

    async fn await_stop(&self, role: Role) {
        self.lifecycle.advance(role, Phase::Stopping);
        self.lifecycle.until(|state| state.phase(role) >= Some(Phase::Stopped)).await;
    }
}
