//! Requests to the controller, which are repeated until they are answered or time out.
//!
//! # Invariant
//!
//! An answer is passed on only when this broker's metadata has caught up with it. So a client that
//! this broker tells that its topic was created will find the topic in this broker's metadata.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_access::Rights;
use hawser_model::Instant;
use hawser_model::metadata::Position;
use hawser_protocol::peer::admin::{Reply, Request};
use hawser_protocol::peer::control::{AskId, FromBroker};

use crate::broker::Then;
use crate::{Broker, Effect};

const REPEAT_AFTER: Duration = Duration::from_secs(1);
const OPERATOR_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Asks {
    open: BTreeMap<u64, Ask>,
    last_serial: u64,
}

struct Ask {
    request: Request,
    asked_at: Instant,
    deadline: Instant,
    answer: Option<(Position, Reply)>,
    then: Then<Option<Reply>>,
}

impl Broker {
    /// Sends a request to the controller. `then` gets `None` if no answer comes within `timeout`,
    /// in which case the request may still take effect.
    pub(crate) fn ask(
        &mut self,
        request: Request,
        timeout: Duration,
        then: impl FnOnce(&mut Self, Option<Reply>) + Send + 'static,
    ) {
        let now = self.clock.now();
        let asks = &mut self.controller.asks;
        asks.last_serial += 1;
        let (serial, then) = (asks.last_serial, Box::new(then));
        let ask = Ask { request, asked_at: now, deadline: now + timeout, answer: None, then };
        asks.open.insert(serial, ask);
        self.send_ask(serial);
    }

    pub(crate) fn ask_for_operator(&mut self, id: u64, rights: &Rights, request: Request) {
        if let Err(rejection) = self.authorize_ask(rights, &request) {
            let reply = Some(Reply::Forbidden(rejection));
            return self.effects.push(Effect::Answer { id, reply });
        }
        self.ask(request, OPERATOR_TIMEOUT, move |broker, reply| {
            broker.effects.push(Effect::Answer { id, reply });
        });
    }

    fn send_ask(&mut self, serial: u64) {
        let Some(ask) = self.controller.asks.open.get_mut(&serial) else { return };
        ask.asked_at = self.clock.now();
        let (id, request) = (AskId { boot: self.config.boot, serial }, ask.request.clone());
        self.tell_controller(FromBroker::Ask { id, request });
    }

    pub(super) fn take_answer(&mut self, id: AskId, position: Position, reply: Reply) {
        let open = &mut self.controller.asks.open;
        let Some(ask) = open.get_mut(&id.serial).filter(|_| id.boot == self.config.boot) else {
            return;
        };
        let (position, _) = ask.answer.get_or_insert((position, reply));
        if position.index <= self.cluster.position.index {
            let ask = open.remove(&id.serial).expect("it was just found");
            (ask.then)(self, ask.answer.map(|(_, reply)| reply));
        }
    }

    pub(crate) fn release_answers(&mut self) {
        let (applied, now) = (self.cluster.position.index, self.clock.now());
        let is_applied = |(position, _): &(Position, Reply)| position.index <= applied;
        let is_over = |_: &u64, ask: &mut Ask| {
            ask.answer.as_ref().is_some_and(is_applied) || ask.deadline <= now
        };
        let over: Vec<_> = self.controller.asks.open.extract_if(.., is_over).collect();
        for (_, ask) in over {
            (ask.then)(self, ask.answer.filter(is_applied).map(|(_, reply)| reply));
        }
    }

    pub(super) fn repeat_asks(&mut self) {
        self.repeat_asks_older_than(Duration::ZERO);
    }

    pub(crate) fn tick_asks(&mut self) {
        self.release_answers();
        self.repeat_asks_older_than(REPEAT_AFTER);
    }

    fn repeat_asks_older_than(&mut self, age: Duration) {
        let now = self.clock.now();
        let open = self.controller.asks.open.iter();
        let due = open.filter(|(_, ask)| ask.answer.is_none() && now - ask.asked_at >= age);
        for serial in due.map(|(&serial, _)| serial).collect::<Vec<_>>() {
            self.send_ask(serial);
        }
    }
}
