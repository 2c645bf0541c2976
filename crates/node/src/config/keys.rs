//! The table of settings. A field becomes a setting by being named here.

use super::value::Value;
use super::{BadSetting, Config, NamedListener};

/// The keys below this are topic settings, under Kafka's names.
pub const TOPIC_PREFIX: &str = "topic.";

pub struct Key<T> {
    pub name: &'static str,
    pub field: fn(&mut T) -> &mut dyn Value,
}

macro_rules! keys {
    ($table:ident of $owner:ty: $($first:ident $(. $rest:ident)*,)*) => {
        pub const $table: &[Key<$owner>] = &[$(Key {
            name: concat!(stringify!($first) $(, ".", stringify!($rest))*),
            field: |config| &mut config.$first $(.$rest)*,
        }),*];
    };
}

keys! {
    LISTENER_KEYS of NamedListener:
    listen,
    advertise,
    sasl,
    tls.certificate,
    tls.key,
    tls.password_file,
    tls.client_ca,
}

keys! {
    KEYS of Config:
    cluster,
    id,
    roles,
    rack,
    disks,
    controllers,
    listen.kafka,
    listen.peer,
    listen.http,
    advertise.kafka,
    advertise.peer,
    tls.certificate,
    tls.key,
    tls.password_file,
    tls.client_ca,
    tls.peer_ca,
    tls.peer_ca_optional,
    security.sasl,
    security.admin_user,
    security.admin_password_file,
    security.super_users,
    security.principal_mapping_rules,
    security.node_secret_file,
    security.node_secret_optional,
    security.allow_unauthenticated,
    security.http_hosts,
    oauth.jwks_url,
    oauth.jwks_ca,
    oauth.issuer,
    oauth.audience,
    oauth.user_claim,
    clients.max_request_bytes,
    clients.max_requests_in_flight,
    clients.request_memory_bytes,
    clients.write_queue_time,
    clients.response_memory_bytes,
    clients.max_connections,
    clients.max_connections_per_address,
    clients.new_producers_per_second,
    clients.idle_timeout,
    process.log_level,
    process.log_json,
    process.network_threads,
    process.batching_interval,
    process.fsync_interval,
    process.stop_timeout,
    testing.fault_injection,
    testing.memory_disks,
    broker.auto_create_topics,
    broker.share_groups,
    broker.heartbeat_interval,
    broker.stall_timeout,
    broker.slow_replica_margin,
    broker.tail_bytes,
    broker.producer_expiry,
    broker.producer_memory_bytes,
    broker.replay_bytes,
    broker.backfill_chunk_bytes,
    broker.coordinator.partitions,
    broker.coordinator.min_session_timeout,
    broker.coordinator.max_session_timeout,
    broker.coordinator.initial_rebalance_delay,
    broker.coordinator.consumer_session_timeout,
    broker.coordinator.consumer_heartbeat_interval,
    broker.coordinator.offset_retention,
    broker.coordinator.max_transaction_timeout,
    broker.coordinator.transactional_id_expiry,
    broker.coordinator.memory_bytes,
    broker.coordinator.skipped_batches,
    broker.coordinator.share.max_members,
    broker.coordinator.share.max_sessions,
    broker.coordinator.share.assignment_interval,
    broker.coordinator.share.delivery_limit.default,
    broker.coordinator.share.delivery_limit.min,
    broker.coordinator.share.delivery_limit.max,
    broker.coordinator.share.heartbeat_interval.default,
    broker.coordinator.share.heartbeat_interval.min,
    broker.coordinator.share.heartbeat_interval.max,
    broker.coordinator.share.lock_duration.default,
    broker.coordinator.share.lock_duration.min,
    broker.coordinator.share.lock_duration.max,
    broker.coordinator.share.record_locks.default,
    broker.coordinator.share.record_locks.min,
    broker.coordinator.share.record_locks.max,
    broker.coordinator.share.session_timeout.default,
    broker.coordinator.share.session_timeout.min,
    broker.coordinator.share.session_timeout.max,
    controller.default_partitions,
    controller.default_replication_factor,
    controller.max_topics,
    controller.max_replicas,
    controller.max_replicas_per_broker,
    controller.max_config_bytes,
    controller.policy.partitions.min,
    controller.policy.partitions.max,
    controller.policy.replicas.min,
    controller.policy.replicas.max,
    controller.policy.min_isr.min,
    controller.policy.min_isr.max,
    controller.policy.retention.min,
    controller.policy.retention.max,
    controller.policy.retention_bytes.min,
    controller.policy.retention_bytes.max,
    controller.policy.protected_topics,
    controller.policy.exempt_topics,
    controller.broker_session_timeout,
    controller.election_timeout,
    controller.self_heal,
    controller.repair_grace,
    controller.auto_balance,
    controller.balance_delay,
    controller.auto_leader_rebalance,
    controller.leader_rebalance_delay,
    controller.leader_rack,
    controller.moves_per_disk,
    controller.moves_per_broker,
    controller.copyset_peers,
    controller.snapshot_bytes,
    storage.journal_file_bytes,
    storage.journal_file_age,
    storage.sort_delay,
    storage.segment_bytes,
    storage.compaction_keys,
    storage.tick,
    storage.scrub_bytes_per_second,
    storage.scrub_period,
    storage.scrub_pause,
    tiering.url,
    tiering.cache_bytes,
}

pub fn assign(config: &mut Config, name: &str, value: &toml::Value) -> Result<(), BadSetting> {
    if let Some(topic_setting) = name.strip_prefix(TOPIC_PREFIX) {
        let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        config.controller.topic_defaults.insert(topic_setting.to_owned(), text);
        return Ok(());
    }
    let field = match name.strip_prefix("listeners.") {
        Some(rest) => listener_field(config, rest).ok_or_else(|| unknown_of_listener(name))?,
        None => {
            (KEYS.iter().find(|key| key.name == name).ok_or_else(|| unknown(name))?.field)(config)
        }
    };
    field
        .assign(value)
        .map_err(|wanted| BadSetting::new(name, format!("{value} is not valid; give {wanted}")))
}

fn listener_field<'a>(config: &'a mut Config, key: &str) -> Option<&'a mut dyn Value> {
    let (listener, name) = key.split_once('.')?;
    let key = LISTENER_KEYS.iter().find(|key| key.name == name)?;
    Some((key.field)(config.listeners.entry(listener.to_owned()).or_default()))
}

fn unknown_of_listener(name: &str) -> BadSetting {
    let known = Vec::from_iter(LISTENER_KEYS.iter().map(|key| key.name)).join(", ");
    BadSetting::new(name, format!("there is no such setting; a table [listeners.NAME] has {known}"))
}

/// Only a slip of the finger, or a missing table, gets a hint. One of Kafka's names may look like a
/// setting that means something else.
fn unknown(name: &str) -> BadSetting {
    let slips = |key: &&Key<Config>| {
        let last = key.name.rsplit('.').next().unwrap_or(key.name);
        let to = |known| strsim::damerau_levenshtein(name, known);
        to(key.name).min(to(last))
    };
    let nearest = KEYS.iter().min_by_key(slips);
    let advice = match nearest.filter(|key| slips(key) <= (name.len() / 4).min(2)) {
        Some(key) => format!("there is no such setting; did you mean `{}`?", key.name),
        None => "there is no such setting; docs/configuration.md lists them all, and \
                 docs/kafka-equivalents.md has their names in Kafka"
            .to_owned(),
    };
    BadSetting::new(name, advice)
}
