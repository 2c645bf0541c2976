//! A broker's identity, and the settings that an operator may give it.

use std::time::Duration;

use hawser_model::dynamic::Values;
use hawser_model::metadata::{Address, Broker, NamedListeners};
use hawser_model::{NodeId, Nonce};
use hawser_replication::Limits;

use crate::producer_ids::ProducerIdKey;

#[derive(Clone, Debug)]
pub struct Config {
    /// The cluster's name, which clients see as the cluster id.
    pub cluster: String,
    pub id: NodeId,
    pub boot: Nonce,
    pub producer_id_key: ProducerIdKey,
    pub rack: Option<String>,
    /// The address that is advertised to clients of the main listener.
    pub kafka: Address,
    pub listeners: NamedListeners,
    /// The address that is advertised to other nodes.
    pub peer: Address,
    /// The controllers to contact until the metadata lists them.
    pub controllers: Vec<NodeId>,
    pub security: Security,
    pub settings: Settings,
}

/// One of this broker's listeners: the main one is 0, and those of [`Config::listeners`] follow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListenerId(pub u8);

impl Config {
    /// Where a client of `listener` reaches `broker`. `None` if that has no listener of the same name.
    pub(crate) fn address_of<'a>(
        &self,
        broker: &'a Broker,
        listener: ListenerId,
    ) -> Option<&'a Address> {
        let Some(place) = listener.0.checked_sub(1) else { return Some(&broker.kafka) };
        broker.listeners.get(self.listeners.keys().nth(place.into())?)
    }
}

/// What the broker needs to know about how its clients are authenticated.
#[derive(Clone, Debug, Default)]
pub struct Security {
    /// Whether clients are authenticated at all.
    pub authenticates: bool,
    /// No listener offers SCRAM, but one offers PLAIN, which cannot tell two passwords apart.
    pub has_only_plain: bool,
    /// The user whose password is in the configuration.
    pub admin: Option<String>,
    /// These two are the main listener's.
    pub tls: bool,
    pub sasl: bool,
}

impl Security {
    /// Kafka's name for the security protocol.
    pub(crate) fn protocol(&self) -> &'static str {
        match (self.sasl, self.tls) {
            (false, false) => "PLAINTEXT",
            (false, true) => "SSL",
            (true, false) => "SASL_PLAINTEXT",
            (true, true) => "SASL_SSL",
        }
    }
}

#[derive(Clone, Debug)]
pub struct Settings {
    pub auto_create_topics: bool,
    /// Whether share groups are served, once the cluster's feature level allows them. It must be the same on
    /// every broker.
    pub share_groups: bool,
    pub heartbeat_interval: Duration,
    /// How far a disk or a follower may be behind with its work before it counts as failed.
    pub stall_timeout: Duration,
    /// A replica never counts as slow for taking up to this much longer over a write than its peers.
    pub slow_replica_margin: Duration,
    /// How much committed data is kept in memory for followers and consumers.
    pub tail_bytes: usize,
    /// How long a producer may be silent in a partition before it counts as expired there.
    pub producer_expiry: Duration,
    /// How many expired producers go to disk together, as one page. Only tests change it.
    pub page_producers: usize,
    /// How many producers one replica keeps in memory. Only tests change it.
    pub table_producers: usize,
    /// How many pairs of producer and partition one connection may add at once. Only tests change it.
    pub connection_producers: u32,
    /// How much memory the producers of all replicas may take before idle ones go to disk.
    pub producer_memory_bytes: usize,
    /// How many bytes a replica may append before its producer state is saved again. This bounds
    /// the replay during recovery.
    pub replay_bytes: u64,
    /// The most bytes that one backfill request fetches.
    pub backfill_chunk_bytes: u32,
    /// How many producers' states go into one message of a jump. Only tests change it.
    pub piece_entries: usize,
    /// How many replicas one step takes up, of work that can wait. Only tests change it.
    pub slice_replicas: usize,
    /// Whether `tiering.url` is set. No topic can become tiered until every broker has it.
    pub has_object_store: bool,
    /// Smaller objects are uploaded only because of their age. Only tests change it.
    pub small_object_bytes: u64,
    pub coordinator: hawser_coordinator::Settings,
    /// What the node's file gives for each dynamic setting. The broker adds those of this struct.
    pub in_file: Values,
}

hawser_model::dynamic_fields! {
    Settings, "broker": auto_create_topics, producer_memory_bytes, coordinator.memory_bytes,
    coordinator.max_transaction_timeout,
}

impl Settings {
    pub(crate) fn log_limits(&self) -> Limits {
        Limits {
            replay_bytes: self.replay_bytes,
            producer_expiry: self.producer_expiry,
            page_producers: self.page_producers,
            table_producers: self.table_producers,
            piece_entries: self.piece_entries,
        }
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            auto_create_topics: true,
            share_groups: true,
            heartbeat_interval: Duration::from_millis(200),
            stall_timeout: Duration::from_millis(1200),
            slow_replica_margin: Duration::from_millis(20),
            tail_bytes: 64 << 20,
            producer_expiry: Duration::from_secs(24 * 3600),
            page_producers: 8192,
            table_producers: 1 << 18,
            connection_producers: 200_000,
            producer_memory_bytes: 4 << 30,
            replay_bytes: 1 << 20,
            backfill_chunk_bytes: 4 << 20,
            piece_entries: 8192,
            slice_replicas: 250,
            has_object_store: false,
            small_object_bytes: 1 << 20,
            coordinator: hawser_coordinator::Settings::default(),
            in_file: Values::new(),
        }
    }
}
