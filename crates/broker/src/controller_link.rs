//! Finds the active controller, registers with it, and sends it heartbeats.
//!
//! # Invariant
//!
//! Everything that the controller must learn is repeated in every periodic heartbeat until the
//! metadata reflects it, or in some of them if it is thousands of candidates. So nothing depends on
//! any one message arriving.

mod asks;
mod terms;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::{Broker, Controller, Position, Witness};
use hawser_model::{BrokerEpoch, FeatureLevels, Instant, NodeId, Nonce, ProducerRange};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::admin::{MetadataWait, Recovery, Reply, Request};
use hawser_protocol::peer::control::{AskId, FromBroker, Heartbeat, Registration, WitnessReport};

use crate::clock::{Every, TICK};
use crate::event::Effect;
use crate::outbox::Outbox;
use crate::view::View;
use crate::waiter::Waiter;
use asks::{Asks, Held};
use terms::Terms;

/// After this many unanswered heartbeats, the broker sends them to all the controllers.
const MAX_UNANSWERED_HEARTBEATS: u32 = 2;

/// After this long without an answer from a controller, the broker assumes that its metadata may be
/// stale.
const UNREACHABLE_AFTER: Duration = Duration::from_millis(1500);

/// The controller's answers queue behind the first snapshot, so a registration does not count this
/// much of their absence. Another controller would take over, and begin the snapshot again.
const WAIT_FOR_SNAPSHOT: Duration = Duration::from_secs(15);

const REPEAT_ASKS_AFTER: Duration = Duration::from_secs(1);

/// A change that has waited for longer is sent only if no user or ACL has changed meanwhile.
const RIGHTS_STAY_FRESH: Duration = Duration::from_secs(1);

/// Why the broker reports to the controller.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occasion {
    /// Everything that the controller has yet to act on must be repeated.
    Periodic,
    Requested,
}

#[derive(Default)]
pub struct ControllerLink {
    active: Option<NodeId>,
    /// The controllers that standbys have named since the metadata's list last changed.
    referrals: BTreeSet<NodeId>,
    /// The standbys that have answered since the last report.
    standbys: BTreeSet<NodeId>,
    /// See [`Heartbeat::echoes`].
    questions: BTreeMap<NodeId, Nonce>,
    last_heard: Instant,
    /// The state that was last logged.
    was_unreachable: bool,
    /// The previous process, which the controller told this broker to name in its registration.
    replaces: Option<Nonce>,
    broker_epoch: Option<BrokerEpoch>,
    producer_range: Option<ProducerRange>,
    serial: u64,
    /// The controllers' Raft term at the time of the last periodic heartbeat.
    term: u64,
    periodic: Every,
    wants_heartbeat: bool,
    /// How many records have come since the last slice of them was reported.
    records: usize,
    asks: Asks,
    /// Why the controllers last said that none of them serves this broker, and when.
    wait: Option<(Instant, Box<MetadataWait>)>,
    pub terms: Terms,
    /// See [`Heartbeat::controller_disk`].
    pub controller_disk: Option<String>,
}

impl ControllerLink {
    pub fn broker_epoch(&self) -> Option<BrokerEpoch> {
        self.broker_epoch
    }

    pub fn producer_range(&self) -> Option<ProducerRange> {
        self.producer_range
    }

    pub fn is_unreachable(&self, now: Instant) -> bool {
        now - self.last_heard > UNREACHABLE_AFTER
    }

    /// Makes the broker send a heartbeat at the end of this step, without waiting for the next
    /// period.
    pub fn request_heartbeat(&mut self) {
        self.wants_heartbeat = true;
    }

    /// A large failover goes on as fast as the brokers report that they have applied it.
    pub fn note_records(&mut self, view: &View, records: usize) {
        self.records += records;
        if self.records >= view.config.settings.slice_replicas {
            (self.records, self.wants_heartbeat) = (0, true);
        }
    }

    /// Repeats unanswered requests. Logs when the controllers become unreachable, and when one
    /// answers again.
    pub fn tick(&mut self, view: &View, out: &mut Outbox) {
        self.repeat_asks(view, out, REPEAT_ASKS_AFTER);
        let is_unreachable = self.is_unreachable(view.now());
        match (std::mem::replace(&mut self.was_unreachable, is_unreachable), is_unreachable) {
            (false, true) if self.broker_epoch.is_none() => {
                tracing::warn!(
                    "waiting for an active controller to register this broker; if there is one, \
                     its log says why it has not"
                );
            }
            (false, true) => tracing::warn!(
                "no controller answers; still serving clients, but nothing can fail over"
            ),
            (true, false) => tracing::info!("a controller answers again"),
            _ => {}
        }
    }

