//! A producer that pipelines and retries as stock clients do.
//!
//! # Invariant
//!
//! An idempotent one has at most five batches of a partition unsettled, and after any failure
//! sends them again from the oldest. So its batches are always correct, and any refusal that a
//! stock client would not simply retry is a broken promise, however long it has been silent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::{NodeId, PartitionId, ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Compression, Stamp, Submitted};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::produce_response::PartitionProduceResponse;
use hawser_protocol::kafka::messages::{InitProducerIdRequest, ProduceRequest};
use hawser_protocol::kafka::produce::UNCHANGED_RETRIES_VERSION;

use super::{Client, Port, Routes, Target, requests};
use crate::agenda::{Time, millis, seconds};
use crate::dice::Dice;
use crate::world::{CallId, Reply, Sim};

const IN_FLIGHT: usize = 5;
/// One batch in so many is filled with bytes from its leader's disk.
const BATCHES_PER_FORGERY: u64 = 8;

const RETRIABLE: [ErrorCode; 7] = [
    ErrorCode::RequestTimedOut,
    ErrorCode::NotEnoughReplicasAfterAppend,
    ErrorCode::NotEnoughReplicas,
    ErrorCode::NotLeaderOrFollower,
    ErrorCode::KafkaStorageError,
    ErrorCode::UnknownTopicOrPartition,
    ErrorCode::UnknownTopicId,
];

const YEAR_MILLIS: u64 = 365 * 24 * 3_600_000;

pub struct Producer {
    habits: Habits,
    routes: Routes,
    identity: Option<(ProducerId, ProducerEpoch)>,
    queues: BTreeMap<Target, Queue>,
    calls: BTreeMap<CallId, Purpose>,
    batches_made: u64,
    /// How many of them its predecessors made.
    retired_at: u64,
}

struct Habits {
    /// One that is not never sends a batch twice.
    idempotent: bool,
    version: i16,
    /// The mean time between its bursts.
    pause: Duration,
    /// How long it waits for an answer, and how long it lets the broker take.
    timeouts: (Duration, Duration),
    max_value_bytes: u64,
    /// The chance, at each burst, that it gives up on its batches and begins a new epoch.
    bumps: f64,
    /// The chance, whenever it is idle, that another with a new id takes its place.
    retires: f64,
    /// The chance, at each burst, that it then falls silent for some seconds.
    naps: f64,
    /// The chance, whenever it is idle, that it sends its last batch again, as a late retry would.
    repeats: f64,
    /// The share of those that have other records under the same sequence, as when a client has
    /// lost count. They may be refused in any way, but never pass for the batch that is in the log.
    miscounts: f64,
    /// The chance that a batch's records are dated otherwise than when they were made.
    misdates: f64,
}

enum Purpose {
    Identify,
    /// Each batch by its partition and serial number.
    Send(Vec<(Target, u64)>),
    /// A batch of a fenced epoch.
    Haunt(PartitionId, Stamp),
    /// The checks judge the answer.
    Repeat,
}

#[derive(Default)]
struct Queue {
    next_sequence: Sequence,
    /// From the oldest batch that is not settled.
    batches: VecDeque<Pending>,
    /// Where those in flight went.
    node: NodeId,
    /// After a failure nothing is sent until all in flight are back, and this has passed.
    resume_at: Option<Time>,
    /// The batch that the last epoch would have sent next.
    zombie: Option<Submitted>,
    last_settled: Option<Submitted>,
}

struct Pending {
    serial: u64,
    batch: Submitted,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unsent,
    InFlight,
    Settled,
}

impl Queue {
    /// The batch that may go to `leader` now.
    fn next(&mut self, leader: NodeId, now: Time) -> Option<&mut Pending> {
        if self.batches.iter().all(|pending| pending.state != State::InFlight) {
            self.resume_at.take_if(|at| *at <= now);
            self.node = leader;
        }
        let may_send = self.resume_at.is_none() && self.node == leader;
        let mut window = self.batches.iter_mut().take(IN_FLIGHT);
        window.find(|pending| may_send && pending.state == State::Unsent)
    }
}

