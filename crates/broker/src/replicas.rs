//! The table of the replicas that this broker hosts, which tracks the ones that have changed.
//! It is divided into [shards](shard), so that several threads can settle it.
//!
//! # Invariant
//!
//! No edit goes unsettled. A `&mut Hosted` comes only from [`Replicas::edit`], which *touches* the
//! replica (marks it as dirty), and from [`Replicas::settle_touched`], which is where it is settled.
//! The few changes that have no consequences to settle each have a method of their own.

mod shard;
mod torn;

use std::cell::Cell;
use std::time::Duration;

use hawser_model::metadata::Partition;
use hawser_model::{
    Instant, LeaderEpoch, LeaderGaps, NodeId, Nonce, PartitionId, ReplicaId, Retention,
};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::fetch::Bounds;
use hawser_protocol::peer::pull::{Follow, Step};
use hawser_replication::{Leader, LocalReplica, Log};
use hawser_storage::Neighbourhood;

use self::shard::Shard;
pub use self::shard::{Access, PREFETCHED, Post};
pub use self::torn::sought_in;
use crate::commit_waits::CommitWaits;
use crate::compaction::Compacting;
use crate::event::DiskSlot;
use crate::fragile_writers::FragileWriters;
use crate::served::Served;
use crate::workers::{Job, Workers};

/// The same on every machine, so that each behaves as the simulator does. There are more than
/// threads, so that a thread which begins late is given less.
pub const SHARDS: usize = 8;

/// Fewer visits are not worth another thread, nor a set of results for each shard.
const LEAST_DIVIDED_VISITS: usize = 128;

const TOUCHES_PER_TICK: usize = 4000;

/// How long followers keep their committed batches in memory after a consumer has fetched from one.
const FOLLOWER_READS_LAST: Duration = Duration::from_secs(30);

pub struct Hosted {
    pub replica: LocalReplica,
    pub slot: DiskSlot,
    pub waits: CommitWaits,
    /// For a replica that does not lead: when it was last assigned its role.
    pub leading_since: Instant,
    /// A leader epoch in which it goes on with the tenure of a replica on another of this broker's disks.
    pub inherited: Option<Box<(LeaderEpoch, Tenure)>>,
    pub fragile_writers: FragileWriters,
    /// The replica's size on disk.
    pub bytes: u64,
    pub compacting: Compacting,
    pub retention: Option<Retention>,
    pub leader_gaps: LeaderGaps,
    /// What its disk was last told by [`Command::SetCached`](hawser_storage::Command::SetCached).
    pub is_cached: bool,
    pub neighbourhood: Option<Neighbourhood>,
    /// The log's bounds and committed weight when the replica was last settled. A change wakes the
    /// waiting fetches, and is charged to the tail budget.
    pub settled_bounds: Bounds,
    pub settled_weight: u64,
    /// Whether a read of its batch headers is in flight, or waits to be retried.
    pub is_scanning: bool,
    /// The page of its archive that is being read, and the leader epoch in which that began.
    pub page_read: Option<(LeaderEpoch, u32)>,
    /// Whether it is in the agenda's lists of the same names.
    pub is_watched: bool,
    pub is_unnoted: bool,
    /// Whether time alone could change it, as of when it was last settled.
    pub needs_watching: bool,
    disk_session: Nonce,
    reported_traffic: [u64; 2],
    /// What the memory of its producers was when it was last settled, in bytes.
    producer_bytes: usize,
    is_touched: bool,
}

/// A replica that leads, as far as this broker knows.
#[derive(Clone, Copy)]
pub struct Leading<'a> {
    pub replica_id: ReplicaId,
    pub hosted: &'a Hosted,
    pub leader: &'a Leader,
    pub log: &'a Log,
}

/// The time for which this broker has led a partition without a break, on whichever of its disks.
#[derive(Clone, Copy)]
pub struct Tenure {
    pub first_epoch: LeaderEpoch,
    since: Instant,
}

