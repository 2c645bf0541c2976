//! Tells when a change is *in force*: when no broker serves clients by older metadata.
//!
//! A broker that hears no controller goes on serving for [`LEASE`]. It goes on for longer if most
//! brokers tell it that they hear none either, since the controllers may all be down.
//!
//! # Invariant
//!
//! A change is in force only once at least half of the brokers have confirmed it, and every other
//! has outlasted its lease. A refused connection proves nothing: a firewall may have sent it.
//! A broker that has been removed may not have heard of that, so its lease counts too.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::metadata::{AccessVersion, Cluster};
use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::control::{AskId, FromBroker, LEASE};

use crate::Effect;
use crate::counting::have_half;

/// A broker looks at its lease once a second. The rest is for a deposed controller's last answers.
pub const LAPSES_AFTER: Duration = LEASE.saturating_add(Duration::from_secs(2));
/// A broker that has been out of touch for less than this has not told the others so.
const NOTICED_GAP: Duration = Duration::from_secs(2);
/// A broker that still waits by then has repeated its request.
const KEPT_FOR: Duration = Duration::from_secs(30);

pub struct Leases {
    /// Every change up to this index of the log is in force.
    in_force: u64,
    /// The awaited indexes that half of the brokers have, each with when that was first seen.
    confirmed: VecDeque<(u64, Instant)>,
    /// The later ones.
    unconfirmed: VecDeque<u64>,
    last_awaited: u64,
    /// The committed users and ACLs, and an index of the log that has them.
    access: (AccessVersion, u64),
    answers: BTreeMap<AskId, HeldAnswer>,
    contacts: BTreeMap<NodeId, Contact>,
    /// Stands for each broker that this controller has not heard since it took over.
    unheard: Contact,
    /// The index of the last removal of a broker, and when any removed broker may last have been heard.
    removal: (u64, Instant),
}

struct HeldAnswer {
    index: u64,
    since: Instant,
    answer: Effect,
}

#[derive(Clone, Copy)]
struct Contact {
    heard_at: Instant,
    /// Until then it may have told other brokers that it hears no controller.
    steady_since: Instant,
}

impl Leases {
    /// `inherited` has every change that earlier controllers made.
    pub fn new(now: Instant, inherited: &Cluster) -> Self {
        let (unheard, index) =
            (Contact { heard_at: now, steady_since: now }, inherited.position.index);
        let (in_force, confirmed, access, answers, contacts) = Default::default();
        let (unconfirmed, last_awaited) = ([index].into(), index);
        let mut leases = Self {
            in_force,
            confirmed,
            unconfirmed,
            last_awaited,
            access,
            answers,
            contacts,
            unheard,
            removal: (0, now),
        };
        leases.follow(inherited);
        leases
    }

    /// Notices a change of users or ACLs in the committed metadata, whatever has made it.
    pub fn follow(&mut self, cluster: &Cluster) {
        if self.access.0 != cluster.access().version() {
            self.access = (cluster.access().version(), cluster.position.index);
            self.await_index(cluster.position.index);
        }
    }

    /// The entry at `index`, of this controller or an earlier one, has removed a broker.
    pub fn follow_removal(&mut self, cluster: &Cluster, index: u64) {
        if index > self.removal.0 {
            let removed = self.contacts.extract_if(.., |&id, _| cluster.broker(id).is_none());
            let heard_at = removed.map(|(_, it)| it.heard_at).fold(self.removal.1, Instant::max);
            self.removal = (index, heard_at);
            self.await_index(index);
        }
    }

    pub fn in_force(&self) -> u64 {
        self.in_force
    }

    /// Only an index that is awaited comes into force.
    pub fn await_index(&mut self, index: u64) {
        if index > self.last_awaited {
            self.last_awaited = index;
            self.unconfirmed.push_back(index);
        }
    }

    /// The answer leaves once the committed users and ACLs are in force. So it also waits for an earlier
    /// try of its request, which has left nothing to do.
    pub fn hold(&mut self, now: Instant, id: AskId, answer: Effect) {
        let index = self.access.1;
        self.answers.entry(id).or_insert(HeldAnswer { index, since: now, answer });
    }

    pub fn hear_from(&mut self, now: Instant, broker: NodeId, message: &FromBroker) {
        let is_deaf = match message {
            FromBroker::Heartbeat(it) => it.unanswered_for.max(it.rights_age) >= NOTICED_GAP,
            _ => false,
        };
        let contact = self.contacts.entry(broker).or_insert(self.unheard);
        if is_deaf || now - contact.heard_at >= NOTICED_GAP {
            contact.steady_since = now;
        }
        contact.heard_at = now;
    }

    pub fn release(
        &mut self,
        now: Instant,
        cluster: &Cluster,
        has_applied: impl Fn(NodeId, u64) -> bool,
        out: &mut Vec<Effect>,
    ) {
        let has_lapsed = |at: Instant| now - at >= LAPSES_AFTER;
        let contact = |id| self.contacts.get(&id).unwrap_or(&self.unheard);
        let is_confirmed = |index: &mut u64| !are_most(cluster, |id| !has_applied(id, *index));
        while let Some(index) = self.unconfirmed.pop_front_if(is_confirmed) {
            self.confirmed.push_back((index, now));
        }
        let is_in_force = |&mut (index, confirmed_at): &mut (u64, Instant)| {
            let mut lacking = cluster.brokers().filter(|it| !has_applied(it.id, index)).peekable();
            let may_have_renewed =
                |id| !has_applied(id, index) || !has_lapsed(contact(id).steady_since);
            let awaits_removed = self.removal.0 > self.in_force;
            lacking.peek().is_none() && !awaits_removed
                || has_lapsed(confirmed_at)
                || lacking.all(|it| has_lapsed(contact(it.id).heard_at))
                    && (!awaits_removed || has_lapsed(self.removal.1))
                    && !are_most(cluster, may_have_renewed)
        };
        let mut in_force = self.in_force;
        while let Some((index, _)) = self.confirmed.pop_front_if(is_in_force) {
            in_force = index;
        }
        self.in_force = in_force;
        let due = self.answers.extract_if(.., |_, held| held.index <= self.in_force);
        out.extend(due.map(|(_, held)| held.answer));
        self.answers.retain(|_, held| now - held.since < KEPT_FOR);
    }
}

/// Whether those brokers are enough to renew one another's leases. They may not know the newcomers.
fn are_most(cluster: &Cluster, is_among: impl Fn(NodeId) -> bool) -> bool {
    !have_half(cluster, |broker| !is_among(broker))
}
