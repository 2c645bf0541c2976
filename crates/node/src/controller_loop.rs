//! The controller's event loop: it steps the state machine with the events that have arrived, and
//! carries out the effects that come back.
//!
//! # Invariant
//!
//! Writes reach the controller's store in order, on a thread of their own. Once a write has failed,
//! the controller sends no more messages. The node stays up to report the failure, and to serve as
//! a broker if it has that role. When the store is opened again, a new controller starts from it, as
//! after a restart.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use hawser_controller::{Controller, Effect, Event, Settings, Stored, Write};
use hawser_model::metadata;
use hawser_storage::{OpenError, Owner};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::api::Phase;
use crate::authenticator::Authenticator;
use crate::clock::{self, Alarm};
use crate::config::Role;
use crate::controller_store::{ControllerStore, Failure, Session};
use crate::inspector::Inspector;
use crate::lifecycle::Lifecycle;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::peers::Peers;
use crate::{founding, shortage};

/// How long a stopping active controller tries to hand over its leadership.
const HAND_OVER_TIMEOUT: Duration = Duration::from_millis(500);
/// Further events wait for the next step, so that what is due is sent however many there are.
const TIME_PER_STEP: Duration = Duration::from_millis(20);

pub struct ControllerLoop {
    pub owner: Owner,
    pub contacts: Vec<metadata::Controller>,
    pub settings: Settings,
    /// Where an order to found a cluster would lie.
    pub first_disk: PathBuf,
    pub events: Mailbox<Event>,
    pub inspector: Inspector<Controller>,
    pub peers: Arc<Peers>,
    pub helpers: Handle,
    pub authenticator: Arc<Authenticator>,
    pub lifecycle: Lifecycle,
    pub metrics: Arc<Metrics>,
}

impl ControllerLoop {
    pub async fn run(self, store: Arc<ControllerStore>) {
        loop {
            let Session { stored, writes, failure } = store.open(self.events.clone());
            let failure = tokio::select! {
                biased;
                Ok(failure) = failure => Some(failure),
                () = store.abandoning.notified() => {
                    Some(Failure::Replaced)
                }
                Some(()) = self.decide(stored, &writes) => None,
            };
            self.metrics.active_controller.set(0);
            // No ACL could be read, and the operator of an open cluster must be able to open the disk again.
            if self.lifecycle.state().broker.is_none() && self.authenticator.is_open().is_none() {
                self.authenticator.learn(&metadata::Cluster::default(), false);
            }
            match failure {
                Some(failure @ (Failure::Interrupted(_) | Failure::Replaced)) => {
                    match failure {
                        Failure::Interrupted(error) => {
                            shortage::report("write to the controller's disk", &error)
                        }
                        _ => tracing::warn!("the controller's disk has been replaced"),
                    }
                    self.lifecycle.advance(Role::Controller, Phase::Failed);
                    self.ignore_events_until(tokio::time::sleep(shortage::REOPENING_INTERVAL))
                        .await;
                }
                Some(Failure::Lasting(error)) => {
                    let asked = store.reopening.notified();
                    self.retire(error);
                    self.ignore_events_until(asked).await;
                }
                None => {
                    self.lifecycle.advance(Role::Controller, Phase::Stopped);
                    self.ignore_events_until(std::future::pending()).await;
                }
            }
            self.lifecycle.start_controller_again();
        }
    }

    async fn ignore_events_until(&self, end: impl Future<Output = ()>) {
        let (mut end, mut ignored) = (std::pin::pin!(end), Vec::new());
        loop {
            tokio::select! {
                () = self.events.receive(&mut ignored) => ignored.clear(),
                () = &mut end => return self.events.receive_now(&mut ignored),
            }
        }
    }

