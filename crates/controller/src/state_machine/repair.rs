//! Moves replicas off disks that are lost, long absent, long slow or being drained, most under-replicated
//! first. A partition that has come to depend on a slow or stalled disk does not wait for the repair grace.
//!
//! # Invariant
//!
//! There is no queue to lose. Each pass works out again which replicas should go, so a new
//! controller carries on, a target that dies is replaced like any other replica, and a disk that
//! recovers before its turn is simply not reached.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::{Broker, BrokerState, DiskState, MoveReason, Topic};
use hawser_model::{Instant, PartitionId};
use hawser_protocol::peer::admin::Place;

use super::index::place;
use super::mover::{Mover, Obstacle, Queue, is_cut_off, staying_brokers, target_places};
use super::pending::PendingImage;
use super::placement::usable_brokers;
use crate::notes::Note;
use crate::rules::{self, Health};

/// How long the disk of a move's new replica may be unhealthy. A new replica holds little, so its
/// disk is given up on sooner than others.
const NEW_REPLICA_GRACE: Duration = Duration::from_secs(30);
/// How long a disk may be slow or stalled before the partitions that [depend](depends_on) on it leave it.
const AILING_GRACE: Duration = Duration::from_secs(10);
/// Bounds the work of one pass. The partitions that it skips come first in a later one.
const FAILURES_PER_PASS: usize = 64;
/// Bounds the change of the metadata that one pass makes, which each broker applies in one step.
const MOVES_PER_PASS: usize = 512;

#[derive(Default)]
pub struct Repair {
    /// Since when each disk has been unable to keep its replicas in sync.
    unhealthy_since: BTreeMap<Place, Instant>,
    /// Since when each replica of a moving partition has had none to copy from within its reach.
    cut_off_since: BTreeMap<(PartitionId, Place), Instant>,
    passes: usize,
    /// Partitions with a replica that, when last tried, had nowhere to go.
    unplaceable: BTreeSet<PartitionId>,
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
    pub fn run(&mut self, pending: &mut PendingImage) {
        self.refresh_disk_health(pending);
        self.refresh_links(pending);
        self.passes += 1;
        let leave = |(place, _)| match self.action(pending, place) {
            RepairAction::Leave(reason) => Some((place, reason)),
            _ => None,
        };
        let leaving: Evacuations = pending.index().occupied_disks().filter_map(leave).collect();
        let on_those = leaving.keys().flat_map(|&it| &pending.index().disk(it).partitions);
        let mut due = Vec::from_iter(on_those.chain(&pending.index().moving).copied());
        for &disk in self.unhealthy_since.keys().filter(|&&it| self.is_ailing(pending, it)) {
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
                && (partition.moving.is_none()
                    || !self.evacuations(pending, id, &leaving).is_empty());
            let in_sync = rules::brokers_in_sync(partition.replicas.iter());
            if is_due {
                by_danger.entry(in_sync).or_default().push(id);
            }
            is_due
        });
        self.unplaceable.retain(|id| due.binary_search(id).is_ok());
        let short = short_partitions(pending);
        if !due.is_empty() || !short.is_empty() {
            let mut mover = Mover::new(pending, Queue::Urgent);
            self.evacuate_in_order(&mut mover, by_danger.into_values(), &leaving);
            short.into_iter().for_each(|id| add_replica(&mut mover, id));
        }
    }

    pub fn is_unplaceable(&self, id: PartitionId) -> bool {
        self.unplaceable.contains(&id)
    }

    fn refresh_disk_health(&mut self, pending: &mut PendingImage) {
        let now = pending.now();
        let places = pending.cluster().brokers().flat_map(places_of);
        let since = |place| self.unhealthy_since.get(&place).copied().unwrap_or(now);
        let unhealthy = places.filter(|&place| !pending.is_fit(place));
        self.unhealthy_since = unhealthy.map(|place| (place, since(place))).collect();
        let unhealthy = self.unhealthy_since.keys().copied();
        let forgettable = unhealthy.filter(|&place| self.is_forgettable(pending, place));
        for place in forgettable.collect::<Vec<_>>() {
            let mut broker = pending.broker(place.broker).clone();
            broker.disks.remove(&place.disk);
            pending.put_broker(broker);
            pending.note(Note::ForgetDisk(place));
        }
    }

    fn refresh_links(&mut self, pending: &PendingImage) {
        let replicas_of = |&id: &PartitionId| {
            pending.partition(id).replicas.iter().map(move |it| (id, place(it)))
        };
        let moving = pending.index().moving.iter().flat_map(replicas_of);
        let cut_off = moving.filter(|&(id, place)| is_cut_off(pending, id, place.broker));
        let since = |key| self.cut_off_since.get(&key).copied().unwrap_or(pending.now());
        self.cut_off_since = cut_off.map(|key| (key, since(key))).collect();
    }

    /// Whether a disk has been taken out of its broker, and nothing is left on it.
    fn is_forgettable(&self, pending: &PendingImage, place: Place) -> bool {
        let is_long_gone = self.unhealthy_for(pending, place) >= pending.settings().repair_grace
            && pending.broker(place.broker).state == BrokerState::Live;
        pending.index().disk(place).partitions.is_empty()
            && match pending.disk_state(place) {
                Some(DiskState::Absent) => is_long_gone || is_path_taken(pending, place),
                state => state == Some(DiskState::Replaced),
            }
    }

    fn unhealthy_for(&self, pending: &PendingImage, place: Place) -> Duration {
        self.unhealthy_since.get(&place).map_or(Duration::ZERO, |&since| pending.now() - since)
    }

    pub fn action(&self, pending: &PendingImage, place: Place) -> RepairAction {
        let grace_left =
            pending.settings().repair_grace.saturating_sub(self.unhealthy_for(pending, place));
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
            && self.unhealthy_for(pending, disk) >= AILING_GRACE
            && matches!(self.action(pending, disk), RepairAction::Grace(_))
    }

    /// The disks that the controller itself chose as a move's targets, and that have since failed
    /// or stayed unhealthy or cut off.
    fn failing_targets(&self, pending: &PendingImage, id: PartitionId) -> Vec<Place> {
        let partition = pending.partition(id);
        let Some(moving) =
            partition.moving.as_ref().filter(|it| it.reason != MoveReason::Requested)
        else {
            return Vec::new();
        };
        let newcomers = partition.replicas.iter().filter(|it| !moving.original.contains(&it.id));
        let is_failing = |&place: &Place| {
            pending.health(place) == Health::Gone
                || self.unhealthy_for(pending, place) >= NEW_REPLICA_GRACE
                || (self.cut_off_since.get(&(id, place)))
                    .is_some_and(|&since| pending.now() - since >= NEW_REPLICA_GRACE)
        };
        newcomers.map(place).filter(is_failing).collect()
    }

    /// The disks of the partition's target that it should leave.
    fn evacuations(
        &self,
        pending: &PendingImage,
        id: PartitionId,
        leaving: &Evacuations,
    ) -> Evacuations {
        let failing = self.failing_targets(pending, id);
        let reason = |place| {
            let of_disk = leaving.get(&place).copied();
            let is_urgent = failing.contains(&place)
                || self.is_ailing(pending, place) && depends_on(pending, id, place);
            Some((place, of_disk.or(is_urgent.then_some(MoveReason::Repair))?))
        };
        target_places(pending.partition(id)).into_iter().filter_map(reason).collect()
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
                let outcome = evacuate(mover, id, &self.evacuations(mover.pending, id, leaving));
                match outcome {
                    Err(Obstacle::Nowhere) => self.unplaceable.insert(id),
                    _ => self.unplaceable.remove(&id),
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
        let lacking = partitions.filter(|&(id, partition)| {
            partition.replication_factor() < possible && !pending.notes().is_pinned(id)
        });
        short.extend(lacking.map(|(id, _)| id));
        if possible == default && short.len() == before && pending.notes().is_growing(id) {
            pending.note(Note::Growing(id, false));
        }
    }
    short.retain(|&id| pending.partition(id).moving.is_none());
    short
}