impl Leading<'_> {
    pub fn tenure(&self) -> Tenure {
        self.hosted.tenure(self.leader)
    }

    /// When this broker took over from another leader. `None` if it is the partition's first.
    pub fn elected_at(&self) -> Option<Instant> {
        let Tenure { first_epoch, since } = self.tenure();
        (first_epoch > LeaderEpoch::default()).then_some(since)
    }
}

/// A leader that is lent to the replication stream, which may only take its followers' next steps.
pub struct Feeder<'a> {
    leader: &'a mut Leader,
    log: &'a mut Log,
}

#[derive(Default)]
pub struct Replicas {
    shards: [Shard; SHARDS],
    workers: Box<dyn Workers>,
    to_touch: Vec<ReplicaId>,
    followers_read_until: Cell<Instant>,
    pub served: Served,
    searches: torn::Searches,
}

impl Hosted {
    pub fn new(replica: LocalReplica, slot: DiskSlot, disk_session: Nonce, bytes: u64) -> Self {
        let weight = replica.log.committed_weight();
        Self {
            slot,
            waits: CommitWaits::default(),
            leading_since: Instant::default(),
            inherited: None,
            fragile_writers: FragileWriters::default(),
            bytes,
            compacting: Compacting::default(),
            retention: None,
            leader_gaps: LeaderGaps::default(),
            is_cached: true,
            neighbourhood: None,
            settled_bounds: replica.log.bounds(),
            settled_weight: weight,
            is_scanning: false,
            page_read: None,
            is_watched: false,
            is_unnoted: false,
            needs_watching: false,
            disk_session,
            reported_traffic: replica.log.committed_traffic(),
            producer_bytes: 0,
            is_touched: false,
            replica,
        }
    }

    pub fn place(&mut self, slot: DiskSlot, disk_session: Nonce) {
        (self.slot, self.disk_session) = (slot, disk_session);
    }

    /// `leader` is its own role.
    pub fn tenure(&self, leader: &Leader) -> Tenure {
        let inherited = self.inherited.as_deref().filter(|it| it.0 == leader.epoch());
        inherited
            .map_or(Tenure { first_epoch: leader.epoch(), since: self.leading_since }, |it| it.1)
    }

    fn touch(&mut self, touched: &mut Vec<ReplicaId>) -> &mut Self {
        if !std::mem::replace(&mut self.is_touched, true) {
            touched.push(self.replica.id);
        }
        self
    }

    fn leading(&self) -> Option<Leading<'_>> {
        let leader = self.replica.leader().filter(|leader| !leader.is_deposed())?;
        Some(Leading { replica_id: self.replica.id, hosted: self, leader, log: &self.replica.log })
    }
}

impl std::fmt::Debug for Hosted {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.replica.fmt(f)
    }
}

impl Feeder<'_> {
    pub fn state(&self) -> (&Leader, &Log) {
        (self.leader, self.log)
    }

    pub fn feed(&mut self, follower: ReplicaId, max_bytes: usize) -> Option<(Step, usize)> {
        self.leader.feed(self.log, follower, max_bytes)
    }
}

/// The ids of a broker's replicas often have a stride in common, so they are hashed.
fn shard_of(replica_id: ReplicaId) -> usize {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let mixed = replica_id.get().wrapping_mul(GOLDEN_RATIO);
    ((mixed ^ (mixed >> 32)).wrapping_mul(GOLDEN_RATIO) >> (u64::BITS - SHARDS.ilog2())) as usize
}

impl Replicas {
    pub fn employ(&mut self, workers: Box<dyn Workers>) {
        self.workers = workers;
    }

    fn hosted(&self) -> impl Iterator<Item = &Hosted> {
        self.shards.iter().flat_map(|it| it.hosted.values().map(Box::as_ref))
    }

    fn get_mut(&mut self, replica_id: ReplicaId) -> Option<&mut Hosted> {
        self.shards[shard_of(replica_id)].hosted.get_mut(&replica_id).map(Box::as_mut)
    }

