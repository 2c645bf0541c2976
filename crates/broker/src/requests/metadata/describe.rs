//! Builds a Metadata response from the broker's metadata.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::NodeId;
use hawser_model::metadata::{Address, Broker, DiskState, Partition, Replica, Topic};
use hawser_protocol::kafka::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use hawser_protocol::kafka::messages::{BrokerId, MetadataResponse, TopicName};
use hawser_protocol::kafka::{ErrorCode, TopicRef};

use crate::config::ListenerId;
use crate::requests::wire::{broker_id, broker_ids, text};
use crate::view::View;

/// The topics that a Metadata request asks for. `None` means all that are [`listed`].
pub type Question = Option<BTreeSet<TopicRef>>;

/// librdkafka would give a topic that is set aside to a consumer whose pattern matches it, although it is
/// marked as internal.
pub fn listed(view: &View) -> impl Iterator<Item = &Topic> {
    view.cluster.topics().filter(|it| !it.is_set_aside())
}

/// Whom an answer is for, which decides the brokers that it lists and their addresses.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Audience {
    pub listener: ListenerId,
    /// The brokers that are listed although they are down.
    pub departed: Vec<Listed>,
}

/// What a Metadata response says of a broker.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Listed {
    pub id: NodeId,
    pub address: Address,
    rack: Option<String>,
}

impl Listed {
    /// `None` if the broker lacks that listener.
    pub fn of(view: &View, broker: &Broker, listener: ListenerId) -> Option<Self> {
        let address = view.config.address_of(broker, listener)?.clone();
        Some(Self { id: broker.id, address, rack: broker.rack.clone() })
    }
}

/// `creation_errors` has the error for each topic that could not be auto-created.
pub fn describe(
    view: &View,
    question: &Question,
    audience: &Audience,
    creation_errors: &BTreeMap<String, ErrorCode>,
) -> MetadataResponse {
    let listener = audience.listener;
    let describe_named = |named: &TopicRef| match (view.find_topic(named), named) {
        (Ok(topic), _) => describe_topic(view, topic, listener),
        (Err(code), TopicRef::Name(name)) => {
            refusal(named, *creation_errors.get(&**name).unwrap_or(&code))
        }
        (Err(code), TopicRef::Id(_)) => refusal(named, code),
    };
    let topics = match question {
        Some(named) => named.iter().map(describe_named).collect(),
        None => listed(view).map(|topic| describe_topic(view, topic, listener)).collect(),
    };
    without_topics(view, describe_brokers(view, audience).collect()).with_topics(topics)
}

pub fn describe_brokers(
    view: &View,
    Audience { listener, departed, .. }: &Audience,
) -> impl Iterator<Item = MetadataResponseBroker> {
    let up = view.cluster.brokers().filter(|it| it.is_up());
    let up = up.filter_map(|it| Listed::of(view, it, *listener));
    up.chain(departed.iter().filter(|it| !view.cluster.is_up(it.id)).cloned()).map(|it| {
        MetadataResponseBroker::default()
            .with_node_id(broker_id(it.id))
            .with_host(text(&it.address.host))
            .with_port(it.address.port.into())
            .with_rack(it.rack.as_ref().map(text))
    })
}

pub fn without_topics(view: &View, brokers: Vec<MetadataResponseBroker>) -> MetadataResponse {
    MetadataResponse::default()
        .with_cluster_id(Some(text(&view.config.cluster)))
        // Any broker forwards changes, and the client has surely reached this one.
        .with_controller_id(broker_id(view.config.id))
        .with_brokers(brokers)
}

pub fn refusal(topic: &TopicRef, code: ErrorCode) -> MetadataResponseTopic {
    let row = MetadataResponseTopic::default().with_error_code(code.code());
    match topic {
        TopicRef::Name(name) => row.with_name(Some(TopicName(name.clone()))),
        TopicRef::Id(uuid) => row.with_topic_id(*uuid),
    }
}

pub fn describe_topic(view: &View, topic: &Topic, listener: ListenerId) -> MetadataResponseTopic {
    let partitions = topic.partitions().map(|(id, partition)| {
        describe_partition(view, partition, listener).with_partition_index(id.index as i32)
    });
    MetadataResponseTopic::default()
        .with_name(Some(TopicName(text(&topic.name))))
        .with_topic_id(view.cluster.uuid_of(topic.id))
        .with_is_internal(!topic.is_for_applications())
        .with_partitions(partitions.collect())
}

pub fn describe_partition(
    view: &View,
    partition: &Partition,
    listener: ListenerId,
) -> MetadataResponsePartition {
    let cluster = &view.cluster;
    let is_reachable = |replica: &&Replica| {
        cluster.is_up(replica.node) && cluster.disk_state(replica).is_some_and(DiskState::is_in_use)
    };
    let replicas = broker_ids(partition.replicas.iter());
    let reachable = broker_ids(partition.replicas.iter().filter(is_reachable));
    let offline = replicas.iter().filter(|id| !reachable.contains(id)).copied().collect();
    let described = MetadataResponsePartition::default()
        .with_leader_epoch(partition.epoch.to_wire())
        .with_replica_nodes(replicas)
        .with_isr_nodes(broker_ids(partition.in_sync()))
        .with_offline_replicas(offline);
    let leader = partition.leading_replica().and_then(|leader| cluster.broker(leader.node));
    match leader.filter(|it| it.is_up() && view.config.address_of(it, listener).is_some()) {
        Some(leader) => described.with_leader_id(broker_id(leader.id)),
        None => described
            .with_leader_id(BrokerId(-1))
            .with_error_code(ErrorCode::LeaderNotAvailable.code()),
    }
}
