//! Puts the broker's part of a node together: its threads, disks, loop and clients.

use std::sync::Arc;

use anyhow::{Context, Result};
use hawser_model::Nonce;
use hawser_storage::OpenError;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use super::Node;
use crate::api::Phase;
use crate::broker_loop::BrokerLoop;
use crate::clients::{Clients, Outbox};
use crate::config::{Config, ProcessSettings, Role};
use crate::disks::{Disks, folders};
use crate::io_threads::IoThreads;
use crate::mailbox::Mailbox;
use crate::mirrors::{Mirrors, Seal};
use crate::pace::{Pace, Timetable};
use crate::relay::Relay;
use crate::socket::Port;
use crate::status_query::StatusCollector;
use crate::{open_files, threads};

/// What the HTTP interface reaches of a broker.
pub type RunningBroker = ((Arc<Relay>, Arc<Disks>), Arc<Mirrors>);

pub struct BrokerThreads {
    pub broker: Arc<IoThreads>,
    pub bulk: Handle,
    pub bulk_haste: Arc<Notify>,
    timetable: Timetable,
}

impl BrokerThreads {
    pub fn start(settings: &ProcessSettings) -> Result<Self> {
        let (home, timetable) = (threads::spawn_event_loop("broker")?, Timetable::default());
        let other_cores = std::thread::available_parallelism().map_or(0, |it| it.get() - 1);
        let bulk_haste = Arc::default();
        Ok(Self {
            broker: IoThreads::new(
                home,
                other_cores.min(settings.network_threads as usize),
                timetable.clone(),
            ),
            // Every chunk passes through it, so the disks' threads slow down with it.
            bulk: threads::spawn_background_event_loop("bulk", Arc::clone(&bulk_haste))?,
            bulk_haste,
            timetable,
        })
    }
}

impl Node<'_> {
    pub(super) fn start_broker(
        &self,
        threads: &BrokerThreads,
        ports: Vec<Port>,
        status: Arc<StatusCollector>,
    ) -> Result<RunningBroker> {
        let events = self.roles.broker.clone().context("the node is not a broker")?;
        let (limits, metrics) = (self.config.clients.clone(), Arc::clone(&self.metrics));
        let io_threads = &threads.broker;
        let clients = Clients::new(
            limits,
            Arc::clone(io_threads),
            events.clone(),
            Some(Arc::clone(&self.authenticator)),
            metrics,
        )?;
        let awaits_operator = Arc::new(Notify::new());
        let relay = Relay::new(events.clone());
        let to_broker = (events.clone(), Arc::clone(&relay));
        let mirrors = Mirrors::new(
            self.config.id,
            to_broker,
            Arc::clone(&status),
            self.helpers.clone(),
            self.tiering.clone(),
            (
                Seal {
                    secret: crate::secrets::node_secret(self.config)?,
                    is_optional: self.config.security.node_secret_optional,
                },
                self.config.authenticates_clients(),
                self.config
                    .broker
                    .share_groups
                    .then(|| self.config.broker.coordinator.share.clone()),
            ),
        );
        status.look_up_with(
            Arc::clone(&clients),
            mirrors.clone(),
            self.helpers.clone(),
            Arc::clone(&relay),
        );
        let broker = BrokerLoop {
            answers: Outbox::new(Arc::clone(&clients)),
            relay,
            mirrors: Arc::clone(&mirrors),
            tiering: self.tiering.clone(),
            inspector: self.machines.broker.clone().context("the node is not a broker")?,
            disks: self.open_disks(&events, threads.timetable.clone())?,
            pace: Pace::new(threads.timetable.clone(), &self.config.process),
            peers: Arc::clone(&self.peers),
            authenticator: self.authenticator.clone(),
            ready: self.admit_when_ready(clients, ports, Arc::clone(&awaits_operator)),
            awaits_operator,
            lifecycle: self.lifecycle.clone(),
            metrics: Arc::clone(&self.metrics),
            events,
        };
        let shared = (Arc::clone(&broker.relay), Arc::clone(&broker.disks));
        io_threads.home().spawn(broker.run(broker_config(self.config, self.boot)));
        io_threads.home().spawn(Arc::clone(io_threads).supervise(Arc::clone(&self.metrics)));
        Ok((shared, mirrors))
    }

    fn open_disks(
        &self,
        events: &Mailbox<hawser_broker::Event>,
        timetable: Timetable,
    ) -> Result<Arc<Disks>> {
        let (folders, metrics) = (Arc::clone(&self.folders), Arc::clone(&self.metrics));
        let disks = Disks::new(
            self.owner.clone(),
            self.config,
            timetable,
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

    /// Opens the Kafka ports once `early` or the returned `Notify` is signalled. Until then, and once
    /// the broker is stopping, connections are refused, so that clients try another broker at once.
    fn admit_when_ready(
        &self,
        clients: Arc<Clients>,
        ports: Vec<Port>,
        early: Arc<Notify>,
    ) -> Arc<Notify> {
        let disks = self.config.disks.len();
        let (lifecycle, address) = (self.lifecycle.clone(), self.config.listen.kafka.clone());
        let ready = Arc::new(Notify::new());
        let told = Arc::clone(&ready);
        let ports = ports.into_iter().zip(self.listeners.clone());
        tokio::spawn(async move {
            let is_early = tokio::select! {
                () = told.notified() => false,
                () = early.notified() => true,
            };
            match ports.map(|(port, listener)| Ok((port.open()?, listener))).collect::<Result<_>>()
            {
                Ok(ports) => {
                    let serving = async {
                        if is_early {
                            told.notified().await;
                        }
                        tracing::info!(%address, "serving clients");
                        lifecycle.advance(Role::Broker, Phase::Running);
                        std::future::pending::<()>().await
                    };
                    let spare_files = move || open_files::for_kafka_clients(disks);
                    tokio::select! {
                        biased;
                        () = serving => {}
                        () = clients.accept(ports, spare_files) => {}
                        _ = lifecycle.until(|state| state.broker >= Some(Phase::Stopping)) => {}
                    }
                }
                Err(error) => lifecycle.fail(format!("{error:#}")),
            }
        });
        ready
    }
}

fn broker_config(config: &Config, boot: Nonce) -> hawser_broker::Config {
    hawser_broker::Config {
        cluster: config.cluster.clone(),
        id: config.id,
        boot,
        producer_id_key: hawser_broker::ProducerIdKey(rand::random()),
        rack: config.rack.clone(),
        kafka: config.advertised_kafka().clone(),
        peer: config.advertised_peer().clone(),
        listeners: config
            .client_listeners()
            .filter_map(|it| Some((it.name?.to_owned(), it.advertised.clone())))
            .collect(),
        controllers: config.voters(),
        security: config.broker_security(),
        settings: crate::dynamic::broker_settings(config),
    }
}