    /// Returns when it has stopped as asked, or with `None` if it cannot run.
    async fn decide(
        &self,
        stored: oneshot::Receiver<Stored>,
        writes: &mpsc::Sender<Write>,
    ) -> Option<()> {
        let (stored, settings) = (stored.await.ok()?, self.settings.clone());
        let (id, seed) = (self.owner.node, rand::random());
        let mut controller =
            Controller::new(id, self.contacts.clone(), settings, stored, seed, clock::now());
        let (mut events, mut effects, mut alarm) = (Vec::new(), Vec::new(), Alarm::new());
        let (mut stop_by, mut is_ready, mut has_caught_up) = (None, false, false);
        let mut waiting = VecDeque::new();
        let mut order = Some(founding::Watch::start(self.first_disk.clone(), self.events.clone()));
        let mut configs = crate::dynamic::Watch::default();
        let is_broker = self.lifecycle.state().broker.is_some();
        loop {
            let now = clock::now();
            if events.iter().any(|event| matches!(event, Event::Stop)) {
                stop_by = Some(now.instant + HAND_OVER_TIMEOUT);
            }
            waiting.extend(events.drain(..));
            let has_time = |_: &mut Event| clock::now().instant - now.instant < TIME_PER_STEP;
            let due = std::iter::from_fn(|| waiting.pop_front_if(has_time));
            controller.note_tunnels(self.peers.tunnels());
            let mut next = controller.step(now, due, &mut effects);
            match waiting.is_empty() {
                true => self.peers.note_controller_step(),
                false => next = now.instant,
            }
            crate::log::await_audit();
            effects.drain(..).for_each(|effect| self.carry_out(effect, writes));
            if let Some(reason) = controller.refusal() {
                self.lifecycle.fail(reason.to_owned());
                return None;
            }
            if let Some(order) = order.take_if(|_| controller.cluster().is_founded()) {
                order.finish();
            }
            has_caught_up |= controller.has_caught_up();
            // Brokers may be started only once the controllers are ready.
            let has_started = has_caught_up || controller.awaits_only_brokers();
            if has_started && !std::mem::replace(&mut is_ready, true) {
                self.lifecycle.advance(Role::Controller, Phase::Running);
            }
            self.lifecycle.set_impaired(Role::Controller, controller.is_stalled());
            if !is_broker {
                configs.news(controller.cluster()).inspect(|it| crate::log::follow(it));
                self.authenticator.learn(controller.cluster(), false);
            }
            self.metrics.active_controller.set(controller.is_active().into());
            self.inspector.admit(&controller);
            if stop_by.is_some_and(|time| now.instant >= time || !controller.is_active()) {
                return Some(());
            }
            tokio::task::consume_budget().await;
            tokio::select! {
                biased;
                () = self.events.receive(&mut events) => {}
                () = alarm.ring_by(stop_by.map_or(next, |time| time.min(next)), now) => {}
            }
        }
    }

    fn carry_out(&self, effect: Effect, writes: &mpsc::Sender<Write>) {
        match effect {
            Effect::Send { to, message } => self.peers.send(to, message),
            Effect::Controllers(controllers) => self.peers.set_controllers(&controllers),
            Effect::Locate { node, address } => self.peers.locate(node, &address),
            // If the store's thread has ended, its failure is about to be reported.
            Effect::Persist(write) => drop(writes.send(write)),
            Effect::Encode(image) => {
                let events = self.events.clone();
                self.helpers.spawn_blocking(move || events.send(Event::Encoded(image.encode())));
            }
        }
    }

    fn retire(&self, error: OpenError) {
        match error {
            OpenError::Refused(reason) => {
                self.lifecycle.fail(format!("refusing the controller's disk: {reason}"));
            }
            OpenError::Failed(reason) | OpenError::Full(reason) => {
                tracing::error!(
                    "the controller's disk has failed; repair it, and then restart the node or \
                     use `hawser disk open`: {reason}"
                );
                self.metrics.disk_failures.inc();
                self.lifecycle.advance(Role::Controller, Phase::Failed);
            }
        }
    }
}
