//! Taking a broker or a disk out of service.
//!
//! A drain only marks the broker or disk. Repair then moves its replicas a few at a time, as it
//! would those of a disk that had failed.
//!
//! A removal unregisters its broker at once, but ends only when its replicas have been rebuilt, since the
//! others may have damage that nobody has read yet. Until then they stay listed, and can fill such gaps
//! if the broker is started again.

use std::collections::BTreeSet;

use hawser_model::metadata::{MoveReason, Record, Replica};
use hawser_model::{DiskId, NodeId, PartitionId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Place, Plan, Removal};

use super::disks::Disks;
use super::gaps::{gaps_of_all_running_replicas, lacks_source, last_reported_gaps};
use super::index::place;
use super::mover::{Mover, Obstacle, Queue, cancel_move, describe_move, plan_of};
use super::outcome::{Outcome, reject, remark};
use super::pending::PendingImage;
use super::placement::usable_brokers;
use super::progress::ReplicaProgress;
use super::repair::{Repair, places_of, replace};
use crate::notes::Note;
use crate::rules::{Environment, Health};

/// A plan stops here, so that it holds up no heartbeat. The repair passes move the rest all the same.
const MOST_MOVES_PLANNED: usize = 5000;

pub fn drain(
    pending: &mut PendingImage,
    disks: &Disks,
    drained: &[(NodeId, Option<DiskId>)],
) -> Outcome<Plan> {
    let places = drained.iter().map(|&(broker, disk)| known_places(pending, broker, disk));
    let places = places.collect::<Outcome<Vec<_>>>()?.concat();
    let mut single_disks =
        drained.iter().filter_map(|&(broker, disk)| Some(Place { broker, disk: disk? }));
    if let Some(path) = single_disks.find_map(|it| disks.with_controller_store(pending, it)) {
        let why = format!(
            "{path} also holds the cluster's metadata, which a drain does not move; see \
             docs/runbooks/disk.md"
        );
        return reject(ErrorCode::InvalidRequest, why);
    }
    let mut forecast = pending.clone();
    let notes =
        drained.iter().map(|&(broker, disk)| Note::Draining { broker, disk, draining: true });
    notes.clone().for_each(|it| forecast.note(it));
    let (mut plan, unplaceable) = evacuate_all(&mut forecast, &places, MoveReason::Drain);
    let (passing, lasting): (Vec<_>, Vec<_>) =
        unplaceable.into_iter().partition(|it| it.1.passes());
    if let Some(&(first, obstacle)) = lasting.first() {
        let (count, name) = (lasting.len(), pending.name(first));
        let why = match obstacle {
            Obstacle::Nowhere | Obstacle::NoSpace => format!(
                "{count} replicas, such as that of {name}, have no other healthy disk with free \
                 space; add a broker or disk, or lower their replication factor"
            ),
            _ => format!("{count} replicas cannot move: that of {name} {}", obstacle.describe()),
        };
        return reject(ErrorCode::InvalidReplicaAssignment, why);
    }
    plan.remarks.extend(passing.first().map(|&(first, obstacle)| {
        let (count, name) = (passing.len(), pending.name(first));
        format!("{count} replicas cannot move yet: that of {name} {}", obstacle.describe())
    }));
    notes.for_each(|it| pending.note(it));
    Ok(plan)
}

pub fn undrain(pending: &mut PendingImage, broker: NodeId, disk: Option<DiskId>) -> Outcome<Plan> {
    let places = known_places(pending, broker, disk)?;
    if disk.is_some() && pending.notes().is_broker_draining(broker) {
        let why = format!("all of broker {broker} is being drained; undrain the broker");
        return reject(ErrorCode::InvalidRequest, why);
    }
    for disk in places.iter().map(|place| Some(place.disk)).chain([None]) {
        pending.note(Note::Draining { broker, disk, draining: false });
    }
    let is_needless = |&id: &PartitionId| {
        describe_move(pending, id).is_some_and(|plan| {
            plan.reason == MoveReason::Drain && plan.leaving.iter().all(|it| places.contains(it))
        })
    };
    let needless: Vec<_> = pending.index().moving.iter().copied().filter(is_needless).collect();
    needless.iter().for_each(|&id| cancel_move(pending, id));
    Ok(remark(format!("{} moves are called off", needless.len())))
}

