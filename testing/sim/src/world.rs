//! Stands in for everything around the state machines: processes, clocks, wires and disks.
//!
//! # Invariant
//!
//! All that happens is an action on the one agenda, and all chance comes from the one pair of dice.
//! So a seed decides everything.
//!
//! # Layers
//!
//! Each module calls only those before it: `meter`, `watcher`, `device`, `process`, the wires (`network`,
//! `connection`), `node`, `drive`, `object_store`, and the two roles (`broker`, `controller`). The three
//! calls that go the other way are in this file: to start a process, to step it, and to give a client its reply.

pub mod audit;
mod broker;
mod calls;
mod connection;
mod controller;
mod device;
mod drive;
mod in_doubt;
mod lookups;
mod meter;
mod network;
mod node;
mod object_store;
mod port;
mod process;
mod questions;
mod recovery;
pub mod story;
mod tampering;
mod watcher;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, NodeId};
use rustc_hash::FxHasher;
use tracing::info;

pub use self::connection::{CallId, ClientId, Reply};
pub use self::device::{Bay, Drive, Pace};
pub use self::meter::{Count, Meter};
pub use self::network::{LinkPace, ObstacleId, Packet, Weather};
pub use self::object_store::{Mishap, ObjectStore};
pub(crate) use self::port::Keys;
pub use self::port::{Client, Port};
pub use self::process::Death;
pub use self::tampering::Backup;
use crate::agenda::{Agenda, Time, micros, millis, seconds};
use crate::checks::Checks;
use crate::coverage::Coverage;
use crate::dice::Dice;
use crate::log;
use crate::setup::Setup;

/// A run that takes more steps than this fails, so that a loop or a leak cannot hang a campaign.
/// Each action is a step, and so is each operation on a broker's files. The median seed takes
/// 100,000, and one in a thousand takes a million.
const MOST_STEPS: u64 = 20_000_000;

/// How long a story waits for anything before it fails.
pub(crate) const PATIENCE: Duration = seconds(90);

type Action = Box<dyn FnOnce(&mut Sim)>;

/// A cluster, its clients, and the checks that watch both.
pub struct Sim {
    pub dice: Dice,
    pub checks: Checks,
    pub meter: Meter,
    pub weather: Weather,
    pub object_store: ObjectStore,
    pub(crate) setup: Setup,
    pub(crate) clients: port::Clients,
    agenda: Agenda<Action>,
    nodes: BTreeMap<NodeId, process::Node>,
    network: network::Network,
    connections: connection::Connections,
    answers: questions::Answers,
    trace: FxHasher,
    steps: u64,
}

impl Sim {
    /// Starts every node. No time has passed yet.
    pub fn new(setup: Setup, mut dice: Dice) -> Self {
        let nodes =
            setup.nodes().map(|id| (id, process::Node::new(id, &setup, &mut dice))).collect();
        let mut sim = Self {
            dice,
            checks: Checks::new(setup.clone()),
            meter: Meter::default(),
            weather: Weather::CALM,
            object_store: ObjectStore::default(),
            setup,
            clients: port::Clients::default(),
            agenda: Agenda::default(),
            nodes,
            network: network::Network::default(),
            connections: connection::Connections::default(),
            answers: questions::Answers::default(),
            trace: FxHasher::default(),
            steps: 0,
        };
        for node in sim.setup.nodes() {
            sim.start(node);
        }
        sim
    }

    /// Does nothing if the node is running.
    pub fn start(&mut self, id: NodeId) {
        if self.is_running(id) {
            return;
        }
        info!("start node {id}");
        let process = process::Process {
            broker: None,
            controller: None,
            lost_its_store: false,
            located: self.setup.listed().into_iter().collect(),
            clock_origin: Instant::new(self.dice.size(1..=1 << 40)),
            suspended_at: None,
            time_suspended: Default::default(),
            next_step: None,
            backlog: None,
            doom: None,
            epilogues: Vec::new(),
        };
        let node = self.node(id);
        (node.process, node.life, node.powered) = (Some(process), node.life + 1, true);
        let (is_broker, is_controller) = (!node.drives.is_empty(), node.store.is_some());
        if is_broker {
            self.start_broker(id);
        }
        if is_controller && self.setup.relisted.as_ref().is_none_or(|it| it.contains(&id)) {
            self.start_controller(id);
        }
    }

    pub fn now(&self) -> Time {
        self.agenda.now()
    }

    /// The latest metadata that any controller has made known.
    pub fn cluster(&self) -> &Cluster {
        self.checks.cluster()
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.setup.nodes()
    }

    pub fn coverage(&mut self) -> &mut Coverage {
        &mut self.checks.coverage
    }

    /// A hash of every byte that has crossed a wire, and of when it did.
    pub fn trace(&self) -> u64 {
        self.trace.finish()
    }

    pub fn after(&mut self, delay: Duration, action: impl FnOnce(&mut Self) + 'static) {
        self.agenda.schedule(self.now() + delay, Box::new(action));
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_at_most(duration, |_| false);
    }

    #[track_caller]
    pub fn run_until(&mut self, done: impl FnMut(&Self) -> bool) {
        assert!(self.run_at_most(PATIENCE, done), "what the story waits for did not happen");
    }

    /// Asks after every action whether to stop. False if the time ran out first.
    pub fn run_at_most(&mut self, duration: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let limit = self.now() + duration;
        while !done(self) {
            let action = self.agenda.next(limit);
            self.checks.time.advance(self.agenda.now());
            log::set_scene(self.now(), None);
            let Some(action) = action else { return done(self) };
            action(self);
            log::set_scene(self.now(), None);
            self.count_steps(1);
        }
        true
    }

    fn step(&mut self, id: NodeId) {
        log::set_scene(self.now(), Some(id));
        self.process(id).next_step = None;
        let now = self.clocks(id);
        let deadlines = [self.step_broker(id, now), self.step_controller(id, now)];
        if let Some(deadline) = deadlines.into_iter().flatten().min() {
            let lateness = self.dice.time(micros(50)..millis(1));
            self.step_within(id, (deadline - now.instant).min(seconds(3600)) + lateness);
        }
    }

    fn give_reply(&mut self, id: ClientId, reply: Reply) {
        self.take_turn(id, |client, port| client.receive(port, reply));
    }

    fn count_steps(&mut self, steps: u64) {
        self.steps += steps;
        assert!(self.steps <= MOST_STEPS, "the run has taken {MOST_STEPS} steps: look for a loop");
    }

    fn add_to_trace(&mut self, bytes: &[u8]) {
        (self.now(), bytes).hash(&mut self.trace);
    }
}
