//! A machine, and the process that runs on it.
//!
//! # Invariant
//!
//! What a process has scheduled dies with it, and waits while it is paused. Only disks outlive it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_broker::admission::Admission;
use hawser_broker::{Broker, ConnectionId, DiskSlot, Event};
use hawser_controller::{Controller, Store, Write};
use hawser_model::{DiskId, Instant, NodeId, Now, Set, Timestamp};

use super::device::{Bay, Drive, OpenDisk};
use super::{Action, Sim};
use crate::agenda::{FIRST_WALL_MILLIS, Time, micros};
use crate::checks::RIGHT_CLOCK_ERROR_MILLIS;
use crate::dice::Dice;
use crate::log;
use crate::setup::Setup;

pub struct Node {
    pub drives: Vec<Drive>,
    /// Only on a controller.
    pub store: Option<Drive>,
    /// Its controller has had some of the metadata, at some time.
    pub has_joined: bool,
    pub process: Option<Process>,
    /// Counts the processes that have run here.
    pub life: u64,
    /// A machine without power does not even refuse connections.
    pub powered: bool,
    pub wall_skew_millis: i64,
}

pub struct Process {
    pub broker: Option<BrokerRole>,
    pub controller: Option<ControllerRole>,
    /// Its controller has given up, and only a restart brings it back.
    pub lost_its_store: bool,
    /// The nodes whose address it knows.
    pub located: Set<NodeId>,
    /// What its monotonic clock showed when the simulation began.
    pub clock_origin: Instant,
    /// Its monotonic clock has stood still since then, and for that long before.
    pub suspended_at: Option<Time>,
    pub time_suspended: Duration,
    pub next_step: Option<Time>,
    /// While it is paused, what has come due.
    pub backlog: Option<Vec<Action>>,
    /// How it will die once one of its disks has done its last operation.
    pub doom: Option<Death>,
    pub epilogues: Vec<Action>,
}

pub struct BrokerRole {
    pub admission: Admission<ConnectionId>,
    pub machine: Broker,
    pub tiering: hawser_tiering::Tiering,
    pub inbox: Vec<Event>,
    /// Clients are let in.
    pub ready: bool,
    pub exited: bool,
    /// A story's operator has chosen a refused history over the one that this process follows.
    pub is_given_up: bool,
    pub disks: BTreeMap<DiskSlot, OpenDisk>,
    /// The drives that are open or being opened.
    pub claimed: Vec<Bay>,
    pub openings: u32,
}

pub struct ControllerRole {
    pub machine: Controller,
    pub inbox: Vec<hawser_controller::Event>,
    pub store: Store,
    pub unwritten: VecDeque<Write>,
    pub writing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Death {
    /// The page cache survives, and peers find their connections reset.
    Crash,
    /// Unsynced writes are lost or torn, and peers hear nothing.
    PowerLoss,
    /// Power loss on every machine at once.
    Blackout,
}

impl Node {
    pub fn new(id: NodeId, setup: &Setup, dice: &mut Dice) -> Self {
        let disks =
            if setup.brokers().any(|broker| broker == id) { setup.disks_per_broker } else { 0 };
        Self {
            drives: (0..disks).map(|_| Drive::new()).collect(),
            store: setup
                .controllers()
                .chain(setup.spares())
                .any(|controller| controller == id)
                .then(Drive::new),
            has_joined: false,
            process: None,
            life: 0,
            powered: true,
            wall_skew_millis: dice.number(-RIGHT_CLOCK_ERROR_MILLIS..=RIGHT_CLOCK_ERROR_MILLIS),
        }
    }

    pub fn all_drives(&self) -> impl Iterator<Item = &Drive> {
        self.drives.iter().chain(&self.store)
    }
}

impl Sim {
    pub fn is_running(&self, node: NodeId) -> bool {
        self.nodes[&node].process.is_some()
    }

    pub(super) fn is_awake(&self, node: NodeId) -> bool {
        self.nodes[&node].process.as_ref().is_some_and(|it| it.backlog.is_none())
    }

    /// How many processes have run on this node.
    pub fn life_of(&self, node: NodeId) -> u64 {
        self.nodes[&node].life
    }

    pub(super) fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("a known node")
    }

    pub(super) fn process(&mut self, id: NodeId) -> &mut Process {
        self.node(id).process.as_mut().expect("the node is running")
    }

