//! Settings that are each well formed, but make no sense, alone or together.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use hawser_model::metadata::Address;
use hawser_model::share::Bounded;

use super::{
    BadSetting, Checked, Config, ListenerSettings, Role, TlsFiles, listeners, oauth, require,
    security,
};

const MAX_CLUSTER_NAME_BYTES: usize = 100;
const MIN_REQUEST_BYTES: u32 = 1 << 10;
const MIN_REQUEST_MEMORY_BYTES: u32 = 1 << 20;
const MAX_BACKFILL_CHUNK_BYTES: u32 = 64 << 20;
/// A controller writes this many zeros at once, to reserve the space.
const MAX_SNAPSHOT_BYTES: u64 = 256 << 20;
const MAX_NETWORK_THREADS: u32 = 64;
const MAX_BATCHING_INTERVAL: Duration = Duration::from_millis(20);

pub fn whole(config: &Config) -> Checked {
    identity(config)?;
    listeners::check(config)?;
    addresses(config)?;
    config.client_listeners().try_for_each(tls)?;
    security::check(config)?;
    oauth::check(config)?;
    limits(config)?;
    times(config)?;
    coordinator(config)?;
    config.tiering.location()?;
    config.controller.check().map_err(|advice| BadSetting::new("controller", advice))
}

fn are_distinct<T: Ord>(items: impl IntoIterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.into_iter().all(|item| seen.insert(item))
}

fn identity(config: &Config) -> Checked {
    let Config { cluster, id, roles, disks, .. } = config;
    let voters = config.voters();
    require(cluster.len() <= MAX_CLUSTER_NAME_BYTES, "cluster", "give at most 100 bytes")?;
    require(!roles.is_empty(), "roles", "give \"broker\", \"controller\" or both")?;
    require(!disks.is_empty(), "disks", "give at least one folder")?;
    require(are_distinct(disks), "disks", "a folder is listed twice; list each once")?;
    require(!voters.is_empty(), "controllers", "list every controller of the cluster")?;
    require(are_distinct(&voters), "controllers", "an id is listed twice; list each once")?;
    let advice = "a node that is only a controller uses one disk; list only one";
    require(config.has_role(Role::Broker) || disks.len() == 1, "disks", advice)?;
    if config.has_role(Role::Controller) {
        let advice = format!("this node is a controller, so add \"{id}@HOST:PORT\"");
        require(voters.contains(id), "controllers", &advice)
    } else {
        let advice = format!("{id} is a controller's id; choose another, or add that role");
        require(!voters.contains(id), "id", &advice)
    }
}

fn addresses(config: &Config) -> Checked {
    for (place, (setting, address)) in config.ports().enumerate() {
        let is_taken = config.ports().take(place).any(|(_, earlier)| overlap(earlier, address));
        require(
            !is_taken || address.port == 0,
            &setting,
            "give each listener an address of its own",
        )?;
    }
    let is_reachable =
        |address: &Address| !address.host.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified());
    let advice = "others cannot connect to a wildcard address; set this to one that they can reach";
    require(is_reachable(config.advertised_peer()), "advertise.peer", advice)?;
    let mut for_clients = config.client_listeners().filter(|_| config.has_role(Role::Broker));
    for_clients
        .try_for_each(|it| require(is_reachable(it.advertised), &it.key("advertise"), advice))
}

/// Whether two listeners are sure to collide, whatever the machine.
fn overlap(one: &Address, other: &Address) -> bool {
    let ips = one.host.parse::<IpAddr>().ok().zip(other.host.parse::<IpAddr>().ok());
    let has_wildcard = ips.is_some_and(|(one, other)| {
        one.is_ipv4() == other.is_ipv4() && (one.is_unspecified() || other.is_unspecified())
    });
    one.port == other.port && (one.host == other.host || has_wildcard)
}

fn tls(listener: ListenerSettings) -> Checked {
    let TlsFiles { certificate, key, password_file, client_ca, peer_ca, peer_ca_optional } =
        listener.tls;
    let require = |holds, field, advice| require(holds, &listener.key(field), advice);
    let is_wanted = [key, password_file, client_ca, peer_ca].iter().any(|it| it.is_some());
    require(
        certificate.is_some() || !is_wanted,
        "tls.certificate",
        "TLS needs one; give its file",
    )?;
    require(peer_ca.is_some() || !peer_ca_optional, "tls.peer_ca_optional", "set tls.peer_ca too")
}

