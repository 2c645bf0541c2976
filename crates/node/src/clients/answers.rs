//! Carries the broker's responses to the threads that will write them.
//!
//! Waking a connection's task from another thread takes a system call. So all the responses of one
//! step go to each network thread in one batch, and are handed to their connections there.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use hawser_broker::admission::Account;
use hawser_broker::{Chore, ConnectionId, Event, Proof, RequestId, Turn, prefetch};
use hawser_model::Instant;
use hawser_model::dynamic::{Dynamic, Values};
use hawser_model::metadata::{Cluster, Quotas};
use hawser_protocol::batch::FingerprintKey;
use hawser_protocol::kafka::Response;
use hawser_protocol::kafka::messages::ApiKey;
use tokio::time::timeout;

use super::Clients;
use super::connection::USUAL_ANSWER_BYTES;
use super::pipeline::Pipeline;
use super::unread::OverBudget;
use crate::clock;
use crate::io_threads::{IoThread, Served};

/// A probe waits behind earlier responses, which a client might never read.
const WRITE_AHEAD_TIMEOUT: Duration = Duration::from_secs(10);

type Answers = Vec<(RequestId, Response)>;

/// Collects the responses of one step of the broker.
pub struct Outbox {
    clients: Arc<Clients>,
    /// The responses for each network thread, by its index.
    crossing: Vec<Answers>,
    /// The responses for the connections of the broker's own thread.
    staying: Answers,
    step_began: Instant,
    turn: Turn,
}

impl Outbox {
    pub fn new(clients: Arc<Clients>) -> Self {
        Self {
            clients,
            crossing: Vec::new(),
            staying: Vec::new(),
            step_began: clock::instant(),
            turn: Turn::default(),
        }
    }

    /// Times one of the step's events, if it is a write.
    pub fn begin_step(&mut self, events: &[Event], now: Instant) {
        self.step_began = now;
        if let Some(Event::Request { id, request }) = self.turn.pick(events)
            && request.header.key == ApiKey::Produce
        {
            let waits = self.clients.pipelines.read()[&id.connection].waits_of(id.serial);
            self.clients.metrics.stages.note_taken(waits, events.len() as u32);
        }
    }

    pub fn put(&mut self, id: RequestId, response: Response) {
        match self.clients.io_threads.thread_for(Served::Client(id.connection.0)) {
            IoThread::Home => self.staying.push((id, response)),
            IoThread::Network(index) => {
                self.crossing.resize_with(self.crossing.len().max(index + 1), Vec::new);
                self.crossing[index].push((id, response));
            }
        }
    }

    pub fn close(&self, connection: ConnectionId) {
        if let Some(pipeline) = self.clients.pipelines.read().get(&connection) {
            pipeline.hang_up_when_empty();
        }
    }

    pub fn probe(&self, id: u64, request: RequestId, proof: Proof) {
        let pipeline = self.clients.pipelines.read().get(&request.connection).cloned();
        let events = self.clients.events.clone();
        let report =
            move |waits: bool| events.send(Event::Probed { id, at: waits.then(clock::now) });
        let Some(pipeline) = pipeline.filter(|it| it.presence.seems_open()) else {
            return report(false);
        };
        if proof == Proof::NotClosed {
            return report(true);
        }
        if proof == Proof::Closed {
            let closed = pipeline.presence.answers_closure();
            pipeline.hang_up_when_empty();
            return drop(tokio::spawn(async move { report(closed.await) }));
        }
        // The byte comes last, since KafkaJS crashes if the rest of the answer never follows it.
        tokio::spawn(async move {
            let written = || timeout(WRITE_AHEAD_TIMEOUT, pipeline.write_ahead(request.serial));
            report(
                pipeline.presence.stays_open(proof).await
                    && matches!(written().await, Ok(Ok(())))
                    && pipeline.presence.acknowledges().await,
            )
        });
    }

    pub fn run_chore(&self, id: u64, chore: Chore) {
        let clients = Arc::clone(&self.clients);
        tokio::spawn(async move {
            let result = clients.decoder.run_chore(chore).await;
            clients.events.send(Event::ChoreDone { id, result });
        });
    }

    /// Closes each connection as soon as it is owed no response.
    pub fn close_all(&self) {
        self.clients.pipelines.read().values().for_each(|it| it.hang_up_when_empty());
    }

    pub fn has_left(&self, connection: ConnectionId) -> bool {
        self.clients.pipelines.read().get(&connection).is_some_and(|it| it.presence.has_left())
    }

    /// A new account for a connection that has a request in flight.
    pub fn account_of(&self, connection: ConnectionId) -> Account {
        self.clients.pipelines.read()[&connection].share().account()
    }

    /// Sets the quotas. They take effect before any of this step's responses is sent.
    pub fn limit(&self, quotas: Quotas) {
        self.clients.limiter.set(quotas);
    }

    /// Takes over the cluster's dynamic settings.
    pub fn follow(&self, values: &Values) {
        let limits = self.clients.limits.with(values);
        self.clients.new_producers.set_rate(limits.new_producers_per_second);
        *self.clients.dynamic_limits.write() = limits;
    }

