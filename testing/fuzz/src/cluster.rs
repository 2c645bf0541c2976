//! Real brokers, a controller and storage in one thread, joined by a queue. Nothing here fails unless a test
//! says so, and only steps that are counted take time. The simulator would not do, because its checks know
//! only its own clients.

use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use hawser_access::{Rights, User};
use hawser_broker::{Broker, Config, ConnectionId, DiskEvent, DiskSlot, Effect, Event};
use hawser_broker::{ProducerIdKey, RecoveredDisk, RequestId, Security, Settings};
use hawser_controller::{Controller, Store};
use hawser_model::metadata::{self, Address};
use hawser_model::{DiskId, Instant, NodeId, Nonce, Now, Timestamp};
use hawser_protocol::kafka::{Header, Request, Response};
use hawser_protocol::peer::{Message, admin};
use hawser_storage::fs::MemoryFileSystem;
use hawser_storage::{Disk, Options, Owner, WorkQueue};

use crate::requests::NAME;

pub const CONTROLLER: NodeId = NodeId::new(1001);
/// The broker that clients talk to, unless it is frozen.
const FIRST: NodeId = NodeId::new(1);
const DISKS_PER_BROKER: u32 = 2;
const TICK: Duration = Duration::from_millis(100);
/// The time of a step that is counted, for each allocation. Twice what the costliest steps were seen to take.
const TIME_PER_ALLOCATION: Duration = Duration::from_nanos(500);
/// A cluster that is still busy after so many steps within one tick is in a loop.
const MAX_STEPS_PER_TICK: usize = 10_000;
const MAX_TICKS_TO_START: usize = 100;
/// Large topics would only make the fuzzer slow.
const MAX_REPLICAS: usize = 32;

pub struct Cluster {
    now: Now,
    controller: Controller,
    for_controller: Vec<hawser_controller::Event>,
    brokers: BTreeMap<NodeId, Machine>,
    in_transit: VecDeque<(NodeId, NodeId, Message)>,
    requests: Vec<Option<Header>>,
    pub responses: Vec<Response>,
    pub replies: Vec<admin::Reply>,
    /// The most allocations in one step of a broker or the controller, and the most bytes that one added
    /// at its peak. They are counted only if this is set, since that spoils the fuzzer's own count.
    pub largest_step: Option<(u64, u64)>,
    /// A node takes no step before this time, because its last one was long.
    busy_until: BTreeMap<NodeId, Instant>,
    /// Whether the controller has ever had a broker as down, since the cluster started.
    pub has_fenced: bool,
    /// Messages from these nodes to the first broker are lost.
    pub unheard: Vec<NodeId>,
    connection: ConnectionId,
}

struct Machine {
    broker: Broker,
    disks: Vec<Disk>,
    inbox: Vec<Event>,
    is_ready: bool,
    /// Its own clocks, which stand still while it is frozen.
    now: Now,
    is_frozen: bool,
}

impl Cluster {
    /// Has one topic, whose one partition has a replica on each broker but the last of several.
    pub fn start(brokers: u32) -> Self {
        Self::with_room(brokers, MAX_REPLICAS)
    }

    pub fn with_room(brokers: u32, max_replicas: usize) -> Self {
        Self::with(brokers, max_replicas, |_| {})
    }

    pub fn with(brokers: u32, max_replicas: usize, adjust: fn(&mut Settings)) -> Self {
        let now = Now { instant: Instant::default(), wall: Timestamp::new(1_800_000_000_000) };
        let settings = hawser_controller::Settings {
            default_replication_factor: (brokers as u16 - 1).max(1),
            max_replicas,
            ..Default::default()
        };
        let store = Store::open(Arc::new(MemoryFileSystem::new()), &owner(CONTROLLER));
        let stored = store.expect("an empty store opens").1;
        let voters = vec![metadata::Controller::voter(CONTROLLER, address(CONTROLLER))];
        let mut cluster = Self {
            now,
            controller: Controller::new(CONTROLLER, voters, settings, stored, 0, now),
            for_controller: vec![hawser_controller::Event::Found],
            brokers: (1..=brokers)
                .map(NodeId::new)
                .map(|id| (id, Machine::new(id, now, adjust)))
                .collect(),
            in_transit: VecDeque::new(),
            requests: Vec::new(),
            responses: Vec::new(),
            replies: Vec::new(),
            largest_step: None,
            busy_until: BTreeMap::new(),
            has_fenced: false,
            unheard: Vec::new(),
            connection: ConnectionId(0),
        };
        for tick in 0.. {
            assert!(tick < MAX_TICKS_TO_START, "the cluster does not start");
            cluster.run_for(TICK);
            if cluster.brokers.values().all(|machine| machine.is_ready) {
                break;
            }
        }
        cluster.has_fenced = false;
        let layout = admin::Layout::Counts { partitions: None, replicas: None };
        let topic = admin::NewTopic { name: NAME.to_owned(), layout, settings: BTreeMap::new() };
        cluster.ask(admin::Request::CreateTopics { topics: vec![topic], validate_only: false });
        assert!(cluster.controller.cluster().topic_named(NAME).is_some(), "{:?}", cluster.replies);
        cluster.connect(User::anonymous());
        cluster
    }