    pub(crate) fn clocks(&self, id: NodeId) -> Now {
        let node = &self.nodes[&id];
        let instant = node.process.as_ref().map_or(Instant::default() + self.now(), |it| {
            it.clock_origin + (it.suspended_at.unwrap_or(self.now()) - it.time_suspended)
        });
        let wall = Timestamp::new(self.true_wall_time().get() + node.wall_skew_millis);
        Now { instant, wall }
    }

    pub fn true_wall_time(&self) -> Timestamp {
        Timestamp::new(FIRST_WALL_MILLIS + self.now().as_millis() as i64)
    }

    pub fn drive(&mut self, bay: Bay) -> &mut Drive {
        match bay {
            Bay::Data(node, index) => &mut self.node(node).drives[index],
            Bay::Store(node) => self.node(node).store.as_mut().expect("a controller"),
        }
    }

    pub fn bays(&self, node: NodeId) -> impl Iterator<Item = Bay> + use<> {
        let machine = &self.nodes[&node];
        let data = (0..machine.drives.len()).map(move |index| Bay::Data(node, index));
        data.chain(machine.store.is_some().then_some(Bay::Store(node)))
    }

    /// The disk in one of a broker's bays, unless that has been wiped since it was last opened.
    pub fn disk_in(&self, bay: Bay) -> Option<DiskId> {
        let Bay::Data(node, index) = bay else { return None };
        self.nodes[&node].drives[index].id
    }

    /// Where a disk is, unless it has been wiped.
    pub fn bay_of(&self, node: NodeId, disk: DiskId) -> Option<Bay> {
        let index = self.nodes[&node].drives.iter().position(|drive| drive.id == Some(disk))?;
        Some(Bay::Data(node, index))
    }

    pub fn is_ready(&self, node: NodeId) -> bool {
        self.broker_if_running(node).is_some_and(|role| role.ready && !role.exited)
    }

    pub fn running_broker(&self, node: NodeId) -> &hawser_broker::Broker {
        &self.broker_if_running(node).expect("it runs").machine
    }

    pub(super) fn broker(&mut self, node: NodeId) -> &mut BrokerRole {
        self.process(node).broker.as_mut().expect("the node is a broker")
    }

    pub(super) fn broker_if_running(&self, node: NodeId) -> Option<&BrokerRole> {
        self.nodes.get(&node)?.process.as_ref()?.broker.as_ref()
    }

    pub fn tell_broker(&mut self, node: NodeId, event: Event) {
        if let Some(role) = self.process(node).broker.as_mut().filter(|role| !role.exited) {
            role.inbox.push(event);
            self.wake(node);
        }
    }

    pub(super) fn tell_controller(&mut self, node: NodeId, event: hawser_controller::Event) {
        if let Some(role) = &mut self.process(node).controller {
            role.inbox.push(event);
            self.wake(node);
        }
    }

    /// Schedules something to be done to the running process, whether or not it is paused.
    pub(super) fn in_life(
        &mut self,
        id: NodeId,
        delay: Duration,
        action: impl FnOnce(&mut Self) + 'static,
    ) {
        let life = self.node(id).life;
        self.after(delay, move |sim| {
            if sim.node(id).life == life && sim.is_running(id) {
                action(sim);
            }
        });
    }

    /// Schedules something for the running process to do.
    pub(super) fn in_process(
        &mut self,
        id: NodeId,
        delay: Duration,
        action: impl FnOnce(&mut Self) + 'static,
    ) {
        let life = self.node(id).life;
        self.after(delay, move |sim| sim.run_in_process(id, life, action));
    }

    pub(super) fn run_in_process(
        &mut self,
        id: NodeId,
        life: u64,
        action: impl FnOnce(&mut Self) + 'static,
    ) {
        let node = self.node(id);
        let Some(process) = node.process.as_mut().filter(|_| node.life == life) else { return };
        if let Some(backlog) = &mut process.backlog {
            return backlog.push(Box::new(action));
        }
        log::set_scene(self.now(), Some(id));
        action(self);
    }

    /// Steps the node soon. Whatever else arrives meanwhile is taken in the same step.
    pub(super) fn wake(&mut self, id: NodeId) {
        let delay = self.dice.time(micros(8)..micros(250));
        self.step_within(id, delay);
    }

    pub(super) fn step_within(&mut self, id: NodeId, delay: Duration) {
        let at = self.now() + delay;
        let process = self.process(id);
        if process.next_step.is_none_or(|next| at < next) {
            process.next_step = Some(at);
            self.in_process(id, delay, move |sim| {
                if sim.process(id).next_step == Some(at) {
                    sim.step(id);
                }
            });
        }
    }
}
