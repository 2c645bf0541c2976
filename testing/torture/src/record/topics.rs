//! The topics that a run writes to. Their segments are small, so that they roll under the faults.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use kafka_protocol::messages::{CreateTopicsRequest, IncrementalAlterConfigsRequest};

use super::{BACKOFF, Load, PATIENCE, Site, drawn_configs};
use crate::history::{Configs, Event, Moment, Partition};
use crate::wire::{Connection, View, text, topic_name, topic_number};

/// Kept whole, and used by every kind of client.
pub const SCANS: &str = "scans";
/// Written in transactions.
pub const LEDGER: &str = "ledger";
/// Kept for seconds.
pub const RECENT: &str = "recent";
/// Compacted.
pub const LATEST: &str = "latest";
/// Compacted, and written in transactions. Only some loads have it.
pub const BALANCES: &str = "balances";
/// A seed draws their configs. Only some loads have them.
pub const DRAWN: [&str; 6] = ["drawn-0", "drawn-1", "drawn-2", "drawn-3", "drawn-4", "drawn-5"];
pub const DRAWN_PARTITIONS: i32 = 2;

const REPLICAS: i16 = 3;
const CREATE_TOPICS_VERSION: i16 = 5;
const ALTER_CONFIGS_VERSION: i16 = 1;
pub const TOPIC_RESOURCE: i8 = 2;
const COMPACT: (&str, &str) = ("cleanup.policy", "compact");

const WHOLE: &[(&str, &str)] = &[("segment.ms", "5000")];
const EXPIRING: &[(&str, &str)] = &[("segment.ms", "1000"), ("retention.ms", "3000")];
const COMPACTED: &[(&str, &str)] = &[
    ("segment.ms", "1000"),
    COMPACT,
    ("delete.retention.ms", "1000"),
    ("min.cleanable.dirty.ratio", "0.1"),
];

#[derive(Clone, Copy)]
struct Topic {
    name: &'static str,
    partitions: i32,
    configs: &'static [(&'static str, &'static str)],
}

const USUAL: [Topic; 4] = [
    Topic { name: SCANS, partitions: 12, configs: WHOLE },
    Topic { name: LEDGER, partitions: 4, configs: WHOLE },
    Topic { name: RECENT, partitions: 3, configs: EXPIRING },
    Topic { name: LATEST, partitions: 3, configs: COMPACTED },
];

pub fn all(load: &Load) -> impl Iterator<Item = Partition> + Clone + use<> {
    topics(load).flat_map(Topic::partitions)
}

/// Those that every load has.
pub fn usual() -> impl Iterator<Item = Partition> + Clone {
    USUAL.into_iter().flat_map(Topic::partitions)
}

pub fn without_transactions() -> impl Iterator<Item = Partition> + Clone {
    usual().filter(|partition| !has_transactions(partition))
}

pub fn kept_whole() -> impl Iterator<Item = Partition> {
    usual().filter(|partition| [SCANS, LEDGER].contains(&partition.topic.as_str()))
}

pub fn has_transactions(partition: &Partition) -> bool {
    [LEDGER, BALANCES].contains(&partition.topic.as_str())
}

pub fn has_keys(partition: &Partition) -> bool {
    [LATEST, BALANCES].contains(&partition.topic.as_str()) || is_drawn(partition)
}

pub fn has_hot_keys(partition: &Partition) -> bool {
    is_drawn(partition) && partition.index == 0
}

pub fn is_drawn(partition: &Partition) -> bool {
    DRAWN.contains(&partition.topic.as_str())
}

fn topics(load: &Load) -> impl Iterator<Item = Topic> + Clone + use<> {
    let balances = Topic { name: BALANCES, partitions: 2, configs: COMPACTED };
    let drawn = DRAWN.map(|name| Topic { name, partitions: DRAWN_PARTITIONS, configs: &[] });
    let drawn = load.topic_seed.map(|_| drawn).into_iter().flatten();
    USUAL.into_iter().chain(load.keeps_tables.then_some(balances)).chain(drawn)
}

pub(super) async fn create(site: &Site) -> Result<()> {
    let start = Instant::now();
    for topic in topics(&site.load) {
        let configs = topic.first_configs(&site.load);
        let number = loop {
            match topic.create(site, &configs).await {
                Ok(number) => break number,
                Err(error) if start.elapsed() > PATIENCE => return Err(error),
                Err(_) => tokio::time::sleep(BACKOFF).await,
            }
        };
        site.pen.write(Event::Topic { name: topic.name.into(), number, configs });
    }
    Ok(())
}

