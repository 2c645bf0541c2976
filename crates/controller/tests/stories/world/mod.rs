//! Simulates time and the network, and checks after every delivery that all brokers are sent the
//! same metadata log.

mod broker;
mod script;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hawser_controller::{Controller, Effect, Event, Settings, Store, Write};
use hawser_model::metadata::{self, Change, Replica};
use hawser_model::{Instant, NodeId, Nonce, Now, PartitionId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::admin::Reply;
use hawser_protocol::peer::control::{AskId, FromBroker, FromController};
use hawser_storage::Owner;
use hawser_storage::fs::MemoryFileSystem;
use rand::Rng;
use rand::rngs::StdRng;

use self::broker::{Broker, Data};
pub use self::script::*;

pub struct World {
    pub now: Instant,
    pub rng: StdRng,
    pub settings: Settings,
    pub controllers: BTreeMap<NodeId, Voter>,
    pub brokers: BTreeMap<NodeId, Broker>,
    /// Pairs of nodes for which messages from the first to the second are lost.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    pub paused: BTreeSet<NodeId>,
    pub loss: f64,
    pub sizes: BTreeMap<PartitionId, u64>,
    /// In bytes a second, of partitions that have a size.
    pub rates: BTreeMap<PartitionId, u64>,
    /// Those with a size that have a fragile writer.
    pub fragile: Vec<PartitionId>,
    /// Every change that any broker has been sent, by index.
    pub history: BTreeMap<u64, Arc<Change>>,
    pub writes: u64,
    pub answers: BTreeMap<AskId, Reply>,
    agenda: BTreeMap<(Instant, u64), (NodeId, Happening)>,
    /// When the last message between each pair arrives, so that they stay in order.
    opened_disks: BTreeMap<(NodeId, NodeId), Instant>,
    serial: u64,
    /// Some broker has been sent metadata, so the controllers are no longer told to found a cluster.
    pub is_founded: bool,
}

pub struct Voter {
    /// The controllers that its configuration lists.
    pub contacts: Vec<NodeId>,
    pub disk: MemoryFileSystem,
    pub sync_time: Duration,
    pub process: Option<Process>,
}

pub struct Process {
    pub controller: Controller,
    store: Store,
    boot: u64,
    alarm: Instant,
    last_sync_begins_at: Instant,
    disk_free_at: Instant,
}

enum Happening {
    Event(Event),
    Write { boot: u64, write: Write },
}

impl World {
    pub fn start(&mut self, id: NodeId) {
        let (now, boot) = (self.now, self.rng.random());
        if let Some(broker) = self.brokers.get_mut(&id) {
            return broker.start(now, Nonce::new(boot));
        }
        let voter = self.controllers.get_mut(&id).expect("the node exists");
        let owner = Owner { cluster: "stories".to_owned(), node: id };
        let (store, stored) = Store::open(Arc::new(voter.disk.clone()), &owner).unwrap();
        let settings = self.settings.clone();
        let contact = |&id| metadata::Controller::voter(id, peer_address(id));
        let contacts = voter.contacts.iter().map(contact).collect();
        let mut controller = Controller::new(id, contacts, settings, stored, boot, at(now));
        if !self.is_founded {
            controller.found();
        }
        voter.process = Some(Process {
            controller,
            store,
            boot,
            alarm: now,
            last_sync_begins_at: now,
            disk_free_at: now,
        });
    }

    /// Stops a node without anybody noticing, as a power cut would.
    pub fn unplug(&mut self, id: NodeId) {
        if let Some(broker) = self.brokers.get_mut(&id) {
            broker.disks.iter_mut().for_each(|disk| disk.closed_by = None);
            broker.run = None;
        }
        if let Some(voter) = self.controllers.get_mut(&id) {
            voter.process = None;
            voter.disk.power_loss(self.rng.random());
        }
    }

    pub fn kill(&mut self, id: NodeId) {
        self.unplug(id);
        for voter in self.controller_ids() {
            self.tell(voter, Event::PeerDown(id));
        }
    }

    pub fn tell(&mut self, controller: NodeId, event: Event) {
        self.schedule(self.now, controller, Happening::Event(event));
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.advance(end);
        }
    }

    /// Returns how long it took, or `None` if it did not happen within `limit`.
    pub fn wait_for(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) -> Option<Duration> {
        let start = self.now;
        while !done(self) {
            if self.now - start >= limit {
                return None;
            }
            self.run_for(Duration::from_millis(10));
        }
        Some(self.now - start)
    }

    fn advance(&mut self, end: Instant) {
        let alarms = (self.controllers.iter())
            .filter_map(|(&id, voter)| Some((voter.process.as_ref()?.alarm, id)));
        let beats =
            (self.brokers.values()).filter_map(|it| Some((it.run.as_ref()?.next_heartbeat, it.id)));
        let timer = alarms.chain(beats).filter(|(_, id)| !self.paused.contains(id)).min();
        let due = self.agenda.first_key_value().map_or(end, |((at, _), _)| *at);
        self.now = self.now.max(timer.map_or(end, |(at, _)| at).min(due).min(end));
        match (self.agenda.first_entry().filter(|it| it.key().0 <= self.now), timer) {
            (Some(entry), _) => {
                let (id, happening) = entry.remove();
                self.happen(id, happening);
            }
            (None, Some((at, id))) if at <= self.now && self.brokers.contains_key(&id) => {
                self.speak(id)
            }
            (None, Some((at, id))) if at <= self.now => self.step(id, None),
            _ => {}
        }
    }

    fn happen(&mut self, id: NodeId, happening: Happening) {
        if self.paused.contains(&id) {
            return self.schedule(self.now + Duration::from_millis(50), id, happening);
        }
        match happening {
            Happening::Event(Event::Message { from, message: Message::ToBroker(message) }) => {
                self.witness(&message);
                self.brokers.entry(id).and_modify(|broker| broker.receive(self.now, from, message));
            }
            Happening::Event(event) => self.step(id, Some(event)),
            Happening::Write { boot, write } => {
                let process = self.controllers.get_mut(&id).and_then(|it| it.process.as_mut());
                if let Some(process) = process.filter(|process| process.boot == boot) {
                    process.store.persist(write).unwrap();
                    let news = process.store.review_space().map(Event::StoreFull);
                    news.into_iter().for_each(|it| self.step(id, Some(it)));
                    self.writes += 1;
                    self.step(id, Some(Event::Persisted));
                }
            }
        }
    }

    fn witness(&mut self, message: &FromController) {
        self.is_founded |=
            matches!(message, FromController::Changes { .. } | FromController::Snapshot(_));
        match message {
            FromController::Answer { id, reply, .. } => {
                drop(self.answers.insert(*id, reply.clone()))
            }
            FromController::Changes { changes, .. } => {
                for change in changes {
                    let first = self.history.entry(change.position.index).or_insert(change.clone());
                    assert_eq!(first, change, "two changes were committed at one index");
                }
            }
            _ => {}
        }
    }

    fn step(&mut self, id: NodeId, event: Option<Event>) {
        let Some(process) = self.controllers.get_mut(&id).and_then(|it| it.process.as_mut()) else {
            return;
        };
        let mut effects = Vec::new();
        process.alarm = process.controller.step(at(self.now), event, &mut effects);
        assert!(process.alarm > self.now, "a controller asked to be called again at once");
        let mut encoded = None;
        for effect in effects {
            match effect {
                Effect::Send { to, message } => self.send(id, to, message),
                Effect::Persist(write) => self.write(id, write),
                Effect::Encode(image) => encoded = Some(Event::Encoded(image.encode())),
                Effect::Locate { .. } | Effect::Controllers(_) => {}
            }
        }
        if encoded.is_some() {
            self.step(id, encoded);
        }
    }

    fn write(&mut self, id: NodeId, write: Write) {
        let voter = self.controllers.get_mut(&id).expect("it is a controller");
        let process = voter.process.as_mut().expect("it is running");
        // As on a real node, all the writes that wait for the disk share its next fsync.
        if process.last_sync_begins_at <= self.now {
            process.last_sync_begins_at = process.disk_free_at.max(self.now);
            process.disk_free_at = process.last_sync_begins_at + voter.sync_time;
        }
        let (at, boot) = (process.disk_free_at, process.boot);
        self.schedule(at, id, Happening::Write { boot, write });
    }

    /// Returns the message that a broker would send now, and leaves it to the caller to deliver it.
    pub fn next_message(&mut self, id: NodeId) -> (Option<NodeId>, FromBroker) {
        let can_catch_up = |replica: &Replica| {
            self.brokers
                .get(&replica.node)
                .is_some_and(|it| it.run.is_some() && !it.lagging && !it.unreachable.contains(&id))
        };
        let data = Data {
            can_catch_up: &can_catch_up,
            sizes: &self.sizes,
            rates: &self.rates,
            fragile: &self.fragile,
        };
        let words = self.brokers[&id].speak(self.now, &data);
        self.brokers.entry(id).and_modify(|broker| broker.has_spoken(self.now));
        words
    }

    fn speak(&mut self, id: NodeId) {
        let (to, message) = self.next_message(id);
        for controller in to.map_or(self.controller_ids(), |active| vec![active]) {
            self.send(id, controller, Message::ToController(message.clone()));
        }
    }

    fn send(&mut self, from: NodeId, to: NodeId, message: Message) {
        if self.cuts.contains(&(from, to)) || self.rng.random_bool(self.loss) {
            return;
        }
        let delay = Duration::from_micros(self.rng.random_range(100..2000));
        let opened = self.opened_disks.entry((from, to)).or_default();
        *opened = (self.now + delay).max(*opened);
        // On a lossy network, some are stragglers from a connection that has broken.
        let is_straggler = self.rng.random_bool(self.loss);
        let at = if is_straggler { *opened + 1000 * delay } else { *opened };
        self.schedule(at, to, Happening::Event(Event::Message { from, message }));
    }

    fn schedule(&mut self, at: Instant, id: NodeId, happening: Happening) {
        self.serial += 1;
        self.agenda.insert((at, self.serial), (id, happening));
    }
}

fn at(instant: Instant) -> Now {
    Now { instant, wall: hawser_model::Timestamp::default() + (instant - Instant::default()) }
}
