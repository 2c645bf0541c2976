//! Puts a node together, runs it, and stops it.
//!
//! # Invariant
//!
//! No disk is written and no peer is spoken to until the ports are ours and no disk has been
//! refused. The process exits when asked, whatever has hung.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hawser_model::Nonce;
use hawser_storage::{OpenError, Owner};
use tokio::runtime::Handle;

use tokio::sync::Notify;

use crate::api::Phase;
use crate::broker_loop::{BrokerLoop, Questions};
use crate::clients::{Clients, Outbox};
use crate::config::{Config, ProcessSettings, Role};
use crate::console::Console;
use crate::controller_loop::ControllerLoop;
use crate::crew::Crew;
use crate::disks::Disks;
use crate::disks::folders::{self, Folders};
use crate::gate::{self, Gate};
use crate::http::{self, Guard, Http};
use crate::inspector::Inspector;
use crate::lifecycle::Lifecycle;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::pace::{Crowd, Pace, Rest};
use crate::peers::{self, Peers, Roles};
use crate::process::StopSignals;
use crate::socket::Port;
use crate::survey::{Machines, Surveyor};
use crate::tls::Tls;
use crate::{log, process, threads};

/// Open files that clients may not take: for links, and for each disk.
const RESERVED_FILES: u64 = 1024;
const RESERVED_FILES_PER_DISK: u64 = 256;
/// Time for the last answers and messages to leave.
const LAST_WORDS: Duration = Duration::from_millis(30);

/// Runs a node until it is told to stop, or cannot go on. Call it once, from the main thread.
pub fn run(config: &Config) -> Result<()> {
    let open_files = process::prepare(config.process.log_level);
    if config.authenticates_clients() {
        process::keep_files_private();
    }
    let (version, pid) = (env!("CARGO_PKG_VERSION"), std::process::id());
    let Config { cluster, id, roles, .. } = config;
    tracing::info!(version, pid, cluster, %id, ?roles, open_files, "starting");
    let runtime = threads::event_loop()?;
    let outcome = runtime.block_on(async {
        let stop_signals = StopSignals::new()?;
        Node::start(config, open_files)?.run(stop_signals).await
    });
    runtime.shutdown_background();
    log::finish();
    outcome
}

struct Node<'a> {
    config: &'a Config,
    owner: Owner,
    roles: Roles,
    machines: Machines,
    folders: Arc<Folders>,
    peers: Arc<Peers>,
    tls: Option<Arc<Tls>>,
    gate: Option<Arc<Gate>>,
    lifecycle: Lifecycle,
    metrics: Arc<Metrics>,
}

struct BrokerThreads {
    broker: Arc<Crew>,
    bulk: Handle,
    crowd: Crowd,
}

impl<'a> Node<'a> {
    fn start(config: &'a Config, open_files: u64) -> Result<Self> {
        let is_broker = config.has_role(Role::Broker);
        let http_listener = Port::bind(&config.listen.http, "listen.http")?.open()?;
        let peer_port = Port::bind(&config.listen.peer, "listen.peer")?;
        let kafka_port = is_broker.then(|| Port::bind(&config.listen.kafka, "listen.kafka"));
        let kafka_port = kafka_port.transpose()?;
        let threads = is_broker.then(|| BrokerThreads::start(&config.process)).transpose()?;

        let node = Self::new(config, threads.as_ref(), Tls::start(config)?)?;
        node.folders.vet(&node.owner)?;
        tokio::spawn(Arc::clone(&node.peers).accept(peer_port.open()?));
        node.start_controller()?;
        let broker = threads.zip(kafka_port);
        let broker = broker.map(|(threads, port)| node.start_broker(&threads, port, open_files));
        let surveyor = node.start_surveyor()?;
        let console =
            Console::routes(node.owner.clone(), Arc::clone(&node.peers), Arc::clone(&surveyor));
        let http = Http {
            owner: node.owner.clone(),
            lifecycle: node.lifecycle.clone(),
            metrics: Arc::clone(&node.metrics),
            folders: Arc::clone(&node.folders),
            broker: broker.transpose()?,
            surveyor,
        };
        let routes = Guard::new(config, node.gate.clone()).around(http.routes().merge(console));
        threads::spawn_event_loop("http")?.spawn(http::serve(
            http_listener,
            routes,
            node.tls.clone(),
        ));
        Ok(node)
    }

