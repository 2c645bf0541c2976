//! A node's configuration: a TOML file, and `KEY=VALUE` overrides.
//!
//! # Invariant
//!
//! Every key is either used or refused, and a refusal names the key and says how to correct it.

mod check;
mod keys;
mod listeners;
mod oauth;
mod security;
mod source;
mod super_users;
mod tiering;
mod value;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use hawser_model::NodeId;
use hawser_model::metadata::{Address, Controller};

pub use listeners::{ListenerSettings, NamedListener};
pub use oauth::OAuth;
pub use security::Security;
pub use source::{Override, Source};
pub use tiering::{Cloud, StoreLocation, TieringSettings};

#[derive(Clone, Debug, Default)]
pub struct Config {
    pub cluster: String,
    pub id: NodeId,
    pub roles: BTreeSet<Role>,
    /// Spreads each partition over racks, so that it survives the loss of one. That gain was not
    /// measured. It is unset by default because only the operator knows which machines fail
    /// together. Set it on every broker if they are in several racks or zones. See
    /// journal/replication-and-racks.md.
    pub rack: Option<String>,
    pub disks: Vec<PathBuf>,
    /// Where the node notes the mount of each disk. No setting gives it: it follows from how the node was started.
    pub mounts_file: Option<PathBuf>,
    pub controllers: Vec<Voter>,
    pub listen: Listen,
    pub advertise: Advertise,
    pub listeners: BTreeMap<String, NamedListener>,
    pub tls: TlsFiles,
    pub security: Security,
    pub oauth: OAuth,
    pub clients: ClientLimits,
    pub process: ProcessSettings,
    pub testing: Testing,
    pub broker: hawser_broker::Settings,
    pub controller: hawser_controller::Settings,
    pub storage: hawser_storage::Options,
    pub tiering: TieringSettings,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Broker,
    Controller,
}

/// A controller, and where other nodes reach it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Voter {
    pub id: NodeId,
    pub address: Address,
}

#[derive(Clone, Debug)]
pub struct Listen {
    pub kafka: Address,
    pub peer: Address,
    pub http: Address,
}

/// Where others are told to connect, if that is not where the node listens.
#[derive(Clone, Debug, Default)]
pub struct Advertise {
    pub kafka: Option<Address>,
    pub peer: Option<Address>,
}

/// With a certificate, clients must speak TLS.
#[derive(Clone, Debug, Default)]
pub struct TlsFiles {
    /// Turns on TLS for clients, which hides records and passwords from the network. It is off by
    /// default because it needs the operator's certificate. Set it if others can read the clients'
    /// traffic. Mutual TLS on every connection, with ACLs, cost about 24% more CPU at 100,000
    /// events a second. See journal/security.md.
    pub certificate: Option<PathBuf>,
    /// By default the key is in the certificate's file.
    pub key: Option<PathBuf>,
    /// Opens those of the files that are encrypted.
    pub password_file: Option<PathBuf>,
    /// If set, a client can authenticate with a certificate signed by this authority.
    ///
    /// That gives clients identities and ACLs without passwords. It is off by default because it
    /// needs the operator's own authority. Set it if the clients have certificates. Its cost was
    /// not measured by itself. See journal/security.md.
    pub client_ca: Option<PathBuf>,
    /// If set, links between nodes use mutual TLS, with certificates signed by this authority.
    ///
    /// That keeps strangers from joining, and hides replication from the network. It is off by
    /// default because it needs an authority that is used only for nodes. Set it if others can read
    /// the nodes' traffic. Its cost was not measured by itself. See journal/security.md.
    pub peer_ca: Option<PathBuf>,
    /// Also links with nodes that have no `peer_ca` yet, so that it can be brought in by a rolling
    /// restart. It is off by default because TLS then keeps nobody out. Turn it on only for that
    /// restart. See journal/listeners-and-tokens.md.
    pub peer_ca_optional: bool,
}

#[derive(Clone, Debug)]
pub struct ClientLimits {
    pub max_request_bytes: u32,
    /// The most requests on one connection that have been read and not yet answered.
    pub max_requests_in_flight: u32,
    /// The size of each of three memory budgets: for unanswered Produce requests, for other
    /// requests, and for large requests that have not been admitted yet.
    pub request_memory_bytes: u32,
    /// While writes take longer than this, no more are admitted than can be answered in this time.
    pub write_queue_time: Duration,
    /// The memory budget for large responses that clients have not read yet.
    pub response_memory_bytes: u32,
    pub max_connections: u32,
    /// Keeps one host from taking most connections. That gain was not measured. It is off by
    /// default because a whole fleet may share one address behind a gateway, and the last 1% of
    /// connections are kept for other addresses anyway. Set it if clients have addresses of their
    /// own and are not trusted. See journal/admission.md.
    pub max_connections_per_address: Option<u32>,
    /// How many new idempotent producers and transactional ids one IP address may introduce.
    pub new_producers_per_second: Option<u32>,
    pub idle_timeout: Duration,
}

