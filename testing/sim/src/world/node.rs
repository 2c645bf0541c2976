//! A machine, and the process that runs on it.
//!
//! # Invariant
//!
//! What a process has scheduled dies with it, and waits while it is paused. Only disks outlive it.

use std::time::Duration;

use hawser_model::{Instant, NodeId, Now, Set, Timestamp};
use hawser_storage::Owner;
use tracing::info;

use super::broker::BrokerRole;
use super::controller::ControllerRole;
use super::{Action, Bay, Drive, Sim};
use crate::agenda::{Time, micros, millis, seconds};
use crate::checks::RIGHT_CLOCK_ERROR_MILLIS;
use crate::dice::Dice;
use crate::log;
use crate::setup::{CLUSTER_NAME, Setup};

pub const FIRST_WALL_MILLIS: i64 = 1_800_000_000_000;
/// How long a process that is asked to stop has, before it is killed.
const STOP_GRACE: Duration = seconds(20);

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
    wall_skew_millis: i64,
}

pub struct Process {
    pub broker: Option<BrokerRole>,
    pub controller: Option<ControllerRole>,
    /// Its controller has given up, and only a restart brings it back.
    pub lost_its_store: bool,
    /// The nodes whose address it knows.
    pub located: Set<NodeId>,
    /// What its monotonic clock showed when the simulation began.
    clock_origin: Instant,
    next_step: Option<Time>,
    /// While it is paused, what has come due.
    backlog: Option<Vec<Action>>,
    /// How it will die once one of its disks has done its last operation.
    doom: Option<Death>,
    epilogues: Vec<Action>,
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

    fn all_drives(&self) -> impl Iterator<Item = &Drive> {
        self.drives.iter().chain(&self.store)
    }
}

pub fn owner(node: NodeId) -> Owner {
    Owner { cluster: CLUSTER_NAME.to_owned(), node }
}

impl Sim {
    pub fn is_running(&self, node: NodeId) -> bool {
        self.nodes[&node].process.is_some()
    }

