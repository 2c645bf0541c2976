//! One idempotent producer: its own id, a connection to each broker that it writes to, and five
//! requests in flight on each.
//!
//! # Invariant
//!
//! Every lane that may send is in the queue of exactly one link, and every link that has a queue
//! and room in flight has an alarm set.
//!
//! A frozen broker's kernel still accepts connections. A stock client sends no batch on one before
//! ApiVersions is answered, so its retries are free to follow a new leader. We greet likewise, but
//! only after a timeout, which saves each new connection a round trip.

use std::collections::VecDeque;

use anyhow::{Context as _, Result, ensure};
use kafka_protocol::error::ParseResponseErrorCode;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::produce_response::PartitionProduceResponse;
use kafka_protocol::messages::{ApiVersionsRequest, BrokerId, ProduceRequest, ProducerId};
use rustc_hash::FxHashMap;

use super::Micros;
use super::context::{Context, LinkId};
use super::lane::Lane;
use super::legs::Trip;
use super::records::{self, Sender};
use super::socket::Socket;
use super::straggler::{Setback, Straggler};
use crate::wire;

pub const MAX_IN_FLIGHT: usize = 5;
/// The first seats are the busiest. Their share of the slowest events is counted.
const BUSY_PRODUCERS: u32 = 10;
const RETRY_BACKOFF: Micros = 100_000;

#[derive(Clone, Copy, Debug)]
pub struct Identity {
    pub number: u32,
    pub id: ProducerId,
    pub epoch: i16,
}

pub struct Producer {
    identity: Identity,
    /// Its place among its worker's producers.
    slot: usize,
    lanes: FxHashMap<u32, Lane>,
    links: FxHashMap<BrokerId, Link>,
}

#[derive(Default)]
struct Link {
    socket: Option<Socket>,
    queue: Vec<u32>,
    in_flight: VecDeque<Sent>,
    /// When it last came to have room in flight.
    has_room_since: Micros,
    alarm: Option<Micros>,
    /// From a timeout until the broker answers again.
    silence: Option<Silence>,
}

#[derive(Clone, Copy, Default)]
struct Silence {
    /// When ApiVersions was sent on the present socket.
    greeted_at: Option<Micros>,
    /// When the queue is next searched for lanes that have a new leader.
    look_at: Micros,
}

impl Link {
    fn awaits_since(&self) -> Option<Micros> {
        self.in_flight.front().map(|sent| sent.at).or_else(|| self.silence?.greeted_at)
    }
}

struct Sent {
    at: Micros,
    had_room_since: Micros,
    partitions: Vec<u32>,
}

impl Producer {
    pub fn new(identity: Identity, slot: usize) -> Self {
        Self { identity, slot, lanes: FxHashMap::default(), links: FxHashMap::default() }
    }

    pub fn offer(&mut self, partition: u32, due: Micros, context: &mut Context) {
        self.lanes.entry(partition).or_default().push(due);
        self.schedule(partition, context);
    }

    pub fn backlog(&self, partition: u32) -> usize {
        self.lanes.get(&partition).map_or(0, Lane::backlog)
    }

    pub fn is_idle(&self) -> bool {
        self.links.values().all(|link| link.queue.is_empty() && link.in_flight.is_empty())
    }

    pub fn drop_unsent(&mut self) {
        self.lanes.values_mut().for_each(Lane::drop_unsent);
    }

    pub fn on_alarm(&mut self, broker: BrokerId, at: Micros, context: &mut Context) {
        let Some(link) = self.links.get_mut(&broker).filter(|link| link.alarm == Some(at)) else {
            return;
        };
        link.alarm = None;
        if link.in_flight.len() < MAX_IN_FLIGHT && self.send(broker, context).is_err() {
            self.disconnect(broker, context);
        }
    }

    pub fn on_socket(
        &mut self,
        broker: BrokerId,
        event: &mio::event::Event,
        context: &mut Context,
    ) {
        if self.exchange(broker, event, context).is_err() {
            self.disconnect(broker, context);
        }
        self.schedule_queue(broker, context);
    }

    pub fn drop_silent_links(&mut self, context: &mut Context) {
        let deadline = context.now.saturating_sub(context.shared.request_timeout);
        let is_silent = |link: &Link| link.awaits_since().is_some_and(|since| since < deadline);
        while let Some((&broker, _)) = self.links.iter().find(|(_, link)| is_silent(link)) {
            self.link(broker).silence = Some(Silence::default());
            self.disconnect(broker, context);
        }
    }