    fn new(
        config: &'a Config,
        threads: Option<&BrokerThreads>,
        tls: Option<Arc<Tls>>,
    ) -> Result<Self> {
        let roles = Roles {
            broker: config.has_role(Role::Broker).then(Mailbox::new),
            controller: config.has_role(Role::Controller).then(Mailbox::new),
            survey: Mailbox::new(),
        };
        let machines = Machines {
            broker: roles.broker.is_some().then(Inspector::new),
            controller: roles.controller.is_some().then(Inspector::new),
        };
        let control = Handle::current();
        let live =
            threads.map_or_else(|| Crew::of_one(control.clone()), |it| Arc::clone(&it.broker));
        let bulk = threads.map_or(&control, |threads| &threads.bulk);
        let metadata = match roles.controller {
            Some(_) => threads::spawn_event_loop("metadata")?,
            None => control.clone(),
        };
        let links = peers::Threads { metadata, live, bulk: bulk.clone(), control };
        let metrics = Arc::new(Metrics::default());
        Ok(Self {
            config,
            owner: Owner { cluster: config.cluster.clone(), node: config.id },
            folders: Folders::new(config),
            peers: Peers::new(
                config,
                roles.clone(),
                links,
                tls.clone(),
                gate::node_secret(config)?,
                Arc::clone(&metrics),
            ),
            gate: Gate::start(config, Arc::clone(&metrics))?,
            lifecycle: Lifecycle::new(config),
            roles,
            machines,
            tls,
            metrics,
        })
    }

    fn start_surveyor(&self) -> Result<Arc<Surveyor>> {
        let (thread, inbox) = (threads::spawn_event_loop("survey")?, self.roles.survey.clone());
        let (peers, metrics) = (Arc::clone(&self.peers), Arc::clone(&self.metrics));
        Ok(Surveyor::start(thread, inbox, peers, self.machines.clone(), metrics))
    }

    fn start_controller(&self) -> Result<()> {
        let Some(events) = self.roles.controller.clone() else { return Ok(()) };
        let controller = ControllerLoop {
            owner: self.owner.clone(),
            voters: self.config.voters(),
            settings: self.config.controller.clone(),
            events,
            inspector: self.machines.controller.clone().context("the node is not a controller")?,
            peers: Arc::clone(&self.peers),
            gate: self.gate.clone(),
            lifecycle: self.lifecycle.clone(),
            metrics: Arc::clone(&self.metrics),
        };
        threads::spawn_event_loop("controller")?.spawn(controller.run(Arc::clone(&self.folders)));
        Ok(())
    }

    fn start_broker(
        &self,
        threads: &BrokerThreads,
        port: Port,
        open_files: u64,
    ) -> Result<(Arc<Questions>, Arc<Disks>)> {
        let events = self.roles.broker.clone().context("the node is not a broker")?;
        let (limits, metrics) = (self.config.clients.clone(), Arc::clone(&self.metrics));
        let crew = &threads.broker;
        let clients = Clients::new(
            limits,
            Arc::clone(crew),
            events.clone(),
            self.tls.clone(),
            self.gate.clone(),
            metrics,
        )?;
        let ProcessSettings { round_interval, sync_interval, .. } = self.config.process;
        let broker = BrokerLoop {
            answers: Outbox::new(Arc::clone(&clients)),
            questions: Questions::new(events.clone()),
            inspector: self.machines.broker.clone().context("the node is not a broker")?,
            disks: self.open_disks(&events, threads.crowd.rest_of(sync_interval))?,
            pace: Pace::new(threads.crowd.rest_of(round_interval)),
            peers: Arc::clone(&self.peers),
            gate: self.gate.clone(),
            ready: self.admit_when_ready(clients, port, open_files),
            lifecycle: self.lifecycle.clone(),
            metrics: Arc::clone(&self.metrics),
            events,
        };
        let shared = (Arc::clone(&broker.questions), Arc::clone(&broker.disks));
        crew.home().spawn(broker.run(broker_config(self.config)));
        crew.home().spawn(Arc::clone(crew).supervise(Arc::clone(&self.metrics)));
        Ok(shared)
    }

