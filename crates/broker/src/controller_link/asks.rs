//! Requests to the controller, which are repeated until they are answered or time out.
//!
//! # Invariant
//!
//! An answer is passed on only when this broker's metadata has caught up with it. So a client that
//! this broker tells that its topic was created will find the topic in this broker's metadata.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use hawser_model::Instant;
use hawser_model::metadata::Position;
use hawser_protocol::peer::admin::{Reply, Request};

use crate::outbox::Outbox;
use crate::waiter::{Outcome, Waiter};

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
    waiter: Waiter,
}

impl Asks {
    /// Records a request that is about to be sent, and returns its serial number.
    pub fn add(
        &mut self,
        request: Request,
        now: Instant,
        timeout: Duration,
        waiter: Waiter,
    ) -> u64 {
        self.last_serial += 1;
        let ask = Ask { request, asked_at: now, deadline: now + timeout, answer: None, waiter };
        self.open.insert(self.last_serial, ask);
        self.last_serial
    }

    /// `applied` is the position of this broker's metadata.
    pub fn take_answer(
        &mut self,
        out: &mut Outbox,
        serial: u64,
        answer: (Position, Reply),
        applied: Position,
    ) {
        if let Entry::Occupied(mut open) = self.open.entry(serial)
            && open.get_mut().answer.get_or_insert(answer).0.index <= applied.index
        {
            let ask = open.remove();
            out.wake(ask.waiter, Outcome::Answered(ask.answer.map(|(_, reply)| reply)));
        }
    }

    /// Ends the waits whose answers the metadata has caught up with, and those that have timed out.
    pub fn release(&mut self, out: &mut Outbox, applied: Position, now: Instant) {
        let is_applied = |(position, _): &(Position, Reply)| position.index <= applied.index;
        let is_over = |_: &u64, ask: &mut Ask| {
            ask.answer.as_ref().is_some_and(is_applied) || ask.deadline <= now
        };
        for (_, ask) in self.open.extract_if(.., is_over) {
            let reply = ask.answer.filter(is_applied).map(|(_, reply)| reply);
            out.wake(ask.waiter, Outcome::Answered(reply));
        }
    }

    /// The unanswered requests that were last sent at least `age` ago, to be sent again now.
    pub fn take_repeats(&mut self, age: Duration, now: Instant) -> Vec<(u64, Request)> {
        let open = self.open.iter_mut();
        let due = open.filter(|(_, ask)| ask.answer.is_none() && now - ask.asked_at >= age);
        let repeats = due.map(|(&serial, ask)| {
            ask.asked_at = now;
            (serial, ask.request.clone())
        });
        repeats.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{SECOND, waiter, woken};

    #[test]
    fn an_answer_waits_for_the_metadata_and_is_not_passed_on_without_it() {
        let (mut asks, mut out, start) = (Asks::default(), Outbox::default(), Instant::default());
        let at = |index| Position { term: 1, index };
        for (number, position) in [(1, at(6)), (2, at(7))] {
            let serial = asks.add(Request::Barrier, start, SECOND, waiter(number));
            asks.take_answer(&mut out, serial, (position, Reply::Done), at(5));
        }
        assert!(woken(&mut out).is_empty() && asks.take_repeats(Duration::ZERO, start).is_empty());

        asks.release(&mut out, at(6), start + SECOND);
        assert_eq!(woken(&mut out), ["1: Answered(Some(Done))", "2: Answered(None)"]);
    }
}
