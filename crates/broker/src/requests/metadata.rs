//! Metadata: the brokers, and who leads each partition. May create the topics that it names.
//!
//! After a failover thousands of clients ask the same question at once, so answers are kept,
//! already encoded, until the metadata changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use hawser_access::Operation::{Create, Describe};
use hawser_access::{Resource, Rights};
use hawser_model::NodeId;
use hawser_model::metadata::{Cluster, DiskState, Member, Partition, Topic};
use hawser_protocol::kafka::messages::metadata_response::{
    MetadataResponseBroker, MetadataResponsePartition, MetadataResponseTopic,
};
use hawser_protocol::kafka::messages::{BrokerId, MetadataRequest, MetadataResponse, TopicName};
use hawser_protocol::kafka::{ErrorCode, Response, TopicRef};
use hawser_protocol::peer::admin::{Layout, NewTopic, Reply, Request};

use super::text;
use crate::{Broker, ConnectionId, RequestId};

const CACHE_BYTES: usize = 16 << 20;
const CACHE_ENTRIES: usize = 256;
const WAIT_FOR_CREATION: Duration = Duration::from_secs(2);

/// `None` asks for all topics.
type Question = Option<BTreeSet<TopicRef>>;

#[derive(Default)]
pub struct MetadataCache {
    answers: BTreeMap<(i16, Question), Bytes>,
    bytes: usize,
}

impl MetadataCache {
    pub fn clear(&mut self) {
        *self = Self::default();
    }

    fn keep(&mut self, key: (i16, Question), answer: Bytes) {
        if self.bytes > CACHE_BYTES || self.answers.len() >= CACHE_ENTRIES {
            self.clear();
        }
        self.bytes += answer.len();
        self.answers.insert(key, answer);
    }
}

impl Broker {
    /// Whether a client should ask another broker who leads. No error makes it do that, but a
    /// closed connection does.
    pub(super) fn should_send_elsewhere(&self, connection: ConnectionId) -> bool {
        let now = self.clock.now();
        self.controller.is_out_of_touch(now) && self.connections.might_be_misled(connection, now)
    }
}

pub fn handle(broker: &mut Broker, id: RequestId, version: i16, request: MetadataRequest) {
    if broker.should_send_elsewhere(id.connection) {
        return broker.respond(id, Response::HangUp);
    }
    let question: Question =
        request.topics.filter(|topics| version > 0 || !topics.is_empty()).map(|topics| {
            let topics = topics.into_iter().map(|topic| match topic.name {
                Some(name) if topic.topic_id.is_nil() => TopicRef::Name(name.0),
                _ => TopicRef::Id(topic.topic_id),
            });
            topics.collect()
        });
    let rights = broker.rights(id);
    let may_create = request.allow_auto_topic_creation && broker.config.settings.auto_create_topics;
    let (question, denied) = sift(broker, &rights, question, may_create);
    let missing = if may_create { missing_topics(broker, &question) } else { Vec::new() };
    let is_common = denied.is_empty()
        && !request.include_topic_authorized_operations
        && !request.include_cluster_authorized_operations;
    let extras = Extras {
        rights,
        denied,
        topic_operations: request.include_topic_authorized_operations,
        cluster_operations: request.include_cluster_authorized_operations,
    };
    if !missing.is_empty() {
        return create_then_answer(broker, id, question, missing, extras);
    }
    if !is_common {
        let response = extras.add_to(describe(broker, &question, &BTreeMap::new()));
        return broker.respond(id, response);
    }

    let key = (version, question);
    let answer = broker.metadata_cache.answers.get(&key).cloned().unwrap_or_else(|| {
        let response = Response::from(describe(broker, &key.1, &BTreeMap::new()));
        let answer = response.encode_body(version).expect("it sets no field that a version lacks");
        broker.metadata_cache.keep(key, answer.clone());
        answer
    });
    broker.respond(id, Response::Encoded(answer));
}

/// Takes out of the question what the client may not see, or would create and may not.
fn sift(
    broker: &Broker,
    rights: &Rights,
    question: Question,
    may_create: bool,
) -> (Question, Vec<TopicRef>) {
    let is_visible = |name: &str| rights.allows(Describe, Resource::Topic(name));
    let is_allowed = |name: &str| {
        let would_create = may_create && is_missing(broker, name);
        rights.check(Describe, Resource::Topic(name)).is_ok()
            && (!would_create || rights.demand_of_topic_or_cluster(Create, name).is_ok())
    };
    match question {
        _ if rights.are_unlimited() => (question, Vec::new()),
        Some(mut named) => {
            let denied = named.extract_if(.., |it| !broker.name_of(it).is_none_or(is_allowed));
            let denied = denied.collect();
            (Some(named), denied)
        }
        None => {
            let visible = broker.cluster.topics().filter(|topic| is_visible(&topic.name));
            (Some(visible.map(|topic| TopicRef::Name(text(&topic.name))).collect()), Vec::new())
        }
    }
}

/// The part of an answer that depends on who asks.
struct Extras {
    rights: Rights,
    denied: Vec<TopicRef>,
    topic_operations: bool,
    cluster_operations: bool,
}

impl Extras {
    fn add_to(self, mut response: MetadataResponse) -> MetadataResponse {
        let Self { rights, denied, topic_operations, cluster_operations } = self;
        for topic in &mut response.topics {
            let name = topic.name.as_ref().map_or("", |name| name.as_str());
            topic.topic_authorized_operations =
                rights.operations(topic_operations, Resource::Topic(name));
        }
        let denied = denied.iter().map(|it| refusal(it, ErrorCode::TopicAuthorizationFailed));
        response.topics.extend(denied);
        response.with_cluster_authorized_operations(
            rights.operations(cluster_operations, Resource::Cluster),
        )
    }
}