fn limits(config: &Config) -> Checked {
    let clients = &config.clients;
    let positive = [
        ("clients.max_requests_in_flight", clients.max_requests_in_flight),
        ("clients.max_connections", clients.max_connections),
        ("clients.max_connections_per_address", clients.max_connections_per_address.unwrap_or(1)),
        ("clients.new_producers_per_second", clients.new_producers_per_second.unwrap_or(1)),
        ("broker.backfill_chunk_bytes", config.broker.backfill_chunk_bytes),
    ];
    positive.into_iter().try_for_each(|(key, count)| require(count > 0, key, "give at least 1"))?;
    let fits = clients.max_request_bytes >= MIN_REQUEST_BYTES;
    require(fits, "clients.max_request_bytes", "give at least \"1 KiB\"")?;
    let fits = clients.request_memory_bytes >= MIN_REQUEST_MEMORY_BYTES;
    require(fits, "clients.request_memory_bytes", "give at least \"1 MiB\"")?;
    let fits = clients.response_memory_bytes >= MIN_REQUEST_MEMORY_BYTES;
    require(fits, "clients.response_memory_bytes", "give at least \"1 MiB\"")?;
    let fits = config.broker.backfill_chunk_bytes <= MAX_BACKFILL_CHUNK_BYTES;
    require(fits, "broker.backfill_chunk_bytes", "give at most \"64 MiB\"")?;
    let fits = config.controller.snapshot_bytes <= MAX_SNAPSHOT_BYTES;
    require(fits, "controller.snapshot_bytes", "give at most \"256 MiB\"")?;
    let fits = config.process.network_threads <= MAX_NETWORK_THREADS;
    require(fits, "process.network_threads", "give at most 64")?;
    let fits = config.process.fsync_interval <= MAX_BATCHING_INTERVAL;
    require(fits, "process.fsync_interval", "give at most \"20ms\"")?;
    let fits = config.process.batching_interval <= MAX_BATCHING_INTERVAL;
    require(fits, "process.batching_interval", "give at most \"20ms\"")
}

fn times(config: &Config) -> Checked {
    const SANE: std::ops::RangeInclusive<Duration> =
        Duration::from_millis(1)..=Duration::from_secs(365 * 24 * 3600);
    let Config { clients, process, broker, controller, .. } = config;
    let times = [
        ("clients.idle_timeout", clients.idle_timeout),
        ("process.stop_timeout", process.stop_timeout),
        ("broker.heartbeat_interval", broker.heartbeat_interval),
        ("clients.write_queue_time", clients.write_queue_time),
        ("broker.stall_timeout", broker.stall_timeout),
        ("broker.slow_replica_margin", broker.slow_replica_margin),
        ("broker.producer_expiry", broker.producer_expiry),
        ("controller.broker_session_timeout", controller.broker_session_timeout),
        ("controller.election_timeout", controller.election_timeout),
    ];
    let advice = "give a time from a millisecond to a year";
    times.into_iter().try_for_each(|(key, time)| require(SANE.contains(&time), key, advice))
}

fn coordinator(config: &Config) -> Checked {
    let settings = &config.broker.coordinator;
    let require = |holds, key, advice| require(holds, &format!("broker.coordinator.{key}"), advice);
    require(settings.partitions > 0, "partitions", "give at least 1")?;
    let times = [
        ("consumer_heartbeat_interval", settings.consumer_heartbeat_interval),
        ("offset_retention", settings.offset_retention),
        ("max_transaction_timeout", settings.max_transaction_timeout),
        ("transactional_id_expiry", settings.transactional_id_expiry),
    ];
    for (key, time) in times {
        require(time >= Duration::from_millis(1), key, "give at least a millisecond")?;
    }
    let fits = settings.min_session_timeout <= settings.max_session_timeout;
    require(fits, "max_session_timeout", "give at least min_session_timeout")?;
    let fits = settings.consumer_heartbeat_interval < settings.consumer_session_timeout;
    require(fits, "consumer_session_timeout", "give more than consumer_heartbeat_interval")?;
    let share = &settings.share;
    let some_time = |it: &Bounded<Duration>| it.is_ordered() && it.min >= Duration::from_millis(1);
    let bounds = [
        ("share.delivery_limit", share.delivery_limit.is_ordered() && share.delivery_limit.min > 0),
        ("share.heartbeat_interval", some_time(&share.heartbeat_interval)),
        ("share.lock_duration", some_time(&share.lock_duration)),
        ("share.record_locks", share.record_locks.is_ordered() && share.record_locks.min > 0),
        ("share.session_timeout", some_time(&share.session_timeout)),
    ];
    for (key, fits) in bounds {
        require(fits, key, "give a min above 0, and a default from the min to the max")?;
    }
    let fits = share.heartbeat_interval.default < share.session_timeout.default;
    require(fits, "share.session_timeout.default", "give more than the heartbeat interval")
}