    /// The replica's shard, once that has taken all its posts.
    fn caught_up(&mut self, replica_id: ReplicaId) -> &mut Shard {
        let shard = &mut self.shards[shard_of(replica_id)];
        shard.take_posts();
        shard
    }

    /// The replica takes this when it is settled, or is made to catch up.
    pub fn post(&mut self, replica_id: ReplicaId, post: Post) {
        self.shards[shard_of(replica_id)].posts.push((replica_id, post));
    }

    /// Has a replica take its posts, which it must before its role or its subscriptions change.
    pub fn catch_up(&mut self, replica_id: ReplicaId) {
        self.caught_up(replica_id);
    }

    /// Takes no more than the first [`PREFETCHED`].
    pub fn prefetch(&self, replica_ids: impl Iterator<Item = ReplicaId>, access: Access) {
        shard::prefetch_all(replica_ids.filter_map(|it| self.get(it)), access);
    }

    pub fn all(&self) -> impl Iterator<Item = &LocalReplica> {
        self.hosted().map(|hosted| &hosted.replica)
    }

    pub fn ids(&self) -> impl Iterator<Item = ReplicaId> {
        self.shards.iter().flat_map(|it| it.hosted.keys().copied())
    }

    pub fn on_disk(&self, slot: DiskSlot) -> Vec<(PartitionId, ReplicaId)> {
        let there = self.hosted().filter(|hosted| hosted.slot == slot);
        there.map(|hosted| (hosted.replica.partition, hosted.replica.id)).collect()
    }

    pub fn get(&self, replica_id: ReplicaId) -> Option<&Hosted> {
        self.shards[shard_of(replica_id)].hosted.get(&replica_id).map(Box::as_ref)
    }

    pub fn log(&self, replica_id: ReplicaId) -> Option<&Log> {
        Some(&self.get(replica_id)?.replica.log)
    }

