//! A client that sends very long ids and config values, and requests with very many entries.
//!
//! Any of them may be refused. None may crash a node, or keep one from starting or serving others.

use std::time::Duration;

use anyhow::Result;
use kafka_protocol::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::{
    DeleteGroupsRequest, GroupId, IncrementalAlterConfigsRequest, InitProducerIdRequest,
    JoinGroupRequest, ListOffsetsRequest, MetadataRequest, OffsetCommitRequest, TransactionalId,
};
use kafka_protocol::protocol::{Request, StrBytes};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::operator::Desk;
use crate::record::{Pen, SCANS, TOPIC_RESOURCE};
use crate::wire::{Survey, text, topic_name};

const LONGEST_PAUSE_MS: u64 = 3_000;
/// Just over what a name, a short string and a request of the usual size can hold, and beyond.
const LENGTHS: [usize; 5] = [250, 4_097, 32_768, 1 << 20, 4 << 20];
const COUNTS: [usize; 3] = [1_100, 10_000, 50_000];
const SCANS_PARTITIONS: i32 = 12;

pub struct Oversized {
    survey: Survey,
    pen: Pen,
    rng: StdRng,
}

impl Oversized {
    pub fn new(survey: Survey, pen: Pen, seed: u64) -> Self {
        Self { survey, pen, rng: StdRng::seed_from_u64(seed) }
    }

    pub async fn work(mut self, desk: Desk) {
        loop {
            sleep(Duration::from_millis(self.rng.random_range(0..LONGEST_PAUSE_MS))).await;
            // It must stop when the trial ends, but need not keep the operator waiting.
            drop(desk.lock().await);
            let _ = self.act().await;
        }
    }

    async fn act(&mut self) -> Result<()> {
        let length = *LENGTHS.choose(&mut self.rng).expect("there are some");
        let count = *COUNTS.choose(&mut self.rng).expect("there are some");
        let (long, short) = (text(&"x".repeat(length)), text("oversized"));
        match self.rng.random_range(0..7) {
            0 => self.commit_and_delete(long, StrBytes::default(), count).await,
            1 => self.commit_and_delete(short, long, 1).await,
            2 => self.join(long).await,
            3 => {
                let request = InitProducerIdRequest::default()
                    .with_transactional_id(Some(TransactionalId(long)))
                    .with_transaction_timeout_ms(1_000);
                self.send("a transactional id", length, 4, request).await
            }
            4 => self.configure(length).await,
            5 => self.search_by_time(count).await,
            _ => self.describe_unknown_topics(count).await,
        }
    }

    async fn commit_and_delete(&self, group: StrBytes, note: StrBytes, count: usize) -> Result<()> {
        let size = group.len().max(note.len());
        let offset = |index| {
            OffsetCommitRequestPartition::default()
                .with_partition_index(index)
                .with_committed_metadata(Some(note.clone()))
        };
        let topic = OffsetCommitRequestTopic::default()
            .with_name(topic_name(SCANS))
            .with_partitions((0..SCANS_PARTITIONS).cycle().take(count).map(offset).collect());
        let commit = OffsetCommitRequest::default()
            .with_group_id(GroupId(group.clone()))
            .with_generation_id_or_member_epoch(-1)
            .with_topics(vec![topic]);
        self.send("an offset commit", size, 8, commit).await?;
        let deletion = DeleteGroupsRequest::default().with_groups_names(vec![GroupId(group)]);
        self.send("a group's deletion", size, 2, deletion).await
    }

    async fn join(&self, long: StrBytes) -> Result<()> {
        let protocol = JoinGroupRequestProtocol::default()
            .with_name(text("alone"))
            .with_metadata(long.clone().into_bytes());
        let request = JoinGroupRequest::default()
            .with_group_id(GroupId(text("oversized-members")))
            .with_group_instance_id(Some(long.clone()))
            .with_session_timeout_ms(6_000)
            .with_rebalance_timeout_ms(500)
            .with_protocol_type(text("torture"))
            .with_protocols(vec![protocol]);
        self.send("a group member", long.len(), 7, request).await
    }

    /// The value is well formed, and the config has no bearing on what the topic keeps.
    async fn configure(&self, length: usize) -> Result<()> {
        let config = AlterableConfig::default()
            .with_name(text("leader.replication.throttled.replicas"))
            .with_value(Some(text(&format!("{}0:1", "0:1,".repeat(length / 4)))));
        let topic = AlterConfigsResource::default()
            .with_resource_type(TOPIC_RESOURCE)
            .with_resource_name(text(SCANS))
            .with_configs(vec![config]);
        let request = IncrementalAlterConfigsRequest::default().with_resources(vec![topic]);
        self.send("a config value", length, 1, request).await
    }

    async fn search_by_time(&self, count: usize) -> Result<()> {
        let query = |index| ListOffsetsPartition::default().with_partition_index(index);
        let topic = ListOffsetsTopic::default()
            .with_name(topic_name(SCANS))
            .with_partitions((0..SCANS_PARTITIONS).cycle().take(count).map(query).collect());
        let request =
            ListOffsetsRequest::default().with_replica_id((-1).into()).with_topics(vec![topic]);
        self.send("searches by time", count, 6, request).await
    }

    async fn describe_unknown_topics(&self, count: usize) -> Result<()> {
        let topic = |number| {
            MetadataRequestTopic::default().with_name(Some(topic_name(&format!("none-{number}"))))
        };
        let request = MetadataRequest::default()
            .with_allow_auto_topic_creation(false)
            .with_topics(Some((0..count).map(topic).collect()));
        self.send("unknown topics", count, 12, request).await
    }

    /// Every broker gets it, so that the coordinator or leader is among them.
    async fn send<R>(&self, what: &str, size: usize, version: i16, request: R) -> Result<()>
    where
        R: Request + Clone,
    {
        self.pen.note(format!("oversized: {what}, of size {size}"));
        for address in self.survey.addresses() {
            let _ = self.survey.connect(address).call(version, request.clone()).await;
        }
        Ok(())
    }
}
