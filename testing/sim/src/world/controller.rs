//! The I/O layer around a controller: feeds it events, and persists what it asks to, in order.

use std::collections::BTreeSet;

use hawser_controller::{Controller, Effect, Event, Store, Write};
use hawser_model::metadata::Position;
use hawser_model::{Instant, NodeId, Now};
use hawser_protocol::peer::admin::Status;
use hawser_storage::WorkQueue;
use tracing::info;

use super::process::ControllerRole;
use super::{Bay, Sim};
use crate::agenda::{micros, millis};
use crate::setup::owner;

impl Sim {
    /// Whether some other controller has never had any metadata, and cannot join without this one.
    pub fn is_awaited_by_a_new_controller(&self, node: NodeId) -> bool {
        let others = self.setup.controllers().filter(|other| *other != node);
        let joined = others.filter(|other| self.nodes[other].has_joined).count();
        joined == 0 || (self.setup.controllers == 3 && joined < 2)
    }

    /// Whether the controller runs, and has on its disk all that it may have promised before.
    pub fn has_recovered(&self, node: NodeId) -> bool {
        let role = self.nodes[&node].process.as_ref().and_then(|it| it.controller.as_ref());
        role.is_some_and(|role| {
            let is_current = role.machine.cluster().position >= self.cluster().position;
            role.machine.has_caught_up() && is_current && !role.writing
        })
    }

    pub fn has_an_active_controller(&self) -> bool {
        self.active_controller().is_some()
    }

    pub fn active_controller(&self) -> Option<NodeId> {
        self.nodes.iter().find_map(|(&id, node)| {
            node.process.as_ref()?.controller.as_ref()?.machine.is_active().then_some(id)
        })
    }

    /// What `hawser status` would show. Nothing is sent, so the run is not changed.
    pub fn status(&self) -> Option<Status> {
        let roles = self.nodes.values().filter_map(|it| it.process.as_ref()?.controller.as_ref());
        let active = roles.filter(|role| role.machine.is_active());
        let latest = active.max_by_key(|role| role.machine.cluster().position)?;
        Some(latest.machine.overview()?.status)
    }

    /// A running controller whose metadata goes beyond this index, whether or not it has published that.
    pub fn controller_beyond(&self, index: u64) -> Option<NodeId> {
        self.nodes().find(|node| {
            let role = self.nodes[node].process.as_ref().and_then(|it| it.controller.as_ref());
            role.is_some_and(|it| it.machine.cluster().position.index > index)
        })
    }

    /// Those that a running controller's log names as missing.
    pub fn awaited_controllers(&self) -> BTreeSet<NodeId> {
        let roles = self.nodes.values().filter_map(|it| it.process.as_ref()?.controller.as_ref());
        roles.flat_map(|role| role.machine.awaited()).collect()
    }

    /// Whether a broker's process, or a disk that can still be read, has a copy of the metadata with
    /// the last structural change.
    pub fn has_a_copy_of_the_metadata(&self) -> bool {
        let nodes = || self.nodes.values();
        let drives = nodes().flat_map(|it| &it.drives).filter(|it| !it.is_beyond_repair);
        let on_disks = drives.filter_map(|it| Some(self.checks.metadata_copy(it.id?)));
        let brokers = nodes().filter_map(|it| it.process.as_ref()?.broker.as_ref());
        let mut copies = on_disks.chain(brokers.map(|it| it.machine.cluster().position));
        let needed = self.cluster().witness().map(|it| it.last_structural);
        copies.any(|it| Some(it) >= needed)
    }

    pub fn runs_a_controller(&self, node: NodeId) -> bool {
        self.nodes[&node].process.as_ref().is_some_and(|process| process.controller.is_some())
    }

    pub(super) fn start_controller(&mut self, node: NodeId) {
        self.use_drive(Bay::Store(node), WorkQueue::Journal, move |sim| sim.open_store(node));
    }

