//! A node's Prometheus metrics. Each is an atomic, so counting takes no lock.
//!
//! A metric's help text must be enough for an operator who has nothing else: it says what is
//! counted, in which unit, and what a bad value means.

mod broker;
mod cluster;
mod groups;
mod mirrors;
pub mod plain;
mod process;
pub mod stages;
mod traffic;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use hawser_broker::BrokerMetrics;
use hawser_mirror::progress::Lags;
use hawser_model::metadata::Cluster;
use hawser_model::text::escape_lines;
use hawser_protocol::peer::status_query::{GroupLag, Overview};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::{log, shortage};

macro_rules! metrics {
    ($($(#[doc = $help:literal])+ $name:ident: $kind:ty,)*) => {
        #[derive(Default)]
        pub struct Metrics {
            $($(#[doc = $help])+ pub $name: $kind,)*
            pub traffic: traffic::Traffic,
            pub stages: stages::Stages,
        }

        impl Metrics {
            fn register(&self, registry: &mut Registry) {
                $(
                    let help = concat!($($help),+).trim().trim_end_matches('.');
                    registry.register(stringify!($name), help, self.$name.clone());
                )*
            }
        }
    };
}

metrics! {
    /// 1 if this node is ready: a broker serves clients, or a controller has caught up with the
    /// others. While it is 0, GET /health says what the node waits for.
    ready: Gauge,
    /// 1 on the active controller, and 0 on every other node. If the sum over the cluster is 0, no
    /// leader can be elected and no broker can start.
    active_controller: Gauge,
    /// Steps of the broker's state machine. One step handles all the requests, messages and disk
    /// completions that have arrived since the previous step.
    broker_steps: Counter,
    /// Requests, messages and disk completions handled by the broker's state machine. Divided by
    /// the number of steps, it shows how well work is being batched.
    broker_events: Counter,
    /// Microseconds spent in the broker's state machine, which runs on one thread. A rate near
    /// 1,000,000 a second means that the broker is saturated.
    broker_step_microseconds: Counter,
    /// Microseconds by which the broker's thread has been late, counting delays of over 50 ms. If it
    /// rises, the process is paused, swapped out or short of CPU, and every write to it waits.
    broker_stall_microseconds: Counter,
    /// Network threads in use. At 0, which is normal under light load, the state machine's thread
    /// serves the sockets itself. The maximum is process.network_threads.
    network_threads: Gauge,
    /// Open connections on the Kafka port. The limit is clients.max_connections.
    client_connections: Gauge,
    /// Client connections closed on arrival because of a connection limit. If it rises, clients are
    /// being turned away, and the log names the limit.
    client_connections_refused: Counter,
    /// Client connections that the broker closed because of a malformed or stalled request, an
    /// unread response or too many new producers, or to admit a new connection in place of one that
    /// had not logged in. The log names misbehaving clients.
    client_connections_evicted: Counter,
    /// TLS handshakes on the Kafka port that failed. If it rises, some client does not speak TLS,
    /// does not trust this node, or has no valid certificate.
    client_handshakes_failed: Counter,
    /// When a certificate of this node expires, or an intermediate of it, in Unix seconds. From then on
    /// new connections fail. Replace its file, which is read again within seconds.
    certificate_expiry_timestamp_seconds: Family<[(&'static str, String); 1], Gauge>,
    /// Failed logins, on the Kafka port or over HTTP. If it rises, a client has a wrong password or
    /// someone is guessing passwords.
    logins_refused: Counter,
    /// Failed fetches of oauth.jwks_url. While it rises, tokens that are signed with a new key cannot
    /// log in. The log has the cause.
    jwks_fetches_failed: Counter,
    /// Connections on the peer port that were refused. If it rises, some caller has the wrong
    /// cluster name, node secret or certificate, or shares no feature level with this node.
    peer_links_refused: Counter,
    /// Kafka requests read from clients, of every type.
    client_requests: Counter,
    /// Requests that were decoded on a background thread, because their size or compression would
    /// have delayed other clients. This is normal with large batches.
    client_requests_offloaded: Counter,
    /// Requests that had to wait at their socket for their turn. A steady rise means that
    /// clients send faster than the broker can answer.
    client_requests_delayed: Counter,
    /// Requests that were held back because their client had exceeded a quota.
    client_requests_throttled: Counter,
    /// How many bytes of Produce requests may be unanswered at once. Below
    /// `clients.request_memory_bytes`, writes have lately taken longer than
    /// `clients.write_queue_time`.
    client_write_window_bytes: Gauge,
    /// Bytes of Kafka requests received from clients.
    client_received_bytes: Counter,
    /// Bytes of Kafka responses sent to clients.
    client_sent_bytes: Counter,
    /// Messages sent to other nodes, for replication, backfill and metadata.
    peer_sent_messages: Counter,
    /// Bytes sent to other nodes, for replication, backfill and metadata.
    peer_sent_bytes: Counter,
    /// Bytes received from other nodes, for replication, backfill and metadata.
    peer_received_bytes: Counter,
    /// Connections to other nodes that broke. It rises when a peer restarts. A steady rise points
    /// to a faulty network.
    peer_links_broken: Counter,
    /// Times that a disk of this node failed or could not be opened. The log has the I/O error. A
    /// failed disk stays offline until it is opened again.
    disk_failures: Counter,
    /// Requests to the object store of tiered storage, for each of which a cloud charges.
    object_store_requests: Counter,
    /// Requests to the object store that failed or timed out. If it rises, uploads and reads of old
    /// records are delayed, and the log has the store's answer.
    object_store_failures: Counter,
    /// Times that an object was missing or failed its checksum. No such bytes are served. If it keeps
    /// rising, `hawser verify` names the objects.
    object_store_corruptions: Counter,
    /// Microseconds for which requests to the object store have lasted. Divided by the number of
    /// requests, it shows how slow the store is.
    object_store_request_microseconds: Counter,
    /// Bytes uploaded to the object store.
    object_store_sent_bytes: Counter,
    /// Bytes read from the object store, for consumers and to verify each upload.
    object_store_received_bytes: Counter,
    /// Bytes of memory that hold what was read from the object store. The limit is
    /// tiering.cache_bytes.
    object_store_cache_bytes: Gauge,
    /// Times that the node had to wait for a file descriptor, a thread or kernel memory. If it
    /// rises, raise the process's limits, above all the one on open files.
    resource_shortages: Counter,
    /// Lines dropped from the node's text log because standard error was not read fast enough. If
    /// it rises, the log is incomplete. No record is affected.
    log_lines_dropped: Counter,
}

impl Metrics {
    /// Renders every metric in Prometheus's text format. The arguments are what this node's
    /// broker, group coordinators and active controller reported, if it has them.
    pub fn text(
        &self,
        broker_metrics: Option<BrokerMetrics>,
        lags: Option<Vec<GroupLag>>,
        overview: Option<Arc<Overview>>,
        mirrors: Vec<(String, Lags)>,
        cluster: Option<&Cluster>,
    ) -> String {
        self.log_lines_dropped.inner().store(log::dropped_lines(), Ordering::Relaxed);
        self.resource_shortages.inner().store(shortage::count(), Ordering::Relaxed);
        let mut all = Registry::default();
        all.register_collector(Box::new(process::Reading));
        let registry = all.sub_registry_with_prefix("hawser");
        self.register(registry);
        if let Some(cluster) = cluster {
            registry.register_collector(Box::new(self.traffic.reading(cluster)));
        }
        if let Some(broker_metrics) = broker_metrics {
            registry.register_collector(Box::new(self.stages.reading(&broker_metrics)));
            registry.register_collector(Box::new(broker::Reading(broker_metrics)));
        }
        if let Some(lags) = lags {
            registry.register_collector(Box::new(groups::Reading::of(lags)));
        }
        if let Some(overview) = overview {
            registry.register_collector(Box::new(cluster::Reading(overview)));
        }
        registry.register_collector(Box::new(mirrors::Reading(mirrors)));
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &all)
            .expect("writing to a string cannot fail");
        text
    }
}

/// Escapes a label value. The library does not, and clients choose some values, such as group ids.
fn escape(value: &str) -> String {
    escape_lines(value).replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}