    pub fn forget_referrals(&mut self) {
        self.referrals.clear();
    }

    pub fn lose(&mut self, node: NodeId) {
        self.active.take_if(|active| *active == node);
    }

    pub fn hear_from_standby(&mut self, standby: NodeId) {
        self.lose(standby);
        self.standbys.insert(standby);
    }

    /// Notes an answer from the active controller. Returns true if it is a different one than before.
    pub fn hear_from_active(&mut self, view: &View, out: &mut Outbox, active: NodeId) -> bool {
        self.last_heard = view.now();
        let is_new = self.active.replace(active) != Some(active);
        if is_new {
            self.periodic = Every::default();
            self.repeat_asks(view, out, Duration::ZERO);
        }
        is_new
    }

    pub fn take_referral(&mut self, out: &mut Outbox, controllers: Vec<Controller>) {
        for Controller { id: node, peer: address, .. } in controllers {
            if self.referrals.insert(node) {
                out.push(Effect::Locate { node, address });
            }
        }
    }

    /// Why no controller serves this broker, if they say.
    pub fn wait(&self, now: Instant) -> Option<&MetadataWait> {
        let (at, wait) = self.wait.as_ref()?;
        (self.is_unreachable(now) && now - *at <= UNREACHABLE_AFTER).then_some(wait)
    }

    /// Of the controllers' reasons, keeps one that an operator can act on.
    pub fn take_wait(&mut self, view: &View, out: &mut Outbox, wait: Box<MetadataWait>) {
        let had_a_command = self.wait(view.now()).is_some_and(MetadataWait::has_a_command);
        if wait.has_a_command() && !had_a_command && self.is_unreachable(view.now()) {
            tracing::error!("{}", wait.text);
            out.push(Effect::AwaitsOperator);
        }
        if wait.has_a_command() || !had_a_command {
            self.wait = self.is_unreachable(view.now()).then_some((view.now(), wait));
        }
    }

    pub fn take_question(&mut self, controller: NodeId, question: Nonce) {
        self.wants_heartbeat |= self.questions.insert(controller, question) != Some(question);
    }

    pub fn take_challenge(&mut self, latest: Nonce) {
        self.wants_heartbeat |= self.replaces.replace(latest) != Some(latest);
    }

    /// Whether the metadata shows this process as registered. An error means that the broker must
    /// exit, because it has been removed, or another process has registered with its id.
    pub fn check_registration(&mut self, view: &View) -> Result<bool, String> {
        let shown = view.registered().map(|own| own.broker_epoch);
        match (self.broker_epoch, shown) {
            (None, Some(broker_epoch)) => {
                tracing::info!(%broker_epoch, "registered with the controller");
                (self.broker_epoch, self.last_heard) = (shown, view.now());
                self.producer_range = view.registered().map(Broker::producer_range);
                self.request_heartbeat();
            }
            (Some(_), _) if self.broker_epoch != shown => {
                return Err(format!(
                    "broker {} was removed from the cluster, or another process registered with \
                     its id; give each node an id of its own",
                    view.config.id
                ));
            }
            _ => {}
        }
        // The range may be renewed. A salvage may forget it, and the process must not.
        self.producer_range =
            view.registered().and_then(|own| own.chosen_range).or(self.producer_range);
        Ok(shown.is_some())
    }

    pub fn take_occasion(&mut self, view: &View) -> Option<Occasion> {
        let period = self.broker_epoch.map_or(TICK, |_| view.config.settings.heartbeat_interval);
        // A new controller ignores what a broker reported before that broker's metadata showed the
        // new term, so everything is reported again at once.
        let term = view.cluster.position.term;
        let is_new_term = std::mem::replace(&mut self.term, term) != term;
        let is_periodic = self.periodic.is_due(period, view.now()) || is_new_term;
        let requested = std::mem::take(&mut self.wants_heartbeat).then_some(Occasion::Requested);
        is_periodic.then_some(Occasion::Periodic).or(requested)
    }

