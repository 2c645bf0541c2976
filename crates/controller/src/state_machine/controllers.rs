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

use super::{EventText, Outcome, StateMachine, reject};

impl StateMachine {
    /// The controllers, as they will be once all that was decided is committed.
    pub fn controllers(&self) -> &[Controller] {
        self.pending.cluster().controllers()
    }

    pub fn record_controllers(&mut self, mut controllers: Vec<Controller>) {
        controllers.sort_by_key(|controller| controller.id);
        self.pending.record(Record::Controllers(controllers));
    }

    /// The quorum has carried out the change that is under way.
    pub fn finish_controller_change(&mut self) {
        let Some(changed) = self.changing_controller().cloned() else { return };
        let voter = Controller::voter(changed.id, changed.peer);
        let voter = (changed.state == ControllerState::Joining).then_some(voter);
        self.log_event(EventText::controllers_changed(changed.id, voter.is_some()));
        self.replace_controller(changed.id, voter);
    }

    pub(super) fn add_controller(
        &mut self,
        id: NodeId,
        peer: &Address,
        dry_run: bool,
    ) -> Outcome<Plan> {
        let clashes = |it: &&Controller| (it.id == id) != (it.peer == *peer);
        if let Some(Controller { id, peer, .. }) = self.controllers().iter().find(clashes) {
            let why = format!("controller {id} is listed at {peer}; remove it first");
            return reject(ErrorCode::DuplicateVoter, why);
        }
        if self.controllers().contains(&Controller::voter(id, peer.clone())) {
            return Ok(plan(format!("Controller {id} is a voter already.")));
        }
        let joining = Controller { id, peer: peer.clone(), state: ControllerState::Joining };
        self.begin_controller_change(joining, dry_run)?;
        Ok(plan(format!(
            "Controller {id} becomes a voter once it runs at {peer} and has caught up."
        )))
    }

    pub(super) fn remove_controller(&mut self, id: NodeId, dry_run: bool) -> Outcome<Plan> {
        let Some(listed) = self.controllers().iter().find(|it| it.id == id).cloned() else {
            return reject(ErrorCode::VoterNotFound, format!("there is no controller {id}"));
        };
        let others = self.controllers().iter().filter(|it| it.id != id);
        let voters = others.filter(|it| it.state == ControllerState::Voter).map(|it| it.id.get());
        let (missing, running): (Vec<_>, Vec<_>) =
            voters.partition(|&id| self.missing_controllers.contains(&NodeId::new(id)));
        if running.len() <= missing.len() {
            let why = match missing.is_empty() {
                true => format!("controller {id} is the only voter; add another first"),
                false => format!(
                    "without controller {id} the quorum would be lost, since {missing:?} do not \
                     answer; start or remove those first"
                ),
            };
            return reject(ErrorCode::InvalidRequest, why);
        }
        let leaving = Controller { state: ControllerState::Leaving, ..listed };
        self.begin_controller_change(leaving, dry_run)?;
        Ok(plan(format!("Controller {id} is leaving. Keep it running until it is off the list.")))
    }

    fn begin_controller_change(&mut self, changed: Controller, dry_run: bool) -> Outcome {
        if let Some(other) = self.changing_controller().filter(|it| it.id != changed.id) {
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
        if !dry_run && !self.controllers().contains(&changed) {
            self.replace_controller(changed.id, Some(changed));
        }
        Ok(())
    }

    fn changing_controller(&self) -> Option<&Controller> {
        self.controllers().iter().find(|it| it.state != ControllerState::Voter)
    }

    fn replace_controller(&mut self, id: NodeId, new: Option<Controller>) {
        let others = self.controllers().iter().filter(|it| it.id != id).cloned();
        self.record_controllers(others.chain(new).collect());
    }
}

fn plan(remark: String) -> Plan {
    Plan { remarks: vec![remark], ..Plan::default() }
}
