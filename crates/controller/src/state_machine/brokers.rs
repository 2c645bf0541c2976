//! Broker registration, heartbeats, fencing and controlled shutdown.
//!
//! # Invariant
//!
//! No heartbeat is acted on after a later one. Serial numbers order those that one controller
//! hears. A controller cannot know what its predecessors heard, so it acts only on heartbeats sent
//! since it took over.

use hawser_model::metadata::{Broker, BrokerState, Cluster, DiskState, Position};
use hawser_model::{DiskId, Instant, Map, NodeId, Nonce};
use hawser_protocol::peer::control::{Heartbeat, Registration};

use super::features::refusal_of;
use super::liveness::Contact;
use super::pending::PendingImage;
use super::reporter::{ChangeKind, EventText};

/// The outcome of a registration.
#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    Accepted,
    /// This process is registered already.
    Repeated,
    /// The broker must register again and name the process with this nonce, to prove that it is
    /// the newer one.
    Challenged(Nonce),
    /// A broker at another address has this id, and may yet turn out to be dead.
    Postponed,
    Refused(String),
}

/// The brokers' sessions with this controller.
pub struct Sessions {
    /// The metadata position that includes all the decisions of earlier controllers.
    took_over_at: Position,
    /// One for each registered broker.
    contacts: Map<NodeId, Contact>,
}

impl Sessions {
    pub fn new(pending: &PendingImage) -> Self {
        let contacts =
            pending.cluster().brokers().map(|it| (it.id, new_contact(pending))).collect();
        Self { took_over_at: pending.cluster().position, contacts }
    }

