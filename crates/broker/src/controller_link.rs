//! Finds the active controller, registers with it, and sends it heartbeats.
//!
//! # Invariant
//!
//! Everything that the controller must learn is repeated in every periodic heartbeat until the
//! metadata reflects it. So nothing depends on any one message arriving.

mod asks;
mod replica_stats;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hawser_model::{BrokerEpoch, Instant, NodeId, ReplicaId};
use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::{
    Candidate, FromBroker, FromController, Heartbeat, Proposal, Registration, WitnessReport,
};

use crate::clock::{Every, TICK};
use crate::lifecycle::Phase;
use crate::{Broker, Effect};
use asks::Asks;
use replica_stats::{ReplicaStats, reported_gaps};

/// After this many unanswered heartbeats, the broker sends them to all the controllers.
const MAX_UNANSWERED_HEARTBEATS: u32 = 2;

/// After this long without an answer from a controller, the broker assumes that its metadata may be
/// stale.
const UNREACHABLE_AFTER: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct ControllerLink {
    active: Option<NodeId>,
    /// The controllers that standbys have named since the metadata's list last changed.
    referrals: BTreeSet<NodeId>,
    last_heard: Instant,
    /// The state that was last logged.
    was_unreachable: bool,
    /// The previous broker epoch, which the controller told this broker to name in its
    /// registration.
    replaces: Option<BrokerEpoch>,
    broker_epoch: Option<BrokerEpoch>,
    serial: u64,
    /// The controllers' Raft term at the time of the last periodic heartbeat.
    term: u64,
    periodic: Every,
    wants_heartbeat: bool,
    new_proposals: Vec<Proposal>,
    asks: Asks,
    pub replica_stats: ReplicaStats,
}

impl ControllerLink {
    pub fn broker_epoch(&self) -> Option<BrokerEpoch> {
        self.broker_epoch
    }

    pub fn is_unreachable(&self, now: Instant) -> bool {
        now - self.last_heard > UNREACHABLE_AFTER
    }

    /// Makes the broker send a heartbeat at the end of this step, without waiting for the next
    /// period.
    pub fn request_heartbeat(&mut self) {
        self.wants_heartbeat = true;
    }

    pub fn propose(&mut self, proposal: Proposal) {
        self.new_proposals.push(proposal);
        self.request_heartbeat();
    }

