//! Broker registration, heartbeats, fencing and controlled shutdown.
//!
//! # Invariant
//!
//! No heartbeat is acted on after a later one. Serial numbers order those that one controller
//! hears. A controller cannot know what its predecessors heard, so it acts only on heartbeats sent
//! since it took over.

use std::time::Duration;

use hawser_model::metadata::{Broker, BrokerState, DiskState};
use hawser_model::{BrokerEpoch, Instant, NodeId};
use hawser_protocol::peer::control::{Heartbeat, Registration};

use super::liveness::Contact;
use super::reporter::ChangeKind;
use super::{EventText, StateMachine};

/// The outcome of a registration.
#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    Accepted,
    /// This process is registered already.
    Repeated,
    /// The broker must register again and name this broker epoch, to prove that it is the newer
    /// process.
    Challenged(BrokerEpoch),
    /// A broker at another address has this id, and may yet turn out to be dead.
    Postponed,
    Refused(String),
}

impl StateMachine {
    pub fn register(&mut self, now: Instant, id: NodeId, registration: &Registration) -> Admission {
        self.pending.now = now;
        let known = self.pending.cluster().broker(id);
        match known {
            Some(known) if known.boot == registration.boot => {
                self.contact(id).hear(now, Duration::ZERO);
                return Admission::Repeated;
            }
            Some(known) if known.peer != registration.peer && known.is_up() => {
                let why =
                    format!("broker {id} is running at {}; give this one another id", known.peer);
                return match self.contact(id).outlasts_rival(now, registration.boot) {
                    true => Admission::Refused(why),
                    false => Admission::Postponed,
                };
            }
            Some(known) if registration.replaces != Some(known.broker_epoch) => {
                return Admission::Challenged(known.broker_epoch);
            }
            _ => {}
        }
        let mut disks = known.map(|known| known.disks.clone()).unwrap_or_default();
        for disk in disks.values_mut().filter(|disk| disk.state != DiskState::Replaced) {
            disk.state = DiskState::Absent;
        }
        let Registration { boot, rack, kafka, peer, .. } = registration.clone();
        let broker_epoch = self.pending.cluster().next_broker_epoch();
        match known.map(|known| known.state) {
            None => self.pending.change_counts.note(ChangeKind::BrokerJoined, None, Some(id)),
            Some(BrokerState::Fenced) => {
                self.pending.change_counts.note(ChangeKind::BrokerRestarted, None, Some(id))
            }
            Some(_) => self.open_event(EventText::broker_restarted(id)),
        }
        let state = BrokerState::Live;
        self.pending.put_broker(Broker { id, broker_epoch, boot, state, rack, kafka, peer, disks });
        self.pending.review_broker(id);
        self.contacts.remove(&id);
        self.contact(id);
        Admission::Accepted
    }

    pub fn heartbeat(&mut self, now: Instant, id: NodeId, heartbeat: &Heartbeat) {
        self.pending.now = now;
        let Some(broker) = self.pending.cluster().broker(id) else { return };
        let state = broker.state;
        if broker.broker_epoch != heartbeat.broker_epoch
            || !self.contact(id).admit(heartbeat.serial)
        {
            return;
        }
        self.contact(id).hear(now, heartbeat.unanswered_for);
        self.take_replica_reports(&heartbeat.replicas);
        if heartbeat.applied < self.took_over_at {
            return;
        }
        self.follow_disks(id, heartbeat);
        if state != BrokerState::Fenced || self.contact(id).has_served_probation() {
            self.set_state(
                id,
                if heartbeat.stopping { BrokerState::Stopping } else { BrokerState::Live },
            );
        }
        heartbeat.proposals.iter().for_each(|proposal| self.consider_proposal(id, proposal));
        self.discredit_old_disks(id, &heartbeat.candidates);
        heartbeat.candidates.iter().for_each(|candidate| self.consider_candidate(id, candidate));
    }

    pub fn peer_down(&mut self, now: Instant, id: NodeId) {
        self.pending.now = now;
        let state = self.pending.cluster().broker(id).map(|broker| broker.state);
        if let Some(state) = state.filter(|&state| state != BrokerState::Fenced) {
            self.open_event(EventText::broker_ended(id, state));
            self.fence(id);
        }
    }

    pub fn has_lost_most_brokers(&self, now: Instant) -> bool {
        let overdue = self.running().filter(|(_, contact)| contact.is_overdue(now)).count();
        2 * overdue > self.running().count()
    }

    /// Fences the brokers whose sessions have timed out. All are fenced before any of their
    /// partitions is reviewed, so that no leadership moves to another of them.
    pub(super) fn fence_timed_out_brokers(&mut self) {
        let silent = self.running().filter(|(_, contact)| contact.is_silent(self.pending.now));
        let silent: Vec<_> = silent.map(|(id, _)| id).collect();
        let Some(first) = silent.first() else { return };
        self.open_event(EventText::brokers_silent(
            &silent,
            self.contacts[first].silence(self.pending.now),
        ));
        silent.iter().for_each(|&id| self.mark_fenced(id));
        silent.iter().for_each(|&id| self.pending.review_broker(id));
    }

    fn running(&self) -> impl Iterator<Item = (NodeId, &Contact)> {
        let brokers = self.pending.cluster().brokers();
        brokers.filter(|it| it.is_up()).map(|it| (it.id, &self.contacts[&it.id]))
    }

    fn fence(&mut self, id: NodeId) {
        self.mark_fenced(id);
        self.pending.review_broker(id);
    }

    fn mark_fenced(&mut self, id: NodeId) {
        let now = self.pending.now;
        self.contact(id).fence(now);
        self.put_state(id, BrokerState::Fenced);
    }

    fn set_state(&mut self, id: NodeId, state: BrokerState) {
        if self.broker(id).state != state {
            self.open_event(EventText::broker_heard(id, state));
            self.put_state(id, state);
            self.pending.review_broker(id);
        }
    }

    fn put_state(&mut self, id: NodeId, state: BrokerState) {
        self.pending.put_broker(Broker { state, ..self.broker(id).clone() });
    }

    pub(super) fn broker(&self, id: NodeId) -> &Broker {
        self.pending.cluster().broker(id).expect("the broker is known")
    }

    pub(super) fn contact(&mut self, id: NodeId) -> &mut Contact {
        let fresh = || Contact::new(self.pending.now, self.settings.broker_session_timeout);
        self.contacts.entry(id).or_insert_with(fresh)
    }
}