fn is_missing(broker: &Broker, name: &str) -> bool {
    broker.cluster.topic_named(name).is_none() && !Topic::is_internal_name(name)
}

fn missing_topics(broker: &Broker, question: &Question) -> Vec<String> {
    let names = question.iter().flatten().filter_map(|topic| match topic {
        TopicRef::Name(name) => Some(name.as_str()),
        TopicRef::Id(_) => None,
    });
    names.filter(|name| is_missing(broker, name)).map(str::to_owned).collect()
}

fn create_then_answer(
    broker: &mut Broker,
    id: RequestId,
    question: Question,
    names: Vec<String>,
    extras: Extras,
) {
    let topics = names.iter().map(|name| NewTopic {
        name: name.clone(),
        layout: Layout::Counts { partitions: None, copies: None },
        settings: BTreeMap::new(),
    });
    let request = Request::CreateTopics { topics: topics.collect(), validate_only: false };
    broker.ask(request, WAIT_FOR_CREATION, move |broker, reply| {
        let results = if let Some(Reply::Created(results)) = reply { results } else { Vec::new() };
        let invalid = ErrorCode::InvalidTopicException;
        let excuses = names.into_iter().enumerate().map(|(place, name)| match results.get(place) {
            Some(Err(rejection)) if rejection.code == invalid.code() => (name, invalid),
            _ => (name, ErrorCode::LeaderNotAvailable),
        });
        let response = extras.add_to(describe(broker, &question, &excuses.collect()));
        broker.respond(id, response);
    });
}

/// `excuses` says why a topic that was to be created is still missing.
fn describe(
    broker: &Broker,
    question: &Question,
    excuses: &BTreeMap<String, ErrorCode>,
) -> MetadataResponse {
    let cluster = &broker.cluster;
    let describe_named = |named: &TopicRef| match (broker.find_topic(named), named) {
        (Ok(topic), _) => describe_topic(cluster, topic),
        (Err(code), TopicRef::Name(name)) => refusal(named, *excuses.get(&**name).unwrap_or(&code)),
        (Err(code), TopicRef::Id(_)) => refusal(named, code),
    };
    let topics = match question {
        Some(named) => named.iter().map(describe_named).collect(),
        None => cluster.topics().map(|topic| describe_topic(cluster, topic)).collect(),
    };
    let brokers = cluster.brokers().filter(|it| it.is_up()).map(|it| {
        MetadataResponseBroker::default()
            .with_node_id(broker_id(it.id))
            .with_host(text(&it.kafka.host))
            .with_port(it.kafka.port.into())
            .with_rack(it.rack.as_ref().map(text))
    });
    MetadataResponse::default()
        .with_cluster_id(Some(text(&broker.config.cluster)))
        // Any broker passes requests on to the controller, and this one is known to be reachable.
        .with_controller_id(broker_id(broker.config.id))
        .with_brokers(brokers.collect())
        .with_topics(topics)
}

fn refusal(topic: &TopicRef, code: ErrorCode) -> MetadataResponseTopic {
    let row = MetadataResponseTopic::default().with_error_code(code.code());
    match topic {
        TopicRef::Name(name) => row.with_name(Some(TopicName(name.clone()))),
        TopicRef::Id(uuid) => row.with_topic_id(*uuid),
    }
}

fn describe_topic(cluster: &Cluster, topic: &Topic) -> MetadataResponseTopic {
    let partitions = topic.partitions().map(|(id, partition)| {
        describe_partition(cluster, partition).with_partition_index(id.index as i32)
    });
    MetadataResponseTopic::default()
        .with_name(Some(TopicName(text(&topic.name))))
        .with_topic_id(cluster.uuid_of(topic.id))
        .with_is_internal(topic.is_internal())
        .with_partitions(partitions.collect())
}

fn describe_partition(cluster: &Cluster, partition: &Partition) -> MetadataResponsePartition {
    let is_reachable = |member: &&Member| {
        cluster.is_up(member.node) && cluster.disk_state(member).is_some_and(DiskState::is_in_use)
    };
    let replicas = broker_ids(partition.members.iter());
    let reachable = broker_ids(partition.members.iter().filter(is_reachable));
    let offline = replicas.iter().filter(|id| !reachable.contains(id)).copied().collect();
    let described = MetadataResponsePartition::default()
        .with_leader_epoch(partition.epoch.to_wire())
        .with_replica_nodes(replicas)
        .with_isr_nodes(broker_ids(partition.in_sync()))
        .with_offline_replicas(offline);
    match partition.leading_member().filter(|leader| cluster.is_up(leader.node)) {
        Some(leader) => described.with_leader_id(broker_id(leader.node)),
        None => described
            .with_leader_id(BrokerId(-1))
            .with_error_code(ErrorCode::LeaderNotAvailable.code()),
    }
}

pub fn broker_id(node: NodeId) -> BrokerId {
    BrokerId(node.to_wire())
}

/// Kafka's clients know of one copy to a broker, so two on one are shown as one.
pub fn broker_ids<'a>(members: impl Iterator<Item = &'a Member>) -> Vec<BrokerId> {
    let mut ids = Vec::new();
    for id in members.map(|member| broker_id(member.node)) {
        if !ids.contains(&id) {
            ids.push(id);
        }
    }
    ids
}
