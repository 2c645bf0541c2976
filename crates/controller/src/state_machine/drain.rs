//! Taking a broker or a disk out of service.
//!
//! A drain only marks the broker or disk. Repair then moves its replicas a few at a time, as it
//! would those of a disk that had failed.

use hawser_model::metadata::{MoveReason, Record};
use hawser_model::{DiskId, NodeId, PartitionId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Place, Plan};

use super::index::place;
use super::mover::{Mover, Queue, describe_move};
use super::operations::{cancel_move, plan_of, remark};
use super::repair::evacuate;
use super::{Outcome, StateMachine, reject};
use crate::notes::Note;
use crate::rules::Health;

impl StateMachine {
    pub(super) fn drain(&mut self, broker: NodeId, disk: Option<DiskId>) -> Outcome<Plan> {
        let places = self.known_places(broker, disk)?;
        let savepoint = self.pending.begin_savepoint();
        self.pending.note(Note::Draining { broker, disk, draining: true });
        let (plan, unplaceable) = self.evacuate_all(&places, MoveReason::Drain);
        self.pending.roll_back(savepoint);
        if let Some(&first) = unplaceable.first() {
            let (count, name) = (unplaceable.len(), self.pending.name(first));
            let why = format!(
                "{count} replicas, such as that of {name}, have no other healthy disk with free space; \
                 add a broker or disk, or lower their replication factor"
            );
            return reject(ErrorCode::InvalidReplicaAssignment, why);
        }
        self.pending.note(Note::Draining { broker, disk, draining: true });
        Ok(plan)
    }

    pub(super) fn undrain(&mut self, broker: NodeId, disk: Option<DiskId>) -> Outcome<Plan> {
        let places = self.known_places(broker, disk)?;
        if disk.is_some() && self.pending.notes().is_broker_draining(broker) {
            let why = format!("all of broker {broker} is being drained; undrain the broker");
            return reject(ErrorCode::InvalidRequest, why);
        }
        for disk in places.iter().map(|place| Some(place.disk)).chain([None]) {
            self.pending.note(Note::Draining { broker, disk, draining: false });
        }
        let is_needless = |&id: &PartitionId| {
            describe_move(&self.pending, id).is_some_and(|plan| {
                plan.reason == MoveReason::Drain
                    && plan.leaving.iter().all(|it| places.contains(it))
            })
        };
        let needless: Vec<_> =
            self.pending.index.moving.iter().copied().filter(is_needless).collect();
        needless.iter().for_each(|&id| cancel_move(&mut self.pending, id));
        Ok(remark(format!("{} moves are called off", needless.len())))
    }

    pub(super) fn remove_broker(&mut self, broker: NodeId) -> Outcome<Plan> {
        let places = self.known_places(broker, None)?;
        if self.broker(broker).is_up() {
            let why = format!("broker {broker} is running; drain it, then stop it");
            return reject(ErrorCode::InvalidRequest, why);
        }
        let holds_the_last = |&id: &PartitionId| {
            let replicas = self.pending.partition(id).replicas.iter();
            let mut holders = replicas
                .filter(|it| it.state.is_holder())
                .filter(|it| it.node == broker || self.pending.health(place(it)) != Health::Gone);
            holders.clone().next().is_some() && holders.all(|holder| holder.node == broker)
        };
        if let Some(id) = self.pending.index.partitions_on(broker).into_iter().find(holds_the_last)
        {
            let why = format!(
                "broker {broker} has the only complete replica of {}; start it, or give the records \
                 up with an unclean election",
                self.pending.name(id)
            );
            return reject(ErrorCode::InvalidRequest, why);
        }
        self.pending.record(Record::RemoveBroker(broker));
        for &place in &places {
            self.positions.remove(&place);
            self.pending.note(Note::ForgetDisk(place));
        }
        self.pending.review_broker(broker);
        let savepoint = self.pending.begin_savepoint();
        let (mut plan, unplaceable) = self.evacuate_all(&places, MoveReason::Repair);
        self.pending.roll_back(savepoint);
        let waits =
            |&id| format!("{} is a replica short until a broker is added", self.pending.name(id));
        plan.remarks.push(format!("broker {broker} is removed from the cluster"));
        plan.remarks.extend(unplaceable.iter().map(waits));
        Ok(plan)
    }

    /// Plans the moves off these disks. Also returns the partitions whose replicas have nowhere to
    /// go.
    fn evacuate_all(&mut self, places: &[Place], reason: MoveReason) -> (Plan, Vec<PartitionId>) {
        let mut mover = Mover::new(&mut self.pending, &self.settings, Queue::Unlimited);
        let mut unplaceable = Vec::new();
        for &place in places {
            let partitions = mover.pending.index.disk(place).partitions.clone().into_iter();
            let evacuations = [(place, reason)].into();
            unplaceable
                .extend(partitions.filter(|&id| evacuate(&mut mover, id, &evacuations).is_err()));
        }
        (plan_of(mover.pending, &mover.started), unplaceable)
    }
}
