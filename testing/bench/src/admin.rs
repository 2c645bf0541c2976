//! Asks a cluster about itself and tells it what to do, through Kafka's own requests.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hawser_harness::{PATIENCE, retry_for};
use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::create_topics_request::{
    CreatableReplicaAssignment, CreatableTopic, CreatableTopicConfig,
};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::metadata_response::MetadataResponsePartition;
use kafka_protocol::messages::{self as m, BrokerId, GroupId, ProducerId, TopicName};
use kafka_protocol::protocol::StrBytes;

use crate::wire::{Connection, Spoken, ensure_success};

pub const REPLICAS: i16 = 3;
/// Short, since the broker that we happen to ask may be paused.
const QUESTION_TIMEOUT: Duration = Duration::from_secs(1);
const ORDER_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Admin {
    bootstrap: Vec<SocketAddr>,
    turn: Arc<AtomicUsize>,
}

/// Where a topic is, by one broker's account.
pub struct Layout {
    pub brokers: BTreeMap<BrokerId, SocketAddr>,
    /// In order of their index.
    pub partitions: Vec<MetadataResponsePartition>,
}

impl Admin {
    /// Takes addresses separated by commas.
    pub fn new(bootstrap: &str) -> Result<Self> {
        let bootstrap = bootstrap.split(',').map(resolve).collect::<Result<_>>()?;
        Ok(Self { bootstrap, turn: Arc::default() })
    }

