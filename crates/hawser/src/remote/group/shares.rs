//! Where a share group starts in each partition, which takes the place of committed offsets.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use hawser_node::client::Resource;
use hawser_protocol::kafka::messages::alter_share_group_offsets_request::{
    AlterShareGroupOffsetsRequestPartition, AlterShareGroupOffsetsRequestTopic,
};
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::describe_share_group_offsets_request::DescribeShareGroupOffsetsRequestGroup;
use hawser_protocol::kafka::messages::{
    AlterShareGroupOffsetsRequest, DescribeConfigsRequest, DescribeShareGroupOffsetsRequest,
    TopicName,
};

use super::Group;
use crate::remote::{Brokers, Offsets, check};

const DESCRIBE_VERSION: i16 = 1;
const ALTER_VERSION: i16 = 0;
const DESCRIBE_CONFIGS_VERSION: i16 = 4;
/// Where a config comes from that has been set on the group itself.
const SET_ON_GROUP: i8 = 8;

/// By topic. A partition whose start or lag is unknown is left out there.
#[derive(Default)]
pub struct ShareOffsets {
    pub starts: BTreeMap<String, Offsets>,
    pub lags: BTreeMap<String, Offsets>,
}

impl Group<'_> {
    /// False too if the user may not read its configs.
    pub fn has_share_configs(&self, brokers: &mut Brokers) -> Result<bool> {
        let resource = DescribeConfigsResource::default().with_resource_type(Resource::Group as i8);
        let resource = resource.with_resource_name(self.id().0).with_configuration_keys(None);
        let request = DescribeConfigsRequest::default().with_resources(vec![resource]);
        self.ask(brokers, &request, DESCRIBE_CONFIGS_VERSION, |answer| {
            let all = answer.results.iter().flat_map(|it| &it.configs);
            let mut set = all.filter(|it| it.config_source == SET_ON_GROUP);
            Ok(set.any(|it| !it.name.starts_with("consumer.")))
        })
    }

    pub fn share_offsets(&self, brokers: &mut Brokers) -> Result<ShareOffsets> {
        let group = DescribeShareGroupOffsetsRequestGroup::default().with_group_id(self.id());
        let request =
            DescribeShareGroupOffsetsRequest::default().with_groups(vec![group.with_topics(None)]);
        self.ask(brokers, &request, DESCRIBE_VERSION, |mut answer| {
            let group = answer.groups.pop().context("the coordinator named no group")?;
            check(group.error_code)?;
            let mut found = ShareOffsets::default();
            for topic in group.topics {
                let rows = || topic.partitions.iter().filter(|it| it.error_code == 0);
                let starts = rows().map(|it| (it.partition_index, it.start_offset));
                let lags = rows().map(|it| (it.partition_index, it.lag));
                let name = topic.topic_name.to_string();
                found.starts.insert(name.clone(), starts.filter(|it| it.1 >= 0).collect());
                found.lags.insert(name, lags.filter(|it| it.1 >= 0).collect());
            }
            Ok(found)
        })
    }

    /// The coordinator allows that only while the group is empty.
    pub fn set_starts(&self, brokers: &mut Brokers, topic: &str, starts: &Offsets) -> Result<()> {
        let partitions = starts.iter().map(|(&index, &start)| {
            let partition = AlterShareGroupOffsetsRequestPartition::default();
            partition.with_partition_index(index).with_start_offset(start)
        });
        let by_name = AlterShareGroupOffsetsRequestTopic::default()
            .with_topic_name(TopicName(topic.to_owned().into()))
            .with_partitions(partitions.collect());
        let request = AlterShareGroupOffsetsRequest::default().with_group_id(self.id());
        let request = request.with_topics(vec![by_name]);
        self.ask_about(Some(topic), brokers, &request, ALTER_VERSION, |answer| {
            check(answer.error_code)?;
            let mut rows = answer.responses.iter().flat_map(|it| &it.partitions);
            rows.try_for_each(|it| check(it.error_code))
        })
    }
}