/// Starts to replace as many as possible of the partition's replicas on these disks. Fails if any
/// has nowhere to go now.
pub fn evacuate(
    mover: &mut Mover,
    id: PartitionId,
    evacuations: &Evacuations,
) -> Result<(), Obstacle> {
    let mut outcome = Ok(());
    for (&leaving, &reason) in evacuations {
        let partition = mover.pending.partition(id);
        let mut places = target_places(partition);
        let Some(slot) = places.iter().position(|&it| it == leaving) else { continue };
        let reason = match partition.moving.as_ref().map(|moving| moving.reason) {
            // These moves keep their reason, so that they are not cancelled as a needless repair
            // would be.
            Some(current @ (MoveReason::Requested | MoveReason::Drain)) => current,
            _ => reason,
        };
        let staying = staying_brokers(&places, leaving);
        let home = match reason == MoveReason::Repair && goes_wide(mover.pending, id, leaving) {
            true => mover.find_widely(id, &staying, leaving),
            false => mover.find_target(id, &staying, Some(leaving), |_| true),
        };
        match home {
            Ok(home) => {
                places[slot] = home;
                mover.start(id, &places, reason);
            }
            Err(obstacle) => outcome = Err(obstacle),
        }
    }
    outcome
}

/// Whether the replica's broker runs, and has lost the disk without a successor. An operator's choice
/// of brokers stands, and so does a move's, which may have a former replica to go back to.
fn goes_wide(pending: &PendingImage, id: PartitionId, disk: Place) -> bool {
    !matches!(pending.disk_state(disk), None | Some(DiskState::Replaced | DiskState::Full))
        && pending.cluster().is_up(disk.broker)
        && !is_path_taken(pending, disk)
        && !pending.notes().is_pinned(id)
        && pending.partition(id).moving.is_none()
}

fn add_replica(mover: &mut Mover, id: PartitionId) {
    let mut places = target_places(mover.pending.partition(id));
    let staying: Vec<_> = places.iter().map(|place| place.broker).collect();
    if let Ok(home) = mover.find_target(id, &staying, None, |_| true) {
        places.push(home);
        mover.start(id, &places, MoveReason::Repair);
    }
}
