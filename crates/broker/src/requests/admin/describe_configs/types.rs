//! The type that DescribeConfigs gives for each config.

use hawser_model::dynamic::{DynamicSetting, Kind};

/// Kafka's `ConfigType`.
pub enum Type {
    Boolean = 1,
    Text = 2,
    Int = 3,
    Long = 5,
    Double = 6,
    List = 7,
}

/// Kafka's names mostly end with what says their type.
pub fn of_name(name: &str) -> Type {
    const INTS: [&str; 17] = [
        ".count.limit",
        ".record.locks",
        "assignment.interval.ms",
        "lock.duration.ms",
        ".minutes",
        ".partitions",
        ".timeout.ms",
        "rebalance.delay.ms",
        ".id",
        ".level",
        ".message.bytes",
        "index.interval.bytes",
        "segment.bytes",
        "segment.index.bytes",
        "min.insync.replicas",
        "heartbeat.interval.ms",
        "id.expiration.ms",
    ];
    let ends_with = |endings: &[&str]| endings.iter().any(|it| name.ends_with(it));
    if ends_with(&INTS) {
        Type::Int
    } else if ends_with(&[".ms", ".bytes", ".messages", ".rate", ".second"]) {
        Type::Long
    } else if ends_with(&[".policy", ".replicas", ".listeners", ".dirs"]) {
        Type::List
    } else if ends_with(&[".ratio"]) {
        Type::Double
    } else if ends_with(&[".enable", ".disable", "preallocate"]) {
        Type::Boolean
    } else {
        Type::Text
    }
}

pub fn of_dynamic(setting: &DynamicSetting) -> Type {
    match &setting.kind {
        Kind::Switch => Type::Boolean,
        Kind::Number(range) if *range.end() > i32::MAX as u64 => Type::Long,
        Kind::Number(_) | Kind::Limit => Type::Int,
        Kind::Names => Type::List,
        Kind::Name | Kind::OrNone(_) | Kind::OneOf(_) | Kind::Reset | Kind::Topic => Type::Text,
        Kind::LogLevel | Kind::Milliseconds(_) => of_name(&setting.name),
        Kind::TopicDefault(config) => of_name(config.name),
    }
}