    /// A registration or a heartbeat, to which the disks and replicas have yet to be added.
    /// The pair is what the disks have seen, and the copy of the metadata that they can offer.
    pub fn begin_report(
        &mut self,
        view: &View,
        (on_disks, metadata_copy): (WitnessReport, Option<Witness>),
        stopping: bool,
    ) -> FromBroker {
        let (config, clock) = (&view.config, view.clock.reading(view.config.boot));
        let unanswered_for = view.now() - self.last_heard;
        let standbys = Vec::from_iter(std::mem::take(&mut self.standbys));
        let echoes = Some(self.questions.values().copied().collect());
        let Some(broker_epoch) = self.broker_epoch else {
            let excused = if self.active.is_some() { WAIT_FOR_SNAPSHOT } else { Duration::ZERO };
            return FromBroker::Register(Box::new(Registration {
                boot: config.boot,
                replaces: self.replaces,
                rack: config.rack.clone(),
                kafka: config.kafka.clone(),
                listeners: config.listeners.clone(),
                peer: config.peer.clone(),
                witness_report: on_disks,
                metadata_copy,
                echoes,
                clock,
                unanswered_for: unanswered_for.saturating_sub(excused),
                standbys,
                feature_levels: FeatureLevels::SUPPORTED,
                has_object_store: view.config.settings.has_object_store,
                disks: Vec::new(),
                unreadable_disks: 0,
            }));
        };
        self.serial += 1;
        FromBroker::Heartbeat(Box::new(Heartbeat {
            broker_epoch,
            serial: self.serial,
            applied: view.cluster.position,
            stored: Position::default(),
            unanswered_for,
            standbys,
            echoes,
            rights_age: Duration::ZERO,
            upload_lag: None,
            witness_report: WitnessReport::Seen(view.cluster.witness()),
            metadata_copy,
            clock,
            stopping,
            opened_disks: Vec::new(),
            disks: Vec::new(),
            unreadable: Vec::new(),
            opening: Vec::new(),
            transactions: Default::default(),
            final_commits: Vec::new(),
            set_aside: Vec::new(),
            unreachable: Vec::new(),
            tunnels: Vec::new(),
            dead_letter_obstacle: None,
            unreached_controllers: Vec::new(),
            debts: Vec::new(),
            writes_held_for: Duration::ZERO,
            lacks_token_keys: false,
            proposals: Vec::new(),
            candidates: Vec::new(),
            replicas: Vec::new(),
            controller_disk: self.controller_disk.clone(),
        }))
    }

    /// Sends a message to the active controller, or to all of them if that one is not answering. All
    /// must also hear of a disk with other metadata than ours, since an operator may choose that.
    pub fn send(&self, view: &View, out: &mut Outbox, message: FromBroker) {
        let timeout = view.config.settings.heartbeat_interval * MAX_UNANSWERED_HEARTBEATS + TICK;
        let is_answering = view.now() - self.last_heard <= timeout;
        let offers_more =
            matches!(&message, FromBroker::Heartbeat(it) if it.metadata_copy.is_some());
        if let Some(active) = self.active.filter(|_| is_answering && !offers_more) {
            return out.send(active, Message::ToController(message));
        }
        self.send_to_all(view, out, &message);
    }

    pub fn recover(&self, view: &View, out: &mut Outbox, consent: Box<Recovery>) {
        self.send_to_all(view, out, &FromBroker::Recover(consent));
    }

    fn send_to_all(&self, view: &View, out: &mut Outbox, message: &FromBroker) {
        let mut controllers = self.referrals.clone();
        match view.cluster.controllers() {
            [] => controllers.extend(&view.config.controllers),
            listed => controllers.extend(listed.iter().map(|controller| controller.id)),
        }
        for controller in controllers {
            out.send(controller, Message::ToController(message.clone()));
        }
    }

    pub fn ask(
        &mut self,
        view: &View,
        out: &mut Outbox,
        request: Request,
        timeout: Duration,
        waiter: Waiter,
    ) {
        use Request::{AdvanceLogStarts, Barrier, Status, Tier};
        let now = view.now();
        // Without logins here, another broker may have been given the cluster's first ACL meanwhile.
        if !(view.config.security.authenticates || self.is_unreachable(now))
            || matches!(request, Barrier | Status | AdvanceLogStarts(_) | Tier(_))
        {
            let serial = self.asks.add(request.clone(), now, timeout, waiter);
            return self.send_ask(view, out, serial, request);
        }
        let held = Held {
            change: request,
            allowed_by: view.cluster.access().version(),
            fresh_until: if self.is_unreachable(now) { now } else { now + RIGHTS_STAY_FRESH },
        };
        let serial = self.asks.hold(held, now, timeout, waiter);
        self.send_ask(view, out, serial, Barrier);
    }