#[derive(Clone, Debug)]
pub struct ProcessSettings {
    pub log_level: tracing::Level,
    /// Each line of the log is a JSON object, for collectors. By default it is text, for people.
    pub log_json: bool,
    /// The most threads that take over the sockets when the broker's own thread is saturated.
    pub network_threads: u32,
    /// How often a broker takes requests and feeds its followers, while many clients are active. One
    /// with many peers takes a multiple of it.
    pub batching_interval: Duration,
    /// How often the disks begin a group commit, while many clients are active.
    pub fsync_interval: Duration,
    /// How long a controlled shutdown may take before the node exits regardless.
    pub stop_timeout: Duration,
}

#[derive(Clone, Debug, Default)]
pub struct Testing {
    /// Lets `hawser fault` fail, fill and corrupt the disks, so that failures can be tried without
    /// harming a device. That gain has no figure. It is off by default because it can destroy data.
    /// Turn it on only for tests and the demo. journal/bugs-torture.md has what such runs found.
    pub fault_injection: bool,
    /// Disks are kept in memory, and each read, write and fsync takes this long.
    ///
    /// That takes the devices out of a benchmark, and lets one machine run 150 brokers of 12 disks.
    /// It is off by default because every record is lost when the process ends. Set it only to
    /// measure. See journal/console.md and journal/network-threads.md for such runs.
    pub memory_disks: Option<Duration>,
}

/// What is wrong with a configuration.
#[derive(Debug, thiserror::Error)]
#[error("setting `{key}`: {advice}")]
pub struct BadSetting {
    pub key: String,
    pub advice: String,
}

impl BadSetting {
    fn new(key: &str, advice: impl Into<String>) -> Self {
        Self { key: key.to_owned(), advice: advice.into() }
    }
}

type Checked = Result<(), BadSetting>;

fn require(holds: bool, key: &str, advice: &str) -> Checked {
    if holds { Ok(()) } else { Err(BadSetting::new(key, advice)) }
}

fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.to_canonical().is_loopback())
}

impl Config {
    pub fn has_role(&self, role: Role) -> bool {
        self.roles.contains(&role)
    }

    /// The addresses that the node listens on, each with its setting.
    pub fn ports(&self) -> impl Iterator<Item = (String, &Address)> {
        let for_clients = self.client_listeners().filter(|_| self.has_role(Role::Broker));
        [("listen.peer".into(), &self.listen.peer), ("listen.http".into(), &self.listen.http)]
            .into_iter()
            .chain(for_clients.map(|it| (it.key("listen"), it.listen)))
    }

    pub fn advertised_kafka(&self) -> &Address {
        self.advertise.kafka.as_ref().unwrap_or(&self.listen.kafka)
    }

    pub fn advertised_peer(&self) -> &Address {
        let as_voter = self.controllers.iter().find(|voter| voter.id == self.id);
        let named = self.advertise.peer.as_ref().or(as_voter.map(|voter| &voter.address));
        named.unwrap_or(&self.listen.peer)
    }

    /// The controllers to make first contact with. After that, the metadata says who they are.
    pub fn contacts(&self) -> Vec<Controller> {
        self.controllers.iter().map(|it| Controller::voter(it.id, it.address.clone())).collect()
    }

    pub fn voters(&self) -> Vec<NodeId> {
        self.controllers.iter().map(|voter| voter.id).collect()
    }
}

impl Default for Listen {
    fn default() -> Self {
        let loopback = |port| Address { host: "127.0.0.1".to_owned(), port };
        Self { kafka: loopback(9092), peer: loopback(9093), http: loopback(9094) }
    }
}

impl Default for ClientLimits {
    fn default() -> Self {
        Self {
            max_request_bytes: 32 << 20,
            max_requests_in_flight: 32,
            request_memory_bytes: 32 << 20,
            write_queue_time: Duration::from_millis(125),
            response_memory_bytes: 256 << 20,
            max_connections: 100_000,
            max_connections_per_address: None,
            new_producers_per_second: Some(1000),
            idle_timeout: Duration::from_secs(600),
        }
    }
}

impl Default for ProcessSettings {
    fn default() -> Self {
        Self {
            log_level: tracing::Level::INFO,
            log_json: false,
            network_threads: 32,
            batching_interval: Duration::from_millis(1),
            fsync_interval: Duration::from_millis(2),
            stop_timeout: Duration::from_secs(15),
        }
    }
}

#[cfg(test)]
mod tests;
