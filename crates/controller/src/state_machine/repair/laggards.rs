//! For how long each replica on a healthy disk has kept its partition short, or its move from ending: one that
//! cannot reach its leader, or that is too slow to catch up.
//!
//! # Invariant
//!
//! A replica's clock stands still while its disk gains on what it lacks, however long that takes, and only a
//! lasting recovery clears it. No replica is overdue for lagging while over a fifth of the brokers have such
//! replicas, since more copies would only add to an overload that they share.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use hawser_model::metadata::{MoveReason, Partition, Replica, ReplicaState};
use hawser_model::{Instant, NodeId, PartitionId, ReplicaId};
use hawser_protocol::peer::admin::Place;

use super::outages::lasting_recovery;
use crate::rules::Health;
use crate::state_machine::gaps::lacks_source;
use crate::state_machine::index::place;
use crate::state_machine::mover::reaches_leader;
use crate::state_machine::pending::PendingImage;
use crate::state_machine::progress::ReplicaProgress;

/// A dead broker may leave 200,000 partitions short.
const PARTITIONS_PER_PASS: usize = 2000;
/// A replica takes a few seconds to catch up even if nothing is wrong.
const SHORTEST_GRACE: Duration = Duration::from_secs(10);
/// Backfills are reported every second.
const GAINS_EVERY: Duration = Duration::from_secs(3);
const BROKERS_PER_LAGGING_ONE: usize = 5;

#[derive(Default)]
pub struct Laggards {
    clocks: BTreeMap<ReplicaId, Clock>,
    /// The least that each backfill has had left to do.
    least_bytes: BTreeMap<ReplicaId, u64>,
    /// For each disk with laggards, the most replicas that it has had in sync.
    most_in_sync: BTreeMap<Place, usize>,
    gained_at: BTreeMap<Place, Instant>,
    /// The brokers with replicas that have lagged for half of their grace.
    lagging_brokers: BTreeSet<NodeId>,
    /// Whether those are too many for any to be replaced.
    pub is_shared: bool,
    overdue: BTreeSet<(PartitionId, Place)>,
    /// Counts the walks through the short and the moving partitions. This one has come to `reached`.
    walk: u64,
    reached: Option<PartitionId>,
}

struct Clock {
    partition: PartitionId,
    disk: Place,
    out_for: Duration,
    /// When it was last seen out of sync, and in which walk.
    seen: (Instant, u64),
    is_cut_off: bool,
}

impl Laggards {
    pub fn refresh(&mut self, pending: &mut PendingImage, progress: &ReplicaProgress) {
        self.note_gains(pending, progress);
        let after = self.reached.take().map_or(Bound::Unbounded, Bound::Excluded);
        let sets = [&pending.index().under_replicated, &pending.index().moving];
        let next = sets.map(|it| it.range((after, Bound::Unbounded)).take(PARTITIONS_PER_PASS));
        let mut slice = Vec::from_iter(BTreeSet::from_iter(next.into_iter().flatten().copied()));
        slice.truncate(PARTITIONS_PER_PASS);
        self.reached = slice.get(PARTITIONS_PER_PASS - 1).copied();
        for id in slice {
            let partition = pending.partition(id);
            for replica in partition.replicas.iter() {
                if is_laggard(pending, progress, partition, replica) {
                    self.count(pending, id, replica);
                }
            }
        }
        if self.reached.is_none() {
            self.end_walk(pending, progress);
        }
    }

    /// The replicas that are to be replaced.
    pub fn overdue(&self) -> impl Iterator<Item = (PartitionId, Place)> {
        self.overdue.iter().copied()
    }

    /// The disks that have fallen so far behind their writes that none of their replicas is left in sync.
    pub fn fallen_disks(&self, pending: &PendingImage) -> BTreeSet<Place> {
        let written =
            self.overdue.iter().filter(|it| pending.index().size(it.0).bytes_per_second > 0);
        let disks = BTreeSet::from_iter(written.map(|it| it.1)).into_iter();
        disks
            .filter(|&it| pending.is_doubted(it) && pending.index().disk(it).in_sync == 0)
            .collect()
    }

    pub fn is_overdue(&self, id: PartitionId, disk: Place) -> bool {
        self.overdue.contains(&(id, disk))
    }

    pub fn is_lagging(&self, broker: NodeId) -> bool {
        self.lagging_brokers.contains(&broker)
    }

    /// For how long the replica has been out of sync without gaining, if that is half of its grace or more.
    pub fn stuck_for(&self, pending: &PendingImage, replica: ReplicaId) -> Option<Duration> {
        self.clocks.get(&replica).map(|it| it.out_for).filter(|&it| it >= grace(pending) / 2)
    }

