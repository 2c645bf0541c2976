//! Adds and removes controllers all day, with no regard for what else is going on.

use std::time::Duration;

use hawser_model::metadata::ControllerState;
use hawser_protocol::peer::admin::Operation;

use super::operator::operate;
use super::{Client, Port};
use crate::setup::peer_address;
use crate::world::Reply;

pub struct QuorumOperator {
    /// The mean time between its commands.
    pub pause: Duration,
    /// It does not while a controller's disk may be lost, which takes three voters to survive.
    pub removes_founders: bool,
}

impl Client for QuorumOperator {
    fn tick(&mut self, port: &mut Port) -> Duration {
        let is_finishing = port.is_finishing();
        let sim = &mut *port.sim;
        let founders = sim.setup.controllers().filter(|_| self.removes_founders);
        if let Some(id) =
            sim.dice.pick(founders.chain(sim.setup.spares())).filter(|_| !is_finishing)
        {
            let listed = sim.cluster().controllers().iter().find(|it| it.id == id);
            let operation = match listed.map(|controller| controller.state) {
                None | Some(ControllerState::Leaving) => {
                    Operation::AddController(id, peer_address(id))
                }
                Some(_) => Operation::RemoveController(id),
            };
            operate(sim, operation);
        }
        sim.dice.time(self.pause / 16..self.pause * 4)
    }

    fn receive(&mut self, _port: &mut Port, _reply: Reply) {}
}
