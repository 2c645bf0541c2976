//! What an operator may set on the controllers. All controllers should be given the same settings.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::TopicSettings;

use crate::policy::Policy;

/// Below this, timers would keep a controller spinning.
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(20);
/// A broker is sent the whole metadata in one message, which may have 1 GiB. This leaves a margin.
const MOST_METADATA_BYTES: usize = 900 << 20;
/// The most that a topic with the longest name takes in the metadata, and a partition's only replica.
const BYTES_PER_TOPIC: usize = 400;
const BYTES_PER_REPLICA: usize = 160;

#[derive(Clone, Debug)]
pub struct Settings {
    /// The partition count of a topic whose creator does not give one.
    pub default_partitions: u32,
    /// The replication factor of a topic whose creator does not give one. Such a topic is refused
    /// until there are that many brokers.
    pub default_replication_factor: u16,
    /// This is the only controller and a broker too, and no replication was configured. A topic
    /// then starts on the brokers that there are, and gains replicas as others join.
    pub is_standalone: bool,
    /// What topics get unless they say otherwise, under Kafka's names for topic settings, such as
    /// `min.insync.replicas` (2 if absent) and `retention.ms`. See [`Settings::check`].
    pub topic_defaults: BTreeMap<String, String>,
    /// No topic is created beyond this many.
    pub max_topics: usize,
    /// No partition is created beyond this many replicas in all, since every node knows of each.
    pub max_replicas: usize,
    /// No partition is created beyond this many replicas for each registered broker.
    pub max_replicas_per_broker: usize,
    /// No topic config, ACL, user, quota or throttle is added beyond this many bytes of them all.
    pub max_config_bytes: usize,
    pub policy: Policy,
    /// The minimum time without a heartbeat after which a broker is fenced. A broker whose
    /// heartbeats are often late is given longer.
    pub broker_session_timeout: Duration,
    /// The minimum time without a message from the active controller after which the others elect a
    /// new one.
    pub election_timeout: Duration,
    /// Whether lost replicas are rebuilt without being asked for.
    pub self_heal: bool,
    /// How long a broker may be away, or a disk stalled, before its replicas are rebuilt elsewhere.
    pub repair_grace: Duration,
    /// Whether leaders and replicas are moved to even out the load, and to relieve disks that are
    /// filling up.
    pub auto_balance: bool,
    /// How long the brokers and disks must have been unchanged before the balancer acts.
    pub balance_delay: Duration,
    /// Whether leadership goes back to each partition's preferred replica.
    pub auto_leader_rebalance: bool,
    /// How long a preferred replica must have been in sync before it is given leadership again.
    pub leader_rebalance_delay: Duration,
    /// The rack from which a partition is led, if it has a replica there. It saves producers in that
    /// rack a hop between zones, but its brokers then serve all clients. So set it only where the
    /// clients are in one rack. See journal/balance-by-traffic.md.
    pub leader_rack: Option<String>,
    /// The most replicas that repair, draining and balancing fill on one disk at a time. Small
    /// replicas count for a fraction of one.
    pub moves_per_disk: u32,
    /// The same limit as `moves_per_disk`, for all the disks of one broker together.
    pub moves_per_broker: u32,
    /// How many other brokers each should share partitions with. 0 lifts the bound.
    pub copyset_peers: u32,
    /// The least that the metadata log grows between two snapshots.
    pub snapshot_bytes: u64,
    /// How many partitions one step of a failover reviews. Only tests change it.
    pub slice_partitions: usize,
}

hawser_model::dynamic_fields! {
    Settings, "controller": default_partitions, default_replication_factor, max_topics, max_replicas,
    max_replicas_per_broker, max_config_bytes, self_heal, repair_grace, auto_balance, balance_delay,
    auto_leader_rebalance, leader_rack, moves_per_disk, moves_per_broker,
    policy.partitions.min, policy.partitions.max, policy.replicas.min, policy.replicas.max,
    policy.min_isr.min, policy.min_isr.max, policy.retention.min, policy.retention.max,
    policy.retention_bytes.min, policy.retention_bytes.max, policy.protected_topics,
    policy.exempt_topics,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            default_partitions: 1,
            default_replication_factor: 3,
            is_standalone: false,
            topic_defaults: BTreeMap::new(),
            max_topics: 100_000,
            policy: Policy::default(),
            max_config_bytes: 64 << 20,
            max_replicas: 3_200_000,
            max_replicas_per_broker: 200_000,
            broker_session_timeout: Duration::from_millis(1200),
            election_timeout: Duration::from_millis(400),
            self_heal: true,
            repair_grace: Duration::from_secs(300),
            auto_balance: true,
            balance_delay: Duration::from_secs(60),
            auto_leader_rebalance: true,
            leader_rebalance_delay: Duration::from_secs(5),
            leader_rack: None,
            moves_per_disk: 2,
            moves_per_broker: 48,
            copyset_peers: 14,
            snapshot_bytes: 1 << 20,
            slice_partitions: 250,
        }
    }
}

impl Settings {
    /// Says what is wrong with these settings, if anything, and how to correct it.
    pub fn check(&self) -> Result<(), String> {
        if self.default_partitions == 0 || self.default_replication_factor == 0 {
            return Err(
                "default_partitions and default_replication_factor must be at least 1".to_owned()
            );
        }
        if self.moves_per_disk == 0 || self.moves_per_broker == 0 {
            return Err("moves_per_disk and moves_per_broker must be at least 1".to_owned());
        }
        if self.broker_session_timeout.min(self.election_timeout) < SHORTEST_TIMEOUT {
            return Err(format!(
                "broker_session_timeout and election_timeout must be at least {SHORTEST_TIMEOUT:?}"
            ));
        }
        let most_bytes = (self.max_topics.saturating_mul(BYTES_PER_TOPIC))
            .saturating_add(self.max_replicas.saturating_mul(BYTES_PER_REPLICA))
            .saturating_add(self.max_config_bytes);
        if most_bytes > MOST_METADATA_BYTES {
            return Err(format!(
                "max_topics, max_replicas and max_config_bytes allow {} MiB of metadata, and a \
                 broker can be sent only {} MiB; lower them",
                most_bytes >> 20,
                MOST_METADATA_BYTES >> 20
            ));
        }
        self.policy.check()?;
        let minimum = self.default_topic_settings()?.min_isr;
        let is_given = self.topic_defaults.contains_key("min.insync.replicas");
        if is_given && u16::from(minimum) > self.default_replication_factor {
            return Err(format!(
                "default_replication_factor must be at least min.insync.replicas, {minimum}"
            ));
        }
        Ok(())
    }

    pub(crate) fn default_topic_settings(&self) -> Result<TopicSettings, String> {
        TopicSettings::default().overridden(self.topic_defaults.clone())
    }
}
