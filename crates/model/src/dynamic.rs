//! The settings that can be changed while the cluster runs.
//!
//! # Invariant
//!
//! A value in the metadata takes the place of every node's own, and deleting it brings those back.
//! It is stored under Hawser's key and in Kafka's notation, whichever name it was given under.

mod fields;
pub mod share;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::time::Duration;

pub use self::fields::{Dynamic, Field};
use crate::text::{check_name, quantity};
use crate::{SettingValue, TOPIC_SETTINGS, TopicSetting, TopicSettings};

/// Stored values, by their keys.
pub type Values = BTreeMap<String, String>;

pub const TOPIC_PREFIX: &str = "topic.";
pub const POLICY_PREFIX: &str = "controller.policy.";
pub const LOG_LEVEL: &str = "process.log_level";
pub const SESSION_TIMEOUT: &str = "consumer.session.timeout.ms";
pub const HEARTBEAT_INTERVAL: &str = "consumer.heartbeat.interval.ms";

/// How Kafka writes that a count has no limit.
const UNLIMITED: u64 = i32::MAX as u64;
const YEAR_MS: u64 = 365 * 24 * 3_600_000;
const LONGEST_VALUE_BYTES: usize = 100;
const LONGEST_NAMES_BYTES: usize = 16 << 10;
const COUNT: Kind = Kind::Number(1..=UNLIMITED);
const MEMORY: Kind = Kind::Number(1 << 20..=1 << 50);
const TIME_OR_NONE: Kind = Kind::OrNone(&Kind::Milliseconds(0..=100 * YEAR_MS));
const SIZE_OR_NONE: Kind = Kind::OrNone(&Kind::Number(0..=1 << 60));

#[derive(Clone)]
pub struct DynamicSetting {
    /// As in a node's file.
    pub key: String,
    /// Kafka's name for it, or else the key.
    pub name: String,
    pub kind: Kind,
}

