//! A broker's settings under Kafka's config names.
//!
//! Those that cannot be changed at run time are listed because tools read them.

use hawser_model::NodeId;
use hawser_model::dynamic::Field;
use hawser_model::metadata::Flow;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::Rejection;

use super::controller::Checked;
use crate::disks::{Disk, Disks};
use crate::view::View;

/// The config by which the command line knows that it has reached the cluster and the process that
/// it means. Any user may read it, and it is given only when asked for alone.
pub const IDENTITY: &str = "hawser.identity";
/// It follows [`IDENTITY`] at a broker that hears no controller, so that a command can prefer another.
pub const OUT_OF_TOUCH: &str = "hawser.out.of.touch";

pub const ROOT_LOGGER: &str = "root";

pub const THROTTLES: [(&str, Flow); 3] = [
    ("follower.replication.throttled.rate", Flow::In),
    ("leader.replication.throttled.rate", Flow::Out),
    ("replica.alter.log.dirs.io.max.bytes.per.second", Flow::BetweenDisks),
];

/// Parses a broker resource's name. The empty name gives `None`, the default for all brokers.
pub fn broker_named(name: &str) -> Checked<Option<NodeId>> {
    let id = (!name.is_empty()).then(|| name.parse().map(NodeId::new)).transpose();
    id.map_err(|_| {
        Rejection::new(ErrorCode::InvalidRequest, format!("'{name}' is not a broker id"))
    })
}

/// The id of the cluster's metadata log, if it is known yet, a slash, and this process's `boot`.
pub fn identity(view: &View) -> String {
    let log = view.cluster.metadata_log_id().map(|it| it.to_string());
    format!("{}/{}", log.unwrap_or_default(), view.config.boot)
}

pub fn fixed(view: &View, disks: &Disks) -> Vec<(&'static str, String)> {
    let (config, settings) = (&view.config, &view.config.settings);
    let paths: Vec<_> = disks.all().map(Disk::path).collect();
    let mut listeners = vec![format!("{}://{}", config.security.protocol(), config.kafka)];
    listeners.extend(config.listeners.iter().map(|(name, address)| format!("{name}://{address}")));
    let groups = &settings.coordinator;
    vec![
        ("advertised.listeners", listeners.join(",")),
        ("broker.heartbeat.interval.ms", settings.heartbeat_interval.as_millis().to_string()),
        ("broker.id", config.id.to_string()),
        ("broker.rack", config.rack.clone().unwrap_or_default()),
        ("delete.topic.enable", true.to_string()),
        ("group.consumer.heartbeat.interval.ms", groups.consumer_heartbeat_interval.get()),
        ("group.consumer.session.timeout.ms", groups.consumer_session_timeout.get()),
        ("group.initial.rebalance.delay.ms", groups.initial_rebalance_delay.get()),
        ("group.max.session.timeout.ms", groups.max_session_timeout.get()),
        ("group.min.session.timeout.ms", groups.min_session_timeout.get()),
        ("log.dirs", paths.join(",")),
        ("node.id", config.id.to_string()),
        ("offsets.retention.minutes", groups.offset_retention.as_secs().div_ceil(60).to_string()),
        ("offsets.topic.num.partitions", groups.partitions.get()),
        ("producer.id.expiration.ms", settings.producer_expiry.as_millis().to_string()),
        ("replica.lag.time.max.ms", settings.stall_timeout.as_millis().to_string()),
        ("transaction.state.log.num.partitions", groups.partitions.get()),
        ("transactional.id.expiration.ms", groups.transactional_id_expiry.get()),
        ("unclean.leader.election.enable", false.to_string()),
    ]
}
