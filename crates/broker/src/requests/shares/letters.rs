//! Writes a queue's dead letters, one batch at a time.
//!
//! # Invariant
//!
//! A letter is sent only once the state that lists it is stored, and leaves that list only once it is committed. So
//! none is lost, and none is written for a record that may yet be accepted. A failure can double one. While
//! letters cannot be written they wait, and hold the queue's span back.

use std::sync::Arc;
use std::time::Duration;

use hawser_model::dynamic::share::ShareConfig;
use hawser_model::metadata::Topic;
use hawser_model::{Instant, Offset, PartitionId};
use hawser_protocol::batch::{Batch, Builder, RecordHeader, Records, Submitted, up_to_bytes};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::control::AskId;
use hawser_protocol::peer::share::Request;
use hawser_share::{Cause, Delivery};
use hawser_storage::Priority;

use super::home::Home;
use crate::disks::Query;
use crate::requests::context::Context;
use crate::waiter::{Outcome, QueueTask};

/// The most that is read for one batch of letters, and that such a batch holds, unless one record is larger.
const BATCH_BYTES: usize = 256 << 10;
/// No further batch is decompressed for one batch of letters, once those before have come to this.
const PLAIN_BYTES: usize = 4 << 20;
/// A batch's header, and the most that a record takes beyond its fields.
const FRAMING_BYTES: usize = 160;
/// Longer than their leader waits for their commit, so that only a lost message doubles letters.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// Each try at a record that is too large may decompress and compress it.
const OVERSIZE_PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Post {
    /// How many of the oldest letters are in a stored state.
    stored: u64,
    /// How many will be, once the sync with this serial number is answered.
    storing: Option<(u64, u64)>,
    stage: Stage,
    pub obstacle: Option<Arc<str>>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Reading,
    /// All the batches from the oldest letter's record up to this offset.
    Read(Vec<Batch>, Offset),
    Sent {
        serial: u64,
        count: u64,
        until: Instant,
    },
    Paused(Instant),
}

impl Post {
    pub fn with_stored(stored: u64) -> Self {
        Self { stored, ..Self::default() }
    }

    pub fn note_sending(&mut self, serial: u64, delivery: &Delivery) {
        let waiting = delivery.waiting_letters();
        self.storing = self.storing.or((waiting > self.stored).then_some((serial, waiting)));
    }

    /// Returns whether there are letters that no sync has been noted for.
    pub fn note_stored(&mut self, serial: u64, delivery: &Delivery) -> bool {
        self.stored = self.storing.take_if(|it| it.0 <= serial).map_or(self.stored, |it| it.1);
        self.storing.is_none() && delivery.waiting_letters() > self.stored
    }