    /// Gives the decoder the key of the fingerprints, once the cluster has one.
    pub fn learn_key(&self, cluster: &Cluster) {
        let key = &self.clients.decoder.key;
        if key.get().is_none()
            && let Some(new) = FingerprintKey::of(cluster)
        {
            key.get_or_init(|| new);
        }
    }

    pub fn set_intakes(&self, topics: hawser_broker::Intakes) {
        self.clients.decoder.set_intakes(topics);
    }

    /// Tells the admission queue how far away the other brokers are.
    pub fn note_round_trip(&self, time: Duration) {
        self.clients.gate.note_round_trip(time);
    }

    pub fn writes_wait(&self) -> bool {
        self.clients.gate.writes_wait()
    }

    pub fn writes_held_for(&self) -> Duration {
        self.clients.gate.writes_held_for()
    }

    /// Returns the time by which the admission queue needs another step, if it does.
    pub fn end_step(&mut self, took: Duration) -> Option<Instant> {
        let (due, began) = (self.clients.gate.end_step(took), self.step_began);
        for (index, answers) in self.crossing.iter_mut().enumerate() {
            if !answers.is_empty() {
                let (clients, answers) = (Arc::clone(&self.clients), std::mem::take(answers));
                let thread = self.clients.io_threads.thread(IoThread::Network(index));
                thread.spawn(async move { clients.deliver(clients.hand_out(answers), began) });
            }
        }
        if !self.staying.is_empty() {
            let answered = self.clients.hand_out(std::mem::take(&mut self.staying));
            // In a task, so that the step's messages to other brokers are written first.
            let clients = Arc::clone(&self.clients);
            self.clients.io_threads.home().spawn(async move { clients.deliver(answered, began) });
        }
        due
    }
}

impl Clients {
    /// Returns the pipelines that have been given an answer, and how many answers are to writes, for
    /// [`Self::deliver`].
    fn hand_out(&self, answers: Answers) -> (Vec<Arc<Pipeline>>, usize) {
        // Each pass asks for the memory that the next one needs.
        let all = self.pipelines.read();
        answers.iter().for_each(|(id, _)| prefetch(&*all[&id.connection]));
        let pipelines = Vec::from_iter(answers.iter().map(|it| Arc::clone(&all[&it.0.connection])));
        drop(all);
        pipelines.iter().for_each(|it| it.prefetch_next_slot());

        let (now, mut times) = (std::time::Instant::now(), Vec::with_capacity(answers.len()));
        for ((id, mut response), pipeline) in answers.into_iter().zip(&pipelines) {
            encode_to_be_counted(&mut response, || pipeline.version_of(id.serial));
            if let Response::ShareFetch(it) = &mut response
                && it.record_bytes() > 0
                && pipeline.presence.has_left()
            {
                it.withhold_records();
            }
            let charged =
                self.unread.hold(&mut response, pipeline.waiting_bytes(), pipeline.share());
            if let Response::ShareFetch(it) = &mut response
                && !it.withheld.is_empty()
            {
                let records = std::mem::take(&mut it.withheld);
                self.events.send(Event::Withheld { holder: it.holder, records });
            }
            let (bytes, held) = charged.unwrap_or_else(|OverBudget| {
                self.metrics.client_connections_evicted.inc();
                if self.shortages.allows() {
                    tracing::info!(
                        "closing a connection: clients.response_memory_bytes is used up"
                    );
                }
                response = Response::HangUp;
                (0, None)
            });
            let (key, asked_at) = pipeline.answer(id.serial, response, bytes, held);
            times.push((key, now - asked_at));
        }
        let writes = times.iter().filter(|it| it.0 == ApiKey::Produce).count();
        self.metrics.traffic.note_answers(times);
        (pipelines, writes)
    }

    /// Only a connection's own writer knows its quotas.
    fn deliver(&self, (pipelines, writes): (Vec<Arc<Pipeline>>, usize), step_began: Instant) {
        let first_at = clock::instant();
        if self.limiter.is_on() {
            pipelines.iter().for_each(|it| it.wake_writer());
        } else {
            let mut scratch = BytesMut::with_capacity(USUAL_ANSWER_BYTES);
            let bytes: usize = pipelines.into_iter().map(|it| it.deliver(&mut scratch)).sum();
            self.metrics.client_sent_bytes.inc_by(bytes as u64);
        }
        if writes > 0 {
            let halfway = first_at + (clock::instant() - first_at) / 2;
            self.metrics.stages.note_answered(halfway - step_began, writes as u32);
        }
    }
}

/// Encodes a response early, because its size is not known until then. If encoding fails, the
/// response is left as it is, for its connection to report the error.
/// Those that quotas count or delay must stay as they are.
fn encode_to_be_counted(response: &mut Response, version: impl FnOnce() -> i16) {
    use Response::*;
    let stays = matches!(
        response,
        Produce(_) | Fetch(_) | ShareFetch(_) | ApiVersions(_) | Encoded(_) | Silence | HangUp
    );
    if !stays && let Ok(body) = response.encode_body(version()) {
        *response = Encoded(body);
    }
}
