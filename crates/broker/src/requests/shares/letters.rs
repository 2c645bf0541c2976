//! Writes a queue's dead letters, one batch at a time.
//!
//! # Invariant
//!
//! A letter is sent only once the state that lists it is stored, and leaves that list only once it is committed. So
//! none is lost, and none is written for a record that may yet be accepted. A failure can double one. While
//! letters cannot be written they wait, and hold the queue's span back.

mod composing;
mod office;

use std::sync::Arc;
use std::time::Duration;

use hawser_coordinator::Name;
use hawser_model::dynamic::share::ShareConfig;
use hawser_model::{Instant, NodeId, Offset, PartitionId, TopicId};
use hawser_protocol::batch::{Batch, Compression, Submitted, up_to_bytes};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::control::AskId;
use hawser_protocol::peer::share::Request;
use hawser_share::Delivery;
use hawser_storage::Priority;

use super::call::Client;
use super::home::Home;
use crate::chore::{Chore, ChoreResult};
use crate::disks::Query;
use crate::requests::context::Context;
use crate::waiter::{Outcome, QueueTask};
use composing::{BATCH_BYTES, Draft, MOST_LETTERS};
pub use office::Office;

/// Longer than their leader waits for their commit, so that only a lost message doubles letters.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// Compressed letters wait for a chore of their leader's too.
const COMPRESSED_ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// The pause after a refusal doubles up to this, since each try composes the letters again.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// A letter that does not fit its topic is composed again this seldom, in case its record has been deleted.
const MISFIT_PAUSE: Duration = Duration::from_secs(60);
/// A read returns at least one batch. So it counts as its topic's largest, up to this size.
const MOST_RESERVED_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Post {
    /// How many of the oldest letters are in a stored state.
    stored: u64,
    /// How many will be, once the sync with this serial number is answered.
    storing: Option<(u64, u64)>,
    stage: Stage,
    /// What the letters under way are made for, and the memory that is reserved for them.
    under_way: Option<(Fit, usize)>,
    /// The oldest letter does not fit this, for that reason. It is not composed again before that time.
    misfit: Option<(Fit, &'static str, Instant)>,
    /// How often in a row their leader has refused the letters.
    refusals: u32,
    pub obstacle: Option<Arc<str>>,
}

/// All that decides whether a topic takes a letter.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Fit {
    partition: PartitionId,
    most_bytes: usize,
    needs_keys: bool,
    copies: bool,
}

