//! An operator's commands.
//!
//! # Invariant
//!
//! A rejected operation changes nothing. A dry run is the same code, run and then rolled back.

use hawser_model::metadata::{MoveReason, ReplicaState};
use hawser_model::{DiskId, NodeId, PartitionId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Operation, Place, Plan};

use super::balance::{Tolerance, even_out_everything};
use super::index::place;
use super::leadership::elect_preferred;
use super::mover::{Mover, Queue, describe_move, target_places};
use super::pending::PendingImage;
use super::placement::listed_disks;
use super::relief::relieve_filling_disks;
use super::repair::places_of;
use super::spread::restore_spread;
use super::topics::check_brokers;
use super::{Outcome, StateMachine, reject};
use crate::notes::Note;
use crate::rules::{self, Health};

/// A forecast of a rebalance stops here, so that it does not hold up a failover.
const LONGEST_FORECAST: usize = 1000;
/// How many partitions one request may move or elect. An operation on a broker, or on the whole
/// cluster, counts as a forecast's worth.
const MOST_PARTITIONS_AT_ONCE: usize = 100_000;

impl StateMachine {
    pub(super) fn operate(
        &mut self,
        operations: &[Operation],
        dry_run: bool,
    ) -> Vec<Outcome<Plan>> {
        let asked = operations.len();
        let operations = as_many_as_fit(operations);
        let savepoint = dry_run.then(|| self.pending.begin_savepoint());
        let mut plans = Vec::new();
        // Reassignments come by the thousand, and share one account of the free space on each disk.
        let is_reassignment =
            |operation: &Operation| matches!(operation, Operation::Reassign { .. });
        for run in operations.chunk_by(|a, b| is_reassignment(a) && is_reassignment(b)) {
            match run {
                [operation] if !is_reassignment(operation) => {
                    plans.push(self.carry_out(operation, dry_run))
                }
                _ => plans.extend(self.reassign_all(run)),
            }
        }
        match savepoint {
            Some(savepoint) => self.pending.roll_back(savepoint),
            None => self.log_operations(operations, &plans),
        }
        let why = "the request has too many operations; send this one in another";
        plans.resize_with(asked, || reject(ErrorCode::PolicyViolation, why));
        plans
    }

    fn reassign_all(&mut self, operations: &[Operation]) -> Vec<Outcome<Plan>> {
        let mut mover = Mover::new(&mut self.pending, &self.settings, Queue::Unlimited);
        let reassign = |operation: &Operation| match *operation {
            Operation::Reassign { partition, ref brokers, may_change_replication_factor } => {
                Some(reassign(&mut mover, partition, brokers, may_change_replication_factor))
            }
            _ => None,
        };
        operations.iter().filter_map(reassign).collect()
    }

    fn carry_out(&mut self, operation: &Operation, dry_run: bool) -> Outcome<Plan> {
        match *operation {
            Operation::Reassign { .. } => {
                self.reassign_all(std::slice::from_ref(operation)).remove(0)
            }
            Operation::Cancel(id) => self.cancel(known(&self.pending, id)?),
            Operation::MoveToDisk { partition, to } => {
                self.move_to_disk(known(&self.pending, partition)?, to)
            }
            Operation::ElectPreferred(id) => self.prefer(known(&self.pending, id)?),
            Operation::ElectUnclean(id) => {
                self.elect_unclean(known(&self.pending, id)?).map(remark)
            }
            Operation::ElectSurvivor(id) => {
                self.elect_survivor(known(&self.pending, id)?).map(remark)
            }
            Operation::Drain { broker, disk } => self.drain(broker, disk),
            Operation::Undrain { broker, disk } => self.undrain(broker, disk),
            Operation::RemoveBroker(broker) => self.remove_broker(broker),
            Operation::AddController(id, ref peer) => self.add_controller(id, peer, dry_run),
            Operation::RemoveController(id) => self.remove_controller(id, dry_run),
            Operation::Rebalance => Ok(self.rebalance()),
            Operation::TrustClocks => self.trust_clocks(dry_run),
        }
    }

    fn cancel(&mut self, id: PartitionId) -> Outcome<Plan> {
        if self.pending.partition(id).moving.is_none() {
            let why = format!("{} is not being moved", self.pending.name(id));
            return reject(ErrorCode::NoReassignmentInProgress, why);
        }
        cancel_move(&mut self.pending, id);
        let mut plan = plan_of(&self.pending, &[id]);
        if !plan.moves.is_empty() {
            plan.remarks
                .push("the new replicas stay until the old ones are back in sync".to_owned());
        }
        Ok(plan)
    }

    fn move_to_disk(&mut self, id: PartitionId, to: Place) -> Outcome<Plan> {
        self.known_places(to.broker, Some(to.disk))?;
        let mut places = target_places(self.pending.partition(id));
        let Some(slot) = places.iter().position(|place| place.broker == to.broker) else {
            let why = format!("broker {} has no replica of {}", to.broker, self.pending.name(id));
            return reject(ErrorCode::ReplicaNotAvailable, why);
        };
        let is_usable =
            self.pending.health(to) != Health::Gone && !self.pending.notes().is_draining(to);
        let is_there =
            self.pending.partition(id).replicas.iter().any(|replica| place(replica) == to);
        let mut mover = Mover::new(&mut self.pending, &self.settings, Queue::Unlimited);
        if !is_usable || !(is_there || mover.has_free_space(id, to)) {
            let why = "that disk has failed, is being drained, or has too little free space";
            return reject(ErrorCode::KafkaStorageError, why);
        }
        places[slot] = to;
        mover.pending.pin_disks(id);
        Ok(request_move(&mut mover, id, &places))
    }