    fn open_store(&mut self, node: NodeId) {
        let open = |sim: &mut Self| Store::open(sim.drive(Bay::Store(node)).mount(), &owner(node));
        let (result, _) = self.amid_shortage(Bay::Store(node), open);
        if self.met_its_doom(Bay::Store(node)) {
            return self.coverage().count("node: died during recovery");
        }
        self.drive(Bay::Store(node)).note_opening(result.is_ok());
        let (store, stored) = match result {
            Ok(opened) => opened,
            Err(error) => {
                info!("the controller's store does not open: {error}");
                self.process(node).lost_its_store = true;
                return self.coverage().count("controller: store would not open");
            }
        };
        let contacts = self.setup.contacts(node);
        let (mut settings, seed) = (self.setup.controller.clone(), self.dice.seed());
        // Once the cluster has its defaults, no controller's file may change them. But after a disaster
        // there may be nobody who remembers them.
        if self.cluster().topic_defaults().is_some()
            && seed % 2 == 0
            && !self.checks.is_amid_a_disaster()
        {
            settings.topic_defaults.insert("retention.ms".to_owned(), "1".to_owned());
        }
        let mut machine =
            Controller::new(node, contacts, settings, stored, seed, self.clocks(node));
        if !self.cluster().is_founded() || self.checks.founds_by_mistake {
            machine.found();
        }
        let (inbox, unwritten) = Default::default();
        self.process(node).controller =
            Some(ControllerRole { machine, inbox, store, unwritten, writing: false });
        self.wake(node);
    }

    pub(super) fn step_controller(&mut self, node: NodeId, now: Now) -> Option<Instant> {
        let role = self.process(node).controller.as_mut()?;
        let mut effects = Vec::new();
        let deadline = role.machine.step(now, role.inbox.drain(..), &mut effects);
        let has_metadata = role.machine.cluster().metadata_log_id().is_some();
        self.node(node).has_joined |= has_metadata;
        let remembered = self.checks.may_lose_decisions().then(|| self.remembered_metadata());
        self.checks.note_remembered(remembered);
        for effect in effects {
            match effect {
                Effect::Send { to, message } => self.send_message(node, to, message),
                Effect::Locate { node: peer, .. } => {
                    self.process(node).located.insert(peer);
                }
                Effect::Controllers(controllers) => {
                    self.process(node).located.extend(controllers.iter().map(|it| it.id));
                }
                Effect::Persist(write) => self.controller(node).unwritten.push_back(write),
                // It arrives with the next event, whenever that is.
                Effect::Encode(image) => {
                    self.controller(node).inbox.push(Event::Encoded(image.encode()))
                }
            }
        }
        self.write_on(node);
        Some(deadline)
    }

    /// How far each broker's process, and each of its disks that can still be read, has seen the metadata.
    pub fn remembered_metadata(&self) -> Vec<Position> {
        let nodes = || self.nodes.values();
        let drives = nodes().flat_map(|it| &it.drives).filter(|it| !it.is_beyond_repair);
        let on_disks = drives.filter_map(|it| Some(self.checks.witnessed_by(it.id?)));
        let brokers = nodes().filter_map(|it| it.process.as_ref()?.broker.as_ref());
        on_disks.chain(brokers.map(|it| it.machine.cluster().position)).collect()
    }

    fn controller(&mut self, node: NodeId) -> &mut ControllerRole {
        self.process(node).controller.as_mut().expect("the controller is running")
    }

    fn write_on(&mut self, node: NodeId) {
        let role = self.controller(node);
        if !role.writing
            && let Some(write) = role.unwritten.pop_front()
        {
            role.writing = true;
            self.use_drive(Bay::Store(node), WorkQueue::Journal, move |sim| {
                sim.persist(node, write)
            });
        }
    }

    fn persist(&mut self, node: NodeId, write: Write) {
        let (result, wait) =
            self.amid_shortage(Bay::Store(node), |sim| sim.controller(node).store.persist(write));
        if self.met_its_doom(Bay::Store(node)) {
            return;
        }
        if let Err(error) = result {
            info!("the controller's store has failed: {error}");
            self.coverage().count("controller: store failed");
            self.process(node).controller = None;
            self.process(node).lost_its_store = true;
            return;
        }
        let delay = wait + self.dice.time(micros(8)..millis(1));
        self.in_process(node, delay, move |sim| {
            sim.controller(node).writing = false;
            sim.tell_controller(node, Event::Persisted);
            sim.write_on(node);
        });
    }
}
