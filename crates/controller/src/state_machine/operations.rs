//! An operator's commands.
//!
//! # Invariant
//!
//! A rejected operation changes nothing. A dry run is the same code, run on a copy of the state.

mod later_uploads;

use std::mem::discriminant;

use hawser_model::metadata::{MoveReason, ReplicaState};
use hawser_model::{FeatureLevel, NodeId, Offset, PartitionId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Operation, Place, Plan};

use super::balance::{Balancer, LONGEST_FORECAST};
use super::brokers::Sessions;
use super::controllers::{add_controller, remove_controller};
use super::disks::Disks;
use super::drain::{drain, known_places, remove_broker, remove_disk, undrain};
use super::features::raise_feature_level;
use super::in_doubt::{decide_transaction, doubt_elsewhere};
use super::index::place;
use super::leadership::{
    elect_preferred, is_preferred_keyless, is_preferred_slow, is_preferred_stranded,
};
use super::mover::{Mover, Obstacle, Queue, cancel_move, plan_of, target_places};
use super::outcome::{Outcome, reject, remark};
use super::pending::PendingImage;
use super::placement::{FILLING_PERCENT, listed_disks};
use super::progress::ReplicaProgress;
use super::repair::{Repair, RepairAction};
use super::replication_factor::set_replication_factor;
use super::reporter::{EventText, name_brokers};
use super::resume::resume;
use super::time::Clocks;
use super::topics::check_brokers;
use super::unclean::{elect_survivor, elect_unclean, note_plan};
use crate::heard::HeardControllers;
use crate::notes::Note;
use crate::rules::{self, Health};

/// How many partitions one request may move or elect. An operation on a broker, or on the whole
/// cluster, counts as a forecast's worth, or as all the partitions, since its forecast copies them.
const MOST_PARTITIONS_AT_ONCE: usize = 100_000;
const LEFT_AS_SLOW: &str = "has been slow for longer than controller.repair_grace, so its replicas \
    are rebuilt elsewhere; ask again once `hawser status` no longer names it";

/// Carries out one request's operations, with the parts of the state machine that they need.
pub struct Operator<'a> {
    pub sessions: &'a Sessions,
    pub progress: &'a ReplicaProgress,
    pub repair: &'a Repair,
    pub disks: &'a mut Disks,
    pub clocks: &'a mut Clocks,
    pub balancer: &'a mut Balancer,
    pub heard: &'a HeardControllers,
    pub dry_run: bool,
}

impl Operator<'_> {
    pub fn operate(
        &mut self,
        pending: &mut PendingImage,
        operations: &[Operation],
    ) -> Vec<Outcome<Plan>> {
        let asked = operations.len();
        let operations = as_many_as_fit(pending, operations);
        let mut plans = if self.dry_run {
            for operation in operations {
                let (id, kept_end) = match *operation {
                    Operation::ElectUnclean(id) => (id, Offset::ZERO),
                    Operation::ElectUncleanWith { partition: id, ref later } => {
                        (id, later_uploads::kept_end(pending, id, later))
                    }
                    _ => continue,
                };
                note_plan(pending, self.progress, id, kept_end);
            }
            let mut planner = Operator {
                disks: &mut self.disks.clone(),
                clocks: self.clocks,
                balancer: self.balancer,
                ..*self
            };
            planner.carry_out_all(&mut pending.clone(), operations)
        } else {
            self.carry_out_all(pending, operations)
        };
        let why = "the request has too many operations; send this one in another";
        plans.resize_with(asked, || reject(ErrorCode::PolicyViolation, why));
        plans
    }

    fn carry_out_all(
        &mut self,
        pending: &mut PendingImage,
        operations: &[Operation],
    ) -> Vec<Outcome<Plan>> {
        let mut plans = Vec::new();
        // Moves come by the thousand. They share one `Mover`, since making it walks all moves.
        let is_move = |operation: &Operation| {
            matches!(operation, Operation::Reassign { .. } | Operation::MoveToDisk { .. })
        };
        for run in operations.chunk_by(|a, b| is_move(a) && is_move(b)) {
            match run {
                [operation] => {
                    plans.push(pending.all_or_nothing(|it| self.carry_out(it, operation)))
                }
                _ => plans.extend(move_all(pending, self.repair, run)),
            }
        }
        log_operations(pending, operations, &plans);
        plans
    }

    fn carry_out(&mut self, pending: &mut PendingImage, operation: &Operation) -> Outcome<Plan> {
        let Self { progress, heard, dry_run, .. } = *self;
        match *operation {
            Operation::Reassign { .. } | Operation::MoveToDisk { .. } => {
                move_all(pending, self.repair, std::slice::from_ref(operation)).remove(0)
            }
            Operation::Cancel(id) => cancel(pending, known(pending, id)?),
            Operation::ElectPreferred(id) => prefer(pending, known(pending, id)?),
            Operation::ElectUnclean(id) => {
                elect_unclean(pending, progress, known(pending, id)?).map(remark)
            }
            Operation::ElectUncleanWith { partition, ref later } => {
                later_uploads::elect(pending, progress, known(pending, partition)?, later)
                    .map(remark)
            }
            Operation::ElectSurvivor(id) => {
                elect_survivor(pending, progress, known(pending, id)?).map(remark)
            }
            Operation::DecideTransaction { partition, producer, first_offset, outcome, among } => {
                let id = known(pending, partition)?;
                decide_transaction(pending, id, (producer, first_offset), (outcome, among))
                    .map(remark)
            }
            Operation::DoubtTransactions { partition, producer, among } => {
                let id = known(pending, partition)?;
                Ok(remark(doubt_elsewhere(pending, id, producer, among)))
            }
            Operation::Drain { broker, disk } => drain(pending, self.disks, &[(broker, disk)]),
            Operation::DrainBrokers(ref brokers) => {
                drain(pending, self.disks, &Vec::from_iter(brokers.iter().map(|&it| (it, None))))
            }
            Operation::Undrain { broker, disk } => undrain(pending, broker, disk),
            Operation::RemoveBroker(broker) => {
                remove_broker(pending, self.disks, self.progress, broker)
            }
            Operation::RemoveDisk(disk) => remove_disk(pending, disk),
            Operation::AddController(id, ref peer) => add_controller(pending, id, peer, dry_run),
            Operation::RemoveController(id) => remove_controller(pending, heard, id, dry_run),
            Operation::Resume(ref asked) => resume(pending, self.sessions, progress, asked),
            Operation::Rebalance => rebalance(pending, self.balancer),
            Operation::SetReplicationFactor { topic, factor } => {
                set_replication_factor(pending, topic, factor)
            }
            Operation::TrustClocks => self.clocks.trust_clocks(dry_run),
            Operation::RaiseFeatureLevel(level) => {
                raise_feature_level(pending, heard, FeatureLevel::new(level), dry_run)
            }
        }
    }
}

