//! Holds back the answer to a change of users or ACLs until no broker goes by the old ones.
//!
//! A broker that hears no controller goes on by its old users and ACLs for [`ACCESS_LEASE`]. It goes
//! on for longer if most brokers tell it that they hear none either, since the controllers may all be
//! down.
//!
//! # Invariant
//!
//! Such a change is acknowledged only once every broker has it, has ended, or has run out of its
//! lease. A broker cannot start again without a controller.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::control::{ACCESS_LEASE, AskId, FromBroker};

use crate::Effect;

/// A broker looks at its lease once a second. The rest is for a deposed controller's last answers.
const LAPSES_AFTER: Duration = ACCESS_LEASE.saturating_add(Duration::from_secs(2));
/// A broker that has been out of touch for less than this has not told the others so.
const NOTICED_GAP: Duration = Duration::from_secs(2);
/// A broker that still waits by then has repeated its request.
const KEPT_FOR: Duration = Duration::from_secs(30);

pub struct AccessAnswers {
    waiting: BTreeMap<AskId, Waiting>,
    contacts: BTreeMap<NodeId, Contact>,
    /// Stands for each broker that this controller has not heard since it took over.
    unheard: Contact,
}

struct Waiting {
    /// What the brokers must have applied.
    index: u64,
    since: Instant,
    /// From then on, no majority of the brokers was without the change.
    widespread_at: Option<Instant>,
    answer: Effect,
}

#[derive(Clone, Copy)]
struct Contact {
    heard_at: Instant,
    /// Until then it may have told other brokers that it hears no controller.
    steady_since: Instant,
    has_ended: bool,
}

impl AccessAnswers {
    pub fn new(now: Instant, ended: Vec<NodeId>) -> Self {
        let unheard = Contact { heard_at: now, steady_since: now, has_ended: false };
        let contacts = ended.into_iter().map(|id| (id, Contact { has_ended: true, ..unheard }));
        Self { waiting: BTreeMap::new(), contacts: contacts.collect(), unheard }
    }

    pub fn hold(&mut self, now: Instant, id: AskId, index: u64, answer: Effect) {
        let waiting = Waiting { index, since: now, widespread_at: None, answer };
        self.waiting.entry(id).or_insert(waiting);
    }

    pub fn hear_from(&mut self, now: Instant, broker: NodeId, message: &FromBroker) {
        let is_deaf = match message {
            FromBroker::Heartbeat(it) => it.unanswered_for.max(it.rights_age) >= NOTICED_GAP,
            _ => false,
        };
        self.note(now, broker, is_deaf).has_ended = false;
    }

    pub fn peer_down(&mut self, now: Instant, broker: NodeId) {
        self.note(now, broker, false).has_ended = true;
    }

    fn note(&mut self, now: Instant, broker: NodeId, is_deaf: bool) -> &mut Contact {
        let contact = self.contacts.entry(broker).or_insert(self.unheard);
        if is_deaf || now - contact.heard_at >= NOTICED_GAP {
            contact.steady_since = now;
        }
        contact.heard_at = now;
        contact
    }

    pub fn release(
        &mut self,
        now: Instant,
        cluster: &Cluster,
        has_applied: impl Fn(NodeId, u64) -> bool,
        out: &mut Vec<Effect>,
    ) {
        let has_lapsed = |at: Instant| now - at >= LAPSES_AFTER;
        let is_majority = |count: usize| 2 * count > cluster.brokers().len();
        let is_due = |_: &AskId, waiting: &mut Waiting| {
            let (mut lacking, mut leased, mut unsteady) = (0, 0, 0);
            for broker in cluster.brokers() {
                let contact = self.contacts.get(&broker.id).unwrap_or(&self.unheard);
                let lacks_it = !contact.has_ended && !has_applied(broker.id, waiting.index);
                lacking += usize::from(lacks_it);
                leased += usize::from(lacks_it && !has_lapsed(contact.heard_at));
                unsteady += usize::from(lacks_it || !has_lapsed(contact.steady_since));
            }
            if is_majority(lacking) {
                return false;
            }
            let widespread_at = *waiting.widespread_at.get_or_insert(now);
            lacking == 0 || has_lapsed(widespread_at) || leased == 0 && !is_majority(unsteady)
        };
        out.extend(self.waiting.extract_if(.., is_due).map(|(_, waiting)| waiting.answer));
        self.waiting.retain(|_, waiting| now - waiting.since < KEPT_FOR);
    }
}