    /// Later requests come on this user's new connection.
    pub fn connect(&mut self, user: User) {
        self.connection.0 += 1;
        let (connection, client) = (self.connection, Ipv4Addr::LOCALHOST.into());
        self.tell([Event::Connected { connection, client, user, listener: Default::default() }]);
    }

    /// Stops the first broker and all its clocks, as when a virtual machine is paused. Messages wait for it.
    #[cfg(test)]
    pub fn freeze_during(&mut self, act: impl FnOnce(&mut Self)) {
        self.brokers.get_mut(&FIRST).expect("there is a broker").is_frozen = true;
        act(self);
        self.brokers.get_mut(&FIRST).expect("there is a broker").is_frozen = false;
    }

    pub fn request(&mut self, request: Request) {
        self.request_together([request]);
    }

    /// The requests reach the broker in the same step.
    pub fn request_together(&mut self, requests: impl IntoIterator<Item = Request>) {
        let events = Vec::from_iter(requests.into_iter().map(|request| {
            let id = RequestId { connection: self.connection, serial: self.requests.len() as u64 };
            self.requests.push(Some(request.header.clone()));
            Event::Request { id, request }
        }));
        self.tell(events);
    }

    /// Runs until every request is answered, or for as long as a group's member may stay silent.
    #[cfg(test)]
    pub fn await_answers(&mut self) {
        for _ in 0..300 {
            if self.requests.iter().any(Option::is_some) || !self.busy_until.is_empty() {
                self.run_for(TICK);
            }
        }
    }

    #[cfg(test)]
    pub fn stall_controller(&mut self, time: Duration) {
        self.busy_until.insert(CONTROLLER, self.now.instant + time);
    }

    pub fn ask(&mut self, request: admin::Request) {
        let id = self.now.wall.get() as u64;
        self.tell([Event::Ask {
            id,
            rights: Rights::UNLIMITED,
            author: None,
            request,
            seen: None,
        }]);
    }

    fn tell(&mut self, events: impl IntoIterator<Item = Event>) {
        let first = self.brokers.values_mut().find(|it| !it.is_frozen);
        first.expect("there is a broker").inbox.extend(events);
        self.run_for(2 * TICK);
    }

    /// Gives periodic tasks, timeouts and retention a chance to act on what the requests left.
    pub fn finish(&mut self) {
        const MONTH: Duration = Duration::from_secs(30 * 24 * 3600);
        self.run_for(15 * TICK);
        self.pass(MONTH);
        self.run_for(15 * TICK);
        self.controller.overview();
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now.instant + duration;
        while self.now.instant < end {
            assert!((0..MAX_STEPS_PER_TICK).any(|_| !self.step()), "the cluster never rests");
            self.pass(TICK);
        }
    }

    fn pass(&mut self, time: Duration) {
        let running = self.brokers.values_mut().filter(|it| !it.is_frozen);
        for now in running.map(|it| &mut it.now).chain([&mut self.now]) {
            *now = Now { instant: now.instant + time, wall: now.wall + time };
        }
        self.busy_until.retain(|_, until| *until > self.now.instant);
    }

    /// Steps every node once. False if that left nothing to do.
    fn step(&mut self) -> bool {
        if self.is_free(CONTROLLER) {
            self.step_controller();
        }
        for id in Vec::from_iter(self.brokers.keys().copied().filter(|&id| self.is_free(id))) {
            self.step_broker(id);
        }
        for (from, to, message) in self.in_transit.drain(..) {
            if to == FIRST && self.unheard.contains(&from) {
                continue;
            }
            if to == CONTROLLER {
                self.for_controller.push(hawser_controller::Event::Message { from, message });
            } else if let Some(machine) = self.brokers.get_mut(&to) {
                machine.inbox.push(Event::Message { from, message });
            }
        }
        (self.is_free(CONTROLLER) && !self.for_controller.is_empty())
            || self.brokers.iter().any(|(&id, it)| self.is_free(id) && !it.inbox.is_empty())
    }

    fn is_free(&self, node: NodeId) -> bool {
        !self.busy_until.contains_key(&node)
            && !self.brokers.get(&node).is_some_and(|it| it.is_frozen)
    }