    pub fn hang_up(&mut self, context: &mut Context) {
        for broker in Vec::from_iter(self.links.keys().copied()) {
            self.disconnect(broker, context);
        }
    }

    /// Queues a lane that has something to send, and has its link woken in time.
    fn schedule(&mut self, partition: u32, context: &mut Context) {
        let lane = self.lane(partition);
        let Some(ready_at) = lane.ready_at(context.shared.batching) else { return };
        let broker = lane.bound_to().unwrap_or_else(|| context.shared.routes.leader(partition));
        let was_queued = std::mem::replace(&mut lane.is_queued, true);
        let link = self.links.entry(broker).or_default();
        let ready_at = link.silence.map_or(ready_at, |silence| silence.look_at.max(ready_at));
        if !was_queued {
            link.queue.push(partition);
        }
        if link.in_flight.len() < MAX_IN_FLIGHT && link.alarm.is_none_or(|alarm| ready_at < alarm) {
            link.alarm = Some(ready_at);
            context.set_alarm(ready_at, LinkId { slot: self.slot, broker });
        }
    }

    /// Schedules all of a link's queue afresh, which sends lanes on to any new leader.
    fn schedule_queue(&mut self, broker: BrokerId, context: &mut Context) {
        for partition in std::mem::take(&mut self.link(broker).queue) {
            self.lane(partition).is_queued = false;
            self.schedule(partition, context);
        }
    }

    fn send(&mut self, broker: BrokerId, context: &mut Context) -> Result<()> {
        if let Some(silence) = &mut self.link(broker).silence {
            silence.look_at = context.now + RETRY_BACKOFF;
            self.schedule_queue(broker, context);
            return self.greet(broker, context);
        }
        let batches = self.take_batches(broker, context);
        let partitions: Vec<u32> = batches.iter().map(|batch| batch.index as u32).collect();
        if !partitions.is_empty() {
            // Many requests may be sent for one reading of the context's clock.
            let (at, link) = (context.shared.clock.now(), self.link(broker));
            link.in_flight.push_back(Sent { at, had_room_since: link.has_room_since, partitions });
        }
        self.schedule_queue(broker, context);
        if batches.is_empty() {
            return Ok(());
        }
        let topic = TopicProduceData::default()
            .with_name(context.topic.clone())
            .with_partition_data(batches);
        let request = ProduceRequest::default()
            .with_acks(-1)
            .with_timeout_ms((context.shared.request_timeout / 1000) as i32)
            .with_topic_data(vec![topic]);
        context.frame.clear();
        wire::encode(&request, &mut context.frame);
        context.tally.note_request(context.now);
        let id = LinkId { slot: self.slot, broker };
        let socket = match &mut self.link(broker).socket {
            Some(socket) => socket,
            none => none.insert(context.connect(id)?),
        };
        Ok(socket.send(&context.frame)?)
    }

    fn greet(&mut self, broker: BrokerId, context: &mut Context) -> Result<()> {
        let id = LinkId { slot: self.slot, broker };
        let link = self.link(broker);
        if let (Some(silence), None, false) =
            (&mut link.silence, &link.socket, link.queue.is_empty())
        {
            silence.greeted_at = Some(context.now);
            context.frame.clear();
            wire::encode(&ApiVersionsRequest::default(), &mut context.frame);
            link.socket.insert(context.connect(id)?).send(&context.frame)?;
        }
        Ok(())
    }

    /// Once one lane is ready all that share its broker go along, as far as a request has room.
    fn take_batches(
        &mut self,
        broker: BrokerId,
        context: &mut Context,
    ) -> Vec<PartitionProduceData> {
        let (shared, Identity { number, id, epoch }) = (context.shared, self.identity);
        let queue = &mut self.links.get_mut(&broker).expect("it had an alarm").queue;
        let (mut batches, mut room, mut turns) = (Vec::new(), shared.batching.max_events, 0);
        for &partition in queue.iter() {
            let lane = self.lanes.get_mut(&partition).expect("a queued lane exists");
            let size = lane.next_batch(shared.batching);
            if size > room {
                break;
            }
            turns += 1;
            let destination = lane.bound_to().unwrap_or_else(|| shared.routes.leader(partition));
            let may_send =
                lane.ready_at(shared.batching).is_some() && !lane.is_backing_off(context.now);
            if may_send && destination == broker {
                room -= size;
                let time = lane.first_batch_time().unwrap_or(context.now);
                let sender = Sender { id, epoch, unix_millis: shared.clock.unix_millis(time) };
                let events = lane.send(number, broker, shared.batching);
                let bytes = records::encode(&sender, events, &shared.load, &mut context.batches);
                let batch = PartitionProduceData::default().with_index(partition as i32);
                batches.push(batch.with_records(Some(bytes)));
            }
        }
        queue.rotate_left(turns);
        batches
    }