    /// All the replicas for which [`Self::stuck_for`] has a time.
    pub fn stuck(&self, pending: &PendingImage) -> impl Iterator<Item = ReplicaId> + use<'_> {
        let least = grace(pending) / 2;
        self.clocks.iter().filter(move |it| it.1.out_for >= least).map(|it| *it.0)
    }

    fn note_gains(&mut self, pending: &PendingImage, progress: &ReplicaProgress) {
        for report in progress.reports() {
            let Some(left) = report.backfill.map(|it| it.remaining_bytes) else { continue };
            let least = self.least_bytes.entry(report.replica_id).or_insert(u64::MAX);
            if left < std::mem::replace(least, left.min(*least))
                && let Some(partition) = pending.cluster().partition(report.partition)
                && let Some(replica) = partition.replica(report.replica_id)
            {
                self.gained_at.insert(place(replica), pending.now());
            }
        }
        for (&disk, most) in &mut self.most_in_sync {
            let in_sync = pending.index().disk(disk).in_sync;
            if in_sync > std::mem::replace(most, in_sync.max(*most)) {
                self.gained_at.insert(disk, pending.now());
            }
        }
        self.gained_at.retain(|_, at| pending.now() - *at < GAINS_EVERY);
    }

    fn count(&mut self, pending: &PendingImage, id: PartitionId, replica: &Replica) {
        let (disk, seen) = (place(replica), (pending.now(), self.walk));
        let is_cut_off = !reaches_leader(pending, pending.partition(id), replica.node);
        let first = Clock { partition: id, disk, out_for: Duration::ZERO, seen, is_cut_off };
        let clock = self.clocks.entry(replica.id).or_insert(first);
        if clock.seen.1 + 1 == self.walk && (is_cut_off || !self.gained_at.contains_key(&disk)) {
            clock.out_for += seen.0 - clock.seen.0;
        }
        (clock.seen, clock.is_cut_off) = (seen, is_cut_off);
        self.most_in_sync.entry(disk).or_insert(pending.index().disk(disk).in_sync);
    }

    fn end_walk(&mut self, pending: &mut PendingImage, progress: &ReplicaProgress) {
        let (now, grace, walk) = (pending.now(), grace(pending), self.walk);
        self.walk += 1;
        let lasting = lasting_recovery(pending).max(SHORTEST_GRACE);
        self.clocks.retain(|_, it| it.seen.1 == walk || now - it.seen.0 < lasting);
        self.least_bytes
            .retain(|id, _| self.clocks.contains_key(id) || progress.report(*id).is_some());
        let disks = BTreeSet::from_iter(self.clocks.values().map(|it| it.disk));
        self.most_in_sync.retain(|disk, _| disks.contains(disk));

        let lagging = self.clocks.values().filter(|it| !it.is_cut_off && it.out_for >= grace / 2);
        self.lagging_brokers = lagging.map(|it| it.disk.broker).collect();
        let running = pending.cluster().brokers().filter(|it| it.is_up()).count();
        self.is_shared = self.lagging_brokers.len() > running.div_ceil(BROKERS_PER_LAGGING_ONE);
        let overdue = self.clocks.values().filter(|it| {
            pending.settings().self_heal
                && it.seen.1 == walk
                && it.out_for >= grace
                && (it.is_cut_off || !self.is_shared)
        });
        self.overdue = overdue.clone().map(|it| (it.partition, it.disk)).collect();
        let slow = overdue.filter(|it| !it.is_cut_off && !pending.is_slow(it.disk));
        BTreeSet::from_iter(slow.map(|it| it.disk)).into_iter().for_each(|it| pending.doubt(it));
    }
}

fn grace(pending: &PendingImage) -> Duration {
    pending.settings().repair_grace.max(SHORTEST_GRACE)
}

/// A replica that has records which its leader lacks must be kept. And where no replica can supply the
/// records, another would fare no better. One that an operator has asked for may be throttled, unless
/// its partition is short.
fn is_laggard(
    pending: &PendingImage,
    progress: &ReplicaProgress,
    partition: &Partition,
    replica: &Replica,
) -> bool {
    replica.state != ReplicaState::InSync
        && pending.health(place(replica)) == Health::Healthy
        && partition
            .leading_replica()
            .is_some_and(|it| pending.health(place(it)) == Health::Healthy)
        && partition.moving.as_ref().is_none_or(|it| {
            it.target.contains(&replica.id)
                && (it.reason != MoveReason::Requested
                    || it.original.contains(&replica.id)
                    || partition.is_under_replicated())
        })
        && progress.report(replica.id).is_none_or(|it| {
            !it.in_conflict
                && (!lacks_source(it) || !reaches_leader(pending, partition, replica.node))
        })
}
