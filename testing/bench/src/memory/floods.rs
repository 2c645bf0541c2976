//! The floods, each of which aims at some of a node's memory.

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::ValueEnum;
use hawser_harness::{PATIENCE, retry_for};
use hawser_model::Timestamp;
use hawser_protocol::batch::{Builder, Compression};
use hawser_protocol::kafka::messages::create_topics_request::CreatableTopic;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use hawser_protocol::kafka::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use hawser_protocol::kafka::messages::*;
use hawser_protocol::kafka::{ErrorCode, StrBytes, client};

use super::hostile::{Hostile, Manner, frame};

const PARTITIONS: i32 = 16;
const TOPIC: i8 = 2;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Flood {
    /// Writes of the most batches, and of the most bytes.
    Writes,
    /// Writes that decompress to the most.
    Bombs,
    /// Fetches of many partitions from disk, whose answers are never read.
    Fetches,
    /// Fetches that open the largest sessions, and wait.
    Sessions,
    /// Requests that are far larger once they are decoded.
    Names,
    /// Listings of very many topics, which are never read.
    Metadata,
    /// Changes of those topics' configs, in the largest requests.
    Configs,
    /// Listings and offsets of groups that fill their coordinators, which are never read.
    Groups,
    /// Requests that are too small to be charged, and are never read.
    Small,
}

impl Flood {
    /// Stores what the flood needs.
    pub fn prepare(self, client: &mut Hostile, topics: usize, partitions: i32) -> Result<()> {
        create(client, ["scans".into()], PARTITIONS)?;
        match self {
            Self::Fetches => (0..30).try_for_each(|_| {
                let write = write(Compression::None, 1_000_000, PARTITIONS);
                retry_for(PATIENCE, || client.call(&write, 9).map(drop))
            }),
            Self::Metadata | Self::Configs => (0..topics).step_by(1000).try_for_each(|first| {
                create(client, (first..topics).take(1000).map(topic_name), partitions)
            }),
            Self::Groups => fill_groups(client),
            _ => Ok(()),
        }
    }

    pub fn manner(self) -> Manner {
        match self {
            Self::Writes | Self::Bombs | Self::Sessions | Self::Configs => Manner::Reads,
            _ => Manner::NeverReads,
        }
    }

    pub fn frames(self, topics: usize) -> Vec<Bytes> {
        match self {
            Self::Writes => Vec::from(
                // Their partitions do not exist, so that the disk does not fill.
                [(0, 1 << 16), (0, 14_000), (1_000_000, 32), (1_000_000, 1)].map(
                    |(bytes, count)| {
                        let mut write = write(Compression::None, bytes, count);
                        write.topic_data[0].name = text("none");
                        frame(&write, 9)
                    },
                ),
            ),
            Self::Bombs => Vec::from_iter(
                Compression::ALL[1..].iter().map(|&codec| frame(&write(codec, 60 << 20, 2), 9)),
            ),
            Self::Fetches => vec![frame(&fetch("scans", PARTITIONS), 11)],
            Self::Sessions => {
                vec![frame(&fetch("scans", 100_000).with_session_epoch(0), 11)]
            }
            Self::Names => {
                let groups = Vec::from_iter((0..130_000).map(|it| text(it.to_string())));
                vec![
                    frame(&DescribeGroupsRequest::default().with_groups(groups.clone()), 5),
                    frame(&DeleteGroupsRequest::default().with_groups_names(groups), 2),
                ]
            }
            Self::Metadata => {
                let all = MetadataRequest::default().with_topics(None);
                vec![
                    frame(&all, 12),
                    frame(&all.with_include_topic_authorized_operations(true), 12),
                ]
            }
            Self::Configs => Vec::from_iter((0..8).map(|it| frame(&change_configs(it, topics), 1))),
            Self::Groups => {
                let offsets = OffsetFetchRequest::default().with_group_id(group_name(0));
                vec![frame(&ListGroupsRequest::default(), 4), frame(&offsets.with_topics(None), 7)]
            }
            Self::Small => {
                let groups = Vec::from_iter((0..2500).map(|it| text(it.to_string())));
                let mut write = write(Compression::None, 0, 400);
                write.topic_data[0].name = text("none");
                vec![
                    frame(&write, 9),
                    frame(&DescribeGroupsRequest::default().with_groups(groups), 5),
                ]
            }
        }
    }
}

fn text<T: From<StrBytes>>(text: impl Into<String>) -> T {
    StrBytes::from_string(text.into()).into()
}

fn topic_name(number: usize) -> String {
    format!("{number:0249}")
}

fn group_name(number: usize) -> GroupId {
    text(format!("{number:030000}"))
}

fn create(
    client: &mut Hostile,
    names: impl IntoIterator<Item = String>,
    partitions: i32,
) -> Result<()> {
    let topic =
        CreatableTopic::default().with_num_partitions(partitions).with_replication_factor(-1);
    let topics = names.into_iter().map(|name| topic.clone().with_name(text(name)));
    let request = CreateTopicsRequest::default().with_topics(topics.collect());
    let code = client.call(&request.with_timeout_ms(60_000), 7)?.topics[0].error_code;
    ensure!([0, ErrorCode::TopicAlreadyExists.code()].contains(&code), "no topics: error {code}");
    Ok(())
}

fn write(codec: Compression, value_bytes: usize, partitions: i32) -> ProduceRequest {
    let (batch, value) = (Builder::new().compression(codec), vec![0; value_bytes]);
    let batch = batch.record(Timestamp::new(1), None, Some(&value)).finish();
    client::produce_request("scans", (0..partitions).map(|index| (index, &batch)))
}

fn fetch(topic: &str, partitions: i32) -> FetchRequest {
    let partition = FetchPartition::default().with_partition_max_bytes(1 << 20);
    let partitions = (0..partitions).map(|index| partition.clone().with_partition(index));
    let topic = FetchTopic::default().with_topic(text(topic)).with_partitions(partitions.collect());
    FetchRequest::default().with_max_wait_ms(60_000).with_min_bytes(1).with_topics(vec![topic])
}

/// Gives 10,000 topics a list of throttled replicas, of 1,200 bytes.
fn change_configs(round: usize, topics: usize) -> IncrementalAlterConfigsRequest {
    let config = AlterableConfig::default()
        .with_name(text("leader.replication.throttled.replicas"))
        .with_value(Some(text(vec![format!("0:{}", round + 1); 300].join(","))));
    let resource =
        AlterConfigsResource::default().with_resource_type(TOPIC).with_configs(vec![config]);
    let topics = (0..10_000).map(|it| topic_name((round * 10_000 + it) % topics));
    let resources = topics.map(|name| resource.clone().with_resource_name(text(name)));
    IncrementalAlterConfigsRequest::default().with_resources(resources.collect())
}

/// Commits an offset for ever more groups with the longest names, until every coordinator refuses.
fn fill_groups(client: &mut Hostile) -> Result<()> {
    const REFUSALS_IN_A_ROW: usize = 200;
    let topic = OffsetCommitRequestTopic::default()
        .with_name(text("scans"))
        .with_partitions(vec![OffsetCommitRequestPartition::default()]);
    let commit = OffsetCommitRequest::default().with_topics(vec![topic]);
    client.call(&FindCoordinatorRequest::default().with_key(text("any")), 1)?;
    let (mut number, mut refusals) = (0, 0);
    while refusals < REFUSALS_IN_A_ROW {
        let answer = client.call(&commit.clone().with_group_id(group_name(number)), 7)?;
        refusals = if answer.topics[0].partitions[0].error_code == 0 { 0 } else { refusals + 1 };
        number += 1;
    }
    Ok(())
}
