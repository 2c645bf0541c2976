//! A topic that is yet to be created, and the settings that may be drawn for one.

use std::ops::RangeInclusive;

use hawser_model::NodeId;
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::create_topics_request::{
    CreatableReplicaAssignment, CreatableTopic, CreatableTopicConfig,
};
use hawser_protocol::kafka::messages::{CreateTopicsRequest, TopicName};

use crate::dice::Dice;

type DrawValue = fn(&mut Dice) -> String;

/// The settings that bear on what a topic keeps. Each is drawn without regard to the others.
pub const TOPIC_SETTINGS: [(&str, DrawValue); 10] = [
    ("cleanup.policy", |dice| dice.one_of(["delete", "compact", "compact,delete"]).to_owned()),
    ("retention.ms", |dice| limit(dice, 500..=60_000)),
    ("retention.bytes", |dice| limit(dice, 1..=400_000)),
    ("segment.ms", |dice| dice.size(100..=5_000).to_string()),
    ("segment.bytes", |dice| dice.size(500..=100_000).to_string()),
    ("message.timestamp.type", |dice| dice.one_of(["CreateTime", "LogAppendTime"]).to_owned()),
    ("delete.retention.ms", |dice| dice.size(1..=10_000).to_string()),
    ("min.compaction.lag.ms", |dice| dice.size(1..=5_000).to_string()),
    ("max.compaction.lag.ms", |dice| dice.size(500..=10_000).to_string()),
    ("min.cleanable.dirty.ratio", |dice| dice.one_of(["0", "0.1", "0.5"]).to_owned()),
];

pub const TIMEOUT_MS: i32 = 3000;

#[derive(Clone, Debug, Default)]
pub struct TopicPlan {
    pub name: String,
    pub partitions: i32,
    pub replicas: i16,
    /// If there are any, the brokers of the one partition.
    pub brokers: Vec<NodeId>,
    /// Under Kafka's names.
    pub settings: Vec<(&'static str, String)>,
}

impl TopicPlan {
    pub fn request(&self) -> CreateTopicsRequest {
        let settings = self.settings.iter().map(|(name, value)| {
            let value = Some(StrBytes::from_string(value.clone()));
            CreatableTopicConfig::default().with_name((*name).into()).with_value(value)
        });
        let topic =
            CreatableTopic::default().with_name(name(&self.name)).with_configs(settings.collect());
        let topic = if self.brokers.is_empty() {
            topic.with_num_partitions(self.partitions).with_replication_factor(self.replicas)
        } else {
            let brokers = self.brokers.iter().map(|node| node.to_wire().into()).collect();
            let assignment = CreatableReplicaAssignment::default().with_broker_ids(brokers);
            topic
                .with_num_partitions(-1)
                .with_replication_factor(-1)
                .with_assignments(vec![assignment])
        };
        CreateTopicsRequest::default().with_topics(vec![topic]).with_timeout_ms(TIMEOUT_MS)
    }
}

pub fn name(name: &str) -> TopicName {
    TopicName(StrBytes::from_string(name.to_owned()))
}

/// A setting that bears on what a topic keeps, and a value for it.
pub fn draw_topic_setting(dice: &mut Dice) -> (&'static str, String) {
    let (name, draw) = dice.one_of(TOPIC_SETTINGS);
    (name, draw(dice))
}

/// Sometimes -1, which is no limit.
fn limit(dice: &mut Dice, range: RangeInclusive<u64>) -> String {
    if dice.chance(0.25) { "-1".to_owned() } else { dice.size(range).to_string() }
}