    fn prefer(&mut self, id: PartitionId) -> Outcome<Plan> {
        let (partition, name) = (self.pending.partition(id), self.pending.name(id));
        let preferred = rules::target(partition)[0];
        let who = format!("broker {}, the preferred leader of {name},", preferred.node);
        if partition.leader == Some(preferred.id) {
            return reject(ErrorCode::ElectionNotNeeded, format!("{who} leads already"));
        }
        if preferred.state != ReplicaState::InSync {
            return reject(ErrorCode::PreferredLeaderNotAvailable, format!("{who} is not in sync"));
        }
        elect_preferred(&mut self.pending, id);
        Ok(remark(format!("{who} takes over")))
    }

    fn rebalance(&mut self) -> Plan {
        self.pending.note(Note::Rebalancing(true));
        let savepoint = self.pending.begin_savepoint();
        let mut mover = Mover::new(&mut self.pending, &self.settings, Queue::Unlimited);
        restore_spread(&mut mover, PartitionId::default(), LONGEST_FORECAST);
        relieve_filling_disks(&mut mover, LONGEST_FORECAST);
        even_out_everything(&mut mover, Tolerance::AT_WORK, LONGEST_FORECAST);
        let mut plan = plan_of(mover.pending, &mover.started);
        self.pending.roll_back(savepoint);
        if let pinned @ 1.. = self.pending.notes().pinned_count() {
            plan.remarks.push(format!("{pinned} partitions that an operator placed stay put"));
        }
        if plan.moves.len() >= LONGEST_FORECAST {
            plan.remarks.push("these are only the first of the moves".to_owned());
        }
        plan
    }

    pub(super) fn known_places(&self, broker: NodeId, disk: Option<DiskId>) -> Outcome<Vec<Place>> {
        let Some(known) = self.pending.cluster().broker(broker) else {
            return reject(
                ErrorCode::BrokerIdNotRegistered,
                format!("there is no broker {broker}"),
            );
        };
        match disk {
            Some(disk) if known.disks.contains_key(&disk) => Ok(vec![Place { broker, disk }]),
            Some(disk) => {
                reject(ErrorCode::LogDirNotFound, format!("broker {broker} has no disk {disk}"))
            }
            None => Ok(places_of(known).collect()),
        }
    }
}

fn as_many_as_fit(operations: &[Operation]) -> &[Operation] {
    use Operation::{Drain, Rebalance, RemoveBroker, Undrain};
    let mut partitions = 0;
    let fitting = operations.iter().take_while(|operation| {
        let is_wide =
            matches!(operation, Drain { .. } | Undrain { .. } | RemoveBroker(_) | Rebalance);
        partitions += if is_wide { LONGEST_FORECAST } else { 1 };
        partitions <= MOST_PARTITIONS_AT_ONCE
    });
    &operations[..fitting.count()]
}

fn reassign(
    mover: &mut Mover,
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
            "this would change {} replicas to {}; allow that (--change-replicas) if it is meant",
            target.len(),
            brokers.len()
        );
        return reject(ErrorCode::InvalidReplicationFactor, why);
    }
    let disk = |&broker: &NodeId| match present(broker) {
        Some(replica) => Ok(place(replica)),
        None => disk_for_new_replica(mover, id, broker),
    };
    let places = brokers.iter().map(disk).collect::<Outcome<Vec<_>>>()?;
    mover.pending.pin(id, brokers);
    Ok(request_move(mover, id, &places))
}

/// Chooses the disk for a new replica on `broker`. The broker may be down, and the move then waits
/// for it.
fn disk_for_new_replica(mover: &Mover, id: PartitionId, broker: NodeId) -> Outcome<Place> {
    let pending = &*mover.pending;
    let disks =
        pending.cluster().broker(broker).into_iter().flat_map(|it| listed_disks(pending, it));
    let usable =
        disks.filter(|&it| pending.health(it) != Health::Gone && mover.has_free_space(id, it));
    match usable
        .min_by_key(|&it| (pending.health(it) != Health::Healthy, pending.index.disk(it).load))
    {
        Some(disk) => Ok(disk),
        None => {
            let bytes = pending.index.size(id).bytes;
            let why = format!("broker {broker} has no working disk with {bytes} bytes free");
            reject(ErrorCode::InvalidReplicaAssignment, why)
        }
    }
}

fn request_move(mover: &mut Mover, id: PartitionId, places: &[Place]) -> Plan {
    let before = mover.pending.partition(id).replicas.clone();
    mover.start(id, places, MoveReason::Requested);
    let mut plan = plan_of(mover.pending, &[id]);
    let after = mover.pending.partition(id);
    let dropped = before.iter().filter(|replica| after.replica(replica.id).is_none());
    plan.remarks.extend(dropped.map(|it| format!("the replica on broker {} is dropped", it.node)));
    plan
}

pub fn cancel_move(pending: &mut PendingImage, id: PartitionId) {
    pending.revise(id, |partition, _| {
        if let Some(moving) = &mut partition.moving {
            moving.target = moving.original.clone();
        }
    });
}

fn known(pending: &PendingImage, id: PartitionId) -> Outcome<PartitionId> {
    match pending.cluster().partition(id) {
        Some(_) => Ok(id),
        None => reject(ErrorCode::UnknownTopicOrPartition, "the partition does not exist"),
    }
}

pub fn plan_of(pending: &PendingImage, partitions: &[PartitionId]) -> Plan {
    let moves = partitions.iter().filter_map(|&id| describe_move(pending, id)).collect();
    Plan { moves, remarks: Vec::new() }
}

pub fn remark(words: String) -> Plan {
    Plan { moves: Vec::new(), remarks: vec![words] }
}
