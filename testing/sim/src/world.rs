//! Stands in for everything around the state machines: processes, clocks, wires and disks.
//!
//! # Invariant
//!
//! All that happens is an action on the one agenda, and all chance comes from the one pair of dice.
//! So a seed decides everything.

mod broker;
mod connection;
mod controller;
mod drive;
mod network;
mod node;
mod questions;
mod tampering;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use hawser_model::NodeId;
use hawser_model::metadata::Cluster;
use rustc_hash::FxHasher;

pub use self::connection::{CallId, Reply};
pub use self::drive::{Bay, Drive, Pace};
pub use self::network::{ObstacleId, Packet, Weather};
pub use self::node::{Death, FIRST_WALL_MILLIS, owner};
pub use self::tampering::Backup;
use crate::agenda::{Agenda, Time};
use crate::checks::Checks;
use crate::clients::Clients;
use crate::coverage::Coverage;
use crate::dice::Dice;
use crate::log;
use crate::setup::Setup;

/// A run that takes more steps than this fails, so that a loop or a leak cannot hang a campaign.
/// Each action is a step, and so is each operation on a broker's files. The median seed takes
/// 100,000, and one in a thousand takes a million.
const MOST_STEPS: u64 = 20_000_000;

type Action = Box<dyn FnOnce(&mut Sim)>;

/// A cluster, its clients, and the checks that watch both.
pub struct Sim {
    pub dice: Dice,
    pub checks: Checks,
    pub weather: Weather,
    pub(crate) setup: Setup,
    pub(crate) clients: Clients,
    agenda: Agenda<Action>,
    nodes: BTreeMap<NodeId, node::Node>,
    network: network::Network,
    connections: connection::Connections,
    answers: questions::Answers,
    trace: FxHasher,
    steps: u64,
}

impl Sim {
    /// Starts every node. No time has passed yet.
    pub fn new(setup: Setup, mut dice: Dice) -> Self {
        let nodes = setup.nodes().map(|id| (id, node::Node::new(id, &setup, &mut dice))).collect();
        let mut sim = Self {
            dice,
            checks: Checks::new(setup.clone()),
            weather: Weather::CALM,
            setup,
            clients: Clients::default(),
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

    fn count_steps(&mut self, steps: u64) {
        self.steps += steps;
        assert!(self.steps <= MOST_STEPS, "the run has taken {MOST_STEPS} steps: look for a loop");
    }

    fn add_to_trace(&mut self, bytes: &[u8]) {
        (self.now(), bytes).hash(&mut self.trace);
    }
}