pub fn remove_broker(
    pending: &mut PendingImage,
    disks: &mut Disks,
    progress: &ReplicaProgress,
    broker: NodeId,
) -> Outcome<Plan> {
    let unfinished = format!(
        "broker {broker} is removed from the cluster once its replicas have been rebuilt; keep its \
         disks until then"
    );
    let has_replicas = !pending.index().partitions_on(broker).is_empty();
    if has_replicas && pending.cluster().broker(broker).is_none() {
        return Ok(remark(unfinished));
    }
    let places = known_places(pending, broker, None)?;
    if pending.broker(broker).is_up() {
        let why = format!("broker {broker} is running; drain it, then stop it");
        return reject(ErrorCode::InvalidRequest, why);
    }
    let holds_the_last = |&id: &PartitionId| {
        pending.partition(id).holders().any(|it| it.node == broker)
            && stand_ins(pending, id, broker).is_empty()
    };
    let mut partitions = pending.index().partitions_on(broker).into_iter();
    if let Some(id) =
        partitions.find(|id| holds_the_last(id) || may_fill_a_gap(pending, progress, *id, broker))
    {
        let why = format!(
            "broker {broker} has the only complete replica of {}; start it, or give the records \
             up with an unclean election",
            pending.name(id)
        );
        return reject(ErrorCode::InvalidRequest, why);
    }
    let shared = pending.index().partitions_on(broker);
    if let Some((id, other)) = shared
        .iter()
        .find_map(|&id| unreported_stand_in(pending, progress, id, broker).map(|other| (id, other)))
    {
        let why = format!(
            "broker {broker} may have the only complete replica of {}, since no other holder has \
             reported to this controller; start broker {broker}, or another holder such as broker \
             {other}, or give the records up with an unclean election",
            pending.name(id)
        );
        return reject(ErrorCode::InvalidRequest, why);
    }
    let mut others = shared.iter().flat_map(|&id| pending.partition(id).replicas.iter());
    if let Some(other) = others.find(|it| pending.is_running(it) && !progress.has_reported(it.node))
    {
        let why = format!("broker {} has yet to report on its replicas; try again", other.node);
        return reject(ErrorCode::CoordinatorLoadInProgress, why);
    }
    pending.record(Record::RemoveBroker(broker));
    places.iter().for_each(|&place| disks.forget(pending, place));
    pending.review(pending.index().partitions_on(broker));
    let (mut plan, unplaceable) = evacuate_all(&mut pending.clone(), &places, MoveReason::Repair);
    let waits =
        |&(id, _): &_| format!("{} is a replica short until a broker is added", pending.name(id));
    plan.remarks.push(if has_replicas {
        unfinished
    } else {
        format!("broker {broker} is removed from the cluster")
    });
    plan.remarks.extend(unplaceable.iter().map(waits));
    Ok(plan)
}

/// The unregistered brokers that partitions still list.
pub fn removals(
    pending: &PendingImage,
    progress: &ReplicaProgress,
    repair: &Repair,
) -> Vec<Removal> {
    let occupied = pending.index().occupied_disks().map(|(place, _)| place.broker);
    let brokers =
        BTreeSet::from_iter(occupied.filter(|&it| pending.cluster().broker(it).is_none()));
    let is_held_up = |&&id: &&PartitionId| {
        let partition = pending.partition(id);
        let mut reports = partition.replicas.iter().filter_map(|it| progress.report(it.id));
        partition.leader.is_none() || repair.obstacle(id).is_some() || reports.any(lacks_source)
    };
    let removal = |broker| {
        let left = pending.index().partitions_on(broker);
        let held_up = left.iter().filter(is_held_up).count() as u32;
        Removal { broker, replicas: left.len() as u32, held_up }
    };
    brokers.into_iter().map(removal).collect()
}

/// The holders on other brokers that are not known to have lost their disks, or the ends of their logs.
fn stand_ins(pending: &PendingImage, id: PartitionId, broker: NodeId) -> Vec<Replica> {
    let (partition, view) = (pending.partition(id), pending.view(id));
    let is_severed = |it: &Replica| {
        partition.evidence.severed_reach(it.id) > view.report(it).map(|it| it.position)
    };
    let can_stand_in = |it: &&Replica| {
        it.node != broker && pending.health(place(it)) != Health::Gone && !is_severed(it)
    };
    partition.holders().filter(can_stand_in).copied().collect()
}

