//! What operators ask of the controller through a broker, which on a real node comes by HTTP.

use hawser_access::Rights;
use hawser_broker::Event;
use hawser_model::{Map, NodeId};
use hawser_protocol::peer::admin;
use tracing::info;

use super::Sim;
use crate::agenda::millis;

/// By the question's id. `None` means that no controller answered.
pub type Answers = Map<u64, Option<admin::Reply>>;

impl Sim {
    /// Has a broker put a question to the controller. One that is down never answers.
    pub fn ask(&mut self, node: NodeId, request: admin::Request) -> u64 {
        info!("ask node {node}: {request:?}");
        self.checks.operator_asked(&request);
        let id = self.dice.seed();
        let is_recovery = matches!(request, admin::Request::Recover(_));
        if self.is_ready(node) || is_recovery && self.broker_if_running(node).is_some() {
            let tell = move |sim: &mut Self| {
                sim.tell_broker(
                    node,
                    Event::Ask { id, rights: Rights::UNLIMITED, author: None, request, seen: None },
                )
            };
            self.in_process(node, millis(1), tell);
        }
        id
    }

    pub fn answer_to(&self, id: u64) -> Option<&Option<admin::Reply>> {
        self.answers.get(&id)
    }

    pub(super) fn hear_answer(&mut self, id: u64, reply: Option<admin::Reply>) {
        info!("answers: {reply:?}");
        let earlier = self.answers.insert(id, reply);
        assert!(earlier.is_none(), "an operator's question was answered twice");
    }
}