/// Whose letters they are.
#[derive(Clone, Copy)]
pub struct Sender<'a> {
    pub home: Home,
    pub group: &'a Name,
    pub client: Option<&'a Client>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// A read or a chore is under way.
    Busy,
    /// All the batches from the oldest letter's record up to this offset.
    Read(Vec<Batch>, Offset),
    /// `None` if the oldest letter is too large.
    Composed(Option<Box<Submitted>>),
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

    /// The topic for which it holds memory, and how much.
    pub fn reserved(&self) -> Option<(&TopicId, usize)> {
        let is_at_rest = matches!(self.stage, Stage::Idle | Stage::Paused(_));
        self.under_way.as_ref().filter(|_| !is_at_rest).map(|it| (&it.0.partition.topic, it.1))
    }

    /// Reads, composes or sends the next letters, if it is time to. They are sent under `serial`.
    pub fn advance(
        &mut self,
        (cx, office): (&mut Context, &mut Office),
        sender: Sender,
        (config, delivery): (&ShareConfig, &mut Delivery),
        serial: u64,
    ) {
        let (now, Sender { home, group, client }) = (cx.view.now(), sender);
        if self.stored == 0 || matches!(self.stage, Stage::Busy) || self.next_review() > Some(now) {
            return;
        }
        let stage = std::mem::replace(&mut self.stage, Stage::Paused(now + RETRY_PAUSE));
        let Some(name) = &config.dead_letter_topic else {
            tracing::warn!(
                group = &**group,
                "dropping {} dead letters, since the group now has no topic for them",
                self.stored
            );
            self.forget(delivery, self.stored);
            return;
        };
        let (fit, leader) = match destination(cx, home, name, config.copies_dead_letters) {
            Ok(found) => found,
            Err(why) => return self.hinder(group, name, why),
        };
        if let Some((_, why, _)) = self.misfit.filter(|it| it.0 == fit && now < it.2) {
            return self.hinder(group, name, why);
        }
        let is_current = self.under_way.is_some_and(|it| it.0 == fit);
        match stage {
            Stage::Read(batches, end) if is_current => {
                self.compose(cx, (sender, fit), delivery, (batches, end))
            }
            Stage::Composed(letters) if is_current => {
                let why = match letters {
                    None => "a record is larger than its max.message.bytes",
                    Some(it) if fit.needs_keys && !it.keyless.is_empty() => {
                        "it is compacted, and a letter has no key"
                    }
                    Some(letters) => {
                        office.charge(cx.view, client, letters.size());
                        return self.send(cx, (leader, fit.partition), &letters, serial);
                    }
                };
                self.misfit = Some((fit, why, now + MISFIT_PAUSE));
                self.hinder(group, name, why);
            }
            _ if office.is_in_debt(cx.view, client) => {}
            _ if !office.pool.admits(office.pool.held_by(&fit.partition.topic)) => {}
            _ => self.begin(cx, (sender, fit), delivery),
        }
    }

    fn begin(&mut self, cx: &mut Context, (sender, fit): (Sender, Fit), delivery: &Delivery) {
        let Some((named, leading)) = sender.home.find(cx) else { return };
        let largest = if fit.copies { named.topic.settings.max_batch_bytes as usize } else { 0 };
        self.under_way = Some((fit, largest.clamp(BATCH_BYTES, MOST_RESERVED_BYTES)));
        let (first, ..) = delivery.letters().next().expect("some are stored");
        let wanted = first.max(leading.log.earliest())
            ..delivery.end().min(leading.log.committed()).max(first + 1);
        let found = match () {
            _ if !fit.copies => (Vec::new(), Offset::MAX),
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
                    cx.read_for(
                        sender.home.task(QueueTask::Letters),
                        sender.home.replica_id,
                        wanted,
                        query,
                    );
                    self.stage = Stage::Busy;
                    return;
                }
            },
        };
        self.compose(cx, (sender, fit), delivery, found);
    }

    fn compose(
        &mut self,
        cx: &mut Context,
        (Sender { home, group, .. }, fit): (Sender, Fit),
        delivery: &Delivery,
        (batches, end): (Vec<Batch>, Offset),
    ) {
        let Some((named, _)) = home.find(cx) else { return };
        let (first, ..) = delivery.letters().next().expect("some are stored");
        let letters = delivery.letters().take(MOST_LETTERS.min(self.stored as usize));
        let draft = Draft {
            origin: [
                named.topic.name.as_str().into(),
                home.partition.index.to_string().into(),
                group.clone(),
            ],
            letters: letters.take_while(|it| !fit.copies || (first..end).contains(&it.0)).collect(),
            batches,
            time: cx.view.clock.cluster_now().wall,
            most_bytes: fit.most_bytes,
        };
        // The records are the source topic's, and the turns of the letters' topic are for the checks of its leader.
        let chore = Chore::new(home.partition.topic, || {
            ChoreResult::Composed(draft.finish().map(Box::new))
        });
        cx.out().begin_chore(chore, home.task(QueueTask::Letters));
        self.stage = Stage::Busy;
    }

    fn send(
        &mut self,
        cx: &mut Context,
        (leader, partition): (NodeId, PartitionId),
        letters: &Submitted,
        serial: u64,
    ) {
        let (id, mut batch) = (AskId { boot: cx.view.config.boot, serial }, Vec::new());
        letters.write(&mut batch);
        cx.out().send(leader, Request::Letters { id, partition, batch: batch.into() }.into());
        let timeout = match letters.compression() {
            Compression::None => ANSWER_TIMEOUT,
            _ => COMPRESSED_ANSWER_TIMEOUT,
        };
        self.stage = Stage::Sent {
            serial,
            count: letters.contents.span.into(),
            until: cx.view.now() + timeout,
        };
    }

    pub fn resume(&mut self, now: Instant, outcome: Outcome) {
        self.stage = match outcome {
            Outcome::Read(chunk) if !chunk.range.is_empty() => {
                Stage::Read(chunk.batches, chunk.range.end)
            }
            Outcome::Chore(ChoreResult::Composed(letters)) => Stage::Composed(letters),
            _ => Stage::Paused(now + RETRY_PAUSE),
        };
    }

    /// The serial number of the letters that are on their way.
    pub fn sent(&self) -> Option<u64> {
        if let Stage::Sent { serial, .. } = self.stage { Some(serial) } else { None }
    }

    pub fn take_receipt(&mut self, cx: &Context, group: &str, delivery: &mut Delivery, code: i16) {
        let pause = RETRY_PAUSE.saturating_mul(2_u32.saturating_pow(self.refusals));
        let pause = Stage::Paused(cx.view.now() + pause.min(LONGEST_PAUSE));
        let Stage::Sent { count, .. } = std::mem::replace(&mut self.stage, pause) else { return };
        let Some(error) = ErrorCode::try_from_code(code) else {
            return self.forget(delivery, count);
        };
        self.refusals = self.refusals.saturating_add(1);
        let why = format!("its leader answers {error}");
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
        (self.misfit, self.refusals) = (None, 0);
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

/// Where a queue's letters go, or why they can go nowhere.
fn destination(
    cx: &Context,
    home: Home,
    name: &str,
    copies: bool,
) -> Result<(Fit, NodeId), &'static str> {
    let topic = match cx.view.cluster.topic_named(name) {
        _ if !name.starts_with("dlq.") => Err("its name must begin with `dlq.`"),
        None => Err("it does not exist"),
        Some(it) if !it.settings.takes_dead_letters() => {
            Err("it lacks errors.deadletterqueue.group.enable=true")
        }
        Some(it) if it.mirrored().is_some() => Err("it is a mirror's copy"),
        Some(it) => Ok(it),
    }?;
    let index = home.partition.index % topic.partitions.len() as u32;
    let partition = PartitionId { topic: topic.id, index };
    let (most_bytes, needs_keys) =
        (topic.settings.max_batch_bytes as usize, topic.settings.cleanup.compact);
    let leader = cx.view.leader_of(partition).ok_or("its partition has no leader")?;
    Ok((Fit { partition, most_bytes, needs_keys, copies }, leader))
}
