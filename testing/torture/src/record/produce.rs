//! Makes up batches, sends them once, and sorts the answers by what they say about the log.

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ProduceRequest, ProduceResponse, TransactionalId};
use kafka_protocol::records::Compression;
use rand::Rng;
use rand::seq::IndexedRandom;
use uuid::Uuid;

use super::{Pen, Site, topics};
use crate::history::{Event, Partition, Tag};
use crate::wire::records::{self, Payload, Stamp};
use crate::wire::{Connection, codecs, text, topic_name};

const PRODUCE_VERSION: i16 = 9;
/// KafkaJS's, at which a broker lets a producer use the sequence of a failed batch again.
const TRANSACTIONAL_VERSION: i16 = 7;
const PRODUCE_BY_ID_VERSION: i16 = 13;
const REQUEST_TIMEOUT_MS: i32 = 1_500;
const KEYS: f64 = 500.0;
/// Some partitions begin with keys that are never written again, and then have only a few others.
/// Compaction leaves long empty stretches between the two.
const COLD_KEYS: u64 = 30;
const HOT_KEYS: u32 = 4;
/// How often a write goes to any broker, as from a client with old metadata.
const STRAY_CHANCE: f64 = 0.1;

#[derive(Clone, Debug)]
pub struct Batch {
    pub tags: Vec<Tag>,
    bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Written {
        base: i64,
    },
    MaybeWritten,
    /// Not written; try again.
    Refused(ResponseError),
    /// Not written; trying again is useless.
    Rejected(ResponseError),
}

/// One writer's way to one partition.
pub struct Channel {
    pub site: Site,
    /// Its batches belong to this one, whose owner is the transactional id.
    pub transaction: Option<Tag>,
    partition: Partition,
    /// If it has one, the topic is named by this.
    topic_id: Option<Uuid>,
    connection: Connection,
    acks: i16,
    records_made: u64,
}

impl Channel {
    pub fn new(site: Site, partition: Partition, acks: i16) -> Self {
        let connection = site.connect_to_any();
        Self {
            site,
            transaction: None,
            partition,
            topic_id: None,
            connection,
            acks,
            records_made: 0,
        }
    }

    pub fn with_topic_id(self, id: Uuid) -> Self {
        Self { topic_id: Some(id), ..self }
    }

    /// A broker must know the retry of any batch that is still in the log.
    pub fn expects_old_retries_to_pass(&self) -> bool {
        self.site.load.careless && topics::kept_whole().any(|it| it == self.partition)
    }

    /// Notes its records as sent.
    pub fn make_batch(&mut self, writer: &str, stamp: Stamp) -> Batch {
        let count = rand::random_range(1..=3);
        let payloads: Vec<Payload> = (0..count).map(|_| self.make_payload(writer, stamp)).collect();
        for Payload { tag, key, value } in &payloads {
            self.site.pen.write(Event::Sent {
                record: tag.clone(),
                partition: self.partition.clone(),
                key: key.clone(),
                digest: records::digest(value.as_ref()),
                transaction: self.transaction.clone(),
                bytes: (key.as_ref().map_or(0, String::len) + value.as_ref().map_or(0, Bytes::len))
                    as u64,
            });
        }
        let codec = codecs::ALL.choose(&mut rand::rng()).filter(|_| self.site.load.compresses);
        let bytes = records::encode(stamp, &payloads, *codec.unwrap_or(&Compression::None));
        Batch { tags: payloads.into_iter().map(|payload| payload.tag).collect(), bytes }
    }

    fn make_payload(&mut self, writer: &str, stamp: Stamp) -> Payload {
        let mut rng = rand::rng();
        self.records_made += 1;
        let is_keyed = topics::has_keys(&self.partition);
        // Now and then one is large enough to take another path to the disk.
        let most_bytes =
            if rng.random_ratio(1, 1000) { 300_000 } else { self.site.load.value_bytes };
        let mut value = vec![0; rng.random_range(1..most_bytes)];
        let random_bytes = if self.site.load.compresses { value.len() / 2 } else { value.len() };
        rng.fill(&mut value[..random_bytes]);
        let tag = Tag::new(writer, self.records_made);
        // A write that is never retried may land unseen, and so must not replace another's value.
        let is_retried = stamp.producer != Stamp::NONE.producer;
        let key = match (is_retried, topics::has_hot_keys(&self.partition)) {
            (true, false) => format!("key-{}", skewed_key(&mut rng)),
            (true, true) if self.records_made > COLD_KEYS => {
                format!("key-{}", rng.random_range(0..HOT_KEYS))
            }
            _ => tag.to_string(),
        };
        Payload {
            tag,
            key: is_keyed.then_some(key),
            value: (!is_keyed || rng.random_ratio(3, 4)).then(|| value.into()),
        }
    }

