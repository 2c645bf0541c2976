//! The topics that a run writes to. Their segments are small, so that they roll under the faults.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use kafka_protocol::messages::{CreateTopicsRequest, IncrementalAlterConfigsRequest};

use super::{BACKOFF, Load, PATIENCE, Site};
use crate::history::{Cleanup, Event, Moment, Partition};
use crate::wire::{Connection, View, text, topic_name, topic_number};

/// Kept whole, and used by every kind of client.
pub const SCANS: &str = "scans";
/// Written in transactions.
pub const LEDGER: &str = "ledger";
/// Compacted.
pub const LATEST: &str = "latest";
/// Compacted, and written in transactions. Only some loads have it.
pub const BALANCES: &str = "balances";

const COPIES: i16 = 3;
const CREATE_TOPICS_VERSION: i16 = 5;
const ALTER_CONFIGS_VERSION: i16 = 1;
const TOPIC_RESOURCE: i8 = 2;
const COMPACT: (&str, &str) = ("cleanup.policy", "compact");

struct Topic {
    name: &'static str,
    partitions: i32,
    cleanup: Cleanup,
}

const TOPICS: &[Topic] = &[
    Topic { name: SCANS, partitions: 12, cleanup: Cleanup::KeepAll },
    Topic { name: LEDGER, partitions: 4, cleanup: Cleanup::KeepAll },
    Topic { name: "recent", partitions: 3, cleanup: Cleanup::Expire },
    Topic { name: LATEST, partitions: 3, cleanup: Cleanup::Compact },
    Topic { name: BALANCES, partitions: 2, cleanup: Cleanup::Compact },
];

pub fn all(load: &Load) -> impl Iterator<Item = Partition> + Clone + use<> {
    partitions(load.keeps_tables)
}

/// Those that every load has.
pub fn usual() -> impl Iterator<Item = Partition> + Clone {
    partitions(false)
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
    [LATEST, BALANCES].contains(&partition.topic.as_str())
}

fn topics(with_balances: bool) -> impl Iterator<Item = &'static Topic> + Clone {
    TOPICS.iter().filter(move |topic| with_balances || topic.name != BALANCES)
}

fn partitions(with_balances: bool) -> impl Iterator<Item = Partition> + Clone {
    topics(with_balances)
        .flat_map(|topic| (0..topic.partitions).map(|index| Partition::new(topic.name, index)))
}

pub(super) async fn create(site: &Site) -> Result<()> {
    let start = Instant::now();
    for topic in topics(site.load.keeps_tables) {
        let number = loop {
            match topic.create(site).await {
                Ok(number) => break number,
                Err(error) if start.elapsed() > PATIENCE => return Err(error),
                Err(_) => tokio::time::sleep(BACKOFF).await,
            }
        };
        site.pen.write(Event::Topic { name: topic.name.into(), number, cleanup: topic.cleanup });
    }
    Ok(())
}

pub(super) async fn begin_compaction(site: &Site) -> Result<()> {
    let (name, value) = COMPACT;
    let config = AlterableConfig::default().with_name(text(name)).with_value(Some(text(value)));
    let topic = AlterConfigsResource::default()
        .with_resource_type(TOPIC_RESOURCE)
        .with_resource_name(text(LATEST))
        .with_configs(vec![config]);
    let request = IncrementalAlterConfigsRequest::default().with_resources(vec![topic]);
    let mut connection = site.survey.connect_to_any();
    let response = connection.call(ALTER_CONFIGS_VERSION, request).await?;
    let result = response.responses.first().context("the answer names no topic")?;
    ensure!(result.error_code == 0, "cannot alter {LATEST}: {:?}", result.error_message);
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
        .with_replication_factor(COPIES);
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
    async fn create(&self, site: &Site) -> Result<u32> {
        let address = site.survey.any_address();
        let compacts_late = site.load.compacts_late && self.name == LATEST;
        let settings = self.settings().iter().filter(|&&it| it != COMPACT || !compacts_late);
        let mut connection = site.survey.connect(address).with_patience(Duration::from_secs(10));
        let config = |&(name, value): &(&str, &str)| {
            CreatableTopicConfig::default().with_name(text(name)).with_value(Some(text(value)))
        };
        let topic = CreatableTopic::default()
            .with_name(topic_name(self.name))
            .with_num_partitions(self.partitions)
            .with_replication_factor(COPIES)
            .with_configs(settings.map(config).collect());
        create_one(&mut connection, topic).await?;
        let view = View::ask(&mut connection).await?;
        view.topic_ids
            .get(self.name)
            .copied()
            .map(topic_number)
            .context("the new topic is not listed")
    }

    fn settings(&self) -> &'static [(&'static str, &'static str)] {
        match self.cleanup {
            Cleanup::KeepAll => &[("segment.ms", "5000")],
            Cleanup::Expire => &[("segment.ms", "1000"), ("retention.ms", "3000")],
            Cleanup::Compact => &[
                ("segment.ms", "1000"),
                COMPACT,
                ("delete.retention.ms", "1000"),
                ("min.cleanable.dirty.ratio", "0.1"),
            ],
        }
    }
}