impl Producer {
    /// `pause` is the mean time between its bursts.
    pub fn new(idempotent: bool, pause: Duration, dice: &mut Dice) -> Self {
        let habits = Habits {
            idempotent,
            version: dice.one_of([3, 7, 9, 10, 12, 13]),
            pause,
            timeouts: (dice.time(millis(300)..seconds(8)), dice.time(millis(200)..seconds(5))),
            max_value_bytes: dice.size(16..=6000),
            bumps: dice.one_of([0.0, 0.0, 0.01, 0.05]),
            retires: dice.one_of([0.0, 0.0, 0.0, 0.05, 0.9]),
            naps: dice.one_of([0.0, 0.0, 0.02, 0.2]),
            repeats: dice.one_of([0.0, 0.1, 0.5]),
            miscounts: dice.one_of([0.0, 0.0, 0.0, 0.3]),
            misdates: dice.one_of([0.0, 0.0, 0.0, 0.05, 0.5, 1.0]),
        };
        let (identity, queues, calls) = Default::default();
        Self {
            habits,
            routes: Routes::new(dice.chance(0.6)),
            identity,
            queues,
            calls,
            batches_made: 0,
            retired_at: 0,
        }
    }

    fn make_batch(&mut self, port: &mut Port, target: &Target) -> Submitted {
        let count = port.sim.dice.size(1..=4) as u32;
        let next = &mut self.queues.entry(target.clone()).or_default().next_sequence;
        let sequence = Some(std::mem::replace(next, next.plus(count)));
        let stamp = self.identity.map(|(id, epoch)| Stamp { id, epoch, sequence });
        self.make_records(port, target, stamp, count)
    }

    fn make_records(
        &mut self,
        port: &mut Port,
        target: &Target,
        stamp: Option<Stamp>,
        count: u32,
    ) -> Submitted {
        let id = port.sim.id_of(target);
        let keys: Vec<_> = (0..count).map(|_| port.draw_key(id?)).collect();
        let date = self.draw_date(port.sim);
        let copies_frames = self.batches_made % BATCHES_PER_FORGERY == BATCHES_PER_FORGERY - 1;
        let frames = id.filter(|_| copies_frames).map(|id| port.sim.frames_of_leader(id));
        let frames = frames.unwrap_or_default();
        let dice = &mut port.sim.dice;
        let mut builder = stamp.map_or_else(Builder::new, |stamp| Builder::new().producer(stamp));
        if dice.chance(0.05) {
            builder = builder.compression(Compression::Snappy);
        }
        self.batches_made += 1;
        for record in 0..count {
            let mut value = format!("{}-{}-{record}.", port.id.0, self.batches_made).into_bytes();
            value.extend(&frames);
            value.resize(dice.size(16..=self.habits.max_value_bytes) as usize, b'.');
            let time = Timestamp::new(date.map_or(-1, |date| date - dice.number(0..=500)));
            let key = keys[record as usize].as_deref();
            // The first record's value tells the batch from all others.
            let is_tombstone = key.is_some() && record > 0 && dice.chance(0.4);
            builder.push(time, key, Some(&value[..]).filter(|_| !is_tombstone));
        }
        builder.finish()
    }

    /// In milliseconds since 1970. `None` for records without timestamps.
    fn draw_date(&self, sim: &mut Sim) -> Option<i64> {
        let now = sim.true_wall_time().get();
        if !sim.dice.chance(self.habits.misdates) {
            return Some(now);
        }
        let error = sim.dice.size(1000..=YEAR_MILLIS) as i64;
        let (event, date) = sim.dice.one_of([
            ("client: sent old records", Some(now - error)),
            ("client: sent records dated in the future", Some(now + error)),
            ("client: sent records without timestamps", None),
        ]);
        sim.coverage().count(event);
        date
    }