    pub fn as_leading(&self, replica_id: ReplicaId) -> Option<Leading<'_>> {
        self.get(replica_id)?.leading()
    }

    /// The partition's leader if it is on the broker `own`, or else the error for a client.
    pub fn leading(&self, own: NodeId, partition: &Partition) -> Result<Leading<'_>, ErrorCode> {
        let replica = partition.leading_replica().filter(|leader| leader.node == own);
        let replica_id = replica.ok_or(ErrorCode::NotLeaderOrFollower)?.id;
        let hosted = self.get(replica_id).ok_or(ErrorCode::KafkaStorageError)?;
        hosted.leading().ok_or(ErrorCode::NotLeaderOrFollower)
    }

    pub fn note_read_of_follower(&self, now: Instant) {
        self.followers_read_until.set(now + FOLLOWER_READS_LAST);
    }

    /// Whether a consumer has lately fetched from any follower on this broker.
    pub fn are_followers_read(&self, now: Instant) -> bool {
        now < self.followers_read_until.get()
    }

    pub fn count(&self) -> usize {
        self.shards.iter().map(|it| it.hosted.len()).sum()
    }

    /// The memory that the producers of all replicas take, in bytes.
    pub fn producer_bytes(&self) -> usize {
        self.shards.iter().map(|it| it.producer_bytes).sum()
    }

    pub fn add(&mut self, hosted: impl Into<Box<Hosted>>) {
        let mut hosted = hosted.into();
        self.remove(hosted.replica.id);
        (hosted.is_watched, hosted.is_unnoted) = (false, false);
        hosted.producer_bytes = hosted.replica.log.producer_state().memory_bytes();
        let shard = self.caught_up(hosted.replica.id);
        shard.producer_bytes += hosted.producer_bytes;
        shard.hosted.insert(hosted.replica.id, hosted);
    }

    pub fn remove(&mut self, replica_id: ReplicaId) -> Option<Box<Hosted>> {
        let shard = self.caught_up(replica_id);
        shard.hosted.remove(&replica_id).inspect(|it| shard.producer_bytes -= it.producer_bytes)
    }

    /// Returns a replica for editing, and touches it so that this step settles it.
    pub fn edit(&mut self, replica_id: ReplicaId) -> Option<&mut Hosted> {
        let shard = &mut self.shards[shard_of(replica_id)];
        Some(shard.hosted.get_mut(&replica_id)?.touch(&mut shard.touched))
    }

    pub fn edit_or_add(
        &mut self,
        replica_id: ReplicaId,
        new: impl FnOnce() -> Hosted,
    ) -> &mut Hosted {
        let shard = self.caught_up(replica_id);
        shard.hosted.entry(replica_id).or_insert_with(|| Box::new(new())).touch(&mut shard.touched)
    }

    pub fn edit_leader(&mut self, replica_id: ReplicaId) -> Option<(&mut Leader, &mut Log)> {
        self.edit(replica_id)?.replica.as_leader()
    }

    pub fn touch(&mut self, replica_id: ReplicaId) {
        self.edit(replica_id);
    }

    /// Like [`Self::edit_leader`], for a change in who follows it.
    pub fn edit_subscriptions(&mut self, replica_id: ReplicaId) -> Option<(&mut Leader, &mut Log)> {
        self.catch_up(replica_id);
        self.edit_leader(replica_id)
    }

    /// For a caller that runs after this step's settling, or has very many replicas to touch. The latest
    /// are touched at the next tick, and the others at later ones.
    pub fn touch_later(&mut self, replica_id: ReplicaId) {
        self.to_touch.push(replica_id);
    }

    pub fn tick(&mut self) {
        let due = self.to_touch.split_off(self.to_touch.len().saturating_sub(TOUCHES_PER_TICK));
        due.into_iter().for_each(|it| self.touch(it));
    }

    /// A leader that has a commit waiting is watched, so settling it can wait.
    pub fn unsubscribe(&mut self, leader: ReplicaId, follower: ReplicaId) {
        self.catch_up(leader);
        if let Some((role, _)) = self.get_mut(leader).and_then(|it| it.replica.as_leader()) {
            role.unsubscribe(follower);
            self.touch_later(leader);
        }
    }

    /// Whether any replica is touched, or has a post to take.
    pub fn any_touched(&self) -> bool {
        self.visits_due() > 0
    }

    pub fn visits_due(&self) -> usize {
        self.shards.iter().map(Shard::visits_due).sum()
    }

    /// How many sets of results it would now take to settle the replicas.
    pub fn parts_due(&self) -> usize {
        if self.visits_due() < LEAST_DIVIDED_VISITS { 1 } else { SHARDS }
    }

    /// Delivers the posts, and calls `settle` on each touched replica, with its [part's](Self::parts_due) results.
    pub fn settle_touched<T: Send>(
        &mut self,
        results: &mut [T; SHARDS],
        settle: impl Fn(&mut Hosted, &mut T) + Sync,
    ) {
        let (visits, settle) = (self.visits_due(), &settle);
        if self.parts_due() == 1 {
            let mut job = || {
                let due = self.shards.iter_mut().filter(|it| it.visits_due() > 0);
                due.for_each(|it| it.settle(|hosted| settle(hosted, &mut results[0])))
            };
            return self.workers.run(&mut [&mut job], visits);
        }
        let mut results = results.iter_mut();
        let mut jobs = self.shards.each_mut().map(|shard| {
            let results = results.next().expect("each shard has results");
            move || shard.settle(|hosted| settle(hosted, results))
        });
        self.workers.run(&mut jobs.each_mut().map(|job| job as Job), visits);
    }

    pub fn feeder(&mut self, replica_id: ReplicaId) -> Option<Feeder<'_>> {
        let (leader, log) = self.get_mut(replica_id)?.replica.as_leader()?;
        Some(Feeder { leader, log })
    }

    /// A follower's request to follow its leader, and the broker to send that to.
    pub fn ask_to_follow(&mut self, replica_id: ReplicaId) -> Option<(NodeId, Follow)> {
        self.catch_up(replica_id);
        let hosted = self.get_mut(replica_id)?;
        let partition = hosted.replica.partition;
        let (follower, log) = hosted.replica.as_follower()?;
        Some((follower.leader, follower.ask(log, partition, hosted.disk_session)))
    }

    /// Returns false if the replica is not hosted here.
    pub fn set_size(&mut self, replica_id: ReplicaId, bytes: u64) -> bool {
        self.get_mut(replica_id).map(|hosted| hosted.bytes = bytes).is_some()
    }

    /// A replica, and how many batches and bytes it has committed since the last call. If none, its
    /// queues shrink.
    pub fn take_traffic(&mut self, replica_id: ReplicaId) -> Option<(&Hosted, [u64; 2])> {
        let hosted = self.get_mut(replica_id)?;
        let counts = hosted.replica.log.committed_traffic();
        let earlier = std::mem::replace(&mut hosted.reported_traffic, counts);
        let traffic = [counts[0] - earlier[0], counts[1] - earlier[1]];
        if counts == earlier {
            hosted.replica.log.shrink();
            hosted.waits.shrink();
        }
        Some((hosted, traffic))
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::Timestamp;
    use hawser_storage::Ticket;

    use super::*;
    use crate::fixtures::{REPLICA, SLOT, batch, leader_of, partition};

    #[test]
    fn a_replica_is_settled_once_however_often_it_was_edited_and_not_at_all_otherwise() {
        let mut replicas = Replicas::default();
        replicas.add(Hosted::new(leader_of(&partition()), SLOT, Nonce::default(), 0));
        replicas.set_size(REPLICA, 100);
        assert!(!replicas.any_touched());

        let mut settled: [Vec<_>; SHARDS] = Default::default();
        for _ in 0..2 {
            assert!(replicas.edit(REPLICA).is_some() && replicas.edit_leader(REPLICA).is_some());
            replicas
                .settle_touched(&mut settled, |hosted, settled| settled.push(hosted.replica.id));
        }
        assert_eq!(settled.concat(), [REPLICA; 2]);
    }

    #[test]
    fn a_small_step_fills_one_set_of_results_and_a_large_one_a_set_for_each_shard() {
        for (count, parts) in [(LEAST_DIVIDED_VISITS - 1, 1), (LEAST_DIVIDED_VISITS, SHARDS)] {
            let (mut replicas, mut settled) = (Replicas::default(), [0; SHARDS]);
            for replica_id in (0..count as u64).map(ReplicaId::new) {
                let mut replica = leader_of(&partition());
                replica.id = replica_id;
                replicas.add(Hosted::new(replica, SLOT, Nonce::default(), 0));
                replicas.touch(replica_id);
            }
            assert_eq!(replicas.parts_due(), parts);
            replicas.settle_touched(&mut settled, |_, settled| *settled += 1);
            assert!(
                settled[..parts].iter().sum::<usize>() == count && !settled[..parts].contains(&0)
            );
        }
    }

    #[test]
    fn a_replica_takes_its_posts_before_it_leaves() {
        let (mut replicas, mut replica) = (Replicas::default(), leader_of(&partition()));
        let (leader, log) = replica.as_leader().unwrap();
        leader.append(log, batch(), Timestamp::new(0));
        log.take_changes(Ticket(1), &mut Vec::new());
        replicas.add(Hosted::new(replica, SLOT, Nonce::default(), 0));

        replicas.post(REPLICA, Post::Fsynced(Ticket(1)));
        assert!(replicas.any_touched());
        assert_eq!(replicas.remove(REPLICA).unwrap().replica.log.on_disk().end.get(), 1);
    }

    #[test]
    fn ids_with_a_common_stride_are_spread_over_all_shards() {
        for stride in 1..500 {
            let mut counts = [0; SHARDS];
            (0..800).for_each(|it| counts[shard_of(ReplicaId::new(it * stride))] += 1);
            assert!(counts.iter().all(|it| (50..150).contains(it)), "{stride}: {counts:?}");
        }
    }
}