    /// One attempt at each batch, all in flight together.
    pub async fn send(&mut self, batches: &[Batch]) -> Vec<Answer> {
        let leader = self.site.survey.leader_address(&self.partition);
        let leader = leader.filter(|_| !rand::random_bool(STRAY_CHANCE));
        self.connection.point_at(leader.as_deref().unwrap_or(self.site.survey.any_address()));
        let requests: Vec<_> = batches.iter().map(|batch| self.request(batch)).collect();
        let version = match (self.topic_id, &self.transaction) {
            (Some(_), _) => PRODUCE_BY_ID_VERSION,
            (None, Some(_)) => TRANSACTIONAL_VERSION,
            (None, None) => PRODUCE_VERSION,
        };
        match self.connection.pipeline(version, &requests).await {
            Ok(responses) => responses.iter().map(Answer::from).collect(),
            Err(_) => vec![Answer::MaybeWritten; batches.len()],
        }
    }

    fn request(&self, batch: &Batch) -> ProduceRequest {
        let partition = PartitionProduceData::default()
            .with_index(self.partition.index)
            .with_records(Some(batch.bytes.clone()));
        let topic = TopicProduceData::default().with_partition_data(vec![partition]);
        let topic = match self.topic_id {
            Some(id) => topic.with_topic_id(id),
            None => topic.with_name(topic_name(&self.partition.topic)),
        };
        let id = self.transaction.as_ref().map(|it| TransactionalId(text(&it.owner)));
        ProduceRequest::default()
            .with_transactional_id(id)
            .with_acks(self.acks)
            .with_timeout_ms(REQUEST_TIMEOUT_MS)
            .with_topic_data(vec![topic])
    }
}

impl Batch {
    pub fn note_acked(&self, pen: &Pen, base: i64) {
        for (offset, tag) in (base..).zip(&self.tags) {
            pen.write(Event::Acked { record: tag.clone(), offset });
        }
    }

    pub fn note_refused(&self, pen: &Pen, error: ResponseError) {
        for tag in &self.tags {
            pen.write(Event::Refused { record: tag.clone(), error: format!("{error:?}") });
        }
    }

    pub fn note_rejected(&self, pen: &Pen, error: ResponseError) {
        let Tag { owner, number } = &self.tags[0];
        let error = format!("the batch that begins with #{number} got {error:?}");
        pen.write(Event::Complaint { client: owner.clone(), error });
    }
}

impl From<&ProduceResponse> for Answer {
    fn from(response: &ProduceResponse) -> Self {
        use ResponseError::*;
        let answer = &response.responses[0].partition_responses[0];
        match ResponseError::try_from_code(answer.error_code) {
            None => Self::Written { base: answer.base_offset },
            // The only codes that librdkafka and franz-go take to mean so.
            Some(RequestTimedOut | NotEnoughReplicasAfterAppend) => Self::MaybeWritten,
            Some(
                error @ (NotLeaderOrFollower
                | LeaderNotAvailable
                | NotEnoughReplicas
                | KafkaStorageError
                | UnknownTopicOrPartition),
            ) => Self::Refused(error),
            Some(UnknownTopicId) if !response.responses[0].topic_id.is_nil() => {
                Self::Refused(UnknownTopicId)
            }
            Some(error) => Self::Rejected(error),
        }
    }
}

/// Some keys are overwritten all the time, and others rest long enough for a tombstone to go.
fn skewed_key(rng: &mut impl Rng) -> u32 {
    KEYS.powf(rng.random()) as u32
}