#[derive(Clone)]
pub enum Kind {
    Switch,
    LogLevel,
    Number(RangeInclusive<u64>),
    /// A count, or `none`.
    Limit,
    /// Any word, or `none`.
    Name,
    /// Words with commas between them.
    Names,
    OrNone(&'static Kind),
    Milliseconds(RangeInclusive<u64>),
    TopicDefault(&'static TopicSetting),
    OneOf(&'static [&'static str]),
    /// A [`share::Reset`].
    Reset,
    /// The name of a topic that clients may write to, or nothing.
    Topic,
}

const OF_NODES: [(&str, Option<&str>, Kind); 35] = [
    (LOG_LEVEL, None, Kind::LogLevel),
    ("clients.max_connections", Some("max.connections"), COUNT),
    ("clients.max_connections_per_address", Some("max.connections.per.ip"), Kind::Limit),
    ("clients.new_producers_per_second", None, Kind::Limit),
    ("clients.idle_timeout", Some("connections.max.idle.ms"), Kind::Milliseconds(1000..=YEAR_MS)),
    ("broker.auto_create_topics", Some("auto.create.topics.enable"), Kind::Switch),
    ("broker.producer_memory_bytes", None, MEMORY),
    ("broker.coordinator.memory_bytes", None, MEMORY),
    (
        "broker.coordinator.max_transaction_timeout",
        Some("transaction.max.timeout.ms"),
        Kind::Milliseconds(1..=UNLIMITED),
    ),
    ("controller.default_partitions", Some("num.partitions"), Kind::Number(1..=10_000)),
    (
        "controller.default_replication_factor",
        Some("default.replication.factor"),
        Kind::Number(1..=i16::MAX as u64),
    ),
    ("controller.max_topics", None, COUNT),
    ("controller.max_replicas", None, COUNT),
    ("controller.max_replicas_per_broker", None, COUNT),
    ("controller.max_config_bytes", None, COUNT),
    ("controller.policy.partitions.min", None, Kind::Limit),
    ("controller.policy.partitions.max", None, Kind::Limit),
    ("controller.policy.replicas.min", None, Kind::Limit),
    ("controller.policy.replicas.max", None, Kind::Limit),
    ("controller.policy.min_isr.min", None, Kind::Limit),
    ("controller.policy.min_isr.max", None, Kind::Limit),
    ("controller.policy.retention.min", None, TIME_OR_NONE),
    ("controller.policy.retention.max", None, TIME_OR_NONE),
    ("controller.policy.retention_bytes.min", None, SIZE_OR_NONE),
    ("controller.policy.retention_bytes.max", None, SIZE_OR_NONE),
    ("controller.policy.protected_topics", None, Kind::Names),
    ("controller.policy.exempt_topics", None, Kind::Names),
    ("controller.self_heal", None, Kind::Switch),
    ("controller.repair_grace", None, Kind::Milliseconds(0..=YEAR_MS)),
    ("controller.auto_balance", None, Kind::Switch),
    ("controller.balance_delay", None, Kind::Milliseconds(0..=YEAR_MS)),
    ("controller.auto_leader_rebalance", Some("auto.leader.rebalance.enable"), Kind::Switch),
    ("controller.leader_rack", None, Kind::Name),
    ("controller.moves_per_disk", None, Kind::Number(1..=10_000)),
    ("controller.moves_per_broker", None, Kind::Number(1..=10_000)),
];

/// Topic configs, each with the broker config that is its default in Kafka.
const BROKER_NAMES: [(&str, &str); 19] = [
    ("cleanup.policy", "log.cleanup.policy"),
    ("compression.gzip.level", "compression.gzip.level"),
    ("compression.type", "compression.type"),
    ("compression.zstd.level", "compression.zstd.level"),
    ("delete.retention.ms", "log.cleaner.delete.retention.ms"),
    ("local.retention.bytes", "log.local.retention.bytes"),
    ("local.retention.ms", "log.local.retention.ms"),
    ("max.compaction.lag.ms", "log.cleaner.max.compaction.lag.ms"),
    ("max.message.bytes", "message.max.bytes"),
    ("message.timestamp.after.max.ms", "log.message.timestamp.after.max.ms"),
    ("message.timestamp.before.max.ms", "log.message.timestamp.before.max.ms"),
    ("message.timestamp.type", "log.message.timestamp.type"),
    ("min.cleanable.dirty.ratio", "log.cleaner.min.cleanable.ratio"),
    ("min.compaction.lag.ms", "log.cleaner.min.compaction.lag.ms"),
    ("min.insync.replicas", "min.insync.replicas"),
    ("retention.bytes", "log.retention.bytes"),
    ("retention.ms", "log.retention.ms"),
    ("segment.bytes", "log.segment.bytes"),
    ("segment.ms", "log.roll.ms"),
];

/// What can be set for the whole cluster.
pub static OF_CLUSTER: LazyLock<Vec<DynamicSetting>> = LazyLock::new(|| {
    let honoured = |it: &&TopicSetting| matches!(it.value, SettingValue::Honoured { .. });
    // As in Kafka, each topic is made tiered by itself. The internal ones never can be.
    let only_by_topic = ["remote.storage.enable", crate::topic_settings::DEAD_LETTERS];
    let settings = TOPIC_SETTINGS.iter().filter(|it| !only_by_topic.contains(&it.name));
    let defaults = settings.filter(honoured).map(|it| {
        let name = BROKER_NAMES.iter().find(|(topic, _)| *topic == it.name).map(|it| it.1);
        DynamicSetting::new((&format!("{TOPIC_PREFIX}{}", it.name), name, Kind::TopicDefault(it)))
    });
    OF_NODES.into_iter().map(DynamicSetting::new).chain(defaults).collect()
});

/// What can be set for one group. Brokers set narrower bounds on those of a share group.
pub static OF_GROUP: LazyLock<[DynamicSetting; 13]> = LazyLock::new(|| {
    const TIME: Kind = Kind::Milliseconds(1..=UNLIMITED);
    [
        (HEARTBEAT_INTERVAL, Kind::Milliseconds(100..=600_000)),
        (SESSION_TIMEOUT, Kind::Milliseconds(1000..=1_800_000)),
        (share::ASSIGNMENT_INTERVAL, Kind::Milliseconds(0..=15_000)),
        (share::COPY_DEAD_LETTERS, Kind::Switch),
        (share::DEAD_LETTER_TOPIC, Kind::Topic),
        (share::DELIVERY_LIMIT, Kind::Number(1..=i16::MAX as u64)),
        (share::HEARTBEAT_INTERVAL, TIME),
        (share::ISOLATION_LEVEL, Kind::OneOf(&share::ISOLATION_LEVELS)),
        (share::LOCK_DURATION, TIME),
        (share::RECORD_LOCKS, COUNT),
        (share::RENEW, Kind::Switch),
        (share::RESET, Kind::Reset),
        (share::SESSION_TIMEOUT, TIME),
    ]
    .map(|(key, kind)| DynamicSetting::new((key, None, kind)))
});

impl DynamicSetting {
    fn new((key, name, kind): (&str, Option<&str>, Kind)) -> Self {
        Self { key: key.to_owned(), name: name.unwrap_or(key).to_owned(), kind }
    }

    fn of_kind(&self, kind: &Kind) -> Self {
        Self { kind: kind.clone(), ..self.clone() }
    }

    /// Finds a setting of a group, or else of the cluster, by either of its names.
    pub fn named(is_of_group: bool, name: &str) -> Result<&'static Self, String> {
        let all = if is_of_group { &OF_GROUP[..] } else { &OF_CLUSTER[..] };
        all.iter().find(|it| it.key == name || it.name == name).ok_or_else(|| match is_of_group {
            true => {
                let known = Vec::from_iter(all.iter().map(|it| it.key.as_str())).join(", ");
                format!("a group has no config {name}, only {known}")
            }
            false if TopicSetting::named(name).is_some() => {
                format!("{name} is a topic's config; `hawser config list` shows their defaults")
            }
            false => {
                format!("{name} cannot be changed at run time; `hawser config list` shows what can")
            }
        })
    }

