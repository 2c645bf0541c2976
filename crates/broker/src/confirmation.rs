//! Confirms that a leader still leads, before it gives an answer that a deposed leader would get
//! wrong. This serves the same purpose as Raft's ReadIndex.
//!
//! # Invariant
//!
//! A confirmation means that no later leader epoch had a leader at the time when the confirmation
//! was requested. Any successor would be one of the electable replicas, so it is enough that each
//! of those is still following *after* the request. If one of them does not answer, the controller
//! is asked instead. No clock is trusted.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{Instant, LeaderEpoch, ReplicaId};
use hawser_protocol::peer::admin;
use hawser_replication::{Leader, Peer};

use crate::Broker;
use crate::broker::Then;
use crate::stream::Probe;

const WAIT_FOR_FOLLOWERS: Duration = Duration::from_millis(200);
const WAIT_IN_ALL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Confirmations {
    waiting: BTreeMap<u64, Waiter>,
    last_serial: u64,
    needs_recheck: bool,
    is_asking_controller: bool,
}

struct Waiter {
    replica_id: ReplicaId,
    epoch: LeaderEpoch,
    since: Instant,
    /// One probe to the broker of each electable replica. `None` if one of those replicas is not
    /// following.
    probes: Option<Vec<Probe>>,
    /// Whether the controller has shown, since the request, that this broker's metadata is current.
    is_confirmed_by_controller: bool,
    then: Then<bool>,
}

impl Confirmations {
    pub fn recheck(&mut self) {
        self.needs_recheck = true;
    }
}

fn electable(leader: &Leader) -> impl Iterator<Item = &Peer> {
    leader.peers().iter().filter(|peer| peer.is_electable())
}

impl Broker {
    /// Calls `then` with true only if the replica leads, and has done so since before this call.
    pub(crate) fn when_confirmed(
        &mut self,
        replica_id: ReplicaId,
        then: impl FnOnce(&mut Self, bool) + Send + 'static,
    ) {
        let Some(leader) = self.replicas.get(replica_id).and_then(|hosted| hosted.replica.leader())
        else {
            return then(self, false);
        };
        let probe =
            |peer: &Peer| self.feeds.probe(peer.replica.node).filter(|_| peer.is_following());
        let waiter = Waiter {
            replica_id,
            epoch: leader.epoch(),
            since: self.clock.now(),
            probes: electable(leader).map(probe).collect(),
            is_confirmed_by_controller: false,
            then: Box::new(then),
        };
        self.confirmations.last_serial += 1;
        self.confirmations.waiting.insert(self.confirmations.last_serial, waiter);
        self.confirmations.recheck();
    }

    pub(crate) fn are_confirmations_settled(&self) -> bool {
        !self.confirmations.needs_recheck
    }

    pub(crate) fn settle_confirmations(&mut self) {
        if !std::mem::take(&mut self.confirmations.needs_recheck) {
            return;
        }
        let waiting = self.confirmations.waiting.iter();
        let decided = waiting.filter_map(|(&serial, waiter)| Some((serial, self.decide(waiter)?)));
        for (serial, confirmed) in decided.collect::<Vec<_>>() {
            let waiter = self.confirmations.waiting.remove(&serial).expect("it was just seen");
            if !confirmed {
                self.connections.note_unconfirmed_leader(self.clock.now());
            }
            (waiter.then)(self, confirmed);
        }
        self.fall_back_on_controller();
    }

    fn decide(&self, waiter: &Waiter) -> Option<bool> {
        let leader =
            self.replicas.get(waiter.replica_id).and_then(|hosted| hosted.replica.leader());
        let Some(leader) = leader.filter(|it| it.epoch() == waiter.epoch && !it.is_deposed())
        else {
            return Some(false);
        };
        let all_answered = |probes: &Vec<Probe>| probes.iter().all(|&p| self.feeds.has_answered(p));
        let followers_agree = waiter.probes.as_ref().is_some_and(all_answered)
            && electable(leader).all(Peer::is_following);
        if waiter.is_confirmed_by_controller || followers_agree {
            return Some(true);
        }
        (self.clock.now() - waiter.since > WAIT_IN_ALL).then_some(false)
    }

    fn fall_back_on_controller(&mut self) {
        let now = self.clock.now();
        let confirmations = &mut self.confirmations;
        let needs_it = |it: &Waiter| it.probes.is_none() || now - it.since > WAIT_FOR_FOLLOWERS;
        if confirmations.is_asking_controller || !confirmations.waiting.values().any(needs_it) {
            return;
        }
        confirmations.is_asking_controller = true;
        let asked_for = ..=confirmations.last_serial;
        self.ask(admin::Request::Barrier, WAIT_IN_ALL, move |broker, reply| {
            let confirmations = &mut broker.confirmations;
            confirmations.is_asking_controller = false;
            confirmations.recheck();
            for (_, waiter) in confirmations.waiting.range_mut(asked_for) {
                waiter.is_confirmed_by_controller |= reply.is_some();
            }
        });
    }
}