    fn exchange(
        &mut self,
        broker: BrokerId,
        event: &mio::event::Event,
        context: &mut Context,
    ) -> Result<()> {
        let Some(socket) = &mut self.link(broker).socket else { return Ok(()) };
        socket.flush()?;
        if event.is_readable() {
            socket.receive(&mut context.scratch)?;
        }
        while let Some(frame) = self.link(broker).socket.as_mut().and_then(Socket::next_frame) {
            if self.link(broker).silence.take().is_some() {
                continue;
            }
            let answer = wire::decode::<ProduceRequest>(frame)?;
            let answers = &answer.responses.first().context("an empty answer")?.partition_responses;
            let link = self.link(broker);
            if link.in_flight.len() == MAX_IN_FLIGHT {
                link.has_room_since = context.now;
            }
            let sent = link.in_flight.pop_front().context("an unasked answer")?;
            for &partition in &sent.partitions {
                let answer = answers.iter().find(|answer| answer.index == partition as i32);
                if answer.is_some_and(|answer| answer.error_code == 0) {
                    self.note_wait(broker, partition, &sent, context);
                }
                self.settle(broker, partition, answer, context);
            }
        }
        ensure!(!event.is_read_closed() && !event.is_error(), "the connection has ended");
        Ok(())
    }

    fn note_wait(&self, broker: BrokerId, partition: u32, sent: &Sent, context: &mut Context) {
        let lane = &self.lanes[&partition];
        let Some(due) = lane.awaited().next() else { return };
        let trip = Trip {
            lingered: due + context.shared.batching.linger,
            had_room: if lane.setbacks.is_empty() { sent.had_room_since } else { sent.at },
            left: sent.at,
            answered: context.now,
            is_of_busy_producer: self.identity.number < BUSY_PRODUCERS,
        };
        lane.awaited().for_each(|due| context.tally.note_trip(due, &trip));
        context.tally.note_wait(due, context.now, || Straggler {
            producer: self.identity.number,
            topic: context.topic.to_string(),
            partition,
            broker: broker.0,
            batch_events: lane.awaited().len(),
            last_attempt: context.now - sent.at,
            setbacks: Setback::count(&lane.setbacks),
            ..Straggler::default()
        });
    }

    fn disconnect(&mut self, broker: BrokerId, context: &mut Context) {
        let link = self.link(broker);
        link.socket = None;
        link.silence = link.silence.map(|silence| Silence { greeted_at: None, ..silence });
        for sent in std::mem::take(&mut link.in_flight) {
            sent.partitions.into_iter().for_each(|it| self.settle(broker, it, None, context));
        }
        self.schedule_queue(broker, context);
    }

    /// Deals with the answer to a lane's oldest batch in flight, or with the lack of one.
    fn settle(
        &mut self,
        broker: BrokerId,
        partition: u32,
        answer: Option<&PartitionProduceResponse>,
        context: &mut Context,
    ) {
        let (number, routes) = (self.identity.number, &context.shared.routes);
        if let Some(answer) = answer.filter(|answer| answer.error_code == 0) {
            self.lane(partition).succeed(number, |events| {
                context.acknowledge(broker, partition, answer.base_offset, events);
            });
        } else {
            if let Some(hint) = answer.map(|answer| &answer.current_leader) {
                routes.learn(partition, hint.leader_id, hint.leader_epoch);
            }
            routes.doubt();
            let backoff = if routes.leader(partition) == broker { RETRY_BACKOFF } else { 0 };
            self.lane(partition).fail(context.now + backoff);
            let error = answer.and_then(|answer| answer.error_code.err());
            let setback = Setback { at: context.now, broker, error };
            context.tally.note_retry(&setback);
            self.lane(partition).setbacks.push(setback);
        }
        self.schedule(partition, context);
    }

    fn lane(&mut self, partition: u32) -> &mut Lane {
        self.lanes.get_mut(&partition).expect("a lane exists from its first event on")
    }

    fn link(&mut self, broker: BrokerId) -> &mut Link {
        self.links.entry(broker).or_default()
    }
}
