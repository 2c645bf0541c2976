//! Draws a topic's configs, and then perhaps keeps changing them and deleting its records.
//!
//! Each request is noted before it is sent, since one that gets no answer may still take effect.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kafka_protocol::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::{DeleteRecordsRequest, DescribeConfigsRequest};
use rand::Rng;
use rand::rngs::StdRng;

use super::drawn_configs::{draw, first_configs};
use super::producer::rest;
use super::topics::{self, DRAWN, DRAWN_PARTITIONS, TOPIC_RESOURCE};
use super::{BACKOFF, Load, Site};
use crate::history::{Configs, Event, Moment, Partition};
use crate::wire::{text, topic_name};

const DELETE_RECORDS_VERSION: i16 = 2;
const DESCRIBE_CONFIGS_VERSION: i16 = 4;
const REQUEST_TIMEOUT_MS: i32 = 1_500;
const MEAN_TIME_BETWEEN_CHANGES: Duration = Duration::from_secs(10);
const MEAN_TIME_BETWEEN_DELETIONS: Duration = Duration::from_millis(100);
/// A deletion spares up to this many of the acknowledged records.
const MOST_SPARED: i64 = 50;

pub struct Steward {
    topic: &'static str,
    rng: StdRng,
    configs: Configs,
}

impl Steward {
    /// One for each drawn topic, if the load has those.
    pub fn all(load: &Load) -> impl Iterator<Item = Self> + use<> {
        let tiers = load.tiers;
        let of_topic = move |topic, seed| {
            let (configs, rng) = first_configs(topic, seed, tiers);
            Self { topic, rng, configs }
        };
        load.topic_seed.into_iter().flat_map(move |seed| DRAWN.map(|topic| of_topic(topic, seed)))
    }

    /// Most topics are left alone, since each change gives the cluster more that it may remove.
    pub(super) async fn run(mut self, site: Site) {
        let (topic, deletes) = (self.topic, self.rng.random_ratio(1, 3));
        let changes = self.rng.random_ratio(1, 3);
        let deleting = async {
            while deletes && rest(&site, MEAN_TIME_BETWEEN_DELETIONS).await {
                let index = rand::random_range(0..DRAWN_PARTITIONS);
                let _ = delete_records(&site, Partition::new(topic, index)).await;
            }
        };
        let changing = async {
            // The configs whose request was answered, and so cannot take effect again.
            let (mut answered, mut serial) = (vec![0], 0);
            while changes && rest(&site, MEAN_TIME_BETWEEN_CHANGES).await {
                (self.configs, serial) = (draw(&mut self.rng, site.load.tiers), serial + 1);
                if topics::reconfigure(&site, topic, &self.configs).await.is_ok() {
                    self.await_every_broker(&site, &mut answered).await;
                    answered.push(serial);
                }
            }
        };
        tokio::join!(deleting, changing);
    }

    /// Notes the earlier configs as replaced, if every broker soon describes the new ones.
    async fn await_every_broker(&self, site: &Site, earlier: &mut Vec<usize>) {
        const ATTEMPTS: usize = 20;
        for _ in 0..ATTEMPTS {
            if self.is_described_by_all(site).await.is_ok() {
                let replaced = |serial| Event::ConfigsReplaced { topic: self.topic.into(), serial };
                return earlier.drain(..).for_each(|serial| site.pen.write(replaced(serial)));
            }
            tokio::time::sleep(BACKOFF).await;
        }
    }

    async fn is_described_by_all(&self, site: &Site) -> Result<()> {
        for address in site.survey.addresses() {
            let topic = DescribeConfigsResource::default()
                .with_resource_type(TOPIC_RESOURCE)
                .with_resource_name(text(self.topic))
                .with_configuration_keys(Some(self.configs.keys().map(|it| text(it)).collect()));
            let request = DescribeConfigsRequest::default().with_resources(vec![topic]);
            let mut connection = site.survey.connect(address);
            let answer = connection.call(DESCRIBE_CONFIGS_VERSION, request).await?.results.pop();
            let described = answer.context("the answer names no topic")?.configs.into_iter();
            let described: Configs = described
                .map(|it| (it.name.to_string(), it.value.unwrap_or_default().to_string()))
                .collect();
            ensure!(described == self.configs, "{address} describes other configs");
        }
        Ok(())
    }
}

async fn delete_records(site: &Site, partition: Partition) -> Result<()> {
    let end = site.pen.progress(|progress| progress.acked_end(&partition));
    let before = (end - rand::random_range(0..=MOST_SPARED)).max(0);
    let broker = site.survey.placement(&partition).and_then(|it| it.leader).context("no leader")?;
    let address = site.survey.brokers().remove(&broker).context("its leader is unknown")?;
    let query =
        DeleteRecordsPartition::default().with_partition_index(partition.index).with_offset(before);
    let topic = DeleteRecordsTopic::default()
        .with_name(topic_name(&partition.topic))
        .with_partitions(vec![query]);
    let request = DeleteRecordsRequest::default()
        .with_topics(vec![topic])
        .with_timeout_ms(REQUEST_TIMEOUT_MS);
    site.pen.write(Event::DeletionSent { partition: partition.clone(), before });
    let asked = Moment::now();
    let response = site.survey.connect(&address).call(DELETE_RECORDS_VERSION, request).await?;
    let answer = response.topics.first().and_then(|topic| topic.partitions.first());
    let offset = answer.filter(|it| it.error_code == 0).context("it was refused")?.low_watermark;
    site.pen.write(Event::DeletionAcked { partition: partition.clone(), before });
    site.pen.write(Event::StartOffset { asked, broker, partition, offset });
    Ok(())
}