fn move_all(
    pending: &mut PendingImage,
    repair: &Repair,
    operations: &[Operation],
) -> Vec<Outcome<Plan>> {
    let mut mover = Mover::new(pending, Queue::Unlimited);
    let start = |operation: &Operation| match *operation {
        Operation::Reassign { partition, ref brokers, may_change_replication_factor } => {
            Some(reassign(&mut mover, repair, partition, brokers, may_change_replication_factor))
        }
        Operation::MoveToDisk { partition, to } => {
            Some(move_to_disk(&mut mover, repair, partition, to))
        }
        _ => None,
    };
    operations.iter().filter_map(start).collect()
}

fn cancel(pending: &mut PendingImage, id: PartitionId) -> Outcome<Plan> {
    if pending.partition(id).moving.is_none() {
        let why = format!("{} is not being moved", pending.name(id));
        return reject(ErrorCode::NoReassignmentInProgress, why);
    }
    cancel_move(pending, id);
    let mut plan = plan_of(pending, &[id]);
    if !plan.moves.is_empty() {
        plan.remarks.push("the new replicas stay until the old ones are back in sync".to_owned());
    }
    Ok(plan)
}

fn move_to_disk(mover: &mut Mover, repair: &Repair, id: PartitionId, to: Place) -> Outcome<Plan> {
    let pending = &*mover.pending;
    known(pending, id)?;
    known_places(pending, to.broker, Some(to.disk))?;
    let mut places = target_places(pending.partition(id));
    let Some(slot) = places.iter().position(|place| place.broker == to.broker) else {
        let why = format!("broker {} has no replica of {}", to.broker, pending.name(id));
        return reject(ErrorCode::ReplicaNotAvailable, why);
    };
    let is_usable = pending.health(to) != Health::Gone && !pending.notes().is_draining(to);
    let is_there = pending.partition(id).replicas.iter().any(|replica| place(replica) == to);
    if !is_usable || !(is_there || mover.admit_requested(id, to).is_ok()) {
        let why =
            "that disk has failed, is being drained, or is not known to have enough free space";
        return reject(ErrorCode::KafkaStorageError, why);
    }
    if !is_there && is_left_as_slow(pending, repair, to) {
        return reject(ErrorCode::KafkaStorageError, format!("that disk {LEFT_AS_SLOW}"));
    }
    places[slot] = to;
    Ok(request_move(mover, id, &places, |it| it.pin_disks(id)))
}

