//! The phase of each of the node's roles, from starting to stopped, which other tasks can read or
//! wait for.

use tokio::sync::watch;

use crate::api::Phase;
use crate::config::{Config, Role};

#[derive(Clone)]
pub struct Lifecycle(watch::Sender<State>);

#[derive(Clone, Debug)]
pub struct State {
    pub broker: Option<Phase>,
    pub controller: Option<Phase>,
    /// The broker has no disk that works, or has been fenced. Unlike a phase, this comes and goes.
    is_broker_impaired: bool,
    /// The controller's disk is stalled.
    is_controller_impaired: bool,
    /// Why the node cannot go on.
    pub fatal: Option<String>,
}

impl Lifecycle {
    pub fn new(config: &Config) -> Self {
        let start = |role| config.has_role(role).then_some(Phase::Starting);
        let (broker, controller) = (start(Role::Broker), start(Role::Controller));
        Self(watch::Sender::new(State {
            broker,
            controller,
            is_broker_impaired: false,
            is_controller_impaired: false,
            fatal: None,
        }))
    }

    pub fn state(&self) -> State {
        self.0.borrow().clone()
    }

    /// Moves a role on to a later phase, and never back.
    pub fn advance(&self, role: Role, phase: Phase) {
        self.0.send_modify(|state| {
            let current = match role {
                Role::Broker => &mut state.broker,
                Role::Controller => &mut state.controller,
            };
            *current = current.map(|current| current.max(phase));
        });
    }

    /// For a controller that had failed, and whose store is opened again.
    pub fn start_controller_again(&self) {
        self.0.send_modify(|state| state.controller = Some(Phase::Starting));
    }

    pub fn set_impaired(&self, role: Role, is_impaired: bool) {
        self.0.send_if_modified(|state| {
            let current = match role {
                Role::Broker => &mut state.is_broker_impaired,
                Role::Controller => &mut state.is_controller_impaired,
            };
            std::mem::replace(current, is_impaired) != is_impaired
        });
    }

    /// Ends the process with this error, without a controlled shutdown.
    pub fn fail(&self, reason: String) {
        self.0.send_modify(|state| state.fatal = state.fatal.take().or(Some(reason)));
    }

    pub async fn until(&self, holds: impl FnMut(&State) -> bool) -> State {
        self.0.subscribe().wait_for(holds).await.expect("we hold the sender").clone()
    }
}

impl State {
    pub fn phase(&self, role: Role) -> Option<Phase> {
        match role {
            Role::Broker => self.broker,
            Role::Controller => self.controller,
        }
    }

    /// A node with both roles has started when it lets clients in.
    pub fn has_started(&self) -> bool {
        self.broker.or(self.controller) == Some(Phase::Running)
    }

    pub fn is_ready(&self) -> bool {
        self.works_as(if self.broker.is_some() { Role::Broker } else { Role::Controller })
    }

    /// Whether every role works, so that the other nodes can count on this one.
    pub fn is_whole(&self) -> bool {
        let roles = [Role::Broker, Role::Controller];
        roles.into_iter().all(|role| self.phase(role).is_none() || self.works_as(role))
    }

    fn works_as(&self, role: Role) -> bool {
        let is_impaired = match role {
            Role::Broker => self.is_broker_impaired,
            Role::Controller => self.is_controller_impaired,
        };
        self.phase(role) == Some(Phase::Running) && !is_impaired
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_whose_controller_does_not_work_serves_clients_but_is_not_whole() {
        let state = |controller, is_controller_impaired| State {
            broker: Some(Phase::Running),
            controller,
            is_broker_impaired: false,
            is_controller_impaired,
            fatal: None,
        };
        assert!(state(None, false).is_whole() && state(Some(Phase::Running), false).is_whole());
        for (phase, is_stalled) in
            [(Phase::Failed, false), (Phase::Starting, false), (Phase::Running, true)]
        {
            let state = state(Some(phase), is_stalled);
            assert!(state.is_ready() && !state.is_whole(), "{state:?}");
        }
    }
}
