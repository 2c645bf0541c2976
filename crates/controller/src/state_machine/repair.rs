//! Replaces the replicas that keep a partition short of copies, and those on disks that are being drained,
//! most under-replicated first. A partition that has come to depend on a slow or stalled disk does not wait
//! for the repair grace.
//!
//! # Invariant
//!
//! There is no queue to lose. Each pass works out again which replicas should go, so a new
//! controller carries on, a target that dies is replaced like any other replica, and a disk that
//! recovers before its turn is simply not reached. A replica that should go and cannot is listed with its
//! obstacle.

mod laggards;
mod outages;
mod replacement;
mod targets;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::{Broker, BrokerState, DiskState, MoveReason, Replica, Topic};
use hawser_model::{NodeId, PartitionId};
use hawser_protocol::peer::admin::Place;

pub use self::laggards::Laggards;
use self::outages::Outages;
pub use self::replacement::replace;
use self::replacement::{add_replica, withdraw};
use self::targets::{Failing, Targets};
use super::gaps::lacks_source;
use super::index::place;
use super::mover::{Mover, Obstacle, Queue, cancel_move};
use super::pending::PendingImage;
use super::placement::usable_brokers;
use super::progress::ReplicaProgress;
use crate::notes::Note;
use crate::rules::{self, Health};

/// How long a disk may be slow or stalled before the partitions that [depend](depends_on) on it leave it.
const AILING_GRACE: Duration = Duration::from_secs(10);
/// Bounds the work of one pass. The partitions that it skips come first in a later one.
const FAILURES_PER_PASS: usize = 64;
/// Bounds the change of the metadata that one pass makes, which each broker applies in one step.
const MOVES_PER_PASS: usize = 512;

#[derive(Default)]
pub struct Repair {
    outages: Outages,
    pub laggards: Laggards,
    targets: Targets,
    passes: usize,
    /// Partitions with a replica that, when last tried, had nowhere to go. It is on that broker.
    unplaceable: BTreeMap<PartitionId, (NodeId, Obstacle)>,
}

/// Why a replica is to leave its disk.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    Disk(MoveReason),
    /// It stays out of sync on a healthy disk.
    Lagging,
    /// It is new, and its disk would no longer be chosen.
    Target(Failing),
}

/// What is to become of the replicas on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairAction {
    Stay,
    Leave(MoveReason),
    /// The replicas are rebuilt elsewhere if the disk has not recovered after this much more time.
    Grace(Duration),
    SelfHealingIsOff,
}

impl Repair {
    pub fn run(&mut self, pending: &mut PendingImage, progress: &ReplicaProgress) {
        self.outages.refresh(pending);
        self.forget_removed_disks(pending);
        self.laggards.refresh(pending, progress);
        self.targets.refresh(pending);
        let without_source = progress.reports().filter(|it| lacks_source(it));
        pending.moves.stuck =
            without_source.map(|it| it.replica_id).chain(self.laggards.stuck(pending)).collect();
        self.passes += 1;
        let leave = |(place, _)| match self.action(pending, place) {
            RepairAction::Leave(reason) => Some((place, reason)),
            _ => None,
        };
        let leaving: Evacuations = pending.index().occupied_disks().filter_map(leave).collect();
        let on_those = leaving.keys().flat_map(|&it| &pending.index().disk(it).partitions);
        let mut due = Vec::from_iter(on_those.chain(&pending.index().moving).copied());
        let lagging = self.laggards.overdue().map(|it| it.0);
        due.extend(lagging.filter(|&id| pending.cluster().partition(id).is_some()));
        for disk in self.outages.disks().filter(|&it| self.is_ailing(pending, it)) {
            let partitions = pending.index().disk(disk).partitions.iter();
            due.extend(partitions.filter(|&&id| depends_on(pending, id, disk)));
        }
        due.sort();
        due.dedup();
        let mut by_danger = BTreeMap::<_, Vec<_>>::new();
        // A dead broker may have 200,000 replicas, of which one pass moves a few.
        due.retain(|&id| {
            let partition = pending.partition(id);
            let is_due = partition.leader.is_some()
                && (partition.moving.is_none() || !self.causes(pending, id, &leaving).is_empty());
            let in_sync = rules::brokers_in_sync(partition.replicas.iter());
            if is_due {
                by_danger.entry(in_sync).or_default().push(id);
            }
            is_due
        });
        self.unplaceable.retain(|id, _| due.binary_search(id).is_ok());
        let short = short_partitions(pending);
        if !due.is_empty() || !short.is_empty() {
            let mut mover = Mover::new(pending, Queue::Background);
            self.evacuate_in_order(&mut mover, by_danger.into_values(), &leaving);
            short.into_iter().for_each(|id| add_replica(&mut mover, id));
        }
    }

