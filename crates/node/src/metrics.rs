//! What a node counts. Each figure is an atomic, so counting takes no lock.

mod cluster;
mod groups;
mod vitals;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use hawser_broker::Vitals;
use hawser_model::text::escape_lines;
use hawser_protocol::peer::status_query::{GroupLag, Overview};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::{log, process, shortage};

macro_rules! metrics {
    ($(#[doc = $help:literal] $name:ident: $kind:ty,)*) => {
        #[derive(Default)]
        pub struct Metrics {
            $(#[doc = $help] pub $name: $kind,)*
        }

        impl Metrics {
            fn registry(&self) -> Registry {
                let mut registry = Registry::with_prefix("hawser");
                $(
                    let help = $help.trim().trim_end_matches('.');
                    registry.register(stringify!($name), help, self.$name.clone());
                )*
                registry
            }
        }
    };
}

metrics! {
    /// 1 if the node is ready.
    ready: Gauge,
    /// 1 on the controller that decides.
    active_controller: Gauge,
    /// Steps of the broker's state machine.
    broker_steps: Counter,
    /// Events given to the broker's state machine.
    broker_events: Counter,
    /// Time spent in the broker's state machine.
    broker_step_microseconds: Counter,
    /// Network threads at work. With none, the state machine's thread serves the sockets.
    network_threads: Gauge,
    /// Open client connections.
    client_connections: Gauge,
    /// Client connections closed at once, for being over a limit.
    client_connections_refused: Counter,
    /// Client connections closed for a bad or stalled request, an unread answer, or a new producer.
    client_connections_evicted: Counter,
    /// TLS handshakes that a client got wrong, or that showed no good certificate.
    client_handshakes_failed: Counter,
    /// Logins that failed, on the Kafka port or over HTTP.
    logins_refused: Counter,
    /// Links from other nodes that were refused.
    peer_links_refused: Counter,
    /// Requests read from clients.
    client_requests: Counter,
    /// Requests that were decoded on a thread apart.
    client_requests_offloaded: Counter,
    /// Requests that had to wait for memory.
    client_requests_delayed: Counter,
    /// Requests that were left unread for a while, because their client was over a quota.
    client_requests_throttled: Counter,
    /// 1 while large writes must take turns on the link, because they were timing out on their way.
    client_link_saturated: Gauge,
    /// Bytes of requests.
    client_received_bytes: Counter,
    /// Bytes of responses.
    client_sent_bytes: Counter,
    /// Messages sent to other nodes.
    peer_sent_messages: Counter,
    /// Bytes sent to other nodes.
    peer_sent_bytes: Counter,
    /// Bytes received from other nodes.
    peer_received_bytes: Counter,
    /// Links to other nodes that broke.
    peer_links_broken: Counter,
    /// Disks that have failed or could not be opened.
    disk_failures: Counter,
    /// Times that the node lacked a file descriptor, a thread or kernel memory, and had to wait.
    resource_shortages: Counter,
    /// Lines left out of the log because it could not be written fast enough.
    log_lines_dropped: Counter,
}

impl Metrics {
    /// In Prometheus's format, with whatever this node's state machines had to show.
    pub fn text(
        &self,
        vitals: Option<Vitals>,
        lags: Option<Vec<GroupLag>>,
        overview: Option<Arc<Overview>>,
    ) -> String {
        self.log_lines_dropped.inner().store(log::dropped_lines(), Ordering::Relaxed);
        self.resource_shortages.inner().store(shortage::count(), Ordering::Relaxed);
        let mut registry = self.registry();
        if let Some(vitals) = vitals {
            registry.register_collector(Box::new(vitals::Reading(vitals)));
        }
        if let Some(lags) = lags {
            registry.register_collector(Box::new(groups::Reading(lags)));
        }
        if let Some(overview) = overview {
            registry.register_collector(Box::new(cluster::Reading(overview)));
        }
        let mut text = format!(
            "# HELP process_cpu_seconds Processor time used, by all threads.\n\
             # TYPE process_cpu_seconds counter\n\
             process_cpu_seconds_total {}\n",
            process::processor_time().as_secs_f64()
        );
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a string cannot fail");
        text
    }
}

/// The library writes a label's value as it is given, and clients choose some of them.
fn escape(value: &str) -> String {
    escape_lines(value).replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}