/// The broker of one of those, if all of them may have a gap that this controller was never told of.
/// The partition is then offline until one of them returns, so the removal would gain it nothing.
fn unreported_stand_in(
    pending: &PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
    broker: NodeId,
) -> Option<NodeId> {
    let others = stand_ins(pending, id, broker);
    let is_known = others.iter().any(|it| progress.knows_gaps_of(pending, it));
    others.first().filter(|_| !is_known && has_disk_left(pending, id, broker)).map(|it| it.node)
}

fn has_disk_left(pending: &PendingImage, id: PartitionId, broker: NodeId) -> bool {
    let mut own = pending.partition(id).replicas.iter().filter(|it| it.node == broker);
    own.any(|it| pending.health(place(it)) != Health::Gone)
}

/// Whether the broker may have records that every running replica is known to lack, or every other
/// replica if none runs.
fn may_fill_a_gap(
    pending: &PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
    broker: NodeId,
) -> bool {
    has_disk_left(pending, id, broker)
        && !(gaps_of_all_running_replicas(pending, progress, id).is_empty()
            && last_reported_gaps(pending, progress, id, broker).is_empty())
}

/// Takes the operator's word that a disk will not come back, so that no election waits for it. If
/// it does come back, it is opened like any other.
pub fn remove_disk(pending: &mut PendingImage, disk: Place) -> Outcome<Plan> {
    known_places(pending, disk.broker, Some(disk.disk))?;
    let mut broker = pending.broker(disk.broker).clone();
    let entry = broker.disks.remove(&disk.disk).expect("the disk is known");
    let name = format!("{} on broker {}", entry.path, disk.broker);
    if entry.state.is_in_use() {
        let why =
            format!("{name} was working when it was last heard of; drain it, or remove its broker");
        return reject(ErrorCode::InvalidRequest, why);
    }
    pending.put_broker(broker);
    pending.review(pending.index().disk(disk).partitions.clone());
    Ok(remark(format!("{name} is removed from the cluster")))
}

pub fn known_places(
    pending: &PendingImage,
    broker: NodeId,
    disk: Option<DiskId>,
) -> Outcome<Vec<Place>> {
    let Some(known) = pending.cluster().broker(broker) else {
        return reject(ErrorCode::BrokerIdNotRegistered, format!("there is no broker {broker}"));
    };
    match disk {
        Some(disk) if known.disks.contains_key(&disk) => Ok(vec![Place { broker, disk }]),
        Some(disk) => {
            reject(ErrorCode::LogDirNotFound, format!("broker {broker} has no disk {disk}"))
        }
        None => Ok(places_of(known).collect()),
    }
}

/// Plans the moves off these disks. Also returns the partitions whose replicas have nowhere to
/// go.
fn evacuate_all(
    pending: &mut PendingImage,
    places: &[Place],
    reason: MoveReason,
) -> (Plan, Vec<(PartitionId, Obstacle)>) {
    let all: usize = places.iter().map(|&it| pending.index().disk(it).partitions.len()).sum();
    let brokers = usable_brokers(pending).len();
    let mut mover = Mover::new(pending, Queue::Unlimited);
    let mut unplaceable = Vec::new();
    for &place in places {
        let on_disk = &mover.pending.index().disk(place).partitions;
        let most =
            if all > MOST_MOVES_PLANNED { MOST_MOVES_PLANNED.div_ceil(places.len()) } else { all };
        let partitions = Vec::from_iter(on_disk.iter().take(most).copied());
        // The rest are only counted against the brokers. The status tells if one finds no space.
        let is_too_wide = |&&id: &&PartitionId| {
            let partition = mover.pending.partition(id);
            partition.moving.as_ref().map_or(partition.replicas.len(), |it| it.target.len())
                > brokers
        };
        unplaceable.extend(
            on_disk.iter().skip(most).filter(is_too_wide).map(|&id| (id, Obstacle::Nowhere)),
        );
        for id in partitions {
            unplaceable
                .extend(replace(&mut mover, id, place, reason, None).err().map(|it| (id, it)));
        }
    }
    // A partition with replicas on several of the disks is started once for each.
    let mut seen = BTreeSet::new();
    mover.started.retain(|&id| seen.insert(id));
    let mut plan = plan_of(mover.pending, &mover.started);
    let rest = || format!("these are only the first of the moves, of {all} replicas");
    plan.remarks.extend((all > MOST_MOVES_PLANNED).then(rest));
    (plan, unplaceable)
}
