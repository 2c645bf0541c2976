//! Chooses where a replica goes that must leave its disk.
//!
//! # Invariant
//!
//! A requested move never keeps a replica on a broker that it was asked to leave, unless its own new replica
//! fails. The event log then says that it was given up.

use hawser_model::metadata::{DiskState, MoveReason};
use hawser_model::{NodeId, PartitionId};
use hawser_protocol::peer::admin::Place;

use super::is_path_taken;
use crate::rules;
use crate::state_machine::index::place;
use crate::state_machine::mover::{Mover, Obstacle, Vacancy, target_places};
use crate::state_machine::pending::PendingImage;
use crate::state_machine::reporter::EventText;

/// Starts to replace the replica on `leaving`, if the partition's target still has it. `only` rules
/// out disks.
pub fn replace(
    mover: &mut Mover,
    id: PartitionId,
    leaving: Place,
    reason: MoveReason,
    only: Option<&dyn Fn(Place) -> bool>,
) -> Result<(), Obstacle> {
    let (pending, partition) = (&*mover.pending, mover.pending.partition(id));
    let target = rules::target(partition);
    let Some(replica) = target.iter().find(|it| place(it) == leaving) else { return Ok(()) };
    let reason = match partition.moving.as_ref().map(|moving| moving.reason) {
        // These moves keep their reason, so that they are not cancelled as a needless repair
        // would be.
        Some(current @ (MoveReason::Requested | MoveReason::Drain)) => current,
        _ => reason,
    };
    let vacancy = Vacancy::new(pending, id, Some(leaving), reason);
    let suits = |it| only.is_none_or(|suits| suits(it));
    if reason == MoveReason::Requested && partition.is_newcomer(replica.id) {
        return match mover.find_among(&vacancy, [leaving.broker], suits) {
            Ok(home) => mover.fill(&vacancy, home),
            Err(obstacle) if obstacle.passes() => Err(obstacle),
            Err(_) => {
                let home = mover.find_target(&vacancy, suits)?;
                mover.fill(&vacancy, home)?;
                log_given_up(mover.pending, id, leaving.broker, "cannot take its replica");
                Ok(())
            }
        };
    }
    // An operator may be about to remove the brokers that the move was asked to leave.
    let is_left = |broker| {
        let original = partition.moving.iter().flat_map(|it| &it.original);
        reason == MoveReason::Requested
            && target.iter().all(|it| it.node != broker)
            && original.filter_map(|&it| partition.replica(it)).any(|it| it.node == broker)
    };
    let home = match reason == MoveReason::Repair && only.is_none() {
        true if goes_wide(pending, id, leaving) => mover.find_widely(&vacancy),
        _ => mover.find_target(&vacancy, |it| suits(it) && !is_left(it.broker)),
    };
    mover.fill(&vacancy, home?)
}

/// Takes a new replica out of a move's target. The replica that it was to replace stays.
pub fn withdraw(mover: &mut Mover, id: PartitionId, disk: Place) -> Result<(), Obstacle> {
    let partition = mover.pending.partition(id);
    let Some(moving) = &partition.moving else { return Ok(()) };
    let (reason, mut places) = (moving.reason, target_places(partition));
    let Some(slot) = places.iter().position(|&it| it == disk) else { return Ok(()) };
    places.remove(slot);
    let mut original = moving.original.iter().filter_map(|&it| partition.replica(it));
    let former = original.find(|it| places.iter().all(|at| at.broker != it.node));
    if let Some(former) = former.filter(|_| places.len() < moving.original.len()) {
        places.insert(slot, place(former));
    }
    mover.start(id, &places, reason)?;
    if reason == MoveReason::Requested {
        log_given_up(mover.pending, id, disk.broker, "has too little free space for its replica");
    }
    Ok(())
}

/// For a partition that is to have more replicas than it has.
pub fn add_replica(mover: &mut Mover, id: PartitionId) {
    let vacancy = Vacancy::new(mover.pending, id, None, MoveReason::Repair);
    if mover.pending.partition(id).moving.is_none()
        && let Ok(home) = mover.find_target(&vacancy, |_| true)
    {
        _ = mover.fill(&vacancy, home);
    }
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

fn log_given_up(pending: &mut PendingImage, id: PartitionId, broker: NodeId, trouble: &str) {
    let why = format!("broker {broker} {trouble}");
    pending.log_event(EventText::move_given_up(&pending.name(id), why));
}
