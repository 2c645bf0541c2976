//! Changes the number of replicas of all a topic's partitions. The controller chooses the brokers, so
//! this pins nothing.
//!
//! # Invariant
//!
//! Either every partition can be given that many, or nothing is changed.

use std::cmp::Reverse;

use hawser_model::metadata::MoveReason;
use hawser_model::{PartitionId, TopicId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Place, Plan};

use super::index::place;
use super::limits::check_limit_on_replicas;
use super::mover::{Mover, Queue, Vacancy, plan_of, target_places};
use super::outcome::{Outcome, reject};
use super::pending::PendingImage;
use super::placement::usable_brokers;
use super::racks::in_rack_of;
use super::topics::admit_resizing;
use crate::notes::Note;

pub fn set_replication_factor(
    pending: &mut PendingImage,
    id: TopicId,
    factor: u16,
) -> Outcome<Plan> {
    let Some(topic) = pending.cluster().topic(id) else {
        return reject(ErrorCode::UnknownTopicId, "the topic does not exist");
    };
    let (factor, brokers) = (usize::from(factor), usable_brokers(pending).len());
    if !(1..=brokers).contains(&factor) {
        let why = format!("{factor} replicas cannot be placed on {brokers} usable brokers");
        return reject(ErrorCode::InvalidReplicationFactor, why);
    }
    let default = usize::from(pending.settings().default_replication_factor);
    if topic.is_internal() && factor < default.min(brokers) {
        let why = "the brokers' own topics have at least controller.default_replication_factor";
        return reject(ErrorCode::InvalidReplicationFactor, why);
    }
    let (min_isr, counts) =
        (topic.settings.min_isr, topic.partitions().map(|(id, it)| (id, target_places(it).len())));
    let due = Vec::from_iter(counts.filter(|it| it.1 != factor));
    due.iter().try_for_each(|it| admit_resizing(pending, id, it.1, factor))?;
    check_limit_on_replicas(pending, due.iter().map(|it| factor.saturating_sub(it.1)).sum())?;

    // Each choice depends on those before it, and any may fail.
    let mut copy = pending.clone();
    let mut trial = Mover::new(&mut copy, Queue::Unlimited);
    let targets =
        due.iter().map(|it| resize(&mut trial, it.0, factor)).collect::<Outcome<Vec<_>>>()?;
    let mut mover = Mover::new(pending, Queue::Unlimited);
    for (it, places) in due.iter().zip(targets) {
        mover.start(it.0, &places, MoveReason::Requested).expect("it has started on the copy");
    }
    let mut plan = plan_of(mover.pending, &mover.started);
    if pending.notes().is_growing(id) {
        pending.note(Note::Growing(id, false));
    }
    if factor < min_isr.into() {
        plan.remarks.push(format!(
            "a write will need {factor} in sync, although min.insync.replicas is {min_isr}"
        ));
    }
    Ok(plan)
}

fn resize(mover: &mut Mover, id: PartitionId, factor: usize) -> Outcome<Vec<Place>> {
    let name = mover.pending.name(id);
    let refusal = || {
        let why = format!("no further broker has a healthy disk with space for {name}");
        reject(ErrorCode::InvalidReplicaAssignment, why)
    };
    let mut places = target_places(mover.pending.partition(id));
    while places.len() != factor {
        let (pending, brokers) =
            (&*mover.pending, Vec::from_iter(places.iter().map(|it| it.broker)));
        if places.len() > factor {
            let is_in_sync = |at: Place| pending.partition(id).in_sync().any(|it| place(it) == at);
            let least_needed = (0..places.len()).min_by_key(|&slot| {
                let in_its_rack = in_rack_of(pending.cluster(), brokers[slot], &brokers);
                let load = pending.index().broker(brokers[slot]).load;
                let worth = (is_in_sync(places[slot]), pending.is_fit(places[slot]), slot == 0);
                (worth, Reverse((in_its_rack.max(1), load)))
            });
            places.remove(least_needed.expect("it has replicas"));
        } else {
            let vacancy = Vacancy::beside(id, brokers, MoveReason::Requested);
            let Ok(home) = mover.find_target(&vacancy, |_| true) else { return refusal() };
            places.push(home);
        }
    }
    match mover.start(id, &places, MoveReason::Requested) {
        Ok(()) => Ok(places),
        Err(_) => refusal(),
    }
}