    /// Why a replica of the partition that should leave its disk cannot, unless it only waits its turn.
    pub fn obstacle(&self, id: PartitionId) -> Option<Obstacle> {
        self.unplaceable.get(&id).map(|it| it.1)
    }

    /// All of those, each with the replica's broker.
    pub fn obstacles(&self) -> impl Iterator<Item = (PartitionId, (NodeId, Obstacle))> {
        self.unplaceable.iter().map(|(&id, &it)| (id, it))
    }

    fn forget_removed_disks(&mut self, pending: &mut PendingImage) {
        let forgettable = self.outages.disks().filter(|&place| self.is_forgettable(pending, place));
        for place in forgettable.collect::<Vec<_>>() {
            let mut broker = pending.broker(place.broker).clone();
            broker.disks.remove(&place.disk);
            pending.put_broker(broker);
            pending.note(Note::ForgetDisk(place));
        }
    }

    /// Whether a disk has been taken out of its broker, and nothing is left on it.
    fn is_forgettable(&self, pending: &PendingImage, place: Place) -> bool {
        let is_long_gone = self.outages.out_for(pending, place) >= pending.settings().repair_grace
            && pending.broker(place.broker).state == BrokerState::Live;
        pending.index().disk(place).partitions.is_empty()
            && match pending.disk_state(place) {
                Some(DiskState::Absent) => is_long_gone || is_path_taken(pending, place),
                state => state == Some(DiskState::Replaced),
            }
    }

    pub fn action(&self, pending: &PendingImage, place: Place) -> RepairAction {
        let grace_left =
            pending.settings().repair_grace.saturating_sub(self.outages.out_for(pending, place));
        match pending.disk_state(place) {
            _ if pending.notes().is_draining(place) => RepairAction::Leave(MoveReason::Drain),
            _ if pending.is_fit(place) => RepairAction::Stay,
            // A removed or replaced disk can never come back, so its replicas are rebuilt even with
            // self-healing off.
            None | Some(DiskState::Replaced) => RepairAction::Leave(MoveReason::Repair),
            _ if !pending.settings().self_heal => RepairAction::SelfHealingIsOff,
            Some(DiskState::Failed) => RepairAction::Leave(MoveReason::Repair),
            Some(DiskState::Absent) if is_path_taken(pending, place) => {
                RepairAction::Leave(MoveReason::Repair)
            }
            _ if grace_left.is_zero() => RepairAction::Leave(MoveReason::Repair),
            _ => RepairAction::Grace(grace_left),
        }
    }

    /// Whether the disk is within the repair grace, but has been slow or stalled for a while on a broker that
    /// runs. Unlike a broker that restarts, it is not expected back.
    fn is_ailing(&self, pending: &PendingImage, disk: Place) -> bool {
        (pending.is_slow(disk) || pending.disk_state(disk) == Some(DiskState::Stalled))
            && pending.cluster().is_up(disk.broker)
            && self.outages.out_for(pending, disk) >= AILING_GRACE
            && matches!(self.action(pending, disk), RepairAction::Grace(_))
    }

    /// The disks of the partition's target that it should leave.
    fn causes(
        &self,
        pending: &PendingImage,
        id: PartitionId,
        leaving: &Evacuations,
    ) -> Vec<(Place, Cause)> {
        let cause = |replica: &Replica| {
            let disk = place(replica);
            let is_needed = || self.is_ailing(pending, disk) && depends_on(pending, id, disk);
            let is_out = || !pending.partition(id).in_sync().any(|it| it.id == replica.id);
            let failing = self.targets.verdict(pending, &self.outages, id, replica);
            match leaving.get(&disk) {
                _ if pending.moves.trials.get(&disk) == Some(&id) => None,
                _ if failing.is_some() => failing.map(Cause::Target),
                Some(&reason) => Some(Cause::Disk(reason)),
                None if is_needed() => Some(Cause::Disk(MoveReason::Repair)),
                None => (self.laggards.is_overdue(id, disk) && is_out()).then_some(Cause::Lagging),
            }
        };
        let target = rules::target(pending.partition(id));
        target.iter().filter_map(|it| Some((place(it), cause(it)?))).collect()
    }

