//! Four brokers and a controller, joined by queues. Nothing here fails.

use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use hawser_access::{Rights, User};
use hawser_broker::{
    Broker, ConnectionId, DiskEvent, DiskSlot, Effect, Event, RecoveredDisk, RequestId,
};
use hawser_controller::{Controller, Store};
use hawser_model::metadata::Cluster;
use hawser_model::{DiskId, Instant, Map, NodeId, Nonce, Now, PartitionId, Timestamp};
use hawser_protocol::batch::Batch;
use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::kafka::{Header, Request, RequestBody, Response, TopicRef, produce};
use hawser_protocol::peer::pull::{Feed, Step};
use hawser_protocol::peer::{Channel, Message, admin};
use hawser_storage::fs::MemoryFileSystem;
use hawser_storage::{Command, Completion, Recovered, RecoveredReplica};

use super::model_disk::{Pattern, Queue};
use super::model_link::PacedConnection;
use super::{BATCH_BYTES, LongMove};
use crate::agenda::{Agenda, Time, micros, millis, seconds};
use crate::dice::Dice;
use crate::setup::{Setup, owner};
use crate::story::{A, D};

const CONTROLLER: NodeId = NodeId::new(1001);
const SLOT: DiskSlot = DiskSlot(0);
const CLIENT: ConnectionId = ConnectionId(0);
const LINK_BYTES_PER_S: u64 = 1_250_000_000;
const WIRE_LATENCY: Duration = micros(250);
const DISK_LATENCY: Duration = millis(1);

type Action = Box<dyn FnOnce(&mut Rig)>;

pub struct Rig {
    pub waits: Vec<Duration>,
    pub refused_writes: u64,
    pub filled_bytes: u64,
    pub most_under_way_bytes: u64,
    read_bytes: u64,
    agenda: Agenda<Action>,
    dice: Dice,
    setup: Setup,
    pattern: Pattern,
    controller: Controller,
    machines: BTreeMap<NodeId, Machine>,
    /// When each node has asked to be stepped, at the latest.
    alarms: Map<NodeId, Time>,
    sent_at: Map<u64, Time>,
}

struct Machine {
    broker: Broker,
    disk: Queue,
    /// The reads and fills that wait for the disk, and their sizes.
    chunks: VecDeque<(Completion, u64)>,
    inbound: Queue,
    /// By their senders.
    connections: Map<NodeId, PacedConnection>,
}

impl Rig {
    pub fn new(plan: &LongMove) -> Self {
        let setup = Setup { brokers: 4, controllers: 1, ..Setup::default() };
        let store = Store::open(Arc::new(MemoryFileSystem::new()), &owner(CONTROLLER));
        let (stored, settings) = (store.expect("an empty store").1, setup.controller.clone());
        let machine = |id| Machine {
            broker: Broker::new(setup.broker_config(id, Nonce::default()), Now::default()),
            disk: Queue::new(plan.disk_bytes_per_s),
            chunks: VecDeque::new(),
            connections: Map::default(),
            inbound: Queue::new(if id == D {
                plan.target_link_bytes_per_s
            } else {
                LINK_BYTES_PER_S
            }),
        };
        let mut rig = Self {
            waits: Vec::new(),
            refused_writes: 0,
            filled_bytes: 0,
            most_under_way_bytes: 0,
            read_bytes: 0,
            agenda: Agenda::default(),
            dice: Dice::new(0),
            pattern: Pattern::default(),
            controller: Controller::new(
                CONTROLLER,
                setup.contacts(CONTROLLER),
                settings,
                stored,
                0,
                Now::default(),
            ),
            machines: setup.brokers().map(|id| (id, machine(id))).collect(),
            alarms: Map::default(),
            sent_at: Map::default(),
            setup,
        };
        rig.controller.found();
        rig.setup.brokers().for_each(|node| rig.open_disk(node, Vec::new()));
        rig
    }

    pub fn now(&self) -> Time {
        self.agenda.now()
    }

    pub fn cluster(&self) -> &Cluster {
        self.controller.cluster()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let limit = self.now() + duration;
        while let Some(action) = self.agenda.next(limit) {
            action(self);
        }
    }

    pub fn ask(&mut self, request: admin::Request) {
        let id = self.dice.seed();
        self.step_broker(
            A,
            Some(Event::Ask { id, rights: Rights::UNLIMITED, author: None, request, seen: None }),
        );
    }

