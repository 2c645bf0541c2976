//! A producer whose sequence numbers cannot be taken on trust. It carries them over when its topic
//! is re-created, restarts them as franz-go does, finds them used by a forger, and retries batches
//! that it left with an earlier leader, as Java's client does.
//!
//! # Invariant
//!
//! A batch is refused for good only if its sequence was used.
//! The checks see to it that whatever is acknowledged is in the log, once and in order.

use std::collections::VecDeque;

use hawser_model::{NodeId, PartitionId, ProducerEpoch, ProducerId, Sequence};
use hawser_protocol::batch::{Builder, Stamp, Submitted};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::DeleteTopicsRequest;

use super::RECREATED_TOPIC;
use super::script::{Actor, Role, Script};
use super::{Target, TopicPlan, requests};
use crate::agenda::{millis, seconds};
use crate::dice::Dice;

const IN_FLIGHT: usize = 5;
/// Names the topic by its id, so that the checks know which of its lives a request is for.
const PRODUCE_VERSION: i16 = 13;

struct Resequencer {
    actor: Actor,
    plan: TopicPlan,
    next: Stamp,
    partition: Option<PartitionId>,
    /// Oldest first.
    unacknowledged: VecDeque<Sent>,
    /// In this epoch and this life of the topic, each with the broker that acknowledged it.
    acknowledged: Vec<(Sent, NodeId)>,
    /// Its next batches may meet sequences that other records have used.
    may_collide: bool,
    batches_made: u64,
}

struct Sent {
    batch: Submitted,
    attempts: u32,
}

/// Its topic is in the likeness of `model`.
pub fn resequencer(model: &TopicPlan, dice: &mut Dice) -> Script {
    let plan = TopicPlan { name: RECREATED_TOPIC.to_owned(), partitions: 1, ..model.clone() };
    Script::new("producer with a re-created topic", dice, async move |mut actor| {
        actor.partitions().await;
        let next = first_stamp(&mut actor).await;
        let (partition, unacknowledged, acknowledged) = Default::default();
        let (may_collide, batches_made) = (false, 0);
        let mut producer = Resequencer {
            actor,
            plan,
            next,
            partition,
            unacknowledged,
            acknowledged,
            may_collide,
            batches_made,
        };
        while !producer.actor.is_finishing() || !producer.unacknowledged.is_empty() {
            producer.round().await;
            producer.actor.rest(millis(300)).await;
        }
    })
}

pub(super) async fn first_stamp(actor: &mut Actor) -> Stamp {
    loop {
        let broker = Role::Broker(actor.with(|port| port.any_broker()).await);
        let granted = actor.attempt(&broker, &requests::new_producer(), 5).await;
        if let Some(id) = granted.and_then(|it| ProducerId::from_wire(*it.producer_id)) {
            return Stamp { id, epoch: ProducerEpoch::default(), sequence: Some(Sequence::ZERO) };
        }
        actor.rest(millis(200)).await;
    }
}

impl Resequencer {
    async fn round(&mut self) {
        let Some((id, target)) = self.find_partition().await else { return };
        if !self.actor.is_finishing() {
            let is_idle = self.unacknowledged.is_empty() && !self.acknowledged.is_empty();
            match self.actor.dice.number(0..=49) {
                0..=2 => return self.delete_topic(&target).await,
                3 if is_idle => self.restart_sequence().await,
                4 if is_idle => self.be_forged(id, &target).await,
                5..=24 if is_idle => self.retry_overtaken(id, &target).await,
                _ => {}
            }
            for _ in self.unacknowledged.len()..self.actor.dice.number(1..=IN_FLIGHT) {
                let batch = self.make_batch().await;
                self.unacknowledged.push_back(Sent { batch, attempts: 0 });
                self.next.sequence = self.next.sequence.map(|it| it.plus(1));
            }
        }
        self.send_all(id, &target).await;
    }

    /// `None` if the topic had to be created.
    async fn find_partition(&mut self) -> Option<(PartitionId, Target)> {
        let found = self.actor.with(|port| {
            let (id, _) = port.sim.cluster().topic_named(RECREATED_TOPIC)?.partitions().next()?;
            Some((id, port.sim.target(id)))
        });
        let Some((id, target)) = found.await else {
            let broker = Role::Broker(self.actor.with(|port| port.any_broker()).await);
            self.actor.attempt(&broker, &self.plan.request(), 7).await;
            return None;
        };
        if self.partition.replace(id).is_some_and(|old| old != id) {
            let oldest = self.unacknowledged.front().and_then(|it| it.batch.contents.producer);
            let due = oldest.unwrap_or(self.next);
            self.actor.with(move |port| port.sim.checks.expect_to_resume(id, due)).await;
            (self.acknowledged, self.may_collide) = Default::default();
        }
        Some((id, target))
    }