    /// Returns once every partition has all its replicas in sync.
    pub fn create_topic(
        &self,
        name: &str,
        partitions: u32,
        settings: &[(&'static str, u64)],
    ) -> Result<TopicName> {
        let shape = CreatableTopic::default()
            .with_num_partitions(partitions.try_into()?)
            .with_replication_factor(REPLICAS);
        self.create(name, shape, settings)
    }

    /// The same, with the brokers of each partition given.
    pub fn create_topic_on(
        &self,
        name: &str,
        holders: impl Iterator<Item = Vec<BrokerId>>,
        settings: &[(&'static str, u64)],
    ) -> Result<TopicName> {
        let assignments = (0..).zip(holders).map(|(index, brokers)| {
            CreatableReplicaAssignment::default()
                .with_partition_index(index)
                .with_broker_ids(brokers)
        });
        let shape = CreatableTopic::default().with_num_partitions(-1).with_replication_factor(-1);
        self.create(name, shape.with_assignments(assignments.collect()), settings)
    }

    fn create(
        &self,
        name: &str,
        shape: CreatableTopic,
        settings: &[(&'static str, u64)],
    ) -> Result<TopicName> {
        let name = TopicName(StrBytes::from_string(name.into()));
        let setting = |&(key, value): &(&'static str, u64)| {
            CreatableTopicConfig::default()
                .with_name(StrBytes::from_static_str(key))
                .with_value(Some(StrBytes::from_string(value.to_string())))
        };
        let topic =
            shape.with_name(name.clone()).with_configs(settings.iter().map(setting).collect());
        let answer = self.order(&m::CreateTopicsRequest::default().with_topics(vec![topic]))?;
        for topic in answer.topics {
            ensure_success(topic.error_code)
                .with_context(|| format!("cannot create the topic: {:?}", topic.error_message))?;
        }
        self.wait_until_in_sync(&name)?;
        Ok(name)
    }

    pub fn wait_until_in_sync(&self, topic: &TopicName) -> Result<()> {
        persist(|| {
            let layout = self.layout(topic)?;
            let is_short = |it: &&MetadataResponsePartition| it.isr_nodes.len() < REPLICAS as usize;
            let short = layout.partitions.iter().filter(is_short).count();
            ensure!(short == 0, "{short} partitions lack an in-sync replica");
            Ok(())
        })
    }

    pub fn brokers(&self) -> Result<Vec<BrokerId>> {
        let request = m::MetadataRequest::default().with_topics(Some(Vec::new()));
        let answer = persist(|| self.connect(QUESTION_TIMEOUT)?.call(&request))?;
        Ok(answer.brokers.iter().map(|broker| broker.node_id).collect())
    }

    /// Asks one broker, a different one each time.
    pub fn layout(&self, topic: &TopicName) -> Result<Layout> {
        let topic = MetadataRequestTopic::default().with_name(Some(topic.clone()));
        let request = m::MetadataRequest::default()
            .with_topics(Some(vec![topic]))
            .with_allow_auto_topic_creation(false);
        let mut answer = self.connect(QUESTION_TIMEOUT)?.call(&request)?;
        let mut topic = answer.topics.pop().context("no topic in the metadata")?;
        ensure_success(topic.error_code)?;
        topic.partitions.sort_by_key(|partition| partition.partition_index);
        let brokers = answer.brokers.iter().map(|broker| {
            Ok((broker.node_id, resolve(&format!("{}:{}", broker.host, broker.port))?))
        });
        Ok(Layout { brokers: brokers.collect::<Result<_>>()?, partitions: topic.partitions })
    }

    pub fn coordinator(&self, group: &GroupId) -> Result<SocketAddr> {
        let request = m::FindCoordinatorRequest::default().with_key(group.0.clone());
        let answer = self.connect(QUESTION_TIMEOUT)?.call(&request)?;
        ensure_success(answer.error_code)?;
        resolve(&format!("{}:{}", answer.host, answer.port))
    }

    pub fn producer_ids(&self, count: usize) -> Result<Vec<(ProducerId, i16)>> {
        let request = m::InitProducerIdRequest::default().with_transactional_id(None);
        let mut ids = Vec::new();
        persist(|| {
            let mut connection = self.connect(QUESTION_TIMEOUT)?;
            while ids.len() < count {
                let answer = connection.call(&request)?;
                ensure_success(answer.error_code).context("cannot get a producer id")?;
                ids.push((answer.producer_id, answer.producer_epoch));
            }
            Ok(())
        })?;
        Ok(ids)
    }

    pub fn reassign(&self, topic: &TopicName, targets: &[(i32, Vec<BrokerId>)]) -> Result<()> {
        let partitions = targets.iter().map(|(index, brokers)| {
            ReassignablePartition::default()
                .with_partition_index(*index)
                .with_replicas(Some(brokers.clone()))
        });
        let topic = ReassignableTopic::default()
            .with_name(topic.clone())
            .with_partitions(partitions.collect());
        let request = m::AlterPartitionReassignmentsRequest::default().with_topics(vec![topic]);
        let answer = self.order(&request)?;
        ensure_success(answer.error_code)?;
        answer.responses.iter().flat_map(|topic| &topic.partitions).try_for_each(|partition| {
            ensure_success(partition.error_code)
                .with_context(|| format!("cannot reassign: {:?}", partition.error_message))
        })
    }

    pub fn moves_under_way(&self) -> Result<usize> {
        let answer =
            self.order(&m::ListPartitionReassignmentsRequest::default().with_topics(None))?;
        ensure_success(answer.error_code)?;
        Ok(answer.topics.iter().map(|topic| topic.partitions.len()).sum())
    }

    fn order<R: Spoken>(&self, request: &R) -> Result<R::Response> {
        persist(|| self.connect(ORDER_TIMEOUT))?.call(request)
    }

    fn connect(&self, timeout: Duration) -> Result<Connection> {
        let turn = self.turn.fetch_add(1, Relaxed);
        Connection::open(self.bootstrap[turn % self.bootstrap.len()], timeout)
    }
}

/// Tries until it works, or gives the last error.
pub fn persist<T>(attempt: impl FnMut() -> Result<T>) -> Result<T> {
    retry_for(PATIENCE, attempt)
}

pub fn resolve(address: &str) -> Result<SocketAddr> {
    let found = address.to_socket_addrs().ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
    found.with_context(|| format!("{address} is not a host and port that can be found"))
}