    /// Starts to replace as many as possible of the partition's replicas that should go. Fails if any has
    /// nowhere to go now.
    fn evacuate(
        &self,
        mover: &mut Mover,
        id: PartitionId,
        leaving: &Evacuations,
    ) -> Result<(), (NodeId, Obstacle)> {
        let mut obstacles = Vec::new();
        for (disk, cause) in self.causes(mover.pending, id, leaving) {
            let current = mover.pending.partition(id).moving.as_ref().map(|it| it.reason);
            let outcome = match cause {
                // The partition is no worse off where it was.
                Cause::Target(_)
                    if matches!(current, Some(MoveReason::Balance | MoveReason::Spread)) =>
                {
                    cancel_move(mover.pending, id);
                    Ok(())
                }
                Cause::Disk(reason) => replace(mover, id, disk, reason, None),
                Cause::Lagging => {
                    let keeps_up = |it: Place| !self.laggards.is_lagging(it.broker);
                    replace(mover, id, disk, MoveReason::Repair, Some(&keeps_up))
                }
                Cause::Target(failing) => {
                    match replace(mover, id, disk, MoveReason::Repair, None) {
                        Err(_) if failing == Failing::Overfilled => withdraw(mover, id, disk),
                        outcome => outcome,
                    }
                }
            };
            obstacles.extend(outcome.err().map(|it| (disk.broker, it)));
        }
        obstacles.into_iter().min_by_key(|it| it.1).map_or(Ok(()), Err)
    }

    fn evacuate_in_order(
        &mut self,
        mover: &mut Mover,
        by_danger: impl Iterator<Item = Vec<PartitionId>>,
        leaving: &Evacuations,
    ) {
        for mut class in by_danger {
            let first = self.passes * FAILURES_PER_PASS % class.len();
            class.rotate_left(first);
            let mut failures = 0;
            for id in class {
                if mover.started.len() >= MOVES_PER_PASS {
                    return;
                }
                let outcome = self.evacuate(mover, id, leaving);
                match outcome {
                    Ok(()) | Err((_, Obstacle::Busy)) => self.unplaceable.remove(&id),
                    Err(obstacle) => self.unplaceable.insert(id, obstacle),
                };
                failures += usize::from(outcome.is_err());
                if failures == FAILURES_PER_PASS {
                    break;
                }
            }
        }
    }
}

/// Whether another of the partition's replicas is unhealthy too, and without this disk it is under min ISR
/// or has one copy.
fn depends_on(pending: &PendingImage, id: PartitionId, disk: Place) -> bool {
    let partition = pending.partition(id);
    let others = partition.replicas.iter().filter(|it| place(it) != disk);
    others.clone().any(|it| pending.health(place(it)) < Health::Full)
        && rules::brokers_in_sync(others) < partition.min_isr.max(2).into()
}

/// Whether another disk is in use at this one's path, so that it will not come back by itself. It
/// may still be intact, so elections wait for it, as for one that has failed.
fn is_path_taken(pending: &PendingImage, place: Place) -> bool {
    let disks = &pending.broker(place.broker).disks;
    let path = &disks[&place.disk].path;
    disks.iter().any(|(&id, it)| id != place.disk && it.state.is_in_use() && it.path == *path)
}

/// Disks that are to be left, and why.
type Evacuations = BTreeMap<Place, MoveReason>;

pub fn places_of(broker: &Broker) -> impl Iterator<Item = Place> + '_ {
    broker.disks.keys().map(|&disk| Place { broker: broker.id, disk })
}

/// The partitions that should gain replicas because brokers have joined a cluster that began
/// small: those of the internal topics, and of topics that took the default on a standalone
/// node.
fn short_partitions(pending: &mut PendingImage) -> Vec<PartitionId> {
    let default = usize::from(pending.settings().default_replication_factor);
    let possible = default.min(usable_brokers(pending).len());
    let internal = [Topic::GROUPS, Topic::TRANSACTIONS].into_iter();
    let internal = internal.filter_map(|name| Some(pending.cluster().topic_named(name)?.id));
    let mut topics = BTreeSet::from_iter(internal);
    // A node that stays alone may have any number of such topics, and is spared the search.
    topics.extend(pending.notes().growing().take_while(|_| possible > 1));
    let mut short = Vec::new();
    for id in topics {
        let before = short.len();
        let partitions = pending.cluster().topic(id).into_iter().flat_map(Topic::partitions);
        let lacking = partitions.filter(|(_, it)| it.replication_factor() < possible);
        short.extend(lacking.map(|(id, _)| id));
        if possible == default && short.len() == before && pending.notes().is_growing(id) {
            pending.note(Note::Growing(id, false));
        }
    }
    short.retain(|&id| pending.partition(id).moving.is_none());
    short
}
