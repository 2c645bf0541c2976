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
    /// The broker has no disk that works, or has been fenced. On a node without a broker, the
    /// controller's disk is stalled. Unlike a phase, this comes and goes.
    pub is_impaired: bool,
    /// Why the node cannot go on.
    pub fatal: Option<String>,
}

impl Lifecycle {
    pub fn new(config: &Config) -> Self {
        let start = |role| config.has_role(role).then_some(Phase::Starting);
        let (broker, controller) = (start(Role::Broker), start(Role::Controller));
        Self(watch::Sender::new(State { broker, controller, is_impaired: false, fatal: None }))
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

    pub fn set_impaired(&self, is_impaired: bool) {
        self.0.send_if_modified(|it| {
            std::mem::replace(&mut it.is_impaired, is_impaired) != is_impaired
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
        self.has_started() && !self.is_impaired
    }
}
