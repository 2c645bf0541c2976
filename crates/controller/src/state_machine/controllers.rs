//! An operator's changes to the list of controllers. The quorum then carries them out.
//!
//! # Invariant
//!
//! At most one controller is joining or leaving, and asking for the opposite cancels its change. No
//! voter is removed unless most of the others are running.

use hawser_model::NodeId;
use hawser_model::metadata::{Address, Controller, ControllerState, Record};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::Plan;

use super::outcome::{Outcome, reject, remark};
use super::pending::PendingImage;
use super::reporter::EventText;
use crate::heard::HeardControllers;

pub fn record_controllers(pending: &mut PendingImage, mut controllers: Vec<Controller>) {
    let changing = controllers.iter().filter(|it| it.state != ControllerState::Voter);
    assert!(changing.count() <= 1, "several controllers change at once: {controllers:?}");
    controllers.sort_by_key(|controller| controller.id);
    pending.record(Record::Controllers(controllers));
}

/// The quorum has carried out the change that is under way.
pub fn finish_controller_change(pending: &mut PendingImage) {
    let Some(changed) = changing_controller(pending).cloned() else { return };
    let voter = Controller::voter(changed.id, changed.peer);
    let voter = (changed.state == ControllerState::Joining).then_some(voter);
    pending.log_event(EventText::controllers_changed(changed.id, voter.is_some()));
    replace_controller(pending, changed.id, voter);
}

pub fn add_controller(
    pending: &mut PendingImage,
    id: NodeId,
    peer: &Address,
    dry_run: bool,
) -> Outcome<Plan> {
    let clashes = |it: &&Controller| (it.id == id) != (it.peer == *peer);
    if let Some(Controller { id, peer, .. }) = pending.cluster().controllers().iter().find(clashes)
    {
        let why = format!("controller {id} is listed at {peer}; remove it first");
        return reject(ErrorCode::DuplicateVoter, why);
    }
    let is_listed = pending.cluster().controllers().iter().any(|it| it.id == id);
    if let Some(broker) = pending.cluster().broker(id).filter(|it| it.peer != *peer && !is_listed) {
        let why = format!(
            "node {id} is a broker at {}, and a node has one peer address; give that address, or \
             another id",
            broker.peer
        );
        return reject(ErrorCode::InvalidRequest, why);
    }
    if pending.cluster().controllers().contains(&Controller::voter(id, peer.clone())) {
        return Ok(remark(format!("Controller {id} is a voter already.")));
    }
    let joining = Controller { id, peer: peer.clone(), state: ControllerState::Joining };
    begin_controller_change(pending, joining, dry_run)?;
    Ok(remark(format!("Controller {id} becomes a voter once it runs at {peer} and has caught up.")))
}

pub fn remove_controller(
    pending: &mut PendingImage,
    heard: &HeardControllers,
    id: NodeId,
    dry_run: bool,
) -> Outcome<Plan> {
    let Some(listed) = pending.cluster().controllers().iter().find(|it| it.id == id).cloned()
    else {
        return reject(ErrorCode::VoterNotFound, format!("there is no controller {id}"));
    };
    let others = pending.cluster().controllers().iter().filter(|it| it.id != id);
    let voters = others.filter(|it| it.state == ControllerState::Voter).map(|it| it.id.get());
    let (missing, running): (Vec<_>, Vec<_>) =
        voters.partition(|&id| heard.iter().all(|it| it.id.get() != id));
    if running.len() <= missing.len() {
        let why = match missing.is_empty() {
            true => format!("controller {id} is the only voter; add another first"),
            false => format!(
                "without controller {id} the quorum would be lost, since {missing:?} do not \
                 answer, or their disks are stalled; start, repair or remove those first"
            ),
        };
        return reject(ErrorCode::InvalidRequest, why);
    }
    let leaving = Controller { state: ControllerState::Leaving, ..listed };
    begin_controller_change(pending, leaving, dry_run)?;
    Ok(remark(format!("Controller {id} is leaving. Keep it running until it is off the list.")))
}

fn begin_controller_change(
    pending: &mut PendingImage,
    changed: Controller,
    dry_run: bool,
) -> Outcome {
    if let Some(other) = changing_controller(pending).filter(|it| it.id != changed.id) {
        let (doing, opposite) = match other.state {
            ControllerState::Joining => ("joining", "remove"),
            _ => ("leaving", "add"),
        };
        let why = format!(
            "controller {} is still {doing}; wait for that, or {opposite} it to call that off",
            other.id
        );
        return reject(ErrorCode::ReassignmentInProgress, why);
    }
    if !dry_run && !pending.cluster().controllers().contains(&changed) {
        replace_controller(pending, changed.id, Some(changed));
    }
    Ok(())
}

fn changing_controller(pending: &PendingImage) -> Option<&Controller> {
    pending.cluster().controllers().iter().find(|it| it.state != ControllerState::Voter)
}

fn replace_controller(pending: &mut PendingImage, id: NodeId, new: Option<Controller>) {
    let others = pending.cluster().controllers().iter().filter(|it| it.id != id).cloned();
    record_controllers(pending, others.chain(new).collect());
}