fn prefer(pending: &mut PendingImage, id: PartitionId) -> Outcome<Plan> {
    let (partition, name) = (pending.partition(id), pending.name(id));
    let preferred = rules::target(partition)[0];
    let who = format!("broker {}, the preferred leader of {name},", preferred.node);
    if partition.leader == Some(preferred.id) {
        return reject(ErrorCode::ElectionNotNeeded, format!("{who} leads already"));
    }
    if preferred.state != ReplicaState::InSync {
        return reject(ErrorCode::PreferredLeaderNotAvailable, format!("{who} is not in sync"));
    }
    if is_preferred_stranded(pending, id) {
        let why = format!("{who} cannot reach enough of the other replicas");
        return reject(ErrorCode::PreferredLeaderNotAvailable, why);
    }
    if is_preferred_keyless(pending, id) {
        let why = format!("{who} has none of the token issuer's keys");
        return reject(ErrorCode::PreferredLeaderNotAvailable, why);
    }
    if is_preferred_slow(pending, id) {
        let why = format!("{who} is much slower than the other replicas");
        return reject(ErrorCode::PreferredLeaderNotAvailable, why);
    }
    elect_preferred(pending, id);
    Ok(remark(format!("{who} takes over")))
}

fn rebalance(pending: &mut PendingImage, balancer: &mut Balancer) -> Outcome<Plan> {
    let Some(plan) = balancer.forecast(pending) else {
        return reject(
            ErrorCode::CoordinatorLoadInProgress,
            "the plan is still being made; ask again",
        );
    };
    pending.note(Note::Rebalancing(true));
    Ok(plan)
}

/// Logs the operations that were carried out. Several of one kind in a row are one event.
fn log_operations(pending: &mut PendingImage, operations: &[Operation], plans: &[Outcome<Plan>]) {
    let both = operations.iter().zip(plans);
    let done: Vec<_> = both.filter_map(|(it, plan)| Some((it, plan.as_ref().ok()?))).collect();
    for run in done.chunk_by(|a, b| discriminant(a.0) == discriminant(b.0)) {
        let subjects: Vec<_> = run.iter().map(|(it, _)| subject_of(pending, it)).collect();
        let remarks: Vec<_> = run.iter().flat_map(|(_, plan)| &plan.remarks).collect();
        pending.log_event(EventText::operator_asked(run[0].0, &subjects, &remarks));
    }
}

fn subject_of(pending: &PendingImage, operation: &Operation) -> String {
    match *operation {
        Operation::Reassign { partition, .. }
        | Operation::MoveToDisk { partition, .. }
        | Operation::DecideTransaction { partition, .. }
        | Operation::DoubtTransactions { partition, .. }
        | Operation::Cancel(partition)
        | Operation::ElectPreferred(partition)
        | Operation::ElectUnclean(partition)
        | Operation::ElectUncleanWith { partition, .. }
        | Operation::ElectSurvivor(partition) => pending.name(partition),
        Operation::Drain { broker, disk: Some(_) }
        | Operation::RemoveDisk(Place { broker, .. })
        | Operation::Undrain { broker, disk: Some(_) } => format!("a disk of broker {broker}"),
        Operation::Drain { broker, .. }
        | Operation::Undrain { broker, .. }
        | Operation::RemoveBroker(broker) => format!("broker {broker}"),
        Operation::DrainBrokers(ref brokers) => {
            name_brokers(&Vec::from_iter(brokers.iter().copied()))
        }
        Operation::AddController(id, _) | Operation::RemoveController(id) => {
            format!("controller {id}")
        }
        Operation::SetReplicationFactor { topic, .. } => {
            format!("topic {}", pending.topic_name(PartitionId { topic, index: 0 }))
        }
        Operation::Resume(ref resume) => format!("`{resume}`"),
        Operation::Rebalance | Operation::TrustClocks | Operation::RaiseFeatureLevel(_) => {
            "the cluster".to_owned()
        }
    }
}

fn as_many_as_fit<'a>(pending: &PendingImage, operations: &'a [Operation]) -> &'a [Operation] {
    use Operation::{Drain, Rebalance, RemoveBroker, RemoveDisk, Resume, Undrain};
    let all =
        (pending.index().partitions as usize).clamp(LONGEST_FORECAST, MOST_PARTITIONS_AT_ONCE);
    let mut partitions = 0;
    let fitting = operations.iter().take_while(|operation| {
        let is_wide = matches!(
            operation,
            Drain { .. }
                | Undrain { .. }
                | RemoveBroker(_)
                | RemoveDisk(_)
                | Rebalance
                | Resume(_)
                | Operation::DrainBrokers(_)
                | Operation::SetReplicationFactor { .. }
        );
        partitions += if is_wide { all } else { 1 };
        partitions <= MOST_PARTITIONS_AT_ONCE
    });
    &operations[..fitting.count()]
}

