//! Creates a topic, writes, grows it, writes, reads it all and deletes it: again and again, under
//! one name and with one producer id. Nothing of one life may show in the next, or stay on a disk.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::delete_topics_request::DeleteTopicState;
use kafka_protocol::messages::{CreatePartitionsRequest, DeleteTopicsRequest};
use tokio::task::JoinSet;
use tokio::time::sleep;
use uuid::Uuid;

use super::producer::{self, Producer};
use super::{BACKOFF, Site, served, topics};
use crate::history::{Configs, Event, PASSING, Partition};
use crate::wire::records::Stamp;
use crate::wire::{View, life_name, topic_name, topic_number};

const TENANTS: usize = 2;
const FIRST_PARTITIONS: i32 = 2;
const LATER_PARTITIONS: i32 = 4;
const MOST_ROUNDS: usize = 40;
const PAUSE: Duration = Duration::from_millis(50);
const REQUEST_TIMEOUT_MS: i32 = 1_500;
const CREATE_PARTITIONS_VERSION: i16 = 3;
const DELETE_TOPICS_VERSION: i16 = 6;

/// One topic, from its creation to its deletion.
struct Life {
    site: Site,
    name: String,
    id: Uuid,
}

pub fn names() -> impl Iterator<Item = String> {
    (0..TENANTS).map(|number| format!("{PASSING}{number}"))
}

pub(super) async fn run(site: Site, name: String) {
    let (stamp, mut past) = (producer::first_stamp(&site).await, Vec::new());
    while !site.is_stopping() {
        let life = loop {
            match Life::begin(&site, &name, &past).await {
                Ok(life) => break life,
                Err(_) => sleep(BACKOFF).await,
            }
        };
        past.push(life.id);
        life.live(stamp).await;
    }
}

impl Life {
    async fn begin(site: &Site, name: &str, past: &[Uuid]) -> Result<Self> {
        let connection = &mut site.survey.connect_to_any();
        topics::create_plain(connection, name, FIRST_PARTITIONS).await?;
        let id = *View::ask(connection).await?.topic_ids.get(name).context("it is not listed")?;
        ensure!(!past.contains(&id), "this broker has not heard of the deletion");
        let (name, number) = (life_name(name, id), topic_number(id));
        site.pen.write(Event::Topic { name: name.clone(), number, configs: Configs::new() });
        Ok(Self { site: site.clone(), name, id })
    }

    async fn live(&self, stamp: Stamp) {
        let partitions = (0..LATER_PARTITIONS).map(|index| Partition::new(&self.name, index));
        let producer = |at: Partition| Producer::by_id(self.site.clone(), at, self.id, stamp);
        let mut early: Vec<Producer> = partitions.clone().map(producer).collect();
        let late = early.split_off(FIRST_PARTITIONS as usize);
        let grown = async {
            sleep(PAUSE * rand::random_range(0..MOST_ROUNDS as u32)).await;
            while self.grow().await.is_err() {
                sleep(BACKOFF).await;
            }
            write(late).await
        };
        let (early, late) = tokio::join!(write(early), grown);
        for partition in partitions {
            while served::read(&self.site, &partition).await.is_err() {
                sleep(BACKOFF).await;
            }
        }
        // The deletion meets writes in flight, which nobody will miss.
        let _stragglers: JoinSet<_> =
            early.into_iter().chain(late).map(Producer::straggle).collect();
        while self.delete().await.is_err() {
            sleep(BACKOFF).await;
        }
        self.site.survey.forget(&self.name);
        self.site.pen.write(Event::Deleted { topic: self.name.clone() });
    }

    async fn grow(&self) -> Result<()> {
        let topic = CreatePartitionsTopic::default()
            .with_name(topic_name(&self.name))
            .with_count(LATER_PARTITIONS)
            .with_assignments(None);
        let request = CreatePartitionsRequest::default()
            .with_topics(vec![topic])
            .with_timeout_ms(REQUEST_TIMEOUT_MS);
        let connection = &mut self.site.survey.connect_to_any();
        let answer = connection.call(CREATE_PARTITIONS_VERSION, request).await?.results.pop();
        is_done(answer.map(|it| it.error_code), ResponseError::InvalidPartitions)
    }

    /// By its id, so that a request that is long delayed cannot end the next life.
    async fn delete(&self) -> Result<()> {
        let topic = DeleteTopicState::default().with_name(None).with_topic_id(self.id);
        let request = DeleteTopicsRequest::default()
            .with_topics(vec![topic])
            .with_timeout_ms(REQUEST_TIMEOUT_MS);
        let connection = &mut self.site.survey.connect_to_any();
        let answer = connection.call(DELETE_TOPICS_VERSION, request).await?.responses.pop();
        is_done(answer.map(|it| it.error_code), ResponseError::UnknownTopicId)
    }
}

async fn write(producers: Vec<Producer>) -> Vec<Producer> {
    let work = |producer: Producer| producer.work(rand::random_range(1..MOST_ROUNDS), PAUSE);
    producers.into_iter().map(work).collect::<JoinSet<_>>().join_all().await
}

/// `done_before` is the answer if an earlier attempt took effect unseen.
fn is_done(code: Option<i16>, done_before: ResponseError) -> Result<()> {
    ensure!([Some(0), Some(done_before.code())].contains(&code), "it was refused");
    Ok(())
}