    /// Logs when the controllers become unreachable, and when one answers again.
    pub fn tick(&mut self, now: Instant) {
        let is_unreachable = self.is_unreachable(now);
        match (std::mem::replace(&mut self.was_unreachable, is_unreachable), is_unreachable) {
            (false, true) if self.broker_epoch.is_none() => {
                tracing::warn!(
                    "waiting for an active controller; the broker cannot start without one"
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
}

impl Broker {
    pub(crate) fn hear_from_controller(&mut self, from: NodeId, message: FromController) {
        match message {
            FromController::Alive { committed, time } if committed >= self.cluster.position => {
                if let Some(time) = time.filter(|it| it.asked.boot == self.config.boot) {
                    self.clock.hear(time);
                }
                self.controller.last_heard = self.clock.now();
                self.turn_to_controller(from);
            }
            // The active controller sends metadata changes before it answers a heartbeat. So a
            // controller that has committed less than this broker has applied is a deposed one.
            FromController::Alive { .. } => {}
            FromController::Standby => self.controller.lose(from),
            FromController::Referral(controllers) => {
                for controller in controllers {
                    if self.controller.referrals.insert(controller.id) {
                        let (node, address) = (controller.id, controller.peer);
                        self.effects.push(Effect::Locate { node, address });
                    }
                }
            }
            FromController::Challenge { boot, latest } if boot == self.config.boot => {
                if self.controller.replaces.replace(latest) != Some(latest) {
                    self.controller.request_heartbeat();
                }
            }
            FromController::Refused { boot, reason } if boot == self.config.boot => {
                self.exit(Err(reason));
            }
            FromController::Challenge { .. } | FromController::Refused { .. } => {}
            // With metadata the broker could become a leader, and it would have no cluster time
            // with which to stamp what it appends.
            FromController::Snapshot(_) if !self.clock.knows_cluster_time() => {}
            FromController::Snapshot(cluster) => self.take_snapshot(cluster),
            FromController::Changes { after, changes } => self.take_changes(after, &changes),
            FromController::Answer { id, position, reply } => self.take_answer(id, position, reply),
            FromController::RequestMetadata => {
                let recalled = FromBroker::Metadata(Arc::new(self.cluster.clone()));
                self.send(from, Message::ToController(recalled));
            }
        }
    }

    fn turn_to_controller(&mut self, active: NodeId) {
        if self.controller.active.replace(active) != Some(active) {
            self.controller.periodic = Every::default();
            self.controller.replica_stats.all_changed(self.replicas.ids());
            self.repeat_asks();
        }
    }

    /// Whether the metadata shows this process as registered. Exits if the broker has been removed,
    /// or another process has registered with its id.
    pub(crate) fn check_registration(&mut self) -> bool {
        let shown = self.registered().map(|own| own.broker_epoch);
        match (self.controller.broker_epoch, shown) {
            (None, Some(broker_epoch)) => {
                tracing::info!(%broker_epoch, "registered with the controller");
                self.controller.broker_epoch = shown;
                self.controller.last_heard = self.clock.now();
                self.controller.request_heartbeat();
            }
            (Some(_), _) if self.controller.broker_epoch != shown => {
                let id = self.config.id;
                self.exit(Err(format!(
                    "broker {id} was removed from the cluster, or another process registered with \
                     its id; give each node an id of its own"
                )));
            }
            _ => {}
        }
        shown.is_some()
    }

    pub(crate) fn report_to_controller(&mut self) {
        let period = match self.controller.broker_epoch {
            Some(_) => self.config.settings.heartbeat_interval,
            None => TICK,
        };
        // A new controller ignores what a broker reported before that broker's metadata showed the
        // new term, so everything is reported again at once.
        let term = self.cluster.position.term;
        let is_new_term = std::mem::replace(&mut self.controller.term, term) != term;
        let is_periodic = self.controller.periodic.is_due(period, self.clock.now()) || is_new_term;
        let wants_heartbeat = std::mem::take(&mut self.controller.wants_heartbeat);
        if !(is_periodic || wants_heartbeat) || self.phase == Phase::Stopped {
            return;
        }
        let message = match self.controller.broker_epoch {
            Some(own) => FromBroker::Heartbeat(Box::new(self.heartbeat(own, is_periodic))),
            None => FromBroker::Register(Box::new(self.registration())),
        };
        self.tell_controller(message);
    }

    fn tell_controller(&mut self, message: FromBroker) {
        let timeout = self.config.settings.heartbeat_interval * MAX_UNANSWERED_HEARTBEATS + TICK;
        let is_answering = self.clock.now() - self.controller.last_heard <= timeout;
        if let Some(active) = self.controller.active.filter(|_| is_answering) {
            return self.send(active, Message::ToController(message));
        }
        let mut controllers = self.controller.referrals.clone();
        match self.cluster.controllers() {
            [] => controllers.extend(&self.config.controllers),
            listed => controllers.extend(listed.iter().map(|controller| controller.id)),
        }
        for controller in controllers {
            self.send(controller, Message::ToController(message.clone()));
        }
    }

    fn registration(&self) -> Registration {
        Registration {
            boot: self.config.boot,
            replaces: self.controller.replaces,
            rack: self.config.rack.clone(),
            kafka: self.config.kafka.clone(),
            peer: self.config.peer.clone(),
            witness_report: self.witness_report(),
            clock: self.clock.reading(self.config.boot),
        }
    }

    fn heartbeat(&mut self, broker_epoch: BrokerEpoch, is_periodic: bool) -> Heartbeat {
        let mut proposals = std::mem::take(&mut self.controller.new_proposals);
        if is_periodic {
            proposals = self.replicas.open_proposals().cloned().collect();
        }
        self.controller.serial += 1;
        Heartbeat {
            broker_epoch,
            serial: self.controller.serial,
            applied: self.cluster.position,
            unanswered_for: self.clock.now() - self.controller.last_heard,
            witness_report: self.witness_report(),
            clock: self.clock.reading(self.config.boot),
            stopping: self.phase.is_stopping(),
            opened_disks: self.disks.arrivals(&self.cluster),
            disks: self.disks.reports(self.registered()),
            unreadable: self.disks.unreadable(),
            final_commits: self.disks.final_commits.still_due(self.cluster.broker(self.config.id)),
            proposals,
            candidates: self
                .replicas
                .offline()
                .filter_map(|replica_id| self.candidate(replica_id))
                .collect(),
            replicas: self.take_replica_reports(),
        }
    }

    fn witness_report(&self) -> WitnessReport {
        // An unregistered broker must first learn what metadata its disks have seen. A registered
        // one has later metadata than any of its disks.
        if self.controller.broker_epoch.is_none() && self.disks.any_opening() {
            return WitnessReport::NotYet;
        }
        let seen = self.disks.witnesses().chain(self.cluster.witness());
        WitnessReport::Seen(seen.max_by_key(|witness| witness.position))
    }

    fn candidate(&self, replica_id: ReplicaId) -> Option<Candidate> {
        let replica = &self.replicas.get(replica_id)?.replica;
        Some(Candidate {
            partition: replica.partition,
            replica_id,
            epoch: self.cluster.partition(replica.partition)?.epoch,
            position: replica.log.position(),
            committed: replica.log.committed_position(),
            complete: replica.log.is_complete(),
            gaps: reported_gaps(&replica.log),
            producer_state_condition: replica.log.producer_state_condition(),
        })
    }
}
