//! Passes a leadership between two running replicas, so that no write is left in doubt and no producer backs off.
//!
//! Every planned election ends here, whether the balancer, an overload, a slow mark, an operator or a stop has caused it.
//! The two leaders hear of it at different moments, and each step waits for the event before it.
//!
//! 1. The former leader stops appending, and sends its successor the batches that it still owes.
//! 2. It then asks to follow. Only that makes the successor lead, which would otherwise drop those batches.
//! 3. Once it is accepted, it sends its producers on. The successor would have sent them back before.
//! 4. It acknowledges its last writes when the successor has committed them.
//!
//! A leader whose replica is dropped by a move could not follow, so it finishes its writes beforehand:
//! see [`hawser_replication::Leader::is_winding_down`].
//!
//! A broker that is about to lead refuses no batch. It holds them, and appends them in their order. So a move
//! between its own disks is no change of leader for its producers.
//!
//! # Invariant
//!
//! A replica that waits does only what it would if its metadata were late, and serves no one as a leader. Each
//! wait also ends after a stall timeout, or as soon as the metadata shows a fault, so it delays no failover.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use hawser_model::metadata::{BrokerState, Cluster, Partition, Replica, ReplicaState};
use hawser_model::{Instant, NodeId, PartitionId, ReplicaId};
use hawser_replication::{LocalReplica, Role};

use super::ReplicaManager;
use crate::env::Env;
use crate::replicas::Hosted;
use crate::view::View;
use crate::waiter::{Outcome, Waiter};

/// How long a refusal waits for a successor that a fault has made necessary. Stock clients back off as long.
pub const WAIT_AFTER_FAULT: Duration = Duration::from_millis(100);

/// A request's place among all that have come to this broker, and a batch's place in the request.
pub type Turn = (u64, usize);

#[derive(Default)]
pub struct HandOvers {
    /// The elected replicas that still follow, and the former leaders that still feed them.
    waiting: BTreeMap<ReplicaId, Wait>,
    /// The batches of the partitions that this broker is about to lead.
    held: BTreeMap<PartitionId, BTreeMap<Turn, Waiter>>,
}

struct Wait {
    partition: PartitionId,
    /// The other of the two leaders.
    other: (NodeId, ReplicaId),
    until: Instant,
}

impl HandOvers {
    pub fn forget(&mut self, replica_id: ReplicaId) {
        self.waiting.remove(&replica_id);
    }
}

/// Whether nothing has failed about a replica, so that only a plan can have ended its leadership.
fn is_sound(cluster: &Cluster, replica: &Replica) -> bool {
    replica.state == ReplicaState::InSync && cluster.is_up(replica.node)
        || cluster.broker(replica.node).is_some_and(|it| it.state == BrokerState::Stopping)
        || cluster.is_healthy(replica) && cluster.is_slow(replica.node, replica.disk)
}

/// Whether a replica that no longer leads can count on hearing what its successor commits.
pub fn is_handing_over(view: &View, replica: &LocalReplica) -> bool {
    let has_successor = match &replica.role {
        Role::Leader(leader) => leader.is_deposed(),
        Role::Follower(it) => {
            it.has_free_space && !it.is_in_conflict() && !view.unreachable.contains(&it.leader)
        }
        Role::Idle => false,
    };
    let own = || view.cluster.partition(replica.partition)?.replica(replica.id);
    has_successor && own().is_some_and(|it| is_sound(&view.cluster, it))
}

/// What requests use.
impl ReplicaManager {
    /// For how long a refusal may wait until it can name a new leader that is seen to lead. `None` if there is
    /// nothing to wait for.
    pub fn wait_for_successor(&self, view: &View, partition: &Partition) -> Option<Duration> {
        let wait_of = |own: &Replica| {
            let Hosted { replica, leading_since, .. } = self.replicas.get(own.id)?;
            let is_planned = match &replica.role {
                Role::Leader(it) if it.is_winding_down() => true,
                Role::Leader(it) if it.is_deposed() => {
                    self.hand_overs.waiting.contains_key(&own.id)
                }
                Role::Follower(it) if !it.is_accepted() => {
                    let (is_planned, age) =
                        (is_handing_over(view, replica), view.now() - *leading_since);
                    let most = view.config.settings.stall_timeout;
                    (age < if is_planned { most } else { WAIT_AFTER_FAULT })
                        .then_some(is_planned)?
                }
                _ => return None,
            };
            Some(if is_planned { Duration::MAX } else { WAIT_AFTER_FAULT })
        };
        partition.replicas.iter().filter(|it| it.node == view.config.id).filter_map(wait_of).max()
    }

    /// Whether a batch for the partition must be [held](Self::hold).
    #[inline]
    pub fn must_hold(&self, view: &View, id: PartitionId, partition: &Partition) -> bool {
        let HandOvers { waiting, held } = &self.hand_overs;
        (partition.moving.is_some() || !waiting.is_empty() || !held.is_empty())
            && (held.contains_key(&id) || self.is_about_to_lead(view, partition))
    }