    /// Reads or sends the next letters, if it is time to. They are sent under `serial`.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        (home, group): (Home, &str),
        (config, delivery): (&ShareConfig, &mut Delivery),
        serial: u64,
    ) {
        let now = cx.view.now();
        if self.stored == 0
            || matches!(self.stage, Stage::Reading)
            || self.next_review() > Some(now)
        {
            return;
        }
        let stage = std::mem::replace(&mut self.stage, Stage::Paused(now + RETRY_PAUSE));
        let Some(name) = &config.dead_letter_topic else {
            tracing::warn!(
                group,
                "dropping {} dead letters, since the group now has no topic for them",
                self.stored
            );
            self.forget(delivery, self.stored);
            return;
        };
        let topic = match cx.view.cluster.topic_named(name) {
            _ if !name.starts_with("dlq.") => Err("its name must begin with `dlq.`"),
            None => Err("it does not exist"),
            Some(it) if !it.settings.takes_dead_letters() => {
                Err("it lacks errors.deadletterqueue.group.enable=true")
            }
            Some(it) => Ok(it),
        };
        let destination = topic.and_then(|topic| {
            let index = home.partition.index % topic.partitions.len() as u32;
            let partition = PartitionId { topic: topic.id, index };
            Ok((
                topic,
                partition,
                cx.view.leader_of(partition).ok_or("its partition has no leader")?,
            ))
        });
        let Ok((topic, partition, leader)) =
            destination.inspect_err(|why| self.hinder(group, name, why))
        else {
            return;
        };
        let Some((named, leading)) = home.find(cx) else { return };
        let (first, ..) = delivery.letters().next().expect("some are stored");
        let wanted = first.max(leading.log.earliest())
            ..delivery.end().min(leading.log.committed()).max(first + 1);
        let (batches, end) = match stage {
            _ if !config.copies_dead_letters => (Vec::new(), Offset::MAX),
            Stage::Read(batches, end) => (batches, end),
            _ if wanted.start > first => (Vec::new(), wanted.start),
            _ if wanted.end > leading.log.committed() => return,
            _ => match leading.log.in_memory(wanted.clone()).map(|it| up_to_bytes(it, BATCH_BYTES))
            {
                Some(batches) => {
                    let end = batches.last().map_or(wanted.end, |it| it.header.end());
                    (batches, end)
                }
                None => {
                    let query = Query::Batches {
                        max_bytes: BATCH_BYTES as u32,
                        priority: Priority::Client,
                    };
                    cx.read_for(home.task(QueueTask::Copy), home.replica_id, wanted, query);
                    self.stage = Stage::Reading;
                    return;
                }
            },
        };
        let letters = delivery.letters().take(self.stored as usize);
        let letters =
            letters.take_while(|it| !config.copies_dead_letters || (first..end).contains(&it.0));
        let origin = [named.topic.name.as_str(), &home.partition.index.to_string(), group];
        let builder = compose(cx, topic, origin, letters, &batches);
        let (count, mut batch) = (builder.count().into(), Vec::new());
        let original = batches.iter().find(|it| (it.header.base..it.header.end()).contains(&first));
        let Some(letters) = pack(builder, original, topic.settings.max_batch_bytes as usize) else {
            self.stage = Stage::Paused(now + OVERSIZE_PAUSE);
            return self.hinder(group, name, "a record is larger than its max.message.bytes");
        };
        letters.write(&mut batch);
        let id = AskId { boot: cx.view.config.boot, serial };
        cx.out().send(leader, Request::Letters { id, partition, batch: batch.into() }.into());
        self.stage = Stage::Sent { serial, count, until: now + ANSWER_TIMEOUT };
    }

    pub fn take_read(&mut self, now: Instant, outcome: Outcome) {
        let chunk = match outcome {
            Outcome::Read(chunk) => Some(chunk),
            _ => None,
        };
        self.stage = match chunk.filter(|it| !it.range.is_empty()) {
            Some(chunk) => Stage::Read(chunk.batches, chunk.range.end),
            None => Stage::Paused(now + RETRY_PAUSE),
        };
    }

    /// The serial number of the letters that are on their way.
    pub fn sent(&self) -> Option<u64> {
        if let Stage::Sent { serial, .. } = self.stage { Some(serial) } else { None }
    }

    pub fn take_receipt(&mut self, cx: &Context, group: &str, delivery: &mut Delivery, code: i16) {
        let pause = Stage::Paused(cx.view.now() + RETRY_PAUSE);
        let Stage::Sent { count, .. } = std::mem::replace(&mut self.stage, pause) else { return };
        let Some(error) = ErrorCode::try_from_code(code) else {
            return self.forget(delivery, count);
        };
        let why = match error {
            ErrorCode::InvalidRecord => "it is compacted, and a letter has no key".into(),
            ErrorCode::PolicyViolation => "it is a mirror's copy".into(),
            error => format!("its leader answers {error}"),
        };
        self.hinder(
            group,
            &cx.view.share_config(group).dead_letter_topic.unwrap_or_default(),
            &why,
        );
    }

    fn forget(&mut self, delivery: &mut Delivery, count: u64) {
        delivery.forget_letters(count);
        self.storing.iter_mut().for_each(|it| it.1 -= count);
        (self.stored, self.stage, self.obstacle) = (self.stored - count, Stage::Idle, None);
    }

    fn hinder(&mut self, group: &str, topic: &str, why: &str) {
        let obstacle = format!("dead letters wait for the topic {topic}: {why}");
        if self.obstacle.as_deref() != Some(&obstacle) {
            tracing::warn!(group, "{obstacle}");
            self.obstacle = Some(obstacle.into());
        }
    }

    pub fn next_review(&self) -> Option<Instant> {
        match self.stage {
            Stage::Sent { until, .. } | Stage::Paused(until) => Some(until),
            _ => None,
        }
    }
}