    /// Sends the last batch of some idle partition again.
    fn repeat(&mut self, port: &mut Port) {
        let idle = self.queues.iter().filter(|(_, queue)| queue.batches.is_empty());
        let last = idle.filter_map(|(target, it)| Some((target, it.last_settled.as_ref()?)));
        let Some((target, batch)) = port.sim.dice.pick(last) else { return };
        let (target, mut batch) = (target.clone(), batch.clone());
        let Some(node) = self.routes.get(&target).map(|route| route.leader) else { return };
        if port.sim.dice.chance(self.habits.miscounts) {
            port.sim.coverage().count("client: reused a sequence for other records");
            batch = self.make_records(port, &target, batch.contents.producer, batch.contents.span);
            // A second try would move the sequence, which the forgetful producer covers.
            if self.habits.version < UNCHANGED_RETRIES_VERSION {
                self.queues.entry(target.clone()).or_default().last_settled = None;
            }
        }
        let request = requests::produce(&[(&target, &batch)], self.habits.timeouts.1);
        self.calls.insert(port.call(node, &request, self.habits.version), Purpose::Repeat);
    }

    fn make_burst(&mut self, port: &mut Port) {
        let target = port.sim.dice.pick(self.routes.targets()).cloned();
        let Some(target) = target.filter(|it| port.sim.id_of(it).is_some()) else { return };
        for _ in 0..port.sim.dice.size(1..=6) {
            if self.queues.get(&target).is_none_or(|queue| queue.batches.len() <= IN_FLIGHT) {
                let batch = self.make_batch(port, &target);
                let pending = Pending { serial: self.batches_made, batch, state: State::Unsent };
                self.queues.entry(target.clone()).or_default().batches.push_back(pending);
            }
        }
    }

    /// As the Java client does when its delivery timeout runs out.
    fn bump_epoch(&mut self, port: &mut Port) {
        let Some((id, epoch)) = self.identity else { return };
        port.sim.coverage().count("client: bumped its epoch");
        for target in self.queues.keys().cloned().collect::<Vec<_>>() {
            let zombie = Some(self.make_batch(port, &target));
            self.queues.insert(target, Queue { zombie, ..Queue::default() });
        }
        self.identity = Some((id, ProducerEpoch::new(epoch.get() + 1)));
    }

    fn send(&mut self, port: &mut Port) {
        let Habits { version, timeouts: (own_timeout, brokers_timeout), .. } = self.habits;
        for node in port.sim.setup.brokers() {
            loop {
                let (mut batches, mut serials) = (Vec::new(), Vec::new());
                for (target, queue) in &mut self.queues {
                    if self.routes.get(target).is_some_and(|route| route.leader == node)
                        && let Some(pending) = queue.next(node, port.sim.now())
                    {
                        pending.state = State::InFlight;
                        serials.push((target.clone(), pending.serial));
                        batches.push((target, &pending.batch));
                    }
                }
                if batches.is_empty() {
                    break;
                }
                let request = requests::produce(&batches, brokers_timeout);
                let call = port.call_within(node, &request, version, own_timeout);
                self.calls.insert(call, Purpose::Send(serials));
            }
        }
    }

