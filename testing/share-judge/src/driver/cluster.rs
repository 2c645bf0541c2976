//! The driver's requests that are not under test, or only by their answers' numbers.

use anyhow::{Context, Result, ensure};
use hawser_clients::Connection;
use hawser_harness::{PATIENCE, retry_for};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::alter_share_group_offsets_request::*;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::describe_share_group_offsets_request::*;
use kafka_protocol::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use kafka_protocol::messages::{
    CreateTopicsRequest, ElectLeadersRequest, FindCoordinatorRequest,
    IncrementalAlterConfigsRequest, MetadataRequest, MetadataResponse, ShareGroupHeartbeatRequest,
};
use kafka_protocol::protocol::{Request, StrBytes};

use crate::history::Partition;

const GROUP_RESOURCE: i8 = 32;
pub const TIMEOUT_MS: i32 = 5000;

pub struct Cluster(Vec<String>);

pub fn name<T: From<StrBytes>>(text: &str) -> T {
    StrBytes::from(text.to_owned()).into()
}

pub fn check(code: i16) -> Result<()> {
    ResponseError::try_from_code(code).map_or(Ok(()), |it| Err(it.into()))
}

impl Cluster {
    pub fn new(bootstrap: &str) -> Self {
        Self(bootstrap.split(',').map(str::to_owned).collect())
    }

    fn call<R: Request>(&self, version: i16, request: &R) -> Result<R::Response> {
        let answer = self
            .0
            .iter()
            .find_map(|it| Connection::open(it).and_then(|mut it| it.call(version, request)).ok());
        answer.context("no broker answers")
    }

    fn metadata(&self) -> Result<MetadataResponse> {
        self.call(12, &MetadataRequest::default().with_topics(None))
    }

    pub fn create_topic(
        &self,
        topic: &str,
        partitions: i32,
        configs: &[(&str, &str)],
    ) -> Result<Vec<Partition>> {
        let config = |&(key, value): &(&str, &str)| {
            CreatableTopicConfig::default().with_name(name(key)).with_value(Some(name(value)))
        };
        let new = CreatableTopic::default()
            .with_name(name(topic))
            .with_num_partitions(partitions)
            .with_replication_factor(-1);
        let request = CreateTopicsRequest::default()
            .with_topics(vec![new.with_configs(configs.iter().map(config).collect())]);
        let created =
            self.call(7, &request.with_timeout_ms(PATIENCE.as_millis() as i32))?.topics.remove(0);
        check(created.error_code)
            .with_context(|| format!("cannot create {topic}: {:?}", created.error_message))?;
        Ok((0..partitions).map(|index| Partition { topic: created.topic_id, index }).collect())
    }

    pub fn partition(&self, topic: &str, index: i32) -> Result<Partition> {
        let found = self.metadata()?.topics.into_iter().find(|it| it.name == Some(name(topic)));
        Ok(Partition { topic: found.context("no such topic")?.topic_id, index })
    }

    pub fn leader_epochs(&self, partitions: &[Partition]) -> Result<Vec<i32>> {
        let topics = self.metadata()?.topics;
        let epoch = |&Partition { topic, index }: &Partition| {
            let rows = &topics.iter().find(|it| it.topic_id == topic)?.partitions;
            Some(rows.iter().find(|it| it.partition_index == index)?.leader_epoch)
        };
        partitions.iter().map(|it| epoch(it).context("a partition is not listed")).collect()
    }

    /// Also returns the leader's id, and the partitions of that topic which it leads.
    pub fn connect_to_leader(
        &self,
        partition: Partition,
    ) -> Result<(i32, Vec<Partition>, Connection)> {
        let MetadataResponse { brokers, topics, .. } = self.metadata()?;
        let rows = &topics
            .iter()
            .find(|it| it.topic_id == partition.topic)
            .context("no such topic")?
            .partitions;
        let leader = rows
            .iter()
            .find(|it| it.partition_index == partition.index)
            .context("no such partition")?
            .leader_id;
        let led = rows
            .iter()
            .filter(|it| it.leader_id == leader)
            .map(|it| Partition { index: it.partition_index, ..partition });
        let broker = brokers.iter().find(|it| it.node_id == leader).context("it has no leader")?;
        Ok((*leader, led.collect(), Connection::open(&format!("{}:{}", broker.host, broker.port))?))
    }

    pub fn connect_to_coordinator(&self, key: &str, is_transactional: bool) -> Result<Connection> {
        let request = FindCoordinatorRequest::default()
            .with_key(name(key))
            .with_key_type(is_transactional.into());
        let found = self.call(3, &request)?;
        check(found.error_code)?;
        Connection::open(&format!("{}:{}", found.host, found.port))
    }

