//! One of a broker's listeners for clients: its certificate, and whom it lets in.
//!
//! # Invariant
//!
//! A connection gets in only by a kind of login that its own listener offers, whether it speaks Kafka's
//! protocol or, as the command line also does, HTTP.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use hawser_access::{Offer, User};
use hawser_broker::ListenerId;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::JoinSet;

use crate::config::{Config, Role};
use crate::eviction_pool::PoolEntry;
use crate::metrics::Metrics;
use crate::socket::Presence;
use crate::tls::Tls;

#[derive(Default)]
pub struct Listener {
    pub id: ListenerId,
    pub tls: Option<Arc<Tls>>,
    pub offer: Offer,
    /// Who every client is, if nothing is asked for.
    pub anonymous: Option<User>,
    /// Starts the task that serves a visit. It is set once the HTTP interface has started.
    pub http: OnceLock<Box<dyn Fn(Visit) -> JoinSet<()> + Send + Sync>>,
}

/// A connection that has turned out to speak HTTP.
pub struct Visit {
    pub input: Box<dyn AsyncRead + Send + Unpin>,
    pub output: Box<dyn AsyncWrite + Send + Unpin>,
    pub client: IpAddr,
    pub certificate: Option<Vec<u8>>,
    pub pool_entry: Option<PoolEntry>,
    pub presence: Presence,
}

impl Listener {
    /// The main one comes first. A node without a broker has only that, for its HTTP port.
    pub fn all(config: &Config, metrics: &Metrics) -> Result<Vec<Arc<Self>>> {
        let is_super = !config.authenticates_clients();
        let used = config
            .client_listeners()
            .filter(|it| it.name.is_none() || config.has_role(Role::Broker));
        let listeners = used.zip(0..).map(|(settings, id)| {
            Ok(Arc::new(Self {
                id: ListenerId(id),
                tls: Tls::start(config, settings, metrics)?,
                offer: Offer::new(settings.sasl, &config.mechanisms()),
                anonymous: (!settings.authenticates())
                    .then(|| User { is_super, ..User::anonymous() }),
                http: OnceLock::new(),
            }))
        });
        listeners.collect()
    }
}

#[cfg(test)]
impl Listener {
    pub fn open() -> Self {
        Self { anonymous: Some(User::anonymous()), ..Self::default() }
    }

    pub fn with_scram() -> Self {
        let scram =
            hawser_model::metadata::ScramHash::ALL.map(hawser_access::sasl::Mechanism::Scram);
        Self { offer: Offer::new(&scram.into(), &scram.into()), ..Self::default() }
    }
}