    /// Runs a node's step. If it is counted, the node is then busy for as many ticks as it would take.
    fn count(&mut self, node: NodeId, step: impl FnOnce(&mut Self)) {
        let Some((allocations, bytes)) = self.largest_step else { return step(self) };
        let work = allocation_counter::measure(|| step(self));
        self.largest_step = Some((work.count_total.max(allocations), work.bytes_max.max(bytes)));
        let took = TIME_PER_ALLOCATION * work.count_total as u32;
        if took >= TICK {
            self.busy_until.insert(node, self.now.instant + took);
        }
    }

    fn step_controller(&mut self) {
        use hawser_controller::{Effect, Event};
        let mut effects = Vec::new();
        self.count(CONTROLLER, |it| {
            it.controller.step(it.now, it.for_controller.drain(..), &mut effects);
        });
        self.has_fenced |= self.controller.cluster().brokers().any(|it| !it.is_up());
        for effect in effects {
            match effect {
                Effect::Send { to, message } => {
                    self.in_transit.push_back((CONTROLLER, to, message))
                }
                Effect::Persist(_) => self.for_controller.push(Event::Persisted),
                _ => {}
            }
        }
    }

    fn step_broker(&mut self, node: NodeId) {
        let mut effects = Vec::new();
        self.count(node, |it| {
            let machine = it.brokers.get_mut(&node).expect("a broker");
            machine.broker.step(machine.now, machine.inbox.drain(..), &mut effects);
        });
        let machine = self.brokers.get_mut(&node).expect("a broker");
        for effect in effects {
            match effect {
                Effect::Send { to, message } => self.in_transit.push_back((node, to, message)),
                Effect::Disk { slot, command } => machine.disks[slot.0 as usize].submit(command),
                Effect::Probe { id, .. } => {
                    machine.inbox.push(hawser_broker::Event::Probed { id, at: Some(machine.now) })
                }
                Effect::Ready => machine.is_ready = true,
                Effect::Answer { reply, .. } => self.replies.extend(reply),
                Effect::Respond { id, response } => {
                    let header = self.requests[id.serial as usize].take();
                    let header = header.expect("a request is answered once");
                    let encoded = response.encode(&header, &mut BytesMut::new());
                    encoded.expect("a response fits its request's version");
                    self.responses.push(response);
                }
                _ => {}
            }
        }
        machine.run_disks();
    }
}

impl Machine {
    fn new(id: NodeId, now: Now, adjust: fn(&mut Settings)) -> Self {
        let mut settings = Settings::default();
        settings.coordinator.partitions = 1;
        settings.coordinator.initial_rebalance_delay = TICK;
        adjust(&mut settings);
        let (mut disks, mut inbox) = (Vec::new(), Vec::new());
        for slot in 0..DISKS_PER_BROKER {
            let (files, disk_id) = (Arc::new(MemoryFileSystem::new()), DiskId::new(slot.into()));
            let (disk, recovered) = Disk::open(files, &owner(id), disk_id, Options::tiny(), now)
                .expect("an empty disk opens");
            let found = RecoveredDisk::new(recovered, &settings).expect("it holds nothing");
            let events = [
                DiskEvent::Opening {
                    path: format!("/{slot}"),
                    disk_session: Nonce::new(1),
                    is_configured: true,
                },
                DiskEvent::Opened(Box::new(found)),
            ];
            inbox.extend(events.map(|event| Event::Disk { slot: DiskSlot(slot), event }));
            disks.push(disk);
        }
        let config = Config {
            cluster: owner(id).cluster,
            id,
            boot: Nonce::new(id.get().into()),
            producer_id_key: ProducerIdKey([0; 16]),
            rack: None,
            kafka: address(id),
            peer: address(id),
            listeners: Default::default(),
            controllers: vec![CONTROLLER],
            security: Security { authenticates: true, sasl: true, ..Security::default() },
            settings,
        };
        Self {
            broker: Broker::new(config, now),
            disks,
            inbox,
            is_ready: false,
            now,
            is_frozen: false,
        }
    }

    fn run_disks(&mut self) {
        for (slot, disk) in (0..).map(DiskSlot).zip(&self.disks) {
            let mut completions = Vec::new();
            for queue in WorkQueue::ALL {
                disk.work(queue, self.now, &mut completions);
            }
            let events = completions.into_iter().map(DiskEvent::Completed);
            self.inbox.extend(events.map(|event| Event::Disk { slot, event }));
        }
    }
}

fn owner(node: NodeId) -> Owner {
    Owner { cluster: "fuzzed".to_owned(), node }
}

pub fn address(id: NodeId) -> Address {
    Address { host: format!("node-{id}"), port: 9092 }
}