    /// `result` is `None` if no answer came.
    fn settle(
        &mut self,
        port: &mut Port,
        (target, serial): &(Target, u64),
        result: Option<&PartitionProduceResponse>,
    ) {
        let Some(queue) = self.queues.get_mut(target) else { return };
        let Some(place) = queue.batches.iter().position(|it| it.serial == *serial) else { return };
        let code = result.map_or(Some(ErrorCode::RequestTimedOut), |result| {
            self.routes.learn(
                target,
                *result.current_leader.leader_id,
                result.current_leader.leader_epoch,
            );
            // Stock clients take that code for success.
            let code = ErrorCode::try_from_code(result.error_code);
            code.filter(|code| *code != ErrorCode::DuplicateSequenceNumber)
        });
        let pending = &mut queue.batches[place];
        let retries = code.is_some() && self.habits.idempotent;
        pending.state = if retries { State::Unsent } else { State::Settled };
        if let Some(code) = code {
            assert!(
                RETRIABLE.contains(&code)
                    || code == ErrorCode::OutOfOrderSequenceNumber
                        && port.sim.id_of(target).is_none(),
                "a correct batch for {target:?} was refused with {code:?}: {:?}",
                pending.batch.contents
            );
            queue.resume_at = Some(port.sim.now() + port.sim.dice.time(millis(10)..millis(200)));
            self.routes.doubt(port);
        } else if let Some(zombie) = queue.zombie.take()
            && let (Some(id), Some(stamp)) = (port.sim.id_of(target), zombie.contents.producer)
        {
            let request = requests::produce(&[(target, &zombie)], self.habits.timeouts.1);
            let (node, version) = (queue.node, self.habits.version);
            let node = if port.sim.dice.chance(0.7) { node } else { port.any_broker() };
            self.calls.insert(port.call(node, &request, version), Purpose::Haunt(id, stamp));
        }
        while let Some(oldest) = queue.batches.pop_front_if(|it| it.state == State::Settled) {
            queue.last_settled = Some(oldest.batch).filter(|_| self.habits.idempotent);
        }
    }
}

impl Client for Producer {
    fn tick(&mut self, port: &mut Port) -> Duration {
        self.routes.tick(port);
        self.queues.retain(|target, _| port.sim.id_of(target).is_some());
        if self.habits.idempotent && self.identity.is_none() {
            if self.calls.is_empty() {
                let (node, version) = (port.any_broker(), port.sim.dice.number(0..=5));
                let call = port.call(node, &requests::new_producer(), version);
                self.calls.insert(call, Purpose::Identify);
            }
        } else if self.batches_made > self.retired_at
            && self.is_done(port.sim).is_ok()
            && port.sim.dice.chance(self.habits.retires)
        {
            (self.identity, self.retired_at) = (None, self.batches_made);
            self.queues.clear();
            return Duration::ZERO;
        } else if !port.is_finishing() {
            if port.sim.dice.chance(self.habits.bumps) {
                self.bump_epoch(port);
            }
            if port.sim.dice.chance(self.habits.repeats) {
                self.repeat(port);
            }
            self.make_burst(port);
        }
        self.send(port);
        if !port.is_finishing() && port.sim.dice.chance(self.habits.naps) {
            return port.sim.dice.time(millis(500)..seconds(8));
        }
        port.sim.dice.time(self.habits.pause / 16..self.habits.pause * 4)
    }

    fn receive(&mut self, port: &mut Port, reply: Reply) {
        if self.routes.receive(port, &reply) {
            return;
        }
        match self.calls.remove(&reply.call).expect("a reply has its call") {
            Purpose::Identify => {
                self.identity = reply.to::<InitProducerIdRequest>().and_then(|response| {
                    let id = ProducerId::from_wire(*response.producer_id)?;
                    Some((id, ProducerEpoch::from_wire(response.producer_epoch)?))
                });
            }
            Purpose::Send(batches) => {
                let topics =
                    reply.to::<ProduceRequest>().map(|it| it.responses).unwrap_or_default();
                let mut results = topics.iter().flat_map(|topic| &topic.partition_responses);
                batches.iter().for_each(|batch| self.settle(port, batch, results.next()));
                self.send(port);
            }
            Purpose::Repeat => {}
            Purpose::Haunt(id, stamp) => {
                let response = reply.to::<ProduceRequest>();
                let code = response.map(|it| it.responses[0].partition_responses[0].error_code);
                assert!(code != Some(0), "{stamp:?} was acknowledged in {id}, though it is fenced");
            }
        }
    }

    fn is_done(&self, _sim: &Sim) -> Result<(), String> {
        let stuck = self.queues.iter().find(|(_, queue)| !queue.batches.is_empty());
        stuck.map_or(Ok(()), |(target, _)| Err(format!("a producer cannot write to {target:?}")))
    }
}
