//! Taking a broker or a disk out of service.
//!
//! A drain only marks the place. Repair then moves its replicas a few at a time, as it would those
//! of a disk that had failed.

use hawser_model::metadata::{MoveReason, Record};
use hawser_model::{DiskId, NodeId, PartitionId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Place, Plan};

use super::index::place;
use super::mover::{Mover, Queue, describe_move};
use super::operations::{call_off, plan_of, remark};
use super::repair::evacuate;
use super::{Decider, Outcome, reject};
use crate::notes::Note;
use crate::rules::Fitness;

impl Decider {
    pub(super) fn drain(&mut self, broker: NodeId, disk: Option<DiskId>) -> Outcome<Plan> {
        let places = self.known_places(broker, disk)?;
        let trial = self.draft.begin_trial();
        self.draft.note(Note::Draining { broker, disk, draining: true });
        let (plan, homeless) = self.evacuate_all(&places, MoveReason::Drain);
        self.draft.end_trial(trial);
        if let Some(&first) = homeless.first() {
            let (count, name) = (homeless.len(), self.draft.name(first));
            let why = format!(
                "{count} replicas, such as that of {name}, have no other healthy place with room; \
                 add a broker or disk, or lower their replication factor"
            );
            return reject(ErrorCode::InvalidReplicaAssignment, why);
        }
        self.draft.note(Note::Draining { broker, disk, draining: true });
        Ok(plan)
    }

    pub(super) fn undrain(&mut self, broker: NodeId, disk: Option<DiskId>) -> Outcome<Plan> {
        let places = self.known_places(broker, disk)?;
        if disk.is_some() && self.draft.notes().is_broker_draining(broker) {
            let why = format!("all of broker {broker} is being drained; undrain the broker");
            return reject(ErrorCode::InvalidRequest, why);
        }
        for disk in places.iter().map(|place| Some(place.disk)).chain([None]) {
            self.draft.note(Note::Draining { broker, disk, draining: false });
        }
        let is_needless = |&id: &PartitionId| {
            describe_move(&self.draft, id).is_some_and(|plan| {
                plan.reason == MoveReason::Drain
                    && plan.leaving.iter().all(|it| places.contains(it))
            })
        };
        let needless: Vec<_> =
            self.draft.index.moving.iter().copied().filter(is_needless).collect();
        needless.iter().for_each(|&id| call_off(&mut self.draft, id));
        Ok(remark(format!("{} moves are called off", needless.len())))
    }

    pub(super) fn remove_broker(&mut self, broker: NodeId) -> Outcome<Plan> {
        let places = self.known_places(broker, None)?;
        if self.broker(broker).is_up() {
            let why = format!("broker {broker} is running; drain it, then stop it");
            return reject(ErrorCode::InvalidRequest, why);
        }
        let holds_the_last = |&id: &PartitionId| {
            let replicas = self.draft.partition(id).replicas.iter();
            let mut holders = replicas
                .filter(|it| it.state.is_holder())
                .filter(|it| it.node == broker || self.draft.fitness(place(it)) != Fitness::Gone);
            holders.clone().next().is_some() && holders.all(|holder| holder.node == broker)
        };
        if let Some(id) = self.draft.index.partitions_on(broker).into_iter().find(holds_the_last) {
            let why = format!(
                "broker {broker} has the only complete replica of {}; start it, or give the records \
                 up with an unclean election",
                self.draft.name(id)
            );
            return reject(ErrorCode::InvalidRequest, why);
        }
        self.draft.record(Record::RemoveBroker(broker));
        for &place in &places {
            self.positions.remove(&place);
            self.draft.note(Note::ForgetDisk(place));
        }
        self.draft.review_broker(broker);
        let trial = self.draft.begin_trial();
        let (mut plan, homeless) = self.evacuate_all(&places, MoveReason::Repair);
        self.draft.end_trial(trial);
        let waits =
            |&id| format!("{} is a replica short until a broker is added", self.draft.name(id));
        plan.remarks.push(format!("broker {broker} is removed from the cluster"));
        plan.remarks.extend(homeless.iter().map(waits));
        Ok(plan)
    }

    /// Also returns the partitions that have nowhere to go.
    fn evacuate_all(&mut self, places: &[Place], reason: MoveReason) -> (Plan, Vec<PartitionId>) {
        let mut mover = Mover::new(&mut self.draft, &self.settings, Queue::Jump);
        let mut homeless = Vec::new();
        for &place in places {
            let partitions = mover.draft.index.disk(place).partitions.clone().into_iter();
            let doomed = [(place, reason)].into();
            homeless.extend(partitions.filter(|&id| evacuate(&mut mover, id, &doomed).is_err()));
        }
        (plan_of(mover.draft, &mover.started), homeless)
    }
}