    /// Each of the partition's brokers comes back as if it had been written so many batches.
    pub fn restart_with_history(&mut self, id: PartitionId, batches: u64) {
        for replica in self.cluster().partition(id).expect("it was created").replicas.clone() {
            let config = self.setup.broker_config(replica.node, Nonce::new(self.dice.seed()));
            self.machine(replica.node).broker = Broker::new(config, self.clocks());
            self.open_disk(replica.node, vec![self.pattern.history(replica.id, id, batches)]);
        }
    }

    /// Open loop, at moments spread evenly over each batch's share of the time.
    pub fn write_steadily(&mut self, id: PartitionId, bytes_per_s: u64) {
        let leader = self.cluster().partition(id).and_then(|it| it.leading_replica());
        let leader = leader.expect("it has a leader").node;
        let client = Ipv4Addr::LOCALHOST.into();
        self.step_broker(
            leader,
            Some(Event::Connected {
                connection: CLIENT,
                client,
                user: User::anonymous(),
                listener: Default::default(),
            }),
        );
        self.write_on(leader, micros(BATCH_BYTES * 1_000_000 / bytes_per_s), 0);
    }

    fn write_on(&mut self, leader: NodeId, mean_pause: Duration, serial: u64) {
        let header =
            Header { key: ApiKey::Produce, version: 12, correlation_id: 0, client_id: None };
        let (topic, batch) = (TopicRef::Name("large".into()), Ok(self.pattern.0.clone()));
        let partitions = [produce::PartitionData { topic, index: 0, batch }].into();
        let body =
            produce::Request { transactional_id: None, acks: -1, timeout: seconds(30), partitions };
        let request = Request { header, body: RequestBody::Produce(body) };
        self.sent_at.insert(serial, self.now());
        self.step_broker(
            leader,
            Some(Event::Request { id: RequestId { connection: CLIENT, serial }, request }),
        );
        let next = self.now() + mean_pause.mul_f64(self.dice.number(0.0..=2.0));
        self.at(next, move |rig| rig.write_on(leader, mean_pause, serial + 1));
    }

    fn open_disk(&mut self, node: NodeId, replicas: Vec<RecoveredReplica>) {
        let (path, disk_session) = ("/disk".to_owned(), Nonce::new(self.dice.seed()));
        let disk = DiskId::new(node.get().into());
        let recovered = Recovered {
            disk,
            position: 0,
            closed_by: None,
            witness: None,
            lossy: false,
            damaged_end: false,
            rows: Default::default(),
            replicas,
            metadata: None,
            credit_bytes: u64::MAX,
        };
        let found = Box::new(
            RecoveredDisk::new(recovered, &self.setup.broker).expect("it is of this build"),
        );
        let opening = DiskEvent::Opening { path, disk_session, is_configured: true };
        for event in [opening, DiskEvent::Opened(found)] {
            self.step_broker(node, Some(Event::Disk { slot: SLOT, event }));
        }
    }

    fn at(&mut self, time: Time, action: impl FnOnce(&mut Self) + 'static) {
        self.agenda.schedule(time, Box::new(action));
    }

