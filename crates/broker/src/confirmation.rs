//! Confirms that a leader still leads, before it gives an answer that a deposed leader would get
//! wrong. This serves the same purpose as Raft's ReadIndex.
//!
//! # Invariant
//!
//! A confirmation means that no later leader epoch had a leader at the time when the confirmation
//! was requested. Any successor would be one of the electable replicas, so it is enough that each
//! of those is still following *after* the request. If one of them does not answer, the controller
//! is asked instead. No clock is trusted.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{Instant, LeaderEpoch, ReplicaId};
use hawser_protocol::peer::admin;
use hawser_replication::{Leader, Peer};

use crate::env::Env;
use crate::replicas::Replicas;
use crate::stream::{Feeds, Probe};
use crate::waiter::{Outcome, ReplicaTask, Waiter};

const WAIT_FOR_FOLLOWERS: Duration = Duration::from_millis(200);
const WAIT_IN_ALL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Confirmations {
    waiting: BTreeMap<u64, Pending>,
    last_serial: u64,
    needs_recheck: bool,
    is_asking_controller: bool,
}

struct Pending {
    replica_id: ReplicaId,
    epoch: LeaderEpoch,
    since: Instant,
    /// One probe to the broker of each electable replica. `None` if one of those replicas is not
    /// following.
    probes: Option<Vec<Probe>>,
    /// Whether the controller has shown, since the request, that this broker's metadata is current.
    is_confirmed_by_controller: bool,
    waiter: Waiter,
}

impl Confirmations {
    /// The wait ends with `Outcome::Confirmed(true)` only if the replica leads, and has done so
    /// since before this call.
    pub fn request(
        &mut self,
        env: &mut Env,
        replicas: &Replicas,
        feeds: &mut Feeds,
        replica_id: ReplicaId,
        waiter: Waiter,
    ) {
        let Some(leader) = leader(replicas, replica_id) else {
            return env.out.wake(waiter, Outcome::Confirmed(false));
        };
        let probe = |peer: &Peer| feeds.probe(peer.replica.node).filter(|_| peer.is_following());
        let pending = Pending {
            replica_id,
            epoch: leader.epoch(),
            since: env.view.now(),
            probes: electable(leader).map(probe).collect(),
            is_confirmed_by_controller: false,
            waiter,
        };
        self.last_serial += 1;
        self.waiting.insert(self.last_serial, pending);
        self.recheck();
    }

    pub fn recheck(&mut self) {
        self.needs_recheck = true;
    }

    pub fn needs_recheck(&self) -> bool {
        self.needs_recheck
    }

    /// Ends the waits that can be decided. Returns false if nothing has changed since the last call.
    pub fn settle(&mut self, env: &mut Env, replicas: &Replicas, feeds: &Feeds) -> bool {
        if !std::mem::take(&mut self.needs_recheck) {
            return false;
        }
        let (now, verdict) = (env.view.now(), Cell::new(None));
        let is_decided = |_: &u64, pending: &mut Pending| {
            verdict.set(pending.decide(replicas, feeds, now));
            verdict.get().is_some()
        };
        for (_, pending) in self.waiting.extract_if(.., is_decided) {
            env.out.wake(pending.waiter, Outcome::Confirmed(verdict.get() == Some(true)));
        }
        true
    }

    pub fn fall_back_on_controller(&mut self, env: &mut Env) {
        let now = env.view.now();
        let needs_it = |it: &Pending| it.probes.is_none() || now - it.since > WAIT_FOR_FOLLOWERS;
        if !self.is_asking_controller && self.waiting.values().any(needs_it) {
            self.is_asking_controller = true;
            let task = ReplicaTask::ConfirmLeaders { through: self.last_serial };
            env.ask(admin::Request::Barrier, WAIT_IN_ALL, task);
        }
    }

    /// The controller's answer counts only for the confirmations that were requested before it was
    /// asked.
    pub fn take_answer(&mut self, through: u64, has_answered: bool) {
        (self.is_asking_controller, self.needs_recheck) = (false, true);
        for (_, pending) in self.waiting.range_mut(..=through) {
            pending.is_confirmed_by_controller |= has_answered;
        }
    }
}

impl Pending {
    fn decide(&self, replicas: &Replicas, feeds: &Feeds, now: Instant) -> Option<bool> {
        let leader = leader(replicas, self.replica_id);
        let Some(leader) = leader.filter(|it| it.epoch() == self.epoch && !it.is_deposed()) else {
            return Some(false);
        };
        let all_answered = |probes: &Vec<Probe>| probes.iter().all(|&it| feeds.has_answered(it));
        let followers_agree = self.probes.as_ref().is_some_and(all_answered)
            && electable(leader).all(Peer::is_following);
        if self.is_confirmed_by_controller || followers_agree {
            return Some(true);
        }
        (now - self.since > WAIT_IN_ALL).then_some(false)
    }
}

fn leader(replicas: &Replicas, replica_id: ReplicaId) -> Option<&Leader> {
    replicas.get(replica_id)?.replica.leader()
}

fn electable(leader: &Leader) -> impl Iterator<Item = &Peer> {
    leader.peers().iter().filter(|peer| peer.is_electable())
}

#[cfg(test)]
mod tests {
    use hawser_model::metadata::Replica;
    use hawser_model::{NodeId, Nonce};

    use super::*;
    use crate::fixtures::{REPLICA, SLOT, leader_of, partition, shared, waiter, woken};
    use crate::replicas::Hosted;

    #[test]
    fn with_a_silent_follower_only_a_later_answer_of_the_controller_confirms_a_leader() {
        let (mut shared, mut partition, mut replicas) =
            (shared(), partition(), Replicas::default());
        let follower =
            Replica { id: ReplicaId::new(2), node: NodeId::new(2), ..partition.replicas[0] };
        partition.replicas.push(follower);
        replicas.add(Hosted::new(leader_of(&partition), SLOT, Nonce::default(), 0));
        let (mut confirmations, mut feeds, env) =
            (Confirmations::default(), Feeds::default(), &mut shared.env());

        confirmations.request(env, &replicas, &mut feeds, REPLICA, waiter(1));
        confirmations.fall_back_on_controller(env);
        confirmations.request(env, &replicas, &mut feeds, REPLICA, waiter(2));
        confirmations.take_answer(1, true);
        confirmations.settle(env, &replicas, &feeds);
        assert_eq!(woken(env.out), ["1: Confirmed(true)"]);

        replicas.edit_leader(REPLICA).unwrap().0.hear_of(partition.epoch.next());
        confirmations.take_answer(2, true);
        confirmations.settle(env, &replicas, &feeds);
        assert_eq!(woken(env.out), ["2: Confirmed(false)"]);
    }
}