/// A letter may exceed the limit if the batch with its record does not. Otherwise its headers could keep the copy of
/// a record out of a topic that is like the record's own.
fn pack(builder: Builder, original: Option<&Batch>, most_bytes: usize) -> Option<Submitted> {
    let is_large = builder.bytes() + FRAMING_BYTES > most_bytes;
    let Some(original) = original.filter(|_| is_large) else { return Some(builder.finish()) };
    let letter = builder.compression(original.compression().ok()?).finish();
    (letter.size().min(original.size()) <= most_bytes).then_some(letter)
}

/// As many of the letters as fit a batch, and at least one. A record that is not among the `batches` is not copied.
fn compose(
    cx: &Context,
    destination: &Topic,
    [topic, partition, group]: [&str; 3],
    letters: impl Iterator<Item = (Offset, u16, Cause)>,
    batches: &[Batch],
) -> Builder {
    let most_bytes = BATCH_BYTES.min(destination.settings.max_batch_bytes as usize);
    let (mut builder, mut letters, mut plain_bytes) = (Builder::new(), letters.peekable(), 0);
    let batch_of = |offset| {
        let place = batches.partition_point(|it| it.header.end() <= offset);
        Some(place).filter(|&it| batches.get(it).is_some_and(|it| it.header.base <= offset))
    };
    while let Some(place) =
        letters.peek().map(|it| batch_of(it.0)).filter(|_| plain_bytes < PLAIN_BYTES)
    {
        let records = place.and_then(|it| batches[it].records().ok());
        let records = Vec::from_iter(records.iter().flat_map(Records::iter));
        plain_bytes += records.iter().map(|it| it.encoded.len()).sum::<usize>();
        while let Some((offset, count, cause)) = letters.next_if(|it| batch_of(it.0) == place) {
            let record =
                records.binary_search_by_key(&offset, |it| it.offset).ok().map(|it| records[it]);
            let (offset, count) = (offset.to_string(), count.to_string());
            let message = match cause {
                Cause::Rejected => "The record was rejected by a consumer.",
                Cause::OutOfAttempts => "The record has reached the delivery count limit.",
            };
            let own = [
                ("__dlq.errors.topic", topic),
                ("__dlq.errors.partition", partition),
                ("__dlq.errors.offset", &offset),
                ("__dlq.errors.group", group),
                ("__dlq.errors.delivery.count", &count),
                ("__dlq.errors.message", message),
            ];
            let bytes = own.iter().map(|it| it.0.len() + it.1.len()).sum::<usize>()
                + record.map_or(0, |it| it.encoded.len());
            if builder.count() > 0 && builder.bytes() + bytes + FRAMING_BYTES > most_bytes {
                return builder;
            }
            let mut headers: Vec<RecordHeader> = record.map(|it| it.headers()).unwrap_or_default();
            headers.extend(own.map(|(name, value)| (name.as_bytes(), Some(value.as_bytes()))));
            let (key, value) = record.map_or((None, None), |it| (it.key, it.value));
            builder.push_with_headers(cx.view.clock.cluster_now().wall, key, value, &headers);
        }
    }
    builder
}
