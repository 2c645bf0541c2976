//! An idempotent producer, light enough to run in thousands, that does all that the rules allow.
//!
//! It keeps up to five batches in flight and retries until each is acknowledged. Now and then it
//! repeats an earlier batch, or takes a new epoch and lets its old self try to write.

use std::collections::VecDeque;
use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::InitProducerIdRequest;
use tokio::time::sleep;
use uuid::Uuid;

use super::produce::{Answer, Batch, Channel};
use super::{BACKOFF, Site};
use crate::history::{Event, Partition};
use crate::wire::records::Stamp;

const INIT_PRODUCER_ID_VERSION: i16 = 4;
pub const ALL_IN_SYNC: i16 = -1;
/// How many batches a broker must remember of each producer.
const WINDOW: usize = 5;
/// Java's client retries this far back when a silent old leader holds some of its batches and a
/// new one has taken those after them.
const REPEATABLE: usize = 8;
/// Every so manyth producer is this much slower, so that its batches age out between its rounds.
const SLEEPER_RATIO: usize = 10;

pub struct Producer {
    channel: Channel,
    family: String,
    next: Stamp,
    remembered: VecDeque<Batch>,
    /// Its name and next stamp in the epoch before.
    old_self: Option<(String, Stamp)>,
}

/// A batch that a correct broker would have taken was rejected, and that has been noted.
struct Rejected;

pub(super) async fn run(site: Site, number: usize, partition: Partition, mut pause: Duration) {
    if number % SLEEPER_RATIO == SLEEPER_RATIO - 1 {
        pause *= SLEEPER_RATIO as u32;
    }
    let next = first_stamp(&site).await;
    let channel = Channel::new(site.clone(), partition, ALL_IN_SYNC);
    Producer::new(channel, format!("fleet-{number}"), next).work(usize::MAX, pause).await;
}

/// False if the run is ending.
pub(super) async fn rest(site: &Site, mean: Duration) -> bool {
    const NAP: Duration = Duration::from_millis(500);
    let mut left = mean.mul_f64(rand::random_range(0.0..2.0));
    while !left.is_zero() && !site.is_stopping() {
        sleep(left.min(NAP)).await;
        left = left.saturating_sub(NAP);
    }
    !site.is_stopping()
}

pub(super) async fn first_stamp(site: &Site) -> Stamp {
    loop {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let mut connection = site.survey.connect_to_any();
        match connection.call(INIT_PRODUCER_ID_VERSION, request).await {
            Ok(granted) if granted.error_code == 0 => {
                let (producer, epoch) = (granted.producer_id.0, granted.producer_epoch);
                return Stamp { producer, epoch, sequence: 0, is_transactional: false };
            }
            _ => sleep(BACKOFF).await,
        }
    }
}

impl Producer {
    fn new(channel: Channel, family: String, next: Stamp) -> Self {
        Self { channel, family, next, remembered: VecDeque::new(), old_self: None }
    }

    /// For one life of a topic whose name is used again.
    pub(super) fn by_id(site: Site, partition: Partition, topic: Uuid, first: Stamp) -> Self {
        let family = partition.to_string();
        Self::new(Channel::new(site, partition, ALL_IN_SYNC).with_topic_id(topic), family, first)
    }

    /// Stops sooner if the run ends.
    pub async fn work(mut self, rounds: usize, pause: Duration) -> Self {
        for _ in 0..rounds {
            if !rest(&self.channel.site, pause).await || self.round().await.is_err() {
                break;
            }
        }
        self
    }

    /// Keeps writing, whatever the answers.
    pub async fn straggle(mut self) {
        loop {
            let batch = self.channel.make_batch(&self.name(), Stamp::NONE);
            self.channel.send(&[batch]).await;
            sleep(Duration::from_millis(5)).await;
        }
    }

    fn name(&self) -> String {
        format!("{}.{}", self.family, self.next.epoch)
    }

    async fn round(&mut self) -> Result<(), Rejected> {
        match rand::random_range(0..100) {
            0..2 if !self.remembered.is_empty() => self.take_new_epoch().await,
            2..8 if self.old_self.is_some() => self.write_as_old_self().await,
            8..25 if !self.remembered.is_empty() => self.repeat().await,
            25..50 => self.write(rand::random_range(2..=WINDOW)).await,
            _ => self.write(1).await,
        }
    }

    async fn write(&mut self, count: usize) -> Result<(), Rejected> {
        let mut batches = Vec::new();
        for _ in 0..count {
            let batch = self.channel.make_batch(&self.name(), self.next);
            self.next.sequence += batch.tags.len() as i32;
            batches.push(batch);
        }
        self.deliver(&batches, false).await?;
        self.remembered.extend(batches);
        self.remembered.drain(..self.remembered.len().saturating_sub(REPEATABLE));
        Ok(())
    }

    async fn repeat(&mut self) -> Result<(), Rejected> {
        let place = rand::random_range(0..self.remembered.len());
        let is_forgettable =
            self.remembered.len() - place > WINDOW && !self.channel.expects_old_retries_to_pass();
        self.deliver(&[self.remembered[place].clone()], is_forgettable).await
    }

    /// A batch that the broker may have forgotten may be refused. It was acknowledged before.
    async fn deliver(
        &mut self,
        mut batches: &[Batch],
        is_forgettable: bool,
    ) -> Result<(), Rejected> {
        loop {
            // Once one has failed, those behind it are sent again whatever they were told.
            for answer in self.channel.send(batches).await {
                match answer {
                    Answer::Written { base } => batches[0].note_acked(&self.channel.site.pen, base),
                    Answer::MaybeWritten | Answer::Refused(_) => break,
                    Answer::Rejected(ResponseError::OutOfOrderSequenceNumber) if is_forgettable => {
                    }
                    Answer::Rejected(error) => {
                        batches[0].note_rejected(&self.channel.site.pen, error);
                        return Err(Rejected);
                    }
                }
                batches = &batches[1..];
            }
            if batches.is_empty() {
                return Ok(());
            }
            sleep(BACKOFF).await;
        }
    }

    async fn take_new_epoch(&mut self) -> Result<(), Rejected> {
        let old_self = (self.name(), self.next);
        self.next = Stamp { epoch: self.next.epoch + 1, sequence: 0, ..self.next };
        self.remembered.clear();
        self.write(1).await?;
        self.channel.site.pen.write(Event::Fenced { writer: old_self.0.clone() });
        self.old_self = Some(old_self);
        Ok(())
    }

    async fn write_as_old_self(&mut self) -> Result<(), Rejected> {
        let (name, stamp) = self.old_self.clone().expect("it has had another epoch");
        let batch = self.channel.make_batch(&name, stamp);
        let answer = self.channel.send(std::slice::from_ref(&batch)).await[0];
        let pen = &self.channel.site.pen;
        match answer {
            Answer::Written { base } => batch.note_acked(pen, base),
            Answer::MaybeWritten => {}
            Answer::Refused(error)
            | Answer::Rejected(error @ ResponseError::InvalidProducerEpoch) => {
                batch.note_refused(pen, error);
            }
            Answer::Rejected(error) => batch.note_rejected(pen, error),
        }
        Ok(())
    }
}