    pub fn is_about_to_lead(&self, view: &View, partition: &Partition) -> bool {
        partition.leading_replica().is_some_and(|it| {
            let leader = || self.replicas.get(it.id)?.replica.leader();
            it.node == view.config.id
                && (self.hand_overs.waiting.contains_key(&it.id)
                    || leader().is_some_and(|it| it.is_changing_disks()))
        })
    }

    /// Waits until this broker leads the partition, or turns out not to. Its waiters are then woken by their turns.
    pub fn hold(&mut self, id: PartitionId, turn: Turn, waiter: Waiter) {
        let earlier = self.hand_overs.held.entry(id).or_default().insert(turn, waiter);
        assert!(earlier.is_none(), "a batch is held once at a time");
    }

    /// Whether any write still waits to be committed.
    pub fn has_unanswered_writes(&self) -> bool {
        self.replicas.ids().filter_map(|it| self.replicas.get(it)).any(|it| !it.waits.is_empty())
    }
}

/// What the replica manager uses.
impl ReplicaManager {
    /// Whether the replica should keep its role for now, although an election has given it another.
    pub(super) fn awaits_other_leader(
        &mut self,
        view: &View,
        (id, partition): (PartitionId, &Partition),
        replica_id: ReplicaId,
    ) -> bool {
        let other = self.awaited_leader(view, partition, replica_id);
        match (self.hand_overs.waiting.entry(replica_id), other) {
            (Entry::Vacant(_), None) => return false,
            (Entry::Vacant(entry), Some(other)) => {
                let until = view.now() + view.config.settings.stall_timeout;
                entry.insert(Wait { partition: id, other, until });
            }
            (Entry::Occupied(entry), Some(_)) if view.now() < entry.get().until => {}
            (Entry::Occupied(entry), _) => {
                entry.remove();
                return false;
            }
        }
        if let Some((leader, _)) = self.replicas.edit_leader(replica_id) {
            leader.hear_of(partition.epoch);
        }
        true
    }

    /// The replicas whose waits are over, among those that wait for a broker of which `has_news` holds.
    pub(super) fn ended_waits(
        &self,
        view: &View,
        has_news: impl Fn(NodeId) -> bool,
    ) -> Vec<(PartitionId, ReplicaId)> {
        let has_ended = |&(&replica_id, wait): &(&ReplicaId, &Wait)| {
            let awaited = |it| self.awaited_leader(view, it, replica_id);
            has_news(wait.other.0)
                && (view.now() >= wait.until
                    || view.cluster.partition(wait.partition).and_then(awaited).is_none())
        };
        let ended = self.hand_overs.waiting.iter().filter(has_ended);
        ended.map(|(&replica_id, it)| (it.partition, replica_id)).collect()
    }

    pub(super) fn release_held(&mut self, env: &mut Env) {
        let mut held = std::mem::take(&mut self.hand_overs.held);
        let is_over = |id: &PartitionId, _: &mut _| {
            !env.view.cluster.partition(*id).is_some_and(|it| self.is_about_to_lead(env.view, it))
        };
        for waiter in held.extract_if(.., is_over).flat_map(|it| it.1.into_values()) {
            env.out.wake(waiter, Outcome::Due);
        }
        self.hand_overs.held = held;
    }

    /// If a leader that is being deleted has only changed disks, its successor goes on with its tenure.
    pub(super) fn pass_tenure_on(&mut self, view: &View, former: &Hosted) -> Option<()> {
        let leader = former.replica.leader().filter(|it| it.is_changing_disks())?;
        let id = former.replica.partition;
        // A coordinator loads its state anew, and so knows no more than any other successor.
        view.cluster.topic(id.topic).filter(|it| !it.is_internal())?;
        let partition = view.cluster.partition(id)?;
        let successor = partition.leader.filter(|_| partition.epoch == leader.epoch().next())?;
        let successor = self.replicas.edit(successor)?;
        successor.inherited = Some(Box::new((partition.epoch, former.tenure(leader))));
        successor.fragile_writers = former.fragile_writers;
        Some(())
    }

    /// For an elected replica, the sound one that it still follows, unless that has asked to follow it in turn. For
    /// a sound former leader, the successor to which it owes batches.
    fn awaited_leader(
        &self,
        view: &View,
        partition: &Partition,
        own: ReplicaId,
    ) -> Option<(NodeId, ReplicaId)> {
        let (elected, replica) = (partition.leading_replica()?, &self.replicas.get(own)?.replica);
        match &replica.role {
            Role::Follower(follower)
                if elected.id == own
                    && follower.is_accepted()
                    && follower.epoch.next() == partition.epoch
                    && follower.leader != view.config.id =>
            {
                let mut there = partition.holders().filter(|it| it.node == follower.leader);
                let former = there.find(|it| is_sound(&view.cluster, it))?;
                Some((former.node, former.id)).filter(|&it| !self.feeds.has_parked(it))
            }
            Role::Leader(leader)
                if leader.epoch().next() == partition.epoch && elected.node != view.config.id =>
            {
                let owes = leader.owes_batches(&replica.log, elected.id)
                    && is_sound(&view.cluster, partition.replica(own)?);
                owes.then_some((elected.node, elected.id))
            }
            _ => None,
        }
    }
}