pub(super) async fn begin_compaction(site: &Site) -> Result<()> {
    reconfigure(site, LATEST, &owned(COMPACTED)).await
}

/// One attempt.
pub(super) async fn reconfigure(site: &Site, name: &str, configs: &Configs) -> Result<()> {
    site.pen.write(Event::ConfigsSent { topic: name.into(), configs: configs.clone() });
    let config = |(name, value): (&String, &String)| {
        AlterableConfig::default().with_name(text(name)).with_value(Some(text(value)))
    };
    let topic = AlterConfigsResource::default()
        .with_resource_type(TOPIC_RESOURCE)
        .with_resource_name(text(name))
        .with_configs(configs.iter().map(config).collect());
    let request = IncrementalAlterConfigsRequest::default().with_resources(vec![topic]);
    let mut connection = site.survey.connect_to_any();
    let response = connection.call(ALTER_CONFIGS_VERSION, request).await?;
    let result = response.responses.first().context("the answer names no topic")?;
    ensure!(result.error_code == 0, "cannot alter {name}: {:?}", result.error_message);
    Ok(())
}

/// Only the controllers can say whether it exists, since its name is new.
pub(super) async fn create_spare(site: &Site) -> Result<()> {
    let name = format!("spare-{}", Moment::now().0);
    create_plain(&mut site.survey.connect_to_any(), &name, 1).await
}

pub(super) async fn create_plain(
    connection: &mut Connection,
    name: &str,
    partitions: i32,
) -> Result<()> {
    let topic = CreatableTopic::default()
        .with_name(topic_name(name))
        .with_num_partitions(partitions)
        .with_replication_factor(REPLICAS);
    create_one(connection, topic).await
}

/// Succeeds also if it is there already.
async fn create_one(connection: &mut Connection, topic: CreatableTopic) -> Result<()> {
    let request = CreateTopicsRequest::default().with_topics(vec![topic]).with_timeout_ms(5_000);
    let response = connection.call(CREATE_TOPICS_VERSION, request).await?;
    let result = response.topics.first().context("the answer names no topic")?;
    let is_there = [0, ResponseError::TopicAlreadyExists.code()].contains(&result.error_code);
    ensure!(is_there, "cannot create {:?}: {:?}", result.name, result.error_message);
    Ok(())
}

impl Topic {
    fn partitions(self) -> impl Iterator<Item = Partition> + Clone {
        (0..self.partitions).map(move |index| Partition::new(self.name, index))
    }

    async fn create(&self, site: &Site, configs: &Configs) -> Result<u32> {
        let address = site.survey.any_address();
        let mut connection = site.survey.connect(address).with_patience(Duration::from_secs(10));
        let config = |(name, value): (&String, &String)| {
            CreatableTopicConfig::default().with_name(text(name)).with_value(Some(text(value)))
        };
        let topic = CreatableTopic::default()
            .with_name(topic_name(self.name))
            .with_num_partitions(self.partitions)
            .with_replication_factor(REPLICAS)
            .with_configs(configs.iter().map(config).collect());
        create_one(&mut connection, topic).await?;
        let view = View::ask(&mut connection).await?;
        view.topic_ids
            .get(self.name)
            .copied()
            .map(topic_number)
            .context("the new topic is not listed")
    }

    /// Those that it is created with.
    fn first_configs(&self, load: &Load) -> Configs {
        if let Some(seed) = load.topic_seed.filter(|_| DRAWN.contains(&self.name)) {
            return drawn_configs::first_configs(self.name, seed, load.tiers).0;
        }
        let compacts_late = load.compacts_late && self.name == LATEST;
        let mut configs = owned(self.configs.iter().filter(|&&it| it != COMPACT || !compacts_late));
        configs.extend(
            drawn_configs::tiered().filter(|_| load.tiers && !self.configs.contains(&COMPACT)),
        );
        configs
    }
}

fn owned<'a>(configs: impl IntoIterator<Item = &'a (&'a str, &'a str)>) -> Configs {
    configs.into_iter().map(|&(name, value)| (name.to_owned(), value.to_owned())).collect()
}