    async fn delete_topic(&mut self, target: &Target) {
        let request = DeleteTopicsRequest::default().with_topic_names(vec![target.topic.clone()]);
        let broker = Role::Broker(self.actor.with(|port| port.any_broker()).await);
        self.actor.attempt(&broker, &request.with_timeout_ms(3000), 5).await;
    }

    async fn restart_sequence(&mut self) {
        self.count("client: restarted its sequence").await;
        (self.next.sequence, self.may_collide) = (Some(Sequence::ZERO), true);
        self.acknowledged.clear();
    }

    async fn be_forged(&mut self, id: PartitionId, target: &Target) {
        self.count("client: wrote under another's producer id").await;
        let (forgery, broker) = (self.make_batch().await, self.choose_broker(id).await);
        self.send(broker, target, &forgery).await;
        self.may_collide = true;
        self.acknowledged.clear();
    }

    /// A batch that another broker, at its first attempt, has pushed out of the last five.
    async fn retry_overtaken(&mut self, id: PartitionId, target: &Target) {
        let overtaken = self.acknowledged.windows(IN_FLIGHT + 1).filter_map(|run| {
            let ((old, old_leader), (pusher, leader)) = (&run[0], &run[IN_FLIGHT]);
            (old_leader != leader && pusher.attempts == 1).then_some(&old.batch)
        });
        let Some(batch) = self.actor.dice.pick(overtaken).cloned() else { return };
        self.count("client: retried a batch from before its last five").await;
        let broker = self.choose_broker(id).await;
        if let Some(Err(code)) = self.send(broker, target, &batch).await
            && !code.is_retriable()
        {
            panic!("a retry for {id} was refused with {code:?}: {:?}", batch.contents);
        }
    }

    /// As in a pipeline, the later batches are sent whatever the earlier ones are told.
    async fn send_all(&mut self, id: PartitionId, target: &Target) {
        let broker = self.choose_broker(id).await;
        let mut place = 0;
        while let Some(sent) = self.unacknowledged.get_mut(place) {
            sent.attempts += 1;
            let batch = sent.batch.clone();
            match self.send(broker, target, &batch).await {
                None => return,
                Some(Ok(())) if place == 0 => {
                    self.acknowledged.extend(self.unacknowledged.pop_front().zip(Some(broker)));
                }
                Some(Err(code)) if !code.is_retriable() => {
                    let contents = batch.contents;
                    assert!(self.may_collide, "{id} refused {contents:?} with {code:?}");
                    return self.take_new_epoch();
                }
                Some(_) => place += 1,
            }
        }
    }

    fn take_new_epoch(&mut self) {
        let epoch = ProducerEpoch::new(self.next.epoch.get() + 1);
        self.next = Stamp { epoch, sequence: Some(Sequence::ZERO), ..self.next };
        (self.unacknowledged, self.acknowledged, self.may_collide) = Default::default();
    }

    async fn make_batch(&mut self) -> Submitted {
        self.batches_made += 1;
        let time = self.actor.with(|port| port.sim.true_wall_time()).await;
        let text = format!("resequenced-{}", self.batches_made);
        let bytes = Some(text.as_bytes());
        Builder::new().producer(self.next).record(time, bytes, bytes).finish()
    }

    /// Mostly the leader.
    async fn choose_broker(&mut self, id: PartitionId) -> NodeId {
        let chosen = self.actor.with(move |port| {
            let leader = port.sim.cluster().partition(id).and_then(|it| it.leading_replica());
            let leader = leader.map(|it| it.node);
            leader.filter(|_| port.sim.dice.chance(0.9)).unwrap_or_else(|| port.any_broker())
        });
        chosen.await
    }

    /// `None` if no answer came.
    async fn send(
        &mut self,
        broker: NodeId,
        target: &Target,
        batch: &Submitted,
    ) -> Option<Result<(), ErrorCode>> {
        let request = requests::produce(&[(target, batch)], seconds(2));
        let response = self.actor.attempt(&Role::Broker(broker), &request, PRODUCE_VERSION).await?;
        let code = response.responses[0].partition_responses[0].error_code;
        Some(ErrorCode::try_from_code(code).map_or(Ok(()), Err))
    }

    async fn count(&self, event: &'static str) {
        self.actor.with(move |port| port.sim.coverage().count(event)).await;
    }
}