    fn machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines.get_mut(&node).expect("a broker")
    }

    fn clocks(&self) -> Now {
        let wall = Timestamp::new(self.now().as_millis() as i64);
        Now { instant: Instant::default() + self.now(), wall }
    }

    fn set_alarm(&mut self, node: NodeId, deadline: Instant) {
        let due = deadline - Instant::default() + micros(1);
        if self.alarms.get(&node).is_none_or(|set| due < *set) {
            self.alarms.insert(node, due);
            self.at(due, move |rig| {
                if rig.alarms.get(&node) == Some(&due) {
                    rig.alarms.remove(&node);
                    if node == CONTROLLER {
                        rig.step_controller(None)
                    } else {
                        rig.step_broker(node, None)
                    }
                }
            });
        }
    }

    fn step_controller(&mut self, event: Option<hawser_controller::Event>) {
        use hawser_controller::{Effect, Event};
        let mut effects = Vec::new();
        let deadline = self.controller.step(self.clocks(), event, &mut effects);
        self.set_alarm(CONTROLLER, deadline);
        for effect in effects {
            match effect {
                Effect::Send { to, message } => self.send(CONTROLLER, to, message),
                Effect::Persist(_) => {
                    self.at(self.now() + DISK_LATENCY, |rig| {
                        rig.step_controller(Some(Event::Persisted))
                    });
                }
                Effect::Locate { .. } | Effect::Controllers(_) | Effect::Encode(_) => {}
            }
        }
    }

    fn step_broker(&mut self, node: NodeId, event: Option<Event>) {
        let (now, mut effects) = (self.clocks(), Vec::new());
        let deadline = self.machine(node).broker.step(now, event, &mut effects);
        self.set_alarm(node, deadline);
        for effect in effects {
            match effect {
                Effect::Send { to, message } => self.send(node, to, message),
                Effect::Disk { command, .. } => self.use_disk(node, command),
                Effect::Respond { id, response: Response::Produce(response) } => {
                    let sent_at = self.sent_at.remove(&id.serial).expect("it was sent");
                    self.waits.push(self.now() - sent_at);
                    self.refused_writes += u64::from(response.partitions[0].result.is_err());
                }
                _ => {}
            }
        }
    }

    fn send(&mut self, from: NodeId, to: NodeId, message: Message) {
        let now = self.now();
        if matches!(message, Message::RangeReply(_)) {
            let bytes = size(&message);
            if self.machine(to).connections.entry(from).or_default().push(message, bytes, now) {
                self.send_packet(from, to);
            }
            return;
        }
        let through = match message.channel() {
            Channel::Control => now,
            Channel::Live | Channel::Bulk => self.machine(to).inbound.pass(now, size(&message)),
        };
        self.at(through + WIRE_LATENCY, move |rig| match to {
            CONTROLLER => {
                rig.step_controller(Some(hawser_controller::Event::Message { from, message }))
            }
            _ => rig.step_broker(to, Some(Event::Message { from, message })),
        });
    }

    fn send_packet(&mut self, from: NodeId, to: NodeId) {
        let now = self.now();
        let Machine { connections, inbound, .. } = self.machine(to);
        let Some(packet) = connections.entry(from).or_default().send(inbound, now) else { return };
        self.at(packet.next_at, move |rig| rig.send_packet(from, to));
        if let Some(message) = packet.ends {
            let event = Event::Message { from, message };
            self.at(packet.through + WIRE_LATENCY, move |rig| rig.step_broker(to, Some(event)));
        }
    }

    fn use_disk(&mut self, node: NodeId, command: Command) {
        let Some((completion, bytes)) = self.pattern.serve(command) else { return };
        if !matches!(completion, Completion::Read { .. } | Completion::Filled { .. }) {
            let now = self.now();
            let done = self.machine(node).disk.pass(now, bytes);
            return self.complete(node, done, completion, bytes);
        }
        self.machine(node).chunks.push_back((completion, bytes));
        if self.machine(node).chunks.len() == 1 {
            self.pass_piece(node, bytes);
        }
    }

    /// Storage reads and stores chunks a piece at a time, so a live write waits for one piece at most.
    fn pass_piece(&mut self, node: NodeId, left_bytes: u64) {
        let (now, bytes) = (self.now(), left_bytes.min(BATCH_BYTES));
        let done = self.machine(node).disk.pass(now, bytes);
        self.at(done, move |rig| {
            if left_bytes > bytes {
                return rig.pass_piece(node, left_bytes - bytes);
            }
            let (completion, bytes) = rig.machine(node).chunks.pop_front().expect("it has begun");
            rig.complete(node, done, completion, bytes);
            if let Some(&(_, bytes)) = rig.machine(node).chunks.front() {
                rig.pass_piece(node, bytes);
            }
        });
    }

    fn complete(&mut self, node: NodeId, done: Time, completion: Completion, bytes: u64) {
        self.at(done + DISK_LATENCY, move |rig| {
            match completion {
                Completion::Read { .. } => rig.read_bytes += bytes,
                Completion::Filled { .. } => rig.filled_bytes += bytes,
                _ => {}
            }
            rig.most_under_way_bytes =
                rig.most_under_way_bytes.max(rig.read_bytes - rig.filled_bytes);
            let event = DiskEvent::Completed(completion);
            rig.step_broker(node, Some(Event::Disk { slot: SLOT, event }));
        });
    }
}

/// Of the records in it.
fn size(message: &Message) -> u64 {
    let of_step = |step: &Step| match step {
        Step::Append { batches, .. } => batches.iter().map(Batch::size).sum(),
        _ => 0,
    };
    let bytes = match message {
        Message::Feed(Feed::Items { items, .. }) => items.iter().map(|it| of_step(&it.step)).sum(),
        Message::RangeReply(reply) => reply.chunk.as_ref().map_or(0, |chunk| chunk.size()),
        _ => 0,
    };
    bytes as u64
}