    pub fn register(
        &mut self,
        pending: &mut PendingImage,
        id: NodeId,
        registration: &Registration,
    ) -> Admission {
        if let Some(why) = refusal_of(pending.cluster(), registration.feature_levels) {
            return Admission::Refused(why);
        }
        let (now, known) = (pending.now(), pending.cluster().broker(id));
        match known {
            Some(known) if known.boot == registration.boot => {
                self.contact(id).hear(now, registration.unanswered_for);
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
            Some(known)
                if is_stranger_to(known, registration)
                    && self.contacts[&id].may_be_running(now, pending.settings().repair_grace) =>
            {
                if self.contact(id).must_report_rival(registration.boot) {
                    tracing::warn!(
                        broker = %id, address = %registration.peer,
                        "a process with other disks wants the id of a broker that is only silent. \
                         It gets it after controller.repair_grace, or `hawser remove-broker`"
                    );
                }
                return Admission::Postponed;
            }
            Some(known) if registration.replaces != Some(known.boot) => {
                return Admission::Challenged(known.boot);
            }
            _ => {}
        }
        let mut disks = known.map(|known| known.disks.clone()).unwrap_or_default();
        for disk in disks.values_mut().filter(|disk| disk.state != DiskState::Replaced) {
            disk.state = DiskState::Absent;
        }
        let first_disks = first_disks(pending.cluster(), known, registration);
        let Registration { boot, rack, kafka, peer, feature_levels, .. } = registration.clone();
        let broker_epoch = pending.cluster().next_broker_epoch();
        match known.map(|known| known.state) {
            None => pending.count_change(ChangeKind::BrokerJoined, id),
            Some(BrokerState::Fenced) => pending.count_change(ChangeKind::BrokerRestarted, id),
            Some(_) => pending.open_event(EventText::broker_restarted(id)),
        }
        let state = BrokerState::Live;
        pending.put_broker(Broker {
            id,
            broker_epoch,
            boot,
            chosen_range: Some(pending.cluster().next_producer_range()),
            state,
            rack,
            kafka,
            listeners: registration.listeners.clone(),
            peer,
            disks,
            first_disks,
            feature_levels,
            has_object_store: registration.has_object_store,
        });
        pending.review_brokers(&[id]);
        self.contacts.insert(id, new_contact(pending));
        pending.confirm_time(id, pending.confirmed_times().now);
        Admission::Accepted
    }

    /// Notes a heartbeat. False if it is from an earlier broker epoch, or a later one has arrived.
    pub fn hear(&mut self, pending: &mut PendingImage, id: NodeId, heartbeat: &Heartbeat) -> bool {
        let epoch = pending.cluster().broker(id).map(|broker| broker.broker_epoch);
        let is_new =
            epoch == Some(heartbeat.broker_epoch) && self.contact(id).admit(heartbeat.serial);
        if is_new {
            self.contact(id).hear(pending.now(), heartbeat.unanswered_for);
        }
        is_new
    }

    pub fn was_sent_since_takeover(&self, heartbeat: &Heartbeat) -> bool {
        heartbeat.applied >= self.took_over_at
    }

    /// Unfences a broker that has been heard for long enough, or begins its controlled shutdown.
    pub fn follow_state(&self, pending: &mut PendingImage, id: NodeId, is_stopping: bool) {
        let old = pending.broker(id).state;
        let new = if is_stopping { BrokerState::Stopping } else { BrokerState::Live };
        if new != old && (old != BrokerState::Fenced || self.contacts[&id].has_served_probation()) {
            pending.open_event(EventText::broker_heard(id, new));
            pending.put_broker(Broker { state: new, ..pending.broker(id).clone() });
            pending.review_brokers(&[id]);
        }
    }

    pub fn peer_down(&mut self, pending: &mut PendingImage, id: NodeId) {
        self.contacts.entry(id).and_modify(|it| it.note_end(pending.now()));
        let state = pending.cluster().broker(id).map(|broker| broker.state);
        if let Some(state) = state.filter(|&state| state != BrokerState::Fenced) {
            pending.open_event(EventText::broker_ended(id, state));
            self.fence(pending, &[id]);
        }
    }

    /// Whether every broker that counts as running has been heard lately, and by this controller.
    pub fn is_settled(&self, now: Instant, cluster: &Cluster) -> bool {
        running(cluster).all(|id| self.contacts[&id].is_steady(now))
    }

    pub fn is_out_of_touch(&self, now: Instant, broker: NodeId) -> bool {
        self.contacts.get(&broker).is_some_and(|it| it.is_out_of_touch(now))
    }

    /// Of those that are not fenced, or of all.
    pub fn has_lost_most_brokers(&self, now: Instant, cluster: &Cluster) -> bool {
        let is_overdue = |id: &NodeId| self.contacts[id].is_overdue(now);
        let all = cluster.brokers().map(|broker| broker.id);
        2 * running(cluster).filter(is_overdue).count() > running(cluster).count()
            || 2 * all.filter(is_overdue).count() > cluster.brokers().len()
    }

    pub fn fence_timed_out_brokers(&mut self, pending: &mut PendingImage) {
        let (now, running) = (pending.now(), running(pending.cluster()));
        let silent: Vec<_> = running.filter(|id| self.contacts[id].is_silent(now)).collect();
        let Some(first) = silent.first() else { return };
        pending.open_event(EventText::brokers_silent(&silent, self.contacts[first].silence(now)));
        self.fence(pending, &silent);
    }

    /// All are fenced before any of their partitions is reviewed, so that no leadership moves to
    /// another of them.
    fn fence(&mut self, pending: &mut PendingImage, brokers: &[NodeId]) {
        for &id in brokers {
            self.contact(id).fence(pending.now());
            pending.put_broker(Broker { state: BrokerState::Fenced, ..pending.broker(id).clone() });
        }
        pending.review_brokers(brokers);
    }

    fn contact(&mut self, id: NodeId) -> &mut Contact {
        self.contacts.get_mut(&id).expect("the broker is registered")
    }
}

/// Whether the process has neither the broker's address nor any of its disks.
fn is_stranger_to(known: &Broker, registration: &Registration) -> bool {
    known.peer != registration.peer
        && !known.disks.is_empty()
        && !registration.disks.iter().any(|disk| known.disks.contains_key(disk))
}

/// See [`Broker::first_disks`].
fn first_disks(cluster: &Cluster, known: Option<&Broker>, new: &Registration) -> Vec<DiskId> {
    match known {
        _ if !cluster.brokers_store_everything() => Vec::new(),
        Some(known) if !known.disks.is_empty() => Vec::new(),
        Some(known) if new.disks.is_empty() => known.first_disks.clone(),
        _ => new.disks.clone(),
    }
}

fn new_contact(pending: &PendingImage) -> Contact {
    Contact::new(pending.now(), pending.settings().broker_session_timeout)
}

fn running(cluster: &Cluster) -> impl Iterator<Item = NodeId> {
    cluster.brokers().filter(|broker| broker.is_up()).map(|broker| broker.id)
}
