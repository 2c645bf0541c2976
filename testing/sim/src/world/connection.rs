//! Clients' connections to brokers.
//!
//! # Invariant
//!
//! Every call ends in exactly one [`Reply`], in the order of its connection. Requests that were
//! on their way when a client gave up may still reach the broker, long after.

mod unread;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::Ipv4Addr;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use hawser_access::User;
use hawser_broker::admission::{Demand, Ticket};
use hawser_broker::{ConnectionId, Event, Proof, RequestId};
use hawser_model::{Instant, NodeId};
use hawser_protocol::kafka::client::{self, Call};
use hawser_protocol::kafka::{self, Header, Request, RequestBody, Response};
use tracing::debug;

use self::unread::{Progress, Unread};
use super::{Count, Sim};
use crate::agenda::{Time, millis, seconds};
use crate::checks::Question;

/// How long the admission queue is told that each step took.
const STEP_TIME: Duration = Duration::from_micros(100);

/// The I/O layer notices a cut of this length.
const NOTICED_SILENCE: Duration = Duration::from_secs(11);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(i32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClientId(pub usize);

/// How a call ended.
#[derive(Clone, Debug)]
pub struct Reply {
    pub call: CallId,
    pub node: NodeId,
    version: i16,
    /// `None` if the connection was refused, broke or timed out.
    frame: Option<Bytes>,
}

impl Reply {
    /// `None` if no answer came, in which case the request may have been carried out or not.
    pub fn to<C: Call>(&self) -> Option<C::Response> {
        let decoded = client::decode_response::<C>(self.frame.clone()?, self.version);
        let (correlation, response) = decoded.expect("a client can decode every answer");
        assert_eq!(CallId(correlation), self.call, "answers came out of order");
        Some(response)
    }
}

#[derive(Default)]
pub struct Connections {
    calls_made: i32,
    connections_made: u64,
    /// The `client.id` of each client that has one of its own.
    pub(super) names: BTreeMap<ClientId, &'static str>,
    /// The clients that are taken to have sent an ApiVersions on each connection, as stock clients do.
    pub(super) greeters: BTreeSet<ClientId>,
    /// The clients' ends.
    sockets: BTreeMap<(ClientId, NodeId), Socket>,
    /// The brokers' ends. Each is forgotten once it is closed and owed nothing.
    sessions: BTreeMap<ConnectionId, Session>,
}

struct Socket {
    id: ConnectionId,
    life: u64,
    awaited: VecDeque<(CallId, i16)>,
    last_arrival: Time,
}

struct Session {
    client: ClientId,
    node: NodeId,
    life: u64,
    closed: bool,
    hangs_up_when_empty: bool,
    unread: Unread,
    admitted: u64,
    /// The latest of the requests admitted, back to the oldest whose answer has not been sent.
    exchanges: VecDeque<Exchange>,
    last_arrival: Time,
}

enum Exchange {
    Open(Box<(Header, Question, Option<Ticket>)>),
    Answered(Bytes),
    Silence,
    HangUp,
}

impl Connections {
    /// `None` once the connection is closed.
    fn unread(&mut self, id: ConnectionId) -> Option<&mut Unread> {
        self.sessions.get_mut(&id).filter(|it| !it.closed).map(|session| &mut session.unread)
    }

    /// Whether the connection's next request must wait for the answer to an earlier one.
    fn is_held_up(&self, id: ConnectionId) -> bool {
        let Some(session) = self.sessions.get(&id) else { return false };
        let Some((_, next)) = session.unread.oldest() else { return false };
        session.exchanges.iter().any(|exchange| matches!(exchange, Exchange::Open(open) if kafka::must_await(open.0.key, next.key)))
    }

    fn is_owed_nothing(&self, id: ConnectionId) -> bool {
        self.sessions.get(&id).is_none_or(|session| session.exchanges.is_empty())
    }
}

/// The clients' side.
impl Sim {
    /// Sends a request, connecting if need be. Without an answer in time the client hangs up.
    pub(crate) fn call<C: Call>(
        &mut self,
        (client, node): (ClientId, NodeId),
        request: &C,
        version: i16,
        timeout: Duration,
    ) -> CallId {
        self.connections.calls_made += 1;
        let call = CallId(self.connections.calls_made);
        let mut bytes = BytesMut::new();
        let name = self.connections.names.get(&client).unwrap_or(&client::CLIENT_ID);
        client::encode_request_as(name, request, version, call.0, &mut bytes)
            .expect("a valid request");
        self.add_to_trace(&bytes);
        if !self.connections.sockets.contains_key(&(client, node)) {
            self.connect((client, node), Duration::ZERO);
        }
        let socket = self.connections.sockets.get_mut(&(client, node)).expect("just connected");
        socket.awaited.push_back((call, version));
        let id = socket.id;
        self.send_to_broker(client, node, move |sim| sim.receive_request(node, id, bytes));
        self.after(timeout, move |sim| {
            let socket = sim.connections.sockets.get(&(client, node));
            if socket.is_some_and(|socket| socket.awaited.contains(&(call, version))) {
                sim.coverage().count("client: timed out");
                sim.hang_up(client, node, id);
            }
        });
        if self.dice.chance(self.weather.breaks) {
            let delay = self.dice.time(self.setup.wire_time.start..millis(20));
            self.after(delay, move |sim| sim.hang_up(client, node, id));
        }
        call
    }

    pub(crate) fn is_connected(&self, ends: (ClientId, NodeId)) -> bool {
        self.connections.sockets.contains_key(&ends)
    }

    pub(crate) fn has_session(&self, ends: (ClientId, NodeId)) -> bool {
        let socket = self.connections.sockets.get(&ends);
        socket.and_then(|it| self.connections.sessions.get(&it.id)).is_some_and(|it| !it.closed)
    }

    pub(crate) fn disconnect(&mut self, (client, node): (ClientId, NodeId)) {
        if let Some(socket) = self.connections.sockets.get(&(client, node)) {
            self.hang_up(client, node, socket.id);
        }
    }

    /// Nothing that the client sends on its open connection arrives for this long, not even that it
    /// has hung up.
    pub(crate) fn stall_connection(&mut self, ends: (ClientId, NodeId), time: Duration) {
        let until = self.now() + time;
        let socket = self.connections.sockets.get_mut(&ends).expect("an open socket");
        socket.last_arrival = socket.last_arrival.max(until);
        let (id, life) = (socket.id, socket.life);
        if time >= NOTICED_SILENCE {
            let tell = move |sim: &mut Self| sim.tell_broker(ends.1, Event::Silent(id));
            self.after(NOTICED_SILENCE, move |sim| sim.run_in_process(ends.1, life, tell));
        }
        self.coverage().count("client: gave up a connection with a request on its way");
    }

    /// The broker hears of the connection no sooner than after `delay`.
    pub(crate) fn connect(&mut self, (client, node): (ClientId, NodeId), delay: Duration) {
        self.connections.connections_made += 1;
        let id = ConnectionId(self.connections.connections_made);
        let life = self.node(node).life;
        let socket =
            Socket { id, life, awaited: VecDeque::new(), last_arrival: self.now() + delay };
        self.connections.sockets.insert((client, node), socket);
        if !self.is_ready(node) {
            if self.node(node).powered {
                self.after(millis(1), move |sim| sim.hang_up(client, node, id));
            }
            return;
        }
        self.send_to_broker(client, node, move |sim| {
            let (unread, exchanges, last_arrival) = Default::default();
            let session = Session {
                client,
                node,
                life,
                closed: false,
                hangs_up_when_empty: false,
                unread,
                admitted: 0,
                exchanges,
                last_arrival,
            };
            sim.connections.sessions.insert(id, session);
            let greets = sim.connections.greeters.contains(&client);
            let client = Ipv4Addr::LOCALHOST.into();
            sim.tell_broker(
                node,
                Event::Connected {
                    connection: id,
                    client,
                    user: User::anonymous(),
                    listener: Default::default(),
                },
            );
            if greets {
                let greeting = hawser_broker::Greeting::new(&Default::default(), 2);
                sim.tell_broker(node, Event::Software { connection: id, greeting });
            }
        });
    }

    fn send_to_broker(
        &mut self,
        client: ClientId,
        node: NodeId,
        arrive: impl FnOnce(&mut Self) + 'static,
    ) {
        let (now, arrival) = (self.now(), self.arrival_time());
        let socket = self.connections.sockets.get_mut(&(client, node)).expect("an open socket");
        socket.last_arrival = socket.last_arrival.max(arrival);
        let (life, delay) = (socket.life, socket.last_arrival - now);
        self.after(delay, move |sim| sim.run_in_process(node, life, arrive));
    }

    fn arrival_time(&mut self) -> Time {
        let held_up = self.dice.chance(self.weather.stalls);
        let time = if held_up { millis(5)..seconds(4) } else { self.setup.wire_time.clone() };
        self.now() + self.dice.time(time)
    }

    /// Closes the client's end, unless it has been already, and fails its calls.
    fn hang_up(&mut self, client: ClientId, node: NodeId, id: ConnectionId) {
        if self.connections.sockets.get(&(client, node)).is_none_or(|socket| socket.id != id) {
            return;
        }
        self.send_to_broker(client, node, move |sim| sim.close_session(id));
        let socket = self.connections.sockets.remove(&(client, node)).expect("just seen");
        for (call, version) in socket.awaited {
            self.give_reply(client, Reply { call, node, version, frame: None });
        }
    }

    fn receive_answer(&mut self, client: ClientId, node: NodeId, id: ConnectionId, frame: Bytes) {
        let socket = self.connections.sockets.get_mut(&(client, node));
        if let Some(socket) = socket.filter(|socket| socket.id == id) {
            let (call, version) = socket.awaited.pop_front().expect("an answer has a request");
            self.give_reply(client, Reply { call, node, version, frame: Some(frame) });
        }
    }

    pub(super) fn reset_connections_of(&mut self, dead: NodeId) {
        let sockets = self.connections.sockets.iter().filter(|((_, node), _)| *node == dead);
        let open: Vec<_> = sockets.map(|(&(client, _), socket)| (client, socket.id)).collect();
        for (client, id) in open {
            let delay = self.arrival_time() - self.now();
            self.after(delay, move |sim| sim.hang_up(client, dead, id));
        }
    }
}

/// The brokers' side.
impl Sim {
    /// How many requests, if they came before `time`, a running broker has yet to answer.
    pub fn unanswered_since(&self, time: Time) -> Vec<(NodeId, Header)> {
        let is_alive = |session: &&Session| {
            self.is_ready(session.node) && self.nodes[&session.node].life == session.life
        };
        let sessions = self.connections.sessions.values().filter(is_alive);
        let oldest = sessions.clone().filter_map(|it| Some((it.node, it.unread.oldest()?)));
        let unread = oldest.filter(|(_, (since, _))| *since < time);
        let exchanges = sessions.flat_map(|it| it.exchanges.iter().map(|open| (it.node, open)));
        let overdue = exchanges.filter_map(|(node, exchange)| match exchange {
            Exchange::Open(open) if open.1.asked_at < time => Some((node, open.0.clone())),
            _ => None,
        });
        overdue.chain(unread.map(|(node, (_, header))| (node, header.clone()))).collect()
    }

    fn receive_request(&mut self, node: NodeId, connection: ConnectionId, mut bytes: BytesMut) {
        let now = self.now();
        let Some(unread) = self.connections.unread(connection) else { return };
        let frame = kafka::split_request(&mut bytes).ok().flatten().expect("a whole frame");
        let decode = || Request::decode(frame.clone());
        let request = match self.meter.allocations(Count::WireAllocations, decode) {
            // No simulated client exceeds a limit with a frame that Kafka's longest string would fit.
            Err(kafka::Malformed::TooLarge { .. }) if frame.len() > i16::MAX as usize => None,
            decoded => Some(decoded.expect("a broker decodes a valid request")),
        };
        unread.push(now, frame, request);
        self.read_requests(node, connection);
    }

    fn give_to_broker(
        &mut self,
        connection: ConnectionId,
        frame: Bytes,
        request: Option<Request>,
        ticket: Option<Ticket>,
    ) {
        let now = self.now();
        let session = self.connections.sessions.get_mut(&connection).expect("it is open");
        let Some(request) = request else {
            session.admitted += 1;
            session.exchanges.push_back(Exchange::HangUp);
            self.coverage().count("client: sent a request that is too large");
            return self.send_answers(connection);
        };
        let id = RequestId { connection, serial: session.admitted };
        debug!("{id:?} from client {}: {request:?}", session.client.0);
        self.checks.share_asked(session.node, connection, &request.header, &frame);
        let question = self.checks.request_admitted(session.node, &request.header, frame, now);
        session.admitted += 1;
        session.exchanges.push_back(Exchange::Open(Box::new((
            request.header.clone(),
            question,
            ticket,
        ))));
        let node = session.node;
        self.tell_broker(node, Event::Request { id, request });
    }

    pub(super) fn respond(&mut self, node: NodeId, id: RequestId, response: Response) {
        debug!("{id:?} gets {response:?}");
        let was_held_up = self.connections.is_held_up(id.connection);
        let exchange = self.connections.sessions.get_mut(&id.connection).and_then(|session| {
            let first = session.admitted - session.exchanges.len() as u64;
            session.exchanges.get_mut(id.serial.checked_sub(first)? as usize)
        });
        let Some(exchange @ Exchange::Open(_)) = exchange else {
            panic!("{id:?} was answered twice, or never asked");
        };
        let Exchange::Open(open) = std::mem::replace(exchange, Exchange::Silence) else { return };
        let (header, question, ticket) = *open;
        let mut bytes = BytesMut::new();
        let encode = || response.encode(&header, &mut bytes);
        self.meter
            .allocations(Count::WireAllocations, encode)
            .expect("an answer fits its request's version");
        if let Some(frame) = client::split_response(&mut bytes) {
            self.checks.share_answered(node, id.connection, &header, &frame);
            self.checks.request_answered(&header, question, frame.clone());
            *exchange = Exchange::Answered(frame);
        } else if matches!(response, Response::HangUp) {
            *exchange = Exchange::HangUp;
        }
        if let Some(ticket) = ticket {
            let now = self.clocks(node).instant;
            if let Some(unread) = self.connections.unread(id.connection) {
                ticket.answered(&mut unread.account, now);
            }
            self.return_ticket(node, ticket);
        }
        self.send_answers(id.connection);
        if was_held_up {
            self.in_process(node, Duration::ZERO, move |sim| {
                sim.read_requests(node, id.connection)
            });
        }
    }

    pub(super) fn probe(&mut self, node: NodeId, id: u64, request: RequestId, proof: Proof) {
        let connection = request.connection;
        let session = self.connections.sessions.get(&connection).filter(|it| !it.closed);
        let client = session.map(|it| it.client);
        let delay = match proof {
            Proof::NotClosed => Duration::ZERO,
            Proof::Acknowledged => self.arrival_time() - self.now(),
            Proof::StaysOpen(time) => time.max(self.arrival_time() - self.now()),
            Proof::Closed => {
                let socket = client.and_then(|it| self.connections.sockets.get(&(it, node)));
                let stalled_until = socket.map_or(Time::ZERO, |it| it.last_arrival);
                self.hang_up_after_answers(connection);
                (self.arrival_time().max(stalled_until) - self.now()).min(millis(1500))
            }
        };
        self.in_process(node, delay, move |sim| {
            let socket = client.map(|client| sim.connections.sockets.get(&(client, node)));
            let waits = socket.is_some_and(|it| {
                proof == Proof::NotClosed || it.is_some_and(|it| it.id == connection)
            });
            let at = waits.then(|| sim.clocks(node));
            sim.tell_broker(node, Event::Probed { id, at });
        });
    }

    pub(super) fn hang_up_after_answers(&mut self, id: ConnectionId) {
        if let Some(session) = self.connections.sessions.get_mut(&id).filter(|it| !it.closed) {
            session.hangs_up_when_empty = true;
            self.send_answers(id);
        }
    }

    fn send_answers(&mut self, id: ConnectionId) {
        let (now, arrival) = (self.now(), self.arrival_time());
        let Some(session) = self.connections.sessions.get_mut(&id) else { return };
        let ready = session.exchanges.iter().take_while(|it| !matches!(it, Exchange::Open(_)));
        let mut answers: Vec<Exchange> = session.exchanges.drain(..ready.count()).collect();
        let is_empty = session.exchanges.is_empty() && session.unread.requests.is_empty();
        if is_empty && std::mem::take(&mut session.hangs_up_when_empty) {
            answers.push(Exchange::HangUp);
        }
        session.last_arrival = session.last_arrival.max(arrival);
        let (client, node, delay) = (session.client, session.node, session.last_arrival - now);
        if session.closed && session.exchanges.is_empty() {
            self.connections.sessions.remove(&id);
        }
        for answer in answers {
            match answer {
                Exchange::Answered(frame) => {
                    self.add_to_trace(&frame);
                    self.after(delay, move |sim| sim.receive_answer(client, node, id, frame));
                }
                Exchange::HangUp => {
                    self.after(delay, move |sim| sim.hang_up(client, node, id));
                    self.close_session(id);
                }
                Exchange::Open(_) | Exchange::Silence => {}
            }
        }
    }

    fn close_session(&mut self, id: ConnectionId) {
        if let Some(session) = self.connections.sessions.get(&id).filter(|it| !it.closed) {
            let node = session.node;
            self.drop_unread(node, id);
            self.connections.sessions.get_mut(&id).expect("just seen").closed = true;
            self.checks.share_connection_closed(id);
            self.tell_broker(node, Event::Disconnected(id));
            self.send_answers(id);
        }
    }
}

/// Takes each connection's requests through its broker's admission queue, one at a time, as the I/O
/// layer does.
impl Sim {
    /// Passes a connection's requests on, until one has to wait.
    fn read_requests(&mut self, node: NodeId, id: ConnectionId) {
        let (now, large_bytes) = (self.clocks(node).instant, self.setup.clients.large_write_bytes);
        while !self.connections.is_held_up(id) {
            let is_alone = self.connections.is_owed_nothing(id);
            let Some(Unread { requests, first, .. }) = self.connections.unread(id) else { return };
            let Some((_, frame, request)) = requests.front() else { return };
            let demand = match (&first, request) {
                (Progress::Waiting(_) | Progress::Arriving(_), _) => return,
                (_, None) => None,
                (Progress::NotAsked, Some(Request { body: RequestBody::Produce(write), .. }))
                    if frame.len() > large_bytes =>
                {
                    Some(Demand::arriving_write(frame.len(), write.timeout))
                }
                (_, Some(request)) => Demand::of(Some(request.header.key), frame.len(), is_alone),
            };
            let Some(demand) = demand else {
                self.pass_on(id, None);
                continue;
            };
            let mut account = self.unread(id).account;
            if let Some(ticket) = self.broker(node).admission.try_admit(demand, &mut account, now) {
                self.unread(id).account = account;
                self.take_ticket(node, id, ticket);
                continue;
            }
            self.coverage().count("admission: a request waited");
            let place = self.broker(node).admission.wait(demand, &mut account, id, now);
            (self.unread(id).account, self.unread(id).first) = (account, Progress::Waiting(place));
            return self.wake(node);
        }
    }

    /// Admits the requests that may go after a step. Returns the time by which another step is due,
    /// if the queue needs one.
    pub(super) fn admit_waiting(&mut self, node: NodeId) -> Option<Instant> {
        let clocks = self.clocks(node);
        let (due, now) = (self.broker(node).admission.end_step(STEP_TIME, clocks), clocks.instant);
        while let Some((id, ticket)) = self.broker(node).admission.admit_next(now) {
            self.take_ticket(node, id, ticket);
            self.read_requests(node, id);
        }
        due
    }

    fn return_ticket(&mut self, node: NodeId, ticket: Ticket) {
        let now = self.clocks(node).instant;
        self.broker(node).admission.finish(ticket, now);
    }

    /// Forgets what a closing connection has sent.
    fn drop_unread(&mut self, node: NodeId, id: ConnectionId) {
        match std::mem::take(self.unread(id)).first {
            Progress::Waiting(place) => self.broker(node).admission.give_up(place),
            Progress::Arriving(claim) => self.return_ticket(node, claim),
            Progress::NotAsked => {}
        }
    }

    fn take_ticket(&mut self, node: NodeId, id: ConnectionId, ticket: Ticket) {
        if !ticket.is_claim() {
            let mut request =
                self.unread(id).requests[0].2.take().expect("only a valid request asks");
            let ticket = self.broker(node).admission.deliver(ticket, &mut request);
            self.unread(id).requests[0].2 = Some(request);
            return self.pass_on(id, ticket);
        }
        self.unread(id).first = Progress::Arriving(ticket);
        let delay = self.arrival_time() - self.now();
        self.in_process(node, delay, move |sim| sim.finish_arriving(node, id));
    }

    fn finish_arriving(&mut self, node: NodeId, id: ConnectionId) {
        let now = self.clocks(node).instant;
        let Some(unread) = self.connections.unread(id) else { return };
        let Progress::Arriving(claim) = std::mem::take(&mut unread.first) else {
            unreachable!("it stays arriving until its connection closes");
        };
        let mut account = unread.account;
        let place = self.broker(node).admission.arrived(claim, &mut account, id, now);
        (self.unread(id).account, self.unread(id).first) = (account, Progress::Waiting(place));
        self.coverage().count("admission: a write arrived on a claim");
        self.wake(node);
    }

    fn pass_on(&mut self, id: ConnectionId, ticket: Option<Ticket>) {
        let unread = self.unread(id);
        unread.first = Progress::NotAsked;
        let (_, frame, request) = unread.requests.pop_front().expect("it asked");
        self.give_to_broker(id, frame, request, ticket);
    }

    fn unread(&mut self, id: ConnectionId) -> &mut Unread {
        self.connections.unread(id).expect("the connection is open")
    }
}