    fn open_disks(
        &self,
        events: &Mailbox<hawser_broker::Event>,
        between_syncs: Rest,
    ) -> Result<Arc<Disks>> {
        let (folders, metrics) = (Arc::clone(&self.folders), Arc::clone(&self.metrics));
        let disks = Disks::new(
            self.owner.clone(),
            self.config,
            between_syncs,
            folders,
            events.clone(),
            metrics,
        );
        for path in self.config.disks.clone() {
            let (outcome, lifecycle) = (disks.open(&path)?, self.lifecycle.clone());
            tokio::spawn(async move {
                if let Ok(Err(OpenError::Refused(reason))) = outcome.await {
                    lifecycle.fail(folders::refusal(&path, &reason));
                }
            });
        }
        Ok(disks)
    }

    /// Until then clients are refused, so that they try another broker at once.
    fn admit_when_ready(&self, clients: Arc<Clients>, port: Port, open_files: u64) -> Arc<Notify> {
        let reserved = RESERVED_FILES + RESERVED_FILES_PER_DISK * self.config.disks.len() as u64;
        let spare_files = open_files - reserved.min(open_files / 2);
        let (lifecycle, address) = (self.lifecycle.clone(), self.config.listen.kafka.clone());
        let ready = Arc::new(Notify::new());
        let told = Arc::clone(&ready);
        tokio::spawn(async move {
            told.notified().await;
            match port.open() {
                Ok(listener) => {
                    tracing::info!(%address, "serving clients");
                    lifecycle.advance(Role::Broker, Phase::Running);
                    clients.accept(listener, spare_files).await;
                }
                Err(error) => lifecycle.fail(format!("{error:#}")),
            }
        });
        ready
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
            state = self.lifecycle.until(|state| state.fatal.is_some()) => {
                bail!(state.fatal.unwrap_or_default())
            }
        }
    }

    /// The broker goes first, since it may need this very controller.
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
        tokio::time::sleep(LAST_WORDS).await;
        tracing::info!("stopped");
    }

    async fn await_stop(&self, role: Role) {
        self.lifecycle.advance(role, Phase::Stopping);
        self.lifecycle.until(|state| state.phase(role) >= Some(Phase::Stopped)).await;
    }
}

impl BrokerThreads {
    fn start(settings: &ProcessSettings) -> Result<Self> {
        let (home, crowd) = (threads::spawn_event_loop("broker")?, Crowd::default());
        // A write passes a network thread more often than it passes the state machine.
        let rest = crowd.rest_of(settings.round_interval / 2);
        Ok(Self {
            broker: Crew::new(home, settings.network_threads as usize, rest),
            bulk: threads::spawn_event_loop("bulk")?,
            crowd,
        })
    }
}

fn broker_config(config: &Config) -> hawser_broker::Config {
    hawser_broker::Config {
        cluster: config.cluster.clone(),
        id: config.id,
        boot: Nonce::new(rand::random()),
        rack: config.rack.clone(),
        kafka: config.advertised_kafka().clone(),
        peer: config.advertised_peer().clone(),
        http_port: config.listen.http.port,
        controllers: config.voters(),
        security: config.broker_security(),
        settings: config.broker.clone(),
    }
}