    /// Asks every broker, so that none is behind the others afterwards.
    pub fn ensure_whole(&self) -> Result<()> {
        self.call(
            2,
            &ElectLeadersRequest::default().with_topic_partitions(None).with_timeout_ms(TIMEOUT_MS),
        )?;
        for address in &self.0 {
            let listed = Self::new(address).metadata()?;
            let mut rows = listed.topics.iter().flat_map(|it| &it.partitions);
            let is_whole = rows.all(|it| {
                it.isr_nodes.len() == it.replica_nodes.len() && it.leader_id == it.replica_nodes[0]
            });
            ensure!(
                is_whole && listed.brokers.len() == self.0.len(),
                "{address} lists a partition that is not whole"
            );
        }
        Ok(())
    }

    /// Returns once every broker has the configs.
    pub fn configure_group(&self, group: &str, configs: &[(&str, &str)]) -> Result<()> {
        use kafka_protocol::messages::describe_configs_request::{
            DescribeConfigsRequest, DescribeConfigsResource,
        };
        let config = |&(key, value): &(&str, &str)| {
            AlterableConfig::default().with_name(name(key)).with_value(Some(name(value)))
        };
        let resource = AlterConfigsResource::default()
            .with_resource_type(GROUP_RESOURCE)
            .with_resource_name(name(group));
        let request = IncrementalAlterConfigsRequest::default()
            .with_resources(vec![resource.with_configs(configs.iter().map(config).collect())]);
        retry_for(PATIENCE / 10, || {
            let answer = self.call(1, &request)?.responses.remove(0);
            check(answer.error_code)
                .with_context(|| format!("cannot configure {group}: {:?}", answer.error_message))
        })?;
        let resource = DescribeConfigsResource::default()
            .with_resource_type(GROUP_RESOURCE)
            .with_resource_name(name(group));
        let request = DescribeConfigsRequest::default()
            .with_resources(vec![resource.with_configuration_keys(None)]);
        self.0.iter().try_for_each(|address| {
            retry_for(PATIENCE, || {
                let known = Connection::open(address)?.call(4, &request)?.results.remove(0).configs;
                let is_known = |&(key, value): &(&str, &str)| {
                    known.iter().any(|it| *it.name == *key && it.value.as_deref() == Some(value))
                };
                ensure!(configs.iter().all(is_known), "{address} lacks a config of {group}");
                Ok(())
            })
        })
    }

    /// Joins until every partition is assigned, which gives each its state, and leaves.
    pub fn subscribe_once(&self, group: &str, topic: &str, partitions: i32) -> Result<()> {
        let request = ShareGroupHeartbeatRequest::default()
            .with_group_id(name(group))
            .with_member_id(name("founder"));
        let request = request.with_subscribed_topic_names(Some(vec![name(topic)]));
        let beat = |epoch| {
            let answer = self
                .connect_to_coordinator(group, false)?
                .call(1, &request.clone().with_member_epoch(epoch))?;
            check(answer.error_code).map(|()| answer)
        };
        retry_for(PATIENCE, || {
            let topics = beat(0)?.assignment.into_iter().flat_map(|it| it.topic_partitions);
            ensure!(
                topics.flat_map(|it| it.partitions).count() == partitions as usize,
                "{group} is not assigned all of {topic}"
            );
            Ok(())
        })?;
        retry_for(PATIENCE, || beat(-1)).map(drop)
    }

    /// Each partition's start and lag, or -1 for one that is unknown.
    pub fn describe(&self, group: &str, topic: &str, partitions: i32) -> Result<Vec<(i64, i64)>> {
        let topic = DescribeShareGroupOffsetsRequestTopic::default()
            .with_topic_name(name(topic))
            .with_partitions((0..partitions).collect());
        let asked = DescribeShareGroupOffsetsRequestGroup::default()
            .with_group_id(name(group))
            .with_topics(Some(vec![topic]));
        let request = DescribeShareGroupOffsetsRequest::default().with_groups(vec![asked]);
        let answer = self.connect_to_coordinator(group, false)?.call(1, &request)?.groups.remove(0);
        check(answer.error_code)?;
        let row = |index| {
            let found = answer
                .topics
                .iter()
                .flat_map(|it| &it.partitions)
                .find(|it| it.partition_index == index);
            let found = found.context("a partition is left out")?;
            check(found.error_code).map(|()| (found.start_offset, found.lag))
        };
        (0..partitions).map(row).collect()
    }

    pub fn reset(&self, group: &str, topic: &str, index: i32, to: i64) -> Result<()> {
        let row = AlterShareGroupOffsetsRequestPartition::default()
            .with_partition_index(index)
            .with_start_offset(to);
        let topic = AlterShareGroupOffsetsRequestTopic::default()
            .with_topic_name(name(topic))
            .with_partitions(vec![row]);
        let request = AlterShareGroupOffsetsRequest::default()
            .with_group_id(name(group))
            .with_topics(vec![topic]);
        let answer = self.connect_to_coordinator(group, false)?.call(0, &request)?;
        check(answer.error_code)?;
        answer
            .responses
            .iter()
            .flat_map(|it| &it.partitions)
            .try_for_each(|it| check(it.error_code))
    }
}