    pub fn take_answer(
        &mut self,
        view: &View,
        out: &mut Outbox,
        id: AskId,
        answer: (Position, Reply),
    ) {
        if id.boot == view.config.boot {
            self.asks.take_answer(out, id.serial, answer, view.cluster.position);
            self.send_allowed(view, out);
        }
    }

    pub fn release_answers(&mut self, view: &View, out: &mut Outbox) {
        self.asks.release(out, view.cluster.position, view.now());
        self.send_allowed(view, out);
    }

    fn send_allowed(&mut self, view: &View, out: &mut Outbox) {
        let access = view.cluster.access().version();
        for (serial, request) in self.asks.take_allowed(out, access, view.now()) {
            self.send_ask(view, out, serial, request);
        }
    }

    fn repeat_asks(&mut self, view: &View, out: &mut Outbox, age: Duration) {
        for (serial, request) in self.asks.take_repeats(age, view.now()) {
            self.send_ask(view, out, serial, request);
        }
    }

    fn send_ask(&self, view: &View, out: &mut Outbox, serial: u64, request: Request) {
        let id = AskId { boot: view.config.boot, serial };
        self.send(
            view,
            out,
            FromBroker::Ask {
                id,
                request,
                witness: view.cluster.witness().map(Box::new),
                as_of: self.asks.as_of(serial),
            },
        );
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::{AccessChange, Record, ScramHash};
    use hawser_model::{Now, Timestamp};

    use super::*;
    use crate::env::Shared;
    use crate::fixtures::{SCANS, SECOND, shared, waiter, woken};

    fn asked(out: &mut Outbox) -> Vec<(AskId, Request)> {
        let mut effects = Vec::new();
        out.flush(&mut effects);
        let ask = |effect| match effect {
            Effect::Send {
                message: Message::ToController(FromBroker::Ask { id, request, .. }),
                ..
            } => Some((id, request)),
            _ => None,
        };
        effects.into_iter().filter_map(ask).collect()
    }

    #[test]
    fn a_strangers_change_waits_for_the_rights_if_no_controller_answers() {
        let Shared { view, out, controller } = &mut shared();
        while !controller.is_unreachable(view.now()) {
            view.clock.advance(Now { instant: view.now() + TICK, wall: Timestamp::new(0) });
        }

        controller.ask(view, out, Request::DeleteTopics(vec![SCANS.topic]), SECOND, waiter(1));

        assert_eq!(asked(out).remove(0).1, Request::Barrier);
    }

    #[test]
    fn a_change_that_waited_for_the_controller_is_dropped_if_rights_changed_meanwhile() {
        let deletion = Request::DeleteTopics(vec![SCANS.topic]);
        for (wait, is_revoked, is_sent) in
            [(SECOND * 20, true, false), (SECOND * 20, false, true), (TICK, true, true)]
        {
            let Shared { view, out, controller } = &mut shared();
            view.config.security.authenticates = true;
            controller.ask(view, out, deletion.clone(), SECOND * 60, waiter(1));
            let (id, first) = asked(out).remove(0);
            assert_eq!(first, Request::Barrier);

            let end = view.now() + wait;
            while view.now() < end {
                view.clock.advance(Now { instant: view.now() + TICK, wall: Timestamp::new(0) });
            }
            let committed = Position { term: 1, index: 2 };
            controller.take_answer(view, out, id, (committed, Reply::Done));
            if is_revoked {
                let (user, hash) = ("leaver".into(), ScramHash::Sha256);
                let change = AccessChange::Credential { user, hash, credential: None };
                view.cluster.apply(&Record::Access(change.into()));
            }
            view.cluster.reach(committed);
            controller.release_answers(view, out);

            assert_eq!(woken(out) == ["1: Answered(None)"], !is_sent);
            assert_eq!(asked(out).iter().any(|(_, it)| *it == deletion), is_sent);
        }
    }
}