    /// The value to store for what was `given` under `name`. A time needs a unit unless that name
    /// has one.
    pub fn parse(&self, name: &str, given: &str) -> Result<String, String> {
        let given = given.trim();
        let is_long = matches!(self.kind, Kind::Topic | Kind::Names);
        let longest = if is_long { LONGEST_NAMES_BYTES } else { LONGEST_VALUE_BYTES };
        if given.len() > longest {
            return Err(format!("the value of {name} may have {longest} bytes"));
        }
        let within = |range: &RangeInclusive<u64>, number: Option<u64>, what: &str, unit: &str| {
            let number = number.filter(|it| range.contains(it)).map(|it| it.to_string());
            number.ok_or(format!("{what} from {} to {}{unit}", range.start(), range.end()))
        };
        let one_of = |words: &[&str]| {
            let found = words.iter().find(|it| it.eq_ignore_ascii_case(given));
            found.map(|&it| it.to_owned()).ok_or(format!("one of {}", words.join(", ")))
        };
        let parsed = match &self.kind {
            Kind::Switch => one_of(&["true", "false"]),
            Kind::LogLevel => one_of(&["ERROR", "WARN", "INFO", "DEBUG", "TRACE"]),
            Kind::Number(range) => within(range, quantity(given), "a whole number", ""),
            Kind::Limit if given == "none" => Ok(UNLIMITED.to_string()),
            Kind::Limit => within(&(1..=UNLIMITED), quantity(given), "none, or", ""),
            Kind::Name if given.is_empty() || given.contains(char::is_control) => {
                Err("a name, or none".to_owned())
            }
            Kind::Name => Ok(given.to_owned()),
            Kind::Milliseconds(range) if name.ends_with(".ms") => {
                within(range, given.parse().ok(), "a whole number", "")
            }
            Kind::Milliseconds(range) => {
                let time = humantime::parse_duration(given).ok();
                let ms = time.and_then(|it| it.as_millis().try_into().ok());
                within(range, ms, "a time with its unit, such as 30s,", " ms")
            }
            Kind::Names => Ok(given.to_owned()),
            Kind::OrNone(_) if given == "none" => Ok(given.to_owned()),
            Kind::OrNone(kind) => return self.of_kind(kind).parse(name, given),
            Kind::OneOf(words) => one_of(words),
            Kind::Reset => given.parse::<share::Reset>().map(|_| given.into()).map_err(Into::into),
            Kind::Topic if given.starts_with("__") => Err("no internal topic".to_owned()),
            Kind::Topic if given.is_empty() => Ok(String::new()),
            Kind::Topic => {
                return check_name(given)
                    .map(|()| given.into())
                    .map_err(|why| format!("{name} must name a topic: {why}"));
            }
            Kind::TopicDefault(config) => {
                let configs = [(config.name.to_owned(), given.to_owned())];
                return TopicSettings::default().overridden(configs.into()).map(|_| given.into());
            }
        };
        parsed.map_err(|wanted| format!("{name} must be {wanted}, not '{given}'"))
    }

    /// A stored value, as it would be given under `name`.
    pub fn show(&self, name: &str, stored: &str) -> String {
        match (&self.kind, stored.parse()) {
            (Kind::Milliseconds(_), Ok(ms)) if !name.ends_with(".ms") => {
                humantime::format_duration(Duration::from_millis(ms)).to_string()
            }
            (Kind::OrNone(kind), Ok(_)) => self.of_kind(kind).show(name, stored),
            (Kind::Limit, Ok(UNLIMITED)) if name == self.key => "none".to_owned(),
            _ => stored.to_owned(),
        }
    }
}

/// The `founding` defaults of topics, with those among `dynamic` in their place.
pub fn topic_defaults(founding: &Values, dynamic: &Values) -> Values {
    let changed = dynamic.iter().filter_map(|(key, value)| {
        Some((key.strip_prefix(TOPIC_PREFIX)?.to_owned(), value.clone()))
    });
    founding.clone().into_iter().chain(changed).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(name: &str, given: &str) -> Result<String, String> {
        DynamicSetting::named(false, name)?.parse(name, given)
    }

    #[test]
    fn a_time_is_never_taken_in_a_unit_that_was_not_named() {
        assert_eq!(parse("clients.idle_timeout", "5m").unwrap(), "300000");
        assert_eq!(parse("connections.max.idle.ms", "300000").unwrap(), "300000");
        assert!(parse("controller.repair_grace", "300").unwrap_err().contains("its unit"));
    }

    #[test]
    fn each_of_kafkas_names_stands_for_a_topic_config() {
        assert!(BROKER_NAMES.iter().all(|(topic, _)| TopicSetting::named(topic).is_some()));
        assert_eq!(DynamicSetting::named(false, "log.roll.ms").unwrap().key, "topic.segment.ms");
        assert!(parse("log.retention.ms", "soon").unwrap_err().contains("whole number"));
    }
}