fn reassign(
    mover: &mut Mover,
    repair: &Repair,
    id: PartitionId,
    brokers: &[NodeId],
    may_resize: bool,
) -> Outcome<Plan> {
    let partition = mover.pending.partition(known(mover.pending, id)?);
    let target = rules::target(partition);
    let present = |broker| target.iter().chain(&partition.replicas).find(|it| it.node == broker);
    check_brokers(mover.pending, brokers, |broker| present(broker).is_some())?;
    if !may_resize && brokers.len() != target.len() {
        let why = format!(
            "this would change {} replicas to {}; allow that (--change-replication-factor) if it is meant",
            target.len(),
            brokers.len()
        );
        return reject(ErrorCode::InvalidReplicationFactor, why);
    }
    super::topics::admit_resizing(mover.pending, id.topic, target.len(), brokers.len())?;
    let disk = |&broker: &NodeId| match present(broker) {
        Some(replica) => Ok(place(replica)),
        None => disk_for_new_replica(mover, repair, id, broker),
    };
    let places = brokers.iter().map(disk).collect::<Outcome<Vec<_>>>()?;
    // Repair would give the partition its replicas back.
    if brokers.len() < target.len() && mover.pending.notes().is_growing(id.topic) {
        mover.pending.note(Note::Growing(id.topic, false));
    }
    Ok(request_move(mover, id, &places, |it| it.pin(id, brokers)))
}

/// Chooses the disk for a new replica on `broker`. The broker may be down, and the move then waits
/// for it.
fn disk_for_new_replica(
    mover: &Mover,
    repair: &Repair,
    id: PartitionId,
    broker: NodeId,
) -> Outcome<Place> {
    let pending = &*mover.pending;
    let disks =
        pending.cluster().broker(broker).into_iter().flat_map(|it| listed_disks(pending, it));
    let verdicts = Vec::from_iter(disks.map(|it| (it, mover.admit_requested(id, it))));
    let usable = verdicts.iter().filter(|it| it.1.is_ok()).map(|it| it.0);
    // A slow disk is the emptiest once it has been evacuated, and repair would undo a move to it.
    match usable.min_by_key(|&it| {
        let trouble = (pending.health(it) != Health::Healthy, pending.is_slow(it));
        (is_left_as_slow(pending, repair, it), trouble, pending.index().disk(it).load)
    }) {
        Some(disk) if is_left_as_slow(pending, repair, disk) => {
            let why = format!("each disk of broker {broker} that has room {LEFT_AS_SLOW}");
            reject(ErrorCode::InvalidReplicaAssignment, why)
        }
        Some(disk) => Ok(disk),
        None if verdicts.iter().any(|it| it.1 == Err(Obstacle::Unreported)) => {
            let why = format!(
                "broker {broker} is down, and this controller does not know its free space; ask \
                 again once it runs"
            );
            reject(ErrorCode::InvalidReplicaAssignment, why)
        }
        None => {
            let bytes = pending.index().size(id).bytes;
            let why = format!(
                "broker {broker} has no working disk with {bytes} bytes free, beside what its live \
                 writes need; a move fills a disk to {FILLING_PERCENT}% at most"
            );
            reject(ErrorCode::InvalidReplicaAssignment, why)
        }
    }
}

/// Whether repair would at once take a new replica off this disk again, because it is slow.
fn is_left_as_slow(pending: &PendingImage, repair: &Repair, disk: Place) -> bool {
    pending.is_slow(disk) && matches!(repair.action(pending, disk), RepairAction::Leave(_))
}

/// The new disks among `places` must have been admitted.
fn request_move(
    mover: &mut Mover,
    id: PartitionId,
    places: &[Place],
    pin: impl FnOnce(&mut PendingImage),
) -> Plan {
    let before = mover.pending.partition(id).replicas.clone();
    let settled_pin = mover.pending.take_settled_pin(id);
    pin(mover.pending);
    mover.start(id, places, MoveReason::Requested).expect("its disks have been admitted");
    mover.pending.keep_settled_pin(id, settled_pin);
    let mut plan = plan_of(mover.pending, &[id]);
    let after = mover.pending.partition(id);
    let dropped = before.iter().filter(|replica| after.replica(replica.id).is_none());
    plan.remarks.extend(dropped.map(|it| format!("the replica on broker {} is dropped", it.node)));
    plan
}

fn known(pending: &PendingImage, id: PartitionId) -> Outcome<PartitionId> {
    match pending.cluster().partition(id) {
        Some(_) => Ok(id),
        None => reject(ErrorCode::UnknownTopicOrPartition, "the partition does not exist"),
    }
}