    /// Does nothing if the node is running.
    pub fn start(&mut self, id: NodeId) {
        if self.is_running(id) {
            return;
        }
        info!("start node {id}");
        let process = Process {
            broker: None,
            controller: None,
            lost_its_store: false,
            located: self.setup.controllers().collect(),
            clock_origin: Instant::new(self.dice.size(1..=1 << 40)),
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
        if is_controller {
            self.start_controller(id);
        }
    }

    pub fn kill(&mut self, id: NodeId, death: Death) {
        match death {
            Death::Crash => self.end_process(id),
            Death::PowerLoss => self.cut_power(id),
            Death::Blackout => self.setup.nodes().for_each(|id| self.cut_power(id)),
        }
    }

    /// Kills a node in the middle of its disk's work, after so many more operations.
    pub fn doom(&mut self, bay: Bay, operations: u64, death: Death) {
        let Some(process) = &mut self.node(bay.node()).process else { return };
        process.doom = Some(death);
        self.drive(bay).files.die_after(operations);
        self.in_life(bay.node(), seconds(1), move |sim| sim.kill(bay.node(), death));
    }

    /// As SIGTERM does.
    pub fn stop(&mut self, id: NodeId) {
        info!("stop node {id}");
        self.in_life(id, STOP_GRACE, move |sim| {
            sim.coverage().count("node: killed while stopping");
            sim.end_process(id);
        });
        self.in_process(id, Duration::ZERO, move |sim| {
            if sim.process(id).broker.is_some() {
                sim.tell_broker(id, hawser_broker::Event::Stop);
            } else {
                sim.finish_stopping(id);
            }
        });
    }

    /// Does something once the process that is running now, if any, has ended.
    pub fn once_down(&mut self, id: NodeId, action: impl FnOnce(&mut Self) + 'static) {
        match &mut self.node(id).process {
            Some(process) => process.epilogues.push(Box::new(action)),
            None => self.after(Duration::ZERO, action),
        }
    }

    pub fn pause(&mut self, id: NodeId) {
        if let Some(process) = &mut self.node(id).process {
            info!("pause node {id}");
            process.backlog.get_or_insert_default();
        }
    }

    pub fn resume(&mut self, id: NodeId) {
        let process = self.node(id).process.as_mut();
        let Some(backlog) = process.and_then(|process| process.backlog.take()) else { return };
        info!("resume node {id}");
        // Its timers may well fire before it has read what is waiting.
        if self.dice.chance(0.5) {
            self.step(id);
        }
        let life = self.node(id).life;
        for action in backlog {
            self.run_in_process(id, life, action);
        }
    }

    /// Sets a machine's wall clock this far from the true time.
    pub fn skew_clock(&mut self, id: NodeId, millis: i64) {
        info!("the clock of node {id} is now off by {millis} ms");
        self.node(id).wall_skew_millis = millis;
        self.checks.clock_set(id, millis);
    }

    /// Moves a machine's wall clock by this much.
    pub fn shift_clock(&mut self, id: NodeId, millis: i64) {
        self.skew_clock(id, self.nodes[&id].wall_skew_millis + millis);
    }

    pub fn true_wall_time(&self) -> Timestamp {
        Timestamp::new(FIRST_WALL_MILLIS + self.now().as_millis() as i64)
    }

    /// Lets the controller hand over, if there is one here, and exits.
    pub(super) fn finish_stopping(&mut self, id: NodeId) {
        self.tell_controller(id, hawser_controller::Event::Stop);
        let has_controller = self.process(id).controller.is_some();
        let linger = if has_controller { millis(100) } else { millis(1) };
        self.in_process(id, linger, move |sim| sim.end_process(id));
    }

    fn end_process(&mut self, id: NodeId) {
        if self.bury(id) {
            info!("node {id} ends");
            self.reset_connections_of(id);
            self.setup.nodes().filter(|peer| *peer != id).for_each(|peer| self.refuse(id, peer));
        }
    }

    fn cut_power(&mut self, id: NodeId) {
        info!("node {id} loses power");
        self.bury(id);
        let node = self.nodes.get_mut(&id).expect("a known node");
        node.powered = false;
        node.all_drives().for_each(|drive| drive.files.power_loss(self.dice.seed()));
    }

    /// False if nothing was running.
    fn bury(&mut self, id: NodeId) -> bool {
        let node = self.node(id);
        // First, so that nothing is written as the process is dropped.
        node.all_drives().for_each(|drive| drive.files.crash());
        let Some(process) = node.process.take() else { return false };
        process.epilogues.into_iter().for_each(|action| self.after(Duration::ZERO, action));
        true
    }

    /// To be asked after any use of a disk. If it is true, the process is gone.
    pub(super) fn met_its_doom(&mut self, bay: Bay) -> bool {
        let doom = self.process(bay.node()).doom.filter(|_| self.drive(bay).files.has_died());
        let Some(death) = doom else { return false };
        self.coverage().count("node: died in the middle of disk work");
        self.kill(bay.node(), death);
        true
    }

    pub(super) fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("a known node")
    }

    pub(super) fn process(&mut self, id: NodeId) -> &mut Process {
        self.node(id).process.as_mut().expect("the node is running")
    }

    pub(crate) fn clocks(&self, id: NodeId) -> Now {
        let node = &self.nodes[&id];
        let origin = node.process.as_ref().map_or(Instant::default(), |it| it.clock_origin);
        let wall = Timestamp::new(self.true_wall_time().get() + node.wall_skew_millis);
        Now { instant: origin + self.now(), wall }
    }

    /// Schedules something to be done to the running process, whether or not it is paused.
    fn in_life(&mut self, id: NodeId, delay: Duration, action: impl FnOnce(&mut Self) + 'static) {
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

    fn step_within(&mut self, id: NodeId, delay: Duration) {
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
}
